//! Values that do not lie in the files as they came: those that milestones divide, and those that are compressed.

use crate::loss::expect_lost;
use crate::story::{EVENTUALLY, FLIP, Story};
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::poll;
use caulk_lab::disk::damage::{Files, Spot};
use caulk_lab::grpc::{Pool, WatchStream};
use caulk_server::proto::etcdserverpb::{PutRequest, RangeRequest, WatchCreateRequest};
use tokio::runtime::Runtime;

const KEYS: usize = 40;

fn key(number: usize) -> String {
    format!("packed/{}", number % KEYS)
}

/// Text that shrinks to less than half. Some values have a few hundred bytes, and most have many blocks.
fn value(number: usize) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(number as u64);
    let record =
        |_| format!(r#"{{"kind":"Instance","ready":true,"id":"{:x}"}},"#, random.u32(..)).into_bytes();
    (0..[12, 150, 700, 1000][number % 4]).flat_map(record).collect()
}

struct Writer {
    runtime: Runtime,
    /// Of each value that was written.
    revisions: Vec<i64>,
}

impl Writer {
    /// Writes until every log goes on in a recycled segment.
    fn until_recycling(story: &Story) -> Result<Writer> {
        let mut writer = Writer { runtime: Runtime::new()?, revisions: Vec::new() };
        while !story.all().into_iter().all(|node| story[node].is_recycling().unwrap_or(false)) {
            ensure!(writer.revisions.len() < 500 * KEYS, "nothing is recycled");
            writer.write(story, KEYS)?;
        }
        Ok(writer)
    }

    fn pool(&self, story: &Story, node: usize) -> Result<Pool> {
        Pool::of_one(&story[node].endpoint(), EVENTUALLY, self.runtime.handle())
    }

    fn write(&mut self, story: &Story, count: usize) -> Result<()> {
        let pool = self.pool(story, story.wait_for_leader()?)?;
        for number in self.revisions.len()..self.revisions.len() + count {
            let put =
                PutRequest { key: key(number).into(), value: value(number).into(), ..Default::default() };
            let response = poll(EVENTUALLY, || self.runtime.block_on(pool.call(&put)).ok());
            self.revisions.push(response.and_then(|it| it.header).context("a put failed")?.revision);
        }
        Ok(())
    }

    /// Reads each key as it is, and its version before from the log, by a read and by a watch.
    fn check(&self, story: &Story, node: usize) -> Result<()> {
        let (pool, first) = (self.pool(story, node)?, self.revisions.len() - KEYS - 4);
        for (number, &revision) in self.revisions.iter().enumerate().skip(first) {
            let get = RangeRequest { key: key(number).into(), revision, ..Default::default() };
            let read = self.runtime.block_on(pool.call(&get))?;
            ensure!(
                read.kvs.first().is_some_and(|it| it.value == value(number)),
                "value {number} is altered"
            );
        }
        let (key, start_revision) = (key(first).into(), self.revisions[first]);
        let watch = WatchCreateRequest { key, start_revision, ..Default::default() };
        let mut stream = self.runtime.block_on(WatchStream::open(&pool, vec![watch]))?;
        loop {
            let (_, response) = self.runtime.block_on(stream.next())?.context("the watch has ended")?;
            ensure!(!response.canceled, "{response:?}");
            if let Some(event) = response.events.first() {
                ensure!(event.kv.as_ref().is_some_and(|it| it.value == value(first)), "the event is altered");
                return Ok(());
            }
        }
    }
}

#[test]
fn compressed_checkpoints_and_logs_are_repaired_from_damaged_peers() -> Result<()> {
    let mut story = Story::begin_idle(5, &["--retain-bytes", "4MiB", "--compression", "lz4"])?;
    let mut writer = Writer::until_recycling(&story)?;
    writer.write(&story, KEYS)?;
    let all = story.cast::<5>()?;
    let landmarks = all.iter().map(|_| story.landmark(&all)).collect::<Result<Vec<_>>>()?;
    story.power_loss_then_resume(&all)?;
    let state_bytes = (0..KEYS).map(|number| value(number).len() as u64).sum::<u64>();
    for node in all {
        ensure!(story[node].locate(Files::Any, &value(writer.revisions.len() - 1))?.is_empty());
        story.flip(&[node], &landmarks[node])?;
        for (file, length) in Files::Checkpoints.on(&story[node].disk()?)? {
            ensure!(length < state_bytes / 2, "{file} has {length} bytes, for values of {state_bytes}");
            // No chunk is as long as a third of the file, and so none is damaged on every node.
            story[node].harm(&FLIP, &Spot { file, offset: length * node as u64 / 6 })?;
        }
    }
    story.start(&all)?;
    story.wait_until_whole()?;
    all.iter().try_for_each(|&node| writer.check(&story, node))?;
    story.finish()
}

#[test]
fn a_last_large_value_that_is_ruined_over_old_milestones_is_not_taken_for_a_torn_write() -> Result<()> {
    let mut story = Story::begin_idle(5, &["--retain-bytes", "4MiB"])?;
    let mut writer = Writer::until_recycling(&story)?;
    let all = story.cast::<5>()?;
    story.power_loss_then_resume(&all)?;
    story.start(&all)?;
    story.wait_until_whole()?;
    all.iter().try_for_each(|&node| writer.check(&story, node))?;

    writer.write(&story, 3)?;
    let end = story[story.wait_for_leader()?].status()?.last_index;
    story.wait_for(&all, "the write", EVENTUALLY, |status| status.commit_index >= end)?;
    story.power_loss_then_resume(&all)?;
    for node in all {
        let spots = story[node].locate(Files::Segments, &value(writer.revisions.len() - 1))?;
        ensure!(!spots.is_empty(), "{}'s log lacks the value", story[node].name);
        for spot in spots {
            story[node].harm(&FLIP, &Spot { offset: spot.offset + 10_000, ..spot })?;
        }
    }
    story.start(&all)?;
    expect_lost(&story, |loss| loss.first <= end)?;
    story.end()
}
