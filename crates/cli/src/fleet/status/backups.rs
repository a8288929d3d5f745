//! How old the clusters' backups are, if this machine has their folder.

use super::cause::{Cause, Section};
use crate::fleet::backup::age;
use crate::fleet::census::Seen;
use crate::fleet::scope::some_of;
use caulk_fleet::Founding;
use humantime::format_duration;
use std::path::Path;
use std::time::Duration;

pub fn cause(clusters: &[Seen]) -> Option<Cause> {
    let backups = clusters[0].lock.backups.as_ref()?;
    if !Path::new(&backups.to).is_dir() {
        let what = format!("There is no {} here, so the age of the backups is not known.", backups.to);
        return Some(Cause::new(Section::Note, "backups", what));
    }
    let founded = clusters.iter().filter(|seen| matches!(seen.cluster.state, Founding::Founded(_)));
    let ages = Vec::from_iter(founded.map(|seen| (age(seen.lock, backups, seen.name).as_secs(), seen.name)));
    let (limit, time) =
        (backups.every_s.saturating_mul(2), |seconds| format_duration(Duration::from_secs(seconds)));
    let late = Vec::from_iter(ages.iter().filter(|(age, _)| *age > limit).map(|(_, name)| name.to_string()));
    if late.is_empty() {
        let what = format!("Each cluster has a backup that is at most {} old.", time(ages.iter().max()?.0));
        return Some(Cause::new(Section::Note, "backups", what));
    }
    let what = format!("{} with no backup in the last {}: {}", late.len(), time(limit), some_of(&late));
    let cause = Cause::new(Section::Drift, "late_backups", what)
        .advise("You: see that `caulk fleet backup` runs, and read its log.");
    Some(Cause { clusters: late, ..cause })
}
