//! A bug's file in the journal, its line among the known issues and its expected failure come and go together.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

const KNOWN_ISSUES: &str = "docs/operating/known-issues.md";

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn names_in(folder: &str) -> impl Iterator<Item = String> + use<> {
    let entries = fs::read_dir(root().join(folder)).into_iter().flatten();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap())
}

/// Such as `h04`.
fn id(name: &str) -> String {
    let id = name.split(['-', '_']).next().unwrap_or_default();
    let is_id = matches!(id.as_bytes(), [b'l' | b'w' | b's' | b'h' | b'k', _, _, ..]);
    let is_id = is_id && id[1..].bytes().all(|digit| digit.is_ascii_digit());
    assert!(is_id, "{name} does not begin with a bug's id");
    id.into()
}

fn journal() -> impl Iterator<Item = String> {
    names_in("journal/bugs").filter(|name| name != "README.md" && name != "suspected.md")
}

fn open_bugs() -> BTreeSet<String> {
    let is_open = |name: &String| {
        let text = fs::read_to_string(root().join("journal/bugs").join(name)).unwrap();
        let [open, fixed] = ["**Status: open.**", "**Status: fixed.**"].map(|status| text.contains(status));
        assert!(open != fixed, "{name} must say that it is open, or that it is fixed");
        open
    };
    journal().filter(is_open).map(|name| id(&name)).collect()
}

fn assert_just_the_open_bugs_have(what: &str, ids: &BTreeSet<String>) {
    let open = open_bugs();
    let [missing, stale] = [open.difference(ids), ids.difference(&open)].map(Vec::from_iter);
    assert!(missing.is_empty(), "{missing:?} are open, and lack {what}");
    assert!(stale.is_empty(), "{stale:?} are not open, and have {what}");
}

#[test]
fn each_bug_has_one_file() {
    let mut files = BTreeMap::new();
    for name in journal() {
        if let Some(other) = files.insert(id(&name), name.clone()) {
            panic!("{name} and {other} have the same id");
        }
    }
}

#[test]
fn the_known_issues_list_the_open_bugs() {
    let page = fs::read_to_string(root().join(KNOWN_ISSUES)).unwrap();
    // That section links to what fixed bugs have left.
    let page = page.split("\n## Without a test").next().unwrap_or_default();
    let linked = page.split("](../../journal/bugs/").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
    let ids = linked.filter(|&name| name != "suspected.md").map(id);
    assert_just_the_open_bugs_have(&format!("a line in {KNOWN_ISSUES}"), &ids.collect());
}

#[test]
fn the_readme_leads_to_the_known_issues() {
    let readme = fs::read_to_string(root().join("README.md")).unwrap();
    let section = readme.split("\n## ").find(|section| section.starts_with("Known issues")).unwrap();
    assert!(section.contains(&format!("]({KNOWN_ISSUES})")), "its section lacks a link to {KNOWN_ISSUES}");
}

#[test]
fn the_open_bugs_have_tests_that_are_expected_to_fail() {
    let tests = names_in("crates/sim/open-bugs").chain(names_in("bug-tests/open"));
    assert_just_the_open_bugs_have("an expected failure", &tests.map(|name| id(&name)).collect());
}
