//! Keeps web pages out.
//!
//! Any page can make its visitor's browser send requests to a node that the browser can reach, such as one on loopback.
//! There are two ways, and a check for each:
//!
//! - The page posts to the node's address. The browser then names the page in `Origin`, which must be in `--cors`.
//! - The page's owner points the page's own name at the node (DNS rebinding), so that the browser takes the node for the
//!   page's own server. It then sends that name in `Host`, which must be one that no stranger controls.
//!
//! A service or a load balancer may have any name. So the second check is waived for a request that no page can have sent.

use crate::settings::ServeArgs;
use http::uri::Authority;
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Version, header};
use std::net::IpAddr;

/// Nobody can register a name under these in the public DNS.
const PRIVATE_SUFFIXES: [&str; 6] = [".localhost", ".local", ".internal", ".svc", ".consul", ".home.arpa"];
/// What load balancers ask for, often with no header but the host.
const HEALTH_PAGES: [&str; 4] = ["health", "livez", "readyz", "version"];

/// Who has made a request, going by its headers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sender {
    /// A page may give itself another `User-Agent`. But it cannot leave out `Accept-Language`, nor the `Origin` of a POST.
    MayBeBrowser,
    Program,
    /// It does not say, as when a proxy has dropped the headers.
    Unnamed,
}

impl Sender {
    fn of(headers: &HeaderMap) -> Sender {
        let marks = [header::ORIGIN, header::REFERER, header::ACCEPT_LANGUAGE];
        match headers.get(header::USER_AGENT).map_or(&[][..], HeaderValue::as_bytes) {
            _ if marks.iter().any(|mark| headers.contains_key(mark)) => Sender::MayBeBrowser,
            agent if agent.starts_with(b"Mozilla/") => Sender::MayBeBrowser,
            [] => Sender::Unnamed,
            _ => Sender::Program,
        }
    }
}

pub(super) struct BrowserPolicy {
    origins: Vec<String>,
    /// Those of `--host-whitelist`, and those that the node listens at or advertises.
    hosts: Vec<String>,
    /// With one, only `hosts` and IP addresses pass, whoever asks.
    has_whitelist: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Rejection {
    pub status: StatusCode,
    /// For the log, which gets none of a caller's bytes.
    pub rule: &'static str,
    /// For the caller.
    pub reason: String,
}

impl BrowserPolicy {
    pub fn new(args: &ServeArgs) -> BrowserPolicy {
        let (addresses, security) = (&args.addresses, &args.security);
        let listeners = addresses.client_listeners();
        let urls =
            listeners.iter().chain(&addresses.advertise_client_urls).chain(&addresses.listen_metrics_urls);
        let own = urls.map(|url| url.host.as_str()).chain(["localhost"]);
        BrowserPolicy {
            origins: security.cors.iter().map(|origin| origin.trim_end_matches('/').into()).collect(),
            hosts: own.chain(security.host_whitelist.iter().map(String::as_str)).map(bare_host).collect(),
            has_whitelist: !security.host_whitelist.iter().all(String::is_empty),
        }
    }

    /// Returns the origin, if the request is from a page that is allowed.
    pub fn check<B>(&self, request: &Request<B>, tls: bool) -> Result<Option<HeaderValue>, Rejection> {
        // With TLS the browser has checked the name against the certificate.
        if !tls {
            self.check_hosts(request)?;
        }
        let Some(origin) = request.headers().get(header::ORIGIN) else { return Ok(None) };
        let refuse = |rule, reason| Err(Rejection { status: StatusCode::FORBIDDEN, rule, reason });
        if request.uri().path().starts_with(crate::admin::PREFIX) {
            let rule = "no web page may administer a node";
            refuse(rule, rule.into())
        } else if self.origins.iter().any(|allowed| allowed == "*" || origin == allowed) {
            Ok(Some(origin.clone()))
        } else {
            refuse("its origin is not in --cors", format!("the origin {origin:?} is not in --cors"))
        }
    }

    fn check_hosts<B>(&self, request: &Request<B>) -> Result<(), Rejection> {
        let sender = || Sender::of(request.headers());
        let is_health_check = || {
            let page = request.uri().path().split('/').nth(1).unwrap_or_default();
            request.method() == Method::OPTIONS || HEALTH_PAGES.contains(&page)
        };
        let is_exempt = match request.version() {
            // gRPC's clients send all sorts of things as a host. A browser comes this way only through a proxy.
            Version::HTTP_2 => request.method() == Method::POST || sender() != Sender::MayBeBrowser,
            _ if self.has_whitelist => false,
            _ => sender() == Sender::Program || (sender() == Sender::Unnamed && is_health_check()),
        };
        if is_exempt {
            return Ok(());
        }
        let hosts = request.headers().get_all(header::HOST).iter().map(HeaderValue::as_bytes);
        let hosts = hosts.chain(request.uri().host().map(str::as_bytes));
        hosts.map(String::from_utf8_lossy).try_for_each(|host| self.check_host(&host))
    }

