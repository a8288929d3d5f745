//! The first exchange on a link: who is calling whom, and whether their settings agree.
//!
//! A member is its peer address. So a caller says which address it advertises, and is admitted only if the cluster has
//! that on record. With TLS its certificate must be valid for that address, just as it must be when it is dialled there.
//! Without TLS nothing is proved, and the handshake only keeps mistakes in configuration out and says which was made.

use super::frame;
use super::lessons::Lessons;
use crate::handle::Handle;
use crate::migrating::Standing;
use crate::net::Stream;
use crate::settings::{Roster, Url};
use crate::tls::{Credentials, Tls};
use caulk_node::storage::Unsupported;
use caulk_node::{Member, Members, Outage, SealedCard, Versions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use xxhash_rust::xxh3::xxh3_128;

const MAX_BYTES: usize = 16 << 10;

/// Each lane is a connection of its own, so that a heartbeat never queues behind a megabyte of repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lane {
    Prompt,
    Bulk,
    /// One question of `--init-if-blank`, and its answer.
    Founding,
    /// What one member has to offer to another that was restored with it.
    Restoring,
    /// Since version 3: a [`caulk_node::Node::farewell`]. An older program cannot decode such a call, and hangs up.
    Farewell,
    /// The callee's [`Standing`]. Release 0.3 and older hang up.
    Migrating,
}

/// It is sent before any version is known, so no version may change it, nor the answer to it. Fields may be added at
/// the end, where an older program ignores them.
#[derive(Clone, Serialize, Deserialize)]
struct Hello {
    versions: Versions,
    /// The public id, or zero from a node that is blank.
    cluster: u64,
    token: u128,
    fsync_window: Duration,
    survives: Outage,
    /// The caller's name and advertised address.
    name: String,
    address: String,
    /// The address that it means to reach.
    to: String,
    lane: Lane,
    process: u64,
}

/// What follows the [`Hello`]. Release 0.1 sends nothing, which means the default.
#[derive(Default, Serialize, Deserialize)]
struct Postscript {
    /// The caller can be answered on this connection.
    takes_answers: bool,
    /// If nothing else is wrong, the refusal for that is followed by the token.
    lacks_token: bool,
    /// It has the members' addresses from its flags, and not from the cluster.
    goes_by_flags: bool,
}

/// What follows the [`Postscript`]. Release 0.2 sends nothing, which means the default.
#[derive(Default, Serialize, Deserialize)]
struct SecondPostscript {
    /// The caller's cluster has a voter at the address that it calls. So that is no mistyped address of a new member.
    calls_a_voter: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Welcome {
    pub process: u64,
    pub client_urls: Vec<String>,
}

/// What follows a [`Welcome`] and the place of the token: the client URLs of voters that the caller may never have reached.
/// Release 0.2 sends nothing.
#[derive(Serialize, Deserialize)]
struct OthersUrls(BTreeMap<u32, Vec<String>>);

pub(super) struct Caller {
    pub lane: Lane,
    pub process: u64,
    pub takes_answers: bool,
}

/// What a caller says for itself. It has a certificate for `address`.
pub(super) enum Claim {
    /// It is of a cluster, and that has a member where this node listens.
    Cluster {
        address: Url,
        has_our_settings: bool,
        /// That cluster, if it is not this node's and nothing else differs.
        foreign: Option<u64>,
        calls_a_voter: bool,
    },
    /// It was restored, and takes the node that listens here for a member of the cluster that is to begin.
    Restoring { address: Url },
    /// Its answer to being told that it is no member. In plain text it has `shown` nothing.
    Card { address: String, shown: Option<Credentials>, card: Vec<u8>, is_farewell: bool },
}

/// Why a caller is turned away. Both ends log it. Later variants say more about where the caller stands.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Refusal {
    /// Its settings differ, as these words say.
    #[error("{}", .0.replace(char::is_control, " "))]
    Settings(String),
    #[error("{}", .0.replace(char::is_control, " "))]
    Certificate(String),
    #[error("the cluster has no member at the caller's address")]
    NotAMember {
        /// The address of a member that has the caller's name.
        name_is_at: Option<String>,
        /// As below. The caller may have been removed too long ago to be remembered.
        log_end: (u32, u64),
    },
    #[error("the caller has been removed from the cluster")]
    Removed {
        /// The log of the node that says so reaches at least this term and index.
        log_end: (u32, u64),
    },
}

