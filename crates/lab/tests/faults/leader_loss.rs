//! The leader fails with writes in flight. Clients of the other nodes see a delay, and nothing else.

use crate::story::Story;
use anyhow::{Context, Result, bail, ensure};
use caulk_lab::cluster::{BACKGROUND, PROMISED_RECOVERY};
use caulk_lab::proxy::Link;
use caulk_server::proto::caulk::log_client::LogClient;
use caulk_server::proto::caulk::{AppendRequest, ReadRequest};
use caulk_server::proto::etcdserverpb as pb;
use caulk_server::proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use caulk_server::proto::etcdserverpb::kv_client::KvClient;
use caulk_server::proto::etcdserverpb::lease_client::LeaseClient;
use caulk_server::proto::etcdserverpb::request_op::Request;
use caulk_server::proto::etcdserverpb::response_op::Response;
use caulk_staging::{Need, can_stage};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;
use tonic::transport::Channel;

/// For each node that survives. With so many, some of every kind are in flight at any moment.
const WRITERS: i64 = 48;

#[test]
fn the_leader_is_killed_and_no_call_fails() -> Result<()> {
    no_call_fails(|story, leader| story.crash(&[leader]))
}

#[test]
fn the_leader_goes_silent_and_no_call_fails() -> Result<()> {
    if !can_stage(&[Need::SocketFilters]) {
        return Ok(());
    }
    no_call_fails(|story, leader| story.set_border(&[leader], Link::Silent))
}

/// H160. Two of five are down, so the write takes 2 s, and the node that has taken it is told to stop meanwhile.
#[test]
fn a_clean_stop_answers_a_write_that_is_ageing() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let [_, stopping, _, down @ ..] = story.cast::<5>()?;
    story.crash(&down);
    let mut kv =
        KvClient::new(BACKGROUND.block_on(Channel::from_shared(story[stopping].endpoint())?.connect())?);
    let put = pb::PutRequest { key: "slow".into(), ..Default::default() };
    BACKGROUND.block_on(kv.put(put.clone()))?;
    let call = BACKGROUND.spawn(async move { kv.put(put).await });
    story.wait_for(&[stopping], "the write", PROMISED_RECOVERY, |status| status.pending_requests > 0)?;
    story[stopping].stop().context("it had to be killed")?;
    BACKGROUND.block_on(call)?.context("the write was cut off")?;
    story.start(&[stopping, down[0], down[1]])?;
    story.finish()
}

/// Whether a given failure leaves a committed write unanswered is chance, so it is repeated until one has.
fn no_call_fails(fail: impl Fn(&mut Story, usize)) -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let (mut resent, mut rebuilt) = (0, 0);
    for round in 0..20 {
        let [leader, survivors @ ..] = story.cast::<5>()?;
        let (stop, mut writers) = (Arc::new(AtomicBool::new(false)), Vec::new());
        for node in survivors {
            let channel = BACKGROUND.block_on(Channel::from_shared(story[node].endpoint())?.connect())?;
            for _ in 0..WRITERS {
                let number = round * 1000 + writers.len() as i64 + 1;
                writers.push(BACKGROUND.spawn(keep_writing(channel.clone(), number, stop.clone())));
            }
        }
        let counts = |story: &Story| -> Result<(u64, u64)> {
            survivors.iter().try_fold((0, 0), |(resent, rebuilt), &node| {
                let counters = story[node].status()?.counters;
                Ok((resent + counters.writes_resent, rebuilt + counters.responses_rebuilt))
            })
        };
        sleep(Duration::from_millis(500));
        let (before, term) = (counts(&story)?, story[leader].status()?.term);
        fail(&mut story, leader);
        story.wait_for(&survivors, "a new leader", PROMISED_RECOVERY, |status| {
            status.term > term && status.leader.is_some()
        })?;
        sleep(Duration::from_millis(500));
        stop.store(true, Relaxed);
        writers.into_iter().try_for_each(|writer| BACKGROUND.block_on(writer)?)?;
        let after = counts(&story)?;
        (resent, rebuilt) = (resent + after.0 - before.0, rebuilt + after.1 - before.1);
        if resent > 0 && rebuilt > 0 {
            println!(
                "{resent} writes were resent and {rebuilt} responses rebuilt, in {} failures",
                round + 1
            );
            return story.finish();
        }
        story.heal();
        story.crash(&[leader]);
        story.start(&[leader])?;
    }
    bail!("in twenty failures, {resent} writes were resent and {rebuilt} responses rebuilt")
}

