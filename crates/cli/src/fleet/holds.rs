//! A hold says that a member is about to be stopped, so that nobody else counts on it.
//!
//! It is a lease without keys, whose id follows from the member's address. So it is replicated and runs out by itself,
//! and it changes no key or revision. A command first takes its lease, and only then reads the others. The leader puts
//! all those calls in one order, so of two commands at once at least one sees the other's, and gives way.

use super::census::{Identity, Seen, see};
use super::settings::has_window;
use super::work::{Hindrance, Work};
use crate::session::Session;
use anyhow::Result;
use caulk_fleet::{Cluster, Founding, Lock, Member, Stage, is_quick};
use caulk_node::{HOLD_SLOTS, MemberKind, hold_leases, vacant_hold_leases};
use caulk_server::proto::etcdserverpb::{self as pb, lease_client::LeaseClient};
use futures_util::future::try_join_all;
use std::time::{Duration, Instant};
use tonic::Code;

/// How long `apply` holds a member that it removes. It is short, since a run that is killed leaves the hold behind.
pub const FOR_A_DEPARTURE: Duration = Duration::from_secs(120);
/// For the voters to store an entry, and for a new leader to count its keepers.
const PROOF_TIME: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);

/// What can be held.
pub trait Holdable {
    /// Those to take come first.
    fn leases(&self, seen: &Seen) -> Vec<i64>;
}

impl Holdable for Member {
    /// Until a member is added, any user could take or end its own.
    fn leases(&self, seen: &Seen) -> Vec<i64> {
        let address = seen.lock.peer_url(self);
        let is_listed = seen.record_of(self).is_some() || seen.keeper_record(self).is_some();
        let own = (is_listed || seen.leader().is_none()).then(|| hold_leases(&address));
        own.into_iter().flatten().chain(vacant_hold_leases(&address)).collect()
    }
}

pub struct Hold<'a, T = Member> {
    pub of: &'a T,
    pub left: Duration,
    lease: i64,
}

impl<T> Copy for Hold<'_, T> {}

impl<T> Clone for Hold<'_, T> {
    fn clone(&self) -> Self {
        *self
    }
}

fn slots<'a, T: Holdable>(seen: &Seen, of: &'a T) -> impl Iterator<Item = Hold<'a, T>> + use<'a, T> {
    of.leases(seen).into_iter().map(move |lease| Hold { of, left: Duration::ZERO, lease })
}

/// Those that are in force.
pub async fn list<'a>(work: &Work<'_>, seen: &Seen<'a>) -> Result<Vec<Hold<'a>>> {
    list_of(work, seen, seen.cluster.everyone()).await
}

pub async fn list_of<'a, T: Holdable + 'a>(
    work: &Work<'_>,
    seen: &Seen<'_>,
    which: impl IntoIterator<Item = &'a T>,
) -> Result<Vec<Hold<'a, T>>> {
    let read = async |session: Session, slot: Hold<'a, T>| {
        let request = pb::LeaseTimeToLiveRequest { id: slot.lease, keys: false };
        let left = LeaseClient::new(session).lease_time_to_live(request).await?.into_inner().ttl;
        anyhow::Ok(left.try_into().ok().map(|left| Hold { left: Duration::from_secs(left), ..slot }))
    };
    let all = which.into_iter().flat_map(|it| slots(seen, it));
    let found = work.call(seen, async |session| try_join_all(all.map(|it| read(session.clone(), it))).await);
    Ok(found.await?.into_iter().flatten().collect())
}

/// A founded cluster's member or keeper on some machine.
pub struct Resident<'a> {
    pub name: &'a String,
    pub member: &'a Member,
    pub stays: bool,
}

pub fn founded(lock: &Lock) -> impl Iterator<Item = (&String, &Cluster)> {
    lock.clusters.iter().filter(|(_, it)| matches!(it.state, Founding::Founded(_)))
}

pub fn residents<'a>(lock: &'a Lock, machine: &'a str) -> impl Iterator<Item = Resident<'a>> {
    founded(lock).filter_map(move |(name, cluster)| {
        let keepers = cluster.keepers.iter().filter(|it| it.keeper != Some(Stage::Planned));
        let member = cluster.settled().chain(keepers).find(|it| it.machine == machine)?;
        let stays = cluster.planned().chain(cluster.planned_keepers()).any(|it| it == member);
        Some(Resident { name, member, stays })
    })
}

/// The verdict of `judge`, for which a voter must have stored all that the leader has now. Whatever else a member says of itself
/// may date from before its disk hung, or from under another leader.
pub async fn proven<T>(
    work: &Work<'_>,
    lock: &Lock,
    name: &String,
    judge: impl AsyncFn(u64) -> Result<T, Hindrance>,
) -> Result<T, Hindrance> {
    let (began, mut end) = (Instant::now(), None);
    loop {
        if end.is_none() {
            let seen = see(&work.asker, lock, name).await;
            end = seen.leader().filter(|(_, it)| it.last_term == it.term).map(|(_, it)| it.last_index);
        }
        let verdict = async { judge(end.ok_or_else(Hindrance::no_writes)?).await }.await;
        if verdict.is_ok() || began.elapsed() > PROOF_TIME {
            return verdict;
        }
        tokio::time::sleep(PAUSE.max(began.elapsed() / 4)).await;
    }
}

