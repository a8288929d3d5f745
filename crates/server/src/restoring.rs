//! A data directory between `caulk restore` and the new cluster's first start.
//!
//! Members are restored apart, from a file and flags that others may have too, and that may be used again tomorrow. So
//! nothing that must be secret or new can come from those: not the cluster's id, which seeds the checksums, nor a
//! directory's id, nor the revision. `caulk restore` therefore only leaves the backup in the directory, with a note.
//!
//! At its first start each member draws a [`Share`], and saves it before it shows it to anyone. Once every member is
//! ready, the first of them puts their shares and the time into an [`Agreement`], and the others take that over. Each
//! saves it, unpacks the backup, and deletes that. The node refuses the directory until then. The note stays, for the
//! sake of members that are slower.
//!
//! Members may wait for each other for days, while another cluster serves their clients. So neither the time nor a
//! member's readiness is saved with its share: both are as of the agreement.

use crate::backup::{self, Backup};
use crate::settings::{ServeArgs, Url};
use anyhow::{Context, Result, ensure};
use caulk_node::kv::Revision;
use caulk_node::storage::{Disk, PACKED_BACKUP};
use caulk_node::{
    Beginning, ClusterId, Config, DirectoryId, LONG_REVISION, MAX_VOTERS, Member, State, Status, Version,
    clock_above,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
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
    /// Only with one may the revision be other than the time.
    pub bump: Option<i64>,
    /// The backup's.
    pub digest: Vec<u8>,
    pub share: Option<Share>,
    pub agreement: Option<Agreement>,
    /// Release 0.1 could read the backup, and would take another revision from the agreement. So the note gets a checksum
    /// that it takes for damage.
    #[serde(skip)]
    pub bars_first_release: bool,
}

/// One member's part in what the new cluster begins with.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Share {
    secret: u128,
    directory: DirectoryId,
    /// Who drew it. A copy of the directory that another member runs on needs a share of its own.
    member: Member,
}

/// All that must be the same for members who are restored together.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Recipe {
    digest: Vec<u8>,
    /// From [`Note::flags`].
    flags: [u8; 32],
    members: Vec<(String, String)>,
}

/// A share for each member of the recipe, in its order.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Agreement {
    recipe: Recipe,
    shares: Vec<Share>,
    /// The median of the members' clocks, so that one wrong clock does no harm.
    clock: u64,
}

/// What a member tells the others.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Offer(Standing);

