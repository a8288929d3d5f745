//! A cluster that an old release wrote, unpacked from `crates/fixtures/clusters` as if it had never been anywhere else.

use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Node, Options, PROMISED_RECOVERY, Program, poll, program};
use caulk_node::{DirectoryId, Status, Version};
use caulk_storage::{ClusterId, Disk, Memory, Origin, Owner};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

pub const VOTERS: [usize; 5] = [0, 1, 2, 3, 4];
pub const LEARNER: usize = 5;
/// Their hosts end in 1, 2 and so on. n0 has been removed, but is still in some flags.
const NAMES: [&str; 9] = ["n1", "n2", "n3", "n4", "n5", "n6", "k1", "k2", "n0"];

/// `scene.json`.
#[derive(Deserialize)]
struct Script {
    flags: BTreeMap<String, Vec<String>>,
    calls: Vec<Call>,
    receipts: Vec<String>,
    records: String,
}

#[derive(Deserialize)]
struct Call {
    path: String,
    request: Value,
    answer: Value,
}

pub struct Scene {
    /// None of it has been started.
    pub cluster: Cluster,
    /// All that was in the archive.
    pub unpacked: PathBuf,
    script: Script,
}

/// The bytes of each file, and when it was last written.
pub type Contents = BTreeMap<PathBuf, (Vec<u8>, SystemTime)>;

impl Scene {
    /// Its nodes run on the faulty disk.
    pub fn unpack(release: &str, scene: &str) -> Result<Scene> {
        let (scheme, keepers): (_, &[_]) =
            if release == "0.1" { ("http", &[]) } else { ("https", &["c", "d"]) };
        let options =
            Options { nodes: 6, keepers, program: Program::Lab, spare_machines: 1, ..Options::default() };
        let mut cluster = Cluster::new(&options)?;
        let (unpacked, archive) = (cluster.dir().join("old"), caulk_fixtures::path("clusters"));
        fs::create_dir(&unpacked)?;
        let archive = archive.join(format!("{release}.tar.xz"));
        ensure!(Command::new("tar").arg("-xJf").arg(archive).current_dir(&unpacked).status()?.success());
        let script: Script = serde_json::from_slice(&fs::read(unpacked.join(scene).join("scene.json"))?)?;

        let nowhere = cluster.spare_endpoints()[0].replace("http://", "");
        let at = |name| cluster.everyone().into_iter().map(|i| &cluster[i]).find(|node| node.name == name);
        let mut common = Vec::from_iter((1..).zip(NAMES).map(|(host, name)| {
            let real = at(name).map_or(nowhere.clone(), |node| node.peer_address.to_string());
            format!("--peer-route={scheme}://127.0.77.{host}:2380={scheme}://{real}")
        }));
        // It was made with so little that it has a checkpoint. The next trim would take the history that is asked for.
        common.push("--retain-bytes=64MB".into());
        if scheme == "https" {
            common.extend(peer_tls(cluster.dir())?);
        }
        let cache = cluster.dir().join("cache");
        for i in cluster.everyone() {
            let node = &mut cluster[i];
            node.left_out = vec!["--initial-cluster", "--listen-peer-urls", "--initial-advertise-peer-urls"];
            let listen = vec![format!("--listen-peer-urls={scheme}://{}", node.peer_address)];
            node.args = [script.flags[&node.name].clone(), common.clone(), listen].concat();
            node.launcher = vec!["env".into(), format!("CACHE_DIRECTORY={}", cache.display())];
            move_in(node, &unpacked.join(scene).join(&node.name))?;
        }
        Ok(Scene { cluster, unpacked, script })
    }

    /// Starts these with `flags`, beside their usual ones.
    pub fn start(&mut self, nodes: &[usize], flags: &str) -> Result<()> {
        for &i in nodes {
            let args = &mut self.cluster[i].args;
            args.retain(|flag| !flag.starts_with("--migrate"));
            args.extend(flags.split_whitespace().map(String::from));
        }
        self.cluster.start(nodes)
    }

