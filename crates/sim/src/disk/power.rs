//! What a power loss leaves behind. Every exposed change is undone, and then some are done again.

use super::journal::{Change, Exposed, Medium, exposed};
use caulk_storage::File;
use fastrand::Rng;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

/// Disks write whole sectors, unless the power fails in the middle of one.
const SECTOR: usize = 512;

#[derive(Clone, Copy, Debug)]
pub struct PowerLoss {
    /// When it happened, by the fault injector's clock.
    pub at: Duration,
    /// Syncs that were dropped this long before, or less, never took effect. Keep it within the fsync window.
    pub forget: Duration,
    pub remains: Remains,
}

/// What is left of the changes that were not truly synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remains {
    All,
    Nothing,
    /// Those before some moment, and part of the one made then.
    Prefix,
    /// Any subset, and any parts of a write. Each byte is either old or new.
    Patchwork,
    /// The same, and a block that was being written may hold noise.
    Garbled,
}

impl Remains {
    pub fn random(rng: &mut Rng) -> Remains {
        use Remains::*;
        [All, Nothing, Nothing, Prefix, Patchwork, Patchwork, Garbled][rng.usize(..7)]
    }
}

/// What a power loss did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Aftermath {
    /// Changes of which nothing is left.
    pub lost: u32,
    pub torn: u32,
    /// Those of the torn that hold noise.
    pub garbled: u32,
    /// Those of the lost and torn that a sync had called durable.
    pub broken_promises: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Kept,
    Lost,
    Torn,
    Garbled,
}

/// Call it once the node's process is dead. Afterwards all that is on the medium is durable.
pub fn lose_power(medium: &dyn Medium, loss: PowerLoss, rng: &mut Rng) -> io::Result<Aftermath> {
    let records = medium.records()?;
    let exposed = exposed(
        &records,
        if loss.forget.is_zero() { Duration::MAX } else { loss.at.saturating_sub(loss.forget) },
    );
    let (changes, aftermath) = draw(&exposed, loss.remains, rng);
    let mut by_file: BTreeMap<Option<u64>, Vec<(&Change, Outcome)>> = BTreeMap::new();
    for (exposed, outcome) in exposed.iter().zip(changes) {
        by_file.entry(exposed.record.file).or_default().push((&exposed.record.change, outcome));
    }
    by_file.retain(|_, changes| changes.iter().any(|&(_, outcome)| outcome != Outcome::Kept));
    if let Some(changes) = by_file.remove(&None) {
        rewrite_directory(medium, &changes)?;
    }
    for (name, inode) in names(medium)? {
        if let Some(changes) = by_file.get(&Some(inode)) {
            rewrite_file(&*medium.open(&name)?, changes, rng)?;
        }
    }
    medium.settle()?;
    Ok(aftermath)
}

/// What a failed sync does to the writes that it should have saved.
pub(super) fn spoil_unsynced(medium: &dyn Medium, inode: u64, seed: u64) -> io::Result<()> {
    let rng = &mut Rng::with_seed(seed);
    let records = medium.records()?;
    let mut exposed = exposed(&records, Duration::MAX);
    exposed.retain(|exposed| exposed.record.file == Some(inode));
    let (outcomes, _) = draw(&exposed, Remains::Patchwork, rng);
    let changes: Vec<_> = exposed.iter().map(|exposed| &exposed.record.change).zip(outcomes).collect();
    match names(medium)?.iter().find(|&(_, &file)| file == inode) {
        Some((name, _)) => rewrite_file(&*medium.open(name)?, &changes, rng),
        None => Ok(()),
    }
}

fn draw(exposed: &[Exposed], remains: Remains, rng: &mut Rng) -> (Vec<Outcome>, Aftermath) {
    let moment = rng.usize(..exposed.len().max(1));
    let kept_percent = [20, 50, 80, 95][rng.usize(..4)];
    let mut aftermath = Aftermath::default();
    let outcomes = exposed.iter().enumerate().map(|(position, exposed)| {
        let can_tear = matches!(exposed.record.change, Change::Wrote { .. });
        let outcome = match remains {
            Remains::All => Outcome::Kept,
            Remains::Prefix if position < moment => Outcome::Kept,
            Remains::Prefix if position == moment && can_tear => Outcome::Torn,
            Remains::Nothing | Remains::Prefix => Outcome::Lost,
            _ if rng.u32(..100) < kept_percent => Outcome::Kept,
            _ if !can_tear || rng.u32(..3) == 0 => Outcome::Lost,
            Remains::Garbled if rng.bool() => Outcome::Garbled,
            _ => Outcome::Torn,
        };
        aftermath.lost += u32::from(outcome == Outcome::Lost);
        aftermath.torn += u32::from(matches!(outcome, Outcome::Torn | Outcome::Garbled));
        aftermath.garbled += u32::from(outcome == Outcome::Garbled);
        aftermath.broken_promises += u32::from(outcome != Outcome::Kept && exposed.promised);
        outcome
    });
    (outcomes.collect(), aftermath)
}

