//! How a program reaches nodes' client ports.

use crate::net::{self, Names, Stream};
use crate::password::hash_password;
use crate::settings::{AuthArgs, Url};
use crate::tls::{Files, Tls};
use anyhow::{Context, Result};
use bytes::Bytes;
use caulk_node::Status;
use caulk_node::kv::PasswordHash;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Method, Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

const MAX_ANSWER_BYTES: usize = 16 << 20;
const LOOK_UP_PATIENCE: Duration = Duration::from_secs(2);

/// A host's addresses, or none if they are not found soon.
pub async fn look_up(host: String) -> Vec<std::net::IpAddr> {
    let found = tokio::time::timeout(LOOK_UP_PATIENCE, Names::of_this_process().look_up(&host)).await;
    found.ok().and_then(io::Result::ok).unwrap_or_default()
}

/// etcdctl's flags.
#[derive(Clone, Debug, clap::Args)]
pub struct DialArgs {
    /// The members' client URLs
    #[arg(long, global = true, env = "CAULK_ENDPOINTS", value_name = "URL", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:2379")]
    pub endpoints: Vec<Url>,
    /// The authorities that the members' certificates come from
    #[arg(long, global = true, env = "CAULK_CACERT", value_name = "FILE")]
    pub cacert: Option<PathBuf>,
    /// The certificate to show
    #[arg(long, global = true, env = "CAULK_CERT", value_name = "FILE", requires = "key")]
    pub cert: Option<PathBuf>,
    /// The key of --cert
    #[arg(long, global = true, env = "CAULK_KEY", value_name = "FILE", requires = "cert")]
    pub key: Option<PathBuf>,
    /// The user to act as, where authentication is on. Others can see a command line, so prefer the variable
    #[arg(long, global = true, env = "CAULK_USER", value_name = "NAME:PASSWORD", hide_env_values = true)]
    pub user: Option<Login>,
    /// The id of the cluster that is meant, once that is known. An endpoint of any other then counts as silent.
    #[arg(skip)]
    pub cluster: Option<u64>,
}

/// Names the cluster that a call is meant for, in hexadecimal. A node of any other refuses it.
pub static CLUSTER_HEADER: header::HeaderName = header::HeaderName::from_static("caulk-cluster");
/// Makes a change of members or keepers depend on the `standing` that the leader's status has shown.
pub static PROVIDED_HEADER: header::HeaderName = header::HeaderName::from_static("caulk-provided");

/// A node is not of the cluster that is meant.
#[derive(Debug)]
pub struct WrongCluster {
    pub meant: u64,
    /// Zero if it knows of none.
    pub found: u64,
}

impl WrongCluster {
    pub fn check(meant: u64, found: u64) -> Result<(), WrongCluster> {
        if meant == found { Ok(()) } else { Err(WrongCluster { meant, found }) }
    }
}

impl std::fmt::Display for WrongCluster {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.found {
            0 => write!(f, "this node knows of no cluster yet"),
            found => write!(f, "this node is of another cluster, {found:x}, and not of {:x}", self.meant),
        }
    }
}

impl std::error::Error for WrongCluster {}

/// A user's name and password.
#[derive(Clone)]
pub struct Login {
    pub name: String,
    pub password: String,
}

impl Login {
    /// At the default cost. It blocks for as long as that takes.
    pub fn password_hash(&self) -> PasswordHash {
        hash_password(&self.password, AuthArgs::default().bcrypt_cost)
    }
}

impl std::str::FromStr for Login {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Login, Self::Err> {
        let (name, password) = text.split_once(':').ok_or("expected NAME:PASSWORD")?;
        Ok(Login { name: name.into(), password: password.into() })
    }
}

impl std::fmt::Debug for Login {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}:***", self.name)
    }
}

impl DialArgs {
    /// Offers no protocol: the client port tells HTTP/1.1 from HTTP/2 by the first bytes.
    pub fn dialer(&self) -> Result<Dialer> {
        self.dialer_offering(&[])
    }

    /// For other servers than caulk, which need to be told through ALPN.
    pub fn dialer_offering(&self, protocols: &[&str]) -> Result<Dialer> {
        self.dialer_with(|files| Tls::for_dialling(files, protocols))
    }

    /// For asking thousands of nodes how they are.
    pub fn dialer_for_many(&self) -> Result<Dialer> {
        self.dialer_with(Tls::for_dialling_many)
    }

    fn dialer_with(&self, tls: impl FnOnce(Files) -> Result<Tls>) -> Result<Dialer> {
        let DialArgs { cacert, cert, key, .. } = self.clone();
        let files = Files { certificate: cert, key, authorities: cacert, ..Files::default() };
        Ok(Dialer { tls: Some(Arc::new(tls(files)?)), secret: None, cluster: self.cluster })
    }
}

#[derive(Clone)]
pub struct Dialer {
    tls: Option<Arc<Tls>>,
    /// The value of [`SECRET_HEADER`].
    secret: Option<String>,
    /// See [`DialArgs::cluster`].
    cluster: Option<u64>,
}

/// Shows a node that the caller can write in its `--run-dir`.
pub(crate) const SECRET_HEADER: &str = "caulk-admin-secret";

pub(crate) fn secret_header(secret: &[u8]) -> String {
    secret.iter().map(|byte| format!("{byte:02x}")).collect()
}

