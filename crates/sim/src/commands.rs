//! An administrator runs `caulk init` and `caulk replace`.

use super::console::Fate;
use super::nodes::NodeId;
use super::outcome::{Check, require};
use super::trace::note;
use super::world::World;
use caulk_admin::replace::{Newcomer, Options};
use caulk_node::ClusterId;

/// How a run ended. `None` if it was killed.
type Ending = Option<anyhow::Result<()>>;

impl World {
    /// Starts everyone, and runs `init` until it has founded the last of them. So faults may meet the first election.
    pub fn found(&mut self) -> Check {
        self.start_all(self.setup.everyone())?;
        let ending = self.init(self.oracle.cluster(), Fate::KilledAfter(2 * self.setup.everyone().len()))?;
        require!(!matches!(ending, Some(Err(_))), "the cluster could not be founded: {ending:?}");
        Ok(())
    }

    fn init(&mut self, cluster: ClusterId, fate: Fate) -> Check<Ending> {
        let (endpoints, timeout) = (Vec::from_iter(self.setup.everyone().iter()), self.patience());
        self.run_command(fate, async |console| {
            caulk_admin::init(console, &endpoints, cluster, timeout).await.map(drop)
        })
    }

    /// Starts `new`, and runs `replace` as a fleet's plan has it run.
    pub fn replace(&mut self, old: NodeId, new: NodeId, fate: Fate) -> Check<Ending> {
        note!(self, Story, "== replace {old:?} by {new:?}; it {fate:?}");
        self.tally.add("runs of replace", 1);
        let endpoints = Vec::from_iter(self.voters().iter());
        self.bring_in(new, false);
        self.start_all(self.running().with(new))?;
        let options = Options {
            old: self[old].address.clone(),
            new: self[new].address.clone(),
            newcomer: Newcomer::Planned,
            allow_shared_machine: false,
            timeout: self.setup.config.call_timeout() + self.patience(),
        };
        self.run_command(fate, async |console| {
            caulk_admin::replace(console, console, &endpoints, &options, |_| ()).await
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Remains, Rng};
    use crate::fault_kinds::Kill;
    use crate::setup::Setup;
    use crate::trace::Detail;
    use std::time::Duration;

    #[test]
    fn init_can_be_killed_after_any_request_and_run_again() {
        for (requests, pause) in (1..=10).flat_map(|requests| [(requests, 0), (requests, 20)]) {
            let mut world = World::new(Setup::plain(5), Rng::with_seed(0), Detail::Story);
            world.clients.wind_down(false);
            world.start_all(world.setup.everyone()).unwrap();
            // Members that are left unfounded join the others as if they had been wiped, and a majority of such cannot rule out a loss.
            world.begin_judging_by_era();
            // The oracle expects one id. The sixth request founds a member, so from then on it is the first run's.
            let mut ids = [ClusterId(7), world.oracle.cluster()];
            ids.rotate_left(usize::from(requests > 5));
            assert!(world.init(ids[0], Fate::KilledAfter(requests)).unwrap().is_none());
            world.run_for(Duration::from_secs(pause)).unwrap();
            if let Err(error) = world.init(ids[1], Fate::Finishes).unwrap().unwrap() {
                let is_founded = error.downcast_ref() == Some(&caulk_node::FoundingError::AlreadyFounded);
                assert!(is_founded && requests > 7, "after {requests} requests and {pause} s: {error:#}");
            }
            world.run_for(Duration::from_secs(20)).unwrap();
            assert_eq!(
                world.those(|status| status.counts).len(),
                5,
                "after {requests} requests and {pause} s"
            );
            assert_eq!(world.those(|status| status.takes_writes).len(), 1);
        }
    }

    /// H1291. n1 remembers the incarnations that n2 and n3 began while they tried to join it.
    #[test]
    fn init_ends_although_those_it_left_out_have_moved_or_had_their_clocks_set_back() {
        let (seconds, everyone) = (Duration::from_secs, Setup::plain(3).everyone());
        let mut failed = Vec::new();
        for (moves, pause) in [(true, 0), (true, 6), (false, 0), (false, 6)] {
            let mut world = World::new(Setup::plain(3), Rng::with_seed(0), Detail::Story);
            world.clients.wind_down(false);
            world.start_all(everyone).unwrap();
            world.begin_judging_by_era();
            assert!(world.init(world.oracle.cluster(), Fate::KilledAfter(4)).unwrap().is_none());
            world.run_for(seconds(6)).unwrap();
            for joiner in everyone.iter().skip(1) {
                let cut = Kill::PowerLoss { forget: Duration::ZERO, remains: Remains::Nothing };
                world.kill(joiner, cut).unwrap();
                if moves {
                    world.move_disk(joiner);
                } else {
                    world[joiner].host.state().clock_behind = seconds(600);
                }
            }
            world.start_all(everyone).unwrap();
            world.run_for(seconds(pause)).unwrap();
            let ending = world.init(world.oracle.cluster(), Fate::Finishes).unwrap().unwrap();
            world.run_for(seconds(20)).unwrap();
            if ending.is_err() || world.those(|status| status.counts) != everyone {
                failed.push((moves, pause));
            }
        }
        assert_eq!(failed, []);
    }
}
