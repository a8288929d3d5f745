//! Looks at every node's `/status` all the time, prints each change, and checks promise 4.

use crate::cluster::status_at;
use caulk_node::{Role, State, Status};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

pub struct Lookout {
    leaving: Arc<AtomicBool>,
    /// One for each node, so that a silent node hides nothing of the others.
    watches: Vec<JoinHandle<(Vec<Spell>, Option<String>)>>,
}

/// A time throughout which a node showed one state: from the first such answer to the last such question.
pub struct Spell {
    pub endpoint: String,
    /// `None` if it did not answer.
    pub state: Option<State>,
    pub span: Range<Instant>,
}

impl Lookout {
    pub fn post(endpoints: &[String]) -> Lookout {
        let leaving = Arc::new(AtomicBool::new(false));
        let post = |endpoint: &String| {
            let (endpoint, leaving) = (endpoint.clone(), leaving.clone());
            std::thread::spawn(move || watch(&endpoint, &leaving))
        };
        Lookout { watches: endpoints.iter().map(post).collect(), leaving }
    }

    /// What was seen, and each node's first breach of promise 4.
    pub fn leave(self) -> (Vec<Spell>, Vec<String>) {
        self.leaving.store(true, Ordering::Relaxed);
        let (mut spells, mut violations) = (Vec::new(), Vec::new());
        for watch in self.watches {
            let (seen, violation) = watch.join().expect("a look does not panic");
            spells.extend(seen);
            violations.extend(violation);
        }
        (spells, violations)
    }
}

fn watch(endpoint: &str, leaving: &AtomicBool) -> (Vec<Spell>, Option<String>) {
    let (mut spells, mut violation, mut before) = (Vec::<Spell>::new(), None, None);
    while !leaving.load(Ordering::Relaxed) {
        let (asked, status) = (Instant::now(), status_at(endpoint).ok());
        let state = status.as_ref().map(|status| status.state);
        match spells.last_mut().filter(|spell| spell.state == state) {
            Some(spell) => spell.span.end = asked,
            None => spells.push(Spell { endpoint: endpoint.to_owned(), state, span: Instant::now()..asked }),
        }
        if describe(status.as_ref()) != describe(before.as_ref()) {
            let now = humantime::format_rfc3339_millis(SystemTime::now());
            eprintln!("{now} {endpoint} {}", describe(status.as_ref()));
        }
        if let Some(status) =
            status.as_ref().filter(|status| takes_part_though_damaged(before.as_ref(), status))
        {
            violation
                .get_or_insert_with(|| format!("a node with known damage led, stood or voted: {status:?}"));
        }
        before = status;
        std::thread::sleep(BETWEEN_LOOKS);
    }
    (spells, violation)
}

fn takes_part_though_damaged(before: Option<&Status>, now: &Status) -> bool {
    let voted_meanwhile = |before: &Status| {
        now.counters.votes_cast > before.counters.votes_cast
            && now.damage.iter().any(|damage| before.damage.contains(damage))
    };
    !now.damage.is_empty() && (now.role != Role::Follower || before.is_some_and(voted_meanwhile))
}

fn describe(status: Option<&Status>) -> String {
    let Some(Status { state, role, damage, waiting_for, .. }) = status else { return "silent".to_owned() };
    let damaged = if damage.is_empty() { "" } else { ", damaged" };
    let awaited =
        if waiting_for.is_empty() { String::new() } else { format!(", needs {}", waiting_for.join(" ")) };
    format!("{state:?} {role:?}{damaged}{awaited}").to_lowercase()
}
