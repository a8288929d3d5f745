//! Takes the steps of R10 to the members. What is kept is decided by [`Plan`].

use super::failure::Reason;
use crate::waiting::{Retry, wait_for_writes};
use crate::{Driver, Forbidden};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use caulk_node::storage::{Failure, Refusal, Unsupported};
use caulk_node::{MovedKeepers, Plan, Preview, RecoverError, RecoverReply, RecoverStep, Secret, Status};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// For a member to say what it holds. One that is slower counts as absent.
pub(super) const ANSWER_TIME: Duration = Duration::from_secs(5);
/// A cluster that refuses only for a moment, as its members start, has moved on after this.
const SECOND_LOOK: Duration = Duration::from_secs(1);
/// How long a leader that no majority answers is given to step down.
const STEP_DOWN_TIME: Duration = Duration::from_secs(30);

/// A member that starts on blocks that it cannot read tries them for ten seconds, and only then says what else it holds.
const REREADING_TIME: Duration = Duration::from_secs(20);

/// For a slow keeper to answer, or one at a new address to connect. That and the voters have been refusing each other, and so call seldom.
const MEETING_TIME: Duration = Duration::from_secs(10);

/// A preview stops reading once it has found this many keys.
const MAX_KEYS_LISTED: usize = 1_000_000;

/// What a plan would take from the members that answered.
#[derive(Default)]
pub struct GivenUp {
    /// Those that the entries put or deleted, as far as any member can read them.
    pub keys: BTreeSet<Bytes>,
    /// See [`Preview::access`].
    pub access: BTreeSet<String>,
    /// The reading was stopped, for time or because there are so many.
    pub has_more_keys: bool,
    /// How much each member would set aside, and has room for.
    pub members: Vec<(String, Preview)>,
}

impl GivenUp {
    /// The members that cannot set aside all that they give up, each with the bytes that it has room for and those that it needs.
    pub fn short_of_room(&self) -> impl Iterator<Item = (&str, u64, u64)> {
        let all = self.members.iter().filter_map(|(name, it)| Some((&**name, it.room?, it.bytes)));
        all.filter(|(_, room, bytes)| room < bytes)
    }
}

/// See [`Options::stand_ins`](super::Options::stand_ins).
type StandIns = BTreeMap<String, String>;
type Names = BTreeSet<String>;

/// One run of `caulk recover`.
pub struct Inquiry<'a, D: Driver> {
    driver: &'a D,
    /// The members that answered.
    present: Vec<D::Endpoint>,
    /// Why each of the others did not.
    pub silences: Vec<anyhow::Error>,
    pub plan: Plan,
    stand_ins: &'a StandIns,
    moved_keepers: MovedKeepers,
}

impl<'a, D: Driver> Inquiry<'a, D> {
    /// Asks the members, and changes nothing. Fails unless the cluster cannot go on by itself.
    pub async fn open(
        driver: &'a D,
        endpoints: &[D::Endpoint],
        stand_ins: &'a StandIns,
        gone: &Names,
    ) -> Result<Self> {
        let (mut retry, mut patience) =
            (Retry::within(driver, 4 * SECOND_LOOK), Retry::within(driver, STEP_DOWN_TIME));
        loop {
            let error = match Inquiry::look_twice(driver, endpoints, stand_ins, gone).await {
                Ok(inquiry) => return Ok(inquiry),
                Err(error) => error,
            };
            // A leader takes an election timeout to notice that it has lost its majority.
            let is_in_doubt = match error.downcast_ref() {
                Some(RecoverError::InService) => !has_quorum(driver, endpoints).await,
                Some(RecoverError::Repairing) => {
                    has_leader(driver, endpoints).await && !has_quorum(driver, endpoints).await
                }
                _ => return Err(error),
            };
            if is_in_doubt {
                ensure!(
                    patience.again().await,
                    "a member still leads, but no majority answers it; try again"
                );
                retry = Retry::within(driver, 4 * SECOND_LOOK);
            // A node that has just started, or just joined, takes a moment to find out whom it must wait for.
            } else if error.downcast_ref() != Some(&RecoverError::Repairing) || !retry.again().await {
                return Err(error);
            }
        }
    }

