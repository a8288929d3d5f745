//! R16: a leader sends a keeper a note of each commit, and does not wait. That must add evidence, and replace none.
//!
//! This search is exhaustive. At any moment every voter may lose power and drop the commit. The keeper's disk is honest, and what has
//! left the leader arrives.

use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// The reply may leave before the note.
    RepliesFirst,
    /// A keeper that has had the note sees nothing new in the request to save it.
    NotesReplaceSaves,
    /// A keeper that knows a commit counts as heard, though its directory is not mounted.
    MemoryStandsForTheDisk,
    /// L2443: it shows a later leader only what it was asked to save.
    ShowsOnlyWhatWasSaved,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    is_acknowledged: bool,
    /// How many commits a note has been sent of. The second is the one that is dropped.
    noted: u8,
    has_asked_for_a_save: bool,
    in_memory: u8,
    on_disk: u8,
    /// The keeper has since restarted on an empty directory, and its own has the commit.
    is_unmounted: bool,
}

const LAST: u8 = 2;

impl State {
    fn successors(self, rule: Rule) -> Vec<State> {
        let may_reply = self.noted == LAST || rule == Rule::RepliesFirst;
        let is_news = self.in_memory < LAST || rule != Rule::NotesReplaceSaves;
        let on_disk = if is_news { LAST } else { self.on_disk };
        let mut next = vec![
            State { noted: LAST.min(self.noted + 1), ..self },
            State { is_acknowledged: self.is_acknowledged || may_reply, ..self },
            State { has_asked_for_a_save: true, on_disk, in_memory: LAST, ..self },
            State { is_unmounted: true, in_memory: 0, ..self },
        ];
        // Notes may be late, and come in any order.
        next.extend((1..=self.noted).map(|note| State { in_memory: self.in_memory.max(note), ..self }));
        next.retain(|it| !self.is_unmounted || it.has_asked_for_a_save == self.has_asked_for_a_save);
        next
    }

    /// Whether the cluster goes on without the commit, if the keeper knows so many in memory.
    fn goes_on(self, in_memory: u8, rule: Rule) -> bool {
        let is_heard = !self.is_unmounted || rule == Rule::MemoryStandsForTheDisk && in_memory > 0;
        is_heard && in_memory < LAST && (self.is_unmounted || self.on_disk < LAST)
    }

    fn check(self, rule: Rule) -> Result<(), &'static str> {
        let may_be_silent = self.goes_on(0, rule) || self.goes_on(self.in_memory, rule);
        if self.has_asked_for_a_save && may_be_silent {
            return Err("a saved commit was lost in silence");
        }
        if self.is_acknowledged && !self.is_unmounted && self.goes_on(self.in_memory.max(self.noted), rule) {
            return Err("a keeper that kept its power knew nothing");
        }
        let shown = if rule == Rule::ShowsOnlyWhatWasSaved { self.on_disk } else { self.in_memory };
        if self.in_memory == LAST && shown < LAST {
            return Err("a keeper that returned late hid what it knew");
        }
        Ok(())
    }
}

fn search(rule: Rule) -> Result<(), &'static str> {
    let (mut seen, mut open) = (BTreeSet::new(), vec![State::default()]);
    while let Some(state) = open.pop() {
        state.check(rule)?;
        open.extend(state.successors(rule).into_iter().filter(|&it| seen.insert(it)));
    }
    Ok(())
}

#[test]
fn a_note_of_the_commit_adds_evidence_and_replaces_none() {
    assert_eq!(search(Rule::Whole), Ok(()));
    assert_eq!(search(Rule::RepliesFirst), Err("a keeper that kept its power knew nothing"));
    assert_eq!(search(Rule::ShowsOnlyWhatWasSaved), Err("a keeper that returned late hid what it knew"));
    assert_eq!(search(Rule::NotesReplaceSaves), Err("a saved commit was lost in silence"));
    assert_eq!(search(Rule::MemoryStandsForTheDisk), Err("a saved commit was lost in silence"));
}
