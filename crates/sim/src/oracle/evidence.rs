//! What the disks show now, byte for byte, whatever brought that about.

use super::{Oracle, Written, format, raw_disk};
use crate::nodes::{NodeId, NodeSet};
use crate::setup::BLOCK_BYTES;
use caulk_consensus::{AckBound, Index, Offset, TermIndex};
use caulk_storage::{HEADER_BYTES, Header};
use std::ops::Range;
use std::rc::Rc;

impl Oracle {
    /// The entries that end within `span` and lie on a disk just as they were written, in order.
    pub fn intact(&self, member: NodeId, span: Range<Offset>) -> Vec<Rc<Written>> {
        let extent = raw_disk::extent(self.host(member));
        let entries = self.ledger.ending_in(span.start.max(extent.start)..span.end);
        let entries: Vec<_> = entries.filter(|entry| extent.contains(&entry.start())).collect();
        let start = entries.iter().map(|entry| entry.start()).min().unwrap_or(0);
        let log =
            raw_disk::read_log(self.host(member), start..entries.last().map_or(0, |entry| entry.id.end));
        let is_intact =
            |entry: &&Rc<Written>| log[(entry.start() - start) as usize..].starts_with(&entry.bytes);
        entries.into_iter().filter(is_intact).cloned().collect()
    }

    pub(super) fn intact_entries(&self, member: NodeId) -> Vec<Rc<Written>> {
        self.intact(member, 0..Offset::MAX)
    }

    pub(super) fn holds(&self, member: NodeId, entry: &Written) -> bool {
        raw_disk::read_log(self.host(member), entry.start()..entry.start() + entry.bytes.len() as u64)
            == entry.bytes
    }

    pub fn copies(&self, entry: &Written) -> NodeSet {
        self.setup.everyone().filter(|member| self.holds(member, entry))
    }

    /// Whether `group` has a copy of each committed entry that one of `debtors` still owes.
    pub fn has_every_entry(&self, group: NodeSet, debtors: NodeSet) -> bool {
        let trim = debtors.iter().map(|member| self.nodes[member].trim).min().unwrap_or_default();
        self.ledger
            .committed_after(trim)
            .iter()
            .all(|entry| group.iter().any(|member| self.holds(member, entry)))
    }

    /// The same of every entry, committed or not, that damage has taken from one of `group`.
    pub fn can_mend_itself(&self, group: NodeSet) -> bool {
        let mut ruined = group.iter().flat_map(|member| &self.nodes[member].ruined);
        ruined.all(|entry| group.iter().any(|member| self.holds(member, entry)))
    }

    pub(super) fn has_saved_open_end(&self, member: NodeId) -> bool {
        raw_disk::metadata(self.host(member))
            .saved_bound
            .is_some_and(|head| head.term == AckBound::OPEN_ENDED.term)
    }

    /// Its header is there, and its payload is neither intact nor visibly unfinished.
    pub(super) fn has_ruined_copy(&self, member: NodeId, entry: &Written) -> bool {
        self.has_header(member, entry) && !self.holds(member, entry) && !self.shows_blank(member, entry)
    }

    pub(super) fn has_header(&self, member: NodeId, entry: &Written) -> bool {
        let header = entry.start()..entry.start() + HEADER_BYTES as u64;
        entry.bytes.starts_with(&raw_disk::read_log(self.host(member), header))
    }

    /// Fill or an old header shows in it, or an old header in the rest of its last block.
    pub(super) fn shows_blank(&self, member: NodeId, entry: &Written) -> bool {
        let (host, end) = (self.host(member), entry.id.end);
        let is_fill = |at: Offset| raw_disk::read_log(host, at..at + 8) == self.fill(member, at);
        let span = entry.start()..end.next_multiple_of(BLOCK_BYTES);
        raw_disk::first_blank(host, self.cluster(), span, |at| at < end || !is_fill(at)).is_some()
    }

    /// Whether the next entry of this node's log would go into a recycled segment.
    pub fn ends_in_recycled_segment(&self, member: NodeId) -> bool {
        let spot = self.spot(member, self.nodes[member].end.end);
        spot.is_some_and(|spot| format::recycled_from(&spot.file).is_some())
    }

    /// Whether, past `synced_to`, the last thing before blank space is an intact entry or a visibly unfinished one.
    pub(super) fn shows_its_end(&self, member: NodeId) -> bool {
        let (host, intact) = (self.host(member), self.intact_entries(member));
        let is_lone = || self.possible_voter_sets().iter().any(|it| it.len() == 1 && it.contains(member));
        let start = match raw_disk::synced_to(host) {
            Some(synced_to) => synced_to.end,
            None if self.setup.trusts_disks() || is_lone() => return false,
            None => intact.last().map_or(0, |entry| entry.id.end),
        };
        self.shows_an_end_after(member, &intact, start)
    }

