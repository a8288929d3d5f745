//! A deadline for each stage of a client's connection, so that none holds its place for ever by doing nothing.
//!
//! The body of a request has its own, in `transport::reader`. A client whose machine has gone is noticed by the kernel
//! (`listener::tune`).

use super::frames::Frames;
use super::hpack::{HEADER_BYTES, HEADERS, Head, PREFACE, PREFACE_BYTES};
use super::transport::Client;
use crate::admission::Resource;
use crate::net::Stream;
use futures_util::future::{BoxFuture, FutureExt};
use futures_util::stream::{self, BoxStream, StreamExt};
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::task::yield_now;
use tokio::time::sleep;

/// A client that is behind with its answers must read this much in each period. Pings alone do not add up to it.
const LEAST_READ_BYTES: u64 = 64 << 10;
/// The most that is taken to wait between this process and a client's program, in sockets and in HTTP/2's windows.
const MOST_BUFFERED_BYTES: u64 = 16 << 20;

/// How much is read from a connection before its calls get a turn.
const READ_AT_A_TIME: usize = 64 << 10;
/// The same while many calls have just begun. It is enough for an ordinary request, and too little for thousands.
const READ_WHILE_CROWDED: usize = 1 << 10;
const MOST_BYTES_BEFORE_A_REQUEST: usize = 1 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Deadlines {
    /// For the TLS handshake, and then again for the first request's head or HTTP/2's preface.
    pub greeting: Duration,
    /// How often a connection is looked at after that.
    pub period: Duration,
    /// After so many periods without a call, a connection is idle.
    pub idle_periods: u32,
}

impl Default for Deadlines {
    fn default() -> Deadlines {
        Deadlines { greeting: Duration::from_secs(10), period: Duration::from_secs(60), idle_periods: 5 }
    }
}

/// What a connection has done since it was opened.
#[derive(Default)]
pub(super) struct Activity {
    pub requests: AtomicU64,
    pub sent_bytes: AtomicU64,
}

pub(super) type Orders<'a> = BoxStream<'a, Order>;

/// What the node wants of a connection.
pub(super) enum Order {
    /// A call that crosses this on its way is still answered, and the client makes its next on a new connection.
    Leave,
    /// An error is the reason.
    End(io::Result<()>),
}

impl Deadlines {
    /// A connection is asked to leave once it is idle or its port is `closed`, and is ended if it is idle after that.
    pub(super) fn orders(
        &self,
        activity: &Activity,
        client: &Client,
        closed: impl Future<Output = ()>,
    ) -> impl futures_core::Stream<Item = Order> {
        let leave = async {
            tokio::select! {
                () = self.idle(activity, client) => Order::Leave,
                () = closed => Order::Leave,
            }
        };
        let end = self.idle(activity, client).map(|()| Order::End(Ok(())));
        let missed = async {
            Order::End(Err(io::Error::new(io::ErrorKind::TimedOut, self.missed(activity, client).await)))
        };
        stream::select(stream::once(missed), stream::once(leave).chain(stream::once(end)))
    }

    /// Returns the reason once the client has missed a deadline that no honest one would.
    async fn missed(&self, activity: &Activity, client: &Client) -> &'static str {
        sleep(self.greeting).await;
        // A gRPC client may connect long before its first call, but the node has then answered its preface.
        if activity.requests.load(Relaxed) == 0 && activity.sent_bytes.load(Relaxed) == 0 {
            return "it has not begun to speak HTTP";
        }
        let mut sent = activity.sent_bytes.load(Relaxed);
        // What the slowest honest reader would have left of that. Windows open again in steps of megabytes, so a program that
        // takes a stream's messages one by one shows no progress meanwhile.
        let mut buffered = sent;
        loop {
            sleep(self.period).await;
            let taken = activity.sent_bytes.load(Relaxed) - sent;
            (sent, buffered) = (sent + taken, MOST_BUFFERED_BYTES.min(buffered + taken));
            let may_have_read = if client.may_lag() { buffered } else { taken };
            if client.is_behind() && may_have_read < LEAST_READ_BYTES {
                return "it does not read its answers";
            }
            buffered = buffered.saturating_sub(LEAST_READ_BYTES);
        }
    }

    /// Returns once the connection has had no call, not even a watch, for long.
    async fn idle(&self, activity: &Activity, client: &Client) {
        let mut periods = 0;
        while periods < self.idle_periods {
            let before = activity.requests.load(Relaxed);
            sleep(self.period).await;
            let is_idle = client.is_idle() && activity.requests.load(Relaxed) == before;
            periods = if is_idle { periods + 1 } else { 0 };
        }
    }
}

