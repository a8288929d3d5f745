//! Hashing and verifying passwords, with bcrypt as in etcd.
//!
//! Each takes some 50 ms on purpose, and anyone who can connect may ask for one. So the work is done on a few
//! threads apart from the node's. Sources take turns at them, so a flood of guesses delays another's login by one hash.

use super::{Answer, errors};
use crate::admission::{Account, HASHING_THREADS, Resource};
use crate::password::hash_password;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use caulk_node::Error;
use caulk_node::kv::PasswordHash;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tonic::Status;

/// bcrypt ignores the rest.
const MAX_PASSWORD_BYTES: usize = 72;
/// A hash that a client brings may cost this much, about a second, even if the node's own cost less.
const MAX_FOREIGN_COST: u32 = 14;
const MAX_MATCHES: usize = 256;
/// A caller who has given up is taken to be trying again for this long.
const RETRIES_WITHIN: Duration = Duration::from_secs(15);

/// Digests of passwords together with the hashes that they have just matched, oldest first. When a member stops, hundreds of
/// clients may bring the same one. These are quick hashes, so they are kept only until no password waits any more.
#[derive(Default)]
struct Matches(Mutex<VecDeque<[u8; 32]>>);

impl Matches {
    fn verify(&self, password: &[u8], hash: &str) -> bcrypt::BcryptResult<bool> {
        let digest = Sha256::new_with_prefix(Sha256::digest(hash)).chain_update(password).finalize().into();
        if self.0.lock().contains(&digest) {
            return Ok(true);
        }
        let is_right = bcrypt::verify(password, hash)?;
        if is_right {
            let mut digests = self.0.lock();
            if digests.len() == MAX_MATCHES {
                digests.pop_front();
            }
            digests.push_back(digest);
        }
        Ok(is_right)
    }
}

pub struct Hasher {
    cost: u32,
    threads: Arc<Semaphore>,
    /// The calls that are under way own it.
    matches: Mutex<Weak<Matches>>,
    /// Of the callers who have lately given up: when the first came, and when the last left.
    given_up: Mutex<Option<(Instant, Instant)>>,
}

/// A caller since that time. One that is dropped has given up.
struct Waiting<'a>(&'a Hasher, Instant);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut given_up = self.0.given_up.lock();
        let earlier = given_up.filter(|(_, last)| last.elapsed() < RETRIES_WITHIN);
        *given_up = Some((earlier.map_or(self.1, |(first, _)| first.min(self.1)), Instant::now()));
    }
}

impl Hasher {
    pub fn new(cost: u32) -> Hasher {
        let (matches, given_up) = Default::default();
        Hasher { cost, threads: Arc::new(Semaphore::new(HASHING_THREADS)), matches, given_up }
    }

    pub async fn hash(&self, account: &Arc<Account>, password: Bytes) -> Answer<PasswordHash> {
        if password.len() > MAX_PASSWORD_BYTES {
            return Err(Status::unknown("bcrypt: password length exceeds 72 bytes"));
        }
        let cost = self.cost;
        self.run(account, move || hash_password(&password, cost)).await
    }

    /// Takes as long when there is no hash to match, so that the time does not tell which users exist.
    pub async fn verify(&self, account: &Arc<Account>, password: Bytes, hash: &PasswordHash) -> Answer<bool> {
        let (hash, cost) = (String::from_utf8_lossy(&hash.0).into_owned(), self.cost);
        let (matches, waiting) = (self.matches(), Waiting(self, Instant::now()));
        // A known password waits for a thread too. Otherwise the wait alone would show a guess to be wrong, at no cost.
        let verified = self.run(account, move || {
            matches.verify(&password, &hash).unwrap_or_else(|_| {
                std::hint::black_box(hash_password(&password, cost));
                false
            })
        });
        let is_right = verified.await;
        std::mem::forget(waiting);
        is_right
    }

    /// For how long callers may have been giving up and trying again.
    pub fn retried_for(&self) -> Duration {
        let lately = self.given_up.lock().filter(|(_, last)| last.elapsed() < RETRIES_WITHIN);
        lately.map_or(Duration::ZERO, |(first, _)| first.elapsed())
    }

