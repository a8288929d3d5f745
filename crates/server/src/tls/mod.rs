//! TLS for both ports, and for the programs that dial them.
//!
//! The files are read at every handshake, so a certificate is rotated by replacing them.

mod chain;
mod ecdsa;
mod fitness;
mod hosts;
mod monitors;
mod revocation;
#[cfg(test)]
mod tests;
mod trust;

use crate::host::RENEW_EVERY;
use crate::logging::Throttle;
use crate::net::Stream;
use crate::reissue;
use crate::settings::{SecurityArgs, Url};
use anyhow::{Context, Result, bail, ensure};
use chain::Bounded;
use monitors::{MEMORY, Monitors};
use parking_lot::Mutex;
use revocation::Revocations;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, ServerConfig, version};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use trust::Trust;
use x509_parser::asn1_rs::Tag;
use x509_parser::x509::AttributeTypeAndValue;

/// How often the list of revoked certificates is read for the sake of open connections.
const REVOCATIONS_EVERY: Duration = Duration::from_secs(1);

const PLAIN_PEM: &str = "Save the file as ASCII, with no byte-order mark, and with each -----BEGIN at the start of a line of its own";

/// One party's files.
#[derive(Clone, Default)]
pub(crate) struct Files {
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
    /// With these, a server demands a certificate, as etcd does.
    pub authorities: Option<PathBuf>,
    /// A server accepts their certificates too, but only for monitoring.
    pub monitors: Option<PathBuf>,
    pub revoked: Option<PathBuf>,
}

pub(crate) struct Tls {
    files: Files,
    provider: Arc<CryptoProvider>,
    /// What is offered through ALPN.
    protocols: Vec<Vec<u8>>,
    /// If there are any, the other side's certificate must be valid for one of them.
    allowed_hosts: Vec<ServerName<'static>>,
    /// The peer port knows the monitors' authorities only to refuse them, since they may lie below its own.
    refuses_monitors: bool,
    loaded: Mutex<Arc<Loaded>>,
    /// Only a port heeds the machine's [`MEMORY`].
    is_port: bool,
    revocations: Option<Revocations>,
    complaints: Throttle,
    /// Only the peer port's files are tried on others.
    rehearsed: Mutex<Option<fitness::Rehearsed>>,
    has_changed: tokio::sync::Notify,
}

struct Loaded {
    contents: Contents,
    trust: Option<Trust>,
    server: Option<Arc<ServerConfig>>,
    client: Option<Dialling>,
    monitors: Monitors,
}

type Dialling = (Arc<ClientConfig>, Arc<dyn ServerCertVerifier>);

/// The certificate, the key, the monitors' authorities, and all the authorities.
type Contents = [Option<Vec<u8>>; 4];

/// The certificates that the other side showed, already verified against the authorities. There may be none.
#[derive(Default)]
pub(crate) struct Credentials {
    chain: Vec<CertificateDer<'static>>,
    pub only_monitors: bool,
}

impl Credentials {
    /// Of several, the last, as in etcd and in the authorities that are written in Go. Taking another than the one
    /// that the authority checked would let a client choose its name.
    pub fn common_name(&self) -> Option<String> {
        let (_, certificate) = x509_parser::parse_x509_certificate(self.chain.first()?).ok()?;
        text_of(certificate.subject().iter_common_name().last()?)
    }

    pub fn is_valid_at(&self, url: &Url) -> bool {
        server_name(url).is_ok_and(|host| self.is_valid_for(&host))
    }

    fn is_valid_for(&self, host: &ServerName) -> bool {
        self.chain.first().is_some_and(|own| hosts::check(own, host).is_ok())
    }
}

/// `None` unless it can be read in only one way. Programs differ on a T61String that is not ASCII, and on surrogates in a BMPString.
fn text_of(name: &AttributeTypeAndValue) -> Option<String> {
    let bytes = name.as_slice();
    match name.attr_value().tag() {
        Tag::T61String => bytes.iter().map(|&byte| byte.is_ascii().then_some(char::from(byte))).collect(),
        Tag::BmpString => {
            let (units, []) = bytes.strip_suffix(&[0, 0]).unwrap_or(bytes).as_chunks() else { return None };
            units.iter().map(|&unit| char::from_u32(u16::from_be_bytes(unit).into())).collect()
        }
        _ => name.as_str().ok().map(Into::into),
    }
}

