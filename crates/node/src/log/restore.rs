//! `caulk restore`: writes the first files of a new cluster that does not start empty.

use crate::config::{Config, Machine};
use caulk_consensus::{Chain, Checkpoint, EntryId, Index, Metadata, Stage, Version, Write};
use caulk_kv::Store;
use caulk_storage::{self as storage, ClusterId, Failure, Guard, Storage};

/// Why a directory was not restored.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// It has files already.
    #[error("the data directory is not empty; nothing was changed")]
    NotEmpty,
    /// The disk failed, and may hold part of the state.
    #[error("{0}; empty the data directory and restore again")]
    Disk(#[from] Failure),
}

/// Gives an empty disk this state, as if the log that led to it had been trimmed. Every member must be given the same
/// `cluster`, `version` and `store`. They start unproven, so the cluster serves once all of them are up. With no `member`, the
/// disk belongs to the first that runs on it.
pub fn restore(
    member: Option<&str>,
    mut machine: Machine,
    cluster: ClusterId,
    version: Version,
    store: &Store,
) -> Result<(), RestoreError> {
    if !machine.disk.list().map_err(Failure::Write)?.is_empty() {
        return Err(RestoreError::NotEmpty);
    }
    let config = Config::new(member.unwrap_or_default().into(), String::new(), Vec::new());
    let chunks = store.chunks(config.chunk_bytes);
    // The log begins at the index of the revision, so that a forced recovery can bound the revision by counting
    // entries, even if every checkpoint is gone (R10).
    let index = Index(store.revision().0.cast_unsigned());
    let at = EntryId { index, end: machine.disk.block_bytes(), ..EntryId::GENESIS };
    let memory = &mut *machine.memory;
    memory.delete().map_err(Failure::Write)?;
    let fallback = storage::Fallback { cluster: Some((cluster, version)), directory: None };
    let mut storage = match Storage::open(machine.disk, memory, config.storage(), machine.seed, fallback) {
        Ok(Some(boot)) => boot.storage,
        Err(storage::OpenError::Disk(failure)) => return Err(failure.into()),
        Ok(None) | Err(_) => return Err(RestoreError::NotEmpty),
    };
    if store.is_auth_enabled() {
        storage.set_guard(Guard::Since(index), memory)?;
    }
    let temporary = storage.temporary_name();
    storage.checkpoints().write(at, &temporary, chunks, &mut |_| {})?;
    let checkpoints = vec![Checkpoint { at, stage: Stage::Written }];
    let metadata =
        Metadata { synced_to: Chain::at(at), trim: at, commit: at, checkpoints, ..Metadata::blank() };
    storage.write(Write::Cut(at.end), memory)?;
    Ok(storage.write(Write::Save(Box::new(metadata)), memory)?)
}
