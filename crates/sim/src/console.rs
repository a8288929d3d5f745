//! Runs the real commands of `caulk_admin` against simulated nodes.
//!
//! A command is a future. It is polled by hand, and whenever it waits, the world runs until it is next due. To kill it is to stop
//! polling it.

use super::dice::{Dice, millis};
use super::outcome::{Check, Stop};
use super::setup::NEW_PROGRAM;
use super::world::World;
use crate::nodes::{NodeId, NodeSet};
use crate::setup::WALL_CLOCK_AT_START;
use anyhow::{Context as _, Result};
use caulk_admin::Driver;
use caulk_admin::replace::{Amendment, CallError, Listed, MemberCalls};
use caulk_node::{
    Change, ChangeError, Configuration, Error, Founding, FoundingError, Introduction, Member, MemberInfo,
    Node, RecoverError, RecoverReply, RecoverStep, Reply, Request, Status, Versions,
};
use std::cell::{Cell, RefCell, RefMut};
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// For a call whose node has died with it.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// When a command is killed.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Finishes,
    /// Once it has sent this many requests that change something.
    KilledAfter(usize),
    /// Once its fence has reached these, and no others.
    #[cfg(test)]
    Fences(NodeSet),
    /// Never, but no member's preview reaches it.
    #[cfg(test)]
    LosesPreviews,
    /// Once its decision has reached these.
    Applies(NodeSet),
}

pub struct Console<'a> {
    world: RefCell<&'a mut World>,
    fate: Cell<Fate>,
    /// The command has been killed, or the oracle has ended the seed.
    end: RefCell<Option<Check>>,
    due: Cell<Duration>,
    /// The members that it has halted. A client calls them whenever the command pauses.
    halted: Cell<NodeSet>,
}

impl World {
    /// `None` if the command was killed.
    pub fn run_command<T>(
        &mut self,
        fate: Fate,
        command: impl AsyncFnOnce(&Console) -> T,
    ) -> Check<Option<T>> {
        let (end, due, halted) = Default::default();
        let console = Console { world: RefCell::new(self), fate: Cell::new(fate), end, due, halted };
        let mut command = pin!(command(&console));
        loop {
            console.due.set(Duration::MAX);
            match (command.as_mut().poll(&mut Context::from_waker(Waker::noop())), console.end.take()) {
                (_, Some(end)) => return end.map(|()| None),
                (Poll::Ready(result), None) => return Ok(Some(result)),
                (Poll::Pending, None) => {
                    assert!(console.due.get() < Duration::MAX, "a command waits only for its driver");
                    let time = console.due.get() - console.now();
                    console.world().run_for(time)?
                }
            }
        }
    }
}

impl<'a> Console<'a> {
    pub fn world(&self) -> RefMut<'_, &'a mut World> {
        self.world.borrow_mut()
    }

    /// Ends the command, and the seed, unless `check` has held.
    pub fn require(&self, check: Check) {
        if let Err(stop) = check {
            self.end_with(Err(stop));
        }
    }

    fn end_with(&self, end: Result<(), Stop>) {
        let first = self.end.take().unwrap_or(Ok(()));
        self.end.replace(Some(first.and(end)));
    }

