//! What repair should fetch next, and what it concludes when nobody has it.
//!
//! A node needs a *base* from which to rebuild its state, which is a checkpoint or the empty state, and the log from
//! there on. If no peer can complete one base, it tries another.

use super::Repair;
use super::checkpoints::MAX_UNFINISHED;
use super::fetcher::MAX_REFUSALS;
use crate::context::Context;
use crate::message::Pin;
use crate::{ChunkSet, Config, EntryId, EntryRange, FetchRequest, LeaderId, Log, MAX_VOTERS, Offset, Stage};
use std::ops::Range;

/// Fetching this much that is not needed takes less time than another round trip and three more syncs.
const MAX_GAP_BYTES: u64 = 32 << 10;
/// The same, once holes are found faster than they are filled. The syncs are then what a repair waits for.
const MAX_GAP_AMONG_MANY_BYTES: u64 = 512 << 10;
const MANY_HOLES: usize = 6;
/// For so many election timeouts, a node that is far behind waits for the checkpoint that its leader writes for it.
const TIMEOUTS_FOR_A_CHECKPOINT: u32 = 2;
/// How many requests of each kind are considered at a time.
const LOOKAHEAD: usize = 16;
// Otherwise a peer's first refusal is forgotten before its last, and the requests after those are never made.
const _: () = assert!((MAX_UNFINISHED + 4) * LOOKAHEAD + MAX_VOTERS < MAX_REFUSALS);

impl Repair {
    /// What to fetch next: first the state, then the log, unless trimming may gain on it. Last comes what was skipped
    /// before the newest base, since no vote waits for that.
    pub(super) fn requests(&self, Context { config, evidence, log, now, .. }: &Context) -> Vec<FetchRequest> {
        // An offer may let it make room.
        if self.no_room_until.is_some_and(|until| *now < until) {
            return vec![FetchRequest::AnyCheckpoint];
        }
        let seeks_one = self.lacks_a_base(log) || self.spared_by(log.end(), log) > config.far_bytes;
        let mut requests = Vec::from_iter(seeks_one.then_some(FetchRequest::AnyCheckpoint));
        let units = self.fetcher.window(config.io_unit_bytes);
        if self.puts_off_commits {
            let holes = log.yet_to_come(log.lacking_after(log.commit()));
            return entry_requests(
                holes.map(wanted),
                units * config.io_unit_bytes,
                Some(MAX_GAP_BYTES.min(config.io_unit_bytes)).filter(|_| self.fetcher.may_span_gaps()),
            );
        }
        // Log that comes now would still be on its way to the disk, in slices, when that checkpoint is offered.
        let expects_newer = *now < self.began_at + config.election_timeout * TIMEOUTS_FOR_A_CHECKPOINT
            && self.awaited.is_none()
            && evidence.is_proven()
            && self.is_transfer(self.likeliest_base(log).unwrap_or_default())
            && self.is_vote_awaited(log)
            && self.spared_by(log.end(), log) > config.far_bytes;
        if expects_newer {
            return Vec::new();
        }
        if self.awaited.is_some() {
            let holes = log.yet_to_come(log.inexcusable());
            requests.extend(entry_requests(holes.map(wanted), units * config.io_unit_bytes, None));
        }
        let in_chain = log.checkpoints().iter().rev().filter(|held| log.chain().contains(held.at));
        let mut unfinished = Vec::from_iter(in_chain.filter_map(|held| Some((held.at, held.lacking()?))));
        let base = self.likeliest_base(log).unwrap_or_default();
        // An election waits for that one, and what it makes needless would take as much of the budget.
        let is_intent =
            self.is_vote_awaited(log) && matches!(log.stage(base), Some(Stage::Lacking(_) | Stage::Written));
        unfinished.retain(|(at, _)| !is_intent || log.skipped().bytes_in(at.end..base.end) == 0);
        // The disk has never had such an older one, and would only write the state twice.
        unfinished.retain(|&(at, _)| base.end <= at.end || !self.is_transfer(at));
        unfinished.sort_by_key(|(at, _)| self.hopeless.contains(at));
        for (at, lacking) in unfinished.into_iter().take(MAX_UNFINISHED) {
            requests.extend(chunk_requests(at, lacking, units * u64::from(config.io_unit_chunks)));
        }
        // A learner's history goes on from what it has skipped, so one hole may have a part of each kind.
        let parts = || {
            log.yet_to_come(log.lacking_after(self.wants_after(log))).map(|hole| {
                let (leader_id, Range { start, end }) = wanted(hole);
                let split = log.skipped().reach_from(start).min(base.end).clamp(start, end);
                [start..split, split..end]
                    .map(|span| Some((leader_id, span)).filter(|(_, span)| !span.is_empty()))
            })
        };
        let has_skipped = !is_intent && log.skipped().bytes_in(0..base.end) > 0;
        let mut skipped =
            Vec::from_iter(parts().take_while(|_| has_skipped).filter_map(|[skipped, _]| skipped));
        let doubted = Vec::from_iter(
            self.doubts
                .sought()
                .filter_map(|at| {
                    let (leader_id, span) = skipped.iter().find(|(_, span)| span.contains(&at))?;
                    Some((*leader_id, split(at..span.end, config.io_unit_bytes).next()?))
                })
                .take(MAX_VOTERS),
        );
        let size = units * config.io_unit_bytes;
        // The newest first, since trimming takes the oldest away meanwhile.
        if skipped.iter().map(|(_, span)| span.end - span.start).sum::<u64>() > size * LOOKAHEAD as u64 {
            skipped = newest_first(&skipped, size);
        }
        // Only the first few of these are looked at, however many there are.
        let (rest, is_below_trim) =
            (|| parts().filter_map(|[_, rest]| rest), |(_, span): &Wanted| span.end <= log.trim().end);
        let kinds: [&mut dyn Iterator<Item = Wanted>; 4] = [
            &mut rest().take_while(is_below_trim),
            &mut rest().skip_while(is_below_trim),
            &mut doubted.into_iter(),
            &mut skipped.into_iter(),
        ];
        for holes in kinds {
            let first = Vec::from_iter(holes.take(MANY_HOLES));
            let are_many = first.len() == MANY_HOLES;
            let holes = first.into_iter().chain(holes);
            let max_gap = match (self.fetcher.may_span_gaps(), are_many) {
                (false, _) => 0,
                (true, false) => MAX_GAP_BYTES.min(config.io_unit_bytes),
                (true, true) => MAX_GAP_AMONG_MANY_BYTES,
            };
            requests.extend(entry_requests(holes, size, (units > 1 || are_many).then_some(max_gap)));
        }
        // A pin keeps a checkpoint for as long as it is wanted, but only so much of the log that leads on from it. And if that is
        // long, the leader may be writing a newer one. The log is then needed later, and the chunks never.
        let may_be_replaced =
            log.rebuild_from().is_none() || self.spared_by(log.end(), log) > config.far_bytes;
        if self.fetcher.is_hurried() || may_be_replaced && self.awaited.is_none() {
            let base = bases(log).last().unwrap_or_default();
            requests.sort_by_key(|request| match request {
                FetchRequest::AnyCheckpoint => 0,
                FetchRequest::Entries { span, .. } if span.end > base.end => 1,
                FetchRequest::Chunks { .. } => 2,
                FetchRequest::Entries { .. } => 3,
            });
        }
        requests
    }

