//! `caulk fleet apply`: founds clusters, moves members, adds and removes keepers, and evens out the leaders.
//!
//! Each step goes by what the members say now, and the lock only records what is done. So it can be killed at any point,
//! and anyone with the lock can go on.

mod destination;
mod finalizing;
mod founding;
mod keepers;
mod moving;
mod restoring;

pub use destination::check_free;

use super::backup::objection_to_founding;
use super::census::{Identity, Seen, census, see};
use super::foundings::Foundings;
use super::leading;
use super::rolls::Rolls;
use super::scope::{Exit, Scope, count};
use super::work::{Hindrance, Work, WorkArgs};
use super::writer::change_lock;
use anyhow::Result;
use caulk_fleet::Lock;
use futures_util::future::join_all;
use serde_json::json;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// Between two looks at members that are starting.
const PAUSE: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct Apply {
    /// Found the clusters that the lock does not record as founded, if all their members answer and are blank
    // There is no gain to measure. Off because only a person knows that blank members are new ones, and not ones whose
    // lock and disks are missing. See journal/fleets.md.
    #[arg(long)]
    found: bool,
    /// End an upgrade, as `caulk finalize` does. After this there is no going back
    // There is no gain to measure. Off because only a person knows that the old program is no longer wanted. See
    // journal/fleets.md.
    #[arg(long)]
    finalize: bool,
    /// How many new members may copy to one machine at a time
    #[arg(long, value_name = "N", default_value = "2", value_parser = clap::value_parser!(u16).range(1..))]
    per_machine: u16,
    #[command(flatten)]
    work: WorkArgs,
}

/// How many clusters, members, keepers and leaders.
#[derive(Default)]
struct Done {
    founded: usize,
    moved: usize,
    changed: usize,
    finalized: usize,
    led: usize,
    /// No cluster has contradicted the lock.
    fits_all: bool,
}

impl Apply {
    pub async fn run(self, scope: &Scope) -> Result<Exit> {
        let foundings = Foundings::beside(&scope.lock)?;
        let first = scope.read_lock()?;
        let work = self.work.begin(&first)?;
        let (rolls, mut healed) = (Rolls::confirmed(&work.asker, &first).await, 0);
        let current = match first.is_healed() {
            true => {
                change_lock(&scope.lock, |lock| healed = rolls.enter_in(lock, &Default::default()).len())?
            }
            false => first.clone(),
        };
        let (mut left, began) = (census(&work.asker, &current, scope).await, Instant::now());
        let mut done = Done { fits_all: true, ..Done::default() };
        // New members may still be starting. Their clusters are waited for, and hold up no other.
        let is_starting = |seen: &Seen| {
            let is_new = seen.identity() == Identity::Unfounded && seen.cluster.restored.is_none();
            self.found && is_new && seen.silent().next().is_some() && check_lock(seen, &foundings).is_ok()
        };
        let lock = loop {
            let is_late = began.elapsed() >= work.patience;
            let (starting, ready): (Vec<_>, Vec<_>) =
                left.into_iter().partition(|it| !is_late && is_starting(it));
            if starting.is_empty() || !ready.is_empty() {
                let lock = self.advance(&work, &ready, &foundings, scope, &mut done).await?;
                if starting.is_empty() {
                    break lock;
                }
            }
            tokio::time::sleep(PAUSE).await;
            left = join_all(starting.iter().map(|it| see(&work.asker, &current, it.name))).await;
        };

        let Done { founded, moved, changed, finalized, led, fits_all } = done;
        let [clusters, members, leaders] =
            [(founded, "cluster"), (moved, "member"), (led, "leader")].map(|(n, it)| count(n, it));
        let mut text = format!("Founded {clusters}, and moved {members} and {leaders}.");
        if changed > 0 {
            text += &format!(" Added or removed {}.", count(changed, "keeper"));
        }
        if healed > 0 {
            text +=
                &format!(" Found {} healed, for which a plan gives new spares.", count(healed, "cluster"));
        }
        if self.finalize {
            text += &format!(" Finalized {}.", count(finalized, "cluster"));
        }
        if lock != first {
            // A machine stops the members that its lock lacks.
            let advice = if fits_all { "commit it, and copy it" } else { "do not copy it" };
            text += &format!(
                " Recorded that in {}, serial {}: {advice} to the machines.",
                scope.lock.display(),
                lock.serial
            );
        }
        work.conclude(
            scope,
            text,
            json!({
                "founded": founded, "moved": moved, "keepers_changed": changed, "finalized": finalized, "leaders_moved": led,
                "healed": healed, "serial": lock.serial,
            }),
        )
    }

