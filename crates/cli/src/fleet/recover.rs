//! `caulk fleet recover`: one review for all the clusters that have stopped, and then `caulk recover` for each.
//!
//! What a person accepts is a file with each cluster's plan. A cluster whose plan has changed since is left alone.

use super::census::{Identity, Reach, Seen, best_informed, census, client_url};
use super::files::{Misuse, unusable, write_whole};
use super::rolls::with_heals;
use super::scope::{Exit, Scope, count, some_of};
use super::work::{Hindrance, Work};
use crate::status::Condition;
use anyhow::{Context, Result, anyhow};
use caulk_admin::recover::{Consent, Failure, Options, Outcome, Reason, Summary};
use caulk_fleet::{Founding, Lock, Member, Retirement, Selector};
use caulk_node::{MemberKind, State, Status};
use caulk_server::admin::Remote;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The default of `caulk recover`.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

const TOO_FEW: &str = "Bring the others back. If they are gone for good, retire their machines as `dead`, run `caulk fleet plan --write`, \
     hand out the lock, and review it again. If you have done that, see that the new members run, and restart any that were started \
     on an earlier lock. If no disk is left, only `caulk fleet restore` helps";

#[derive(clap::Args)]
pub struct RecoverArgs {
    /// Do without these machines, and whatever only they hold. Those that are retired as dead need not be named
    #[arg(long, value_name = "MACHINES", conflicts_with = "plan")]
    without: Option<String>,
    /// Write each cluster's plan to this file
    #[arg(long, value_name = "FILE", conflicts_with = "plan")]
    out: Option<PathBuf>,
    /// Carry out the plans in this file
    #[arg(long, value_name = "FILE", requires = "accept_loss")]
    plan: Option<PathBuf>,
    /// Give up what those plans do not keep. One that gives up known writes also needs --only cluster=NAME
    // Ends a refusal; there is no gain to measure. Off because it gives up writes that may have been acknowledged. Turn
    // it on once you have read the plans, and no missing disk can be brought back. See journal/fleets.md.
    #[arg(long, requires = "plan")]
    accept_loss: bool,
    #[command(flatten)]
    reach: Reach,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Review {
    /// By cluster.
    plans: BTreeMap<String, Summary>,
    /// The machines that were named, so that the plans are carried out on the same view of the members.
    #[serde(default)]
    without: BTreeSet<String>,
}

/// The least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Cost {
    Nothing,
    NoKnownWrite,
    Records,
    KnownWrites,
    UnknownVoters,
}

impl Cost {
    fn of(plan: &Summary) -> Cost {
        match plan {
            _ if plan.gives_up_writes() => Cost::KnownWrites,
            _ if plan.members_may_be_outdated => Cost::UnknownVoters,
            _ if !plan.unreadable.is_empty() => Cost::Records,
            _ if plan.may_give_up_writes() => Cost::NoKnownWrite,
            _ => Cost::Nothing,
        }
    }

    fn words(self) -> &'static str {
        match self {
            Cost::Nothing => "would give up nothing",
            Cost::NoKnownWrite => {
                "would give up no known write, but disks that are missing, damaged or lost power may have had later ones"
            }
            Cost::Records => {
                "would keep every known key, but not the log service's records in unreadable entries"
            }
            Cost::KnownWrites => "would give up writes that clients may have been told of",
            Cost::UnknownVoters => "may have newer voters, which would be left out with all their writes",
        }
    }
}

impl RecoverArgs {
    pub async fn run(self, scope: &Scope) -> Result<Exit> {
        let lock = scope.read_lock()?;
        let work = Work::new(&self.reach, &lock)?;
        let review = self.plan.as_deref().filter(|_| self.accept_loss).map(read_review).transpose()?;
        let named = self.without.as_ref().map(|names| lock.machines_named(names)).transpose();
        let named = named.map_err(|cause| anyhow!(Misuse(cause)))?.unwrap_or_default();
        let gone = review.as_ref().map_or(&named, |it| &it.without);
        let lock = with_heals(&work.asker, lock, gone).await;
        match &review {
            Some(review) => carry_out(&work, &lock, scope, review).await,
            None => self.review(&work, &lock, scope, named).await,
        }
    }

