//! What one entry of the log does to the store, and its bytes.
//!
//! ```text
//! payload  revision clock offset id action change*
//! id       0 (none) | 1 process number | 1+step (the last id in the batch, with number + step)
//! action   0 | 1 lease ttl | 2 lease (renew) | 3 lease (revoke) | 4 revision (compact)
//!          | 5 checkpoint? anchor (trim unit) | 6 bytes (a record of the log service) | 7 era
//!          | 8 lease margin (renew) | 9 change (to users, roles or tokens: see `auth/change.rs`)
//!          | 10 revision (a gap after it; from version 2)
//!          | 11 revision term nonce kept_to (a resumption, with the revisions after that in doubt; from version 5)
//! change   body prev | 0 0 shared rest prev (a deletion, whose key begins with `shared` bytes of the last change's)
//! body     key 0 (a deletion) | key version created lease value
//! prev     0 (none) | 1 offset | 2 revision place body | 3 (forgotten)
//! ```
//!
//! The short form makes the deletion of a range less than half as long, and all writes wait while that is stored.

use crate::api::{LeaseId, Margin, Revision};
use crate::auth;
use crate::codec::{Malformed, Sink, Source};
use crate::gaps::Resumed;
use crate::leases::MAX_TTL_SECONDS;
use crate::record::{Header, LogOffset, Record};
use crate::write_id::WriteTag;
use bytes::Bytes;
use std::ops::RangeInclusive;

/// What the short form of a deletion begins with. It would otherwise be the deletion of the empty key.
const SHORT_DELETION: [u8; 2] = [0, 0];
/// Sharing fewer bytes saves none. Sharing more would let a small entry stand for very many.
const SHARED_KEY_BYTES: RangeInclusive<usize> = 4..=127;

/// What one entry does to the store. These, and not requests, are what the log holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Effects {
    /// The store's revision afterwards. Every entry says it, so that the log can be searched by revision.
    pub(crate) revision: Revision,
    /// The lease clock, in milliseconds.
    pub(crate) clock: u64,
    /// Where the entry lies. A later change to one of its keys refers to it by this.
    pub(crate) offset: LogOffset,
    pub(crate) write_tag: WriteTag,
    pub(crate) action: Action,
    pub(crate) changes: Vec<(Record, PrevVersion)>,
}

/// What an entry does apart from changing keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Nothing but move the lease clock on.
    None,
    /// Creates a lease.
    Grant {
        /// Its id.
        lease: LeaseId,
        /// Its time to live.
        ttl_seconds: i64,
    },
    /// Restarts a lease's countdown.
    Renew(LeaseId, Margin),
    /// Ends a lease. The entry's changes delete its keys.
    Revoke(LeaseId),
    /// Gives up the history before this revision.
    Compact(Revision),
    /// Begins a [`TrimUnit`](crate::TrimUnit).
    TrimUnit {
        /// Whether this is a checkpoint point: every member writes a checkpoint of the state after this entry.
        checkpoint: bool,
        /// See [`TrimUnit::anchor`](crate::TrimUnit::anchor).
        anchor: Bytes,
    },
    /// Carries a record of the log service, which the store ignores.
    LogRecord(Bytes),
    /// Begins an era: a forced recovery gave up whatever once followed the entry before. The revision jumps,
    /// and all earlier history counts as compacted.
    Era(u32),
    /// Changes a user, a role or a token.
    Auth(auth::Change),
    /// Skips the revisions between this one and the entry's own. See [`RevisionGap`](crate::RevisionGap).
    GapAfter(Revision),
    /// Comes before the gap that a person has accepted. The revisions after this one, up to the entry's own, may also have gone to
    /// writes that have vanished.
    Resumed(Revision, Resumed),
}

/// Where to find the version that a change replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PrevVersion {
    /// The key did not exist.
    None,
    /// In the entry at this offset, which is kept for as long as this change can be read as history.
    At(LogOffset),
    /// Here, as a copy, because the entry that put it may be trimmed too soon.
    Inline(Record),
    /// Nowhere, because the copies would have made the entry too large. History before this change has ended.
    Forgotten,
}

impl Effects {
    /// The store's revision after this entry.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// The store's revision before this entry, if it led on from that to another. An era's first entry leads on from none.
    pub fn revision_before(&self) -> Option<Revision> {
        match self.action {
            Action::GapAfter(after) => Some(after),
            _ => (!self.changes.is_empty()).then_some(Revision(self.revision.0 - 1)),
        }
    }

    /// Where the entry was written.
    pub fn offset(&self) -> LogOffset {
        self.offset
    }

    /// What the entry does apart from changing keys.
    pub fn action(&self) -> &Action {
        &self.action
    }