    pub fn start_all(&mut self, flags: &str) -> Result<()> {
        self.start(&self.cluster.everyone(), flags)
    }

    /// The data directories and memos of these, and every keepsake.
    pub fn contents(&self, nodes: &[usize]) -> Result<Contents> {
        let mut folders = vec![(self.cluster.dir().join("cache"), "")];
        for node in nodes.iter().map(|&i| &self.cluster[i]) {
            folders.extend([(node.data_dir.clone(), ""), (node.run_dir.clone(), "memo-")]);
        }
        let mut contents = Contents::new();
        for (folder, prefix) in folders {
            for file in fs::read_dir(folder).into_iter().flatten() {
                let file = file?;
                let name = file.file_name().to_string_lossy().into_owned();
                // A memo's lock is empty, and is made again after a reboot.
                if name.starts_with(prefix) && !name.ends_with(".lock") {
                    contents.insert(file.path(), (fs::read(file.path())?, file.metadata()?.modified()?));
                }
            }
        }
        Ok(contents)
    }

    pub fn expect_unchanged(&self, nodes: &[usize], before: &Contents) -> Result<()> {
        let now = self.contents(nodes)?;
        let changed = before.keys().chain(now.keys()).find(|&path| before.get(path) != now.get(path));
        ensure!(changed.is_none(), "{changed:?} has changed");
        Ok(())
    }

    /// Waits until each of these says that its migration waits for just the `awaited`.
    pub fn expect_wait(&self, nodes: &[usize], awaited: &[&str]) -> Result<()> {
        let waits = |status: &Status| {
            let mut names = status.waiting_for.clone();
            names.sort();
            status.migrating && names == awaited
        };
        self.cluster.wait_for(nodes, &format!("a wait for {awaited:?}"), PROMISED_RECOVERY, waits).map(drop)
    }

    pub fn expect_version(&self, nodes: &[usize], version: Version) -> Result<()> {
        let is_at_it = |status: &Status| status.cluster_version == Some(version);
        self.cluster.wait_for(nodes, &format!("version {version}"), PROMISED_RECOVERY, is_at_it).map(drop)
    }

    /// Each of these voters serves all that the old release did, and takes a write.
    pub fn expect_whole(&self, voters: &[usize]) -> Result<()> {
        self.expect_service(voters, true)
    }

    /// The same, but for old revisions, which `caulk recover` compacts.
    pub fn expect_recovered(&self, voters: &[usize]) -> Result<()> {
        self.expect_service(voters, false)
    }

    fn expect_service(&self, voters: &[usize], with_history: bool) -> Result<()> {
        self.cluster.wait_until_serving(voters)?;
        self.cluster.wait_for_leader()?;
        for node in voters.iter().map(|&i| &self.cluster[i]) {
            poll(PROMISED_RECOVERY, || node.is_ready().then_some(()))
                .with_context(|| self.cluster.describe())?;
            let token = sign_in(node, "root")?;
            self.expect_answers(node, &token, with_history)?;
            post(node, &sign_in(node, "app")?, "kv/range", &json!({"key": "Y2hhbmdlZA=="}))?;
            post(node, &token, "kv/put", &json!({"key": "enp6", "value": "bmV3"}))?;
            for receipt in &self.script.receipts {
                run(&[node], &format!("log check {receipt}"), true)?;
            }
            ensure!(run(&[node], "log read", true)? == self.script.records, "the records have changed");
        }
        Ok(())
    }

    /// A backup has no history.
    pub fn expect_answers(&self, node: &Node, token: &str, with_history: bool) -> Result<()> {
        for call in self.script.calls.iter().filter(|it| with_history || it.request.get("revision").is_none())
        {
            let mut answer = post(node, token, &call.path, &call.request)?;
            answer.as_object_mut().context("no object")?.retain(|key, _| key != "header" && key != "TTL");
            ensure!(answer == call.answer, "{} answers {answer}, and not {}", node.name, call.answer);
        }
        Ok(())
    }

