//! Archives with damage and gaps, and the moments that can still be restored from them.

use super::*;
use crate::backup::{self, Stamp};
use caulk_node::kv::{Command, ExecContext, Op, Put, Revision, Store};
use caulk_node::{Hash, Index, Receipt, Redo, Version};
use std::time::{Duration, SystemTime};

/// A cluster that takes two writes a second, and its follower.
pub(super) struct Followed {
    pub dir: tempfile::TempDir,
    pub store: Store,
    pub place: Place,
    pub writer: Option<Writer>,
    pub cluster: u64,
    /// How often its history has been cut back.
    era: u8,
    /// Its next file begins a series. Until one does, they are numbered from 1, as by 0.4.
    pub has_restarted: bool,
}

fn second(number: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000 + number)
}

impl Followed {
    pub fn new() -> Followed {
        let entry = Receipt { index: Index(1), hash: Hash([1; 16]) };
        let place = Place { entry, revision: Revision(1), complete_at: second(0), read_at: second(0) };
        let dir = tempfile::tempdir().unwrap();
        let mut followed = Followed {
            dir,
            store: Store::default(),
            place,
            writer: None,
            cluster: 7,
            era: 0,
            has_restarted: false,
        };
        followed.begin_file(None);
        followed.back_up();
        followed
    }

    pub fn archive(&self) -> Archive {
        Archive::open(self.dir.path()).unwrap()
    }

    pub fn begin_file(&mut self, gap: Option<Gap>) {
        let archive = self.archive();
        let own = (!std::mem::take(&mut self.has_restarted)).then_some(archive.last_number);
        self.writer = Some(archive.begin_file(own, Version::SECOND, self.cluster, self.place, gap).unwrap());
    }

    pub fn back_up(&self) -> PathBuf {
        self.write_backup(format!("backup-{}.caulk", self.store.revision().0), self.cluster, &self.store)
    }

    /// Under the name that `caulk backup take` would give it.
    pub fn take(&self) -> PathBuf {
        self.take_of(self.cluster, &self.store)
    }

    pub fn take_of_a_stranger(&self, revisions_ahead: i64) -> Revision {
        let mut store = Store::default();
        store.detach_from_log(Revision(self.place.revision.0 + revisions_ahead));
        self.take_of(0xbad, &store);
        store.revision()
    }

    fn take_of(&self, cluster: u64, store: &Store) -> PathBuf {
        let (history, revision) = (store.history_began(), store.revision());
        self.write_backup(
            Name { at: self.place.read_at, cluster, history, revision }.to_string(),
            cluster,
            store,
        )
    }

    fn write_backup(&self, name: String, cluster: u64, store: &Store) -> PathBuf {
        let path = self.dir.path().join(name);
        let stamp = Stamp { cluster, member: "n1".into(), at: self.place.read_at, entry: self.place.entry };
        backup::write_store(Version::SECOND, store, Some(&stamp), &mut fs::File::create(&path).unwrap())
            .unwrap();
        path
    }

    /// As a recovery or a restore does: the indexes since are used again, and the revision leaps.
    pub fn go_back_to(&mut self, mut store: Store, place: Place) {
        store.detach_from_log(Revision(self.place.revision.0 + 100));
        (self.place.entry, self.place.revision) = (place.entry, store.revision());
        (self.store, self.writer, self.era) = (store, None, self.era + 1);
        self.put();
    }

    fn run_for(&mut self, seconds: usize) {
        for _ in 0..seconds {
            let entries = vec![self.put(), self.put()];
            self.save(entries);
        }
    }

    pub fn wait(&mut self, seconds: u64) {
        self.place.read_at += Duration::from_secs(seconds);
        self.place.complete_at = self.place.read_at;
    }

    pub fn save(&mut self, entries: Vec<(Receipt, Redo)>) {
        self.wait(1);
        if let Some(writer) = &mut self.writer {
            writer.append(&Page { entries, end: self.place }).unwrap();
        }
    }

    fn flaws(&self) -> Vec<String> {
        Inventory::of(self.dir.path()).unwrap().flaws.iter().map(|flaw| format!("{flaw:#}")).collect()
    }

