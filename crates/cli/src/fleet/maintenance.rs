//! `caulk fleet hold` and `release`, which go round every planned stop of a machine.

use super::census::{Identity, Seen, see};
use super::files::Misuse;
use super::foundings::Foundings;
use super::holds::{self, Hold, Remainder};
use super::leading;
use super::rolls::with_heals;
use super::scope::{Exit, Scope, count};
use super::vacant::Vacancies;
use super::work::{Hindrance, Work, WorkArgs};
use crate::status::drift::certificate_trouble;
use anyhow::{Result, anyhow, ensure};
use caulk_fleet::{Founding, Lock, Member};
use caulk_server::units::parse_duration;
use futures_util::future::join_all;
use serde_json::json;
use std::collections::BTreeSet;
use std::time::Duration;

/// A hold that is forgotten blocks all other maintenance of its clusters.
const LONGEST_HOLD: Duration = Duration::from_secs(7 * 86_400);

#[derive(clap::Args)]
pub struct HoldArgs {
    #[command(flatten)]
    machines: Machines,
    /// How long the hold lasts, unless it is released
    #[arg(long = "for", value_name = "TIME", value_parser = parse_hold, default_value = "30m")]
    time: Duration,
    /// Go on even if writes will be slow, a cluster loses its last backstop, or one that lacks a voter is left with a bare majority
    // It lets clusters of three, and whole racks, be held without keepers. Off because each write then waits out
    // --fsync-window. See journal/holds.md.
    #[arg(long)]
    allow_slow: bool,
}

#[derive(clap::Args)]
pub struct Machines {
    /// rack=NAME, or machines' names, with commas and ranges as in m[01-04,07]
    #[arg(value_name = "MACHINES")]
    which: String,
    #[command(flatten)]
    work: WorkArgs,
}

fn parse_hold(text: &str) -> Result<Duration, String> {
    let time =
        Some(parse_duration(text)?).filter(|time| (Duration::from_secs(2)..=LONGEST_HOLD).contains(time));
    time.ok_or_else(|| "a hold lasts from 2s to 168h".into())
}

/// One cluster's members on the machines.
struct Part<'a> {
    lock: &'a Lock,
    name: &'a String,
    members: Vec<&'a Member>,
    /// By this run.
    taken: Vec<Hold<'a>>,
}

impl Machines {
    fn names(&self, lock: &Lock) -> Result<BTreeSet<String>> {
        lock.machines_named(&self.which).map_err(|cause| anyhow!(Misuse(cause)))
    }

    fn parts<'a>(&self, lock: &'a Lock, scope: &Scope) -> Result<Vec<Part<'a>>> {
        ensure!(
            scope.selection().0.is_empty(),
            Misuse("a machine is held and released whole; leave out --only".into())
        );
        let machines = self.names(lock)?;
        let parts = lock.clusters.iter().map(|(name, cluster)| {
            let members = cluster.everyone().filter(|member| machines.contains(&member.machine)).collect();
            Part { lock, name, members, taken: Vec::new() }
        });
        Ok(parts.filter(|part| !part.members.is_empty()).collect())
    }

    pub async fn release(self, scope: &Scope) -> Result<Exit> {
        let lock = scope.read_lock()?;
        let work = self.work.begin(&lock)?;
        let lock = with_heals(&work.asker, lock, &BTreeSet::new()).await;
        let parts = self.parts(&lock, scope)?;
        let release = async |part: &Part<'_>| {
            work.note(part.name, work.patiently(async || part.release(&work).await).await)?;
            // The next machine can be held wherever the leader is.
            Some((part.members.len(), leading::follow_ranks(&work, &lock, part.name).await.unwrap_or(false)))
        };
        let released = Vec::from_iter(join_all(parts.iter().map(release)).await.into_iter().flatten());
        Vacancies::new(&lock, self.names(&lock)?).release(&work).await;
        let members = released.iter().map(|(members, _)| members).sum();
        let led = released.iter().filter(|(_, has_moved)| *has_moved).count();
        let text = format!("Released {}, and moved {} back.", count(members, "member"), count(led, "leader"));
        work.conclude(scope, text, json!({"released": members, "leaders_moved": led}))
    }
}

