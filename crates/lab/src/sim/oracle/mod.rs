//! The ground truth, against which the cluster is judged.
//!
//! The oracle sees every byte that is written and every fault. It asks no node what it holds: it compares the
//! disks with what was written. From that it knows whether an acknowledged entry still has a copy, and so
//! whether the cluster must recover or must refuse. It knows nothing of surveys or stamps.
//!
//! - `ledger`: every entry ever written, and the chain of those that were committed.
//! - `losses`: what each fault destroyed, and what follows from that.
//! - `duties`: that permits are kept, and that a failed sync is not forgiven.
//! - `rulings`: what `caulk recover` should keep.
//! - `platter`, `format`: how it reads a disk, and the little that it must know about the bytes.

mod duties;
mod format;
mod ledger;
mod losses;
mod platter;
mod rulings;

use super::host::{Activity, Host};
use super::outcome::{Check, Excuse, Stop, Tally, require};
use super::setup::Setup;
use super::trace::standing;
use crate::disk::Rng;
use crate::disk::damage::Spot;
use caulk_consensus::{Identity, Index, Member, Members, PerMember, Rank, Reign, Term};
use caulk_node::{ClusterId, Damage, Loss, Role, State, Status};
use caulk_storage::Content;
use duties::Duties;
use ledger::Ledger;
pub use ledger::Written;
pub use losses::Cause;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub struct Oracle {
    setup: Setup,
    hosts: Vec<Arc<Host>>,
    ledger: Ledger,
    duties: Duties,
    nodes: PerMember<Known>,
    /// From this entry on, the committed history may be rewritten, for nothing shows that it ever was.
    forgiven: Option<(Index, Excuse)>,
    checkpoints_injured: bool,
    /// Disks can forget a trim point, but what was deleted below it stays deleted.
    highest_trim_heard: Index,
    /// R9: a node that cannot read its metadata may take a trim from its log, committed or not.
    trim_without_metadata: Identity,
    pub tally: Tally,
}

/// What has happened to a node.
#[derive(Clone, Default)]
struct Known {
    /// Where its log ended when it was last seen.
    end: Identity,
    /// The same, when it was last seen proven. Beyond that, `end` is a target that it may never have written.
    proven_end: Rank,
    trim: Index,
    /// Where its log ended when it last served, unless its disk has lied since. Damage cannot hide that it got so far.
    reached: Rank,
    /// The highest entry that its disk held whole and then silently lost, since it last served.
    taken_back: Rank,
    /// The highest entry that a tear has left looking like damage, since it last served.
    torn_unseen: Rank,
    /// Since it last served, it has lost its memo, or come back with another disk.
    unproven: bool,
    memo_lost: bool,
    /// It has begun to recover, so its memo will not say where its log ended when its process next starts.
    recovering: bool,
    /// It has been damaged, and has not since read its whole disk and mended it.
    injured: bool,
    injured_while_running: bool,
    /// Since it last served, a fault has hidden where its log ended.
    end_hidden: bool,
    /// When that was last so. A disk that goes back in time brings it back.
    end_hidden_at: Option<Duration>,
    /// Since it last served, something rarer has done the same. Each of these is counted apart.
    end_blurred: Option<Excuse>,
    /// Since it last served, it has started from its one resting copy of the metadata, which no memo may know.
    fell_back: bool,
    wiped: bool,
    /// Since it last served, its disk has taken back something that was synced.
    has_lied: bool,
    /// What was synced when it lost power honestly, unless its disk has met another fault since.
    synced: Vec<Rc<Written>>,
    /// Entries in blocks that have become unreadable, until it serves with them mended. Only a write does that.
    unreadable: Vec<Rc<Written>>,
    /// The term in which it leads.
    leads: Option<u32>,
    /// Who led, and in which term, when it last started with nobody's word for it.
    led_at_start: Option<(Member, u32)>,
    /// Since it last served, a read has failed that need not fail again.
    misread: bool,
    /// The entries that it has called damaged since it last served, and since the last fault to its disk.
    confessed: Vec<RangeInclusive<u64>>,
}

/// What the world saw of one step.
pub struct Sighting {
    pub before: Status,
    pub era: Reign,
    pub commit: Identity,
    pub end: Identity,
    pub trim: Identity,
    pub sync_failed: bool,
    /// When the step ended.
    pub time: Duration,
}

impl Oracle {
    pub fn new(setup: &Setup, cluster: ClusterId, hosts: Vec<Arc<Host>>) -> Oracle {
        Oracle {
            setup: setup.clone(),
            hosts,
            ledger: Ledger::new(cluster),
            duties: Duties::default(),
            nodes: PerMember::default(),
            forgiven: None,
            checkpoints_injured: false,
            highest_trim_heard: Index(0),
            trim_without_metadata: Identity::GENESIS,
            tally: Tally::default(),
        }
    }

