//! `caulk backup follow` keeps up through faults, its own included, and any moment that it saved can be restored.

use crate::forced_recovery::{accept_loss, wait_for_state};
use crate::story::{EVENTUALLY, Story};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, caulk, poll, program};
use caulk_node::State;
use caulk_node::kv::{Command, Keys, Op, Outcome, Range, Revision};
use caulk_server::archive::{Archive, Moment};
use caulk_server::proto::etcdserverpb as pb;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Child;
use std::time::{Duration, SystemTime};

struct Follower {
    process: Child,
    dir: PathBuf,
}

impl Follower {
    fn start(cluster: &Cluster, flags: &str) -> Result<Follower> {
        let dir = cluster.dir().join("backups");
        let log = File::options().create(true).append(true).open(dir.with_extension("log"))?;
        let words = format!(
            "backup follow --dir {} --endpoints {} {flags}",
            dir.display(),
            cluster.endpoints().join(",")
        );
        let process =
            program("caulk")?.args(words.split_whitespace()).stdout(log.try_clone()?).stderr(log).spawn()?;
        Ok(Follower { process, dir })
    }

    fn kill(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }

    fn printed(&self) -> String {
        fs::read_to_string(self.dir.with_extension("log")).unwrap()
    }

    /// Waits until the cluster's present can be restored, and returns the revision that can.
    fn catch_up(&self, cluster: &Cluster) -> Result<i64> {
        let (wanted, now) = (everything(cluster)?.0, SystemTime::now());
        // A full backup may be ahead of the changes, and has none of the revisions in between.
        let has_changes = |archive: &Archive| {
            archive.last_file().is_ok_and(|file| file.is_some_and(|file| file.end().0.revision.0 >= wanted))
        };
        let latest = || Archive::open(&self.dir).ok().filter(has_changes)?.state_at(Moment::Latest).ok();
        let reached = poll(EVENTUALLY, || {
            latest().filter(|(store, stamp, _)| store.revision().0 >= wanted && stamp.at > now)
        });
        reached.map(|(store, ..)| store.revision().0).with_context(|| self.printed())
    }

    /// `DIR` stands for its folder. A failure has all that was printed.
    fn caulk(&self, words: &str) -> Result<String> {
        let output = caulk(words.replace("DIR", &self.dir.to_string_lossy()).split_whitespace())?;
        let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(output.status.success(), "{printed}");
        Ok(printed)
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.kill();
    }
}

/// A key, its value, its two revisions, its version and its lease.
type Row = (Vec<u8>, Vec<u8>, [i64; 4]);

/// And the revision.
fn everything(cluster: &Cluster) -> Result<(i64, Vec<Row>)> {
    let all = pb::RangeRequest { key: vec![0].into(), range_end: vec![0].into(), ..Default::default() };
    let read = || cluster[fastrand::choice(cluster.all())?].call(&all).ok()?.ok();
    let answer = poll(EVENTUALLY, read).context("no member answers")?;
    let rows = answer.kvs.into_iter();
    let rows = rows.map(|it| {
        (it.key.into(), it.value.into(), [it.create_revision, it.mod_revision, it.version, it.lease])
    });
    Ok((answer.header.context("no header")?.revision, rows.collect()))
}

fn put(cluster: &Cluster, key: &'static str, value_bytes: usize, lease: i64) -> Result<i64> {
    let put = pb::PutRequest {
        key: key.into(),
        value: vec![b'v'; value_bytes].into(),
        lease,
        ..Default::default()
    };
    Ok(cluster[0].call(&put)??.header.context("no header")?.revision)
}

