//! The commands that befall one machine, or its disk.

use super::args::{Args, Result};
use super::story::Story;
use crate::disk::damage::{Files, Harm, Spot, find};
use crate::disk::drill::last_append;
use crate::disk::{Faults, MemoryDisk, Remains};
use crate::fault_kinds::{DiskDamage, Kill};
use crate::nodes::NodeId;
use crate::setup::BLOCK_BYTES;
use caulk_storage::Disk;

impl Story {
    pub fn harm(&mut self, member: NodeId, args: &Args) -> Result<()> {
        let at_each = |harm: Harm| -> Result<Vec<DiskDamage>> {
            Ok(self.aim(member, args)?.into_iter().map(|spot| DiskDamage::At(harm.clone(), spot)).collect())
        };
        let damages = match args.0.name.as_str() {
            "flip" => at_each(Harm::Flip(0))?,
            // In every fifth value that `fill` wrote. No two of five nodes lose the same.
            "scatter-flips" => {
                let values = find(&*self.world[member].host.disk, Files::Segments, b">....")?.into_iter();
                values
                    .skip(member.position())
                    .step_by(5)
                    .map(|spot| DiskDamage::At(Harm::Flip(0), spot))
                    .collect()
            }
            "zero-shelf" => {
                let (entry, _) = self.entry(args)?;
                let spots = find(&*self.world[member].host.disk, Files::Any, &entry.bytes)?.into_iter();
                spots.map(|spot| DiskDamage::At(Harm::Zero, spot)).collect()
            }
            "zero" => at_each(Harm::Zero)?,
            "truncate" => at_each(Harm::Truncate)?,
            "unreadable" => self.aim(member, args)?.into_iter().map(DiskDamage::Unreadable).collect(),
            "add-bad-block" => vec![DiskDamage::Unreadable(self.add_block(member, args)?)],
            "remove-log" => {
                let segments = Files::Segments.on(&*self.world[member].host.disk)?.into_iter();
                segments.map(|(file, _)| DiskDamage::At(Harm::Remove, Spot { file, offset: 0 })).collect()
            }
            "ruin-metadata" => vec![DiskDamage::AllMetadata],
            "remove-file" => at_each(Harm::Remove)?,
            "mount-empty" => vec![DiskDamage::Remount(None)],
            "mount-earlier" => vec![DiskDamage::Remount(Some(0))],
            "wipe" => vec![DiskDamage::Wipe],
            "restore" if args.get("file").is_some() => return self.restore_file(member, args),
            "restore" => vec![DiskDamage::OlderCopy],
            _ => return self.interrupt(member, args),
        };
        damages.into_iter().for_each(|disk_damage| self.world.damage_disk(member, disk_damage));
        Ok(())
    }

