//! A *keeper*: one more disk for the entries that have not aged, so that a bare majority can commit at once.
//!
//! It never votes, and decides nothing. It keeps what leaders send it until they release it, and tells a survey what it has. Entries of
//! different leaders lie side by side, so none is ever overwritten. The caller stores them, and syncs before it sends a reply.

mod gate;
mod state;
mod succession;
#[cfg(test)]
mod tests;

pub use state::{KeeperState, KeptBatch};

use crate::context::{AddressBook, Held};
use crate::keeping::{Keep, Kept, LONGEST_QUIET, Passage, Tail};
use crate::message::{Body, Note, Reply, Request};
use crate::nonces::{Nonces, ReceiverNonce};
use crate::{
    Batch, Card, Config, Configurations, DirectoryId, EntryId, EntryRange, FetchRequest, FetchResponse,
    Introduction, LeaderId, Link, Member, Message, Rng, RunId, Standing, Term, TermIndex, Time, Unchained,
    Version, WriteNumber,
};
use gate::Gate;
use succession::Succession;

/// A keeper's share of the protocol.
pub struct Keeper {
    config: Config,
    rng: Rng,
    run: RunId,
    state: KeeperState,
    gate: Gate,
    succession: Succession,
    nonces: Nonces,
    book: AddressBook,
    /// This run has every entry of that leader's log, from a commit up to here.
    stream: Option<(LeaderId, EntryId)>,
    /// The newest commit that a note has told of. It is not worth a save while its leader will soon ask for one.
    noted: EntryId,
    leader: Option<Following>,
    disk: KeeperDisk,
    is_partly_unread: bool,
    is_power_safe: bool,
    version: Version,
    /// Replies and entries, which rest on the disk.
    held: Held<(Member, Message)>,
    outbox: Vec<(Member, Message)>,
    begun: WriteNumber,
    ended: WriteNumber,
}

#[derive(Clone, Copy)]
struct Following {
    leader: Member,
    heard_at: Time,
    counts: bool,
}

/// What a keeper's disk can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeeperDisk {
    /// Everything.
    Works,
    /// It can save the state, and has no room for entries.
    Full,
    /// Nothing can be synced.
    Failed,
}

/// What a message needs of the disk.
pub enum KeeperWork {
    /// Store these entries of a leader of this term. The reply waits until they are synced.
    Put(Term, Batch),
    /// Read the first part of this that is held, and give it to [`Keeper::handle_read`].
    Read(FetchRequest),
    /// Put the disk on record: it was declared power-safe, and has taken back a save.
    Blame,
}

impl Keeper {
    /// Begins a run. `state` is whatever the disk still had.
    pub fn boot(config: Config, seed: u64, state: KeeperState) -> Keeper {
        let (run, nonces, book, stream, leader, is_partly_unread, outbox) = Default::default();
        let (rng, disk, (gate, succession)) = (Rng::new(seed), KeeperDisk::Works, Default::default());
        let mut keeper = Keeper {
            config,
            rng,
            run,
            state,
            gate,
            succession,
            nonces,
            book,
            stream,
            noted: EntryId::GENESIS,
            leader,
            disk,
            is_partly_unread,
            is_power_safe: false,
            version: Version::SECOND,
            outbox,
            held: Held::default(),
            begun: WriteNumber::default(),
            ended: WriteNumber::default(),
        };
        keeper.begin_run();
        keeper.state.directory.get_or_insert(DirectoryId(keeper.rng.draw()));
        keeper.update_book();
        keeper
    }

    /// The disk has lost something, or may have. So what this run has yet to send is void, and the next vouches for nothing of it.
    pub fn begin_run(&mut self) {
        (self.run, self.succession) = (RunId(self.rng.draw()), Succession::Unheard);
        self.state.past.note_last_move(self.run, self.state.end.term_index());
        self.shut_gate(TermIndex::default());
        self.void_replies();
    }

    /// Damage hides how far the disk had synced. So it passes for another, which no survey takes for a backstop's until a leader has appointed it.
    pub fn handle_lost_end(&mut self) {
        self.state.directory = Some(DirectoryId(self.rng.draw()));
        self.begin_run();
    }

    /// The cluster's. Call it whenever that changes.
    pub fn set_version(&mut self, version: Version) {
        self.version = version;
    }

    /// Ends this run in good order, so that later ones can vouch for it once the state is saved.
    pub fn stop(&mut self) {
        self.keep_noted_commit();
        self.state.past.note_stop(self.run);
        self.leader = None;
        self.begin_run();
    }

