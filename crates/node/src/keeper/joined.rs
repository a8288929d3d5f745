//! A keeper that knows its cluster: it carries out what [`Keeper`] decides, and lets no reply out before that is synced.
//!
//! A disk that fails is not closed, since a survey may need what it still has. The keeper only takes no entries until a save has worked.

use super::Context;
use crate::api::Level;
use crate::packet::Packet;
use caulk_consensus::{
    Batch, FetchRequest, Keeper, KeeperDisk, KeeperState, KeeperWork, Member, Message, TermIndex, Time,
    Version, WriteNumber,
};
use caulk_storage::{self as storage, BadBatch, Failure, KeeperStore};

/// How long a change of the state may wait to be saved, in election timeouts.
const SAVE_TIMEOUTS: u32 = 2;
/// How long empty shelves are kept for the next entries, in election timeouts.
const SPARE_TIMEOUTS: u32 = 60;
/// The longest pause before a failed disk is tried again, in election timeouts. Each return makes the voters save a roster.
const MOST_RETRY_TIMEOUTS: u32 = 8;

const BLAME: &str = "this disk was declared power-safe, and has dropped a write that it had synced, or an old image of it was put back. \
    It now counts as any other. The file `drops-syncs` records that; delete it once the disk's write cache is safe";

const LOST_END: &str = "damage hides where its entries ended, so its disk cannot show that a blackout lost no write. \
    A leader will make it a backstop afresh. If the voters wait for it instead, run `caulk recover`";
const GIVEN_UP: &str = "which a forced recovery gave up. Some may have been acknowledged, and have no other copy. `caulk aside` prints them";

pub struct Joined {
    pub keeper: Keeper,
    pub store: KeeperStore,
    /// What the disk has.
    saved: KeeperState,
    save_at: Time,
    /// The disk shows that this was committed, or has later entries.
    shown_commit: TermIndex,
    /// When to remove a spare shelf.
    tidy_at: Time,
    has_free_space: bool,
    /// Until a save has worked.
    pub failure: Option<Failure>,
    /// How many there have been since entries were last synced.
    failures: u32,
    has_put: bool,
    unread: Option<Unread>,
}

/// A spell in which the store has shelves that it cannot read.
struct Unread {
    retry_at: Time,
    /// Once this entry is released, so is all that those shelves were counted for.
    needed_to: Option<TermIndex>,
}

impl Joined {
    /// It saves at once, so that the directory names its cluster, and a disk that cannot be written is known before it is needed.
    pub fn new(keeper: Keeper, store: KeeperStore, context: &mut Context) -> Joined {
        let (saved, save_at, has_free_space, failure, failures, has_put, unread) = Default::default();
        let tidy_at = Time::MAX;
        let mut joined = Joined {
            keeper,
            store,
            saved,
            save_at,
            shown_commit: TermIndex::default(),
            tidy_at,
            has_free_space,
            failure,
            failures,
            has_put,
            unread,
        };
        joined.review_disk(context);
        joined.step(context);
        joined
    }

    pub fn is_full(&self) -> bool {
        !self.has_free_space
            || self.store.is_at_its_bound()
            || self.failure.as_ref().is_some_and(Failure::is_disk_full)
    }

    pub fn deadline(&self) -> Time {
        let read_at = self.unread.as_ref().map_or(Time::MAX, |it| it.retry_at);
        self.save_at.min(self.tidy_at).min(read_at).min(self.keeper.gate_deadline())
    }

