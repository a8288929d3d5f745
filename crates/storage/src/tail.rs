//! Tells a torn write from a corrupt one, at the end of the log.
//!
//! After a power loss, a bad last entry may be unfinished, and safe to drop. Or it may have been synced, acknowledged
//! and then damaged, and dropping it could lose a commit. Up to `synced_to` there is no doubt: the metadata says that
//! those entries were finished. This module reads what lies beyond.
//!
//! Every block of a segment is made recognisably blank before it is used (see `blank`). A batch covers whole blocks,
//! and is acknowledged only after its sync. So wherever blank space shows through, that batch was never finished, and
//! nothing from there on was acknowledged. Anything else that fails its checks *may* have been. Only the cluster can say, so it is
//! counted in the node's `acked_at_most`. `docs/internals/format.md` has the same cases as a table.

use crate::cluster::WORD;
use crate::cursor::Cursor;
use crate::entry::{HEADER_BYTES, Header};
use caulk_consensus::{AckBound, Offset, Term};

/// What lies where the next entry should begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Case {
    /// A: header and payload check.
    Intact,
    /// B: the header checks, the payload does not, and nothing of it is blank.
    Corrupt,
    /// C: the header checks, the payload does not, and some of it is blank.
    TornPayload,
    /// D: no header, and blank space in the same block, or where the header would be. A log's usual end.
    Unwritten,
    /// E: no header and no blank space here, but one or the other further on.
    Garbled,
    /// F: neither, as far as the files go.
    Endless,
}

enum Verdict {
    /// It may have been acknowledged. Look at what follows.
    Count,
    /// The log ends before it.
    Stop,
    /// Nobody can tell where the log ended.
    OpenEnded,
}

impl Case {
    fn verdict(self) -> Verdict {
        match self {
            Case::Intact | Case::Corrupt | Case::Garbled => Verdict::Count,
            Case::TornPayload | Case::Unwritten => Verdict::Stop,
            Case::Endless => Verdict::OpenEnded,
        }
    }
}

/// What was found beyond `synced_to`.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tail {
    /// The end of all that may have been acknowledged there.
    pub acked_at_most: AckBound,
    /// The cases that were met, in order. Consecutive repeats are left out.
    pub cases: Vec<Case>,
    /// See [`caulk_consensus::Found::is_torn`].
    pub is_torn: bool,
}

/// Reads on from `start`, where an entry ended.
///
/// An entry whose header is gone is taken to be of `term` at most. But if it lies within the target that the node was
/// `refilling` when it stopped, it is only a gap in that target, and of its term.
pub fn read(cursor: &mut Cursor, mut start: Offset, term: Term, refilling: AckBound) -> Tail {
    let mut tail = Tail::default();
    let mut named = AckBound::default();
    loop {
        let (case, extent) = match cursor.header(start) {
            Some(header) => (classify_entry(cursor, &header), AckBound::of(header.id)),
            None => {
                let (case, end) = classify_gap(cursor, start);
                let term = if end <= refilling.end { refilling.term } else { term.max(named.term) };
                (case, AckBound { term, end })
            }
        };
        if tail.cases.last() != Some(&case) {
            tail.cases.push(case);
        }
        match case.verdict() {
            // Terms never fall along a log, so a later header says more than the bound before it did.
            Verdict::Count if case == Case::Garbled => tail.acked_at_most = named.max(extent),
            Verdict::Count => {
                named = named.max(extent);
                tail.acked_at_most = named;
            }
            Verdict::Stop => {
                return Tail { is_torn: case == Case::TornPayload || !is_untouched(cursor, start), ..tail };
            }
            Verdict::OpenEnded => return Tail { acked_at_most: AckBound::OPEN_ENDED, ..tail },
        }
        assert!(extent.end > start, "the tail would be read for ever");
        start = extent.end;
    }
}

/// Whether a write ended at `start`, and nothing of a next one has landed there.
fn is_untouched(cursor: &mut Cursor, start: Offset) -> bool {
    let block = cursor.segments.block_bytes();
    start.is_multiple_of(block) && cursor.is_blank(start..start + block)
}

/// Whether what begins at `start` is case C or D.
pub fn is_unfinished(cursor: &mut Cursor, start: Offset) -> bool {
    let case = match cursor.header(start) {
        Some(header) => classify_entry(cursor, &header),
        None => classify_gap(cursor, start).0,
    };
    matches!(case.verdict(), Verdict::Stop)
}

/// Whether the entry with this header is case B.
pub fn is_corrupt(cursor: &mut Cursor, header: &Header) -> bool {
    classify_entry(cursor, header) == Case::Corrupt
}

fn classify_entry(cursor: &mut Cursor, header: &Header) -> Case {
    // A tear inside an entry's last word leaves no whole word of fill in it, but does in the next. Old headers are
    // further apart: one that shows that the entry's last block never landed may lie anywhere in that block.
    let end = header.id.end.min(cursor.segments.end());
    let end = (end + WORD as u64).min(end.next_multiple_of(cursor.segments.block_bytes()));
    if cursor.intact(header.start, cursor.segments.end()).is_some() {
        Case::Intact
    } else if cursor.shows_blank(header.start..end) || cursor.has_old_header_in_rest_of_block(end) {
        Case::TornPayload
    } else {
        Case::Corrupt
    }
}

/// Also returns where the gap ends.
fn classify_gap(cursor: &mut Cursor, start: Offset) -> (Case, Offset) {
    let block = cursor.segments.block_bytes();
    let end = cursor.first_in(start..cursor.segments.end(), |cursor, at| {
        if cursor.shows_blank(at..at + WORD as u64) {
            // This block was not finished, but whole blocks before it may have been.
            let unfinished_from = at / block * block;
            let here = unfinished_from <= start || at < start + HEADER_BYTES as u64;
            return Some(if here { (Case::Unwritten, start) } else { (Case::Garbled, unfinished_from) });
        }
        cursor.header(at).map(|_| (Case::Garbled, at))
    });
    end.unwrap_or((Case::Endless, Offset::MAX))
}
