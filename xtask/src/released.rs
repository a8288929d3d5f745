//! The last release, built from its own commit, for the test of upgrades.
//!
//! Today's code at an old version of the formats is no substitute: it would share any mistake with today's program.

use crate::{cargo, printed, root, run, target_dir};
use anyhow::Result;
use std::fs;
use std::path::Path;
use std::process::Command;

const NAME: &str = "caulk-0.3";
const COMMIT: &str = "a1487ebf196b72c4edc6277a110bdc8a2506a05f";

/// As in a shallow clone or an archive. A full clone that lacks the commit has no such excuse, and fails to build it.
pub fn is_beyond_the_history() -> bool {
    let is_shallow = printed(git().args(["rev-parse", "--is-shallow-repository"]));
    let is_cut = !root().join(".git").exists() || is_shallow.is_ok_and(|said| said.trim() == "true");
    is_cut && printed(git().args(["cat-file", "-e", COMMIT])).is_err()
}

/// Puts that program in the folder `programs`.
pub fn build(programs: &Path) -> Result<()> {
    let home = target_dir().join("released");
    let kept = home.join(NAME);
    if !kept.exists() {
        if is_beyond_the_history() {
            eprintln!("{NAME} is not built, since this tree lacks some history: use a full clone");
            return Ok(());
        }
        build_in(&home.join("work"), &kept)?;
    }
    fs::create_dir_all(programs)?;
    // A copy over the old file would fail while that is running.
    _ = fs::remove_file(programs.join(NAME));
    Ok(fs::hard_link(kept, programs.join(NAME))?)
}

fn build_in(work: &Path, program: &Path) -> Result<()> {
    fs::create_dir_all(work)?;
    let archive = work.join("sources.tar");
    printed(git().args(["archive", COMMIT, "--output"]).arg(&archive))?;
    printed(Command::new("tar").arg("-xmf").arg(&archive).current_dir(work))?;
    let mut build =
        cargo(["build", "--quiet", "--release", "--locked", "--package=caulk", "--target-dir=target"]);
    build.current_dir(work).env("CARGO_PROFILE_RELEASE_DEBUG", "false");
    run(build)?;
    fs::rename(work.join("target/release/caulk"), program)?;
    Ok(fs::remove_dir_all(work)?)
}

fn git() -> Command {
    let mut git = Command::new("git");
    git.current_dir(root());
    git
}