#[test]
fn a_hundred_revisions_from_amid_faults_are_restored_as_clients_saw_them() -> Result<()> {
    let (mut story, flags) = (Story::begin()?, "--every 2s --keep 1000");
    let mut follower = Follower::start(&story, flags)?;
    follower.catch_up(&story)?;
    let mut seen = Vec::new();
    for fault in 0..4 {
        let [leader, b, c] = story.cast()?;
        let down = [vec![leader], vec![0], vec![], vec![leader, b, c]][fault].clone();
        story.power_loss(&down)?;
        if down.is_empty() {
            drop(follower);
            follower = Follower::start(&story, flags)?;
        }
        story.start(&down)?;
        for _ in 0..25 {
            std::thread::sleep(Duration::from_millis(fastrand::u64(..100)));
            seen.push(everything(&story)?);
        }
    }
    follower.catch_up(&story)?;
    follower.kill();
    let archive = Archive::open(&follower.dir)?;
    ensure!(archive.runs.len() == 1, "{}", follower.printed());
    for (revision, rows) in seen {
        let (store, ..) = archive.state_at(Moment::Revision(Revision(revision)))?;
        let all = Command::Op(Op::Range(Range { keys: Keys::all(), ..Range::default() }));
        let Ok(Outcome::Range { kvs, .. }) = store.read(&all, &[]).map(|it| it.outcome) else {
            unreachable!()
        };
        let restored = kvs.into_iter().map(|it| -> Row {
            (
                it.key.into(),
                it.value.into(),
                [it.create_revision.0, it.mod_revision.0, it.version, it.lease.0],
            )
        });
        ensure!(restored.eq(rows), "revision {revision} differs");
    }
    follower.caulk("backup verify DIR")?;
    fs::remove_file(&archive.runs[0].files[1].path)?;
    assert!(follower.caulk("backup verify DIR").unwrap_err().to_string().contains("is missing"));
    story.finish()
}

/// The names have 7 MB, so only its preface has them.
#[test]
fn a_huge_deletion_is_found_by_any_of_its_keys_and_both_sides_of_it_are_restored() -> Result<()> {
    let source = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
    let follower = Follower::start(&source, "")?;
    follower.catch_up(&source)?;
    let names = (0..12).map(|number| format!("k{number:02}").repeat(200_000)).chain(["kz".into()]);
    for name in names {
        source[0].call(&pb::PutRequest { key: name.into(), ..Default::default() })??;
    }
    source[0].call(&pb::DeleteRangeRequest { key: "k".into(), range_end: "l".into(), prev_kv: false })??;
    let revision = follower.catch_up(&source)?;
    let listed = follower.caulk("backup list --dir DIR --deleted kz")?;
    ensure!(listed.contains(&format!("deleted kz. Before it is --at {}", revision - 1)), "{listed}");
    for (revision, keys) in [(revision - 1, 13), (revision, 0)] {
        let (store, ..) = Archive::open(&follower.dir)?.state_at(Moment::Revision(Revision(revision)))?;
        assert_eq!(store.key_count(), keys);
    }
    Ok(())
}

#[test]
fn a_deleted_prefix_is_found_and_the_moment_before_it_is_restored_with_its_leases_and_users() -> Result<()> {
    let one = Options { nodes: 1, ..Options::default() };
    let source = Cluster::found(&one)?;
    let follower = Follower::start(&source, "")?;
    follower.catch_up(&source)?;
    let second = follower.caulk(&format!("backup follow --dir DIR --endpoints {}", source[0].endpoint()));
    assert!(second.unwrap_err().to_string().contains("another `caulk backup follow`"));
    source[0].call(&pb::LeaseGrantRequest { ttl: 5000, id: 7 })??;
    put(&source, "/app/a", 10, 7)?;
    put(&source, "/app/b", 10, 0)?;
    source[0].call(&pb::AuthUserAddRequest {
        name: "u".into(),
        password: "p".into(),
        ..Default::default()
    })??;
    let ((revision, rows), _) = (everything(&source)?, follower.catch_up(&source)?);
    let before = humantime::format_rfc3339_nanos(SystemTime::now()).to_string();
    source[0].call(&pb::DeleteRangeRequest {
        key: "/app/".into(),
        range_end: "/app0".into(),
        prev_kv: false,
    })??;
    source[0].call(&pb::LeaseRevokeRequest { id: 7 })??;
    follower.catch_up(&source)?;

    let found = follower.caulk("backup list --dir DIR --deleted /app/")?;
    assert!(
        found.ends_with(&format!("deleted /app/a and 1 more. Before it is --at {revision}\n")),
        "{found}"
    );
    assert!(follower.caulk("backup list --dir DIR")?.contains(&format!("to revision {}", revision + 1)));
    follower.caulk(&format!("backup extract --dir DIR --at {revision} DIR/moment"))?;
    for from in [format!("DIR --at {before}"), "DIR/moment".into()] {
        let mut copy = Cluster::new(&one)?;
        let printed = follower.caulk(&format!("restore {from} --data-dir {}", copy[0].data_dir.display()))?;
        let id = source[0].call(&pb::StatusRequest {})??.header.context("no header")?.cluster_id;
        assert!(printed.contains(&format!("It is cluster {id:x} (n1 at ")), "{printed}");
        copy.start(&[0])?;
        assert_eq!(everything(&copy)?.1, rows);
        assert_eq!(copy[0].call(&pb::LeaseTimeToLiveRequest { id: 7, keys: true })??.keys, ["/app/a"]);
        copy[0].call(&pb::AuthUserGetRequest { name: "u".into() })??;
    }
    Ok(())
}

