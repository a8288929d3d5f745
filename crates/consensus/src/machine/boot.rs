//! R1 and R6: how far a node believes its own disk when it starts.

use super::{Consensus, Following, Recovery, Repair, Retention, Role, Standing};
use crate::permits::{Permits, Trios};
use crate::{
    AckBound, Chain, Config, EntryId, Event, Found, HardState, Log, Memo, MemoFile, MemoMatch, Metadata, Rng,
    Stage, Task, Term, TermIndex, Time,
};

impl Consensus {
    pub fn boot(config: Config, now: Time, seed: u64, found: Found, remembered: MemoMatch) -> Consensus {
        let record = found.record.clone().unwrap_or_else(|| stand_in_record(&found, &remembered));
        let remembered = doubt_memo(remembered, &found);
        let own_record = is_own_record(&config, &found, &record, &remembered);
        // With no record, the log that was trimmed would look lost. An entry that names a trim point may
        // never have been committed, but its leader wrote it only above a majority's checkpoint (R9).
        let trim = if found.record.is_some() { record.trim } else { found.trim };
        let (head, saved_head) = heads(&config, &found, &record, &remembered);
        let remembered_term = remembered.of_another_disk().map_or(Term::default(), |kept| kept.term);

        let (memo, why) = match remembered {
            _ if config.is_displaced(&record.hard_state.seats) => {
                (None, "its disk was last used at another address")
            }
            MemoMatch::ThisDisk(MemoFile { memo: None, .. }) => (None, "it had not finished recovering"),
            MemoMatch::ThisDisk(kept) => (kept.memo, "its memo shows that the machine kept its power"),
            _ if found.record.is_none() => (None, "no copy of its metadata can be read"),
            _ if !own_record => (None, "this is not the disk that it last ran on"),
            _ => match honest_memo(&config, &found, &record, trim, head) {
                Some(memo) => (Some(memo), "its disk is whole and is declared honest"),
                None => (None, "it may have lost power"),
            },
        };
        let mut rng = Rng::new(seed);
        let hard_state = match &memo {
            Some(memo) => memo.hard_state.clone(),
            None if own_record => record.hard_state,
            None => HardState { permits: Trios::ALL, ..record.hard_state },
        };

        // Until the new run id is synced and beyond a lying disk's reach, the old machine's memo could pass for current.
        let quiet_until = if found.moved { Time::MAX } else { now };
        let mut node = Consensus {
            now,
            term: hard_state.term,
            vote: hard_state.vote,
            permits: Permits::new(hard_state.permits),
            seats: hard_state.seats,
            halted: hard_state.halted,
            fenced_for: None,
            inventory: Default::default(),
            forced_recovery: hard_state.forced_recovery,
            standing: Standing::Unproven { mark: record.synced_to.end(), head, saved_head },
            refilling: record.refilling,
            term_may_be_old: found.term_may_be_old && memo.is_none(),
            proposed_trim: found.trim,
            ruined_next: found.ruined_next,
            log: Log::new(
                record.synced_to,
                found.holdings,
                found.unchained,
                trim,
                record.commit,
                found.checkpoints,
            ),
            role: Role::Follower(Following { leader: None, until: Time::MAX }),
            rounds: Default::default(),
            recovery: memo.is_none().then(|| Recovery::new(&mut rng, now)),
            quiet_until,
            repair: Repair::new(&config, now, found.searched_to, found.unnamed),
            retention: Retention::new(now),
            peers: Default::default(),
            strain: Default::default(),
            fitness: Default::default(),
            out: Default::default(),
            config,
            rng,
        };
        node.out.tell(Event::Booted { proven: memo.is_some(), why });
        node.raise_term(remembered_term);
        node.start(memo);
        node
    }

    /// The member of a cluster that is being founded: proven, since it has never promised anything.
    pub fn founding_memo(record: &Metadata) -> MemoMatch {
        let memo = Memo {
            hard_state: record.hard_state.clone(),
            chain: record.synced_to.clone(),
            trim: record.trim,
        };
        MemoMatch::ThisDisk(MemoFile { memo: Some(memo), ..Default::default() })
    }

    /// Whether nothing shows that this cluster ever began an election.
    pub fn is_pristine(&self) -> bool {
        let has_no_log = self.log.intact().next().is_none() && self.log.commit() == EntryId::GENESIS;
        self.term.0 == 0 && has_no_log
    }

