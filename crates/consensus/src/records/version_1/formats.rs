//! The bytes of the three types that version 2 changes: the records, an attendance, and the conditions of a promise.
//!
//! In version 1 each begins with a `bool` or an `Option`, and so with 0 or 1. In version 2 each begins with 2. So they are
//! read as enums of three variants, and whatever holds one is the same in both versions. `caulk recover` gets the records as JSON,
//! which has names, and so no such likeness.

use super::permits::{Absence, Permits};
use crate::records::{Mark, Roster};
use crate::{Member, Members, TermIndex, Version, records};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
struct Records {
    has_every_permit: bool,
    permits: Vec<Members>,
    absence: Absence,
    mark: Mark,
    promised_at_most: TermIndex,
}

#[derive(Serialize, Deserialize)]
enum AnyRecords {
    SomePermits(Vec<Members>, Absence, Mark, TermIndex),
    EveryPermit(Vec<Members>, Absence, Mark, TermIndex),
    Second(#[serde(with = "records::Records")] records::Records),
}

#[derive(Deserialize)]
#[serde(untagged)]
enum NamedRecords {
    First(Records),
    Later(AnyRecords),
}

impl Serialize for records::Records {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(Permits { trios, absence }) = self.permits.clone() else {
            return AnyRecords::Second(self.clone()).serialize(serializer);
        };
        let (has_every_permit, mark, promised_at_most) = (self.is_void, self.mark, self.floor);
        Records { has_every_permit, permits: trios, absence, mark, promised_at_most }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for records::Records {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let any = match deserializer.is_human_readable() {
            false => AnyRecords::deserialize(deserializer)?,
            true => match NamedRecords::deserialize(deserializer)? {
                NamedRecords::First(Records {
                    has_every_permit,
                    permits,
                    absence,
                    mark,
                    promised_at_most,
                }) => {
                    let any =
                        if has_every_permit { AnyRecords::EveryPermit } else { AnyRecords::SomePermits };
                    any(permits, absence, mark, promised_at_most)
                }
                NamedRecords::Later(any) => any,
            },
        };
        Ok(match any {
            AnyRecords::SomePermits(trios, absence, mark, floor) => {
                Permits { trios, absence }.into_records(false, floor, mark)
            }
            AnyRecords::EveryPermit(trios, absence, mark, floor) => {
                Permits { trios, absence }.into_records(true, floor, mark)
            }
            AnyRecords::Second(records) => records,
        })
    }
}

fn roster(trio: Option<Members>, away: Option<Member>) -> Roster {
    Roster { away: Members::from_iter(away), trio, ..Roster::default() }
}

#[derive(Serialize)]
struct Attendance {
    trio: Option<Members>,
    silent: Members,
    away: Option<Member>,
}

#[derive(Serialize, Deserialize)]
enum AnyAttendance {
    NoTrio(Members, Option<Member>),
    Trio(Members, Members, Option<Member>),
    Second(#[serde(with = "records::Attendance")] records::Attendance),
}

impl Serialize for records::Attendance {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let records::Attendance { roster: Roster { away, trio, .. }, silent, version, .. } = *self;
        match version {
            Version::FIRST => Attendance { trio, silent, away: away.iter().next() }.serialize(serializer),
            _ => AnyAttendance::Second(*self).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for records::Attendance {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (roster, silent) = match AnyAttendance::deserialize(deserializer)? {
            AnyAttendance::NoTrio(silent, away) => (roster(None, away), silent),
            AnyAttendance::Trio(trio, silent, away) => (roster(Some(trio), away), silent),
            AnyAttendance::Second(it) => return Ok(records::Attendance { version: Version::SECOND, ..it }),
        };
        Ok(records::Attendance { roster, silent, ..Default::default() })
    }
}

#[derive(Serialize)]
struct Conditions {
    permit: Option<Members>,
    without: Option<Member>,
    may_show_mark: bool,
}

#[derive(Serialize, Deserialize)]
enum AnyConditions {
    NoPermit(Option<Member>, bool),
    Permit(Members, Option<Member>, bool),
    Second(#[serde(with = "records::Conditions")] records::Conditions),
}

impl Serialize for records::Conditions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let records::Conditions { roster: Roster { away, trio, .. }, may_show_mark, version, .. } = *self;
        match version {
            Version::FIRST => {
                Conditions { permit: trio, without: away.iter().next(), may_show_mark }.serialize(serializer)
            }
            _ => AnyConditions::Second(*self).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for records::Conditions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (roster, may_show_mark) = match AnyConditions::deserialize(deserializer)? {
            AnyConditions::NoPermit(without, may_show_mark) => (roster(None, without), may_show_mark),
            AnyConditions::Permit(trio, without, may_show_mark) => {
                (roster(Some(trio), without), may_show_mark)
            }
            AnyConditions::Second(it) => return Ok(records::Conditions { version: Version::SECOND, ..it }),
        };
        Ok(records::Conditions { roster, may_show_mark, ..Default::default() })
    }
}
