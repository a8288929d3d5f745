//! R15: a member with an older program waits for less after a blackout, and a majority of those could go on by themselves.
//!
//! But every release waits for a voter that has yet to search its disk. So that is what an unproven node tells them, until its own table
//! would go on too. A target from witnesses needs no search, and is not held up.

use super::answers::Answers;
use super::survey::{self, Verdict};
use crate::context::Context;
use crate::{Members, Time};

/// How long a report waits for their second look. They take none if their own rules show no loss.
const PATIENCE: Time = Time::from_secs(10);

/// What one recovery does about such members.
#[derive(Default)]
pub struct OlderMembers {
    pub may_go_on: bool,
    delay_a_report_since: Option<Time>,
}

impl OlderMembers {
    /// The table has drawn this `verdict` from `answers`. Returns the one to act on.
    pub fn review(&mut self, verdict: Verdict, known: Members, answers: &Answers, cx: &Context) -> Verdict {
        let outlook = match verdict {
            Verdict::Doubtful(members) if members.iter().all(|it| cx.runs_an_older_program(it)) => {
                let mut answers = answers.clone();
                members
                    .iter()
                    .for_each(|member| answers[member].iter_mut().for_each(|it| it.is_repairing = false));
                Some(survey::decide(&cx.config, cx.recovery_rules(), known, &answers))
            }
            _ => None,
        };
        self.may_go_on =
            matches!(outlook.as_ref().unwrap_or(&verdict), Verdict::Target { .. } | Verdict::NotAdmitted);
        match outlook {
            Some(lost @ Verdict::Lost(_))
                if *self.delay_a_report_since.get_or_insert(cx.now) + PATIENCE <= cx.now =>
            {
                lost
            }
            _ => verdict,
        }
    }
}