    /// L2041: a lone copy of the metadata may be from before a jump, so the node also reads on after its last intact entry.
    pub(super) fn hides_an_end_past_a_hole(&self, member: NodeId) -> bool {
        let intact = self.intact_entries(member);
        let (Some(synced_to), Some(last)) = (raw_disk::synced_to(self.host(member)), intact.last()) else {
            return false;
        };
        !self.setup.trusts_disks()
            && self.possible_voter_sets().iter().any(|voters| voters.len() > 1)
            && synced_to.end < last.id.end
            && !self.shows_an_end_after(member, &intact, last.id.end)
    }

    /// L2041: if its last intact entry is followed by blank space or a missing segment, and then by a block that shows none: the end of
    /// the last block that may have been written.
    pub(super) fn end_of_bytes_past_a_hole(&self, member: NodeId) -> Option<Offset> {
        let (host, last) = (self.host(member), self.intact_entries(member).pop());
        let from = last.map_or(0, |entry| entry.id.end).next_multiple_of(BLOCK_BYTES);
        let shows_blank = |at: &Offset| {
            raw_disk::first_blank(host, self.cluster(), *at..at + BLOCK_BYTES, |_| true).is_some()
        };
        let blocks = (from..raw_disk::extent(host).end).step_by(BLOCK_BYTES as usize);
        let is_written = |at: &Offset| self.spot(member, *at).is_some() && !shows_blank(at);
        let past = Vec::from_iter(blocks.skip_while(is_written));
        let last = past.iter().rfind(|at| !shows_blank(at)).filter(|_| past.iter().any(is_written));
        last.map(|at| at + BLOCK_BYTES)
    }

    fn shows_an_end_after(&self, member: NodeId, intact: &[Rc<Written>], start: Offset) -> bool {
        let host = self.host(member);
        let log = raw_disk::read_log(host, start..raw_disk::extent(host).end);
        let is_padding = |at| intact.iter().any(|entry| entry.start() <= at && at < entry.id.end);
        // What stands for a missing byte can happen to complete a word.
        let shows = |at: Offset| !is_padding(at) && self.spot(member, at + 7).is_some();
        let Some(fill) = raw_disk::first_blank(host, self.cluster(), start..start + log.len() as u64, shows)
        else {
            return false;
        };
        let ends = intact.iter().map(|entry| entry.id.end).filter(|&end| end <= fill);
        let end = ends.fold(start, Offset::max);
        let is_torn = |entry: &Rc<Written>| {
            entry.start() == end && log[(end - start) as usize..].starts_with(&entry.bytes[..HEADER_BYTES])
        };
        // The ledger does not know an entry whose write was cut short.
        let is_unfinished = || {
            let header = Header::read(self.cluster(), end, &log[(end - start) as usize..]);
            !self.nodes[member].damaged && header.is_some_and(|header| fill < header.id.end)
        };
        fill < end + HEADER_BYTES as u64
            || is_unfinished()
            || fill / BLOCK_BYTES == end / BLOCK_BYTES
            || self.ledger.ending_in(fill..Offset::MAX).any(is_torn)
    }

    /// The highest entry that a node can still tell that it finished writing.
    pub(super) fn witnesses_up_to(&self, member: NodeId) -> TermIndex {
        let known = &self.nodes[member];
        let remembered = Some(known.end.term_index().min(known.proven_end)).filter(|_| !known.unproven);
        remembered
            .max(raw_disk::synced_to(self.host(member)).map(|synced_to| synced_to.term_index()))
            .unwrap_or_default()
    }

    /// The entries up to this one are owed to nobody: their trim is decided, and some node has heard so.
    pub(super) fn owed_after(&self) -> Index {
        self.nodes.0.iter().map(|known| known.trim).max().unwrap_or_default()
    }

    /// The checkpoints whose every piece is intact on one of `nodes`, newest first.
    pub(super) fn whole_checkpoints(&self, nodes: NodeSet) -> impl Iterator<Item = Index> {
        let is_whole = move |(name, bytes): &(&String, &bytes::Bytes)| {
            let mut lacking = format::pieces(bytes, BLOCK_BYTES as usize);
            for member in nodes.iter() {
                raw_disk::visit(self.host(member), |file, copy| {
                    lacking
                        .retain(|piece| file != *name || copy.get(piece.clone()) != bytes.get(piece.clone()));
                });
            }
            lacking.is_empty()
        };
        self.ledger.checkpoints.iter().rev().filter(is_whole).filter_map(|(name, _)| format::checkpoint(name))
    }

    /// Whether the state up to the trim point can be had from a checkpoint, and the log after it.
    pub(super) fn can_rebuild(&self, nodes: NodeSet) -> bool {
        let leads_on = |base: Index| {
            let mut between = self
                .ledger
                .committed_after(base)
                .iter()
                .take_while(|entry| entry.id.index <= self.highest_trim_heard);
            base >= self.owed_after() && between.all(|entry| nodes.iter().any(|node| self.holds(node, entry)))
        };
        self.highest_trim_heard.0 == 0 || leads_on(self.whole_checkpoints(nodes).next().unwrap_or_default())
    }
}