    /// What was not synced is gone, so what this run has yet to send is void. It has forgotten nothing that it did send, and still vouches.
    pub fn void_replies(&mut self) {
        self.stream = None;
        self.nonces.draw_own(&mut self.rng);
        self.outbox.clear();
        self.held.clear();
        if let Some(following) = self.leader.take() {
            self.send(following.leader, Body::Stale(self.nonces.own()));
        }
    }

    /// Call it whenever that changes.
    pub fn set_disk(&mut self, disk: KeeperDisk) {
        self.disk = disk;
    }

    /// Whether the disk may have entries that could not be read. Call it whenever that changes.
    pub fn set_partly_unread(&mut self, is_partly_unread: bool) {
        self.is_partly_unread = is_partly_unread;
    }

    /// A batch that a leader of `term` sent has turned out to be readable after all.
    pub fn handle_found(&mut self, term: Term, range: &EntryRange) {
        self.state.on_found(term, range);
        self.state.past.note_last_move(self.run, self.state.end.term_index());
    }

    /// News of the connection to `peer`.
    pub fn handle_link(&mut self, peer: Member, link: Link) {
        if link == Link::Up {
            self.ask_for_members(peer);
        } else if self.leader.take_if(|following| following.leader == peer).is_some() {
            self.keep_noted_commit();
        }
    }