/// A connection that counts the bytes that it sends.
///
/// Every request gets an answer, if only a refusal. So the last resort against a source that reads none is to end those
/// of its connections whose sockets are full.
///
/// What is read waits in HTTP/2's buffers, where nothing counts it, until its call takes it. A node that has been kept from
/// running finds megabytes in every socket. So it reads a little of each at a time, and leaves the rest with the kernel.
pub(super) struct Counted {
    stream: Box<dyn Stream>,
    activity: Arc<Activity>,
    client: Arc<Client>,
    /// Since reading last had to wait.
    read_bytes: usize,
    /// The last crowd in which it has had its [`READ_WHILE_CROWDED`].
    read_in_crowd: Option<u64>,
    pause: Option<BoxFuture<'static, ()>>,
    /// Only in HTTP/2.
    frames: Option<Frames>,
    /// What [`Counted::is_http2`] has read. It is read again.
    beginning: Vec<u8>,
}

impl Counted {
    pub fn new(stream: Box<dyn Stream>, activity: Arc<Activity>, client: Arc<Client>) -> Counted {
        Counted {
            stream,
            activity,
            client,
            read_bytes: 0,
            read_in_crowd: None,
            pause: None,
            frames: None,
            beginning: Vec::new(),
        }
    }

    /// For a connection of which nothing has been read yet.
    pub async fn is_http2(&mut self) -> io::Result<bool> {
        let (mut bytes, mut length) = ([0; PREFACE_BYTES], 0);
        while length < PREFACE_BYTES && PREFACE.starts_with(&bytes[..length]) {
            match self.read(&mut bytes[length..]).await? {
                0 => break,
                more => length += more,
            }
        }
        self.beginning = bytes[..length].to_vec();
        self.frames = (self.beginning == PREFACE).then(Frames::default);
        Ok(self.frames.is_some())
    }

    /// Right after [`Counted::is_http2`], reads ahead until a request begins. Only a few short frames may come before that.
    pub async fn await_request(&mut self) -> io::Result<()> {
        let (mut read, mut next) = (std::mem::take(&mut self.beginning), PREFACE_BYTES);
        while next < MOST_BYTES_BEFORE_A_REQUEST {
            let had = read.len();
            read.resize(next + HEADER_BYTES, 0);
            self.read_exact(&mut read[had..]).await?;
            let head = Head::of(&read[next..]).expect("it has been read");
            if head.kind == HEADERS {
                self.beginning = read;
                return Ok(());
            }
            next += HEADER_BYTES + head.length;
        }
        Err(io::ErrorKind::InvalidData.into())
    }

    /// Waits for the client to close its side. In HTTP/2 it acknowledges what it reads. A closed socket would answer that with a
    /// reset, and drop what the kernel has yet to send.
    pub async fn linger(&mut self) -> io::Result<()> {
        tokio::io::copy(self, &mut tokio::io::sink()).await.map(drop)
    }

    /// How many frames of bodies have been read since this was last asked.
    pub fn take_frame_count(&mut self) -> usize {
        self.frames.as_mut().map_or(0, Frames::take_count)
    }

    fn poll_filtered(&mut self, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let poll = match &mut self.frames {
            Some(frames) => frames.poll_read(&mut self.stream, &self.client.account, context, into),
            None => Pin::new(&mut self.stream).poll_read(context, into),
        };
        if poll.is_pending() && tokio::task::coop::has_budget_remaining() {
            self.client.lag.note_drained();
        }
        poll
    }

