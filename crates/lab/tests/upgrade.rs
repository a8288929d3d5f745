//! Upgrades and rollbacks, with two real programs: `caulk`, which supports version 1, and `caulk-next`, which also
//! supports a version 2 whose entries and messages the first cannot read. `cargo xtask next-version` builds that one.

use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{
    BACKGROUND, Cluster, Node, Options, PROMISED_RECOVERY, Program, built, poll, program,
};
use caulk_lab::grpc::{self, Endpoint};
use caulk_lab::load::{self, Checks, Keys, Load, Pace, Plan, Shape, Threads};
use caulk_node::kv::Effects;
use caulk_node::{Status, Version, Versions};
use caulk_storage::{Content, Effort, Fallback, Memory, Owner, Settings, Storage, entries};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

const OLD: &str = "caulk";
const NEW: &str = "caulk-next";
const NEXT: Version = Version(2);
const REFUSAL: &str = "run a caulk that supports version 2";
/// For the calls to a member that clients have left to end.
const DRAIN: Duration = Duration::from_millis(500);

/// The runbook's steps, while clients follow the members as they would behind a load balancer. They leave a member just
/// before it is stopped, and come back when its `/readyz` passes. So any call that fails was to a member that stayed up.
#[test]
fn under_load_a_cluster_is_upgraded_rolled_back_upgraded_and_finalized() -> Result<()> {
    // The log is short, so that each program writes checkpoints and starts from the other's.
    let args = ["--retain-bytes=4MiB", "--segment-bytes=1MiB"].map(String::from).into();
    let cluster = Cluster::found(&Options { args, ..Options::default() })?;
    let endpoints = Endpoint::all(&grpc::plain(&cluster.endpoints())?)?;
    let (keys, threads) = (Arc::new(Keys::new(Shape { keys: 2_000, value_bytes: 400 })), Threads::new(1)?);
    BACKGROUND.block_on(load::populate(&endpoints, &keys))?;
    let plan = Plan::new(Pace::Open { rate: 1_000 });
    let mut load = BACKGROUND.block_on(Load::start(&endpoints, &keys, plan, &threads));

    let mut drill = Drill { cluster, endpoints };
    let outcome = (|| {
        drill.upgrade_and_go_back()?;
        drill.upgrade_and_finalize()?;
        drill.try_to_go_back()?;

        BACKGROUND.block_on(load.finish_calls());
        let window = load.take_window();
        let checks = BACKGROUND.block_on(Checks::conclude(load, &drill.endpoints, &keys))?;
        println!("{window}\n{checks}");
        ensure!(window.failed_calls == 0 && checks.held(), "{window}\n{checks}");

        drill.cluster[0].stop();
        ensure!(has_entries_that_version_1_cannot_read(&drill.cluster[0])?, "version 2 was never used");
        Ok(())
    })();
    drill.cluster.keep_on_error(outcome)
}

struct Drill {
    cluster: Cluster,
    endpoints: Vec<Endpoint>,
}

impl Drill {
    fn upgrade_and_go_back(&mut self) -> Result<()> {
        self.roll(NEW, &[0, 1, 2])?;
        self.ask("status", true, "an upgrade to 2 is under way. It waits for n4 and n5")?;
        self.ask("finalize", false, "held up by n4, n5; nothing was changed")?;
        self.roll(NEW, &[3, 4])?;
        self.ask("status", true, "every member supports 2. Run `caulk finalize`")?;
        self.cluster
            .wait_for(&self.cluster.all(), "a trim", PROMISED_RECOVERY, |status| status.first_index > 1)?;
        self.roll(OLD, &self.cluster.all())?;
        expect_version(&self.cluster, Version::FIRST)
    }

