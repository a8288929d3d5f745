//! The faults themselves. Which to apply, and when, is up to a schedule or a script.

use super::dice::Dice;
use super::fault_kinds::{DiskDamage, Kill};
use super::oracle::Cause;
use super::outcome::Check;
use super::setup::BLOCK_BYTES;
use super::trace::note;
use super::world::World;
use crate::disk::damage::{self, Backup, Harm, Spot};
use crate::disk::{Medium, PowerLoss, Remains, lose_power};
use crate::nodes::NodeId;
use caulk_consensus::{Link, Offset};
use caulk_storage::Disk;
use std::time::Duration;

impl World {
    /// The power can also fail on a machine whose node is already down.
    pub fn kill(&mut self, member: NodeId, kill: Kill) -> Check {
        if self.is_cold(member) && !matches!(kill, Kill::Crash) {
            self.tally.add("power losses of a cold node", 1);
        }
        let was_running = self.end_process(member);
        self.tell_oracle_of_keepers();
        match kill {
            Kill::Crash if was_running => {
                note!(self, Story, "{member:?} CRASHES");
                self.hint_links(member, Link::Closed);
            }
            Kill::Crash => {}
            Kill::PowerLoss { forget, remains } if member.is_keeper() => {
                self.tally.add("power losses of a keeper", 1);
                // To forget more than W is to be put back to an image.
                let is_kept =
                    self.setup.safe_disks.contains(member) && forget <= self.setup.config.fsync_window;
                let forget = if is_kept { Duration::ZERO } else { forget };
                self.cut_power(member, forget, remains, Offset::MAX);
                self.reboot(member, was_running);
            }
            Kill::PowerLoss { forget, remains } => {
                self.lose_power(member, was_running, forget, remains, Offset::MAX)
            }
            Kill::DropsBlocks { keeps_from } => {
                let window = self.setup.config.fsync_window;
                self.lose_power(member, was_running, window, Remains::Nothing, keeps_from)
            }
        }
        self.tally.add("crashes", was_running.into());
        Ok(())
    }

    fn lose_power(
        &mut self,
        member: NodeId,
        was_running: bool,
        forget: Duration,
        remains: Remains,
        keeps_from: Offset,
    ) {
        self.tally.add("power losses", 1);
        self.oracle.handle_memo_lost(member);
        if forget.is_zero() && remains == Remains::Garbled {
            self.oracle.note_what_is_synced(member);
        }
        if !self.cut_power(member, forget, remains, keeps_from) {
            self.cut_power(member, Duration::ZERO, Remains::All, Offset::MAX);
        } else {
            self.oracle.handle_going_back(member, forget);
        }
        self.reboot(member, was_running);
    }

    fn reboot(&mut self, member: NodeId, was_running: bool) {
        self[member].host.state().reboot();
        if was_running && self.rng.percent(30) {
            self.hint_links(member, Link::Lost);
        }
    }

    /// Strikes after `calls` more changes to the disk or the memo, in the middle of whatever the node is doing.
    pub fn light_fuse(&mut self, member: NodeId, calls: u32, kill: Kill) {
        self[member].host.state().fuse = Some(calls);
        self[member].pending_kill = Some(kill);
    }

    /// Garbles the next write that shares a block with other entries.
    pub fn set_trap(&mut self, member: NodeId) {
        self[member].host.state().trap = true;
        self[member].pending_kill =
            Some(Kill::PowerLoss { forget: Duration::ZERO, remains: Remains::Garbled });
    }

    pub fn put_out_fuse(&mut self, member: NodeId) -> Option<Kill> {
        self[member].host.state().fuse = None;
        self[member].host.state().trap = false;
        self[member].host.state().dies_after_log_write = false;
        self[member].pending_kill.take()
    }

    pub(super) fn handle_blown(&mut self, member: NodeId) -> Check {
        note!(self, Story, "{member:?} is struck in the middle of its work");
        self.tally.add("crashes between two calls to the disk", 1);
        // One that was still starting is not yet a process.
        self.tally.add("crashes", self[member].process.is_none().into());
        let kill = self[member].pending_kill.expect("a lit fuse leads somewhere");
        self.kill(member, kill)
    }

    /// Returns whether there was one.
    pub(super) fn end_process(&mut self, member: NodeId) -> bool {
        let process = self[member].process.take();
        if let Some(process) = &process {
            self.count_work(&process.status);
        }
        let was_running = process.is_some();
        // Whatever it might do on being dropped, a killed process does not.
        self[member].host.state().blown = true;
        drop(process);
        self.clients.handle_death(member);
        self.put_out_fuse(member);
        let mut host = self[member].host.state();
        host.blown = false;
        host.unlinked.clear();
        host.advance(self.now);
        was_running
    }

    fn cut_power(&mut self, member: NodeId, forget: Duration, remains: Remains, keeps_from: Offset) -> bool {
        self.try_fault(member, |world| {
            let host = world[member].host.clone();
            let loss = PowerLoss { at: host.state().ticks(), forget, remains };
            let kept = world.oracle.intact(member, keeps_from..Offset::MAX);
            let aftermath = lose_power(&*host.disk, loss, &mut world.rng).expect("memory does not fail");
            kept.iter().for_each(|entry| world.oracle.resurface(member, entry));
            note!(world, Story, "{member:?} LOSES POWER: {remains:?} of the last {forget:?}, {aftermath:?}");
            world.tally.add("power losses that tore a write", (aftermath.torn > 0).into());
            let is_recycled = world.oracle.ends_in_recycled_segment(member);
            world.tally.add("power losses in a recycled segment", is_recycled.into());
            let is_torn = is_recycled && aftermath.torn > 0;
            world.tally.add("power losses in a recycled segment that tore a write", is_torn.into());
            world.tally.add("power losses that undid a sync", (aftermath.broken_promises > 0).into());
            // The slowest clock takes a ninth longer over it.
            let since = world.now.saturating_sub(forget * 10 / 9);
            Cause::PowerLoss {
                lied: aftermath.broken_promises > 0,
                torn: aftermath.torn > 0,
                garbled: aftermath.garbled > 0,
                since,
            }
        })
    }

