//! How many of the fixed seeds each excuse may cover. An excused seed passes, so nothing else would notice a rise.
//!
//! A file in `crates/sim/ceilings` has a line for each excuse that was met: its ceiling, and its text.

use super::{Excuse, Report, WithKeepers};
use std::collections::BTreeMap;
use std::path::Path;
use std::{env, fs};

/// `cargo xtask ceilings` sets it.
const UPDATE: &str = "UPDATE_CEILINGS";

type Counts<'a> = BTreeMap<&'a str, u64>;

/// No more than one seed in so many may meet an open bug, and two more by chance. About one in 2,000 does.
const SEEDS_PER_OPEN_BUG: u64 = 200;

pub fn check_open_bugs(report: &Report) {
    for (bug, cases) in &report.open_bugs {
        let ceiling = report.seeds / SEEDS_PER_OPEN_BUG + 2;
        assert!(cases.count <= ceiling, "over {ceiling} seeds met {bug}\n{report}");
    }
}

pub fn check(report: &Report) {
    let suffix = match report.keepers {
        WithKeepers::Always => "-with-keepers",
        WithKeepers::Sometimes => "-by-default",
        _ => "",
    };
    let name = format!("ceilings/{:?}{suffix}", report.climate).to_lowercase();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(&name);
    let counts = Counts::from_iter(report.excuses.iter().map(|(&excuse, cases)| (excuse, cases.count)));
    if env::var_os(UPDATE).is_some() {
        fs::write(&path, file_for(&counts, &fs::read_to_string(&path).unwrap())).unwrap();
    }
    if let Err(table) = compare(&counts, &fs::read_to_string(path).unwrap()) {
        panic!(
            "more seeds are excused than crates/sim/{name} allows. Find out why. If more refusals are needed, run \
             `cargo xtask ceilings`, and record it among the changes to the tests.\nseeds ceiling\n{table}"
        );
    }
}

/// Any change to the node sends each seed another way, so a count varies by chance, and so did the one that set its ceiling. With this
/// room, one change in fifty passes some ceiling by chance. `journal/failing-seeds.md` has the sums.
fn ceiling_for(count: u64) -> u64 {
    count + (25 * count).isqrt() + 7
}

/// For an excuse that has no line.
fn usual_ceiling(excuse: &str) -> u64 {
    if is_a_lost_write(excuse) { 3 } else { ceiling_for(0) }
}

fn is_a_lost_write(excuse: &str) -> bool {
    Excuse::LOST_WRITES.iter().any(|it| it.text() == excuse)
}

fn parse(file: &str) -> Counts<'_> {
    let lines = file.lines().map(|line| line.split_once(' ').expect("a line has a number and an excuse"));
    lines.map(|(most, excuse)| (excuse, most.parse().expect("a ceiling"))).collect()
}

/// The ceiling of a lost write never rises above what the `old` file allows.
fn file_for(counts: &Counts, old: &str) -> String {
    let old = parse(old);
    let mut new = Counts::from_iter(old.keys().filter(|it| is_a_lost_write(it)).map(|&it| (it, 0)));
    new.extend(counts);
    let line = |(excuse, count)| {
        let most = old.get(excuse).copied().unwrap_or(usual_ceiling(excuse));
        let most = if is_a_lost_write(excuse) { most } else { u64::MAX };
        format!("{} {excuse}\n", ceiling_for(count).min(most))
    };
    new.into_iter().map(line).collect()
}

/// The error has every count, beside its ceiling.
fn compare(counts: &Counts, file: &str) -> Result<(), String> {
    let ceilings = parse(file);
    let (mut table, mut holds) = (String::new(), true);
    for (excuse, &count) in counts {
        let ceiling = ceilings.get(excuse).copied().unwrap_or(usual_ceiling(excuse));
        holds &= count <= ceiling;
        table +=
            &format!("{count:>5} {ceiling:>7} {:<4} {excuse}\n", if count > ceiling { "OVER" } else { "" });
    }
    if holds { Ok(()) } else { Err(table) }
}

#[test]
fn a_count_may_vary_by_chance_and_no_more() {
    let file = file_for(&[("an old excuse", 8)].into(), "");
    assert_eq!(compare(&[("an old excuse", 29), ("a new one", 7)].into(), &file), Ok(()));
    assert!(compare(&[("an old excuse", 30)].into(), &file).is_err());
    assert_eq!(
        compare(&[("an old excuse", 8), ("a new one", 8)].into(), &file).unwrap_err(),
        "    8       7 OVER a new one\n    8      29      an old excuse\n"
    );
}

#[test]
fn the_ceiling_of_a_lost_write_only_falls() {
    let lost = Excuse::QuorumDropped.text();
    let (old, none) = (format!("16 {lost}\n"), Counts::new());
    assert_eq!(file_for(&[(lost, 20)].into(), &old), old);
    assert_eq!(file_for(&none, &old), format!("7 {lost}\n"));
    assert_eq!(file_for(&[(lost, 1)].into(), ""), format!("3 {lost}\n"));
    assert!(compare(&[(lost, 4)].into(), "").is_err());
}
