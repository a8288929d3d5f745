//! What a fault destroyed, and whether that is a reason to refuse, or an excuse for going on without it.

use super::ledger::Fate;
use super::{Oracle, Written, format, platter};
use crate::sim::faults::Injury;
use crate::sim::outcome::{Excuse, Stop};
use crate::sim::setup::BLOCK_BYTES;
use caulk_consensus::{Index, Member, Members, Offset};
use caulk_storage::HEADER_BYTES;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

pub enum Cause {
    /// `since` is the earliest time, by the world's clock, of anything that it may have undone.
    PowerLoss {
        lied: bool,
        torn: bool,
        garbled: bool,
        since: Duration,
    },
    Injury(Injury),
}

/// What a fault did to one disk.
pub struct Effect {
    cause: Cause,
    lost: Vec<Rc<Written>>,
    /// It took the last copy of something that matters.
    pub is_fatal: bool,
}

impl Oracle {
    /// The entries that end within `span` and lie on a disk just as they were written, in order.
    fn intact(&self, member: Member, span: Range<Offset>) -> Vec<Rc<Written>> {
        let extent = platter::extent(self.host(member));
        let entries = self.ledger.ending_in(span.start.max(extent.start)..span.end);
        let entries: Vec<_> = entries.filter(|entry| extent.contains(&entry.start())).collect();
        let start = entries.iter().map(|entry| entry.start()).min().unwrap_or(0);
        let log =
            platter::read_log(self.host(member), start..entries.last().map_or(0, |entry| entry.identity.end));
        let is_intact =
            |entry: &&Rc<Written>| log[(entry.start() - start) as usize..].starts_with(&entry.bytes);
        entries.into_iter().filter(is_intact).cloned().collect()
    }

    pub(super) fn holds(&self, member: Member, entry: &Written) -> bool {
        platter::read_log(self.host(member), entry.start()..entry.start() + entry.bytes.len() as u64)
            == entry.bytes
    }

    pub(super) fn copies(&self, entry: &Written) -> Members {
        self.setup.everyone().filter(|member| self.holds(member, entry))
    }

    /// What a disk holds, for [`Oracle::weigh`] to compare with after a fault.
    pub fn survey(&self, member: Member) -> Vec<Rc<Written>> {
        self.intact(member, 0..Offset::MAX)
    }

    pub fn weigh(&self, member: Member, before: &[Rc<Written>], cause: Cause) -> Effect {
        let after = self.survey(member);
        let key = |entry: &Rc<Written>| (entry.identity.end, entry.identity.hash);
        let lost: Vec<_> = before
            .iter()
            .filter(|entry| after.binary_search_by_key(&key(entry), key).is_err())
            .cloned()
            .collect();
        let is_injury = matches!(cause, Cause::Injury(_));
        let matters = |entry: &Written| match self.ledger.is_committed(entry.identity) {
            true => entry.identity.index > self.owed_after(),
            false => is_injury && entry.identity.rank() > self.ledger.top().rank(),
        };
        let wiped = self.setup.everyone().filter(|other| self.nodes[other].wiped).with(member);
        let is_fatal = lost.iter().any(|entry| matters(entry) && self.copies(entry).is_empty())
            || matches!(cause, Cause::Injury(Injury::Wipe)) && wiped.len() >= self.setup.majority()
            || !self.can_rebuild();
        Effect { cause, lost, is_fatal }
    }

