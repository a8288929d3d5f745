//! Tells a clone of a machine from its original, by the UUID that a hypervisor gives each (R12).
//!
//! The UUID is no part of the machine's hash in the metadata. There it would make a move of every upgrade, every rollback, and
//! every start at which it cannot be read. Instead the machine notes it, and a clone inherits that note. Only a start that has
//! both a note and a UUID, and finds that they differ, is a move.

use super::cache_file::{CacheFile, RENEW_EVERY};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_128;

/// Only root may read the first, so the shipped units copy it to the second.
const SOURCES: [&str; 2] = ["/sys/class/dmi/id/product_uuid", "/run/caulk-product_uuid"];

type Fingerprint = [u8; 16];

pub(crate) struct Hardware {
    note: CacheFile,
    own: Option<Fingerprint>,
    /// The note has another.
    has_changed: bool,
    is_clone: AtomicBool,
}

impl Hardware {
    /// An empty directory has not moved, whatever machine this one was made from. Blocks on a disk.
    pub fn of(
        data_dir: &Path,
        run_dir: &Path,
        address: &str,
        has_data: bool,
    ) -> std::io::Result<Arc<Hardware>> {
        let own = SOURCES.iter().find_map(|path| fingerprint(&std::fs::read_to_string(path).ok()?));
        let note = note(&data_dir.canonicalize()?, run_dir, address);
        Ok(Arc::new(Hardware::new(note, own, has_data)))
    }

    fn new(note: CacheFile, own: Option<Fingerprint>, has_data: bool) -> Hardware {
        let noted = own.and_then(|_| Fingerprint::try_from(note.read().ok()?).ok());
        let has_changed = noted.is_some() && noted != own;
        Hardware { note, own, has_changed, is_clone: (has_changed && has_data).into() }
    }

    /// See [`caulk_node::storage::Memory::is_clone`].
    pub fn is_clone(&self) -> bool {
        self.is_clone.load(Relaxed)
    }

    /// The old note stays until the node is proven here, since until then the disk could forget that it has moved.
    pub async fn keep_noted(self: Arc<Self>, is_proven: impl Future<Output = ()>) {
        let Some(own) = self.own else { return };
        if self.is_clone() {
            tracing::warn!(
                "this machine has a new product_uuid, as a clone has, so its disk counts as moved"
            );
        }
        if self.has_changed {
            is_proven.await;
        }
        self.is_clone.store(false, Relaxed);
        loop {
            let hardware = self.clone();
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || hardware.note.replace(&own)).await {
                let path = self.note.path();
                match self.has_changed {
                    true => {
                        tracing::warn!("every start is a move until {} is deleted: {error}", path.display())
                    }
                    false => {
                        tracing::info!("a clone will not be noticed, for want of {}: {error}", path.display())
                    }
                }
            }
            tokio::time::sleep(RENEW_EVERY).await;
        }
    }
}

/// Machines can share their cache directory and their paths, but only a clone has its original's peer `address` too.
fn note(data_dir: &Path, run_dir: &Path, address: &str) -> CacheFile {
    CacheFile::of(&format!("hardware-{:032x}", xxh3_128(address.as_bytes())), data_dir, run_dir)
}

/// Kernels and firmware have differed on the case of a UUID, and on the order of the bytes in its fields.
fn fingerprint(uuid: &str) -> Option<Fingerprint> {
    let (uuid, mut bytes) = (uuid.trim().to_ascii_lowercase(), Vec::new());
    for field in uuid.split('-') {
        let mut pairs = Vec::from_iter(field.as_bytes().chunks(2));
        pairs.sort();
        bytes.extend(pairs.concat());
    }
    (bytes.len() == 32 && bytes.iter().all(u8::is_ascii_hexdigit)).then(|| xxh3_128(&bytes).to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGINAL: &str = "4c4c4544-0051-3510-8052-b4c04f395032\n";
    const OTHER: &str = "ec2a1b37-9c1f-44d2-a0e1-5b7f3c9d8e60\n";

    #[test]
    fn only_a_uuid_that_differs_from_a_noted_one_makes_a_clone() {
        let root = tempfile::tempdir().unwrap();
        let note = || CacheFile { folder: root.path().join("cache"), name: "hardware".into() };
        let is_clone = |uuid, has_data| Hardware::new(note(), fingerprint(uuid), has_data).is_clone();
        assert!(!is_clone(OTHER, true), "an upgrade, or the first start that can read it");
        note().replace(&fingerprint(ORIGINAL).unwrap()).unwrap();
        assert!(is_clone(OTHER, true) && !is_clone(OTHER, false));
        for same_or_unknown in [ORIGINAL, "44454C4C-5100-1035-8052-B4C04F395032", "", "Not Settable"] {
            assert!(!is_clone(same_or_unknown, true), "{same_or_unknown}");
        }
    }

    /// H1580.
    #[test]
    fn members_that_share_a_cache_and_their_paths_are_no_clones_of_each_other() {
        let root = tempfile::tempdir().unwrap();
        let at = |address| CacheFile {
            folder: root.path().join("cache"),
            ..note(Path::new("/data"), Path::new("/run"), address)
        };
        at("n1:2380").replace(&fingerprint(ORIGINAL).unwrap()).unwrap();
        let is_clone = |address| Hardware::new(at(address), fingerprint(OTHER), true).is_clone();
        assert!(is_clone("n1:2380") && !is_clone("n2:2380"));
    }
}