    /// All that is lacking after this entry is wanted: the holes, and what lies between the likeliest base and the trim point.
    pub(super) fn wants_after(&self, log: &Log) -> EntryId {
        let base = self.likeliest_base(log).or(bases(log).next());
        base.filter(|base| log.rebuild_from().is_none() && base.end < log.trim().end)
            .unwrap_or(log.owed_after())
    }

    /// Whether a vote waits for this repair: there is no leader, this is a new directory, or no base stands for all that it has skipped.
    pub(super) fn is_vote_awaited(&self, log: &Log) -> bool {
        self.awaited.is_some() || log.awaits_state() || log.skips_after_base()
    }

    pub(super) fn likeliest_base(&self, log: &Log) -> Option<EntryId> {
        bases(log).filter(|base| !self.hopeless.contains(base)).last()
    }

    /// R9: how much less of the log this node would have to fetch before it votes, if it took on a checkpoint `at` this
    /// entry. It takes on one at a time, or it might chase them for ever. But with no leader the log does not grow,
    /// and a new directory skips only once.
    pub(super) fn spared_by(&self, at: EntryId, log: &Log) -> u64 {
        let mut unfinished = log.checkpoints().iter().filter(|held| !held.is_whole());
        let count = unfinished.clone().count();
        let may_take = if self.is_vote_awaited(log) {
            // With no base, the oldest makes way.
            count < MAX_UNFINISHED + usize::from(log.rebuild_from().is_none())
        } else {
            count < MAX_UNFINISHED
                && unfinished.all(|held| self.hopeless.contains(&held.at) || !log.chain().contains(held.at))
        };
        let base = self.likeliest_base(log).filter(|_| may_take);
        base.map_or(0, |base| log.skipped().bytes_in(base.end..at.end))
    }

    /// No base is whole, and none can be completed.
    pub fn lacks_a_base(&self, log: &Log) -> bool {
        log.rebuild_from().is_none() && bases(log).all(|base| self.hopeless.contains(&base))
    }

    pub(super) fn has_a_base_besides(&self, at: EntryId, log: &Log) -> bool {
        log.rebuild_from().is_some() || bases(log).any(|base| base != at && !self.hopeless.contains(&base))
    }

