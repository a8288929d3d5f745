//! The one parser of HTTP/2's frames in front of `h2`.
//!
//! It is made only once the whole preface has been read, so it begins at a frame, and it sees every byte after that. The frames of
//! a header are gathered whole, and shown to the [`Rewriter`]. Any other frame goes on as it is, and no
//! filter is shown a byte of it.
//!
//! It also bounds what `h2` is given at a time:
//!
//! - For SETTINGS and GOAWAY, `h2` visits every stream. One read may bring a thousand, and with thousands of streams that run
//!   would last for a second. No time slice can end a run. So after a few there is a pause, which no honest client notices.
//! - Each DATA frame takes hundreds of bytes in `h2`, however small it is. So `h2` gets no more than [`DATA_AT_A_TIME`] until the
//!   connection has taken them.
//! - `h2` would keep seven frames of an unfinished header. So that is charged, and one that is too long already ends the connection.

use super::hpack::{CONTINUATION, END_HEADERS, HEADER_BYTES, HEADERS, Head, MAX_FRAME_BYTES};
use super::pseudo_headers::Rewriter;
use crate::admission::{Account, Claim, Resource};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Sleep, sleep};

/// Of a request's head. It is buffered before anything is known of the request, on any number of connections.
pub(super) const MAX_HEAD_BYTES: usize = 16 << 10;
const DATA: u8 = 0;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const GOAWAY: u8 = 7;
/// With 4,096 streams, these take about one time slice.
const COSTLY_AT_A_TIME: usize = 8;
const DATA_AT_A_TIME: usize = 2048;
/// Unlike a yield, it is not over when HTTP/2 asks again within the same run.
const PAUSE: Duration = Duration::from_millis(1);
/// How far a connection is read beyond the frame that is passing. So little waits here if HTTP/2 stops reading.
const READ_AHEAD: usize = 8 << 10;
/// Honest clients hardly ever send a header that is longer.
const ORDINARY_HEADER_BYTES: usize = 4 << 10;
/// What a header counts for while it waits for more. Its fields take over 100 kB, and honest clients hardly ever divide one.
const UNFINISHED_HEADER_BYTES: usize = 1 << 20;
/// The room that each buffer keeps between two reads.
const KEPT_BYTES: usize = 2 << 10;

fn invalid() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a header is malformed or too long")
}

/// Follows what one connection receives after its preface.
#[derive(Default)]
pub(super) struct Frames {
    /// So many bytes go on as they are, before the next frame.
    to_pass: usize,
    received: Vec<u8>,
    rewriter: Rewriter,
    /// It goes before what is `received`.
    rewritten: Vec<u8>,
    /// Of a header that further frames must continue.
    unfinished_bytes: usize,
    unfinished_claim: Option<Claim>,
    costly_since_pause: usize,
    pause: Option<Pin<Box<Sleep>>>,
    /// Since [`Frames::take_count`].
    data_frames: usize,
}

