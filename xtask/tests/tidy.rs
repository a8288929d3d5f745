//! Rules about the tree itself, which the compiler does not check.

mod modules;

use std::fs;
use std::path::{Path, PathBuf};

const MAX_LINES: usize = 700;

/// Each crate, and the crates that it may use (docs/internals/code-map.md). Arrows point down only.
const ARROWS: &[(&str, &[&str])] = &[
    ("consensus", &[]),
    ("fixtures", &[]),
    ("fleet", &[]),
    ("kv", &[]),
    ("model", &[]),
    ("staging", &[]),
    ("storage", &["consensus"]),
    ("node", &["consensus", "kv", "storage"]),
    ("admin", &["node"]),
    ("server", &["admin", "node"]),
    ("cli", &["admin", "fleet", "node", "server"]),
    ("sim", &["admin", "consensus", "node", "storage"]),
    ("lab", &["consensus", "kv", "node", "server", "sim", "storage"]),
];

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn children(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// The Rust files whose text `offends`.
fn offenders(offends: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let (mut paths, mut found) = (vec![root().join("crates"), root().join("xtask/src")], Vec::new());
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(children(&path));
        } else if path.extension().is_some_and(|kind| kind == "rs")
            && offends(&fs::read_to_string(&path).unwrap())
        {
            found.push(path.strip_prefix(root()).unwrap().into());
        }
    }
    found
}

/// The names in a crate's `[dependencies]`.
fn dependencies(name: &str) -> Vec<String> {
    let manifest = fs::read_to_string(root().join("crates").join(name).join("Cargo.toml")).unwrap();
    let section = manifest.lines().skip_while(|line| *line != "[dependencies]").skip(1);
    let lines = section.take_while(|line| !line.starts_with('['));
    lines.filter_map(|line| Some(line.split_once(['.', ' '])?.0.into())).collect()
}

#[test]
fn arrows_point_down() {
    for folder in children(&root().join("crates")).into_iter().filter(|path| path.is_dir()) {
        let name = folder.file_name().unwrap().to_str().unwrap();
        let (_, allowed) =
            ARROWS.iter().find(|(known, _)| *known == name).expect("a new crate needs its arrows");
        for used in dependencies(name).iter().filter_map(|used| used.strip_prefix("caulk-")) {
            assert!(allowed.contains(&used), "{name} must not use {used}");
        }
    }
}

#[test]
fn modules_form_no_cycles() {
    let folders = children(&root().join("crates")).into_iter().chain([root().join("xtask")]);
    let roots = folders.flat_map(|folder| ["src/lib.rs", "src/main.rs"].map(|file| folder.join(file)));
    let mut found = Vec::new();
    for file in roots.filter(|file| file.exists()) {
        let name = file.strip_prefix(root()).unwrap().display();
        found.extend(modules::Crate::read(&file).cycles().iter().map(|arrow| format!("{name}: {arrow}")));
    }
    assert!(found.is_empty(), "these arrows form cycles:\n{}", found.join("\n"));
}

#[test]
fn the_deterministic_crates_have_no_runtime_wire_or_randomness() {
    for name in ["consensus", "kv", "storage", "node", "admin", "sim"] {
        for used in dependencies(name) {
            assert!(
                !["getrandom", "hyper", "prost", "tokio", "tonic"].contains(&&*used),
                "{name} uses {used}"
            );
        }
    }
}

#[test]
fn files_are_short_enough_to_read() {
    assert_eq!(offenders(|text| text.lines().count() > MAX_LINES), [] as [PathBuf; 0]);
}

#[test]
fn every_module_says_why_it_exists() {
    assert_eq!(offenders(|text| !text.starts_with("//!")), [] as [PathBuf; 0]);
}

#[test]
fn nothing_is_left_for_later() {
    let marks =
        ["TODO", "FIXME", "todo!(", "unimplemented!(", "#[ignore", "allow(dead_code", "allow(unused)"];
    assert_eq!(offenders(|text| marks.iter().any(|mark| text.contains(mark))), [] as [PathBuf; 0]);
}

#[test]
fn alerts_and_the_dashboard_use_metrics_that_exist() {
    let read = |path| fs::read_to_string(root().join(path)).unwrap();
    let (page, users) = (
        read("crates/server/src/api/metrics.rs")
            + &read("crates/cli/src/fleet/backup/mod.rs")
            + &read("crates/cli/src/fleet/heal/mod.rs"),
        read("deploy/alerts.yml") + &read("deploy/dashboard.json"),
    );
    let words = users.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter(|word| {
        ["caulk_", "etcd_", "grpc_server_", "process_"].iter().any(|prefix| word.starts_with(prefix))
    }) {
        assert!(
            page.contains(&format!("\"{}\"", name.trim_end_matches("_bucket"))),
            "no metric is named {name}"
        );
    }
}

#[test]
fn the_dashboards_count_of_stopped_clusters_is_tested_with_the_alerts() {
    let read = |path| fs::read_to_string(root().join(path)).unwrap();
    let dashboard: serde_json::Value = serde_json::from_str(&read("deploy/dashboard.json")).unwrap();
    let query = dashboard["panels"][0]["targets"][0]["expr"].as_str().unwrap().replace("$cluster", ".+");
    assert!(read("deploy/alerts-test.yml").contains(&format!("expr: {query}\n")), "{query}");
}
