//! Harm to a node's files, whether it runs or not. This knows the files' names, and of their format only that milestones may divide a value.

use super::journal::Medium;
use caulk_storage::Disk;
use fastrand::Rng;
use memchr::memmem::find_iter;
use std::collections::BTreeSet;
use std::{fmt, io};

/// A byte of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spot {
    pub file: String,
    pub offset: u64,
}

impl fmt::Display for Spot {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}+{}", self.file, self.offset)
    }
}

/// Which files to choose from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Files {
    Any,
    /// The newest is usually a spare that holds no entry yet.
    Segments,
    Metadata,
    Checkpoints,
    Indexes,
}

impl Files {
    /// Their names and lengths. Segments come oldest first.
    pub fn on(self, disk: &dyn Disk) -> io::Result<Vec<(String, u64)>> {
        let prefix = match self {
            Files::Any => "",
            Files::Segments => "log-",
            Files::Metadata => "meta-",
            Files::Checkpoints => "checkpoint-",
            Files::Indexes => "index-",
        };
        Ok(disk.list()?.into_iter().filter(|(name, _)| name.starts_with(prefix)).collect())
    }

    /// Any byte of them, each file being as likely as another. `None` if they hold nothing.
    pub fn spot(self, disk: &dyn Disk, rng: &mut Rng) -> io::Result<Option<Spot>> {
        let mut files = self.on(disk)?;
        files.retain(|&(_, len)| len > 0);
        Ok(rng.choice(files).map(|(file, len)| Spot { file, offset: rng.u64(..len) }))
    }
}

/// Every place in `files` where `value` begins. It is not found where it is compressed.
pub fn find(disk: &dyn Disk, files: Files, value: &[u8]) -> io::Result<Vec<Spot>> {
    let mut spots = Vec::new();
    for (file, bytes) in contents(disk, files)? {
        let mut offsets = BTreeSet::from_iter(find_iter(&bytes, value));
        offsets.extend(find_divided(&bytes, value, disk.block_bytes() as usize));
        spots.extend(offsets.into_iter().map(|offset| Spot { file: file.clone(), offset: offset as u64 }));
    }
    Ok(spots)
}

/// Where `value` begins with a milestone in it at the start of each block. A keeper's blocks may begin anywhere in its files.
pub(crate) fn find_divided(bytes: &[u8], value: &[u8], block: usize) -> Vec<usize> {
    const WORD: usize = 8;
    let begins_at = |&start: &usize| {
        let same = bytes[start..].iter().zip(value).take_while(|(a, b)| a == b).count();
        // A milestone may happen to begin as the value goes on.
        (same.saturating_sub(WORD).max(1)..=same.min(value.len() - 1)).any(|first| {
            let mut parts = value[first..].chunks(block - WORD).zip((start + first + WORD..).step_by(block));
            (value.len() > block || (start + first).is_multiple_of(block))
                && parts.all(|(part, at)| bytes.get(at..).is_some_and(|rest| rest.starts_with(part)))
        })
    };
    // Only one of these can have a milestone in it.
    let half = (value.len() / 2).min(16);
    let by_second = find_iter(bytes, &value[half..2 * half]).filter_map(|at| at.checked_sub(half + WORD));
    find_iter(bytes, &value[..half]).chain(by_second).filter(begins_at).collect()
}

#[test]
fn a_value_is_found_wherever_milestones_divide_it() {
    let mut rng = Rng::with_seed(1);
    for (length, start) in
        [40, 300].into_iter().flat_map(|length| (128 - 39..128).map(move |at| (length, at)))
    {
        let (value, mut file) = (Vec::from_iter((0..length).map(|_| rng.u8(1..))), vec![0; start]);
        for &byte in &value {
            file.extend(
                file.len().is_multiple_of(128).then_some([byte; 8]).into_iter().flatten().chain([byte]),
            );
        }
        assert!(find_divided(&file, &value, 128).contains(&start), "{length} bytes at {start}");
        *file.last_mut().unwrap() ^= 1;
        assert_eq!(find_divided(&file, &value, 128), [0; 0]);
    }
}

/// What can happen at a spot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Harm {
    /// One bit, 0 to 7, of that byte.
    Flip(u8),
    /// The block around it.
    Zero,
    /// The block around it is overwritten with the block around another spot.
    Misplace(Spot),
    /// The file ends there.
    Truncate,
    /// The whole file.
    Remove,
}

