//! Moves a cluster's members, one at a time and in an order that the lock fixes, so that two operators make the same move.

use super::destination::check_free;
use crate::fleet::census::{Identity, Seen, see};
use crate::fleet::holds::{self, FOR_A_DEPARTURE, Hold, Remainder};
use crate::fleet::leading;
use crate::fleet::work::{Hindrance, Work};
use crate::replace;
use caulk_admin::replace::Amendment;
use caulk_fleet::{Lock, Member, Retirement};
use caulk_node::MemberKind;
use caulk_server::proto::etcdserverpb::{MemberRemoveRequest, cluster_client::ClusterClient};
use std::collections::BTreeMap;
use std::io::{Write, stderr};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// For a move in which nothing happens. Running `apply` again goes on with it.
const PATIENCE: Duration = Duration::from_secs(120);
/// For the new member to learn that it counts, or for another operator's last step.
const SETTLING: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);

/// Returns the new members whose moves are done. `room` limits the copies to each machine.
pub async fn move_members<'a>(
    work: &Work<'_>,
    lock: &'a Lock,
    name: &'a String,
    room: &BTreeMap<&String, Semaphore>,
) -> Vec<&'a Member> {
    let cluster = &lock.clusters[name];
    let is_dead = |old: &Member| lock.machine_of(old).retired == Some(Retirement::Dead);
    let (mut arriving, mut arrived) = (Vec::from_iter(cluster.arriving()), Vec::new());
    arriving.sort_by_key(|new| !cluster.predecessors(new).all(is_dead));
    for new in arriving {
        let attempt = async || {
            let _room = room[&new.machine].acquire().await;
            move_member(work, lock, name, new).await
        };
        if work.note(name, work.patiently(attempt).await).is_none() {
            break;
        }
        arrived.push(new);
    }
    arrived
}

async fn move_member(work: &Work<'_>, lock: &Lock, name: &String, new: &Member) -> Result<(), Hindrance> {
    let mut seen = see(&work.asker, lock, name).await;
    if seen.has_moved(new) {
        return Ok(());
    }
    if let Some(stray) = left_half_way(&seen, new) {
        let remove =
            async |session, id| ClusterClient::new(session).member_remove(MemberRemoveRequest { id }).await;
        let removal = async {
            Ok(work.call_about(&see(&work.asker, lock, name).await, stray, remove).await.map(drop)?)
        };
        take_away(work, &seen, stray, new, removal).await?;
        seen = see(&work.asker, lock, name).await;
    }
    let old = check(&seen, new)?;
    if seen.record_of(new).is_none() {
        check_free(work, lock, &new.machine).await?;
    }
    take_away(work, &seen, old, new, replace(work, &seen, old, new)).await
}

/// Runs `steps`, which remove `old`, only while the cluster can do without it.
async fn take_away<'a>(
    work: &Work<'_>,
    seen: &Seen<'a>,
    old: &'a Member,
    new: &Member,
    steps: impl Future<Output = Result<(), Hindrance>>,
) -> Result<(), Hindrance> {
    if does_without(seen, old) {
        return steps.await;
    }
    let mut taken = None;
    let guarded = async {
        set_aside(work, seen, old, new, &mut taken).await?;
        let mut steps = std::pin::pin!(steps);
        loop {
            match tokio::time::timeout(FOR_A_DEPARTURE / 3, &mut steps).await {
                Ok(result) => return result,
                Err(_) => set_aside(work, seen, old, new, &mut taken).await?,
            }
        }
    };
    let (result, seen) = (guarded.await, see(&work.asker, seen.lock, seen.name).await);
    if let Some(hold) = taken {
        // Otherwise it runs out.
        _ = hold.end(work, &seen).await;
    }
    result
}

