//! A watch's events as etcd's messages: split into fragments on request, and encoded in pieces.

use super::{Answer, Piece, event};
use crate::admission::{Account, Claim, Resource};
use crate::proto::etcdserverpb as pb;
use bytes::{Buf, BufMut};
use caulk_node::kv::{self, LeftInLog};
use prost::encoding::{DecodeContext, WireType};
use prost::{DecodeError, Message};
use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use tokio::sync::{Semaphore, oneshot};
use tonic::Status;

/// A message with more events than this is measured on another thread, since the node shares this one.
const MAX_INLINE_EVENTS: usize = 16_384;
/// A message has a whole revision, which may be as large as the store. So it is encoded this much at a time.
const PIECE_BYTES: usize = 256 << 10;
/// More than a message takes without its events.
const MOST_HEAD_BYTES: usize = 128;
/// So many events at a time have their previous versions read from the log, in order to be measured.
const MEASURED_AT_A_TIME: usize = 65_536;
/// And so much at a time in order to be sent, with what each event takes in memory beyond its encoding.
const COMPLETED_BYTES: usize = 16 << 20;
const COMPLETED_EVENT_BYTES: usize = 128;
/// They come from the same pool as the jobs' threads.
static READING_THREADS: Semaphore = Semaphore::const_new(2);

/// What `events` come to, if that is too little for [`split`] to do anything.
pub(super) fn size_if_small(events: &[Arc<kv::Change>], prev_kv: bool, limit: usize) -> Option<usize> {
    let sizes = events.iter().map(|each| event::encoded_len(each, prev_kv));
    let bytes: usize = (events.len() <= MAX_INLINE_EVENTS).then(|| sizes.sum())?;
    (bytes + MOST_HEAD_BYTES <= PIECE_BYTES.min(limit)).then_some(bytes)
}

/// The pieces of all the messages, each of which is within `limit` or has a single event.
pub(super) async fn split(
    head: pb::WatchResponse,
    events: Vec<Arc<kv::Change>>,
    prev_kv: bool,
    left_in_log: Option<LeftInLog>,
    limit: usize,
) -> Answer<VecDeque<(Response, Piece)>> {
    let (is_short, reads_log) = (events.len() <= MAX_INLINE_EVENTS, left_in_log.is_some());
    let split = move || {
        let measure = |change: &kv::Change| event::encoded_len(change, prev_kv);
        let mut sizes = Vec::from_iter(events.iter().map(|each| measure(each)));
        if let Some(log) = left_in_log {
            for (events, sizes) in events.chunks(MEASURED_AT_A_TIME).zip(sizes.chunks_mut(MEASURED_AT_A_TIME))
            {
                log.complete(events, |at, change| sizes[at] = measure(&change)).then_some(())?;
            }
        }
        let mut rest = &sizes[..];
        let fragments = fragment(head, events, &sizes, prev_kv, limit).into_iter();
        let pieces = fragments.flat_map(|each| {
            let sizes = rest.split_off(..each.events.len()).expect("every event has one");
            into_pieces(each, sizes)
        });
        Some(pieces.collect())
    };
    let pieces = match (reads_log, is_short) {
        (true, _) => return read_log(split).await,
        (false, true) => split(),
        (false, false) => tokio::task::spawn_blocking(split).await.expect("a panic ends the process"),
    };
    Ok(pieces.expect("only reading can fail"))
}

/// In a task of its own. A stream is polled only while its client reads, and would keep a thread's permit meanwhile.
async fn read_log<T: Send + 'static>(work: impl FnOnce() -> Option<T> + Send + 'static) -> Answer<T> {
    let (mut caller, done) = oneshot::channel();
    tokio::spawn(async move {
        let permit = tokio::select! {
            biased;
            () = caller.closed() => return,
            permit = READING_THREADS.acquire() => permit,
        };
        tokio::task::spawn_blocking(move || drop((caller.send(work()), permit)));
    });
    let gone =
        || Status::unavailable("caulk: the log no longer has this revision's previous values; watch again");
    done.await.ok().flatten().ok_or_else(gone)
}

/// A `WatchResponse` whose events stay as the node made them until it is encoded. There may be a million, which all their
/// watchers share, and each would take 200 bytes more in etcd's types.
#[derive(Default)]
pub struct Response {
    /// All but the events.
    head: pb::WatchResponse,
    events: Vec<Arc<kv::Change>>,
    prev_kv: bool,
    /// What `events` come to, once encoded.
    event_bytes: usize,
}

impl Response {
    pub(super) fn new(
        head: pb::WatchResponse,
        events: Vec<Arc<kv::Change>>,
        prev_kv: bool,
        event_bytes: usize,
    ) -> Response {
        Response { head, events, prev_kv, event_bytes }
    }
}

