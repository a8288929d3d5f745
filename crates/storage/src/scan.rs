//! Finds out which entries the segments really hold. Nothing here writes.
//!
//! The metadata lists the entries that were held when it was written, and may be wrong either way. A listed entry may
//! have been damaged since, so [`check`] verifies it. And entries may have been written since, so [`scan`] also
//! searches wherever nothing is listed.

use crate::cluster::WORD;
use crate::cursor::{Cursor, Intact};
use crate::segments::Segments;
use crate::tail::{self, Tail};
use crate::writes::Writes;
use caulk_consensus::{
    AckBound, DatedEntry, EntryId, EntryRange, Holdings, LoggedConfiguration, Metadata, Offset, Term,
    Unchained, UnnamedTail,
};
use std::ops::Range;

/// What checking some entries showed.
#[derive(Debug, Default)]
pub struct Findings {
    /// Entries that were thought to be held, and are not intact.
    pub holes: Vec<EntryRange>,
    pub bad_padding: Vec<BadPadding>,
    /// From the start of the first intact entry that was checked to the end of the last.
    pub intact: Option<Range<Offset>>,
    /// The highest trim point that any entry which was read names.
    pub trim: EntryId,
    /// The highest intact entry that was read.
    pub newest: DatedEntry,
    pub writes: Writes,
}

/// Padding that is not zeros. Its entry is intact, so it can be repaired without a peer.
#[derive(Debug)]
pub struct BadPadding {
    pub entry: EntryRange,
    pub padding: Range<Offset>,
}

impl BadPadding {
    fn of(cursor: &mut Cursor, entry: &Intact) -> Option<BadPadding> {
        let header = &entry.header;
        let padding = header.start + header.padding_from() as u64..header.id.end;
        (!header.has_clean_padding(cursor.entry(header)))
            .then(|| BadPadding { entry: entry.range(), padding })
    }

    /// Whether another entry lies in this padding. That happens when a repair puts its entries where a replaced entry
    /// has only padding, or when a torn append leaves the entries that it replaced showing through its own padding.
    /// Either entry may be the last copy of a commit, so both must be found, and the padding must not be zeroed.
    fn hides_an_entry(&self, cursor: &mut Cursor) -> bool {
        cursor.first_in(self.padding.clone(), Cursor::header).is_some()
    }
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.holes.is_empty() && self.bad_padding.is_empty()
    }

    fn note(&mut self, cursor: &mut Cursor, entry @ Intact { header, .. }: &Intact) {
        self.writes.note(entry);
        if header.id.term_index() > self.newest.id.term_index() {
            self.newest = DatedEntry { id: header.id, time: caulk_consensus::AckStamp::split(header.time).1 };
        }
        self.trim =
            header.trim(cursor.entry(header)).filter(|to| to.end > self.trim.end).unwrap_or(self.trim);
    }
}

const SHORT_RANGE_BLOCKS: u64 = 64;

/// Checks the entries of `range` that touch `span`. A hole is followed to its ends, in or out of the span.
pub fn check(segments: &Segments, range: &EntryRange, span: Range<Offset>, findings: &mut Findings) {
    let span = span.start.max(range.after.end)..span.end.min(range.last.end);
    if span.is_empty() {
        return;
    }
    let mut cursor = Cursor::towards(segments, span.end);
    // A suspect is read again by itself, and should cost one call to the disk.
    if span == range.span() && range.bytes() <= SHORT_RANGE_BLOCKS * segments.block_bytes() {
        cursor.bytes(span.clone());
    }
    let mut after = cursor.previous_in(range, span.start).map_or(range.after, |entry| entry.parent);
    while after.end < span.end {
        let next = cursor
            .intact(after.end, range.last.end)
            .filter(|entry| entry.parent == after && entry.is_in(range));
        let Some(entry) = next.or_else(|| cursor.next_in(range, after.end + 1)) else {
            return findings.holes.push(EntryRange { after, last: range.last });
        };
        findings.holes.extend(EntryRange::between(after, entry.parent));
        findings.bad_padding.extend(BadPadding::of(&mut cursor, &entry));
        findings.note(&mut cursor, &entry);
        let intact = findings.intact.get_or_insert(entry.range().span());
        *intact = intact.start.min(entry.header.start)..intact.end.max(entry.header.id.end);
        after = entry.header.id;
    }
}

