//! The order of a run's steps, and each point at which it needs a person's consent.

use super::failure::{Failure, Reason};
use super::inquiry::{GivenUp, Inquiry};
use super::stale_fences::StaleFences;
use super::summary::{PlanHash, Summary, name_of};
use crate::Driver;
use anyhow::{Context, Result, bail, ensure};
use caulk_node::{EntryId, Plan, RecoverError, Secret};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const UNFINISHED: &str = "recover did not finish, and the cluster may be halted; run it again";

/// Which plan a person has accepted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Consent {
    /// None, so the run changes nothing.
    #[default]
    Withheld,
    /// Any that keeps as much as the last that the members remember being shown.
    AsShown,
    /// Only this one.
    Plan(PlanHash),
}

/// What has been asked for. The command's flags of the same names say more.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// What may be given up.
    pub consent: Consent,
    /// The name of the branch to keep.
    pub keep: Option<String>,
    /// Go on although authentication may then be off.
    pub accept_auth_off: bool,
    /// Go on although that undoes changes to users or roles.
    pub accept_old_access: bool,
    /// Go on although most members lack room, and give up the log before a lost entry.
    pub accept_few_copies: bool,
    /// Go by the disks alone.
    pub without_memory: bool,
    /// The voters and keepers that a person knows to be destroyed, or off for good.
    pub gone: BTreeSet<String>,
    /// A revision that clients may have seen.
    pub min_revision: u64,
    /// The peer addresses of new machines, each with the name of the voter that it stands for, if that is not its own.
    pub stand_ins: BTreeMap<String, String>,
    /// The new era's first. It must be drawn afresh for each run.
    pub secret: Option<Secret>,
    /// For each step.
    pub timeout: Duration,
}

/// A plan, as it is put to a person.
pub struct Proposal {
    /// What it keeps and gives up.
    pub summary: Summary,
    /// What the given-up entries touch. A failure to read that is no reason to stay down.
    pub given_up: Result<GivenUp>,
    /// The same of the kept entries that may have been overruled, if [any may](Summary::may_keep_failed_writes).
    pub unconfirmed: Option<Result<GivenUp>>,
}

/// One of the histories that the disks leave open.
pub struct Branch {
    /// The last entry that could be kept of it.
    pub end: EntryId,
    /// What it keeps, and some other would not.
    pub own: Result<GivenUp>,
}

