//! `caulk fleet plan`: makes the next lock, and says what it changes.

use super::blackouts::Blackouts;
use super::census::{Reach, lists, see};
use super::files::{Misuse, read_file, read_lock_if_any, unusable};
use super::foundings::Foundings;
use super::rolls::{Rolls, roll};
use super::scope::{Exit, Scope, count, some_of};
use super::settings::{ThisProgram, has_window};
use super::writer::Writer;
use anyhow::{Context, Result, bail, ensure};
use caulk_fleet::{
    Cluster, Consent, Founding, Lock, Member, Move, Plan, Reason, Retirement, is_quick, names,
};
use caulk_server::units::format_size;
use futures_util::future::join_all;
use serde_json::json;
use std::collections::BTreeMap;
use std::path::PathBuf;

/// An alias, since clap would take a `Vec` for a flag that is repeated.
type Names = Vec<String>;

#[derive(clap::Args)]
pub struct PlanArgs {
    /// The fleet file
    #[arg(long, value_name = "FILE", default_value = "fleet.yaml")]
    file: PathBuf,
    /// Write the lock
    // There is no gain to measure. Off so that a plan can be read first. See journal/fleets.md.
    #[arg(long)]
    write: bool,
    /// Take in the running clusters that this file lists, as for `caulk status --clusters`
    #[arg(long, value_name = "FILE")]
    adopt: Option<PathBuf>,
    /// Every member of these clusters is stopped, so a setting on which they must agree may change
    #[arg(long, value_name = "CLUSTERS", value_parser = names::expand)]
    stopped: Option<Names>,
    /// Take these clusters, which the file no longer has, out of the lock. Their data stays on the machines
    #[arg(long, value_name = "CLUSTERS", value_parser = names::expand)]
    forget: Option<Names>,
    #[command(
        flatten,
        next_help_heading = "For --adopt, to find heals, and to see that a cluster which the lock has as not founded is blank"
    )]
    reach: Reach,
}

impl PlanArgs {
    pub async fn run(self, scope: &Scope) -> Result<Exit> {
        let file = read_file(&self.file)?;
        let running = match &self.adopt {
            Some(listing) => {
                let lock = read_lock_if_any(&scope.lock)?.unwrap_or_default();
                super::adopt::meet(listing, &file, &lock, &self.reach.asker(file.tls.as_ref())?).await?
            }
            None => Vec::new(),
        };
        let writer = self.write.then(|| Writer::wait_for(&scope.lock)).transpose()?;
        let foundings = Foundings::beside(&scope.lock)?;
        let written = foundings.reserve_in(read_lock_if_any(&scope.lock)?.unwrap_or_default());
        let rolls = match self.reach.asker(written.tls.as_ref()) {
            Ok(asker) => Rolls::confirmed(&asker, &written).await,
            Err(_) => Rolls::default(),
        };
        let mut old = written.clone();
        let healed = rolls.record_in(&mut old, |host| file.has_given_up(host));
        for (name, word) in rolls.0.iter().filter(|(_, it)| it.status.takes_writes) {
            old.record_failed_heal(name, &roll(&word.status), |host| file.has_given_up(host));
        }
        old.succeed(&written);
        let [stopped, forget] =
            [&self.stopped, &self.forget].map(|names| names.as_deref().unwrap_or_default());
        let consent = Consent { stopped, forget, adopt: &running };
        let plan = caulk_fleet::plan(&file, &old, scope.selection(), consent, &ThisProgram::default());
        let mut plan = plan.with_context(|| unusable(&self.file))?;
        for name in plan.lock.clusters.keys() {
            if let Some(words) = foundings.clash(&plan.lock, name) {
                bail!(Misuse(format!("nothing was changed: {name} is {words}")));
            }
        }
        check_spares(&old, &plan, &rolls)?;
        let presumed = Vec::from_iter(plan.presumed_blank(&old).filter(|name| !forget.contains(name)));
        plan.notes.extend(self.check_blank(&foundings, &old, &presumed).await?);
        let missed =
            plan.lock.clusters.iter().filter_map(|(name, it)| Some((name, foundings.missed(name, it)?)));
        let (names, words): (Vec<_>, Vec<_>) = missed.unzip();
        plan.notes.extend(words.first().map(|words| format!("{}: {words}.", some_of(names))));

        let (path, serial, changed) = (scope.lock.display(), plan.lock.serial, plan.lock != written);
        let ending = match writer {
            writer if !changed => {
                if let Some(writer) = writer {
                    writer.keep(&old);
                }
                format!("{path} is up to date, at serial {serial}.")
            }
            Some(writer) => writer.write(&plan.lock).map(|()| format!("Wrote {path}, serial {serial}."))?,
            None => format!("Nothing was changed. --write makes this serial {serial} of {path}."),
        };
        let outcome = Outcome::of(&plan);
        let notes = plan.notes.iter().map(|note| format!("Note: {note}"));
        let lines = changes(&plan, &healed).into_iter().chain(outcome.lines()).chain(notes).chain([ending]);
        let json = json!({
            "serial": serial, "changed": changed, "written": changed && self.write, "clusters": plan.lock.clusters.len(),
            "healed": healed, "adopted": plan.adopted, "placed": plan.placed, "moves": plan.moves, "reconfigured": plan.reconfigured,
            "keepers_changed": plan.keepers_changed, "spares_changed": plan.spares_changed,
            "dropped": plan.dropped, "afterwards": outcome, "notes": plan.notes,
        });
        scope.print(&Vec::from_iter(lines).join("\n"), &json).map(|()| Exit::Done)
    }