    async fn review(
        &self,
        work: &Work<'_>,
        lock: &Lock,
        scope: &Scope,
        without: BTreeSet<String>,
    ) -> Result<Exit> {
        let mut gone = without.clone();
        let dead = lock.machines.iter().filter(|(_, machine)| machine.retired == Some(Retirement::Dead));
        gone.extend(dead.map(|(name, _)| name.clone()));
        // Only an earlier review may be replaced.
        self.out.iter().filter(|path| path.exists()).try_for_each(|path| read_review(path).map(drop))?;

        let clusters = census(&work.asker, lock, scope).await;
        let stopped = clusters.iter().filter(has_stopped);
        let plan = async |seen: &Seen<'_>| {
            Some((seen.name.clone(), work.note(seen.name, propose(work, seen, &gone).await)?))
        };
        let review =
            Review { plans: join_all(stopped.map(plan)).await.into_iter().flatten().collect(), without };
        let mut costs = BTreeMap::<Cost, Vec<&String>>::new();
        review.plans.iter().for_each(|(name, plan)| costs.entry(Cost::of(plan)).or_default().push(name));
        let line = |(cost, names): (&Cost, &Vec<&String>)| {
            format!("{} {}: {}\n", names.len(), cost.words(), some_of(names.clone()))
        };
        let mut text = String::from_iter(costs.iter().map(line));
        text += &format!("{} can be recovered. Nothing was changed.", count(review.plans.len(), "cluster"));
        if let Some(path) = &self.out {
            write_whole(path, &format!("{:#}\n", json!(review)))?;
        }
        match &self.out {
            _ if review.plans.is_empty() => {}
            Some(path) => {
                text += &format!(" To go on: caulk fleet recover --plan {} --accept-loss", path.display())
            }
            None => text += " To go on, first write the plans to a file with --out.",
        }
        let exit = work.conclude(scope, text, json!({"costs": costs, "plans": review.plans}))?;
        Ok(if review.plans.is_empty() { exit } else { Exit::NeedsPerson })
    }
}

fn has_stopped(seen: &&Seen) -> bool {
    seen.leader().is_none() && seen.identity() != Identity::Unfounded
}

/// If the machines that are retired as dead leave no majority, each blank newcomer stands for the member that it is to replace.
fn stand_ins(seen: &Seen) -> BTreeMap<String, String> {
    let Seen { lock, cluster, .. } = *seen;
    let records_of = |it: &Member| {
        let (all, address) = (seen.heard().flat_map(|(_, status)| &status.members), lock.peer_url(it));
        all.filter(move |on| on.address == address && on.directory.is_some())
    };
    let is_on_record = |it: &Member| records_of(it).next().is_some();
    let is_dead = |it: &&Member| lock.machine_of(it).retired == Some(Retirement::Dead);
    // The lock does not say how far a move has come.
    let voting = cluster.members.iter().filter(|it| records_of(it).any(|on| on.kind != MemberKind::Learner));
    let furthest = best_informed(seen.heard().map(|(_, status)| status));
    let still_voting = voting.clone().filter(|it| {
        furthest.is_some_and(|status| status.members.iter().any(|on| on.address == lock.peer_url(it)))
    });
    let too_many_dead = |voters: Vec<_>| {
        let dead = Vec::from_iter(voters.iter().copied().filter(is_dead));
        if 2 * dead.len() >= voters.len() { dead } else { Vec::new() }
    };
    let dead =
        [cluster.settled().collect(), voting.collect(), still_voting.collect()].map(too_many_dead).concat();
    // One that an unfinished run has halted says that it is lost.
    let is_blank = |it: &Status| it.state == State::Blank || (it.state == State::Lost && it.last_index == 0);
    let blank = seen.heard().filter(|(new, status)| is_blank(status) && !is_on_record(new));
    let stand_in = |(new, _)| {
        let old = cluster.predecessors(new).find(|old| dead.contains(old))?;
        cluster.planned().any(|it| it == new).then(|| (lock.peer_url(new), old.name.clone()))
    };
    blank.filter_map(stand_in).collect()
}

