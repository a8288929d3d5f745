//! A member's machine comes back with other hardware, as a clone of it would.

use crate::post;
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, poll};
use caulk_node::State;
use caulk_staging::in_namespaces;
use std::fs;

const ORIGINAL: &str = "4c4c4544-0051-3510-8052-b4c04f395032";
const CLONE: &str = "ec2a1b37-9c1f-44d2-a0e1-5b7f3c9d8e60";

/// Reboots the first node's machine. An empty `uuid` is one that cannot be read.
fn reboot_with(cluster: &mut Cluster, uuid: &str) -> Result<()> {
    let (id, cache) = ("/sys/class/dmi/id", cluster.dir().join("cache"));
    let script = format!(
        r#"mount -t tmpfs none /sys/class; mount -t tmpfs none /run; mkdir -p {id}; echo {uuid} > {id}/product_uuid
           exec env CACHE_DIRECTORY={} "$@""#,
        cache.display()
    );
    cluster.power_loss(&[0])?;
    cluster[0].launcher = ["unshare", "--mount", "sh", "-ec", &script, "-"].map(String::from).into();
    cluster.start(&[0])
}

fn note(cluster: &Cluster) -> Option<Vec<u8>> {
    let mut files = fs::read_dir(cluster.dir().join("cache")).ok()?.flatten().map(|it| it.path());
    fs::read(files.find(|it| it.extension().is_none() && it.to_string_lossy().contains("hardware-"))?).ok()
}

fn write(cluster: &Cluster) -> Option<String> {
    post(&cluster[0].endpoint(), "/v3/kv/put", r#"{"key": "YQ=="}"#).ok()
}

/// K1020. On honest disks two of three resume after a reboot. After a move they wait for the third, which the original may be with.
#[test]
fn a_new_uuid_is_one_move_and_an_unknown_one_is_none() -> Result<()> {
    in_namespaces(&[], || {
        let options = Options { nodes: 3, args: vec!["--fsync-window=0".into()], ..Options::default() };
        let cluster = &mut Cluster::found(&options)?;
        cluster.wait_until_whole()?;
        cluster.crash(&[2]);
        for uuid in [ORIGINAL, "", ORIGINAL] {
            reboot_with(cluster, uuid)?;
            poll(PROMISED_RECOVERY, || write(cluster)).with_context(|| cluster.describe())?;
        }
        let before = poll(PROMISED_RECOVERY, || note(cluster));

        // A reboot does not end the move.
        for _ in 0..2 {
            reboot_with(cluster, CLONE)?;
            cluster.wait_for(&[0], "a wait for n3", PROMISED_RECOVERY, |status| {
                status.state == State::Waiting && !status.proven && status.waiting_for == ["n3"]
            })?;
            ensure!(write(cluster).is_none());
        }
        cluster.start(&[2])?;
        cluster.wait_until_whole()?;
        poll(PROMISED_RECOVERY, || (note(cluster) != before).then_some(())).context("the old note stays")?;
        cluster.crash(&[2]);
        reboot_with(cluster, CLONE)?;
        poll(PROMISED_RECOVERY, || write(cluster)).with_context(|| cluster.describe()).map(drop)
    })
}
