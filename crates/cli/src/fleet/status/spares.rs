//! Heals that the lock has missed, and clusters that the next death would find without a spare.

use super::cause::{Cause, Section};
use crate::fleet::census::{Seen, stands_by};
use crate::fleet::scope::some_of;
use crate::fleet::work::Work;
use futures_util::future::join_all;

pub fn unrecorded(healed: &[String], clusters: &[Seen]) -> Option<Cause> {
    let clusters =
        Vec::from_iter(clusters.iter().map(|it| it.name).filter(|it| healed.contains(it)).cloned());
    let what = format!("{} healed, which the lock does not say: {}", clusters.len(), some_of(&clusters));
    let cause = Cause::new(Section::ToApply, "healed", what)
        .advise("You: retire the dead machines, run `caulk fleet plan --write` for new spares, and hand out the lock.");
    (!clusters.is_empty()).then_some(Cause { clusters, ..cause })
}

/// Only a note, since the clusters are whole.
pub async fn lacking(work: &Work<'_>, clusters: &[Seen<'_>]) -> Option<Cause> {
    let lacks_one = async |seen: &Seen<'_>| {
        let keeper = seen.cluster.planned_keepers().next().map(|_| seen.cluster.spare_keeper());
        let runs = async |spare| match spare {
            Some(spare) => stands_by(&work.asker, seen.lock, seen.name, spare).await,
            None => false,
        };
        let run = join_all([seen.cluster.spare_voter()].into_iter().chain(keeper).map(runs)).await;
        run.contains(&false).then(|| seen.name.clone())
    };
    let healed = clusters.iter().filter(|seen| seen.lock.heal.is_some());
    let clusters = Vec::from_iter(join_all(healed.map(lacks_one)).await.into_iter().flatten());
    let what =
        format!("{} with no spare voter or keeper that answers: {}", clusters.len(), some_of(&clusters));
    let cause = Cause::new(Section::Note, "no_spare", what).advise(
        "You: if a spare was used, run `caulk fleet plan --write`, and hand out the lock. Otherwise power its machine on, or restart its unit.",
    );
    (!clusters.is_empty()).then_some(Cause { clusters, ..cause })
}
