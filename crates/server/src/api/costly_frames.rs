//! Lets HTTP/2 see only a few frames at a time of the kinds for which it visits every stream of the connection.
//!
//! Those are SETTINGS and GOAWAY. Each takes under 20 bytes, so one read may bring a thousand, and with thousands of streams
//! the run that handles them would last for a second. No time slice can end a run. So the bytes behind them are held back for
//! a moment, which no honest client notices.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Sleep, sleep};

const PREFACE_BYTES: usize = 24;
const HEADER_BYTES: usize = 9;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
/// With 4,096 streams, these take about one time slice.
const AT_A_TIME: usize = 8;
/// Unlike a yield, it is not over when HTTP/2 asks again within the same run.
const PAUSE: Duration = Duration::from_millis(1);

/// Follows the frames of one connection. It takes HTTP/1 for frames too, which can cost that no more than a pause.
pub(super) struct CostlyFrames {
    /// Until the next frame's header.
    to_skip: usize,
    header: Vec<u8>,
    since_pause: usize,
    pause: Option<Pin<Box<Sleep>>>,
    /// What came behind the frame that began the pause. It is never more than one read.
    held_back: Vec<u8>,
}

impl Default for CostlyFrames {
    fn default() -> CostlyFrames {
        let (header, since_pause, pause, held_back) = Default::default();
        CostlyFrames { to_skip: PREFACE_BYTES, header, since_pause, pause, held_back }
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
            let end = before + self.follow(&into.filled()[before..]);
            self.held_back = into.filled()[end..].to_vec();
            into.set_filled(end);
        } else {
            let mut held_back = std::mem::take(&mut self.held_back);
            let length = self.follow(&held_back[..into.remaining().min(held_back.len())]);
            into.put_slice(held_back.drain(..length).as_slice());
            self.held_back = held_back;
        }
        Poll::Ready(Ok(()))
    }

    /// Returns how many of these bytes come before the next pause.
    fn follow(&mut self, bytes: &[u8]) -> usize {
        let mut rest = bytes;
        while !rest.is_empty() && self.since_pause < AT_A_TIME {
            let skipped = self.to_skip.min(rest.len());
            let (part, later) =
                rest[skipped..].split_at((HEADER_BYTES - self.header.len()).min(rest.len() - skipped));
            self.header.extend_from_slice(part);
            (self.to_skip, rest) = (self.to_skip - skipped, later);
            if let [high, middle, low, kind, _, _, _, _, _] = self.header[..] {
                self.to_skip = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.since_pause += usize::from(matches!(kind, SETTINGS | GOAWAY));
                self.header.clear();
            }
        }
        bytes.len() - rest.len()
    }
}
