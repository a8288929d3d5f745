//! `caulk serve --migrate`: when a directory of a version that this program no longer runs may be opened (R15).
//!
//! A directory that has been opened cannot go back to its release, and its node cannot talk to those that run that. So the
//! process opens no node at first, and changes nothing. It asks the voters, and goes on once all of them, in one round, say that
//! they were started with the flag. It also goes on if any member has migrated already, so that a crash between the first
//! and the last leaves nobody waiting.
//!
//! No promise rests on this. Members that migrate too early are only parted from the rest, as by a network.

use crate::host::RunDir;
use crate::settings::{Roster, ServeArgs};
use anyhow::{Context, Result};
use caulk_node::storage::{Dating, Disk, OldDirectory, Owner, Unsupported};
use caulk_node::{MemberStatus, State, Status, Version, Versions};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What a process tells one that waits to migrate.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// Its node runs, and is of the caller's cluster.
    pub has_migrated: bool,
    pub has_flag: bool,
    /// Those whom it waits for itself.
    pub voters: Option<Voters>,
}

/// The voters of one configuration. A later one is greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Voters {
    /// The term and index of its entry. `None` for `--initial-cluster`, which stands in if no file names any.
    since: Option<(u32, u64)>,
    /// Names and addresses.
    pub all: Vec<(String, String)>,
}

/// What one round of questions comes to.
#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    /// With the reason.
    Migrate(String),
    /// For these voters, each with why.
    Wait(Vec<(String, String)>),
}

/// An old directory, and what its process knows.
pub(crate) struct Migration {
    pub cluster_id: u64,
    version: Option<Version>,
    /// Its name and address.
    me: Owner,
    rack: Option<String>,
    has_flag: bool,
    /// `--migrate-without`.
    gone: Vec<String>,
    voters: Voters,
}

impl Migration {
    /// `None` if the node can simply be opened. Fails if the directory is surely old, and the flag is missing.
    pub fn needed(
        args: &ServeArgs,
        roster: &Roster,
        disk: Arc<dyn Disk>,
        run_dir: &RunDir,
    ) -> Result<Option<Migration>> {
        let (data_dir, supported) = (args.data_dir(), Versions::SUPPORTED);
        let me = Owner { name: roster.name.clone(), address: roster.address.to_string() };
        let memo = || Some(run_dir.memory(&data_dir).ok()?.at_address(&roster.token, &roster.address));
        let found = match roster.is_keeper {
            true => OldDirectory::find_keepers(&*disk, supported),
            false => OldDirectory::find(disk, &me, supported, memo),
        };
        // The node reports a disk that fails, and itself refuses an old directory that turns up later.
        let Some(old) = found.unwrap_or_default() else { return Ok(None) };
        if let Some(version) = old.version().filter(|_| !roster.migrates) {
            let what = match old.dated_by {
                Dating::Memo(_) => {
                    format!(
                        "the cluster that this member last ran in, by its memo in {},",
                        run_dir.path.display()
                    )
                }
                _ => "this data directory".into(),
            };
            return Err(Unsupported { what, version, supported })
                .with_context(|| format!("cannot run on {}", data_dir.display()));
        }
        let voters = match &old.configuration {
            None => Voters { since: None, all: roster.seeds() },
            Some(logged) => {
                let (members, learners) = (logged.configuration.members(), logged.configuration.learners());
                let voters = members.iter().filter(|info| !learners.contains(info.member()));
                let all = voters.map(|info| (info.name.clone(), info.address.clone())).collect();
                let at = logged.at.term_index();
                Voters { since: Some((at.term.0, at.index.0)), all }
            }
        };
        let (cluster_id, gone) = (old.cluster.public(), args.migrate_without.clone());
        Ok(Some(Migration {
            cluster_id,
            version: old.version(),
            me,
            rack: args.rack.clone(),
            has_flag: roster.migrates,
            gone,
            voters,
        }))
    }

    pub fn standing(&self) -> Standing {
        Standing { has_migrated: false, has_flag: self.has_flag, voters: Some(self.voters.clone()) }
    }

    /// The names and addresses of those to ask. One that was called gone is asked too, since it may have migrated.
    pub fn others(&self) -> Vec<(String, String)> {
        let is_other =
            |(name, address): &&(String, String)| *name != self.me.name && *address != self.me.address;
        self.voters.all.iter().filter(is_other).cloned().collect()
    }

