//! Answers the HTTP requests of one connection: each is a gRPC call, a call of the JSON gateway, or a page.

use super::services::{Backend, Caller, Room};
use super::transport::{self, Body, Call, Client, Settings, Transports, gateway, grpc};
use super::{metrics, probes};
use crate::Handle;
use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, Uri};
use std::sync::Arc;

pub struct Service(pub(super) Transports);

impl Service {
    pub(super) fn new(
        handle: Handle,
        settings: Arc<Settings>,
        calls: Arc<[Call]>,
        client: Arc<Client>,
        mut caller: Caller,
    ) -> Service {
        caller.client = crate::audit::brief(format_args!("{client}")).into();
        let (account, max_message_bytes) = (client.account.clone(), settings.max_request_bytes);
        let room = Room::Each(settings.request_timeout);
        let backend = Arc::new(Backend {
            handle,
            account,
            max_message_bytes,
            data_dir: std::path::Path::new(&settings.about.data_dir).into(),
            caller,
            room,
            seen: Arc::default(),
            lasting: Arc::default(),
        });
        let backend_with_room = Arc::new(backend.with_room(Room::Held));
        Service(Transports { backend, backend_with_room, calls, settings, client })
    }

    /// For an anonymous client that has the pools to itself.
    #[cfg(any(test, fuzzing))]
    pub fn alone(handle: Handle, settings: Settings) -> Service {
        let address = std::net::SocketAddr::from(([127, 0, 0, 1], 1));
        let account = crate::admission::Pools::new(handle.refusals().clone(), handle.ageing().clone())
            .account(address.into());
        let (client, caller) = (Client::new(address, None, account), Caller::anonymous(&Default::default()));
        Service::new(handle, Arc::new(settings), super::calls::all().into(), client, caller)
    }

    pub(super) fn has_administrators_certificate(&self) -> bool {
        self.0.backend.caller.has_administrators_certificate
    }

    pub async fn call<B>(&self, request: Request<B>) -> Response<Body>
    where
        B: http_body::Body<Data = Bytes> + Send + Unpin + 'static,
    {
        // The rarer paths are boxed, so that the future of a plain write stays small.
        if grpc::is_grpc(&request) {
            return grpc::serve(&self.0, request).await;
        }
        let response = if gateway::is_gateway(&request) {
            Box::pin(gateway::serve(&self.0, request)).await
        } else {
            let (method, uri) = (request.method().clone(), request.uri().clone());
            // Or whatever the client sends as a body would pile up while a probe waits for the node.
            drop(request);
            Box::pin(self.page(method, uri)).await
        };
        response.map(|body| self.0.client.carry_body(body))
    }

    async fn page(&self, method: Method, uri: Uri) -> Response<Body> {
        if method == Method::OPTIONS {
            return probes::options(&self.0.backend, &self.0.settings, &uri).await;
        }
        if method != Method::GET && method != Method::HEAD {
            return transport::text(StatusCode::METHOD_NOT_ALLOWED, "Method Not Allowed\n");
        }
        if uri.path() != "/metrics" {
            return probes::serve(&self.0.backend, &self.0.settings, &uri).await;
        }
        let page = metrics::render(&self.0).await;
        match self.0.client.admit(page.len()) {
            Ok(_) => transport::text(StatusCode::OK, page),
            Err(refusal) => transport::text(StatusCode::SERVICE_UNAVAILABLE, refusal.message().to_owned()),
        }
    }
}
