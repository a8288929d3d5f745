//! R16: while a power-safe keeper is a *backstop*, no write that anybody has seen is lost in silence.
//!
//! This search is exhaustive. The leader appends writes and changes of the keepers' duties, and may be replaced by one with a shorter log.
//! After each step every voter may lose power and drop all that has not aged, and any keeper may stay away from the survey.
//! If the survey takes the keepers' word for proof that nothing is missing, no write at all may be lost.

use std::collections::BTreeSet;

const MOST_ENTRIES: usize = 3;
const KEEPERS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// A commit waits until a backstop has synced the entry.
    Fed,
    /// The other candidate: the voters commit, a backstop then syncs that commit, and only then does any node reveal it.
    Told,
    /// The same, but only the leader's replies wait. A follower's watch or read does not.
    OnlyRepliesWait,
    /// Writes go on as soon as the leader has given its backstop up.
    NoAgeing,
    /// A new leader takes a decision in its log to have aged.
    NewLeadersDoNotWait,
    /// A keeper's word counts before every survey would wait for it.
    CountsAtOnce,
    /// While no duty is settled, any one keeper will do.
    AnyChangingKeeper,
    /// A survey does not wait for a keeper whose duty is changing.
    WaitsOnlyForSettled,
    /// It waits for none.
    WaitsForNone,
    /// One backstop's disk is proof, though the other keeper is on duty too.
    OneOfTwoIsProof,
    /// So is that of a keeper whose duty is changing.
    ChangingIsProof,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    #[default]
    None,
    Changing,
    Backstop,
}

type Duties = [Duty; 2];

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// The duties that are in force at each entry. The first has aged, and is committed.
    log: Vec<Duties>,
    aged: usize,
    commit: usize,
    revealed: usize,
    /// The newest entry that was revealed under the promise.
    promised: usize,
    /// How far each keeper's disk shows the log.
    shown: [usize; 2],
    /// The leader's last change of duties, or else its first entry.
    configured_at: usize,
    /// The first entry of the second leader, and what the first had appended in its place.
    fork: Option<(usize, Option<Duties>)>,
}

impl State {
    fn end(&self) -> usize {
        self.log.len() - 1
    }

    fn has_aged(&self, rule: Rule) -> bool {
        let is_inherited = self.fork.is_some_and(|(first, _)| first == self.configured_at);
        self.aged >= self.configured_at || is_inherited && rule == Rule::NewLeadersDoNotWait
    }

    fn is_backed(&self, entry: usize, rule: Rule) -> bool {
        let with = |duty| KEEPERS.into_iter().filter(move |&keeper| self.log[self.end()][keeper] == duty);
        let shows = |keeper: usize| self.shown[keeper] >= entry;
        if with(Duty::Backstop).count() > 0 {
            return with(Duty::Backstop).any(shows);
        }
        with(Duty::Changing).all(shows)
            || rule == Rule::AnyChangingKeeper && with(Duty::Changing).any(shows)
            || rule == Rule::NoAgeing
            || self.has_aged(rule)
    }

    fn reveal(&mut self, entry: usize) {
        self.revealed = self.revealed.max(entry);
        if [self.aged, self.commit].iter().any(|&at| self.log[at].contains(&Duty::Backstop)) {
            self.promised = self.revealed;
        }
    }

    fn changes(&self, rule: Rule) -> Vec<Duties> {
        let is_settled = self.has_aged(rule) && self.commit >= self.configured_at;
        let now = self.log[self.end()];
        let next = |keeper: usize| match now[keeper] {
            Duty::Backstop => vec![Duty::Changing],
            Duty::None if rule == Rule::CountsAtOnce => vec![Duty::Backstop],
            Duty::None if self.commit >= self.configured_at => vec![Duty::Changing],
            Duty::Changing if is_settled => vec![Duty::None, Duty::Backstop],
            _ => Vec::new(),
        };
        let seconds = [vec![now[1]], next(1)].concat();
        let firsts = [vec![now[0]], next(0)].concat();
        firsts.iter().flat_map(|&first| seconds.iter().map(move |&second| [first, second])).collect()
    }

