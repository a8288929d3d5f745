//! A member may serve from a fetched checkpoint before it has read that back, but nothing may be deleted on the strength of it.
//!
//! This search is exhaustive. Three voters have the log before one checkpoint, or have skipped it. Each may store that checkpoint, which its
//! disk may misplace unseen. It reads it back, lets it age and loses power, in any order.

use std::collections::BTreeSet;

const MAJORITY: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Whole,
    /// A checkpoint ages from its sync on.
    AgesUnread,
    /// A leader trims once a majority serve from it.
    TrimsOnStored,
    /// A member deletes its log once it has read the checkpoint back.
    DeletesUnaged,
    /// A member is ready once it serves from it.
    IsReadyUnread,
    /// A start believes the checkpoint that it finds.
    StartBelieves,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Absent,
    /// A start has found it.
    Found,
    Stored,
    ReadBack,
    Aged,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Voter {
    has_log: bool,
    stage: Stage,
    is_misplaced: bool,
    /// Its state is in its memory.
    is_loaded: bool,
}

impl Voter {
    fn can_rebuild(&self) -> bool {
        self.has_log || self.stage > Stage::Absent && !self.is_misplaced
    }

    fn serves(&self) -> bool {
        self.has_log || self.stage >= Stage::Stored
    }

    fn is_ready(&self, rule: Rule) -> bool {
        self.has_log
            || self.stage >= if rule == Rule::IsReadyUnread { Stage::Stored } else { Stage::ReadBack }
    }

    fn successors(self, is_trimmed: bool, rule: Rule) -> Vec<Voter> {
        let (at, without) =
            (|stage| Voter { stage, ..self }, Voter { has_log: self.has_log, ..Voter::default() });
        let found = if rule == Rule::StartBelieves { Stage::Stored } else { Stage::Found };
        let restarted = Voter { is_loaded: false, ..at(found) };
        let mut next = match self.stage {
            Stage::Absent => [false, true]
                .map(|is_misplaced| Voter { is_misplaced, is_loaded: true, ..at(Stage::Stored) })
                .into(),
            Stage::Found | Stage::Stored if self.is_misplaced => vec![restarted, without],
            Stage::Found | Stage::Stored => {
                vec![restarted, without, Voter { is_loaded: true, ..at(Stage::ReadBack) }]
            }
            Stage::ReadBack => vec![restarted, without, at(Stage::Aged)],
            Stage::Aged => Vec::new(),
        };
        next.extend((rule == Rule::AgesUnread && self.stage == Stage::Stored).then(|| at(Stage::Aged)));
        let least = if rule == Rule::DeletesUnaged { Stage::ReadBack } else { Stage::Aged };
        next.extend((is_trimmed && self.stage >= least).then_some(Voter { has_log: false, ..self }));
        next
    }
}

/// The last voter has skipped the log. The flag says that a trim entry is committed.
type State = ([Voter; 3], bool);

fn check((voters, is_trimmed): &State, rule: Rule) -> Result<(), &'static str> {
    let have_it = voters.iter().filter(|it| it.stage > Stage::Absent && !it.is_misplaced).count();
    match () {
        () if *is_trimmed && have_it < MAJORITY => Err("too few have what stands for the trimmed log"),
        () if !voters[..2].iter().all(Voter::can_rebuild) => Err("a member has deleted its only history"),
        () if voters.iter().any(|it| it.is_ready(rule) && !it.can_rebuild()) => {
            Err("a ready member has no copy")
        }
        () if voters.iter().any(|it| it.serves() && !it.is_loaded && !it.can_rebuild()) => {
            Err("one serves from nothing")
        }
        () => Ok(()),
    }
}

fn search(rule: Rule) -> (BTreeSet<State>, BTreeSet<&'static str>) {
    let first = ([true, true, false].map(|has_log| Voter { has_log, ..Voter::default() }), false);
    let (mut seen, mut open) = (BTreeSet::from([first]), vec![first]);
    while let Some((voters, is_trimmed)) = open.pop() {
        let least = if rule == Rule::TrimsOnStored { Stage::Stored } else { Stage::Aged };
        let may_trim = voters.iter().filter(|it| it.stage >= least).count() >= MAJORITY;
        let mut next = vec![(voters, is_trimmed || may_trim)];
        for (place, voter) in voters.iter().enumerate() {
            for changed in voter.successors(is_trimmed, rule) {
                next.push((
                    std::array::from_fn(|it| if it == place { changed } else { voters[it] }),
                    is_trimmed,
                ));
            }
        }
        open.extend(next.into_iter().filter(|&it| seen.insert(it)));
    }
    let faults = seen.iter().filter_map(|state| check(state, rule).err()).collect();
    (seen, faults)
}

#[test]
fn nothing_rests_on_a_checkpoint_that_has_not_been_read_back() {
    let (states, faults) = search(Rule::Whole);
    assert_eq!(faults, BTreeSet::new());
    assert!(states.iter().any(|(voters, _)| voters[2].serves() && !voters[2].can_rebuild()));
    for (rule, fault) in [
        (Rule::AgesUnread, "too few have what stands for the trimmed log"),
        (Rule::TrimsOnStored, "too few have what stands for the trimmed log"),
        (Rule::DeletesUnaged, "a member has deleted its only history"),
        (Rule::IsReadyUnread, "a ready member has no copy"),
        (Rule::StartBelieves, "one serves from nothing"),
    ] {
        assert!(search(rule).1.contains(fault), "{rule:?}");
    }
}
