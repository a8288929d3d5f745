//! Changing the members as an operator does: with `etcdctl member`, and with `caulk replace`.

use crate::{Running, command, endpoints, fails, outcome, post, succeeds, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Node, Options, PROMISED_RECOVERY, poll, status_at};
use caulk_server::proto::etcdserverpb::{MemberRemoveRequest, StatusRequest};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::File;

fn etcdctl(node: &Node, line: &str) -> Result<(bool, String)> {
    let tools = std::env::var("CAULK_TEST_PYTHON").context("run this through `cargo xtask test`")?;
    let mut etcdctl = std::process::Command::new(format!("{tools}/etcdctl"));
    // As the runbook says: while writes are slow, a change of members takes longer than etcdctl's own 5 s.
    etcdctl.args(["--command-timeout=20s", "--endpoints", &node.endpoint()]).args(line.split(' '));
    outcome(etcdctl)
}

fn expect(node: &Node, line: &str, success: bool, words: &str) -> Result<String> {
    let (succeeded, printed) = etcdctl(node, line)?;
    ensure!(succeeded == success && printed.contains(words), "etcdctl {line}: {printed}");
    Ok(printed)
}

fn peer_url(node: &Node) -> String {
    format!("http://{}", node.peer_address)
}

fn id_of(cluster: &Cluster, node: usize) -> Result<String> {
    let list = expect(&cluster[0], "member list", true, &peer_url(&cluster[node]))?;
    let line = list.lines().find(|line| line.contains(&peer_url(&cluster[node]))).unwrap_or_default();
    Ok(line.split(',').next().unwrap_or_default().into())
}

fn is_ready(node: &Node) -> bool {
    ureq::get(format!("{}/readyz", node.endpoint())).call().is_ok()
}

/// Starts a machine with no other knowledge of the cluster than `flags`.
fn start_with(node: &Node, flags: &str) -> Result<Running> {
    let mut serve = command(&format!(
        "serve --listen-client-urls {} --listen-peer-urls {} {flags}",
        node.endpoint(),
        peer_url(node)
    ))?;
    serve.arg("--data-dir").arg(&node.data_dir).arg("--run-dir").arg(&node.run_dir);
    Ok(Running(serve.stderr(File::create(&node.log)?).spawn()?))
}

/// The flags that `etcdctl member add` prints as variables.
fn printed_flags(printed: &str) -> String {
    let settings = printed.lines().filter_map(|line| line.strip_prefix("ETCD_")?.split_once('='));
    let flag = |(name, value): (&str, &str)| {
        format!("--{}={} ", name.to_lowercase().replace('_', "-"), value.trim_matches('"'))
    };
    settings.map(flag).collect()
}

#[test]
fn etcdctl_adds_promotes_and_removes_members() -> Result<()> {
    let mut cluster = Cluster::found(&Options::of_one_that_may_grow())?;
    let [voter, learner] = [cluster.add_machine()?, cluster.add_machine()?];
    let first = &cluster[0];
    let add = |node: usize, flag| {
        format!("member add n{} --peer-urls {}{flag}", node + 1, peer_url(&cluster[node]))
    };
    let for_voter = expect(first, &add(voter, ""), true, "added to cluster")?;
    expect(first, &add(voter, ""), false, "Peer URLs already exists")?;
    // Unlike in etcd, a voter that has not started yet costs no quorum.
    let for_learner = expect(first, &add(learner, " --learner"), true, "added to cluster")?;
    let (first_id, voter_id, learner_id) =
        (id_of(&cluster, 0)?, id_of(&cluster, voter)?, id_of(&cluster, learner)?);
    expect(first, &format!("member promote {learner_id}"), false, "in sync with leader")?;
    expect(first, &format!("member remove {first_id}"), false, "the last voter")?;
    expect(first, "member remove 1234", false, "member not found")?;
    ensure!(succeeds(&format!("status --endpoints {}", first.endpoint()))?.contains("has not started"));

    let _running = [
        start_with(&cluster[voter], &printed_flags(&for_voter))?,
        start_with(&cluster[learner], &printed_flags(&for_learner))?,
    ];
    poll(PROMISED_RECOVERY, || is_ready(&cluster[voter]).then_some(())).context("it never came to vote")?;
    poll(PROMISED_RECOVERY, || expect(&cluster[learner], "put a b", true, "OK").ok())
        .context("a learner forwards")?;
    ensure!(!is_ready(&cluster[learner]));
    let promote = || expect(first, &format!("member promote {learner_id}"), true, "promoted").ok();
    poll(PROMISED_RECOVERY, promote).context("it was never promoted")?;
    expect(first, &format!("member promote {learner_id}"), false, "can only promote a learner")?;
    // A new voter first recovers, and a removal that counted on it sooner would rightly be refused.
    poll(PROMISED_RECOVERY, || is_ready(&cluster[learner]).then_some(()))
        .context("it never came to count")?;

    let update = |url: String| format!("member update {voter_id} --peer-urls {url}");
    expect(first, &update(peer_url(&cluster[voter])), true, "updated")?;
    expect(first, &update("http://127.0.0.1:1".into()), false, "caulk replace")?;
    expect(&cluster[learner], &format!("member remove {first_id}"), true, "removed")?;
    wait_for_words(&first.log, "removed from the cluster")?;
    expect(&cluster[voter], "get a", true, "b").map(drop)
}