impl<'a, T: Holdable> Hold<'a, T> {
    /// One that is not yet in force. If there is no free id, it is to replace the hold that ends first.
    pub fn new(seen: &Seen, holds: &[Hold<T>], of: &'a T, time: Duration) -> Self {
        let left = |slot: &Hold<T>| holds.iter().find(|hold| hold.lease == slot.lease).map(|hold| hold.left);
        Hold { left: time, ..slots(seen, of).take(HOLD_SLOTS).min_by_key(left).expect("there are slots") }
    }

    pub fn has_id_of(self, other: Hold<T>) -> bool {
        self.lease == other.lease
    }

    /// If this fails with no answer, the hold may be in force. It is left to run out, since it may be another run's.
    pub async fn take(self, work: &Work<'_>, seen: &Seen<'_>, holds: &[Hold<'_, T>]) -> Result<Self> {
        if holds.iter().any(|hold| hold.lease == self.lease) {
            self.end(work, seen).await?;
        }
        let request = pb::LeaseGrantRequest { id: self.lease, ttl: self.left.as_secs_f64().ceil() as i64 };
        work.call(seen, async |session| Ok(LeaseClient::new(session).lease_grant(request).await?)).await?;
        Ok(self)
    }

    pub async fn end(self, work: &Work<'_>, seen: &Seen<'_>) -> Result<()> {
        let revoke = async |session| match LeaseClient::new(session)
            .lease_revoke(pb::LeaseRevokeRequest { id: self.lease })
            .await
        {
            Err(error) if error.code() != Code::NotFound => Err(error.into()),
            _ => Ok(()),
        };
        work.call(seen, revoke).await
    }
}

/// A cluster's voters, apart from some members that are to go.
pub struct Remainder<'a> {
    /// Before those go.
    pub voters: usize,
    /// Those that can be relied on, by rank.
    pub sound: Vec<&'a Member>,
    /// What is the matter with each of the others.
    pub doubts: Vec<String>,
    /// How many keepers would stand in at once. That takes all of them, since a commit waits for each that is named.
    keepers: usize,
    /// What is the matter with any that stay.
    pub keeper_doubts: Vec<String>,
    /// Those that go include a backstop, and no other can be relied on. Writes then pause, and go on without its protection.
    pub loses_backstop: bool,
    has_window: bool,
}

impl<'a> Remainder<'a> {
    /// For a verdict that is to be acted on, `seen` must be newer than `holds`: a hold may end while its member is down.
    /// A sound voter has `stored` the log up to that index.
    pub fn of(
        seen: &Seen<'a>,
        holds: &[Hold],
        going: &[&Member],
        stored: u64,
    ) -> Result<Remainder<'a>, Hindrance> {
        let leader = seen.leader().filter(|_| seen.identity() != Identity::Unfounded);
        let (_, leader) = leader.ok_or_else(Hindrance::no_writes)?;
        if seen.is_of_another_lock() {
            return Err(Hindrance::other_directories());
        }
        let voters = seen.voters().ok_or_else(|| Hindrance::strangers(seen))?;
        let stays = |keeper: &&Member| {
            seen.keeper_record(keeper).is_some_and(|it| !it.leaving) && !going.contains(keeper)
        };
        let staying = Vec::from_iter(seen.cluster.keepers.iter().filter(stays));
        let doubt = |keeper: &&Member| match holds.iter().any(|hold| hold.of == *keeper) {
            true => Some(format!("the keeper on {} is held", keeper.machine)),
            false => {
                (!seen.is_ready(keeper)).then(|| format!("the keeper on {} does not count", keeper.machine))
            }
        };
        let keeper_doubts = Vec::from_iter(staying.iter().filter_map(doubt));
        let keepers =
            if keeper_doubts.is_empty() && staying.len() == leader.keepers.len() { staying.len() } else { 0 };
        let is_backstop =
            |keeper: &&Member| seen.keeper_record(keeper).is_some_and(|it| it.backstop == Some(true));
        let loses_backstop =
            going.iter().any(is_backstop) && !staying.iter().any(|it| is_backstop(it) && doubt(it).is_none());
        let mut rest = Remainder {
            voters: voters.len(),
            sound: Vec::new(),
            doubts: Vec::new(),
            keepers,
            keeper_doubts,
            loses_backstop,
            has_window: has_window(&leader.settings),
        };
        for member in voters.iter().copied().filter(|member| !going.contains(member)) {
            let doubt = match seen.heard().find(|(it, _)| *it == member) {
                _ if holds.iter().any(|hold| hold.of == member) => "is held",
                None => "does not answer",
                // A healer may take it out again.
                _ if seen.cluster.spares.contains(member)
                    && voters.len() > seen.cluster.planned().count() =>
                {
                    "is a spare whose heal has not ended"
                }
                _ if seen.record_of(member).is_some_and(|it| it.kind != MemberKind::Voter) => {
                    "is joining or leaving"
                }
                Some((_, it)) if !it.counts || it.term != leader.term => "does not count yet",
                Some((_, it)) if !it.loaded => "is loading its keys",
                Some((_, it)) if it.disk_full || !it.damage.is_empty() => "has trouble with its disk",
                Some((_, it)) if it.last_index < stored => "does not store new entries",
                Some(_) => {
                    rest.sound.push(member);
                    continue;
                }
            };
            rest.doubts.push(format!("{} {doubt}", member.machine));
        }
        rest.sound.sort_by_key(|member| member.rank);
        Ok(rest)
    }

    pub fn is_quick(&self) -> bool {
        !self.has_window || is_quick(self.voters, self.sound.len(), self.keepers)
    }

    pub fn is_quick_without_keepers(&self) -> bool {
        is_quick(self.voters, self.sound.len(), 0)
    }
}
