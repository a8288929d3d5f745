//! The replica while its disk works: it hands messages to consensus, and carries out what that decides.
//!
//! Nothing may be promised before it is durable. Consensus holds each promise until `writes` has ended its write.

use super::scrub::Scrubber;
use super::work::{Backfill, Backlog, Checkpointer, Gatherer, Room, Slices};
use super::{Context, Lender, Open, Peers};
use caulk_consensus::{
    AckBound, Consensus, Event, Member, Message, gap_depends_on_the_clock, leaps_in_doubt,
};
use caulk_storage::{self as storage, Boot, Failure};

impl Open {
    pub(super) fn new(context: &mut Context, boot: Boot, peers: &Peers) -> Open {
        context.report_boot(&boot);
        let (config, now) =
            (context.config.for_consensus(boot.storage.directory(), &context.sponsors), context.now());
        let last = boot.found.holdings.last().map(|range| range.last);
        let damaged_after = last
            .filter(|&last| boot.found.tail.max(boot.found.corrupt) > AckBound::of(last))
            .map(|last| last.index.0);
        let mut consensus = Consensus::boot(config, now, context.rng.draw(), boot.found);
        let lost = boot.damage.into_iter().filter(|hole| !consensus.log().has_only_skipped(hole));
        lost.for_each(|hole| context.report(Event::Damaged(hole)));
        consensus.handle_version(boot.storage.version());
        consensus.set_wall_clock(context.now(), context.machine.clock.wall_clock());
        context.follow_members(&consensus);
        for (peer, link) in context.contacts.peers().iter().filter_map(|peer| Some((peer, peers.link(peer)?)))
        {
            consensus.handle_link(now, peer, link);
        }
        Open {
            era_on_disk: consensus.era(),
            unchained: consensus.log().unchained().clone(),
            consensus,
            storage: Lender::new(boot.storage, context.rng.draw()),
            opening: context.rng.draw(),
            room: Room::default(),
            read_metadata_at: now,
            repaired_bytes: 0,
            backfill: Backfill::default(),
            backlog: Backlog::default(),
            gatherer: Gatherer::default(),
            slices: Slices::default(),
            kept_chunks: None,
            verifications: Vec::new(),
            checkpointer: Checkpointer::default(),
            scrubber: Scrubber::new(now, context.config.scrub_interval, boot.checked_from),
            damaged_after,
            write_date: storage::WriteDate::default(),
            in_flight: None,
            written: Default::default(),
            standing_on_disk: None,
        }
    }

    /// Consensus never looks inside entries, and cannot refuse a write once it has asked for it. So before it sees a
    /// message, the entries are verified, and the disk is made ready for them.
    pub(super) fn on_message(
        &mut self,
        context: &mut Context,
        from: Member,
        mut message: Message,
    ) -> Result<(), Failure> {
        if let storage::Guard::Since(since) = context.guard
            && self.consensus.is_from_a_strangers_era(&message, since)
        {
            return Ok(());
        }
        if self.is_out_of_room(context) && !message.asks_what_is_held() {
            return Ok(());
        }
        if let Some(batch) = message.batch_mut() {
            if !storage::verify(self.storage.cluster(), batch) {
                return Ok(());
            }
            batch.configurations = storage::configurations(batch);
        }
        if let Some(batch) = message.batch() {
            if message.is_bulk() {
                context.counters.bytes_fetched += batch.range.bytes();
                self.repaired_bytes += batch.range.bytes();
                self.gather(context, batch);
                self.slice(context, batch);
            }
            self.look_before_filling(context, &self.consensus.holes_in(&batch.range))?;
        }
        if let Some(span) = message.appends()
            && self.consensus.is_proven()
            && span.start <= self.consensus.log().end().end
            && !self.make_room(context, span)?
        {
            message.drop_entries();
        }
        if let Some(at) = self.consensus.log().rebuild_from().filter(|_| message.seeks_a_checkpoint()) {
            self.consensus.set_checkpoint_bytes(self.storage.checkpoints().bytes(at));
        }
        if self.consensus.is_news_of_an_era(&message) {
            self.find_what_was_left_behind();
        }
        self.consensus.handle_message(context.now(), from, message);
        Ok(())
    }

    pub(super) fn step(&mut self, context: &mut Context) -> Result<(), Failure> {
        self.consensus.set_fitness(context.loaded, self.room.is_left());
        self.consensus.set_wall_clock(context.now(), context.machine.clock.wall_clock());
        self.measure_disk(context)?;
        self.review_unread(context);
        self.review_backlog(context);
        self.review_gathered(context)?;
        self.review_slices(context)?;
        self.consensus.advance(context.now());
        if let Some(configuration) = self.consensus.wanted_entry()
            && let Some(leader_id) = self.consensus.may_propose()
        {
            let mut draft = self.storage.draft(self.consensus.log().end(), leader_id, configuration);
            // A leader's first entry is in the draft already, and states the configuration too.
            if draft.is_empty() {
                draft.push_configuration();
            } else if self.may_inherit_a_gap_by_the_clock(context) {
                self.consensus.age_next_entry();
            }
            self.propose(context, draft)?;
        }
        self.keep_writing(context)?;
        self.start_background_work(context);
        Ok(())
    }

    /// Whether an earlier leader may have left a gap that had yet to age. A new leader's first entry would commit it.
    fn may_inherit_a_gap_by_the_clock(&self, context: &Context) -> bool {
        let (end, commit) = (self.consensus.log().end(), self.consensus.log().commit());
        // The state may not be loaded. But a restored log begins at the index of its revision.
        let revision = self.consensus.forced_recovery().map_or(0, |it| it.first_revision).max(end.index.0);
        commit != end
            && gap_depends_on_the_clock(revision)
            && leaps_in_doubt(context.no_gap_due_in, end.leader_id.term, self.storage.version()) > 0
    }
}
