//! Who is to be replaced, and which step comes next, by the leaders' word alone. What a healer cannot reach is never dead for that.

use super::spells::{Spells, contacts};
use crate::fleet::census::lists;
use crate::fleet::holds::founded;
use crate::fleet::rolls::Rolls;
use crate::fleet::work::Hindrance;
use caulk_fleet::{Heal, Lock, Member, Stage, is_smallest};
use caulk_node::{Contact, MAX_VOTERS, MemberKind, Status};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Adds the spare as a learner, or removes the dead keeper, for a third has no room.
    Begin,
    /// Removes the old voter.
    Remove,
    /// Makes the spare a voter beside the old one, where there is room for that.
    Promote,
    /// Makes the spare a voter or a keeper, now that the old one has gone.
    Finish,
    /// Removes the spare, which stays one.
    Withdraw,
}

/// One member's replacement.
#[derive(Clone, Copy, Debug)]
pub struct Case<'a> {
    pub name: &'a String,
    /// If the spare has nobody to replace, that itself.
    pub old: &'a Member,
    pub spare: &'a Member,
    pub step: Step,
    /// It has been silent for `after`. One that has been so for half as long only keeps a place in the queue.
    pub is_due: bool,
    pub leader: &'a Status,
}

/// What the leaders say of one machine's members.
#[derive(Default)]
struct Tally {
    heard: usize,
    silent: usize,
    longest_heard_ms: u64,
    is_held: bool,
}

/// The whole fleet in one round.
pub struct Survey<'a> {
    pub lock: &'a Lock,
    pub heal: Heal,
    rolls: &'a Rolls,
    spells: &'a Spells,
    /// Of those that have a member or a keeper.
    machines: BTreeMap<&'a String, Tally>,
    dark_racks: BTreeSet<&'a String>,
}

impl<'a> Survey<'a> {
    /// `lock` asks for healing, and has the heals that have ended.
    pub fn new(lock: &'a Lock, rolls: &'a Rolls, spells: &'a Spells) -> Survey<'a> {
        let (heal, (machines, dark_racks)) = (lock.heal.expect("it asks for healing"), Default::default());
        let mut survey = Survey { lock, heal, rolls, spells, machines, dark_racks };
        for (name, member) in
            founded(lock).flat_map(|(name, it)| it.everyone().map(move |member| (name, member)))
        {
            let (leader, address) = (survey.leader(name), lock.peer_url(member));
            // A keeper whose disk has failed still shows that its machine has power.
            let mut keepers = leader.iter().flat_map(|it| &it.keepers);
            let runs = keepers.any(|it| it.address == address && it.answers == Some(true));
            let contact =
                survey.contact(name, member).map(|it| Contact { answers: it.answers || runs, ..it });
            let tally = survey.machines.entry(&member.machine).or_default();
            tally.is_held |= leader.is_some_and(|it| it.held.contains(&address));
            tally.silent += usize::from(contact.is_some_and(|it| !it.answers));
            if let Some(Contact { answers: true, for_ms }) = contact {
                (tally.heard, tally.longest_heard_ms) = (tally.heard + 1, tally.longest_heard_ms.max(for_ms));
            }
        }
        // Half of a rack's machines must be known to have run for `after`, since the others may be about to boot. The outage of a rack
        // with one machine is no worse than that one's death.
        let mut racks = BTreeMap::<_, [usize; 2]>::new();
        for (&machine, tally) in &survey.machines {
            let is_steady = tally.heard >= tally.silent && tally.longest_heard_ms >= survey.after_ms();
            racks.entry(&lock.machines[machine].rack).or_default()[usize::from(is_steady)] += 1;
        }
        let dark = racks.into_iter().filter(|&(_, [others, steady])| others > steady.max(1));
        survey.dark_racks = dark.map(|(rack, _)| rack).collect();
        survey
    }

    fn after_ms(&self) -> u64 {
        self.heal.after_s.saturating_mul(1000)
    }

    pub fn leader(&self, name: &str) -> Option<&'a Status> {
        self.rolls.of(name).filter(|it| it.takes_writes)
    }

    /// Since the leader's election.
    fn contact_of_leader(&self, name: &str, member: &Member) -> Option<Contact> {
        let address = self.lock.peer_url(member);
        Some(contacts(self.leader(name)?).find(|it| *it.0 == address)?.1)
    }

    pub fn contact(&self, name: &str, member: &Member) -> Option<Contact> {
        let Contact { answers, for_ms } = self.contact_of_leader(name, member)?;
        Some(Contact { answers, for_ms: for_ms + self.spells.earlier_ms(&self.lock.peer_url(member)) })
    }

    fn silent_ms(&self, name: &str, member: &Member) -> Option<u64> {
        self.contact(name, member).filter(|it| !it.answers).map(|it| it.for_ms)
    }