    pub fn put(&mut self) -> (Receipt, Redo) {
        let (index, mut payload) = (self.place.entry.index.0 + 1, Vec::new());
        let put = Command::Op(Op::Put(Put {
            key: (index + 1000 * u64::from(self.era)).to_string().into(),
            ..Put::default()
        }));
        let context = ExecContext { offset: index, lease_clock: Duration::ZERO, salt: 0 };
        self.store.execute(&put, &[], context).unwrap().1.unwrap().encode(&mut payload);
        self.place.entry = Receipt { index: Index(index), hash: Hash([index as u8; 16]) };
        self.place.entry.hash.0[0] ^= self.era;
        self.place.revision = self.store.revision();
        (self.place.entry, Redo::Effects(payload.into()))
    }

    fn at(&self, moment: Moment) -> Result<i64, String> {
        let (store, ..) = self.archive().state_at(moment).map_err(|error| format!("{error:#}"))?;
        assert_eq!(store.key_count() as i64, store.revision().0 - 1);
        Ok(store.revision().0)
    }

    fn restorable(&self) -> Vec<i64> {
        let restores = |&revision: &i64| {
            self.at(Moment::Revision(Revision(revision))).inspect(|&got| assert_eq!(got, revision)).is_ok()
        };
        (1..self.store.revision().0 + 3).filter(restores).collect()
    }

    fn extent(&self) -> PathBuf {
        self.dir.path().join(EXTENT)
    }

    fn changes(&self, number: u64) -> PathBuf {
        self.dir.path().join(format!("changes-{number:010}.log"))
    }
}

#[test]
fn every_revision_is_restored_across_files_and_even_past_a_damaged_backup() {
    let mut followed = Followed::new();
    followed.run_for(2);
    followed.begin_file(None);
    followed.run_for(1);
    let newer = followed.back_up();
    followed.run_for(2);
    assert_eq!(followed.restorable(), Vec::from_iter(1..=11));
    let bytes = fs::read(&newer).unwrap();
    fs::write(newer, &bytes[..bytes.len() - 1]).unwrap();
    assert_eq!(followed.restorable(), Vec::from_iter(1..=11));
    assert_eq!(followed.at(Moment::Latest), Ok(11));
}

#[test]
fn an_only_backup_that_is_ahead_of_the_changes_is_no_flaw() {
    let mut followed = Followed::new();
    let first = followed.back_up();
    followed.run_for(1);
    followed.put();
    followed.back_up();
    fs::remove_file(first).unwrap();
    assert_eq!((followed.flaws(), followed.at(Moment::Latest)), (vec![], Ok(4)));
}

#[test]
fn a_time_gets_no_later_write_and_is_refused_where_nobody_was_looking() {
    let mut followed = Followed::new();
    followed.run_for(3);
    followed.place.read_at += Duration::from_secs(60);
    followed.run_for(1);
    let at = |time| followed.at(Moment::Time(time));
    assert_eq!(
        [at(second(2) - Duration::from_millis(1)), at(second(2)), at(second(64))],
        [Ok(3), Ok(5), Ok(9)]
    );
    assert!(at(second(30)).unwrap_err().contains("the nearest before it is revision 7"));
    assert!(at(second(65)).is_err() && at(second(0) - Duration::from_secs(1)).is_err());
}

#[test]
fn a_clock_that_is_set_back_hides_no_time_and_one_that_it_showed_twice_is_refused() {
    for (seconds, twice) in [(3, 7), (1_000_000_000, 11)] {
        let mut followed = Followed::new();
        followed.run_for(10);
        followed.place = followed.place.set_back_to(second(10) - Duration::from_secs(seconds));
        followed.begin_file(None);
        followed.run_for(5);
        assert_eq!(followed.at(Moment::Time(second(11))).ok(), (twice > 10).then_some(21));
        for number in 0..=10 {
            match followed.at(Moment::Time(second(number))) {
                Ok(revision) => {
                    assert!(revision == 1 + 2 * number as i64 && number < twice, "{number}: {revision}")
                }
                Err(error) => assert!(error.contains("set back") && number >= twice, "{error}"),
            }
        }
    }
}

#[test]
fn nothing_is_restored_in_a_gap_nor_after_it_until_there_is_a_backup() {
    let mut followed = Followed::new();
    followed.run_for(1);
    followed.writer = None;
    followed.run_for(1);
    followed.begin_file(Some(Gap::Trimmed));
    followed.run_for(1);
    assert!(followed.at(Moment::Latest).unwrap_err().contains("no full backup"));
    followed.back_up();
    followed.run_for(1);
    assert_eq!(followed.restorable(), [1, 2, 3, 7, 8, 9]);
}

