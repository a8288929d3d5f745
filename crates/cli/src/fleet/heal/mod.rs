//! `caulk fleet heal`: gives the place of a member that its leader has long not heard to the cluster's spare.
//!
//! A healer stores nothing and changes no file. Each round reads what the leaders say, and takes at most one step in each cluster.
//! The leader refuses that step if anything has changed since it spoke. So healers need not know of each other, and one may be
//! killed, paused or cut off at any point. See journal/healing.md.

mod cases;
mod evidence;
mod spells;
mod steps;
#[cfg(test)]
mod tests;
mod turns;

use super::census::{Reach, stands_by};
use super::files::{Misuse, write_whole};
use super::holds::founded;
use super::leading;
use super::rolls::Rolls;
use super::scope::{Exit, Scope, count};
use super::work::{Hindrance, Work};
use anyhow::{Context, Result};
use cases::{Step, Survey};
use caulk_fleet::Lock;
use caulk_server::units::parse_duration;
use futures_util::future::join_all;
use serde_json::json;
use spells::Spells;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Write, stderr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Between rounds without `--watch`.
const PAUSE: Duration = Duration::from_millis(500);
/// While a step has just been taken, or is about to be, rounds come this many times as often.
const HASTE: u32 = 5;

#[derive(clap::Args)]
pub struct HealArgs {
    /// Go on until this is stopped, with this pause between rounds
    #[arg(long, value_name = "TIME", value_parser = parse_duration, num_args = 0..=1, default_missing_value = "30s")]
    watch: Option<Duration>,
    /// Without --watch, how long to go on while anything is left to heal
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "5s", conflicts_with = "watch")]
    wait: Duration,
    /// Keep metrics in this file, for node_exporter's textfile collector
    #[arg(long, value_name = "FILE")]
    metrics: Option<PathBuf>,
    #[command(flatten)]
    reach: Reach,
}

/// What one round did.
#[derive(Default)]
struct Round {
    steps: usize,
    leaders: usize,
    /// The next round will probably have a step to take.
    is_busy: bool,
    /// The clusters that have a member which is due, and is not yet replaced.
    unhealed: BTreeSet<String>,
    /// Their addresses. No leader knows of a machine that has only spares.
    unfit_spares: BTreeSet<String>,
}

impl HealArgs {
    pub async fn run(self, scope: &Scope) -> Result<Exit> {
        let (work, began) = (Work::new(&self.reach, &read_lock(scope)?)?, Instant::now());
        let (mut rolls, mut spells, mut said) = (Rolls::default(), Spells::default(), BTreeSet::new());
        let (mut steps, mut leaders) = (0, 0);
        loop {
            work.forget_hindrances();
            let round = match self.round(&work, scope, &mut rolls, &mut spells).await {
                // A lock that is being replaced, or a full disk, must not end the watch. The metrics grow old.
                Err(error) if self.watch.is_some() => {
                    _ = writeln!(stderr(), "Warning: {error:#}");
                    Round::default()
                }
                round => round?,
            };
            (steps, leaders) = (steps + round.steps, leaders + round.leaders);
            let Some(pause) = self.watch else {
                if began.elapsed() < self.wait && (round.is_busy || work.may_yet_succeed()) {
                    tokio::time::sleep(PAUSE).await;
                    continue;
                }
                let text = format!("Took {}, and moved {}.", count(steps, "step"), count(leaders, "leader"));
                let exit = work.conclude(scope, text, json!({"steps": steps, "leaders_moved": leaders}))?;
                return Ok(exit.max(if round.is_busy { Exit::NotYet } else { Exit::Done }));
            };
            let lines = BTreeSet::from_iter(work.hindrance_lines());
            lines.difference(&said).for_each(|line| _ = writeln!(stderr(), "{line}"));
            said = lines;
            tokio::time::sleep(if round.is_busy { pause / HASTE } else { pause }).await;
        }
    }

