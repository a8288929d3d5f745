//! The Watch service: one of the node's streams, in etcd's messages, split into fragments on request.
//!
//! Both directions move only while the transport asks for responses, so a client that stops reading
//! holds up its own stream and nothing else. Each watch is charged to its client's source for as long as it lasts.

use super::events::{Completed, Response, complete, size_if_small, split};
use super::{Answer, Backend, Caller, Library, Piece, errors};
use crate::admission::Claim;
use crate::proto::etcdserverpb::watch_create_request::FilterType;
use crate::proto::etcdserverpb::{self as pb, watch_request::RequestUnion};
use crate::{Audience, WatchReceiver, WatchSender};
use caulk_node::kv::{self, AuthError, Keys, LeftInLog, Revision, WatchId, WatchNews, WatchRequest};
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use tonic::Code;

/// No more requests are read while this many creates wait for their answers.
const MAX_CREATING: usize = 1024;
/// The id in a response that is about no watch in particular.
const NO_WATCH: WatchId = WatchId(-1);

pub fn watch(
    backend: Arc<Backend>,
    requests: BoxStream<'static, Answer<pb::WatchRequest>>,
) -> impl Stream<Item = Answer<(Response, Piece)>> {
    let (sender, receiver) = backend.watch_stream();
    let session = Session {
        backend,
        requests: requests.fuse(),
        sender,
        receiver,
        creating: VecDeque::new(),
        watches: HashMap::new(),
        revision: None,
        fragments: VecDeque::new(),
        left_in_log: None,
        completed: None,
        denial: None,
    };
    stream::unfold(session, |mut session| async { Some((session.next().await, session)) })
}

impl Backend {
    /// Tells the caller's connection from the others that are open, since each has a `seen` of its own.
    pub(super) fn connection(&self) -> usize {
        Arc::as_ptr(&self.seen).addr()
    }

    pub(super) fn watch_stream(&self) -> (WatchSender, WatchReceiver) {
        let audience = Audience { source: self.account.number, connection: self.connection() };
        self.handle.watch_for(audience, Some(self.account.clone()))
    }
}

struct Session {
    backend: Arc<Backend>,
    /// When these end the watches go on: a client of the gateway sends one request and then listens.
    requests: stream::Fuse<BoxStream<'static, Answer<pb::WatchRequest>>>,
    sender: WatchSender,
    receiver: WatchReceiver,
    /// The creates that are not yet answered. Clients pair answers with them by their order, so one for which there
    /// was no room waits here too, as its start revision, and is refused when its turn comes.
    creating: VecDeque<Result<Admitted, Revision>>,
    watches: HashMap<WatchId, Admitted>,
    /// The newest in any response.
    revision: Option<Revision>,
    /// What is left of one response. Most are in one piece.
    fragments: VecDeque<(Response, Piece)>,
    /// What their events lack.
    left_in_log: Option<LeftInLog>,
    /// Those that were at their front, and lack nothing any more.
    completed: Option<Completed>,
    /// Why a watch was taken away. Most libraries drop a cancellation that they did not ask for, so the stream ends after it.
    denial: Option<AuthError>,
}

struct Admitted {
    wants_fragments: bool,
    _claim: Claim,
}

impl Session {
    /// What seldom happens is boxed. One write may visit thousands of these futures, and their size is most of that cost.
    async fn next(&mut self) -> Answer<(Response, Piece)> {
        loop {
            // Thousands of requests may be at hand, and other clients share this thread.
            tokio::task::coop::consume_budget().await;
            if let Some(next) = self.completed.as_mut().and_then(|completed| completed.pieces.pop_front()) {
                self.completed.take_if(|completed| completed.pieces.is_empty());
                return Ok(next);
            }
            if let Some(log) = self.left_in_log.clone() {
                self.completed =
                    Some(Box::pin(complete(&mut self.fragments, log, &self.backend.account)).await?);
                self.left_in_log.take_if(|_| self.fragments.is_empty());
                continue;
            }
            if let Some(next) = self.fragments.pop_front() {
                return Ok(next);
            }
            if let Some(why) = self.denial {
                return Err(errors::after_a_denial(
                    why,
                    !self.watches.is_empty() || !self.creating.is_empty(),
                ));
            }
            if let Some(&Err(start)) = self.creating.front() {
                let news = WatchNews::Refused { reason: "etcdserver: too many requests" };
                let now = match self.revision {
                    Some(revision) => revision,
                    None => Box::pin(self.backend.local_revision()).await?,
                };
                self.convert(kv::WatchResponse { revision: kv::position(start, now), news }).await?;
                continue;
            }
            tokio::select! {
                Some(request) = self.requests.next(), if self.creating.len() < MAX_CREATING => {
                    Box::pin(self.forward(request?)).await?;
                }
                news = receive(&mut self.receiver) => self.convert(news?).await?,
            }
        }
    }

