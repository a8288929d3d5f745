//! Takes clients' connections, decides what each may do, and passes its requests to the services.

use crate::admin::{self, AdminAccess};
use crate::api::{self, ClientCertificate};
use crate::handle::Handle;
use crate::logging::Throttle;
use crate::net::{self, Port, Stream};
use crate::runtime::time_slicer::TimeSlicer;
use crate::settings::ServeArgs;
use crate::tls::Tls;
use bytes::Bytes;
use hyper::body::Incoming;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, watch};

/// For a TLS handshake, and for a client's machine that has gone silent.
const TIMEOUT: Duration = Duration::from_secs(20);
const MONITORING_PATHS: [&str; 6] = ["/metrics", "/status", "/health", "/livez", "/readyz", "/version"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Routes {
    Everything,
    Monitoring,
}

pub(crate) struct Listener {
    handle: Handle,
    service: api::Service,
    slicer: TimeSlicer,
    http: auto::Builder<TimeSlicer>,
    tls: Option<Tls>,
    allow_plain_text: bool,
    administrators: Vec<String>,
    /// Whether a certificate's common name is taken for a user.
    client_cert_auth: bool,
    connections: Arc<Semaphore>,
    closing: watch::Sender<bool>,
    throttle: Throttle,
}

impl Listener {
    pub fn new(args: &ServeArgs, tls: Option<Tls>, handle: Handle) -> Listener {
        let settings = api::Settings {
            max_request_bytes: args.tuning.max_request_bytes as usize,
            election_timeout: args.tuning.election_timeout,
            auth: args.auth.clone(),
            ..Default::default()
        };
        let slicer = TimeSlicer::default();
        let mut http = auto::Builder::new(slicer.clone());
        http.http2()
            .max_concurrent_streams(args.tuning.max_concurrent_streams)
            // A client whose deadlines all pass at once cancels that many streams, and means no harm.
            .max_pending_accept_reset_streams(args.tuning.max_concurrent_streams as usize)
            .initial_connection_window_size(4 << 20)
            .auto_date_header(false);
        Listener {
            service: api::service(handle.clone(), settings),
            handle,
            slicer,
            http,
            tls,
            allow_plain_text: args.security.allow_plain_text,
            administrators: args.security.admin_cert_allowed_cn.clone(),
            client_cert_auth: args.security.client_cert_auth,
            connections: Arc::new(Semaphore::new(args.tuning.max_client_connections as usize)),
            closing: watch::Sender::new(false),
            throttle: Throttle::default(),
        }
    }

    pub async fn listen(self: Arc<Self>, port: Port, routes: Routes) {
        let tls = port.tls;
        let accepting = port.accept(|stream, from| {
            let Ok(permit) = self.connections.clone().try_acquire_owned() else {
                return self.refuse("limit", from, "there are --max-client-connections already");
            };
            let listener = self.clone();
            self.slicer.spawn(async move {
                match listener.admit(stream, from, tls).await {
                    Ok((stream, access, shown)) => {
                        listener.serve_connection(stream, access, shown, routes).await
                    }
                    // Load balancers connect and leave all the time.
                    Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {}
                    Err(error) => listener.refuse("handshake", from, error),
                }
                drop(permit);
            });
        });
        tokio::select! {
            () = accepting => {}
            () = self.closed() => {}
        }
    }

    /// Stops listening, and asks clients to take their next requests elsewhere.
    pub fn close(&self) {
        self.closing.send_replace(true);
    }

    async fn closed(&self) {
        let _ = self.closing.subscribe().wait_for(|&closing| closing).await;
    }

    fn refuse(&self, kind: &'static str, from: SocketAddr, reason: impl std::fmt::Display) {
        self.handle.metrics().connections_refused.add(1);
        self.throttle.warn(kind, format_args!("refused a client at {from}: {reason}"));
    }

    async fn admit(
        &self,
        stream: TcpStream,
        from: SocketAddr,
        tls: bool,
    ) -> io::Result<(Box<dyn Stream>, AdminAccess, ClientCertificate)> {
        net::tune(&stream, TIMEOUT)?;
        let Some(tls) = self.tls.as_ref().filter(|_| tls) else {
            let trusted = self.allow_plain_text || net::is_loopback(from);
            let access = trusted.then_some(()).ok_or("in plain text, only loopback may administer this node");
            return Ok((Box::new(stream), access, ClientCertificate::default()));
        };
        let (stream, shown) = net::within(TIMEOUT, tls.accept(stream)).await?;
        let name = shown.common_name().filter(|name| !name.is_empty());
        let trusted = name.as_ref().is_some_and(|name| self.administrators.contains(name));
        let user = name.filter(|_| self.client_cert_auth).map(Into::into);
        let reason = "this needs an administrator's certificate, one named in --admin-cert-allowed-cn";
        Ok((
            stream,
            trusted.then_some(()).ok_or(reason),
            ClientCertificate { user, is_administrator: trusted },
        ))
    }

    async fn serve_connection(
        self: &Arc<Self>,
        stream: Box<dyn Stream>,
        access: AdminAccess,
        shown: ClientCertificate,
        routes: Routes,
    ) {
        let calls = self.service.for_connection().with_certificate(shown);
        let service = hyper::service::service_fn(|request| {
            let (listener, calls) = (self.clone(), calls.clone());
            async move { Ok::<_, Infallible>(listener.answer(request, &calls, access, routes).await) }
        });
        let mut connection = pin!(self.http.serve_connection(TokioIo::new(stream), service));
        // How a client leaves is its own business.
        tokio::select! {
            biased;
            _ = connection.as_mut() => {}
            () = self.closed() => {
                connection.as_mut().graceful_shutdown();
                let _ = connection.await;
            }
        }
    }

    async fn answer(
        &self,
        request: Request<Incoming>,
        calls: &api::Service,
        access: AdminAccess,
        routes: Routes,
    ) -> Response<api::Body> {
        let path = request.uri().path();
        if routes == Routes::Monitoring && !MONITORING_PATHS.contains(&path) {
            let mut response = Response::new(Bytes::new().into());
            *response.status_mut() = StatusCode::NOT_FOUND;
            response
        } else if path.starts_with(admin::PREFIX) {
            let access = access.and_then(|()| calls.may_administer());
            Box::pin(admin::answer(&self.handle, access, request)).await.map(Into::into)
        } else {
            calls.call(request).await
        }
    }
}
