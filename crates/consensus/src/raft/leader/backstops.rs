//! R16: *backstops*, the power-safe keepers of which one has synced every entry before it is committed.
//!
//! The commit itself waits, so no reply, read or watch on any node can reveal an entry sooner. Each keeper's [`Duty`] is in the
//! configuration, where a new leader and a survey find it. Its [`Standing`] is what this leader has seen of it.

use super::Leader;
use crate::context::Context;
use crate::{Configuration, Duty, EntryId, KeeperInfo, Member, Members, Offset, Time, Version};
use std::time::Duration;

/// For how long a commit waits for a backstop, if the other has the entry.
const LATE: Duration = Duration::from_millis(10);
/// A keeper that fails twice within so many election timeouts is left out for half as long. Each failure may hold writes up for W.
const RELAPSE_TIMEOUTS: u32 = 60;
/// A backstop is slow if it follows the voters by this part of an election timeout.
const SLOW_PER_TIMEOUT: u32 = 10;
/// One that has been so for this many election timeouts, with no quick answer between, has failed.
const SLOW_TIMEOUTS: u32 = 5;

/// What a leader knows of one keeper as a backstop.
#[derive(Clone, Copy, Default)]
pub struct Post {
    standing: Standing,
    /// For how long it has been slow.
    slow_for: Duration,
    lapse: Option<Lapse>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Standing {
    /// It has all that the voters could commit, or is not on duty.
    #[default]
    Level,
    /// They could have committed up to `end` since then. If it `is_late`, it has not been level since it kept them waiting for [`LATE`].
    Behind { end: Offset, since: Time, is_late: bool },
    /// Its duty is changing for that reason. It goes on as a backstop if it is back before that has aged.
    Failed,
    /// Commits have ceased to wait for it. It may have missed some, and so must begin again.
    Passed,
}

#[derive(Clone, Copy)]
struct Lapse {
    at: Time,
    rests_until: Time,
}

impl Post {
    /// The keeper has `synced` so much, and the voters could `commit` so much.
    fn compare(&mut self, synced: Offset, commit: Offset, cx: &Context) {
        let is_late = match self.standing {
            Standing::Failed | Standing::Passed => return,
            Standing::Level => false,
            Standing::Behind { end, since, is_late } => {
                let lag = cx.now.saturating_sub(since);
                let is_late = is_late || lag >= LATE;
                if synced < end {
                    return self.standing = Standing::Behind { end, since, is_late };
                }
                let is_slow = lag >= cx.config.election_timeout / SLOW_PER_TIMEOUT;
                self.slow_for = if is_slow { self.slow_for + lag } else { Duration::ZERO };
                is_late
            }
        };
        self.standing = match synced < commit {
            true => Standing::Behind { end: commit, since: cx.now, is_late },
            false => Standing::Level,
        };
    }

    /// When it will be late, unless it catches up.
    fn late_at(&self) -> Option<Time> {
        match self.standing {
            Standing::Behind { since, is_late: false, .. } => Some(since + LATE),
            _ => None,
        }
    }

    fn is_slow(&self, cx: &Context) -> bool {
        self.slow_for >= cx.config.election_timeout * SLOW_TIMEOUTS
    }

    fn is_known_to_have_failed(&self) -> bool {
        matches!(self.standing, Standing::Failed | Standing::Passed)
    }

    /// Only entries show whether a slow one has mended, so it rests at once.
    fn fail(&mut self, standing: Standing, cx: &Context) {
        if !self.is_known_to_have_failed() {
            let spell = cx.config.election_timeout * RELAPSE_TIMEOUTS;
            let rest = match self.lapse {
                _ if self.is_slow(cx) => spell,
                Some(lapse) if cx.now < lapse.at + spell => spell / 2,
                _ => Duration::ZERO,
            };
            self.lapse = Some(Lapse { at: cx.now, rests_until: cx.now + rest });
        }
        self.standing = standing;
    }
}

impl Leader {
    /// As much of `commit`, which the voters could make, as the backstops allow.
    pub(super) fn backed_part(&mut self, commit: EntryId, cx: &Context) -> EntryId {
        let configuration = cx.log.configuration();
        let (awaited, is_unsettled) =
            (self.awaited_backstops(cx), configuration.keepers_with(Duty::Backstop).is_empty());
        for info in configuration.keepers() {
            let (keeper, synced) = (info.member(), self.backed_by(info.member(), cx));
            let post = &mut self.posts[keeper];
            match info.duty {
                Duty::None | Duty::Lapsed => *post = Post { lapse: post.lapse, ..Post::default() },
                Duty::Changing if is_unsettled && !awaited.contains(keeper) => {
                    post.fail(Standing::Passed, cx)
                }
                Duty::Changing | Duty::Backstop => post.compare(synced.end, commit.end, cx),
            }
        }
        let ends = |keepers: Members| keepers.iter().map(|keeper| self.backed_by(keeper, cx));
        // A survey may not yet know to wait for one whose duty is changing, so no single one of those will do.
        let needed = awaited.filter(|keeper| is_unsettled || self.posts[keeper].late_at().is_some());
        let limits = ends(needed).chain(ends(awaited).max_by_key(|it| it.end));
        let backed = limits.fold(commit, |least, it| std::cmp::min_by_key(least, it, |it| it.end));
        std::cmp::max_by_key(backed, cx.log.commit(), |it| it.end)
    }