    fn upgrade_and_finalize(&mut self) -> Result<()> {
        self.roll(NEW, &self.cluster.all())?;
        self.take_out(4)?;
        self.ask("finalize", false, "held up by n5; nothing was changed")?;
        ensure!(!has_entries_that_version_1_cannot_read(&self.cluster[4])?, "version 2 is in use too soon");
        self.bring_back(4, NEW)?;
        expect_version(&self.cluster, Version::FIRST)?;

        self.ask("finalize", true, "The cluster is at version 2")?;
        self.ask("finalize", true, "The cluster is at version 2")?;
        expect_version(&self.cluster, NEXT)?;
        let metrics = ureq::get(format!("{}/metrics", self.cluster[0].endpoint())).call()?;
        ensure!(metrics.into_body().read_to_string()?.contains("\ncaulk_cluster_version 2\n"));
        Ok(())
    }

    /// The old program refuses whatever is left of the disk, and the new one then carries on from there.
    fn try_to_go_back(&mut self) -> Result<()> {
        self.take_out(1)?;
        expect_refusal(&mut self.cluster[1])?;
        run(OLD, &format!("inspect --data-dir {}", self.cluster[1].data_dir.display()), false, REFUSAL)?;
        self.cluster[1].ruin_metadata(&mut fastrand::Rng::new())?;
        expect_refusal(&mut self.cluster[1])?;
        self.bring_back(1, NEW)?;

        self.take_out(2)?;
        self.cluster[2].wipe()?;
        expect_refusal(&mut self.cluster[2])?;
        self.bring_back(2, NEW)
    }

    fn roll(&mut self, name: &str, members: &[usize]) -> Result<()> {
        members.iter().try_for_each(|&member| {
            self.take_out(member)?;
            self.bring_back(member, name)
        })
    }

    fn take_out(&mut self, member: usize) -> Result<()> {
        self.endpoints[member].set_in_use(false);
        thread::sleep(DRAIN);
        let status = self.cluster[member].stop();
        ensure!(status.is_some_and(|status| status.success()), "it stopped with {status:?}");
        Ok(())
    }

    fn bring_back(&mut self, member: usize, name: &str) -> Result<()> {
        let node = &mut self.cluster[member];
        node.program = serve_with(name)?;
        node.start()?;
        poll(PROMISED_RECOVERY, || node.is_ready().then_some(()))
            .with_context(|| format!("not ready: {}", node.describe()))?;
        self.endpoints[member].set_in_use(true);
        Ok(())
    }

    fn ask(&self, command: &str, succeeds: bool, words: &str) -> Result<()> {
        run(NEW, &format!("{command} --endpoints {}", self.cluster.endpoints().join(",")), succeeds, words)
    }
}

#[test]
fn a_backup_keeps_its_version_and_one_from_before_is_the_way_back() -> Result<()> {
    // It is founded at the newest version that all its members support.
    let mut cluster = Cluster::new(&Options { nodes: 3, program: serve_with(NEW)?, ..Options::default() })?;
    cluster[2].program = serve_with(OLD)?;
    cluster.start(&cluster.all())?;
    cluster.init()?;
    cluster[2].stop();
    cluster[2].program = serve_with(NEW)?;
    cluster.start(&[2])?;
    poll(PROMISED_RECOVERY, || cluster[2].is_ready().then_some(())).context("n3 is not ready")?;

    let endpoints = format!("--endpoints {}", cluster.endpoints().join(","));
    let back_up = |name: &str| -> Result<String> {
        let dir = cluster.dir().join(name);
        run(NEW, &format!("backup take --dir {} {endpoints}", dir.display()), true, "Saved")?;
        Ok(fs::read_dir(dir)?.next().context("no backup")??.path().display().to_string())
    };
    let before = back_up("before")?;
    run(NEW, &format!("finalize {endpoints}"), true, "version 2")?;
    expect_version(&cluster, NEXT)?;
    let after = back_up("after")?;

    run(OLD, &format!("backup verify {after}"), false, REFUSAL)?;
    for (name, file, version) in
        [(OLD, &before, Version::FIRST), (NEW, &before, Version::FIRST), (NEW, &after, NEXT)]
    {
        let mut copy = Cluster::new(&Options { nodes: 1, program: serve_with(name)?, ..Options::default() })?;
        let (data_dir, run_dir) = (copy[0].data_dir.display(), copy[0].run_dir.display());
        run(name, &format!("restore {file} --data-dir {data_dir} --run-dir {run_dir}"), true, "Restored")?;
        copy.start(&[0])?;
        copy.wait_for_leader()?;
        expect_version(&copy, version)?;
    }
    Ok(())
}