fn read_review(path: &Path) -> Result<Review> {
    let read = || {
        let text = std::fs::read_to_string(path)?;
        serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .context("`caulk fleet recover --out` did not write it")
    };
    read().with_context(|| unusable(path))
}

async fn propose(work: &Work<'_>, seen: &Seen<'_>, gone: &BTreeSet<String>) -> Result<Summary, Hindrance> {
    let check_absent = |what: &str, names: Vec<&String>| {
        // A learner has no name on record at first, and goes by its address.
        let machine = |name: &String| {
            let mut everyone = seen.cluster.processes();
            everyone.find(|it| it.name == *name || seen.lock.peer_url(it) == *name).map(|it| &it.machine)
        };
        let awaited =
            BTreeSet::from_iter(names.into_iter().map(|name| machine(name).unwrap_or(name).clone()));
        match some_of(awaited.difference(gone)) {
            names if names.is_empty() => Ok(()),
            names => Err(Hindrance::for_a_person(format!(
                "waiting for {what}{names}. Bring that back, or name it with --without"
            ))),
        }
    };
    if seen.identity() != Identity::AsRecorded || seen.report.condition == Condition::Mixed {
        return Err(Hindrance::for_a_person(
            "not the cluster that the lock records; see `caulk fleet status`",
        ));
    }
    check_absent("", seen.report.nodes.iter().flat_map(|node| &node.member).collect())?;
    let Outcome::Planned(proposal) = recover(work, seen, Consent::Withheld).await? else {
        return Err(Hindrance::for_a_person("its log has several branches. Choose one with `caulk recover`"));
    };
    // A learner that had only just been added has nothing, and is not asked.
    let runs =
        |name: &String| seen.heard().any(|(it, _)| it.name == *name || seen.lock.peer_url(it) == *name);
    let learners = proposal.summary.absent_learners.iter().filter(|it| !runs(it));
    check_absent("", proposal.summary.absent.iter().chain(learners).collect())?;
    // A member or a keeper on an empty directory may only lack its mount, and its own disk may have every write.
    let Summary { moved, unheard_keepers, .. } = &proposal.summary;
    check_absent("the disk of ", moved.iter().chain(unheard_keepers.keys()).collect())?;
    // Those whose word is missing may have taken a spare in, and a heal changes no file.
    if !(moved.is_empty() && proposal.summary.absent.is_empty()) {
        let if_silent = async |spare: &Member| {
            let answer = super::census::ask(&work.asker, seen.lock, seen.name, spare).await;
            answer.is_err().then(|| seen.lock.peer_url(spare))
        };
        let silent = join_all(seen.cluster.spares.iter().map(if_silent)).await;
        check_absent("the spare on ", silent.iter().flatten().collect())?;
    }
    Ok(proposal.summary)
}

