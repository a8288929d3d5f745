//! The releases, each built from its own commit, for the test of upgrades.
//!
//! Today's code at an old version of the formats is no substitute: it would share any mistake with today's program.

use crate::{cargo, printed, root, run, target_dir};
use anyhow::Result;
use std::fs;
use std::path::Path;
use std::process::Command;

/// Each program's name and commit.
const RELEASES: [(&str, &str); 2] = [
    ("caulk-0.1", "778d5a8ab61f72f2688f83af75ae34402d03aa73"),
    ("caulk-0.2", "6d2fffd3b0d944abcaf22ac65aad5c9e9da19dc1"),
];

/// As in a shallow clone or an archive. A full clone that lacks the commit has no such excuse, and fails to build it.
pub fn is_beyond_the_history() -> bool {
    let is_shallow = printed(git().args(["rev-parse", "--is-shallow-repository"]));
    let is_cut = !root().join(".git").exists() || is_shallow.is_ok_and(|said| said.trim() == "true");
    is_cut && RELEASES.iter().any(|(_, commit)| printed(git().args(["cat-file", "-e", commit])).is_err())
}

/// Puts those programs in the folder `programs`.
pub fn build(programs: &Path) -> Result<()> {
    let home = target_dir().join("released");
    let work = home.join("work");
    for (name, commit) in RELEASES {
        let kept = home.join(name);
        if !kept.exists() {
            if is_beyond_the_history() {
                eprintln!("{name} is not built, since this tree lacks some history: use a full clone");
                continue;
            }
            build_in(&work, commit, &kept)?;
        }
        fs::create_dir_all(programs)?;
        // A copy over the old file would fail while that is running.
        _ = fs::remove_file(programs.join(name));
        fs::hard_link(kept, programs.join(name))?;
    }
    _ = fs::remove_dir_all(work);
    Ok(())
}

/// The releases share their dependencies' builds. Cargo goes by the times of files, so the sources get the present one.
fn build_in(work: &Path, commit: &str, program: &Path) -> Result<()> {
    let tree = work.join(commit);
    fs::create_dir_all(&tree)?;
    let archive = tree.join("sources.tar");
    printed(git().args(["archive", commit, "--output"]).arg(&archive))?;
    printed(Command::new("tar").arg("-xmf").arg(&archive).current_dir(&tree))?;
    let mut build =
        cargo(["build", "--quiet", "--release", "--locked", "--package=caulk", "--target-dir=../target"]);
    build.current_dir(tree).env("CARGO_PROFILE_RELEASE_DEBUG", "false");
    run(build)?;
    Ok(fs::rename(work.join("target/release/caulk"), program)?)
}

fn git() -> Command {
    let mut git = Command::new("git");
    git.current_dir(root());
    git
}