    pub fn handle_fault(&mut self, member: Member, Effect { cause, lost, .. }: Effect) {
        let is_silent =
            matches!(cause, Cause::PowerLoss { lied: true, .. } | Cause::Injury(Injury::OlderCopy));
        let is_damage = matches!(cause, Cause::Injury(_)) && !is_silent;
        for entry in lost {
            let fate = entry.fate.get();
            // A tear can leave less than a word of the fill, and then looks just like damage.
            let is_ambiguous =
                matches!(cause, Cause::PowerLoss { torn: true, .. }) && !self.shows_fill(member, &entry);
            let (dropped, destroyed) =
                (fate.dropped || is_silent, fate.destroyed || is_damage || is_ambiguous);
            let extinct = fate.extinct || (dropped || destroyed) && self.copies(&entry).is_empty();
            entry.fate.set(Fate { dropped, destroyed, extinct });
        }
        // A ruined copy is evidence too, and can be lost without a sign.
        for entry in self.ledger.committed_after(self.owed_after()).iter().filter(|_| is_silent) {
            if entry.fate.get().destroyed && !self.holds(member, entry) {
                entry.fate.set(Fate { dropped: true, ..entry.fate.get() });
            }
        }
        self.checkpoints_injured |= match &cause {
            Cause::Injury(Injury::At(_, spot) | Injury::Unreadable(spot)) => {
                format::checkpoint(&spot.file).is_some()
            }
            Cause::Injury(injury) => matches!(injury, Injury::Wipe | Injury::OlderCopy),
            Cause::PowerLoss { lied, .. } => *lied && self.setup.config.strict_recovery,
        };
        let known = &mut self.nodes[member];
        known.end_hidden |= match cause {
            Cause::PowerLoss { lied, since, .. } => lied && known.end_hidden_at >= Some(since),
            Cause::Injury(_) => is_silent && known.end_hidden_at.is_some(),
        };
        if is_silent || is_damage {
            known.confessed.clear();
        }
        // An older copy cannot be told from a disk that has run elsewhere, of which the memo knows nothing.
        known.memo_lost |= matches!(cause, Cause::Injury(Injury::OlderCopy));
        known.wiped |= matches!(cause, Cause::Injury(Injury::Wipe));
        known.unproven |= matches!(cause, Cause::Injury(Injury::Wipe | Injury::OlderCopy));
        known.injured |= !matches!(cause, Cause::PowerLoss { lied: false, garbled: false, .. });
        known.injured_while_running |= matches!(cause, Cause::Injury(_));
        self.look_for_metadata(member);
        self.reconsider(member);
    }

    pub fn handle_memo_lost(&mut self, member: Member) {
        (self.nodes[member].memo_lost, self.nodes[member].unproven) = (true, true);
        self.reconsider(member);
    }

    /// Looks at what the evidence now is, after some of it was lost.
    fn reconsider(&mut self, member: Member) {
        let known = &self.nodes[member];
        self.nodes[member].end_hidden = known.end_hidden || known.injured && !self.shows_its_end(member);
        let owed = self.ledger.committed_after(self.ledger.trim.index);
        let gone =
            owed.iter().rev().filter(|entry| entry.fate.get().dropped && self.copies(entry).is_empty());
        let traceless = gone.take_while(|entry| !self.has_witness(entry)).last();
        if let Some(entry) = traceless {
            let excuse =
                if entry.fate.get().destroyed { Excuse::DroppedAndDestroyed } else { Excuse::QuorumDropped };
            let from = self.ledger.first_resting_on(entry.identity.index);
            self.forgiven = self.forgiven.filter(|&(earlier, _)| earlier <= from).or(Some((from, excuse)));
        }
    }

    fn shows_fill(&self, member: Member, entry: &Written) -> bool {
        let bytes = platter::read_log(self.host(member), entry.start()..entry.identity.end);
        format::fill_words(self.cluster(), entry.start(), &bytes).next().is_some()
    }

    /// Whether, past the mark, the last thing before the fill is an intact entry or a visibly unfinished one.
    fn shows_its_end(&self, member: Member) -> bool {
        let (host, intact) = (self.host(member), self.survey(member));
        let start = match platter::mark(host) {
            Some(mark) => mark.end,
            None if self.setup.trusts_disks() && self.setup.size() > 1 => return false,
            None => intact.last().map_or(0, |entry| entry.identity.end),
        };
        let log = platter::read_log(host, start..platter::extent(host).end);
        let is_padding = |at| intact.iter().any(|entry| entry.start() <= at && at < entry.identity.end);
        let Some(fill) = format::fill_words(self.cluster(), start, &log).find(|&at| !is_padding(at)) else {
            return false;
        };
        let ends = intact.iter().map(|entry| entry.identity.end).filter(|&end| end <= fill);
        let end = ends.fold(start, Offset::max);
        let is_torn = |entry: &Rc<Written>| {
            entry.start() == end && log[(end - start) as usize..].starts_with(&entry.bytes[..HEADER_BYTES])
        };
        fill < end + HEADER_BYTES as u64
            || fill / BLOCK_BYTES == end / BLOCK_BYTES
            || self.ledger.ending_in(fill..Offset::MAX).any(is_torn)
    }

