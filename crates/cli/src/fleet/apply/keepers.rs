//! Removes the keepers that are leaving, and then adds those that are planned, since a cluster has room for only two.

use super::destination::check_free;
use crate::fleet::census::{Identity, Seen, see};
use crate::fleet::holds::{self, Hold, Remainder};
use crate::fleet::work::{Hindrance, STEP_TIMEOUT, Work};
use crate::keeper::Run;
use caulk_fleet::{Founding, Lock, Member, Stage};
use futures_util::future::join_all;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_millis(500);

/// Returns those whose change is done.
pub async fn change_keepers<'a>(work: &Work<'_>, lock: &'a Lock, name: &'a String) -> Vec<&'a Member> {
    let cluster = &lock.clusters[name];
    let changing = cluster.changing_keepers().filter(|_| matches!(cluster.state, Founding::Founded(_)));
    let (leaving, planned): (Vec<_>, Vec<_>) =
        changing.partition(|keeper| keeper.keeper == Some(Stage::Leaving));
    let mut done = Vec::new();
    for keeper in leaving {
        if work.note(name, work.patiently(async || remove(work, lock, name, keeper).await).await).is_none() {
            return done;
        }
        done.push(keeper);
    }
    let added = planned.into_iter().map(async |keeper| {
        work.note(name, work.patiently(async || add(work, lock, name, keeper).await).await).map(|()| keeper)
    });
    done.extend(join_all(added).await.into_iter().flatten());
    done
}

async fn look<'a>(work: &Work<'_>, lock: &'a Lock, name: &'a String) -> Result<Seen<'a>, Hindrance> {
    let seen = see(&work.asker, lock, name).await;
    seen.leader().filter(|_| seen.identity() == Identity::AsRecorded).ok_or_else(Hindrance::no_writes)?;
    if seen.has_outgrown_the_lock() { Err(Hindrance::strangers(&seen)) } else { Ok(seen) }
}

async fn add(work: &Work<'_>, lock: &Lock, name: &String, keeper: &Member) -> Result<(), Hindrance> {
    let seen = look(work, lock, name).await?;
    if let Some((_, Err(error))) = seen.keepers.iter().find(|(it, _)| *it == keeper) {
        return Err(Hindrance::for_now(format!("waiting for {} to run a keeper: {error}", keeper.machine)));
    }
    if seen.keeper_record(keeper).is_none() {
        check_free(work, lock, &keeper.machine).await?;
    }
    let turn = work.turns.acquire().await;
    Run::begin(work.dial_args(&seen), STEP_TIMEOUT)
        .await?
        .enter(&keeper.name, vec![lock.peer_url(keeper)])
        .await?;
    drop(turn);
    let entered = Instant::now();
    while !see(&work.asker, lock, name).await.is_ready(keeper) {
        if entered.elapsed() > STEP_TIMEOUT {
            return Err(Hindrance::for_now(format!("the keeper on {} does not count yet", keeper.machine)));
        }
        tokio::time::sleep(PAUSE.max(entered.elapsed() / 2)).await;
    }
    Ok(())
}

/// A keeper that works is held first, as a departing member is, so that no hold of voters counts on it.
async fn remove(work: &Work<'_>, lock: &Lock, name: &String, keeper: &Member) -> Result<(), Hindrance> {
    let seen = look(work, lock, name).await?;
    let removal = async {
        let _turn = work.turns.acquire().await;
        Ok(Run::begin(work.dial_args(&seen), STEP_TIMEOUT)
            .await?
            .remove(&lock.peer_url(keeper))
            .await
            .map(drop)?)
    };
    if !seen.is_ready(keeper) {
        return removal.await;
    }
    let holds = holds::list(work, &seen).await?;
    let hold = Hold::new(&seen, &holds, keeper, 2 * STEP_TIMEOUT).take(work, &seen, &holds).await?;
    let guarded = async {
        let (holds, seen) = (holds::list(work, &seen).await?, see(&work.asker, lock, name).await);
        match Remainder::of(&seen, &holds, &[keeper], 0)?.doubts.join("; ") {
            doubts if doubts.is_empty() => removal.await,
            doubts => Err(Hindrance::for_now(format!("no keeper can be spared: {doubts}"))),
        }
    };
    let result = guarded.await;
    // Otherwise it runs out.
    _ = hold.end(work, &seen).await;
    result
}
