//! The three types that version 2 changes, in both versions. Each must read back as what it was.

use super::{e, members};
use crate::records::{Attendance, Conditions, Mark, Rosters};
use crate::{Records, Roster, Run, RunId, Runs, Term, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fmt::Debug;

fn bytes<T: Serialize + DeserializeOwned + Debug>(value: T) -> Vec<u8> {
    let bytes = postcard::to_stdvec(&value).unwrap();
    assert_eq!(format!("{:?}", postcard::from_bytes::<T>(&bytes).unwrap()), format!("{value:?}"));
    bytes
}

#[test]
fn rosters_are_written_and_read_as_ever() {
    let keepers = Runs::of([Run { keeper: super::n(6), id: RunId(7) }]);
    let (roster, version) =
        (Roster { away: members(&[4, 5]), trio: Some(members(&[1, 2, 3])), keepers }, Version::SECOND);
    let records = Records {
        is_void: false,
        rosters: Rosters::of([Roster::default(), roster]),
        floor: e(3).term_index(),
        lasting_term: Term(4),
        mark: Mark::Withdrawn,
        is_on_keepers: true,
        permits: None,
    };
    let samples = [
        ("records", bytes(records)),
        ("attendance", bytes(Attendance { roster, silent: roster.away, is_on_keepers: true, version })),
        (
            "conditions",
            bytes(Conditions {
                roster,
                is_changing_keepers: true,
                is_vote_aged: true,
                version,
                ..Conditions::default()
            }),
        ),
    ];
    caulk_fixtures::pin_each("version-2/rosters.txt", samples);
}

#[test]
fn at_version_1_they_have_the_fields_of_release_0_1() {
    for trio in [None, Some(members(&[1, 2, 3]))] {
        for away in [None, Some(super::n(5))] {
            let (roster, silent) =
                (Roster { away: away.into_iter().collect(), trio, ..Roster::default() }, members(&[4, 5]));
            assert_eq!(
                bytes(Attendance { roster, silent, ..Attendance::default() }),
                bytes((trio, silent, away))
            );
            let conditions = Conditions { roster, may_show_mark: true, ..Conditions::default() };
            assert_eq!(bytes(conditions), bytes((trio, away, true)));
        }
    }
    let (trio, floor) = (members(&[1, 2, 3]), crate::TermIndex::default());
    assert_eq!(bytes(super::permits::permit_for(&[1, 2, 3])), bytes((false, vec![trio], 0u8, 0u8, floor)));
    let away = (false, 0u8, 2u8, super::n(5), 0u8, e(1).term_index());
    assert_eq!(bytes(super::permits::away(5, e(1))), bytes(away));
}
