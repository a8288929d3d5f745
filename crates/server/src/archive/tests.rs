//! Archives with damage and gaps, and the moments that can still be restored from them.

use super::*;
use caulk_node::kv::{Command, ExecContext, Op, Put, Store};
use caulk_node::{Hash, Index, Receipt, Redo, Versions};
use std::time::{Duration, SystemTime};

/// A cluster that takes two writes a second, and its follower.
struct Followed {
    dir: tempfile::TempDir,
    store: Store,
    place: Place,
    writer: Option<Writer>,
}

fn second(number: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000 + number)
}

impl Followed {
    fn new() -> Followed {
        let entry = Receipt { index: Index(1), hash: Hash([1; 16]) };
        let place = Place { entry, revision: Revision(1), complete_at: second(0), read_at: second(0) };
        let dir = tempfile::tempdir().unwrap();
        let mut followed = Followed { dir, store: Store::default(), place, writer: None };
        followed.begin_file(None);
        followed.back_up();
        followed
    }

    fn archive(&self) -> Archive {
        Archive::open(self.dir.path()).unwrap()
    }

    fn begin_file(&mut self, gap: Option<Gap>) {
        self.writer =
            Some(self.archive().begin_file(Versions::SUPPORTED.newest, 7, self.place, gap).unwrap());
    }

    fn back_up(&self) -> PathBuf {
        let path = self.dir.path().join(format!("backup-{}.caulk", self.store.revision().0));
        let stamp =
            Stamp { cluster: 7, member: "n1".into(), at: self.place.read_at, entry: self.place.entry };
        backup::write_store(&self.store, Some(&stamp), &mut fs::File::create(&path).unwrap()).unwrap();
        path
    }

    fn run_for(&mut self, seconds: usize) {
        for _ in 0..seconds {
            let entries = vec![self.put(), self.put()];
            self.place.read_at += Duration::from_secs(1);
            self.place.complete_at = self.place.read_at;
            if let Some(writer) = &mut self.writer {
                writer.append(&Page { entries, end: self.place }).unwrap();
            }
        }
    }

    fn put(&mut self) -> (Receipt, Redo) {
        let (index, mut payload) = (self.place.entry.index.0 + 1, Vec::new());
        let put = Command::Op(Op::Put(Put { key: index.to_string().into(), ..Put::default() }));
        let context = ExecContext { offset: index, lease_clock: Duration::ZERO, salt: 0 };
        self.store.execute(&put, &[], context).unwrap().1.unwrap().encode(&mut payload);
        self.place.entry = Receipt { index: Index(index), hash: Hash([index as u8; 16]) };
        self.place.revision = self.store.revision();
        (self.place.entry, Redo::Effects(payload.into()))
    }

    fn at(&self, moment: Moment) -> Result<i64, String> {
        let (store, _) = self.archive().state_at(moment).map_err(|error| format!("{error:#}"))?;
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
            let archive = followed.archive();
            assert!(!archive.unreadable.is_empty() || archive.runs[0].verify().is_err());
        }
        fs::write(&file, whole).unwrap();
    }
    followed.archive().runs[0].verify().unwrap();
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
        assert_eq!(followed.archive().unreadable.len(), 1);
        assert!(followed.at(Moment::Latest).unwrap_err().contains("2.log is missing or cut short"));
        assert_eq!(followed.restorable(), Vec::from_iter(1..=place.revision.0));

        (followed.store, followed.place) = (store, place);
        followed.begin_file(None);
        assert!(followed.archive().unreadable.is_empty());
        assert_eq!(followed.at(Moment::Latest), Ok(place.revision.0));
    }
}

#[test]
fn an_extent_that_is_behind_or_torn_hinders_nothing() {
    let mut followed = Followed::new();
    followed.run_for(2);
    let behind = fs::read(followed.extent()).unwrap();
    followed.begin_file(None);
    followed.run_for(1);
    for left in [&behind[..], &behind[..5], &[0; 20], &[]] {
        fs::write(followed.extent(), left).unwrap();
        assert!(followed.archive().unreadable.is_empty());
        assert_eq!(followed.at(Moment::Latest), Ok(7));
    }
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
    followed.archive().runs[0].verify().unwrap();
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
    assert!(followed.archive().needless_files().is_empty());
    fs::write(followed.dir.path().join("backup-3.caulk"), "unreadable for now").unwrap();
    assert!(followed.archive().needless_files().is_empty());
    fs::remove_file(followed.dir.path().join("backup-3.caulk")).unwrap();
    assert_eq!(followed.archive().needless_files(), [followed.changes(1)]);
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

#[test]
fn the_files_of_version_2_are_written_as_ever() {
    let mut followed = Followed::new();
    followed.run_for(1);
    caulk_fixtures::pin("version-2/changes", &fs::read(followed.changes(1)).unwrap());
    caulk_fixtures::pin("version-2/extent", &fs::read(followed.extent()).unwrap());
    caulk_fixtures::pin("version-2/stamped-backup", &fs::read(followed.back_up()).unwrap());
    assert_eq!(followed.at(Moment::Latest), Ok(3));
}