impl Tls {
    pub fn for_client_port(args: &SecurityArgs) -> Result<Option<Tls>> {
        ensure!(
            !args.client_cert_auth || args.trusted_ca_file.is_some(),
            "--client-cert-auth needs --trusted-ca-file"
        );
        let files = Files {
            certificate: args.cert_file.clone(),
            key: args.key_file.clone(),
            authorities: args.trusted_ca_file.clone(),
            monitors: args.monitoring_trusted_ca_file.clone(),
            revoked: args.client_crl_file.clone(),
        };
        let wanted = files.certificate.is_some();
        wanted
            .then(|| {
                Tls::new(files, provider(args)?, &["h2", "http/1.1"], true)?
                    .allowing(&args.client_cert_allowed_hostname)
            })
            .transpose()
    }

    pub fn for_peer_port(args: &SecurityArgs) -> Result<Option<Tls>> {
        let wanted = args.peer_cert_file.is_some();
        ensure!(
            wanted || !args.peer_client_cert_auth,
            "--peer-client-cert-auth needs --peer-trusted-ca-file"
        );
        let files = Files {
            certificate: args.peer_cert_file.clone(),
            key: args.peer_key_file.clone(),
            authorities: args.peer_trusted_ca_file.clone(),
            monitors: args.monitoring_trusted_ca_file.clone(),
            revoked: args.peer_crl_file.clone(),
        };
        let new = || {
            let tls = Tls { refuses_monitors: true, ..Tls::new(files, provider(args)?, &[], true)? };
            tls.allowing(&args.peer_cert_allowed_hostname)
        };
        wanted.then(new).transpose()
    }

    pub fn for_dialling(files: Files, protocols: &[&str]) -> Result<Tls> {
        Tls::new(files, ring(), protocols, false)
    }

    /// It does not offer P-384 for the key exchange. A node would choose that, and it takes most of a handshake's time.
    pub fn for_dialling_many(files: Files) -> Result<Tls> {
        let mut provider = ring();
        provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
        Tls::new(files, provider, &[], false)
    }

    fn new(files: Files, provider: CryptoProvider, protocols: &[&str], is_port: bool) -> Result<Tls> {
        let monitors = Monitors::default();
        let nothing =
            Loaded { contents: Contents::default(), trust: None, server: None, client: None, monitors };
        let tls = Tls {
            revocations: files.revoked.clone().map(Revocations::new),
            files,
            is_port,
            provider: Arc::new(provider),
            protocols: protocols.iter().map(|name| name.as_bytes().into()).collect(),
            allowed_hosts: Vec::new(),
            refuses_monitors: false,
            loaded: Mutex::new(Arc::new(nothing)),
            complaints: Throttle::default(),
            rehearsed: Mutex::default(),
            has_changed: Default::default(),
        };
        tls.reload()?;
        Ok(tls)
    }

    fn allowing(self, hosts: &[String]) -> Result<Tls> {
        let parse =
            |host: &String| host.clone().try_into().with_context(|| format!("{host:?} is not a host name"));
        Ok(Tls { allowed_hosts: hosts.iter().map(parse).collect::<Result<_>>()?, ..self })
    }

    pub async fn accept(&self, stream: TcpStream) -> io::Result<(Box<dyn Stream>, Credentials)> {
        let loaded = self.current();
        let config = loaded.server.clone().expect("a port's TLS has a certificate");
        let stream = TlsAcceptor::from(config).accept(stream).await.map_err(reissue::explain)?;
        let shown = self.admit(&loaded, stream.get_ref().1.peer_certificates().unwrap_or_default())?;
        Ok((self.unless_revoked(Box::new(stream), &shown)?, shown))
    }

    pub async fn connect(&self, url: &Url, stream: TcpStream) -> io::Result<(Box<dyn Stream>, Credentials)> {
        let (loaded, (config, _)) = (self.current(), self.client()?);
        let stream =
            TlsConnector::from(config).connect(server_name(url)?, stream).await.map_err(reissue::explain)?;
        let shown = self.admit(&loaded, stream.get_ref().1.peer_certificates().unwrap_or_default())?;
        Ok((self.unless_revoked(Box::new(stream), &shown)?, shown))
    }