    fn host(&self, member: Member) -> &Host {
        &self.hosts[member.position()]
    }

    pub fn cluster(&self) -> ClusterId {
        self.ledger.cluster
    }

    pub fn trim(&self) -> Index {
        self.ledger.trim.index
    }

    pub fn newest_commit(&self) -> Identity {
        self.ledger.top()
    }

    pub fn holders_of_newest_commit(&self) -> Members {
        self.ledger.get(self.ledger.top()).map_or(self.setup.everyone(), |entry| self.copies(entry))
    }

    /// Those who have no need of anyone's word, though they may be down.
    pub fn proven(&self) -> Members {
        self.setup.everyone().filter(|member| !self.nodes[member].unproven)
    }

    pub fn is_unharmed(&self, member: Member) -> bool {
        !self.nodes[member].injured
    }

    pub fn was_injured_while_running(&self, member: Member) -> bool {
        self.nodes[member].injured_while_running
    }

    pub fn handle_start(&mut self, member: Member) {
        self.duties.handle_new_process(member);
        self.nodes[member].leads = None;
        self.forget_reign(member);
        let leaders =
            self.setup.everyone().iter().filter_map(|other| Some((other, self.nodes[other].leads?)));
        let leader = leaders.max_by_key(|&(_, term)| term).filter(|_| self.nodes[member].unproven);
        let known = &mut self.nodes[member];
        known.led_at_start = leader;
        known.injured_while_running = false;
        known.memo_lost |= known.recovering;
        let copies = known.injured.then(|| platter::metadata(&self.hosts[member.position()]).metadata_copies);
        // With no metadata it begins to recover, even if it dies before it is seen to.
        known.recovering |= known.unproven || copies == Some(0);
        known.fell_back |= copies == Some(1);
        self.look_for_metadata(member);
    }

    /// The member's other machine has taken its turn. For all that the oracle knows, that is a blank one.
    pub fn handle_other_machine(&mut self, member: Member, host: Arc<Host>) {
        self.duties.handle_new_process(member);
        self.hosts[member.position()] = host;
        self.nodes[member] = Known { unproven: true, memo_lost: true, end_hidden: true, ..Known::default() };
    }

    fn lacks_metadata(&self, member: Member) -> bool {
        self.nodes[member].injured && platter::mark(self.host(member)).is_none()
    }

    fn look_for_metadata(&mut self, member: Member) {
        if self.lacks_metadata(member) {
            self.trim_without_metadata = self.ledger.written_trim;
        }
    }

    /// A failed disk will be opened again. What the others write meanwhile is not on it.
    fn look_before_reopening(&mut self, member: Member) {
        if self.lacks_metadata(member) {
            for entry in self.survey(member) {
                if let Content::Trim(to) = entry.content
                    && to.index > self.trim_without_metadata.index
                {
                    self.trim_without_metadata = to;
                }
            }
        }
    }

    pub fn handle_activity(&mut self, member: Member, activity: &Activity) {
        if activity.renamed || !activity.writes.is_empty() {
            self.ledger.read_writes(&self.hosts[member.position()], &activity.writes);
        }
        if activity.read_failed {
            self.trim_without_metadata = self.ledger.written_trim;
            self.nodes[member].misread = true;
            self.forgive_the_traceless();
        }
        if activity.memo_deleted {
            self.handle_memo_lost(member);
        }
    }