    fn start(&mut self, memo: Option<Memo>) {
        self.new_stamp();
        let on_disk = self.log.intact().map(|range| range.last);
        let newest =
            on_disk.chain([self.log.end(), self.log.commit()]).map(|entry| entry.leader_id.term).max();
        self.raise_term(newest.unwrap_or(self.term));
        self.overrule_again();
        if let Some(mut memo) = memo {
            (self.standing, self.refilling) = (Standing::Proven, AckBound::default());
            // A crash can come between an entry's write and its memo. This node never acknowledged that entry,
            // but others may have, and this may be the last copy. So may one that damage has cut off from the rest.
            let beyond = Chain::piece_together(memo.chain.end(), self.log.intact());
            beyond.ranges().for_each(|range| memo.chain.push(range));
            let end = memo.chain.end();
            if self.answer_for(memo.chain, memo.trim) {
                self.cut(|range| range.after.end >= end.end && range.last.term_index() > end.term_index());
            }
            self.owe_everything();
            self.log.holes().to_vec().into_iter().for_each(|hole| self.out.tell(Event::Damaged(hole)));
        }
        for checkpoint in
            self.log.checkpoints().iter().filter(|checkpoint| checkpoint.stage == Stage::Written)
        {
            self.out.start(Task::Verify(checkpoint.at));
        }
        for member in self.config.peers().iter() {
            if let Some(address) = self.seats.moved_to(member) {
                self.out.tell(Event::Moved { member, address: address.into() });
            }
        }
        self.out.save();
        self.stand_soon();
    }

    pub(super) fn owe_everything(&mut self) {
        self.permits.owe_exactly(
            self.log.end().term_index().max(TermIndex { term: self.term, ..TermIndex::default() }),
        );
    }
}

/// The run id is not enough. A copy has that of its original, which may have run elsewhere since the memo was written.
fn doubt_memo(remembered: MemoMatch, found: &Found) -> MemoMatch {
    let is_doubtful = |memo: &Memo| found.copied || !accounts_for(memo, found);
    match remembered {
        MemoMatch::ThisDisk(kept) if kept.memo.as_ref().is_some_and(is_doubtful) => {
            MemoMatch::AnotherDisk(kept)
        }
        remembered => remembered,
    }
}

/// Whether nothing shows that the member has made promises anywhere but in this record. Otherwise it holds all permits.
fn is_own_record(config: &Config, found: &Found, record: &Metadata, remembered: &MemoMatch) -> bool {
    found.record.is_some()
        && !found.copied
        && !config.is_displaced(&record.hard_state.seats)
        && !matches!(remembered, MemoMatch::AnotherDisk(_))
}

/// For a disk with no metadata. If it is damaged rather than wiped, the memo's end serves as its mark: the node did
/// finish writing that entry, and may be the only one left that can say so.
fn stand_in_record(found: &Found, remembered: &MemoMatch) -> Metadata {
    let has_some_of =
        |memo: &Memo| found.holdings.ranges().iter().any(|range| memo.chain.overlap(range).is_some());
    // With no record, it counts as moved just if the metadata's files are still there.
    match remembered.memo_of_another_disk() {
        Some(memo) if found.moved || has_some_of(memo) => {
            Metadata { synced_to: memo.chain.clone(), ..Metadata::founding(&[]) }
        }
        _ => Metadata::founding(&[]),
    }
}

/// The highest entry that this node may have acknowledged, and how much of that is to be saved: what the next boot
/// could not work out again from the mark and the tail. The rest may come from a read error that passes.
fn heads(config: &Config, found: &Found, record: &Metadata, remembered: &MemoMatch) -> (AckBound, AckBound) {
    let remembered_end = remembered.memo_of_another_disk().map(|memo| AckBound::of(memo.chain.end()));
    // That the other disk was empty, as when a mount is missing, says nothing of this one.
    let left = found.other_disks_head.filter(|&head| head != AckBound::OPEN_ENDED);
    let to_save = record.head.max(remembered_end).max(left).unwrap_or_default();
    let head = found.head.max(AckBound::of(record.synced_to.end())).max(to_save);
    let needs_its_term = config.fsync_window.is_zero() && config.size > 1;
    match found.record {
        Some(_) => (head, to_save),
        None if needs_its_term && remembered_end.is_none() => (AckBound::OPEN_ENDED, AckBound::OPEN_ENDED),
        None => (head, head),
    }
}

/// A commit beyond the memo's chain shows that the files are not all as this node left them. That calls for a
/// recovery, not for R7's halt.
fn accounts_for(memo: &Memo, found: &Found) -> bool {
    let checkpoints = found.checkpoints.iter().map(|checkpoint| checkpoint.at);
    let ruled_out = |entry| {
        memo.hard_state.forced_recovery.as_ref().is_some_and(|forced_recovery| !forced_recovery.admits(entry))
    };
    let mut commits = checkpoints.chain(found.record.as_ref().map(|record| record.commit));
    commits.all(|commit| memo.chain.allows(commit) || ruled_out(commit))
}

/// With W = 0, a disk that is whole and reaches its mark and its head is as good as a memo.
fn honest_memo(
    config: &Config,
    found: &Found,
    record: &Metadata,
    trim: EntryId,
    head: AckBound,
) -> Option<Memo> {
    let chain = Chain::piece_together(trim, found.holdings.ranges().iter().copied());
    let whole =
        record.head.is_none() && chain.contains(record.synced_to.end()) && AckBound::of(chain.end()) >= head;
    let memo = Memo { hard_state: record.hard_state.clone(), chain, trim };
    (config.fsync_window.is_zero() && whole && accounts_for(&memo, found)).then_some(memo)
}