    fn interrupt(&mut self, member: NodeId, args: &Args) -> Result<()> {
        let (world, forget) = (&mut self.world, args.time("forget")?.unwrap_or_default());
        match args.0.name.as_str() {
            "crash" => world.kill(member, Kill::Crash)?,
            "warn-of-drops" => world.warn_of_drops(member)?,
            "stop" => world.stop(member)?,
            "crash-after-next-write" => world.light_fuse(member, 1, Kill::Crash),
            "crash-after" => {
                let calls = args.number("calls")?.ok_or("how many calls to the disk?")? as u32;
                world.light_fuse(member, calls, Kill::Crash);
            }
            "crash-in-next-write" => {
                world[member].host.state().blocks_landed = args.number("blocks")?;
                world.light_fuse(member, 0, Kill::Crash);
            }
            "power-loss-after" => {
                let calls = args.number("calls")?.ok_or("how many calls to the disk?")? as u32;
                let remains = match args.get("remains") {
                    None => Remains::All,
                    Some("nothing") => Remains::Nothing,
                    Some("garbled") => Remains::Garbled,
                    Some(other) => return Err(format!("what is {other}?").into()),
                };
                world.light_fuse(member, calls, Kill::PowerLoss { forget, remains });
            }
            "power-loss" if args.has("keeping-what-follows") => {
                let keeps_from = self.entry(args)?.0.id.end;
                self.world.kill(member, Kill::DropsBlocks { keeps_from })?
            }
            "power-loss" if args.has("landed") => {
                world.kill(member, Kill::PowerLoss { forget, remains: Remains::All })?
            }
            "power-loss" => world.kill(member, Kill::PowerLoss { forget, remains: Remains::Nothing })?,
            "freeze" | "thaw" => {
                world[member].process.iter_mut().for_each(|process| process.paused = args.0.name == "freeze")
            }
            "tear-synced" => {
                let keep = args.number("keep")?.ok_or("keep how many bytes?")?;
                let (spot, old) = last_append(&*world[member].host.disk)?.ok_or("nothing was appended")?;
                world.tear_at(member, &Spot { offset: spot.offset + keep, ..spot }, &old[keep as usize..]);
            }
            "tear" => self.tear(member, args)?,
            "back-up" => {
                world.back_up(member);
                world[member]
                    .backup
                    .iter_mut()
                    .for_each(|backup| backup.spares_unchanged = args.has("rsync"));
            }
            "mend-cache" => world.mend_cache(member),
            "old-flags" => world[member].has_old_flags = true,
            "new-address" => world[member].address.push('0'),
            "move-disk" => world.move_disk(member),
            "clock-behind" => {
                world[member].host.state().clock_behind = args.time("by")?.ok_or("by how much?")?
            }
            "disk-full" => world.steer(member, |faults| Faults { capacity: Some(0), ..faults }),
            "drops-every-sync" => world.steer(member, |faults| Faults { dropped_syncs: 1.0, ..faults }),
            "out-of-inodes" => world.steer(member, |faults| Faults { out_of_inodes: true, ..faults }),
            "disk-holds" => {
                let capacity = Some(args.number("bytes")?.ok_or("how many bytes?")?);
                world.steer(member, |faults| Faults { capacity, ..faults })
            }
            "no-free-block" => {
                let capacity = Some(world[member].host.disk.list()?.iter().map(|(_, bytes)| bytes).sum());
                world.steer(member, |faults| Faults { capacity, ..faults })
            }
            "slow-syncs" => {
                world[member].host.state().sync_time = args.time("up-to")?.ok_or("up to how long?")?
            }
            "slow-disk" => {
                let latency = args.time("by")?.ok_or("by how much?")?;
                world.steer(member, |faults| Faults { latency, ..faults })
            }
            "read-only" => {
                world.steer(member, |faults| Faults { write_errors: 1.0, sync_errors: 1.0, ..faults })
            }
            "mount-read-only" => world.steer(member, |faults| Faults { read_only: true, ..faults }),
            "reads-fail" => world.steer(member, |faults| Faults { read_errors: 1.0, ..faults }),
            "read-fails-once" => {
                let spot = self.aim(member, args)?.pop().ok_or("where?")?;
                let host = &self.world[member].host;
                let inode = host.disk.open(&spot.file)?.origin()?.inode;
                host.state().flaky_block = Some((inode, spot.offset / BLOCK_BYTES * BLOCK_BYTES));
            }
            "opens-fail-once" => {
                let files = world[member].host.disk.list()?.into_iter().map(|(name, _)| name);
                let again =
                    files.clone().filter(|name| args.get("twice").is_some_and(|it| name.starts_with(it)));
                world[member].host.state().flaky_files = files.chain(again).collect();
            }
            "ruin-shelves" => {
                for (file, _) in
                    world[member].host.disk.list()?.into_iter().filter(|(name, _)| name.contains("shelf"))
                {
                    world.damage_disk(member, DiskDamage::At(Harm::Remove, Spot { file, offset: 0 }));
                }
            }
            "put-keeper-on-record" => {
                let disk = &world[member].host.disk;
                disk.create(caulk_storage::DROPS_SYNCS).and_then(|_| disk.sync())?;
                world.oracle.handle_keeper_going_back(member);
            }
            "no-spare-sectors" => world[member].host.state().has_no_spare_sectors = true,
            "blocks-fail" => world[member].host.state().reads_no_block = true,
            "readable" => {
                let mut state = world[member].host.state();
                (state.unreadable, state.reads_no_block) = Default::default();
            }
            "unwrite" => {
                let (entry, _) = self.entry(args)?;
                self.world.oracle.unwrite(member, entry);
            }
            "resurface" => {
                let (entry, _) = self.entry(args)?;
                self.world.oracle.resurface(member, entry);
            }
            "tear-next-repair" => world.set_trap(member),
            "hold-jobs" if args.has("too") => {
                let (names, _) = world[member].held.as_mut().ok_or("it holds no jobs")?;
                *names = format!("{names},{}", args.get("named").ok_or("which?")?);
            }
            "hold-jobs" => world[member].held = Some((args.get("named").ok_or("which?")?.into(), Vec::new())),
            "release-jobs" => world.release_jobs(member)?,
            "sync-fails" => {
                world[member].host.state().bad_file = Some(args.get("file").ok_or("of which file?")?.into())
            }
            "rename-fails" => {
                let prefix = |name| args.get(name).unwrap_or_default().to_owned();
                world[member].host.state().stuck_file = Some((prefix("file"), prefix("to")));
            }
            "syncs-fail" => {
                world[member].host.state().bytes_undone = args.number("undo")?.map(|bytes| bytes as usize);
                world.steer(member, |faults| Faults { sync_errors: 1.0, ..faults })
            }
            name => return Err(format!("no such command: {name}").into()),
        }
        Ok(())
    }

