//! Whether a path leads to a disk or a volume that could be missing.
//!
//! systemd binds each directory that a unit may write onto itself, whether or not a disk is mounted there. Such a mount shows the
//! files that would be there without it, and so is none for this purpose.

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// All that `path` rests on, outermost first. A link is not enough to note: it may lead to another device than its own even while
/// the disk at its far end is missing.
pub(super) fn on_the_way_to(path: &Path) -> Vec<PathBuf> {
    let spellings = Vec::from_iter(path.ancestors().flat_map(Path::canonicalize).chain([path.into()]));
    let steps = BTreeSet::from_iter(spellings.iter().flat_map(|it| it.ancestors()));
    steps.into_iter().filter(|step| is_mounted(step)).map(Path::to_owned).collect()
}

/// Whether this is a mount, or a link to another file system. A bind mount can have its parent's device, so the kernel is asked.
pub(super) fn is_mounted(path: &Path) -> bool {
    let Some(parent) = path.parent() else { return false };
    let device = |path: &Path| path.metadata().ok().map(|found| found.dev());
    let found = statx(CWD, path, AtFlags::empty(), StatxFlags::empty());
    device(path).zip(device(parent)).is_some_and(|(own, parents)| own != parents)
        || found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
            && !is_bound_onto_itself(path)
}

/// A mount on the way to `path` that this machine is set up to have, by `/etc/fstab` or a unit of systemd, and that is not there.
pub fn missing_mount(path: &Path) -> io::Result<Option<PathBuf>> {
    let mut declared = points_in_fstab(&unless_absent(fs::read("/etc/fstab"))?);
    let units = fs::read_dir("/etc/systemd/system").and_then(Iterator::collect::<io::Result<Vec<_>>>);
    for unit in unless_absent(units)?.iter().map(fs::DirEntry::path) {
        if unit.extension().is_some_and(|it| it == "mount") {
            declared.extend(point_in_unit(&unless_absent(fs::read(unit))?));
        }
    }
    let real = |path: &Path| path.canonicalize().unwrap_or(path.into());
    let is_on_the_way = |it: &PathBuf| it.parent().is_some() && real(path).starts_with(it);
    Ok(declared.iter().map(|it| real(it)).filter(is_on_the_way).find(|it| !is_mounted(it)))
}

fn unless_absent<T: Default>(read: io::Result<T>) -> io::Result<T> {
    read.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

fn points_in_fstab(table: &[u8]) -> Vec<PathBuf> {
    let point = |line: &str| Some(line.split_whitespace().nth(1)?.replace(r"\040", " ").into());
    String::from_utf8_lossy(table)
        .lines()
        .filter(|it| !it.trim().starts_with('#'))
        .filter_map(point)
        .collect()
}

fn point_in_unit(unit: &[u8]) -> Option<PathBuf> {
    let point = |line: &str| Some(line.split_once('=').filter(|it| it.0.trim() == "Where")?.1.trim().into());
    String::from_utf8_lossy(unit).lines().rev().find_map(point)
}

/// False if the kernel does not tell.
fn is_bound_onto_itself(path: &Path) -> bool {
    let table = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let table = String::from_utf8_lossy(&table);
    let mount_of = |path: &Path| {
        Mount::find(&table, statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id)
    };
    mount_of(path).zip(mount_of(&path.join(".."))).is_some_and(|(own, outer)| own.repeats(&outer))
}

/// A line of `mountinfo`. Its paths stay escaped, since they are only compared with each other.
struct Mount<'a> {
    device: &'a str,
    /// Which directory of that device it shows.
    source: &'a Path,
    at: &'a Path,
}

impl Mount<'_> {
    fn find(table: &str, id: u64) -> Option<Mount<'_>> {
        table.lines().find_map(|line| match Vec::from_iter(line.split(' '))[..] {
            [own, _, device, source, at, ..] if own.parse() == Ok(id) => {
                Some(Mount { device, source: Path::new(source), at: Path::new(at) })
            }
            _ => None,
        })
    }

    /// Whether it shows the very directory that `outer` has in its place.
    fn repeats(&self, outer: &Mount) -> bool {
        self.device == outer.device
            && self.at.strip_prefix(outer.at).is_ok_and(|rest| outer.source.join(rest) == self.source)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mount_points_are_read_as_people_write_them() {
        let table =
            b"# <device> <point>\n\n  #/dev/sdc /old xfs\nUUID=1\t/mnt/our\\040backups  xfs nofail 0 2\r\n";
        assert_eq!(points_in_fstab(table), [Path::new("/mnt/our backups")]);
        assert_eq!(point_in_unit(b"[Mount]\nWhere = /mnt/b\n#Where=/old\n"), Some("/mnt/b".into()));
    }

    #[test]
    fn only_a_bind_of_the_same_directory_repeats_the_mount_around_it() {
        let table = "1 0 8:1 / / rw\n\
                     2 1 8:1 /my\\040data /my\\040data rw\n\
                     3 1 8:1 /volume /data rw\n\
                     4 1 8:2 /data /data rw\n\
                     5 3 8:1 /volume/n1 /data/n1 rw\n\
                     6 3 8:1 /data/n1 /data/n1 rw\n";
        let mount = |id| Mount::find(table, id).unwrap();
        let repeats = |own, outer| mount(own).repeats(&mount(outer));
        assert!(repeats(2, 1) && repeats(5, 3));
        assert!(!repeats(3, 1) && !repeats(4, 1) && !repeats(6, 3));
    }
}
