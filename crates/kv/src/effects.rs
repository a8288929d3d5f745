//! What one entry of the log does to the store, and its bytes.
//!
//! ```text
//! payload  revision clock offset id omitted? action change*
//! id       0 (none) | 1 process number | 1+step (the last id in the batch, with number + step)
//! omitted  13 count (after count rank part nth hash)* (deletions that only the preface names; from version 5)
//! action   0 | 1 lease ttl | 2 lease (renew) | 3 lease (revoke) | 4 revision (compact)
//!          | 5 checkpoint? anchor (trim unit) | 6 bytes (a record of the log service) | 7 era
//!          | 8 lease margin (renew) | 9 change (to users, roles or tokens: see `auth/change.rs`)
//!          | 10 revision (a gap after it; from version 2)
//!          | 11 revision term nonce kept_to (a resumption, with the revisions after that in doubt; from version 5)
//!          | 12 bytes (a part of a preface, which is a list of deletions in the form of changes; from version 5)
//! change   body prev | 0 0 shared rest prev (a deletion, whose key begins with `shared` bytes of the last change's)
//! body     key 0 (a deletion) | key version created lease value
//! prev     0 (none) | 1 offset | 2 revision place body | 3 (forgotten) | 5 part nth (in the preface; from version 5)
//! ```
//!
//! The short form makes the deletion of a range less than half as long. A deletion that is still too long gets
//! [a preface](crate::preface).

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

/// It stands where an action would, so that an older program refuses the entry.
const OMITTED: u8 = 13;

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
    pub(crate) omitted: Vec<Omission>,
}

/// Deletions that follow one another, and that an entry leaves to its preface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Omission {
    /// So many of the changes that are written out come before them.
    pub after: usize,
    pub count: usize,
    /// Of the first key, before the entry: among the lease's keys if the entry ends one, and otherwise among all.
    pub rank: usize,
    pub first: Place,
    /// Of the keys. The store and the preface must each give those that the leader meant.
    pub hash: u32,
}

