//! Checks and packages what is in deploy/.

use crate::{cargo, root, run, target_dir, tools};
use anyhow::{Result, ensure};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

pub fn check_alerts() -> Result<()> {
    let promtool = tools::promtool()?;
    for args in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts-test.yml"]] {
        let mut command = Command::new(&promtool);
        command.args(args).current_dir(root().join("deploy"));
        run(command)?;
    }
    Ok(())
}

/// Builds the program that we ship, and returns its path.
pub fn build_dist() -> Result<PathBuf> {
    run(cargo(["build", "--profile", "dist", "--locked", "--package", "caulk"]))?;
    Ok(target_dir().join("dist/caulk"))
}

pub fn debian_package() -> Result<()> {
    let (program, tree) = (build_dist()?, target_dir().join("debian"));
    if tree.exists() {
        fs::remove_dir_all(&tree)?;
    }
    let install = |path: &str, mode: u32, contents: Vec<u8>| -> Result<()> {
        let path = tree.join(path);
        fs::create_dir_all(path.parent().expect("it is inside the tree"))?;
        fs::write(&path, contents)?;
        Ok(fs::set_permissions(path, fs::Permissions::from_mode(mode))?)
    };
    install("usr/bin/caulk", 0o755, fs::read(&program)?)?;
    for (path, mode, source) in [
        ("DEBIAN/postinst", 0o755, "deploy/debian/postinst"),
        ("lib/systemd/system/caulk@.service", 0o644, "deploy/caulk@.service"),
        ("lib/systemd/system/caulk-backup@.service", 0o644, "deploy/caulk-backup@.service"),
        ("lib/systemd/system/caulk-backup@.timer", 0o644, "deploy/caulk-backup@.timer"),
        ("usr/share/doc/caulk/examples/backup.env", 0o644, "deploy/backup.env"),
        ("usr/share/doc/caulk/copyright", 0o644, "LICENSE"),
        ("usr/share/doc/caulk/examples/node.env", 0o644, "deploy/node.env"),
        ("usr/share/doc/caulk/examples/alerts.yml", 0o644, "deploy/alerts.yml"),
        ("usr/share/doc/caulk/examples/dashboard.json", 0o644, "deploy/dashboard.json"),
    ] {
        install(path, mode, fs::read(root().join(source))?)?;
    }
    for (path, shell) in [
        ("usr/share/bash-completion/completions/caulk", "bash"),
        ("usr/share/zsh/vendor-completions/_caulk", "zsh"),
        ("usr/share/fish/vendor_completions.d/caulk.fish", "fish"),
    ] {
        install(path, 0o644, printed(Command::new(&program).args(["completions", shell]))?.into())?;
    }
    // The program needs the C library that it was built against, or a newer one.
    let libc = printed(Command::new("getconf").arg("GNU_LIBC_VERSION"))?;
    let control = fs::read_to_string(root().join("deploy/debian/control"))?
        .replace("@VERSION@", env!("CARGO_PKG_VERSION"))
        .replace("@LIBC@", libc.trim_start_matches("glibc").trim())
        .replace("@ARCHITECTURE@", printed(Command::new("dpkg").arg("--print-architecture"))?.trim());
    install("DEBIAN/control", 0o644, control.into())?;

    let mut build = Command::new("dpkg-deb");
    build.args(["--root-owner-group", "--build"]).arg(&tree).arg(target_dir());
    run(build)
}

fn printed(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed");
    Ok(String::from_utf8(output.stdout)?)
}