#[test]
fn a_removal_that_would_leave_no_quorum_is_refused_with_the_reason() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let leader = cluster.wait_for_leader()?;
    let (dead, live) = ((leader + 1) % 3, id_of(&cluster, (leader + 2) % 3)?);
    cluster.crash(&[dead]);
    cluster.wait_for(&[leader], "a moment", PROMISED_RECOVERY, |status| status.takes_writes)?;
    expect(&cluster[leader], &format!("member remove {live}"), false, "only 1 of the voters").map(drop)
}

/// The leader is replaced, through its own endpoint alone, by a run that is killed half way and then repeated.
fn replace_the_leader_of(nodes: usize) -> Result<()> {
    let options =
        if nodes == 1 { Options::of_one_that_may_grow() } else { Options { nodes, ..Options::default() } };
    let mut cluster = Cluster::found(&options)?;
    let (old, new) = (cluster.wait_for_leader()?, cluster.add_machine()?);
    post(&cluster[old].endpoint(), "/v3/kv/put", r#"{"key": "YQ==", "value": "Yg=="}"#)?;
    let rest = format!("--peer-url {} --endpoints {}", peer_url(&cluster[new]), cluster[old].endpoint());
    fails(&format!("replace nobody {rest}"), "there is no member nobody")?;

    let (replace, output) =
        (format!("replace {} {rest}", cluster[old].name), cluster.dir().join("replace.log"));
    let interrupted = Running(command(&replace)?.stdout(File::create(&output)?).spawn()?);
    let printed = wait_for_words(&output, "--initial-cluster ")?;
    drop(interrupted);
    ensure!(cluster[old].status()?.counts, "the old member left before the new one had started");

    let _running = start_with(&cluster[new], printed.lines().last().context("it printed no flags")?)?;
    ensure!(succeeds(&replace)?.contains("Replaced."));
    poll(PROMISED_RECOVERY, || is_ready(&cluster[new]).then_some(()))
        .context("the new member is not ready")?;
    let list = expect(&cluster[new], "member list", true, &peer_url(&cluster[new]))?;
    ensure!(
        list.lines().count() == nodes && !list.contains(&peer_url(&cluster[old])) && !list.contains("true"),
        "{list}"
    );
    expect(&cluster[new], "get a", true, "b")?;
    let status = || {
        succeeds(&format!("status {}", endpoints(&cluster))).ok().filter(|text| text.contains("healthy: "))
    };
    ensure!(
        poll(PROMISED_RECOVERY, status).context("it is not healthy")?.contains("the cluster has removed it")
    );
    Ok(())
}

#[test]
fn replace_returns_only_once_the_new_member_has_the_older_log() -> Result<()> {
    let args =
        ["--segment-bytes=1MB", "--retain-bytes=64MB", "--fsync-window=100ms", "--allow-lone-voter-changes"]
            .map(String::from);
    let mut cluster = Cluster::found(&Options { nodes: 3, args: args.to_vec(), ..Options::default() })?;
    let (leader, new) = (cluster.wait_for_leader()?, cluster.add_machine()?);
    let put = format!(r#"{{"key": "YQ==", "value": "{}"}}"#, "A".repeat(400_000));
    (0..100).try_for_each(|_| post(&cluster[leader].endpoint(), "/v3/kv/put", &put).map(drop))?;
    cluster.wait_for(&[leader], "a checkpoint", PROMISED_RECOVERY, |status| status.checkpoint_index > 50)?;

    let (old, output) = (&cluster[(leader + 1) % 3], cluster.dir().join("replace.log"));
    let line = format!(
        "replace {} --peer-url {} --endpoints {}",
        old.name,
        peer_url(&cluster[new]),
        cluster[leader].endpoint()
    );
    let mut replace = Running(command(&line)?.stdout(File::create(&output)?).spawn()?);
    let printed = wait_for_words(&output, "--initial-cluster ")?;
    let flags = printed.lines().last().context("it printed no flags")?;
    let _running = start_with(&cluster[new], &format!("{flags} {} --recovery-budget=4MB", args.join(" ")))?;
    ensure!(replace.0.wait()?.success());
    let status = status_at(&cluster[new].endpoint())?;
    ensure!(status.lacking_bytes == 0 && status.log_bytes > 30_000_000, "it lacks {}", status.lacking_bytes);
    Ok(())
}

#[test]
fn replace_needs_the_administrator_once_there_are_users() -> Result<()> {
    let mut cluster = Cluster::found(&Options::of_one_that_may_grow())?;
    let new = cluster.add_machine()?;
    for line in ["user add root:secret", "role add root", "user grant-role root root", "auth enable"] {
        expect(&cluster[0], line, true, "")?;
    }
    let replace =
        format!("replace n1 --peer-url {} --endpoints {}", peer_url(&cluster[new]), cluster[0].endpoint());
    fails(&replace, "user name is empty")?;
    cluster.start(&[new])?;
    succeeds(&format!("{replace} --user root:secret")).map(drop)
}

#[test]
fn replace_refuses_the_address_of_a_member_that_votes() -> Result<()> {
    let cluster = Cluster::found(&Options::default())?;
    for at in [2, 3] {
        let line = format!(
            "replace {} --peer-url {} {}",
            cluster[2].name,
            peer_url(&cluster[at]),
            endpoints(&cluster)
        );
        fails(&line, "votes already; nothing was changed")?;
    }
    ensure!(cluster[cluster.wait_for_leader()?].status()?.members.len() == 5);
    Ok(())
}

/// Two runs for different members are given one address. The new machine takes the second one's name.
#[test]
fn one_new_machine_replaces_only_one_member() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let at = endpoints(&cluster);
    let new = cluster.add_machine()?;
    let begin = |old: usize| {
        let line = format!("replace {} --peer-url {} {at}", cluster[old].name, peer_url(&cluster[new]));
        let log = cluster.dir().join(format!("replace-{old}.log"));
        let output = File::create(&log)?;
        let run = Running(command(&line)?.stdout(output.try_clone()?).stderr(output).spawn()?);
        let printed = wait_for_words(&log, "--initial-cluster ")?;
        anyhow::Ok((run, log, printed))
    };
    let ((_first, first_log, _), (_second, second_log, printed)) = (begin(1)?, begin(2)?);
    let _running = start_with(&cluster[new], printed.lines().last().context("it printed no flags")?)?;
    wait_for_words(&second_log, "Replaced.")?;
    wait_for_words(&first_log, "may be taking another member's place")?;
    let list = expect(&cluster[0], "member list", true, &peer_url(&cluster[1]))?;
    ensure!(list.lines().count() == 3, "{list}");
    Ok(())
}

/// Both runs are repeats, and the newcomer has a name of its own. So nothing says whose place it is to take.
#[test]
fn replace_takes_a_learner_of_unknown_purpose_only_when_told_to() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let (at, new) = (endpoints(&cluster), cluster.add_machine()?);
    let url = peer_url(&cluster[new]);
    let printed = expect(&cluster[0], &format!("member add own --learner --peer-urls {url}"), true, "added")?;
    let _running = start_with(&cluster[new], &printed_flags(&printed))?;
    let replace = |old: usize| format!("replace {} --peer-url {url} {at}", cluster[old].name);
    for old in [1, 2] {
        fails(&replace(old), "--adopt")?;
    }
    fails(&format!("replace n33 --peer-url {url} {at}"), "there is no member n33")?;
    ensure!(succeeds(&format!("{} --adopt", replace(2)))?.contains("Replaced."));
    let list = expect(&cluster[0], "member list", true, &peer_url(&cluster[1]))?;
    ensure!(list.lines().count() == 3, "{list}");
    Ok(())
}

