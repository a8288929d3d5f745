//! What `--auto-compaction-*` ask for. The meaning of the retention depends on the mode, as it does in etcd.

use super::args::StorageArgs;
use super::units::parse_duration;
use anyhow::{Context, Result, anyhow, ensure};
use std::time::Duration;

/// etcd's intervals.
const LONGEST_PERIODIC_INTERVAL: Duration = Duration::from_secs(3600);
const REVISION_INTERVAL: Duration = Duration::from_secs(300);
const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
/// Revisions are noted ten times in each interval, and the notes kept for the retention. This bounds them.
const MOST_INTERVALS_RETAINED: u32 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AutoCompaction {
    pub retention: Retention,
    pub interval: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retention {
    Time(Duration),
    Revisions(i64),
}

impl AutoCompaction {
    /// `None` if it is off.
    pub fn of(args: &StorageArgs) -> Result<Option<AutoCompaction>> {
        let amount = &args.auto_compaction_retention;
        let (retention, usual_interval) = if args.auto_compaction_mode == "revision" {
            let count = amount.parse().ok().filter(|&count| count >= 0);
            let count =
                count.context("in revision mode, --auto-compaction-retention is a count, such as 1000")?;
            (Retention::Revisions(count), REVISION_INTERVAL)
        } else {
            let time = parse_duration(amount).or_else(|_| parse_duration(&format!("{amount}h")));
            let time = time.map_err(|expected| anyhow!("--auto-compaction-retention: {expected}"))?;
            (Retention::Time(time), time.min(LONGEST_PERIODIC_INTERVAL))
        };
        let interval = args.auto_compaction_interval.unwrap_or(usual_interval).max(SHORTEST_INTERVAL);
        ensure!(
            !matches!(retention, Retention::Time(time) if time / MOST_INTERVALS_RETAINED > interval),
            "--auto-compaction-retention is over {MOST_INTERVALS_RETAINED} times --auto-compaction-interval"
        );
        let is_off = matches!(retention, Retention::Revisions(0) | Retention::Time(Duration::ZERO));
        Ok((!is_off).then_some(AutoCompaction { retention, interval }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::tests::parse;

    fn of(mode: &str, amount: &str) -> Result<Option<(Retention, u64)>> {
        let args = parse(&format!("--auto-compaction-mode {mode} --auto-compaction-retention {amount}"));
        Ok(AutoCompaction::of(&args.storage)?.map(|it| (it.retention, it.interval.as_secs())))
    }

    #[test]
    fn the_retention_is_read_as_etcd_reads_it() {
        let seconds = |count| Retention::Time(Duration::from_secs(count));
        assert_eq!(of("periodic", "8").unwrap(), Some((seconds(8 * 3600), 3600)));
        assert_eq!(of("periodic", "5m").unwrap(), Some((seconds(300), 300)));
        assert_eq!(of("revision", "1000").unwrap(), Some((Retention::Revisions(1000), 300)));
        assert_eq!((of("periodic", "0").unwrap(), of("revision", "0").unwrap()), (None, None));
        assert!(of("revision", "5m").is_err() && of("periodic", "soon").is_err());
    }
}
