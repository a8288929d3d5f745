//! A call: its names, its function with the message types hidden, and its counters.

use super::unread::Unread;
use crate::api::services::{Answer, Backend};
use crate::metrics::{Counter, Histogram};
use bytes::{BufMut, Bytes};
use futures_util::future::{self, BoxFuture, FutureExt, TryFutureExt};
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use prost::Message;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::Semaphore;
use tonic::{Code, Status};

/// gRPC puts a flag and a length before each message. Responses are encoded behind one, to save a copy.
pub const PREFIX_BYTES: usize = 5;
const OFFLOAD_BYTES: usize = 1 << 20;
/// They come from the same pool as the jobs' threads, and a repair must not queue behind clients.
static OFFLOAD_THREADS: Semaphore = Semaphore::const_new(4);

pub type Messages = BoxStream<'static, Answer<Bytes>>;
pub type UnaryFn =
    Box<dyn Fn(Arc<Backend>, Unread, Bytes) -> BoxFuture<'static, Answer<Bytes>> + Send + Sync>;
pub type StreamFn = Box<dyn Fn(Arc<Backend>, Messages) -> Messages + Send + Sync>;

pub struct Call {
    /// `package.Service/Method`.
    pub name: &'static str,
    /// Below `/v3/`.
    pub paths: &'static [&'static str],
    pub(super) function: Function,
    pub metrics: Arc<CallMetrics>,
}

pub(super) enum Function {
    Unary(UnaryFn),
    /// One request, many responses.
    Stream(StreamFn),
    Duplex(StreamFn),
}

impl Call {
    pub fn unary<Q, A, F>(
        name: &'static str,
        paths: &'static [&'static str],
        function: impl Fn(Arc<Backend>, Q) -> F + Send + Sync + 'static,
    ) -> Call
    where
        Q: Message + Default,
        A: Message + 'static,
        F: Future<Output = Answer<A>> + Send + 'static,
    {
        let function = Function::Unary(Box::new(move |backend, unread, request| match decode(request) {
            Ok(request) => {
                function(backend, request).and_then(|response| encode_offloaded(response, unread)).boxed()
            }
            Err(error) => future::err(error).boxed(),
        }));
        Call { name, paths, function, metrics: Arc::default() }
    }

    pub fn stream<Q, A, S>(
        name: &'static str,
        paths: &'static [&'static str],
        function: impl Fn(Arc<Backend>, Q) -> S + Copy + Send + Sync + 'static,
    ) -> Call
    where
        Q: Message + Default,
        A: Message,
        S: Stream<Item = Answer<A>> + Send + 'static,
    {
        let function = Function::Stream(Box::new(move |backend, requests| {
            let start = move |request: Answer<Bytes>| match request.and_then(decode) {
                Ok(request) => function(backend.clone(), request).map(|response| encode(response?)).boxed(),
                Err(error) => stream::once(future::err(error)).boxed(),
            };
            requests.take(1).flat_map(start).boxed()
        }));
        Call { name, paths, function, metrics: Arc::default() }
    }

    pub fn duplex<Q, A, S>(
        name: &'static str,
        paths: &'static [&'static str],
        function: impl Fn(Arc<Backend>, BoxStream<'static, Answer<Q>>) -> S + Send + Sync + 'static,
    ) -> Call
    where
        Q: Message + Default,
        A: Message,
        S: Stream<Item = Answer<A>> + Send + 'static,
    {
        let function = Function::Duplex(Box::new(move |backend, requests| {
            let requests = requests.map(|request| decode(request?)).boxed();
            function(backend, requests).map(|response| encode(response?)).boxed()
        }));
        Call { name, paths, function, metrics: Arc::default() }
    }

    /// As gRPC's metrics name it.
    pub fn kind(&self) -> &'static str {
        match self.function {
            Function::Unary(_) => "unary",
            Function::Stream(_) => "server_stream",
            Function::Duplex(_) => "bidi_stream",
        }
    }

    pub fn service_and_method(&self) -> (&'static str, &'static str) {
        self.name.split_once('/').expect("a call is named service/method")
    }

    pub(super) fn start(&self) -> CallRecord {
        self.metrics.started.add(1);
        CallRecord { metrics: self.metrics.clone(), began: Instant::now(), code: Code::Cancelled }
    }
}

/// The decoder refuses messages nested more than 100 deep.
fn decode<Q: Message + Default>(request: Bytes) -> Answer<Q> {
    Q::decode(request)
        .map_err(|error| Status::internal(format!("grpc: error unmarshalling request: {error}")))
}

/// Work on this many bytes of a message. Much of it is done on another thread, since the node shares this one.
pub(super) async fn offload<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes < OFFLOAD_BYTES {
        return work();
    }
    let permit = OFFLOAD_THREADS.acquire().await;
    let done = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        work()
    });
    done.await.expect("a panic ends the process")
}

async fn encode_offloaded(response: impl Message + 'static, unread: Unread) -> Answer<Bytes> {
    let length = response.encoded_len();
    let charge = unread.admit(length)?;
    offload(length, move || Ok(charge.carry(frame(response, length)?))).await
}

fn encode(response: impl Message) -> Answer<Bytes> {
    let length = response.encoded_len();
    frame(response, length)
}

fn frame(response: impl Message, length: usize) -> Answer<Bytes> {
    let too_large = |_| Status::resource_exhausted("grpc: trying to send message larger than max");
    let prefix = i32::try_from(length).map_err(too_large)?;
    let mut framed = Vec::with_capacity(PREFIX_BYTES + length);
    framed.put_u8(0);
    framed.put_i32(prefix);
    response.encode_raw(&mut framed);
    Ok(framed.into())
}

#[derive(Default)]
pub struct CallMetrics {
    pub started: Counter,
    /// By gRPC's status code.
    pub handled: [Counter; 17],
    pub took: Histogram,
    pub received_bytes: Counter,
    pub sent_bytes: Counter,
}

/// Counts one call as it ends. One that is dropped unfinished was cancelled by its client.
pub struct CallRecord {
    metrics: Arc<CallMetrics>,
    began: Instant,
    code: Code,
}

impl CallRecord {
    pub fn received(&self, request: &Bytes) {
        self.metrics.received_bytes.add(request.len() as u64);
    }

    pub fn received_all(&self, requests: Messages) -> Messages {
        let metrics = self.metrics.clone();
        let count = move |request: &Answer<Bytes>| {
            metrics.received_bytes.add(request.as_ref().map_or(0, Bytes::len) as u64);
        };
        requests.inspect(count).boxed()
    }

    pub fn sent(&self, response: &Bytes) {
        self.metrics.sent_bytes.add(response.len() as u64);
    }

    pub fn finish(mut self, last: &Answer<Bytes>) {
        self.code =
            last.as_ref().inspect(|response| self.sent(response)).map_or_else(Status::code, |_| Code::Ok);
    }
}

impl Drop for CallRecord {
    fn drop(&mut self) {
        self.metrics.handled[self.code as usize].add(1);
        self.metrics.took.observe(self.began.elapsed());
    }
}
