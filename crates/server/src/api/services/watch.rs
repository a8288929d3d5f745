//! The Watch service: one of the node's streams, in etcd's messages, split into fragments on request.
//!
//! Both directions move only while the transport asks for responses, so a client that stops reading
//! holds up its own stream and nothing else. Each watch is charged to its client's source for as long as it lasts.

use super::kv::key_value;
use super::{Answer, Backend, Piece, errors};
use crate::admission::Claim;
use crate::proto::etcdserverpb::watch_create_request::FilterType;
use crate::proto::etcdserverpb::{self as pb, watch_request::RequestUnion};
use crate::proto::mvccpb::{self, event::EventType};
use crate::{WatchReceiver, WatchSender};
use bytes::{Buf, BufMut};
use caulk_node::kv::{self, Keys, Revision, WatchId, WatchNews, WatchRequest};
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use prost::encoding::{self, DecodeContext, WireType};
use prost::{DecodeError, Message};
use std::collections::{HashMap, VecDeque};
use std::mem::take;
use std::sync::Arc;
use tonic::Code;

/// No more requests are read while this many creates wait for their answers.
const MAX_CREATING: usize = 1024;
/// A message with more events than this is measured on another thread, since the node shares this one.
const MAX_INLINE_EVENTS: usize = 16_384;
/// A message has a whole revision, which may be as large as the store. So it is encoded this much at a time.
const PIECE_BYTES: usize = 256 << 10;
/// The number of `WatchResponse.events`.
const EVENTS_FIELD: u32 = 11;
/// The id in a response that is about no watch in particular.
const NO_WATCH: WatchId = WatchId(-1);

pub fn watch(
    backend: Arc<Backend>,
    requests: BoxStream<'static, Answer<pb::WatchRequest>>,
) -> impl Stream<Item = Answer<(Response, Piece)>> {
    let (sender, receiver) = backend.handle.watch();
    let session = Session {
        backend,
        requests: requests.fuse(),
        sender,
        receiver,
        creating: VecDeque::new(),
        watches: HashMap::new(),
        revision: Revision::default(),
        fragments: VecDeque::new(),
    };
    stream::unfold(session, |mut session| async { Some((session.next().await, session)) })
}

struct Session {
    backend: Arc<Backend>,
    /// When these end the watches go on: a client of the gateway sends one request and then listens.
    requests: stream::Fuse<BoxStream<'static, Answer<pb::WatchRequest>>>,
    sender: WatchSender,
    receiver: WatchReceiver,
    /// The creates that are not yet answered. Clients pair answers with them by their order, so one for which there
    /// was no room waits here too, as `None`, and is refused when its turn comes.
    creating: VecDeque<Option<Admitted>>,
    watches: HashMap<WatchId, Admitted>,
    /// Of the last response.
    revision: Revision,
    /// What is left of one response. Most are in one piece.
    fragments: VecDeque<(Response, Piece)>,
}

struct Admitted {
    wants_fragments: bool,
    _claim: Claim,
}

impl Session {
    async fn next(&mut self) -> Answer<(Response, Piece)> {
        loop {
            // Thousands of requests may be at hand, and other clients share this thread.
            tokio::task::coop::consume_budget().await;
            if let Some(fragment) = self.fragments.pop_front() {
                return Ok(fragment);
            }
            if let Some(None) = self.creating.front() {
                let news = WatchNews::Refused { reason: "etcdserver: too many requests" };
                self.convert(kv::WatchResponse { revision: self.revision, news }).await;
                continue;
            }
            tokio::select! {
                Some(request) = self.requests.next(), if self.creating.len() < MAX_CREATING => {
                    self.forward(request?).await?;
                }
                news = receive(&mut self.receiver) => self.convert(news?).await,
            }
        }
    }

    async fn forward(&mut self, request: pb::WatchRequest) -> Answer<()> {
        let request = match request.request_union {
            Some(RequestUnion::CreateRequest(create)) => {
                let wants_fragments = create.fragment;
                let (request, claim) = self.backend.create_watch(watch_of(create)).await?.unzip();
                self.creating.push_back(claim.map(|_claim| Admitted { wants_fragments, _claim }));
                let Some(request) = request else { return Ok(()) };
                request
            }
            Some(RequestUnion::CancelRequest(cancel)) => WatchRequest::Cancel(WatchId(cancel.watch_id)),
            Some(RequestUnion::ProgressRequest(_)) => WatchRequest::Progress,
            None => return Ok(()),
        };
        self.sender.send(request).await;
        Ok(())
    }

