//! Lets HTTP/2 see only a few frames at a time of the kinds for which it visits every stream of the connection.
//!
//! Those are SETTINGS and GOAWAY. Each takes under 20 bytes, so one read may bring a thousand, and with thousands of streams
//! the run that handles them would last for a second. No time slice can end a run. So the bytes behind them are held back for
//! a moment, which no honest client notices.
//!
//! It also ends a connection whose unfinished header is too long already. HTTP/2 would keep seven frames of that.
//! And it shows each header to [`odd_authority`].

use super::hpack::{CONTINUATION, END_HEADERS, HEADER_BYTES, HEADERS, PADDED, PREFACE_BYTES, PRIORITY};
use super::odd_authority;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Sleep, sleep};

/// Of a request's head. It is buffered before anything is known of the request, on any number of connections.
pub(super) const MAX_HEAD_BYTES: usize = 16 << 10;
/// How the preface of HTTP/2 begins. No request in HTTP/1 does.
const PREFACE: &[u8] = b"PRI * HTTP/2.0";
const DATA: u8 = 0;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
/// With 4,096 streams, these take about one time slice.
const AT_A_TIME: usize = 8;
/// Unlike a yield, it is not over when HTTP/2 asks again within the same run.
const PAUSE: Duration = Duration::from_millis(1);

/// Follows the frames of one connection. It takes HTTP/1 for frames too, which can cost that no more than a pause.
pub(super) struct CostlyFrames {
    /// The first bytes, as many as [`PREFACE`] has.
    beginning: Vec<u8>,
    /// Of a header that further frames must continue.
    unfinished_bytes: usize,
    /// Of the newest frame.
    kind: u8,
    /// Until the next frame's header.
    to_skip: usize,
    header: Vec<u8>,
    since_pause: usize,
    /// Frames with a part of a body, since [`CostlyFrames::take_count`].
    count: usize,
    pause: Option<Pin<Box<Sleep>>>,
    /// What came behind the frame that began the pause. It is never more than one read.
    held_back: Vec<u8>,
}

impl Default for CostlyFrames {
    fn default() -> CostlyFrames {
        let (beginning, unfinished_bytes, header, since_pause, pause, held_back) = Default::default();
        CostlyFrames {
            beginning,
            unfinished_bytes,
            kind: SETTINGS,
            to_skip: PREFACE_BYTES,
            header,
            since_pause,
            count: 0,
            pause,
            held_back,
        }
    }
}

impl CostlyFrames {
    pub fn poll_read(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.since_pause == AT_A_TIME {
            ready!(self.pause.get_or_insert_with(|| Box::pin(sleep(PAUSE))).as_mut().poll(context));
            (self.since_pause, self.pause) = (0, None);
        }
        let before = into.filled().len();
        if self.held_back.is_empty() {
            ready!(Pin::new(stream).poll_read(context, into))?;
            let end = before + self.follow(&mut into.filled_mut()[before..]);
            self.held_back = into.filled()[end..].to_vec();
            into.set_filled(end);
        } else {
            let mut held_back = std::mem::take(&mut self.held_back);
            let most = into.remaining().min(held_back.len());
            let length = self.follow(&mut held_back[..most]);
            into.put_slice(held_back.drain(..length).as_slice());
            self.held_back = held_back;
        }
        if self.unfinished_bytes > MAX_HEAD_BYTES && self.is_http2() {
            into.set_filled(before);
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, "a header is too long")));
        }
        Poll::Ready(Ok(()))
    }

    pub fn take_count(&mut self) -> usize {
        std::mem::take(&mut self.count)
    }

    pub fn is_http2(&self) -> bool {
        self.beginning == PREFACE
    }

    /// Whether HTTP/2 has decoded the first frames of a header, and waits for the rest.
    pub fn is_inside_a_header(&self) -> bool {
        (self.unfinished_bytes > 0 || self.kind == CONTINUATION && self.to_skip > 0) && self.is_http2()
    }

    /// Returns how many of these bytes come before the next pause.
    fn follow(&mut self, bytes: &mut [u8]) -> usize {
        self.beginning.extend(bytes.iter().take(PREFACE.len() - self.beginning.len()));
        let mut at = 0;
        while at < bytes.len() && self.since_pause < AT_A_TIME {
            let rest = &bytes[at..];
            let skipped = self.to_skip.min(rest.len());
            let (part, later) =
                rest[skipped..].split_at((HEADER_BYTES - self.header.len()).min(rest.len() - skipped));
            self.header.extend_from_slice(part);
            (self.to_skip, at) = (self.to_skip - skipped, bytes.len() - later.len());
            if let [high, middle, low, kind, flags, _, _, _, _] = self.header[..] {
                self.to_skip = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.since_pause += usize::from(matches!(kind, SETTINGS | GOAWAY));
                let is_unfinished = matches!(kind, HEADERS | CONTINUATION) && flags & END_HEADERS == 0;
                self.unfinished_bytes = if is_unfinished { self.unfinished_bytes + self.to_skip } else { 0 };
                (self.kind, self.count) = (kind, self.count + usize::from(kind == DATA));
                self.header.clear();
                if kind == HEADERS && flags & (PADDED | PRIORITY) == 0 && self.is_http2() {
                    let end = bytes.len().min(at + self.to_skip);
                    odd_authority::rename(&mut bytes[at..end]);
                }
            }
        }
        at
    }
}

#[tokio::test]
async fn a_header_that_grows_without_end_closes_its_connection() {
    async fn is_read(preface: &[u8], frames: &[(u8, u8)]) -> bool {
        let frame = |&(kind, flags)| [&[0, 64, 0, kind, flags, 0, 0, 0, 1][..], &[0; 16 << 10]].concat();
        let bytes = Vec::from_iter(preface.iter().copied().chain(frames.iter().flat_map(frame)));
        let (mut rest, mut frames, mut buffer) = (&bytes[..], CostlyFrames::default(), [0; 1000]);
        while !rest.is_empty() {
            let read =
                |context: &mut Context| frames.poll_read(&mut rest, context, &mut ReadBuf::new(&mut buffer));
            if std::future::poll_fn(read).await.is_err() {
                return false;
            }
        }
        true
    }
    let (preface, endless) = (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", [(HEADERS, 0), (CONTINUATION, 0)]);
    assert!(is_read(preface, &[(HEADERS, 0), (CONTINUATION, END_HEADERS)].repeat(3)).await);
    assert!(!is_read(preface, &endless).await);
    assert!(is_read(b"POST /v3/kv/put HTTP/1.1", &endless).await);
}
