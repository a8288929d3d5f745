//! Builds the programs that we ship, with profile-guided optimisation (journal/profile-guided-optimisation.md).
//!
//! The compiler first builds a `caulk` that counts its branches. `caulk-lab train` gives five of those some
//! typical work, and the compiler then builds `caulk` again, knowing which code is hot.

use crate::{cargo, run, target_dir, tools};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Instant, SystemTime};

/// `caulk-lab` holds the same server, over the faulty disk. Built together, the two share its optimised code.
const PROGRAMS: [&str; 2] = ["caulk", "caulk-lab"];

/// Branches are counted crate by crate, before anything is linked. So this build can leave out link-time
/// optimisation, which is the slowest step. It must not do so through another cargo profile: that would change
/// the names of the functions, by which their counts are found again.
const INSTRUMENT: [&str; 3] = ["-Cprofile-generate", "-Clto=off", "-Clinker-plugin-lto=no"];

/// Returns the folder that holds the programs and nothing else. If no source has changed since the last call,
/// they are the same programs, byte for byte.
pub fn build() -> Result<PathBuf> {
    let profdata = tools::llvm_profdata()?;
    let (profile, out) = (work_dir().join("caulk.profdata"), target_dir().join("dist"));

    let instrumented = timed("the instrumented build", || compile(&INSTRUMENT))?;
    if is_stale(&profile, &instrumented)? {
        timed("training", || train(&instrumented, &profdata, &profile))?;
    }
    let use_profile = format!("-Cprofile-use={}", profile.display());
    let optimised = timed("the optimised build", || compile(&[&use_profile]))?;

    make_empty(&out)?;
    for program in PROGRAMS {
        fs::copy(optimised.join(program), out.join(program))?;
    }
    Ok(out)
}

fn work_dir() -> PathBuf {
    target_dir().join("pgo")
}

/// Returns the folder that the programs are in. Cargo keeps the builds with different flags apart, and puts
/// the latest there.
fn compile(flags: &[&str]) -> Result<PathBuf> {
    // With --target, the flags do not reach build scripts and macros, so both builds share those.
    let target = tools::rustc_fact("host")?;
    let mut build = cargo(["build", "--locked", "--profile", "dist", "--target", &target]);
    build.args(PROGRAMS.map(|program| format!("--package={program}"))).arg("--target-dir").arg(work_dir());
    // These also override the builder's own settings, such as a flag that tunes for the builder's processor.
    build.env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f")).env("CARGO_INCREMENTAL", "0");
    run(build)?;
    Ok(work_dir().join(target).join("dist"))
}

/// Whether either program has been built again since `profile` was made, if it ever was.
fn is_stale(profile: &Path, instrumented: &Path) -> Result<bool> {
    let modified = |path: &Path| fs::metadata(path)?.modified();
    let trained = modified(profile).unwrap_or(SystemTime::UNIX_EPOCH);
    let [caulk, lab] = PROGRAMS.map(|program| modified(&instrumented.join(program)));
    Ok(caulk?.max(lab?) > trained)
}

fn train(instrumented: &Path, profdata: &Path, profile: &Path) -> Result<()> {
    let counts = work_dir().join("counts");
    make_empty(&counts)?;
    let mut train = Command::new(instrumented.join("caulk-lab"));
    train.args(["train", "--profiles"]).arg(&counts).env("CAULK_TEST_BIN", instrumented);
    // The load generator is instrumented too, but only the nodes' counts are wanted.
    train.env("LLVM_PROFILE_FILE", "/dev/null");
    run(train)?;
    ensure!(fs::read_dir(&counts)?.next().is_some(), "no node wrote a profile into {}", counts.display());

    // Under another name at first, so that an interrupted merge is not taken for a fresh profile.
    let merged = profile.with_extension("new");
    let mut merge = Command::new(profdata);
    merge.args(["merge", "--output"]).arg(&merged).arg(&counts);
    run(merge)?;
    fs::rename(merged, profile)?;
    Ok(fs::remove_dir_all(counts)?)
}

pub fn make_empty(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder).with_context(|| format!("cannot remove {}", folder.display()))?;
    }
    Ok(fs::create_dir_all(folder)?)
}

fn timed<T>(step: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    let result = work().with_context(|| format!("{step} failed"))?;
    eprintln!("{step} took {} s", began.elapsed().as_secs());
    Ok(result)
}
