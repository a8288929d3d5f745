//! Backups, shipping and restores in a random order, with killed commands, damaged files, new machines and abandoned restores.
//!
//! The clusters and their clock are made up, so nothing here waits. The files, the shipper and the choice of a restore are real.

use super::lineage::{Wish, choose};
use super::shipping::Shipper;
use crate::backup::lookout::{inspect, newest, reread};
use anyhow::{Context, Result, ensure};
use caulk_fleet::Backups;
use caulk_node::kv::{Command, ExecContext, Keys, Op, Put, Range, Revision, Store};
use caulk_node::{Hash, Index, Receipt, Redo, Version};
use caulk_server::archive::{Archive, Gap, Moment, Name, Page, Place, Writer};
use caulk_server::backup::{self, Stamp};
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const SEEDS: u64 = 20;
const STEPS: usize = 120;
const NAME: &str = "billing";
/// It copies as many files as `left` says, and then dies: before the next copy if there is a file `early`, and otherwise after it.
const SHIP: &str = r#"cd "$(dirname "$1")/../.." && read left < left && echo $((left - 1)) > left || exit 1
    [ $left = 0 ] && [ -e early ] && kill -9 $$
    case "$2" in *.extent) ;; *) [ -e "vault/$2" ] && ! cmp -s "$1" "vault/$2" && echo "$2" >> replaced ;; esac
    install -D "$1" "vault/$2" && [ $left != 0 ]"#;

struct Cluster {
    id: u64,
    serial: u64,
    store: Store,
    /// The first is where it began, and has no change.
    log: Vec<(Receipt, Option<Redo>, Revision)>,
    trimmed: usize,
    /// When each key was written.
    keys: BTreeMap<String, SystemTime>,
    /// The most that any shipper has claimed.
    shipped_until: Option<SystemTime>,
}

struct World {
    root: tempfile::TempDir,
    now: SystemTime,
    clusters: Vec<Cluster>,
    /// The one that runs, and that the lock names.
    live: usize,
    restored_at: SystemTime,
    /// A restore has been given up.
    has_gone_back: bool,
    machines: usize,
    machine: usize,
    follower: Option<(Writer, Place)>,
    /// The first follower numbers its files as 0.4 did.
    is_old: bool,
}

impl Cluster {
    fn new(id: u64, serial: u64, store: Store) -> Cluster {
        let log = vec![(Receipt { index: Index(1), hash: Hash([id as u8; 16]) }, None, store.revision())];
        Cluster { id, serial, store, log, trimmed: 0, keys: BTreeMap::new(), shipped_until: None }
    }

    fn write(&mut self, now: SystemTime) -> Result<()> {
        let (index, mut payload) = (self.log.len() as u64 + 1, Vec::new());
        let key = format!("key-{}-{index}-", self.id);
        let put = Command::Op(Op::Put(Put { key: key.clone().into(), ..Put::default() }));
        let context = ExecContext { offset: index, lease_clock: Duration::ZERO, salt: 0 };
        self.store
            .execute(&put, &[], context)
            .ok()
            .and_then(|it| it.1)
            .context("no effects")?
            .encode(&mut payload);
        let entry = Receipt { index: Index(index), ..self.log[0].0 };
        self.log.push((entry, Some(Redo::Effects(payload.into())), self.store.revision()));
        self.keys.insert(key, now);
        Ok(())
    }

    fn place(&self, now: SystemTime) -> Place {
        let &(entry, _, revision) = self.log.last().expect("it has a beginning");
        Place { entry, revision, complete_at: now, read_at: now }
    }

    /// Of the keys that were written since `since` and reported as shipped.
    fn check_has_all(&self, store: &Store, since: SystemTime) -> Result<()> {
        let all = Command::Op(Op::Range(Range { keys: Keys::all(), ..Range::default() }));
        let contents = format!("{:?}", store.read(&all, &[]).ok().context("it cannot be read")?.outcome);
        let mut due = self.keys.iter().filter(|&(_, &at)| at >= since && Some(at) < self.shipped_until);
        due.try_for_each(|(key, _)| contents.contains(key).then_some(()).context(format!("{key} is lost")))
    }
}