    /// Fails if one of these clusters has been founded since `old` was written. Returns a note on those that cannot say.
    async fn check_blank(
        &self,
        foundings: &Foundings,
        old: &Lock,
        names: &[&String],
    ) -> Result<Option<String>> {
        for name in names {
            if let Some(words) = foundings.missed(name, &old.clusters[*name]) {
                bail!(Misuse(format!("nothing was changed: {name} has been {words}")));
            }
        }
        // A fleet is often planned where there are no certificates, and before there are machines.
        let clusters = match self.reach.asker(old.tls.as_ref()) {
            Ok(asker) => join_all(names.iter().map(|name| see(&asker, old, name))).await,
            Err(_) => Vec::new(),
        };
        let live = clusters.iter().filter(|seen| seen.heard().any(|(_, status)| status.last_index > 0));
        let live = some_of(live.map(|seen| seen.name));
        ensure!(
            live.is_empty(),
            Misuse(format!(
                "nothing was changed: the members of {live} have data, but this lock records no founding. Take the newest \
                 lock, or run `caulk fleet apply` first"
            ))
        );
        let is_blank =
            |name: &String| clusters.iter().any(|seen| seen.name == name && seen.is_mostly_blank());
        let silent = some_of(names.iter().copied().filter(|name| !is_blank(name)));
        Ok((!silent.is_empty()).then(|| {
            format!("Taken to be blank on the lock's word, since too few members answer: {silent}.")
        }))
    }
}

/// A machine stops a process that its lock lacks, and a spare may have become a member since the lock was written.
fn check_spares(old: &Lock, plan: &Plan, rolls: &Rolls) -> Result<()> {
    let is_at_risk = |&(name, before): &(&String, &Cluster)| {
        let after =
            plan.lock.clusters.get(name).filter(|_| before.is_founded() && !plan.adopted.contains(name));
        let is_dropped = |spare: &&Member| {
            after
                .is_some_and(|it| it.processes().all(|it| it.dir != spare.dir || it.machine != spare.machine))
        };
        before
            .spares
            .iter()
            .filter(is_dropped)
            .any(|it| rolls.of(name).is_none_or(|word| lists(word, &old.peer_url(it))))
    };
    let names = some_of(old.clusters.iter().filter(is_at_risk).map(|(name, _)| name));
    ensure!(
        names.is_empty(),
        Misuse(format!(
            "nothing was changed: this would stop a spare of {names}, which may be in use. Plan where the members can be \
             reached, and once any heal has ended. If the cluster takes no writes and the spare has died, first retire only the \
             machine that it was replacing"
        ))
    );
    Ok(())
}

fn changes(plan: &Plan, healed: &Vec<String>) -> Vec<String> {
    let mut moves = BTreeMap::<String, usize>::new();
    for Move { from, reason, .. } in &plan.moves {
        let why = match reason {
            Reason::Retired(Retirement::Dead) => format!("off {from} (dead)"),
            Reason::Retired(Retirement::Drain) => format!("off {from} (drain)"),
            Reason::Crowded { before, after } => format!("from {before} to {after}"),
        };
        *moves.entry(why).or_default() += 1;
    }
    let clusters = [
        ("heal", healed, ", as a healer has left them"),
        ("adopt", &plan.adopted, ""),
        ("place", &plan.placed, ""),
        ("keep", &plan.keepers_changed, ", with other keepers"),
        ("keep", &plan.spares_changed, ", with other spares"),
        ("set", &plan.reconfigured, ", once their members restart"),
        ("drop", &plan.dropped, ""),
    ];
    let clusters = clusters.into_iter().filter(|(_, names, _)| !names.is_empty());
    clusters
        .map(|(verb, names, rest)| format!("{verb:5} {:4}  {}{rest}", names.len(), some_of(names)))
        .chain(moves.iter().map(|(why, members)| format!("move  {members:4}  {why}")))
        .collect()
}