    async fn pause(&self, time: Duration) {
        let until = self.now() + time;
        poll_fn(|context| {
            if self.now() >= until && self.end.borrow().is_none() {
                return Poll::Ready(());
            }
            self.due.set(self.due.get().min(until));
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }

    /// Requests that are sent together arrive in any order, and far enough apart for the nodes to talk in between.
    async fn travel(&self) {
        let longest = self.world().setup.timing.message * 12;
        let time = self.world().rng.up_to(longest);
        self.pause(time).await
    }

    fn count_change(&self) {
        if let Fate::KilledAfter(left) = self.fate.get() {
            self.fate.set(Fate::KilledAfter(left.saturating_sub(1)));
            if left <= 1 {
                self.end_with(Ok(()));
            }
        }
    }

    /// Whether `step` is sent to `node` before the command is killed.
    fn is_sent(&self, step: &RecoverStep, node: NodeId) -> bool {
        use RecoverStep::{Apply, Fence, Lift, Resume, Search, Store};
        let (fate, left): (fn(NodeSet) -> Fate, _) = match (self.fate.get(), step) {
            #[cfg(test)]
            (Fate::Fences(left), Fence { .. }) => (Fate::Fences, left),
            (Fate::Applies(left), Apply(_) | Resume(_)) => (Fate::Applies, left),
            (_, Fence { .. } | Search(_) | Store(_) | Apply(_) | Resume(_) | Lift(_)) => {
                self.count_change();
                return true;
            }
            _ => return true,
        };
        let rest = left.filter(|other| other != node);
        self.fate.set(fate(rest));
        if rest.is_empty() {
            self.end_with(Ok(()));
        }
        left.contains(node)
    }

    fn visit<T>(&self, at: NodeId, ask: impl FnOnce(&mut Node) -> T) -> Result<T> {
        let (mut world, mut answer) = (self.world(), None);
        if world.status(at).is_some() {
            self.require(world.turn(at, |node| answer = Some(ask(node))).map(drop));
        }
        // One that died in the middle of it has not answered.
        answer.filter(|_| world.status(at).is_some()).with_context(|| format!("{at} does not answer"))
    }

    /// Asks about the members, as a client does.
    async fn call(
        &self,
        at: NodeId,
        request: Request,
        timeout: Duration,
    ) -> Result<Arc<Configuration>, Error> {
        self.travel().await;
        if !self.world().running().contains(at) {
            return Err(Error::TimedOut);
        }
        if let Request::ChangeMembers(_) = request {
            self.count_change();
        }
        let deadline = self.now() + timeout;
        let id = self.world().request(at, request);
        while self.now() < deadline {
            self.pause(millis(5)).await;
            match self.world().clients.answer(id) {
                Some(Ok(Reply::Members(members))) => return Ok(members.clone()),
                Some(Err(error)) => return Err(error.clone()),
                _ => {}
            }
        }
        Err(Error::TimedOut)
    }
}

impl Driver for Console<'_> {
    type Endpoint = NodeId;
    const VERSIONS: Versions = NEW_PROGRAM;

    fn now(&self) -> Duration {
        self.world().now
    }

    fn wall_clock(&self) -> u64 {
        WALL_CLOCK_AT_START + self.now().as_micros() as u64
    }

    async fn sleep(&self, time: Duration) {
        if !self.halted.get().is_empty() {
            self.world().write_and_read(self.halted.get());
        }
        self.pause(time).await
    }

    async fn status(&self, &at: &NodeId, _: Duration) -> Result<Status> {
        self.world().status(at).cloned().with_context(|| format!("{at} does not answer"))
    }

    async fn can_read(&self, &at: &NodeId, timeout: Duration) -> bool {
        self.call(at, Request::ListMembers, timeout).await.is_ok()
    }

    async fn found(
        &self,
        &at: &NodeId,
        step: &Founding,
        _: Duration,
    ) -> Result<Result<Introduction, FoundingError>> {
        self.pause(Duration::ZERO).await;
        self.count_change();
        if let Founding::Found { configuration, .. } = step {
            self.world().oracle.founding = Some(Arc::new(configuration.clone()));
        }
        self.visit(at, |node| node.handle_founding(step.clone()))
    }

    async fn recover(
        &self,
        &at: &NodeId,
        step: &RecoverStep,
        _: Duration,
    ) -> Result<Result<RecoverReply, RecoverError>> {
        self.travel().await;
        if !self.is_sent(step, at) {
            return pending().await;
        }
        #[cfg(test)]
        if let (Fate::LosesPreviews, RecoverStep::Preview(..)) = (self.fate.get(), step) {
            anyhow::bail!("{at} does not answer");
        }
        if let RecoverStep::Fence { .. } = step {
            self.halted.set(self.halted.get().with(at));
        }
        // The machine of a keeper that is down says so. That of a voter is left to `--gone`.
        let stopped = {
            let world = self.world();
            world.setup.keepers.except(world.running_keepers()).iter().map(|it| world.member(it)).collect()
        };
        self.visit(at, |node| node.handle_recover(step.clone()).map(|it| it.with_stopped(stopped)))
    }
}

impl MemberCalls<NodeId> for Console<'_> {
    type Connection = NodeId;

    async fn look_up(&self, _: String) -> Vec<std::net::IpAddr> {
        Vec::new()
    }

    async fn connect(&self, &at: &NodeId) -> Result<NodeId> {
        self.world().running().contains(at).then_some(at).context("it is down")
    }

    async fn list(&self, &at: &NodeId) -> Result<Vec<(Listed, Vec<NodeId>)>, CallError> {
        let known = self.call(at, Request::ListMembers, CALL_TIMEOUT).await.map_err(meaning)?;
        let describe = |info: &MemberInfo| {
            let (member, world) = (info.member(), self.world());
            let is_learner = !(info.promote || known.voters().contains(member) || known.is_leaving(member));
            let listed = Listed {
                name: info.name.clone(),
                address: info.address.clone(),
                is_learner,
                ..Listed::default()
            };
            (listed, world.nodes_at([member].into_iter().collect()).iter().collect())
        };
        Ok(known.members().iter().map(describe).collect())
    }

    async fn amend(&self, &at: &NodeId, change: Amendment<'_>) -> Result<(), CallError> {
        let change = match change {
            Amendment::Add { address, promote } => Change::Add { address: address.into(), promote },
            Amendment::Promote(member) => Change::Promote(Member::at(&member.address)),
            Amendment::Remove(member) => Change::Remove(Member::at(&member.address)),
        };
        self.call(at, Request::ChangeMembers(change), CALL_TIMEOUT).await.map(drop).map_err(meaning)
    }
}

fn meaning(error: Error) -> CallError {
    match error {
        Error::Members(ChangeError::NotLeader | ChangeError::Busy) => CallError::Unavailable,
        Error::Members(cause) => CallError::Refused(cause.to_string(), Some(cause)),
        Error::Lost => CallError::Refused(error.to_string(), None),
        _ => CallError::Unavailable,
    }
}
