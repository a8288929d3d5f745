//! A call: its names, its function with the message types hidden, and its counters.

use super::client::{Charge, LARGE_BYTES, too_many_requests};
use super::record::CallMetrics;
use crate::admission::Resource;
use crate::api::services::outline::Outline;
use crate::api::services::{Answer, Backend, Piece};
use bytes::{BufMut, Bytes};
use futures_util::future::{self, BoxFuture, FutureExt, TryFutureExt};
use futures_util::stream::{BoxStream, Stream, StreamExt, TryStreamExt};
use prost::Message;
use std::sync::Arc;
use tokio::sync::{Semaphore, oneshot};
use tonic::Status;

/// gRPC puts a flag and a length before each message. Responses are encoded behind one, to save a copy.
pub const PREFIX_BYTES: usize = 5;
const OFFLOAD_BYTES: usize = 1 << 20;
/// They come from the same pool as the jobs' threads, and a repair must not queue behind clients.
static OFFLOAD_THREADS: Semaphore = Semaphore::const_new(4);

pub type Messages = BoxStream<'static, Answer<Bytes>>;
/// Decodes a request, and begins its call. It sets the flag if that only reads.
pub type UnaryFn = Box<dyn Fn(Arc<Backend>, Bytes, &mut bool) -> Running + Send + Sync>;
pub type Running = BoxFuture<'static, Answer<Encodable>>;
pub type Encodable = Box<dyn Encode>;
/// Only the piece that begins a message has a prefix.
pub type Pieces = BoxStream<'static, Answer<(Bytes, Piece)>>;
pub type StreamFn = Box<dyn Fn(Arc<Backend>, Messages) -> Pieces + Send + Sync>;

/// The answer of a unary call.
pub trait Encode: Send {
    fn length(&self) -> usize;
    fn framed(&self, length: usize) -> Answer<Bytes>;
}

impl<A: Message> Encode for A {
    fn length(&self) -> usize {
        self.encoded_len()
    }

    fn framed(&self, length: usize) -> Answer<Bytes> {
        frame(self, length, length)
    }
}

#[derive(Clone, Copy)]
pub enum Dialect {
    Grpc,
    Json,
}

impl Dialect {
    /// A list is held in both forms while it is translated, and base64 is a third longer.
    pub(super) fn room_for(self, length: usize) -> usize {
        match self {
            Dialect::Json if length >= LARGE_BYTES => length / 3 * 7,
            _ => length,
        }
    }
}

pub struct Call {
    /// `package.Service/Method`.
    pub name: &'static str,
    /// Below `/v3/`.
    pub paths: &'static [&'static str],
    pub(super) function: Function,
    /// It may rightly take any time. So it is never logged as slow, and holds room in the node only for each request that it makes.
    pub(super) waits_for_others: bool,
    /// The pool that a stream's unread messages are charged to.
    pub(super) streams_from: Resource,
    pub(super) is_urgent: bool,
    pub(super) promises_time: bool,
    pub(super) keeps_a_state: bool,
    pub(super) outline: Outline,
    pub metrics: Arc<CallMetrics>,
}

pub(super) enum Function {
    Unary(UnaryFn),
    /// One request, many responses.
    Stream(StreamFn),
    Duplex(StreamFn),
}

impl Call {
    fn new(name: &'static str, paths: &'static [&'static str], function: Function) -> Call {
        let (waits_for_others, metrics) = (!matches!(function, Function::Unary(_)), CallMetrics::new(name));
        Call {
            name,
            paths,
            function,
            waits_for_others,
            streams_from: Resource::StreamedBytes,
            is_urgent: false,
            promises_time: false,
            keeps_a_state: false,
            outline: Outline::Flat,
            metrics,
        }
    }

    /// It may write. So if its answer cannot be sent, it has timed out: any other error would say that it had no effect.
    pub fn unary<Q, A, F>(
        name: &'static str,
        paths: &'static [&'static str],
        function: impl Fn(Arc<Backend>, Q) -> F + Send + Sync + 'static,
    ) -> Call
    where
        Q: Message + Default + 'static,
        A: Message + 'static,
        F: Future<Output = Answer<A>> + Send + 'static,
    {
        Call::read_if(name, paths, function, |_| false)
    }