    /// Returns the entries that are newly committed.
    pub fn handle_step(
        &mut self,
        member: Member,
        seen: &Sighting,
        status: &Status,
    ) -> Check<Vec<Rc<Written>>> {
        let known = &mut self.nodes[member];
        (known.end, known.trim) = (seen.end, Index(status.first_index.saturating_sub(1)));
        let has_failed = matches!(status.damage.first(), Some(Damage::Disk { .. }));
        known.recovering = !status.proven && (known.recovering || !has_failed);
        if status.proven {
            known.proven_end = seen.end.rank();
        }
        self.highest_trim_heard = self.highest_trim_heard.max(known.trim);
        if status.state == State::Serving {
            known.end_hidden_at = if known.end_hidden { Some(seen.time) } else { known.end_hidden_at };
            (known.unproven, known.memo_lost, known.end_hidden, known.wiped) = Default::default();
            (known.misread, known.end_blurred, known.fell_back) = Default::default();
            (known.taken_back, known.torn_unseen, known.has_lied) = Default::default();
            known.injured &= !status.verified || known.injured_while_running;
        }
        if has_failed {
            self.look_before_reopening(member);
        }
        check_standing(member, &seen.before, status)?;
        self.check_repairs(member, seen, status)?;
        self.check_neighbours(member, status)?;
        if status.state == State::Serving {
            self.nodes[member].reached = seen.end.rank();
            self.forget_mended_blocks(member);
        }
        self.check_vote(member, &seen.before, status)?;
        if status.role == Role::Leader && (seen.before.role, seen.before.term) != (Role::Leader, status.term)
        {
            self.tally.add("elections won", 1);
            self.check_winner(member, Term(status.term), seen.end)?;
        }
        if let Some(index) = self.ledger.fork(seen.commit)? {
            return Err(self.judge_rewrite(index, format!("{member:?} committed {:?}", seen.commit)));
        }
        self.notice_forgiven_rewrite()?;
        let entries = self.ledger.commit(seen.commit);
        let new_commit = entries.last().map(|entry| entry.identity);
        self.duties.check_permits(&self.setup, member, seen, status, new_commit)?;
        self.duties.check_memo(&self.setup, member, seen, status)?;
        self.tally.add("entries committed", entries.len() as u64);
        // A commit on top of what was forgiven shows that it had a trace after all.
        if !entries.is_empty() && self.forgiven.take().is_some() {
            self.forgive_the_traceless();
        }
        if self.ledger.trim.index < seen.trim.index && seen.trim.index <= self.trim_without_metadata.index {
            self.ledger.trim = seen.trim;
        }
        let decided = self.ledger.trim;
        require!(seen.trim.index <= decided.index, "{member:?} trims to {:?}, beyond {decided:?}", seen.trim);
        Ok(entries)
    }

    /// A node that recovers after a term was won may have helped to win it, and so has no vote left in it.
    fn check_vote(&mut self, member: Member, before: &Status, status: &Status) -> Check {
        let leads = (status.role == Role::Leader).then_some(status.term);
        if std::mem::replace(&mut self.nodes[member].leads, leads) != leads {
            self.forget_reign(member);
        }
        if let Some((leader, term)) = self.nodes[member].led_at_start
            && status.counters.recoveries > 0
            && status.counters.votes_cast > before.counters.votes_cast
        {
            let still_leads = self.nodes[leader].leads == Some(term) && !self.nodes[leader].unproven;
            require!(
                status.term > term || !still_leads,
                "{member:?} voted in term {term}, which {leader:?} had won"
            );
        }
        Ok(())
    }

    /// Once a reign is over, every disk may forget its term, and that may be won again.
    fn forget_reign(&mut self, leader: Member) {
        for known in &mut self.nodes.0 {
            known.led_at_start.take_if(|(member, _)| *member == leader);
        }
    }

    /// A torn write harms no entry that was synced, once the node has opened its disk again.
    fn check_neighbours(&mut self, member: Member, status: &Status) -> Check {
        if matches!(status.damage.first(), Some(Damage::Disk { .. })) {
            return Ok(());
        }
        for entry in std::mem::take(&mut self.nodes[member].synced) {
            // One that lies past the end of its log, both then and now, is a stray, which a boot may cut on purpose.
            let end = status.last_index.max(self.nodes[member].reached.index.0);
            let owed = self.ledger.trim.index.0 + 1..=end;
            let is_owed = owed.contains(&entry.identity.index.0) && !self.nodes[member].misread;
            require!(
                !is_owed || self.holds(member, &entry),
                "a torn write has ruined {:?} on {member:?}",
                entry.identity
            );
        }
        Ok(())
    }

    /// A node may serve without having met a block that cannot be read, so serving alone does not show it mended.
    fn forget_mended_blocks(&mut self, member: Member) {
        let mut unreadable = std::mem::take(&mut self.nodes[member].unreadable);
        unreadable
            .retain(|entry| entry.identity.index > self.nodes[member].trim && !self.holds(member, entry));
        self.nodes[member].unreadable = unreadable;
    }

