//! A run, as one JSON object for a script. The runbook lists its keys.

use crate::log::escape;
use caulk_admin::recover::{Branch, Failure, GivenUp, News, Outcome, Proposal, name_of};
use serde_json::{Value, json};

pub struct Report {
    keys_shown: usize,
    silent: Vec<String>,
    /// The last that the run made.
    plan: Value,
}

impl Report {
    pub fn new(keys_shown: usize) -> Report {
        Report { keys_shown, silent: Vec::new(), plan: Value::Null }
    }

    pub fn note(&mut self, news: News) {
        match news {
            News::Silent(why) => self.silent.push(format!("{why:#}")),
            News::Foreseen(Proposal { summary, given_up, unconfirmed })
            | News::Revised(Proposal { summary, given_up, unconfirmed }) => {
                self.plan = json!(summary);
                self.plan["name"] = json!(summary.hash());
                self.plan["gives_up_writes"] = json!(summary.gives_up_writes());
                self.plan["may_give_up_writes"] = json!(summary.may_give_up_writes());
                self.plan["touches"] = self.touches(given_up);
                self.plan["unconfirmed"] = json!(unconfirmed.as_ref().map(|it| self.touches(it)));
            }
            News::Applying(_) | News::Lifted(_) => {}
        }
    }

    pub fn finish(self, result: &Result<Outcome, Failure>) -> Value {
        let mut report = match result {
            Ok(Outcome::Planned(_)) => json!({"outcome": "planned"}),
            Ok(Outcome::Undecided(branches)) => {
                json!({"outcome": "undecided", "branches": Vec::from_iter(branches.iter().map(|it| self.branch(it)))})
            }
            Ok(Outcome::Recovered { leader }) => json!({"outcome": "recovered", "leader": leader}),
            Err(Failure { reason, has_begun, error }) => json!({
                "outcome": if *has_begun { "unfinished" } else { "refused" },
                "reason": reason,
                "error": format!("{error:#}"),
            }),
        };
        (report["silent"], report["plan"]) = (json!(self.silent), self.plan);
        report
    }

    fn branch(&self, Branch { end, own }: &Branch) -> Value {
        json!({"name": name_of(*end), "last": end.index.0, "term": end.leader_id.term.0, "touches": self.touches(own)})
    }

    fn touches(&self, read: &anyhow::Result<GivenUp>) -> Value {
        match read {
            Ok(it) => json!({
                "keys": Vec::from_iter(it.keys.iter().take(self.keys_shown).map(|key| escape(key))),
                "has_more_keys": it.has_more_keys || it.keys.len() > self.keys_shown,
                "access": it.access,
                "no_room_on": Vec::from_iter(it.short_of_room().map(|(name, ..)| name)),
            }),
            Err(error) => json!({"error": format!("{error:#}")}),
        }
    }
}
