//! Opens the disk: at a start, after a failure, for a second look, or to join a cluster.

use super::{Blank, Context, ForeignPeers, Life, Occasion, Open, Replica};
use crate::config::Config;
use caulk_consensus::Time;
use caulk_storage::{Boot, Effort, Failure, Fallback, Guard, OpenError, Settings, Storage};
use std::time::Duration;

/// How long a start tries blocks that cannot be read, on a disk that otherwise works, before they count as damaged.
const TRY_UNREADABLE_FOR: Duration = Duration::from_secs(10);

/// The wait for blocks that cannot be read.
#[derive(Default)]
pub struct Unreadable {
    /// Since when every opening of the disk has met [`Failure::Unreadable`]. It is kept until the log is whole, or each
    /// second look would wait afresh.
    since: Option<Time>,
    owes_second_look: bool,
}

impl Unreadable {
    /// Whether it was a second look that met them. A quick start may not read those blocks, and its success would end the wait.
    pub fn owes_second_look(&self) -> bool {
        self.owes_second_look
    }

    pub(super) fn end_if_whole(&mut self, life: &Life) {
        self.since.take_if(|_| {
            matches!(life, Life::Open(open) if open.consensus.is_proven() && open.consensus.log().is_whole())
        });
    }
}

impl Replica {
    /// On an error the replica is left failed, and tries again by itself.
    pub(super) fn open_disk(&mut self, occasion: Occasion) -> Result<(), OpenError> {
        // Nothing may write beside the new opening.
        self.with_open(Open::end_write);
        match self.read_disk(occasion).inspect_err(|error| self.fail_to_open(error))? {
            Some(boot) => self.run_on(boot, occasion),
            None => {
                self.life = Life::Blank(Blank::default());
                self.context.set_cluster(None);
                self.context.is_guard_on_disk = false;
                self.context.version = self.context.config.versions.oldest;
            }
        }
        Ok(())
    }

    fn read_disk(&mut self, occasion: Occasion) -> Result<Option<Boot>, OpenError> {
        let cluster = match occasion {
            Occasion::Start | Occasion::SecondLook(_) => None,
            Occasion::Wiped(cluster, version) => Some((cluster, version)),
            Occasion::Founding(cluster, configuration) => Some((cluster, configuration.version())),
        };
        // An id is offered once. If the directory is wiped later, it must get another.
        let reserved = self.reserved.as_mut().and_then(|reserved| reserved.directory.take());
        let directory = reserved.or_else(|| Some(self.context.draw_directory()));
        let Context { config, machine, rng, .. } = &mut self.context;
        // Only the flags could name the voters then, and a list of this node alone may be the default, or a founder's.
        let goes_by_checkpoints = config.initial_cluster.len() > 1 || config.lists_existing_cluster;
        let fallback = Fallback { cluster, directory, goes_by_checkpoints };
        let mut settings = config.storage();
        if let Occasion::SecondLook(_) = occasion {
            settings.effort = Effort::SecondLook;
        }
        let mut open = |settings: Settings| {
            Storage::open(machine.disk.clone(), &mut *machine.memory, settings, rng.draw(), fallback)
        };
        let (mut opened, now) = (open(settings.clone()), machine.clock.now());
        let is_unreadable = matches!(opened, Err(OpenError::Disk(Failure::Unreadable(_))));
        self.unreadable.since = self.unreadable.since.or(Some(now)).filter(|_| is_unreadable);
        if self.unreadable.since.is_some_and(|since| now - since >= TRY_UNREADABLE_FOR) {
            opened = open(Settings { gives_up_unreadable: true, ..settings });
        }
        self.unreadable.owes_second_look =
            is_unreadable && opened.is_err() && matches!(occasion, Occasion::SecondLook(_));
        opened
    }

    /// Boots consensus from what was found, and tells it what this process knows besides.
    fn run_on(&mut self, mut boot: Boot, occasion: Occasion) {
        if let Occasion::Founding(cluster, configuration) = occasion
            && boot.storage.cluster() == cluster
        {
            boot.found = boot.found.founding(configuration.clone());
        }
        if !matches!(occasion, Occasion::SecondLook(_)) {
            let is_the_memos = boot.was_empty && matches!(occasion, Occasion::Start);
            self.foreign_peers = is_the_memos.then(ForeignPeers::default);
        }
        self.context.recall_voters(&boot);
        let is_unused = boot.was_empty && matches!(occasion, Occasion::Wiped(..));
        let mut open = Box::new(Open::new(&mut self.context, boot, &self.peers));
        if is_unused {
            open.consensus.handle_unused();
        }
        self.remembered.hand_to(&mut open);
        if let Occasion::SecondLook(loss) = occasion {
            open.consensus.handle_second_look(loss);
        }
        let is_new = matches!(occasion, Occasion::Founding(..));
        let heard = if is_new { Guard::Never } else { self.context.guard.min(Guard::Once) };
        self.context.guard = open.storage.guard().max(heard);
        self.follow_disk(&open.storage);
        self.life = Life::Open(open);
        self.with_open(Open::follow_version);
        self.with_open(Open::find_damage_again);
        self.save_guard();
        self.with_open(Open::flush);
    }
}

impl Context {
    /// If a disk names no members, those of `--initial-cluster` stand in for the voters. But a list of this node alone may be
    /// the default, or from before the cluster grew. The node would report a loss, and could be recovered by itself.
    fn recall_voters(&mut self, Boot { found, storage, .. }: &Boot) {
        let names_members = !found.configurations.is_empty()
            || found.metadata.as_ref().is_some_and(|metadata| metadata.configurations.newest().is_some());
        let Config { initial_cluster, name, address, .. } = &mut self.config;
        if !names_members && initial_cluster.len() == 1 {
            // A lone voter may have been moved to another address.
            let others = storage.remembered_voters().iter().filter(|it| it.0 != *name && it.1 != *address);
            initial_cluster.extend(others.cloned());
            self.contacts.note_names(initial_cluster);
        }
    }
}
