//! What a process costs its machine, as the kernel counts it.

use anyhow::{Context, Result};
use std::fs;
use std::path::Path;

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    /// From the device: what the page cache supplied is not counted.
    pub disk_read_bytes: u64,
    /// Sent to the device, or made dirty in the page cache. The file system's own journal is not counted.
    pub disk_written_bytes: u64,
}

impl Usage {
    pub fn of(pid: u32) -> Result<Usage> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}"));
        let (stat, status, io) = (read("stat").context("the process is gone")?, read("status")?, read("io")?);
        // After the program's name, which may hold anything, user and system time are the 12th and 13th fields.
        let times = stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2);
        let ticks: u64 = times.map(str::parse::<u64>).sum::<Result<_, _>>()?;
        Ok(Usage {
            cpu_seconds: ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            memory_bytes: field(&status, "VmRSS:")? * 1024,
            peak_memory_bytes: field(&status, "VmHWM:")? * 1024,
            disk_read_bytes: field(&io, "read_bytes:")?,
            disk_written_bytes: field(&io, "write_bytes:")?,
        })
    }

    /// The work of several processes together, and the memory of the largest.
    pub fn of_all(pids: impl IntoIterator<Item = u32>) -> Result<Usage> {
        pids.into_iter().try_fold(Usage::default(), |all, pid| {
            let one = Usage::of(pid)?;
            Ok(Usage {
                cpu_seconds: all.cpu_seconds + one.cpu_seconds,
                memory_bytes: all.memory_bytes.max(one.memory_bytes),
                peak_memory_bytes: all.peak_memory_bytes.max(one.peak_memory_bytes),
                disk_read_bytes: all.disk_read_bytes + one.disk_read_bytes,
                disk_written_bytes: all.disk_written_bytes + one.disk_written_bytes,
            })
        })
    }

    /// The work done since `earlier`, and the memory now.
    pub fn since(self, earlier: &Usage) -> Usage {
        Usage {
            cpu_seconds: self.cpu_seconds - earlier.cpu_seconds,
            disk_read_bytes: self.disk_read_bytes.saturating_sub(earlier.disk_read_bytes),
            disk_written_bytes: self.disk_written_bytes.saturating_sub(earlier.disk_written_bytes),
            ..self
        }
    }
}

fn field(text: &str, name: &str) -> Result<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    Ok(value.with_context(|| format!("the process has ended, and shows no {name}"))?.parse()?)
}

/// The length of all the files in a flat directory, which may be changing.
pub fn directory_bytes(dir: &Path) -> Result<u64> {
    Ok(fs::read_dir(dir)?.filter_map(|entry| entry.ok()?.metadata().ok()).map(|file| file.len()).sum())
}

/// Drops a stopped node's files from the page cache, as a power loss would.
pub fn evict(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let file = fs::File::open(entry?.path())?;
        // Only clean pages can be dropped.
        file.sync_data()?;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}
