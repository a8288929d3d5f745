//! `caulk restore`: one member's data directory, for a new cluster that begins with a backup.

use crate::backup;
use crate::host::{Monotonic, RunDir};
use crate::serve::open_data_dir;
use crate::settings::{Url, parse_member};
use anyhow::{Context, Result, ensure};
use caulk_node::kv::{Revision, Store};
use caulk_node::{ClusterId, Machine};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

/// etcdutl's flags.
#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    /// What `etcdctl snapshot save` or `caulk import` wrote
    file: PathBuf,
    /// The member's new data directory. It must be empty, or not exist
    #[arg(long, env = "CAULK_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// The member that it is for [default: whichever is first started on it]
    #[arg(long, env = "CAULK_NAME")]
    name: Option<String>,
    /// The new cluster's members. The same for every one of them
    #[arg(long, env = "CAULK_INITIAL_CLUSTER", value_name = "NAME=URL")]
    #[arg(value_delimiter = ',', value_parser = parse_member)]
    initial_cluster: Vec<(String, Url)>,
    /// The same for every member, and new each time that one backup is restored
    #[arg(long, env = "CAULK_INITIAL_CLUSTER_TOKEN", value_name = "TOKEN", default_value = "etcd-cluster")]
    initial_cluster_token: String,
    /// Go on from this far above the backup's revision, so that no client sees it fall. The same for every member
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(i64).range(0..))]
    bump_revision: i64,
    /// Accepted for etcdutl's sake: a backup has no history, so all is compacted in any case
    #[arg(long)]
    mark_compacted: bool,
    /// Accepted for etcdutl's sake: addresses are taken from `caulk serve`
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    initial_advertise_peer_urls: Vec<Url>,
    /// As for `caulk serve`: what it remembers of an earlier node at --data-dir is deleted
    #[arg(long, env = "CAULK_RUN_DIR", value_name = "DIR")]
    run_dir: Option<PathBuf>,
}

pub struct Restored {
    pub cluster: ClusterId,
    pub store: Store,
}

/// Nothing is written unless the whole backup verifies and loads.
pub fn restore(args: &RestoreArgs) -> Result<Restored> {
    let members: BTreeSet<&str> = args.initial_cluster.iter().map(|(name, _)| name.as_str()).collect();
    if let Some(name) = args.name.as_deref() {
        ensure!(members.is_empty() || members.contains(name), "--name {name} is not in --initial-cluster");
    }
    let backup::Backup { mut store, version, digest } = backup::load(&args.file)
        .with_context(|| format!("nothing was changed, for {} cannot be used", args.file.display()))?;
    let bumped = Revision(store.revision().0.saturating_add(args.bump_revision));
    ensure!(
        args.bump_revision == 0 || bumped <= Revision::HIGHEST_ASKED,
        "--bump-revision {} would take the revision above {}; nothing was changed",
        args.bump_revision,
        Revision::HIGHEST_ASKED.0
    );
    store.detach_from_log(bumped);

    // Members that were restored differently must not take each other for peers.
    let recipe = format!("{members:?} {:?} {}", args.initial_cluster_token, args.bump_revision);
    let id = Sha256::new_with_prefix(digest).chain_update(recipe).finalize();
    let cluster = ClusterId(u128::from_le_bytes(*id.first_chunk().expect("a digest is longer")));

    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let disk = open_data_dir(&args.data_dir)?;
    let memory = Box::new(RunDir::open(args.run_dir.as_deref())?.memory(&args.data_dir)?);
    let machine = Machine { disk, memory, clock: Arc::new(Monotonic), seed: rand::random() };
    caulk_node::restore(args.name.as_deref(), machine, cluster, version, &store)?;
    Ok(Restored { cluster, store })
}