    /// Into `fragments`, which must be empty.
    async fn convert(&mut self, kv::WatchResponse { revision, news }: kv::WatchResponse) {
        self.revision = revision;
        let mut response = pb::WatchResponse { header: self.backend.header(revision), ..Default::default() };
        let watch = match news {
            WatchNews::Created(watch) => {
                self.watches.extend(self.creating.pop_front().flatten().map(|admitted| (watch, admitted)));
                response.created = true;
                watch
            }
            WatchNews::Refused { reason } => {
                self.creating.pop_front();
                (response.created, response.canceled) = (true, true);
                response.cancel_reason = reason.to_owned();
                NO_WATCH
            }
            WatchNews::Denied(watch, why) => {
                if watch.is_none() {
                    self.creating.pop_front();
                }
                (response.created, response.canceled) = (watch.is_none(), true);
                // Clients look for this very text, which is how Go prints a gRPC status.
                let status = errors::auth(why);
                response.cancel_reason =
                    format!("rpc error: code = {:?} desc = {}", status.code(), status.message());
                watch.unwrap_or(NO_WATCH)
            }
            WatchNews::Events { watch, prev_kv, events } => {
                let wants_fragments = self.watches.get(&watch).is_some_and(|watch| watch.wants_fragments);
                let limit = if wants_fragments { self.backend.max_message_bytes } else { usize::MAX };
                let is_short = events.len() <= MAX_INLINE_EVENTS;
                let split = move || {
                    let head = pb::WatchResponse { watch_id: watch.0, ..response };
                    fragment(head, events, prev_kv, limit).into_iter().flat_map(into_pieces).collect()
                };
                self.fragments = match is_short {
                    true => split(),
                    false => tokio::task::spawn_blocking(split).await.expect("a panic ends the process"),
                };
                return;
            }
            WatchNews::Progress(watch) => watch.unwrap_or(NO_WATCH),
            WatchNews::Canceled(watch) => {
                response.canceled = true;
                watch
            }
            WatchNews::Compacted { watch, oldest } => {
                (response.canceled, response.compact_revision) = (true, oldest.0);
                watch
            }
        };
        // A client may give a watch the id that refusals carry.
        if response.canceled && !response.created {
            self.watches.remove(&watch);
        }
        let head = pb::WatchResponse { watch_id: watch.0, ..response };
        self.fragments.push_back((Response { head, ..Response::default() }, Piece::Whole));
    }
}

/// A stream ends only with an error, so that its client resumes on another node.
pub(super) async fn receive(receiver: &mut WatchReceiver) -> Answer<kv::WatchResponse> {
    match receiver.recv().await {
        Some(news) => news.map_err(errors::ending_a_watch),
        None => Err(errors::etcd(Code::Unavailable, "server stopped")),
    }
}

fn watch_of(create: pb::WatchCreateRequest) -> kv::Watch {
    let filters = |filter: FilterType| create.filters.contains(&filter.into());
    kv::Watch {
        id: WatchId(create.watch_id),
        start: Revision(create.start_revision),
        prev_kv: create.prev_kv,
        no_puts: filters(FilterType::Noput),
        no_deletes: filters(FilterType::Nodelete),
        progress_notify: create.progress_notify,
        keys: Keys { key: create.key, end: create.range_end },
        ..kv::Watch::default()
    }
}

fn event(change: &kv::Change, prev_kv: bool) -> mvccpb::Event {
    mvccpb::Event {
        r#type: if change.record.is_deletion() { EventType::Delete } else { EventType::Put }.into(),
        kv: Some(key_value(change.record.to_key_value())),
        prev_kv: change.previous.as_ref().filter(|_| prev_kv).map(|old| key_value(old.to_key_value())),
    }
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

impl Message for Response {
    fn encode_raw(&self, out: &mut impl BufMut) {
        self.head.encode_raw(out);
        for each in &self.events {
            encoding::message::encode(EVENTS_FIELD, &event(each, self.prev_kv), out);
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
    prev_kv: bool,
    limit: usize,
) -> VecDeque<Response> {
    let marked = pb::WatchResponse { fragment: true, ..head.clone() };
    let room = limit.saturating_sub(marked.encoded_len());
    let (mut pieces, mut last) = (VecDeque::new(), Response { head, prev_kv, ..Response::default() });
    for each in events {
        let bytes = encoding::message::encoded_len(EVENTS_FIELD, &event(&each, prev_kv));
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
fn into_pieces(whole: Response) -> Vec<(Response, Piece)> {
    if whole.event_bytes <= PIECE_BYTES {
        return vec![(whole, Piece::Whole)];
    }
    let mut place = Piece::First(whole.encoded_len());
    let lists = fragment(pb::WatchResponse::default(), whole.events, whole.prev_kv, PIECE_BYTES).into_iter();
    let lists = lists.map(|list| {
        (
            Response { head: pb::WatchResponse::default(), ..list },
            std::mem::replace(&mut place, Piece::Middle),
        )
    });
    lists.chain([(Response { head: whole.head, ..Response::default() }, Piece::Last)]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fragments_keep_every_event_in_order_and_only_the_last_is_unmarked() {
        let events = [400, 401, 402, 5000, 1, 2].map(crate::api::tests::put_of);
        let pieces = fragment(pb::WatchResponse::default(), events.to_vec(), false, 1000);
        assert!(
            events.iter().all(|event| Arc::strong_count(event) == 2),
            "they are shared until they are encoded"
        );
        let pieces = Vec::from_iter(pieces.iter().map(|piece| {
            let encoded = piece.encode_to_vec();
            assert_eq!(encoded.len(), piece.encoded_len());
            pb::WatchResponse::decode(&encoded[..]).unwrap()
        }));
        let shapes: Vec<_> = pieces.iter().map(|piece| (piece.events.len(), piece.fragment)).collect();
        assert_eq!(shapes, [(2, true), (1, true), (1, true), (2, false)]);
        let expected = events.map(|each| event(&each, false));
        assert_eq!(pieces.into_iter().flat_map(|piece| piece.events).collect::<Vec<_>>(), expected);
    }
}
