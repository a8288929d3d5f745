//! R3: what a list of rosters allows and denies, as it moves from one to the next.

use super::{e, members};
use crate::records::{Mark, RosterWriter, Rosters};
use crate::{Records, Roster, Term, Time};

const ABC: &[usize] = &[1, 2, 3];
const WITH_E: &[usize] = &[1, 2, 3, 5];

fn at(seconds: u64) -> Time {
    Time::from_secs(seconds)
}

fn trio(trio: &[usize]) -> Roster {
    Roster { trio: Some(members(trio)), ..Roster::default() }
}

fn without(away: &[usize]) -> Roster {
    Roster { away: members(away), ..Roster::default() }
}

pub fn of(roster: Roster) -> Records {
    Records { rosters: Rosters::of([roster]), ..Records::default() }
}

pub fn naming(three: &[usize]) -> Records {
    of(trio(three))
}

/// A node with W = 2 s, which saves each change at once.
pub struct Node(RosterWriter);

impl Node {
    pub fn boot(records: Records, now: u64) -> Node {
        let mut list = RosterWriter::new(records);
        list.timers().for_each(|timer| timer.sync(at(now + 2)));
        Node(list)
    }

    /// Its log then ends at entry `now`. Returns what is in force.
    pub fn follow(&mut self, wanted: Roster, now: u64) -> Roster {
        _ = self.0.follow(wanted, e(now).term_index(), at(now));
        self.0.timers().for_each(|timer| timer.sync(at(now + 2)));
        self.0.in_force(at(now))
    }

    fn saved(&self) -> Records {
        self.0.to_saved(Mark::None)
    }

    /// The lowest target, up to 20, to which it denies `quorum`.
    fn denies_from(&self, quorum: &[usize]) -> Option<u64> {
        (0..20).find(|&target| self.saved().deny(members(quorum), e(target).term_index()))
    }
}

#[test]
fn a_trio_is_not_denied_from_the_moment_that_it_is_named_and_is_used_only_once_that_has_aged() {
    let mut node = Node::boot(of(Roster::default()), 0);
    assert_eq!(node.follow(trio(ABC), 5).trio, None);
    assert_eq!(node.denies_from(ABC), None);
    assert_eq!([6, 7].map(|now| node.follow(trio(ABC), now).trio), [None, Some(members(ABC))]);
    // To allow more raises no floor.
    assert_eq!(node.denies_from(&[1, 4, 5]), Some(0));
}

#[test]
fn a_trio_that_a_boot_finds_ages_afresh() {
    let mut node = Node::boot(naming(ABC), 5);
    assert_eq!([6, 7].map(|now| node.follow(trio(ABC), now).trio), [None, Some(members(ABC))]);
}

#[test]
fn a_trio_is_struck_out_at_once_and_is_denied_only_beyond_what_the_node_held_then() {
    let mut node = Node::boot(naming(ABC), 0);
    assert_eq!(node.follow(Roster::default(), 9).trio, None);
    assert_eq!(node.denies_from(ABC), Some(9));
    assert_eq!([10, 11].map(|now| node.0.may_show(members(ABC), at(now))), [true, false]);
    assert!(naming(ABC).may_stand_for(&node.saved()) && !node.saved().may_stand_for(&naming(ABC)));
    assert_eq!([10, 11, 12].map(|now| node.follow(trio(ABC), now).trio.is_some()), [false, false, true]);
}

#[test]
fn a_voter_is_left_out_at_once_and_denied_once_that_has_aged() {
    let mut node = Node::boot(of(Roster::default()), 0);
    assert_eq!((node.follow(without(&[5]), 5), node.denies_from(WITH_E)), (without(&[5]), None));
    assert!(!of(Roster::default()).may_stand_for(&node.saved()));
    let both = node.saved();
    node.follow(without(&[5]), 8);
    assert_eq!(node.denies_from(WITH_E), Some(5));
    assert!(both.may_stand_for(&node.saved()));
}

#[test]
fn a_voter_that_is_back_counts_only_once_that_has_aged_afresh_after_a_boot() {
    let mut node = Node::boot(of(without(&[5])), 0);
    assert_eq!((node.follow(Roster::default(), 5), node.denies_from(WITH_E)), (without(&[5]), None));
    let mut node = Node::boot(node.saved(), 6);
    assert_eq!([7, 8].map(|now| node.follow(Roster::default(), now)), [without(&[5]), Roster::default()]);
}

#[test]
fn a_full_list_takes_the_next_roster_only_when_it_has_room() {
    let mut node = Node::boot(of(Roster::default()), 0);
    for away in [3, 4, 5] {
        node.follow(without(&[away]), 5);
    }
    assert_eq!(node.saved().rosters(), [Roster::default(), without(&[3]), without(&[4])]);
    node.follow(without(&[5]), 7);
    assert_eq!(node.saved().rosters(), [without(&[4]), without(&[5])]);
}

#[test]
fn void_records_deny_again_only_after_a_save_and_only_beyond_what_the_proven_node_held() {
    let mut node = Node(RosterWriter::new(of(without(&[5])).voided()));
    assert_eq!((node.follow(without(&[5]), 4), node.denies_from(ABC)), (without(&[5]), None));
    node.follow(without(&[5]), 6);
    assert_eq!([node.denies_from(ABC), node.denies_from(WITH_E)], [Some(4); 2]);
    assert_eq!([3, 4].map(|target| node.saved().speak_for(e(target).term_index())), [false, true]);
}

#[test]
fn a_vote_ages_only_in_every_copy_of_the_metadata() {
    let mut node = Node::boot(of(Roster::default()), 0);
    let before = node.saved();
    assert!(node.0.make_lasting(Term(7)) && !before.may_stand_for(&node.saved()));
    assert!(!node.0.is_aged(Term(7), Time::MAX));
    node.0.timers().for_each(|timer| timer.sync(at(5)));
    assert_eq!(
        [(7, 4), (7, 5), (8, 5)].map(|(term, now)| node.0.is_aged(Term(term), at(now))),
        [false, true, false]
    );
}

#[test]
fn a_list_that_no_node_could_have_is_not_read() {
    let read =
        |list: Vec<Roster>| postcard::from_bytes::<Rosters>(&postcard::to_stdvec(&list).unwrap()).is_ok();
    assert_eq!([0, 1, 3, 4].map(|length| read(vec![Roster::default(); length])), [false, true, true, false]);
    assert!(!read(vec![without(&[1, 2, 3, 4, 5, 6])]));
}
