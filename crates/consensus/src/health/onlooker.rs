//! R15: a voter that has no survey of its own to make still holds older programs back. See [`super::older`].
//!
//! Whenever one of them surveys it, it asks everyone too, and reads its own table. That changes nothing on this node, which stays a
//! witness if it is one. It needs no timer, since the older member goes on asking for as long as it waits.

use super::Condition;
use super::answers::{self, Answers};
use super::older::OlderMembers;
use super::survey::{self, Verdict};
use crate::answer::Answer;
use crate::context::Context;
use crate::message::Request;
use crate::{Event, Member, PerMember, Time};

/// In election timeouts: for how long an answer counts, and an obstacle stands that nothing confirms.
const BELIEVED_FOR: u32 = 3;

#[derive(Default)]
pub struct Onlooker {
    /// The answers of the current round (R4), and until when each counts.
    heard: PerMember<Option<(Answer, Time)>>,
    ask_at: Time,
    /// Until then an older member may be waiting.
    wanted_until: Time,
    older: OlderMembers,
    obstacle: Option<Obstacle>,
}

/// Why the older members are held back. They cannot tell, so this node must.
#[derive(Clone, Copy)]
struct Obstacle {
    condition: Condition,
    since: Time,
    until: Time,
    /// Answers are given at different moments, so it must have lasted for a while.
    is_reported: bool,
}

impl Onlooker {
    /// An older member surveys this node, whose answer is `own`. Returns whether it must not yet end a survey of everyone.
    pub fn holds_back(&mut self, own: Answer, cx: &mut Context) -> bool {
        if self.wanted_until <= cx.now {
            *self = Onlooker::default();
        }
        self.wanted_until = cx.now + cx.patience() * BELIEVED_FOR;
        let (known, mut answers) = (cx.book.members().with(cx.config.me), Answers::default());
        self.heard.retain(known);
        for peer in cx.book.members().iter() {
            let fresh = self.heard[peer].as_ref().filter(|(_, until)| cx.now < *until);
            answers[peer] = fresh.map(|(answer, _)| answer.clone());
        }
        answers[cx.config.me] = Some(own);
        answers::distrust_images(&mut answers);
        let verdict = survey::decide(&cx.config, cx.recovery_rules(), known, &answers);
        match self.older.review(verdict, known, &answers, cx) {
            _ if self.older.may_go_on => self.obstacle = None,
            Verdict::Lost(loss) => self.meet(Condition::Lost(loss), Event::Lost(loss), cx),
            Verdict::Unmounted(members) => {
                self.meet(Condition::Unmounted(members), Event::Unmounted(members), cx)
            }
            Verdict::Waiting(members) if !known.contains_all(members) => {
                cx.keep_for_survey(answers::configurations(&answers))
            }
            // The older members name a silent voter themselves.
            Verdict::Waiting(members) if cx.log.configuration().keeper_set().contains_all(members) => {
                self.meet(Condition::Waiting(members), Event::Waiting(members), cx)
            }
            _ => {}
        }
        !self.older.may_go_on
    }

    /// For a node that makes no survey of its own. It has forgotten nothing, so it names no recovery.
    pub fn ask(&mut self, cx: &mut Context) {
        if self.ask_at <= cx.now {
            self.ask_at = cx.now + cx.retry_interval() / 2;
            let loss =
                if let Some(Condition::Lost(loss)) = self.obstacle(cx.now) { Some(loss) } else { None };
            let survey = Request::Survey { recovery: Default::default(), loss };
            cx.book.members().iter().for_each(|peer| cx.request(peer, survey.clone()));
        }
    }

    /// Takes an answer of the current round.
    pub fn on_answer(&mut self, from: Member, answer: &Answer, cx: &Context) {
        if cx.now < self.wanted_until {
            self.heard[from] = Some((answer.clone(), cx.now + cx.patience() * BELIEVED_FOR));
        }
    }

    /// R4: a new round has begun.
    pub fn forget_answers(&mut self) {
        self.heard = PerMember::default();
    }

    pub fn obstacle(&self, now: Time) -> Option<Condition> {
        self.obstacle.filter(|it| it.is_reported && now < it.until).map(|it| it.condition)
    }

    fn meet(&mut self, condition: Condition, event: Event, cx: &mut Context) {
        let before = self.obstacle.filter(|it| it.condition == condition && cx.now < it.until);
        let since = before.map_or(cx.now, |it| it.since);
        let was_reported = before.is_some_and(|it| it.is_reported);
        let is_reported = was_reported || since + cx.patience() * BELIEVED_FOR <= cx.now;
        if is_reported && !was_reported {
            cx.out.tell(event);
        }
        self.obstacle = Some(Obstacle { condition, since, until: self.wanted_until, is_reported });
    }
}
