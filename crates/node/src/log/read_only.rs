//! Lets a node whose file system is read-only tell its peers what it holds (R5).
//!
//! After a blackout a survey needs every voter, and one that cannot write would keep the others waiting for ever. But an answer
//! promises nothing, and needs no write: a disk may forget all that a start has saved, just after it has answered.
//!
//! So such a node boots consensus from what it can read, and throws its writes away. That consensus is given only questions
//! about what it holds, and never the time, and only its answers are sent. So it stays as it booted, and the next start that can
//! write finds the same. The one change is that it stops naming what it finds to be damaged, which its process remembers.
//!
//! A disk that is too full for a start to save is treated alike. Some of that start's writes may have landed, so it is read afresh
//! after each attempt. To the peers, the node has crashed in its start, and come back with a read-only disk.

use super::scrub::UnsavedDamage;
use super::unwritable::Unwritable;
use super::{Context, Open, Replica};
use crate::api::Level;
use crate::packet::Packet;
use caulk_consensus::{Member, Message, Task};
use caulk_storage::{Effort, Fallback, Settings, Storage};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// What has become of a disk that is read-only, or too full to start on.
#[derive(Default)]
pub enum ReadOnly {
    /// It is not, or has not been looked at yet.
    #[default]
    No,
    Answers(Box<Open>),
    /// What it holds is in doubt, and to settle that would take a write.
    Silent,
}

impl Replica {
    /// Opens a disk that is read-only or full, as `why` says.
    pub(super) fn settle_for_reading(&mut self, why: &str) -> ReadOnly {
        self.open_to_read(why).map_or(ReadOnly::Silent, ReadOnly::Answers)
    }

    fn open_to_read(&mut self, why: &str) -> Option<Box<Open>> {
        let Context { config, machine, rng, has_failed_to_read, .. } = &mut self.context;
        let settings = Settings { effort: Effort::SecondLook, only_reads: true, ..config.storage() };
        let fallback = Fallback { cluster: None, directory: None, goes_by_checkpoints: false };
        *has_failed_to_read = Arc::default();
        let disk =
            Arc::new(Unwritable { inner: machine.disk.clone(), has_failed: has_failed_to_read.clone() });
        let boot = Storage::open(disk, &mut *machine.memory, settings, rng.draw(), fallback);
        let mut open = Box::new(Open::new(&mut self.context, boot.ok()??, &self.peers));
        open.consensus.handle_last_look();
        self.follow_disk(&open.storage);
        let known = self.context.unsaved_damage.clone();
        if !known.is_empty() && !open.confirms_damage(&mut self.context, known) {
            return None;
        }
        open.send_answers(&mut self.context);
        self.context
            .notice(Level::Warning, format!("its disk is {why}, so it only tells its peers what it holds"));
        Some(open)
    }

    pub(super) fn answer_from_read_only_disk(&mut self, from: Member, message: &Message) {
        if let Some(ReadOnly::Answers(open)) = self.life.read_only()
            && message.asks_what_is_held()
        {
            open.consensus.remember(self.remembered.commit());
            open.consensus.handle_message(self.context.now(), from, message.clone());
            open.send_answers(&mut self.context);
        }
    }
}

impl Open {
    /// Reads again where `damage` is suspected, and no longer names what is ruined. Returns false if that is in doubt, and the
    /// node must then be silent: a read error may pass, and it takes no second look before its peers report a loss.
    pub(super) fn confirms_damage(&mut self, context: &mut Context, damage: UnsavedDamage) -> bool {
        self.find_damage(context, damage).is_ok() && !context.has_failed_to_read.load(Relaxed)
    }

    /// In place of `flush`.
    pub(super) fn send_answers(&mut self, context: &mut Context) {
        while self.consensus.has_writes() {
            while self.consensus.poll_write().is_some() {}
            let write = self.consensus.begin_sync();
            self.consensus.handle_synced(context.now(), write);
        }
        while self.consensus.poll_event().is_some() {}
        while let Some((to, message)) = self.consensus.poll_message() {
            if message.tells_what_is_held() {
                context.send(to, Packet::Consensus(Box::new(message)));
            }
        }
        while let Some(task) = self.consensus.poll_task() {
            if matches!(task, Task::Serve { .. } | Task::Verify(_)) {
                self.start_task(context, task);
            }
        }
    }
}