/// Each writer has a key of its own, so it knows exactly what every response must say. A write that was lost, or
/// applied twice, shows in the next.
async fn keep_writing(channel: Channel, number: i64, stop: Arc<AtomicBool>) -> Result<()> {
    let (mut kv, key) = (KvClient::new(channel.clone()), format!("writer/{number}"));
    let mut version = 0;
    while !stop.load(Relaxed) {
        let put = pb::PutRequest { key: key.clone().into(), prev_kv: true, ..Default::default() };
        let previous = match (number + version) % 4 {
            0 => kv.put(put).await?.into_inner().prev_kv,
            1 => guarded_put(&mut kv, put, version).await?,
            2 => {
                grant_and_revoke(&channel, (number << 32) + version).await?;
                kv.put(put).await?.into_inner().prev_kv
            }
            _ => {
                append(&channel, format!("{key} {version}")).await?;
                kv.put(put).await?.into_inner().prev_kv
            }
        };
        ensure!(
            previous.as_ref().map_or(0, |kv| kv.version) == version,
            "{previous:?} is not version {version}"
        );
        version += 1;
    }
    Ok(())
}

/// Run twice, it would take the other branch. Returns the version that it replaced.
async fn guarded_put(
    kv: &mut KvClient<Channel>,
    put: pb::PutRequest,
    version: i64,
) -> Result<Option<caulk_server::proto::mvccpb::KeyValue>> {
    let guard = pb::Compare {
        key: put.key.clone(),
        target: CompareTarget::Version.into(),
        target_union: Some(TargetUnion::Version(version)),
        ..Default::default()
    };
    let get = Request::RequestRange(pb::RangeRequest { key: put.key.clone(), ..Default::default() });
    let success =
        [Request::RequestPut(put), get].map(|request| pb::RequestOp { request: Some(request) }).into();
    let txn =
        kv.txn(pb::TxnRequest { compare: vec![guard], success, failure: Vec::new() }).await?.into_inner();
    let steps: Vec<_> = txn.responses.into_iter().filter_map(|step| step.response).collect();
    match &steps[..] {
        [Response::ResponsePut(put), Response::ResponseRange(range)]
            if range.kvs.first().is_some_and(|kv| kv.version == version + 1) =>
        {
            Ok(put.prev_kv.clone())
        }
        _ => bail!("a transaction on version {version} got {steps:?}"),
    }
}

/// Run twice, either would be refused.
async fn grant_and_revoke(channel: &Channel, id: i64) -> Result<()> {
    let mut leases = LeaseClient::new(channel.clone());
    let granted = leases.lease_grant(pb::LeaseGrantRequest { id, ttl: 60 }).await?.into_inner();
    ensure!((granted.id, granted.ttl) == (id, 60), "{granted:?}");
    leases.lease_revoke(pb::LeaseRevokeRequest { id }).await?;
    Ok(())
}

/// The receipt must name the record's entry.
async fn append(channel: &Channel, record: String) -> Result<()> {
    let mut log = LogClient::new(channel.clone());
    let appended = log.append(AppendRequest { data: record.clone().into(), after: None }).await?.into_inner();
    let from = appended.receipt.as_ref().context("no receipt")?.index;
    let read = log
        .read(ReadRequest { from, after: None, limit: 1 })
        .await?
        .into_inner()
        .records
        .pop()
        .context("no record")?;
    ensure!(read.receipt == appended.receipt && read.data == record, "{appended:?} names {read:?}");
    Ok(())
}
