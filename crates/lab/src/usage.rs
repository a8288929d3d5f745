//! What a process costs its machine, as the kernel counts it.

use anyhow::{Context, Result};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fmt, fs};

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    /// From the device: what the page cache supplied is not counted.
    pub disk_read_bytes: u64,
    /// From files, whatever supplied them.
    #[serde(default)]
    pub file_read_bytes: u64,
    /// The calls that read those.
    pub read_calls: u64,
    /// Sent to the device, or made dirty in the page cache. The file system's own journal is not counted.
    pub disk_written_bytes: u64,
}

impl Usage {
    pub fn of(pid: u32) -> Result<Usage> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}"));
        let (stat, status, io) = (read("stat").context("the process is gone")?, read("status")?, read("io")?);
        Ok(Usage {
            cpu_seconds: cpu_seconds(&stat)?,
            memory_bytes: field(&status, "VmRSS:")? * 1024,
            peak_memory_bytes: field(&status, "VmHWM:")? * 1024,
            disk_read_bytes: field(&io, "read_bytes:")?,
            file_read_bytes: field(&io, "rchar:")?,
            read_calls: field(&io, "syscr:")?,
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
                file_read_bytes: all.file_read_bytes + one.file_read_bytes,
                read_calls: all.read_calls + one.read_calls,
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

/// The CPU that each thread of some processes has used so far.
pub struct ThreadTimes {
    pids: Vec<u32>,
    at: Instant,
    /// With its name, by its directory in `/proc`.
    seconds: BTreeMap<PathBuf, (String, f64)>,
}

/// For each name that threads have, the largest share of a core that any one of them used.
pub struct Busiest(BTreeMap<String, f64>);

impl ThreadTimes {
    pub fn of(pids: Vec<u32>) -> ThreadTimes {
        // Threads come and go.
        let seconds = threads(&pids).filter_map(|thread| {
            let read = |file| fs::read_to_string(thread.path().join(file)).ok();
            Some((thread.path(), (read("comm")?.trim().into(), cpu_seconds(&read("stat")?).ok()?)))
        });
        ThreadTimes { seconds: seconds.collect(), at: Instant::now(), pids }
    }

    pub fn busiest_since(self) -> Busiest {
        let (now, mut shares) = (ThreadTimes::of(self.pids), BTreeMap::new());
        for (thread, (name, seconds)) in now.seconds {
            let used = seconds - self.seconds.get(&thread).map_or(0.0, |(_, before)| *before);
            let share: &mut f64 = shares.entry(name).or_default();
            *share = share.max(used / (now.at - self.at).as_secs_f64());
        }
        Busiest(shares)
    }
}

impl fmt::Display for Busiest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let working = self.0.iter().filter(|(_, share)| **share >= 0.01);
        let shares: Vec<_> = working.map(|(name, share)| format!("{name} {:.0}%", share * 100.0)).collect();
        f.write_str(&shares.join(", "))
    }
}

/// For how long each thread of these processes has run. Unlike the other figures, it is not counted in ticks, so it suits idle ones.
pub fn run_times(pids: &[u32]) -> BTreeMap<PathBuf, Duration> {
    let nanos =
        |thread: &Path| fs::read_to_string(thread.join("schedstat")).ok()?.split(' ').next()?.parse().ok();
    threads(pids)
        .filter_map(|thread| Some((thread.path(), Duration::from_nanos(nanos(&thread.path())?))))
        .collect()
}

/// How much of a process's resident memory is pages of its program, which the processes of a machine share.
pub fn program_bytes(pid: u32) -> Result<u64> {
    Ok(field(&fs::read_to_string(format!("/proc/{pid}/status"))?, "RssFile:")? * 1024)
}

fn threads(pids: &[u32]) -> impl Iterator<Item = fs::DirEntry> {
    pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task"))).flatten().flatten()
}

/// For how long this virtual machine's processors have wanted to run, and its host has not let them.
pub fn stolen_seconds() -> Result<f64> {
    machine_seconds(&[8])
}

/// For how long this machine's processors have run programs, the kernel and its interrupts.
pub fn busy_seconds() -> Result<f64> {
    machine_seconds(&[1, 2, 3, 6, 7])
}

fn machine_seconds(columns: &[usize]) -> Result<f64> {
    let (stat, mut ticks) = (fs::read_to_string("/proc/stat")?, 0);
    for &column in columns {
        ticks += stat.split_whitespace().nth(column).context("/proc/stat is too short")?.parse::<u64>()?;
    }
    Ok(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// For how long some thread of this machine has waited for a processor.
pub fn stalled_seconds() -> Option<f64> {
    let pressure = fs::read_to_string("/proc/pressure/cpu").ok()?;
    let micros: f64 =
        pressure.split_whitespace().find_map(|word| word.strip_prefix("total="))?.parse().ok()?;
    Some(micros / 1e6)
}

/// What the busiest link to other machines has sent. A sum would count twice what passes through a tunnel.
pub fn link_bytes() -> Option<f64> {
    let devices = fs::read_to_string("/proc/net/dev").ok()?;
    let links =
        devices.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo");
    links.filter_map(|(_, figures)| figures.split_whitespace().nth(8)?.parse().ok()).reduce(f64::max)
}

/// For how long the device that holds `dir` has had a request in hand.
pub fn device_busy_seconds(dir: &Path) -> Option<f64> {
    Some(device_figures(dir)?(12) / 1e3)
}

/// The requests, bytes and seconds of the reads, writes and discards of the device that holds `dir`, if it is on one.
pub fn device_totals(dir: &Path) -> Option<[[f64; 3]; 3]> {
    let figure = device_figures(dir)?;
    Some([3, 7, 14].map(|first| [figure(first), figure(first + 2) * 512.0, figure(first + 3) / 1e3]))
}

/// Each column of its line in `/proc/diskstats`.
fn device_figures(dir: &Path) -> Option<impl Fn(usize) -> f64> {
    let device = rustix::fs::stat(dir).ok()?.st_dev;
    let number = [rustix::fs::major(device), rustix::fs::minor(device)].map(|part| part.to_string());
    let stats = fs::read_to_string("/proc/diskstats").ok()?;
    let line = stats.lines().find(|line| line.split_whitespace().take(2).eq(&number))?.to_owned();
    Some(move |column| line.split_whitespace().nth(column).and_then(|word| word.parse().ok()).unwrap_or(0.0))
}

fn cpu_seconds(stat: &str) -> Result<f64> {
    // After the program's name, which may hold anything, user and system time are the 12th and 13th fields.
    let times = stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(str::parse::<u64>).sum::<Result<_, _>>()?;
    Ok(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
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
