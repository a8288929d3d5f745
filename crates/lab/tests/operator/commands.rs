//! `init`, `status`, `inspect`, `dev` and `completions`.

use crate::{Running, command, endpoints, fails, post, succeeds, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, poll};
use caulk_node::{ClusterId, Configuration, Founding, FoundingError, Introduction, State};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};

fn blank_cluster() -> Result<Cluster> {
    let mut cluster = Cluster::new(&Options::default())?;
    cluster.start(&cluster.all())?;
    cluster.wait_for(&cluster.all(), "blank", PROMISED_RECOVERY, |status| status.state == State::Blank)?;
    Ok(cluster)
}

#[test]
fn init_needs_every_member() -> Result<()> {
    let mut cluster = blank_cluster()?;
    fails(&format!("init --endpoints {}", cluster.endpoints()[..3].join(",")), "must lead to each of")?;
    cluster.crash(&[4]);
    fails(&format!("init --timeout 1s {}", endpoints(&cluster)), "every member must answer")?;
    fails(&format!("status {}", endpoints(&cluster)), "Start n5.")?;
    cluster.start(&[4])?;
    succeeds(&format!("init {}", endpoints(&cluster)))?;
    succeeds(&format!("status {}", endpoints(&cluster))).map(drop)
}

#[test]
fn an_interrupted_init_can_be_run_again() -> Result<()> {
    for founded in [0, 1, 2] {
        let cluster = blank_cluster()?;
        let ask = |url: &String, phase: &Founding| -> Result<Introduction> {
            let answer = post(url, "/admin/founding", &serde_json::to_string(phase)?)?;
            Ok(serde_json::from_str::<Result<_, FoundingError>>(&answer)??)
        };
        let (urls, reserve) = (cluster.endpoints(), Founding::Reserve(ClusterId(7)));
        let founders: Vec<_> = urls.iter().map(|url| ask(url, &reserve)).collect::<Result<_>>()?;
        let found =
            Founding::Found { cluster: ClusterId(7), configuration: Configuration::founding(&founders)? };
        urls[..founded].iter().try_for_each(|url| ask(url, &found).map(drop))?;
        succeeds(&format!("init {}", endpoints(&cluster)))
            .with_context(|| format!("{founded} were founded"))?;
        cluster.wait_until_serving(&cluster.all())?;
    }
    Ok(())
}

