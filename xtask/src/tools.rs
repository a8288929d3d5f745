//! What the tests, lints and releases need besides Rust. All of it comes from package registries.

use crate::{cargo, printed, root, run, target_dir};
use anyhow::{Context, Result};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const CARGO_DENY_VERSION: &str = "0.22.3";

/// Installs `xtask/requirements.txt` under `target/`, and returns the folder with its programs.
pub fn python_packages() -> Result<PathBuf> {
    let list = root().join("xtask/requirements.txt");
    let home = target_dir().join("python");
    let (bin, installed) = (home.join("bin"), home.join("requirements.txt"));
    if fs::read(&installed).ok() == Some(fs::read(&list)?)
        && succeeds(Command::new(bin.join("pip")).arg("-V"))
    {
        return Ok(bin);
    }
    if !succeeds(Command::new("python3").args(["-c", "import ensurepip, venv"])) {
        debian_packages(&["openssl", "python3", "python3-venv"])?;
    }
    let mut make = Command::new("python3");
    make.args(["-m", "venv", "--clear"]).arg(&home);
    run(make)?;
    let mut install = Command::new(bin.join("pip"));
    install.args(["install", "--quiet", "--disable-pip-version-check", "--requirement"]).arg(&list);
    run(install)?;
    fs::copy(list, installed)?;
    Ok(bin)
}

/// What the audit needs to give each node a network and mounts of its own, to drop its packets, and to make its certificate.
pub fn namespaces() -> Result<()> {
    let programs = [
        ("ip", "iproute2"),
        ("mount", "mount"),
        ("nft", "nftables"),
        ("openssl", "openssl"),
        ("setpriv", "util-linux"),
    ];
    let is_missing =
        |name: &str| !std::env::split_paths(&path_with_sbin()).any(|dir| dir.join(name).exists());
    let missing: Vec<_> =
        programs.into_iter().filter_map(|(name, package)| is_missing(name).then_some(package)).collect();
    if missing.is_empty() { Ok(()) } else { debian_packages(&missing) }
}

/// Debian leaves `nft` out of an ordinary user's path.
pub fn path_with_sbin() -> String {
    std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin"
}

/// Builds cargo-deny under `target/`, unless that version is there. Unoptimised, it takes two minutes of CPU.
pub fn cargo_deny() -> Result<PathBuf> {
    let home = target_dir().join("cargo-deny");
    let program = home.join("bin/cargo-deny");
    let version = Command::new(&program).arg("--version").output().map(|output| output.stdout);
    if version.ok() != Some(format!("cargo-deny {CARGO_DENY_VERSION}\n").into()) {
        let mut install = cargo(["install", "--quiet", "--locked", "--debug", "--force", "cargo-deny"]);
        install.args(["--version", CARGO_DENY_VERSION, "--root"]).arg(&home);
        run(install)?;
    }
    Ok(program)
}

/// The tool that merges profiles. It must be of the same LLVM as the compiler, because their format changes.
pub fn llvm_profdata() -> Result<PathBuf> {
    let version = rustc_fact("LLVM version")?;
    let major = version.split('.').next().unwrap_or_default();
    let libraries = printed(Command::new("rustc").args(["--print", "target-libdir"]))?;
    let rustups = Path::new(libraries.trim()).with_file_name("bin/llvm-profdata");
    let debians = PathBuf::from(format!("llvm-profdata-{major}"));
    let fits = |tool: &PathBuf| {
        printed(Command::new(tool).arg("--version"))
            .is_ok_and(|said| said.contains(&format!("version {major}.")))
    };
    if let Some(tool) = [rustups, debians.clone(), "llvm-profdata".into()].into_iter().find(fits) {
        return Ok(tool);
    }
    debian_packages(&[&format!("llvm-{major}")]).with_context(|| {
        format!(
            "this needs llvm-profdata of LLVM {major}: run `rustup component add llvm-tools`, \
             or install your system's package of LLVM {major}"
        )
    })?;
    Ok(debians)
}

/// One line of `rustc -vV`, such as `host`.
pub fn rustc_fact(name: &str) -> Result<String> {
    let facts = printed(Command::new("rustc").arg("-vV"))?;
    let fact = facts.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    Ok(fact.with_context(|| format!("`rustc -vV` shows no {name}"))?.into())
}

fn debian_packages(packages: &[&str]) -> Result<()> {
    let install = [&["install", "--yes", "--no-install-recommends"], packages].concat();
    apt(&["update"])
        .and_then(|()| apt(&install))
        .with_context(|| format!("please install {}", packages.join(" and ")))
}

pub fn is_root() -> bool {
    Command::new("id").arg("-u").output().is_ok_and(|output| output.stdout == b"0\n")
}

fn apt(args: &[&str]) -> Result<()> {
    let mut command = Command::new(if is_root() { "env" } else { "sudo" });
    command.args(["DEBIAN_FRONTEND=noninteractive", "apt-get", "-qq"]).args(args);
    run(command)
}

fn succeeds(command: &mut Command) -> bool {
    command.output().is_ok_and(|output| output.status.success())
}

/// Unpacked under `target/`, because installing Debian's package would also start a Prometheus server.
pub fn promtool() -> Result<PathBuf> {
    let home = target_dir().join("prometheus");
    let promtool = home.join("usr/bin/promtool");
    if succeeds(Command::new("promtool").arg("--version")) {
        return Ok("promtool".into());
    }
    if !promtool.exists() {
        fs::create_dir_all(&home)?;
        apt(&["update"])?;
        // Newer releases of Debian have it in a package of its own.
        let script = "{ apt-get download promtool || apt-get download prometheus; } && dpkg-deb -x *.deb .";
        let mut unpack = Command::new("sh");
        unpack.args(["-c", script]).current_dir(&home);
        run(unpack)?;
    }
    Ok(promtool)
}
