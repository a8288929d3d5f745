//! Upgrading one member at a time, under checked load.

use crate::entries::has_entries_that_we_cannot_read;
use crate::step::{Step, expect_version, run, serve_with};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{BACKGROUND, Cluster, Options, PROMISED_RECOVERY, poll};
use caulk_lab::grpc::{self, Endpoint};
use caulk_lab::load::{self, Checks, Keys, Load, Pace, Plan, Shape, Threads, Window};
use caulk_node::Versions;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

/// For the calls to a member that clients have left to end.
const DRAIN: Duration = Duration::from_millis(500);

/// The manual's steps, while clients follow the members as they would behind a load balancer. They leave a member just
/// before it is stopped, and come back when its `/readyz` passes. So any call that fails was to a member that stayed up.
pub fn upgrade_go_back_and_finalize(step: Step) -> Result<()> {
    let story = |drill: &mut Drill| {
        drill.upgrade_and_go_back()?;
        drill.upgrade_and_finalize()?;
        drill.try_to_go_back()
    };
    under_load(step, Options::default(), story, |drill, window| {
        ensure!(window.failed_calls == 0, "{window}");
        drill.cluster[0].stop();
        let is_beyond_us = !Versions::SUPPORTED.contains(step.to);
        let has_unreadable = has_entries_that_we_cannot_read(&drill.cluster[0])?;
        ensure!(has_unreadable == is_beyond_us, "the entries are not of version {}", step.to);
        Ok(())
    })
}

/// Keepers of either program stand in for voters of the other, and what they hold outlasts a change of program.
pub fn upgrade_with_keepers(step: Step) -> Result<()> {
    let story = |drill: &mut Drill| {
        let (voters, keepers) = (drill.cluster.all(), drill.cluster.keepers());
        drill.roll(step.new, &voters)?;
        drill.ask("finalize", false, "held up by k1, k2; nothing was changed")?;
        drill.lean_on_keepers()?;
        drill.roll(step.new, &keepers)?;
        drill.roll(step.old, &voters)?;
        drill.lean_on_keepers()?;
        drill.roll(step.old, &keepers)?;
        drill.roll(step.new, &[keepers.clone(), voters].concat())?;
        drill.ask("finalize", true, &format!("The cluster is at version {}", step.to))?;
        expect_version(&drill.cluster, step.to)?;
        drill.lean_on_keepers()?;
        drill.take_out(keepers[0])?;
        step.expect_refusal(&mut drill.cluster[keepers[0]])?;
        drill.bring_back(keepers[0], step.new)
    };
    let options = Options { racks: &["a", "a", "b", "b", "c"], keepers: &["c", "d"], ..Options::default() };
    under_load(step, options, story, |_, window| {
        ensure!(window.failed_calls == 0, "{window}");
        Ok(())
    })
}

/// Each program recovers from the other's witnesses, refills from its log, and answers its survey of everyone.
pub fn suffer_outages_half_way(step: Step) -> Result<()> {
    let story = |drill: &mut Drill| {
        drill.roll(step.new, &[0, 1])?;
        drill.lose_power(&[2, 3, 4], Some(4))?;
        drill.roll(step.new, &[2])?;
        drill.lose_power(&[0, 1, 2], Some(0))?;
        // From that version on, the default is to report a blackout.
        if step.from >= caulk_node::Version::FIFTH {
            drill.cluster.resume_after_blackouts();
        }
        drill.lose_power(&drill.cluster.all(), None)
    };
    under_load(step, Options::default(), story, |drill, _| drill.cluster.stop_and_inspect())
}

/// Founds a cluster with the old program, and checks every answer that its clients get during the `story`.
fn under_load(
    step: Step,
    options: Options,
    story: impl FnOnce(&mut Drill) -> Result<()>,
    afterwards: impl FnOnce(&mut Drill, Window) -> Result<()>,
) -> Result<()> {
    // The log is short, so that each program writes checkpoints and starts from the other's.
    let args = ["--retain-bytes=4MiB", "--segment-bytes=1MiB"].map(String::from).into();
    let cluster = Cluster::found(&Options { args, program: serve_with(step.old)?, ..options })?;
    let endpoints = Endpoint::all(&grpc::plain(&cluster.endpoints())?)?;
    let (keys, threads) = (Arc::new(Keys::new(Shape { keys: 2_000, value_bytes: 400 })), Threads::new(1)?);
    BACKGROUND.block_on(load::populate(&endpoints, &keys))?;
    let plan = Plan::new(Pace::Open { rate: 1_000 });
    let mut load = BACKGROUND.block_on(Load::start(&endpoints, &keys, plan, &threads));

    let mut drill = Drill { step, cluster, endpoints };
    let outcome = (|| {
        story(&mut drill)?;
        BACKGROUND.block_on(load.finish_calls());
        let window = load.take_window();
        let checks = BACKGROUND.block_on(Checks::conclude(load, &drill.endpoints, &keys))?;
        println!("{window}\n{checks}");
        ensure!(checks.held(), "{window}\n{checks}");
        afterwards(&mut drill, window)
    })();
    drill.cluster.keep_on_error(outcome)
}

struct Drill {
    step: Step,
    cluster: Cluster,
    endpoints: Vec<Endpoint>,
}

