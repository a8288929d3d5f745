//! `caulk dev --fleet`: a whole fleet on one computer, with a lock of its own that every fleet command can use.

use super::order::SOCKET;
use super::supervisor::Supervisor;
use crate::fleet::files::{read_file, read_lock_if_any, unusable};
use crate::fleet::settings::ThisProgram;
use crate::fleet::writer::Writer;
use anyhow::{Context, Result, ensure};
use caulk_fleet::{Consent, Lock, Selection, Trial};
use caulk_server::process::StopSignals;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{Write, stdout};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use tokio::net::UnixListener;
use xxhash_rust::xxh3::xxh3_64;

pub async fn run(file: &Path, dir: &Path, flags: Vec<OsString>) -> Result<()> {
    read_file(file)?;
    let dir = fs::create_dir_all(dir)
        .and_then(|()| dir.canonicalize())
        .with_context(|| format!("cannot make {}", dir.display()))?;
    let claim = File::options().create(true).append(true).open(dir.join("dev.claim"))?;
    ensure!(claim.try_lock().is_ok(), "another `caulk dev` runs in {}", dir.display());
    let (lock, trial) = plan(file, &dir)?;
    if lock.tls.is_some() {
        // All three, since a later plan may come to want them.
        let issue = |kind| issue_certificates(&trial, kind);
        ["", "peer-", "monitoring-"]
            .into_iter()
            .try_for_each(issue)
            .context("cannot make the trial's certificates")?;
    }
    std::env::set_current_dir(&dir)?;
    _ = fs::remove_file(SOCKET);
    let orders = UnixListener::bind(SOCKET)?;
    fs::set_permissions(SOCKET, Permissions::from_mode(0o600))?;

    let (mut signals, greeting) = (StopSignals::catch()?, greeting(&lock, &dir));
    let mut supervisor = Supervisor::new(lock, trial, flags);
    let attend = async {
        supervisor.start_all().await?;
        // The fleet goes on if nobody reads this.
        _ = writeln!(stdout(), "{greeting}");
        supervisor.attend(orders).await
    };
    let result = tokio::select! {
        result = attend => result,
        () = signals.next() => Ok(()),
    };
    supervisor.stop_all().await;
    result
}

fn plan(file: &Path, dir: &Path) -> Result<(Lock, Trial)> {
    let name = dir.to_str().context("--dir is not valid UTF-8")?;
    // By its folder, so that trials can run side by side.
    let [second, third, ..] = xxh3_64(name.as_bytes()).to_le_bytes();
    let trial = Trial { dir: name.into(), subnet: format!("127.{}.{third}", second.clamp(1, 254)) };
    let path = dir.join("fleet.lock");
    let writer = Writer::wait_for(&path)?;
    let old = read_lock_if_any(&path)?.unwrap_or_else(|| Lock::for_trial(trial.clone()));
    ensure!(
        old.trial.as_ref() == Some(&trial),
        "{} is not of a trial in this folder; choose another --dir",
        path.display()
    );
    let plan = caulk_fleet::plan(
        &read_file(file)?,
        &old,
        Selection::default(),
        Consent::default(),
        &ThisProgram::default(),
    );
    let plan = plan.with_context(|| unusable(file))?;
    // A trial's folder for backups stands for a disk, and comes with the setting as the machines' disks do.
    if let Some(backups) = plan.lock.backups.as_ref().filter(|_| old.backups.is_none()) {
        std::fs::create_dir_all(&backups.to).with_context(|| format!("cannot make {}", backups.to))?;
    }
    writer.write(&plan.lock)?;
    plan.notes.iter().for_each(|note| _ = writeln!(stdout(), "Note: {note}"));
    let link = dir.join("fleet.yaml");
    if link.symlink_metadata().is_err() {
        std::os::unix::fs::symlink(file.canonicalize()?, link)?;
    }
    Ok((plan.lock, trial))
}

/// One certificate serves every machine that the trial can come to have, and names the default administrator.
fn issue_certificates(trial: &Trial, kind: &str) -> Result<()> {
    let folder = Path::new(&trial.dir).join("tls");
    let path = |name: &str| folder.join(format!("{kind}{name}.pem"));
    if path("ca").exists() {
        return Ok(());
    }
    // With the default, P-384, a handshake takes several times as long.
    let new_key = || KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256);
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, format!("{kind}authority of a trial"));
    let authority = CertifiedIssuer::self_signed(authority, new_key()?)?;
    let (mut subject, key) = (CertificateParams::new(Vec::from_iter(trial.addresses()))?, new_key()?);
    subject.distinguished_name.push(DnType::CommonName, "root");
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    fs::write(path("key"), key.serialize_pem())?;
    fs::write(path("cert"), subject.signed_by(&key, &authority)?.pem())?;
    Ok(fs::write(path("ca"), authority.pem())?)
}

fn greeting(lock: &Lock, dir: &Path) -> String {
    let racks = BTreeSet::from_iter(lock.machines.values().map(|machine| &machine.rack)).len();
    format!(
        "{} machines on loopback, {racks} racks, {} clusters, {}. Ctrl-C stops them, and their data stays.\n\n    cd {}\n    \
         caulk fleet apply --found\n    caulk fleet status\n",
        lock.machines.len(),
        lock.clusters.len(),
        if lock.tls.is_some() { "trial certificates" } else { "plain text" },
        dir.display()
    )
}