impl Dialer {
    /// For `http` URLs only.
    pub fn plain() -> Dialer {
        Dialer { tls: None, secret: None, cluster: None }
    }

    pub fn pinned_to(self, cluster: Option<u64>) -> Dialer {
        Dialer { cluster, ..self }
    }

    pub fn cluster(&self) -> Option<u64> {
        self.cluster
    }

    /// Shows the administrator's `secret` with every request.
    pub fn showing(self, secret: &[u8]) -> Dialer {
        Dialer { secret: Some(secret_header(secret)), ..self }
    }

    /// Finds out where `url`'s host is, unless this process knows. It takes as long as the system's resolver does, which is seconds
    /// if a name server is down, so it belongs before a deadline and not within one.
    pub async fn look_up(url: &Url) -> io::Result<()> {
        let names = Names::of_this_process();
        if names.remembered(&url.host).is_empty() {
            names.look_up(&url.host).await?;
        }
        Ok(())
    }

    /// `timeout` begins once the host's addresses are known.
    pub async fn connect_within(&self, url: &Url, timeout: Duration) -> io::Result<Box<dyn Stream>> {
        Dialer::look_up(url).await?;
        net::within(timeout, self.connect(url)).await
    }

    pub async fn connect(&self, url: &Url) -> io::Result<Box<dyn Stream>> {
        Ok(Names::of_this_process().reach(url, |stream| self.secure(url, stream)).await?.0)
    }

    async fn secure(&self, url: &Url, stream: tokio::net::TcpStream) -> io::Result<Box<dyn Stream>> {
        match &self.tls {
            _ if !url.tls => Ok(Box::new(stream)),
            Some(tls) => Ok(tls.connect(url, stream).await?.0),
            None => Err(io::Error::other("https needs an authority to trust")),
        }
    }

    /// It fails for a node of another cluster than the pinned one, but not for a blank one.
    pub async fn status(&self, url: &Url, timeout: Duration) -> Result<Status> {
        let (code, body) =
            self.exchange(MAX_ANSWER_BYTES, url, Method::GET, "/status", Bytes::new(), timeout).await?;
        let status: Status = serde_json::from_slice(&body)
            .ok()
            .with_context(|| format!("not a caulk node: /status answers {code}"))?;
        if let (Some(meant), found @ 1..) = (self.cluster, status.cluster_id) {
            WrongCluster::check(meant, found)?;
        }
        Ok(status)
    }

    /// The members whose client URL the node at `url` knows, by peer address.
    pub async fn client_urls(&self, url: &Url, timeout: Duration) -> Result<Vec<(String, Url)>> {
        let path = "/v3/cluster/member/list";
        let (code, body) =
            self.exchange(MAX_ANSWER_BYTES, url, Method::POST, path, "{}".into(), timeout).await?;
        // A blank node has no ids to give. Its status has the URLs too, unless it is of 0.1.
        if !code.is_success() {
            let members = self.status(url, timeout).await?.members.into_iter();
            return Ok(members
                .filter_map(|it| Some((it.address, it.client_urls.first()?.parse().ok()?)))
                .collect());
        }
        let list: serde_json::Value = serde_json::from_slice(&body)?;
        let known = |member: &serde_json::Value| {
            Some((member["peerURLs"][0].as_str()?.into(), member["clientURLs"][0].as_str()?.parse().ok()?))
        };
        Ok(list["members"].as_array().into_iter().flatten().filter_map(known).collect())
    }

    /// One request with a JSON body, on a connection of its own. The answer may have up to `limit` bytes.
    pub(crate) async fn exchange(
        &self,
        limit: usize,
        url: &Url,
        method: Method,
        path: &str,
        body: Bytes,
        timeout: Duration,
    ) -> io::Result<(StatusCode, Bytes)> {
        let request = Request::builder().method(method).uri(path).header(header::HOST, url.authority());
        let request = request.header(header::CONTENT_TYPE, "application/json");
        // A node lets a program that names itself call it by any name.
        let request = request.header(header::USER_AGENT, concat!("caulk/", env!("CARGO_PKG_VERSION")));
        let request =
            self.secret.iter().fold(request, |request, secret| request.header(SECRET_HEADER, secret));
        let request = self
            .cluster
            .iter()
            .fold(request, |request, id| request.header(&CLUSTER_HEADER, format!("{id:x}")));
        let request = request.body(Full::new(body)).map_err(io::Error::other)?;
        Dialer::look_up(url).await?;
        net::within(timeout, async {
            let stream = TokioIo::new(self.connect(url).await?);
            let (mut sender, connection) =
                hyper::client::conn::http1::handshake(stream).await.map_err(flatten)?;
            let exchange = async move {
                let (head, body) = sender.send_request(request).await.map_err(flatten)?.into_parts();
                let body = Limited::new(body, limit).collect().await.map_err(io::Error::other)?;
                Ok((head.status, body.to_bytes()))
            };
            match tokio::join!(exchange, connection) {
                (Err(_), Err(cause)) => Err(flatten(cause)),
                (result, _) => result,
            }
        })
        .await
    }
}

/// hyper's own words are "connection error". The cause, such as a refused certificate, is what helps.
fn flatten(error: hyper::Error) -> io::Error {
    io::Error::other(anyhow::Error::from(error).root_cause().to_string())
}