    fn successors(&self, rule: Rule) -> Vec<State> {
        let is_told = matches!(rule, Rule::Told | Rule::OnlyRepliesWait);
        let mut next = Vec::new();
        let mut step = |change: &dyn Fn(&mut State)| {
            let mut state = self.clone();
            change(&mut state);
            next.push(state);
        };
        step(&|it| it.aged = it.end().min(it.aged + 1));
        for keeper in KEEPERS {
            let sent = if is_told { self.commit } else { self.end() };
            step(&|it| it.shown[keeper] = sent.min(it.shown[keeper] + 1));
        }
        let own = self.fork.map_or(0, |(first, _)| first).max(self.commit + 1)..=self.end();
        for entry in own.filter(|&entry| is_told || self.is_backed(entry, rule)) {
            step(&|it| {
                it.commit = entry;
                if rule != Rule::Told {
                    it.reveal(entry);
                }
            });
        }
        if self.is_backed(self.commit, rule) {
            step(&|it| it.reveal(it.commit));
        }
        for duties in self.changes(rule).into_iter().filter(|_| self.end() < MOST_ENTRIES) {
            step(&|it| {
                if duties != it.log[it.end()] {
                    it.configured_at = it.log.len();
                }
                it.log.push(duties);
            });
        }
        let kept = self.commit.max(self.aged)..=self.end().min(MOST_ENTRIES - 1);
        for last in kept.filter(|_| self.fork.is_none()) {
            step(&|it| {
                (it.fork, it.configured_at) = (Some((last + 1, it.log.get(last + 1).copied())), last + 1);
                it.log.truncate(last + 1);
                it.log.push(it.log[last]);
                it.shown = it.shown.map(|shown| shown.min(last));
            });
        }
        next
    }

    /// Whether the voters can go back to `best` and go on. The old leader's disk may continue that with a `stray` entry.
    fn may_lose_in_silence(&self, best: usize, stray: Option<Duties>, rule: Rule) -> bool {
        let at_end = stray.unwrap_or(self.log[best]);
        let is_awaited = |keeper: usize| match rule {
            Rule::WaitsForNone => false,
            Rule::WaitsOnlyForSettled => at_end[keeper] == Duty::Backstop,
            _ => at_end[keeper] != Duty::None,
        };
        KEEPERS.into_iter().all(|keeper| !is_awaited(keeper) || self.shown[keeper] <= best)
    }

    /// Whether the keepers would pass for proof that nothing beyond `best` was committed.
    fn is_proof(&self, best: usize, stray: Option<Duties>, rule: Rule) -> bool {
        let at_end = stray.unwrap_or(self.log[best]);
        let denies = |keeper: usize| at_end[keeper] == Duty::Backstop && self.shown[keeper] <= best;
        let has_one = at_end.contains(&Duty::Backstop)
            || rule == Rule::ChangingIsProof && at_end.contains(&Duty::Changing);
        has_one && self.may_lose_in_silence(best, stray, rule)
            || rule == Rule::OneOfTwoIsProof && KEEPERS.into_iter().any(denies)
    }

    fn is_safe(&self, rule: Rule) -> bool {
        (self.aged..self.revealed).all(|best| {
            let stray = self.fork.filter(|&(first, _)| first == best + 1).and_then(|(_, stray)| stray);
            let breaks_the_promise =
                |stray| best < self.promised && self.may_lose_in_silence(best, stray, rule);
            ![None, stray].into_iter().any(|it| breaks_the_promise(it) || self.is_proof(best, it, rule))
        })
    }
}

fn is_safe(rule: Rule) -> bool {
    let duties = [Duty::None, Duty::Changing, Duty::Backstop];
    let starts = duties.into_iter().flat_map(|first| duties.map(|second| vec![[first, second]]));
    let (mut seen, mut open) =
        (BTreeSet::new(), Vec::from_iter(starts.map(|log| State { log, ..State::default() })));
    while let Some(state) = open.pop() {
        if !state.is_safe(rule) {
            return false;
        }
        open.extend(state.successors(rule).into_iter().filter(|it| seen.insert(it.clone())));
    }
    true
}

#[test]
fn a_backstop_that_is_fed_shows_every_loss() {
    assert!(is_safe(Rule::Fed));
}

#[test]
fn one_that_is_told_does_so_only_if_every_node_holds_its_answers_back() {
    assert!(is_safe(Rule::Told));
    assert!(!is_safe(Rule::OnlyRepliesWait));
}

#[test]
fn each_rule_for_changing_backstops_is_needed() {
    let weakened = [
        Rule::NoAgeing,
        Rule::NewLeadersDoNotWait,
        Rule::CountsAtOnce,
        Rule::AnyChangingKeeper,
        Rule::WaitsOnlyForSettled,
        Rule::WaitsForNone,
    ];
    assert_eq!(weakened.map(is_safe), [false; 6]);
}

#[test]
fn only_all_the_keepers_on_duty_are_proof_and_only_if_one_is_settled() {
    assert_eq!([Rule::OneOfTwoIsProof, Rule::ChangingIsProof].map(is_safe), [false; 2]);
}