    async fn forward(&mut self, request: pb::WatchRequest) -> Answer<()> {
        let request = match request.request_union {
            Some(RequestUnion::CreateRequest(create)) => {
                let (wants_fragments, start) = (create.fragment, Revision(create.start_revision));
                let (request, claim) =
                    self.backend.create_watch(watch_of(create, &self.backend.caller)).await?.unzip();
                self.creating
                    .push_back(claim.map(|_claim| Admitted { wants_fragments, _claim }).ok_or(start));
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
    async fn convert(&mut self, kv::WatchResponse { revision, news }: kv::WatchResponse) -> Answer<()> {
        self.revision = self.revision.max(Some(revision));
        let mut response = pb::WatchResponse { header: self.backend.header(revision), ..Default::default() };
        let watch = match news {
            WatchNews::Created(watch) => {
                self.watches
                    .extend(self.creating.pop_front().and_then(Result::ok).map(|admitted| (watch, admitted)));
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
                match watch {
                    Some(_) => self.denial = Some(why),
                    None => _ = self.creating.pop_front(),
                }
                (response.created, response.canceled) = (watch.is_none(), true);
                // Clients look for this very text, which is how Go prints a gRPC status.
                let status = errors::auth(why);
                response.cancel_reason =
                    format!("rpc error: code = {:?} desc = {}", status.code(), status.message());
                watch.unwrap_or(NO_WATCH)
            }
            WatchNews::Events { watch, prev_kv, events, left_in_log } => {
                let wants_fragments = self.watches.get(&watch).is_some_and(|watch| watch.wants_fragments);
                let limit = if wants_fragments { self.backend.max_message_bytes } else { usize::MAX };
                let head = pb::WatchResponse { watch_id: watch.0, ..response };
                if left_in_log.is_none()
                    && let Some(event_bytes) = size_if_small(&events, prev_kv, limit)
                {
                    self.fragments
                        .push_back((Response::new(head, events, prev_kv, event_bytes), Piece::Whole));
                    return Ok(());
                }
                self.fragments = Box::pin(split(head, events, prev_kv, left_in_log.clone(), limit)).await?;
                self.left_in_log = left_in_log;
                return Ok(());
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
        self.fragments.push_back((head.into(), Piece::Whole));
        Ok(())
    }
}

/// A stream ends only with an error, so that its client resumes on another node.
pub(super) async fn receive(receiver: &mut WatchReceiver) -> Answer<kv::WatchResponse> {
    match receiver.recv().await {
        Some(news) => news.map_err(errors::ending_a_watch),
        None => Err(errors::etcd(Code::Unavailable, "server stopped")),
    }
}

fn watch_of(create: pb::WatchCreateRequest, caller: &Caller) -> kv::Watch {
    let filters = |filter: FilterType| create.filters.contains(&filter.into());
    kv::Watch {
        id: WatchId(create.watch_id),
        start: Revision(create.start_revision),
        prev_kv: create.prev_kv,
        no_puts: filters(FilterType::Noput),
        no_deletes: filters(FilterType::Nodelete),
        progress_notify: create.progress_notify,
        // No one revision suits both etcd-cpp-apiv3, which never asks for progress, and the libraries that resume after it.
        compares_confirmation: match caller.library {
            Library::Cpp => !create.progress_notify,
            // So etcd's grpc-proxy asks, for any of its clients. Go's library never resumes after a confirmation.
            Library::Go => create.progress_notify && create.prev_kv,
            Library::Other => false,
        },
        keys: Keys { key: create.key, end: create.range_end },
        ..kv::Watch::default()
    }
}
