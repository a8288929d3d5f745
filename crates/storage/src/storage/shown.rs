//! The last plan that `caulk recover` has shown to a person. Storage does not look inside it.
//!
//! It is kept in the name of an empty file, since the disks of a cluster that needs that command are often full or damaged.

use super::View;
use crate::envelope;
use crate::failure::{Failure, sync_file, sync_names};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::Serialize;
use serde::de::DeserializeOwned;

const MARKER_PREFIX: &str = "shown-";

impl View {
    /// Saves `plan` in place of any earlier one, unless the disk does not even take an empty file.
    pub fn mark_shown(&self, plan: &impl Serialize) -> Result<(), Failure> {
        let (disk, earlier) = (&*self.segments.disk, self.shown_markers());
        let name = format!("{MARKER_PREFIX}{}", URL_SAFE_NO_PAD.encode(envelope::encode(plan)));
        let Ok(file) = disk.create(&name) else { return Ok(()) };
        sync_file(&*file)?;
        sync_names(disk)?;
        earlier.iter().filter(|old| **old != name).for_each(|old| _ = disk.remove(old));
        Ok(())
    }

    /// A failure is ignored. A plan that comes back only makes a person look at the next one twice.
    pub fn forget_shown(&self) {
        self.shown_markers().iter().for_each(|name| _ = self.segments.disk.remove(name));
        _ = sync_names(&*self.segments.disk);
    }

    /// What [`View::mark_shown`] has saved. A crash can leave earlier ones too.
    pub fn shown<T: DeserializeOwned>(&self) -> Vec<T> {
        let decode = |name: &String| {
            postcard::from_bytes(&URL_SAFE_NO_PAD.decode(&name[MARKER_PREFIX.len()..]).ok()?).ok()
        };
        self.shown_markers().iter().filter_map(decode).collect()
    }

    fn shown_markers(&self) -> Vec<String> {
        let names = self.segments.disk.list().unwrap_or_default().into_iter().map(|(name, _)| name);
        names.filter(|name| name.starts_with(MARKER_PREFIX)).collect()
    }
}