#[test]
fn a_backup_from_after_the_end_of_the_changes_is_the_latest() {
    let mut followed = Followed::new();
    followed.run_for(1);
    followed.writer = None;
    followed.run_for(1);
    followed.back_up();
    assert_eq!((followed.at(Moment::Latest), followed.restorable()), (Ok(5), vec![1, 2, 3, 5]));
}

#[test]
fn a_backup_of_another_history_is_not_joined_to_the_changes() {
    let mut followed = Followed::new();
    followed.run_for(1);
    fs::remove_file(followed.dir.path().join("backup-1.caulk")).unwrap();
    followed.place.entry.hash = Hash([0xee; 16]);
    followed.back_up();
    followed.run_for(1);
    assert!(followed.at(Moment::Latest).is_err());
}

#[test]
fn no_flipped_bit_or_lost_file_passes_for_an_earlier_end() {
    let mut followed = Followed::new();
    followed.run_for(2);
    followed.begin_file(None);
    followed.run_for(2);
    for file in [1, 2].map(|number| followed.changes(number)) {
        let whole = fs::read(&file).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 0x10;
            fs::write(&file, flipped).unwrap();
            assert!(followed.at(Moment::Latest).is_err(), "byte {at}");
            assert!(!followed.flaws().is_empty(), "byte {at}");
        }
        fs::write(&file, whole).unwrap();
    }
    assert_eq!(followed.flaws(), [""; 0]);
    fs::remove_file(followed.changes(1)).unwrap();
    assert!(followed.at(Moment::Latest).is_err());
}

#[test]
fn a_lost_end_is_told_until_it_is_fetched_again_and_what_is_left_can_be_restored() {
    for keeps_a_page in [true, false] {
        let mut followed = Followed::new();
        followed.run_for(1);
        followed.begin_file(None);
        followed.run_for(keeps_a_page.into());
        let (last, store, place) = (followed.changes(2), followed.store.clone(), followed.place);
        let shorter = fs::read(&last).unwrap();
        followed.run_for(1);
        if keeps_a_page { fs::write(last, shorter) } else { fs::remove_file(last) }.unwrap();
        assert_eq!(followed.flaws().len(), 1);
        assert!(followed.at(Moment::Latest).unwrap_err().contains("2.log is missing or cut short"));
        assert_eq!(followed.restorable(), Vec::from_iter(1..=place.revision.0));

        (followed.store, followed.place) = (store, place);
        followed.begin_file(None);
        assert!(followed.flaws().is_empty());
        assert_eq!(followed.at(Moment::Latest), Ok(place.revision.0));
    }
}

#[test]
fn an_extent_that_is_behind_hinders_nothing_and_one_that_is_torn_only_latest() {
    let mut followed = Followed::new();
    followed.run_for(2);
    let behind = fs::read(followed.extent()).unwrap();
    followed.begin_file(None);
    followed.run_for(1);
    fs::write(followed.extent(), &behind).unwrap();
    assert_eq!((followed.flaws().len(), followed.at(Moment::Latest)), (0, Ok(7)));
    for left in [&behind[..5], &[0; 20], &[]] {
        fs::write(followed.extent(), left).unwrap();
        assert!(
            followed.flaws()[0].contains(EXTENT) && followed.at(Moment::Latest).unwrap_err().contains(EXTENT)
        );
        assert_eq!(followed.restorable(), Vec::from_iter(1..=7));
    }
    followed.begin_file(None);
    assert_eq!((followed.flaws().len(), followed.at(Moment::Latest)), (0, Ok(7)));
}

#[test]
fn an_unfinished_page_is_left_out_and_the_next_file_may_go_on_from_before_a_damaged_end() {
    let mut followed = Followed::new();
    followed.run_for(1);
    let (whole, store, place) =
        (fs::read(followed.changes(1)).unwrap(), followed.store.clone(), followed.place);
    let extent = fs::read(followed.extent()).unwrap();
    followed.run_for(1);
    let longer = fs::read(followed.changes(1)).unwrap();
    fs::write(followed.extent(), extent).unwrap();
    for length in whole.len()..longer.len() {
        fs::write(followed.changes(1), &longer[..length]).unwrap();
        assert_eq!(followed.at(Moment::Latest), Ok(3));
    }
    fs::write(followed.changes(1), [whole, vec![0; 100]].concat()).unwrap();
    (followed.store, followed.place) = (store, place);
    followed.begin_file(None);
    followed.run_for(2);
    assert_eq!(followed.restorable(), Vec::from_iter(1..=7));
    assert_eq!(followed.flaws(), [""; 0]);
}