    /// What it changes of users, roles or authentication, in a word or two for a person.
    pub fn changed_access(&self) -> Option<String> {
        let Action::Auth(change) = &self.action else { return None };
        let name = String::from_utf8_lossy(change.key());
        match change {
            auth::Change::Enable => Some("auth enable".into()),
            auth::Change::Disable => Some("auth disable".into()),
            auth::Change::PutUser(_) | auth::Change::DeleteUser(_) => Some(format!("user {name}")),
            auth::Change::PutRole(_) | auth::Change::DeleteRole(_) => Some(format!("role {name}")),
            auth::Change::PutToken(_) | auth::Change::Missed(_) => None,
        }
    }

    /// Whether only a cluster that has had authentication on can have written it.
    pub fn shows_authentication(&self) -> bool {
        matches!(self.action, Action::Auth(auth::Change::Enable | auth::Change::PutToken(_)))
    }

    /// Which call the entry came from.
    pub fn write_tag(&self) -> WriteTag {
        self.write_tag
    }

    /// Says which call the entry came from. It makes no difference to the store.
    pub fn set_write_tag(&mut self, tag: WriteTag) {
        self.write_tag = tag;
    }

    /// Each put or deletion, in the order in which it was made.
    pub fn changes(&self) -> &[(Record, PrevVersion)] {
        &self.changes
    }

    /// The record, if the log service appended this entry.
    pub fn log_record(&self) -> Option<&Bytes> {
        if let Action::LogRecord(record) = &self.action { Some(record) } else { None }
    }

    /// Whether this entry is a checkpoint point. All members checkpoint at the same entries, so that their
    /// checkpoints are identical and each can repair another's.
    pub fn calls_for_checkpoint(&self) -> bool {
        matches!(self.action, Action::TrimUnit { checkpoint: true, .. })
    }

    /// Appends the entry's payload to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.signed(self.revision.0);
        out.number(self.clock);
        out.number(self.offset);
        self.write_tag.encode(out);
        self.action.encode(out);
        let mut last_key: &[u8] = &[];
        for (record, prev) in &self.changes {
            encode_change(record, std::mem::replace(&mut last_key, record.key()), out);
            prev.encode(out);
        }
    }

    /// As `encode`, in the made-up version of the test of upgrades. It has one more kind of `prev`: 4, and then the
    /// distance back to that entry, which is shorter than its offset.
    #[cfg(feature = "next-version")]
    pub fn encode_in_next_version(&self, out: &mut Vec<u8>) {
        Effects { changes: Vec::new(), ..self.clone() }.encode(out);
        for (record, prev) in &self.changes {
            record.encode_body(out);
            match *prev {
                PrevVersion::At(offset) => {
                    [4, self.offset - offset].into_iter().for_each(|it| out.number(it))
                }
                _ => prev.encode(out),
            }
        }
    }

    /// Reads an entry's payload.
    pub fn decode(payload: &[u8]) -> Result<Effects, Malformed> {
        Effects::decode_metered(payload, |_| ())
    }

    /// The same. After each change, `taken` is told the size of the records so far, which a payload's own size does not show.
    pub fn decode_metered(payload: &[u8], mut taken: impl FnMut(u64)) -> Result<Effects, Malformed> {
        let from = &mut Source(payload);
        let mut effects = Effects::decode_head(from)?;
        let (mut key, mut bytes) = (Vec::new(), 0);
        while !from.is_empty() {
            let record = match decode_short_deletion(from)? {
                Some((shared, rest)) => {
                    let last_key = effects.changes.last().map_or(&[][..], |(last, _)| last.key());
                    key.clear();
                    key.extend_from_slice(last_key.get(..shared).ok_or(Malformed)?);
                    key.extend_from_slice(rest);
                    let header =
                        Header { modified: effects.revision, offset: effects.offset, ..Header::default() };
                    Record::new(header, &key, &[])
                }
                None => Record::decode_body(from, effects.revision, effects.offset)?,
            };
            bytes += record.bytes();
            taken(bytes);
            #[cfg(feature = "next-version")]
            if let Some(rest) = from.0.strip_prefix(&[4]) {
                from.0 = rest;
                let offset = effects.offset.checked_sub(from.number()?).ok_or(Malformed)?;
                effects.changes.push((record, PrevVersion::At(offset)));
                continue;
            }
            effects.changes.push((record, PrevVersion::decode(from)?));
        }
        Ok(effects)
    }

    /// A payload's action and revision. It decodes no change.
    pub fn action_of(payload: &[u8]) -> Result<(Action, Revision), Malformed> {
        Effects::decode_head(&mut Source(payload)).map(|head| (head.action, head.revision))
    }

    /// All that comes before the changes.
    fn decode_head(from: &mut Source) -> Result<Effects, Malformed> {
        let (revision, clock, offset) = (Revision(from.natural()?), from.number()?, from.number()?);
        let (write_tag, action) = (WriteTag::decode(from)?, Action::decode(from)?);
        Ok(Effects { revision, clock, offset, write_tag, action, changes: Vec::new() })
    }

    /// Whether a payload has more than `limit` changes. It copies no key or value, and reads no further than that.
    pub fn has_more_changes_than(payload: &[u8], limit: usize) -> Result<bool, Malformed> {
        let from = &mut Source(payload);
        Effects::decode_head(from)?;
        for _ in 0..limit {
            if from.is_empty() {
                break;
            }
            if decode_short_deletion(from)?.is_none() {
                Record::skip_body(from)?;
            }
            PrevVersion::skip(from)?;
        }
        Ok(!from.is_empty())
    }

    /// Where a payload says that it lies, without the cost of decoding it.
    pub(crate) fn offset_of(payload: &[u8]) -> Result<LogOffset, Malformed> {
        let from = &mut Source(payload);
        let (_revision, _clock) = (from.natural()?, from.number()?);
        from.number()
    }

    /// A payload's revision, without the cost of decoding it.
    pub fn revision_of(payload: &[u8]) -> Result<Revision, Malformed> {
        Source(payload).natural().map(Revision)
    }
}

