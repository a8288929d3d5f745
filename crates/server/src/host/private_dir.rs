//! A directory that no other user of the machine can tamper with.
//!
//! The run directory usually lies where anybody may create names, such as in `/dev/shm`. A user who got there first
//! could forge a memo, and so make a node break its promises. Or they could leave a symbolic link, and have a node that
//! runs as root overwrite any file. So the directory is checked as it is opened, and from then on is reached only
//! through that descriptor, whatever happens to its path.

use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;
use rustix::process::{getegid, geteuid};
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// The kernel's own limit for one path.
const MAX_LINKS: usize = 40;

pub(super) struct PrivateDir(OwnedFd);

impl PrivateDir {
    /// Makes it, and those above it, if need be.
    pub fn open(path: &Path) -> io::Result<PrivateDir> {
        let directory = walk(fs::open(".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?, path, &mut 0)?;
        let found = fs::fstat(&directory)?;
        // Many systems give each user a group of their own, and make directories writable for it.
        let others_write = if found.st_gid == getegid().as_raw() { 0o002 } else { 0o022 };
        if !is_ours(&found) {
            Err(refusal("it belongs to another user"))
        } else if found.st_mode & others_write != 0 {
            Err(refusal("other users may write in it"))
        } else {
            Ok(PrivateDir(directory))
        }
    }

    /// Whether it is on tmpfs or ramfs.
    pub fn is_in_memory(&self) -> bool {
        fs::fstatfs(&self.0).is_ok_and(|found| matches!(found.f_type as u32, 0x0102_1994 | 0x8584_58f6))
    }

    pub fn read(&self, name: &str) -> io::Result<File> {
        self.file(name, OFlags::RDONLY)
    }

    /// Opens a file for reading and writing, and makes it if there is none.
    pub fn write(&self, name: &str) -> io::Result<File> {
        self.file(name, OFlags::RDWR | OFlags::CREATE)
    }

    pub fn names(&self) -> io::Result<Vec<String>> {
        let listing =
            fs::Dir::new(fs::openat(&self.0, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)?;
        listing.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        Ok(fs::unlinkat(&self.0, name, AtFlags::empty())?)
    }

    pub fn rename_durably(&self, from: &str, to: &str) -> io::Result<()> {
        fs::renameat(&self.0, from, &self.0, to)?;
        Ok(fs::fsync(fs::openat(&self.0, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)?)
    }

    /// The directory may have been open to others in the past, so what lies in it is checked too.
    fn file(&self, name: &str, access: OFlags) -> io::Result<File> {
        let flags = access | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = fs::openat(&self.0, name, flags, Mode::RUSR | Mode::WUSR)?;
        let found = fs::fstat(&file)?;
        let is_plain = FileType::from_raw_mode(found.st_mode).is_file() && found.st_nlink <= 1;
        (is_plain && is_ours(&found))
            .then(|| file.into())
            .ok_or_else(|| refusal("a file in it is not one of caulk's"))
    }
}

/// Resolves `path` as the kernel would, but follows only the symbolic links of this user and of root.
fn walk(mut directory: OwnedFd, path: &Path, links: &mut usize) -> io::Result<OwnedFd> {
    for name in path {
        let open =
            || fs::openat(&directory, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty());
        let next = open().or_else(|_| match fs::mkdirat(&directory, name, Mode::RWXU) {
            // The nodes of a machine start together.
            Ok(()) | Err(Errno::EXIST) => open(),
            Err(error) => Err(error),
        })?;
        let found = fs::fstat(&next)?;
        directory = match FileType::from_raw_mode(found.st_mode) {
            FileType::Directory => next,
            FileType::Symlink if !is_ours(&found) && found.st_uid != 0 => {
                return Err(refusal("its path leads through another user's symbolic link"));
            }
            FileType::Symlink if *links == MAX_LINKS => return Err(Errno::LOOP.into()),
            FileType::Symlink => {
                *links += 1;
                let target = fs::readlinkat(&next, "", Vec::new())?;
                walk(directory, Path::new(OsStr::from_bytes(target.as_bytes())), links)?
            }
            _ => return Err(Errno::NOTDIR.into()),
        };
    }
    Ok(directory)
}

fn is_ours(found: &Stat) -> bool {
    found.st_uid == geteuid().as_raw()
}

fn refusal(reason: &str) -> io::Error {
    let advice = "name a directory that only this user can write, or one that does not exist yet";
    io::Error::new(io::ErrorKind::PermissionDenied, format!("{reason}; {advice}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::{PermissionsExt, lchown, symlink};

    fn refused(path: &Path) -> String {
        PrivateDir::open(path).err().expect("it was accepted").to_string()
    }

    #[test]
    fn a_directory_that_others_control_is_refused() {
        let root = tempfile::tempdir().unwrap();
        let (real, link) = (root.path().join("above/real"), root.path().join("link"));
        symlink("above/real", &link).unwrap();
        PrivateDir::open(&link).unwrap().write("file").unwrap();
        assert!(real.join("file").is_file());

        std::fs::set_permissions(&real, std::fs::Permissions::from_mode(0o1777)).unwrap();
        assert!(refused(&real).starts_with("other users may write"));
        // Only root can give files away.
        if caulk_staging::can_stage(&[caulk_staging::Need::Root]) {
            [&real, &link].into_iter().for_each(|path| lchown(path, Some(1), None).unwrap());
            assert!(refused(&real).starts_with("it belongs to another user"));
            assert!(refused(&link.join("below")).starts_with("its path leads through"));
        }
    }

    #[test]
    fn no_link_in_it_is_followed() {
        let root = tempfile::tempdir().unwrap();
        let (directory, secret) =
            (PrivateDir::open(&root.path().join("run")).unwrap(), root.path().join("secret"));
        std::fs::write(&secret, "root's").unwrap();
        symlink(&secret, root.path().join("run/soft")).unwrap();
        std::fs::hard_link(&secret, root.path().join("run/hard")).unwrap();
        assert!(
            ["soft", "hard"]
                .iter()
                .all(|name| directory.write(name).is_err() && directory.read(name).is_err())
        );
    }
}