    fn matches(&self) -> Arc<Matches> {
        let mut current = self.matches.lock();
        let matches = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&matches);
        matches
    }

    /// A hash that the client has made itself, in base64. An empty one leaves the user with no password that works.
    pub fn adopt(&self, encoded: &str) -> Answer<PasswordHash> {
        let limit = self.cost.max(MAX_FOREIGN_COST);
        let hash = BASE64_STANDARD.decode(encoded).ok().and_then(|hash| String::from_utf8(hash).ok());
        let is_affordable = |hash: &String| {
            hash.is_empty() || hash.parse().is_ok_and(|parts: bcrypt::HashParts| parts.get_cost() <= limit)
        };
        hash.filter(is_affordable).map(|hash| PasswordHash(hash.into())).ok_or_else(|| {
            Status::invalid_argument(format!(
                "caulk: hashedPassword must be a bcrypt hash with a cost of at most {limit}, in base64"
            ))
        })
    }

    /// A caller who gives up leaves the queue at once.
    async fn run<T: Send + 'static>(
        &self,
        account: &Arc<Account>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Answer<T> {
        let _place =
            account.claim(Resource::Passwords, 1).ok_or_else(|| errors::status(Error::Overloaded))?;
        let _turn = account.hashing_turns.acquire().await;
        // The permit goes with the work, which does not stop when its caller gives up.
        let thread = self.threads.clone().acquire_owned().await;
        let done = tokio::task::spawn_blocking(move || {
            let _thread = thread;
            work()
        });
        Ok(done.await.expect("a panic ends the process"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::two_sources;
    use futures_util::{FutureExt, future::join_all};
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    #[tokio::test]
    async fn only_the_right_password_matches_and_none_matches_an_empty_hash() {
        let (hasher, [account, _]) = (Hasher::new(4), two_sources());
        let hash = hasher.hash(&account, "secret".into()).await.unwrap();
        assert!(hasher.verify(&account, "secret".into(), &hash).await.unwrap());
        assert!(!hasher.verify(&account, "Secret".into(), &hash).await.unwrap());
        assert!(!hasher.verify(&account, Bytes::new(), &PasswordHash::default()).await.unwrap());
    }

    #[tokio::test]
    async fn a_crowd_with_one_password_takes_each_thread_once_and_opens_nothing_else() {
        let (hasher, [account, _]) = (Hasher::new(4), two_sources());
        let (hash, another) = (hash_password("secret", 4), hash_password("another", 4));
        let of_a_waiting_call = hasher.matches();
        let crowd = join_all((0..100).map(|_| hasher.verify(&account, "secret".into(), &hash))).await;
        assert!(crowd.into_iter().all(Result::unwrap));
        // Each run of bcrypt has left one.
        assert!((1..=HASHING_THREADS).contains(&of_a_waiting_call.0.lock().len()));
        for (password, hash) in [("wrong", &hash), ("wrong", &hash), ("secret", &another)] {
            assert!(!hasher.verify(&account, password.into(), hash).await.unwrap());
        }
        assert_eq!(hasher.retried_for(), Duration::ZERO, "nobody has given up yet");
        let busy = hasher.threads.acquire_many(HASHING_THREADS as u32).await;
        assert!(hasher.verify(&account, "secret".into(), &hash).now_or_never().is_none());
        assert!(hasher.given_up.lock().is_some());
        drop((busy, of_a_waiting_call));
        assert!(hasher.matches().0.lock().is_empty());
    }

    #[test]
    fn a_hash_that_would_take_days_to_verify_is_refused() {
        let hash = String::from_utf8(hash_password("secret", 4).0.into()).unwrap();
        let adopt = |hash: String| Hasher::new(4).adopt(&BASE64_STANDARD.encode(hash)).is_ok();
        assert!(!adopt(hash.replacen("$04$", "$31$", 1)));
        assert!(adopt(hash));
    }

    #[tokio::test]
    async fn a_flood_is_turned_away_and_another_source_overtakes_what_is_left_of_it() {
        let (hasher, [flooder, other]) = (Hasher::new(4), two_sources());
        let started = Arc::new(AtomicUsize::new(0));
        let mut jobs = Vec::new();
        let busy = hasher.threads.acquire_many(HASHING_THREADS as u32).await;
        let mut refused = 0;
        for account in std::iter::repeat_n(&flooder, 3000).chain([&other]) {
            let started = started.clone();
            let job = hasher.run(account, move || started.fetch_add(1, Relaxed));
            let mut job = Box::pin(tokio::task::unconstrained(job));
            match job.as_mut().now_or_never() {
                Some(result) => refused += usize::from(result.is_err()),
                None => jobs.push(job),
            }
        }
        assert_eq!((jobs.len(), refused), (1025, 1976));
        drop(busy);
        let others_job = jobs.pop().unwrap();
        let (place, _) = tokio::join!(others_job, join_all(jobs.drain(..100)));
        assert!(place.unwrap() < 50);
    }
}