/// Once the search beyond the listed entries has given up on one segment, it gives up so many times sooner on the next,
/// unless that shows something, and so on down to one block. A busy log has up to twelve that are yet to be used.
const GLANCES_PER_LOOK: u64 = 16;

/// How much of the log a scan reads.
#[derive(Clone, Copy)]
pub struct Depth {
    /// Of what the metadata lists, the newest so many bytes are checked.
    pub newest_bytes: u64,
    /// Of those, the ones that it calls committed are left for later.
    pub puts_off_commits: bool,
    /// Elsewhere, the rest of a segment is taken to be empty after this much unbroken blank space.
    pub blank_bytes: u64,
}

impl Depth {
    pub const FULL: Depth = Depth { newest_bytes: u64::MAX, puts_off_commits: false, blank_bytes: u64::MAX };
}

/// What the segments hold.
pub struct Scan {
    /// The intact entries, as far as they were checked.
    pub holdings: Holdings,
    /// Intact entries that overlap others, and so cannot be among the holdings.
    pub unchained: Unchained,
    pub findings: Findings,
    /// What lies after `synced_to`.
    pub tail: Tail,
    /// See [`caulk_consensus::Found::unnamed_tail`].
    pub unnamed_tail: Option<UnnamedTail>,
    /// See [`caulk_consensus::Found::dropped_after`].
    pub dropped_after: Option<EntryId>,
    /// The highest corrupt entry that the search met. There may be blank space before it, in which case `tail` does not
    /// count it.
    pub corrupt: AckBound,
    /// No byte from here on was seen to be anything but blank.
    pub written_to: Offset,
    /// Where the search first skipped the rest of a segment, or `Offset::MAX`. No entry before this was overlooked.
    pub searched_to: Offset,
    /// Every entry that is held from here on was read.
    pub checked_from: Offset,
    /// See [`caulk_consensus::Found::unread`].
    pub unread: Option<Range<Offset>>,
    /// Entries that the metadata does not list. They may never have been synced.
    pub unlisted: Vec<EntryRange>,
    /// The configurations in those entries, and in the unchained ones.
    pub configurations: Vec<LoggedConfiguration>,
}

/// Checks part of what `metadata` lists, and searches everywhere else for entries that it does not. `term` is the
/// node's last term, if that is known.
pub fn scan(
    segments: &Segments,
    metadata: Option<&Metadata>,
    term: Option<Term>,
    files: &[(String, u64)],
    depth: Depth,
) -> Scan {
    let short = short_parts(segments, files);
    let holdings = metadata.map(|metadata| metadata.holdings.clone()).unwrap_or_default();
    let listed_to = holdings.last().map_or(0, |range| range.last.end);
    let mut scan = Scan::new(holdings, short.iter().map(|span| span.end).fold(listed_to, Offset::max));
    let owed_from = metadata.map_or(0, |metadata| metadata.trim.end);
    // A jump is saved before any entry follows it. Those then lie behind blank space, at which a quick search gives up.
    let unlisted_from = listed_to.max(owed_from);
    let landed_at = metadata.map_or(0, |it| it.synced_to.end().end).max(unlisted_from);
    for span in [unlisted_from..landed_at, landed_at..segments.end()].into_iter().filter(|it| !it.is_empty())
    {
        scan.search(segments, span, depth);
    }

    // What was written since the metadata counts towards the newest bytes.
    let newest =
        scan.unlisted.last().map_or(listed_to, |range| range.last.end).saturating_sub(depth.newest_bytes);
    let put_off_to = metadata.filter(|_| depth.puts_off_commits).map_or(0, |it| it.commit.end.min(listed_to));
    scan.unread = Some(newest..put_off_to).filter(|unread| !unread.is_empty());
    let newest = newest.max(put_off_to);
    scan.checked_from = newest;
    let missing = gaps(segments.all(), 0..listed_to);
    for span in short.iter().cloned().chain(missing).chain(std::iter::once(newest..listed_to)) {
        let known = scan.findings.holes.len();
        scan.holdings
            .touching(span.clone())
            .for_each(|range| check(segments, range, span.clone(), &mut scan.findings));
        scan.findings.holes[known..].iter().for_each(|hole| scan.holdings.remove(hole));
    }
    // A listed entry with another in its padding is searched for afresh, so that both are found.
    let cursor = &mut Cursor::new(segments);
    let is_built_over = |bad: &mut BadPadding| bad.entry.after.end >= owed_from && bad.hides_an_entry(cursor);
    scan.findings.bad_padding.extract_if(.., is_built_over).for_each(|bad| scan.holdings.remove(&bad.entry));
    for gap in gaps(scan.holdings.ranges().map(EntryRange::span), owed_from..listed_to) {
        scan.search(segments, gap, depth);
    }
    scan.unlisted.iter().for_each(|&range| scan.holdings.insert(range));
    scan.tail = scan.read_tail(segments, metadata, term);
    scan.unnamed_tail = scan.may_have_jumped(metadata, term).then(|| scan.measure_tail(segments)).flatten();
    scan.dropped_after = metadata.and_then(|metadata| scan.find_drop(segments, metadata));
    scan
}

