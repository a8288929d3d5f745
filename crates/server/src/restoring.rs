//! A data directory between `caulk restore` and the new cluster's first start.
//!
//! Members are restored apart, from a file and flags that others may have too, and that may be used again tomorrow. So
//! nothing that must be secret or new can come from those: not the cluster's id, which seeds the checksums, nor a
//! directory's id, nor the revision. `caulk restore` therefore only leaves the backup in the directory, with a note.
//!
//! At its first start each member draws a [`Share`], and saves it before it shows it to anyone. Whoever has every
//! member's share can work out the rest, and all come to the same result. It saves them, unpacks the backup, and deletes
//! that. The node refuses the directory until then. The note stays, for the sake of members that are slower.

use crate::backup::{self, Backup};
use crate::settings::{ServeArgs, Url};
use anyhow::{Context, Result, ensure};
use caulk_node::kv::Revision;
use caulk_node::storage::{Disk, PACKED_BACKUP};
use caulk_node::{Beginning, ClusterId, Config, DirectoryId, MAX_VOTERS, State, Status};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

const NOTE: &str = "restore-note";
const NEXT_NOTE: &str = "restore-note.part";
const LONGEST_NOTE: usize = 64 << 10;

/// What `caulk restore` was told, and how far the members have come since.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Note {
    pub name: Option<String>,
    /// Names and addresses. If there are none, they are those of `caulk serve`.
    pub members: Vec<(String, String)>,
    pub token: String,
    pub bump: i64,
    /// The backup's.
    pub digest: Vec<u8>,
    pub share: Option<Share>,
    pub agreement: Option<Agreement>,
}

/// One member's part in what the new cluster begins with.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Share {
    secret: u128,
    directory: DirectoryId,
    /// In microseconds since 1970.
    clock: u64,
}

/// All that must be the same for members who are restored together.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Recipe {
    digest: Vec<u8>,
    /// A hash of the token and the bump.
    flags: [u8; 32],
    members: Vec<(String, String)>,
}

/// A share for each member of the recipe, in its order.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Agreement {
    recipe: Recipe,
    shares: Vec<Share>,
}

/// What a member tells the others.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Offer(Standing);

#[derive(Clone, Serialize, Deserialize)]
enum Standing {
    Open(Recipe, Share),
    Agreed(Agreement),
}

/// Whom a member waits for, and why.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Wait {
    pub members: Vec<String>,
    pub reason: String,
}

impl Note {
    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        let record = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let mut bytes = [&Sha256::digest(&record)[..], &record].concat();
        bytes.resize(bytes.len().next_multiple_of(disk.block_bytes() as usize), 0);
        let file = disk.create(NEXT_NOTE)?;
        file.write(0, &bytes)?;
        file.sync()?;
        disk.rename(NEXT_NOTE, NOTE)?;
        disk.sync()
    }

    /// `None` if there is none, or it is damaged.
    pub fn read(disk: &dyn Disk) -> Option<Note> {
        let mut bytes = vec![0; LONGEST_NOTE];
        let length = disk.open(NOTE).ok()?.read(0, &mut bytes).ok()?;
        let (digest, rest) = bytes[..length].split_at_checked(32)?;
        let (note, padding) = postcard::take_from_bytes(rest).ok()?;
        (Sha256::digest(&rest[..rest.len() - padding.len()])[..] == *digest).then_some(note)
    }

    /// Holds the first start to the members that `caulk restore` was told of. They need not be named again, as in etcd.
    pub fn impose(&self, args: &mut ServeArgs) -> Result<()> {
        if let Some(name) = self.name.as_ref().filter(|&name| *name != args.name) {
            anyhow::bail!("this data directory belongs to member {name}; nothing was changed");
        }
        if args.addresses.initial_cluster.is_empty() && !self.members.is_empty() {
            let own = args.roster()?.address;
            let parse = |(name, url): &(String, String)| {
                Ok((name.clone(), url.parse::<Url>().map_err(anyhow::Error::msg)?))
            };
            args.addresses.initial_cluster = self.members.iter().map(parse).collect::<Result<_>>()?;
            // Its later starts will have only the flags to go by.
            let recorded = args.addresses.initial_cluster.iter().find(|(name, _)| *name == args.name);
            ensure!(
                recorded.is_some_and(|(_, url)| *url == own),
                "this directory was restored for {}, and this member is {}={own}; give it its --name and \
                 --initial-advertise-peer-urls",
                list(&self.members),
                args.name
            );
        }
        let seeds = args.roster()?.seeds();
        let names = |members: &[(String, String)]| BTreeSet::from_iter(members.iter().map(|it| it.0.clone()));
        ensure!(
            self.members.is_empty() || names(&self.members) == names(&seeds),
            "this directory was restored for {}, and --initial-cluster names other members; nothing was changed",
            list(&self.members)
        );
        ensure!(seeds.len() <= MAX_VOTERS, "a restored cluster begins with at most {MAX_VOTERS} members");
        Ok(())
    }
}

