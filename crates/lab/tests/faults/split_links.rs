//! TCP may end a read at any byte. Here it does, on both ports, and nothing that is stored or answered may differ.

use crate::story::{EVENTUALLY, Story};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{BACKGROUND, Cluster, Options, poll, tls};
use caulk_lab::grpc::Pool;
use caulk_server::proto::etcdserverpb::{PutRequest, RangeRequest};
use futures_util::{StreamExt, TryStreamExt, stream};

#[test]
fn keepers_stand_in_and_a_wiped_member_is_refilled() -> Result<()> {
    let mut story = Story::begin_on_split_links(&["--retain-bytes", "1MiB"])?;
    story.wait_for(&story.all(), "a trim", EVENTUALLY, |status| status.first_index > 1)?;
    let [a, b, c, d, e] = story.cast()?;
    story.power_loss(&[a, b])?;
    story.wipe(&[a])?;
    let leans = |node: &usize| story[*node].status().is_ok_and(|status| status.on_keepers);
    poll(EVENTUALLY, || [c, d, e].into_iter().find(leans)).context("no commit rests on the keepers")?;
    story.expect_writes("the keepers stood in")?;
    story.finish()
}

#[test]
fn binary_values_on_new_connections_are_kept() -> Result<()> {
    store_binary_values(|_| Ok(()))
}

#[test]
fn binary_values_on_new_connections_are_kept_under_tls() -> Result<()> {
    store_binary_values(tls::secure)
}

/// Each is put on a new connection to one node, and read on a new one to the next.
fn store_binary_values(configure: fn(&mut Cluster) -> Result<()>) -> Result<()> {
    let mut cluster = Cluster::new(&Options { nodes: 3, split_links: true, ..Options::default() })?;
    configure(&mut cluster)?;
    tls::found(&mut cluster)?;
    let (dial, fronts) = (tls::dial_args(&cluster)?, cluster.fronts());
    let connect = |turn: usize| Pool::of_one_with(&dial, &fronts[turn % 3], EVENTUALLY, BACKGROUND.handle());
    let store = async |number: usize| {
        let put =
            PutRequest { key: number.to_string().into(), value: value(number).into(), ..Default::default() };
        connect(number)?.call(&put).await.with_context(|| format!("putting value {number}"))?;
        let get = RangeRequest { key: put.key, ..Default::default() };
        let found =
            connect(number + 1)?.call(&get).await.with_context(|| format!("reading value {number}"))?;
        ensure!(found.kvs.iter().map(|pair| &pair.value).eq([&put.value]), "value {number} was altered");
        Ok(())
    };
    let stored = BACKGROUND.block_on(stream::iter(0..600).map(store).buffer_unordered(12).try_collect());
    cluster.keep_on_error(stored)
}

/// Up to 64 KiB, mostly of zeros and small numbers. A parser that is out of step finds short frames of every kind in it.
fn value(number: usize) -> Vec<u8> {
    let mut rng = fastrand::Rng::with_seed(number as u64);
    let len = rng.usize(..=1 << (number % 17));
    (0..len).map(|_| if rng.u8(..8) == 0 { rng.u8(1..10) } else { 0 }).collect()
}
