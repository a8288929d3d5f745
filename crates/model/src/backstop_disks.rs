//! R16: a backstop is proof that a blackout took nothing only if it answers from the directory on record, and that is whole.
//!
//! This search is exhaustive. The keeper has two directories, and may start on either at any moment, as under a mount that is late. Damage
//! may take the end of one. After each step every voter may lose power and drop all that has not aged.

use std::collections::BTreeSet;

const MOST_ENTRIES: usize = 4;
/// One for each directory, and one more for when damage is found.
const IDS: u8 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// A survey takes any directory for the backstop's.
    AnyDirectoryIsHeard,
    /// It takes any that has all that the voters still know of.
    AnyRecentDirectoryIsHeard,
    /// A leader counts the word of any.
    AnyDirectoryCounts,
    /// It puts another on record in one step.
    RenamesAtOnce,
    /// A directory that has lost its end keeps its id.
    DamageKeepsTheId,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    #[default]
    None,
    Changing(u8),
    Backstop(u8),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Directory {
    id: u8,
    shown: usize,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// The duty that is in force at each entry. The first has aged, and is committed.
    log: Vec<Duty>,
    aged: usize,
    commit: usize,
    configured_at: usize,
    directories: [Directory; 2],
}

impl State {
    fn end(&self) -> usize {
        self.log.len() - 1
    }

    fn is_backed(&self, entry: usize, rule: Rule) -> bool {
        let counts = |it: &Directory, id| it.id == id || rule == Rule::AnyDirectoryCounts;
        let has_it = |id| self.directories.iter().any(|it| counts(it, id) && it.shown >= entry);
        match self.log[self.end()] {
            Duty::None => true,
            Duty::Changing(id) => has_it(id) || self.aged >= self.configured_at,
            Duty::Backstop(id) => has_it(id),
        }
    }

    fn next_duties(&self, rule: Rule) -> Vec<Duty> {
        let (now, ids) = (self.log[self.end()], self.directories.map(|it| it.id));
        let mut next = vec![now];
        match now {
            Duty::None => next.extend(ids.map(Duty::Changing)),
            Duty::Changing(id) if self.aged.min(self.commit) >= self.configured_at => {
                next.extend([Duty::None, Duty::Backstop(id)])
            }
            Duty::Changing(_) => {}
            Duty::Backstop(_) if rule == Rule::RenamesAtOnce => next.extend(ids.map(Duty::Backstop)),
            Duty::Backstop(id) => next.push(Duty::Changing(id)),
        }
        next
    }

    fn successors(&self, rule: Rule) -> Vec<State> {
        let mut next = Vec::new();
        let mut step = |change: &dyn Fn(&mut State)| {
            let mut state = self.clone();
            change(&mut state);
            next.push(state);
        };
        step(&|it| it.aged = it.end().min(it.aged + 1));
        for place in 0..2 {
            step(&|it| it.directories[place].shown = it.end());
            if self.directories.iter().all(|it| it.id != IDS - 1) {
                step(&|it| {
                    let Directory { id, shown } = it.directories[place];
                    let id = if rule == Rule::DamageKeepsTheId { id } else { IDS - 1 };
                    it.directories[place] = Directory { id, shown: shown.saturating_sub(1) };
                });
            }
        }
        for entry in (self.commit + 1..=self.end()).filter(|&entry| self.is_backed(entry, rule)) {
            step(&|it| it.commit = entry);
        }
        for duty in self.next_duties(rule).into_iter().filter(|_| self.end() < MOST_ENTRIES) {
            step(&|it| {
                if duty != it.log[it.end()] {
                    it.configured_at = it.log.len();
                }
                it.log.push(duty);
            });
        }
        next
    }

    /// Whether `directory` would pass for proof that nothing beyond `best` was committed.
    fn is_proof(&self, directory: Directory, best: usize, rule: Rule) -> bool {
        let Duty::Backstop(id) = self.log[best] else { return false };
        let is_heard = match rule {
            Rule::AnyDirectoryIsHeard => true,
            Rule::AnyRecentDirectoryIsHeard => directory.shown >= best,
            _ => directory.id == id,
        };
        is_heard && directory.shown <= best
    }
}

fn is_safe(rule: Rule) -> bool {
    let directories = [0, 1].map(|id| Directory { id, shown: 0 });
    let start = |duty| State { log: vec![duty], directories, ..State::default() };
    let (mut seen, mut open) = (BTreeSet::new(), vec![start(Duty::None), start(Duty::Backstop(0))]);
    while let Some(state) = open.pop() {
        let is_lost = |best| state.directories.iter().any(|&it| state.is_proof(it, best, rule));
        if (state.aged..state.commit).any(is_lost) {
            return false;
        }
        open.extend(state.successors(rule).into_iter().filter(|it| seen.insert(it.clone())));
    }
    true
}

#[test]
fn only_the_whole_directory_on_record_is_proof() {
    assert!(is_safe(Rule::Whole));
    let weakened = [
        Rule::AnyDirectoryIsHeard,
        Rule::AnyRecentDirectoryIsHeard,
        Rule::AnyDirectoryCounts,
        Rule::RenamesAtOnce,
        Rule::DamageKeepsTheId,
    ];
    assert_eq!(weakened.map(is_safe), [false; 5]);
}