fn list(members: &[(String, String)]) -> String {
    Vec::from_iter(members.iter().map(|(name, url)| format!("{name}={url}"))).join(",")
}

/// A running member's side of the restore that its directory came from.
pub(crate) struct Restoring {
    config: Config,
    disk: Arc<dyn Disk>,
    backup: PathBuf,
    machine: u64,
    /// As it is on the disk. `None` if it cannot be read.
    note: Mutex<Option<Note>>,
    /// `None` once the node has opened the directory.
    wait: Mutex<Option<Wait>>,
}

impl Restoring {
    pub fn new(
        config: Config,
        disk: Arc<dyn Disk>,
        data_dir: &Path,
        machine: u64,
        note: Option<Note>,
    ) -> Self {
        let backup = data_dir.join(PACKED_BACKUP);
        let wait = backup.exists().then(|| Wait { reason: "it is starting".into(), ..Wait::default() });
        Restoring { config, disk, backup, machine, note: Mutex::new(note), wait: Mutex::new(wait) }
    }

    pub fn is_pending(&self) -> bool {
        self.wait.lock().is_some()
    }

    /// Says what holds the restore up, in the log and in the status.
    pub fn report(&self, wait: Wait) {
        if let Some(known) = self.wait.lock().as_mut().filter(|known| **known != wait) {
            tracing::info!("the restored cluster has not begun: {}", wait.reason);
            *known = wait;
        }
    }

    /// The node knows only that it may not use its disk. Returns whether this was the reason.
    pub fn explain(&self, status: &mut Status) -> bool {
        if status.cluster_id != 0 {
            // From here on a failure of the disk is just that.
            *self.wait.lock() = None;
        }
        let Some(Wait { members, reason }) = self.wait.lock().clone() else { return false };
        (status.state, status.waiting_for, status.damage) = (State::Waiting, members, Vec::new());
        status.restoring = true;
        status.detail = format!("the restored cluster has not begun: {reason}");
        true
    }

    /// Blocks on the disk.
    pub fn load(&self) -> Result<Backup> {
        let digest = self.note()?.digest;
        let backup = backup::load(&self.backup)?;
        ensure!(backup.digest == digest, "{} is not the backup that was restored", self.backup.display());
        Ok(backup)
    }

    /// Blocks on the disk.
    pub fn draw_share(&self) -> Result<()> {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let share = Share {
            secret: rand::random(),
            directory: DirectoryId(rand::random::<u64>().max(1)),
            clock: since_1970.as_micros().try_into().unwrap_or_default(),
        };
        self.amend(|note| _ = note.share.get_or_insert(share)).map(drop)
    }

    fn note(&self) -> Result<Note> {
        self.note.lock().clone().context("`caulk restore` did not finish here, or its note is damaged")
    }

    /// A change counts only once it is durable.
    fn amend(&self, change: impl FnOnce(&mut Note)) -> Result<Note> {
        let mut note = self.note()?;
        change(&mut note);
        note.save(&*self.disk)?;
        *self.note.lock() = Some(note.clone());
        Ok(note)
    }

    /// `None` if this directory was not restored, or has no share yet.
    pub fn offer(&self) -> Option<Offer> {
        let note = self.note.lock().clone()?;
        let flags =
            Sha256::new_with_prefix(note.bump.to_le_bytes()).chain_update(note.token).finalize().into();
        let recipe = Recipe { digest: note.digest, flags, members: self.config.initial_cluster.clone() };
        note.agreement
            .map(Standing::Agreed)
            .or(note.share.map(|share| Standing::Open(recipe, share)))
            .map(Offer)
    }

    /// Blocks on the disk. It can be interrupted at any point, and repeated.
    pub fn unpack(&self, agreement: Agreement, Backup { store, version, .. }: Backup) -> Result<()> {
        let note = self.amend(|note| note.agreement = Some(agreement.clone()))?;
        let Agreement { recipe, shares } = &agreement;
        let mut clocks = Vec::from_iter(shares.iter().map(|share| share.clock));
        clocks.sort_unstable();
        let founders = recipe.members.iter().zip(shares);
        let beginning = Beginning {
            cluster: agreement.cluster(),
            version,
            founders: founders
                .map(|((name, at), share)| (name.clone(), at.clone(), share.directory))
                .collect(),
            directory: note.share.context("it has no share")?.directory,
            at_least: Revision(store.revision().0.saturating_add(note.bump)),
            // The median, so that one wrong clock does no harm.
            clock: clocks[clocks.len() / 2],
        };
        let (disk, id) = (self.disk.clone(), beginning.cluster.public());
        let revision =
            caulk_node::restore(&self.config, disk, self.machine, rand::random(), beginning, store)?;
        tracing::info!("unpacked the backup: this is cluster {id:x}, from revision {}", revision.0);
        Ok(())
    }
}

