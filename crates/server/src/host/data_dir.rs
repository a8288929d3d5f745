//! Notices that `--data-dir` has come to lead to another directory, as when a disk is mounted or unmounted there.
//!
//! Safety does not wait for this: the old directory's syncs fail from that moment. But all that the process knows is of
//! the old one, so to go on with the new one it starts afresh.

use anyhow::Result;
use caulk_node::storage::Directory;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A keeper has next to nothing else to wake for, and no client waits for it.
const KEEPER_LOOKS_EVERY: Duration = Duration::from_secs(5);
/// A path that leads nowhere may be between an unmount and a mount, or between two renames. So the directory is made only
/// after so many looks in a row.
const LOOKS_BEFORE_MAKING: u32 = 8;

/// Tells once `directory` has been displaced by one that `open` accepts. Until then the node stays up, and reports a
/// failed disk. This has a thread of its own, since looking up a path can hang.
pub(crate) fn watch(
    directory: Arc<Directory>,
    open: fn(&Path) -> Result<Arc<Directory>>,
    is_keeper: bool,
) -> io::Result<oneshot::Receiver<()>> {
    let (tell, told) = oneshot::channel();
    let watch = move || {
        let (path, mut looks, mut complaint) = (directory.path(), 0_u32, String::new());
        loop {
            std::thread::sleep(if is_keeper && looks == 0 { KEEPER_LOOKS_EVERY } else { LOOK_EVERY });
            looks = if directory.is_displaced().unwrap_or(false) { looks.saturating_add(1) } else { 0 };
            if looks == 0 || looks < LOOKS_BEFORE_MAKING && !path.exists() {
                continue;
            }
            match open(path).map_err(|error| format!("{error:#}")) {
                Ok(_) => break,
                Err(error) if error == complaint => {}
                Err(error) => {
                    tracing::error!("the data directory has been replaced, and {error}");
                    complaint = error;
                }
            }
        }
        tracing::warn!("{} is now another directory: starting afresh on that one", path.display());
        _ = tell.send(());
    };
    std::thread::Builder::new().name("data-dir".into()).spawn(watch)?;
    Ok(told)
}