/// If an interrupted move has left its newcomer as a learner, or beside the voter that it was to replace, and `new` is to replace both:
/// the one to remove first. That is the newcomer, unless only the other has died.
fn left_half_way<'a>(seen: &Seen<'a>, new: &'a Member) -> Option<&'a Member> {
    let mut on_record = seen.cluster.predecessors(new).filter(|it| seen.record_of(it).is_some());
    let learns = |it| seen.record_of(it).is_some_and(|record| record.kind == MemberKind::Learner);
    let is_dead = |it| seen.lock.machine_of(it).retired == Some(Retirement::Dead);
    let stray = match (on_record.next()?, on_record.next()) {
        (newcomer, _) if learns(newcomer) => newcomer,
        (newcomer, Some(old)) if is_dead(old) && does_without(seen, old) && !does_without(seen, newcomer) => {
            old
        }
        (newcomer, Some(_)) => newcomer,
        (_, None) => return None,
    };
    // One that is only drained may be silent for a moment, and have what the others lack.
    let is_known = is_dead(stray) || !does_without(seen, stray);
    (is_known && seen.identity() == Identity::AsRecorded && seen.lock_knows_every_member()).then_some(stray)
}

/// A cluster loses nothing with a member that it already does without.
fn does_without(seen: &Seen<'_>, old: &Member) -> bool {
    let is_given_up = seen.lock.machine_of(old).retired == Some(Retirement::Dead);
    seen.record_of(old).is_none()
        || seen.silent().any(|(member, _)| member == old)
        || is_given_up && seen.heard().any(|(member, status)| member == old && !status.counts)
}

/// Holds `old`, and takes the lead from it. The cluster will be a voter short for a moment, so it needs all the others.
async fn set_aside<'a>(
    work: &Work<'_>,
    seen: &Seen<'a>,
    old: &'a Member,
    new: &Member,
    taken: &mut Option<Hold<'a>>,
) -> Result<(), Hindrance> {
    let look = async || see(&work.asker, seen.lock, seen.name).await;
    let judge = async |stored| {
        let (holds, seen) = (holds::list(work, &look().await).await?, look().await);
        let Remainder { sound, mut doubts, .. } = Remainder::of(&seen, &holds, &[old, new], stored)?;
        doubts.extend(holds.iter().any(|hold| hold.of == new).then(|| format!("{} is held", new.machine)));
        match sound.first().filter(|_| doubts.is_empty()) {
            Some(&successor) => Ok((holds, seen, successor)),
            None => Err(Hindrance::for_now(format!("no member can be spared: {}", doubts.join("; ")))),
        }
    };
    let (holds, seen, _) = judge(0).await?;
    // An id that has run out may be another's by the end of the move.
    if let Some(earlier) =
        taken.replace(Hold::new(&seen, &holds, old, FOR_A_DEPARTURE).take(work, &seen, &holds).await?)
        && taken.is_some_and(|hold| !hold.has_id_of(earlier))
    {
        earlier.end(work, &seen).await?;
    }
    judge(0).await?;
    match holds::proven(work, seen.lock, seen.name, judge).await? {
        (_, seen, successor) if seen.leader().is_some_and(|(leader, _)| leader == old) => {
            leading::hand_over(work, &seen, successor).await
        }
        _ => Ok(()),
    }
}

async fn replace(work: &Work<'_>, seen: &Seen<'_>, old: &Member, new: &Member) -> Result<(), Hindrance> {
    let Seen { lock, name, .. } = *seen;
    // A hold that is taken after this look finds the learner.
    let is_still_free = async |step: Amendment<'_>| match step {
        Amendment::Add { .. } => Ok(()),
        // Beside a promoted newcomer, it would only make the quorum larger.
        Amendment::Remove(_) if does_without(&see(&work.asker, lock, name).await, old) => Ok(()),
        _ => check_free(work, lock, &new.machine).await,
    };
    let may_take = async |step: Amendment<'_>| {
        if matches!(step, Amendment::Promote(it) if !it.is_learner) {
            return Ok(None);
        }
        is_still_free(step).await.map_err(|it| it.words)?;
        standing_for(work, seen, new, step).await.map_err(|it| it.words)
    };
    let (old_url, new_url) = (lock.peer_url(old), lock.peer_url(new));
    let result = replace::as_planned(work.dial_args(seen), old_url, &new_url, PATIENCE, may_take).await;
    let ended = Instant::now();
    while !see(&work.asker, lock, name).await.has_moved(new) {
        if ended.elapsed() > SETTLING {
            result?;
            return Err(Hindrance::for_now("the new member does not count yet"));
        }
        tokio::time::sleep(PAUSE).await;
    }
    _ = writeln!(stderr(), "{name}: moved from {} to {}", old.machine, new.machine);
    Ok(())
}

