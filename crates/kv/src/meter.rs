//! Bounds on what one command may cost.
//!
//! The size of a request says little about its cost: ten bytes can ask for the whole store, and a transaction
//! can ask for it a thousand times. So a command runs against a [`Meter`], which is charged *before* each piece
//! of work is done. A command that exceeds a limit stops there, and has no effect.
//!
//! The meter also tells the cheap commands from the dear ones. The node first runs a command with small limits,
//! and if it exceeds those, runs it again where it holds up nobody else.

use crate::api::{Error, Resource};
use crate::leases::{MAX_KEY_BYTES_PER_LEASE, MAX_KEYS_PER_LEASE};

/// What a key, or the result of one operation, adds to an answer apart from its own bytes. This is more than it
/// takes on any wire, and about what it takes in memory.
pub(crate) const ANSWER_OVERHEAD_BYTES: usize = 128;
/// Comparing or copying this many bytes is about as much work as visiting one key.
pub(crate) const BYTES_PER_VISIT: usize = 1024;

/// An amount of each [`Resource`]: what a command has used, or the most that it may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Keys looked at. Sorting them, and handling long values, count as further visits.
    pub visits: usize,
    /// The size of the answer.
    pub answer_bytes: usize,
    /// Keys put or deleted.
    pub changes: usize,
    /// Values that `ignore_value` copies from the store into the log entry.
    pub copied_bytes: usize,
    /// The deleted keys, each of which the log names.
    pub deleted_key_bytes: usize,
}

impl Cost {
    /// For a command that may write. Such commands run one at a time, so all other writes wait for it.
    pub const WRITE_LIMIT: Cost = Cost {
        visits: 500_000,
        answer_bytes: 32 << 20,
        changes: MAX_KEYS_PER_LEASE,
        copied_bytes: 8 << 20,
        deleted_key_bytes: MAX_KEY_BYTES_PER_LEASE,
    };

    /// For what cannot be refused, such as the end of a lease.
    pub const UNLIMITED: Cost = Cost {
        visits: usize::MAX,
        answer_bytes: usize::MAX,
        changes: usize::MAX,
        copied_bytes: usize::MAX,
        deleted_key_bytes: usize::MAX,
    };

    /// Whether no part of this is above `limit`.
    pub fn is_within(mut self, mut limit: Cost) -> bool {
        use Resource::*;
        [Visits, AnswerBytes, Changes, CopiedBytes, DeletedKeyBytes]
            .into_iter()
            .all(|resource| *self.of(resource) <= *limit.of(resource))
    }

    fn of(&mut self, resource: Resource) -> &mut usize {
        match resource {
            Resource::Visits => &mut self.visits,
            Resource::AnswerBytes => &mut self.answer_bytes,
            Resource::Changes => &mut self.changes,
            Resource::CopiedBytes => &mut self.copied_bytes,
            Resource::DeletedKeyBytes => &mut self.deleted_key_bytes,
        }
    }
}

/// Counts what one command costs, against its limits.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    limit: Cost,
    used: Cost,
    /// A store that takes up this much memory may not grow.
    pub(crate) quota_bytes: u64,
}

impl Meter {
    /// With no quota.
    pub fn new(limit: Cost) -> Meter {
        Meter { limit, used: Cost::default(), quota_bytes: u64::MAX }
    }

    /// Undoes [`Meter::with_quota`].
    pub fn lift_quota(&mut self) {
        self.quota_bytes = u64::MAX;
    }

    /// Also refuses a command that would grow a store whose [`memory_bytes`](crate::Store::memory_bytes) has reached `quota_bytes`.
    pub fn with_quota(self, quota_bytes: u64) -> Meter {
        Meter { quota_bytes, ..self }
    }

    /// What has been charged, including a charge that was refused.
    pub fn used(&self) -> Cost {
        self.used
    }

    pub(crate) fn visits_left(&self) -> usize {
        self.limit.visits.saturating_sub(self.used.visits)
    }

    pub(crate) fn charge(&mut self, resource: Resource, amount: usize) -> Result<(), Error> {
        let used = self.used.of(resource);
        *used = used.saturating_add(amount);
        if *used <= *self.limit.of(resource) { Ok(()) } else { Err(Error::TooCostly(resource)) }
    }

    /// For one item of the answer, of so many `bytes`.
    pub(crate) fn charge_answer(&mut self, bytes: usize) -> Result<(), Error> {
        self.charge(Resource::AnswerBytes, ANSWER_OVERHEAD_BYTES + bytes)
    }
}