/// What a run tells its caller on the way.
pub enum News<'a> {
    /// Why an endpoint does not take part.
    Silent(&'a anyhow::Error),
    /// The plan, before anything has been changed.
    Foreseen(&'a Proposal),
    /// The halted members have found something that changes it.
    Revised(&'a Proposal),
    /// This is about to be applied.
    Applying(&'a Plan),
    /// The cluster takes writes, and these members, which an earlier run had halted, are let go. Nothing is given up.
    Lifted(&'a [String]),
}

/// How a run ended, short of a [`Failure`].
pub enum Outcome {
    /// There was no consent, so nothing was changed.
    Planned(Box<Proposal>),
    /// [`Options::keep`] must name one of these. Nothing was changed.
    Undecided(Vec<Branch>),
    /// The cluster takes writes.
    Recovered {
        /// The name of the member that leads.
        leader: String,
    },
}

/// One run. If `tell` fails before the members are halted, so does the run, since nobody has seen the plan.
pub async fn recover<D: Driver>(
    driver: &D,
    endpoints: &[D::Endpoint],
    options: &Options,
    mut tell: impl FnMut(News) -> Result<()>,
) -> Result<Outcome, Failure> {
    let opened = Inquiry::open(driver, endpoints, &options.stand_ins, &options.gone).await;
    if opened.as_ref().is_err_and(|error| error.downcast_ref() == Some(&RecoverError::InService))
        && let Some(stale) = StaleFences::find(driver, endpoints).await
    {
        stale.check_consent(options.consent != Consent::Withheld)?;
        stale.lift(driver).await.map_err(Failure::half_way)?;
        _ = tell(News::Lifted(&stale.names()));
        return Ok(Outcome::Recovered { leader: stale.leader });
    }
    let mut inquiry = opened.map_err(Failure::without_a_plan)?;
    options.check_room(&inquiry.plan)?;
    inquiry.silences.iter().try_for_each(|silence| tell(News::Silent(silence)))?;
    check_silent(&inquiry.plan, inquiry.silences.len(), inquiry.members_asked())?;
    options.check_out_of_reach(&inquiry.plan)?;
    inquiry.plan = options.shape(inquiry.plan);
    match inquiry.plan.recovery.branches.iter().find(|&&branch| Some(name_of(branch)) == options.keep) {
        Some(&branch) => inquiry.plan = inquiry.plan.keeping(branch),
        None if options.keep.is_some() || inquiry.plan.is_undecided() => {
            return Ok(Outcome::Undecided(branches(&inquiry, options.timeout).await));
        }
        None => {}
    }
    let foreseen = propose(&inquiry, options.timeout).await;
    tell(News::Foreseen(&foreseen))?;
    inquiry.remember().await;
    if !options.accepts(&inquiry.plan, &foreseen)? {
        return Ok(Outcome::Planned(foreseen.into()));
    }
    // A terminal that has gone away is no reason to leave the cluster halted.
    let leader = carry_out(inquiry, options, &foreseen.summary, |news| _ = tell(news)).await;
    Ok(Outcome::Recovered { leader: leader.map_err(Failure::half_way)? })
}

fn check_silent(plan: &Plan, silent: usize, given: usize) -> Result<()> {
    ensure!(
        !plan.recovery.voters_may_be_outdated || silent * 2 < given,
        Reason::TooFew.because(format!(
            "{silent} of the {given} endpoints do not answer, and the rest cannot show that those are no majority of the \
             voters, who could be going on by themselves. Nothing was changed. Start blank nodes in place of those that \
             are gone for good, and leave out only those that are no members."
        ))
    );
    Ok(())
}

impl Options {
    /// Only a person can tell a machine that is gone from one that these nodes cannot reach.
    fn check_out_of_reach(&self, Plan { recovery, .. }: &Plan) -> Result<()> {
        let unnamed = |names: &[String]| {
            Vec::from_iter(names.iter().filter(|it| !self.gone.contains(*it)).cloned()).join(",")
        };
        let (voters, keepers) =
            (unnamed(&recovery.voters_out_of_reach), unnamed(&recovery.keepers_out_of_reach));
        ensure!(
            voters.is_empty(),
            Reason::TooFew.because(format!(
                "{voters} may be running out of reach, and going on with newer voters than these disks know of. Nothing was \
                 changed. Bring each back, and give its endpoint too. If each is destroyed, or off for good, add --gone {voters}"
            ))
        );
        ensure!(
            keepers.is_empty(),
            Reason::TooFew.because(format!(
                "{keepers} may have the only copy of some writes, and no voter hears it. Nothing was \
                 changed. One that is only slow will answer, so run this again. If the voters have new addresses, restart each on its own \
                 directory, under its own name, with the new --initial-cluster. If it has a new \
                 address too, give its client URL in --endpoints. If each is gone for good, or this is a rehearsal on copies, add --gone {keepers}"
            ))
        );
        Ok(())
    }

    fn check_room(&self, plan: &Plan) -> Result<()> {
        ensure!(
            self.accept_few_copies || plan.is_stuck(),
            Reason::FewCopies.because(
                "most members have no room for the log that the last recovery kept. Nothing was changed. Free some space, and \
                 they go on by themselves. Or copy the data directories and add --accept-few-copies, which gives up the log \
                 service's records before a lost entry."
            )
        );
        Ok(())
    }

    fn shape(&self, plan: Plan) -> Plan {
        let plan = plan.above(self.min_revision);
        let plan = if self.without_memory { plan.without_memory() } else { plan };
        if self.accept_few_copies { plan.without_gaps() } else { plan }
    }

    /// False for a dry run. Fails if something else has been accepted.
    fn accepts(&self, plan: &Plan, proposal @ Proposal { summary, .. }: &Proposal) -> Result<bool> {
        match (self.consent, plan.falls_short_of()) {
            (Consent::Withheld, _) => return Ok(false),
            (Consent::Plan(hash), _) if hash != summary.hash() => bail!(Reason::PlanChanged.because(format!(
                "the plan is now {}, and not {hash}: the members, their disks or the flags have changed since that was \
                 made. Nothing was changed. Read the new plan, and accept that by its name.",
                summary.hash()
            ))),
            (Consent::AsShown, Some(kept)) => bail!(Reason::KeepsLess.because(format!(
                "this keeps less than the last plan that was shown, which kept entry {} and what could be read before \
                 it. Nothing was changed. A member may be restarting or out of reach: bring it back. To accept the plan \
                 above, run this again.",
                kept.index.0
            ))),
            _ => {}
        }
        self.check_access(plan, proposal).map(|()| true)
    }

    fn check_access(&self, plan: &Plan, Proposal { summary, given_up, .. }: &Proposal) -> Result<()> {
        ensure!(
            self.accept_auth_off || !summary.may_turn_auth_off,
            Reason::AuthOff.because(
                "authentication may be off afterwards. Nothing was changed. Keep clients away until you have turned it \
                 on again, and add --accept-auth-off."
            )
        );
        // To accept an open cluster is to accept any access.
        if self.accept_old_access || !plan.has_had_authentication() || summary.may_turn_auth_off {
            return Ok(());
        }
        ensure!(
            !given_up.as_ref().is_ok_and(|it| !it.access.is_empty()),
            Reason::OldAccess.because(
                "this undoes changes to users or roles, so a password or a permission that was revoked may work again. Nothing \
                 was changed. Keep those users away until you have made the changes again, and add --accept-old-access."
            )
        );
        ensure!(
            given_up.as_ref().is_ok_and(|it| !it.has_more_keys),
            Reason::OldAccess.because(
                "not all that this gives up could be listed, so it may undo changes to users or roles. Nothing was changed. Run \
                 this again, with a longer --timeout. Or add --accept-old-access, and check the users and roles afterwards."
            )
        );
        Ok(())
    }
}

async fn propose(inquiry: &Inquiry<'_, impl Driver>, timeout: Duration) -> Proposal {
    let summary = Summary::of(&inquiry.plan);
    let unconfirmed = match summary.may_keep_failed_writes() {
        true => Some(inquiry.preview_unconfirmed(timeout).await),
        false => None,
    };
    Proposal { summary, unconfirmed, given_up: inquiry.preview(&inquiry.plan, timeout).await }
}

async fn branches(inquiry: &Inquiry<'_, impl Driver>, timeout: Duration) -> Vec<Branch> {
    let mut branches = Vec::new();
    for &end in &inquiry.plan.recovery.branches {
        branches.push(Branch { end, own: inquiry.preview_branch(&inquiry.plan.keeping(end), timeout).await });
    }
    branches
}

/// Returns the name of the new leader.
async fn carry_out(
    mut inquiry: Inquiry<'_, impl Driver>,
    options: &Options,
    foreseen: &Summary,
    mut tell: impl FnMut(News),
) -> Result<String> {
    let timeout = options.timeout;
    if let Some(step) = inquiry.plan.resume() {
        tell(News::Applying(&inquiry.plan));
        inquiry.tell_all(&step, timeout).await.context("recover did not finish; run it again")?;
        return await_leader(&inquiry, timeout).await;
    }
    let is_on_a_majority = inquiry.fence(timeout).await.context(UNFINISHED)?;
    ensure!(
        is_on_a_majority || options.accept_few_copies,
        Reason::FewCopies.because(
            "most members could not store the checkpoint that is kept, so one disk might be left with the only copy of the \
             store. They are halted, and have given up nothing. Free some space and run this again, or copy the data \
             directories and add --accept-few-copies, which also gives up the log service's records before a lost entry."
        )
    );
    ensure!(
        !inquiry.lacks_room(timeout).await,
        Reason::FewCopies.because(
            "most members have no room for all the log that is kept, and its checkpoint, so they could take no writes. They \
             are halted, and have given up nothing. Free some space and run this again, or copy the data directories and \
             add --accept-few-copies, which gives up the log service's records before a lost entry."
        )
    );
    inquiry.plan.recovery.partial_checkpoints.clear();
    if Summary::of(&inquiry.plan) != *foreseen {
        let revised = propose(&inquiry, timeout).await;
        tell(News::Revised(&revised));
        ensure!(
            options.consent == Consent::AsShown || !revised.summary.shows_more_loss_than(foreseen),
            Reason::PlanChanged.because(
                "the halted members have found writes that cannot be kept, and that the accepted plan did not show. They \
                 have given up nothing. Run this again without --accept-loss, and read the new plan."
            )
        );
        options.check_access(&inquiry.plan, &revised).context(UNFINISHED)?;
    }
    tell(News::Applying(&inquiry.plan));
    inquiry.apply(options.secret, timeout).await.context(UNFINISHED)?;
    await_leader(&inquiry, timeout).await
}

async fn await_leader(inquiry: &Inquiry<'_, impl Driver>, timeout: Duration) -> Result<String> {
    let leader = inquiry.wait_for_writes(timeout).await.context(
        "the members know what to keep, but take no writes yet; `caulk status` says whether they are still \
         fetching, or have found more damage and need another recover",
    )?;
    Ok(leader.name)
}
