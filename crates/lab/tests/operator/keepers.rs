//! Keepers as an operator meets them: starting, adding, watching and removing them.

use crate::monitoring::{get, metric};
use crate::{Running, command, endpoints, fails, post, succeeds, wait_for_words};
use anyhow::{Context, Result, ensure};
use caulk_lab::clients::Clients;
use caulk_lab::cluster::{BACKGROUND, Cluster, Options, PROMISED_RECOVERY, poll, tls};
use caulk_lab::grpc::Pool;
use caulk_node::{Role, State};
use caulk_server::proto::etcdserverpb::{self as pb, MemberListRequest};
use std::fs::File;
use std::process::Stdio;
use std::time::Duration;

fn options(racks: &'static [&str], keepers: &'static [&str]) -> Options {
    Options {
        nodes: racks.len(),
        racks,
        keepers,
        args: vec!["--fsync-window=200ms".into()],
        ..Options::default()
    }
}

fn add(cluster: &Cluster, keeper: usize) -> String {
    let node = &cluster[keeper];
    format!(
        "keeper add {} --peer-urls {}://{} {}",
        node.name,
        node.scheme,
        node.peer_address,
        endpoints(cluster)
    )
}

fn comes_to_say(line: &str, test: impl Fn(&str) -> bool) -> Result<()> {
    let said = poll(PROMISED_RECOVERY, || succeeds(line).ok().filter(|printed| test(printed)));
    said.map(drop).with_context(|| format!("caulk {line} still says {:?}", succeeds(line)))
}

#[test]
fn a_keeper_may_be_started_before_or_after_it_is_added() -> Result<()> {
    let mut cluster = Cluster::found(&options(&["a", "b", "c"], &[]))?;
    ensure!(succeeds(&format!("status {}", endpoints(&cluster)))?.contains("`caulk keeper add`"));
    let (early, late) = (cluster.add_keeper_machine("d")?, cluster.add_keeper_machine("e")?);
    cluster.start(&[early])?;
    wait_for_words(&cluster[early].log, "run `caulk keeper add k1")?;
    ensure!(succeeds(&add(&cluster, early))?.contains("counts only together with a second"));

    let output = cluster.dir().join("output");
    let mut waiting = Running(command(&add(&cluster, late))?.stdout(File::create(&output)?).spawn()?);
    wait_for_words(&output, "--keeper --name k2")?;
    comes_to_say(&format!("status {}", endpoints(&cluster)), |it| {
        it.contains("k2 was added, and has not answered")
    })?;
    cluster[late].args.push("--survive-power-loss-of=rack".into());
    cluster.start(&[late])?;
    wait_for_words(&output, "--survive-power-loss-of")?;
    cluster.wait_for(&[late], "the cause", PROMISED_RECOVERY, |it| {
        it.detail.contains("--survive-power-loss-of")
    })?;
    cluster.crash(&[late]);
    cluster[late].args.pop();
    cluster.start(&[late])?;
    ensure!(waiting.0.wait()?.success());
    wait_for_words(&output, "Keepers keep writes quick with any one voter down")?;
    cluster.wait_for_keepers(&[early, late])
}