impl Refusal {
    /// Each is logged at its own rate, so that one caller who keeps trying does not hide another.
    fn kind(&self) -> &'static str {
        match self {
            Refusal::Settings(_) => "a peer's settings",
            Refusal::Certificate(_) => "a peer's certificate",
            Refusal::NotAMember { .. } => "not a member",
            Refusal::Removed { .. } => "a removed member",
        }
    }
}

impl From<Refusal> for io::Error {
    fn from(refusal: Refusal) -> io::Error {
        io::Error::new(io::ErrorKind::PermissionDenied, format!("it refuses this node: {refusal}"))
    }
}

pub(crate) struct Handshaker {
    pub(super) roster: Roster,
    pub(super) handle: Handle,
    pub(super) tls: Option<Arc<Tls>>,
    allowed_names: Vec<String>,
    /// Tells this process from earlier ones of the same member.
    process: u64,
    /// The node's, for peers that have not heard of it.
    pub(super) card: RefCell<Option<SealedCard>>,
    pub(super) farewell: tokio::sync::watch::Sender<Option<SealedCard>>,
    /// The node's, as far as it knows.
    pub(super) voters: Cell<Members>,
    /// Set if this process has no node, and waits to migrate its directory.
    pub(super) waiting: RefCell<Option<Standing>>,
    pub lessons: Lessons,
}

impl Handshaker {
    pub fn new(
        roster: Roster,
        handle: Handle,
        tls: Option<Arc<Tls>>,
        allowed_names: Vec<String>,
    ) -> Handshaker {
        let lessons = Lessons::after(roster.record.learnt.clone());
        Handshaker {
            roster,
            handle,
            tls,
            allowed_names,
            process: rand::random(),
            card: RefCell::default(),
            farewell: Default::default(),
            voters: Cell::default(),
            waiting: RefCell::default(),
            lessons,
        }
    }

    /// If this node refuses the one that answers, the error is `PermissionDenied`.
    pub(super) async fn call(
        &self,
        stream: TcpStream,
        url: &Url,
        lane: Lane,
    ) -> io::Result<Result<(Box<dyn Stream>, Welcome), Refusal>> {
        let mut stream: Box<dyn Stream> = match &self.tls {
            Some(tls) => {
                let (stream, shown) = tls.connect(url, stream).await?;
                self.check_common_name(&shown)
                    .map_err(|why| io::Error::new(io::ErrorKind::PermissionDenied, why))?;
                stream
            }
            None => Box::new(stream),
        };
        let postscript = Postscript {
            takes_answers: true,
            lacks_token: self.roster.lacks_token,
            goes_by_flags: self.goes_by_flags(),
        };
        let second =
            SecondPostscript { calls_a_voter: self.voters.get().contains(Member::at(&url.to_string())) };
        send(&mut stream, &(self.hello(url.to_string(), lane), postscript, second)).await?;
        let reply = frame::read(&mut stream, MAX_BYTES).await?;
        let (answer, rest): (Result<Welcome, Refusal>, _) = decode(&reply)?;
        let (token, rest): (Option<_>, _) = decode(rest).unwrap_or_default();
        if let Some(token) = token.filter(|_| self.roster.lacks_token) {
            self.lessons.hear_token(token, url);
        }
        if let Ok((OthersUrls(urls), _)) = decode(rest) {
            self.handle.recall_client_urls(urls);
        }
        if let Err(Refusal::NotAMember { .. } | Refusal::Removed { .. }) = answer {
            let card = if lane == Lane::Farewell {
                self.farewell.borrow().clone()
            } else {
                self.card.borrow().clone()
            };
            let card = card.filter(|card| card.readers.contains(&url.to_string()));
            _ = send(&mut stream, &card.map(|card| card.bytes)).await;
        }
        Ok(answer.map(|welcome| (stream, welcome)))
    }

