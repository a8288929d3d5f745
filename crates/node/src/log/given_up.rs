//! What a forced recovery gives up on this node: showing it to the operator beforehand, and keeping a copy of it.

use super::{Context, Open};
use crate::api::Level;
use bytes::Bytes;
use caulk_consensus::{Chain, EntryRange, ForcedRecovery, Offset, Write};
use caulk_kv::Effects;
use caulk_storage::{Content, Failure, entries};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// One page of a preview reads this many I/O units of the log, on the node's own thread.
const UNITS_PER_PAGE: u64 = 4;

/// One page of what a member would give up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Preview {
    /// How much of its log it would set aside, in all.
    pub bytes: u64,
    /// How much it has room to set aside, if it can tell.
    pub room: Option<u64>,
    /// How much room it would have left once it held all the log that is kept, if it can tell. Below zero, that does not fit.
    pub room_beside_log: Option<i64>,
    /// The size of its newest whole checkpoint that the kept log goes on from, if it has one.
    pub checkpoint_bytes: Option<u64>,
    /// The keys that this page's entries put or deleted.
    pub keys: BTreeSet<Bytes>,
    /// What they changed of users, roles and authentication, such as `user root`.
    pub access: BTreeSet<String>,
    /// See [`Effects::shows_authentication`]. It is for the member itself.
    #[serde(skip)]
    pub shows_authentication: bool,
    /// Where in the log the next page begins, if there is one.
    pub next: Option<Offset>,
}

/// The parts of `held` that are not in the history that `recovery` keeps.
fn left_out<'a>(held: impl Iterator<Item = &'a EntryRange>, recovery: &ForcedRecovery) -> Vec<EntryRange> {
    let parts = |range: &EntryRange| match recovery.chain.overlap(range) {
        Some(kept) => range.without(&kept).collect(),
        None => vec![*range],
    };
    held.filter(|range| range.leader_id().term < recovery.era.term).flat_map(parts).collect()
}

impl Open {
    /// Makes sure that [`caulk_consensus::Log::left_behind`] has all that a forced recovery could keep or give up.
    pub(super) fn find_what_was_left_behind(&mut self) {
        let log = self.consensus.log();
        if let Some(span) = log.unsearched() {
            let found = self.storage.search(log.holdings(), span.clone());
            self.consensus.handle_left_behind(span.start, found);
        }
    }

    /// Changes nothing. Entries that cannot be read are passed over.
    pub(super) fn preview(&self, context: &Context, recovery: &ForcedRecovery, from: Offset) -> Preview {
        let log = self.consensus.log();
        let held = log.holdings().ranges().chain(log.unchained().ranges());
        let ranges = left_out(held.chain(log.left_behind_for(recovery)), recovery);
        // The effects of earlier entries are in the checkpoint that the kept history starts from.
        let page = self.page_of(context, &ranges, from.max(recovery.unbroken_from().end));
        let unbroken = recovery.chain.starting_at(recovery.unbroken_from());
        let base = log.checkpoints().iter().rfind(|it| it.lacking().is_none() && unbroken.contains(it.at));
        let missing = |span| self.storage.bytes_without_segment(span);
        let in_gaps: u64 = recovery.retained_gaps().iter().map(|gap| missing(gap.span())).sum();
        let to_fetch = missing(recovery.trim.end..recovery.chain.end().end).saturating_sub(in_gaps);
        let needed = to_fetch.saturating_add(page.bytes.min(page.room.unwrap_or_default()));
        let room = self.storage.room_after_trim(recovery.trim);
        Preview {
            room_beside_log: room.and_then(|room| room.checked_signed_diff(needed)),
            checkpoint_bytes: base.map(|base| self.storage.checkpoints().bytes(base.at)),
            ..page
        }
    }

    /// The same, of the entries of `chain`.
    pub(super) fn keys_of(&self, context: &Context, chain: &Chain, from: Offset) -> Preview {
        let log = self.consensus.log();
        let held = log.holdings().ranges().chain(log.unchained().ranges()).chain(log.left_behind());
        self.page_of(context, &Vec::from_iter(held.filter_map(|range| chain.overlap(range))), from)
    }

    /// The same, of the newest entries that it holds.
    pub(super) fn last_page(&self, context: &Context) -> Preview {
        let log = self.consensus.log();
        let held = Vec::from_iter(log.holdings().ranges().chain(log.unchained().ranges()).copied());
        let end = held.iter().map(|range| range.last.end).max().unwrap_or_default();
        self.page_of(context, &held, end.saturating_sub(UNITS_PER_PAGE * context.config.io_unit_bytes))
    }

    fn page_of(&self, context: &Context, ranges: &[EntryRange], from: Offset) -> Preview {
        let reader = self.reader();
        let first_from = |offset: Offset| {
            let rest = ranges.iter().filter(|range| range.last.end > offset);
            rest.map(|range| range.after.end.max(offset)).min()
        };
        let start = first_from(from).unwrap_or(Offset::MAX);
        let page = start..start.saturating_add(UNITS_PER_PAGE * context.config.io_unit_bytes);
        let batches = ranges.iter().flat_map(|range| reader.intact_in(range, page.clone()));
        let (mut keys, mut access, mut shows_authentication) = (BTreeSet::new(), BTreeSet::new(), false);
        for entry in batches.flat_map(|batch| entries(&batch)) {
            if let Content::Data(payload) = &entry.content
                && let Ok(effects) = Effects::decode(payload)
            {
                let read_part = |offset| match reader.entry_written_at(offset).ok()?.content {
                    Content::Data(payload) => Effects::decode(&payload).ok(),
                    _ => None,
                };
                shows_authentication |= effects.shows_authentication();
                access.extend(effects.changed_access());
                keys.extend(effects.readable_keys(read_part));
            }
        }
        let bytes = ranges.iter().map(EntryRange::bytes).sum();
        Preview {
            bytes,
            room: self.storage.room_to_set_aside(),
            keys,
            access,
            shows_authentication,
            next: first_from(page.end),
            ..Preview::default()
        }
    }

    /// Carries out the writes with which this node enters the era of `recovery`, and keeps all that they discard.
    ///
    /// The entries are copied before anything else. Once the metadata names the new era, a restart would forget them.
    /// Returns whether the log was cut.
    pub(super) fn write_new_era(
        &mut self,
        context: &mut Context,
        recovery: &ForcedRecovery,
    ) -> Result<bool, Failure> {
        let mut given_up = left_out(self.unchained.ranges().iter(), recovery);
        let mut writes = Vec::new();
        while let Some(write) = self.consensus.poll_write() {
            match write {
                Write::SetAside(ranges) => given_up.extend(ranges),
                write => writes.push(write),
            }
        }
        let (bytes, kept) = (
            given_up.iter().map(EntryRange::bytes).sum(),
            self.with_storage(context, |storage, _| storage.give_up(&given_up))?,
        );
        if kept < bytes {
            let text =
                format!("of {bytes} bytes of entries that are given up, {kept} could be read and set aside");
            context.notice(Level::Warning, text);
        }
        let was_cut = writes.iter().any(|write| matches!(write, Write::Cut(_)));
        for write in writes {
            self.with_storage(context, |storage, memory| match write {
                Write::DeleteCheckpoint(at) if at > recovery.chain.start().index => {
                    storage.give_up_checkpoint(at)
                }
                write => storage.write(write, memory),
            })?;
        }
        Ok(was_cut)
    }
}
