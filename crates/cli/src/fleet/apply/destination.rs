//! Nothing new is put on a machine that is held.

use crate::fleet::census::see;
use crate::fleet::holds::{FOR_A_DEPARTURE, Hold, Holdable, Resident, founded, list_of, residents};
use crate::fleet::vacant;
use crate::fleet::work::{Hindrance, Work};
use caulk_fleet::Lock;

/// How many clusters are asked for such a hold. One may have been down when it was taken, or been founded since.
const WITNESSES: usize = 5;

/// Fails if `machine` is held. Only the clusters that were on it at the time know of that, so no other may come to rely on it.
pub async fn check_free(work: &Work<'_>, lock: &Lock, machine: &str) -> Result<(), Hindrance> {
    let mut verdict = Ok(());
    for Resident { name, member, stays } in residents(lock, machine) {
        match ask(work, lock, name, member).await {
            Ok(holds) if holds.iter().any(|hold| stays || hold.left > 2 * FOR_A_DEPARTURE) => {
                return Err(Hindrance::held(machine));
            }
            Ok(_) if stays => return Ok(()),
            Ok(_) => {}
            Err(cause) => verdict = Err(cause.in_asking(name, machine)),
        }
    }
    verdict?;
    check_vacant(work, lock, machine).await
}

async fn check_vacant(work: &Work<'_>, lock: &Lock, machine: &str) -> Result<(), Hindrance> {
    let [vacant] = vacant::among(lock, [machine])[..] else { return Ok(()) };
    let mut names = Vec::from_iter(founded(lock).map(|(name, _)| name));
    // Clusters that were founded together have like names.
    fastrand::shuffle(&mut names);
    let (mut denials, mut doubt) = (0, None);
    for name in names {
        match ask(work, lock, name, vacant).await {
            Ok(holds) if holds.is_empty() => denials += 1,
            Ok(_) => return Err(Hindrance::held(machine)),
            Err(cause) => doubt = Some(cause.in_asking(name, machine)),
        }
        if denials == WITNESSES {
            break;
        }
    }
    doubt.filter(|_| denials == 0).map_or(Ok(()), Err)
}

async fn ask<'a, T: Holdable>(
    work: &Work<'_>,
    lock: &Lock,
    cluster: &String,
    about: &'a T,
) -> Result<Vec<Hold<'a, T>>, Hindrance> {
    let seen = see(&work.asker, lock, cluster).await;
    seen.leader().ok_or_else(Hindrance::no_writes)?;
    Ok(list_of(work, &seen, [about]).await?)
}
