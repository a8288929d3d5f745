//! The replica while its disk has failed. It acknowledges nothing, and tries the disk again several times a second.

use super::read_only::ReadOnly;
use super::{Context, Life, Occasion, RanOut, Replica};
use crate::api::Level;
use crate::config::VerifyOnStart;
use crate::job::Unpaced;
use caulk_consensus::Time;
use caulk_storage::{Failure, OpenError, Refusal, Storage};

#[derive(Default)]
pub struct Failed {
    error: String,
    retry_at: Time,
    /// What was open when files were taken from under it.
    displaced: Option<Storage>,
    read_only: ReadOnly,
}

impl Failed {
    pub fn error(&self) -> &str {
        &self.error
    }

    pub fn retry_at(&self) -> Time {
        self.retry_at
    }
}

impl Life {
    /// A disk that had failed already keeps whatever else is known of it.
    pub(super) fn fail(&mut self, error: String, retry_at: Time) -> &mut Failed {
        if !matches!(self, Life::Failed(_)) {
            *self = Life::Failed(Box::default());
        }
        let Life::Failed(failed) = self else { unreachable!("it has just failed") };
        (failed.error, failed.retry_at) = (error, retry_at);
        failed
    }

    /// `None` unless the disk has failed.
    pub(super) fn read_only(&mut self) -> Option<&mut ReadOnly> {
        if let Life::Failed(failed) = self { Some(&mut failed.read_only) } else { None }
    }
}

impl Replica {
    pub(super) fn fail(&mut self, failure: &dyn std::error::Error) -> &mut Failed {
        let error = failure.to_string();
        if !matches!(&self.life, Life::Failed(known) if known.error == error) {
            let text = format!("{error}. This node acknowledges nothing until it can use its disk again");
            self.context.notice(Level::Error, text);
        }
        self.reserved = None;
        self.life.fail(error, self.now() + self.context.config.election_timeout / 4)
    }

    pub(super) fn close(&mut self, storage: Storage, failure: Failure) {
        let (now, since) = (self.now(), &mut self.context.full_since);
        self.context.ran_out = failure
            .is_disk_full()
            .then(|| RanOut::new(now, storage.view().free_bytes()).after_failures(*since.get_or_insert(now)));
        if failure.is_displacement() {
            self.fail(&failure).displaced = Some(storage);
        } else {
            let failure = storage.close(failure, &mut *self.context.machine.memory);
            self.fail(&failure);
        }
    }

    pub(super) fn fail_to_open(&mut self, error: &OpenError) {
        let is_read_only = matches!(error, OpenError::Disk(failure) if failure.is_read_only());
        let read_only = match self.life.read_only().map(std::mem::take).unwrap_or_default() {
            _ if !is_read_only => ReadOnly::No,
            ReadOnly::No => self.settle_for_reading("read-only"),
            known => known,
        };
        if let OpenError::Refused(Refusal::Packed) = error {
            // This is the usual way for a restored member to begin, and so is not logged as a failure.
            self.life.fail(error.to_string(), self.now());
        }
        let Context { config, machine, cluster, .. } = &self.context;
        if cluster.is_none() && matches!(error, OpenError::Disk(_)) {
            let found = Storage::cluster_of(&*machine.disk, &config.storage().owner);
            self.context.set_cluster(found);
        }
        if matches!(error, OpenError::Disk(failure) if failure.is_disk_full()) {
            self.note_no_room();
        }
        self.fail(error).read_only = read_only;
    }

    fn note_no_room(&mut self) {
        self.context.ran_out = Some(RanOut::new(self.now(), self.context.machine.disk.free_bytes()));
    }

    /// Tries the disk again, and answers from it if that finds no room.
    pub(super) fn retry_disk_or_answer(&mut self) {
        let now = self.now();
        let Life::Failed(failed) = &mut self.life else { return };
        // An attempt ends the fetches that are being served, so it waits for a reason.
        if let (ReadOnly::Answers(open), Some(ran_out)) = (&failed.read_only, self.context.ran_out)
            && !ran_out.may_be_over(now, open.storage.free_bytes(), 1)
        {
            failed.retry_at = now + self.context.config.election_timeout / 4;
            return;
        }
        let (was_silent, displaced) = (matches!(failed.read_only, ReadOnly::Silent), failed.displaced.take());
        self.retry_disk(displaced);
        if matches!(self.life, Life::Failed(_)) && self.context.ran_out.is_some_and(|it| it.is_since(now)) {
            let read_only = if was_silent { ReadOnly::Silent } else { self.settle_for_reading("full") };
            *self.life.read_only().expect("reading mends no disk") = read_only;
            // The pause begins only now, however long that took.
            self.note_no_room();
        }
    }

    fn retry_disk(&mut self, displaced: Option<Storage>) {
        if let Some(mut storage) = displaced
            && let Err(failure) = storage.restore_metadata()
        {
            return self.close(storage, failure);
        }
        let is_start = !self.unreadable.owes_second_look();
        _ = self.open_disk(if is_start { Occasion::Start } else { Occasion::SecondLook(None) });
        // Storage has read the whole log again, but not the checkpoints.
        if is_start && self.context.config.verify_on_start == VerifyOnStart::Full {
            self.with_open(|open, context| open.verify_on_start(context, &mut Unpaced));
        }
    }
}
