//! The rounds that a real fleet adds: an outage of a labelled rack, and a member that is away for long.

use super::faults::Kept;
use super::trial::{Failure, Trial, pick};
use crate::cluster::Link;
use crate::disk::Rng;
use std::time::Duration;

/// The others take 5 s to record that a member is away. The rest allows for a busy machine.
const LONG_ABSENCE: Duration = Duration::from_secs(8);
/// Well under the 10 s after which three nodes in one rack may go on alone.
const LONGEST_SWITCH_LEAD_MS: u64 = 4000;

/// Each node's `--rack`, or none at all.
pub fn draw_labels(rng: &mut Rng, nodes: usize) -> &'static [&'static str] {
    match nodes {
        5 => pick(rng, &[&[][..], &["a", "a", "a", "b", "c"], &["a", "a", "b", "b", "c"]]),
        _ => pick(rng, &[&[][..], &["a", "b", "c"], &["a", "a", "b"]]),
    }
}

impl Trial<'_> {
    pub fn share_a_rack(&self, nodes: &[usize]) -> bool {
        !self.racks.is_empty() && nodes.iter().all(|&node| self.racks[node] == self.racks[nodes[0]])
    }
}

/// The largest rack loses power silently, perhaps after its switch has, and all its disks forget. Writes must go on
/// if it is a minority, and otherwise resume with the first node that returns with its metadata.
pub fn labelled_outage(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    let rack: Vec<_> = order.iter().copied().filter(|&node| trial.share_a_rack(&[0, node])).collect();
    // With no fsync window the three go on alone at once, and then one of them is not enough.
    if !trial.window.is_zero() && trial.rng.bool() {
        trial.tally("switch first");
        trial.announce("the rack's switch dies");
        trial.cluster.set_border(&rack, Link::Silent);
        trial.wait_and_check(LONGEST_SWITCH_LEAD_MS)?;
    }
    trial.crash_silently(&rack)?;
    trial.cut_power(&rack, &rack)?;
    trial.cluster.heal();
    if rack.len() < 3 {
        return trial.require_writes("a rack of two lost power");
    }
    let kept = if trial.rng.bool() { trial.harm(rack[0], true)? } else { Kept::Metadata };
    trial.bring_back(rack[0])?;
    if kept != Kept::Metadata {
        trial.bring_back(rack[1])?;
    }
    trial.require_writes("a node of the labelled rack returned")
}

/// One member stays down. Then either it returns just as another fails, or three others lose power and forget, and
/// two of those that return with their metadata must be enough beside the one survivor.
pub fn long_absence(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    let (absent, trio) = (order[0], &order[1..4]);
    trial.crash(&[absent])?;
    trial.require_writes("a member went down")?;
    std::thread::sleep(LONG_ABSENCE + trial.window);
    if trial.rng.u8(..3) == 0 {
        trial.bring_back(absent)?;
        trial.wait_and_check(1000)?;
        trial.disable(trio[0])?;
        return trial.require_writes("a member returned, and another failed");
    }
    trial.cut_power(trio, trio)?;
    if trial.rng.bool() {
        trial.harm_files(trio[0])?;
    }
    let returning = trial.rng.usize(2..=3);
    trio[..returning].iter().try_for_each(|&node| trial.bring_back(node))?;
    trial.require_writes("three lost power while a member was away, and two or more returned")
}