impl Agreement {
    /// `offers` has what each member said, or why it said nothing, in the order of the recipe. `own` is among them.
    pub fn reach(
        own: &Offer,
        offers: Vec<(String, Result<Option<Offer>, String>)>,
    ) -> Result<Agreement, Wait> {
        let (recipe, own) = match &own.0 {
            Standing::Agreed(agreement) => return Ok(agreement.clone()),
            Standing::Open(recipe, share) => (recipe, share),
        };
        let (mut shares, mut wait, mut is_too_late) = (Vec::new(), Wait::default(), false);
        for (name, offer) in offers {
            let reason = match offer.map(|offer| offer.map(|offer| offer.0)) {
                Ok(Some(Standing::Open(theirs, share))) if theirs == *recipe => {
                    shares.push(share);
                    continue;
                }
                Ok(Some(Standing::Agreed(agreed)))
                    if agreed.recipe == *recipe && agreed.shares.contains(own) =>
                {
                    return Ok(agreed);
                }
                Ok(Some(Standing::Agreed(_))) => {
                    is_too_late = true;
                    wait.reason = format!(
                        "{name} is of a cluster that began without this directory. To join that one, empty this \
                         directory. To replace it, stop it and restore every member"
                    );
                    String::new()
                }
                Ok(Some(Standing::Open(..))) => {
                    "it was restored from another file, or with other members, another token or another bump"
                        .into()
                }
                Ok(None) => "it has not been restored".into(),
                Err(error) => error,
            };
            if !is_too_late && wait.members.is_empty() {
                wait.reason =
                    format!("every member must be restored and started, and it waits for {name}: {reason}");
            }
            wait.members.push(name);
        }
        if wait.members.is_empty() { Ok(Agreement { recipe: recipe.clone(), shares }) } else { Err(wait) }
    }

    fn cluster(&self) -> ClusterId {
        let id = Sha256::digest(postcard::to_stdvec(self).expect("it is plain data"));
        ClusterId(u128::from_le_bytes(*id.first_chunk().expect("a digest is longer")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn recipe(digest: u8) -> Recipe {
        Recipe { digest: vec![digest], flags: [0; 32], members: Vec::new() }
    }

    fn open(secret: u128) -> Offer {
        Offer(Standing::Open(recipe(1), Share { secret, directory: DirectoryId(1), clock: 0 }))
    }

    fn reach(own: &Offer, offers: [Option<&Offer>; 3]) -> Result<Agreement, Vec<String>> {
        let named = ["a", "b", "c"].into_iter().zip(offers).map(|(name, it)| (name.into(), Ok(it.cloned())));
        Agreement::reach(own, named.collect()).map_err(|wait| wait.members)
    }

    #[test]
    fn every_share_is_needed_and_each_changes_the_cluster() {
        let (a, b, c) = (open(1), open(2), open(3));
        let cluster = |own, last| reach(own, [Some(&a), Some(&b), last]).map(|agreed| agreed.cluster());
        assert_eq!(cluster(&a, Some(&c)), cluster(&b, Some(&c)));
        let other_share = open(4);
        assert_ne!(cluster(&a, Some(&c)), cluster(&a, Some(&other_share)));
        let Standing::Open(_, share) = c.0 else { unreachable!() };
        let other_backup = Offer(Standing::Open(recipe(2), share));
        for last in [None, Some(&other_backup)] {
            assert_eq!(cluster(&a, last), Err(vec!["c".into()]));
        }
    }

    #[test]
    fn a_slow_member_takes_an_agreement_only_if_its_share_is_in_it() {
        let (a, b, c, again) = (open(1), open(2), open(3), open(4));
        let agreed = reach(&a, [Some(&a), Some(&b), Some(&c)]).unwrap();
        let done = Offer(Standing::Agreed(agreed.clone()));
        assert_eq!(reach(&c, [Some(&done), None, Some(&c)]).unwrap().cluster(), agreed.cluster());
        assert!(reach(&again, [Some(&done), Some(&b), Some(&again)]).is_err());
    }
}