    /// `admit` is given the name and address of a caller that has passed every other check. Returns `None` if the caller
    /// was turned away, and told why. `hear` is told of its claim either way.
    pub(super) async fn answer<Peer>(
        &self,
        stream: TcpStream,
        from: SocketAddr,
        admit: impl Fn(&str, &str) -> Result<Peer, Refusal>,
        hear: impl Fn(Claim),
    ) -> io::Result<Option<(Box<dyn Stream>, Peer, Caller)>> {
        let (mut stream, shown) = match &self.tls {
            Some(tls) => tls.accept(stream).await?,
            None => (Box::new(stream) as Box<dyn Stream>, Credentials::default()),
        };
        let greeting = frame::read(&mut stream, MAX_BYTES).await?;
        let (hello, rest): (Hello, _) = decode(&greeting)?;
        let (postscript @ Postscript { takes_answers, .. }, rest) = decode(rest).unwrap_or_default();
        let (SecondPostscript { calls_a_voter }, _) = decode(rest).unwrap_or_default();
        let verdict = (self.check_certificate(&hello, &shown).map_err(Refusal::Certificate))
            .inspect(|()| self.claim_of(&hello, calls_a_voter).into_iter().for_each(&hear))
            .inspect(|()| self.learn_addresses(&hello, &postscript))
            .and_then(|()| self.check_settings(&hello).map_err(Refusal::Settings));
        // Either may have missed a change of members, so the caller need not be on record.
        if verdict.is_ok() && hello.lane == Lane::Migrating {
            let welcome = Welcome { process: self.process, client_urls: Vec::new() };
            send(&mut stream, &Ok::<_, Refusal>(welcome)).await?;
            return send(&mut stream, &self.standing(&hello)).await.map(|()| None);
        }
        let verdict = verdict.and_then(|()| match hello.lane {
            // That asks for it.
            Lane::Farewell => Err(Refusal::NotAMember { name_is_at: None, log_end: (0, 0) }),
            _ => admit(&hello.name, &hello.address),
        });
        match verdict {
            Ok(peer) => {
                let welcome = Welcome { process: self.process, client_urls: self.roster.client_urls.clone() };
                send(&mut stream, &(Ok::<_, Refusal>(welcome), None::<String>, self.others_urls())).await?;
                Ok(Some((stream, peer, Caller { lane: hello.lane, process: hello.process, takes_answers })))
            }
            Err(refusal) => {
                let address = format!("{:.255}", hello.address);
                let line =
                    format_args!("refused a peer at {from}, which claims to be {address:?}: {refusal}");
                let is_farewell = hello.lane == Lane::Farewell;
                // Those go on for good, also once another cluster has this address.
                if !is_farewell {
                    self.handle.refusals().connection(refusal.kind(), line);
                }
                let is_owed_the_token = postscript.lacks_token
                    && matches!(refusal, Refusal::Settings(_))
                    && self.handle.header_info().cluster_id != 0
                    && self.check_settings(&self.with_our_token(&hello)).is_ok()
                    && admit(&hello.name, &hello.address).is_ok();
                let token = is_owed_the_token.then_some(&self.roster.token);
                send(&mut stream, &(Err::<Welcome, _>(&refusal), token)).await?;
                if let Refusal::NotAMember { .. } | Refusal::Removed { .. } = refusal
                    && let Ok(Some(card)) = receive(&mut stream).await
                {
                    hear(Claim::Card {
                        address: hello.address,
                        shown: self.tls.is_some().then_some(shown),
                        card,
                        is_farewell,
                    });
                }
                Ok(None)
            }
        }
    }

    fn standing(&self, caller: &Hello) -> Standing {
        let has_migrated = caller.cluster == self.handle.header_info().cluster_id;
        let of_a_node = Standing { has_migrated, has_flag: self.roster.migrates, voters: None };
        self.waiting.borrow().clone().unwrap_or(of_a_node)
    }

    pub(super) fn goes_by_flags(&self) -> bool {
        let lists_it = |card: &SealedCard| card.readers.contains(&self.roster.address.to_string());
        !self.roster.record.names_members() && !self.card.borrow().as_ref().is_some_and(lists_it)
    }

    /// One URL is enough to find a member dead, and the answer must fit in [`MAX_BYTES`].
    fn others_urls(&self) -> OthersUrls {
        let first = |voter| self.handle.client_urls(voter).into_iter().find(|url| url.len() < MAX_BYTES / 64);
        OthersUrls(self.voters.get().iter().filter_map(|it| Some((it.into(), vec![first(it)?]))).collect())
    }

    fn with_our_token(&self, hello: &Hello) -> Hello {
        Hello { token: xxh3_128(self.roster.token.as_bytes()), ..hello.clone() }
    }

