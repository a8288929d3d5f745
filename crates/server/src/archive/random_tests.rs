//! Folders with random pasts lose random files and bytes. Each moment must then be restored exactly or refused, and the
//! inventory must say which.

use super::tests::Followed;
use super::*;
use caulk_node::kv::{Command, Keys, Op, Range, Revision, Store};
use fastrand::Rng;
use std::time::{Duration, SystemTime};

const SEEDS: u64 = 150;

/// What really happened.
#[derive(Default)]
struct Past {
    stores: BTreeMap<Revision, String>,
    /// When each revision was fetched, or would have been.
    times: BTreeMap<SystemTime, Revision>,
    /// The revisions of other clusters' backups.
    strays: Vec<Revision>,
    /// The end of the changes, and any backup after it. Nothing shows that such a file has been deleted.
    last_saved: Vec<(PathBuf, Revision)>,
}

fn contents(store: &Store) -> String {
    let all = Command::Op(Op::Range(Range { keys: Keys::all(), ..Range::default() }));
    format!("{:?}", store.read(&all, &[]).unwrap().outcome)
}

impl Past {
    fn pass_a_second(&mut self, followed: &mut Followed, writes: usize) {
        let mut entries = Vec::new();
        self.stores.insert(followed.place.revision, contents(&followed.store));
        self.times.insert(followed.place.read_at, followed.place.revision);
        for _ in 0..writes {
            entries.push(followed.put());
            self.stores.insert(followed.place.revision, contents(&followed.store));
        }
        followed.save(entries);
        self.times.insert(followed.place.read_at, followed.place.revision);
    }

    fn make(rng: &mut Rng, restarts: &mut Rng) -> (Followed, Past) {
        let (mut followed, mut past) = (Followed::new(), Past::default());
        fs::remove_file(followed.back_up()).unwrap();
        followed.take();
        for _ in 0..rng.usize(2..9) {
            let (store, place) = (followed.store.clone(), followed.place);
            (0..rng.usize(1..3)).for_each(|_| past.pass_a_second(&mut followed, rng.usize(..3)));
            followed.has_restarted |= restarts.bool();
            match rng.u8(..10) {
                0..3 => followed.begin_file(None),
                3..5 => drop(followed.take()),
                5 => followed.wait(30),
                6 => past.strays.push(followed.take_of_a_stranger(rng.i64(1..40))),
                kind => {
                    let gap = [Gap::Trimmed, Gap::Contradicted, Gap::AnotherCluster][usize::from(kind) - 7];
                    followed.writer = None;
                    past.pass_a_second(&mut followed, 2);
                    followed.wait(1);
                    if gap != Gap::Trimmed {
                        followed.go_back_to(store, place);
                        followed.cluster += u64::from(gap == Gap::AnotherCluster);
                    }
                    rng.bool().then(|| followed.take());
                    past.pass_a_second(&mut followed, rng.usize(..2));
                    followed.begin_file(Some(gap));
                    past.pass_a_second(&mut followed, rng.usize(..2));
                    followed.take();
                }
            }
        }
        past.pass_a_second(&mut followed, 1);
        past.last_saved.push((followed.dir.path().into(), followed.place.revision));
        if rng.u8(..4) == 0 {
            followed.writer = None;
            past.pass_a_second(&mut followed, 2);
            past.last_saved.push((followed.take(), followed.place.revision));
        }
        (followed, past)
    }

    fn restore(&self, archive: &Archive, moment: Moment) -> Result<Option<Revision>> {
        let Ok((store, ..)) = archive.state_at(moment) else { return Ok(None) };
        ensure!(self.stores.get(&store.revision()) == Some(&contents(&store)), "{moment:?} is wrong");
        Ok(Some(store.revision()))
    }

    /// Holds every revision against what happened, and against the inventory. Returns those that can be restored.
    fn check_revisions(&self, inventory: &Inventory) -> Result<BTreeSet<Revision>> {
        let (archive, spans) = (&inventory.archive, || inventory.spans.iter().flatten());
        let lone = inventory.lone_backups.iter().filter_map(|path| Name::of(path));
        let lone = Vec::from_iter(lone.filter(|it| archive.is_of(it.cluster)).map(|it| it.revision));
        let mut restorable = BTreeSet::new();
        for &revision in self.stores.keys().chain(&self.strays) {
            let is_offered = spans().any(|span| (span.from..=span.to.revision).contains(&revision));
            let got = self.restore(archive, Moment::Revision(revision))?;
            ensure!(
                got == (is_offered || lone.contains(&revision)).then_some(revision),
                "{revision:?}: {got:?}"
            );
            restorable.extend(got);
        }
        Ok(restorable)
    }

