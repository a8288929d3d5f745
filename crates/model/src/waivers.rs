//! A member that returns may acknowledge before it has the log that it missed, and without a witness's check while commits go on.
//!
//! This search is exhaustive. The other voters are one actor, which either can commit alone or needs the member. The log that the member
//! has missed may be ruined on every disk without anyone having read it. Commits may stop and go on in any order with the member's steps.

use std::collections::BTreeSet;

const ENTRIES: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Whole,
    /// The waiver also covers what is not known to be committed.
    WaivesTheTail,
    /// Any word from a leader waives the check.
    WaivesWithoutCommits,
    /// A waiver lasts until the member is whole.
    NeverLapses,
    /// A commit that went through the member renews its waiver.
    RenewsByOwnAck,
    /// A member that acknowledges also votes.
    VotesOnAWaiver,
    /// A proven member whose process restarts no longer owes the check.
    ForgetsTheCheck,
    /// News that has waited for a frozen member renews its waiver.
    BelievesOldNews,
}

/// Entry 1 is committed, and the member has missed it. Entries are numbered from there.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    end: u8,
    commit: u8,
    /// The newest commit that the others made alone, and the newest of those that the member has heard of.
    unaided: u8,
    heard_unaided: u8,
    /// The others cannot commit without the member.
    need_member: bool,
    /// Entry 1 has no intact copy.
    is_ruined: bool,
    /// Where the member's chain ends. It is zero until it has a target.
    chain: u8,
    held: BTreeSet<u8>,
    /// The commit that it last heard of.
    heard: u8,
    is_proven: bool,
    is_waived: bool,
    is_checked: bool,
    acked: u8,
    /// Commits have stopped, and the others have not made one alone since. Then only what the member had acknowledged may be committed.
    stopped_at: Option<u8>,
    fault: Option<&'static str>,
}

impl State {
    fn is_whole(&self) -> bool {
        (1..=self.chain).all(|entry| self.held.contains(&entry))
    }

    fn may_acknowledge(&self) -> bool {
        self.is_waived || self.is_checked || self.is_whole()
    }

    fn hear_leader(&mut self, rule: Rule) {
        let has_advanced = std::mem::replace(&mut self.heard, self.commit) < self.commit;
        let is_unaided = std::mem::replace(&mut self.heard_unaided, self.unaided) < self.unaided;
        self.is_waived |=
            is_unaided || has_advanced && rule == Rule::RenewsByOwnAck || rule == Rule::WaivesWithoutCommits;
    }

    fn may_be_proven(&self, rule: Rule) -> bool {
        let has_tail = (self.heard + 1..=self.chain).all(|entry| self.held.contains(&entry));
        self.chain > 0 && self.may_acknowledge() && (has_tail || rule == Rule::WaivesTheTail)
    }

    fn acknowledge(&mut self) {
        self.held.extend(self.chain + 1..=self.end);
        (self.chain, self.acked) = (self.end, self.end);
    }

    /// The others make none alone for longer than a waiver lasts, whatever goes through the member. It has heard of the last one, or
    /// its silence makes it pass over what is still on its way.
    fn stop_commits(&mut self, rule: Rule) {
        if rule != Rule::BelievesOldNews {
            self.heard_unaided = self.unaided;
        }
        self.stopped_at = Some(self.acked);
        self.is_waived &= rule == Rule::NeverLapses;
    }

    fn commit_with_member(&mut self) {
        self.commit += 1;
        if !self.held.contains(&self.commit) {
            self.fault = Some("a skipped entry counts as a copy");
        } else if self.is_ruined && self.stopped_at.is_some_and(|acked| acked < self.commit) {
            self.fault = Some("writes begin again on top of a ruined entry");
        }
    }

    fn successors(&self, rule: Rule) -> Vec<State> {
        let mut next = Vec::new();
        let mut step = |is_possible: bool, change: &dyn Fn(&mut State)| {
            if is_possible {
                let mut state = self.clone();
                change(&mut state);
                next.push(state);
            }
        };
        step(self.end < ENTRIES, &|it| it.end += 1);
        step(true, &|it| it.need_member = !it.need_member);
        step(true, &|it| it.stop_commits(rule));
        step(!self.need_member && self.commit < self.end, &|it| {
            (it.commit, it.unaided, it.stopped_at) = (it.commit + 1, it.commit + 1, None)
        });
        step(self.commit < self.acked, &State::commit_with_member);
        step(self.chain == 0, &|it| (it.chain, it.heard, it.heard_unaided) = (it.end, it.commit, it.unaided));
        step(self.chain > 0, &|it| it.hear_leader(rule));
        step(self.chain > 0 && !self.is_ruined, &|it| it.is_checked = true);
        for entry in 1..=self.chain {
            step(entry > 1 || !self.is_ruined, &|it| _ = it.held.insert(entry));
        }
        step(self.may_be_proven(rule), &|it| it.is_proven = true);
        step(self.is_proven, &|it| {
            (it.is_waived, it.heard_unaided) = (false, it.unaided);
            it.is_checked |= rule == Rule::ForgetsTheCheck;
        });
        step(self.is_proven && self.may_acknowledge(), &State::acknowledge);
        let votes = self.is_proven && (self.is_whole() || rule == Rule::VotesOnAWaiver);
        step(votes && !self.held.contains(&1), &|it| it.fault = Some("it votes without a commit"));
        next
    }
}

/// Returns all the states that can be reached.
fn search(rule: Rule) -> Result<BTreeSet<State>, &'static str> {
    let first = |is_ruined| State { end: 1, commit: 1, is_ruined, stopped_at: Some(0), ..State::default() };
    let (mut seen, mut open) = (BTreeSet::new(), vec![first(false), first(true)]);
    while let Some(state) = open.pop() {
        state.fault.map_or(Ok(()), Err)?;
        open.extend(state.successors(rule).into_iter().filter(|it| seen.insert(it.clone())));
    }
    Ok(seen)
}

#[test]
fn a_waiver_neither_counts_a_missing_copy_nor_restarts_writes() {
    let states = search(Rule::Whole).unwrap();
    println!("{} states", states.len());
    // The waiver is of use: the member acknowledges with neither the check nor the entry.
    assert!(states.iter().any(|it| it.acked > 0 && !it.is_checked && !it.held.contains(&1)));
    for (rule, fault) in [
        (Rule::WaivesTheTail, "a skipped entry counts as a copy"),
        (Rule::WaivesWithoutCommits, "writes begin again on top of a ruined entry"),
        (Rule::NeverLapses, "writes begin again on top of a ruined entry"),
        (Rule::RenewsByOwnAck, "writes begin again on top of a ruined entry"),
        (Rule::ForgetsTheCheck, "writes begin again on top of a ruined entry"),
        (Rule::BelievesOldNews, "writes begin again on top of a ruined entry"),
        (Rule::VotesOnAWaiver, "it votes without a commit"),
    ] {
        assert_eq!(search(rule).err(), Some(fault), "{rule:?}");
    }
}
