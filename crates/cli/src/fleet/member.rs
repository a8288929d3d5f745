//! `caulk serve --fleet`: turns a member's entry in the lock into ordinary flags, before anything else reads them.

use super::files::read_lock_for;
use anyhow::{Context, Result, anyhow, ensure};
use caulk_fleet::{Cluster, Member};
use caulk_node::storage::is_a_voters;
use std::path::{Path, PathBuf};
use std::{fmt, io};

/// The exit code for [`NoMember`], after which systemd does not try again. It is `EX_CONFIG`.
pub const NO_MEMBER: u8 = 78;
const FLAGS: [&str; 3] = ["fleet", "cluster", "machine"];

/// The lock has no member of this cluster on this machine.
#[derive(Debug)]
pub struct NoMember(String);

impl fmt::Display for NoMember {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the lock has no member of {}, so there is nothing to run. No data was touched", self.0)
    }
}

#[derive(clap::Parser)]
#[command(about = None, long_about = None, next_help_heading = "In a fleet")]
pub struct MemberArgs {
    /// Take the other flags from this lock, which `caulk fleet plan` wrote. Those on the command line override it
    #[arg(long, value_name = "LOCK", requires = "cluster")]
    pub fleet: Option<PathBuf>,
    /// The cluster whose member to run, or with --keeper whose keeper
    #[arg(long, value_name = "NAME", requires = "fleet")]
    cluster: Option<String>,
    /// Which machine of the fleet this is [default: its host name]
    #[arg(long, value_name = "NAME", requires = "fleet")]
    machine: Option<String>,
}

/// The `words` after `serve`, and the flags that the lock adds to them.
pub fn with_flags_of_lock(words: Vec<String>) -> Result<Vec<String>> {
    let is_own = |word: &str| flag_name(word).is_some_and(|name| FLAGS.contains(&name));
    let before = std::iter::once("").chain(words.iter().map(String::as_str));
    let own =
        before.zip(&words).filter(|(before, word)| is_own(word) || is_own(before) && !before.contains('='));
    let own = std::iter::once("caulk serve").chain(own.map(|(_, word)| word.as_str()));
    // The parser of the whole line explains any mistake.
    let Ok(MemberArgs { fleet: Some(path), cluster: Some(cluster), machine }) =
        clap::Parser::try_parse_from(own)
    else {
        return Ok(words);
    };
    let lock = read_lock_for(&path, &cluster)?;
    let name = machine.unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().to_lowercase());
    let machine = lock.find_machine(&name);
    let machine =
        machine.with_context(|| format!("the fleet has no machine {name}; name this one with --machine"))?;
    let is_keeper = words.iter().any(|word| matches!(&**word, "--keeper" | "--keeper=true"));
    let mut processes = lock.clusters.get(&cluster).into_iter().flat_map(Cluster::processes);
    let member = processes.find(|it| it.machine == *machine && it.keeper.is_some() == is_keeper);
    let member = member.ok_or_else(|| anyhow!(NoMember(format!("{cluster} on {machine}"))))?;
    let mut flags = lock.flags(&cluster, member);
    flags.retain(|name, _| words.iter().all(|word| flag_name(word) != Some(name)));
    if flags.contains_key("data-dir") {
        check_directory(&cluster, &lock.clusters[&cluster], member)?;
    }
    Ok(flags.iter().map(|(name, value)| format!("--{name}={value}")).chain(words).collect())
}

/// An operator may set a directory aside under such a number as 20270109 or 202701091230. A serial is a count, or from a restore
/// on a time in seconds. So ten digits may be either, and are taken for a serial.
fn is_a_date(number: u64) -> bool {
    let digits = number.to_string();
    let day = |digits: &str| {
        Some(format!("{}-{}-{}T00:00:00Z", digits.get(..4)?, digits.get(4..6)?, digits.get(6..8)?))
    };
    let day = day(&if digits.len() == 6 { format!("20{digits}") } else { digits.clone() });
    digits.starts_with('2')
        && digits.len() != 10
        && day.is_some_and(|it| humantime::parse_rfc3339(&it).is_ok())
}

/// Refuses to start blank beside data of the same cluster that the lock cannot account for. It accounts only for what a founded
/// cluster's earlier member has left.
fn check_directory(name: &str, cluster: &Cluster, member: &Member) -> Result<()> {
    let serial =
        |dir: &Path| dir.file_name()?.to_str()?.strip_prefix(name)?.strip_prefix('.')?.parse::<u64>().ok();
    // What cannot be read may be data.
    let list = |dir: &Path| match dir.read_dir().and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        listed => listed.with_context(|| format!("cannot see whether {} has data of {name}", dir.display())),
    };
    let has_data = |dir: &Path| {
        let names = list(dir)?.into_iter().map(|file| (file.file_name().to_string_lossy().into_owned(), 0));
        anyhow::Ok(is_a_voters(&Vec::from_iter(names)))
    };
    let own = Path::new(&member.dir);
    // The node itself reports an error in its own directory.
    let Some(folder) = own.parent().filter(|_| serial(own).is_some() && has_data(own).is_ok_and(|it| !it))
    else {
        return Ok(());
    };
    let known = serial(own).filter(|_| cluster.is_founded() || cluster.restored.is_some());
    let is_unknown = |dir: &PathBuf| serial(dir).filter(|&it| !is_a_date(it)) > known;
    for other in list(folder)?.iter().map(|entry| entry.path()).filter(is_unknown) {
        ensure!(
            !has_data(&other)?,
            "{} has data of {name} that the lock knows nothing of, so this member does not start blank on {}. No data was \
             touched. Give this machine the lock on which {name} last ran. If that is lost, start each member with --data-dir, \
             and run `caulk fleet plan --adopt`. If the data is no longer wanted, move it away",
            other.display(),
            own.display()
        );
    }
    Ok(())
}

fn flag_name(word: &str) -> Option<&str> {
    word.strip_prefix('-')?.trim_start_matches('-').split('=').next()
}

#[test]
fn the_serial_of_a_restore_or_of_a_long_lived_fleet_is_no_date() {
    assert!([270109, 20270109, 202701091230, 20270109123059].into_iter().all(is_a_date));
    assert!(![1, 2027, 4321, 279999, 1799580896, 2027010912].into_iter().any(is_a_date));
}
