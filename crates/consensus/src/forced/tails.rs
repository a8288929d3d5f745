//! What the keepers have lately told a node that they hold. `caulk recover` hears of it from the voters, who will fetch it.

use crate::answer::Answer;
use crate::context::Context;
use crate::keeping::Tail;
use crate::message::Request;
use crate::{Member, PerMember, Time};

/// In election timeouts. A plan that counted on a keeper that has gone could not be carried out.
const BELIEVED_FOR: u32 = 3;

/// Each keeper's last answer to a survey of this era, and when it came.
#[derive(Default)]
pub struct Tails(PerMember<Option<(Tail, Time)>>);

impl Tails {
    /// For a halted node, which makes no survey of its own.
    pub fn ask(cx: &mut Context) {
        let survey = Request::Survey { recovery: Default::default(), loss: None };
        cx.log.configuration().keeper_set().iter().for_each(|keeper| cx.request(keeper, survey.clone()));
    }

    pub fn note(&mut self, keeper: Member, tail: &Tail, cx: &Context) {
        self.0.retain(cx.book.members());
        self.0[keeper] = Some((tail.clone(), cx.now));
    }

    /// This node's `answer`, as if it held and remembered what the keepers do.
    pub fn add_to(&self, mut answer: Answer, cx: &Context) -> Answer {
        let fresh = self.0.values().flatten().filter(|(_, at)| cx.now < *at + cx.patience() * BELIEVED_FOR);
        for (tail, _) in fresh {
            let untrimmed = tail.entries.ranges().iter().filter(|range| range.last.end > answer.trim.end);
            untrimmed.for_each(|&range| answer.unchained.insert(range));
            answer.configurations.merge(&tail.configurations);
            if cx.hard.admits(tail.end) {
                answer.remembered = answer.remembered.max(tail.end.term_index());
            }
        }
        answer
    }
}