impl HoldArgs {
    pub async fn run(self, scope: &Scope) -> Result<Exit> {
        let foundings = Foundings::beside(&scope.lock)?;
        let lock = scope.read_lock()?;
        let work = self.machines.work.begin(&lock)?;
        let lock = with_heals(&work.asker, lock, &BTreeSet::new()).await;
        let (mut parts, machines) = (self.machines.parts(&lock, scope)?, self.machines.names(&lock)?);
        let mut vacancies = Vacancies::new(&lock, &machines);
        // A later lock may move any cluster here, until the holds are in force. So this comes last.
        let check = async |name| {
            let seen = see(&work.asker, &lock, name).await;
            let is_outdated = machines.iter().any(|machine| seen.has_a_stranger_on(machine));
            work.note(name, if is_outdated { Err(Hindrance::strangers(&seen)) } else { Ok(()) })
        };
        let attempt = async || {
            work.forget_hindrances();
            let all = async {
                for name in machines.iter().flat_map(|machine| foundings.strangers_on(&lock, machine)) {
                    work.note::<()>(name, Err(Hindrance::for_a_person(foundings.about_a_stranger())))?;
                }
                vacancies.hold(&work, self.time).await?;
                self.hold_all(&work, &mut parts).await
            };
            let mut granted = all.await.ok_or_else(|| Hindrance::for_now("refused"));
            if granted.is_ok() && join_all(lock.clusters.keys().map(check)).await.contains(&None) {
                granted = Err(Hindrance::other_members());
            }
            if granted.is_err() {
                join_all(parts.iter_mut().map(|part| part.give_way(&work))).await;
                vacancies.give_way(&work).await;
            }
            granted
        };
        let Ok(granted) = work.patiently(attempt).await else {
            let text = format!("Refused. Do not stop {}.", self.machines.which);
            return work.conclude(scope, text, json!({"held": false}));
        };
        let slow = granted.iter().filter(|it| it.is_slow).count();
        let led = granted.iter().filter(|it| it.has_moved_leader).count();
        let exposed = granted.iter().filter(|it| it.loses_backstop).count();
        let risk = if exposed > 0 {
            format!(", and {exposed} will pause and then have no backstop")
        } else {
            String::new()
        };
        let text = format!(
            "Moved {}. Of {}, {slow} will have slow writes{risk}. It is safe to stop {} for {}.",
            count(led, "leader"),
            count(granted.len(), "cluster"),
            self.machines.which,
            humantime::format_duration(self.time)
        );
        work.conclude(
            scope,
            text,
            json!({"held": true, "clusters": granted.len(), "slow": slow, "without_backstop": exposed, "leaders_moved": led}),
        )
    }

    /// Nothing is taken unless every cluster seems to allow it, and no leader moves until every cluster has.
    async fn hold_all(&self, work: &Work<'_>, parts: &mut [Part<'_>]) -> Option<Vec<Granted>> {
        let look = async |part: &Part<'_>| work.note(part.name, self.judge(work, part).await.map(drop));
        Option::<()>::from_iter(join_all(parts.iter().map(look)).await)?;
        let take = async |part: &mut Part<'_>| work.note(part.name, self.take(work, part).await);
        Option::<()>::from_iter(join_all(parts.iter_mut().map(take)).await)?;
        let clear = async |part: &Part<'_>| work.note(part.name, self.move_leader_away(work, part).await);
        join_all(parts.iter().map(clear)).await.into_iter().collect()
    }

    /// By what the members say, which is enough to refuse.
    async fn judge<'a>(&self, work: &Work<'_>, part: &Part<'a>) -> Result<Option<Allowed<'a>>, Hindrance> {
        self.judge_at(work, part, 0).await
    }

    async fn prove<'a>(&self, work: &Work<'_>, part: &Part<'a>) -> Result<Option<Allowed<'a>>, Hindrance> {
        let judge = async |stored| match self.judge_at(work, part, stored).await? {
            // To open one takes a sync, so this also proves the keepers' disks.
            Some(Allowed { seen, .. }) if seen.leader().is_some_and(|(_, it)| it.opening_gates) => {
                Err(Hindrance::for_now("the keepers' gates are not open yet"))
            }
            allowed => Ok(allowed),
        };
        holds::proven(work, part.lock, part.name, judge).await
    }

    /// Fails unless the cluster can do without its `part`. One that has not been founded has nothing to protect.
    async fn judge_at<'a>(
        &self,
        work: &Work<'_>,
        part: &Part<'a>,
        stored: u64,
    ) -> Result<Option<Allowed<'a>>, Hindrance> {
        let first = part.see(work).await;
        if first.cluster.state == Founding::Planned
            && first.identity() == Identity::Unfounded
            && first.is_mostly_blank()
        {
            return Ok(None);
        }
        first.leader().ok_or_else(Hindrance::no_writes)?;
        let holds = holds::list(work, &first).await?;
        let seen = part.see(work).await;
        check_certificates(&seen)?;
        let rest = Remainder::of(&seen, &holds, &part.members, stored)?;
        let (left, voters) = (rest.sound.len(), rest.voters);
        // Keepers make up for speed, but not for a spare. So they excuse only what this one hold takes away.
        let is_harmless = rest.is_quick_without_keepers() || rest.is_quick() && rest.doubts.is_empty();
        let harm = match () {
            () if 2 * left <= voters => "writes would stop",
            () if is_harmless && !rest.loses_backstop || self.allow_slow => {
                return Ok(Some(Allowed { seen, holds, rest }));
            }
            () if is_harmless => "writes would pause and then have no backstop, which needs --allow-slow",
            () if rest.is_quick() => "one more failure would stop writes, which needs --allow-slow",
            () => "writes would be slow, which needs --allow-slow",
        };
        let doubts = String::from_iter(
            rest.doubts.iter().chain(&rest.keeper_doubts).map(|doubt| format!("; {doubt}")),
        );
        Err(Hindrance::for_now(format!("with {left} of {voters} voters left, {harm}{doubts}")))
    }

    async fn take(&self, work: &Work<'_>, part: &mut Part<'_>) -> Result<(), Hindrance> {
        let Some(Allowed { seen, holds, .. }) = self.judge(work, part).await? else { return Ok(()) };
        for member in &part.members {
            part.taken.push(Hold::new(&seen, &holds, member, self.time).take(work, &seen, &holds).await?);
        }
        self.judge(work, part).await.map(drop)
    }

    /// The last word is that of a leader that stays, with the voters that stay.
    async fn move_leader_away(&self, work: &Work<'_>, part: &Part<'_>) -> Result<Granted, Hindrance> {
        let mut has_moved_leader = false;
        while !part.taken.is_empty()
            && let Some(Allowed { seen, rest, .. }) = self.prove(work, part).await?
        {
            if seen.leader().is_some_and(|(leader, _)| !part.members.contains(&leader)) {
                return Ok(Granted {
                    is_slow: !rest.is_quick(),
                    loses_backstop: rest.loses_backstop,
                    has_moved_leader,
                });
            }
            if std::mem::replace(&mut has_moved_leader, true) {
                return Err(Hindrance::for_now("no other voter has kept the lead"));
            }
            leading::hand_over(work, &seen, rest.sound[0]).await?;
        }
        Ok(Granted::default())
    }
}