/// Where the last run of written blocks begins, if segments are missing between `start` and that. No entry in it may be intact.
fn last_write_past_a_jump(segments: &Segments, start: Offset) -> Option<Offset> {
    let from = gaps(segments.all(), start..segments.end()).into_iter().last()?.end;
    Some(Cursor::not_blank(segments, from..segments.end(), u64::MAX).last()?.start)
}

/// Every intact entry that begins in `span`, where none is `held`.
pub fn unlisted_in(segments: &Segments, held: &Holdings, span: Range<Offset>) -> Unchained {
    let mut scan = Scan::new(Holdings::default(), 0);
    for gap in gaps(held.ranges().map(EntryRange::span), span) {
        scan.search(segments, gap, Depth::FULL);
    }
    scan.unlisted.into_iter().for_each(|range| scan.unchained.insert(range));
    scan.unchained
}

impl Scan {
    fn new(holdings: Holdings, written_to: Offset) -> Scan {
        Scan {
            holdings,
            unchained: Unchained::default(),
            findings: Findings::default(),
            tail: Tail::default(),
            unnamed_tail: None,
            dropped_after: None,
            corrupt: AckBound::default(),
            written_to,
            searched_to: Offset::MAX,
            checked_from: 0,
            unread: None,
            unlisted: Vec::new(),
            configurations: Vec::new(),
        }
    }

    /// `entry`, and the ends of the holdings that follow it without a gap.
    fn run_from(&self, entry: EntryId) -> impl Iterator<Item = EntryId> {
        std::iter::successors(Some(entry), |&entry| Some(self.holdings.after(entry)?.last))
    }

    /// Blank space at or below a commit shows nothing, for it may be a hole that a jump left.
    fn find_drop(&self, segments: &Segments, metadata: &Metadata) -> Option<EntryId> {
        let last = self.run_from(std::cmp::max_by_key(metadata.commit, metadata.trim, |it| it.end)).last()?;
        let is_hole = metadata.synced_to.contains(last) && last != metadata.synced_to.end();
        (is_hole && tail::is_unfinished(&mut Cursor::new(segments), last.end)).then_some(last)
    }

    /// The log counts too, since the next start will find its configurations in the metadata.
    fn shows_a_lone_voter(&self, metadata: Option<&Metadata>) -> bool {
        let stated =
            metadata.and_then(|it| it.configurations.newest()).into_iter().chain(&self.configurations);
        stated.max_by_key(|logged| logged.at.term_index()).is_some_and(|it| it.configuration.is_lone())
    }

    /// Metadata that may not have the term may not have a jump either, whose hole would pass for the end of the log.
    fn may_have_jumped(&self, metadata: Option<&Metadata>, term: Option<Term>) -> bool {
        term.is_none() && !self.shows_a_lone_voter(metadata)
    }

