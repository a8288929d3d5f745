//! The hold of a machine on which no cluster stays. A later lock may move any cluster there, so every cluster is asked to keep it.

use super::census::{Seen, see};
use super::holds::{Hold, Holdable, founded, list_of, residents};
use super::work::{Hindrance, Work};
use anyhow::Result;
use caulk_fleet::{Lock, Machine};
use caulk_node::vacant_hold_leases;
use futures_util::future::join_all;
use std::time::Duration;

impl Holdable for Machine {
    fn leases(&self, _: &Seen) -> Vec<i64> {
        vacant_hold_leases(self.address()).into()
    }
}

/// Nothing is ever moved to a retired machine.
pub fn among(lock: &Lock, names: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<&Machine> {
    let vacant = names.into_iter().filter(|name| !residents(lock, name.as_ref()).any(|it| it.stays));
    vacant.map(|name| &lock.machines[name.as_ref()]).filter(|it| it.retired.is_none()).collect()
}

/// Some vacant machines, and the holds that this run has taken of them.
pub struct Vacancies<'a> {
    lock: &'a Lock,
    machines: Vec<&'a Machine>,
    taken: Vec<(&'a String, Vec<Hold<'a, Machine>>)>,
}

impl<'a> Vacancies<'a> {
    pub fn new(lock: &'a Lock, names: impl IntoIterator<Item = impl AsRef<str>>) -> Vacancies<'a> {
        let machines = among(lock, names);
        let taken =
            founded(lock).filter(|_| !machines.is_empty()).map(|(name, _)| (name, Vec::new())).collect();
        Vacancies { lock, machines, taken }
    }

    /// One cluster that keeps the holds is enough, since the operator need not be root in them all.
    pub async fn hold(&mut self, work: &Work<'_>, time: Duration) -> Option<()> {
        let Vacancies { lock, machines, taken } = self;
        let hold_in = async |(name, taken): &mut (&'a String, Vec<_>)| {
            let take = async |seen: &Seen<'_>, holds: Vec<_>| {
                for &machine in machines.iter() {
                    taken.push(Hold::new(seen, &holds, machine, time).take(work, seen, &holds).await?);
                }
                Ok(())
            };
            (*name, with_holds(work, lock, name, machines, take).await)
        };
        unless_one_succeeded(work, join_all(taken.iter_mut().map(hold_in)).await)
    }

    /// A hold that cannot be ended runs out.
    pub async fn give_way(&mut self, work: &Work<'_>) {
        let lock = self.lock;
        let end_in = async |(name, taken): &mut (&'a String, Vec<Hold<'a, Machine>>)| {
            for hold in taken.drain(..) {
                _ = hold.end(work, &see(&work.asker, lock, name).await).await;
            }
        };
        join_all(self.taken.iter_mut().map(end_in)).await;
    }

    pub async fn release(&self, work: &Work<'_>) {
        let release_in = async |&(name, _): &(&'a String, _)| {
            let end = async |seen: &Seen<'_>, holds: Vec<Hold<'a, Machine>>| {
                for hold in holds {
                    work.note(name, hold.end(work, seen).await.map_err(Hindrance::from));
                }
                Ok(())
            };
            (name, with_holds(work, self.lock, name, &self.machines, end).await)
        };
        unless_one_succeeded(work, join_all(self.taken.iter().map(release_in)).await);
    }
}

async fn with_holds<'a>(
    work: &Work<'_>,
    lock: &Lock,
    name: &String,
    machines: &[&'a Machine],
    act: impl AsyncFnOnce(&Seen<'_>, Vec<Hold<'a, Machine>>) -> Result<()>,
) -> Result<(), Hindrance> {
    let seen = see(&work.asker, lock, name).await;
    seen.leader().ok_or_else(Hindrance::no_writes)?;
    Ok(act(&seen, list_of(work, &seen, machines.iter().copied()).await?).await?)
}

fn unless_one_succeeded(work: &Work<'_>, results: Vec<(&String, Result<(), Hindrance>)>) -> Option<()> {
    if results.iter().any(|(_, result)| result.is_ok()) {
        return Some(());
    }
    Vec::from_iter(results.into_iter().map(|(name, result)| work.note(name, result))).into_iter().collect()
}
