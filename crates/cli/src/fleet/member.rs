//! `caulk serve --fleet`: turns a member's entry in the lock into ordinary flags, before anything else reads them.

use super::files::read_lock;
use anyhow::{Context, Result, anyhow};
use std::fmt;
use std::path::PathBuf;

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
    let lock = read_lock(&path)?;
    let name = machine.unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().to_lowercase());
    let machine = lock.find_machine(&name);
    let machine =
        machine.with_context(|| format!("the fleet has no machine {name}; name this one with --machine"))?;
    let is_keeper = words.iter().any(|word| matches!(&**word, "--keeper" | "--keeper=true"));
    let member = lock
        .clusters
        .get(&cluster)
        .and_then(|it| if is_keeper { it.keeper_on(machine) } else { it.on(machine) });
    let mut flags =
        lock.flags(&cluster, member.ok_or_else(|| anyhow!(NoMember(format!("{cluster} on {machine}"))))?);
    flags.retain(|name, _| words.iter().all(|word| flag_name(word) != Some(name)));
    Ok(flags.iter().map(|(name, value)| format!("--{name}={value}")).chain(words).collect())
}

fn flag_name(word: &str) -> Option<&str> {
    word.strip_prefix('-')?.trim_start_matches('-').split('=').next()
}