    /// Known damage stays known until it is mended, also across a crash.
    fn check_repairs(&mut self, member: Member, seen: &Sighting, status: &Status) -> Check {
        let known = &mut self.nodes[member];
        for damage in status.damage.iter().filter(|damage| !seen.before.damage.contains(damage)) {
            if let Damage::Entries { first, last, .. } = *damage {
                known.confessed.push(first..=last);
            }
        }
        if status.state != State::Serving || known.confessed.is_empty() {
            return Ok(());
        }
        let confessed = std::mem::take(&mut known.confessed);
        let shared = self.ledger.branch(seen.end).last().map_or(seen.end, |entry| entry.parent);
        let owed = self.ledger.committed_after(seen.trim.index).iter();
        for entry in
            owed.take_while(|entry| self.ledger.is_committed(shared) && entry.identity.index <= shared.index)
        {
            let was_damaged = confessed.iter().any(|entries| entries.contains(&entry.identity.index.0));
            let is_sound =
                !was_damaged || self.nodes[member].injured_while_running || self.holds(member, entry);
            require!(is_sound, "{member:?} serves, and has not mended {:?}", entry.identity);
        }
        Ok(())
    }

    /// Votes can arrive late, so a winner need not hold what was committed in a later term than its own.
    fn check_winner(&self, member: Member, term: Term, end: Identity) -> Check {
        // A lone member proposes in the step in which it wins, and writes that in the next.
        if self.setup.size() == 1 && self.ledger.get(end).is_none() {
            return Ok(());
        }
        let first_lacked = self.ledger.fork(end)?.unwrap_or(Index(end.index.0 + 1));
        match self.ledger.committer(first_lacked) {
            Some(committer) if committer.reign.term <= term => {
                Err(self.judge_rewrite(first_lacked, format!("{member:?} won {term:?} with {end:?}")))
            }
            _ => Ok(()),
        }
    }

    /// A leader that never heard of a forgiven commit needs no election and no commit to go on without it. Once a
    /// majority is proven without it, that leader answers reads.
    fn notice_forgiven_rewrite(&self) -> Check {
        let Some((from, excuse)) = self.forgiven else { return Ok(()) };
        let first_lacked = |member: Member| {
            let end = self.nodes[member].end;
            let first = self.ledger.fork(end).ok()?.unwrap_or(Index(end.index.0 + 1));
            (first <= self.ledger.top().index).then_some(first)
        };
        let lacked: Vec<_> = self.proven().iter().filter_map(first_lacked).collect();
        let has_gone_on = lacked.len() >= self.setup.majority() && lacked.iter().any(|&first| from <= first);
        if has_gone_on { Err(Stop::Excused(excuse)) } else { Ok(()) }
    }

    fn judge_rewrite(&self, index: Index, deed: String) -> Stop {
        let entry = self.ledger.committed(index).expect("a rewrite is of something");
        match self.forgiven {
            Some((from, excuse)) if from <= index => Stop::Excused(excuse),
            _ => Stop::Violation(format!(
                "history is rewritten: {deed}, without the committed {:?}, of which {:?} hold a copy",
                entry.identity,
                self.copies(entry)
            )),
        }
    }

    /// A stopped node's disk must be whole, and hold each committed entry, byte for byte, at its offset.
    pub fn audit(&self, member: Member, status: &Status) -> Check {
        let owed = self.ledger.committed_after(self.nodes[member].trim);
        let lacked = owed.iter().find(|entry| !self.holds(member, entry)).map(|entry| entry.identity);
        require!(lacked.is_none(), "in the end {member:?} lacks {lacked:?}, and is {}", standing(status));
        let damage = self.damage(member);
        require!(damage.is_empty(), "in the end {member:?} serves, and inspection finds {damage:?}");
        let mut odd = None;
        platter::visit(self.host(member), |name, bytes| {
            if self.ledger.checkpoints.get(name).is_some_and(|first| first != bytes) {
                odd = Some(name.to_owned());
            }
        });
        require!(odd.is_none(), "{member:?}'s {odd:?} is not the same as the first one of that name");
        Ok(())
    }

    pub fn damage(&self, member: Member) -> Vec<String> {
        platter::inspect(self.host(member)).damage
    }

    /// A node reports this loss, and by the oracle there is none.
    pub fn deny_loss(&self, loss: Option<&Loss>, context: &str) -> Stop {
        let first = Index(loss.map_or(1, |loss| loss.first));
        let entries = self.ledger.ending_in(0..u64::MAX).filter(|entry| entry.identity.index == first);
        let copies: String =
            entries.map(|entry| format!(", {:?} is on {:?}", entry.identity, self.copies(entry))).collect();
        let (top, hidden) =
            (self.ledger.top(), self.setup.everyone().filter(|member| self.nodes[member].end_hidden));
        Stop::NeedlessRefusal(format!(
            "there is no loss ({top:?} is committed{copies}, {hidden:?} have lost their ends): {context}"
        ))
    }