#[test]
fn changes_are_needless_only_once_no_backup_is_before_them() {
    let mut followed = Followed::new();
    for _ in 0..2 {
        followed.run_for(1);
        followed.back_up();
        followed.run_for(1);
        followed.begin_file(None);
    }
    fs::remove_file(followed.dir.path().join("backup-1.caulk")).unwrap();
    assert!(followed.archive().needless_files().unwrap().is_empty());
    fs::write(followed.dir.path().join("backup-3.caulk"), "unreadable for now").unwrap();
    assert!(followed.archive().needless_files().is_err());
    fs::remove_file(followed.dir.path().join("backup-3.caulk")).unwrap();
    assert_eq!(followed.archive().needless_files().unwrap(), [followed.changes(1)]);
}

#[test]
fn a_damaged_head_holds_back_no_other_file_and_goes_in_its_turn() {
    let mut followed = Followed::new();
    let mut backups = vec![followed.back_up()];
    for _ in 0..3 {
        followed.run_for(1);
        followed.begin_file(None);
        followed.run_for(1);
        backups.push(followed.take());
    }
    fs::write(followed.changes(2), "damaged").unwrap();
    fs::write(&backups[2], "damaged").unwrap();
    let needless = || followed.archive().needless_files().unwrap();
    fs::remove_file(&backups[0]).unwrap();
    assert!(!needless().contains(&followed.changes(2)));
    fs::remove_file(&backups[1]).unwrap();
    assert_eq!(needless(), [1, 2].map(|number| followed.changes(number)));
}

#[test]
fn a_backup_of_another_cluster_is_no_moment_of_this_one() {
    let mut followed = Followed::new();
    followed.run_for(1);
    let theirs = followed.take_of_a_stranger(50);
    assert!(followed.at(Moment::Latest).unwrap_err().contains("is later, and of cluster bad"));
    followed.run_for(1);
    assert_eq!(followed.at(Moment::Latest), Ok(5));
    assert!(followed.at(Moment::Revision(theirs)).is_err());
}

#[test]
fn a_damaged_backup_hinders_latest_only_if_it_may_be_the_latest() {
    let mut followed = Followed::new();
    followed.run_for(1);
    let older = followed.take();
    followed.run_for(1);
    followed.writer = None;
    followed.run_for(1);
    for (file, latest) in [(followed.take(), None), (older, Some(7))] {
        let whole = fs::read(&file).unwrap();
        for at in 0..100 {
            fs::write(&file, [&whole[..at], &[whole[at] ^ 4], &whole[at + 1..]].concat()).unwrap();
            assert_eq!((followed.at(Moment::Latest).ok(), followed.flaws().len()), (latest, 1), "byte {at}");
        }
        fs::write(file, whole).unwrap();
    }
}

#[test]
fn writes_that_were_given_up_stay_restorable_and_the_loss_of_any_file_of_them_is_told() {
    let mut followed = Followed::new();
    let (store, place) = (followed.store.clone(), followed.place);
    followed.run_for(1);
    followed.begin_file(None);
    followed.run_for(1);
    let shorter = fs::read(followed.changes(2)).unwrap();
    followed.run_for(1);
    followed.go_back_to(store, place);
    followed.take();
    followed.run_for(1);
    followed.begin_file(Some(Gap::Contradicted));
    followed.take();
    assert_eq!((followed.at(Moment::Revision(Revision(7))), followed.flaws().len()), (Ok(7), 0));

    for lost in [&[1][..], &[2], &[1, 2]] {
        let files = Vec::from_iter(lost.iter().map(|&number| followed.changes(number)));
        files.iter().for_each(|file| fs::rename(file, file.with_extension("away")).unwrap());
        assert!(followed.flaws().concat().contains(" missing"), "{lost:?}");
        files.iter().for_each(|file| fs::rename(file.with_extension("away"), file).unwrap());
    }
    fs::write(followed.changes(2), shorter).unwrap();
    assert!(followed.flaws().concat().contains("2.log is cut short"));
}

