//! Rules about the documents, which go stale without anybody noticing.

use std::fs;
use std::path::{Path, PathBuf};

const README_WORDS: usize = 800;
const FOLDERS: &[&str] = &[
    "",
    "audit",
    "crates/model",
    "deploy",
    "docs/internals",
    "docs/operating",
    "docs/results",
    "journal",
    "journal/bugs",
    "journal/findings",
];

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn pages_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|kind| kind == "md"))
}

/// Where a page's links lead, but for those that leave the tree.
fn links(text: &str) -> impl Iterator<Item = &str> {
    let targets = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
    targets.filter(|target| !target.contains("://"))
}

/// Whether a page has a heading to which GitHub gives this anchor.
fn has_anchor(page: &Path, anchor: &str) -> bool {
    let slug = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.replace(|c: char| !c.is_alphanumeric() && c != '-' && c != '_', "")
    };
    fs::read_to_string(page).unwrap().lines().any(|line| line.starts_with('#') && slug(line) == anchor)
}

#[test]
fn every_link_leads_somewhere() {
    let mut broken = Vec::new();
    for page in FOLDERS.iter().flat_map(|folder| pages_in(&root().join(folder))) {
        for link in links(&fs::read_to_string(&page).unwrap()) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.parent().unwrap().join(file) };
            if !target.exists() || !anchor.is_empty() && !has_anchor(&target, anchor) {
                broken.push(format!("{}: {link}", page.strip_prefix(root()).unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "these links are broken:\n{}", broken.join("\n"));
}

#[test]
fn the_journals_index_lists_every_decision() {
    let index = fs::read_to_string(root().join("journal/README.md")).unwrap();
    for page in pages_in(&root().join("journal")) {
        let name = page.file_name().unwrap().to_str().unwrap();
        assert!(name == "README.md" || links(&index).any(|link| link == name), "{name} is not listed");
    }
}

#[test]
fn the_readme_is_short() {
    let words = fs::read_to_string(root().join("README.md")).unwrap().split_whitespace().count();
    assert!(words < README_WORDS, "it has {words} words");
}