#[test]
fn a_keeper_serves_no_keys_and_status_warns_when_it_is_gone() -> Result<()> {
    let mut cluster = Cluster::found(&options(&["a", "b", "c"], &["d", "e"]))?;
    let keepers = cluster.keepers();
    cluster.wait_for_keepers(&keepers)?;
    let keeper = &cluster[keepers[0]];
    ensure!(
        get(keeper, "/status")?.1.contains(r#""role":"keeper""#) && metric(keeper, "caulk_is_keeper")? == 1.0
    );
    fails(&format!("finalize --endpoints {}", keeper.endpoint()), "is a keeper, and serves no keys")?;
    ensure!(post(&keeper.endpoint(), "/v3/kv/range", r#"{"key": "YQ==", "serializable": true}"#).is_err());
    for (path, code) in
        [("/livez", 200), ("/readyz", 503), ("/health?serializable=true", 503), ("/readyz/keeper", 200)]
    {
        poll(PROMISED_RECOVERY, || (get(keeper, path).ok()?.0 == code).then_some(())).context(path)?;
    }
    ensure!(cluster[0].call(&MemberListRequest { linearizable: false })??.members.len() == 3);

    // Any one endpoint leads to all five.
    for node in [0, keepers[0]] {
        comes_to_say(&format!("status --endpoints {}", cluster[node].endpoint()), |it| {
            it.matches(" serving ").count() == 5 && !it.contains("Warning")
        })?;
    }
    fails(&format!("replace k1 --peer-url 127.0.0.1:1 {}", endpoints(&cluster)), "`caulk keeper remove`")?;
    cluster.crash(&keepers[1..]);
    comes_to_say(&format!("status {}", endpoints(&cluster)), |it| {
        it.contains("The keeper k2 does not answer")
    })
}

#[test]
fn both_commands_can_be_killed_and_run_again() -> Result<()> {
    let mut cluster = Cluster::found(&options(&["a", "a", "b", "b", "c"], &[]))?;
    let keeper = cluster.add_keeper_machine("a")?;
    cluster.start(&[keeper])?;
    let (add, remove) = (add(&cluster, keeper), format!("keeper remove k1 {}", endpoints(&cluster)));
    for (line, words) in
        [(&add, "shares rack a with 2 voters"), (&remove, "Keepers left: none"), (&add, "it counts")]
    {
        for step in 0..8 {
            let _run = Running(command(line)?.stdout(Stdio::null()).spawn()?);
            std::thread::sleep(Duration::from_millis(2 << step));
        }
        let printed = succeeds(line)?;
        ensure!(printed.contains(words), "{printed}");
        let state = if *line == remove { State::Removed } else { State::Serving };
        cluster.wait_for(&[keeper], "the change", PROMISED_RECOVERY, |status| status.state == state)?;
    }
    Ok(())
}

#[test]
fn what_cannot_work_is_refused_with_its_cause() -> Result<()> {
    let unlabelled = Cluster::found(&Options { nodes: 3, racks: &["a", "b"], ..Options::default() })?;
    fails(
        &format!("keeper add k --peer-urls 127.0.0.1:1 {}", endpoints(&unlabelled)),
        "Restart n3 with one",
    )?;
    drop(unlabelled);

    let mut cluster = Cluster::new(&options(&["a", "a", "b"], &["a"]))?;
    let (keeper, voters) = (cluster.keepers()[0], endpoints(&cluster));
    cluster.start(&cluster.everyone())?;
    cluster.wait_for(&cluster.everyone(), "an answer", PROMISED_RECOVERY, |_| true)?;
    succeeds(&format!("init {voters},{}", cluster[keeper].endpoint()))?;
    fails(&add(&cluster, keeper), "a majority of the voters may lose power with rack a")?;
    let (taken, free) = (cluster[0].peer_address, format!("{}:1", cluster[0].peer_address.ip()));
    for (line, words) in [
        (format!("add k2 --peer-urls {taken}"), "is the address of a member"),
        (format!("add k2 --peer-urls {}", cluster[keeper].peer_address), "of the keeper k1"),
        (format!("add n1 --peer-urls {free}"), "name"),
        (format!("add a=b --peer-urls {free}"), "no space, comma or equals sign"),
        (format!("add k2 --peer-urls https://{free}"), "must have the scheme of the other peers"),
        ("remove n1".into(), "`etcdctl member remove`"),
    ] {
        fails(&format!("keeper {line} {voters}"), words)?;
    }
    Ok(())
}

#[test]
fn with_tls_and_users_only_the_administrator_changes_keepers() -> Result<()> {
    let mut cluster = Cluster::new(&options(&["a", "b", "c"], &["d", "e"]))?;
    tls::secure(&mut cluster)?;
    cluster.start(&cluster.everyone())?;
    cluster
        .everyone()
        .into_iter()
        .try_for_each(|i| wait_for_words(&cluster[i].log, "has its data in").map(drop))?;
    let files =
        format!("--cacert {0}/trusted-ca.pem --cert {0}/cert.pem --key {0}/key.pem", cluster.dir().display());
    succeeds(&format!("init {files} {}", endpoints(&cluster)))?;
    BACKGROUND.block_on(async {
        let dial = tls::dial_args(&cluster)?;
        let pool = Pool::of_one_with(&dial, &cluster[0].endpoint(), PROMISED_RECOVERY, BACKGROUND.handle())?;
        pool.call(&pb::AuthUserAddRequest {
            name: "root".into(),
            password: "secret".into(),
            ..Default::default()
        })
        .await?;
        pool.call(&pb::AuthUserGrantRoleRequest { user: "root".into(), role: "root".into() }).await?;
        anyhow::Ok(pool.call(&pb::AuthEnableRequest {}).await?)
    })?;
    // From here on, the certificate is an ordinary client's.
    cluster.crash(&cluster.all());
    cluster.all().into_iter().for_each(|i| cluster[i].args.push("--admin-cert-allowed-cn=another".into()));
    cluster.start(&cluster.all())?;
    comes_to_say(&format!("status {files} {}", endpoints(&cluster)), |it| it.contains("healthy: "))?;
    let remove = format!("keeper remove k1 {}", endpoints(&cluster));
    let [first, second] = [0, 1].map(|keeper| add(&cluster, cluster.keepers()[keeper]));
    for (line, words) in [(first, "Added k1"), (second, "Added k2, and it counts"), (remove, "Removed k1")] {
        fails(&format!("{line} {files}"), "user name is empty")?;
        let printed = succeeds(&format!("{line} {files} --user root:secret"))?;
        ensure!(printed.contains(words), "{printed}");
    }
    Ok(())
}

#[test]
fn keepers_follow_the_voters_through_their_replacement() -> Result<()> {
    let mut cluster = Cluster::found(&options(&["a", "b", "c"], &["d", "e"]))?;
    for i in cluster.all() {
        let old = cluster.replace(i)?;
        cluster.start(&[i])?;
        succeeds(&format!(
            "replace {} --peer-url {} {}",
            old.name,
            cluster[i].peer_address,
            endpoints(&cluster)
        ))?;
    }
    // Their flags now name none of the voters.
    let keepers = cluster.keepers();
    cluster.wait_for_keepers(&keepers)?;
    cluster.power_loss(&keepers)?;
    cluster.start(&keepers)?;
    cluster.wait_for_keepers(&keepers)?;
    cluster.crash(&[0]);
    let put = || post(&cluster[1].endpoint(), "/v3/kv/put", r#"{"key": "YQ=="}"#).ok();
    let is_quick = |status: caulk_node::Status| status.role == Role::Leader && status.slow_writes.is_none();
    let quick_write =
        || put().filter(|_| cluster.leader().is_some_and(|i| cluster[i].status().is_ok_and(is_quick)));
    poll(PROMISED_RECOVERY, quick_write).map(drop).with_context(|| cluster.describe())
}

#[test]
fn recover_admits_that_writes_may_be_gone_when_the_keepers_lost_power_too() -> Result<()> {
    let mut cluster = Cluster::found(&options(&["a", "b", "c"], &["d", "e"]))?;
    cluster.power_loss_then_resume(&cluster.everyone())?;
    cluster.start(&cluster.all())?;
    let waits = |status: &caulk_node::Status| status.waiting_for == ["k1", "k2"];
    cluster.wait_for(&cluster.all(), "a wait for the keepers", PROMISED_RECOVERY, waits)?;
    let recover = format!("recover {}", endpoints(&cluster));
    comes_to_say(&recover, |it| it.contains("Maybe lost") && it.contains("k1 and k2 cannot rule out"))?;
    comes_to_say(&format!("{recover} --json"), |it| it.contains(r#""may_give_up_writes":true"#))
}

#[test]
fn a_rolling_restart_and_a_mistyped_removal_leave_both_keepers_counting() -> Result<()> {
    let mut cluster = Cluster::found(&options(&["a", "b", "c"], &["d", "e"]))?;
    let mut clients = Clients::idle(&cluster, Duration::from_millis(50))?;
    clients.start();
    for i in cluster.everyone() {
        ensure!(cluster[i].stop().is_some_and(|status| status.success()), "{}", cluster[i].describe());
        clients.wait_for_write()?;
        cluster.start(&[i])?;
        let probe = if cluster.keepers().contains(&i) { "/readyz/keeper" } else { "/readyz" };
        poll(PROMISED_RECOVERY, || (get(&cluster[i], probe).ok()?.0 == 200).then_some(())).context(probe)?;
    }
    let printed = succeeds(&format!("keeper remove k3 {}", endpoints(&cluster)))?;
    ensure!(
        printed.starts_with("Nothing was removed") && printed.contains("k1") && printed.contains("k2"),
        "{printed}"
    );
    cluster.wait_for_keepers(&cluster.keepers())?;
    let violations = clients.finish(&cluster)?;
    ensure!(violations.is_empty(), "{violations:#?}");
    Ok(())
}

#[test]
fn keepers_are_added_again_after_a_restore() -> Result<()> {
    let mut cluster = Cluster::found(&options(&["a", "b", "c"], &["d", "e"]))?;
    let (voters, keepers, backups) = (cluster.all(), cluster.keepers(), cluster.dir().join("backups"));
    comes_to_say(&format!("backup take --dir {} {}", backups.display(), endpoints(&cluster)), |_| true)?;
    let backup = std::fs::read_dir(backups)?.next().context("no backup")??.path();
    cluster.crash(&voters);
    for &i in &voters {
        cluster[i].wipe()?;
        let (data, run) = (cluster[i].data_dir.display(), cluster[i].run_dir.display());
        succeeds(&format!("restore {} --data-dir {data} --run-dir {run}", backup.display()))?;
    }

    // One keeper is emptied before the new cluster begins. The other returns later, on its old directory.
    cluster.crash(&keepers);
    cluster[keepers[0]].wipe()?;
    cluster.start(&[&voters, &keepers[..1]].concat())?;
    ensure!(cluster[cluster.wait_for_leader()?].status()?.keepers.is_empty());
    cluster.start(&keepers[1..])?;
    succeeds(&add(&cluster, keepers[0]))?;
    let output = cluster.dir().join("output");
    let mut waiting = Running(command(&add(&cluster, keepers[1]))?.stdout(File::create(&output)?).spawn()?);
    wait_for_words(&output, "another cluster")?;
    cluster.crash(&keepers[1..]);
    cluster[keepers[1]].wipe()?;
    cluster.start(&keepers[1..])?;
    ensure!(waiting.0.wait()?.success());
    cluster.wait_for_keepers(&keepers)
}
