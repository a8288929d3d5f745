//! Tokens: what they look like, and how being used keeps them alive.
//!
//! A token is 128 random bits. The replicated state maps its digest to a user and a deadline, so every node knows
//! it. As with etcd's simple tokens, its time counts from its last use, which many clients rely on: they
//! authenticate once and never again. Logging every use would double the writes, so a node renews each token that
//! is in use a few times in its time to live. No call waits for that: the store allows for what a member that goes
//! missing has not logged.

use crate::Handle;
use crate::admission::{Account, Claim, Resource};
use caulk_node::kv::{AuthUpdate, Command, Credential, Name, PasswordHash, TokenDigest};
use caulk_node::{Error, Request};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

const LENGTH: usize = 32;
pub type Text = [u8; LENGTH];
/// So many users' newest tokens are remembered.
const MOST_REMEMBERED: usize = 4096;
const RENEWALS_PER_TTL: u32 = 4;
/// Before a renewal that failed is tried again.
const PAUSE: Duration = Duration::from_millis(500);

/// A new token, from a generator that is fit for secrets.
pub fn generate() -> String {
    format!("{:0LENGTH$x}", rand::random::<u128>())
}

pub fn digest(token: &[u8]) -> TokenDigest {
    TokenDigest(*Sha256::digest(token).first_chunk().expect("SHA-256 is longer"))
}

/// Enough to find a token in the logs, and of no use as one.
pub fn fingerprint(token: &TokenDigest) -> String {
    crate::backup::hex(&token.0[..4])
}

/// Held by each call that came with the token. The flag says that one has begun since the last renewal.
pub type TokenUse = Arc<AtomicBool>;

/// The tokens that this node has seen lately. Each has a task that renews it.
pub struct TokensInUse {
    ttl: Duration,
    in_use: Mutex<HashMap<TokenDigest, TokenUse>>,
    /// The last that this process issued to each user, by a digest of the name, and the password for which it did.
    newest: Mutex<HashMap<TokenDigest, (PasswordHash, Text)>>,
    /// Of the tokens that this process has issued lately, for the log.
    owners: Mutex<HashMap<TokenDigest, String>>,
}

impl TokensInUse {
    pub fn new(ttl: Duration) -> TokensInUse {
        TokensInUse { ttl, in_use: Mutex::default(), newest: Mutex::default(), owners: Mutex::default() }
    }

    pub fn owner_of(&self, token: &TokenDigest) -> Option<String> {
        self.owners.lock().get(token).cloned()
    }

    pub fn note_issued(&self, user: Name, verified: &PasswordHash, token: &str) {
        let mut owners = self.owners.lock();
        if owners.len() > MOST_REMEMBERED {
            owners.clear();
        }
        owners.insert(digest(token.as_bytes()), crate::audit::brief(format_args!("{}", &*user)));
        let mut newest = self.newest.lock();
        if newest.len() > MOST_REMEMBERED {
            newest.clear();
        }
        let text = token.as_bytes().try_into().expect("it was generated here");
        newest.insert(digest(user.as_bytes()), (verified.clone(), text));
    }

    /// Only to a caller who has shown the same password, since that may have been changed while it was `verified`. It may have ended since.
    pub fn issued_to(&self, user: &Name, verified: &PasswordHash) -> Option<Text> {
        self.newest
            .lock()
            .get(&digest(user.as_bytes()))
            .filter(|(hash, _)| hash == verified)
            .map(|&(_, text)| text)
    }

    /// A token must end no sooner than `ttl` after its last use, which may be logged only with the next renewal.
    pub fn logged_ttl(&self) -> Duration {
        self.ttl.saturating_add(self.ttl / RENEWALS_PER_TTL)
    }