    /// The promise on which a survey relies: `commit` is on the disk of a backstop, or no power loss can bring one back on duty.
    pub(super) fn assert_backed(&self, commit: EntryId, cx: &Context) {
        let has_it = |keeper| self.feed.safely_held(keeper, cx).is_some_and(|it| it.end >= commit.end);
        let [settled, changing] =
            [Duty::Backstop, Duty::Changing].map(|duty| cx.log.configuration().keepers_with(duty));
        let is_backed = match settled.is_empty() {
            true => changing.iter().all(has_it) || self.has_configuration_aged(cx),
            false => settled.iter().any(has_it),
        };
        assert!(is_backed, "R16: {commit:?} is on no backstop's disk");
    }

    /// How far a commit could rest on `keeper`.
    fn backed_by(&self, keeper: Member, cx: &Context) -> EntryId {
        let synced = self.feed.safely_held(keeper, cx).filter(|it| it.leader_id == self.id);
        synced.unwrap_or_default()
    }

    /// When a commit ceases to wait for the second of two backstops.
    pub(super) fn backstop_is_late_at(&self, cx: &Context) -> Option<Time> {
        let both = Some(cx.log.configuration().keepers_with(Duty::Backstop)).filter(|it| it.len() > 1)?;
        both.iter().filter_map(|keeper| self.posts[keeper].late_at()).min()
    }

    /// Those on whom commits depend. The last are given up only once no power loss can undo that. A new leader cannot tell whether it has
    /// aged, and so waits for its own first entry.
    fn awaited_backstops(&self, cx: &Context) -> Members {
        let with = |duty| cx.log.configuration().keepers_with(duty);
        match with(Duty::Backstop) {
            settled if !settled.is_empty() => settled,
            // One that is about to be a backstop must miss nothing, since no later entry is of use past a gap.
            _ => with(Duty::Changing)
                .filter(|it| !(self.has_configuration_aged(cx) && self.has_failed(it, cx))),
        }
    }

    /// Begins to give up the backstops that have failed. This cannot wait for the last configuration to be committed, since that may
    /// wait for them. It changes no quorum.
    pub(super) fn relieve_backstops(&mut self, cx: &Context) {
        let current = cx.log.configuration();
        if !self.has_opened(cx) || self.next_configuration.is_some() || self.transfer.is_some() {
            return;
        }
        self.posts.retain(current.keeper_set());
        for keeper in current.keepers_with(Duty::Backstop).iter() {
            if self.posts[keeper].is_known_to_have_failed() {
                self.posts[keeper].standing = Standing::Level;
            }
        }
        // Commits wait for one that is on its way to being a backstop too, so its failure counts the same.
        let is_news = |keeper| !self.posts[keeper].is_known_to_have_failed() && self.has_failed(keeper, cx);
        let failed = current.keepers_on_duty().filter(is_news);
        if failed.is_empty() || !self.can_commit(cx) {
            return;
        }
        failed.iter().for_each(|keeper| self.posts[keeper].fail(Standing::Failed, cx));
        let duty = |info: &KeeperInfo| {
            (if failed.contains(info.member()) { Duty::Changing } else { info.duty }, info.directory)
        };
        self.next_configuration =
            Some(current.with_duties(duty)).filter(|next| next != &**current).map(Into::into);
    }

    /// Whether the next configuration may be what lets a full backlog be committed, or stand in the way of that one.
    pub(super) fn may_be_relieving_backstops(&self, cx: &Context) -> bool {
        self.next_configuration.is_some() && !self.awaited_backstops(cx).is_empty()
    }

    /// The next duties, if any change is due. The last configuration is committed.
    pub(super) fn next_duties(&self, cx: &Context) -> Option<Configuration> {
        let duty = |info: &KeeperInfo| {
            let (keeper, post) = (info.member(), self.posts[info.member()]);
            let is_ready = cx.version() >= Version::FOURTH
                && self.feed.usable(keeper, cx).is_some()
                && !self.has_failed(keeper, cx)
                && post.standing != Standing::Passed
                && post.lapse.is_none_or(|lapse| lapse.rests_until <= cx.now);
            let directory = self.feed.directory(keeper).filter(|_| cx.version() >= Version::FIFTH);
            match info.duty {
                Duty::None | Duty::Lapsed if is_ready => (Duty::Changing, directory),
                // Its duty began at version 4.
                _ if is_ready && info.directory.is_none() && directory.is_some() => {
                    (Duty::Changing, directory)
                }
                Duty::Lapsed if self.is_discharged(keeper, cx) => (Duty::None, None),
                Duty::Changing if self.has_configuration_aged(cx) && is_ready => {
                    (Duty::Backstop, info.directory)
                }
                Duty::Changing if self.has_configuration_aged(cx) => (Duty::Lapsed, None),
                unchanged => (unchanged, info.directory),
            }
        };
        let current = cx.log.configuration();
        let is_due = current.keepers().iter().any(|info| duty(info) != (info.duty, info.directory));
        is_due.then(|| current.with_duties(duty))
    }

    fn has_failed(&self, keeper: Member, cx: &Context) -> bool {
        let is_silent = self.feed.silent_since(keeper, cx).is_some_and(|at| at + cx.patience() / 2 <= cx.now);
        is_silent
            || self.posts[keeper].is_slow(cx)
            || self.feed.is_on_another_directory(keeper, cx)
            || self.feed.is_unfit(keeper, cx)
            || self.is_discharged(keeper, cx)
    }

    /// Whether nobody expects `keeper` to be a backstop any more.
    fn is_discharged(&self, keeper: Member, cx: &Context) -> bool {
        !cx.rules.uses_keepers() || self.feed.answers(keeper, cx) && !self.feed.is_power_safe(keeper)
    }
}
