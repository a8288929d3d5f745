//! The last two releases, built from their own commits, for the test of upgrades.
//!
//! Today's code at an old version of the formats is no substitute: it would share any mistake with today's program.

use crate::{cargo, printed, root, run, target_dir};
use anyhow::Result;
use std::fs;
use std::path::Path;
use std::process::Command;

/// Each program's name, and its commit. The oldest is first.
const RELEASES: [(&str, &str); 2] = [
    ("caulk-0.3", "a1487ebf196b72c4edc6277a110bdc8a2506a05f"),
    ("caulk-0.4", "5d6fa5e92fa280874bbe1723fc3f7c3ec2a5f2b6"),
];

/// As in a shallow clone or an archive. A full clone that lacks the commit has no such excuse, and fails to build it.
pub fn is_beyond_the_history() -> bool {
    let is_shallow = printed(git().args(["rev-parse", "--is-shallow-repository"]));
    let is_cut = !root().join(".git").exists() || is_shallow.is_ok_and(|said| said.trim() == "true");
    is_cut && printed(git().args(["cat-file", "-e", RELEASES[0].1])).is_err()
}

/// Puts those programs in the folder `programs`.
pub fn build(programs: &Path) -> Result<()> {
    let home = target_dir().join("released");
    let work = home.join("work");
    fs::create_dir_all(programs)?;
    for (name, commit) in RELEASES {
        let kept = home.join(name);
        if !kept.exists() {
            if is_beyond_the_history() {
                eprintln!("{name} is not built, since this tree lacks some history: use a full clone");
                continue;
            }
            build_in(&work, commit, &kept)?;
        }
        // A copy over the old file would fail while that is running.
        _ = fs::remove_file(programs.join(name));
        fs::hard_link(kept, programs.join(name))?;
    }
    if work.exists() {
        fs::remove_dir_all(work)?;
    }
    Ok(())
}

/// The releases share the builds of their dependencies.
fn build_in(work: &Path, commit: &str, program: &Path) -> Result<()> {
    let (archive, sources) = (work.join("sources.tar"), work.join(commit));
    fs::create_dir_all(&sources)?;
    printed(git().args(["archive", commit, "--output"]).arg(&archive))?;
    // Newer than any earlier build, so that cargo takes none of that release's crates for this one's.
    printed(Command::new("tar").arg("-xmf").arg(&archive).current_dir(&sources))?;
    let mut build =
        cargo(["build", "--quiet", "--release", "--locked", "--package=caulk", "--target-dir=../target"]);
    build.current_dir(sources).env("CARGO_PROFILE_RELEASE_DEBUG", "false");
    run(build)?;
    Ok(fs::rename(work.join("target/release/caulk"), program)?)
}

fn git() -> Command {
    let mut git = Command::new("git");
    git.current_dir(root());
    git
}