impl World {
    fn new(is_old: bool) -> Result<World> {
        let (root, now) = (tempfile::tempdir()?, UNIX_EPOCH + Duration::from_secs(1_500_000_000));
        fs::create_dir(root.path().join("vault"))?;
        let clusters = vec![Cluster::new(1, 0, Store::default())];
        Ok(World {
            root,
            now,
            clusters,
            live: 0,
            restored_at: now,
            has_gone_back: false,
            machines: 1,
            machine: 0,
            follower: None,
            is_old,
        })
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.root.path().join(name)
    }

    fn folder(&self) -> Result<PathBuf> {
        let name = match self.clusters[self.live].serial {
            0 => NAME.into(),
            serial => format!("{NAME}@{serial}"),
        };
        let dir = self.path(self.machine.to_string()).join(name);
        fs::create_dir_all(&dir)?;
        Ok(dir)
    }

    fn begin_file(&mut self, after: Place, gap: Option<Gap>) -> Result<()> {
        let own = self.follower.take().map(|(writer, _)| writer.number);
        let own = own.or(std::mem::take(&mut self.is_old).then_some(0));
        let id = self.clusters[self.live].id;
        let writer = Archive::open(&self.folder()?)?.begin_file(own, Version::FOURTH, id, after, gap)?;
        self.follower = Some((writer, after));
        Ok(())
    }

    /// As `caulk backup follow` does. An error in writing ends it.
    fn follow(&mut self) -> Result<()> {
        let end = self.clusters[self.live].place(self.now);
        let is_kept = |place: &Place| place.entry.index.0 as usize > self.clusters[self.live].trimmed;
        match &self.follower {
            Some((_, place)) if is_kept(place) => {}
            Some(_) => self.begin_file(end, Some(Gap::Trimmed))?,
            None => match Archive::open(&self.folder()?)?.last_file().map(|it| it.map(|it| it.end().0)) {
                Ok(Some(place)) if is_kept(&place) => self.begin_file(place, None)?,
                Ok(last) => self.begin_file(end, last.map(|_| Gap::Trimmed))?,
                Err(gap) => self.begin_file(end, Some(gap))?,
            },
        }
        let (mut writer, place) = self.follower.take().context("no follower")?;
        if place == end {
            self.follower = Some((writer, end));
            return Ok(());
        }
        let log = &self.clusters[self.live].log[place.entry.index.0 as usize..];
        let entries = log.iter().filter_map(|(entry, redo, _)| Some((*entry, redo.clone()?))).collect();
        self.follower = writer.append(&Page { entries, end }).ok().map(|()| (writer, end));
        Ok(())
    }

    fn finish_file(&mut self) -> Result<()> {
        self.follower.as_ref().map(|it| it.1).map_or(Ok(()), |place| self.begin_file(place, None))
    }

    fn back_up(&self) -> Result<()> {
        let cluster @ Cluster { id, store, .. } = &self.clusters[self.live];
        let name =
            Name { at: self.now, cluster: *id, history: store.history_began(), revision: store.revision() };
        let stamp =
            Stamp { cluster: *id, member: "n1".into(), at: self.now, entry: cluster.place(self.now).entry };
        let mut file = File::create(self.folder()?.join(name.to_string()))?;
        Ok(backup::write_store(Version::FOURTH, store, Some(&stamp), &mut file)?)
    }

    /// Only if the service would see a need.
    async fn mend(&self) -> Result<()> {
        let dir = self.folder()?;
        inspect(&dir, "").await;
        if newest(&dir).is_none() { self.back_up() } else { Ok(()) }
    }