    /// After a power loss: the end of a write gives way to the `old` bytes at `spot`, even if its sync had returned.
    pub fn tear_at(&mut self, member: NodeId, spot: &Spot, old: &[u8]) {
        self.try_fault(member, |world| {
            note!(world, Story, "{member:?} IS TORN at {spot}");
            let file = world[member].host.disk.open(&spot.file).expect("the file is there");
            file.write(spot.offset, old).and_then(|()| file.sync()).expect("memory does not fail");
            let since = world.now.saturating_sub(world.setup.config.fsync_window);
            Cause::PowerLoss { lied: true, torn: true, garbled: false, since }
        });
        self.tally.add("synced writes torn", 1);
    }

    pub fn back_up(&mut self, member: NodeId) {
        self[member].backup = Backup::take(&*self[member].host.disk).ok();
    }

    pub fn damage_disk(&mut self, member: NodeId, disk_damage: DiskDamage) {
        let unmounted = matches!(disk_damage, DiskDamage::Remount(_)).then(|| {
            self[member].host.disk.settle().expect("memory does not fail");
            self[member].host.disk.image()
        });
        let applied = self.try_fault(member, |world| {
            note!(world, Story, "{member:?} IS DAMAGED: {disk_damage:?}");
            let (host, backup) = (world[member].host.clone(), world[member].backup.clone());
            let disk = &*host.disk;
            let done = match &disk_damage {
                DiskDamage::At(harm, spot) => {
                    let open_file = disk.open(&spot.file).ok().filter(|_| *harm == Harm::Remove);
                    host.state().unlinked.extend(open_file.map(|file| (spot.file.clone(), file)));
                    harm.apply(disk, spot)
                }
                DiskDamage::Unreadable(spot) => {
                    disk.open(&spot.file).and_then(|file| file.origin()).map(|origin| {
                        host.state().unreadable.push((origin.inode, spot.offset / BLOCK_BYTES * BLOCK_BYTES));
                    })
                }
                DiskDamage::AllMetadata => damage::ruin_metadata(disk, &mut world.rng),
                DiskDamage::Wipe | DiskDamage::Remount(None) => damage::wipe(disk),
                DiskDamage::Remount(Some(place)) => {
                    disk.mount(world[member].shelf[*place].clone());
                    Ok(())
                }
                DiskDamage::OlderCopy => backup.expect("a backup comes first").put_back(disk),
            };
            done.expect("the file is there");
            Cause::DiskDamage(disk_damage.clone())
        });
        if let (true, DiskDamage::Remount(place)) = (applied, &disk_damage) {
            place.iter().for_each(|&place| drop(self[member].shelf.remove(place)));
            self[member].shelf.extend(unmounted);
        }
        let name = match disk_damage {
            DiskDamage::Remount(None) => "empty directories mounted",
            DiskDamage::Remount(Some(_)) => "earlier directories mounted again",
            DiskDamage::Wipe => "disks wiped",
            DiskDamage::OlderCopy => "older copies put back",
            _ if self[member].process.is_some() => "faults to the disk of a running node",
            _ => "faults to the disk of a stopped node",
        };
        self.tally.add(name, applied.into());
    }

    /// Unplugs the disk of a stopped node, and plugs it into the other machine. Neither machine reboots.
    pub fn move_disk(&mut self, member: NodeId) {
        note!(self, Story, "{member:?}'s DISK MOVES to the other machine");
        self.tally.add("disks moved", 1);
        self.oracle.handle_move(member);
        self[member].host.state().move_disk();
    }

    /// Applies a fault to a disk and tells the oracle. Returns false if it was taken back.
    fn try_fault(&mut self, member: NodeId, fault: impl FnOnce(&mut World) -> Cause) -> bool {
        if member.is_keeper() {
            let cause = fault(self);
            if matches!(cause, Cause::PowerLoss { lied: true, .. } | Cause::DiskDamage(DiskDamage::OlderCopy))
            {
                self.oracle.handle_keeper_going_back(member);
            }
            if !matches!(cause, Cause::PowerLoss { lied: false, .. }) {
                self.oracle.handle_keeper_harm(member);
            }
            return true;
        }
        let host = self[member].host.clone();
        let may_spare = self.setup.hazards.spare_last_copy && !self.rng.percent(1);
        let saved = may_spare.then(|| (host.disk.image(), host.state().unreadable.clone()));
        let (before, unlinked) = (self.oracle.before_fault(member), host.state().unlinked.len());
        let cause = fault(self);
        let is_harmless = matches!(cause, Cause::PowerLoss { lied: false, garbled: false, .. });
        let effect = self.oracle.weigh(member, &before, cause);
        match saved {
            Some((image, unreadable)) if effect.is_fatal && !is_harmless => {
                note!(self, Story, "{member:?}: that is taken back, to spare the last copy");
                host.disk.revert(image);
                host.state().unlinked.truncate(unlinked);
                host.state().unreadable = unreadable;
                false
            }
            _ => {
                self.oracle.handle_fault(member, effect);
                true
            }
        }
    }
}
