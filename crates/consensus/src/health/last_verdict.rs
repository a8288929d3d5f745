//! While a survey waits, the same answers come again and again. R5's table is pure, so it need weigh them only once.

use super::answers::{Answers, all};
use super::survey::{self, Asker, Verdict};
use crate::Config;

/// One verdict, and all that it was drawn from. A node's `Config` never changes.
#[derive(Default)]
pub struct LastVerdict(Option<(Asker, Answers, Verdict)>);

impl LastVerdict {
    /// [`survey::decide`]. Unless the round `is_settled`, more answers may be about to come.
    pub fn decide(&mut self, config: &Config, asker: Asker, answers: &Answers, is_settled: bool) -> Verdict {
        match &self.0 {
            Some((by, of, verdict)) if (*by, of) == (asker, answers) => verdict.clone(),
            // A round's first answers are quickly weighed, and must not displace the whole set that is about to come again.
            Some((_, of, _)) if !is_settled && all(answers).count() < all(of).count() => {
                survey::decide(config, asker, answers)
            }
            _ => {
                let verdict = survey::decide(config, asker, answers);
                self.0 = Some((asker, answers.clone(), verdict.clone()));
                verdict
            }
        }
    }
}