    /// Any member can say by which of its URLs it goes. Only one that has it from the cluster can say so of this node.
    fn learn_addresses(&self, hello: &Hello, postscript: &Postscript) {
        let (roster, to) = (&self.roster, self.roster.address.to_string());
        let hello = if roster.lacks_token { self.with_our_token(hello) } else { hello.clone() };
        if !self.goes_by_flags() || self.check_settings(&Hello { to, ..hello.clone() }).is_err() {
            return;
        }
        let knows = hello.cluster != 0 && !postscript.goes_by_flags;
        for (address, is_own) in
            [(&hello.address, false)].into_iter().chain(knows.then_some((&hello.to, true)))
        {
            if let Some(address) = exact_url(address)
                && let Some(chosen) = roster.chosen_in_place_of(&address)
                && (*chosen == roster.address) == is_own
            {
                self.lessons.hear_address(&address, chosen, is_own);
            }
        }
    }

    /// Neither the token nor the address that it wants need be this node's: new flags do not stop an old cluster.
    fn claim_of(&self, hello: &Hello, calls_a_voter: bool) -> Option<Claim> {
        let address = exact_url(&hello.address).filter(|_| hello.lane != Lane::Farewell)?;
        let has_our_settings = self.check_settings(hello).is_ok();
        let is_foreign =
            !has_our_settings && self.check_settings(&Hello { cluster: 0, ..hello.clone() }).is_ok();
        let foreign = is_foreign.then_some(hello.cluster);
        match hello.cluster {
            0 => (hello.lane == Lane::Restoring).then_some(Claim::Restoring { address }),
            _ => Some(Claim::Cluster { address, has_our_settings, foreign, calls_a_voter }),
        }
    }

    /// Whether the operator has said which certificates are members', or else lets anybody pose as one.
    pub(super) fn trusts_its_callers(&self) -> bool {
        !self.allowed_names.is_empty() || self.tls.as_ref().is_none_or(|tls| tls.lists_hosts())
    }

    /// Decodes and checks a handshake's messages, and does no more.
    #[cfg(any(test, fuzzing))]
    pub(crate) fn hear(&self, bytes: &[u8]) {
        _ = postcard::from_bytes(bytes).map(|hello| self.check_settings(&hello));
        _ = postcard::from_bytes::<Result<Welcome, Refusal>>(bytes);
        _ = postcard::from_bytes::<(Vec<(String, String)>, caulk_node::Founding)>(bytes);
    }

    fn hello(&self, to: String, lane: Lane) -> Hello {
        let roster = &self.roster;
        Hello {
            versions: Versions::SUPPORTED,
            cluster: self.handle.header_info().cluster_id,
            token: xxh3_128(roster.token.as_bytes()),
            fsync_window: roster.fsync_window,
            survives: roster.survives,
            name: roster.name.clone(),
            address: roster.address.to_string(),
            to,
            lane,
            process: self.process,
        }
    }

    fn check_settings(&self, theirs: &Hello) -> Result<(), String> {
        let ours = self.hello(String::new(), theirs.lane);
        let me = &ours.name;
        // A new era shares no quorum with the one that it has replaced, and may have changed these settings since. Its seal
        // shows which cluster it is of.
        let shares_quorums = theirs.lane != Lane::Farewell;
        Err(if !theirs.versions.overlaps(ours.versions) {
            format!(
                "the caller supports {}, and {me} {}. {}",
                theirs.versions,
                ours.versions,
                if theirs.versions.newest < ours.versions.oldest {
                    Unsupported::WAYS_ON
                } else {
                    "Upgrade the older in steps, and finalize each"
                }
            )
        } else if theirs.cluster != ours.cluster && theirs.cluster != 0 && ours.cluster != 0 {
            format!("the caller is of another cluster, {:x}; {me} is of {:x}", theirs.cluster, ours.cluster)
        } else if shares_quorums && theirs.token != ours.token {
            format!("the caller is of another cluster: its --initial-cluster-token is not {me}'s")
        } else if shares_quorums && theirs.fsync_window != ours.fsync_window {
            format!(
                "the caller's --fsync-window is {:?}, and {me}'s is {:?}",
                theirs.fsync_window, ours.fsync_window
            )
        } else if shares_quorums && theirs.survives != ours.survives {
            format!(
                "the caller's --survive-power-loss-of is {}, and {me}'s is {}",
                theirs.survives, ours.survives
            )
        } else if theirs.to != ours.address {
            format!(
                "the caller wants {:.255}, and has reached {me}, which advertises {}",
                theirs.to, ours.address
            )
        } else {
            return Ok(());
        })
    }