async fn carry_out(work: &Work<'_>, lock: &Lock, scope: &Scope, review: &Review) -> Result<Exit> {
    let is_of_lock = |name, plan: &Summary| {
        lock.clusters.get(name).is_some_and(|it| it.state == Founding::Founded(plan.cluster_id.clone()))
    };
    if let Some((name, _)) = review.plans.iter().find(|(name, plan)| !is_of_lock(*name, plan)) {
        return Err(anyhow!(Misuse(format!(
            "the plan for {name} is not for a cluster of this lock; nothing was changed"
        ))));
    }
    // A range could take in the whole fleet.
    let is_named = |name| {
        scope
            .selection()
            .0
            .iter()
            .any(|it| matches!(it, Selector::Clusters(names) if names.len() == 1 && names.contains(name)))
    };
    let clusters = census(&work.asker, lock, scope).await;
    let runs = clusters.iter().filter(has_stopped).map(async |seen| {
        let unplanned = || Hindrance::for_a_person("stopped, and not in that file. Review it again");
        let plan = work.note(seen.name, review.plans.get(seen.name).ok_or_else(unplanned))?;
        let outcome = match Cost::of(plan) {
            cost if cost >= Cost::KnownWrites && !is_named(seen.name) => Err(Hindrance::for_a_person(
                format!("{}. To accept that, add --only cluster=NAME", cost.words()),
            )),
            _ => recover(work, seen, Consent::Plan(plan.hash())).await,
        };
        let has_recovered =
            |outcome| matches!(outcome, Outcome::Recovered { .. }).then_some(seen.name).ok_or_else(changed);
        work.note(seen.name, outcome.and_then(has_recovered))
    });
    let recovered = Vec::from_iter(join_all(runs).await.into_iter().flatten());
    work.conclude(
        scope,
        format!("Recovered {}.", count(recovered.len(), "cluster")),
        json!({"recovered": recovered}),
    )
}

async fn recover(work: &Work<'_>, seen: &Seen<'_>, consent: Consent) -> Result<Outcome, Hindrance> {
    let _turn = work.turns.acquire().await;
    let stand_ins = stand_ins(seen);
    // Without any other newcomer that has not been added. One is taught the log before it is on record.
    let is_asked = |(member, status): &&(&Member, Result<Status, String>)| {
        let url = client_url(seen.lock, member).to_string();
        seen.report.nodes.iter().any(|it| it.endpoint == url)
            || stand_ins.contains_key(&seen.lock.peer_url(member))
            || status.as_ref().is_ok_and(|it| it.last_index > 0)
    };
    let endpoints =
        Vec::from_iter(seen.answers.iter().filter(is_asked).map(|(member, _)| client_url(seen.lock, member)));
    // `propose` asks for the machine of each that the plan does without.
    let gone = seen.cluster.processes().map(|it| it.name.clone()).collect();
    let (driver, options) = (
        Remote::new(work.asker.dialer.clone().pinned_to(Some(seen.id()))),
        Options {
            consent,
            stand_ins,
            gone,
            secret: Some(caulk_server::draw_secret()),
            timeout: STEP_TIMEOUT,
            ..Options::default()
        },
    );
    let hindrance = |Failure { reason, error, has_begun }| match reason {
        Reason::PlanChanged if !has_begun => changed(),
        Reason::InService | Reason::Repairing => Hindrance::for_now("on its way back by itself"),
        // Its advice is for a cluster that stands alone.
        Reason::TooFew if !has_begun => {
            let said = error.to_string();
            let cause = said.split("; ").next().and_then(|it| it.split(". ").next()).unwrap_or_default();
            Hindrance::for_a_person(format!("{cause}. {TOO_FEW}"))
        }
        _ => Hindrance::for_a_person(format!("`caulk recover` says: {error:#}")),
    };
    caulk_admin::recover(&driver, &endpoints, &options, |_| Ok(())).await.map_err(hindrance)
}

fn changed() -> Hindrance {
    Hindrance::for_a_person(
        "its evidence has changed since the plan was made, so it was left alone. Review it again",
    )
}

/// H1302.
#[test]
fn a_deposed_leaders_long_tail_does_not_make_its_list_the_newest() {
    let ending = |last_term, last_index| Status { last_term, last_index, ..Status::default() };
    let members = [ending(2, 90), ending(3, 15), ending(3, 14)];
    assert_eq!(best_informed(members.iter()).map(|it| it.last_index), Some(15));
}