    pub fn on_message(&mut self, context: &mut Context, from: Member, mut message: Message) {
        self.keeper.set_version(self.store.version());
        if let Some(batch) = message.batch_mut() {
            if !storage::verify(self.store.cluster(), batch) {
                return;
            }
            batch.configurations = storage::configurations(batch);
        }
        let era = self.keeper.state().era();
        let work = self.keeper.handle_message(context.now(), from, message, self.store.held());
        if self.keeper.state().era() != era {
            self.store.give_up(self.keeper.state());
        }
        self.store.release(self.keeper.state());
        match work {
            Some(KeeperWork::Put(term, batch)) => match self.store.put(term, batch) {
                Ok(()) => self.has_put = true,
                Err(failure) => self.fail(context, failure),
            },
            Some(KeeperWork::Read(request)) => {
                let batch = self.read(context, &request);
                context.counters.bytes_served += batch.as_ref().map_or(0, |batch| batch.range.bytes());
                self.keeper.handle_read(from, request, batch);
            }
            Some(KeeperWork::Blame) if !self.store.drops_syncs => {
                context.notice(Level::Error, BLAME.into());
                self.store.mark_drops_syncs().unwrap_or_else(|failure| self.fail(context, failure));
            }
            Some(KeeperWork::Blame) | None => {}
        }
        self.review_disk(context);
    }

    pub fn step(&mut self, context: &mut Context) {
        self.keeper.review_gate(context.now());
        self.flush(context);
        self.review_unread(context);
        self.tidy(context);
        self.review_disk(context);
        for (to, message) in self.keeper.take_messages() {
            context.send(Some(&self.store), to, Packet::Consensus(Box::new(message)));
        }
    }

    pub fn stop(&mut self, context: &mut Context) {
        self.step(context);
        self.keeper.stop();
        self.save_at = Time::ZERO;
        self.step(context);
    }

    fn flush(&mut self, context: &mut Context) {
        let write = self.keeper.begin_sync();
        if let Err(failure) = self.carry_out(context, write) {
            self.fail(context, failure);
        }
        self.keeper.handle_synced(write);
    }

    fn carry_out(&mut self, context: &mut Context, write: WriteNumber) -> Result<(), Failure> {
        let commit = self.keeper.state().commit.term_index();
        if std::mem::take(&mut self.has_put) {
            self.store.sync()?;
            (self.failures, self.shown_commit) = (0, commit);
        }
        let (opens_gate, now) = (self.keeper.must_save_every_copy(), context.now());
        if self.save_at <= now {
            self.keeper.move_gate();
        }
        let needs_every_copy = opens_gate || self.store.must_describe(self.keeper.state());
        let is_urgent = needs_every_copy || self.keeper.state().must_replace(&self.saved);
        if self.save_at <= now || self.failure.is_none() && is_urgent {
            if let Some(entries) = self.store.set_aside(self.keeper.state())? {
                let (first, last) = (entries.start().0, entries.end().0);
                context.notice(Level::Warning, format!("sets aside entries {first} to {last}, {GIVEN_UP}"));
            }
            // A quiet keeper may not save again, and damage to one copy must not make it forget a shut gate or a clean stop.
            if needs_every_copy || self.keeper.state().past != self.saved.past {
                self.keeper.handle_saving_every_copy(write);
                self.store.save_every_copy(self.keeper.state())?;
                self.keeper.handle_every_copy_saved(context.now(), write);
            } else {
                self.store.save(self.keeper.state())?;
            }
            (self.saved, self.save_at) = (self.keeper.state().clone(), Time::MAX);
            (self.has_free_space, self.shown_commit) = (self.store.has_free_space(), commit);
            if self.failure.take().is_some() {
                context.notice(Level::Info, "the disk can be written again".into());
            }
        }
        if self.shown_commit != commit && self.failure.is_none() {
            self.store.save_commit(self.keeper.state())?;
            self.shown_commit = commit;
        }
        if self.save_at == Time::MAX && (!self.has_free_space || *self.keeper.state() != self.saved) {
            self.save_at = now + context.config.election_timeout * SAVE_TIMEOUTS;
        }
        Ok(())
    }