    /// The machines whose member or keeper of this cluster does not answer, for however short a time.
    pub fn silent_machines(&self, name: &str) -> impl Iterator<Item = &'a String> {
        let everyone = self.lock.clusters[name].everyone();
        everyone.filter(move |it| self.silent_ms(name, it).is_some()).map(|it| &it.machine)
    }

    fn is_overdue(&self, name: &str, member: &Member) -> bool {
        self.silent_ms(name, member) >= Some(self.after_ms())
    }

    /// A keeper that a heal has removed counts until its successor is in.
    pub fn has_one_overdue(&self, name: &str) -> bool {
        let cluster = &self.lock.clusters[name];
        let added = cluster.keepers.iter().filter(|it| it.keeper == Some(Stage::Added)).count();
        let is_short = |leader: &Status| leader.keepers.len() < added;
        cluster.processes().any(|it| self.is_overdue(name, it)) || self.leader(name).is_some_and(is_short)
    }

    /// Of `members`, the one that has been silent longest, among those that `spare` may replace if there is any. Every healer
    /// that reads the same standing picks the same.
    fn victim(&self, name: &str, members: &'a [Member], spare: Option<&Member>) -> Option<&'a Member> {
        let silent = members.iter().filter(|it| self.silent_ms(name, it).is_some());
        silent.min_by_key(|old| {
            (spare.is_some_and(|spare| !self.suits(name, old, spare)), Reverse(self.silent_ms(name, old)))
        })
    }

    fn suits(&self, name: &str, old: &Member, spare: &Member) -> bool {
        old.keeper.is_some() || self.lock.may_replace(&self.lock.clusters[name], old, spare)
    }

    fn missing(&self, word: &Status, members: &'a [Member]) -> Option<&'a Member> {
        members.iter().find(|it| !lists(word, &self.lock.peer_url(it)))
    }

    /// The machine that this cluster is being healed of, by anyone. One whose spare has died must not hold up the others.
    pub fn claim(&self, name: &str) -> Option<&'a String> {
        let (leader, cluster) = (self.leader(name)?, &self.lock.clusters[name]);
        let (spare, is_leaving) = (cluster.spare_voter(), |it: &&Member| {
            leader.keepers.iter().any(|on| on.leaving && on.address == self.lock.peer_url(it))
        });
        let old = match self.missing(leader, &cluster.members) {
            _ if !self.has_a_newcomer(name, leader) => {
                // That removal waits for the silent voter, which must get the turn.
                let is_stuck = self.victim(name, &cluster.members, None).is_some();
                cluster.keepers.iter().find(is_leaving).filter(|_| !is_stuck)
            }
            Some(_) if spare.is_some_and(|it| self.is_overdue(name, it)) => None,
            gone => gone.or_else(|| self.victim(name, &cluster.members, spare)),
        };
        Some(&old?.machine)
    }

    fn has_a_newcomer(&self, name: &str, word: &Status) -> bool {
        word.members.len() > self.lock.clusters[name].planned().count()
            || word.members.iter().any(|it| it.kind != MemberKind::Voter)
    }

    /// Those that a cluster may be being healed of, for all that this healer can see.
    pub fn possible_claims(&self, name: &str) -> impl Iterator<Item = &'a String> {
        let is_unknown =
            self.rolls.of(name).is_none_or(|it| !it.takes_writes && self.has_a_newcomer(name, it));
        let members =
            self.lock.clusters[name].members.iter().filter(move |_| is_unknown).map(|it| &it.machine);
        members.filter(|it| self.machines[it].heard == 0)
    }

    /// `None` if the cluster needs no healing, or has no leader.
    pub fn case(&self, name: &'a String) -> Result<Option<Case<'a>>, Hindrance> {
        let (Some(leader), cluster) = (self.leader(name), &self.lock.clusters[name]) else { return Ok(None) };
        let is_listed = |it: &&Member| lists(leader, &self.lock.peer_url(it));
        let is_worrying = |it: &Member| self.silent_ms(name, it) >= Some(self.after_ms() / 2);
        let has_gap = cluster.everyone().any(|it| !is_listed(&it));
        if leader.standing.is_none() {
            let words = "too old to be healed. Upgrade every member, and run `caulk fleet apply --finalize`";
            return Err(Hindrance::for_a_person(words));
        }
        if !has_gap && !cluster.everyone().any(is_worrying) && !cluster.spares.iter().any(|it| is_listed(&it))
        {
            return Ok(None);
        }
        if cluster.arriving().next().is_some() || cluster.changing_keepers().next().is_some() {
            return Err(Hindrance::for_now("left to `caulk fleet apply`, since the lock has moves for it"));
        }
        // A later lock may have given a former voter's ports to its own spare.
        let is_learner = |it: &Member| {
            leader
                .members
                .iter()
                .any(|on| on.kind == MemberKind::Learner && on.address == self.lock.peer_url(it))
        };
        if cluster.processes().filter(is_listed).count() != leader.members.len() + leader.keepers.len()
            || cluster.members.iter().any(is_learner)
        {
            return Err(Hindrance::other_members());
        }
        let under_way = || Err(Hindrance::for_now("a change of members is under way"));
        if leader.change.is_some() {
            return under_way();
        }
        let voter = match cluster.spare_voter().filter(is_listed) {
            Some(spare) => Some(self.under_way(name, leader, spare)?),
            None if self.missing(leader, &cluster.members).is_some() => {
                return Err(Hindrance::other_members());
            }
            None => None,
        };
        // A keeper's removal begins and ends only while every voter answers, so the voters come first.
        let silent_voter = self.victim(name, &cluster.members, cluster.spare_voter());
        if leader.keepers.iter().any(|it| it.leaving) && voter.is_none() && silent_voter.is_none() {
            return under_way();
        }
        let begin = |old: Option<&'a Member>| old.filter(|it| is_worrying(it)).map(|it| (it, Step::Begin));
        let next = voter
            .or(begin(silent_voter))
            .or(self.missing(leader, &cluster.keepers).map(|old| (old, Step::Finish)))
            .or(begin(self.victim(name, &cluster.keepers, None).filter(|_| silent_voter.is_none())));
        let Some((old, step)) = next else { return Ok(None) };
        let is_due = matches!(step, Step::Finish | Step::Withdraw) || self.is_overdue(name, old);
        match self.spare_for(name, old, step) {
            Err(_) if !is_due => Ok(None),
            spare => Ok(Some(Case { name, old, spare: spare?, step, is_due, leader })),
        }
    }

    /// The next step for a `spare` that the cluster lists.
    fn under_way(
        &self,
        name: &str,
        leader: &Status,
        spare: &'a Member,
    ) -> Result<(&'a Member, Step), Hindrance> {
        let members = &self.lock.clusters[name].members;
        let voters = leader.members.iter().filter(|it| it.kind == MemberKind::Voter).count();
        Ok(match (self.missing(leader, members), self.victim(name, members, Some(spare))) {
            (Some(_), _) if leader.members.len() < members.len() => return Err(Hindrance::other_members()),
            (Some(old), _) => (old, Step::Finish),
            (None, None) => (spare, Step::Withdraw),
            (None, Some(old)) if self.is_overdue(name, spare) => (old, Step::Withdraw),
            (None, Some(old)) if voters == members.len() && voters < MAX_VOTERS => (old, Step::Promote),
            (None, Some(old)) => (old, Step::Remove),
        })
    }

    fn spare_for(&self, name: &str, old: &Member, step: Step) -> Result<&'a Member, Hindrance> {
        let (cluster, rack) = (&self.lock.clusters[name], &self.lock.machine_of(old).rack);
        let spare = if old.keeper.is_some() { cluster.spare_keeper() } else { cluster.spare_voter() };
        let is_held = |it: &Member| self.machines.get(&it.machine).is_some_and(|it| it.is_held);
        let advice = "Bring it back, or follow the steps for a dead machine in the fleet's runbook";
        match (spare, step) {
            (Some(spare), Step::Withdraw) => Ok(spare),
            (Some(spare), _) if is_held(spare) => Err(Hindrance::held(&spare.machine)),
            (Some(spare), Step::Finish) if self.suits(name, old, spare) => Ok(spare),
            _ if is_held(old) => Err(Hindrance::held(&old.machine)),
            _ if self.dark_racks.contains(rack) => Err(Hindrance::for_now(format!(
                "rack {rack} is dark, or has only just returned, so nothing in it is replaced"
            ))),
            (None, _) => {
                Err(Hindrance::for_a_person(format!("no spare is left for {}. {advice}", old.machine)))
            }
            (Some(spare), _) if !self.suits(name, old, spare) => Err(Hindrance::for_a_person(format!(
                "the spare cannot replace {}, since its rack would get a majority. {advice}",
                old.machine
            ))),
            (Some(spare), _) => Ok(spare),
        }
    }

    /// For each role that the cluster has, whether it has a spare that is neither in use nor at one of the `unfit` addresses.
    pub fn spares_left(
        &self,
        name: &str,
        unfit: &BTreeSet<String>,
    ) -> impl Iterator<Item = (&'static str, bool)> {
        let cluster = &self.lock.clusters[name];
        let is_left = |it: &Member| {
            self.leader(name).is_some_and(|leader| !lists(leader, &self.lock.peer_url(it)))
                && !unfit.contains(&self.lock.peer_url(it))
        };
        let keeper =
            cluster.planned_keepers().next().map(|_| ("keeper", cluster.spare_keeper().is_some_and(is_left)));
        [("voter", cluster.spare_voter().is_some_and(is_left))].into_iter().chain(keeper)
    }

    /// Another than the planned member has led for `after`, and has heard everyone for as long. It may have had a reason to.
    pub fn may_change_leader(&self, name: &str) -> bool {
        let members = &self.lock.clusters[name].members;
        let is_steady = |it| {
            self.contact_of_leader(name, it).is_some_and(|it| it.answers && it.for_ms >= self.after_ms())
        };
        let racks = Vec::from_iter(members.iter().map(|it| &*self.lock.machine_of(it).rack));
        // A heal may have made the planned leader's rack a larger one.
        let is_well_placed =
            members.iter().zip(&racks).any(|(it, rack)| it.rank == 1 && is_smallest(rack, &racks));
        self.leader(name).is_some_and(|leader| {
            is_well_placed
                && members.iter().all(is_steady)
                && members.iter().any(|it| it.rank != 1 && self.lock.peer_url(it) == leader.address)
        })
    }
}
