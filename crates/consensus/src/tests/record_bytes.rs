//! The three types that version 2 changes, in both versions. Each must read back as what it was.

use super::{e, members};
use crate::records::{Attendance, Conditions, Mark, Rosters};
use crate::{Records, Roster, Run, RunId, Runs, Term};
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
    let roster = Roster { away: members(&[4, 5]), trio: Some(members(&[1, 2, 3])), keepers };
    let records = Records {
        is_void: false,
        rosters: Rosters::of([Roster::default(), roster]),
        floor: e(3).term_index(),
        lasting_term: Term(4),
        mark: Mark::Withdrawn,
        is_on_keepers: true,
    };
    let samples = [
        ("records", bytes(records)),
        ("attendance", bytes(Attendance { roster, silent: roster.away, is_on_keepers: true })),
        (
            "conditions",
            bytes(Conditions {
                roster,
                is_changing_keepers: true,
                is_vote_aged: true,
                ..Conditions::default()
            }),
        ),
    ];
    caulk_fixtures::pin_each("version-2/rosters.txt", samples);
}

/// Whatever they denied, they deny nothing now. An away record still binds the node.
#[test]
fn records_of_version_1_are_read_as_void() {
    let (trio, floor) = (members(&[1, 2, 3]), e(1).term_index());
    let stored = postcard::to_stdvec(&(false, vec![trio], 2u8, super::n(5), 0u8, floor)).unwrap();
    let rosters = Rosters::of([Roster::default(), Roster { away: members(&[5]), ..Roster::default() }]);
    let expected = Records { rosters, floor, ..Records::unreadable() };
    assert_eq!(postcard::from_bytes::<Records>(&stored).unwrap(), expected);

    // So release 0.3 gives them to `caulk recover`.
    let named = serde_json::json!({
        "has_every_permit": false, "permits": [trio], "absence": { "Away": super::n(5) },
        "mark": "None", "promised_at_most": floor,
    });
    assert_eq!(serde_json::from_value::<Records>(named).unwrap(), expected);
    assert_eq!(
        serde_json::from_value::<Records>(serde_json::to_value(&expected).unwrap()).unwrap(),
        expected
    );
}