    /// A byte of a key's value, or of that entry's `header`, or the one `after` it, or of every `checkpoint` or `index`, or only of the `newest`; or of the
    /// copies of the `metadata` with these digits.
    fn aim(&self, member: NodeId, args: &Args) -> Result<Vec<Spot>> {
        if let Some(copies) = args.get("metadata") {
            return Ok(copies
                .chars()
                .map(|copy| Spot { file: format!("meta-{copy}"), offset: 40 })
                .collect());
        }
        if let Some(file) = args.get("file") {
            return Ok(vec![Spot { file: file.into(), offset: 0 }]);
        }
        let kind = if args.get("index").is_some() { Files::Indexes } else { Files::Checkpoints };
        if let Some(offset) = args.number("checkpoint")?.or(args.number("index")?) {
            let mut files = kind.on(&*self.world[member].host.disk)?;
            files.sort();
            files.retain(|(name, _)| !(args.has("no-twin") && name.starts_with("index-101-")));
            if args.has("newest") {
                files.drain(..files.len().saturating_sub(1));
            }
            let at = |length: u64| if args.has("from-end") { length - offset } else { offset };
            return Ok(files.into_iter().map(|(file, length)| Spot { file, offset: at(length) }).collect());
        }
        let offset = match self.entry(args)? {
            (entry, _) if args.has("header") => entry.start(),
            (entry, _) if args.has("after") => entry.id.end + args.number("by")?.unwrap_or(0),
            (entry, within) => entry.start() + within,
        };
        Ok(vec![self.world.oracle.spot(member, offset).ok_or("that is not on the disk")?])
    }

    /// As if the disk had forgotten that a file was made shorter.
    fn add_block(&self, member: NodeId, args: &Args) -> Result<Spot> {
        let disk = &self.world[member].host.disk;
        let is_named = |(name, _): &(String, u64)| Some(name.as_str()) == args.get("file");
        let (file, offset) = disk.list()?.into_iter().find(is_named).ok_or("to which file?")?;
        disk.open(&file)?.set_len(offset + BLOCK_BYTES)?;
        Ok(Spot { file, offset })
    }

    /// Leaves only the first bytes of the last write, and those `from` a later place on.
    fn tear(&self, member: NodeId, args: &Args) -> Result<()> {
        let keep = args.number("keep")?.ok_or("keep how many bytes?")? as usize;
        let from = args.number("from")?.map_or(usize::MAX, |from| from as usize);
        Ok(self.world[member].host.undo_in_last_write(keep..from)?)
    }

    /// One file goes back to what the backup has, as if the disk had dropped every later write to it.
    fn restore_file(&self, member: NodeId, args: &Args) -> Result<()> {
        let (site, copy) = (&self.world[member], MemoryDisk::new(BLOCK_BYTES));
        site.backup.as_ref().ok_or("a backup comes first")?.put_back(&copy)?;
        let mut result = Err("the backup has nothing in that file".into());
        copy.visit(|name, _, bytes| {
            if Some(name) == args.get("file") && !bytes.is_empty() {
                result = site.host.disk.open(name).and_then(|file| file.write(0, bytes)).map_err(Into::into);
            }
        });
        result
    }
}
