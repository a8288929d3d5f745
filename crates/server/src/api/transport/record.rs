//! What is left of a call when it has ended: its metrics, and a line in the log if it was refused or slow.

use super::client::Client;
use crate::metrics::{Counter, Histogram};
use bytes::Bytes;
use futures_util::stream::{BoxStream, StreamExt};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tonic::{Code, Status};

/// The node would not do what was asked. Other errors, such as a lease that has expired, are ordinary answers.
const REFUSALS: [Code; 6] = [
    Code::InvalidArgument,
    Code::DeadlineExceeded,
    Code::PermissionDenied,
    Code::ResourceExhausted,
    Code::Unavailable,
    Code::Unauthenticated,
];

type Messages = BoxStream<'static, Result<Bytes, Status>>;

#[derive(Default)]
pub struct CallMetrics {
    name: &'static str,
    pub started: Counter,
    /// By gRPC's status code.
    pub handled: [Counter; 17],
    pub took: Histogram,
    pub received_bytes: Counter,
    pub sent_bytes: Counter,
}

impl CallMetrics {
    pub fn new(name: &'static str) -> Arc<CallMetrics> {
        Arc::new(CallMetrics { name, ..CallMetrics::default() })
    }
}

/// One call. If it is dropped unfinished, its client has cancelled it.
pub struct CallRecord {
    metrics: Arc<CallMetrics>,
    client: Arc<Client>,
    began: Instant,
    slow_after: Option<Duration>,
    code: Code,
}

impl CallRecord {
    pub fn start(metrics: Arc<CallMetrics>, client: Arc<Client>, slow_after: Option<Duration>) -> CallRecord {
        metrics.started.add(1);
        CallRecord { metrics, client, began: Instant::now(), slow_after, code: Code::Cancelled }
    }

    pub fn received(&self, request: &Bytes) {
        self.metrics.received_bytes.add(request.len() as u64);
    }

    pub fn received_all(&self, requests: Messages) -> Messages {
        let metrics = self.metrics.clone();
        let count = move |request: &Result<Bytes, Status>| {
            metrics.received_bytes.add(request.as_ref().map_or(0, Bytes::len) as u64);
        };
        requests.inspect(count).boxed()
    }

    pub fn sent(&self, response: &Bytes) {
        self.metrics.sent_bytes.add(response.len() as u64);
    }

    pub fn finish(mut self, last: &Result<Bytes, Status>) {
        match last {
            Ok(response) => {
                self.sent(response);
                self.code = Code::Ok;
            }
            Err(error) => self.fail(error),
        }
    }

    pub fn fail(mut self, error: &Status) {
        self.code = error.code();
        if REFUSALS.contains(&self.code) {
            let (name, client, reason) = (self.metrics.name, &self.client, reason_to_log(error));
            self.log(self.code.description(), format_args!("refused {name} from {client}: {reason:?}"));
        }
    }

    fn log(&self, kind: &'static str, line: std::fmt::Arguments) {
        self.client.account.refusals().log(kind, line);
    }
}

/// What is wrong with a request is told by quoting it, and it may have a password anywhere. So only its caller is told that, unless the
/// words are etcd's, which are fixed. The other refusals are about the node, and not about the request.
fn reason_to_log(error: &Status) -> &str {
    let may_quote = error.code() == Code::InvalidArgument && !error.message().starts_with("etcdserver: ");
    if may_quote { "it is malformed, and the answer says how" } else { error.message() }
}

impl Drop for CallRecord {
    fn drop(&mut self) {
        let (took, CallRecord { metrics, client, code, .. }) = (self.began.elapsed(), &*self);
        metrics.handled[*code as usize].add(1);
        metrics.took.observe(took);
        if self.slow_after.is_some_and(|limit| took > limit) {
            self.log(
                "slow",
                format_args!("slow request: {} from {client} took {took:.1?} ({code:?})", metrics.name),
            );
        }
    }
}
