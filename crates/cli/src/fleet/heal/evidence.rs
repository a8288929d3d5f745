//! What the members say of themselves. That can only hold a step back, and is read after the leader's word on which the step depends.

use super::cases::{Case, Step, Survey};
use crate::asker::Asker;
use crate::fleet::apply::check_free;
use crate::fleet::census::{Seen, ask, has_a_bad_disk, is_beside, see};
use crate::fleet::rolls::{Rolls, Word};
use crate::fleet::work::{Hindrance, Work};
use caulk_fleet::{Lock, Member};
use caulk_node::{MemberKind, State, Status};
use caulk_server::proto::caulk::{VerifyRequest, disk_client::DiskClient};
use futures_util::future::join_all;
use std::time::{Duration, Instant};
use tonic::Code;

/// For a reading that does not get on. The scrubber may first leave the disk to a member that is starting.
const PATIENCE: Duration = Duration::from_secs(120);
/// Shorter than between two rounds, or another healer would ask for the next reading before this one has seen its own end.
const PAUSE: Duration = Duration::from_millis(100);

/// A leader calls a keeper silent that refuses entries, and cannot tell why it does. One that is only full is never replaced, and so
/// must not stand in the queue before the dead.
pub async fn excuse_full_keepers(asker: &Asker, lock: &Lock, rolls: &mut Rolls) {
    let excuse = async |(name, word): (&String, &mut Word)| {
        for record in word.status.keepers.iter_mut().filter(|it| it.answers == Some(true)) {
            let Some(contact) = record.contact.as_mut().filter(|it| !it.answers) else { continue };
            let mut keepers = lock.clusters[name].keepers.iter();
            let Some(keeper) = keepers.find(|it| lock.peer_url(it) == record.address) else { continue };
            contact.answers = !ask(asker, lock, name, keeper).await.is_ok_and(|own| has_a_bad_disk(&own));
        }
    };
    join_all(rolls.0.iter_mut().map(excuse)).await;
}

/// Fails unless nothing but the turns stands in the way of the case's step.
pub async fn examine<'a>(
    work: &Work<'_>,
    survey: &Survey<'a>,
    case: Case<'a>,
) -> Result<(Case<'a>, Seen<'a>), Hindrance> {
    let (lock, asker) = (survey.lock, &work.asker);
    let (seen, spare) = tokio::join!(see(asker, lock, case.name), ask(asker, lock, case.name, case.spare));
    let answers = seen.answers.iter().chain(&seen.keepers).map(|(member, status)| (*member, status));
    let heard =
        answers.chain([(case.spare, &spare)]).filter_map(|(member, it)| Some((member, it.as_ref().ok()?)));
    check(survey, &case, &Vec::from_iter(heard))?;
    if case.step != Step::Withdraw {
        check_free(work, lock, &case.spare.machine).await?;
    }
    Ok((case, seen))
}

/// A removal may have been held up for hours since the spare's first reading. So the spare reads all again, and the members are then
/// asked again.
pub async fn examine_afresh<'a>(
    work: &Work<'_>,
    survey: &Survey<'a>,
    case: Case<'a>,
    seen: &Seen<'_>,
) -> Result<Seen<'a>, Hindrance> {
    let Case { name, spare, .. } = case;
    let verify = async |session| match DiskClient::new(session).verify(VerifyRequest {}).await {
        // Up to 0.4 a member could not be asked.
        Err(error) if error.code() == Code::Unimplemented => Ok(None),
        answer => Ok(Some(answer?.into_inner().scrub_passes)),
    };
    let passes = work.call_on(seen, spare, verify).await?;
    let mut progress = (0, Instant::now());
    while let Some(passes) = passes {
        let own = ask(&work.asker, survey.lock, name, spare).await.map_err(|error| {
            Hindrance::for_now(format!("the spare on {} does not answer: {error}", spare.machine))
        })?;
        if own.verified && own.counters.scrub_passes > passes {
            break;
        }
        if own.counters.bytes_scrubbed != progress.0 {
            progress = (own.counters.bytes_scrubbed, Instant::now());
        }
        if !own.damage.is_empty() || own.counters.scrub_passes < passes || progress.1.elapsed() > PATIENCE {
            return Err(unverified(&case));
        }
        tokio::time::sleep(PAUSE).await;
    }
    Ok(examine(work, survey, case).await?.1)
}