/// A relay holds back the last member's reservation, while a rival takes over the first member's.
#[test]
fn an_init_that_another_has_overtaken_founds_nobody() -> Result<()> {
    let cluster = blank_cluster()?;
    let (relay, mut urls) = (TcpListener::bind("127.0.0.1:0")?, cluster.endpoints());
    urls[4] = format!("http://{}", relay.local_addr()?);
    let (first, last) = (urls[0].clone(), cluster[4].client_address);
    std::thread::spawn(move || -> Result<()> {
        for (count, near) in relay.incoming().enumerate() {
            // The connection before this one asked for the status.
            if count == 1 {
                post(&first, "/admin/founding", &serde_json::to_string(&Founding::Reserve(ClusterId(7)))?)?;
            }
            let (near, far) = (near?, TcpStream::connect(last)?);
            for (mut from, mut to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
                std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
        Ok(())
    });
    fails(&format!("init --endpoints {}", urls.join(",")), "another init")?;
    for node in cluster.all() {
        ensure!(cluster[node].status()?.state == State::Blank, "the rival could give n1 another id");
    }
    succeeds(&format!("init {}", endpoints(&cluster))).map(drop)
}

#[test]
fn status_finds_the_other_members_and_names_those_that_are_missing() -> Result<()> {
    let mut cluster = Cluster::found(&Options::default())?;
    let follower = cluster.all_but(&[cluster.wait_for_leader()?])[0];
    let through_one = format!("status --json --endpoints {}", cluster[follower].endpoint());
    let healthy = || {
        serde_json::from_str::<Value>(&succeeds(&through_one).ok()?)
            .ok()
            .filter(|it| it["condition"] == "healthy")
    };
    let report = poll(PROMISED_RECOVERY, healthy).context("one endpoint does not lead to all five")?;
    ensure!(report["takes_writes"] == true && report["nodes"][4]["state"] == "serving", "{report}");

    cluster.crash(&[2, 3, 4]);
    let status = format!("status {}", endpoints(&cluster));
    poll(PROMISED_RECOVERY, || fails(&status, "Bring back n3, n4 and n5").ok()).context("it names no one")?;
    Ok(())
}

#[test]
fn status_of_a_fleet_puts_the_worst_first() -> Result<()> {
    let cluster = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
    let silent = TcpListener::bind("127.0.0.1:0")?;
    let dead = vec![silent.local_addr()?.to_string(); 5].join(",");
    let file = cluster.dir().join("fleet");
    let racks: String = (1..100).map(|n| format!("dead-{n} {dead}\n")).collect();
    fs::write(&file, format!("alive {}\n{racks}", cluster[0].endpoint()))?;
    let status = format!("status --all --clusters {}", file.display());
    let printed = fails(&status, "1 of 100 clusters take writes: 99 unreachable, 1 healthy.")?;
    ensure!(printed.find("dead-99") < printed.find("alive"), "{printed}");
    Ok(())
}

/// Root may write whatever a file's mode is, so this asks the kernel how the files were opened.
#[test]
fn inspect_needs_no_right_to_write() -> Result<()> {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
    let mut cluster = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
    cluster[0].stop();
    let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
    inotify::add_watch(&events, &cluster[0].data_dir, WatchFlags::CLOSE_WRITE)?;
    cluster[0].inspect()?;
    let read = rustix::io::read(&events, &mut [0; 1024]);
    ensure!(read == Err(rustix::io::Errno::AGAIN), "a file was opened for writing");
    Ok(())
}

#[test]
fn inspect_leaves_alone_what_it_cannot_verify() -> Result<()> {
    let cluster = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
    fails(&format!("inspect --data-dir {}", cluster[0].data_dir.display()), "in use")?;
    let nowhere = cluster.dir().join("nowhere");
    fails(&format!("inspect --data-dir {}", nowhere.display()), "there is no directory")?;
    ensure!(!nowhere.exists());
    Ok(())
}

#[test]
fn completions_know_the_flags() -> Result<()> {
    ensure!(succeeds("completions bash")?.contains("--fsync-window"));
    Ok(())
}

/// Fourteen in a row, below those that the kernel hands out and those that the harness uses.
fn free_ports() -> u16 {
    let free = |&first: &u16| (first..first + 14).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());
    std::iter::repeat_with(|| fastrand::u16(10_000..19_980)).find(free).expect("the search is endless")
}

fn dev(dir: &Path, port: u16) -> Result<Running> {
    let (mut dev, output) =
        (command(&format!("dev --dir {} --port {port}", dir.join("dev").display()))?, dir.join("output"));
    let file = fs::File::create(&output)?;
    let running = Running(dev.stdout(file.try_clone()?).stderr(file).spawn()?);
    let printed = wait_for_words(&output, "The cluster takes writes")?;
    ensure!(printed.contains(&format!("n5  http://127.0.0.1:{}", port + 8)), "{printed}");
    Ok(running)
}

#[test]
fn dev_keeps_its_data_and_leaves_no_process_behind() -> Result<()> {
    let (dir, port) = (tempfile::tempdir()?, free_ports());
    let url = format!("http://127.0.0.1:{}", port + 2);
    let mut first = dev(dir.path(), port)?;
    post(&url, "/v3/kv/put", r#"{"key": "YQ==", "value": "a2VwdA=="}"#)?;
    fails(&format!("dev --dir {} --port {port}", dir.path().display()), "choose another --port")?;
    kill_process(Pid::from_child(&first.0), Signal::TERM)?;
    ensure!(first.0.wait()?.success());
    fails(&format!("dev --nodes 3 --dir {}/dev --port {port}", dir.path().display()), "made with --nodes 5")?;

    let second = dev(dir.path(), port)?;
    ensure!(post(&url, "/v3/kv/range", r#"{"key": "YQ=="}"#)?.contains("a2VwdA=="));
    drop(second);
    let stopped =
        |node| succeeds(&format!("inspect --data-dir {}/dev/n{node}", dir.path().display())).is_ok();
    poll(PROMISED_RECOVERY, || (1..=5).all(stopped).then_some(()))
        .context("the nodes outlived a killed `dev`")
}

#[test]
fn recover_does_not_believe_a_leader_that_has_lost_its_majority() -> Result<()> {
    let args = vec!["--election-timeout=4000".into()];
    let mut cluster = Cluster::found(&Options { nodes: 3, args, ..Options::default() })?;
    let leader = cluster.wait_for_leader()?;
    let followers = cluster.all_but(&[leader]);
    // Their connections stay open, so only time can tell the leader.
    followers.iter().for_each(|&node| cluster[node].pause());
    fails(&format!("recover --endpoints {}", cluster[leader].endpoint()), "2 members must answer, not 1")
        .map(drop)
}

/// H78. A busy machine can only make it take longer.
#[test]
fn recover_waits_for_ten_election_timeouts_if_a_member_may_be_frozen() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let [kept, wiped, frozen] = [0, 1, 2];
    cluster.power_loss_then_resume(&cluster.all())?;
    cluster[wiped].wipe()?;
    // As for a frozen process, the kernel takes connections and nobody reads them.
    let _port = TcpListener::bind(cluster[frozen].peer_address)?;
    cluster[kept].args.push("--election-timeout=500".into());
    cluster[wiped].args.push("--election-timeout=500".into());
    let began = Instant::now();
    cluster.start(&[kept, wiped])?;
    cluster.wait_for(&[kept], "waiting", PROMISED_RECOVERY, |status| status.state == State::Waiting)?;
    cluster.wait_for(&[wiped], "joining", PROMISED_RECOVERY, |status| status.cluster_id != 0)?;
    succeeds(&format!("recover --gone n3 {}", endpoints(&cluster)))?;
    let took = began.elapsed();
    ensure!(took >= Duration::from_secs(5), "it had a plan {took:?} after the nodes were started");
    fails(&format!("recover {}", endpoints(&cluster)), "--gone n3")?;
    Ok(())
}
