//! The way by which the record of a whole disk reaches the node.

use super::{Handle, Input};
use crate::host::DiskRecorder;
use caulk_node::DiskRecord;
use std::time::Duration;
use tokio::task::spawn_blocking;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A keeper has next to nothing else to wake for, and only a power-safe one goes by its record.
const KEEPER_LOOKS_EVERY: Duration = Duration::from_secs(5);

impl Handle {
    /// Runs as long as the node.
    pub(crate) async fn follow_disk_record(self, mut recorder: DiskRecorder, is_keeper: bool) {
        let (mut told, mut may_write, mut has_failed) = (DiskRecord::Clear, false, false);
        loop {
            let look = move || {
                let followed = if may_write { recorder.follow() } else { Ok(()) };
                let (record, shared) = recorder.look();
                (recorder, record, followed.and(shared))
            };
            let Ok((back, record, result)) = spawn_blocking(look).await else { return };
            if let Err(error) = result
                && !std::mem::replace(&mut has_failed, true)
            {
                tracing::warn!("cannot keep every copy of this disk's record of dropped syncs: {error}");
            }
            // A node that opens its disk again must hear it again.
            if let Some(record) = record.filter(|&record| record != told || record != DiskRecord::Clear) {
                if told == DiskRecord::Clear && record == DiskRecord::Warned {
                    tracing::warn!("another node on this disk has found that it drops synced writes");
                }
                told = record;
                self.0.inbox.post(Input::DiskRecord(record));
            }
            // A node that is still on its way back from an outage has no sync to spare for its metadata.
            let was_tried = may_write;
            may_write = record.is_none() && (is_keeper || self.status().await.counts);
            recorder = back;
            if was_tried || !may_write {
                tokio::time::sleep(if is_keeper { KEEPER_LOOKS_EVERY } else { LOOK_EVERY }).await;
            }
        }
    }
}