    /// An excuse is for what may lie past the newest commit. It does not cover a report that names a committed entry.
    pub fn judge_refusal(&self, reason: Stop, loss: Option<&Loss>, context: &str) -> Stop {
        let names_a_commit = loss.is_some_and(|loss| loss.first <= self.ledger.top().index.0);
        if matches!(reason, Stop::Excused(_)) && names_a_commit {
            self.deny_loss(loss, context)
        } else {
            reason
        }
    }

    /// Whether a read has failed, and need not fail again, on some node that has not served since.
    pub fn has_misread(&self) -> bool {
        self.nodes.0.iter().any(|known| known.misread)
    }

    /// Even a report of loss that is soon taken back wakes a person. But a failed read is damage while it lasts.
    pub fn check_report(&self, loss: &Loss, context: &str) -> Check {
        let is_founded = self.has_misread() || self.why_refuse().is_some();
        if is_founded { Ok(()) } else { Err(self.deny_loss(Some(loss), context)) }
    }

    /// A byte of one of the newest entries, or just past them.
    pub fn spot_near_end(&self, member: Member, rng: &mut Rng) -> Option<Spot> {
        let end = if rng.bool() { self.nodes[member].end.end } else { self.ledger.top().end };
        let back = [100, 512, 512, 1500][rng.usize(..4)];
        self.spot(member, (end + 40).saturating_sub(rng.u64(..back + 40)))
    }

    /// A byte of an entry's header or payload. Most of a log with small batches is padding.
    pub fn spot_in_log(&self, member: Member, rng: &mut Rng) -> Option<Spot> {
        let entry = rng.choice(self.ledger.committed_after(self.nodes[member].trim))?;
        self.spot_in_entry(member, entry.identity, rng)
    }

    pub fn spot_in_entry(&self, member: Member, entry: Identity, rng: &mut Rng) -> Option<Spot> {
        let entry = self.ledger.get(entry)?;
        self.spot(member, entry.start() + rng.u64(..(entry.bytes.len() as u64).min(160)))
    }

    /// Where a byte of the log lies.
    pub fn spot(&self, member: Member, offset: u64) -> Option<Spot> {
        let mut spot = None;
        self.hosts[member.position()].disk.visit(|name, _, bytes| {
            if let Some(span) = format::segment(name).filter(|span| span.contains(&offset))
                && offset - span.start < bytes.len() as u64
            {
                spot = Some(Spot { file: name.into(), offset: offset - span.start });
            }
        });
        spot
    }

    /// Puts the fill back, as if the disk had dropped that one write.
    #[cfg(test)]
    pub fn unwrite(&self, member: Member, entry: &Written) {
        for at in (entry.start()..entry.identity.end).step_by(8) {
            self.overwrite(member, at, &format::fill(self.cluster(), at));
        }
    }

    /// Puts an entry back, as if the disk had dropped that part of what was written over it.
    #[cfg(test)]
    pub fn resurface(&self, member: Member, entry: &Written) {
        self.overwrite(member, entry.start(), &entry.bytes);
    }

    #[cfg(test)]
    fn overwrite(&self, member: Member, offset: u64, bytes: &[u8]) {
        use caulk_storage::Disk;
        let spot = self.spot(member, offset).expect("it is on the disk");
        let file = self.host(member).disk.open(&spot.file);
        file.and_then(|file| file.write(spot.offset, bytes)).expect("memory does not fail");
    }

    /// The entry that holds `value`, and where in it that is.
    #[cfg(test)]
    pub fn find(&self, value: &[u8]) -> Option<(&Written, u64)> {
        let mut entries = self.ledger.ending_in(0..u64::MAX);
        entries.find_map(|entry| Some((&**entry, memchr::memmem::find(&entry.bytes, value)? as u64)))
    }
}

/// Promise 4. A node may find damage later in the step in which it voted, or mend it earlier in that step.
fn check_standing(member: Member, before: &Status, after: &Status) -> Check {
    let is_damaged = |status: &Status| !status.damage.is_empty();
    let (old, new) = (&before.counters, &after.counters);
    let took_part = new.votes_cast > old.votes_cast || new.campaigns > old.campaigns;
    // A disk that has failed twice in the same way was open in between.
    let mut lasting = before.damage.iter().filter(|damage| !matches!(damage, Damage::Disk { .. }));
    let stayed_damaged = lasting.any(|damage| after.damage.contains(damage));
    require!(!(took_part && stayed_damaged), "{member:?} voted or stood, and is {}", standing(after));
    let is_fit = !is_damaged(after) && after.state == State::Serving;
    require!(
        after.role == Role::Follower || is_fit,
        "{member:?} has not stepped down, and is {}",
        standing(after)
    );
    require!(after.state != State::Serving || is_fit, "{member:?} serves, and is {}", standing(after));
    Ok(())
}
