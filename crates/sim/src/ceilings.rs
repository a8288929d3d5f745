//! How many of the fixed seeds each excuse may cover. An excused seed passes, so nothing else would notice a rise.
//!
//! A file in `crates/sim/ceilings` has a line for each excuse that was met: its ceiling, and its text.

use super::{Report, WithKeepers};
use std::collections::BTreeMap;
use std::path::Path;
use std::{env, fs};

/// `cargo xtask ceilings` sets it.
const UPDATE: &str = "UPDATE_CEILINGS";

type Counts<'a> = BTreeMap<&'a str, u64>;

pub fn check(report: &Report) {
    let suffix = if report.keepers == WithKeepers::Always { "-with-keepers" } else { "" };
    let name = format!("ceilings/{:?}{suffix}", report.climate).to_lowercase();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(&name);
    let counts = Counts::from_iter(report.excuses.iter().map(|(&excuse, cases)| (excuse, cases.count)));
    if env::var_os(UPDATE).is_some() {
        fs::write(&path, file_for(&counts)).unwrap();
    }
    if let Err(table) = compare(&counts, &fs::read_to_string(path).unwrap()) {
        panic!(
            "more seeds are excused than crates/sim/{name} allows. Find out why. If the rise is needed, run \
             `cargo xtask ceilings`, and record it among the changes to the tests.\nseeds ceiling\n{table}"
        );
    }
}

/// Any change to the node sends each seed another way, so a count varies by chance. This leaves four standard
/// deviations, and a little for an excuse that is too rare to have been met.
fn ceiling_for(count: u64) -> u64 {
    count + (16 * count).isqrt() + 3
}

fn file_for(counts: &Counts) -> String {
    counts.iter().map(|(excuse, &count)| format!("{} {excuse}\n", ceiling_for(count))).collect()
}

/// The error has every count, beside its ceiling.
fn compare(counts: &Counts, file: &str) -> Result<(), String> {
    let lines = file.lines().map(|line| line.split_once(' ').expect("a line has a number and an excuse"));
    let ceilings = Counts::from_iter(lines.map(|(most, excuse)| (excuse, most.parse().expect("a ceiling"))));
    let (mut table, mut holds) = (String::new(), true);
    for (excuse, &count) in counts {
        let ceiling = ceilings.get(excuse).copied().unwrap_or(ceiling_for(0));
        holds &= count <= ceiling;
        table +=
            &format!("{count:>5} {ceiling:>7} {:<4} {excuse}\n", if count > ceiling { "OVER" } else { "" });
    }
    if holds { Ok(()) } else { Err(table) }
}

#[test]
fn a_count_may_vary_by_chance_and_no_more() {
    let file = file_for(&[("an old excuse", 8)].into());
    assert_eq!(compare(&[("an old excuse", 22), ("a new one", 3)].into(), &file), Ok(()));
    assert!(compare(&[("an old excuse", 23)].into(), &file).is_err());
    assert_eq!(
        compare(&[("an old excuse", 8), ("a new one", 7)].into(), &file).unwrap_err(),
        "    7       3 OVER a new one\n    8      22      an old excuse\n"
    );
}