    /// The same, and the times and `latest` too.
    fn check(&self, inventory: &Inventory) -> Result<BTreeSet<Revision>> {
        let (archive, spans) = (&inventory.archive, || inventory.spans.iter().flatten());
        for time in self.times.keys().flat_map(|&time| [time, time + Duration::from_millis(15_500)]) {
            let has = |span: &Span| {
                (span.since..=span.to.complete_at).contains(&time)
                    && !span.unwatched.iter().any(|it| it.contains(&time))
            };
            let then = self.times.range(..=time).next_back().map(|(_, &revision)| revision);
            let got = self.restore(archive, Moment::Time(time))?;
            ensure!(got == then.filter(|_| spans().any(has)), "{time:?}: {got:?}, and not {then:?}");
        }
        let latest = self.restore(archive, Moment::Latest)?;
        ensure!(latest.is_some() == archive.check_latest().is_ok());
        let has_no_trace = archive.runs.is_empty();
        let (_, last) =
            self.last_saved.iter().rfind(|(path, _)| path.exists()).context("the folder is gone")?;
        ensure!(latest == Some(*last) || latest.is_none() && (has_no_trace || !inventory.flaws.is_empty()));
        self.check_revisions(inventory)
    }
}

fn harm(path: &Path, rng: &mut Rng) {
    let mut bytes = fs::read(path).unwrap();
    // Most of what matters is at a file's beginning.
    let reach = if rng.bool() { 100 } else { usize::MAX };
    let at = rng.usize(..bytes.len().min(reach));
    match rng.u8(..5) {
        0 => return fs::remove_file(path).unwrap(),
        1 => bytes[at] ^= 1 << rng.u8(..8),
        2 => bytes[at..].fill(0),
        3 => bytes.truncate(at),
        _ => bytes.truncate(file::Reader::open(path).map_or(0, |(.., mut pages)| {
            pages.by_ref().take(rng.usize(..3)).for_each(drop);
            pages.bytes as usize
        })),
    }
    fs::write(path, bytes).unwrap();
}

fn try_seed(rng: &mut Rng) -> Result<()> {
    let (followed, past) = Past::make(rng, &mut rng.clone());
    let dir = followed.dir.path();
    let prune = || anyhow::Ok(Archive::open(dir)?.needless_files()?.iter().try_for_each(fs::remove_file)?);
    if rng.bool() {
        let archive = followed.archive();
        let (spared, older) = (archive.backups_before_gaps(), &archive.backups[..archive.backups.len() / 3]);
        let is_spare = |it: &&FullBackup| {
            !spared.contains(&it.path) && it.order() < archive.runs[0].last_file().head.after.order()
        };
        for backup in older.iter().filter(is_spare).filter(|_| archive.runs.len() > 1) {
            fs::remove_file(&backup.path)?;
        }
        prune()?;
    }
    let whole = Inventory::of(dir)?;
    ensure!(whole.flaws.is_empty(), "{:?}", whole.flaws);
    let before = past.check(&whole)?;

    let files = BTreeSet::from_iter(fs::read_dir(dir)?.flatten().map(|file| file.path()));
    let count = rng.usize(1..4);
    rng.choose_multiple(files, count).iter().for_each(|path| harm(path, rng));
    let harmed = Inventory::of(dir)?;
    let after = past.check(&harmed)?;
    // A backup that is deleted looks like one that was rotated, and a folder with no changes like one of `take`.
    let looks_meant =
        whole.archive.backups.iter().any(|it| is_gone(&it.path)) || harmed.archive.runs.is_empty();
    ensure!(after == before || looks_meant || !harmed.flaws.is_empty(), "a loss is not told");
    prune()?;
    ensure!(past.check_revisions(&Inventory::of(dir)?)? == after, "pruning has lost a moment");
    Ok(())
}

#[test]
fn after_any_loss_or_damage_each_moment_is_exact_or_refused_as_the_inventory_says() {
    let seeds = std::env::var("CAULK_TEST_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    for seed in 0..seeds {
        try_seed(&mut Rng::with_seed(seed)).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}
