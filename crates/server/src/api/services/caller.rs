//! Who is making a call, as far as the port can tell: what they have shown, and not what they may do.
//!
//! Every request to the node carries the caller's [`Credential`], and the node checks it against the state that
//! the request runs on. The few calls that run on no state ask first, with [`Backend::require_administrator`].

use super::passwords::Hasher;
use super::tokens::{self, TokenUse, TokensInUse};
use super::{Answer, Backend, errors};
use crate::admission::{Claim, Resource, Source};
use crate::settings::AuthArgs;
use caulk_node::kv::{self, AuthQuery, Command, Credential, Name, Watch, WatchRequest};
use caulk_node::{Error, Request};
use http::{HeaderMap, HeaderName};
use std::sync::Arc;

/// What a watch takes up in the node, apart from its keys. Most of it is a node of the index's B-tree.
const WATCH_BYTES: usize = 1536;

/// Where etcd looks for a token, in order. The last is how its JSON gateway passes on the first.
static TOKEN_HEADERS: [HeaderName; 3] = [
    HeaderName::from_static("token"),
    HeaderName::from_static("authorization"),
    HeaderName::from_static("grpc-metadata-token"),
];

/// What a connection's verified certificate stands for. The default is no certificate.
#[derive(Clone, Debug, Default)]
pub struct ClientCertificate {
    /// Its common name, under `--client-cert-auth`.
    pub user: Option<Name>,
    /// It is named in `--admin-cert-allowed-cn`.
    pub is_administrator: bool,
}

#[derive(Clone)]
pub struct Caller {
    pub(super) credential: Credential,
    pub has_administrators_certificate: bool,
    /// Its connection's address and certificate, for the log.
    pub client: Arc<str>,
    pub source: Source,
    /// A change of members is to be made only while the leader has this [`standing`](caulk_node::Status::standing).
    pub provided: Option<u64>,
    /// Only streams are told.
    pub library: Library,
    /// Keeps the token from ending while the call lasts.
    _token: Option<TokenUse>,
    /// The token itself, if this call renews it.
    pub(super) token_text: Option<tokens::Text>,
    /// These two are shared by all callers.
    pub(super) tokens: Arc<TokensInUse>,
    pub(super) hasher: Arc<Hasher>,
}

/// The library for gRPC that a caller names as its user agent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Library {
    Cpp,
    Go,
    Other,
}

impl Library {
    pub fn of(agent: &str) -> Library {
        let known = [("grpc-c++/", Library::Cpp), ("grpc-go/", Library::Go)];
        known
            .into_iter()
            .find(|(name, _)| agent.contains(name))
            .map_or(Library::Other, |(_, library)| library)
    }
}

impl Caller {
    pub fn anonymous(args: &AuthArgs) -> Caller {
        Caller {
            credential: Credential::Anonymous,
            has_administrators_certificate: false,
            client: Arc::default(),
            source: std::net::SocketAddr::from(([0; 4], 0)).into(),
            provided: None,
            library: Library::Other,
            _token: None,
            token_text: None,
            tokens: Arc::new(TokensInUse::new(args.token_ttl())),
            hasher: Arc::new(Hasher::new(args.bcrypt_cost)),
        }
    }

    pub fn show(&mut self, certificate: ClientCertificate) {
        self.credential = certificate.user.map_or(Credential::Anonymous, Credential::Certificate);
        self.has_administrators_certificate = certificate.is_administrator;
    }
}

impl Backend {
    /// As in etcd, a token takes the place of the connection's certificate, even if it turns out to be invalid.
    pub fn for_request(self: &Arc<Backend>, headers: &HeaderMap) -> Arc<Backend> {
        let token = TOKEN_HEADERS.iter().find_map(|name| headers.get(name)).map(|value| value.as_bytes());
        let Some(token) = token.filter(|token| !token.is_empty()) else { return self.clone() };
        let token = token.strip_prefix(b"Bearer ").unwrap_or(token);
        let digest = tokens::digest(token);
        let mut backend = Backend::clone(self);
        backend.caller.credential = Credential::Token(digest);
        backend.caller._token = self.caller.tokens.note_use(digest, &self.handle, &self.account);
        backend.caller.token_text = backend.caller._token.as_ref().and(token.try_into().ok());
        Arc::new(backend)
    }

    /// For what the node does on its own authority. Nothing that comes of it may be shown to a client unchecked.
    pub fn as_node(&self) -> Backend {
        let mut backend = self.clone();
        backend.caller.credential = Credential::Node;
        backend
    }

    /// Whether it has the certificate that may `init` and `recover`, and is no user.
    pub(super) fn shows_only_the_administrators_certificate(&self) -> bool {
        self.caller.has_administrators_certificate && matches!(self.caller.credential, Credential::Anonymous)
    }

    /// Demands the administrator: a user with the root role, or the certificate that may `init` and `recover`.
    /// While authentication is off, anyone passes. It takes a quorum to be sure of the user.
    pub async fn require_administrator(&self) -> Answer<()> {
        if self.caller.has_administrators_certificate {
            return Ok(());
        }
        self.run(Command::AuthQuery(AuthQuery::RequireRoot)).await.map(drop)
    }

    /// The same, for calls that change and reveal nothing. They need no quorum while authentication is off.
    pub(super) async fn require_administrator_if_enabled(&self) -> Answer<()> {
        if self.handle.header_info().auth_enabled { self.require_administrator().await } else { Ok(()) }
    }

    /// The request by which this caller creates `watch`, and the claim to keep for as long as that lasts. `None` if
    /// its source has no room for it.
    ///
    /// The node checks a watch against its own state, which may be too old to know a token or role from a moment
    /// ago. So a read goes first: one that is denied waits for the state to be current.
    pub(super) async fn create_watch(&self, mut watch: Watch) -> Answer<Option<(WatchRequest, Claim)>> {
        let bytes = WATCH_BYTES
            + watch.keys.key.len()
            + watch.keys.end.len()
            + watch.writes.as_ref().map_or(0, |key| key.len());
        let Some(claim) = self.account.claim(Resource::WatchBytes, bytes) else { return Ok(None) };
        watch.keys = watch.keys.detached();
        let credential = self.caller.credential.clone();
        if matches!(credential, Credential::Token(_)) || self.handle.header_info().auth_enabled {
            let command = Command::AuthQuery(AuthQuery::RequireRead(watch.keys.clone()));
            match self.ask(Request::Kv { command, serializable: true }).await {
                Ok(_) | Err(Error::Kv(kv::Error::Auth(_))) => {}
                Err(error) => return Err(errors::ending_a_watch(error)),
            }
        }
        let (client, connection) = (self.account.number, self.connection() as u64);
        Ok(Some((WatchRequest::Create(Watch { credential, client, connection, ..watch }), claim)))
    }
}
