//! The body of every response of the port.

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue, Response, StatusCode};
use http_body::{Frame, SizeHint};
use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

#[derive(Default)]
pub enum Body {
    #[default]
    Empty,
    Whole(Bytes),
    /// The answer of a unary call in gRPC. The trailers of [success](Body::success) follow it.
    Message(Bytes),
    Streamed(BoxStream<'static, Frame<Bytes>>),
}

impl Body {
    pub fn success() -> HeaderMap {
        let mut trailers = HeaderMap::with_capacity(1);
        trailers.insert(tonic::Status::GRPC_STATUS, const { HeaderValue::from_static("0") });
        trailers
    }
}

impl From<Bytes> for Body {
    fn from(data: Bytes) -> Body {
        Body::Whole(data)
    }
}

impl http_body::Body for Body {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if let Body::Streamed(frames) = &mut *self {
            return frames.poll_next_unpin(context).map(|frame| frame.map(Ok));
        }
        Poll::Ready(match std::mem::take(&mut *self) {
            Body::Whole(data) => Some(Ok(Frame::data(data))),
            Body::Message(data) => {
                *self = Body::Streamed(stream::iter([Frame::trailers(Body::success())]).boxed());
                Some(Ok(Frame::data(data)))
            }
            Body::Empty | Body::Streamed(_) => None,
        })
    }

    fn is_end_stream(&self) -> bool {
        matches!(self, Body::Empty)
    }

    fn size_hint(&self) -> SizeHint {
        if let Body::Whole(data) = self {
            SizeHint::with_exact(data.len() as u64)
        } else {
            SizeHint::default()
        }
    }
}

pub fn text(status: StatusCode, text: impl Into<Bytes>) -> Response<Body> {
    respond(status, "text/plain; charset=utf-8", text.into().into())
}

pub fn json(status: StatusCode, value: &impl serde::Serialize) -> Response<Body> {
    let json = serde_json::to_vec(value).expect("our own types can be serialised");
    respond(status, "application/json", Bytes::from(json).into())
}

pub(super) fn respond(status: StatusCode, content_type: &'static str, body: Body) -> Response<Body> {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    *response.headers_mut() = HeaderMap::with_capacity(1);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