    async fn look_twice(
        driver: &'a D,
        endpoints: &[D::Endpoint],
        stand_ins: &'a StandIns,
        gone: &Names,
    ) -> Result<Self> {
        let (mut patience, mut meeting) =
            (Retry::within(driver, REREADING_TIME), Retry::within(driver, MEETING_TIME));
        loop {
            let first = Inquiry::look(driver, endpoints, stand_ins).await?;
            driver.sleep(SECOND_LOOK.max(first.plan.too_early_by())).await;
            let second = Inquiry::look(driver, endpoints, stand_ins).await?;
            let is_rereading = first.silences.iter().chain(&second.silences).any(is_rereading);
            if !(is_rereading && patience.again().await
                || second.misses_a_keeper(gone) && meeting.again().await)
            {
                return Ok(second);
            }
        }
    }

    /// Whether the voters have yet to hear a keeper that is known to run at a new address, or that may run and is not `gone`.
    fn misses_a_keeper(&self, gone: &Names) -> bool {
        let mut missed = self.plan.recovery.keepers_out_of_reach.iter();
        missed.any(|name| self.moved_keepers.contains_key(name) || !gone.contains(name))
    }

    async fn look(driver: &'a D, endpoints: &[D::Endpoint], stand_ins: &'a StandIns) -> Result<Self> {
        let asked =
            endpoints.iter().map(|endpoint| take_step(driver, endpoint, &RecoverStep::Ask, ANSWER_TIME));
        let (mut present, mut replies, mut silences) = (Vec::new(), Vec::new(), Vec::new());
        let mut keepers = Vec::new();
        for (endpoint, answer) in endpoints.iter().zip(join_all(asked).await) {
            match answer {
                Ok(reply) => {
                    present.push(endpoint.clone());
                    replies.push(under_its_voters_name(reply, stand_ins));
                }
                // It is there, so what it holds must not be given up.
                Err(error)
                    if error.is::<Forbidden>() || error.downcast_ref() == Some(&RecoverError::Guarded) =>
                {
                    return Err(error);
                }
                Err(error) if is_disk_error(&error, Refusal::Packed) => bail!(
                    "{endpoint} holds a backup from `caulk restore`, which a recovery would leave out. To go on from that \
                     backup, restore it on every other member too. To do without it, start that member on an empty directory"
                ),
                Err(error) if error.downcast_ref() == Some(&RecoverError::Keeper) => keepers.push(endpoint),
                Err(error) => silences.push(error),
            }
        }
        if replies.is_empty() && silences.is_empty() && !endpoints.is_empty() {
            bail!(Reason::TooFew.because("only keepers answer; give the voters' endpoints".to_owned()));
        }
        if let ([], [first, ..]) = (&replies[..], &silences[..]) {
            bail!(Reason::TooFew.because(format!("no member answers: {first:#}")));
        }
        let plan = Plan::new(&replies, driver.wall_clock())?;
        Unsupported::check("the cluster", plan.version(), D::VERSIONS)?;
        let moved_keepers = moved_keepers(driver, &keepers, plan.cluster().public()).await?;
        let mut inquiry = Inquiry { driver, present, silences, plan, stand_ins, moved_keepers };
        let replies = inquiry.introduce_keepers(replies, ANSWER_TIME).await?;
        inquiry.plan = Plan::new(&replies, driver.wall_clock())?;
        Ok(inquiry)
    }

    /// Returns the `replies`, or newer ones if some member had to be told where the keepers are.
    async fn introduce_keepers(
        &self,
        replies: Vec<RecoverReply>,
        timeout: Duration,
    ) -> Result<Vec<RecoverReply>> {
        if !replies.iter().any(|reply| reply.has_yet_to_meet(&self.moved_keepers)) {
            return Ok(replies);
        }
        let met = self.tell_all(&RecoverStep::Meet(self.moved_keepers.clone()), timeout).await;
        met.context("cannot tell the members of the keepers' new addresses, which release 0.3 does not take")
    }

    /// How many endpoints were given, without those that turned out to be keepers.
    pub fn members_asked(&self) -> usize {
        self.present.len() + self.silences.len()
    }

