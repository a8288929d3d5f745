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
use crate::record::{Place, Record};
use bytes::Bytes;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Effects {
    /// The store's revision afterwards. Every entry says it, so that the log can be searched by revision.
    pub(crate) revision: Revision,
    /// The lease clock, in milliseconds.
    pub(crate) clock: u64,
    pub(crate) place: Place,
    pub(crate) deed: Deed,
    pub(crate) changes: Vec<(Record, Prior)>,
}

/// What an entry does apart from changing keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Deed {
    None,
    Grant {
        lease: LeaseId,
        ttl_seconds: i64,
    },
    Renew(LeaseId),
    Revoke(LeaseId),
    Compact(Revision),
    Epoch {
        checkpoint: bool,
        anchor: Bytes,
    },
    Opaque(Bytes),
    /// An operator gave up whatever once followed the entry before. The revision jumps, and history ends.
    Era(u32),
}

/// How the log tells what a change replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Prior {
    /// The key did not exist.
    None,
    /// The entry at this place put it, and is kept for as long as this change counts as history.
    At(Place),
    Inline(Record),
    /// There was too much to carry along. History before this change has ended.
    Forgotten,
}

impl Effects {
    pub fn revision(&self) -> Revision {
        self.revision
    }

    pub fn deed(&self) -> &Deed {
        &self.deed
    }

    pub fn changes(&self) -> &[(Record, Prior)] {
        &self.changes
    }

    /// The record, if the log service appended this entry.
    pub fn opaque(&self) -> Option<&Bytes> {
        if let Deed::Opaque(record) = &self.deed { Some(record) } else { None }
    }

    /// Whether this entry marks where a checkpoint is to be cut.
    pub fn calls_for_checkpoint(&self) -> bool {
        matches!(self.deed, Deed::Epoch { checkpoint: true, .. })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.signed(self.revision.0);
        out.number(self.clock);
        out.number(self.place);
        self.deed.encode(out);
        for (record, prior) in &self.changes {
            record.encode_body(out);
            prior.encode(out);
        }
    }

    pub fn decode(payload: &[u8]) -> Result<Effects, Malformed> {
        let from = &mut Source(payload);
        let (revision, clock, place) = (Revision(from.natural()?), from.number()?, from.number()?);
        let deed = Deed::decode(from)?;
        let mut changes = Vec::new();
        while !from.is_empty() {
            changes.push((Record::decode_body(from, revision, place)?, Prior::decode(from)?));
        }
        Ok(Effects { revision, clock, place, deed, changes })
    }

    /// A payload's revision, without the cost of decoding it.
    pub fn revision_of(payload: &[u8]) -> Result<Revision, Malformed> {
        Source(payload).natural().map(Revision)
    }
}

impl Deed {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut numbers = |numbers: &[i64]| numbers.iter().for_each(|&number| out.signed(number));
        match self {
            Deed::None => numbers(&[0]),
            Deed::Grant { lease, ttl_seconds } => numbers(&[1, lease.0, *ttl_seconds]),
            Deed::Renew(lease) => numbers(&[2, lease.0]),
            Deed::Revoke(lease) => numbers(&[3, lease.0]),
            Deed::Compact(revision) => numbers(&[4, revision.0]),
            Deed::Epoch { checkpoint, anchor } => {
                numbers(&[5, i64::from(*checkpoint)]);
                out.bytes(anchor);
            }
            Deed::Era(era) => numbers(&[7, i64::from(*era)]),
            Deed::Opaque(record) => {
                numbers(&[6]);
                out.bytes(record);
            }
        }
    }

    fn decode(from: &mut Source) -> Result<Deed, Malformed> {
        Ok(match from.number()? {
            0 => Deed::None,
            1 => Deed::Grant {
                lease: LeaseId(from.signed()?),
                ttl_seconds: from.natural()?.min(MAX_TTL_SECONDS),
            },
            2 => Deed::Renew(LeaseId(from.signed()?)),
            3 => Deed::Revoke(LeaseId(from.signed()?)),
            4 => Deed::Compact(Revision(from.natural()?)),
            5 => {
                Deed::Epoch { checkpoint: from.number()? != 0, anchor: Bytes::copy_from_slice(from.bytes()?) }
            }
            6 => Deed::Opaque(Bytes::copy_from_slice(from.bytes()?)),
            7 => Deed::Era(from.number()?.try_into().map_err(|_| Malformed)?),
            _ => return Err(Malformed),
        })
    }
}

impl Prior {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Prior::None => out.number(0),
            Prior::At(place) => {
                out.number(1);
                out.number(*place);
            }
            Prior::Inline(record) => {
                out.number(2);
                record.encode(out);
            }
            Prior::Forgotten => out.number(3),
        }
    }

    fn decode(from: &mut Source) -> Result<Prior, Malformed> {
        Ok(match from.number()? {
            0 => Prior::None,
            1 => Prior::At(from.number()?),
            2 => Prior::Inline(Record::decode(from)?),
            3 => Prior::Forgotten,
            _ => return Err(Malformed),
        })
    }
}
