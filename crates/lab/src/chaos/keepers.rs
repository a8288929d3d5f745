//! What can happen to a keeper, and the rounds that only a cluster with keepers has.
//!
//! Nothing that happens to one keeper may stop a cluster that would go on without keepers, but that a blackout waits for its disk as
//! for a voter's. So one often fails beside any other round.

use super::trial::{Failure, Trial, pick};
use crate::cluster::{PROMISED_RECOVERY, poll};
use crate::disk::Rng;
use crate::disk::damage::Files;
use anyhow::{Context, Result};
use caulk_node::Status;

/// Each voter's `--rack`, and each keeper's.
pub fn draw_labels(rng: &mut Rng, nodes: usize) -> (&'static [&'static str], &'static [&'static str]) {
    const TWO_TWO_ONE: &[&str] = &["a", "a", "b", "b", "c"];
    match nodes {
        5 => pick(
            rng,
            &[
                (TWO_TWO_ONE, &["c", "c"][..]),
                (TWO_TWO_ONE, &["d", "e"]),
                (&["a", "a", "a", "b", "c"], &["b", "c"]),
            ],
        ),
        _ => (&["a", "b", "c"], &["b", "c"]),
    }
}

impl Trial<'_> {
    /// Anything at all.
    pub fn fail_keeper(&mut self, keeper: usize) -> Result<()> {
        match self.rng.u8(..10) {
            0..5 => self.disable(keeper).map(|()| self.tally("keeper: disabled"))?,
            5 => {
                for _ in 0..self.rng.usize(1..5) {
                    if let Some(spot) =
                        Files::Any.spot(&self.cluster[keeper].disk()?, &mut self.rng.fork())?
                    {
                        self.harm_spot(keeper, &spot)?;
                    }
                }
                self.tally("keeper: damaged");
            }
            kind => {
                self.cut_power(&[keeper], &[keeper])?;
                let machine = &self.cluster[keeper];
                match (kind, self.backups.get(&keeper)) {
                    (6, _) => {
                        machine.wipe().map(|()| self.tally("keeper: wiped"))?;
                        self.round.replaced_keepers.insert(keeper);
                    }
                    (7, Some(backup)) => {
                        machine.restore(backup).map(|()| self.tally("keeper: old copy"))?;
                        self.round.replaced_keepers.insert(keeper);
                    }
                    (8, _) => {
                        // The first rack is the one that `labelled_outage` takes.
                        self.label(keeper, self.racks[0]);
                        self.tally("keeper: mislabelled");
                    }
                    _ => self.tally("keeper: rebooted"),
                }
                self.bring_back(keeper)?;
            }
        }
        self.forget_harm_to(keeper);
        Ok(())
    }

    /// Has both run under their own labels, without faults.
    pub fn bring_keepers_back(&mut self) -> Result<()> {
        for (keeper, rack) in self.cluster.keepers().into_iter().zip(self.keeper_racks) {
            if self.label(keeper, rack) {
                self.crash(&[keeper])?;
            }
            self.bring_back(keeper)?;
        }
        Ok(())
    }

    /// Both must come to count again, and every list of rosters must have let go of what came before.
    pub fn require_keepers(&mut self) -> Result<()> {
        let keepers = self.cluster.keepers();
        if keepers.is_empty() {
            return Ok(());
        }
        self.cluster.wait_for_keepers(&keepers)?;
        let is_settled = |status: &Status| matches!(&status.rosters[..], [only] if only.away.is_empty());
        self.cluster.wait_for(&self.cluster.all(), "one roster", PROMISED_RECOVERY, is_settled)?;
        for keeper in keepers {
            if !self.backups.contains_key(&keeper) || self.rng.bool() {
                self.back_up(keeper)?;
            }
        }
        Ok(())
    }

    /// For its next start. Returns whether that is a change.
    fn label(&mut self, keeper: usize, rack: &str) -> bool {
        let (wanted, mut flags) = (format!("--rack={rack}"), self.cluster[keeper].args.iter_mut());
        let flag = flags.find(|flag| flag.starts_with("--rack=")).expect("a keeper has a rack");
        std::mem::replace(flag, wanted.clone()) != wanted
    }

    /// Harm to a keeper excuses no refusal.
    fn forget_harm_to(&mut self, keeper: usize) {
        for set in [&mut self.round.harmed, &mut self.round.ruined, &mut self.round.unaware] {
            set.remove(&keeper);
        }
    }
}

