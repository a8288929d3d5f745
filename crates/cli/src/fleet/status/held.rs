//! Which machines are held. A hold covers all of a machine's clusters, so it is enough to ask one of them.

use super::cause::{Cause, Section};
use crate::fleet::census::Seen;
use crate::fleet::holds;
use crate::fleet::scope::{count, some_of};
use crate::fleet::vacant;
use crate::fleet::work::Work;
use futures_util::future::join_all;
use std::collections::BTreeSet;
use std::time::Duration;

/// This is only a note, which must not hold up the rest.
const TIMEOUT: Duration = Duration::from_secs(1);

pub async fn cause(work: &Work<'_>, clusters: &[Seen<'_>]) -> Option<Cause> {
    let mut covered = BTreeSet::new();
    let quick =
        clusters.iter().filter(|seen| seen.leader().is_some_and(|(_, leader)| leader.slow_writes.is_none()));
    let vacant = async {
        let seen = quick.clone().next()?;
        let machines = vacant::among(seen.lock, seen.lock.machines.keys());
        machines.first()?;
        let holds = tokio::time::timeout(TIMEOUT, holds::list_of(work, seen, machines)).await.ok()?.ok()?;
        let name_of = |machine| Some(seen.lock.machines.iter().find(|(_, it)| *it == machine)?.0);
        Option::<Vec<_>>::from_iter(holds.iter().map(|hold| Some((name_of(hold.of)?, hold.left))))
    };
    let asked = quick
        .clone()
        .filter(|seen| seen.cluster.everyone().filter(|it| covered.insert(&it.machine)).count() > 0);
    let answers = join_all(asked.map(|seen| tokio::time::timeout(TIMEOUT, holds::list(work, seen)))).await;
    let holds = answers.into_iter().flatten().flatten().flatten().map(|hold| (&hold.of.machine, hold.left));
    let holds = Vec::from_iter(holds.chain(vacant.await.unwrap_or_default()));
    let minutes = holds.iter().map(|(_, left)| left.as_secs().div_ceil(60) as usize).max()?;
    let machines = BTreeSet::from_iter(holds.iter().map(|&(machine, _)| machine.clone()));
    let what = format!(
        "Held for maintenance or a move, for up to {}: {}.",
        count(minutes, "minute"),
        some_of(&machines)
    );
    let cause = Cause::new(Section::Note, "held", what)
        .advise("Whoever took the hold: `caulk fleet release`, once done.");
    Some(Cause { machines: Vec::from_iter(machines), ..cause })
}