    /// Asks the members what `plan` would take from them. Changes nothing.
    pub async fn preview(&self, plan: &Plan, timeout: Duration) -> Result<GivenUp> {
        self.read(&|from| RecoverStep::Preview(plan.recovery.forced_recovery.clone(), from), timeout).await
    }

    /// Asks the members what `plan` keeps, and the plan for some other branch would not. Changes nothing.
    pub async fn preview_branch(&self, plan: &Plan, timeout: Duration) -> Result<GivenUp> {
        let chain = &plan.recovery.forced_recovery.chain;
        let others = plan.recovery.branches.iter().map(|&other| plan.keeping(other).recovery.forced_recovery);
        let forks = others.map(|other| chain.shared(&other.chain).unwrap_or(chain.start()));
        let own = chain.starting_at(forks.min_by_key(|fork| fork.end).unwrap_or(chain.end()));
        self.read(&|from| RecoverStep::Keys(own.clone(), from), timeout).await
    }

    /// Asks the members what the plan keeps, though none of them knows that it was committed. Changes nothing.
    pub async fn preview_unconfirmed(&self, timeout: Duration) -> Result<GivenUp> {
        let recovery = &self.plan.recovery;
        let tail = recovery.forced_recovery.chain.starting_at(recovery.known_commit);
        self.read(&|from| RecoverStep::Keys(tail.clone(), from), timeout).await
    }

    async fn read(&self, page: &impl Fn(u64) -> RecoverStep, timeout: Duration) -> Result<GivenUp> {
        let previews =
            join_all(self.present.iter().map(|endpoint| self.preview_of(endpoint, page, timeout))).await;
        let mut all = GivenUp::default();
        for (name, mut preview) in previews.into_iter().collect::<Result<Vec<_>>>()? {
            all.keys.append(&mut preview.keys);
            all.access.append(&mut preview.access);
            all.has_more_keys |= preview.next.is_some();
            all.members.push((name, preview));
        }
        Ok(all)
    }

    /// One member's name, and its pages put together.
    async fn preview_of(
        &self,
        endpoint: &D::Endpoint,
        page: &impl Fn(u64) -> RecoverStep,
        timeout: Duration,
    ) -> Result<(String, Preview)> {
        let (began, mut keys, mut access, mut from) =
            (self.driver.now(), BTreeSet::new(), BTreeSet::new(), 0);
        loop {
            let reply = take_step(self.driver, endpoint, &page(from), timeout).await?;
            let mut page = reply.preview.unwrap_or_default();
            keys.append(&mut page.keys);
            access.append(&mut page.access);
            match page.next.filter(|_| keys.len() < MAX_KEYS_LISTED && self.driver.now() - began < timeout) {
                Some(next) => from = next,
                None => return Ok((reply.own.name, Preview { keys, access, ..page })),
            }
        }
    }

    /// Tells the members that the plan has been printed. One that fails to hear it is no reason to stay down.
    pub async fn remember(&self) {
        _ = self.tell_all(&self.plan.remember(), ANSWER_TIME).await;
    }

    /// Halts the cluster, and revises the plan. Fails, with the members halted, if that would give up more. Returns false if
    /// a majority could not be given the checkpoint that the plan rests on.
    pub async fn fence(&mut self, timeout: Duration) -> Result<bool> {
        let mut replies = self.tell_all(&self.plan.fence(), timeout).await?;
        let (mut retry, mut least) = (Retry::within(self.driver, timeout), u64::MAX);
        loop {
            replies = self.introduce_keepers(replies, timeout).await?;
            self.plan = self.plan.revise(&replies, true)?;
            let Some(step) = self.plan.next_step() else { return Ok(true) };
            // Copying takes as long as it takes.
            if let Some(left) = self.plan.copying_left().filter(|&left| left < least) {
                (retry, least) = (Retry::within(self.driver, timeout), left);
            } else if !retry.again().await {
                let was_copying = self.plan.copying_left().is_some();
                self.plan = self.plan.revise(&replies, false)?;
                let is_ready = self.plan.next_step().is_none();
                ensure!(
                    is_ready,
                    Reason::TimeUp.because(
                        "the members are still reading their checkpoints, or waiting out --fsync-window, and \
                         need a longer --timeout"
                    )
                );
                return Ok(!was_copying);
            }
            replies = self.tell_all(&step, timeout).await?;
        }
    }

