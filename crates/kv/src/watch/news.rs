//! What a watch stream is sent.

use super::left_in_log::LeftInLog;
use crate::api::{AuthError, Revision, WatchId};
use crate::record::Change;
use std::sync::Arc;

/// As the next revision that a watch is owed: it is owed only what has yet to happen.
pub(super) const NOW: Revision = Revision(0);

/// The revision up to which a watch has had everything, if it is owed the events from `next` on and the store is at `now`.
/// As in a request, a `next` of zero means from now on.
pub fn position(next: Revision, now: Revision) -> Revision {
    // Revision 1 has no events, and clients take a zero for no revision at all.
    if next == NOW { now } else { now.min(Revision(next.0.max(2) - 1)) }
}

/// One message of a watch stream. Every create gets a `Created` or a `Refused`, in the order asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WatchResponse {
    /// The watch's [`position`] after this message.
    pub revision: Revision,
    /// What the message says.
    pub news: WatchNews,
}

/// What a [`WatchResponse`] says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatchNews {
    /// The watch exists, with this id.
    Created(WatchId),
    /// The watch was not created.
    Refused {
        /// Why not, in etcd's words.
        reason: &'static str,
    },
    /// Whole revisions, in order.
    Events {
        /// The watch that they are for.
        watch: WatchId,
        /// Events are shared between watches, so they may hold a `previous` that this one did not ask for. Send
        /// it only if this is set.
        prev_kv: bool,
        /// What [`Change::to_event`] makes the events of. There may be millions.
        events: Vec<Arc<Change>>,
        /// Has their `previous`, if those were too much to hold.
        left_in_log: Option<LeftInLog>,
    },
    /// Nothing up to `revision` is still to come: for one watch, or for the whole stream.
    Progress(Option<WatchId>),
    /// The watch has ended, as the client asked.
    Canceled(WatchId),
    /// The caller may not read these keys. With an id, that watch has ended; without, a create is refused.
    Denied(Option<WatchId>, AuthError),
    /// The watch has ended, because the history that it needs is gone.
    Compacted {
        /// The watch.
        watch: WatchId,
        /// The oldest revision that a new watch could start from.
        oldest: Revision,
    },
}