    async fn round(
        &self,
        work: &Work<'_>,
        scope: &Scope,
        rolls: &mut Rolls,
        spells: &mut Spells,
    ) -> Result<Round> {
        let mut lock = read_lock(scope)?;
        let renewed = rolls.renewed(&work.asker, &lock).await;
        let earlier = std::mem::replace(rolls, renewed);
        rolls.enter_in(&mut lock, &BTreeSet::new());
        evidence::excuse_full_keepers(&work.asker, &lock, rolls).await;
        spells.note(rolls, &lock, Instant::now());
        let (lock, mut round) = (&lock, Round::default());
        let survey = Survey::new(lock, rolls, spells);
        let is_selected = |name: &String| scope.selection().takes(lock, name);

        // Every cluster counts for the turns, whatever is selected.
        let examine = async |name| {
            let case = survey.case(name).transpose()?;
            Some((name, async { evidence::examine(work, &survey, case?).await }.await))
        };
        let examined = join_all(founded(lock).map(|(name, _)| examine(name))).await;
        let examined = BTreeMap::from_iter(examined.into_iter().flatten());
        let turns = turns::Turns::new(&survey, examined.values().flatten().map(|(case, _)| case));
        // A person who asks must not be told that all is done. A watch would log every restart.
        for (name, _) in
            founded(lock).filter(|(name, _)| self.watch.is_none() && !examined.contains_key(name))
        {
            let is_meant = |it: &&String| is_selected(name) && scope.selection().takes_member(lock, name, it);
            for machine in survey.silent_machines(name).filter(is_meant) {
                work.note::<()>(name, Err(turns::not_due(machine)));
            }
        }
        let mut due = Vec::new();
        for (name, outcome) in examined.into_iter().filter(|(name, _)| is_selected(name)) {
            round.unhealed.extend(survey.has_one_overdue(name).then(|| name.clone()));
            let Some((case, seen)) = work.note(name, outcome) else { continue };
            if !scope.selection().takes_member(lock, name, &case.old.machine) {
                continue;
            }
            let standing_before = earlier.of(name).and_then(|it| it.standing.as_deref());
            let Some(step) = work.note(name, turns.step_for(&case, standing_before)) else { continue };
            round.is_busy = true;
            due.extend(step.map(|step| (step, case, seen)));
        }
        let take = async |&(step, case, ref seen): &(_, _, _)| match step {
            Step::Remove => {
                steps::take(work, step, &case, &evidence::examine_afresh(work, &survey, case, seen).await?)
                    .await
            }
            _ => steps::take(work, step, &case, seen).await,
        };
        for (taken, (_, case, _)) in join_all(due.iter().map(take)).await.into_iter().zip(&due) {
            round.steps += usize::from(work.note(case.name, taken).is_some());
        }

        let astray = founded(lock).filter(|(name, _)| is_selected(name) && survey.may_change_leader(name));
        let lead = async |name: &String| work.note(name, leading::follow_ranks(work, lock, name).await);
        let led = join_all(astray.map(|(name, _)| lead(name))).await;
        round.leaders = led.into_iter().filter(|&it| it == Some(true)).count();
        for (name, _) in founded(lock).filter(|(name, _)| is_selected(name) && survey.leader(name).is_none())
        {
            work.note::<()>(name, Err(Hindrance::no_writes()));
        }
        if let Some(path) = &self.metrics {
            let spares = founded(lock).filter(|(name, _)| is_selected(name));
            let spares = spares.flat_map(|(name, it)| it.spares.iter().map(move |spare| (name, spare)));
            let unfit = async |(name, spare): (&String, _)| {
                (!stands_by(&work.asker, lock, name, spare).await).then(|| lock.peer_url(spare))
            };
            round.unfit_spares = join_all(spares.map(unfit)).await.into_iter().flatten().collect();
            write_whole(path, &metrics(&survey, &round, is_selected))?;
        }
        Ok(round)
    }
}

fn read_lock(scope: &Scope) -> Result<Lock> {
    let advice = "the lock asks for no healing. Put `heal: {after: 30m}` into the fleet file, and plan";
    Some(scope.read_lock()?).filter(|it| it.heal.is_some()).context(Misuse(advice.into()))
}

/// The alerts go by the most hopeful healer. So this says nothing of a cluster whose leader it has not heard, and a round that has
/// heard none does not count as finished.
fn metrics(survey: &Survey, round: &Round, is_selected: impl Fn(&String) -> bool) -> String {
    let selected = Vec::from_iter(founded(survey.lock).map(|(name, _)| name).filter(|it| is_selected(it)));
    let clusters = &Vec::from_iter(selected.iter().copied().filter(|it| survey.leader(it).is_some()));
    let is_blind = clusters.is_empty() && !selected.is_empty();
    let head = |name: &str, help: &str| format!("# HELP {name} {help}\n# TYPE {name} gauge\n");
    let now = if is_blind { 0 } else { std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() };
    let mut page =
        head("caulk_heal_timestamp_seconds", "When the last round ended, or 0 if it heard no leader.");
    page += &format!("caulk_heal_timestamp_seconds {now}\n");
    page += &head(
        "caulk_heal_spares",
        "1 if the cluster has an unused spare that answers, and is fit for a heal.",
    );
    for name in clusters {
        for (role, has_one) in survey.spares_left(name, &round.unfit_spares) {
            page +=
                &format!("caulk_heal_spares{{cluster=\"{name}\",role=\"{role}\"}} {}\n", u8::from(has_one));
        }
    }
    page += &head(
        "caulk_heal_overdue",
        "1 if a member has been silent for longer than `after`, and has not been replaced.",
    );
    for name in clusters {
        page += &format!(
            "caulk_heal_overdue{{cluster=\"{name}\"}} {}\n",
            u8::from(round.unhealed.contains(*name))
        );
    }
    page
}