/// Where a preface tells of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub(crate) part: LogOffset,
    pub(crate) nth: usize,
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
    /// Carries a part of a [`Preface`](crate::Preface), which the store ignores.
    Preface(Bytes),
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
    /// The preface says where. See [`Effects::complete`].
    InPreface(Place),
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

    /// Each put or deletion, in the order in which it was made. An [abridged](Effects::is_abridged) entry has every put, but only
    /// some of its deletions.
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
        if !self.omitted.is_empty() {
            out.push(OMITTED);
            out.number(self.omitted.len() as u64);
            self.omitted.iter().for_each(|omission| omission.encode(out));
        }
        self.action.encode(out);
        let mut last_key: &[u8] = &[];
        for (record, prev) in &self.changes {
            let last_key = std::mem::replace(&mut last_key, record.key());
            if record.is_deletion() {
                Effects::encode_deletion(record.key(), last_key, prev, out);
            } else {
                record.encode_body(out);
                prev.encode(out);
            }
        }
    }

    pub(crate) fn encode_deletion(key: &[u8], last_key: &[u8], prev: &PrevVersion, out: &mut Vec<u8>) {
        let shared =
            key.iter().zip(last_key).take(*SHARED_KEY_BYTES.end()).take_while(|(a, b)| a == b).count();
        if SHARED_KEY_BYTES.contains(&shared) || key.is_empty() {
            out.extend_from_slice(&SHORT_DELETION);
            out.number(shared as u64);
            out.bytes(&key[shared..]);
        } else {
            out.bytes(key);
            out.number(0);
        }
        prev.encode(out);
    }

    /// All that comes before the changes.
    pub(crate) fn without_changes(&self) -> Effects {
        Effects { action: self.action.clone(), changes: Vec::new(), omitted: Vec::new(), ..*self }
    }

    /// The record of a deletion by this entry.
    pub(crate) fn deletion(&self, key: &[u8]) -> Record {
        Record::new(Header { modified: self.revision, offset: self.offset, ..Header::default() }, key, &[])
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
    pub fn decode_metered(payload: &[u8], taken: impl FnMut(u64)) -> Result<Effects, Malformed> {
        let from = &mut Source(payload);
        let head = Effects::decode_head(from)?;
        let changes = head.decode_changes(from, taken)?;
        if changes.is_empty() && !head.omitted.is_empty() {
            return Err(Malformed);
        }
        Ok(Effects { changes, ..head })
    }

    /// What a part of this entry's preface lists, as deletions by this entry.
    pub(crate) fn decode_list(&self, list: &[u8]) -> Result<Vec<(Record, PrevVersion)>, Malformed> {
        let listed = self.decode_changes(&mut Source(list), |_| ())?;
        let is_sound =
            |(record, prev): &(Record, PrevVersion)| record.is_deletion() && prev.place().is_none();
        if listed.iter().all(is_sound) { Ok(listed) } else { Err(Malformed) }
    }

    fn decode_changes(
        &self,
        from: &mut Source,
        mut taken: impl FnMut(u64),
    ) -> Result<Vec<(Record, PrevVersion)>, Malformed> {
        let (mut changes, mut key, mut bytes) = (Vec::<(Record, _)>::new(), Vec::new(), 0);
        while !from.is_empty() {
            let record = match decode_short_deletion(from)? {
                Some((shared, rest)) => {
                    let last_key = changes.last().map_or(&[][..], |(last, _)| last.key());
                    key.clear();
                    key.extend_from_slice(last_key.get(..shared).ok_or(Malformed)?);
                    key.extend_from_slice(rest);
                    self.deletion(&key)
                }
                None => Record::decode_body(from, self.revision, self.offset)?,
            };
            bytes += record.bytes();
            taken(bytes);
            #[cfg(feature = "next-version")]
            if let Some(rest) = from.0.strip_prefix(&[4]) {
                from.0 = rest;
                let offset = self.offset.checked_sub(from.number()?).ok_or(Malformed)?;
                changes.push((record, PrevVersion::At(offset)));
                continue;
            }
            changes.push((record, PrevVersion::decode(from)?));
        }
        Ok(changes)
    }

    /// A payload's action and revision. It decodes no change.
    pub fn action_of(payload: &[u8]) -> Result<(Action, Revision), Malformed> {
        Effects::decode_head(&mut Source(payload)).map(|head| (head.action, head.revision))
    }

    fn decode_head(from: &mut Source) -> Result<Effects, Malformed> {
        let head = Effects::decode_before_action(from)?;
        Ok(Effects { action: Action::decode(from)?, ..head })
    }

    fn decode_before_action(from: &mut Source) -> Result<Effects, Malformed> {
        let (revision, clock, offset) = (Revision(from.natural()?), from.number()?, from.number()?);
        let (write_tag, mut omitted) = (WriteTag::decode(from)?, Vec::new());
        if let Some(rest) = from.0.strip_prefix(&[OMITTED]) {
            from.0 = rest;
            omitted = (0..from.number()?).map(|_| Omission::decode(from)).collect::<Result<_, _>>()?;
        }
        Ok(Effects { revision, clock, offset, write_tag, action: Action::None, changes: Vec::new(), omitted })
    }

    /// Whether a payload leaves deletions to a preface. It reads only the beginning.
    pub fn omits_deletions(payload: &[u8]) -> bool {
        Effects::decode_before_action(&mut Source(payload)).is_ok_and(|head| !head.omitted.is_empty())
    }

    /// Whether a payload writes out more than `limit` changes. It copies no key or value, and reads no further than that.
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

impl Omission {
    fn encode(&self, out: &mut Vec<u8>) {
        [self.after, self.count, self.rank].into_iter().for_each(|it| out.number(it as u64));
        self.first.encode(out);
        out.extend_from_slice(&self.hash.to_le_bytes());
    }

    fn decode(from: &mut Source) -> Result<Omission, Malformed> {
        let (after, count, rank) = (count(from)?, count(from)?, count(from)?);
        Ok(Omission {
            after,
            count,
            rank,
            first: Place::decode(from)?,
            hash: u32::from_le_bytes(from.array()?),
        })
    }
}

impl Place {
    pub(crate) fn plus(self, more: usize) -> Place {
        Place { nth: self.nth + more, ..self }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.number(self.part);
        out.number(self.nth as u64);
    }

    fn decode(from: &mut Source) -> Result<Place, Malformed> {
        Ok(Place { part: from.number()?, nth: count(from)? })
    }
}

/// No store has 2^32 keys, so sums of these cannot overflow.
fn count(from: &mut Source) -> Result<usize, Malformed> {
    u32::try_from(from.number()?).map(|it| it as usize).or(Err(Malformed))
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
            Action::Preface(list) => {
                numbers(&[12]);
                out.bytes(list);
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
            12 => Action::Preface(Bytes::copy_from_slice(from.bytes()?)),
            7 => Action::Era(from.number()?.try_into().map_err(|_| Malformed)?),
            _ => return Err(Malformed),
        })
    }
}

impl PrevVersion {
    pub(crate) fn place(&self) -> Option<Place> {
        if let PrevVersion::InPreface(place) = self { Some(*place) } else { None }
    }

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
            PrevVersion::InPreface(place) => {
                out.number(5);
                place.encode(out);
            }
        }
    }

    fn skip(from: &mut Source) -> Result<(), Malformed> {
        match from.number()? {
            1 => from.number().map(drop),
            #[cfg(feature = "next-version")]
            4 => from.number().map(drop),
            2 => Record::skip(from),
            5 => Place::decode(from).map(drop),
            _ => Ok(()),
        }
    }

    fn decode(from: &mut Source) -> Result<PrevVersion, Malformed> {
        Ok(match from.number()? {
            0 => PrevVersion::None,
            1 => PrevVersion::At(from.number()?),
            2 => PrevVersion::Inline(Record::decode(from)?),
            3 => PrevVersion::Forgotten,
            5 => PrevVersion::InPreface(Place::decode(from)?),
            _ => return Err(Malformed),
        })
    }
}
