//! Carries the maps of headers from one run to the next. Without them, a node would read its whole log once more after each start, only to
//! learn which blocks of each trimmed segment need the fill (journal/fewer-bytes.md).

use super::Outcome;
use crate::job::Priority;
use crate::log::{Context, Open};
use caulk_storage::{Failure, SavedMaps};

/// Each save has all the maps, so a longer log is saved less often. A start lacks the maps of about this part of it.
const SAVES_PER_LOG: u64 = 32;

/// One job at a time has the files.
#[derive(Clone, Copy, Default)]
pub(super) enum Maps {
    #[default]
    Unread,
    Busy,
    Idle,
}

impl Open {
    pub(super) fn keep_maps(&mut self, context: &mut Context) {
        let (log, config) = (self.consensus.log(), &context.config);
        match self.room.maps {
            Maps::Busy => return,
            Maps::Unread if !config.is_worth_an_index(log.holdings().bytes()) => return,
            // At once, since the first word from a leader may trim the log.
            Maps::Unread => {
                let files = self.storage.map_files();
                self.start(context, "maps", Priority::Room, move |_| Outcome::Mapped(files.read()));
            }
            Maps::Idle => {
                let unsaved = self.storage.bytes_with_unsaved_maps();
                let is_due = unsaved > 0
                    && config.is_worth_an_index(unsaved)
                    && unsaved * SAVES_PER_LOG >= log.holdings().bytes();
                if !is_due || !self.can_spare(context, 0) {
                    return;
                }
                self.storage.errand(
                    |storage| Ok(storage.maps_for_saving()),
                    |open, context, maps| {
                        let files = open.storage.map_files();
                        open.start(context, "maps", Priority::Room, move |_| {
                            // The next save has them all again.
                            _ = files.write(&maps);
                            Outcome::Mapped(None)
                        });
                        Ok(())
                    },
                );
            }
        }
        self.room.maps = Maps::Busy;
    }

    /// Maps are found once after a start. The node waits for its write then, since no cut may come between the holdings and their use.
    pub(super) fn on_mapped(
        &mut self,
        context: &mut Context,
        found: Option<SavedMaps>,
    ) -> Result<(), Failure> {
        self.room.maps = Maps::Idle;
        if let Some(saved) = found {
            self.end_write(context)?;
            let log = self.consensus.log();
            // Nobody reads trimmed log. Only the first check of the blank space would find damage that it took while the node was down.
            let trim = if self.scrubber.has_come_to_blank_space() { 0 } else { log.trim().end };
            self.storage.at_home(|storage| storage.adopt_maps(saved, log.holdings(), trim));
        }
        Ok(())
    }
}