    /// Nobody has `request`. If only some bases need it, gives those up and returns true.
    pub(super) fn try_another_base(&mut self, request: &FetchRequest, cx: &Context) -> bool {
        let log = &cx.log;
        let hopeless: Vec<EntryId> = match request {
            FetchRequest::Entries { span, .. } if span.start < log.trim().end => {
                bases(log).filter(|base| base.end <= span.start).collect()
            }
            FetchRequest::Chunks { at, .. } if self.is_coming_in(*at, cx) => return true,
            FetchRequest::Chunks { at, .. } => vec![*at],
            FetchRequest::Entries { .. } | FetchRequest::AnyCheckpoint => return false,
        };
        self.hopeless.retain(|base| !hopeless.contains(base) && log.chain().contains(*base));
        self.hopeless.extend(hopeless);
        true
    }
}

/// About how much repair has yet to fetch.
pub fn lacking_bytes(Context { config, log, .. }: &Context) -> u64 {
    let chunks = log.checkpoints().iter().filter_map(|checkpoint| checkpoint.lacking()).map(ChunkSet::count);
    log.holes().bytes() + chunks.sum::<u64>() * config.chunk_bytes()
}

/// R9: what this node could not do without, if its sources trimmed it now.
pub(super) fn pin(log: &Log) -> Pin {
    let newest = bases(log).last().unwrap_or(log.trim());
    let log_after = log.lacking_after(newest).next().map_or(log.end(), |hole| hole.after);
    let is_unfinished = matches!(log.stage(newest), Some(Stage::Lacking(_)));
    Pin { log_after, checkpoint: is_unfinished.then_some(newest) }
}

pub(super) fn size_of(request: &FetchRequest, config: &Config) -> u64 {
    match request {
        FetchRequest::Entries { span, .. } => span.end - span.start,
        FetchRequest::Chunks { chunks, .. } => chunks.len() as u64 * config.chunk_bytes(),
        FetchRequest::AnyCheckpoint => 0,
    }
}

/// Where the state could be rebuilt from, once enough is fetched. Oldest first.
fn bases(log: &Log) -> impl Iterator<Item = EntryId> {
    let checkpoints = log.checkpoints().iter().map(|checkpoint| checkpoint.at);
    std::iter::once(EntryId::GENESIS)
        .chain(checkpoints)
        .filter(|&base| log.chain().contains(base) && base.end >= log.unbroken_from())
}

/// Cuts `span` at the multiples of `size`, so that the parts stay the same while the span shrinks.
fn split(span: Range<u64>, size: u64) -> impl DoubleEndedIterator<Item = Range<u64>> {
    (span.start / size..span.end.div_ceil(size))
        .map(move |n| (n * size).max(span.start)..((n + 1) * size).min(span.end))
}

/// The first requests for what is `lacking` of a checkpoint. Without the manifest, only that can be asked for.
fn chunk_requests(at: EntryId, lacking: &ChunkSet, size: u64) -> Vec<FetchRequest> {
    if lacking.lacks_manifest() {
        return vec![FetchRequest::Chunks { at, chunks: 0..1 }];
    }
    let spans = lacking.ranges().iter().map(|chunks| chunks.start.into()..chunks.end.into());
    let parts = spans.flat_map(|span| split(span, size)).take(LOOKAHEAD);
    parts.map(|part| FetchRequest::Chunks { at, chunks: part.start as u32..part.end as u32 }).collect()
}

/// Part of a hole, and whose entries belong there.
type Wanted = (LeaderId, Range<Offset>);

fn wanted(hole: EntryRange) -> Wanted {
    (hole.leader_id(), hole.span())
}

/// The parts of `holes` in the newest stretches of this `size`. Within a stretch they stay in order, so that they can share a request.
fn newest_first(holes: &[Wanted], size: u64) -> Vec<Wanted> {
    let mut stretches = Vec::<Vec<Wanted>>::new();
    for part in holes.iter().flat_map(|(id, span)| split(span.clone(), size).map(|part| (*id, part))).rev() {
        let is_full = stretches.len() == LOOKAHEAD;
        match stretches.last_mut() {
            Some(parts) if parts[0].1.start / size == part.1.start / size => parts.push(part),
            _ if is_full => break,
            _ => stretches.push(vec![part]),
        }
    }
    stretches.into_iter().flat_map(|parts| parts.into_iter().rev()).collect()
}

/// The first requests for `holes`. Those within `max_gap` of each other share one, under the first one's leader id,
/// because a log of many short terms, or one that is torn in many places, would otherwise take a round trip for each.
fn entry_requests(
    holes: impl IntoIterator<Item = Wanted>,
    size: u64,
    max_gap: Option<u64>,
) -> Vec<FetchRequest> {
    let mut requests = Vec::new();
    for (leader_id, span) in
        holes.into_iter().flat_map(|(leader_id, hole)| split(hole, size).map(move |span| (leader_id, span)))
    {
        let is_full = requests.len() == LOOKAHEAD;
        match requests.last_mut() {
            Some(FetchRequest::Entries { span: last, .. })
                if max_gap.is_some_and(|gap| (last.end..=last.end + gap).contains(&span.start))
                    && last.start / size == span.start / size =>
            {
                last.end = span.end
            }
            _ if is_full => break,
            _ => requests.push(FetchRequest::Entries { leader_id, span }),
        }
    }
    requests
}
