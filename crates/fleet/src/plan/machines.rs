//! Brings the lock's machines up to date with the file, and keeps every address by which a cluster knows a member.

use crate::Refusal;
use crate::file::{FleetFile, short_name};
use crate::lock::{Founding, Lock, Machine};
use std::collections::BTreeMap;
use std::net::Ipv4Addr;

/// A command that ships backups is run in a trial only if it mentions this, and so can tell that it is in one.
pub const TRIAL_VARIABLE: &str = "TRIAL_DIR";

pub(super) fn updated(file: &FleetFile, old: &Lock) -> Result<Lock, Refusal> {
    let mut lock = old.clone();
    lock.tls = file.tls.as_ref().map(|tls| old.trial.as_ref().map_or(tls.clone(), |trial| trial.tls(tls)));
    (lock.backups, lock.heal) = (file.backups.clone(), file.heal);
    if let (Some(backups), Some(trial)) = (&mut lock.backups, &old.trial) {
        // A trial of the real file must not write among the real backups.
        backups.to = format!("{}/backups", trial.dir);
        backups.ship.take_if(|ship| !ship.command.contains(TRIAL_VARIABLE));
    }
    lock.machines.retain(|_, machine| file.hosts.contains_key(&machine.host));
    for (name, cluster) in &mut lock.clusters {
        cluster.spares.retain(|spare| lock.machines.contains_key(&spare.machine));
        let unlisted = cluster.everyone().find(|member| !lock.machines.contains_key(&member.machine));
        let cause = match unlisted {
            Some(_) if cluster.state == Founding::Planned => {
                cluster.unplace(|member| !lock.machines.contains_key(&member.machine));
                continue;
            }
            Some(member) => format!(
                "{} is in no rack, but has a member of {name}. Keep it in its rack, and list it under `retire` until \
                 `caulk fleet apply` has moved its members",
                old.machine_of(member).host
            ),
            None if cluster.state != Founding::Planned && old.tls.is_some() != file.tls.is_some() => {
                format!(
                    "`tls` cannot be added or removed: that would change the address of every member of {name}"
                )
            }
            None => continue,
        };
        return Err(Refusal::at(None, cause));
    }
    let known = BTreeMap::from_iter(old.machines.iter().map(|(name, machine)| (&machine.host, name)));
    let mut sharers = BTreeMap::<&str, usize>::new();
    file.hosts.keys().for_each(|host| *sharers.entry(short_name(host)).or_default() += 1);
    for (host, listed) in &file.hosts {
        // One that the lock has already must stay in the file until it has been retired.
        if !known.contains_key(host) && is_a_misspelt_address(host) {
            let cause = "is neither a host name nor an IPv4 address. Write an address as four numbers up to 255, with no leading zeros";
            return Err(Refusal::at(listed.line, format!("{host} {cause}")));
        }
        let fresh = if sharers[short_name(host)] == 1 { short_name(host) } else { host };
        let name = known.get(host).map_or(fresh, |name| name);
        let present = lock.machines.get(name);
        if let Some(other) = present.filter(|other| other.host != *host) {
            return Err(Refusal::at(listed.line, format!("{host} is the short name of {}", other.host)));
        }
        let mut loopback = present.and_then(|machine| machine.loopback.clone());
        if let (None, Some(trial)) = (&loopback, &old.trial) {
            let is_free = |address: &String| lock.machines.values().all(|it| it.address() != address);
            let too_many = || Refusal::at(listed.line, "a trial has at most 254 machines");
            loopback = Some(trial.addresses().find(is_free).ok_or_else(too_many)?);
        }
        let machine = Machine {
            host: host.clone(),
            rack: listed.rack.clone(),
            retired: listed.retired,
            power_safe: listed.is_power_safe,
            loopback,
        };
        lock.machines.insert(name.into(), machine);
    }
    Ok(lock)
}

/// The resolver takes these for addresses too, and reads `010` as 8. So one machine could pass for two.
fn is_a_misspelt_address(host: &str) -> bool {
    let last = host.rsplit('.').next().unwrap_or(host);
    let (digits, radix) = last.strip_prefix("0x").map_or((last, 10), |digits| (digits, 16));
    digits.chars().all(|c| c.is_digit(radix)) && host.parse::<Ipv4Addr>().is_err()
}

pub(super) fn are_on_loopback(lock: &Lock) -> bool {
    lock.machines.values().all(|machine| machine.address().parse().is_ok_and(|ip: Ipv4Addr| ip.is_loopback()))
}