    async fn ship(&mut self, files: usize, dies_early: bool, is_quiet: bool) -> Result<()> {
        fs::write(self.path("left"), format!("{files}\n"))?;
        _ = if dies_early { fs::write(self.path("early"), "") } else { fs::remove_file(self.path("early")) };
        let written = if is_quiet { self.now } else { SystemTime::now() + Duration::from_secs(86_400) };
        files_in(&self.folder()?)?.iter().try_for_each(|path| File::open(path)?.set_modified(written))?;
        let shipper = Shipper::alone(self.folder()?, SHIP);
        match shipper.ship().await {
            Err(error) => ensure!(error.to_string().contains("`ship` failed"), error),
            Ok(()) => {
                let claim = &mut self.clusters[self.live].shipped_until;
                *claim = shipper.complete_at.borrow().max(*claim);
            }
        }
        for dir in files_in(&self.path("vault"))? {
            Archive::open(&dir)?
                .backups
                .iter()
                .try_for_each(|it| it.check())
                .context("it has shipped damage")?;
        }
        ensure!(
            !self.path("replaced").exists(),
            "it has replaced {}",
            fs::read_to_string(self.path("replaced"))?
        );
        Ok(())
    }

    fn harm(&self, rng: &mut Rng) -> Result<()> {
        let Some(path) = rng.choice(files_in(&self.folder()?)?) else { return Ok(()) };
        let mut bytes = fs::read(&path)?;
        let at = rng.usize(..bytes.len().max(1));
        match rng.u8(..3) {
            0 if !bytes.is_empty() => bytes[at] ^= 1 << rng.u8(..8),
            1 => bytes.truncate(at),
            _ => return Ok(fs::remove_file(path)?),
        }
        Ok(fs::write(path, bytes)?)
    }

    /// It is empty, or has what was shipped, or an image of this one's disk.
    fn add_machine(&mut self, rng: &mut Rng) -> Result<()> {
        let (to, origin) = (self.path(self.machines.to_string()), rng.usize(..3));
        self.machines += 1;
        let from = self.path([self.machine.to_string(), "vault".into(), "nowhere".into()][origin].clone());
        for folder in from.read_dir().into_iter().flatten() {
            let folder = folder?;
            fs::create_dir_all(to.join(folder.file_name()))?;
            for path in files_in(&folder.path())? {
                fs::copy(&path, to.join(path.strip_prefix(&from)?))?;
            }
        }
        Ok(())
    }

    fn restore(&self, recorded: Option<u64>, serial: Option<u64>) -> Result<Store> {
        let to = self.path("vault").display().to_string();
        let backups = Backups { to, every_s: 1, keep_s: 1, changes_s: Some(1), ship: None };
        Ok(choose(&backups, NAME, Wish { at: Moment::Latest, recorded, restored: None, serial })?.state.0)
    }

    fn replace_cluster(&mut self) -> Result<()> {
        let old = &self.clusters[self.live];
        let Ok(mut store) = self.restore(Some(old.id), Some(old.serial)) else { return Ok(()) };
        let serial = self.now.duration_since(UNIX_EPOCH)?.as_secs();
        store.detach_from_log(Revision(serial as i64 * 1000));
        self.clusters.push(Cluster::new(self.clusters.len() as u64 + 1, serial, store));
        (self.live, self.follower, self.restored_at) = (self.clusters.len() - 1, None, self.now);
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let live = &self.clusters[self.live];
        if let Ok(store) = self.restore(Some(live.id), None) {
            live.check_has_all(&store, UNIX_EPOCH).context("with the lock")?;
        }
        // Whoever ordered a restore gave up what was not shipped by then, and only a lock can say that they took that back.
        if let Ok(store) = self.restore(None, None) {
            live.check_has_all(&store, self.restored_at).context("without a lock")?;
        }
        if live.shipped_until.is_some() {
            match self.restore(Some(live.id), Some(live.serial)) {
                Ok(store) => {
                    live.check_has_all(&store, UNIX_EPOCH).context("from its own folder")?;
                    for recorded in [Some(live.id), None].into_iter().filter(|_| !self.has_gone_back) {
                        self.restore(recorded, None)
                            .context("it needs a serial, though nothing is in doubt")?;
                    }
                }
                // Between a copy's very first changes and their extent.
                Err(error) => ensure!(format!("{error:#}").contains("archive.extent is missing"), error),
            }
        }
        Ok(())
    }