    /// For such metadata. A jump need not skip a whole segment, and no header need be left after it. But a finished write covers whole blocks.
    fn measure_tail(&self, segments: &Segments) -> Option<UnnamedTail> {
        let (unknown, block) = (AckBound::OPEN_ENDED.term, segments.block_bytes());
        let intact = self.holdings.ranges().chain(self.unchained.ranges());
        let from = intact.map(|range| range.last.end).max().unwrap_or(0).next_multiple_of(block);
        let runs = Cursor::not_blank(segments, from..self.written_to.max(from), u64::MAX);
        let cursor = &mut Cursor::new(segments);
        let is_past_a_hole = runs.into_iter().filter(|run| run.start > from).any(|run| {
            let first = run.step_by(block as usize).find(|&at| !cursor.shows_blank(at..at + block));
            first.is_some_and(|at| {
                tail::read(cursor, at, unknown, AckBound::default()).acked_at_most.term == unknown
            })
        });
        // A segment that is missing may have held anything.
        let missing_to = gaps(segments.all(), 0..segments.end()).last().map_or(0, |gap| gap.end);
        let end = self.tail.acked_at_most.end.max(self.written_to).max(missing_to);
        (is_past_a_hole || self.tail.acked_at_most.term == unknown)
            .then_some(UnnamedTail { end, is_past_a_hole })
    }

    fn read_tail(&self, segments: &Segments, metadata: Option<&Metadata>, term: Option<Term>) -> Tail {
        let may_have_jumped = self.may_have_jumped(metadata, term);
        let mut lasts =
            Vec::from_iter(self.holdings.ranges().chain(self.unchained.ranges()).map(|range| range.last));
        lasts.sort_by_key(|last| last.end);
        let known: Vec<EntryId> = match metadata {
            // The saved bound is infinite already. Reading on could not raise it, and might mean reading a whole
            // refilled log.
            Some(Metadata { acked_at_most: Some(AckBound::OPEN_ENDED), .. }) => {
                return Tail { acked_at_most: AckBound::OPEN_ENDED, ..Tail::default() };
            }
            // The search has already verified the entries that follow `synced_to` without a gap, so the tail begins
            // after them.
            Some(metadata) if !metadata.is_stand_in() => self.run_from(metadata.synced_to.end()).collect(),
            // With none of the metadata that was written with the log, any entry may have been acknowledged.
            _ => lasts.clone(),
        };
        let refilling = metadata.map_or(AckBound::default(), |metadata| metadata.refilling);
        // A disk that drops syncs can keep a term's entries, and yet forget the term.
        let term = term.unwrap_or(AckBound::OPEN_ENDED.term);
        let (start, term) = known.last().map_or((0, term), |last| (last.end, term.max(last.leader_id.term)));
        let read = |start| tail::read(&mut Cursor::new(segments), start, term, refilling);
        let mut tail = read(start);
        tail.acked_at_most = known.into_iter().map(AckBound::of).fold(tail.acked_at_most, AckBound::max);
        if may_have_jumped {
            // A hole may as well be a lost segment or a dropped write, so what lies beyond it can only add to the doubt.
            lasts.retain(|last| last.end > start);
            let last_intact = lasts.last().map(|last| last.end);
            let last_write = last_write_past_a_jump(segments, last_intact.unwrap_or(start));
            for far in last_intact.into_iter().chain(last_write).map(read) {
                tail.acked_at_most = tail.acked_at_most.max(far.acked_at_most);
                tail.is_torn |= far.is_torn;
            }
            // A later start does not read a tail that has no bound, and must conclude the same.
            tail.is_torn &= tail.acked_at_most != AckBound::OPEN_ENDED;
            tail.acked_at_most = lasts.into_iter().map(AckBound::of).fold(tail.acked_at_most, AckBound::max);
        }
        tail
    }

    /// See [`caulk_consensus::Found::ruined_next`].
    pub fn ruined_next(&self, segments: &Segments) -> Option<EntryRange> {
        let cursor = &mut Cursor::new(segments);
        let ends = self.holdings.ranges().map(|range| range.last);
        let named = ends.filter(|&end| self.holdings.after(end).is_none()).filter_map(|after| {
            let header = cursor.header(after.end).filter(|header| header.parent_hash == after.hash)?;
            Some(EntryRange { after, last: header.id }).filter(EntryRange::is_well_formed)
        });
        named.max_by_key(|range| range.last.term_index())
    }

