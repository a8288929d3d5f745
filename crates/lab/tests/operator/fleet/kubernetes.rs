//! The command lines in the manifests for Kubernetes, run as processes. Each pod's name becomes an address on loopback.

use super::trial::Trial;
use crate::Running;
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{PROMISED_RECOVERY, Subnet, poll};
use serde_json::Value;
use std::process::Stdio;

const FILE: &str = "\
racks: {r1: m1, r2: m2, r3: m3, r4: m4, r5: m5}
settings: {segment-bytes: 1MB, fsync-window: 200ms, allow-plain-text: true}
backups: {to: /backups}
clusters: {c: {voters: 3}}
";
const PROBES_PORT: u16 = 2381;
const PODS: [(&str, u8); 5] = [
    ("caulk-member-c", 0),
    ("caulk-member-c", 1),
    ("caulk-member-c", 2),
    ("caulk-keeper-c", 0),
    ("caulk-keeper-c", 1),
];

/// Those in the pods of the object with this name.
fn containers<'a>(manifests: &'a Value, name: &str) -> impl Iterator<Item = &'a Value> {
    let objects =
        manifests["items"].as_array().into_iter().flatten().filter(move |it| it["metadata"]["name"] == name);
    objects.filter_map(|it| it["spec"]["template"]["spec"]["containers"].as_array()).flatten()
}

/// The command line of each.
fn lines(manifests: &Value, name: &str) -> Vec<String> {
    let words = containers(manifests, name).filter_map(|it| it["args"].as_array());
    words.map(|words| Vec::from_iter(words.iter().filter_map(Value::as_str)).join(" ")).collect()
}

/// The paths that the kubelet asks of a pod of `set`, and of its like in deploy/.
fn probes<'a>(manifests: &'a Value, set: &str) -> Result<Vec<&'a str>> {
    let example = match set.contains("keeper") {
        true => include_str!("../../../../../deploy/keepers.yaml"),
        false => include_str!("../../../../../deploy/statefulset.yaml"),
    };
    ensure!(example.contains(&format!("--listen-metrics-urls=http://0.0.0.0:{PROBES_PORT}")));
    let in_example = example.split("Probe:").skip(1).map(|rest| {
        let line = rest.trim_start().lines().next()?;
        line.strip_prefix("httpGet: { path: ")?.strip_suffix(&format!(", port: {PROBES_PORT} }}"))
    });
    let fields = containers(manifests, set).filter_map(Value::as_object).flatten();
    let rendered = fields.filter(|(name, _)| name.ends_with("Probe")).map(|(_, probe)| {
        probe["httpGet"]["path"].as_str().filter(|_| probe["httpGet"]["port"] == PROBES_PORT)
    });
    let paths = Option::<Vec<_>>::from_iter(in_example.chain(rendered));
    paths.filter(|paths| paths.len() >= 4).context("a probe is missing, or is no GET of the port for metrics")
}

#[test]
fn rendered_pods_have_as_long_to_stop_as_the_shipped_ones() -> Result<()> {
    let trial = Trial::without_members()?;
    trial.plan(FILE, "place    1")?;
    let rendered = trial.json("fleet render kubernetes")?.to_string();
    for example in [
        include_str!("../../../../../deploy/keepers.yaml"),
        include_str!("../../../../../deploy/statefulset.yaml"),
    ] {
        let seconds =
            example.lines().find_map(|line| line.trim().strip_prefix("terminationGracePeriodSeconds: "));
        let wanted =
            format!(r#""terminationGracePeriodSeconds":{}"#, seconds.context("the example has none")?);
        ensure!(rendered.contains(&wanted), "no pod has {wanted}");
    }
    Ok(())
}

#[test]
fn the_manifests_found_a_cluster_with_keepers_only_when_asked_to() -> Result<()> {
    let (trial, mut subnet) = (Trial::without_members()?, Subnet::claim()?);
    trial.plan(&FILE.replace("/backups", &trial.path("").to_string_lossy()), "place    1")?;
    ensure!(lines(&trial.json("fleet render kubernetes")?, "caulk-found-c").is_empty());
    let manifests = trial.json("fleet render kubernetes --found")?;

    let hosts = PODS.iter().map(|_| subnet.next_host()).collect::<Result<Vec<_>>>()?;
    let resolved = |line: &String| {
        let line = PODS.iter().zip(&hosts).fold(line.clone(), |line, ((set, number), host)| {
            let (name, peer) =
                (format!("{set}-{number}.{set}"), format!("{}:{}", host.ip(), host.port() + 1));
            line.replace(&format!("{name}:2379"), &host.to_string()).replace(&format!("{name}:2380"), &peer)
        });
        line.replace("dir=/", "dir=")
    };
    let start = |line: &String| {
        anyhow::Ok(Running(
            trial.command(&resolved(line))?.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?,
        ))
    };
    let mut running = Vec::new();
    let for_probes = PODS.iter().map(|_| subnet.next_host()).collect::<Result<Vec<_>>>()?;
    for ((set, number), address) in PODS.into_iter().zip(&for_probes) {
        let (line, pod) = (lines(&manifests, set).pop().context(set)?, format!("{set}-{number}"));
        let line = line
            .replace(&format!("0.0.0.0:{PROBES_PORT}"), &address.to_string())
            .replace("0.0.0.0", &format!("{pod}.{set}"));
        running.push(start(
            &line.replace("$(POD)", &pod).replace("$(ZONE)", &pod).replace("$(NAMESPACE)", "default"),
        )?);
    }
    for line in ["caulk-found-c", "caulk-add-c"].iter().flat_map(|job| lines(&manifests, job)) {
        trial.comes_to_say(0, &resolved(&line), "")?;
    }
    trial.comes_to_say(0, &format!("status --endpoints {}", hosts[0]), "Keepers keep writes quick")?;
    for ((set, _), address) in PODS.into_iter().zip(&for_probes) {
        for path in probes(&manifests, set)? {
            let probe = || ureq::get(format!("http://{address}{path}")).call();
            poll(PROMISED_RECOVERY, || probe().ok())
                .with_context(|| format!("{path} of {set}: {:?}", probe()))?;
        }
    }
    running.push(start(&lines(&manifests, "caulk-backup-c")[0])?);
    trial.comes_to_say(0, "backup list --dir backups/caulk", "revision").map(drop)
}
