//! What the scrubber and the loading of the state cost, and what a node says when they are slow.

use crate::monitoring::metric;
use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, Program, poll};
use caulk_lab::disk::Faults;
use caulk_server::proto::etcdserverpb::PutRequest;
use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

const MEGABYTE: usize = 1 << 20;

/// A stopped node with values of these sizes in its log.
fn stopped_with(sizes: &[usize]) -> Result<Cluster> {
    let args = ["--max-request-bytes=30000000", "--verify-on-start=tail"].map(String::from).into();
    let mut cluster = Cluster::found(&Options { nodes: 1, args, ..Options::default() })?;
    for (number, &size) in sizes.iter().enumerate() {
        let (key, value) = (number.to_string().into(), vec![7; size].into());
        cluster[0].call(&PutRequest { key, value, ..PutRequest::default() })??;
    }
    cluster[0].stop();
    Ok(cluster)
}

#[test]
fn a_large_entry_costs_a_pass_no_more_than_small_ones() -> Result<()> {
    let mut cluster = stopped_with(&[24 * MEGABYTE, 12 * MEGABYTE])?;
    cluster[0].args.push("--scrub-interval=2s".into());
    cluster.start(&[0])?;
    let totals_after = |passes| -> Result<[f64; 2]> {
        cluster.wait_for(&[0], "passes", PROMISED_RECOVERY, |it| {
            it.loaded && it.counters.scrub_passes >= passes
        })?;
        Ok([
            metric(&cluster[0], "caulk_disk_read_bytes_total")?,
            metric(&cluster[0], "caulk_scrubbed_bytes_total")?,
        ])
    };
    let [read, _] = totals_after(1)?;
    ensure!(read < 300e6, "the start and the first pass read {read} bytes");
    let ([read_before, scrubbed_before], [read, scrubbed]) = (totals_after(2)?, totals_after(6)?);
    let (read, scrubbed) = (read - read_before, scrubbed - scrubbed_before);
    ensure!(scrubbed > 100e6 && read < 1.5 * scrubbed, "it read {read} bytes to verify {scrubbed}");
    Ok(())
}

#[test]
fn with_a_slow_disk_and_a_small_budget_a_node_says_how_far_it_has_loaded_and_that_its_scrub_is_overdue()
-> Result<()> {
    let mut cluster = stopped_with(&[MEGABYTE; 20])?;
    cluster[0].args.extend(["--scrub-interval=2s", "--recovery-budget=4MB"].map(String::from));
    // A leader's loading waits for no budget.
    cluster[0].program = Program::Lab;
    cluster[0].steer(Faults { latency: Duration::from_millis(100), ..Faults::default() })?;
    cluster.start(&[0])?;
    let read = || {
        let status = cluster[0].status().ok()?;
        let loading = status.loading.filter(|it| it.total_bytes > 19 << 20)?;
        Some((loading.read_bytes, status.counters.bytes_scrubbed))
    };
    let (first, _) = poll(PROMISED_RECOVERY, read).context("it does not say that it is loading")?;
    let (_, scrubbed) =
        poll(PROMISED_RECOVERY, || read().filter(|&(now, _)| now > first)).context("it makes no progress")?;
    ensure!(scrubbed == 0, "the scrubber competes with the leader's loading");
    cluster
        .wait_for(&[0], "loaded", PROMISED_RECOVERY, |status| status.loaded && status.loading.is_none())?;
    ensure!(metric(&cluster[0], "caulk_scrub_overdue")? == 1.0);

    cluster[0].stop();
    cluster[0].args.truncate(2);
    cluster[0].steer(Faults::default())?;
    cluster.start(&[0])?;
    cluster.wait_for(&[0], "a pass", Duration::from_secs(60), |status| status.verified)?;
    ensure!(metric(&cluster[0], "caulk_scrub_overdue")? == 0.0);
    Ok(())
}

/// A lone member has no peer to mend it, so all that it reads is spent on finding the damage.
#[test]
fn h2602_a_zeroed_stretch_is_not_read_again_for_each_unit_of_it() -> Result<()> {
    let mut cluster = stopped_with(&[MEGABYTE / 2; 200])?;
    cluster[0].args.push("--scrub-interval=2s".into());
    cluster.start(&[0])?;
    cluster.wait_for(&[0], "a pass", PROMISED_RECOVERY, |it| it.loaded && it.counters.scrub_passes >= 1)?;
    cluster[0].pause();
    let mut segments = Vec::from_iter(fs::read_dir(&cluster[0].data_dir)?.flatten().map(|file| file.path()));
    segments.retain(|path| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"log-")));
    segments.sort();
    let mut zeroed = 0;
    for path in &segments[1..segments.len() / 2] {
        let file = fs::File::options().write(true).open(path)?;
        let zeros = vec![0; file.metadata()?.len() as usize];
        file.write_all_at(&zeros, 0).and_then(|()| file.sync_all())?;
        zeroed += zeros.len();
    }
    ensure!(zeroed > 30 * MEGABYTE, "only {zeroed} bytes were zeroed");
    cluster[0].resume();
    let unpaid = || -> Result<f64> {
        let [read, paid] =
            cluster[0].metrics(["caulk_disk_read_bytes_total", "caulk_scrubbed_bytes_total"])?;
        Ok(read - paid)
    };
    let before = unpaid()?;
    cluster.wait_for(&[0], "damage", PROMISED_RECOVERY, |it| !it.damage.is_empty())?;
    let times = (unpaid()? - before) / zeroed as f64;
    ensure!(times < 6.0, "it read the stretch {times:.1} times more than it paid for");
    Ok(())
}