    /// See [`Plan::lacks_room`]. Members that cannot say are no reason to stay down.
    pub async fn lacks_room(&self, timeout: Duration) -> bool {
        let Some(step) = self.plan.ask_for_room() else { return false };
        self.tell_all(&step, timeout).await.is_ok_and(|replies| self.plan.lacks_room(&replies))
    }

    pub async fn apply(&self, secret: Option<Secret>, timeout: Duration) -> Result<()> {
        // Release 0.3 refuses this step, which must not stop the recovery. A member that has failed also fails the next.
        if let Some(step) = self.plan.blame() {
            _ = self.tell_all(&step, timeout).await;
        }
        self.tell_all(&self.plan.apply(secret), timeout).await.map(drop)
    }

    /// Returns the leader's status.
    pub async fn wait_for_writes(&self, timeout: Duration) -> Option<Status> {
        wait_for_writes(self.driver, &self.present, timeout).await
    }

    pub async fn tell_all(&self, step: &RecoverStep, timeout: Duration) -> Result<Vec<RecoverReply>> {
        let told = self.present.iter().map(|endpoint| take_step(self.driver, endpoint, step, timeout));
        join_all(told)
            .await
            .into_iter()
            .map(|reply| Ok(under_its_voters_name(reply?, self.stand_ins)))
            .collect()
    }
}

/// Those of `keepers` whose directories are of this `cluster`, and list them at other addresses than they have.
async fn moved_keepers<D: Driver>(
    driver: &D,
    keepers: &[&D::Endpoint],
    cluster: u64,
) -> Result<MovedKeepers> {
    let mut moved = MovedKeepers::new();
    for status in join_all(keepers.iter().map(|endpoint| driver.status(endpoint, ANSWER_TIME))).await {
        let Status { name, address, cluster_id, keepers, .. } = status?;
        if cluster_id == cluster && keepers.iter().all(|known| known.address != address) {
            let other = moved.insert(name, address.clone());
            ensure!(other.is_none_or(|other| other == address), RecoverError::Mixed);
        }
    }
    Ok(moved)
}

/// A plan knows a voter's new machine by its name.
fn under_its_voters_name(mut reply: RecoverReply, stand_ins: &StandIns) -> RecoverReply {
    if let Some(name) = stand_ins.get(&reply.own.address) {
        reply.own.name.clone_from(name);
        reply.is_stand_in = true;
    }
    reply
}

fn is_rereading(silence: &anyhow::Error) -> bool {
    is_disk_error(silence, Failure::Unreadable(""))
}

/// A member sends only the words of its disk's failure.
fn is_disk_error(answer: &anyhow::Error, cause: impl ToString) -> bool {
    matches!(answer.downcast_ref(), Some(RecoverError::Disk(words)) if words.contains(&cause.to_string()))
}

async fn has_leader<D: Driver>(driver: &D, endpoints: &[D::Endpoint]) -> bool {
    let statuses = join_all(endpoints.iter().map(|endpoint| driver.status(endpoint, ANSWER_TIME))).await;
    statuses.into_iter().flatten().any(|status| status.leader.is_some())
}

/// Whether some member can make a read that a quorum confirms.
async fn has_quorum<D: Driver>(driver: &D, endpoints: &[D::Endpoint]) -> bool {
    let answers = FuturesUnordered::from_iter(endpoints.iter().map(|at| driver.can_read(at, ANSWER_TIME)));
    answers.any(std::future::ready).await
}

pub(super) async fn take_step<D: Driver>(
    driver: &D,
    endpoint: &D::Endpoint,
    step: &RecoverStep,
    timeout: Duration,
) -> Result<RecoverReply> {
    let answer = driver.recover(endpoint, step, timeout).await?;
    answer.with_context(|| format!("{endpoint} cannot take part"))
}
