//! The deterministic simulator: real nodes, on simulated machines, under a schedule that a seed decides.
//!
//! | Module | Knows |
//! |---|---|
//! | `setup` | what a seed switches on |
//! | `world`, `process`, `host`, `network` | how time passes, and how a node is fed |
//! | `mishap`, `faults` | what can go wrong |
//! | `schedule`, `wandering`, `liveness` | when it does, and what the cluster owes once it has stopped |
//! | `oracle` | what is truly on the disks, and so whether to recover or to refuse |
//! | `clients` | what the answers must be |
//! | `moving`, `ruling`, `aftermath` | what an operator does: replace a machine, or rule on a refusal |
//! | `script`, `fuzz` | stories that are written by hand instead, and forged bytes |

mod aftermath;
mod campaign;
mod clients;
mod dice;
pub mod disk;
mod faults;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod host;
mod liveness;
mod mishap;
mod moving;
mod network;
mod oracle;
mod outcome;
mod panics;
mod process;
mod rack;
mod ruling;
mod schedule;
#[cfg(test)]
mod script;
mod setup;
#[cfg(test)]
mod tests;
mod trace;
mod wandering;
mod world;

pub use campaign::{Args, Report, run};
pub use outcome::{Stop, Tally};
pub use setup::Climate;
pub use trace::Detail;

use crate::disk::Rng;
use dice::Dice;
use outcome::Check;
use setup::Setup;
use std::time::Duration;
use trace::note;
use world::World;

/// What became of one seed.
#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    /// `None` if every node served in the end, and every check held.
    pub stop: Option<Stop>,
    pub tally: Tally,
    pub slowest_recovery: Duration,
    pub trace: String,
}

pub fn run_seed(seed: u64, climate: Climate, detail: Detail) -> Run {
    let mut run = play(seed, climate, detail, World::overrule_refusal);
    // That operator may have missed members or met new faults, so the same refusal is reached again for another.
    if matches!(run.stop, Some(Stop::Excused(excuse)) if excuse.is_refusal()) {
        let again = play(seed, climate, detail, World::overrule_false_loss);
        if again.stop == run.stop {
            run.tally.add("excused refusals after which recover kept every commit", 1);
        } else {
            (run.stop, run.trace) = (again.stop, again.trace);
        }
    }
    run
}

/// A refusal that is right, or excused, is left to `operator`.
fn play(seed: u64, climate: Climate, detail: Detail, operator: fn(&mut World) -> Check) -> Run {
    let mut world = World::from_seed(seed, climate, detail);
    note!(world, Story, "seed {seed}: {:?}", world.setup);
    let result = panics::capture(|| {
        world.found()?;
        let episodes = world.rng.pick(climate.episodes());
        let result = match climate {
            Climate::Usual | Climate::Harsh => world.suffer_mixed_faults(seed, episodes),
            Climate::Rack => world.suffer_rack_outages(episodes).map_err(Stop::allowing_no_lost_write),
        };
        if result.as_ref().is_err_and(Stop::is_due_refusal) {
            operator(&mut world)?;
        }
        result
    });
    let stop = result.unwrap_or_else(|panic| Err(Stop::Violation(format!("the simulator {panic}")))).err();
    world.conclude(stop)
}

impl World {
    fn from_seed(seed: u64, climate: Climate, detail: Detail) -> World {
        let mut rng = Rng::with_seed(seed);
        World::new(Setup::draw(climate, &mut rng), rng, detail)
    }

    fn suffer_mixed_faults(&mut self, seed: u64, episodes: u32) -> Check {
        self.be_hostile(episodes)?;
        self.tally.add("steps under faults", self.steps);
        // Chosen without the dice, so that it adds to the other seeds and changes none of them.
        match seed % 32 {
            13 | 29 => self.wander_and_wipe()?,
            14 => self.tear_repairs()?,
            15 | 31 => self.destroy_newest_commit()?,
            _ => {}
        }
        self.demand_service()?;
        match seed % 32 {
            12 | 28 => self.wiped_majority_waits_for_recover(),
            _ => Ok(()),
        }
    }

    fn conclude(mut self, stop: Option<Stop>) -> Run {
        note!(self, Story, "== {}", stop.as_ref().map_or("all is well".into(), Stop::to_string));
        self.setup.everyone().iter().for_each(|member| _ = self.end_process(member));
        let mut tally = self.tally;
        tally.merge(&self.clients.tally);
        tally.merge(&self.oracle.tally);
        tally.add("steps", self.steps);
        tally.add("simulated seconds", self.now.as_secs());
        tally.add(
            match (self.setup.size(), self.setup.trusts_disks(), self.setup.config.strict_recovery) {
                (1, ..) => "seeds with one member",
                (3, ..) => "seeds with three members",
                (_, true, _) => "seeds with five members and no fsync window",
                (_, _, true) => "seeds with five members and strict recovery",
                _ => "seeds with five members",
            },
            1,
        );
        Run { stop, tally, slowest_recovery: self.slowest_recovery, trace: self.trace.text }
    }
}