#[derive(Clone, Serialize, Deserialize)]
enum Standing {
    /// With the time, in microseconds since 1970.
    Open(Recipe, Share, u64),
    Agreed(Agreement),
    /// It has yet to load its backup or to listen, or somebody calls it who is not on its list.
    NotReady,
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
        let mut bytes = [&checksum(&record, self.bars_first_release)[..], &record].concat();
        bytes.resize(bytes.len().next_multiple_of(disk.block_bytes() as usize), 0);
        let file = disk.create(NEXT_NOTE)?;
        file.write(0, &bytes)?;
        file.sync()?;
        disk.rename(NEXT_NOTE, NOTE)?;
        disk.sync()
    }

    /// Otherwise the files of a restore that another user has run would pass for damaged ones.
    pub fn check_access(data_dir: &Path) -> Result<()> {
        let packed = data_dir.join(PACKED_BACKUP);
        for path in [data_dir.join(NOTE), packed.clone()].iter().filter(|_| packed.exists()) {
            ensure!(
                !std::fs::File::open(path)
                    .is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied),
                "permission to read {} is denied, as if another user had run `caulk restore`. Nothing was changed. Give the \
                 files in that directory to this user with `chown`",
                path.display()
            );
        }
        Ok(())
    }

    /// `None` if there is none, or it is damaged.
    pub fn read(disk: &dyn Disk) -> Option<Note> {
        let mut bytes = vec![0; LONGEST_NOTE];
        let length = disk.open(NOTE).ok()?.read(0, &mut bytes).ok()?;
        let (digest, rest) = bytes[..length].split_at_checked(32)?;
        let (note, padding) = postcard::take_from_bytes(rest).ok()?;
        let record = &rest[..rest.len() - padding.len()];
        let bars_first_release = [false, true].into_iter().find(|&bars| checksum(record, bars) == *digest)?;
        Some(Note { bars_first_release, ..note })
    }

    /// A hash of the token and the bump. Release 0.1 takes another revision from the same clock, so it must not begin
    /// together with this one, and its hash lacks the last word.
    fn flags(&self) -> [u8; 32] {
        let flags = postcard::to_stdvec(&(self.bump, &self.token, "short")).expect("it is plain data");
        Sha256::digest(flags).into()
    }

    /// A revision that the cluster must go on from above, if its backup is of `revision`.
    fn used(&self, revision: Revision) -> Revision {
        // Other members may have unpacked an agreement of release 0.1, at a long revision, before this one was upgraded.
        let is_long = |it: &Agreement| {
            it.recipe.flags != self.flags() && clock_above(LONG_REVISION, it.clock).is_some()
        };
        let least = if self.agreement.as_ref().is_some_and(is_long) { LONG_REVISION } else { 0 };
        Revision(revision.0.saturating_add(self.bump.unwrap_or(0)).max(least.cast_signed()))
    }

    /// Holds the first start to the members that `caulk restore` was told of. They need not be named again, as in etcd.
    pub fn impose(&self, args: &mut ServeArgs) -> Result<()> {
        if let Some(name) = self.name.as_ref().filter(|&name| *name != args.name) {
            anyhow::bail!("this data directory belongs to member {name}; nothing was changed");
        }
        if args.addresses.initial_cluster.is_empty() {
            let own = args.roster()?.address;
            // The flag's default would make a cluster of each member.
            ensure!(
                !self.members.is_empty(),
                "nothing says who the members of the restored cluster are; nothing was changed. Start each with an \
                 --initial-cluster that names them all. If this is the only one, that is {}={own}",
                args.name
            );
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

fn checksum(record: &[u8], bars_first_release: bool) -> [u8; 32] {
    Sha256::new_with_prefix(if bars_first_release { "short" } else { "" })
        .chain_update(record)
        .finalize()
        .into()
}

/// Since 1970.
fn micros(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros().try_into().unwrap_or_default()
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
    /// This process has loaded the backup, and the note has its share.
    is_prepared: AtomicBool,
    /// The backup is of a version that this program no longer runs, so the cluster begins at a later one.
    is_raised: AtomicBool,
    /// The restored cluster's public id, once the members have agreed on it.
    cluster_id: AtomicU64,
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
        let (note, wait, is_prepared) = (Mutex::new(note), Mutex::new(wait), AtomicBool::new(false));
        Restoring {
            config,
            disk,
            backup,
            machine,
            note,
            is_prepared,
            is_raised: AtomicBool::new(false),
            cluster_id: AtomicU64::new(0),
            wait,
        }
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
        (status.restoring, status.restored_cluster_id) = (true, self.cluster_id.load(Ordering::SeqCst));
        status.detail = format!("the restored cluster has not begun: {reason}");
        true
    }

    /// Loads the backup, and sees to it that there is a share. Blocks on the disk.
    pub fn prepare(&self) -> Result<Backup> {
        let (note, member) = (self.note()?, Member::at(&self.config.address));
        let backup = backup::load(&self.backup)?;
        ensure!(
            backup.digest == note.digest,
            "{} is not the backup that was restored",
            self.backup.display()
        );
        if note.share.is_none_or(|share| share.member != member) {
            ensure!(note.agreement.is_none(), "this directory is that of a member at another address");
            let directory = DirectoryId(rand::random::<u64>().max(1));
            self.amend(|note| note.share = Some(Share { secret: rand::random(), directory, member }))?;
        }
        self.is_raised.store(backup.version < self.config.versions.oldest, Ordering::SeqCst);
        self.is_prepared.store(true, Ordering::SeqCst);
        Ok(backup)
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

    /// `None` if this directory was not restored. `is_quiet` says that only those on its list call this address.
    pub fn offer(&self, is_quiet: bool) -> Option<Offer> {
        // A member that could not go through with it offers no share, so that it can simply be restored again.
        let is_ready = is_quiet && self.is_prepared.load(Ordering::SeqCst);
        let note = self.note.lock().clone()?;
        let (flags, digest) = (note.flags(), self.digest(&note));
        let recipe = Recipe { digest, flags, members: self.config.initial_cluster.clone() };
        let clock = micros(SystemTime::now());
        Some(Offer(match (note.agreement, note.share) {
            (Some(agreement), _) => Standing::Agreed(agreement),
            (None, Some(share)) if is_ready => Standing::Open(recipe, share, clock),
            (None, _) => Standing::NotReady,
        }))
    }

    /// Of the state that this program makes of the backup. An older release would begin at the backup's own version.
    fn digest(&self, note: &Note) -> Vec<u8> {
        let raised_to = self.is_raised.load(Ordering::SeqCst).then_some(self.config.versions.oldest.0);
        note.digest.iter().copied().chain(raised_to).collect()
    }

    /// The revision that the members' clocks must be above, unless the operator has given a number instead.
    ///
    /// Every earlier restore of this backup, and every recovery since it, went on from a time after the backup's own.
    pub fn floor(&self, backup: &Backup) -> Option<Revision> {
        let revision = backup.store.revision();
        let by_its_time =
            backup.stamp.as_ref().and_then(|it| clock_above(revision.0.cast_unsigned(), micros(it.at)));
        let floor = by_its_time.map_or(revision, |floor| Revision(floor.cast_signed()));
        self.note.lock().as_ref()?.bump.is_none().then_some(floor)
    }

    /// Blocks on the disk. It can be interrupted at any point, and repeated.
    pub fn unpack(&self, agreement: Agreement, Backup { store, version, .. }: Backup) -> Result<()> {
        ensure!(
            agreement.shares.len() <= 1 || agreement.recipe.digest == self.digest(&self.note()?),
            "the members agreed to begin under another release, which makes another state of this backup. Start this one \
             with that release until it has unpacked the backup, or restore every member again with this release"
        );
        self.cluster_id.store(agreement.cluster().public(), Ordering::SeqCst);
        let note = self.amend(|note| {
            note.agreement = Some(agreement.clone());
            note.bars_first_release = version == Version::FIRST && agreement.recipe.flags == note.flags();
        })?;
        let Agreement { recipe, shares, clock } = &agreement;
        let founders = recipe.members.iter().zip(shares);
        let beginning = Beginning {
            cluster: agreement.cluster(),
            version,
            founders: founders
                .map(|((name, at), share)| (name.clone(), at.clone(), share.directory))
                .collect(),
            directory: note.share.context("it has no share")?.directory,
            at_least: note.used(store.revision()),
            clock: *clock,
        };
        let (disk, id) = (self.disk.clone(), beginning.cluster.public());
        let revision =
            caulk_node::restore(&self.config, disk, self.machine, rand::random(), beginning, store)?;
        tracing::info!("unpacked the backup: this is cluster {id:x}, from revision {}", revision.0);
        Ok(())
    }
}

impl Agreement {
    /// `offers` has what each member said, or why it said nothing, in the order of the recipe. This member's is among
    /// them. `own` is what it would offer if it were ready, and `floor` is [`Restoring::floor`].
    pub fn reach(
        own: &Offer,
        floor: Option<Revision>,
        offers: Vec<(String, Result<Option<Offer>, String>)>,
    ) -> Result<Agreement, Wait> {
        let (recipe, own) = match &own.0 {
            Standing::Agreed(agreement) => return Ok(agreement.clone()),
            Standing::Open(recipe, share, _) => (recipe, share),
            Standing::NotReady => unreachable!("it has been prepared"),
        };
        let (mut shares, mut clocks, mut wait, mut is_too_late) =
            (Vec::new(), Vec::new(), Wait::default(), false);
        let first = offers[0].0.clone();
        for (name, offer) in offers {
            let reason = match offer.map(|offer| offer.map(|offer| offer.0)) {
                Ok(Some(Standing::Open(theirs, share, clock))) if theirs == *recipe => {
                    shares.push(share);
                    clocks.push(clock);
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
                    "it was restored from another file, or with other members, another token or another bump, or \
                     it runs another release"
                        .into()
                }
                Ok(Some(Standing::NotReady)) => "it is not ready, and its own status says why".into(),
                Ok(None) => "it has not been restored".into(),
                Err(error) => error,
            };
            if !is_too_late && wait.members.is_empty() {
                wait.reason =
                    format!("every member must be restored and started, and it waits for {name}: {reason}");
            }
            wait.members.push(name);
        }
        if !wait.members.is_empty() {
            return Err(wait);
        }
        clocks.sort_unstable();
        let clock = clocks[clocks.len() / 2];
        // Nothing else tells how far the old cluster went after its backup, or another that was restored from it.
        if let Some(Revision(floor)) = floor.filter(|it| clock_above(it.0.cast_unsigned(), clock).is_none()) {
            let reason = format!(
                "the revision is taken from the time, and the members' clocks, at {} s since 1970, are unset or give \
                 none above the backup's {floor}, which is its revision or stands for its time. Set them. If they are \
                 right, empty every directory and restore it with a --bump-revision that takes the backup's above \
                 any that a client can have seen",
                clock / 1_000_000
            );
            return Err(Wait { reason, ..Wait::default() });
        }
        // Each member sees other times, so only one may decide.
        if shares[0] != *own {
            return Err(Wait {
                reason: format!("every member is ready, and {first} is to begin"),
                members: vec![first],
            });
        }
        Ok(Agreement { recipe: recipe.clone(), shares, clock })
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
        open_at(secret, 0)
    }

    fn open_at(secret: u128, clock: u64) -> Offer {
        let share = Share { secret, directory: DirectoryId(1), member: Member::default() };
        Offer(Standing::Open(recipe(1), share, clock))
    }

    fn reach(own: &Offer, offers: [Option<&Offer>; 3]) -> Result<Agreement, Vec<String>> {
        let named = ["a", "b", "c"].into_iter().zip(offers).map(|(name, it)| (name.into(), Ok(it.cloned())));
        Agreement::reach(own, None, named.collect()).map_err(|wait| wait.members)
    }

    #[test]
    fn every_share_is_needed_and_each_changes_the_cluster() {
        let (a, b, c) = (open(1), open(2), open(3));
        let cluster = |own, last| reach(own, [Some(&a), Some(&b), last]).map(|agreed| agreed.cluster());
        assert!(cluster(&a, Some(&c)).is_ok());
        assert_eq!(cluster(&b, Some(&c)), Err(vec!["a".into()]), "only the first decides");
        let other_share = open(4);
        assert_ne!(cluster(&a, Some(&c)), cluster(&a, Some(&other_share)));
        let Standing::Open(_, share, _) = c.0 else { unreachable!() };
        let other_backup = Offer(Standing::Open(recipe(2), share, 0));
        for last in [None, Some(&other_backup), Some(&Offer(Standing::NotReady))] {
            assert_eq!(cluster(&a, last), Err(vec!["c".into()]));
        }
    }

    #[test]
    fn one_wrong_clock_does_no_harm() {
        for (wrong, median) in [(0, 100), (u64::MAX, 101)] {
            let (a, b, c) = (open_at(1, wrong), open_at(2, 100), open_at(3, 101));
            assert_eq!(reach(&a, [Some(&a), Some(&b), Some(&c)]).unwrap().clock, median);
        }
    }

    #[test]
    fn nothing_begins_by_clocks_that_are_unset_or_behind_the_backup() {
        let now: u64 = 1_800_000_000_000_000;
        for (clock, floor, begins) in [(now, 7, true), (60_000_000, 7, false), (now, now + 1, false)] {
            let own = open_at(1, clock);
            let reach = |floor| Agreement::reach(&own, floor, vec![("a".into(), Ok(Some(own.clone())))]);
            assert_eq!(reach(Some(Revision(floor.cast_signed()))).is_ok(), begins);
            assert!(reach(None).is_ok());
        }
    }

    #[test]
    fn an_agreement_of_release_0_1_is_unpacked_at_the_revision_that_it_took() {
        let (now, mut note) = (1_800_000_000_000_000, Note::default());
        let old_flags = Sha256::digest(postcard::to_stdvec(&(note.bump, &note.token)).unwrap()).into();
        for (flags, is_long) in [(old_flags, true), (note.flags(), false)] {
            let recipe = Recipe { flags, ..recipe(1) };
            note.agreement = Some(Agreement { recipe, shares: Vec::new(), clock: now });
            assert_eq!(clock_above(note.used(Revision(7)).0.cast_unsigned(), now) == Some(now), is_long);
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
