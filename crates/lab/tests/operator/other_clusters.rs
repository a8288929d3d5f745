//! No command reads or changes another cluster than the one that is meant, whatever answers at an endpoint.

use crate::{Running, command, endpoints, fails, post, succeeds};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, poll};
use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

const EVENTUALLY: Duration = Duration::from_secs(120);

/// It has more keys and a higher revision than any cluster that is meant.
fn stranger() -> Result<Cluster> {
    let other = Cluster::found(&Options::of_one_that_may_grow())?;
    ["AAAA", "BBBB", "CCCC", "DDDD", "EEEE"].iter().try_for_each(|key| put(&other, key))?;
    Ok(other)
}

fn three() -> Result<Cluster> {
    Cluster::found(&Options { nodes: 3, ..Options::default() })
}

fn put(cluster: &Cluster, key: &str) -> Result<()> {
    let put = || post(&cluster[0].endpoint(), "/v3/kv/put", &format!(r#"{{"key": "{key}"}}"#)).ok();
    poll(EVENTUALLY, put).map(drop).context("it takes no write")
}

fn start(line: &str, log: &Path) -> Result<Running> {
    let log = File::create(log)?;
    Ok(Running(command(line)?.stdout(log.try_clone()?).stderr(log).spawn()?))
}

fn comes_to_say(words: &str, said: impl Fn() -> Result<String>) -> Result<()> {
    let said = || said().unwrap_or_else(|error| error.to_string());
    poll(EVENTUALLY, || said().contains(words).then_some(()))
        .with_context(|| format!("no {words:?}: {}", said()))
}

fn comes_to_log(words: &str, log: &Path) -> Result<()> {
    comes_to_say(words, || Ok(fs::read_to_string(log)?))
}

/// Has `other` answer where a member of `own` did.
fn take_port(other: &mut Cluster, own: &mut Cluster, member: usize) -> Result<()> {
    own.crash(&[member]);
    other.crash(&[0]);
    other[0].client_address = own[member].client_address;
    other.start(&[0])?;
    put(other, "AAAA")
}

#[test]
fn every_command_refuses_endpoints_of_two_clusters() -> Result<()> {
    let (own, other) = (Cluster::found(&Options::of_one_that_may_grow())?, stranger()?);
    succeeds(&format!("log append secret {}", endpoints(&other)))?;
    let (ours, theirs, dir) = (own[0].endpoint(), other[0].endpoint(), own.dir().join("out"));
    let before = other[0].status()?;
    fs::create_dir(&dir)?;
    for list in [format!("{theirs},{ours}"), format!("{ours},{theirs}")] {
        for line in [
            "status --timeout 60s",
            "finalize",
            "replace n1 --peer-url http://127.0.0.1:1 --timeout 1s",
            "keeper add k --peer-urls http://127.0.0.1:1 --timeout 1s",
            "keeper remove k",
            "log append record",
            "log read",
            "log tail",
            "log check 1:00000000000000000000000000000000",
            "backup take --dir DIR",
            "backup follow --dir DIR",
            "import DIR/imported",
            "export --to LIST",
        ] {
            let line = line.replace("LIST", &list).replace("DIR", &dir.to_string_lossy());
            let said = fails(&format!("{line} --endpoints {list}"), "2 different clusters")?;
            ensure!(
                said.contains(&other[0].client_address.to_string()) && !said.contains("secret"),
                "{said}"
            );
        }
        fails(&format!("init --endpoints {list}"), "")?;
        fails(&format!("recover --accept-loss --endpoints {list}"), "")?;
    }
    let after = other[0].status()?;
    ensure!((after.members.len(), after.keepers.len(), after.revision) == (1, 0, before.revision));
    ensure!(succeeds(&format!("log read {}", endpoints(&other)))?.lines().count() == 1);
    ensure!(fs::read_dir(dir)?.flatten().all(|file| file.file_name() == "follow.lock"));
    Ok(())
}

#[test]
fn a_node_refuses_a_call_that_is_meant_for_another_cluster() -> Result<()> {
    let other = stranger()?;
    let before = other[0].status()?;
    let put = |meant: u64| {
        let request =
            ureq::post(format!("{}/v3/kv/put", other[0].endpoint())).content_type("application/json");
        request.header("caulk-cluster", format!("{meant:x}")).send(r#"{"key": "AAAA"}"#)
    };
    ensure!(matches!(put(before.cluster_id ^ 1), Err(ureq::Error::StatusCode(503))));
    let answer = put(before.cluster_id)?.body_mut().read_to_string()?;
    ensure!(answer.contains(&format!(r#""revision":"{}""#, before.revision + 1)), "{answer}");
    Ok(())
}

#[test]
fn an_advertised_url_that_leads_to_another_cluster_counts_as_silent() -> Result<()> {
    let (mut own, mut other) = (three()?, stranger()?);
    let (given, log) = (own[0].endpoint(), own.dir().join("replace.log"));
    comes_to_say(&own[2].endpoint(), || post(&given, "/v3/cluster/member/list", "{}"))?;
    take_port(&mut other, &mut own, 2)?;
    let status = || succeeds(&format!("status --endpoints {given}")).ok();
    poll(EVENTUALLY, || status().filter(|said| said.contains("is of another cluster")))
        .context("it is not named")?;

    let _replace = start(&format!("replace n3 --peer-url http://127.0.0.1:1 --endpoints {given}"), &log)?;
    comes_to_log("Start the new machine", &log)?;
    own.crash(&[0, 1]);
    comes_to_log(&format!("{} is not used: this node is of another cluster", other[0].endpoint()), &log)?;
    ensure!(other[0].status()?.members.len() == 1);
    Ok(())
}

#[test]
fn a_folder_stays_with_its_cluster_while_only_another_answers() -> Result<()> {
    let (mut own, other) = (three()?, stranger()?);
    let (dir, log) = (own.dir().join("backups").display().to_string(), own.dir().join("follow.log"));
    let mixed = format!("--dir {dir} --endpoints {},{}", other[0].endpoint(), own.endpoints().join(","));
    succeeds(&format!("backup take --dir {dir} {}", endpoints(&own)))?;
    let said = succeeds(&format!("backup take {mixed}"))?;
    ensure!(said.contains(": 0 keys") && said.contains("is of another cluster"), "{said}");

    let _follow = start(&format!("backup follow {mixed}"), &log)?;
    comes_to_log(&format!("Following cluster {:x}", own[0].status()?.cluster_id), &log)?;
    own.crash(&own.all());
    comes_to_say("too few endpoints", || fails(&format!("backup take {mixed}"), ""))?;
    comes_to_log("Still trying", &log)?;
    own.start(&own.all())?;
    put(&own, "AAAA")?;
    let latest = || {
        _ = fs::remove_file(format!("{dir}/latest"));
        succeeds(&format!("backup extract --dir {dir} --at latest {dir}/latest"))
    };
    comes_to_say(": 1 key ", latest)?;
    let listed = succeeds(&format!("backup list --dir {dir}"))?;
    ensure!(!listed.contains(&format!("{:x}", other[0].status()?.cluster_id)), "{listed}");
    Ok(())
}