    /// Any entries in the message must have been verified. `held` is all that the disk has, or is about to.
    pub fn handle_message<'a>(
        &mut self,
        now: Time,
        from: Member,
        message: Message,
        held: impl Iterator<Item = &'a KeptBatch>,
    ) -> Option<KeeperWork> {
        if !self.book.members().contains(from) || !self.is_of_this_era(from, &message) {
            return None;
        }
        match message.body {
            Body::Request { round, receiver, request } if self.is_fresh(now, from, receiver, &request) => {
                let (reply, work) = match request {
                    Request::Survey { .. } => {
                        if self.leader(now).is_none() {
                            self.ask_for_members(from);
                        }
                        (self.tail(held).into(), None)
                    }
                    Request::KeepTerm if self.disk != KeeperDisk::Failed => {
                        self.state.raise_term(message.term);
                        (Reply::Kept(Box::new(self.kept(None))), None)
                    }
                    Request::KeepWithGate { keep, open_for, end } => {
                        if keep.leader_id.term >= self.state.term {
                            self.open_gate(now, open_for);
                            self.succession.learn(keep.leader_id, keep.commit, end);
                        }
                        let (kept, batch) = self.on_keep(now, from, *keep);
                        if !open_for.is_zero() {
                            self.move_gate();
                        }
                        (self.reply_at_the_gate(now, kept), batch.map(|it| KeeperWork::Put(message.term, it)))
                    }
                    _ => return None,
                };
                self.send(from, Body::Reply { round, reply });
                return work;
            }
            Body::Note(Note::Fetch { request, .. }) => return Some(KeeperWork::Read(request)),
            Body::Note(Note::GateWasAt(run, end)) if self.has_gone_back(run, end) => {
                return Some(KeeperWork::Blame);
            }
            // The commit says that the disk has been heard. So a note counts only once its leader has reached this run.
            Body::Note(Note::Commit(commit)) if self.stream.is_some_and(|(id, _)| id == commit.leader_id) => {
                self.state.raise_end(commit.leader_id.term, commit);
                self.noted = std::cmp::max_by_key(commit, self.noted, EntryId::term_index);
            }
            Body::Note(Note::KeepsAfterWhat) if !self.is_partly_unread => {
                let needed = held.filter_map(|batch| self.state.needed_part(&batch.range));
                let start = needed.map(|range| range.after.end).fold(self.state.commit.end, u64::min);
                self.send(from, Body::Note(Note::KeepsAfter(start)));
            }
            Body::Note(Note::Members(theirs)) => self.hear_of_members(theirs),
            Body::Note(Note::Resigned) => _ = self.leader.take_if(|following| following.leader == from),
            _ => {}
        }
        None
    }

    /// Answers [`KeeperWork::Read`].
    pub fn handle_read(&mut self, peer: Member, request: FetchRequest, batch: Option<Batch>) {
        let note = match batch.and_then(|batch| batch.within(&self.state.needed_part(&batch.range)?)) {
            Some(batch) => Note::Fetched(FetchResponse::Entries(batch)),
            None => Note::Refused { request, offer: None },
        };
        self.send(peer, Body::Note(note));
    }

    /// R11: from a caller that this keeper does not know. `could_pose` if it might as well have passed for a member.
    pub fn handle_card(&mut self, now: Time, caller: &str, could_pose: bool, card: Card) {
        let is_behind =
            card.weigh(caller, &self.config.own.address, self.card().as_ref()) == Some(Standing::Behind);
        if is_behind
            && self.leader(now).is_none()
            && (could_pose || card.is_genuine(&self.state.configurations))
        {
            self.book.hear(&Configurations::starting_with(card.committed));
            self.update_book();
        }
    }

    /// Begins a write of all work so far, and of the state if it [must be](KeeperState::must_replace) saved. Each reply waits for one,
    /// though it may have nothing to write.
    pub fn begin_sync(&mut self) -> WriteNumber {
        assert_eq!(self.begun, self.ended, "one sync is in flight at a time");
        self.begun = self.begun.next();
        self.held.number(self.begun);
        self.begun
    }

    /// The `write` that was in flight is durable, or else the replies have been made void.
    pub fn handle_synced(&mut self, write: WriteNumber) {
        assert_eq!(write, self.begun, "only the write in flight can end");
        self.ended = write;
    }

    /// What may be sent now.
    pub fn take_messages(&mut self) -> Vec<(Member, Message)> {
        self.outbox.extend(std::iter::from_fn(|| self.held.pop(self.ended)));
        std::mem::take(&mut self.outbox)
    }

    /// R4: whether `request` was made since the last recovery that this run has heard of began.
    fn is_fresh(&mut self, now: Time, from: Member, receiver: ReceiverNonce, request: &Request) -> bool {
        if let Request::Survey { recovery, .. } = *request {
            if !self.nonces.admits_recovery(from, recovery, now, self.config.election_timeout) {
                return false;
            }
            if self.nonces.learn_recovery(from, recovery) {
                self.nonces.draw_own(&mut self.rng);
            }
        }
        if receiver != self.nonces.own() {
            self.send(from, Body::Stale(self.nonces.own()));
        }
        receiver == self.nonces.own()
    }

    fn reply_at_the_gate(&self, now: Time, kept: Kept) -> Reply {
        match self.passage(now) {
            Passage::Shut => Reply::KeptBehindGate(Box::new(kept)),
            Passage::Open => Reply::Kept(Box::new(kept)),
            Passage::MovedTo(end) => Reply::KeptOnSafeDisk(Box::new(kept), end),
        }
    }

    /// Returns the reply, and the entries that are new.
    fn on_keep(&mut self, now: Time, from: Member, keep: Keep) -> (Kept, Option<Batch>) {
        let Keep { leader_id, commit, after, entries, release, attempt, known_run, counts } = keep;
        let mut kept = self.kept(known_run);
        if leader_id.term < self.state.term {
            return (kept, None);
        }
        self.leader =
            Some(Following { leader: from, heard_at: now, counts: counts && known_run == Some(self.run) });
        self.state.raise_term(leader_id.term);
        if self.noted.leader_id != leader_id {
            self.keep_noted_commit();
        }
        // R7: an earlier leader's commit may be all that is left of a write. It stays until this leader has seen it, and names the run.
        let is_news = ![leader_id, EntryId::GENESIS.leader_id].contains(&self.state.commit.leader_id);
        let unchecked = Some(self.state.commit).filter(|_| is_news && known_run != Some(self.run));
        match unchecked {
            Some(own) => self.state.learn_commit(own, release.min(self.state.released)),
            None => self.state.learn_commit(commit, release),
        }

        let streamed = self.stream.filter(|&(id, upto)| id == leader_id && upto.end > commit.end);
        let upto = streamed.map_or(commit, |(_, upto)| upto);
        let joins = |batch: &Batch| batch.range.after.end <= upto.end && upto.end < batch.range.last.end;
        let taken = entries.filter(|batch| kept.takes_entries && joins(batch));
        kept.gap = (after.end > upto.end).then_some(attempt);
        let upto = taken.as_ref().map_or(upto, |batch| batch.range.last);
        self.state.raise_end(leader_id.term, upto);
        (self.stream, kept.upto) = (Some((leader_id, upto)), unchecked.or(Some(upto)));
        (kept, taken)
    }

    /// R7: its leader may be gone, and the voters may have dropped it.
    fn keep_noted_commit(&mut self) {
        self.state.learn_commit(std::mem::take(&mut self.noted), self.state.released);
    }

    fn kept(&self, known_run: Option<RunId>) -> Kept {
        let directory = self.state.directory.unwrap_or_default();
        Kept {
            run: self.run,
            upto: None,
            gap: None,
            takes_entries: self.disk == KeeperDisk::Works,
            labels: (known_run != Some(self.run))
                .then(|| Introduction { directory, ..self.config.own.clone() }),
            knows_members_at: self.state.configurations.ranks(),
        }
    }

    /// R10: a keeper follows the voters into a higher era. Until a leader shows that the era has lasted, they may all drop it, and so the
    /// keeper reminds them.
    fn is_of_this_era(&mut self, from: Member, message: &Message) -> bool {
        match message.forced_recovery() {
            Some((forced, _)) if forced.era > self.state.era() => {
                self.state.enter_era(forced.clone());
                self.noted = EntryId::GENESIS;
                self.book.forget_hearsay();
                self.update_book();
                self.begin_run();
            }
            _ if message.era > self.state.era() => self.send(from, Body::Note(Note::ForcedRecovery(None))),
            _ if message.era == self.state.era() => return true,
            _ => {
                if let Some(forced) = self.state.unconfirmed_era() {
                    self.send(
                        from,
                        Body::Note(Note::ForcedRecovery(Some(Box::new(forced.as_told_to(from))))),
                    );
                }
            }
        }
        false
    }

    /// The leader, or a voter that awaits this keeper, may be one that joined while it was away.
    fn ask_for_members(&mut self, peer: Member) {
        let [_, newest] = self.state.configurations.ranks();
        self.send(peer, Body::Note(Note::KnowsMembersAt(newest)));
    }

    fn hear_of_members(&mut self, theirs: Configurations) {
        if theirs.ranks() > self.state.configurations.ranks() {
            self.state.configurations = theirs;
            self.update_book();
        }
    }

    fn update_book(&mut self) {
        self.book.update(&self.state.configurations, &self.config);
    }

    fn send(&mut self, to: Member, body: Body) {
        let message = Message { era: self.state.era(), term: self.state.term, body, lineage: None };
        if message.only_asks() || !self.book.keeps_secret_from(to, &self.state.configurations) {
            if matches!(message.body, Body::Reply { .. }) || message.batch().is_some() {
                self.held.push((to, message));
            } else {
                self.outbox.push((to, message));
            }
        }
    }
}