#[test]
fn an_unfinished_page_before_a_gap_of_0_2_is_not_said_to_be_a_certain_loss() {
    let mut followed = Followed::new();
    followed.run_for(2);
    let file = fs::File::options().write(true).open(followed.changes(1)).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    followed.writer = None;
    followed.run_for(1);
    let head = Head { cluster: followed.cluster, after: followed.place, run: 2, gap: Some(Gap::Trimmed) };
    Writer::create(&followed.changes(2), 2, Version::SECOND, &head, &[]).unwrap();
    followed.back_up();
    let flaws = followed.flaws().concat();
    assert!(flaws.contains("or caulk 0.2 was killed"), "{flaws}");
}

#[test]
fn a_time_must_say_that_it_is_in_utc() {
    assert_eq!("2027-01-15T08:00:01Z".parse(), Ok(Moment::Time(second(1))));
    assert_eq!("812".parse(), Ok(Moment::Revision(Revision(812))));
    for wrong in ["2027-01-15 08:00:01", "2027-01-15T08:00:01", "2027-01-15T08:00:01+02:00", "0", "yesterday"]
    {
        assert!(wrong.parse::<Moment>().unwrap_err().contains("UTC"));
    }
}

/// Otherwise a restore would finalize an upgrade, and bar the way back.
#[test]
fn a_moment_is_at_the_version_that_its_cluster_had() {
    let mut followed = Followed::new();
    followed.run_for(1);
    assert_eq!(followed.archive().state_at(Moment::Latest).unwrap().2, Version::SECOND);
}

#[test]
fn the_files_of_version_2_are_written_as_ever() {
    let mut followed = Followed::new();
    followed.run_for(1);
    caulk_fixtures::pin("version-2/changes", &fs::read(followed.changes(1)).unwrap());
    caulk_fixtures::pin("version-2/extent", &fs::read(followed.extent()).unwrap());
    caulk_fixtures::pin("version-2/stamped-backup", &fs::read(followed.back_up()).unwrap());
    assert_eq!(followed.at(Moment::Latest), Ok(3));
}

/// W1460. The old cluster has only a full backup, or was followed too. The new one passes its revision.
#[test]
fn the_latest_is_that_of_a_restored_cluster_and_never_that_of_one_founded_in_its_place() {
    for (was_followed, is_restored) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut followed = Followed::new();
        fs::remove_file(followed.back_up()).unwrap();
        followed.run_for(2);
        let old = followed.take();
        followed.writer = None;
        if !was_followed {
            [followed.changes(1), followed.extent()].iter().for_each(|it| fs::remove_file(it).unwrap());
        }
        followed.wait(60);
        followed.cluster += 1;
        match is_restored {
            true => followed.go_back_to(followed.store.clone(), followed.place),
            false => followed.store = Store::default(),
        }
        followed.run_for(3);
        followed.begin_file(was_followed.then_some(Gap::AnotherCluster));
        followed.take();
        followed.run_for(1);
        let latest = || followed.archive().state_at(Moment::Latest).map(|(store, ..)| store.revision());
        if !is_restored {
            assert!(latest().unwrap_err().to_string().contains("did not begin as a restore"));
            fs::remove_file(old).unwrap();
        }
        assert_eq!(latest().unwrap(), followed.place.revision);
    }
}

fn up_to(followed: &Followed, moment: Moment) -> Result<i64, String> {
    followed.archive().state_up_to(moment).map(|it| it.0.revision().0).map_err(|error| format!("{error:#}"))
}

#[test]
fn without_changes_an_empty_successor_is_not_the_latest_either_and_a_revision_chooses() {
    for is_restored in [false, true] {
        let mut followed = Followed::new();
        [followed.back_up(), followed.changes(1), followed.extent()]
            .iter()
            .for_each(|it| fs::remove_file(it).unwrap());
        followed.writer = None;
        followed.run_for(1);
        followed.take();
        followed.cluster += 1;
        match is_restored {
            true => followed.go_back_to(followed.store.clone(), followed.place),
            false => followed.store = Store::default(),
        }
        followed.run_for(3);
        followed.take();
        let last = followed.place.revision;
        for moment in [Moment::Latest, Moment::Time(second(100))] {
            match up_to(&followed, moment) {
                Ok(revision) => assert!(is_restored && revision == last.0),
                Err(error) => {
                    assert!(!is_restored && error.contains("did not begin as a restore"), "{error}")
                }
            }
        }
        assert_eq!([Revision(3), last].map(|it| up_to(&followed, Moment::Revision(it))), [Ok(3), Ok(last.0)]);
    }
}