/// While the run is not looking, its learner is removed, and another is added at the same address.
#[test]
fn replace_does_not_take_a_later_learner_for_its_own() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let (at, new, log) = (endpoints(&cluster), cluster.add_machine()?, cluster.dir().join("replace.log"));
    let (url, output) = (peer_url(&cluster[new]), File::create(&log)?);
    let mut replace = command(&format!("replace n2 --peer-url {url} {at}"))?;
    let run = Running(replace.stdout(output.try_clone()?).stderr(output).spawn()?);
    wait_for_words(&log, "--initial-cluster ")?;
    let signal = |signal| kill_process(Pid::from_child(&run.0), signal);
    signal(Signal::STOP)?;
    expect(&cluster[0], &format!("member remove {}", id_of(&cluster, new)?), true, "removed")?;
    let printed = expect(&cluster[0], &format!("member add own --learner --peer-urls {url}"), true, "added")?;
    signal(Signal::CONT)?;
    let _running = start_with(&cluster[new], &printed_flags(&printed))?;
    wait_for_words(&log, "--adopt")?;
    expect(&cluster[0], "member list", true, &peer_url(&cluster[1])).map(drop)
}

#[test]
fn replace_moves_one_of_five() -> Result<()> {
    replace_the_leader_of(5)
}

#[test]
fn replace_moves_one_of_three() -> Result<()> {
    replace_the_leader_of(3)
}

