//! The licences of the crates that are linked into `caulk`. Most of them ask to be shipped with any program.

use crate::{cargo, printed, tools};
use anyhow::Result;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    version: String,
    license: Option<String>,
    /// None for our own.
    source: Option<String>,
    manifest_path: PathBuf,
}

/// A list of the crates, and then each distinct text once.
pub fn of_dependencies() -> Result<String> {
    let mut tree = cargo(["tree", "--locked", "--package=caulk", "--edges=normal,no-proc-macro"]);
    let tree = printed(tree.args(["--prefix=none", "--no-dedupe"]))?;
    let linked: BTreeSet<&str> = tree.lines().collect();
    let mut metadata = cargo(["metadata", "--locked", "--format-version=1", "--filter-platform"]);
    let metadata: Metadata = serde_json::from_str(&printed(metadata.arg(tools::rustc_fact("host")?))?)?;

    let mut notices =
        "caulk contains Rust's standard library (MIT OR Apache-2.0), and these crates.\n\n".to_owned();
    let mut users_of_texts = BTreeMap::<String, BTreeSet<String>>::new();
    for Package { name, version, license, source, manifest_path } in metadata.packages {
        if source.is_some() && linked.contains(&*format!("{name} v{version}")) {
            notices += &format!("{name} {version}: {}\n", license.as_deref().unwrap_or("see below"));
            for text in licence_texts(&manifest_path.with_file_name(""))? {
                users_of_texts.entry(text).or_default().insert(name.clone());
            }
        }
    }
    for (text, users) in users_of_texts {
        notices += &format!("\n======== {} ========\n\n{text}\n", Vec::from_iter(users).join(", "));
    }
    Ok(notices)
}

/// From subfolders too, because a crate may bundle a C library that has a licence of its own.
fn licence_texts(folder: &Path) -> Result<Vec<String>> {
    let mut texts = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().to_uppercase();
        if entry.file_type()?.is_dir() {
            texts.extend(licence_texts(&entry.path())?);
        } else if ["LICENSE", "LICENCE", "COPYING", "NOTICE"].iter().any(|word| name.contains(word)) {
            texts.push(String::from_utf8_lossy(&fs::read(entry.path())?).trim().into());
        }
    }
    Ok(texts)
}