/// The fleet once the plan has been carried out.
#[derive(serde::Serialize)]
struct Outcome {
    /// The most that the new members can come to hold.
    bytes_to_copy: u64,
    /// The fewest and the most on a machine that is not retired.
    members: [usize; 2],
    leaders: [usize; 2],
    /// By the loss of the worst rack.
    stopped_by_a_rack: usize,
    slowed_by_a_rack: usize,
    blackouts: Blackouts,
    /// What is left for `apply`, from earlier plans too.
    to_found: usize,
    to_move: usize,
    keepers_to_change: usize,
}

impl Outcome {
    fn of(Plan { lock, moves, .. }: &Plan) -> Outcome {
        let mut losses = BTreeMap::<&String, [usize; 2]>::new();
        for cluster in lock.clusters.values() {
            let mut racks = Vec::from_iter(cluster.planned().map(|member| &lock.machine_of(member).rack));
            racks.sort();
            for lost in racks.chunk_by(PartialEq::eq) {
                let (left, [stopped, slowed]) =
                    (racks.len() - lost.len(), losses.entry(lost[0]).or_default());
                *stopped += usize::from(left <= lost.len());
                let keepers = cluster.planned_keepers().filter(|it| lock.machine_of(it).rack != *lost[0]);
                *slowed += usize::from(
                    left > lost.len()
                        && has_window(&cluster.settings)
                        && !is_quick(racks.len(), left, keepers.count()),
                );
            }
        }
        let [stopped_by_a_rack, slowed_by_a_rack] =
            [0, 1].map(|kind| losses.values().map(|counts| counts[kind]).max().unwrap_or(0));
        Outcome {
            bytes_to_copy: moves
                .iter()
                .map(|it| lock.clusters[&it.cluster].disk)
                .fold(0, u64::saturating_add),
            members: spread(lock, u8::MAX),
            leaders: spread(lock, 1),
            stopped_by_a_rack,
            slowed_by_a_rack,
            blackouts: Blackouts::planned(lock),
            to_found: lock.clusters.values().filter(|it| !matches!(it.state, Founding::Founded(_))).count(),
            to_move: lock.clusters.values().flat_map(|it| it.arriving()).count(),
            keepers_to_change: lock.clusters.values().flat_map(|it| it.changing_keepers()).count(),
        }
    }

    fn lines(&self) -> Vec<String> {
        let [members, leaders] = [self.members, self.leaders]
            .map(|[fewest, most]| if fewest == most { most.to_string() } else { format!("{fewest}-{most}") });
        let copy = (self.bytes_to_copy > 0)
            .then(|| format!("To copy: at most {}. ", format_size(self.bytes_to_copy)));
        let (stopped, slowed) = (count(self.stopped_by_a_rack, "cluster"), self.slowed_by_a_rack);
        let mut lines = vec![
            format!(
                "{}Afterwards: {members} members and {leaders} leaders a machine.",
                copy.unwrap_or_default()
            ),
            format!("Losing any rack stops {stopped}, and slows down at most {slowed}."),
        ];
        lines.extend(self.blackouts.lines());
        if self.to_found + self.to_move + self.keepers_to_change > 0 {
            let (clusters, members) = (count(self.to_found, "cluster"), count(self.to_move, "member"));
            let keepers = count(self.keepers_to_change, "keeper");
            lines.push(format!("For `caulk fleet apply`: {clusters} to found, {members} to move, and {keepers} to add or remove."));
        }
        lines
    }
}

/// The fewest and the most members, up to this `rank`, that a machine has.
fn spread(lock: &Lock, rank: u8) -> [usize; 2] {
    let active = lock.machines.iter().filter(|(_, machine)| machine.retired.is_none());
    let mut counts = BTreeMap::from_iter(active.map(|(name, _)| (name, 0)));
    for member in lock.clusters.values().flat_map(|it| it.planned()).filter(|member| member.rank <= rank) {
        counts.entry(&member.machine).and_modify(|count| *count += 1);
    }
    [counts.values().min(), counts.values().max()].map(|count| count.map_or(0, |count| *count))
}