#[test]
fn changes_that_were_trimmed_before_they_were_fetched_are_a_gap_that_is_told() -> Result<()> {
    let args = ["--segment-bytes=64KiB", "--retain-bytes=512KiB"].map(String::from).into();
    let cluster = Cluster::found(&Options { nodes: 1, args, ..Options::default() })?;
    let before = Follower::start(&cluster, "")?.catch_up(&cluster)?;
    let (missed, index) = (put(&cluster, "k", 1, 0)?, cluster[0].status()?.last_index);
    let is_trimmed = || {
        put(&cluster, "k", 30_000, 0).is_ok()
            && cluster[0].status().is_ok_and(|it| it.first_index > index + 2)
    };
    poll(EVENTUALLY, || is_trimmed().then_some(())).context("the log is never trimmed")?;

    let mut follower = Follower::start(&cluster, "--every 1s --keep 1")?;
    follower.catch_up(&cluster)?;
    poll(EVENTUALLY, || follower.printed().contains("Deleted ").then_some(())).context("none is rotated")?;
    follower.kill();
    for printed in [follower.printed(), follower.caulk("backup list --dir DIR")?] {
        assert!(printed.contains(" gap before ") && printed.contains("trimmed"), "{printed}");
    }
    let refusal = follower.caulk(&format!("backup extract --dir DIR --at {missed} DIR/moment")).unwrap_err();
    assert!(
        refusal.to_string().contains(&format!("the nearest before it is revision {before} ")),
        "{refusal}"
    );
    follower.caulk(&format!("backup extract --dir DIR --at {before} DIR/moment")).map(drop)
}

#[test]
fn a_forced_recovery_is_a_gap_that_is_told_and_what_came_before_it_is_kept() -> Result<()> {
    let mut story = Story::begin_idle(3, &[])?;
    let mut follower = Follower::start(&story, "--every 1s --keep 1")?;
    put(&story, "k", 1, 0)?;
    let before = follower.catch_up(&story)?;
    story.power_loss(&[0, 1, 2])?;
    story.start(&[0])?;
    wait_for_state(&story, &[0], State::Waiting)?;
    story.wipe(&[1, 2])?;
    story.start(&[1, 2])?;
    wait_for_state(&story, &[0], State::Lost)?;
    accept_loss(&story)?;

    assert!(follower.catch_up(&story)? > before);
    follower.kill();
    for printed in [follower.printed(), follower.caulk("backup list --dir DIR")?] {
        assert!(printed.contains(" gap before ") && printed.contains("`caulk recover` was run"), "{printed}");
    }
    follower.caulk(&format!("backup extract --dir DIR --at {before} DIR/moment"))?;
    story.clients.start();
    story.finish_after_a_loss()
}

#[test]
fn follow_signs_in_while_writes_are_slow_and_one_endpoint_refuses_at_once() -> Result<()> {
    let cluster = Cluster::found(&Options { nodes: 3, links: true, ..Options::default() })?;
    let root = || "root".to_owned();
    cluster[0].call(&pb::AuthUserAddRequest {
        name: root(),
        password: root().into(),
        ..Default::default()
    })??;
    cluster[0].call(&pb::AuthUserGrantRoleRequest { user: root(), role: root() })??;
    cluster[0].call(&pb::AuthEnableRequest {})??;
    let apart = cluster.all_but(&[cluster.wait_for_leader()?])[0];
    cluster.cut_off(&[apart]);
    cluster.wait_for(&[apart], "no leader", EVENTUALLY, |status| status.leader.is_none())?;
    // A member that is cut off comes to refuse at once only after a while. A blank one always does.
    let mut blank = Cluster::new(&Options { nodes: 1, ..Options::default() })?;
    blank.start(&[0])?;
    blank.wait_for(&[0], "blank", EVENTUALLY, |status| status.state == State::Blank)?;
    let follower =
        Follower::start(&cluster, &format!("--user root:root --endpoints {}", blank[0].endpoint()))?;
    let has_saved = || follower.printed().contains("Saved and verified").then_some(());
    poll(2 * EVENTUALLY, has_saved).with_context(|| follower.printed())
}