    async fn step(&mut self, rng: &mut Rng) -> Result<()> {
        self.now += Duration::from_secs(2);
        self.clusters[self.live].write(self.now)?;
        self.now += Duration::from_secs(2);
        match rng.u8(..40) {
            0..10 => self.follow()?,
            10..16 => self.follow().and_then(|()| self.finish_file())?,
            16 => self.back_up()?,
            17..20 => self.mend().await?,
            20..25 => self.ship(usize::from(u16::MAX), false, rng.bool()).await?,
            25..28 => self.ship(rng.usize(..3), rng.bool(), rng.bool()).await?,
            28..32 => self.harm(rng)?,
            32 => self.follower = None,
            33 => self.clusters[self.live].trimmed = self.clusters[self.live].log.len() - 1,
            34..36 => self.add_machine(rng)?,
            36..38 => (self.machine, self.follower) = (rng.usize(..self.machines), None),
            38 => self.replace_cluster()?,
            _ => {
                (self.live, self.follower) = (rng.usize(..self.clusters.len()), None);
                self.has_gone_back |= self.live + 1 < self.clusters.len();
            }
        }
        self.check()
    }

    /// Once the faults end, the copy catches up.
    async fn settle(&mut self) -> Result<()> {
        self.follower = None;
        self.now += Duration::from_secs(2);
        self.follow()?;
        self.mend().await?;
        self.now += Duration::from_secs(2);
        self.follow()?;
        self.ship(usize::from(u16::MAX), false, true).await?;
        let live = &self.clusters[self.live];
        ensure!(live.shipped_until == Some(self.now), "the shipping has not caught up");
        live.check_has_all(&self.restore(Some(live.id), Some(live.serial))?, UNIX_EPOCH)
    }
}

fn files_in(dir: &Path) -> Result<Vec<PathBuf>> {
    Ok(BTreeSet::from_iter(fs::read_dir(dir)?.flatten().map(|it| it.path())).into_iter().collect())
}

#[tokio::test]
async fn a_restore_that_succeeds_has_every_write_that_was_reported_as_shipped() -> Result<()> {
    for seed in 0..std::env::var("CAULK_TEST_SEEDS").map_or(Ok(SEEDS), |count| count.parse())? {
        let (rng, mut world) = (&mut Rng::with_seed(seed), World::new(seed % 3 == 0)?);
        for step in 0..STEPS {
            world.step(rng).await.with_context(|| format!("seed {seed}, step {step}"))?;
        }
        world.settle().await.with_context(|| format!("seed {seed}, at the end"))?;
    }
    Ok(())
}

#[tokio::test]
async fn a_flipped_bit_in_the_file_that_is_being_written_calls_for_a_backup() -> Result<()> {
    for is_in_the_head in [false, true] {
        let mut world = World::new(false)?;
        world.follow()?;
        world.back_up()?;
        world.clusters[0].write(world.now)?;
        world.follow()?;
        let dir = world.folder()?;
        let open = Archive::open(&dir)?.runs[0].last_file().path.clone();
        reread(&dir, "", vec![open.clone()]).await;
        ensure!(newest(&dir).is_some());
        let mut bytes = fs::read(&open)?;
        let at = if is_in_the_head { 40 } else { bytes.len() - 1 };
        bytes[at] ^= 1;
        fs::write(&open, bytes)?;
        reread(&dir, "", vec![open]).await;
        ensure!(newest(&dir).is_none());
    }
    Ok(())
}