    fn count(&self, poll: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let Poll::Ready(Ok(bytes)) = poll {
            let earlier = self.activity.sent_bytes.fetch_add(bytes as u64, Relaxed);
            self.client.note_sent(earlier, bytes as u64);
        } else if poll.is_pending() && self.client.is_past_refusing() {
            self.client.account.report_shortage(Resource::AnswerBytes);
            return Poll::Ready(Err(io::Error::other("it does not read its answers")));
        }
        poll
    }
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.beginning.is_empty() {
            let length = into.remaining().min(self.beginning.len());
            into.put_slice(self.beginning.drain(..length).as_slice());
            return Poll::Ready(Ok(()));
        }
        if let Counted { frames: Some(frames), client, .. } = &mut *self {
            frames.charge_header(&client.account)?;
        }
        if self.read_bytes >= READ_AT_A_TIME {
            ready!(self.pause.get_or_insert_with(|| yield_now().boxed()).poll_unpin(context));
            (self.read_bytes, self.pause) = (0, None);
        }
        let crowd = self.client.account.slicer.crowd();
        // Its task may ask again within the same run, so one yield would hold nothing back.
        let is_put_off =
            self.client.account.slicer.has_backlog() || crowd.is_some() && self.read_in_crowd == crowd;
        self.client.lag.note_turn(is_put_off);
        if is_put_off {
            _ = pin!(yield_now()).poll(context);
            return Poll::Pending;
        }
        if crowd.is_some() {
            let mut bytes = [0; READ_WHILE_CROWDED];
            let mut few = ReadBuf::new(&mut bytes[..into.remaining().min(READ_WHILE_CROWDED)]);
            ready!(self.poll_filtered(context, &mut few))?;
            // Or a quiet connection would never be seen to have caught up.
            if few.remaining() > 0 && !few.filled().is_empty() {
                _ = self.poll_filtered(context, &mut few)?;
            }
            into.put_slice(few.filled());
            self.read_in_crowd = crowd;
            return Poll::Ready(Ok(()));
        }
        let before = into.filled().len();
        let poll = self.poll_filtered(context, into);
        self.read_bytes = if poll.is_ready() { self.read_bytes + into.filled().len() - before } else { 0 };
        poll
    }
}

impl AsyncWrite for Counted {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.count(poll)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write_vectored(context, parts);
        self.count(poll)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::{Pools, Refusals};
    use std::net::SocketAddr;

    /// H942. Each has taken 20 periods' worth at once, and then nothing.
    #[tokio::test(start_paused = true)]
    async fn a_reader_of_a_stream_has_time_for_what_it_has_taken_unless_its_source_lacks_room() {
        use Resource::{AnswerBytes, StreamedBytes};
        for (pool, unread, minutes) in
            [(StreamedBytes, 1 << 20, 21), (StreamedBytes, 100 << 20, 2), (AnswerBytes, 1 << 20, 2)]
        {
            let [account, _] = crate::admission::two_sources();
            let client = Client::new(SocketAddr::from(([10, 0, 0, 1], 1)), None, account);
            let activity = Activity { sent_bytes: (20 * LEAST_READ_BYTES).into(), ..Activity::default() };
            let (_unread, began) = (client.charge(pool, unread), tokio::time::Instant::now());
            Deadlines::default().missed(&activity, &client).await;
            assert_eq!(began.elapsed().as_secs() / 60, minutes);
            client.forbid_lag();
            assert!(!client.may_lag());
        }
    }

    #[tokio::test]
    async fn once_one_source_has_begun_many_calls_another_is_read_only_a_little_until_the_node_has_had_its_turn()
     {
        let pools = Pools::new(Arc::new(Refusals::new(Arc::default())), Arc::default());
        let [first, second] = [1, 2].map(|host| SocketAddr::from(([10, 0, 0, host], 1)));
        let client = Client::new(second, None, pools.account(second.into()));
        let endless = tokio::io::join(tokio::io::repeat(1), tokio::io::sink());
        let mut stream = Counted::new(Box::new(endless), Arc::default(), client);
        let slicer = pools.account(first.into()).slicer.clone();
        (0..2000).for_each(|_| slicer.execute(async {}));

        let mut bytes = [0; 8192];
        let at_once: usize = (0..100).filter_map(|_| stream.read(&mut bytes).now_or_never()).flatten().sum();
        assert_eq!(at_once, READ_WHILE_CROWDED);
        assert_eq!(stream.read(&mut bytes).await.unwrap(), bytes.len());
    }