    fn review_unread(&mut self, context: &mut Context) {
        if !self.store.is_partly_unread() {
            return self.unread = None;
        }
        let (now, state) = (context.now(), self.keeper.state());
        let retry_at = now + context.config.election_timeout;
        let unread = self.unread.get_or_insert_with(|| {
            context.notice(Level::Warning, unread_shelves(&self.store));
            Unread { retry_at, needed_to: None }
        });
        // A leader that counts on this run has done with the acknowledgements of earlier ones.
        if self.keeper.counts(now) && state.commit.leader_id.term == state.term {
            unread.needed_to.get_or_insert(state.end.term_index());
        }
        if unread.needed_to.is_some_and(|entry| entry <= state.released) {
            self.store.give_up_unread();
        } else if unread.retry_at <= now {
            unread.retry_at = retry_at;
            self.store
                .read_again(state)
                .iter()
                .for_each(|(term, range)| self.keeper.handle_found(*term, range));
        }
        self.unread.take_if(|_| !self.store.is_partly_unread());
    }

    /// On a full disk, the spare shelves may be what fills it.
    fn tidy(&mut self, context: &Context) {
        let now = context.now();
        if !self.store.has_only_spare_shelves() {
            self.tidy_at = Time::MAX;
        } else if self.tidy_at == Time::MAX {
            self.tidy_at =
                now + context.config.election_timeout * if self.is_full() { 1 } else { SPARE_TIMEOUTS };
        } else if self.tidy_at <= now {
            self.store.remove_a_spare_shelf();
            self.tidy_at = context.now() + context.config.heartbeat_interval;
        }
    }

    fn read(&mut self, context: &mut Context, request: &FetchRequest) -> Option<Batch> {
        let FetchRequest::Entries { leader_id, span } = request else { return None };
        // What was put in this very step has yet to be written.
        self.flush(context);
        loop {
            let (range, fault) = match self.store.read(*leader_id, span) {
                Ok(batch) => return batch,
                // This run still knows how far it has acknowledged, so it can vouch once the error has passed.
                Err(BadBatch::Unreadable(range)) => (range, "cannot be read"),
                Err(BadBatch::Damaged(range)) => {
                    self.keeper.begin_run();
                    (range, "is damaged")
                }
            };
            let (first, last) = (range.after.index.0 + 1, range.last.index.0);
            self.unread.iter_mut().for_each(|unread| unread.needed_to = None);
            context.counters.damage_found += 1;
            context.notice(Level::Warning, format!("its copy of entries {first} to {last} {fault}"));
        }
    }

    fn fail(&mut self, context: &mut Context, failure: Failure) {
        if self.failure.is_none() {
            context
                .notice(Level::Error, format!("this keeper counts no more until its disk works: {failure}"));
            self.keeper.void_replies();
        }
        (self.failure, self.failures, self.has_put) = (Some(failure), self.failures.saturating_add(1), false);
        self.save_at =
            context.now() + context.config.election_timeout * self.failures.min(MOST_RETRY_TIMEOUTS);
    }

    pub fn review_disk(&mut self, context: &mut Context) {
        if self.store.take_lost_end() {
            context.counters.damage_found += 1;
            context.notice(Level::Warning, LOST_END.into());
            self.keeper.handle_lost_end();
        }
        if self.store.drops_syncs {
            self.keeper.distrust_disk();
        } else {
            self.keeper.set_power_safe(
                context.config.has_power_safe_disk && self.store.version() >= Version::FOURTH,
            );
        }
        self.store.is_power_safe = self.keeper.is_power_safe();
        self.keeper.set_partly_unread(self.store.is_partly_unread());
        self.keeper.set_disk(match self.failure {
            Some(_) => KeeperDisk::Failed,
            None if self.is_full() => KeeperDisk::Full,
            None => KeeperDisk::Works,
        });
    }
}

pub fn unread_shelves(store: &KeeperStore) -> String {
    let files = Vec::from_iter(store.unread()).join(", ");
    format!(
        "not all of {files} can be read; the keeper leaves that in place and keeps trying, until the voters need none of it"
    )
}