impl From<pb::WatchResponse> for Response {
    fn from(head: pb::WatchResponse) -> Response {
        Response { head, ..Response::default() }
    }
}

/// Pieces whose events have been given the previous versions that they lacked.
pub(super) struct Completed {
    pub pieces: VecDeque<(Response, Piece)>,
    /// They count as an unread answer until the stream has come for them all.
    _claim: Claim,
}

/// Takes some from the front of `lacking`. The versions of each may lie all over the log, so many share one pass over it.
pub(super) async fn complete(
    lacking: &mut VecDeque<(Response, Piece)>,
    log: LeftInLog,
    account: &Arc<Account>,
) -> Answer<Completed> {
    account.wait_for_room(Resource::AnswerBytes).await;
    let (mut pieces, mut bytes) = (VecDeque::new(), 0);
    while let Some(next) = lacking.pop_front_if(|_| bytes < COMPLETED_BYTES) {
        bytes += next.0.event_bytes + next.0.events.len() * COMPLETED_EVENT_BYTES;
        pieces.push_back(next);
    }
    let _claim = account.charge(Resource::AnswerBytes, bytes);
    read_log(move || {
        let mut events = Vec::from_iter(pieces.iter_mut().flat_map(|(each, _)| &mut each.events));
        let before = Vec::from_iter(events.iter().map(|event| Arc::clone(event)));
        log.complete(&before, |at, change| *events[at] = change.into()).then_some(())?;
        Some(Completed { pieces, _claim })
    })
    .await
}

impl Message for Response {
    fn encode_raw(&self, out: &mut impl BufMut) {
        self.head.encode_raw(out);
        for each in &self.events {
            event::encode(each, self.prev_kv, out);
        }
    }

    fn encoded_len(&self) -> usize {
        self.head.encoded_len() + self.event_bytes
    }

    fn merge_field(
        &mut self,
        tag: u32,
        kind: WireType,
        from: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        self.head.merge_field(tag, kind, from, context)
    }

    fn clear(&mut self) {
        *self = Response::default();
    }
}

/// Each piece is within `limit`, or has a single event. All but the last are marked as fragments.
fn fragment(
    head: pb::WatchResponse,
    events: Vec<Arc<kv::Change>>,
    sizes: &[usize],
    prev_kv: bool,
    limit: usize,
) -> VecDeque<Response> {
    let marked = pb::WatchResponse { fragment: true, ..head.clone() };
    let room = limit.saturating_sub(marked.encoded_len());
    let (mut pieces, mut last) = (VecDeque::new(), Response { head, prev_kv, ..Response::default() });
    for (each, &bytes) in events.into_iter().zip(sizes) {
        if last.event_bytes > 0 && last.event_bytes + bytes > room {
            let (events, event_bytes) = (take(&mut last.events), take(&mut last.event_bytes));
            pieces.push_back(Response { head: marked.clone(), events, prev_kv, event_bytes });
        }
        last.event_bytes += bytes;
        last.events.push(each);
    }
    pieces.push_back(last);
    pieces
}

/// Protobuf takes fields in any order, so the pieces make the same message when they are joined.
fn into_pieces(whole: Response, sizes: &[usize]) -> Vec<(Response, Piece)> {
    if whole.event_bytes <= PIECE_BYTES {
        return vec![(whole, Piece::Whole)];
    }
    let mut place = Piece::First(whole.encoded_len());
    let lists =
        fragment(pb::WatchResponse::default(), whole.events, sizes, whole.prev_kv, PIECE_BYTES).into_iter();
    let lists = lists.map(|list| {
        (
            Response { head: pb::WatchResponse::default(), ..list },
            std::mem::replace(&mut place, Piece::Middle),
        )
    });
    lists.chain([(whole.head.into(), Piece::Last)]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn fragments_keep_every_event_in_order_and_only_the_last_is_unmarked() {
        let events = [400, 401, 402, 5000, 1, 2].map(crate::api::tests::put_of);
        let pieces = split(pb::WatchResponse::default(), events.to_vec(), false, None, 1000).await.unwrap();
        assert!(
            events.iter().all(|event| Arc::strong_count(event) == 2),
            "they are shared until they are encoded"
        );
        let pieces = Vec::from_iter(pieces.iter().map(|(piece, _)| {
            let encoded = piece.encode_to_vec();
            assert_eq!(encoded.len(), piece.encoded_len());
            pb::WatchResponse::decode(&encoded[..]).unwrap()
        }));
        let shapes: Vec<_> = pieces.iter().map(|piece| (piece.events.len(), piece.fragment)).collect();
        assert_eq!(shapes, [(2, true), (1, true), (1, true), (2, false)]);
        let expected = events.map(|each| event::in_etcds_type(&each, false));
        assert_eq!(pieces.into_iter().flat_map(|piece| piece.events).collect::<Vec<_>>(), expected);
    }
}
