//! What takes a disk off the record, and what must not.

use super::*;
use tempfile::TempDir;

/// Its nodes share a disk and a run directory. Each has a cache of its own, as in containers.
struct Machine(TempDir);

impl Machine {
    fn new() -> Machine {
        Machine(tempfile::tempdir().unwrap())
    }

    fn path(&self, path: &str) -> PathBuf {
        self.0.path().join(path)
    }

    fn file(&self, node: &str) -> PathBuf {
        self.path(node).join(DROPS_SYNCS)
    }

    fn start(&self, node: &str) -> DiskRecorder {
        self.start_at(node, &self.path(node), "run")
    }

    fn start_at(&self, node: &str, data_dir: &Path, run_dir: &str) -> DiskRecorder {
        fs::create_dir_all(data_dir).unwrap();
        File::options().create(true).append(true).open(data_dir.join("meta-0")).unwrap();
        let run_dir = RunDir::open(Some(&self.path(run_dir))).unwrap();
        let cache = self.path(&format!("cache-{node}"));
        let mut recorder = DiskRecorder::with_cache(data_dir, &run_dir, cache).unwrap();
        recorder.start().unwrap();
        recorder
    }

    /// `a` has been caught, and `b` warned.
    fn on_record() -> (Machine, [DiskRecorder; 2]) {
        let machine = Machine::new();
        let [mut a, mut b] = ["a", "b"].map(|node| machine.start(node));
        assert_eq!([settle(&mut a), settle(&mut b)], [Some(DiskRecord::Clear); 2]);
        File::create(machine.file("a")).unwrap();
        assert_eq!([settle(&mut a), settle(&mut b)], [DiskRecord::Caught, DiskRecord::Warned].map(Some));
        (machine, [a, b])
    }

    fn remove(&self, folder: &str) {
        fs::remove_dir_all(self.path(folder)).unwrap();
    }
}

fn settle(recorder: &mut DiskRecorder) -> Option<DiskRecord> {
    recorder.look().1.and_then(|()| recorder.follow()).unwrap();
    recorder.look().0
}

#[test]
fn one_deletion_and_restart_clears_every_node_even_one_that_was_stopped() {
    let (machine, [_, mut b]) = Machine::on_record();
    fs::remove_file(machine.file("b")).unwrap();
    assert_eq!(settle(&mut b), None);
    assert_eq!(settle(&mut machine.start("b")), Some(DiskRecord::Clear));
    machine.start("a");
    assert!(!machine.file("a").exists());
}

#[test]
fn a_cleared_disk_can_be_caught_again() {
    let (machine, [mut a, _]) = Machine::on_record();
    fs::remove_file(machine.file("b")).unwrap();
    machine.start("b");
    assert_eq!(settle(&mut a), Some(DiskRecord::Clear));
    File::create(machine.file("a")).unwrap();
    assert_eq!(settle(&mut a), Some(DiskRecord::Caught));
    assert_eq!(settle(&mut machine.start("b")), Some(DiskRecord::Warned));
}

/// H3003.
#[test]
fn a_clearing_by_release_0_4_counts_if_it_was_reached_in_this_boot() {
    for (is_of_this_boot, record) in [(true, DiskRecord::Clear), (false, DiskRecord::Caught)] {
        let (_machine, [mut a, _]) = Machine::on_record();
        let verdict = Verdict { at: a.verdict.at + 1, ..Verdict::default() };
        let note = Note { verdict, boot: is_of_this_boot.then_some(a.run_dir.boot), ..Note::default() };
        replace(&a.run_dir.path, &a.name, &serde_json::to_vec(&note).unwrap()).unwrap();
        assert_eq!([settle(&mut a), settle(&mut a)], [Some(record); 2]);
    }
}