fn encode_change(record: &Record, last_key: &[u8], out: &mut Vec<u8>) {
    let key = record.key();
    let shared = key.iter().zip(last_key).take(*SHARED_KEY_BYTES.end()).take_while(|(a, b)| a == b).count();
    if record.is_deletion() && (SHARED_KEY_BYTES.contains(&shared) || key.is_empty()) {
        out.extend_from_slice(&SHORT_DELETION);
        out.number(shared as u64);
        out.bytes(&key[shared..]);
    } else {
        record.encode_body(out);
    }
}

/// How many bytes the key shares with the last, and the rest of it. A change of any other form is left unread.
fn decode_short_deletion<'a>(from: &mut Source<'a>) -> Result<Option<(usize, &'a [u8])>, Malformed> {
    let Some(after) = from.0.strip_prefix(&SHORT_DELETION) else { return Ok(None) };
    from.0 = after;
    let shared = from.number()?;
    if shared > *SHARED_KEY_BYTES.end() as u64 {
        return Err(Malformed);
    }
    Ok(Some((shared as usize, from.bytes()?)))
}

impl Action {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut numbers = |numbers: &[i64]| numbers.iter().for_each(|&number| out.signed(number));
        match self {
            Action::None => numbers(&[0]),
            Action::Grant { lease, ttl_seconds } => numbers(&[1, lease.0, *ttl_seconds]),
            Action::Renew(lease, Margin::NONE) => numbers(&[2, lease.0]),
            Action::Renew(lease, margin) => numbers(&[8, lease.0, margin.0.into()]),
            Action::Revoke(lease) => numbers(&[3, lease.0]),
            Action::Compact(revision) => numbers(&[4, revision.0]),
            Action::TrimUnit { checkpoint, anchor } => {
                numbers(&[5, i64::from(*checkpoint)]);
                out.bytes(anchor);
            }
            Action::Auth(change) => {
                numbers(&[9]);
                change.encode(out);
            }
            Action::Era(era) => numbers(&[7, i64::from(*era)]),
            Action::GapAfter(revision) => numbers(&[10, revision.0]),
            Action::Resumed(revision, resumed) => {
                numbers(&[11, revision.0]);
                resumed.encode(out);
            }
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
            2 => Action::Renew(LeaseId(from.signed()?), Margin::NONE),
            8 => {
                Action::Renew(LeaseId(from.signed()?), Margin(from.number()?.try_into().or(Err(Malformed))?))
            }
            3 => Action::Revoke(LeaseId(from.signed()?)),
            4 => Action::Compact(Revision(from.natural()?)),
            5 => Action::TrimUnit {
                checkpoint: from.number()? != 0,
                anchor: Bytes::copy_from_slice(from.bytes()?),
            },
            6 => Action::LogRecord(Bytes::copy_from_slice(from.bytes()?)),
            9 => Action::Auth(auth::Change::decode(from)?),
            10 => Action::GapAfter(Revision(from.natural()?)),
            11 => Action::Resumed(Revision(from.natural()?), Resumed::decode(from)?),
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

    fn skip(from: &mut Source) -> Result<(), Malformed> {
        match from.number()? {
            1 => from.number().map(drop),
            #[cfg(feature = "next-version")]
            4 => from.number().map(drop),
            2 => Record::skip(from),
            _ => Ok(()),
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
