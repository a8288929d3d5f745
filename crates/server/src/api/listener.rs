//! Takes clients' connections, decides what each may do, and passes its requests to the services.

use super::browsers::{self, BrowserPolicy, Rejection};
use super::deadlines::{Activity, Counted, Deadlines, Order, Orders};
use super::frames::MAX_HEAD_BYTES;
use super::http2::{self, Duty, Received, Responder};
use super::services::{Caller, ClientCertificate, StreamLimit};
use super::transport::{Body, Call, Client, STREAM_WINDOW_BYTES, grpc, text};
use super::{Service, Settings, calls};
use crate::admin::{self, AdminAccess};
use crate::admission::relief;
use crate::admission::{Allowance, ConnectionLimits, Pools, Resource, Slot};
use crate::arrival::Arrival;
use crate::audit::{Ending, brief};
use crate::handle::Handle;
use crate::host::RunDir;
use crate::net::{self, Port, RequestBody, Stream};
use crate::settings::ServeArgs;
use crate::tls::Tls;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt};
use hyper::server::conn::http1;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::sync::watch;

/// How often a quiet client's machine is asked whether it is there.
const PROBE_EVERY: Duration = Duration::from_secs(20);
/// It is given up after 15 minutes, which is about as long as the kernel sends bytes again. A client that was only cut off
/// does not hear of that, and one that waits for an event or a lock never sends anything by which it would find out.
const PROBES: u32 = 45;
/// Within this time of connecting, a client is not displaced by another at its own address.
const CLIENT_GRACE: Duration = Duration::from_secs(1);
/// For how long a removed member waits for a request in HTTP/2.
const FIRST_REQUEST_WITHIN: Duration = Duration::from_millis(500);
/// On one connection to a metrics port, which anybody may reach.
const MAX_PROBE_STREAMS: u32 = 8;
/// With the checks below them, such as `/readyz/keeper`.
const MONITORING_PAGES: [&str; 6] = ["metrics", "status", "health", "livez", "readyz", "version"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Routes {
    Everything,
    Monitoring,
}

pub(crate) struct Listener {
    handle: Handle,
    settings: Arc<Settings>,
    pub(super) calls: Arc<[Call]>,
    /// By [`Routes`]. They share nothing, so that clients cannot crowd out probes, nor strangers clients.
    ports: [PortLimits; 2],
    tls: Option<Arc<Tls>>,
    browsers: BrowserPolicy,
    allow_plain_text: bool,
    /// Whether an administrator has a way to show a certificate.
    takes_certificates: bool,
    administrators: Vec<String>,
    /// Whether a certificate's common name is taken for a user.
    client_cert_auth: bool,
    /// Each connection's caller starts as a copy of this, and so shares its tokens and its hasher.
    anonymous: Caller,
    /// Where an operator who has the machine can put a secret.
    pub run_dir: Option<RunDir>,
    pub arrival: Option<Arc<Arrival>>,
    pub(super) deadlines: Deadlines,
    /// Each connection holds a receiver.
    closing: watch::Sender<bool>,
}

/// On each connection beyond a source's usual share. They are those of a proxy, which has one for each client.
const SPARE_STREAMS: u32 = 100;
/// A stream's next message waits while HTTP/2 has this much of it to send.
const SEND_BUFFER_BYTES: usize = 400 << 10;

struct PortLimits {
    connections: Arc<Allowance>,
    pools: Arc<Pools>,
    /// On one HTTP/2 connection: the calls that may be open, and the bytes that may be sent ahead of their reading.
    streams: u32,
    window_bytes: u32,
}

impl PortLimits {
    fn stream_limit(&self, most_streams: u32) -> StreamLimit {
        let streams = self.streams.min(most_streams);
        let spare = (streams / 64).max(2).min(streams / 2);
        StreamLimit { lasting: streams - spare, spare }
    }

    fn http2(&self, StreamLimit { lasting, spare }: StreamLimit) -> h2::server::Builder {
        let (streams, mut http) = (lasting + spare, h2::server::Builder::new());
        http.max_concurrent_streams(streams)
            // A client whose deadlines all pass at once cancels that many streams, and means no harm.
            .max_pending_accept_reset_streams(streams as usize)
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .initial_window_size(STREAM_WINDOW_BYTES as u32)
            .initial_connection_window_size(self.window_bytes)
            // Every body is taken as it comes, so this has nothing to bound. Frames that cross the end of their stream would
            // use it up for good, and close the connection.
            .data_frame_budget(usize::MAX / 2)
            .max_send_buffer_size(SEND_BUFFER_BYTES);
        http
    }
}

pub(super) fn tune(stream: &TcpStream) -> io::Result<()> {
    net::tune(stream, PROBE_EVERY)?;
    let socket = socket2::SockRef::from(stream);
    socket.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_retries(PROBES))?;
    // It would also end a live client whose socket is full, which is for the `Deadlines` to judge.
    socket.set_tcp_user_timeout(None)
}

