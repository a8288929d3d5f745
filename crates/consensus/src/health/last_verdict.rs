//! While a survey waits, the same answers come again and again. R5's table is pure, so it need weigh them only once.

use super::absent::{Ruling, rule};
use super::answers::{Answers, all};
use super::survey::Asker;
use crate::Config;

/// One verdict, and all that it was drawn from. A node's `Config` never changes.
#[derive(Default)]
pub struct LastVerdict(Option<(Asker, Answers, Ruling)>);

impl LastVerdict {
    /// [`rule`]. Unless the round `is_settled`, more answers may be about to come.
    pub fn rule(&mut self, config: &Config, asker: Asker, answers: &Answers, is_settled: bool) -> Ruling {
        match &self.0 {
            Some((by, of, ruling)) if (*by, of) == (asker, answers) => ruling.clone(),
            // A round's first answers are quickly weighed, and must not displace the whole set that is about to come again.
            Some((_, of, _)) if !is_settled && all(answers).count() < all(of).count() => {
                rule(config, asker, answers)
            }
            _ => {
                let ruling = rule(config, asker, answers);
                self.0 = Some((asker, answers.clone(), ruling.clone()));
                ruling
            }
        }
    }
}