/// A healer may change the cluster between any two steps. So each is checked against the lock again, and depends on the standing
/// at which it was.
async fn standing_for(
    work: &Work<'_>,
    seen: &Seen<'_>,
    new: &Member,
    step: Amendment<'_>,
) -> Result<Option<String>, Hindrance> {
    if !seen.lock.is_healed() {
        return Ok(None);
    }
    let (lock, seen) = (seen.lock, see(&work.asker, seen.lock, seen.name).await);
    check(&seen, new)?;
    let is_near = |it: &&Member| lock.machine_of(it).rack == lock.machine_of(new).rack;
    let is_gone = |it: &Member| it.replaces.is_none() && seen.record_of(it).is_none();
    if seen.cluster.planned().any(is_gone) {
        return Err(Hindrance::other_members());
    }
    if 2 * seen.cluster.planned().filter(is_near).count() > seen.cluster.planned().count() {
        return Err(Hindrance::for_a_person(
            "since a heal, this move would give a rack a majority. Plan again",
        ));
    }
    if matches!(step, Amendment::Remove(_)) && seen.record_of(new).is_none() {
        return Err(Hindrance::for_now("a healer with an older lock has taken the new member out again"));
    }
    Ok(seen.leader().and_then(|(_, it)| it.standing.clone()))
}

/// If the cluster is as the lock expects, the member to remove.
fn check<'a>(seen: &Seen<'a>, new: &'a Member) -> Result<&'a Member, Hindrance> {
    seen.leader().filter(|_| seen.identity() == Identity::AsRecorded).ok_or_else(Hindrance::no_writes)?;
    let votes = |member: &Member| seen.record_of(member).is_some_and(|it| it.kind != MemberKind::Learner);
    // A move that was interrupted after its promotion cannot end beside a dead voter, so that one is replaced first.
    let is_dead = |old: &Member| seen.lock.machine_of(old).retired == Some(Retirement::Dead);
    let is_put_off = |member: &Member| {
        let mut promoted = seen.cluster.arriving().filter(|it| votes(it));
        seen.cluster.predecessors(new).all(is_dead)
            && promoted.any(|it| seen.cluster.predecessors(it).any(|old| old == member))
    };
    let voters = seen.cluster.members.iter().filter(|member| votes(member) && !is_put_off(member)).count();
    if !seen.lock_knows_every_member() || voters > seen.cluster.planned().count() && !votes(new) {
        return Err(Hindrance::strangers(seen));
    }
    if let Some((_, error)) = seen.silent().find(|(member, _)| *member == new) {
        return Err(Hindrance::for_now(format!(
            "waiting for {} to run the new member: {error}",
            new.machine
        )));
    }
    let earlier = Vec::from_iter(seen.cluster.predecessors(new));
    let old = match Vec::from_iter(earlier.iter().filter(|old| seen.record_of(old).is_some()))[..] {
        [] => earlier[0],
        [old] => old,
        [stray, ..] => {
            let words = format!(
                "a move to {} was left half done. Undo it with `etcdctl member remove`",
                stray.machine
            );
            return Err(Hindrance::for_a_person(words));
        }
    };
    Ok(old)
}