fn unverified(case: &Case) -> Hindrance {
    Hindrance::for_now(format!("{} stays until the spare has verified the whole log", case.old.machine))
}

/// `heard` has those that have answered this healer.
pub fn check(survey: &Survey, case: &Case, heard: &[(&Member, &Status)]) -> Result<(), Hindrance> {
    let Case { name, old, spare, step, leader, .. } = *case;
    let own = |member: &Member| heard.iter().find(|(it, _)| *it == member).map(|(_, status)| *status);
    let is_usable = |it: &&Status| {
        !has_a_bad_disk(it) && !it.disk_full && [0, leader.cluster_id].contains(&it.cluster_id)
    };
    let wait = |words: String| Err(Hindrance::for_now(words));
    let record =
        |of: &Status| of.members.iter().find(|it| it.address == survey.lock.peer_url(spare)).cloned();
    let is_learner = record(leader).is_some_and(|it| it.kind == MemberKind::Learner);

    // A leader dates the silence of a spare that it has only just added from the beginning of its leadership.
    if step == Step::Withdraw && old != spare && own(spare).filter(is_usable).is_some() {
        return wait(format!("the spare on {} runs, but its leader does not hear it", spare.machine));
    }
    if step != Step::Withdraw {
        // Once a voter or a keeper has gone, there is nothing left to spare it.
        if step != Step::Finish && own(old).is_some_and(|it| !has_a_bad_disk(it)) {
            return wait(format!(
                "{} runs, and has a disk that works. Check its network, and read its log",
                old.machine
            ));
        }
        let is_too_late = step == Step::Finish && is_learner;
        if let Some(stale) = own(spare).filter(|it| is_beside(spare, &it.data_dir) && !is_too_late) {
            return wait(format!(
                "the spare on {} runs on {}, and the lock has {}. Hand out the newest lock, and restart its unit",
                spare.machine, stale.data_dir, spare.dir
            ));
        }
        if own(spare).filter(is_usable).is_none() {
            return wait(format!(
                "the spare on {} does not answer, or has trouble with its disk",
                spare.machine
            ));
        }
    }
    if matches!(step, Step::Begin | Step::Finish) || step == Step::Withdraw && is_learner {
        return Ok(());
    }
    // The disk that is about to be given up may have the last copy of an entry.
    for voter in survey.lock.clusters[name].members.iter().filter(|it| *it != old) {
        match own(voter) {
            Some(it) if it.state == State::Serving && it.damage.is_empty() && it.lacking_bytes == 0 => {}
            None if survey.contact(name, voter).is_some_and(|it| !it.answers) => {}
            None => {
                return wait(format!(
                    "{} does not say whether it has damage, so {} stays",
                    voter.machine, old.machine
                ));
            }
            Some(_) => {
                return wait(format!(
                    "{} has damage, or is catching up, so {} stays",
                    voter.machine, old.machine
                ));
            }
        }
    }
    // Damage that nobody has read yet shows only when the spare fetches all and reads it back. What it did before it was last added
    // does not count.
    let has_verified = |it: &Status| {
        let identity = |of| record(of).map(|it| (it.tenure, it.directory));
        it.verified
            && !it.scrub_overdue
            && it.lacking_bytes == 0
            && it.damage.is_empty()
            && identity(it) == identity(leader)
    };
    if step != Step::Withdraw && !own(spare).is_some_and(has_verified) {
        return Err(unverified(case));
    }
    Ok(())
}