/// What it tells of itself.
impl Keeper {
    /// All that it saves, but for the entries.
    pub fn state(&self) -> &KeeperState {
        &self.state
    }

    /// What it tells a survey, if its disk has these batches.
    pub fn tail<'a>(&self, held: impl Iterator<Item = &'a KeptBatch>) -> Tail {
        let (mut ranges, mut configurations) = (Vec::new(), Configurations::default());
        for (batch, range) in held.filter_map(|batch| Some((batch, self.state.needed_part(&batch.range)?))) {
            ranges.push(range);
            let stated = batch.configurations.iter().filter(|logged| range.contains(logged.at));
            stated.for_each(|logged| configurations.insert(logged.clone()));
        }
        let KeeperState { end, commit, .. } = self.state;
        let (end, commit) = match self.is_partly_unread {
            true => (std::cmp::max_by_key(end, commit, EntryId::term_index), EntryId::GENESIS),
            false => (end, commit),
        };
        let (mut past, covers_all_runs) = (self.state.past.clone(), self.succession == Succession::Complete);
        // Whoever has dropped the flag may have ceased to trust the disk.
        past.moving.retain(|_| self.is_power_safe);
        Tail {
            run: self.run,
            past,
            covers_all_runs,
            directory: self.state.directory.filter(|_| self.version >= Version::FIFTH),
            end,
            commit,
            entries: Unchained::joining(ranges),
            configurations,
        }
    }

    /// Everyone whom it should connect to and admit.
    pub fn peers(&self) -> &[(Member, String)] {
        self.book.entries()
    }

    /// R11: what it shows a voter that has not heard of it.
    pub fn card(&self) -> Option<Card> {
        Some(Card { era: self.state.era(), committed: self.state.configurations.committed()?.clone() })
    }

    /// Who leads, and when that was last heard. A quiet leader is silent for long.
    pub fn leader(&self, now: Time) -> Option<(Member, Time)> {
        let longest = LONGEST_QUIET + self.config.election_timeout * 2;
        self.leader.filter(|it| now < it.heard_at + longest).map(|it| (it.leader, it.heard_at))
    }

    /// Whether it has heard that this directory is a backstop, by a decision that is committed and not yet taken back.
    pub fn is_backstop(&self) -> bool {
        let (known, directory) = (&self.state.configurations, self.state.directory.unwrap_or_default());
        [known.committed(), known.newest()].into_iter().all(|logged| {
            let own = logged.and_then(|it| it.configuration.keeper(self.config.me));
            own.is_some_and(|it| it.duty == crate::Duty::Backstop && !it.expects_other_than(directory))
        })
    }

    /// Whether its leader has said that a majority could commit together with this run.
    pub fn counts(&self, now: Time) -> bool {
        self.disk == KeeperDisk::Works && self.leader(now).and(self.leader).is_some_and(|it| it.counts)
    }
}
