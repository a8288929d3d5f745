//! What the tests, lints and releases need besides Rust. All of it comes from package registries.

use crate::{cargo, in_workspace, printed, root, run, target_dir};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const CARGO_DENY_VERSION: &str = "0.22.3";
const CARGO_NEXTEST_VERSION: &str = "0.9.143";
const KUBERNETES: &str = "kubernetes-server==1.34.3";

/// A program, and the package of Debian that has it.
type FromDebian = (&'static str, &'static str);

/// To give each node its own network, mounts and clock, to drop its packets, and to make its certificate.
const FOR_NAMESPACES: &[FromDebian] = &[
    ("faketime", "faketime"),
    ("ip", "iproute2"),
    ("mount", "mount"),
    ("nft", "nftables"),
    ("openssl", "openssl"),
    ("setpriv", "util-linux"),
];
const FOR_FILE_SYSTEMS: &[FromDebian] =
    &[("mkfs.btrfs", "btrfs-progs"), ("mkfs.ext4", "e2fsprogs"), ("mkfs.xfs", "xfsprogs")];
const FOR_LIBFUZZER: &[FromDebian] = &[("c++", "g++")];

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

/// Installs a control plane under `target/`, and returns the folder with its programs. `None` without micromamba.
pub fn kubernetes() -> Result<Option<PathBuf>> {
    if !has_micromamba() {
        return Ok(None);
    }
    let home = target_dir().join("conda");
    let (prefix, installed) = (home.join("kubernetes"), home.join("installed"));
    if fs::read_to_string(&installed).ok().as_deref() != Some(KUBERNETES) {
        if prefix.exists() {
            fs::remove_dir_all(&prefix)?;
        }
        let mut create = Command::new("micromamba");
        create.args(["create", "--quiet", "--yes", "--override-channels", "--channel", "conda-forge"]);
        create.arg("--root-prefix").arg(&home).arg("--prefix").arg(&prefix).arg(KUBERNETES);
        run(create)?;
        fs::write(installed, KUBERNETES)?;
    }
    Ok(Some(prefix.join("bin")))
}

pub fn has_micromamba() -> bool {
    succeeds(Command::new("micromamba").arg("--version"))
}

pub fn namespaces() -> Result<()> {
    debian_programs(FOR_NAMESPACES)
}

/// In one go, since two runs of apt would meet at its lock.
pub fn everything_from_debian() -> Result<()> {
    debian_programs(&[FOR_NAMESPACES, FOR_FILE_SYSTEMS, FOR_LIBFUZZER].concat())
}

fn debian_programs(programs: &[FromDebian]) -> Result<()> {
    let is_missing =
        |name: &str| !std::env::split_paths(&path_with_sbin()).any(|dir| dir.join(name).exists());
    let missing: Vec<_> =
        programs.iter().filter_map(|&(name, package)| is_missing(name).then_some(package)).collect();
    if missing.is_empty() { Ok(()) } else { debian_packages(&missing) }
}

/// Debian leaves `nft` out of an ordinary user's path.
pub fn path_with_sbin() -> String {
    std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin"
}

pub fn cargo_deny() -> Result<PathBuf> {
    from_crates_io("cargo-deny", CARGO_DENY_VERSION)
}

/// The machine's own, if that is as new as `.config/nextest.toml` asks.
pub fn cargo_nextest() -> Result<PathBuf> {
    if succeeds(in_workspace("cargo-nextest").args(["nextest", "show-config", "version"])) {
        return Ok("cargo-nextest".into());
    }
    from_crates_io("cargo-nextest", CARGO_NEXTEST_VERSION)
}

/// Builds a tool under `target/`, unless that version is there. Unoptimised, it takes a few minutes of CPU.
fn from_crates_io(name: &str, version: &str) -> Result<PathBuf> {
    let home = target_dir().join(name);
    let program = home.join("bin").join(name);
    let said = printed(Command::new(&program).arg("--version")).unwrap_or_default();
    if said.split_whitespace().nth(1) != Some(version) {
        let mut install = cargo(["install", "--quiet", "--locked", "--debug", "--force", name]);
        install.args(["--version", version, "--root"]).arg(&home);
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
    ensure!(
        is_root(),
        "this needs packages that only root can install. On Debian or Ubuntu, run `sudo apt-get install {}`",
        packages.join(" ")
    );
    let install = [&["install", "--yes", "--no-install-recommends"], packages].concat();
    apt(&["update"])
        .and_then(|()| apt(&install))
        .with_context(|| format!("please install {}", packages.join(" and ")))
}

pub fn is_root() -> bool {
    Command::new("id").arg("-u").output().is_ok_and(|output| output.stdout == b"0\n")
}

fn apt(args: &[&str]) -> Result<()> {
    let mut command = Command::new("apt-get");
    command.env("DEBIAN_FRONTEND", "noninteractive").arg("-qq").args(args);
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
        if is_root() {
            apt(&["update"])?;
        }
        // Newer releases of Debian have it in a package of its own.
        let script = "{ apt-get download promtool || apt-get download prometheus; } && dpkg-deb -x *.deb .";
        let mut unpack = Command::new("sh");
        unpack.args(["-c", script]).current_dir(&home);
        run(unpack)?;
    }
    Ok(promtool)
}
