//! gRPC over HTTP/2: messages behind a five-byte prefix, and the status in the trailers.

use super::body::respond;
use super::call::{Dialect, Function, Messages, PREFIX_BYTES};
use super::compression::{Encoding, expand};
use super::outgoing::Framing;
use super::reader::Reader;
use super::{Body, Client, Transports};
use crate::admission::{Account, Claim, Resource};
use crate::api::services::Answer;
use bytes::{Buf, Bytes};
use futures_util::{StreamExt, future, stream};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode};
use http_body::Frame;
use std::sync::Arc;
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
    let name = request.uri().path().trim_start_matches('/');
    let Some(call) = transports.calls.iter().find(|call| call.name == name) else {
        return Status::unimplemented(format!("caulk: {name:.200} is not implemented")).into_http();
    };
    let head = match transports.head(call, request.headers(), &HAS_LEADER) {
        Ok(head) => head,
        Err(error) => return error.into_http(),
    };
    let form = Form { limit: transports.max_message_bytes(), encoding: Encoding::of(request.headers()) };
    let reader = transports.reader(request.into_body());
    let body = match &call.function {
        Function::Unary(function) => {
            match transports.unary(call, function, Dialect::Grpc, head, only_message(reader, form)).await {
                Ok(response) => Body { trailers: Some(trailers(None)), ..response.into() },
                Err(error) => return error.into_http(),
            }
        }
        Function::Stream(function) | Function::Duplex(function) => {
            let requests = messages(reader, form, transports.client.account.clone());
            let responses = transports
                .stream(call, function, head, requests, Framing::Pieces, |bytes, _| future::ok(bytes));
            streamed(responses, &transports.client)
        }
    };
    respond(StatusCode::OK, GRPC, body)
}

async fn only_message<B>(mut reader: Reader<B>, form: Form) -> Answer<(Bytes, Claim)>
where
    B: http_body::Body<Data = Bytes> + Unpin,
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

fn messages<B>(reader: Reader<B>, form: Form, account: Arc<Account>) -> Messages
where
    B: http_body::Body<Data = Bytes> + Send + Unpin + 'static,
{
    stream::try_unfold((reader, account), move |(mut reader, account)| async move {
        loop {
            let length = form.framed_length(&reader.buffer)?;
            if let Some(length) = length.filter(|&length| length <= reader.buffer.len()) {
                let mut claim = account.charge(Resource::RequestBytes, length);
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
    Body { stream: Some(frames.fuse().boxed()), ..Body::default() }
}

fn trailers(error: Option<Status>) -> HeaderMap {
    let mut trailers = HeaderMap::with_capacity(1);
    match error {
        None => drop(trailers.insert(Status::GRPC_STATUS, HeaderValue::from_static("0"))),
        Some(error) => error.add_header(&mut trailers).expect("the text is percent-encoded"),
    }
    trailers
}