    #[tokio::test]
    async fn a_source_is_not_read_while_many_of_its_calls_have_yet_to_run() {
        let [account, _] = crate::admission::two_sources();
        let client = Client::new(SocketAddr::from(([10, 0, 0, 1], 1)), None, account.clone());
        let endless = tokio::io::join(tokio::io::repeat(1), tokio::io::sink());
        let mut stream = Counted::new(Box::new(endless), Arc::default(), client);
        let started = Arc::<AtomicU64>::default();
        for started in vec![started.clone(); 10_000] {
            account.slicer.execute(async move { started.fetch_add(1, Relaxed) });
        }
        stream.read_u8().await.unwrap();
        assert!(started.load(Relaxed) > 8000);
    }

    #[tokio::test]
    async fn a_source_may_leave_only_a_few_headers_unfinished() {
        let whole =
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x01\x01\0\0\0\0\x01\x82\0\0\x01\x09\x04\0\0\0\x01\x86";
        for (lacking, expected) in [(0, 200), (1, 128), (10, 128)] {
            let ([account, _], mut open) = (crate::admission::two_sources(), Vec::new());
            for _ in 0..200 {
                let client = Client::new(SocketAddr::from(([10, 0, 0, 1], 1)), None, account.clone());
                let socket = tokio::io::join(&whole[..whole.len() - lacking], tokio::io::sink());
                let mut stream = Counted::new(Box::new(socket), Arc::default(), client);
                assert!(stream.is_http2().await.unwrap());
                if stream.read_to_end(&mut Vec::new()).await.is_ok() {
                    open.push(stream);
                }
            }
            assert_eq!(open.len(), expected);
        }
    }

    #[tokio::test]
    async fn only_a_few_settings_are_read_in_one_run_and_no_byte_is_lost() {
        let frame = |kind, length| [vec![0, 0, length, kind, 0, 0, 0, 0, 0], vec![4; length.into()]].concat();
        let (data, costly) = (frame(0, 200).repeat(20), [frame(4, 6), frame(7, 8)].concat());
        let sent = [PREFACE.to_vec(), data.clone(), costly.repeat(50), data.clone()].concat();
        for read_bytes in [1, 7, 100, 8192] {
            let [account, _] = crate::admission::two_sources();
            let client = Client::new(SocketAddr::from(([10, 0, 0, 1], 1)), None, account);
            let socket = tokio::io::join(io::Cursor::new(sent.clone()), tokio::io::sink());
            let mut stream = Counted::new(Box::new(socket), Arc::default(), client);
            assert!(stream.is_http2().await.unwrap());
            let (mut bytes, mut read) = (vec![0; read_bytes], Vec::new());
            for _ in 0..sent.len() {
                let length = stream.read(&mut bytes).now_or_never().map_or(0, Result::unwrap);
                read.extend_from_slice(&bytes[..length]);
            }
            assert_eq!((read.len() - 24 - data.len()).div_ceil(costly.len()), 4);
            stream.read_to_end(&mut read).await.unwrap();
            assert_eq!(read, sent);
        }
    }

    /// The body looks like headers to rewrite, at every offset.
    #[tokio::test]
    async fn a_body_is_untouched_wherever_two_reads_divide_a_connection() {
        use crate::api::frames::tests::frame;
        let header = |first: u8| frame(1, 4, &[first, 2, b'/', b'a']);
        let body = Vec::from_iter((0..9).flat_map(|zeros| [vec![0; zeros], header(0x44)].concat()));
        let [sent, expected] = [0x44, 0x04]
            .map(|first| [PREFACE, &[header(first), frame(0, 0, &body)].concat().repeat(2)].concat());
        let in_http1 = [&b"PRI * HTTP/2.0 is no preface"[..], &body].concat();
        for (sent, expected) in [(&sent, &expected), (&in_http1, &in_http1)] {
            for at in 1..sent.len() {
                let [account, _] = crate::admission::two_sources();
                let client = Client::new(SocketAddr::from(([10, 0, 0, 1], 1)), None, account);
                let [first, second] = [&sent[..at], &sent[at..]].map(|piece| io::Cursor::new(piece.to_vec()));
                let socket = tokio::io::join(first.chain(second), tokio::io::sink());
                let (mut stream, mut read) =
                    (Counted::new(Box::new(socket), Arc::default(), client), Vec::new());
                assert_eq!(stream.is_http2().await.unwrap(), sent.starts_with(PREFACE));
                stream.read_to_end(&mut read).await.unwrap();
                assert_eq!(&read, expected, "divided at {at}");
            }
        }
    }
}
