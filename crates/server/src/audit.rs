//! A line of the log for each administrative call and range deletion: who asked for what, and how it ended.
//!
//! Anybody can make such calls, if only to be refused. So lines are rationed, first by source, call and ending, so that a flood
//! hides only its own kind, and then by ending alone, which bounds the log. What is left out is counted, and reported.
//!
//! A range deletion that has deleted keys is never left out. Only a caller who may write can make those, and no faster than that.

use crate::admission::Source;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::fmt::{self, Write};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

const OF_A_SOURCE: Ration = Ration { at_once: 100, then_one_in: Duration::from_secs(10) };
const OF_ALL: Ration = Ration { at_once: 2000, then_one_in: Duration::from_secs(1) };
/// Of rations that are not full. Further sources are bound only by [`OF_ALL`].
const MOST_REMEMBERED: usize = 4096;
const REPORT_AFTER: Duration = Duration::from_secs(10);
/// Of each part of a line that a client can choose.
const MOST_BYTES: usize = 300;

static LEDGER: LazyLock<Mutex<Ledger>> = LazyLock::new(Mutex::default);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Ending {
    Done,
    /// The same, and it has deleted keys of a range.
    Deleted,
    Failed,
    /// The caller left, or its deadline passed.
    Unknown,
}

/// A call that is under way. It is logged when this is dropped.
pub(crate) struct Entry {
    call: &'static str,
    source: Source,
    caller: String,
    request: String,
    ending: (Ending, String),
}

impl Entry {
    pub fn begin(call: &'static str, source: Source, caller: String, request: String) -> Box<Entry> {
        Box::new(Entry {
            call,
            source,
            caller,
            request,
            ending: (Ending::Unknown, "it may have taken effect".into()),
        })
    }

    pub fn end(&mut self, ending: Ending, detail: String) {
        self.ending = (ending, detail);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let Entry { call, source, caller, request, ending: (ending, detail) } = self;
        let mut ledger = LEDGER.lock();
        if ledger.admit(*source, call, *ending, Instant::now()) {
            drop(ledger);
            let ending = match ending {
                Ending::Done | Ending::Deleted => "done",
                Ending::Failed => "failed",
                Ending::Unknown => "abandoned",
            };
            let [request, detail] =
                [request, detail].map(|it| if it.is_empty() { String::new() } else { format!(" ({it})") });
            return tracing::info!("audit: {call}{request} by {caller}: {ending}{detail}");
        }
        if let (true, Ok(runtime)) = (ledger.left_out.is_empty(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(report_later());
        }
        let (count, last) = ledger.left_out.entry(call).or_default();
        (*count, *last) = (*count + 1, std::mem::take(caller));
    }
}

async fn report_later() {
    tokio::time::sleep(REPORT_AFTER).await;
    let left_out = std::mem::take(&mut LEDGER.lock().left_out);
    let Some((call, (count, caller))) = left_out.iter().max_by_key(|(_, (count, _))| count) else { return };
    let all: u64 = left_out.values().map(|(count, _)| count).sum();
    tracing::warn!(
        "audit: {all} calls came too fast to be logged. {count} were {call}, the last of them by {caller}"
    );
}

/// It stops formatting once it has enough, so a large request costs no more than a small one.
pub(crate) fn brief(words: fmt::Arguments) -> String {
    struct Bounded(String);
    impl Write for Bounded {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            let fitting = &text[..text.floor_char_boundary(MOST_BYTES - self.0.len())];
            self.0.push_str(fitting);
            if fitting.len() == text.len() { Ok(()) } else { Err(fmt::Error) }
        }
    }
    let mut text = Bounded(String::new());
    if text.write_fmt(words).is_ok() { text.0 } else { text.0 + "..." }
}

struct Ration {
    at_once: u32,
    then_one_in: Duration,
}

impl Ration {
    /// When it will be full again if one more is taken, unless it is empty.
    fn take(&self, full_at: Option<&Instant>, now: Instant) -> Option<Instant> {
        let later = full_at.map_or(now, |&at| at.max(now)) + self.then_one_in;
        (later <= now + self.then_one_in * self.at_once).then_some(later)
    }
}

/// When each ration will be full again.
#[derive(Default)]
struct Ledger {
    of_sources: HashMap<(Source, &'static str, Ending), Instant>,
    of_all: HashMap<Ending, Instant>,
    /// By call: how many, and the last caller.
    left_out: BTreeMap<&'static str, (u64, String)>,
}

impl Ledger {
    fn admit(&mut self, source: Source, call: &'static str, ending: Ending, now: Instant) -> bool {
        if ending == Ending::Deleted {
            return true;
        }
        let kind = (source, call, ending);
        let rations =
            (OF_A_SOURCE.take(self.of_sources.get(&kind), now), OF_ALL.take(self.of_all.get(&ending), now));
        let (Some(own), Some(all)) = rations else { return false };
        if self.of_sources.len() >= MOST_REMEMBERED {
            self.of_sources.retain(|_, full_at| *full_at > now);
        }
        if self.of_sources.len() < MOST_REMEMBERED || self.of_sources.contains_key(&kind) {
            self.of_sources.insert(kind, own);
        }
        self.of_all.insert(ending, all);
        true
    }
}

#[test]
fn a_flood_hides_only_its_own_kind_and_all_floods_together_are_bounded() {
    let (mut ledger, now) = (Ledger::default(), Instant::now());
    let from = |host: u64| Source::from(std::net::SocketAddr::from(((host as u32).to_be_bytes(), 1)));
    assert_eq!((0..10_000).filter(|_| ledger.admit(from(1), "a", Ending::Done, now)).count(), 100);
    assert!(ledger.admit(from(2), "a", Ending::Done, now) && ledger.admit(from(1), "b", Ending::Done, now));
    assert!(ledger.admit(from(1), "a", Ending::Done, now + OF_A_SOURCE.then_one_in));

    let at = |call: u64| now + Duration::from_millis(10 * call);
    let in_an_hour =
        (0..360_000).filter(|&call| ledger.admit(from(call), "a", Ending::Failed, at(call))).count();
    assert_eq!(in_an_hour, 2000 + 3599);
    assert!(
        ledger.of_sources.len() <= MOST_REMEMBERED && ledger.admit(from(3), "a", Ending::Done, at(360_000))
    );
}

#[test]
fn a_long_request_is_cut_between_two_characters() {
    assert_eq!(brief(format_args!("a{}", "é".repeat(1000))), format!("a{}...", "é".repeat(149)));
}
