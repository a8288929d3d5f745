//! Takes clusters that are running already into a lock, just where they are.

use crate::file::FleetFile;
use crate::lock::{Cluster, Founding, Lock, Member, Restored, Stage};
use crate::{Profile, Refusal};
use std::collections::BTreeSet;

/// If the members' directories show that a later lock was lost, that may have named yet later ones. So many serials are left to it,
/// lest a newcomer get one of those, or refuse to start beside it.
const LOST_SERIALS: u64 = 1000;

/// A cluster as its members describe it.
#[derive(Clone, Debug, Default)]
pub struct Running {
    pub name: String,
    pub id: u64,
    /// The leader comes first, and the keepers last.
    pub members: Vec<RunningMember>,
    /// If its token shows that it began with `caulk fleet restore`.
    pub restored: Option<Restored>,
    /// The machines on which the lock's keepers run blank, as after a restore by hand. They keep their places.
    pub blank_keepers: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct RunningMember {
    pub name: String,
    /// Of its peer URL.
    pub host: String,
    pub tls: bool,
    pub client_port: u16,
    pub peer_port: u16,
    pub dir: String,
    pub is_keeper: bool,
}

/// Returns the names of those that the lock did not have in just that way.
pub(super) fn adopt(file: &FleetFile, lock: &mut Lock, running: &[Running]) -> Result<Vec<String>, Refusal> {
    let (mut adopted, serial) = (Vec::new(), lock.serial);
    for Running { name, id, members, restored, blank_keepers } in running {
        let wanted = file.clusters.get(name);
        let refuse = |cause| Refusal::at(wanted.map(|it| it.line), format!("cannot adopt {name}: {cause}"));
        let wanted = wanted.ok_or_else(|| refuse("it is not under `clusters`".into()))?;
        let state = Founding::with_id(*id);
        if let Some((other, _)) = lock.clusters.iter().find(|(other, it)| it.state == state && *other != name)
        {
            return Err(refuse(format!("it is the same cluster as {other}")));
        }
        let member = |(rank, it): (u8, &RunningMember)| {
            let RunningMember { name, host, tls, client_port, peer_port, dir, is_keeper } = it.clone();
            if tls != lock.tls.is_some() {
                return Err(refuse(format!("{name} and the file differ in whether there is `tls`")));
            }
            let machine = lock.machines.iter().find(|(_, machine)| machine.address() == host);
            let (machine, _) =
                machine.ok_or_else(|| refuse(format!("{name} is on {host}, which is in no rack")))?;
            let machine = machine.clone();
            let (rank, keeper) = if is_keeper { (0, Some(Stage::Added)) } else { (rank, None) };
            Ok(Member { name, machine, client_port, peer_port, dir, rank, replaces: None, keeper })
        };
        let everyone = (1..).zip(members).map(member).collect::<Result<Vec<_>, _>>()?;
        let is_waiting = |keeper: &&Member| {
            blank_keepers.contains(&keeper.machine) && everyone.iter().all(|it| it.machine != keeper.machine)
        };
        let waiting =
            lock.clusters.get(name).into_iter().flat_map(Cluster::planned_keepers).filter(is_waiting);
        let waiting = Vec::from_iter(waiting.map(|it| Member { keeper: Some(Stage::Planned), ..it.clone() }));
        let (keepers, members) =
            everyone.into_iter().chain(waiting).partition(|member| member.keeper.is_some());
        let (known, settings) = (lock.clusters.get(name), wanted.settings.clone());
        let (generation, Profile { disk, memory, .. }) =
            (known.map_or(0, |it| it.generation), &wanted.profile);
        let restored = restored.clone();
        let (disk, memory, spares) = (*disk, *memory, Vec::new());
        let cluster =
            Cluster { state, generation, settings, disk, memory, restored, members, keepers, spares };
        lock.check_cluster(name, &cluster)
            .map_err(|cause| refuse(format!("{cause}. Move one with `caulk replace`")))?;
        let serial_in =
            |it: &Member| it.dir.rsplit_once(&format!("/{name}."))?.1.split('.').next()?.parse().ok();
        if let Some(used) = cluster.everyone().filter_map(serial_in).max().filter(|&it| it > serial) {
            lock.serial = lock.serial.max(u64::saturating_add(used, LOST_SERIALS));
        }
        // Moves that an earlier adoption planned are still to be made.
        if known.is_none_or(|known| known.state != cluster.state || places(known) != places(&cluster)) {
            lock.clusters.insert(name.clone(), cluster);
            adopted.push(name.clone());
        }
    }
    make_way(lock, &adopted);
    Ok(adopted)
}

/// A cluster that is only planned gives up the ports on which an `adopted` one runs.
fn make_way(lock: &mut Lock, adopted: &[String]) {
    let before = lock.clone();
    let running = before.members().filter(|(name, _)| adopted.contains(name));
    let taken = BTreeSet::from_iter(running.flat_map(|(_, member)| before.sockets_of(member)));
    for cluster in lock.clusters.values_mut().filter(|it| it.state == Founding::Planned) {
        cluster.unplace(|member| before.sockets_of(member).iter().any(|it| taken.contains(it)));
    }
}

fn places(cluster: &Cluster) -> BTreeSet<(&String, u16, &String)> {
    let keepers = cluster.keepers.iter().filter(|it| it.keeper != Some(Stage::Planned));
    cluster.settled().chain(keepers).map(|member| (&member.machine, member.peer_port, &member.dir)).collect()
}