    /// Collects every intact entry that begins in `span`, of whatever history.
    fn search(&mut self, segments: &Segments, span: Range<Offset>, depth: Depth) {
        let (cursor, block, mut at) = (&mut Cursor::new(segments), segments.block_bytes(), span.start);
        let mut blank_bytes = depth.blank_bytes;
        for segment in segments.within(span.clone()) {
            at = at.max(segment.start);
            let mut blank_from = at;
            while at < segment.end.min(span.end) && at - blank_from < blank_bytes {
                // The last block that is looked at may end in a header.
                cursor.horizon = blank_from.saturating_add(blank_bytes).saturating_add(2 * block);
                if at.is_multiple_of(block) && cursor.is_blank(at..at + block) {
                    at += block;
                    continue;
                }
                if cursor.shows_blank(at..at + WORD as u64) {
                    at += WORD as u64;
                    continue;
                }
                let rest_of_block =
                    at..(at + 1).next_multiple_of(block).min(span.end.next_multiple_of(WORD as u64));
                at = match cursor.intact(at, segments.end()) {
                    Some(entry) => self.collect(cursor, &entry),
                    None if at.is_multiple_of(block) && cursor.is_void(rest_of_block.clone()) => {
                        rest_of_block.end
                    }
                    None => {
                        let corrupt = cursor.header(at).filter(|header| tail::is_corrupt(cursor, header));
                        self.corrupt =
                            corrupt.map_or(self.corrupt, |header| self.corrupt.max(AckBound::of(header.id)));
                        at + WORD as u64
                    }
                };
                (blank_from, blank_bytes) = (at, depth.blank_bytes);
                self.written_to = self.written_to.max(at);
            }
            if at < segment.end.min(span.end) {
                self.searched_to = self.searched_to.min(at);
                blank_bytes =
                    blank_bytes.div_ceil(if span.end == segments.end() { GLANCES_PER_LOOK } else { 1 });
            }
        }
    }

    /// Returns where the next entry could begin.
    fn collect(&mut self, cursor: &mut Cursor, entry: &Intact) -> Offset {
        let id = entry.header.id;
        self.written_to = self.written_to.max(id.end);
        self.findings.note(cursor, entry);
        self.configurations.extend(entry.header.configuration(cursor.entry(&entry.header)));
        match BadPadding::of(cursor, entry) {
            Some(bad) if bad.hides_an_entry(cursor) => {
                self.unchained.insert(bad.entry);
                return bad.padding.start.next_multiple_of(WORD as u64);
            }
            bad => self.findings.bad_padding.extend(bad),
        }
        match self.unlisted.last_mut() {
            Some(range) if range.last == entry.parent && range.leader_id() == id.leader_id => range.last = id,
            _ => self.unlisted.push(entry.range()),
        }
        id.end
    }
}

/// The parts of `within` that none of `covered`, which are in order, has.
fn gaps(covered: impl Iterator<Item = Range<Offset>>, within: Range<Offset>) -> Vec<Range<Offset>> {
    let (mut gaps, mut at) = (Vec::new(), within.start);
    for span in covered.chain(std::iter::once(within.end..within.end)) {
        gaps.push(at..span.start.min(within.end));
        at = at.max(span.end);
    }
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

/// The parts of segments that their files do not reach.
pub fn short_parts(segments: &Segments, files: &[(String, u64)]) -> Vec<Range<Offset>> {
    let short = |segment: Range<Offset>| {
        let length = file_length(files, &segments.name(&segment))?;
        Some(segment.start.saturating_add(length)..segment.end).filter(|rest| !rest.is_empty())
    };
    segments.all().filter_map(short).collect()
}

/// `files` are sorted by name.
pub fn file_length(files: &[(String, u64)], name: &str) -> Option<u64> {
    files.binary_search_by(|(other, _)| other.as_str().cmp(name)).ok().map(|found| files[found].1)
}