    /// A token is charged to the source that showed it, for as long as it is renewed. One that finds no room works all the
    /// same, but this use does not renew it.
    ///
    /// Anybody can make up tokens, and each costs a request to the leader. So only a few of a source's first renewals are under
    /// way at once. The rest wait their turn, for a stream shows its token only once.
    pub fn note_use(
        self: &Arc<Self>,
        token: TokenDigest,
        handle: &Handle,
        account: &Arc<Account>,
    ) -> Option<TokenUse> {
        let mut in_use = self.in_use.lock();
        if let Some(used) = in_use.get(&token) {
            used.store(true, Relaxed);
            return Some(used.clone());
        }
        // Not a claim, which would report overload: the call itself goes ahead.
        let renewed = account.has_room(Resource::Tokens, 1).then(|| account.charge(Resource::Tokens, 1))?;
        let (tokens, handle, account) = (self.clone(), handle.clone(), account.clone());
        tokio::spawn(async move {
            let unchecked = account.charge_in_turn(Resource::UncheckedTokens).await;
            // Boxed, so that one that waits is small.
            Box::pin(tokens.keep_alive(token, handle, Some(unchecked))).await;
            drop(renewed);
        });
        Some(in_use.entry(token).or_default().clone())
    }

    async fn keep_alive(self: Arc<Self>, token: TokenDigest, handle: Handle, mut unchecked: Option<Claim>) {
        let period = self.ttl / RENEWALS_PER_TTL;
        let command = Command::AuthUpdate(AuthUpdate::RenewToken { token, ttl: self.logged_ttl() });
        loop {
            let request = Request::Kv { command: command.clone(), serializable: false };
            match handle.request(Credential::Node, request).await {
                Ok(_) => drop(unchecked.take()),
                Err(Error::Kv(_)) => return drop(self.in_use.lock().remove(&token)),
                // The others may have a leader, and then the token's time is running.
                Err(_) => {
                    tokio::time::sleep(PAUSE).await;
                    while !handle.header_info().has_leader {
                        tokio::time::sleep(PAUSE).await;
                    }
                    continue;
                }
            }
            // A call that ends during the wait was still a use.
            let was_held = Arc::strong_count(&self.in_use.lock()[&token]) > 1;
            tokio::time::sleep(period).await;
            let mut in_use = self.in_use.lock();
            if !in_use[&token].swap(false, Relaxed) && !was_held {
                return drop(in_use.remove(&token));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::two_sources;
    use crate::handle::{Input, ReplySender};

    /// Those that reach the node before every task has come to rest.
    async fn renewals(handle: &Handle) -> Vec<ReplySender> {
        let mut inputs = Vec::new();
        for _ in 0..4096 {
            tokio::task::yield_now().await;
        }
        handle.0.inbox.collect(&mut inputs);
        Vec::from_iter(inputs.into_iter().map(|input| match input {
            Input::Request(.., reply_to, _) => reply_to,
            _ => panic!(),
        }))
    }

    fn node() -> Handle {
        let handle = Handle::new(&crate::settings::tests::parse("").roster().unwrap());
        handle.publish_step(Default::default(), std::time::Instant::now() + Duration::from_secs(3600));
        handle
    }

    #[tokio::test]
    async fn made_up_tokens_do_not_keep_another_sources_token_from_being_renewed() {
        let (handle, tokens, [flooder, other]) =
            (node(), Arc::new(TokensInUse::new(Duration::from_secs(300))), two_sources());
        let show = |account| tokens.note_use(digest(generate().as_bytes()), &handle, account);
        (0..1 << 16).for_each(|_| drop(show(&flooder)));
        let unanswered = renewals(&handle).await;
        assert_eq!(unanswered.len(), 1024);
        show(&other);
        assert_eq!(renewals(&handle).await.len(), 1);
    }

    /// S2614.
    #[test]
    fn a_token_is_shared_only_with_those_who_showed_the_password_for_which_it_was_issued() {
        let (tokens, user, token) =
            (TokensInUse::new(Duration::from_secs(300)), Name::from("app"), generate());
        let [old, new] = ["old", "new"].map(|hash| PasswordHash(hash.into()));
        tokens.note_issued(user.clone(), &new, &token);
        assert_eq!(tokens.issued_to(&user, &old), None);
        assert_eq!(tokens.issued_to(&user, &new).unwrap(), token.as_bytes());
    }

    /// S910.
    #[tokio::test]
    async fn tokens_count_in_their_sources_memory_but_each_stream_can_have_one() {
        let (handle, tokens, [account, _]) =
            (node(), Arc::new(TokensInUse::new(Duration::from_secs(300))), two_sources());
        let _others = account.charge(Resource::RequestBytes, 380 << 20);
        let shown =
            (0..20_000).filter_map(|_| tokens.note_use(digest(generate().as_bytes()), &handle, &account));
        assert!(shown.count() == 16_384 && account.is_full());
    }

    /// W750.
    #[tokio::test]
    async fn tokens_that_are_shown_together_and_only_once_are_all_renewed() {
        let (handle, tokens, [account, _]) =
            (node(), Arc::new(TokensInUse::new(Duration::from_secs(3600))), two_sources());
        (0..2500).for_each(|_| drop(tokens.note_use(digest(generate().as_bytes()), &handle, &account)));
        for expected in [1024, 1024, 452, 0] {
            let renewals = renewals(&handle).await;
            assert_eq!(renewals.len(), expected);
            renewals.into_iter().for_each(|it| it.send(Ok(caulk_node::Reply::LeaderMoved)).unwrap());
        }
    }

    #[tokio::test]
    async fn nor_do_valid_ones() {
        let handle = node();
        let (tokens, [hoarder, other]) =
            (Arc::new(TokensInUse::new(Duration::from_secs(3600))), two_sources());
        let show = |account| tokens.note_use(digest(generate().as_bytes()), &handle, account);
        let (mut renewed, mut inputs) = (0, Vec::new());
        for _ in 0..70_000 {
            renewed += usize::from(show(&hoarder).is_some());
            tokio::task::yield_now().await;
            handle.0.inbox.collect(&mut inputs);
            for input in inputs.drain(..) {
                let Input::Request(.., reply_to, _) = input else { continue };
                reply_to.send(Ok(caulk_node::Reply::LeaderMoved)).unwrap();
            }
        }
        assert!(renewed == 1 << 16 && show(&other).is_some());
    }

    #[tokio::test]
    async fn a_renewal_covers_the_uses_that_only_this_process_will_know_of() {
        let handle = node();
        let (tokens, mut inputs) = (Arc::new(TokensInUse::new(Duration::from_secs(400))), Vec::new());
        tokens.note_use(digest(b"token"), &handle, &two_sources()[0]);
        while inputs.is_empty() {
            tokio::task::yield_now().await;
            handle.0.inbox.collect(&mut inputs);
        }
        let Input::Request(_, _, _, Request::Kv { command, .. }, ..) = &inputs[0] else { panic!() };
        let renewal = AuthUpdate::RenewToken { token: digest(b"token"), ttl: Duration::from_secs(500) };
        assert_eq!(*command, Command::AuthUpdate(renewal));
    }

    #[tokio::test]
    async fn a_renewal_that_fails_is_tried_again_without_another_use() {
        let handle = Handle::new(&crate::settings::tests::parse("").roster().unwrap());
        let led = caulk_node::Headline { leader_silence: Some(Duration::ZERO), ..Default::default() };
        handle.publish_step(led, std::time::Instant::now() + Duration::from_secs(3600));
        let (tokens, mut inputs) = (Arc::new(TokensInUse::new(Duration::from_secs(3600))), Vec::new());
        tokens.note_use(digest(b"token"), &handle, &two_sources()[0]);
        let fail_twice = async {
            for _ in 0..2 {
                while inputs.is_empty() {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    handle.0.inbox.collect(&mut inputs);
                }
                let Some(Input::Request(.., reply_to, _)) = inputs.pop() else { panic!() };
                reply_to.send(Err(Error::NoLeader)).unwrap();
            }
        };
        tokio::time::timeout(Duration::from_secs(60), fail_twice).await.unwrap();
    }
}