#[test]
fn a_member_that_is_added_later_must_support_the_version() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, program: serve_with(NEW)?, ..Options::default() })?;
    expect_version(&cluster, NEXT)?;
    let added = cluster.add_machine()?;
    cluster.add_learner(cluster[added].peer_address)?;
    expect_refusal(&mut cluster[added])?;
    cluster[added].program = serve_with(NEW)?;
    cluster.catch_up_as_learner(added)?;
    expect_version(&cluster, NEXT)
}

fn serve_with(name: &str) -> Result<Program> {
    let path = built(name).ok().filter(|path| path.is_file());
    path.map(Program::CaulkAt).with_context(|| format!("there is no {name}; run `cargo xtask next-version`"))
}

fn run(name: &str, line: &str, succeeds: bool, words: &str) -> Result<()> {
    let output = program(name)?.args(line.split_whitespace()).output()?;
    let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success() == succeeds && printed.contains(words), "{name} {line}:\n{printed}");
    Ok(())
}

fn expect_version(cluster: &Cluster, version: Version) -> Result<()> {
    let is_at_it = |status: &Status| status.cluster_version == Some(version);
    cluster.wait_for(&cluster.all(), &format!("version {version}"), PROMISED_RECOVERY, is_at_it).map(drop)
}

/// Starts the old program, which must say what to do, exit, and leave every file as it was.
fn expect_refusal(node: &mut Node) -> Result<()> {
    let (before, logged) = (files(&node.data_dir)?, fs::read(&node.log).unwrap_or_default().len());
    node.program = serve_with(OLD)?;
    node.start()?;
    let status = poll(PROMISED_RECOVERY, || node.exited()).context("the old program runs")?;
    node.crash();
    let said = fs::read_to_string(&node.log)?.split_off(logged);
    ensure!(status.code() == Some(1) && said.contains(REFUSAL), "it ended with {status}, and said:\n{said}");
    ensure!(files(&node.data_dir)? == before, "the old program changed {}'s files", node.name);
    Ok(())
}

fn files(dir: &Path) -> io::Result<BTreeMap<std::ffi::OsString, Vec<u8>>> {
    fs::read_dir(dir)?
        .map(|file| file.and_then(|file| Ok((file.file_name(), fs::read(file.path())?))))
        .collect()
}

/// This test is built like the old program, so it has that one's decoder.
fn has_entries_that_version_1_cannot_read(node: &Node) -> Result<bool> {
    let settings = Settings {
        owner: Owner { name: node.name.clone(), address: String::new() },
        versions: Versions { oldest: Version::FIRST, newest: NEXT },
        segment_bytes: 1 << 20,
        io_unit_bytes: 1 << 20,
        recyclable_bytes: 0,
        may_lie: true,
        is_unpacking: false,
        effort: Effort::Full,
        gives_up_unreadable: false,
        keeps_reserve: true,
        only_reads: false,
    };
    let (disk, nothing) = (
        caulk_server::open_data_dir(&node.data_dir)?,
        Fallback { cluster: None, directory: None, goes_by_checkpoints: false },
    );
    let boot = Storage::open(disk, &mut NoMemory, settings, 0, nothing)?.context("the directory is blank")?;
    let reader = boot.storage.reader(&boot.found.holdings);
    for range in boot.found.holdings.ranges() {
        let batch = reader.batch(range.after, u64::MAX, u64::MAX).ok().context("the log cannot be read")?;
        let is_unreadable = |content: &Content| matches!(content, Content::Data(payload) if Effects::decode(payload).is_err());
        if entries(&batch).any(|entry| is_unreadable(&entry.content)) {
            return Ok(true);
        }
    }
    Ok(false)
}

struct NoMemory;

impl Memory for NoMemory {
    fn load(&mut self) -> Option<Vec<u8>> {
        None
    }

    fn store(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn delete(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn machine(&self) -> u64 {
        1
    }
}
