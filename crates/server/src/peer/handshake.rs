//! The first exchange on a link: who is calling whom, and whether their settings agree.
//!
//! It keeps mistakes in configuration out, and says which one was made. It proves nothing: TLS does that, and
//! the node itself checks that each message is of its cluster.

use super::frame;
use crate::handle::Handle;
use crate::logging::Throttle;
use crate::net::Stream;
use crate::settings::{Roster, Url};
use crate::tls::{Credentials, Tls};
use caulk_node::Member;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use xxhash_rust::xxh3::xxh3_128;

const VERSION: u32 = 13;
const MAX_BYTES: usize = 16 << 10;

/// Each lane is a connection of its own, so that a heartbeat never queues behind a megabyte of repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Lane {
    Prompt,
    Bulk,
    /// One question of `--init-if-blank`, and its answer.
    Founding,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    version: u32,
    /// The public id, or zero from a node that is blank.
    cluster: u64,
    names: Vec<String>,
    token: u128,
    fsync_window: Duration,
    from: Member,
    to: Member,
    address: String,
    lane: Lane,
    process: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Welcome {
    pub process: u64,
    pub client_urls: Vec<String>,
    /// Where the caller is called back.
    pub calls_at: String,
}

pub(super) struct Caller {
    pub member: Member,
    pub lane: Lane,
    pub process: u64,
}