    /// A unary call that never writes, and so can be run again once there is room for its answer.
    pub fn read<Q, A, F>(
        name: &'static str,
        paths: &'static [&'static str],
        function: impl Fn(Arc<Backend>, Q) -> F + Send + Sync + 'static,
    ) -> Call
    where
        Q: Message + Default + 'static,
        A: Message + 'static,
        F: Future<Output = Answer<A>> + Send + 'static,
    {
        Call::read_if(name, paths, function, |_| true)
    }

    /// The one or the other, by its request.
    pub fn read_if<Q, A, F>(
        name: &'static str,
        paths: &'static [&'static str],
        function: impl Fn(Arc<Backend>, Q) -> F + Send + Sync + 'static,
        only_reads: fn(&Q) -> bool,
    ) -> Call
    where
        Q: Message + Default + 'static,
        A: Message + 'static,
        F: Future<Output = Answer<A>> + Send + 'static,
    {
        let function = Function::Unary(Box::new(move |backend, request, is_a_read| match decode(request) {
            Ok(request) => {
                *is_a_read = only_reads(&request);
                function(backend, request).map_ok(|response| Box::new(response) as Encodable).boxed()
            }
            Err(error) => future::err(error).boxed(),
        }));
        Call::new(name, paths, function)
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
            let start = move |request: Answer<Bytes>| {
                let request = request?;
                // The function may keep its request for as long as the stream lasts.
                let claim = backend.account.claim(Resource::RequestBytes, request.len());
                let claim = claim.ok_or_else(too_many_requests)?;
                Answer::Ok(function(backend.clone(), decode(request)?).map(move |response| {
                    let _kept = &claim;
                    encode(response?, Piece::Whole)
                }))
            };
            requests.take(1).map(start).try_flatten().boxed()
        }));
        Call::new(name, paths, function)
    }

    pub fn duplex<Q, A, S>(
        name: &'static str,
        paths: &'static [&'static str],
        function: impl Fn(Arc<Backend>, BoxStream<'static, Answer<Q>>) -> S + Send + Sync + 'static,
    ) -> Call
    where
        Q: Message + Default,
        A: Message,
        S: Stream<Item = Answer<(A, Piece)>> + Send + 'static,
    {
        let function = Function::Duplex(Box::new(move |backend, requests| {
            let requests = requests.map(|request| decode(request?)).boxed();
            function(backend, requests).map(|next| next.and_then(|(part, piece)| encode(part, piece))).boxed()
        }));
        Call::new(name, paths, function)
    }

    /// For a call whose request has lists within lists, or a `oneof` of messages.
    pub fn outlined(self, outline: Outline) -> Call {
        Call { outline, ..self }
    }

    /// For a unary call that is answered only when others have done their part, as a lock or a change of members is.
    pub fn blocking(self) -> Call {
        Call { waits_for_others: true, ..self }
    }

    /// For a stream of tiny messages that must not wait for the unread watch events of other programs at its address, nor be
    /// refused for their writes.
    pub fn urgent(self) -> Call {
        Call { streams_from: Resource::Calls, is_urgent: true, ..self }
    }

    /// For a call whose answer tells a time to live. That runs down while the answer waits, so it must leave as soon as it is made.
    pub fn promising(self) -> Call {
        Call { promises_time: true, ..self }
    }

    /// For a stream that keeps an old state in memory for as long as it is unread.
    pub fn keeping_a_state(self) -> Call {
        Call { keeps_a_state: true, ..self }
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
    // In a task of its own. A stream is polled only while its client reads, and would keep a thread's permit meanwhile.
    let (mut caller, done) = oneshot::channel();
    tokio::spawn(async move {
        let permit = tokio::select! {
            biased;
            () = caller.closed() => return,
            permit = OFFLOAD_THREADS.acquire() => permit,
        };
        tokio::task::spawn_blocking(move || drop((caller.send(work()), permit)));
    });
    match done.await {
        Ok(result) => result,
        // The runtime is being shut down.
        Err(_) => future::pending().await,
    }
}

/// The framed `response`, which keeps its `room` for as long as any of it is held.
pub(super) async fn encode_within(room: Charge, response: Encodable, length: usize) -> Answer<Bytes> {
    offload(length, move || Ok(room.carry(response.framed(length)?))).await
}

fn encode(part: impl Message, piece: Piece) -> Answer<(Bytes, Piece)> {
    let length = part.encoded_len();
    let bytes = match piece {
        Piece::Whole => frame(&part, length, length)?,
        Piece::First(whole_length) => frame(&part, length, whole_length)?,
        Piece::Middle | Piece::Last => part.encode_to_vec().into(),
    };
    Ok((bytes, piece))
}

fn frame(part: &impl Message, length: usize, whole_length: usize) -> Answer<Bytes> {
    let too_large = |_| Status::resource_exhausted("grpc: trying to send message larger than max");
    let prefix = i32::try_from(whole_length).map_err(too_large)?;
    let mut framed = Vec::with_capacity(PREFIX_BYTES + length);
    framed.put_u8(0);
    framed.put_i32(prefix);
    part.encode_raw(&mut framed);
    Ok(framed.into())
}

#[tokio::test]
async fn work_that_nobody_comes_back_for_keeps_no_thread_from_others() {
    let all = OFFLOAD_THREADS.acquire_many(4).await;
    let mut unread = Vec::from_iter((0..4).map(|_| offload(OFFLOAD_BYTES, || ()).boxed()));
    assert!(unread.iter_mut().all(|work| work.now_or_never().is_none()));
    drop(all);
    tokio::time::timeout(std::time::Duration::from_secs(60), offload(OFFLOAD_BYTES, || ())).await.unwrap();
}