impl Drill {
    fn upgrade_and_go_back(&mut self) -> Result<()> {
        let to = self.step.to;
        self.roll(self.step.new, &[0, 1, 2])?;
        self.ask("status", true, &format!("an upgrade to {to} is under way. It waits for n4 and n5"))?;
        self.ask("finalize", false, "held up by n4, n5; nothing was changed")?;
        self.roll(self.step.new, &[3, 4])?;
        self.ask("status", true, &format!("every member supports {to}. Run `caulk finalize`"))?;
        self.cluster
            .wait_for(&self.cluster.all(), "a trim", PROMISED_RECOVERY, |status| status.first_index > 1)?;
        self.roll(self.step.old, &self.cluster.all())?;
        expect_version(&self.cluster, self.step.from)
    }

    fn upgrade_and_finalize(&mut self) -> Result<()> {
        let to = self.step.to;
        self.roll(self.step.new, &self.cluster.all())?;
        self.take_out(4)?;
        self.ask("finalize", false, "held up by n5; nothing was changed")?;
        ensure!(!has_entries_that_we_cannot_read(&self.cluster[4])?, "version {to} is in use too soon");
        self.bring_back(4, self.step.new)?;
        expect_version(&self.cluster, self.step.from)?;

        self.ask("finalize", true, &format!("The cluster is at version {to}"))?;
        self.ask("finalize", true, &format!("The cluster is at version {to}"))?;
        expect_version(&self.cluster, self.step.to)?;
        let metrics = ureq::get(format!("{}/metrics", self.cluster[0].endpoint())).call()?;
        ensure!(metrics.into_body().read_to_string()?.contains(&format!("\ncaulk_cluster_version {to}\n")));
        Ok(())
    }

    /// The old program refuses whatever is left of the disk, and the new one then carries on from there.
    fn try_to_go_back(&mut self) -> Result<()> {
        self.take_out(1)?;
        self.step.expect_refusal(&mut self.cluster[1])?;
        run(
            self.step.old,
            &format!("inspect --data-dir {}", self.cluster[1].data_dir.display()),
            false,
            &self.step.refusal(),
        )?;
        self.cluster[1].ruin_metadata(&mut fastrand::Rng::new())?;
        self.step.expect_refusal(&mut self.cluster[1])?;
        self.bring_back(1, self.step.new)?;

        self.take_out(2)?;
        self.cluster[2].wipe()?;
        self.step.expect_refusal(&mut self.cluster[2])?;
        self.bring_back(2, self.step.new)
    }

    fn lose_power(&mut self, members: &[usize], wiped: Option<usize>) -> Result<()> {
        self.cluster.power_loss(members)?;
        wiped.map_or(Ok(()), |member| self.cluster[member].wipe())?;
        self.cluster.start(members)?;
        self.cluster.wait_until_whole()?;
        let are_ready =
            || self.cluster.all().iter().all(|&member| self.cluster[member].is_ready()).then_some(());
        poll(PROMISED_RECOVERY, are_ready).with_context(|| format!("not ready: {}", self.cluster.describe()))
    }

    fn lean_on_keepers(&mut self) -> Result<()> {
        let rack = [0, 1];
        rack.iter().try_for_each(|&member| self.take_out(member))?;
        let leader_leans = || {
            [2, 3, 4].iter().any(|&it| self.cluster[it].status().is_ok_and(|it| it.on_keepers)).then_some(())
        };
        poll(PROMISED_RECOVERY, leader_leans).context("no commit rests on the keepers")?;
        self.cluster.start(&rack)?;
        rack.iter().try_for_each(|&member| self.await_ready(member))
    }

    fn roll(&mut self, name: &str, members: &[usize]) -> Result<()> {
        members.iter().try_for_each(|&member| {
            self.take_out(member)?;
            self.bring_back(member, name)
        })
    }

    fn take_out(&mut self, member: usize) -> Result<()> {
        self.set_in_use(member, false);
        thread::sleep(DRAIN);
        let status = self.cluster[member].stop();
        ensure!(status.is_some_and(|status| status.success()), "it stopped with {status:?}");
        Ok(())
    }

    fn bring_back(&mut self, member: usize, name: &str) -> Result<()> {
        let node = &mut self.cluster[member];
        node.program = serve_with(name)?;
        node.start()?;
        self.await_ready(member)
    }

    /// A keeper has no clients.
    fn set_in_use(&self, member: usize, is_in_use: bool) {
        self.endpoints.get(member).inspect(|endpoint| endpoint.set_in_use(is_in_use));
    }

    fn await_ready(&mut self, member: usize) -> Result<()> {
        let path = if self.cluster.keepers().contains(&member) { "readyz/keeper" } else { "readyz" };
        let node = &self.cluster[member];
        poll(PROMISED_RECOVERY, || node.passes(path).then_some(()))
            .with_context(|| format!("not ready: {}", node.describe()))?;
        self.set_in_use(member, true);
        Ok(())
    }

    fn ask(&self, command: &str, succeeds: bool, words: &str) -> Result<()> {
        run(
            self.step.new,
            &format!("{command} --endpoints {}", self.cluster.endpoints().join(",")),
            succeeds,
            words,
        )
    }
}