/// Why a caller is turned away: a kind, for the [`Throttle`], and the words for both operators.
type Refusal = (&'static str, String);

pub(crate) struct Handshaker {
    pub(super) roster: Roster,
    pub(super) handle: Handle,
    tls: Option<Arc<Tls>>,
    allowed_names: Vec<String>,
    /// Tells this process from earlier ones of the same member.
    process: u64,
    pub(super) complaints: Throttle,
}

impl Handshaker {
    pub fn new(
        roster: Roster,
        handle: Handle,
        tls: Option<Arc<Tls>>,
        allowed_names: Vec<String>,
    ) -> Handshaker {
        Handshaker {
            roster,
            handle,
            tls,
            allowed_names,
            process: rand::random(),
            complaints: Throttle::default(),
        }
    }

    /// A refusal is `PermissionDenied`.
    pub(super) async fn call(
        &self,
        stream: TcpStream,
        url: &Url,
        to: Member,
        lane: Lane,
    ) -> io::Result<(Box<dyn Stream>, Welcome)> {
        let denied = |reason: String| io::Error::new(io::ErrorKind::PermissionDenied, reason);
        let mut stream: Box<dyn Stream> = match &self.tls {
            Some(tls) => {
                let (stream, shown) = tls.connect(url, stream).await?;
                self.check_common_name(&shown).map_err(|(_, reason)| denied(reason))?;
                stream
            }
            None => Box::new(stream),
        };
        send(&mut stream, &self.hello(to, lane)).await?;
        match receive::<Result<Welcome, String>>(&mut stream).await? {
            Ok(welcome) => Ok((stream, welcome)),
            Err(reason) => {
                Err(denied(format!("it refuses this node: {}", reason.replace(char::is_control, " "))))
            }
        }
    }

    /// `None` if the caller was turned away, and told why.
    pub(super) async fn answer(
        &self,
        stream: TcpStream,
        from: SocketAddr,
        address_of: impl Fn(Member) -> String,
    ) -> io::Result<Option<(Box<dyn Stream>, Caller)>> {
        let (mut stream, shown) = match &self.tls {
            Some(tls) => tls.accept(stream).await?,
            None => (Box::new(stream) as Box<dyn Stream>, Credentials::default()),
        };
        let hello: Hello = receive(&mut stream).await?;
        if let Err((kind, reason)) = self.check_certificate(&hello, &shown).and_then(|()| self.check(&hello))
        {
            self.complaints.warn(kind, format_args!("refused a peer at {from}: {reason}"));
            send(&mut stream, &Err::<Welcome, _>(reason)).await?;
            return Ok(None);
        }
        let welcome = Welcome {
            process: self.process,
            client_urls: self.roster.client_urls.clone(),
            calls_at: address_of(hello.from),
        };
        send(&mut stream, &Ok::<_, String>(welcome)).await?;
        Ok(Some((stream, Caller { member: hello.from, lane: hello.lane, process: hello.process })))
    }

    /// Decodes and checks a greeting, and does no more.
    #[cfg(any(test, fuzzing))]
    pub(crate) fn hear(&self, bytes: &[u8]) {
        _ = postcard::from_bytes(bytes).map(|hello| self.check(&hello));
        _ = postcard::from_bytes::<Result<Welcome, String>>(bytes);
    }

    fn hello(&self, to: Member, lane: Lane) -> Hello {
        let roster = &self.roster;
        Hello {
            version: VERSION,
            cluster: self.handle.header_info().cluster_id,
            names: roster.names(),
            token: xxh3_128(roster.token.as_bytes()),
            fsync_window: roster.fsync_window,
            from: roster.me,
            to,
            address: roster.address.to_string(),
            lane,
            process: self.process,
        }
    }

    fn check(&self, theirs: &Hello) -> Result<(), Refusal> {
        let ours = self.hello(theirs.from, theirs.lane);
        let me = self.roster.name(ours.from);
        if theirs.version != ours.version {
            Err((
                "version",
                format!("the caller speaks version {}, and {me} version {VERSION}", theirs.version),
            ))
        } else if theirs.cluster != ours.cluster && theirs.cluster != 0 && ours.cluster != 0 {
            let (theirs, ours) = (theirs.cluster, ours.cluster);
            Err(("cluster", format!("the caller is of another cluster, {theirs:x}; {me} is of {ours:x}")))
        } else if theirs.token != ours.token {
            Err((
                "token",
                format!("the caller is of another cluster: its --initial-cluster-token is not {me}'s"),
            ))
        } else if theirs.names != ours.names {
            Err((
                "names",
                format!("the caller is of another cluster, {:?}; {me}'s is {:?}", theirs.names, ours.names),
            ))
        } else if theirs.fsync_window != ours.fsync_window {
            let (theirs, ours) = (theirs.fsync_window, ours.fsync_window);
            Err(("window", format!("the caller's --fsync-window is {theirs:?}, and {me}'s is {ours:?}")))
        } else if theirs.to != ours.from || !self.roster.peers().any(|peer| peer == theirs.from) {
            Err(("member", format!("the caller's --initial-cluster gives {me}'s address to another member")))
        } else {
            Ok(())
        }
    }

    /// Clients and members often share an authority, so being signed by it is not enough.
    fn check_certificate(&self, hello: &Hello, shown: &Credentials) -> Result<(), Refusal> {
        let Some(tls) = &self.tls else { return Ok(()) };
        let address: Url = hello.address.parse().map_err(|reason| ("certificate", reason))?;
        tls.could_serve(shown, &address).map_err(|error| {
            ("certificate", format!("the caller's certificate is not that of a member at {address}: {error}"))
        })?;
        self.check_common_name(shown)
    }

    fn check_common_name(&self, shown: &Credentials) -> Result<(), Refusal> {
        let name = shown.common_name().unwrap_or_default();
        if self.allowed_names.is_empty() || self.allowed_names.contains(&name) {
            return Ok(());
        }
        Err(("common name", format!("the common name {name:?} is not in --peer-cert-allowed-cn")))
    }
}

pub(super) async fn send(stream: &mut Box<dyn Stream>, value: &impl Serialize) -> io::Result<()> {
    frame::write(stream, &[postcard::to_stdvec(value).map_err(io::Error::other)?.into()]).await
}

pub(super) async fn receive<T: DeserializeOwned>(stream: &mut Box<dyn Stream>) -> io::Result<T> {
    let bytes = frame::read(stream, MAX_BYTES).await?;
    postcard::from_bytes(&bytes)
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "its greeting is unreadable"))
}
