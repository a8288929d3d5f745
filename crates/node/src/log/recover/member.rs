//! A member's end of `caulk recover`: it takes each step, and says what it then holds.

use super::{Era, MAX_REVISION, Outlook, RecoverError, RecoverReply, RecoverStep};
use crate::log::work::Copies;
use crate::log::{Life, Occasion, Preview, Replica};
use caulk_consensus::{Condition, Consensus, EntryId, LeaderId, Member, Members};

impl Replica {
    /// Takes one step of `caulk recover`. `applied` is the last entry that the state in memory includes.
    pub fn handle_recover(
        &mut self,
        step: RecoverStep,
        applied: Option<EntryId>,
    ) -> Result<RecoverReply, RecoverError> {
        let (mut preview, mut read) = (None, None);
        // The disk may have been opened afresh since the last report.
        if matches!(step, RecoverStep::Preview(..) | RecoverStep::Keys(..)) {
            self.find_what_was_left_behind();
        }
        let accepted = match step {
            RecoverStep::Ask | RecoverStep::Meet(_) => {
                if let Life::Open(open) = &mut self.life {
                    if let RecoverStep::Meet(moved) = step {
                        open.consensus.meet_keepers(self.context.now(), moved);
                    }
                    open.consensus.ask_keepers(self.context.now());
                }
                Some(true)
            }
            RecoverStep::Preview(recovery, from) => {
                preview = self.opened().map(|open| open.preview(&self.context, &recovery, from));
                Some(true)
            }
            RecoverStep::Keys(chain, from) => {
                preview = self.opened().map(|open| open.keys_of(&self.context, &chain, from));
                Some(true)
            }
            RecoverStep::Remember(shown) => {
                self.remember_shown(shown);
                Some(true)
            }
            RecoverStep::Fence { cluster, version, era } => {
                if let Life::Blank(_) = self.life {
                    _ = self.open_disk(Occasion::Wiped(cluster, version));
                }
                if self.opened().is_some_and(|open| open.storage.cluster() != cluster) {
                    return Err(RecoverError::Mixed);
                }
                self.search_log_before_fence(era);
                self.with_open(|open, context| {
                    let fenced = open.consensus.fence(context.now(), era);
                    open.flush(context).map(|()| fenced)
                })
            }
            RecoverStep::Lift(seen) => self.with_open(|open, context| {
                let lifted = open.consensus.lift_fence(context.now(), seen);
                open.flush(context).map(|()| lifted)
            }),
            RecoverStep::Search(manifest) => self.with_open(|open, context| {
                let searching = open.consensus.search_by(context.now(), manifest);
                open.flush(context).map(|()| searching)
            }),
            RecoverStep::Apply(recovery) if recovery.first_revision > MAX_REVISION => {
                return Err(RecoverError::RevisionTooHigh(recovery.first_revision));
            }
            RecoverStep::Read(at, first) => {
                read = self.opened().and_then(|open| open.read_chunks(&self.context, at, first));
                Some(true)
            }
            RecoverStep::Store(chunks) => self.with_open(|open, context| {
                let is_fenced = open.consensus.fenced_for().is_some();
                if is_fenced {
                    open.store_chunks(context, chunks);
                }
                open.flush(context).map(|()| is_fenced)
            }),
            RecoverStep::Resume(resumption) => {
                self.forget_shown();
                self.with_open(|open, context| {
                    open.consensus.accept_doubt(context.now(), resumption);
                    open.flush(context).map(|()| true)
                })
            }
            RecoverStep::Blame(caught) => self.with_open(|open, context| {
                open.consensus.handle_caught(caught);
                open.flush(context).map(|()| true)
            }),
            RecoverStep::Apply(recovery) => {
                let applied = self.with_open(|open, context| {
                    let applied_it = open.consensus.apply_forced_recovery(context.now(), recovery);
                    open.flush(context).map(|()| applied_it)
                });
                applied.filter(|&it| it).inspect(|_| self.forget_shown())
            }
        };
        self.guard_by(preview.as_ref());
        if let Life::Failed(failed) = &self.life {
            return Err(RecoverError::Disk(failed.error().into()));
        }
        if accepted != Some(true) {
            return Err(RecoverError::NotFenced);
        }
        self.find_what_was_left_behind();
        // A plan that has been carried out, or overtaken by one that was, is nothing to go by.
        let began_at = self.consensus().map_or(0, |it| Era::of(it).leader_id.nonce);
        Ok(RecoverReply {
            is_stand_in: false,
            own: self.introduction(),
            version: self.version(),
            seeds: self.lists_of_members(),
            clock: self.context.machine.clock.wall_clock(),
            preview,
            shown: self.last_shown().filter(|shown| shown.at > began_at),
            copies: Copies {
                held: self.consensus().map_or(Vec::new(), |it| it.log().checkpoints().to_vec()),
                read,
            },
            guard: self.context.guard,
            outlook: self.consensus().map_or(Outlook::Waiting, outlook),
            awaited: match self.consensus().map(Consensus::condition) {
                Some(Condition::Waiting(members)) => members,
                _ => Members::default(),
            },
            unvoided: self.consensus().map(|it| it.unvoided(self.now())).unwrap_or_default(),
            report: self.opened().map(|open| {
                let mut report = open.consensus.report(applied);
                if open.is_disk_full(&self.context) {
                    report.note_full();
                }
                (open.storage.cluster(), report)
            }),
        })
    }

