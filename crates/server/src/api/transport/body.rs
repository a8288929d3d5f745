//! The body of every response of the port.

use super::Client;
use bytes::Bytes;
use futures_util::stream::{BoxStream, StreamExt};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue, Response, StatusCode};
use http_body::{Frame, SizeHint};
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

#[derive(Default)]
pub struct Body {
    pub(super) data: Option<Bytes>,
    pub(super) stream: Option<BoxStream<'static, Frame<Bytes>>>,
    pub(super) trailers: Option<HeaderMap>,
}

impl Body {
    /// Counts a body that is not a stream as unread, until it has gone to the socket.
    pub fn charged_to(self, client: &Arc<Client>) -> Body {
        Body { data: self.data.map(|data| client.carry(data)), ..self }
    }
}

impl From<Bytes> for Body {
    fn from(data: Bytes) -> Body {
        Body { data: Some(data), ..Body::default() }
    }
}

impl http_body::Body for Body {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if let Some(data) = self.data.take() {
            Poll::Ready(Some(Ok(Frame::data(data))))
        } else if let Some(stream) = &mut self.stream {
            stream.poll_next_unpin(context).map(|frame| frame.map(Ok))
        } else {
            Poll::Ready(self.trailers.take().map(Frame::trailers).map(Ok))
        }
    }

    fn is_end_stream(&self) -> bool {
        self.data.is_none() && self.stream.is_none() && self.trailers.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Body { data: Some(data), stream: None, trailers: None } => {
                SizeHint::with_exact(data.len() as u64)
            }
            _ => SizeHint::default(),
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
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
