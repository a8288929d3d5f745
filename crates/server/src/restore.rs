//! `caulk restore`: puts a backup into one member's data directory. `restoring` has the rest, which its first start does.

use crate::archive::{Archive, Moment};
use crate::backup::{self, Stamp};
use crate::etcd_snapshot::{self};
use crate::restoring::Note;
use crate::serve::open_data_dir;
use crate::settings::{Url, parse_member};
use anyhow::{Context, Result, ensure};
use caulk_node::kv::{Revision, Store};
use caulk_node::storage::{Disk, PACKED_BACKUP};
use caulk_node::{LONG_REVISION, MAX_VOTERS, Version};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

/// etcdutl's flags.
#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    /// What `etcdctl snapshot save` wrote, of caulk or of etcd 3.4 to 3.7, or what `caulk import` did. With --at, the folder of `caulk backup follow`
    file: PathBuf,
    /// The moment to restore from that folder: a revision, a time in UTC such as 2027-01-05T06:15:00Z, or `latest`
    #[arg(long, value_name = "MOMENT")]
    at: Option<Moment>,
    /// The member's new data directory. It must be empty, or not exist
    #[arg(long, env = "CAULK_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// The member that it is for [default: whichever is first started on it]
    #[arg(long, env = "CAULK_NAME")]
    name: Option<String>,
    /// The new cluster's members. The same for every one of them [default: those that `caulk serve` is given]
    #[arg(long, env = "CAULK_INITIAL_CLUSTER", value_name = "NAME=URL")]
    #[arg(value_delimiter = ',', value_parser = parse_member)]
    initial_cluster: Vec<(String, Url)>,
    /// The same for every member
    #[arg(long, env = "CAULK_INITIAL_CLUSTER_TOKEN", value_name = "TOKEN", default_value = "etcd-cluster")]
    initial_cluster_token: String,
    /// Go on from more than this far above the backup's revision. The same for every member
    ///
    /// The revision is normally taken from the clock, and needs no help. Give this if the clocks are or were wrong,
    /// or as 100000000000000 if the backup's revision has at most 14 digits and clients have since seen one with more.
    /// Without it, the members wait while their clocks are unset, or not above the backup's revision
    // Lets the members begin although their clocks cannot give the revision; there is no gain to measure. Off because
    // too low a number uses revisions again that clients have seen. Give it when the members say that they wait for it,
    // or the clocks were wrong. See journal/bugs/w36-a-restore-by-clocks-that-are-behind.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(i64).range(0..))]
    bump_revision: Option<i64>,
    /// Accept a copy of a stopped etcd member's member/snap/db
    ///
    /// Unlike a snapshot it has no hash, so damage within a key or a value goes unnoticed. It also lacks the writes that
    /// its member had not applied. A file that has a hash is always checked
    // Lets a file without a hash be restored; there is no gain to measure. Off because such a file may be damaged or behind
    // without showing it. Give it when there is no snapshot. See journal/etcds-snapshots.md.
    #[arg(long)]
    skip_hash_check: bool,
    /// Accepted for etcdutl's sake: a backup has no history, so all is compacted in any case
    // Gains nothing, and so is off. Give it only to keep a script for etcdutl as it is. It has no journal entry.
    #[arg(long)]
    mark_compacted: bool,
    /// Accepted for etcdutl's sake: addresses are taken from `caulk serve`
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    initial_advertise_peer_urls: Vec<Url>,
    /// Accepted, so that it can be given the flags of `caulk serve`
    #[arg(long, env = "CAULK_RUN_DIR", value_name = "DIR")]
    run_dir: Option<PathBuf>,
}

/// What `caulk restore` has put into the directory.
pub struct Restored {
    pub store: Store,
    pub stamp: Option<Stamp>,
    /// What the operator must be told besides.
    pub warning: Option<String>,
}

