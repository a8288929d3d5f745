//! What one entry of the log does to the store, and its bytes.
//!
//! ```text
//! payload  revision clock place deed change*
//! deed     0 | 1 lease ttl | 2 lease (renew) | 3 lease (revoke) | 4 revision (compact)
//!          | 5 checkpoint? anchor (epoch) | 6 bytes (a record of the log service) | 7 era
//! change   body prior
//! body     key 0 (a deletion) | key version created lease value
//! prior    0 (none) | 1 place | 2 revision place body | 3 (forgotten)
//! ```

use crate::api::{LeaseId, Revision};
use crate::codec::{Malformed, Sink, Source};
use crate::leases::MAX_TTL_SECONDS;
use crate::record::{LogOffset, Record};
use bytes::Bytes;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Effects {
    /// The store's revision afterwards. Every entry says it, so that the log can be searched by revision.
    pub(crate) revision: Revision,
    /// The lease clock, in milliseconds.
    pub(crate) clock: u64,
    pub(crate) offset: LogOffset,
    pub(crate) action: Action,
    pub(crate) changes: Vec<(Record, PrevVersion)>,
}

/// What an entry does apart from changing keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    None,
    Grant {
        lease: LeaseId,
        ttl_seconds: i64,
    },
    Renew(LeaseId),
    Revoke(LeaseId),
    Compact(Revision),
    TrimUnit {
        checkpoint: bool,
        anchor: Bytes,
    },
    LogRecord(Bytes),
    /// An operator gave up whatever once followed the entry before. The revision jumps, and history ends.
    Era(u32),
}

/// How the log tells what a change replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PrevVersion {
    /// The key did not exist.
    None,
    /// The entry at this place put it, and is kept for as long as this change counts as history.
    At(LogOffset),
    Inline(Record),
    /// There was too much to carry along. History before this change has ended.
    Forgotten,
}

impl Effects {
    pub fn revision(&self) -> Revision {
        self.revision
    }

    pub fn action(&self) -> &Action {
        &self.action
    }

    pub fn changes(&self) -> &[(Record, PrevVersion)] {
        &self.changes
    }

    /// The record, if the log service appended this entry.
    pub fn log_record(&self) -> Option<&Bytes> {
        if let Action::LogRecord(record) = &self.action { Some(record) } else { None }
    }

    /// Whether this entry marks where a checkpoint is to be cut.
    pub fn calls_for_checkpoint(&self) -> bool {
        matches!(self.action, Action::TrimUnit { checkpoint: true, .. })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.signed(self.revision.0);
        out.number(self.clock);
        out.number(self.offset);
        self.action.encode(out);
        for (record, prev) in &self.changes {
            record.encode_body(out);
            prev.encode(out);
        }
    }

    pub fn decode(payload: &[u8]) -> Result<Effects, Malformed> {
        let from = &mut Source(payload);
        let (revision, clock, offset) = (Revision(from.natural()?), from.number()?, from.number()?);
        let action = Action::decode(from)?;
        let mut changes = Vec::new();
        while !from.is_empty() {
            changes.push((Record::decode_body(from, revision, offset)?, PrevVersion::decode(from)?));
        }
        Ok(Effects { revision, clock, offset, action, changes })
    }

    /// A payload's revision, without the cost of decoding it.
    pub fn revision_of(payload: &[u8]) -> Result<Revision, Malformed> {
        Source(payload).natural().map(Revision)
    }
}

impl Action {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut numbers = |numbers: &[i64]| numbers.iter().for_each(|&number| out.signed(number));
        match self {
            Action::None => numbers(&[0]),
            Action::Grant { lease, ttl_seconds } => numbers(&[1, lease.0, *ttl_seconds]),
            Action::Renew(lease) => numbers(&[2, lease.0]),
            Action::Revoke(lease) => numbers(&[3, lease.0]),
            Action::Compact(revision) => numbers(&[4, revision.0]),
            Action::TrimUnit { checkpoint, anchor } => {
                numbers(&[5, i64::from(*checkpoint)]);
                out.bytes(anchor);
            }
            Action::Era(era) => numbers(&[7, i64::from(*era)]),
            Action::LogRecord(record) => {
                numbers(&[6]);
                out.bytes(record);
            }
        }
    }

    fn decode(from: &mut Source) -> Result<Action, Malformed> {
        Ok(match from.number()? {
            0 => Action::None,
            1 => Action::Grant {
                lease: LeaseId(from.signed()?),
                ttl_seconds: from.natural()?.min(MAX_TTL_SECONDS),
            },
            2 => Action::Renew(LeaseId(from.signed()?)),
            3 => Action::Revoke(LeaseId(from.signed()?)),
            4 => Action::Compact(Revision(from.natural()?)),
            5 => Action::TrimUnit {
                checkpoint: from.number()? != 0,
                anchor: Bytes::copy_from_slice(from.bytes()?),
            },
            6 => Action::LogRecord(Bytes::copy_from_slice(from.bytes()?)),
            7 => Action::Era(from.number()?.try_into().map_err(|_| Malformed)?),
            _ => return Err(Malformed),
        })
    }
}

impl PrevVersion {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            PrevVersion::None => out.number(0),
            PrevVersion::At(offset) => {
                out.number(1);
                out.number(*offset);
            }
            PrevVersion::Inline(record) => {
                out.number(2);
                record.encode(out);
            }
            PrevVersion::Forgotten => out.number(3),
        }
    }

    fn decode(from: &mut Source) -> Result<PrevVersion, Malformed> {
        Ok(match from.number()? {
            0 => PrevVersion::None,
            1 => PrevVersion::At(from.number()?),
            2 => PrevVersion::Inline(Record::decode(from)?),
            3 => PrevVersion::Forgotten,
            _ => return Err(Malformed),
        })
    }
}