/// L2400.
#[test]
fn an_old_clearing_undoes_no_catch_that_was_dated_by_a_slow_clock() {
    let (machine, [mut a, _]) = Machine::on_record();
    fs::remove_file(machine.file("b")).unwrap();
    let b = machine.start("b");
    assert_eq!(settle(&mut a), Some(DiskRecord::Clear));
    // The clearing was made an hour ahead of the present clock, and only b's cache outlasts the power loss.
    let note = Note { verdict: Verdict { at: b.verdict.at + 3_600_000_000, ..b.verdict }, ..Note::default() };
    replace(&b.cache, &b.name, &serde_json::to_vec(&note).unwrap()).unwrap();
    ["run", "cache-a"].into_iter().for_each(|folder| machine.remove(folder));
    let mut a = machine.start("a");
    File::create(machine.file("a")).unwrap();
    assert_eq!(settle(&mut a), Some(DiskRecord::Caught));
    assert_eq!(settle(&mut machine.start("b")), Some(DiskRecord::Warned));
    assert_eq!(settle(&mut a), Some(DiskRecord::Caught));

    fs::remove_file(machine.file("b")).unwrap();
    assert_eq!([settle(&mut machine.start("b")), settle(&mut a)], [Some(DiskRecord::Clear); 2]);
}

#[test]
fn a_file_that_a_power_loss_takes_is_back_before_the_node_starts() {
    let (machine, _) = Machine::on_record();
    machine.remove("run");
    fs::remove_file(machine.file("b")).unwrap();
    machine.start("b");
    assert!(machine.file("b").exists());
}

#[test]
fn a_wipe_clears_nothing() {
    let (machine, _) = Machine::on_record();
    // The old files stay elsewhere, so that no inode is used again within one tick of the clock.
    fs::rename(machine.path("a"), machine.path("old")).unwrap();
    assert_eq!(settle(&mut machine.start("a")), Some(DiskRecord::Warned));
}

#[test]
fn an_image_from_before_the_catch_clears_nothing() {
    let (machine, _) = Machine::on_record();
    fs::remove_file(machine.file("a")).unwrap();
    File::open(machine.path("a")).and_then(|it| it.set_modified(SystemTime::UNIX_EPOCH)).unwrap();
    assert_eq!(settle(&mut machine.start("a")), Some(DiskRecord::Warned));
}

#[test]
fn a_catch_in_this_outage_costs_a_neighbours_start_no_write() {
    let (machine, _) = Machine::on_record();
    let mut late = machine.start("c");
    assert!(!machine.file("c").exists());
    assert_eq!(settle(&mut late), Some(DiskRecord::Warned));
}

#[test]
fn the_record_moves_with_the_disk_and_not_with_a_copy() {
    let (machine, _) = Machine::on_record();
    let mut moved = machine.start_at("moved", &machine.path("a"), "second machine");
    assert_eq!(settle(&mut moved), Some(DiskRecord::Caught));
    fs::create_dir(machine.path("copy"))
        .and_then(|()| fs::copy(machine.file("a"), machine.file("copy")))
        .unwrap();
    machine.start_at("copy", &machine.path("copy"), "third machine");
    assert!(!machine.file("copy").exists());
}

#[test]
fn another_disk_of_the_machine_inherits_nothing() {
    let ((machine, _), disk) = (Machine::on_record(), tempfile::tempdir_in("/dev/shm").unwrap());
    assert_eq!(settle(&mut machine.start_at("a", disk.path(), "run")), Some(DiskRecord::Clear));
}

#[test]
fn a_damaged_file_still_counts() {
    let (machine, _) = Machine::on_record();
    ["run", "cache-b"].iter().for_each(|folder| machine.remove(folder));
    fs::write(machine.file("b"), [0xff; 4096]).unwrap();
    assert_eq!(settle(&mut machine.start("b")), Some(DiskRecord::Caught));
}

/// Each open fails here, as it does in a process that is out of descriptors.
#[test]
fn a_directory_that_cannot_be_read_is_no_catch() {
    let machine = Machine::new();
    let [mut a, mut b] = ["a", "b"].map(|node| machine.start(node));
    fs::rename(machine.path("a"), machine.path("away"))
        .and_then(|()| File::create(machine.path("a")))
        .unwrap();
    assert!(matches!(a.look(), (None, Err(_))));
    fs::remove_file(machine.path("a"))
        .and_then(|()| fs::rename(machine.path("away"), machine.path("a")))
        .unwrap();
    assert_eq!([settle(&mut a), settle(&mut b)], [Some(DiskRecord::Clear); 2]);
}

#[test]
fn a_catch_that_no_look_has_seen_is_not_tidied_away() {
    let machine = Machine::new();
    let mut a = machine.start("a");
    File::create(machine.file("a")).unwrap();
    a.follow().unwrap();
    assert_eq!(settle(&mut a), Some(DiskRecord::Caught));
}
