//! Real file systems that copy on write, each in a file on a loop device.

use super::{DIRECTORY, FALLBACK, Node, TestMemory, each, settings};
use crate::copy_on_write::subvolume_by_statfs;
use crate::reserve::SEGMENT_RESERVE;
use crate::{Boot, Directory, Disk, Fallback, Settings, Storage};
use anyhow::{Context, Result, ensure};
use caulk_consensus::{DirectoryId, Write};
use caulk_staging::{Need, in_namespaces};
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;
use std::sync::Arc;
use tempfile::TempDir;

const SEGMENT_BYTES: u64 = 8 << 20;

/// A folder with an `image`, which is mounted at `disk`.
struct Mounted(TempDir);

impl Mounted {
    fn test(kind: &'static str, body: impl FnOnce(&Mounted) -> Result<()>) -> Result<()> {
        in_namespaces(&[Need::FileSystem(kind)], || {
            let mounted = Mounted(tempfile::tempdir()?);
            mounted.run(r#"mount -t tmpfs none "$PWD""#)?;
            mounted.run(&format!(
                "truncate -s 300M image; mkfs.{kind} -q image; mkdir disk; mount image disk"
            ))?;
            body(&mounted)
        })
    }

    fn run(&self, script: &str) -> Result<()> {
        let output = Command::new("sh").args(["-ec", script]).current_dir(&self.0).output()?;
        ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// A start after a power loss. If the directory is new, or a copy, it gets the id that is `offered`.
    fn start(&self, path: &str, offered: DirectoryId) -> Result<Boot> {
        let disk = Arc::new(Directory::open(&self.0.path().join(path))?);
        let settings = Settings { segment_bytes: SEGMENT_BYTES, io_unit_bytes: 1 << 20, ..settings() };
        let fallback = Fallback { directory: Some(offered), ..FALLBACK };
        Storage::open(disk, &mut TestMemory::default(), settings, 1, fallback)?
            .context("it is given a cluster")
    }

    fn found(&self, path: &str) -> Result<Node<()>> {
        Ok(Node::found((), self.start(path, DIRECTORY)?.storage))
    }

    /// Starts, saves as a node would, and returns the directory's id.
    fn run_on(&self, path: &str, offered: DirectoryId) -> Result<DirectoryId> {
        let Boot { mut storage, found, .. } = self.start(path, offered)?;
        assert_eq!(found.copied, storage.directory() == offered);
        let metadata = Box::new(found.metadata.context("it has metadata")?);
        storage.write(Write::Save(metadata), &mut TestMemory::default())?;
        storage.renew_reserve()?;
        Ok(storage.directory())
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        _ = self.run(r#"umount --lazy "$PWD""#);
    }
}

#[test]
fn a_btrfs_snapshot_is_a_copy_and_a_remount_is_not() -> Result<()> {
    Mounted::test("btrfs", |btrfs| {
        let [second, third] = [DirectoryId(2), DirectoryId(3)];
        btrfs.run("btrfs subvolume create disk/live")?;
        btrfs.found("disk/live/data")?;
        let on_an_old_kernel =
            |path| anyhow::Ok(subvolume_by_statfs(&File::open(btrfs.0.path().join(path))?));
        let original = on_an_old_kernel("disk/live")?.context("btrfs has subvolumes")?;
        // As 0.1 leaves it.
        btrfs.run("rm -f disk/live/data/subvolume-*")?;
        assert_eq!(btrfs.run_on("disk/live/data", second)?, DIRECTORY);
        btrfs.run("for name in whole bare; do btrfs subvolume snapshot disk/live disk/$name; done")?;

        // Another file takes the loop device, so the disk returns on a new one, as it may after a reboot.
        btrfs.run("umount disk; truncate -s 300M other; mkfs.btrfs -q other; mkdir beside; mount other beside; mount image disk")?;
        assert_eq!(btrfs.run_on("disk/live/data", second)?, DIRECTORY);
        btrfs.run("umount disk; mount -o subvol=live image disk")?;
        assert_eq!(btrfs.run_on("disk/data", second)?, DIRECTORY);

        btrfs.run("umount disk; mount image disk; rm disk/bare/data/meta-*")?;
        assert_eq!(btrfs.run_on("disk/whole/data", second)?, second);
        assert_eq!(btrfs.run_on("disk/whole/data", third)?, second);
        assert_eq!(btrfs.start("disk/bare/data", third)?.storage.directory(), third);

        assert_eq!(on_an_old_kernel("disk/live")?, Some(original));
        assert!(
            on_an_old_kernel("disk/whole")?.is_some_and(|it| it.series == original.series && it != original)
        );
        assert_eq!(on_an_old_kernel(".")?, None);
        Ok(())
    })
}

fn a_full_disk_repairs_an_entry(mounted: &Mounted, before_it_fills: &str) -> Result<()> {
    let mut node = mounted.found("disk/data")?;
    let batch = node.append(&[10, 10_000, 10]);
    node.save();
    let entry = node
        .storage
        .view()
        .reader(&node.metadata.holdings)
        .span(each(&batch)[2].span())
        .expect("it is intact");
    mounted.run(before_it_fills)?;
    mounted.run(
        "for size in 1M 4k 64k 4096; do dd if=/dev/zero of=disk/filler-$size bs=$size || sync -f disk; done",
    )?;
    node.write(Write::Put(entry))?;
    node.write(Write::Save(Box::new(node.metadata.clone())))?;

    mounted.run("truncate -s 0 disk/filler-*; sync -f disk")?;
    assert_eq!(node.storage.absent_parts()?, []);
    node.storage.renew_reserve()?;
    assert!(reserved_bytes(mounted, "disk/data")? >= SEGMENT_BYTES);
    drop(node.storage);
    assert_eq!(mounted.start("disk/data", DIRECTORY)?.found.holdings, node.metadata.holdings);
    Ok(())
}

fn reserved_bytes(mounted: &Mounted, path: &str) -> Result<u64> {
    Ok(mounted.0.path().join(path).join(SEGMENT_RESERVE).metadata()?.blocks() * 512)
}

#[test]
fn a_full_btrfs_repairs_an_entry_even_without_the_reserve() -> Result<()> {
    Mounted::test("btrfs", |btrfs| {
        a_full_disk_repairs_an_entry(btrfs, "truncate -s 0 disk/data/segment-reserve")
    })
}

#[test]
fn a_full_xfs_repairs_an_entry_whose_blocks_a_copy_shares() -> Result<()> {
    Mounted::test("xfs", |xfs| {
        a_full_disk_repairs_an_entry(xfs, "cp -a --reflink=always disk/data disk/copy")?;
        xfs.run_on("disk/copy", DirectoryId(2))?;
        assert!(reserved_bytes(xfs, "disk/copy")? >= SEGMENT_BYTES);
        Ok(())
    })
}

/// H1461.
#[test]
fn a_disk_with_large_sectors_is_refused_and_one_with_only_large_blocks_is_not() -> Result<()> {
    Mounted::test("xfs", |mounted| {
        for sector in [4096, 8192] {
            let staged = mounted.run(&format!(
                "umount disk; rm image; truncate -s 400M image; device=$(losetup --find --show --sector-size {sector} image)
                 trap 'losetup --detach $device' EXIT; mkfs.xfs -q -s size={sector} -b size=8192 $device; mount $device disk"
            ));
            if let Err(error) = staged {
                caulk_staging::not_staged(format!("it needs sectors that are larger than a page: {error}"));
                return Ok(());
            }
            let verdict = Directory::open(&mounted.0.path().join("disk/data"))?.check_sectors();
            assert_eq!(
                verdict.is_err_and(|it| it.to_string().contains("sectors of more than 4 KiB")),
                sector > 4096
            );
        }
        Ok(())
    })
}

/// Such a file opens for direct I/O, and is read through the cache all the same.
#[test]
fn a_read_sees_the_disk_on_ext4_that_journals_its_data() -> Result<()> {
    Mounted::test("ext4", |ext4| {
        ext4.run("umount disk; mkfs.ext4 -qF -b 4096 image; mount -o data=journal image disk")?;
        let disk = Directory::open(&ext4.0.path().join("disk/data"))?;
        let (file, mut block) = (disk.create("file")?, b"intact..".repeat(512));
        file.write(0, &block)?;
        ext4.run("fsfreeze --freeze disk; fsfreeze --unfreeze disk")?;
        file.read(0, &mut block)?;
        let image = File::options().read(true).write(true).open(ext4.0.path().join("image"))?;
        let mut found = vec![0; block.len()];
        for at in (0..image.metadata()?.len()).step_by(block.len()) {
            image.read_exact_at(&mut found, at)?;
            if found == block {
                image.write_all_at(b"ruined", at)?;
            }
        }
        file.read(0, &mut block)?;
        assert_eq!(&block[..8], b"ruined..");
        Ok(())
    })
}
