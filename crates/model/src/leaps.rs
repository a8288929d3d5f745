//! R16: whether a leader can tell that a keeper's commit was lost, once the log is trimmed past it (L1612).
//!
//! This search is exhaustive, over short histories of writes, elections, blackouts and trims. A blackout may drop any end of the log
//! that is not trimmed, and so also the record of an earlier blackout.

const STEPS: u32 = 7;
const LEAP: u32 = 100;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// L1612: all that lies before the trim point is believed.
    NoRecord,
    /// Without a record, the terms show only that there has been a blackout since.
    AnyLeapIsALoss,
    /// A record replaces the one before it.
    OnlyTheLastLeap,
    /// A record names only the index at which the log ended.
    OnlyTheIndex,
}

/// A term and an index.
type Entry = (u32, usize);

#[derive(Clone, Default)]
struct State {
    /// The term of each entry, and the leaps that are on record with it: the entry before each, and the term after it.
    log: Vec<(u32, Vec<(Entry, u32)>)>,
    term: u32,
    trim: usize,
    /// The commit that the keeper had when it went down.
    kept: Option<Entry>,
}

impl State {
    fn end(&self) -> (Entry, Vec<(Entry, u32)>) {
        let (term, leaps) = self.log.last().cloned().unwrap_or_default();
        ((term, self.log.len()), leaps)
    }

    /// A leader of this term appends an entry.
    fn append(mut self, term: u32, rule: Rule) -> State {
        let (end, mut leaps) = self.end();
        if term >= end.0 + LEAP {
            leaps.retain(|_| rule != Rule::OnlyTheLastLeap);
            leaps.push((end, term));
        }
        self.log.push((term, leaps));
        State { term, ..self }
    }

    fn has(&self, (term, index): Entry) -> bool {
        self.log.get(index - 1).is_some_and(|entry| entry.0 == term)
    }

    fn reports(&self, commit: Entry, rule: Rule) -> bool {
        let (_, leaps) = self.end();
        match rule {
            _ if commit.1 >= self.trim => !self.has(commit),
            Rule::NoRecord => false,
            Rule::AnyLeapIsALoss => self.log[self.trim - 1].0 >= commit.0 + LEAP,
            Rule::OnlyTheIndex => leaps.iter().any(|&(end, _)| end.1 < commit.1),
            _ => leaps.iter().any(|&(end, term)| end < commit && commit.0 < term),
        }
    }

    fn successors(&self, rule: Rule) -> Vec<State> {
        let mut next = Vec::from([0, 1].map(|rise| self.clone().append(self.term + rise, rule)));
        next.push(State { trim: self.log.len(), ..self.clone() });
        next.extend(self.kept.is_none().then(|| State { kept: Some(self.end().0), ..self.clone() }));
        for left in self.trim..=self.log.len() {
            let dropped = State { log: self.log[..left].to_vec(), ..self.clone() };
            next.push(dropped.append(self.term + LEAP, rule));
        }
        next
    }

    fn search(&self, steps: u32, rule: Rule) -> Result<(), &'static str> {
        match self.kept.map(|commit| (self.has(commit), self.reports(commit, rule))) {
            Some((false, false)) => Err("a silent loss"),
            Some((true, true)) => Err("a needless report"),
            _ if steps == 0 => Ok(()),
            _ => self.successors(rule).iter().try_for_each(|next| next.search(steps - 1, rule)),
        }
    }
}

#[test]
fn a_trimmed_commit_is_reported_exactly_if_it_was_lost() {
    let search = |rule| State::default().append(1, rule).search(STEPS, rule);
    assert_eq!(search(Rule::Whole), Ok(()));
    assert_eq!(search(Rule::NoRecord), Err("a silent loss"));
    assert_eq!(search(Rule::OnlyTheLastLeap), Err("a silent loss"));
    assert_eq!(search(Rule::AnyLeapIsALoss), Err("a needless report"));
    assert_eq!(search(Rule::OnlyTheIndex), Err("a needless report"));
}
