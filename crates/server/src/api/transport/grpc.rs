//! gRPC over HTTP/2: messages behind a five-byte prefix, and the status in the trailers.

use super::body::respond;
use super::call::{Dialect, Function, Messages, PREFIX_BYTES, StreamFn, UnaryFn};
use super::compression::{Encoding, expand};
use super::outgoing::Framing;
use super::reader::Reader;
use super::{Body, Call, Client, Head, Transports, too_many_requests};
use crate::admission::{Account, Claim, Hurried, Resource};
use crate::api::services::Answer;
use bytes::{Buf, Bytes};
use futures_util::{StreamExt, future, stream};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderName, Request, Response, StatusCode};
use http_body::Frame;
use std::sync::{Arc, LazyLock};
use tonic::Status;

const GRPC: &str = "application/grpc";
static HAS_LEADER: HeaderName = HeaderName::from_static("hasleader");

pub fn is_grpc<B>(request: &Request<B>) -> bool {
    request.headers().get(CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(GRPC.as_bytes()))
}

pub async fn serve<B>(transports: &Transports, request: Request<B>) -> Response<Body>
where
    B: http_body::Body<Data = Bytes> + Send + Unpin + 'static,
{
    let Some(call) = find(transports, &request) else {
        return Status::unimplemented(format!("caulk: {:.200} is not implemented", name(&request)))
            .into_http();
    };
    let begun = Begun::new(transports, call, request);
    match &call.function {
        Function::Unary(function) => begun.unary(function).await,
        Function::Stream(function) | Function::Duplex(function) => begun.stream(function),
    }
}

/// A unary call that waits for nobody but the node. It needs no task of its own.
pub struct Brief<'a>(&'a Transports, &'a Call, &'a UnaryFn);

impl<'a> Brief<'a> {
    pub fn asked_for<B>(transports: &'a Transports, request: &Request<B>) -> Option<Brief<'a>> {
        match find(transports, request).filter(|call| !call.waits_for_others && is_grpc(request))? {
            call @ Call { function: Function::Unary(function), .. } => {
                Some(Brief(transports, call, function))
            }
            _ => None,
        }
    }

    pub fn promises_time(&self) -> bool {
        self.1.promises_time
    }

    /// Reads the request's head, and keeps nothing of it.
    pub fn begin<B>(self, request: Request<B>) -> (Begun<'a, B>, &'a UnaryFn)
    where
        B: http_body::Body<Data = Bytes> + Send + Unpin + 'static,
    {
        let Brief(transports, call, function) = self;
        (Begun::new(transports, call, request), function)
    }
}

fn name<B>(request: &Request<B>) -> &str {
    request.uri().path().trim_start_matches('/')
}

pub(super) fn find<'a, B>(transports: &'a Transports, request: &Request<B>) -> Option<&'a Call> {
    let name = name(request);
    transports.calls.iter().find(|call| call.name == name)
}

/// A call whose head has been read.
pub struct Begun<'a, B> {
    transports: &'a Transports,
    call: &'a Call,
    head: Answer<Head>,
    form: Form,
    body: B,
}

impl<'a, B: http_body::Body<Data = Bytes> + Send + Unpin + 'static> Begun<'a, B> {
    fn new(transports: &'a Transports, call: &'a Call, request: Request<B>) -> Self {
        let head = transports.head(call, request.headers(), &HAS_LEADER);
        let form = Form { limit: transports.max_message_bytes(), encoding: Encoding::of(request.headers()) };
        Begun { transports, call, head, form, body: request.into_body() }
    }

    /// The whole answer, if the call is bound to miss its deadline. Under overload most calls end here, so this must cost little.
    pub fn refusal(&self) -> Option<Response<Body>> {
        static STATUS: LazyLock<Status> = LazyLock::new(too_many_requests);
        static HEADERS: LazyLock<HeaderMap> =
            LazyLock::new(|| STATUS.clone().into_http::<()>().into_parts().0.headers);
        let head = self.head.as_ref().ok()?;
        let call = Hurried { method: self.call.name, allowed: head.deadline?.allowed };
        self.transports.would_be_late(call, head.came_at?).then(|| {
            self.transports.record(self.call).fail(&STATUS);
            let mut response = Response::default();
            *response.headers_mut() = HEADERS.clone();
            response
        })
    }

    pub async fn unary(self, function: &UnaryFn) -> Response<Body> {
        let Begun { transports, call, head, form, body } = self;
        let read = move || only_message(transports.reader(call, body), form);
        let answer = match head {
            Ok(head) => transports.unary(call, function, Dialect::Grpc, head, read).await,
            Err(error) => Err(error),
        };
        answer.map_or_else(Status::into_http, |message| respond(StatusCode::OK, GRPC, Body::Message(message)))
    }

    fn stream(self, function: &StreamFn) -> Response<Body> {
        let Begun { transports, call, head, form, body } = self;
        head.map_or_else(Status::into_http, |head| {
            let requests = messages(
                transports.reader(call, body),
                form,
                transports.client.account.clone(),
                call.is_urgent,
            );
            let responses = transports
                .stream(call, function, head, requests, Framing::Pieces, |bytes, _| future::ok(bytes));
            respond(StatusCode::OK, GRPC, streamed(responses, &transports.client))
        })
    }
}