#[test]
fn replace_moves_a_lone_member() -> Result<()> {
    replace_the_leader_of(1)
}

#[test]
fn by_default_a_lone_member_is_neither_joined_nor_replaced() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
    let new = cluster.add_machine()?;
    let url = peer_url(&cluster[new]);
    expect(&cluster[0], &format!("member add n2 --peer-urls {url}"), false, "--allow-lone-voter-changes")?;
    fails(&format!("replace n1 --peer-url {url} --endpoints {}", cluster[0].endpoint()), "restore a backup")?;
    ensure!(cluster[0].status()?.members.len() == 1);
    Ok(())
}

/// W1540.
#[test]
fn a_repeated_removal_spares_a_newcomer_at_the_same_url() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 3, ..Options::default() })?;
    let (address, mut gone) = (cluster[2].peer_address, Vec::new());
    let id = |cluster: &Cluster| anyhow::Ok(cluster.member(address)?.context("it is no member")?.id);
    // First the founder goes, and then its successor.
    for _ in 0..2 {
        gone.push(id(&cluster)?);
        cluster.remove_member(address)?;
        cluster[2].stop();
        cluster[2].wipe()?;
        cluster.join(2)?;
        cluster.wait_until_whole()?;
        let newcomer = id(&cluster)?;
        for &id in &gone {
            let refusal =
                cluster[0].call(&MemberRemoveRequest { id })?.err().context("it removed somebody")?;
            ensure!(refusal.to_string().contains("member not found"), "{refusal}");
        }
        cluster.crash(&cluster.all());
        cluster.start(&cluster.all())?;
        cluster.wait_until_whole()?;
        cluster.move_leader_to(2)?;
        let own = cluster[2].call(&StatusRequest {})??;
        let ids = [id(&cluster)?, own.leader, own.header.context("no header")?.member_id];
        ensure!(ids == [newcomer; 3], "it was {newcomer}, and is now known as {ids:?}");
    }
    Ok(())
}