    /// Runs a command of `caulk` on these nodes, as root.
    pub fn run(&self, nodes: &[usize], line: &str, succeeds: bool) -> Result<String> {
        run(&Vec::from_iter(nodes.iter().map(|&i| &self.cluster[i])), line, succeeds)
    }
}

fn run(nodes: &[&Node], line: &str, succeeds: bool) -> Result<String> {
    let endpoints = Vec::from_iter(nodes.iter().map(|node| node.endpoint())).join(",");
    let environment = [("CAULK_ENDPOINTS", endpoints.as_str()), ("CAULK_USER", "root:secret")];
    let output = program("caulk")?.args(line.split_whitespace()).envs(environment).output()?;
    let (printed, complaint) = (String::from_utf8(output.stdout)?, String::from_utf8(output.stderr)?);
    ensure!(output.status.success() == succeeds, "caulk {line}:\n{printed}{complaint}");
    Ok(printed)
}

pub fn sign_in(node: &Node, name: &str) -> Result<String> {
    let answer = post(node, "", "auth/authenticate", &json!({"name": name, "password": "secret"}))?;
    Ok(answer["token"].as_str().context("no token")?.into())
}

fn post(node: &Node, token: &str, path: &str, body: &Value) -> Result<Value> {
    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let request = agent.post(format!("{}/v3/{path}", node.endpoint()));
    let request = if token.is_empty() { request } else { request.header("Authorization", token) };
    let mut response = request.send(body.to_string())?;
    let text = response.body_mut().read_to_string()?;
    ensure!(response.status().is_success(), "{path} on {}: {text}", node.name);
    Ok(serde_json::from_str(&text)?)
}

/// One certificate serves every member.
fn peer_tls(dir: &Path) -> Result<Vec<String>> {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let (authority, key) =
        (CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?, KeyPair::generate()?);
    let hosts = Vec::from_iter((1..=NAMES.len()).map(|host| format!("127.0.77.{host}")));
    let certificate = CertificateParams::new(hosts)?.signed_by(&key, &authority)?;
    let save = |(name, pem): (&str, String)| {
        let path = dir.join(format!("peer-{name}.pem"));
        fs::write(&path, pem)?;
        Ok(format!("--peer-{name}-file={}", path.display()))
    };
    let files = [("trusted-ca", authority.pem()), ("cert", certificate.pem()), ("key", key.serialize_pem())];
    files.into_iter().map(save).collect()
}

/// The metadata names its own file and its machine, so that a copy is not believed (R12). Only those two fields are changed.
fn move_in(node: &Node, from: &Path) -> Result<()> {
    for file in fs::read_dir(from)? {
        let file = file?;
        if !file.file_name().to_string_lossy().starts_with("subvolume-") {
            fs::rename(file.path(), node.data_dir.join(file.file_name()))?;
        }
    }
    let mut memory = caulk_server::open_memo(&node.run_dir, &node.data_dir)?;
    if let Ok(memo) = fs::read(from.with_extension("memo")) {
        memory.store(&memo)?;
    }
    let disk = caulk_server::open_data_dir(&node.data_dir)?;
    for copy in 0..4 {
        let name = format!("meta-{copy}");
        let Ok(old) = fs::read(node.data_dir.join(&name)) else { continue };
        // docs/internals/format.md has the envelope: a hash, 16 bytes more, and then the record.
        let (_, place) =
            postcard::take_from_bytes::<(ClusterId, Owner, Option<DirectoryId>, u64, u64)>(&old[32..])?;
        let (_, rest) = postcard::take_from_bytes::<(u64, Origin)>(place)?;
        let here = postcard::to_stdvec(&(memory.machine(), disk.open(&name)?.origin()?))?;
        let mut new = [&old[..old.len() - place.len()], &here, rest].concat();
        new.resize(old.len(), 0);
        let hash = ClusterId(0).hash(1 + 8 * copy, &new[16..]);
        new[..16].copy_from_slice(&hash.0);
        fs::write(node.data_dir.join(&name), new)?;
    }
    Ok(())
}