    fn admit(&self, loaded: &Loaded, chain: &[CertificateDer<'static>]) -> io::Result<Credentials> {
        let shown = Credentials { chain: chain.into(), only_monitors: loaded.monitors.vouch_for(chain) };
        if shown.only_monitors && self.refuses_monitors {
            let reason = "its certificate is only for monitoring, by --monitoring-trusted-ca-file";
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        if self.allowed_hosts.is_empty() || self.allowed_hosts.iter().any(|host| shown.is_valid_for(host)) {
            return Ok(shown);
        }
        let reason = "its certificate is for no host in --client-cert-allowed-hostname or --peer-cert-allowed-hostname";
        Err(io::Error::new(io::ErrorKind::InvalidData, reason))
    }

    pub fn lists_monitors_in(&self, file: &std::path::Path) -> bool {
        self.files.monitors.as_deref() == Some(file)
    }

    /// Whether only certificates for certain hosts are accepted.
    pub fn lists_hosts(&self) -> bool {
        !self.allowed_hosts.is_empty()
    }

    fn unless_revoked(&self, stream: Box<dyn Stream>, shown: &Credentials) -> io::Result<Box<dyn Stream>> {
        let loaded = self.loaded.lock().clone();
        let (Some(revocations), [.., Some(authorities)]) = (&self.revocations, &loaded.contents) else {
            return Ok(stream);
        };
        let refusal = |error| io::Error::new(io::ErrorKind::InvalidData, format!("{error:#}"));
        revocations.guard(stream, &shown.chain, authorities).map_err(refusal)
    }

    /// Keeps reading the list of revoked certificates, if there is one, so that their connections are closed. It also keeps the
    /// memory of monitoring's authorities from being deleted as unused.
    pub async fn follow_files(self: Arc<Self>) {
        let every = async |period, work: fn(&Tls)| loop {
            let tls = self.clone();
            let _ = tokio::task::spawn_blocking(move || work(&tls)).await;
            tokio::time::sleep(period).await;
        };
        let revocations = async {
            if self.revocations.is_some() {
                every(REVOCATIONS_EVERY, Tls::refresh_revocations).await;
            }
        };
        tokio::join!(revocations, every(RENEW_EVERY, Tls::remember_monitors));
    }

    fn refresh_revocations(&self) {
        if let (Some(revocations), [.., Some(authorities)]) = (&self.revocations, &self.current().contents)
            && let Err(error) = revocations.refresh(authorities)
        {
            self.complaints.warn("revocations", format_args!("{error:#}"));
        }
    }

    /// Whether a caller's certificate would also pass for the server at `url`. A mere client's does not.
    pub fn could_serve(&self, credentials: &Credentials, url: &Url) -> io::Result<()> {
        let (own, issuers) =
            credentials.chain.split_first().ok_or_else(|| io::Error::other("no certificate"))?;
        let verified =
            self.client()?.1.verify_server_cert(own, issuers, &server_name(url)?, &[], UnixTime::now());
        verified.map(drop).map_err(io::Error::other)
    }

    /// Checks this member's certificate as a peer with the same authorities will, when it calls and when it is called at `url`.
    pub fn check_own(&self, url: &Url) -> Result<()> {
        let loaded = self.current();
        let ([Some(own), ..], Some(trust)) = (&loaded.contents, &loaded.trust) else { return Ok(()) };
        let shown = Credentials { chain: certificates(own)?, only_monitors: false };
        self.could_serve(&shown, url).map_err(reissue::explain)?;
        let as_caller = self.client_verifier(trust)?.verify_client_cert(
            &shown.chain[0],
            &shown.chain[1..],
            UnixTime::now(),
        );
        as_caller.context("as a client's")?;
        Ok(self.admit(&loaded, &shown.chain).map(drop)?)
    }

    /// Each certificate that is in use, the authorities' included: its file, its subject, and its life in Unix time.
    pub fn expiries(&self) -> Vec<(PathBuf, String, std::ops::Range<i64>)> {
        self.expiries_in(&self.current())
    }

    fn expiries_in(&self, loaded: &Loaded) -> Vec<(PathBuf, String, std::ops::Range<i64>)> {
        let [own, _, monitors, all] = &loaded.contents;
        let authorities = &all.as_deref().map(|all| clients_part(all, monitors).to_vec());
        let mut found = Vec::new();
        for (path, pem) in [
            (&self.files.certificate, own),
            (&self.files.authorities, authorities),
            (&self.files.monitors, monitors),
        ] {
            let (Some(path), Some(pem)) = (path, pem) else { continue };
            for der in certificates(pem).unwrap_or_default() {
                let Ok((_, parsed)) = x509_parser::parse_x509_certificate(&der) else { continue };
                found.push((
                    path.clone(),
                    parsed.subject().to_string(),
                    parsed.validity().not_before.timestamp()..parsed.validity().not_after.timestamp(),
                ));
            }
        }
        found
    }

    fn client(&self) -> io::Result<Dialling> {
        self.current()
            .client
            .clone()
            .ok_or_else(|| io::Error::other("no authority is trusted; name one with --cacert"))
    }

    /// Half way through a rotation the key may not match the certificate. The last good pair serves till it does.
    fn current(&self) -> Arc<Loaded> {
        if let Err(error) = self.reload() {
            self.complaints
                .warn("reload", format_args!("keeping the TLS files that were last read: {error:#}"));
        }
        self.loaded.lock().clone()
    }

    fn reload(&self) -> Result<()> {
        let read = |path: &Option<PathBuf>| {
            let read = |path: &PathBuf| {
                std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
            };
            path.as_ref().map(read).transpose()
        };
        let Files { certificate, key, authorities, monitors, .. } = &self.files;
        let last = self.loaded.lock().clone();
        let more = read(monitors)?.map(|pem| [b"\n", &pem[..]].concat());
        let all = read(authorities)?.map(|pem| [&pem[..], more.as_deref().unwrap_or_default()].concat());
        let contents = [read(certificate)?, read(key)?, more, all];
        if last.contents != contents {
            let names = [certificate, key, authorities, monitors].into_iter().flatten();
            let names: Vec<_> = names.map(|path| path.display().to_string()).collect();
            let loaded = self.load(contents).with_context(|| format!("cannot use {}", names.join(", ")))?;
            let has_other_monitors = loaded.monitors.known != last.monitors.known;
            *self.loaded.lock() = Arc::new(loaded);
            if has_other_monitors {
                self.remember_monitors();
            }
        }
        Ok(())
    }

    fn remember_monitors(&self) {
        let loaded = self.loaded.lock().clone();
        if let Err(error) = loaded.monitors.known.iter().try_for_each(|key| MEMORY.add(key)) {
            self.complain_of_memory(&error);
        }
    }

    fn complain_of_memory(&self, error: &io::Error) {
        let line = "this machine cannot remember monitoring's authorities in /var/tmp or CACHE_DIRECTORY";
        self.complaints.warn("monitors", format_args!("{line}: {error}"));
    }

    fn load(&self, contents: Contents) -> Result<Loaded> {
        let [certificate, key, monitors, authorities] = &contents;
        let identity = match (certificate, key) {
            (Some(certificate), Some(key)) => Some((
                certificates(certificate)?,
                PrivateKeyDer::from_pem_slice(key).with_context(|| format!("no private key. {PLAIN_PEM}"))?,
            )),
            _ => None,
        };
        if let Some(advice) = identity.as_ref().and_then(|(chain, _)| reissue::advice_for(&chain[0])) {
            bail!(advice);
        }
        let trust = authorities.as_deref().map(Trust::new).transpose()?;
        let server =
            identity.as_ref().map(|identity| self.server_config(identity, trust.as_ref())).transpose()?;
        let client = trust.as_ref().map(|trust| self.client_config(identity, trust)).transpose()?;
        let listed = |pem: Option<&[u8]>| pem.map(certificates).transpose().map(Option::unwrap_or_default);
        let clients = listed(authorities.as_deref().map(|all| clients_part(all, monitors)))?;
        let mut former = self.loaded.lock().monitors.known.clone();
        if self.is_port {
            // A folder that cannot be used has never been written either, and must not keep a member from starting.
            former.extend(
                MEMORY.read().inspect_err(|error| self.complain_of_memory(error)).unwrap_or_default(),
            );
        }
        let monitors = Monitors::new(&listed(monitors.as_deref())?, &clients, former)?;
        Ok(Loaded { contents, trust, server, client, monitors })
    }

    fn client_verifier(&self, trust: &Trust) -> Result<Arc<dyn ClientCertVerifier>> {
        let builder = WebPkiClientVerifier::builder_with_provider(trust.roots.clone(), self.provider.clone());
        Ok(Arc::new(Bounded(builder.build()?, trust.clone())))
    }

    fn server_config(&self, (chain, key): &Identity, trust: Option<&Trust>) -> Result<Arc<ServerConfig>> {
        let verifier = match trust {
            Some(trust) => self.client_verifier(trust)?,
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let builder = ServerConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()?;
        let mut config =
            builder.with_client_cert_verifier(verifier).with_single_cert(chain.clone(), key.clone_key())?;
        config.alpn_protocols = self.protocols.clone();
        // A resumed session would skip the check that its certificate has not expired.
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    fn client_config(&self, identity: Option<Identity>, trust: &Trust) -> Result<Dialling> {
        let verifier =
            WebPkiServerVerifier::builder_with_provider(trust.roots.clone(), self.provider.clone())
                .build()?;
        let verifier = Arc::new(Bounded::<dyn ServerCertVerifier>(verifier, trust.clone()));
        let builder = ClientConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()?;
        let builder = builder.dangerous().with_custom_certificate_verifier(verifier.clone());
        let mut config = match identity {
            Some((chain, key)) => builder.with_client_auth_cert(chain, key)?,
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = self.protocols.clone();
        Ok((Arc::new(config), verifier))
    }
}

type Identity = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

/// The monitors' authorities come last among `all`.
fn clients_part<'a>(all: &'a [u8], monitors: &Option<Vec<u8>>) -> &'a [u8] {
    &all[..all.len() - monitors.as_ref().map_or(0, Vec::len)]
}

fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    let found = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
    // The library passes over whatever it does not recognise, and an authority would then be missing with no word of why.
    let begun = memchr::memmem::find_iter(pem, "BEGIN CERTIFICATE-").count();
    ensure!(found.len() == begun && !pem.contains(&0), "one of the certificates cannot be read. {PLAIN_PEM}");
    ensure!(!found.is_empty(), "no certificate in PEM form");
    Ok(found)
}

fn server_name(url: &Url) -> io::Result<ServerName<'static>> {
    url.host.clone().try_into().map_err(io::Error::other)
}

#[expect(deprecated, reason = "it lacks post-quantum key exchange, but builds with a C compiler alone")]
fn ring() -> CryptoProvider {
    ecdsa::added_to(rustls::crypto::ring::default_provider())
}

/// Leaving out every suite of a version of TLS leaves out that version.
fn provider(args: &SecurityArgs) -> Result<CryptoProvider> {
    let mut provider = ring();
    provider.cipher_suites.retain(|suite| match suite.version() == &version::TLS13 {
        true => args.tls_max_version == "TLS1.3",
        false => {
            let is_listed = args.cipher_suites.iter().any(|wanted| is_named(suite, wanted));
            args.tls_min_version == "TLS1.2" && (args.cipher_suites.is_empty() || is_listed)
        }
    });
    ensure!(
        !provider.cipher_suites.is_empty(),
        "--tls-min-version, --tls-max-version and --cipher-suites together allow no connection"
    );
    Ok(provider)
}

/// Lists written for etcd often have suites with CBC or without forward secrecy. To offer fewer is safe.
pub(crate) fn warn_of_missing_suites(args: &SecurityArgs) {
    let suites = ring().cipher_suites;
    let missing =
        args.cipher_suites.iter().filter(|wanted| !suites.iter().any(|suite| is_named(suite, wanted)));
    let missing: Vec<&str> = missing.map(String::as_str).collect();
    if !missing.is_empty() {
        tracing::warn!(
            "--cipher-suites: {} will not be offered; only ECDHE with GCM or ChaCha20 is",
            missing.join(", ")
        );
    }
}

/// Go also knows the ChaCha20 suites by their names without the hash.
fn is_named(suite: &rustls::SupportedCipherSuite, wanted: &str) -> bool {
    let name = suite.suite().as_str().unwrap_or_default().replace("TLS13_", "TLS_");
    name == wanted || name.replace("POLY1305_SHA256", "POLY1305") == wanted
}