/// Whoever stops must make new links to come back, so one bad certificate anywhere in the cluster may keep it out.
fn check_certificates(seen: &Seen) -> Result<(), Hindrance> {
    let answers = seen.answers.iter().chain(&seen.keepers);
    for (member, status) in answers.filter_map(|(member, status)| Some((member, status.as_ref().ok()?))) {
        let untried = status.certificate_untried.then(|| "new certificates have yet to be tried".into());
        if let Some(why) = certificate_trouble(status).or(untried) {
            return Err(Hindrance::for_now(format!(
                "a member that stops may not get back in: on {}, {why}",
                member.machine
            )));
        }
    }
    Ok(())
}

/// The evidence that a cluster can do without some members.
struct Allowed<'a> {
    seen: Seen<'a>,
    holds: Vec<Hold<'a>>,
    rest: Remainder<'a>,
}

#[derive(Default)]
struct Granted {
    is_slow: bool,
    loses_backstop: bool,
    has_moved_leader: bool,
}

impl<'a> Part<'a> {
    async fn see(&self, work: &Work<'_>) -> Seen<'a> {
        see(&work.asker, self.lock, self.name).await
    }

    async fn give_way(&mut self, work: &Work<'_>) {
        for hold in std::mem::take(&mut self.taken) {
            if hold.end(work, &self.see(work).await).await.is_err() {
                self.taken.push(hold);
                work.note::<()>(
                    self.name,
                    Err(Hindrance::for_now("its hold remains; `caulk fleet release` ends it")),
                );
            }
        }
    }

    async fn release(&self, work: &Work<'_>) -> Result<(), Hindrance> {
        let seen = self.see(work).await;
        if seen.identity() == Identity::Unfounded && seen.is_mostly_blank() {
            return Ok(());
        }
        let is_awaited = |member| self.members.contains(&member) && !seen.is_barred_by_its_rack(member);
        let others = Vec::from_iter(seen.cluster.processes().filter(|member| !is_awaited(member)));
        let mut own = Remainder::of(&seen, &[], &others, 0)?;
        if let Some(doubt) = own.doubts.pop().or(own.keeper_doubts.pop()) {
            return Err(Hindrance::for_now(doubt));
        }
        for hold in holds::list(work, &seen).await?.into_iter().filter(|hold| self.members.contains(&hold.of))
        {
            hold.end(work, &seen).await?;
        }
        Ok(())
    }
}