/// Nothing is written unless the whole backup verifies and loads.
pub fn restore(args: &RestoreArgs) -> Result<Restored> {
    // Of several addresses for one name, the first counts.
    let named = args.initial_cluster.iter().rev().map(|(name, url)| (name.clone(), url.to_string()));
    let members = BTreeMap::from_iter(named);
    ensure!(members.len() <= MAX_VOTERS, "--initial-cluster may name at most {MAX_VOTERS} members");
    if let Some(name) = &args.name {
        ensure!(
            members.is_empty() || members.contains_key(name),
            "--name {name} is not in --initial-cluster"
        );
    }
    let (store, stamp, origin) = load(args)
        .with_context(|| format!("nothing was changed, for {} cannot be used", args.file.display()))?;
    let bump = args.bump_revision.unwrap_or(0);
    ensure!(
        bump == 0 || store.revision().0.saturating_add(bump) <= Revision::HIGHEST_ASKED.0,
        "--bump-revision {bump} would take the revision above {}; nothing was changed",
        Revision::HIGHEST_ASKED.0
    );

    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let disk = open_data_dir(&args.data_dir)?;
    ensure!(disk.list()?.is_empty(), "the data directory is not empty; nothing was changed");
    let (name, token) = (args.name.clone(), args.initial_cluster_token.clone());
    let note = Note {
        name,
        members: members.into_iter().collect(),
        token,
        bump: args.bump_revision,
        ..Note::default()
    };
    // The backup comes first, so that a directory which is half done cannot pass for a blank one.
    let write = || {
        let mut copy = File::create_new(args.data_dir.join(PACKED_BACKUP))?;
        match origin {
            Origin::Caulk { .. } => _ = io::copy(&mut File::open(&args.file)?, &mut copy)?,
            Origin::Archive(version) => backup::write_store(version, &store, stamp.as_ref(), &mut copy)?,
            Origin::Etcd { .. } => backup::write_store(
                caulk_node::Versions::SUPPORTED.newest,
                &store,
                stamp.as_ref(),
                &mut copy,
            )?,
        }
        copy.sync_all()?;
        let (_, digest) = backup::read(File::open(args.data_dir.join(PACKED_BACKUP))?, drop)?;
        ensure!(
            !matches!(&origin, Origin::Caulk { digest: loaded, .. } if *loaded != digest),
            "it has changed"
        );
        Ok(Note { digest, ..note }.save(&*disk)?)
    };
    write().context("cannot copy the backup; empty the data directory and restore again")?;
    let is_short = store.revision().0.saturating_add(bump) < LONG_REVISION.cast_signed();
    Ok(Restored { store, stamp, warning: origin.warning(is_short) })
}

/// What `etcdctl snapshot save` wrote of etcd, and what the operator must be told of it.
pub fn load_etcds_snapshot(path: &Path) -> Result<(Store, Option<String>)> {
    let file = File::open(path)?;
    ensure!(etcd_snapshot::is_bolt(&file), "it is no snapshot of etcd");
    let state = etcd_snapshot::load(&file, false)?;
    let warning = state.warning();
    Ok((state.store, warning))
}

/// Which program wrote the file.
enum Origin {
    Caulk { version: Version, digest: Vec<u8> },
    Etcd { warning: Option<String> },
    Archive(Version),
}

fn load(args: &RestoreArgs) -> Result<(Store, Option<Stamp>, Origin)> {
    if let Some(moment) = args.at {
        ensure!(!args.file.is_file(), "with --at, name the folder of `caulk backup follow`");
        let (store, stamp, version) = Archive::open(&args.file)?.state_at(moment)?;
        return Ok((store, Some(stamp), Origin::Archive(version)));
    }
    let file = File::open(&args.file)?;
    ensure!(
        !file.metadata()?.is_dir(),
        "it is a directory; in etcd's, the file is member/snap/db, and one of backups needs --at"
    );
    if etcd_snapshot::is_bolt(&file) {
        let state = etcd_snapshot::load(&file, args.skip_hash_check)?;
        let warning = state.warning();
        return Ok((state.store, None, Origin::Etcd { warning }));
    }
    let backup::Backup { store, version, digest, stamp } = backup::load(&args.file)?;
    Ok((store, stamp, Origin::Caulk { version, digest }))
}

impl Origin {
    /// `is_short` says that the new cluster's revision will be.
    fn warning(&self, is_short: bool) -> Option<String> {
        match self {
            Origin::Caulk { version: Version::FIRST, .. } if is_short => Some(format!(
                "If clients have seen a revision of 16 digits, as after a restore or recover by caulk 0.1, restore again \
                 with --bump-revision {LONG_REVISION}, or it will go back."
            )),
            Origin::Etcd { warning } => warning.clone(),
            _ => None,
        }
    }
}

/// Verifies what `caulk restore` has left in a directory, unless it has been unpacked since.
pub fn check_restored(disk: &dyn Disk, data_dir: &Path) -> Result<()> {
    let packed = data_dir.join(PACKED_BACKUP);
    if packed.exists() {
        Note::check_access(data_dir)?;
        let note = Note::read(disk).context("the restore did not finish, or its note is damaged")?;
        ensure!(backup::load(&packed)?.digest == note.digest, "the backup is not the one that was restored");
    }
    Ok(())
}
