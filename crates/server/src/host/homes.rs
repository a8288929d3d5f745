//! Clears away memos that can never count again.
//!
//! A memo may be the last evidence of a write, above all if its data directory is gone. So none is removed for its age. But one that
//! lies in the default folder for a `--run-dir` on a disk, its *home*, counts only with its tag there. Once the tag has been
//! deleted, nobody will read it. So each home is noted beside its memos, and every start looks for such memos.

use super::private_dir::PrivateDir;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_128;

const NOTE: &str = "home";

/// What one of a home's files is called in the default folder.
pub fn name_elsewhere(home: &Path, name: &str) -> String {
    format!("{name}-{:032x}", xxh3_128(home.as_os_str().as_bytes()))
}

/// A path and how this process sees it. In another container, or with its disk unmounted, a home only seems to be gone.
fn describe(home: &Path) -> io::Result<Vec<u8>> {
    let mut found = home.ancestors().map(fs::metadata).filter(|found| !is_missing(found));
    let device = found.next().ok_or(io::ErrorKind::NotFound)??.dev();
    let (mounts, root) = (fs::metadata("/proc/self/ns/mnt")?, fs::metadata("/")?);
    let view = format!("{} {} {} {device} ", mounts.ino(), root.dev(), root.ino());
    Ok([view.as_bytes(), home.as_os_str().as_bytes()].concat())
}

fn is_missing<T>(found: &io::Result<T>) -> bool {
    found.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Notes `home` in `folder`. Its memos are left alone while the result is kept.
pub fn note(folder: &PrivateDir, home: &Path) -> io::Result<File> {
    // Whoever is clearing this home away may be paused, so the wait is bounded.
    for _ in 0..100 {
        let (mut file, mut noted) = (folder.write(&name_elsewhere(home, NOTE))?, Vec::new());
        if file.try_lock_shared().is_ok() && file.metadata()?.nlink() > 0 {
            file.read_to_end(&mut noted)?;
            // If the path has meant two folders, nobody can see both, and the note is spoiled for good.
            let own = describe(home).ok().filter(|own| noted.is_empty() || noted == *own);
            file.write_all_at(own.as_deref().unwrap_or(b"?"), 0)?;
            return Ok(file);
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    Err(io::ErrorKind::WouldBlock.into())
}

/// Removes from `folder` the files whose tags are gone. Whatever is in doubt stays.
pub fn sweep(folder: &PrivateDir) {
    let names = folder.names().unwrap_or_default();
    for note in names.iter().filter(|name| name.starts_with(NOTE)) {
        _ = sweep_home(folder, note);
    }
}

fn sweep_home(folder: &PrivateDir, note: &str) -> io::Result<()> {
    let (mut file, mut noted) = (folder.read(note)?, Vec::new());
    file.try_lock()?;
    file.read_to_end(&mut noted)?;
    let home = Path::new(OsStr::from_bytes(noted.splitn(5, |&byte| byte == b' ').last().unwrap_or_default()));
    if file.metadata()?.nlink() == 0 || describe(home)? != noted {
        return Ok(());
    }
    let (suffix, mut is_used) = (name_elsewhere(home, ""), false);
    for name in folder.names()?.iter().filter(|name| *name != note) {
        match name.strip_suffix(&suffix) {
            Some(tag) if is_missing(&fs::symlink_metadata(home.join(tag))) => folder.remove(name)?,
            Some(_) => is_used = true,
            None => {}
        }
    }
    if is_used { Ok(()) } else { folder.remove(note) }
}

#[test]
fn only_a_memo_whose_tag_is_surely_gone_is_removed() {
    let root = tempfile::tempdir().unwrap();
    let folder = PrivateDir::open(&root.path().join("memory")).unwrap();
    let [kept, deleted, running, foreign] = ["kept", "deleted", "running", "foreign"].map(|name| {
        let home = root.path().join(name);
        fs::create_dir(&home).and_then(|()| fs::write(home.join("memo"), "tag")).unwrap();
        note(&folder, &home).and_then(|_| folder.write(&name_elsewhere(&home, "memo"))).unwrap();
        home
    });
    let _claim = note(&folder, &running).unwrap();
    folder.write(&name_elsewhere(&foreign, NOTE)).unwrap().write_all_at(b"0", 0).unwrap();
    note(&folder, &foreign).unwrap();
    [&deleted, &running, &foreign].iter().for_each(|home| fs::remove_dir_all(home).unwrap());
    sweep(&folder);
    let files = |home: &Path| ["memo", NOTE].map(|name| folder.read(&name_elsewhere(home, name)).is_ok());
    assert_eq!(
        [&*kept, &running, &foreign, &deleted].map(files),
        [[true; 2], [true; 2], [true; 2], [false; 2]]
    );
}