impl Frames {
    pub fn poll_read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        account: &Arc<Account>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        loop {
            self.give(into).inspect_err(|_| into.set_filled(before))?;
            if into.filled().len() > before {
                self.received.shrink_to(KEPT_BYTES);
                self.rewritten.shrink_to(KEPT_BYTES);
                return Poll::Ready(Ok(()));
            }
            self.charge_header(account)?;
            if self.costly_since_pause == COSTLY_AT_A_TIME {
                ready!(self.pause.get_or_insert_with(|| Box::pin(sleep(PAUSE))).as_mut().poll(context));
                (self.costly_since_pause, self.pause) = (0, None);
            } else if self.data_frames == DATA_AT_A_TIME {
                context.waker().wake_by_ref();
                return Poll::Pending;
            } else if ready!(self.poll_receive(socket, context, into))? == 0 {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// How many DATA frames have been read since this was last asked. The caller empties `h2` of them before it reads again.
    pub fn take_count(&mut self) -> usize {
        std::mem::take(&mut self.data_frames)
    }

    /// For what has been read so far. HTTP/2 asks for more as soon as it has decoded that.
    pub fn charge_header(&mut self, account: &Arc<Account>) -> io::Result<()> {
        if self.unfinished_bytes == 0 && !self.is_inside_a_long_frame() {
            self.unfinished_claim = None;
        } else if self.unfinished_claim.is_none() {
            let claim = account.claim(Resource::RequestBytes, UNFINISHED_HEADER_BYTES);
            self.unfinished_claim =
                Some(claim.ok_or_else(|| io::Error::other("too many unfinished headers"))?);
        }
        Ok(())
    }

    /// Whether it holds much of a header's frame, and waits for the rest.
    fn is_inside_a_long_frame(&self) -> bool {
        let held = self.received.len();
        let lacks_bytes =
            |head: Head| matches!(head.kind, HEADERS | CONTINUATION) && held < HEADER_BYTES + head.length;
        self.to_pass == 0 && held > ORDINARY_HEADER_BYTES && Head::of(&self.received).is_some_and(lacks_bytes)
    }

    /// For when there is nothing to give. The rest of the frame that is passing stays where it was read, and is not copied.
    fn poll_receive(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<usize>> {
        let (before, most) = (into.filled().len(), self.to_pass + READ_AHEAD);
        if most < into.remaining() {
            let mut fewer = ReadBuf::new(into.initialize_unfilled_to(most));
            ready!(Pin::new(socket).poll_read(context, &mut fewer))?;
            let length = fewer.filled().len();
            into.advance(length);
        } else {
            ready!(Pin::new(socket).poll_read(context, into))?;
        }
        let length = into.filled().len() - before;
        let passed = length.min(self.to_pass);
        self.to_pass -= passed;
        self.received.extend_from_slice(&into.filled()[before + passed..]);
        into.set_filled(before + passed);
        Poll::Ready(Ok(length))
    }

    fn give(&mut self, into: &mut ReadBuf) -> io::Result<()> {
        let (mut received, mut at) = (std::mem::take(&mut self.received), 0);
        while into.remaining() > 0 {
            let rest = &received[at..];
            if !self.rewritten.is_empty() {
                let length = into.remaining().min(self.rewritten.len());
                into.put_slice(self.rewritten.drain(..length).as_slice());
            } else if self.to_pass > 0 && !rest.is_empty() {
                let length = self.to_pass.min(rest.len()).min(into.remaining());
                into.put_slice(&rest[..length]);
                (self.to_pass, at) = (self.to_pass - length, at + length);
            } else if let Some(taken) = self.begin_frame(rest)? {
                at += taken;
            } else {
                break;
            }
        }
        received.drain(..at);
        self.received = received;
        Ok(())
    }

    /// Returns how many bytes it took, or `None` if the frame must wait.
    fn begin_frame(&mut self, rest: &[u8]) -> io::Result<Option<usize>> {
        let may_go_on = self.costly_since_pause < COSTLY_AT_A_TIME && self.data_frames < DATA_AT_A_TIME;
        let Some(head) = Head::of(rest).filter(|_| may_go_on) else { return Ok(None) };
        match head.kind {
            HEADERS | CONTINUATION => return self.take_header(head, &rest[HEADER_BYTES..]),
            PUSH_PROMISE => return Err(invalid()),
            SETTINGS | GOAWAY => self.costly_since_pause += 1,
            DATA => self.data_frames += 1,
            _ => {}
        }
        self.to_pass = HEADER_BYTES + head.length;
        Ok(Some(0))
    }

    fn take_header(&mut self, head: Head, rest: &[u8]) -> io::Result<Option<usize>> {
        let unfinished_bytes =
            if head.flags & END_HEADERS == 0 { self.unfinished_bytes + head.length } else { 0 };
        if head.length > MAX_FRAME_BYTES || unfinished_bytes > MAX_HEAD_BYTES {
            return Err(invalid());
        }
        let Some(payload) = rest.get(..head.length) else { return Ok(None) };
        self.rewriter.rewrite(head, payload, &mut self.rewritten).ok_or_else(invalid)?;
        self.unfinished_bytes = unfinished_bytes;
        Ok(Some(HEADER_BYTES + head.length))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use std::task::Waker;

    pub fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&Head { length: payload.len(), kind, flags, stream: [0, 0, 0, 1] }.bytes(), payload].concat()
    }

    /// What `h2` is given, or `None` if the connection is ended. It must be the same however the reads divide it.
    pub fn filtered(sent: &[u8]) -> Option<Vec<u8>> {
        let ([account, _], context) =
            (crate::admission::two_sources(), &mut Context::from_waker(Waker::noop()));
        let [first, others @ ..] = [(1, 100), (7, 1), (100, 7), (8192, 8192)].map(|(taken, given)| {
            let (mut frames, mut all, mut buffer) = (Frames::default(), Vec::new(), vec![0; given]);
            for mut piece in sent.chunks(taken) {
                loop {
                    let mut into = ReadBuf::new(&mut buffer);
                    match frames.poll_read(&mut piece, &account, context, &mut into) {
                        Poll::Ready(Ok(())) if into.filled().is_empty() => break,
                        Poll::Ready(read) => all.extend_from_slice(read.map(|()| into.filled()).ok()?),
                        Poll::Pending => panic!("these frames need no pause"),
                    }
                }
            }
            Some(all)
        });
        assert!(others.iter().all(|other| *other == first));
        first
    }

    #[test]
    fn a_header_that_grows_without_end_closes_its_connection() {
        let [first, more, last] = [(HEADERS, 0), (CONTINUATION, 0), (CONTINUATION, END_HEADERS)]
            .map(|(kind, flags)| frame(kind, flags, &[0x82; MAX_FRAME_BYTES]));
        assert!(filtered(&[&first[..], &last].concat().repeat(3)).is_some());
        assert_eq!(filtered(&[first, more].concat()), None);
    }

    #[test]
    fn a_client_cannot_promise_a_push() {
        assert_eq!(filtered(&frame(PUSH_PROMISE, 0, b"\0\0\0\x02\x44\x02/a")), None);
    }
}