    /// Clients and members often share an authority, so being signed by it is not enough.
    fn check_certificate(&self, hello: &Hello, shown: &Credentials) -> Result<(), String> {
        let Some(tls) = &self.tls else { return Ok(()) };
        let address: Url = hello.address.parse().map_err(|_| "the caller's address is no URL")?;
        tls.could_serve(shown, &address).map_err(|error| {
            format!("the caller's certificate is not that of a member at {address}: {error}")
        })?;
        self.check_common_name(shown)
    }

    fn check_common_name(&self, shown: &Credentials) -> Result<(), String> {
        let name = shown.common_name().unwrap_or_default();
        if self.allowed_names.is_empty() || self.allowed_names.contains(&name) {
            return Ok(());
        }
        Err(format!("the common name {name:?} is not in --peer-cert-allowed-cn"))
    }
}

/// A caller's words, if they are a URL that is fit to print.
fn exact_url(text: &str) -> Option<Url> {
    text.parse().ok().filter(|url: &Url| text.len() <= 255 && url.to_string() == text)
}

pub(super) async fn send(stream: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    frame::write(stream, &[postcard::to_stdvec(value).map_err(io::Error::other)?.into()]).await
}

pub(super) async fn receive<T: DeserializeOwned>(stream: &mut Box<dyn Stream>) -> io::Result<T> {
    Ok(decode(&frame::read(stream, MAX_BYTES).await?)?.0)
}

/// Also returns what follows the value.
fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<(T, &[u8])> {
    postcard::take_from_bytes(bytes)
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "its greeting is unreadable"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::tests::parse;
    use caulk_node::Version;

    #[test]
    fn peers_are_admitted_if_they_have_a_version_in_common() {
        let roster = parse("--name a").roster().unwrap();
        let ours = Handshaker::new(roster.clone(), Handle::new(&roster), None, Vec::new());
        let check = |oldest, newest| {
            let versions = Versions { oldest: Version(oldest), newest: Version(newest) };
            ours.check_settings(&Hello { versions, ..ours.hello(roster.address.to_string(), Lane::Prompt) })
        };
        assert_eq!(check(1, 9), Ok(()));
        assert!(check(8, 9).unwrap_err().contains("the caller supports versions 8 to 9"));
    }

    #[test]
    fn peers_must_agree_on_the_outage_to_survive() {
        let roster = parse("--name a --survive-power-loss-of all").roster().unwrap();
        let ours = Handshaker::new(roster.clone(), Handle::new(&roster), None, Vec::new());
        let hello = |survives| Hello { survives, ..ours.hello(roster.address.to_string(), Lane::Prompt) };
        assert_eq!(ours.check_settings(&hello(Outage::All)), Ok(()));
        let refusal = ours.check_settings(&hello(Outage::Three)).unwrap_err();
        assert_eq!(refusal, "the caller's --survive-power-loss-of is three, and a's is all");
    }

    /// With the frames around them, which all messages have.
    #[tokio::test]
    async fn a_handshake_of_version_1_is_written_as_ever() {
        let hello = Hello {
            versions: Versions::default(),
            cluster: 0x1234,
            token: xxh3_128(b"etcd-cluster"),
            fsync_window: Duration::from_secs(2),
            survives: Outage::Three,
            name: "a".into(),
            address: "http://a:2380".into(),
            to: "http://b:2380".into(),
            lane: Lane::Bulk,
            process: 11,
        };
        let welcome = Ok(Welcome { process: 22, client_urls: vec!["http://b:2379".into()] });
        let mut frames = [("hello", Vec::new()), ("welcome", Vec::new()), ("refusal", Vec::new())];
        send(&mut frames[0].1, &hello).await.unwrap();
        for (answer, (_, frame)) in
            [welcome, Err(Refusal::Settings("why".into()))].iter().zip(&mut frames[1..])
        {
            send(frame, answer).await.unwrap();
        }
        caulk_fixtures::pin_each("version-1/handshake.txt", frames);
    }
}
