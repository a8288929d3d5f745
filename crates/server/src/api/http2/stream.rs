//! The two directions of one stream of HTTP/2: the body of its request, and its response.

use super::inbox::{Filling, Inbox};
use crate::admission::Account;
use crate::api::transport::Body;
use bytes::Bytes;
use futures_util::stream::{BoxStream, StreamExt};
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use http::Response;
use http::header::CONTENT_LENGTH;
use http_body::{Body as _, Frame};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

/// The client's window opens as this is read. Its trailers are ignored.
pub(in crate::api) struct Received(pub(super) RecvStream);

impl Received {
    /// For a call that the connection does not run itself.
    pub fn into_inbox(self, account: &Arc<Account>, is_urgent: bool) -> (Inbox, Filling) {
        Inbox::new(self.0, account, is_urgent)
    }
}

impl http_body::Body for Received {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Some(data) = ready!(self.0.poll_data(context)?) else { return Poll::Ready(None) };
        // It fails only for a stream that has ended, which needs no window.
        _ = self.0.flow_control().release_capacity(data.len());
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }
}

pub(in crate::api) struct Responder {
    pub(super) sender: SendResponse<Bytes>,
    /// The request's method is HEAD, so the body is left out.
    pub(super) is_for_head: bool,
}

/// A response whose head has been sent.
struct Rest {
    stream: SendStream<Bytes>,
    frames: BoxStream<'static, Frame<Bytes>>,
}

impl Responder {
    /// Returns once HTTP/2 has the whole response, or the client has cancelled the call. It borrows `response`, or every call's
    /// future would have room for two.
    pub async fn send(mut self, mut response: Pin<&mut impl Future<Output = Response<Body>>>) {
        let rest = poll_fn(|context| match response.as_mut().poll(context) {
            Poll::Ready(response) => Poll::Ready(self.send_what_is_ready(response)),
            Poll::Pending => self.sender.poll_reset(context).map(|_| None),
        });
        if let Some(mut rest) = rest.await {
            rest.send().await;
        }
    }

    /// For a response that has no body.
    pub fn refuse(mut self, response: Response<Body>) {
        self.send_what_is_ready(response);
    }

    /// A whole body is queued whatever the client's window. It is charged to the client until it has left.
    fn send_what_is_ready(&mut self, response: Response<Body>) -> Option<Rest> {
        let (mut head, body) = response.into_parts();
        if let Some(length) = body.size_hint().exact() {
            head.headers.insert(CONTENT_LENGTH, length.into());
        }
        let body = if self.is_for_head { Body::Empty } else { body };
        let mut stream =
            self.sender.send_response(Response::from_parts(head, ()), body.is_end_stream()).ok()?;
        match body {
            Body::Empty => {}
            Body::Whole(data) => stream.send_data(data, true).ok()?,
            Body::Message(data) => {
                stream.send_data(data, false).ok()?;
                stream.send_trailers(Body::success()).ok()?;
            }
            Body::Streamed(frames) => return Some(Rest { stream, frames }),
        }
        None
    }
}

impl Rest {
    /// `None` if the client has cancelled the call.
    async fn send(&mut self) -> Option<()> {
        let Rest { stream, frames } = self;
        loop {
            let next = poll_fn(|context| match stream.poll_reset(context) {
                Poll::Ready(_) => Poll::Ready(None),
                Poll::Pending => frames.poll_next_unpin(context).map(Some),
            });
            let data = match next.await?.map(Frame::into_data) {
                Some(Ok(data)) => data,
                Some(Err(frame)) => return stream.send_trailers(frame.into_trailers().ok()?).ok(),
                None => return stream.send_data(Bytes::new(), true).ok(),
            };
            // Only now, and only a byte. A quiet stream would keep that part of the connection's window from the others.
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
            }
            stream.send_data(data, false).ok()?;
        }
    }
}