impl Harm {
    pub fn random(disk: &dyn Disk, rng: &mut Rng) -> io::Result<Harm> {
        Ok(match rng.u32(..10) {
            0..5 => Harm::Flip(rng.u8(..8)),
            5 => Harm::Zero,
            6 | 7 => Files::Any.spot(disk, rng)?.map_or(Harm::Zero, Harm::Misplace),
            8 => Harm::Truncate,
            _ => Harm::Remove,
        })
    }

    /// A running node may have removed the file since it was chosen: that is [`io::ErrorKind::NotFound`].
    pub fn apply(&self, medium: &dyn Medium, spot: &Spot) -> io::Result<()> {
        let file = medium.open(&spot.file)?;
        let block_bytes = medium.block_bytes();
        let block_of = |spot: &Spot| spot.offset / block_bytes * block_bytes;
        let mut block = vec![0; block_bytes as usize];
        match self {
            Harm::Flip(bit) => {
                let mut byte = [0];
                let read = file.read(spot.offset, &mut byte)?;
                file.write(spot.offset, &[byte[0] ^ 1 << bit][..read])?;
            }
            Harm::Zero => file.write(block_of(spot), &block)?,
            Harm::Misplace(source) => {
                medium.open(&source.file)?.read(block_of(source), &mut block)?;
                file.write(block_of(spot), &block)?;
            }
            Harm::Truncate => file.set_len(spot.offset)?,
            Harm::Remove => medium.remove(&spot.file)?,
        }
        file.sync()
    }
}

/// Flips a bit in every copy of `value` in the log. Returns how many there were.
pub fn ruin_value(medium: &dyn Medium, value: &[u8], rng: &mut Rng) -> io::Result<usize> {
    let spots = find(medium, Files::Segments, value)?;
    for spot in &spots {
        let offset = spot.offset + rng.u64(..value.len() as u64);
        Harm::Flip(rng.u8(..8)).apply(medium, &Spot { offset, ..spot.clone() })?;
    }
    Ok(spots.len())
}

/// Removes or scrambles every copy of the metadata.
pub fn ruin_metadata(medium: &dyn Medium, rng: &mut Rng) -> io::Result<()> {
    for (name, len) in Files::Metadata.on(medium)? {
        if rng.u32(..3) == 0 {
            medium.remove(&name)?;
        } else {
            let (file, mut noise) = (medium.open(&name)?, vec![0; len as usize]);
            rng.fill(&mut noise);
            file.write(0, &noise)?;
            file.sync()?;
        }
    }
    Ok(())
}

pub fn wipe(medium: &dyn Medium) -> io::Result<()> {
    medium.list()?.iter().try_for_each(|(name, _)| medium.remove(name))?;
    medium.settle()
}

/// A copy of a data directory, held in memory.
#[derive(Clone)]
pub struct Backup {
    files: Vec<(String, Vec<u8>)>,
    /// As `rsync` would, `put_back` leaves a file in place if it has not changed.
    pub spares_unchanged: bool,
}

impl Backup {
    /// One of a running node is no snapshot: each file is from its own moment.
    pub fn take(disk: &dyn Disk) -> io::Result<Backup> {
        Ok(Backup { files: contents(disk, Files::Any)?.collect(), spares_unchanged: false })
    }

    /// As `cp` would, into an emptied directory: the files are new ones.
    pub fn put_back(&self, medium: &dyn Medium) -> io::Result<()> {
        let is_spared = |file: &(String, Vec<u8>)| self.spares_unchanged && self.files.contains(file);
        let (spared, replaced): (Vec<_>, Vec<_>) = contents(medium, Files::Any)?.partition(is_spared);
        replaced.iter().try_for_each(|(name, _)| medium.remove(name))?;
        medium.settle()?;
        let mut lacking = self.files.iter().filter(|file| !spared.contains(file));
        lacking.try_for_each(|(name, bytes)| medium.create(name)?.write(0, bytes))
    }
}

/// Leaves out a file that has gone in the meantime.
pub fn contents(disk: &dyn Disk, files: Files) -> io::Result<impl Iterator<Item = (String, Vec<u8>)>> {
    Ok(files.on(disk)?.into_iter().filter_map(|(name, len)| {
        let mut bytes = vec![0; len as usize];
        let read = disk.open(&name).and_then(|file| file.read(0, &mut bytes)).ok()?;
        bytes.truncate(read);
        Some((name, bytes))
    }))
}
