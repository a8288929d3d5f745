//! The client port: etcd's gRPC API and its JSON gateway, our log service, probes and metrics.
//!
//! `api` has one function for each call, from message to message. `calls` lists them, once, and the two
//! transports in `transport` both serve that list. What a key, lease or watch *means* is the node's
//! business; here requests are only converted, and checked for what is wrong with them as messages.

pub(crate) mod calls;
pub(crate) mod listener;
mod metrics;
mod probes;
mod services;
#[cfg(test)]
mod tests;
mod transport;

pub use services::ClientCertificate;
pub use transport::Body;

use crate::Handle;
use crate::settings::AuthArgs;
use bytes::Bytes;
use http::{Method, Request, Response, StatusCode};
use services::{Backend, Caller};
use std::sync::Arc;
use std::time::Duration;
use transport::{Transports, gateway, grpc};

#[derive(Clone, Debug)]
pub struct Settings {
    pub max_request_bytes: usize,
    /// The most that all unanswered requests may hold together.
    pub max_held_bytes: usize,
    /// Past this, large answers are dropped until clients have read some.
    pub max_unread_bytes: usize,
    /// The most streaming calls that may be open at once, on all connections.
    pub max_streams: usize,
    /// A stream that requires a leader is cut after three of these without one.
    pub election_timeout: Duration,
    pub auth: AuthArgs,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            max_request_bytes: 3 << 19,
            max_held_bytes: 256 << 20,
            max_unread_bytes: 1 << 30,
            max_streams: 65_536,
            election_timeout: Duration::from_secs(1),
            auth: AuthArgs::default(),
        }
    }
}

/// Answers HTTP requests.
#[derive(Clone)]
pub struct Service(Arc<Transports>);

pub fn service(handle: Handle, settings: Settings) -> Service {
    let limits = transport::Limits::new(&settings);
    let caller = Caller::anonymous(&settings.auth);
    let backend = Backend { handle, max_message_bytes: settings.max_request_bytes, caller };
    Service(Arc::new(Transports::new(Arc::new(backend), calls::all(), limits)))
}

impl Service {
    /// The same service, with its own count of unread answers.
    pub fn for_connection(&self) -> Service {
        Service(Arc::new(self.0.for_connection()))
    }

    /// The same service, for a client that has shown this certificate.
    pub fn with_certificate(mut self, certificate: ClientCertificate) -> Service {
        let transports = Arc::make_mut(&mut self.0);
        Arc::make_mut(&mut transports.backend).caller.show(certificate);
        self
    }

    /// Once there are users, the address that a client comes from no longer makes it the administrator.
    pub(crate) fn may_administer(&self) -> Result<(), &'static str> {
        let backend = &self.0.backend;
        (backend.caller.has_administrators_certificate || !backend.handle.header_info().auth_enabled).then_some(()).ok_or(
            "authentication is on, so this needs https and a certificate named in --admin-cert-allowed-cn",
        )
    }

    pub async fn call<B>(&self, request: Request<B>) -> Response<Body>
    where
        B: http_body::Body<Data = Bytes> + Send + Unpin + 'static,
    {
        // The rarer paths are boxed, so that the future of a plain write stays small.
        if grpc::is_grpc(&request) {
            grpc::serve(&self.0, request).await
        } else if gateway::is_gateway(&request) {
            Box::pin(gateway::serve(&self.0, request)).await
        } else {
            let (method, uri) = (request.method().clone(), request.uri().clone());
            Box::pin(self.page(method, uri)).await
        }
    }

    async fn page(&self, method: Method, uri: http::Uri) -> Response<Body> {
        if method != Method::GET && method != Method::HEAD {
            return transport::text(StatusCode::METHOD_NOT_ALLOWED, "Method Not Allowed\n");
        }
        match uri.path() {
            "/metrics" => transport::text(StatusCode::OK, metrics::render(&self.0).await),
            _ => probes::serve(&self.0.backend, &uri).await,
        }
    }
}