    /// Whether some node can still tell that it finished writing `entry`, or something higher.
    fn has_witness(&self, entry: &Written) -> bool {
        self.setup.everyone().iter().any(|member| {
            let known = &self.nodes[member];
            let remembered = Some(known.end.rank()).filter(|_| !known.unproven);
            remembered.max(platter::mark(self.host(member)).map(|mark| mark.rank()))
                >= Some(entry.identity.rank())
        })
    }

    /// The entries up to this one are owed to nobody: their trim is decided, and some node has heard so.
    fn owed_after(&self) -> Index {
        self.nodes.0.iter().map(|known| known.trim).max().unwrap_or_default()
    }

    /// Whether the state up to the trim point can be had, from the log or from pieces of one checkpoint.
    fn can_rebuild(&self) -> bool {
        let trim = self.highest_trim_heard;
        let is_whole = |(name, bytes): (&String, &bytes::Bytes)| {
            let mut lacking = format::pieces(bytes, BLOCK_BYTES as usize);
            for member in self.setup.everyone().iter() {
                platter::visit(self.host(member), |file, copy| {
                    lacking
                        .retain(|piece| file != name || copy.get(piece.clone()) != bytes.get(piece.clone()));
                });
            }
            lacking.is_empty()
        };
        let usable =
            self.ledger.checkpoints.iter().rev().filter(|(name, _)| format::checkpoint(name) >= Some(trim));
        trim.0 == 0 || usable.into_iter().any(is_whole)
    }

    /// Why the cluster may refuse even with every member there. `None` if it must recover.
    pub fn why_refuse(&self) -> Option<Stop> {
        let mut held: Vec<_> = self
            .setup
            .everyone()
            .iter()
            .flat_map(|member| self.survey(member))
            .map(|entry| entry.identity.hash)
            .collect();
        held.sort();
        let is_gone = |entry: &Rc<Written>| held.binary_search(&entry.identity.hash).is_err();
        for gone in self.ledger.committed_after(self.owed_after()).iter().filter(|entry| is_gone(entry)) {
            if gone.fate.get().extinct {
                return Some(Stop::CorrectRefusal("an acknowledged entry has no intact copy"));
            } else if gone.identity.index > self.highest_trim_heard {
                return Some(Stop::Violation(format!(
                    "{:?} is gone, and no fault is to blame",
                    gone.identity
                )));
            }
        }
        if !self.can_rebuild() {
            return Some(match self.checkpoints_injured {
                true => Stop::CorrectRefusal("the log is trimmed, and no checkpoint can be pieced together"),
                false => Stop::Violation(
                    "the log is trimmed with no checkpoint left, and no fault is to blame".into(),
                ),
            });
        }
        let top = self.ledger.top();
        let mut beyond =
            self.ledger.ending_in(0..Offset::MAX).filter(|entry| entry.identity.rank() > top.rank());
        let was_finished_and_is_gone =
            |entry: &Rc<Written>| (entry.fate.get().dropped || entry.fate.get().destroyed) && is_gone(entry);
        if beyond.any(|entry| self.ledger.branch(entry.identity).any(was_finished_and_is_gone)) {
            return Some(Stop::Excused(Excuse::FinishedEntryGone));
        }
        let unsure = self.setup.everyone().filter(|m| self.nodes[m].memo_lost && self.nodes[m].end_hidden);
        (unsure.len() >= self.setup.majority()).then_some(Stop::Excused(Excuse::TailsUnknown))
    }
}
