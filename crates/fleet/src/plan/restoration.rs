//! Puts new clusters, which are to begin with backups, in the place of old ones.
//!
//! The old ones may still run somewhere. So the new share nothing with them: no port, directory or token. The old lock may be
//! lost too, so the serial goes on from the time, which is above any that the old one can have reached.

use super::{Consent, Plan, plan};
use crate::file::FleetFile;
use crate::lock::{Lock, Member, Restored};
use crate::ports::{FORGOTTEN, FormerPorts};
use crate::select::{Selection, Selector};
use crate::{Refusal, Server};
use std::collections::BTreeMap;

/// `backups` has the hash of one for each cluster to restore. `now` is in seconds since 1970.
pub fn restore(
    file: &FleetFile,
    old: &Lock,
    backups: &BTreeMap<String, String>,
    now: u64,
    server: &dyn Server,
) -> Result<Plan, Refusal> {
    let is_listed =
        |it: &Member| file.hosts.get(&old.machine_of(it).host).is_some_and(|host| host.retired.is_none());
    let is_under_way = |name: &str, backup: &String| {
        old.clusters.get(name).is_some_and(|cluster| {
            cluster.pending_restore().is_some_and(|it| it.backup == *backup)
                && cluster.processes().all(is_listed)
        })
    };
    let mut anew = backups.clone();
    anew.retain(|name, backup| !is_under_way(name, backup));
    if anew.is_empty() {
        return Ok(Plan { lock: old.clone(), ..Plan::default() });
    }

    let mut cleared = old.clone();
    cleared.serial = old.serial.max(now);
    cleared.clusters.retain(|name, _| !anew.contains_key(name));
    cleared.remember_ports_of(old);
    let mut former = FormerPorts::default();
    for (owner, socket) in cleared.former_ports.sockets() {
        former.insert(if anew.contains_key(owner) { FORGOTTEN } else { owner }, socket);
    }
    cleared.former_ports = former;

    // Those that are only planned may have to leave machines that the file has dropped.
    let planned = old.clusters.iter().filter(|(_, it)| it.state == crate::Founding::Planned);
    let names = planned.map(|(name, _)| name).chain(anew.keys()).cloned().collect();
    let mut plan = plan(file, &cleared, Selection(&[Selector::Clusters(names)]), Consent::default(), server)?;
    for (name, backup) in anew {
        let cluster = plan.lock.clusters.get_mut(&name);
        let cluster = cluster.ok_or_else(|| Refusal::at(None, format!("{name} is not under `clusters`")))?;
        cluster.generation = old.clusters.get(&name).map_or(0, |it| it.generation) + 1;
        cluster.restored = Some(Restored { serial: plan.lock.serial, backup });
    }
    Ok(plan)
}
