//! What the keepers have lately told a node that they hold. `caulk recover` hears of it from the voters, who will fetch it.

use crate::answer::Answer;
use crate::context::{Context, LONG_SILENCE};
use crate::keeping::Tail;
use crate::message::Request;
use crate::{EntryId, KeeperInfo, Member, Members, MovedKeepers, PerMember, Time};
use serde::{Deserialize, Serialize};

/// In election timeouts. A plan that counted on a keeper that has gone could not be carried out.
const BELIEVED_FOR: u32 = 3;
/// A survey waits ten seconds for a keeper that it can do without.
const FIRST_SURVEY: Time = Time::from_secs(15);

/// How much of a keeper's disk the voters have heard, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeeperHeard {
    /// It does not answer them.
    Silent,
    /// No leader has reached it on its present directory, or that is not the one on duty. Its own may only lack a mount.
    Blank,
    /// It has files that it cannot read.
    PartlyUnread,
    /// All of it.
    Whole,
}

impl KeeperHeard {
    /// See [`Tail::commit`].
    fn of(tail: &Tail, on_record: Option<&KeeperInfo>) -> KeeperHeard {
        let is_another =
            on_record.is_some_and(|it| it.expects_other_than(tail.directory.unwrap_or_default()));
        match (tail.commit, tail.end) {
            _ if is_another => KeeperHeard::Blank,
            (EntryId::GENESIS, EntryId::GENESIS) => KeeperHeard::Blank,
            (EntryId::GENESIS, _) => KeeperHeard::PartlyUnread,
            _ => KeeperHeard::Whole,
        }
    }
}

#[derive(Default)]
pub struct Tails {
    /// Each keeper's last answer to a survey of this era, and when it came.
    heard: PerMember<Option<(Tail, Time)>>,
    moved: MovedKeepers,
    first_asked_at: Option<Time>,
    ask_at: Time,
    /// Until then `caulk recover` may ask again.
    wanted_until: Time,
    /// Until then, the first survey of a new era may still be giving silent keepers their time.
    pub era_is_new_until: Time,
}

impl Tails {
    pub fn of_new_era(cx: &Context) -> Tails {
        Tails { era_is_new_until: cx.now + FIRST_SURVEY + cx.patience(), ..Tails::default() }
    }

    /// `caulk recover` has asked what this node holds.
    pub fn want(&mut self, cx: &Context) {
        if !on_record(cx).is_empty() {
            self.wanted_until = cx.now + cx.patience() * (LONG_SILENCE + BELIEVED_FOR);
        }
    }

    /// Talks to these keepers at their new addresses too, and no longer to any that it was told of before.
    pub fn meet(&mut self, moved: MovedKeepers, cx: &mut Context) {
        if moved != self.moved {
            (self.moved, self.first_asked_at) = (moved, None);
            cx.set_guests(self.guests(cx).cloned().collect());
            self.heard.retain(cx.book.members());
        }
    }

    pub fn moved(&self) -> &MovedKeepers {
        &self.moved
    }

    /// When to ask next on its behalf.
    pub fn wanted_at(&self, now: Time) -> Option<Time> {
        (now < self.wanted_until).then_some(self.ask_at)
    }

    /// For a node that makes no survey of its own.
    pub fn ask(&mut self, cx: &mut Context) {
        if self.ask_at <= cx.now {
            self.first_asked_at.get_or_insert(cx.now);
            self.ask_at = cx.now + cx.retry_interval();
            let survey = Request::Survey { recovery: Default::default(), loss: None };
            self.keepers(cx).iter().for_each(|keeper| cx.request(keeper, survey.clone()));
        }
    }

    /// Whether a halted node has yet to hear from a keeper that may well answer. It forgets them whenever it opens its disk afresh.
    pub fn are_awaited(&self, cx: &Context) -> bool {
        let is_early = self.first_asked_at.is_none_or(|at| cx.now < at + cx.patience());
        cx.is_halted() && is_early && self.keepers(cx).iter().any(|keeper| self.heard[keeper].is_none())
    }

    pub fn note(&mut self, keeper: Member, tail: &Tail, cx: &Context) {
        self.heard.retain(cx.book.members());
        self.heard[keeper] = Some((tail.clone(), cx.now));
    }

    /// The keepers that have lately answered.
    pub fn heard(&self, cx: &Context) -> Vec<(Member, KeeperHeard)> {
        let info = |keeper| on_record(cx).iter().find(|info| info.member() == keeper);
        self.fresh(cx).map(|(keeper, tail)| (keeper, KeeperHeard::of(tail, info(keeper)))).collect()
    }

    fn fresh(&self, cx: &Context) -> impl Iterator<Item = (Member, &Tail)> + Clone {
        let (now, span) = (cx.now, cx.patience() * BELIEVED_FOR);
        self.heard.iter().filter_map(move |(keeper, heard)| {
            heard.as_ref().filter(|(_, at)| now < *at + span).map(|(tail, _)| (keeper, tail))
        })
    }

    /// This node's `answer`, as if it held and remembered what the keepers do. Its rosters name only the runs that are still answered for.
    pub fn add_to(&self, mut answer: Answer, cx: &Context) -> Answer {
        let fresh = self.fresh(cx);
        answer.records.retain_runs(|run| {
            fresh.clone().any(|(_, tail)| tail.run == run.id || tail.past.stopped.contains(&run.id))
        });
        for (_, tail) in fresh {
            let untrimmed = tail.entries.ranges().iter().filter(|range| range.last.end > answer.trim.end);
            untrimmed.for_each(|&range| answer.unchained.insert(range));
            answer.configurations.merge(&tail.configurations);
            if cx.hard.admits(tail.end) {
                answer.remembered = answer.remembered.max(tail.end.term_index());
            }
        }
        answer
    }

    fn guests(&self, cx: &Context) -> impl Iterator<Item = &String> {
        on_record(cx).iter().filter_map(|info| self.moved.get(&info.name))
    }

    fn keepers(&self, cx: &Context) -> Members {
        let guests = self.guests(cx).map(|address| Member::at(address));
        on_record(cx).iter().map(KeeperInfo::member).chain(guests).collect()
    }
}

/// A node with no target has no configuration in force, so this goes by the newest.
fn on_record(cx: &Context) -> &[KeeperInfo] {
    cx.log.configurations().newest().map_or(&[], |logged| logged.configuration.keepers())
}