fn names(medium: &dyn Medium) -> io::Result<BTreeMap<String, u64>> {
    let with_inode = |(name, _): (String, u64)| Ok((name.clone(), medium.open(&name)?.origin()?.inode));
    medium.list()?.into_iter().map(with_inode).collect()
}

/// A rename is atomic, but no change of names waits for another.
fn rewrite_directory(medium: &dyn Medium, changes: &[(&Change, Outcome)]) -> io::Result<()> {
    let present = names(medium)?;
    let mut wanted = present.clone();
    let name = |names: &mut BTreeMap<String, u64>, inode: u64, name: Option<&String>| {
        names.retain(|_, named| *named != inode);
        names.extend(name.map(|name| (name.clone(), inode)));
    };
    for (change, _) in changes.iter().rev() {
        match change {
            Change::Created { inode, .. } => name(&mut wanted, *inode, None),
            Change::Removed { name: old, inode } => name(&mut wanted, *inode, Some(old)),
            Change::Renamed { from, to, inode, replaced } => {
                name(&mut wanted, *inode, Some(from));
                wanted.extend(replaced.map(|replaced| (to.clone(), replaced)));
            }
            _ => unreachable!("a change to a file, noted for the directory"),
        }
    }
    for (change, _) in changes.iter().filter(|&&(_, outcome)| outcome == Outcome::Kept) {
        match change {
            Change::Created { name: new, inode } | Change::Renamed { to: new, inode, .. } => {
                name(&mut wanted, *inode, Some(new))
            }
            Change::Removed { inode, .. } => name(&mut wanted, *inode, None),
            _ => unreachable!("a change to a file, noted for the directory"),
        }
    }
    for (name, _) in present.iter().filter(|&(name, inode)| wanted.get(name) != Some(inode)) {
        medium.hold(name)?;
        medium.remove(name)?;
    }
    for (name, &inode) in wanted.iter().filter(|&(name, inode)| present.get(name) != Some(inode)) {
        match medium.bring_back(inode, name) {
            // It has since been lost to other damage.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
    }
    Ok(())
}

fn rewrite_file(file: &dyn File, changes: &[(&Change, Outcome)], rng: &mut Rng) -> io::Result<()> {
    // Going backwards, the file holds just what each write put there.
    let mut written = Vec::new();
    for (change, _) in changes.iter().rev() {
        match change {
            Change::Wrote { offset, bytes, old, old_len } => {
                let mut new = vec![0; *bytes as usize];
                let read = file.read(*offset, &mut new)?;
                new.truncate(read);
                written.push(new);
                file.write(*offset, old)?;
                if offset + bytes > *old_len {
                    file.set_len(*old_len)?;
                }
            }
            Change::Resized { len, cut, old_len } => {
                file.write(*len, cut)?;
                file.set_len(*old_len)?;
            }
            _ => unreachable!("a change of names, noted for a file"),
        }
    }
    for &(change, outcome) in changes {
        match change {
            Change::Wrote { offset, .. } => {
                let new = written.pop().expect("one for each write");
                match outcome {
                    Outcome::Kept => file.write(*offset, &new)?,
                    Outcome::Lost => {}
                    _ => tear(file, *offset, new, outcome == Outcome::Garbled, rng)?,
                }
            }
            Change::Resized { len, .. } if outcome == Outcome::Kept => file.set_len(*len)?,
            _ => {}
        }
    }
    Ok(())
}

/// Lands some of a write's sectors, in no order, or its bytes up to or from some point.
fn tear(file: &dyn File, offset: u64, mut new: Vec<u8>, garbled: bool, rng: &mut Rng) -> io::Result<()> {
    if new.is_empty() {
        return Ok(());
    }
    let point = rng.usize(..new.len());
    let sector = point / SECTOR * SECTOR..new.len().min((point / SECTOR + 1) * SECTOR);
    if garbled {
        rng.fill(&mut new[point..sector.end]);
        let end = if rng.bool() { sector.end } else { new.len() };
        return file.write(offset, &new[..end]);
    }
    match rng.u32(..5) {
        0 => file.write(offset, &new[..point]),
        1 => file.write(offset + point as u64, &new[point..]),
        2 => file.write(offset, &new[..sector.start]),
        _ => {
            let landed = (0..).step_by(SECTOR).zip(new.chunks(SECTOR)).filter(|_| rng.bool());
            landed.into_iter().try_for_each(|(start, sector)| file.write(offset + start, sector))
        }
    }
}