/// What all the requests of one connection share.
struct Connection {
    /// Of its port.
    routes: Routes,
    /// Its certificate is good for [`MONITORING_PAGES`] alone, on any port.
    only_monitors: bool,
    tls: bool,
    admin_access: AdminAccess,
    client: Arc<Client>,
    service: Service,
}

impl Listener {
    /// Those of the client port.
    pub fn shares(&self) -> caulk_node::MemoryShares {
        let pools = self.ports[Routes::Everything as usize].pools.clone();
        Box::new(move |client| pools.account(client.into()))
    }

    /// Lets the client port's costly tasks move to other threads.
    pub fn allow_relief(&self) {
        self.ports[Routes::Everything as usize].pools.relief().allow();
    }

    pub fn new(
        args: &ServeArgs,
        settings: Settings,
        limits: ConnectionLimits,
        tls: Option<Arc<Tls>>,
        handle: Handle,
    ) -> Listener {
        let allowance = if tls.is_some() { Allowance::new } else { Allowance::in_plain_text };
        let port = |name, connections, grace, streams, window_bytes| PortLimits {
            connections: allowance(name, connections, grace, handle.refusals().clone()),
            pools: Pools::new(handle.refusals().clone(), handle.ageing().clone()),
            streams,
            window_bytes,
        };
        let ports = [
            port(
                "the client port",
                limits.clients,
                CLIENT_GRACE,
                args.tuning.max_concurrent_streams,
                4 << 20,
            ),
            port("the metrics port", limits.probes, Duration::ZERO, MAX_PROBE_STREAMS, 64 << 10),
        ];
        Listener {
            handle,
            settings: Arc::new(settings),
            calls: calls::all().into(),
            ports,
            tls,
            browsers: BrowserPolicy::new(args),
            allow_plain_text: args.security.allow_plain_text,
            takes_certificates: args.security.trusted_ca_file.is_some()
                && args.addresses.client_listeners().iter().any(|url| url.tls),
            administrators: args.security.admin_cert_allowed_cn.clone(),
            client_cert_auth: args.security.client_cert_auth,
            anonymous: Caller::anonymous(&args.auth),
            run_dir: None,
            arrival: None,
            deadlines: Deadlines::default(),
            closing: watch::Sender::new(false),
        }
    }