async fn only_message<B>(mut reader: Reader<B>, form: Form) -> Answer<(Bytes, Claim)>
where
    B: http_body::Body<Data = Bytes> + Unpin + 'static,
{
    let not_one = || Status::internal("grpc: a unary call takes exactly one message");
    while reader.fill().await? {
        if form.framed_length(&reader.buffer)?.is_some_and(|length| reader.buffer.len() > length) {
            return Err(not_one());
        }
    }
    let (framed, mut claim) = reader.finish();
    if form.framed_length(&framed)? != Some(framed.len()) {
        return Err(not_one());
    }
    Ok((form.message(framed, &mut claim).await?, claim))
}

fn messages<B>(reader: Reader<B>, form: Form, account: Arc<Account>, is_urgent: bool) -> Messages
where
    B: http_body::Body<Data = Bytes> + Send + Unpin + 'static,
{
    stream::try_unfold((reader, account), move |(mut reader, account)| async move {
        loop {
            let length = form.framed_length(&reader.buffer)?;
            if let Some(length) = length.filter(|&length| length <= reader.buffer.len()) {
                let mut claim = account.charge(Resource::RequestBytes, length).with_reserve(is_urgent);
                let message = form.message(reader.take(length), &mut claim).await?;
                return Ok(Some((message, (reader, account))));
            }
            match reader.fill_stream().await? {
                true => {}
                false if reader.buffer.is_empty() => return Ok(None),
                false => return Err(Status::internal("grpc: the stream ended inside a message")),
            }
        }
    })
    .boxed()
}

/// What the messages of one call may be like.
#[derive(Clone, Copy)]
struct Form {
    /// On a message's bytes, both as it comes and expanded.
    limit: usize,
    encoding: Encoding,
}

impl Form {
    /// Of the first message, with its prefix, once that prefix has arrived.
    fn framed_length(self, buffer: &[u8]) -> Answer<Option<usize>> {
        let Some(&[flag, ref length @ ..]) = buffer.first_chunk::<PREFIX_BYTES>() else { return Ok(None) };
        let (length, limit) = (u32::from_be_bytes(*length) as usize, self.limit);
        self.encoding.check(flag)?;
        if length > limit {
            return Err(Status::resource_exhausted(format!(
                "grpc: received message larger than max ({length} vs. {limit})"
            )));
        }
        Ok(Some(PREFIX_BYTES + length))
    }

    async fn message(self, mut framed: Bytes, claim: &mut Claim) -> Answer<Bytes> {
        let is_compressed = framed[0] != 0;
        framed.advance(PREFIX_BYTES);
        // Boxed, so that the future of a plain call stays small.
        if is_compressed { Box::pin(expand(framed, self.limit, claim)).await } else { Ok(framed) }
    }
}

fn streamed(responses: Messages, client: &Arc<Client>) -> Body {
    let frames = stream::unfold(Some((responses, client.clone())), |state| async {
        let (mut responses, client) = state?;
        Some(match responses.next().await {
            Some(Ok(response)) => (Frame::data(response), Some((responses, client))),
            end => {
                let mut trailers = trailers(end.and_then(Result::err));
                client.carry_in(&mut trailers);
                (Frame::trailers(trailers), None)
            }
        })
    });
    Body::Streamed(frames.fuse().boxed())
}

fn trailers(error: Option<Status>) -> HeaderMap {
    let Some(error) = error else { return Body::success() };
    let mut trailers = HeaderMap::new();
    error.add_header(&mut trailers).expect("the text is percent-encoded");
    trailers
}