    /// `answers` has one for each of [`Migration::others`], or why there is none.
    pub fn weigh(&mut self, answers: &[Result<Standing, String>]) -> Verdict {
        let asked = || self.others().into_iter().zip(answers);
        if let Some(((name, _), _)) = asked().find(|(_, it)| it.as_ref().is_ok_and(|it| it.has_migrated)) {
            return Verdict::Migrate(format!("{name} is at version {} or later", Versions::SUPPORTED.oldest));
        }
        let obstacle = |((name, address), answer): ((String, String), &Result<Standing, String>)| match answer
        {
            Ok(Standing { has_flag: true, .. }) => None,
            Ok(_) => Some((name, "it was started without --migrate".into())),
            Err(_) if self.gone.contains(&name) || self.gone.contains(&address) => None,
            Err(why) => Some((name, why.clone())),
        };
        let awaited = Vec::from_iter(asked().filter_map(obstacle));
        let theirs = answers.iter().flatten().filter_map(|it| it.voters.as_ref()).max();
        match theirs.filter(|theirs| theirs.since > self.voters.since) {
            // This directory has missed a change of members, so the next round must ask others.
            Some(newer) => self.voters = newer.clone(),
            None if self.has_flag && awaited.is_empty() => {
                return Verdict::Migrate("every voter that is not gone was started with --migrate".into());
            }
            None => {}
        }
        Verdict::Wait(awaited)
    }

    /// Turns the status of a process that is starting into that of one which waits for the `awaited`.
    pub fn explain(&self, awaited: &[(String, String)], status: &mut Status) {
        let member = |(name, address)| MemberStatus { name, address, ..MemberStatus::default() };
        (status.state, status.migrating, status.restart_is_safe) = (State::Waiting, true, Some(true));
        (status.cluster_id, status.cluster_version) = (self.cluster_id, self.version);
        (status.supported_versions, status.rack) = (Versions::SUPPORTED, self.rack.clone());
        status.members = self.voters.all.iter().cloned().map(member).collect();
        status.waiting_for = awaited.iter().map(|(name, _)| name.clone()).collect();
        let reasons = Vec::from_iter(awaited.iter().map(|(name, why)| format!("{name} ({why})")));
        status.detail = match &reasons[..] {
            _ if !self.has_flag => format!(
                "nothing has been changed: damage hides this directory's version, and no member is heard at version 3 or \
                 later. The cluster may be older. {}",
                Unsupported::WAYS_ON
            ),
            [] => "nothing has been changed yet: it asks the voters whether they were started with --migrate"
                .into(),
            _ => format!("nothing has been changed yet: the migration waits for {}", reasons.join(", ")),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn voters(since: u64, names: &str) -> Voters {
        let all = names.chars().map(|name| (name.into(), format!("http://{name}:1"))).collect();
        Voters { since: Some((1, since)), all }
    }

    /// Of `a`.
    fn migration(names: &str, gone: &[&str]) -> Migration {
        let me = Owner { name: "a".into(), address: "http://a:1".into() };
        let gone = gone.iter().map(|&it| it.into()).collect();
        Migration {
            cluster_id: 1,
            version: Some(Version::SECOND),
            me,
            rack: None,
            has_flag: true,
            gone,
            voters: voters(5, names),
        }
    }

    fn flagged(voters: Option<Voters>) -> Result<Standing, String> {
        Ok(Standing { has_migrated: false, has_flag: true, voters })
    }

    fn silent() -> Result<Standing, String> {
        Err("silent".into())
    }

    /// `None` if it migrates.
    fn awaited(migration: &mut Migration, answers: &[Result<Standing, String>]) -> Option<String> {
        let Verdict::Wait(awaited) = migration.weigh(answers) else { return None };
        Some(awaited.into_iter().map(|(name, _)| name).collect())
    }

    #[test]
    fn a_migration_waits_until_every_voter_has_the_flag_in_one_round() {
        let it = &mut migration("abc", &[]);
        assert_eq!(awaited(it, &[flagged(None), silent()]).unwrap(), "c");
        assert_eq!(awaited(it, &[silent(), flagged(None)]).unwrap(), "b");
        assert_eq!(awaited(it, &[flagged(None), Ok(Standing::default())]).unwrap(), "c");
        assert_eq!(awaited(it, &[flagged(None), flagged(None)]), None);
    }

    #[test]
    fn a_voter_that_is_called_gone_is_waited_for_only_if_it_answers() {
        let it = &mut migration("abcd", &["c", "http://d:1"]);
        assert_eq!(awaited(it, &[silent(), silent(), silent()]).unwrap(), "b");
        assert_eq!(awaited(it, &[flagged(None), Ok(Standing::default()), silent()]).unwrap(), "c");
        assert_eq!(awaited(it, &[flagged(None), silent(), silent()]), None);
    }

    #[test]
    fn the_newest_list_of_voters_counts() {
        let it = &mut migration("abc", &[]);
        assert_eq!(awaited(it, &[flagged(Some(voters(6, "abd"))), flagged(None)]).unwrap(), "");
        assert_eq!(awaited(it, &[flagged(Some(voters(4, "ab"))), silent()]).unwrap(), "d");
        assert_eq!(awaited(it, &[flagged(None), flagged(None)]), None);
    }

    #[test]
    fn without_the_flag_only_a_member_that_has_migrated_ends_the_wait() {
        let it = &mut Migration { has_flag: false, version: None, ..migration("abc", &[]) };
        assert_eq!(awaited(it, &[flagged(None), flagged(None)]).unwrap(), "");
        assert_eq!(
            awaited(it, &[silent(), Ok(Standing { has_migrated: true, ..Standing::default() })]),
            None
        );
    }
}
