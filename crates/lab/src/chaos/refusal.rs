//! The refusals that a round can make right, although it leaves every acknowledged write a copy.
//!
//! A harmed node may have held the only copy of an entry that was never acknowledged. If the entry is ruined
//! and the node's record of having synced it is not, no one can tell that it was not acknowledged, and the
//! cluster says `lost`. And after a blackout, only a person can say that a disk which was replaced is gone.

use super::trial::{Failure, Trial};
use crate::cluster::{PROMISED_RECOVERY, caulk, poll};
use anyhow::{anyhow, ensure};
use caulk_node::{ChangeStep, Loss, MemberKind, Status};
use std::time::{Duration, Instant};

impl Trial<'_> {
    /// A loss that some node reports now, if clients have been told of one in this round.
    pub fn reported_loss(&self) -> Option<Loss> {
        if self.clients.progress().losses_reported == self.round.losses_reported_before {
            return None;
        }
        self.cluster.all().into_iter().find_map(|node| self.cluster[node].status().ok()?.loss)
    }

    /// The loss must not be called certain, and must lie beyond the log of every node that was not harmed.
    /// Those are a majority, so no entry there was acknowledged.
    pub fn excuse(&mut self, loss: &Loss) -> Result<(), Failure> {
        if self.round.excused.contains(&loss.first)
            || self.cannot_be_denied(loss)
            || self.noise_leaves_a_doubt(loss)
            || self.three_of_four_forgot(loss)
            || self.is_the_price_of_keepers(loss)
        {
            return Ok(());
        }
        let harmed = Vec::from_iter(self.round.harmed.iter().copied());
        let unharmed = self.cluster.all_but(&harmed);
        let holds_it =
            |&node: &usize| self.cluster[node].status().is_ok_and(|at| at.last_index >= loss.first);
        if loss.certain || harmed.is_empty() || harmed.len() > unharmed.len() || unharmed.iter().any(holds_it)
        {
            return Err(Failure::NeedlessRefusal(anyhow!("{loss:?}, with only nodes {harmed:?} harmed")));
        }
        self.announce(format_args!("excused: {loss:?}"));
        self.round.excused.push(loss.first);
        self.report.lock().correct_refusals += 1;
        Ok(())
    }

    /// K3: three that went on alone all lose an entry that had not aged, one has a record of it, and two are too damaged to show
    /// that they had dropped it. The report is counted. `caulk recover` must then keep every acknowledged write.
    pub fn cannot_be_denied(&self, loss: &Loss) -> bool {
        let unharmed = self.cluster.all_but(&Vec::from_iter(self.round.harmed.iter().copied()));
        let status = |node: usize| self.cluster[node].status().ok();
        let trio = Vec::from_iter(self.round.harmed.iter().filter_map(|&node| Some((node, status(node)?))));
        // A leader that was cut off has a branch of its own.
        let is_deposed = |at: &Status| trio.iter().any(|(_, it)| it.term > at.term);
        let lacks_it =
            |&node: &usize| status(node).is_some_and(|at| at.last_index < loss.first || is_deposed(&at));
        // R5: a dropped write looks like a misplaced one, so two such logs cannot speak for a disk that is gone.
        let lacks_a_plain_log = trio.iter().any(|(_, it)| !self.round.directories.contains(&it.directory))
            && trio.iter().all(|(node, it)| self.round.ruined.contains(node) || it.last_index >= loss.first);
        self.round.lone_trio_forgot
            && [self.round.harmed.len(), trio.len()] == [3, 3]
            && (self.round.ruined.len() >= 2 || lacks_a_plain_log)
            && !loss.certain
            && loss.reason.contains("finished writing further")
            && unharmed.iter().all(lacks_it)
    }

    /// K3: a blackout harms a minority, and leaves noise in the unfinished write of one more disk. The intact disks are then too few
    /// to show that the entry was never committed. The report is counted. `caulk recover` must then keep every acknowledged write.
    pub fn noise_leaves_a_doubt(&self, loss: &Loss) -> bool {
        let unharmed = self.cluster.all_but(&Vec::from_iter(self.round.harmed.iter().copied()));
        self.round.all_went_dark
            && self.round.harmed.len() > unharmed.len()
            && !loss.certain
            && self.unharmed_lack(loss)
    }

    /// R5: a removal leaves four voters, and three of those drop syncs. Then a majority has no witness, or one disk alone shows the end.
    /// The report is counted. `caulk recover` must then keep every acknowledged write.
    pub fn three_of_four_forgot(&self, loss: &Loss) -> bool {
        let Some(change) = self.round.change.as_ref().filter(|_| self.cluster.all().len() == 5) else {
            return false;
        };
        let reasons = ["may have acknowledged more", "so the one that is left may have too"];
        // Five voters must survive this, so it is not enough that a change was asked for.
        let knows_of_four = |at: Status| {
            at.change.is_some() || at.members.iter().filter(|it| it.kind == MemberKind::Voter).count() == 4
        };
        self.round.harmed.iter().filter(|&&node| node != change.node).count() == 3
            && self.cluster.all().into_iter().any(|node| self.cluster[node].status().is_ok_and(knows_of_four))
            && !loss.certain
            && reasons.iter().any(|words| loss.reason.contains(words))
            && self.unharmed_lack(loss)
    }

    /// Whether every node that was not harmed answers, and its log ends before the `loss` begins.
    fn unharmed_lack(&self, loss: &Loss) -> bool {
        let unharmed = self.cluster.all_but(&Vec::from_iter(self.round.harmed.iter().copied()));
        unharmed.iter().all(|&node| self.cluster[node].status().is_ok_and(|at| at.last_index < loss.first))
    }

    /// Every disk that held the newest commits has lost power, so the cluster must say that it may have lost some. The report is
    /// counted. `caulk recover` must then keep every acknowledged write.
    pub fn is_the_price_of_keepers(&self, loss: &Loss) -> bool {
        self.round.kept_majority_went_dark && !loss.certain
    }

    /// Puts the excuse to the test: without the harmed disks the cluster must go on, and in the end every
    /// acknowledged write must be read back.
    pub fn wipe_the_harmed(&mut self) -> anyhow::Result<Duration> {
        let harmed = Vec::from_iter(self.round.harmed.iter().copied());
        self.cut_power(&harmed, &[])?;
        harmed.iter().try_for_each(|&node| self.cluster[node].wipe().and_then(|()| self.bring_back(node)))?;
        let due = Instant::now();
        let wrote =
            || self.clients.wrote_since(due).then_some(true).or_else(|| self.awaits_disks().then_some(false));
        match poll(PROMISED_RECOVERY, wrote) {
            Some(true) => Ok(due.elapsed()),
            Some(false) => self.give_up_disks(),
            None => match self.reported_loss().filter(|loss| self.is_rightly_still_reported(loss)) {
                Some(loss) => {
                    self.round.excused.push(loss.first);
                    self.force_recovery()
                }
                None => self.recover_two_voters(self.no_write()),
            },
        }
    }

    /// A report outlasts the disk that caused it, unless proven voters can deny it. Without those, the wiped disk needs a person anyway.
    ///
    /// A report begins where the best log ends. So it begins earlier now, if only the wiped disks had the entries before it. It must
    /// then pass the same test as at first: no unharmed node has any of it.
    fn is_rightly_still_reported(&self, loss: &Loss) -> bool {
        let is_the_same =
            |&first: &u64| first == loss.first || first > loss.first && self.unharmed_lack(loss);
        let is_unproven = |node: &usize| self.cluster[*node].status().is_ok_and(|status| !status.proven);
        let voters = self.cluster.all().len();
        let unproven = self.cluster.all().into_iter().filter(is_unproven).count();
        // R5: among fewer than five, no majority can be denied.
        !loss.certain
            && self.round.excused.iter().any(is_the_same)
            && (self.could_commit_at_once(unproven) || voters < 5 && unproven > voters / 2)
    }

    fn could_commit_at_once(&self, nodes: usize) -> bool {
        let voters = self.cluster.all().len() - usize::from(self.round.change.is_some());
        !self.window.is_zero() && nodes >= voters.min(4)
    }

    /// R5, row 4a: enough nodes to have committed at once are unproven, and wait for just such members and keepers as have
    /// had their directories replaced in this round.
    pub fn awaits_disks(&self) -> bool {
        let all = self.cluster.all();
        let statuses = Vec::from_iter(all.iter().filter_map(|&node| self.cluster[node].status().ok()));
        let is_replaced = |name: &String| {
            statuses.iter().any(|it| it.name == *name && !self.round.directories.contains(&it.directory))
                || self.round.replaced_keepers.iter().any(|&keeper| self.cluster[keeper].name == *name)
        };
        let waiting = statuses.iter().filter(|it| {
            !it.proven && it.detail.contains("the disks on record") && it.waiting_for.iter().all(is_replaced)
        });
        self.could_commit_at_once(waiting.count())
    }

    /// Says that those disks are gone. Every acknowledged write must be kept.
    pub fn give_up_disks(&mut self) -> anyhow::Result<Duration> {
        self.tally("waited for a replaced disk after a blackout");
        self.report.lock().correct_refusals += 1;
        self.round.losses_reported_at_fence.get_or_insert(self.clients.progress().losses_reported);
        self.force_recovery()
    }

    /// If that wiped one of only two voters, the other is no majority that could admit the empty disk (R12). It must
    /// then report a loss, and `caulk recover` must keep every acknowledged write. Any other `refusal` stands.
    fn recover_two_voters(&mut self, refusal: anyhow::Error) -> anyhow::Result<Duration> {
        if !self.wiped_one_of_two_voters() || self.reported_loss().is_none_or(|loss| loss.certain) {
            return Err(refusal);
        }
        self.force_recovery()
    }

    pub fn force_recovery(&mut self) -> anyhow::Result<Duration> {
        self.round.was_recovered = true;
        self.clients.expect_a_forced_recovery();
        self.tally("forced recovery");
        self.announce("caulk recover --accept-loss");
        let endpoints = self.cluster.endpoints().join(",");
        // A keeper may still be disabled, and no acknowledged write may depend on that one.
        let keepers = self.cluster.keepers().into_iter();
        let gone = Vec::from_iter(keepers.map(|keeper| format!("--gone={}", self.cluster[keeper].name)));
        let recover = ["recover", "--accept-loss", "--endpoints", &endpoints]
            .into_iter()
            .chain(gone.iter().map(String::as_str));
        let mut output = caulk(recover.clone())?;
        // Somebody here has every commit, so the highest branch is the true one. That is printed first.
        let printed = String::from_utf8_lossy(&output.stdout).into_owned();
        if let Some(branch) =
            printed.lines().find_map(|line| line.strip_prefix("Branch")?.split_whitespace().next())
        {
            output = caulk(recover.chain(["--keep", branch]))?;
        }
        ensure!(output.status.success(), "caulk recover failed: {}", String::from_utf8_lossy(&output.stderr));
        self.clients.wait_for_write()
    }

    /// Of three members, one was wiped, and another had not yet become a voter or had ceased to be one. A removal that is only
    /// announced leaves three voters, and they must go on.
    fn wiped_one_of_two_voters(&self) -> bool {
        let Some(change) = &self.round.change else { return false };
        let unharmed = self.cluster.all_but(&Vec::from_iter(self.round.harmed.iter().copied()));
        let knows_of_leaving = |&node: &usize| {
            let status = self.cluster[node].status();
            status.is_ok_and(|at| at.change == Some(ChangeStep::Switch) || at.members.len() < 3)
        };
        self.cluster.all().len() == 3
            && unharmed.contains(&change.node)
            && (!change.counted || unharmed.iter().any(knows_of_leaving))
    }
}