#[test]
fn a_time_after_the_changes_were_given_up_gets_the_last_full_backup_unless_some_are_lost() {
    let mut followed = Followed::new();
    followed.run_for(2);
    followed.writer = None;
    followed.run_for(30);
    let later = followed.take();
    followed.run_for(30);
    followed.take();
    assert_eq!([2, 40].map(|it| up_to(&followed, Moment::Time(second(it)))), [Ok(5), Ok(65)]);
    assert!(up_to(&followed, Moment::Time(second(20))).is_err());
    assert!(followed.at(Moment::Time(second(40))).unwrap_err().contains(later.to_str().unwrap()));
    fs::remove_file(followed.changes(1)).unwrap();
    assert!(up_to(&followed, Moment::Time(second(40))).is_err());
}

#[test]
fn a_copy_in_which_0_4_let_a_new_folder_replace_the_first_files_is_restored_to_its_newest_changes() {
    let mut followed = Followed::new();
    for _ in 0..4 {
        followed.run_for(1);
        followed.begin_file(None);
    }
    let copy = std::mem::replace(&mut followed.dir, tempfile::tempdir().unwrap());
    followed.wait(1);
    followed.begin_file(None);
    followed.take();
    for has_restarted in [false, true] {
        followed.has_restarted = has_restarted;
        followed.begin_file(None);
        followed.run_for(1);
        for file in fs::read_dir(followed.dir.path()).unwrap().flatten() {
            fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
        }
        let (store, ..) = Archive::open(copy.path()).unwrap().state_at(Moment::Latest).unwrap();
        assert_eq!(store.revision(), followed.place.revision);
    }
}

#[test]
fn a_cluster_that_went_on_after_it_was_replaced_is_not_passed_over() {
    let mut followed = Followed::new();
    followed.run_for(1);
    let (store, place) = (followed.store.clone(), followed.place);
    followed.cluster += 1;
    followed.go_back_to(store.clone(), place);
    followed.begin_file(Some(Gap::AnotherCluster));
    followed.take();
    followed.run_for(1);
    assert!(followed.archive().check_latest().is_ok());
    (followed.store, followed.writer, followed.cluster) = (store, None, 7);
    followed.run_for(2);
    followed.take();
    assert!(followed.at(Moment::Latest).unwrap_err().contains("is later, and of cluster 7"));
}

#[test]
fn no_flipped_bit_makes_another_version_of_a_file() {
    for version in [Version::FOURTH, Version::FIFTH] {
        let followed = Followed::new();
        let head = Head { cluster: 7, after: followed.place, run: 1, gap: None };
        Writer::create(&followed.changes(1), 1, version, &head, &[]).unwrap();
        let whole = fs::read(followed.changes(1)).unwrap();
        assert_eq!(followed.archive().state_at(Moment::Latest).unwrap().2, version);
        if version == Version::FIFTH {
            caulk_fixtures::pin("version-5/changes", &whole);
        }
        for bit in 0..8 {
            fs::write(followed.changes(1), [&whole[..14], &[whole[14] ^ 1 << bit], &whole[15..]].concat())
                .unwrap();
            assert!(followed.at(Moment::Latest).is_err(), "bit {bit}");
        }
    }
}

#[test]
fn at_one_revision_the_changes_after_a_recovery_do_not_pass_for_later_than_those_after_them() {
    let mut followed = Followed::new();
    followed.go_back_to(followed.store.clone(), followed.place);
    followed.begin_file(Some(Gap::Contradicted));
    followed.take();
    // Users and leases take entries, but no revision.
    followed.place.entry.index.0 += 1;
    followed.wait(5);
    followed.begin_file(Some(Gap::Trimmed));
    followed.take();
    followed.place.entry.index.0 += 1;
    followed.save(Vec::new());
    assert_eq!(followed.archive().latest().unwrap().order(), followed.place.order());
}
