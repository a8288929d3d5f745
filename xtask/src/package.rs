//! Packs the program that we ship into an archive and a Debian package, which hold the same files.

use crate::dist::make_empty;
use crate::{notices, printed, root, run, target_dir, tools};
use anyhow::Result;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Files of the repository, and where each goes under `/usr`.
const COPIED: [(&str, &str); 11] = [
    ("deploy/caulk@.service", "lib/systemd/system/caulk@.service"),
    ("deploy/caulk-backup@.service", "lib/systemd/system/caulk-backup@.service"),
    ("deploy/caulk-backup@.timer", "lib/systemd/system/caulk-backup@.timer"),
    ("deploy/caulk-follow@.service", "lib/systemd/system/caulk-follow@.service"),
    ("deploy/node.env", "share/doc/caulk/examples/node.env"),
    ("deploy/keeper.env", "share/doc/caulk/examples/keeper.env"),
    ("deploy/backup.env", "share/doc/caulk/examples/backup.env"),
    ("deploy/alerts.yml", "share/doc/caulk/examples/alerts.yml"),
    ("deploy/dashboard.json", "share/doc/caulk/examples/dashboard.json"),
    ("CHANGELOG.md", "share/doc/caulk/NEWS"),
    ("LICENSE", "share/doc/caulk/LICENSE"),
];

const COMPLETIONS: [(&str, &str); 3] = [
    ("bash", "share/bash-completion/completions/caulk"),
    ("zsh", "share/zsh/vendor-completions/_caulk"),
    ("fish", "share/fish/vendor_completions.d/caulk.fish"),
];

/// Packs the `caulk` that is in `out`, and leaves the results and their checksums beside it.
pub fn pack(out: &Path) -> Result<()> {
    let tree = target_dir().join("packing");
    make_empty(&tree)?;
    fs::set_permissions(&tree, fs::Permissions::from_mode(0o755))?;
    lay_out(&out.join("caulk"), &tree.join("usr"))?;
    let mut files = vec![archive(&tree, out)?];
    match printed(Command::new("dpkg").arg("--print-architecture")) {
        Ok(architecture) => files.push(debian_package(&tree, architecture.trim(), out)?),
        Err(_) => eprintln!("warning: no Debian package is made, because dpkg is not installed"),
    }
    fs::remove_dir_all(tree)?;

    let sums = printed(Command::new("sha256sum").arg("caulk").args(files).current_dir(out))?;
    fs::write(out.join("SHA256SUMS"), &sums)?;
    print!("In {}:\n{sums}", out.display());
    Ok(())
}

fn lay_out(program: &Path, usr: &Path) -> Result<()> {
    install(usr.join("bin/caulk"), 0o755, fs::read(program)?)?;
    for (source, path) in COPIED {
        install(usr.join(path), 0o644, fs::read(root().join(source))?)?;
    }
    for (shell, path) in COMPLETIONS {
        install(usr.join(path), 0o644, printed(Command::new(program).args(["completions", shell]))?)?;
    }
    install(usr.join("share/doc/caulk/third-party-notices"), 0o644, notices::of_dependencies()?)
}

/// Returns the file's name, as does [`debian_package`].
fn archive(tree: &Path, out: &Path) -> Result<String> {
    let folder = format!("caulk-{VERSION}-{}", tools::rustc_fact("host")?);
    let name = format!("{folder}.tar.gz");
    let mut tar = Command::new("tar");
    tar.args(["--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]);
    tar.arg(format!("--transform=s/^usr/{folder}/")).arg("--file").arg(out.join(&name));
    tar.arg("usr").current_dir(tree);
    run(tar).map(|()| name)
}

fn debian_package(tree: &Path, architecture: &str, out: &Path) -> Result<String> {
    let ours = |file: &str| fs::read_to_string(root().join("deploy/debian").join(file));
    // Debian wants a changelog in its own form, and a copyright file that points to its own copy of the licence.
    let doc = tree.join("usr/share/doc/caulk");
    let date = printed(Command::new("date").arg("--rfc-email"))?;
    let changelog = ours("changelog")?.replace("@VERSION@", VERSION).replace("@DATE@", date.trim());
    install(doc.join("changelog"), 0o644, changelog)?;
    printed(Command::new("gzip").args(["--best", "--no-name", "changelog", "NEWS"]).current_dir(&doc))?;
    fs::remove_file(doc.join("LICENSE"))?;
    install(doc.join("copyright"), 0o644, ours("copyright")?)?;
    install(tree.join("usr/share/lintian/overrides/caulk"), 0o644, ours("lintian-overrides")?)?;

    // With these, `dpkg --verify` finds a program that has been damaged on its disk.
    let list_sums = ["usr", "-type", "f", "-exec", "md5sum", "{}", "+"];
    let sums = printed(Command::new("find").args(list_sums).current_dir(tree))?;
    let size = printed(Command::new("du").args(["--summarize", "-k", "usr"]).current_dir(tree))?;
    // The program needs the C library that it was built against, or a newer one.
    let libc = printed(Command::new("getconf").arg("GNU_LIBC_VERSION"))?;
    let control = ours("control")?
        .replace("@VERSION@", VERSION)
        .replace("@ARCHITECTURE@", architecture)
        .replace("@SIZE@", size.split_whitespace().next().unwrap_or_default())
        .replace("@LIBC@", libc.trim_start_matches("glibc").trim());
    install(tree.join("DEBIAN/control"), 0o644, control)?;
    install(tree.join("DEBIAN/md5sums"), 0o644, sums)?;
    for script in ["postinst", "postrm"] {
        install(tree.join("DEBIAN").join(script), 0o755, ours(script)?)?;
    }

    let name = format!("caulk_{VERSION}_{architecture}.deb");
    let mut build = Command::new("dpkg-deb");
    build.args(["--root-owner-group", "-Zgzip", "--build"]).arg(tree).arg(out.join(&name));
    run(build).map(|()| name)
}

/// The modes do not depend on the builder's umask.
fn install(path: PathBuf, mode: u32, contents: impl AsRef<[u8]>) -> Result<()> {
    let missing: Vec<&Path> = path.ancestors().skip(1).take_while(|folder| !folder.exists()).collect();
    for folder in missing.into_iter().rev() {
        fs::create_dir(folder)?;
        fs::set_permissions(folder, fs::Permissions::from_mode(0o755))?;
    }
    fs::write(&path, contents)?;
    Ok(fs::set_permissions(path, fs::Permissions::from_mode(mode))?)
}
