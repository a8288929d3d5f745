//! `--disk`: the speed of a whole machine's disk, and when that changes.

use caulk_server::units::{parse_duration, parse_size};
use serde::{Deserialize, Serialize};
use std::str::FromStr;
use std::time::Duration;

/// A slower disk would not let the nodes start.
const SLOWEST: u64 = 1_000_000;

/// In bytes a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskSpeed {
    pub first: u64,
    /// Each with its time since the power came back, in order.
    pub changes: Vec<(Duration, u64)>,
}

impl FromStr for DiskSpeed {
    type Err = String;

    fn from_str(text: &str) -> Result<DiskSpeed, String> {
        let speed = |text| match parse_size(text)? {
            ..SLOWEST => Err("the disk must move at least 1MB in a second".to_owned()),
            bytes => Ok(bytes),
        };
        let mut parts = text.split(',');
        let mut disk = DiskSpeed { first: speed(parts.next().unwrap_or_default())?, changes: Vec::new() };
        for part in parts {
            let (bytes, time) =
                part.split_once('@').ok_or("a later speed needs its time, as in 1GB,500MB@10s")?;
            disk.changes.push((parse_duration(time)?, speed(bytes)?));
        }
        let is_in_order = disk.changes.is_sorted_by(|one, next| one.0 < next.0);
        is_in_order.then_some(disk).ok_or_else(|| "each change must be later than the one before".into())
    }
}

#[test]
fn a_speed_may_change_and_each_change_needs_a_later_time() {
    let changes = vec![(Duration::from_secs(10), 500_000_000)];
    assert_eq!("1GB,500MB@10s".parse(), Ok(DiskSpeed { first: 1_000_000_000, changes }));
    for bad in ["", "0", "500", "1GB@1s", "1GB,500MB", "1GB,0@1s", "1GB,2GB@2s,3GB@1s"] {
        assert!(bad.parse::<DiskSpeed>().is_err(), "{bad}");
    }
}
