//! R1 and R6: how far a node believes its own disk when it starts.

use super::{Consensus, Following, Recovery, Repair, Retention, Role, Standing};
use crate::permits::{Permits, Serial, Trios};
use crate::{
    Chain, Config, Event, Found, Head, Identity, Log, Memo, Promises, Rank, Record, Remembered, Remembrance,
    Rng, Stage, Stays, Task, Term, Time,
};

impl Consensus {
    pub fn boot(config: Config, now: Time, seed: u64, found: Found, remembered: Remembered) -> Consensus {
        let record = found.record.clone().unwrap_or_else(|| stand_in_record(&found, &remembered));
        let remembered = doubt_memo(remembered, &found);
        let own_record = is_own_record(&config, &found, &record, &remembered);
        // With no record, the log that was trimmed would look lost. An entry that names a trim point may
        // never have been committed, but its leader wrote it only above a majority's checkpoint (R9).
        let trim = if found.record.is_some() { record.trim } else { found.trim };
        let (head, saved_head) = heads(&config, &found, &record, &remembered);
        let remembered_term = remembered.of_another_disk().map_or(Term::default(), |kept| kept.term);
        let stays = match &remembered {
            Remembered::ThisDisk(kept) if own_record => Some(kept.stays.clone()),
            _ => borrow_head(&config, &found, &remembered),
        };

        let (memo, why) = match remembered {
            _ if config.is_displaced(&record.promises.seats) => {
                (None, "its disk was last used at another address")
            }
            Remembered::ThisDisk(Remembrance { memo: None, .. }) => (None, "it had not finished recovering"),
            Remembered::ThisDisk(kept) => (kept.memo, "its memo shows that the machine kept its power"),
            _ if found.record.is_none() => (None, "no copy of its metadata can be read"),
            _ if !own_record => (None, "this is not the disk that it last ran on"),
            _ => match honest_memo(&config, &found, &record, trim, head) {
                Some(memo) => (Some(memo), "its disk is whole and is declared honest"),
                None => (None, "it may have lost power"),
            },
        };
        let mut rng = Rng::new(seed);
        let promises = match &memo {
            Some(memo) => memo.promises.clone(),
            None if own_record => record.promises,
            None => Promises { permits: Trios::ALL, serial: Serial::draw(&mut rng), ..record.promises },
        };
        let permits = if memo.is_none() && own_record { Permits::found } else { Permits::new };

        // Until the new run id is synced and beyond a lying disk's reach, the old machine's memo could pass for current.
        let quiet_until = if found.moved { Time::MAX } else { now };
        let mut node = Consensus {
            now,
            term: promises.term,
            vote: promises.vote,
            permits: permits(promises.permits, promises.serial),
            drops: Default::default(),
            fresh_drop: None,
            seats: promises.seats,
            stays: stays.unwrap_or_else(|| Stays::begin(&mut rng)),
            greeting: Default::default(),
            halted: promises.halted,
            fenced_for: None,
            inventory: Default::default(),
            ruling: promises.ruling,
            standing: Standing::Unproven { mark: record.to_mark.end(), head, saved_head },
            refilling: record.refilling,
            term_may_be_old: found.term_may_be_old && memo.is_none(),
            proposed_trim: found.trim,
            ruined_next: found.ruined_next,
            log: Log::new(
                record.to_mark,
                found.holdings,
                found.leftovers,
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
    pub fn founding_memo(record: &Record) -> Remembered {
        let memo =
            Memo { promises: record.promises.clone(), chain: record.to_mark.clone(), trim: record.trim };
        Remembered::ThisDisk(Remembrance { memo: Some(memo), stays: Stays::founding(), ..Default::default() })
    }

    /// Whether nothing shows that this cluster ever began an election.
    pub fn is_pristine(&self) -> bool {
        let has_no_log = self.log.intact().next().is_none() && self.log.commit() == Identity::GENESIS;
        self.term.0 == 0 && has_no_log
    }

    fn start(&mut self, memo: Option<Memo>) {
        self.new_stamp();
        if self.permits.held() == Trios::default() && self.permits.serial() != Serial::default() {
            self.drops[self.config.me].learn(self.permits.serial());
        }
        let on_disk = self.log.intact().map(|run| run.last);
        let newest = on_disk.chain([self.log.end(), self.log.commit()]).map(|entry| entry.reign.term).max();
        self.raise_term(newest.unwrap_or(self.term));
        self.overrule_again();
        if let Some(mut memo) = memo {
            (self.standing, self.refilling) = (Standing::Proven, Head::default());
            // A crash can come between an entry's write and its memo. This node never acknowledged that entry,
            // but others may have, and this may be the last copy. So may one that damage has cut off from the rest.
            let beyond = Chain::piece_together(memo.chain.end(), self.log.intact());
            beyond.runs().for_each(|run| memo.chain.push(run));
            let end = memo.chain.end();
            if self.answer_for(memo.chain, memo.trim) {
                self.cut(|run| run.after.end >= end.end && run.last.rank() > end.rank());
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
        self.permits.owe_exactly(self.log.end().rank().max(Rank { term: self.term, ..Rank::default() }));
    }
}

/// The run id is not enough. A copy has that of its original, which may have run elsewhere since the memo was written.
fn doubt_memo(remembered: Remembered, found: &Found) -> Remembered {
    let is_doubtful = |memo: &Memo| found.copied || !accounts_for(memo, found);
    match remembered {
        Remembered::ThisDisk(kept) if kept.memo.as_ref().is_some_and(is_doubtful) => {
            Remembered::AnotherDisk(kept)
        }
        remembered => remembered,
    }
}

/// Whether nothing shows that the member has made promises anywhere but in this record. Otherwise it holds all permits.
fn is_own_record(config: &Config, found: &Found, record: &Record, remembered: &Remembered) -> bool {
    found.record.is_some()
        && !found.copied
        && !config.is_displaced(&record.promises.seats)
        && !matches!(remembered, Remembered::AnotherDisk(_))
}

/// For a disk with no metadata. If it is damaged rather than wiped, the memo's end serves as its mark: the node did
/// finish writing that entry, and may be the only one left that can say so.
fn stand_in_record(found: &Found, remembered: &Remembered) -> Record {
    let has_some_of = |memo: &Memo| found.holdings.runs().iter().any(|run| memo.chain.overlap(run).is_some());
    // With no record, it counts as moved just if the metadata's files are still there.
    match remembered.memo_of_another_disk() {
        Some(memo) if found.moved || has_some_of(memo) => {
            Record { to_mark: memo.chain.clone(), ..Record::founding(&[]) }
        }
        _ => Record::founding(&[]),
    }
}

/// A disk that cannot tell where its log ended may offer the memo's word for it, for its peers to confirm.
///
/// They could not if the member can have been proven elsewhere without asking them: by an honest disk, or, if it
/// has never had an entry, by a second `caulk init`.
fn borrow_head(config: &Config, found: &Found, remembered: &Remembered) -> Option<Stays> {
    let is_open_ended = found.record.is_none() && found.head.term == Head::OPEN_ENDED.term;
    let end = remembered.memo_of_another_disk().map(|memo| memo.chain.end());
    let may_borrow = is_open_ended && !config.fsync_window.is_zero() && end != Some(Identity::GENESIS);
    remembered.stays().filter(|_| may_borrow)?.on_loan(end.map(Head::of))
}

/// The highest entry that this node may have acknowledged, and how much of that is to be saved: what the next boot
/// could not work out again from the mark and the tail. The rest may come from a read error that passes.
fn heads(config: &Config, found: &Found, record: &Record, remembered: &Remembered) -> (Head, Head) {
    let remembered_end = remembered.memo_of_another_disk().map(|memo| Head::of(memo.chain.end()));
    // That the other disk was empty, as when a mount is missing, says nothing of this one. Its loan does.
    let lent = remembered.stays().and_then(Stays::lent_head);
    let left =
        found.other_disks_head.and_then(|head| if head == Head::OPEN_ENDED { lent } else { Some(head) });
    let to_save = record.head.max(remembered_end).max(left).unwrap_or_default();
    let head = found.head.max(Head::of(record.to_mark.end())).max(to_save);
    let needs_its_term = config.fsync_window.is_zero() && config.size > 1;
    match found.record {
        Some(_) => (head, to_save),
        None if needs_its_term && remembered_end.is_none() => (Head::OPEN_ENDED, Head::OPEN_ENDED),
        None => (head, head),
    }
}

/// A commit beyond the memo's chain shows that the files are not all as this node left them. That calls for a
/// recovery, not for R7's halt.
fn accounts_for(memo: &Memo, found: &Found) -> bool {
    let checkpoints = found.checkpoints.iter().map(|checkpoint| checkpoint.at);
    let ruled_out = |entry| memo.promises.ruling.as_ref().is_some_and(|ruling| !ruling.admits(entry));
    let mut commits = checkpoints.chain(found.record.as_ref().map(|record| record.commit));
    commits.all(|commit| memo.chain.allows(commit) || ruled_out(commit))
}

/// With W = 0, a disk that is whole and reaches its mark and its head is as good as a memo.
fn honest_memo(config: &Config, found: &Found, record: &Record, trim: Identity, head: Head) -> Option<Memo> {
    let chain = Chain::piece_together(trim, found.holdings.runs().iter().copied());
    let whole =
        record.head.is_none() && chain.contains(record.to_mark.end()) && Head::of(chain.end()) >= head;
    let memo = Memo { promises: record.promises.clone(), chain, trim };
    (config.fsync_window.is_zero() && whole && accounts_for(&memo, found)).then_some(memo)
}