/// Anything happens to both keepers and to a minority, with no time to recover. The others must take writes.
pub fn storm(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    let (keepers, minority) = (trial.cluster.keepers(), &order[..order.len() / 2]);
    for _ in 0..trial.rng.usize(3..12) {
        let (keeper, voter) = (pick(&mut trial.rng, &keepers), pick(&mut trial.rng, minority));
        match trial.rng.u8(..8) {
            0..3 => trial.fail_keeper(keeper)?,
            3..6 => trial.disable(voter)?,
            6 => trial.bring_back(voter)?,
            _ => trial.bring_back(keeper)?,
        }
        let longest = pick(&mut trial.rng, &[20, 200, 1500]);
        trial.wait_and_check(longest)?;
    }
    trial.require_writes("the keepers and a minority failed")
}

/// A bare majority commits with the keepers, and then loses power and forgets. One keeper may fail with them in any way. Or both lose
/// power, and one forgets: the cluster may then report a loss, but the other's entries must survive `caulk recover`.
pub fn kept_majority_forgets(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    let ((minority, majority), mut keepers) = (order.split_at(order.len() / 2), trial.cluster.keepers());
    trial.rng.shuffle(&mut keepers);
    trial.crash(minority)?;
    trial.require_writes("a minority crashed")?;
    // The gates open after 3 s, and count W later.
    std::thread::sleep(std::time::Duration::from_millis(3300) + trial.window);
    let longest = pick(&mut trial.rng, &[300, 6000]);
    trial.wait_and_check(longest)?;
    if trial.rng.u8(..3) == 0 {
        trial.tally("a majority and both its keepers lost power");
        trial.cut_power(&[majority, &keepers].concat(), &[majority, &keepers[..1]].concat())?;
        keepers.iter().for_each(|&keeper| trial.forget_harm_to(keeper));
        trial.round.kept_majority_went_dark = true;
    } else {
        trial.cut_power(majority, majority)?;
        trial.fail_keeper(keepers[0])?;
    }
    // These are a majority too, and may lack writes.
    order[..majority.len()].iter().try_for_each(|&node| trial.bring_back(node))?;
    trial.wait_and_check(3000)
}

/// One is removed while the leader crashes, and a minority fails beside the other. It is added again, with its disk or an empty one.
pub fn remove_and_add_again(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    let keeper = pick(&mut trial.rng, &trial.cluster.keepers());
    let (name, endpoints) = (trial.cluster[keeper].name.clone(), trial.cluster.endpoints().join(","));
    std::thread::scope(|scope| {
        scope.spawn(|| crate::cluster::caulk(["keeper", "remove", &name, "--endpoints", &endpoints]));
        trial.wait_and_check(trial.window.as_millis() as u64 * 2 + 100)?;
        trial.cut_power(&order[..1], &order[..1])?;
        Ok::<_, Failure>(trial.bring_back(order[0])?)
    })?;
    trial.require_writes("a voter returned during the removal of a keeper")?;
    // It is refused until that voter answers.
    let removed = poll(PROMISED_RECOVERY, || trial.cluster.remove_keeper(keeper).ok());
    removed.map_or_else(|| trial.cluster.remove_keeper(keeper), Ok).map_err(Failure::NeedlessRefusal)?;

    let minority = &order[..order.len() / 2];
    trial.crash(minority)?;
    trial.require_writes("a minority crashed beside one keeper")?;
    trial.crash(&[keeper])?;
    if trial.rng.bool() {
        trial.cluster[keeper].wipe()?;
    }
    trial.bring_back(keeper)?;
    trial.cluster.add_keepers(&[keeper]).context("with a minority down").map_err(Failure::NeedlessRefusal)
}
