//! Looks at every node's `/status` all the time, prints each change, and checks promise 4.

use crate::cluster::status_at;
use caulk_node::{Role, State, Status};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Monitor {
    stopping: Arc<AtomicBool>,
    /// One for each node, so that a silent node hides nothing of the others.
    watches: Vec<JoinHandle<(Vec<Period>, Option<String>)>>,
}

/// A time throughout which a node showed one state: from the first such answer to the last such question.
pub struct Period {
    pub endpoint: String,
    /// `None` if it did not answer.
    pub state: Option<State>,
    pub span: Range<Instant>,
}

impl Monitor {
    pub fn start(endpoints: &[String]) -> Monitor {
        let stopping = Arc::new(AtomicBool::new(false));
        let start = |endpoint: &String| {
            let (endpoint, stopping) = (endpoint.clone(), stopping.clone());
            std::thread::spawn(move || watch(&endpoint, &stopping))
        };
        Monitor { watches: endpoints.iter().map(start).collect(), stopping }
    }

    /// What was seen, and each node's first breach of promise 4.
    pub fn stop(self) -> (Vec<Period>, Vec<String>) {
        self.stopping.store(true, Ordering::Relaxed);
        let (mut periods, mut violations) = (Vec::new(), Vec::new());
        for watch in self.watches {
            let (seen, violation) = watch.join().expect("a look does not panic");
            periods.extend(seen);
            violations.extend(violation);
        }
        (periods, violations)
    }
}

fn watch(endpoint: &str, stopping: &AtomicBool) -> (Vec<Period>, Option<String>) {
    let (mut periods, mut violation, mut before) = (Vec::<Period>::new(), None, None);
    while !stopping.load(Ordering::Relaxed) {
        let (asked, status) = (Instant::now(), status_at(endpoint).ok());
        let state = status.as_ref().map(|status| status.state);
        match periods.last_mut().filter(|period| period.state == state) {
            Some(period) => period.span.end = asked,
            None => {
                periods.push(Period { endpoint: endpoint.to_owned(), state, span: Instant::now()..asked })
            }
        }
        if describe(status.as_ref()) != describe(before.as_ref()) {
            let now = humantime::format_rfc3339_millis(SystemTime::now());
            eprintln!("{now} {endpoint} {}", describe(status.as_ref()));
        }
        if let Some(status) =
            status.as_ref().filter(|status| takes_part_though_damaged(before.as_ref(), status))
        {
            violation.get_or_insert_with(|| {
                format!("a node with known damage led, campaigned or voted: {status:?}")
            });
        }
        before = status;
        std::thread::sleep(POLL_INTERVAL);
    }
    (periods, violation)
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
