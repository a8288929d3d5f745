//! A member is the same member without its `--initial-*` flags, and however they are spelt or ordered.

use crate::post;
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Node, Options, PROMISED_RECOVERY, poll};

const TOKEN: &str = "--initial-cluster-token=orders";
const ADDRESSES: [&str; 2] = ["--initial-cluster", "--initial-advertise-peer-urls"];

fn found(prepare: impl Fn(&mut Node)) -> Result<Cluster> {
    let mut cluster = Cluster::new(&Options { nodes: 3, ..Options::default() })?;
    cluster.all().into_iter().for_each(|i| prepare(&mut cluster[i]));
    cluster.start(&cluster.all())?;
    poll(PROMISED_RECOVERY, || cluster.init().ok()).with_context(|| cluster.describe())?;
    all_take_writes(&cluster)?;
    Ok(cluster)
}

fn all_take_writes(cluster: &Cluster) -> Result<()> {
    for endpoint in cluster.endpoints() {
        poll(PROMISED_RECOVERY, || post(&endpoint, "/v3/kv/put", r#"{"key": "a2V5"}"#).ok())
            .with_context(|| cluster.describe())?;
    }
    cluster.wait_until_whole().map(drop)
}

#[test]
fn members_that_listen_everywhere_return_with_no_initial_flag() -> Result<()> {
    caulk_staging::in_namespaces(&[], || {
        let mut cluster = found(|node| {
            node.args.push(TOKEN.into());
            (3000..).zip(node.peers.values_mut()).for_each(|(port, address)| address.set_port(port));
            node.peer_address = node.peers[&node.name];
        })?;
        let all = cluster.all();
        let has_hints = |&i: &usize| cluster[i].data_dir.join("peer-hints").exists();
        poll(PROMISED_RECOVERY, || all.iter().all(has_hints).then_some(())).context("no token is kept")?;
        let before = cluster[0].status()?;
        cluster.power_loss_then_resume(&all)?;
        for &i in &all {
            let node = &mut cluster[i];
            node.left_out = [&ADDRESSES[..], &["--listen-peer-urls"]].concat();
            node.args = vec![
                format!("--listen-peer-urls=http://0.0.0.0:{}", node.peer_address.port()),
                "--allow-plain-text".into(),
            ];
        }
        cluster.start(&all)?;
        all_take_writes(&cluster)?;

        // Now only its peers know who it is.
        cluster.power_loss(&[0])?;
        for file in cluster[0].data_dir.read_dir()? {
            let file = file?;
            if ["meta-", "peer-hints"].iter().any(|name| file.file_name().to_string_lossy().starts_with(name))
            {
                std::fs::remove_file(file.path())?;
            }
        }
        cluster.start(&[0])?;
        all_take_writes(&cluster)?;
        let after = cluster[0].status()?;
        ensure!((after.address, after.token_digest) == (before.address, before.token_digest));
        Ok(())
    })
}

/// H3112.
#[test]
fn a_wrong_token_ends_with_its_flag() -> Result<()> {
    let mut cluster = found(|_| ())?;
    poll(PROMISED_RECOVERY, || cluster[0].data_dir.join("peer-hints").exists().then_some(()))
        .context("no hints")?;
    cluster[0].stop();
    cluster[0].args.push(TOKEN.into());
    cluster.start(&[0])?;
    poll(PROMISED_RECOVERY, || cluster[0].status().ok().filter(|it| !it.link_troubles.is_empty()))
        .context("it is let in")?;
    // The hints are written a second after they change.
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster[0].stop();
    cluster[0].args.retain(|flag| flag != TOKEN);
    cluster.start(&[0])?;
    all_take_writes(&cluster)
}

#[test]
fn a_new_member_needs_no_token() -> Result<()> {
    let mut cluster = found(|node| node.args.push(TOKEN.into()))?;
    let new = cluster.add_machine()?;
    cluster[new].args.retain(|flag| flag != TOKEN);
    cluster.join(new)?;
    all_take_writes(&cluster)
}

/// Gives each of the others a first URL at which nobody listens, and spells its real one in another way. `own` is its own two.
fn list_two_urls(node: &mut Node, own: impl Fn([String; 2]) -> [String; 2]) {
    let urls = |at: &std::net::SocketAddr| {
        [format!("http://{}:1", at.ip()), format!("HTTP://[::ffff:{}]:{}/", at.ip(), at.port())]
    };
    let members =
        Vec::from_iter(node.peers.iter().flat_map(|(name, at)| urls(at).map(|url| format!("{name}={url}"))));
    node.left_out = ADDRESSES.into();
    node.args = vec![
        format!("--initial-cluster={}", members.join(",")),
        format!("--initial-advertise-peer-urls={}", own(urls(&node.peer_address)).join(",")),
    ];
}

#[test]
fn the_order_and_spelling_of_urls_matter_neither_at_a_founding_nor_a_restart_nor_on_a_new_disk() -> Result<()>
{
    let mut cluster = found(|node| {
        let real = format!("http://{}", node.peer_address);
        list_two_urls(node, |[unused, _]| [real.clone(), unused]);
    })?;
    for is_wiped in [false, true] {
        cluster.power_loss(&[0])?;
        if is_wiped {
            cluster[0].wipe()?;
        }
        list_two_urls(&mut cluster[0], |urls| urls);
        cluster.start(&[0])?;
        all_take_writes(&cluster)?;
    }
    let at = cluster[1].peer_address;
    let again = format!(r#"{{"peerURLs": ["http://[::ffff:{}]:{}"]}}"#, at.ip(), at.port());
    ensure!(post(&cluster[1].endpoint(), "/v3/cluster/member/add", &again).is_err(), "n2 was added twice");
    Ok(())
}