    /// The search holds up the node, and nothing is recovered while there is a leader.
    fn find_what_was_left_behind(&mut self) {
        if let Life::Open(open) = &mut self.life
            && open.consensus.leader().is_none()
        {
            open.find_what_was_left_behind();
        }
    }

    /// A node without a leader may never load its state. Its log may be all that is left to say that the cluster has users.
    pub fn look_for_authentication(&mut self) {
        let is_in_doubt = !self.is_guarded() && self.leader().is_none();
        let open = self.opened().filter(|open| is_in_doubt && open.consensus.fenced_for().is_none());
        self.guard_by(open.map(|open| open.last_page(&self.context)).as_ref());
    }

    fn guard_by(&mut self, page: Option<&Preview>) {
        if page.is_some_and(|it| it.shows_authentication) {
            self.context.guard = self.context.guard.max(caulk_storage::Guard::Once);
        }
    }

    /// Its `--initial-cluster`, unless that shows nothing, and the voters in its memo, if neither that nor its disk names just those.
    fn lists_of_members(&self) -> Vec<Vec<(String, String)>> {
        let flags = &self.context.config.initial_cluster;
        // To correct an old flag would take a restart, and that would cost the state in memory.
        let listed = || self.context.config.seeds().map(|address| Member::at(address));
        let knows_better = self.has_been_current
            && self.configuration().is_some_and(|known| {
                listed().any(|it| known.was_removed(it))
                    && listed().all(|it| known.get(it).is_some() || known.was_removed(it))
            });
        let remembered = self.remembered_voters();
        // A list of this node alone may be the default, or from before the cluster grew.
        let shows_nothing =
            flags.len() == 1 && !self.context.config.lists_existing_cluster && remembered.is_empty();
        // Most of one list need not be most of another, even of a part of it.
        let differs = remembered.len() != flags.len()
            || remembered.iter().any(|(_, address)| flags.iter().all(|it| it.1 != *address));
        // Its disk may be empty, or older than the memo.
        let has_only_the_memo = !remembered.is_empty()
            && differs
            && self.consensus().is_some_and(|it| {
                let known = it.configuration();
                let in_memo: Members = remembered.iter().map(|(_, address)| Member::at(address)).collect();
                known.members().iter().map(|info| info.member()).collect::<Members>().except(known.learners())
                    != in_memo
            });
        let flags = (!knows_better && !shows_nothing).then(|| flags.clone());
        flags.into_iter().chain(has_only_the_memo.then_some(remembered)).collect()
    }

    /// A node that has itself moved was given its flags after it wrote its memo. So where both have a name, the flags have its address.
    fn remembered_voters(&self) -> Vec<(String, String)> {
        let voters = self.opened().map_or(&[][..], |open| open.storage.remembered_voters());
        let has_moved = voters.iter().any(|(_, address)| address.is_empty());
        let newer = if has_moved { &self.context.config.initial_cluster[..] } else { &[] };
        let present = |voter: &(String, String)| match newer.iter().find(|flag| flag.0 == voter.0) {
            _ if voter.1.is_empty() => (voter.0.clone(), self.context.config.address.clone()),
            flag => flag.unwrap_or(voter).clone(),
        };
        voters.iter().map(present).collect()
    }

    /// A boot does not search everywhere, and a read that failed may work now. This must come first, since
    /// opening the disk again ends a fence.
    fn search_log_before_fence(&mut self, era: LeaderId) {
        let Some(consensus) = self.consensus() else { return };
        let is_complete = consensus.log().is_anchored() && consensus.log().is_complete();
        if !is_complete && consensus.fenced_for() != Some(era) {
            self.take_second_look(consensus.own_loss());
        }
    }
}

fn outlook(consensus: &Consensus) -> Outlook {
    match consensus.condition() {
        _ if consensus.takes_writes() => Outlook::TakesWrites,
        _ if consensus.leader().is_some() => Outlook::Led,
        _ if consensus.is_about_to_resume() => Outlook::Repairing,
        Condition::Serving => Outlook::Serving,
        Condition::Repairing | Condition::Recovering => Outlook::Repairing,
        Condition::Waiting(_) | Condition::Learning => Outlook::Waiting,
        // Only a person can end either, even where a plan finds every member on the directory that it knows of.
        Condition::Lost(_) | Condition::Unmounted(_) => Outlook::Lost,
    }
}