    pub async fn listen(self: Arc<Self>, port: Port, routes: Routes) {
        let tls = self.tls.clone().filter(|_| port.tls);
        let connections = &self.ports[routes as usize].connections;
        let accepting = port.accept(connections, |stream, from, slot| {
            let (listener, tls) = (self.clone(), tls.clone());
            let account = self.ports[routes as usize].pools.account(from.into());
            let Some(buffers) = account.connect(connections.share()) else {
                let line = format_args!("refused a client at {from}: its address has had its share of memory");
                return self.handle.refusals().connection("memory", line);
            };
            account.slicer.spawn(async move {
                // It counts as a source from now on, and its handshake takes from the same slices as its requests.
                let most_streams = if buffers.is_a_spare_connection() { SPARE_STREAMS } else { u32::MAX };
                let _buffers = buffers;
                if let Some(Err(error)) = slot.until_evicted(listener.serve(stream, from, tls, routes, most_streams, &slot)).await
                    // Load balancers connect and leave all the time, and some leave with a reset.
                    && !matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe)
                {
                    let kind = match error.kind() {
                        io::ErrorKind::TimedOut => "deadline",
                        io::ErrorKind::OutOfMemory => "memory",
                        _ => "handshake",
                    };
                    listener.handle.refusals().connection(kind, format_args!("refused a client at {from}: {error}"));
                }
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

    /// After [`Listener::close`], a connection ends once its client has heard of that, and has no call or stream left.
    pub async fn deserted(&self) {
        self.closing.closed().await;
    }

    /// Whether a call that ends by itself is open, or has a small answer that is unread.
    pub fn has_calls(&self) -> bool {
        self.ports[Routes::Everything as usize].pools.is_in_use(Resource::Calls)
    }

    /// Whether a larger answer, or a backup, has yet to go to its socket.
    pub fn is_sending(&self) -> bool {
        let pools = &self.ports[Routes::Everything as usize].pools;
        [Resource::AnswerBytes, Resource::LargeAnswerBytes, Resource::Backups]
            .into_iter()
            .any(|it| pools.is_in_use(it))
    }

    async fn closed(&self) {
        let _ = self.closing.subscribe().wait_for(|&closing| closing).await;
    }

    /// One connection, from its handshake to its end. An error is a reason for which the node ended it.
    async fn serve(
        self: &Arc<Self>,
        stream: TcpStream,
        from: SocketAddr,
        tls: Option<Arc<Tls>>,
        routes: Routes,
        most_streams: u32,
        slot: &Slot,
    ) -> io::Result<()> {
        tune(&stream)?;
        let (stream, common_name, only_monitors): (Box<dyn Stream>, _, _) = match &tls {
            Some(tls) => {
                let account = self.ports[routes as usize].pools.account(from.into());
                let handshake = async {
                    // A silent connection holds nothing. One that waits its turn leaves its bytes with the kernel.
                    stream.readable().await?;
                    account.wait_for_room(Resource::Handshakes).await;
                    let _claim = account.charge(Resource::Handshakes, 1);
                    tls.accept(stream).await
                };
                let (stream, shown) = Box::pin(net::within(self.deadlines.greeting, handshake)).await?;
                (stream, shown.common_name().filter(|name| !name.is_empty()), shown.only_monitors)
            }
            None => (Box::new(stream), None, false),
        };
        let connection = self.connection(from, tls.is_some(), common_name, routes, only_monitors);
        self.serve_http(stream, connection, most_streams, slot).await
    }

    /// Serves a plain-text connection that is no socket.
    #[cfg(any(test, fuzzing))]
    pub async fn serve_stream(self: &Arc<Self>, stream: impl Stream + 'static) {
        let (from, routes) = (SocketAddr::from(([127, 0, 0, 1], 1)), Routes::Everything);
        let slot = self.ports[routes as usize].connections.admit(from).await.expect("there is no other");
        let _ = self
            .serve_http(Box::new(stream), self.connection(from, false, None, routes, false), u32::MAX, &slot)
            .await;
    }

    fn connection(
        &self,
        from: SocketAddr,
        tls: bool,
        common_name: Option<String>,
        routes: Routes,
        only_monitors: bool,
    ) -> Arc<Connection> {
        // The monitors' authority vouches for no name.
        let name = common_name.clone().filter(|_| !only_monitors);
        let is_administrator = name.as_ref().is_some_and(|name| self.administrators.contains(name));
        let user = name.filter(|_| self.client_cert_auth).map(Into::into);
        let mut caller = self.anonymous.clone();
        caller.source = from.into();
        caller.show(ClientCertificate { user, is_administrator });
        let client = Client::new(from, common_name, self.ports[routes as usize].pools.account(from.into()));
        let service = Service::new(
            self.handle.clone(),
            self.settings.clone(),
            self.calls.clone(),
            client.clone(),
            caller,
        );
        let admin_access = self.admin_access(from, tls, is_administrator);
        Arc::new(Connection { routes, only_monitors, tls, admin_access, client, service })
    }

    fn admin_access(&self, from: SocketAddr, tls: bool, is_administrator: bool) -> AdminAccess {
        if tls {
            let reason = "this needs an administrator's certificate, one named in --admin-cert-allowed-cn";
            is_administrator.then_some(()).ok_or(reason)
        } else if self.takes_certificates {
            Err("this node checks certificates, so this needs https and one named in --admin-cert-allowed-cn")
        } else if self.allow_plain_text || net::is_loopback(from) {
            Ok(())
        } else {
            Err("in plain text, only loopback may administer this node")
        }
    }

    async fn serve_http(
        self: &Arc<Self>,
        stream: Box<dyn Stream>,
        connection: Arc<Connection>,
        most_streams: u32,
        slot: &Slot,
    ) -> io::Result<()> {
        let _present = self.closing.subscribe();
        let (activity, client) = (Arc::<Activity>::default(), &connection.client);
        let note_request = || {
            relief::note_call();
            // Anybody can make a request of a metrics port, so that earns a connection no standing.
            if activity.requests.fetch_add(1, Relaxed) == 0 && connection.routes == Routes::Everything {
                slot.establish();
            }
        };
        let mut stream = Box::new(Counted::new(stream, activity.clone(), client.clone()));
        let takes_calls = connection.routes == Routes::Everything;
        let mut is_removed = self.handle.0.is_removed.subscribe();
        let dismissed = async {
            tokio::select! {
                () = self.closed() => {}
                _ = is_removed.changed(), if takes_calls => {}
            }
        };
        let mut orders = self.deadlines.orders(&activity, client, dismissed).boxed();
        let is_http2 = tokio::select! {
            biased;
            is_http2 = stream.is_http2() => is_http2,
            Some(order) = orders.next() => return if let Order::End(end) = order { end } else { Ok(()) },
        };
        // How a client leaves is its own business.
        let Ok(is_http2) = is_http2 else { return Ok(()) };
        // Both are boxed, so that a connection has room only for its own protocol.
        if is_http2 {
            // gRPC counts a server as usable once it has sent its settings, and goes on giving it calls although all fail. A client
            // that wants a page does not wait for those.
            if takes_calls
                && *self.handle.0.is_removed.borrow()
                && !matches!(
                    tokio::time::timeout(FIRST_REQUEST_WITHIN, stream.await_request()).boxed().await,
                    Ok(Ok(()))
                )
            {
                return Ok(());
            }
            let port = &self.ports[connection.routes as usize];
            let limit = &connection.service.0.backend.lasting.limit;
            let settings = port.http2(*limit.get_or_init(|| port.stream_limit(most_streams)));
            let begin = |request, responder| {
                note_request();
                self.begin(&connection, request, responder)
            };
            http2::serve(&mut stream, &settings, client, orders, begin).boxed().await?;
            if *self.closing.borrow() {
                let _ = net::within(self.deadlines.greeting, stream.linger()).boxed().await;
            }
            Ok(())
        } else {
            self.serve_http1(stream, &connection, orders, note_request).boxed().await
        }
    }

    async fn serve_http1(
        self: &Arc<Self>,
        stream: Box<Counted>,
        connection: &Arc<Connection>,
        mut orders: Orders<'_>,
        note_request: impl Fn(),
    ) -> io::Result<()> {
        let service = hyper::service::service_fn(|request| {
            note_request();
            self.answer_apart(connection, request).never_error()
        });
        let mut builder = http1::Builder::new();
        let mut http =
            pin!(builder.max_buf_size(MAX_HEAD_BYTES).serve_connection(TokioIo::new(stream), service));
        loop {
            tokio::select! {
                biased;
                _ = http.as_mut() => return Ok(()),
                Some(order) = orders.next() => match order {
                    Order::Leave => http.as_mut().graceful_shutdown(),
                    Order::End(end) => return end,
                },
            }
        }
    }

    /// Returns the rest of a brief call, for its connection to run. Any other request gets a task.
    fn begin<'a>(
        self: &Arc<Self>,
        connection: &'a Arc<Connection>,
        request: Request<Received>,
        responder: Responder,
    ) -> Duty<impl Future<Output = ()> + Send + use<'a>> {
        if let Some(call) = grpc::Brief::asked_for(&connection.service.0, &request)
            && connection.routes == Routes::Everything
            && !connection.only_monitors
            && self.browsers.check(&request, connection.tls) == Ok(None)
        {
            let promises_time = call.promises_time();
            let (call, function) = call.begin(request);
            if let Some(refusal) = call.refusal() {
                // It counts as begun, so that a flood of them is read a little at a time like any other.
                drop(connection.client.account.slicer.begin_call());
                responder.refuse(connection.client.carry_head(refusal));
                return Duty::Nothing;
            }
            let call = async move {
                let response = pin!(call.unary(function).map(|it| connection.client.carry_head(it)));
                responder.send(response).await
            };
            return Duty::Run { call, promises_time };
        }
        let (is_urgent, promises_time) =
            (connection.service.0.is_urgent(&request), connection.service.0.promises_time(&request));
        let (head, body) = request.into_parts();
        let (inbox, filling) = body.into_inbox(&connection.client.account, is_urgent);
        // Fused, or a stream's task would keep the room of this future for as long as the stream lasts.
        let response = self.answer_apart(connection, Request::from_parts(head, inbox)).fuse();
        let (call, slicer) =
            (async move { responder.send(pin!(response)).await }, &connection.client.account.slicer);
        if promises_time {
            return Duty::Promise(filling, slicer.begun(call).boxed());
        }
        slicer.execute(call);
        Duty::Fill(filling)
    }

    fn answer_apart(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        request: Request<impl RequestBody>,
    ) -> BoxFuture<'static, Response<Body>> {
        let (listener, connection) = (self.clone(), connection.clone());
        Box::pin(async move { connection.client.carry_head(listener.answer(&connection, request).await) })
    }

    async fn answer(&self, connection: &Connection, request: Request<impl RequestBody>) -> Response<Body> {
        let Connection { client, tls, .. } = connection;
        // A flood of writes may have taken all the calls.
        let pool = if connection.service.0.is_urgent(&request) { Resource::Streams } else { Resource::Calls };
        // The refusal of a gRPC call has no body. Any other would, and a client could leave thousands of them unread.
        let _open = match grpc::is_grpc(&request) {
            true => None,
            false => match client.open(pool) {
                Ok(open) => Some(open),
                Err(_) => {
                    return self
                        .reject(client, StatusCode::TOO_MANY_REQUESTS, "too many requests")
                        .map(|_| Body::default());
                }
            },
        };
        let origin = match self.browsers.check(&request, *tls) {
            Ok(origin) => origin,
            Err(rejection) => return self.reject_with(client, rejection),
        };
        let mut response = match origin.is_some() && request.method() == Method::OPTIONS {
            true => Response::default(),
            false => self.route(connection, request).await,
        };
        origin.into_iter().for_each(|origin| browsers::allow(origin, response.headers_mut()));
        response
    }

    async fn route(&self, connection: &Connection, request: Request<impl RequestBody>) -> Response<Body> {
        let (path, client) = (request.uri().path(), &connection.client);
        let page = path.split('/').nth(1).unwrap_or_default();
        if connection.routes == Routes::Monitoring && !MONITORING_PAGES.contains(&page) {
            text(StatusCode::NOT_FOUND, "").map(|_| Body::default())
        } else if connection.only_monitors && !MONITORING_PAGES.contains(&page) {
            let refusal =
                self.reject(client, StatusCode::FORBIDDEN, "this certificate is only for monitoring");
            // gRPC's clients go by the status, and the refusal of a call has no body.
            if grpc::is_grpc(&request) { refusal.map(|_| Body::default()) } else { refusal }
        } else if !path.starts_with(admin::PREFIX) {
            connection.service.call(request).await
        } else if let Err(reason) = connection.admin_access {
            self.reject(client, StatusCode::FORBIDDEN, reason)
        } else {
            let is_proven =
                connection.service.has_administrators_certificate() || self.shows_secret(client, &request);
            let mut entry = connection.service.0.backend.audit("Admin", brief(format_args!("{path:?}")));
            let answer = Box::pin(admin::answer(
                &self.handle,
                &client.account,
                request,
                is_proven,
                self.arrival.as_ref(),
            ))
            .await;
            let is_taken = answer.status().is_success() && !answer.body().starts_with(br#"{"Err""#);
            entry.end(if is_taken { Ending::Done } else { Ending::Failed }, String::new());
            answer.map(|body| client.carry(body).into())
        }
    }

    fn shows_secret<B>(&self, client: &Client, request: &Request<B>) -> bool {
        let shows = self.run_dir.as_ref().map_or(Ok(false), |run_dir| admin::shows_secret(request, run_dir));
        let log = |why: &anyhow::Error| {
            self.handle.refusals().log("secret", format_args!("refused the secret of {client}: {why:#}"));
        };
        shows.inspect_err(log).unwrap_or(false)
    }

    fn reject(&self, client: &Arc<Client>, status: StatusCode, rule: &'static str) -> Response<Body> {
        self.reject_with(client, Rejection { status, rule, reason: rule.into() })
    }

    fn reject_with(
        &self,
        client: &Arc<Client>,
        Rejection { status, rule, reason }: Rejection,
    ) -> Response<Body> {
        let kind = status.canonical_reason().unwrap_or_default();
        self.handle.refusals().log(kind, format_args!("refused a request from {client}: {rule}"));
        text(status, client.carry(format!("{reason:.300}").into()))
    }
}
