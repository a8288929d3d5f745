//! Another user of a node's machine.

use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, poll};
use std::fs;
use std::os::unix::fs::{PermissionsExt, chown, symlink};

/// They have learnt the names of the node's files, and make the directory anew with each as a link to a file of root's.
#[test]
fn a_run_directory_with_symbolic_links_in_it_is_refused() -> Result<()> {
    let mut cluster = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
    cluster.crash(&[0]);
    let (run_dir, secret) = (cluster[0].run_dir.clone(), cluster.dir().join("secret"));
    fs::write(&secret, "root's own")?;
    for file in fs::read_dir(&run_dir)?.collect::<Result<Vec<_>, _>>()? {
        fs::remove_file(file.path())?;
        symlink(&secret, file.path())?;
    }
    // Only root can give a directory away. Any user can make one that is open to all.
    chown(&run_dir, Some(1), None)
        .or_else(|_| fs::set_permissions(&run_dir, fs::Permissions::from_mode(0o777)))?;

    cluster.start(&[0])?;
    let ended = poll(PROMISED_RECOVERY, || cluster[0].exited());
    ensure!(fs::read(&secret)? == b"root's own", "the file was overwritten");
    let log = fs::read_to_string(&cluster[0].log)?;
    ensure!(ended.context("it runs")?.code() == Some(1) && log.contains("cannot use --run-dir"), "{log}");
    Ok(())
}