    /// Takes `all` as far as they can go. Returns the lock.
    async fn advance(
        &self,
        work: &Work<'_>,
        all: &[Seen<'_>],
        foundings: &Foundings,
        scope: &Scope,
        done: &mut Done,
    ) -> Result<Lock> {
        let clusters = Vec::from_iter(
            all.iter().filter(|seen| work.note(seen.name, check_lock(seen, foundings)).is_some()),
        );
        let (founded, lock) = founding::found_and_record(work, &clusters, self.found, &scope.lock).await?;
        done.founded += founded;

        let (outgrown, clusters): (Vec<_>, Vec<_>) =
            clusters.into_iter().partition(|seen| seen.has_outgrown_the_lock());
        done.fits_all &= clusters.len() == all.len();
        for seen in &outgrown {
            work.note::<()>(seen.name, Err(Hindrance::strangers(seen)));
        }
        let names = Vec::from_iter(
            clusters.iter().map(|seen| seen.name).filter(|it| lock.clusters.contains_key(*it)),
        );
        let room =
            BTreeMap::from_iter(lock.machines.keys().map(|it| (it, Semaphore::new(self.per_machine.into()))));
        let moved = join_all(names.iter().map(|name| moving::move_members(work, &lock, name, &room))).await;
        let lock = change_lock(&scope.lock, |lock| {
            for (name, arrived) in names.iter().zip(&moved) {
                let Some(cluster) = lock.clusters.get_mut(*name) else { continue };
                arrived.iter().for_each(|member| cluster.finish_move(&member.machine));
            }
        })?;

        let names = names.into_iter().filter(|it| lock.clusters.contains_key(*it));
        let finalize =
            async |name: &String| work.note(name, finalizing::raise_version(work, &lock, name).await);
        done.finalized += changes(join_all(names.clone().filter(|_| self.finalize).map(finalize)).await);
        let changed = join_all(names.clone().map(|name| keepers::change_keepers(work, &lock, name))).await;
        let lock = change_lock(&scope.lock, |lock| {
            for (name, done) in names.clone().zip(&changed) {
                let Some(cluster) = lock.clusters.get_mut(name) else { continue };
                done.iter().for_each(|keeper| cluster.finish_change(keeper));
            }
        })?;

        let names = names.filter(|it| lock.clusters.contains_key(*it));
        let led =
            join_all(names.map(async |name| work.note(name, leading::follow_ranks(work, &lock, name).await)));
        done.led += changes(led.await);
        done.moved += moved.concat().len();
        done.changed += changed.concat().len();

        for seen in all.iter().filter(|seen| seen.stranded().next().is_some()) {
            work.note::<()>(seen.name, Err(Hindrance::stranded()));
        }
        Ok(lock)
    }
}

/// Nothing is founded, recorded or moved by a lock that is wrong about where the cluster's data is.
fn check_lock(seen: &Seen, foundings: &Foundings) -> Result<(), Hindrance> {
    if seen.is_of_another_lock() {
        return Err(Hindrance::other_directories());
    }
    let has_backups =
        || seen.cluster.restored.is_none().then(|| objection_to_founding(seen.lock, seen.name))?;
    let has_a_past = || foundings.missed(seen.name, seen.cluster).or_else(has_backups);
    (seen.identity() == Identity::Unfounded)
        .then(has_a_past)
        .flatten()
        .or_else(|| foundings.clash(seen.lock, seen.name))
        .map_or(Ok(()), |words| Err(Hindrance::for_a_person(words)))
}

fn changes(outcomes: Vec<Option<bool>>) -> usize {
    outcomes.into_iter().filter(|&has_changed| has_changed == Some(true)).count()
}