    fn check_host(&self, host: &str) -> Result<(), Rejection> {
        let host = bare_host(host);
        let is_private = !host.contains('.') || PRIVATE_SUFFIXES.iter().any(|suffix| host.ends_with(suffix));
        if host.parse::<IpAddr>().is_ok()
            || (!self.has_whitelist && is_private)
            || self.hosts.iter().any(|allowed| allowed == "*" || *allowed == host)
        {
            return Ok(());
        }
        let reason = format!(
            "the host {host:?} is not in --host-whitelist, and may be an attempt at DNS rebinding; list it, or use TLS"
        );
        Err(Rejection {
            status: StatusCode::MISDIRECTED_REQUEST,
            rule: "its host is not in --host-whitelist",
            reason,
        })
    }
}

/// Lets a page of `origin` read the answer, and send the headers that etcd's gateway knows.
pub(super) fn allow(origin: HeaderValue, headers: &mut HeaderMap) {
    let allowed = "accept, authorization, content-type, grpc-metadata-hasleader, grpc-metadata-token";
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    headers.insert(header::ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("GET, POST, OPTIONS"));
    headers.insert(header::ACCESS_CONTROL_ALLOW_HEADERS, HeaderValue::from_static(allowed));
    headers.insert(header::VARY, HeaderValue::from_static("origin"));
}

/// In lower case, and without a port, brackets or a final dot.
fn bare_host(text: &str) -> String {
    let authority = text.parse::<Authority>().ok();
    let host = authority.as_ref().map_or(text, Authority::host);
    host.trim_matches(['[', ']']).trim_end_matches('.').to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn status(flags: &str, path: &str, (name, value): (&str, &str)) -> u16 {
        let policy = BrowserPolicy::new(&crate::settings::tests::parse(flags));
        let request = Request::post(path).header(name, value).body(()).unwrap();
        policy.check(&request, false).map_or_else(|rejection| rejection.status.as_u16(), |_| 200)
    }

    #[test]
    fn a_host_passes_if_no_stranger_can_control_its_name() {
        for (flags, host, expected) in [
            ("", "127.0.0.1:2379", 200),
            ("", "[::1]:2379", 200),
            ("", "etcd1:2379", 200),
            ("", "caulk.default.svc.cluster.local.:2379", 200),
            ("", "etcd.service.consul:2379", 200),
            ("", "evil.example:2379", 421),
            ("", "127.0.0.1.evil.example", 421),
            ("", "localhost.evil.example", 421),
            ("--advertise-client-urls http://db.example:1", "DB.example:2379", 200),
            ("--host-whitelist a.example,b.example", "b.example:2379", 200),
            ("--host-whitelist a.example", "etcd1", 421),
            ("--host-whitelist *", "evil.example", 200),
        ] {
            assert_eq!(status(flags, "/status", ("host", host)), expected, "{host} with {flags:?}");
        }
    }

    #[test]
    fn a_program_or_a_health_check_may_use_any_name_and_a_page_cannot_pass_for_one() {
        const CURL: &str = "user-agent: curl/8";
        for (flags, line, headers, expected) in [
            ("", "POST /v3/kv/put 1", &[CURL][..], 200),
            ("", "GET /status 1", &[CURL], 200),
            ("", "GET /readyz/non_learner 1", &[], 200),
            ("", "OPTIONS / 1", &[], 200),
            ("", "GET /status 1", &[], 421),
            ("", "POST /v3/kv/put 1", &["user-agent: "], 421),
            ("", "GET /health 1", &["user-agent: Mozilla/5.0"], 421),
            ("", "GET /status 1", &[CURL, "accept-language: "], 421),
            ("--cors *", "POST /v3/kv/put 1", &[CURL, "origin: null"], 421),
            ("--host-whitelist a.example", "POST /v3/kv/put 1", &[CURL], 421),
            ("", "GET /status 2", &["user-agent: Mozilla/5.0"], 421),
            ("", "POST /v3/kv/put 2", &["origin: http://etcd.shop"], 403),
            ("", "POST /etcdserverpb.KV/Put 2", &["accept-language: en"], 200),
        ] {
            let [method, path, version] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
            let request = match version {
                "1" => Request::builder().uri(path).header("host", "etcd.shop:2379"),
                _ => Request::builder().uri(format!("http://etcd.shop{path}")).version(Version::HTTP_2),
            };
            let pairs = headers.iter().filter_map(|header| header.split_once(": "));
            let request =
                pairs.fold(request.method(method), |request, (name, value)| request.header(name, value));
            let policy = BrowserPolicy::new(&crate::settings::tests::parse(flags));
            let verdict = policy.check(&request.body(()).unwrap(), false);
            assert_eq!(
                verdict.map_or_else(|it| it.status.as_u16(), |_| 200),
                expected,
                "{line} with {headers:?}"
            );
        }
    }

    #[test]
    fn a_page_passes_only_if_it_is_listed_and_never_to_administer() {
        for (flags, path, origin, expected) in [
            ("", "/v3/kv/put", "http://evil.example", 403),
            ("", "/v3/kv/put", "null", 403),
            ("--cors https://ui.example/", "/v3/kv/put", "https://ui.example", 200),
            ("--cors https://ui.example", "/v3/kv/put", "http://ui.example", 403),
            ("--cors *", "/v3/kv/put", "http://evil.example", 200),
            ("--cors *", "/admin/recover", "http://evil.example", 403),
        ] {
            assert_eq!(status(flags, path, ("origin", origin)), expected, "{origin} with {flags:?}");
        }
    }
}
