//! A hash of the code that decides a seed's course: the simulator's own, and that of the crates that it runs.
//!
//! Tests, comments and layout are left out, so that a change to those draws no new seeds.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use xxhash_rust::xxh3::Xxh3;

const ONLY_IN_TESTS: &str = "#[cfg(test)]";

/// It is new with each change of that code, and the same wherever the tests run. So a failure cannot be drawn away by running them again.
pub fn fresh_seed() -> u64 {
    hash(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap())
}

/// `crates` is the folder that has them all.
fn hash(crates: &Path) -> u64 {
    let (mut names, mut hash) = (BTreeSet::new(), Xxh3::new());
    add_crate(crates, "sim", &mut names);
    for folder in names.iter().map(|name| crates.join(name).join("src")) {
        add_module(&folder.join("lib.rs"), &folder, &mut hash);
    }
    hash.digest()
}

fn add_crate(crates: &Path, name: &str, names: &mut BTreeSet<String>) {
    names.insert(name.into());
    let manifest = fs::read_to_string(crates.join(name).join("Cargo.toml")).unwrap();
    let table = manifest.lines().skip_while(|&line| line != "[dependencies]").skip(1);
    let ours = table.take_while(|line| !line.starts_with('[')).filter_map(|line| line.strip_prefix("caulk-"));
    ours.filter_map(|line| line.split(['.', ' ']).next()).for_each(|name| add_crate(crates, name, names));
}

/// `folder` has the modules that `file` declares.
fn add_module(file: &Path, folder: &Path, hash: &mut Xxh3) {
    let text = fs::read_to_string(file).unwrap_or_else(|error| panic!("{}: {error}", file.display()));
    let code = text.split(&format!("{ONLY_IN_TESTS}\nmod tests {{")).next().unwrap();
    let mut lines = code.lines().filter(|line| !line.trim_start().starts_with("//"));
    while let Some(line) = lines.next() {
        if line == ONLY_IN_TESTS {
            lines.next();
            continue;
        }
        let words = Vec::from_iter(line.split_whitespace());
        words.iter().for_each(|word| hash.update(word.as_bytes()));
        if let [.., "mod", name] = words[..]
            && let Some(inner) = name.strip_suffix(';').map(|name| folder.join(name))
        {
            let beside = inner.with_extension("rs");
            add_module(&if beside.exists() { beside } else { inner.join("mod.rs") }, &inner, hash);
        }
    }
}

#[test]
fn only_code_that_a_seed_runs_changes_the_hash() {
    let crates = tempfile::tempdir().unwrap();
    let write = |file: &str, text: &str| {
        let path = crates.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    };
    write("sim/Cargo.toml", "[dependencies]\ncaulk-node.workspace = true\n[dev-dependencies]\ncaulk-x = {}");
    write("sim/src/lib.rs", "");
    write("node/Cargo.toml", "");
    write("node/src/lib.rs", "pub mod log;");
    write("node/src/log/mod.rs", "const A: u8 = 1;");
    let before = hash(crates.path());
    write("node/src/lib.rs", "//! Words.\npub mod log;\n#[cfg(test)]\nmod stories;");
    write("node/src/stories.rs", "fn story() {}");
    write("node/src/log/mod.rs", "const A: u8 =\n    1;\n\n#[cfg(test)]\nmod tests {\n    fn test() {}\n}");
    assert_eq!(hash(crates.path()), before);
    write("node/src/log/mod.rs", "const A: u8 = 2;");
    assert_ne!(hash(crates.path()), before);
}
