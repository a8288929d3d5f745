//! Jobs that wait in real files, on the real clock.

use super::ledger::{RAISE_WITHIN, Shared};
use super::queues::class_of;
use super::*;
use std::sync::atomic::AtomicBool;
use xxhash_rust::xxh3::xxh3_64_with_seed;

fn budget(folder: &tempfile::TempDir, rate: u64) -> Budget {
    Budget::new(RunDir::open(Some(folder.path())).unwrap(), Some(rate), Arc::default())
}

#[test]
fn nodes_that_share_a_folder_share_the_rate() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(Schedule::FILE_NAME), [0xAB; 2000]).unwrap();
    let began = Instant::now();
    for _node in 0..5 {
        budget(&folder, 1000).claim(Priority::Repair).spend(20);
    }
    assert!(began.elapsed() >= Duration::from_millis(80));
}

/// Each of these would wait a minute if it queued behind the debt.
#[test]
fn a_debt_holds_up_neither_clients_nor_more_urgent_work_nor_a_start() {
    let folder = tempfile::tempdir().unwrap();
    let budget = budget(&folder, 1000);
    budget.claim(Priority::Scrub).spend(60_000);
    budget.claim(Priority::Client).spend(60_000);
    budget.claim(Priority::Client).spend(60_000);
    budget.claim(Priority::Repair).spend(1);
    budget.claim(Priority::Repair).spend(1);
    budget.brief_claim(Duration::from_millis(10)).spend(1);
    let scrub = class_of(Priority::Scrub).unwrap();
    assert!(
        !budget
            .schedule
            .with(|schedule| schedule.wait(schedule.queues().next_position(scrub)))
            .unwrap()
            .is_zero()
    );
}

#[test]
fn a_job_that_is_raised_leaves_its_queue() {
    let folder = tempfile::tempdir().unwrap();
    let budget = budget(&folder, 1000);
    let mut claim = budget.claim(Priority::Checkpoint);
    claim.raise_when(Arc::new(true.into()), Priority::Repair);
    claim.raise_when(Arc::new(false.into()), Priority::Client);
    claim.spend(60_000);
    let repair = class_of(Priority::Repair).unwrap();
    let wait = budget.schedule.with(|schedule| schedule.wait(schedule.queues().next_position(repair)));
    assert!(!wait.unwrap().is_zero());
}

#[test]
fn a_raise_never_lowers_a_job() {
    let folder = tempfile::tempdir().unwrap();
    let budget = budget(&folder, 1000);
    let mut claim = budget.claim(Priority::Repair);
    claim.raise_when(Arc::new(true.into()), Priority::Scrub);
    claim.spend(60_000);
    let repair = class_of(Priority::Repair).unwrap();
    let wait = budget.schedule.with(|schedule| schedule.wait(schedule.queues().next_position(repair)));
    assert!(!wait.unwrap().is_zero());
}

/// Its turn would come in a minute.
#[test]
fn a_job_that_is_raised_while_it_waits_goes_on() {
    let folder = tempfile::tempdir().unwrap();
    let (budget, flag, began) = (budget(&folder, 1000), Arc::<AtomicBool>::default(), Instant::now());
    let mut claim = budget.claim(Priority::Repair);
    claim.raise_when(flag.clone(), Priority::Client);
    claim.spend(60_000);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            sleep(2 * RAISE_WITHIN);
            flag.store(true, Relaxed);
        });
        claim.spend(1);
    });
    assert!(began.elapsed() < Duration::from_secs(50));
}

#[test]
fn a_call_whose_job_has_been_raised_waits_for_no_place() {
    let folder = tempfile::tempdir().unwrap();
    let budget = Budget::new(RunDir::open(Some(folder.path())).unwrap(), None, Arc::default());
    let (mut claim, flag) = (budget.claim(Priority::Scrub), Arc::<AtomicBool>::default());
    claim.raise_when(flag.clone(), Priority::Client);
    let piece_bytes = || budget.call(1 << 20, |piece_bytes| piece_bytes);
    assert_eq!(piece_bytes(), usize::MAX, "it has a place, on an idle machine");
    flag.store(true, Relaxed);
    assert_eq!(piece_bytes(), PIECE_BYTES);
}

#[test]
fn a_schedule_of_another_layout_is_begun_afresh() {
    let folder = tempfile::tempdir().unwrap();
    let (budget, mut body) = (budget(&folder, 1000), [0; Schedule::FILE_BYTES - 8]);
    // Read as ours, it has served more than was asked.
    body[30] = 9;
    let check = xxh3_64_with_seed(&body, RunDir::open(Some(folder.path())).unwrap().boot).to_le_bytes();
    std::fs::write(folder.path().join(Schedule::FILE_NAME), [&check[..], &body].concat()).unwrap();
    budget.claim(Priority::Repair).spend(1);
}

#[test]
fn a_start_is_told_what_it_has_no_time_for() {
    let folder = tempfile::tempdir().unwrap();
    let budget = budget(&folder, 1000);
    let mut claim = budget.brief_claim(Duration::from_secs(60));
    assert!(claim.allows(1000) && !claim.allows(60_000));
}

#[test]
fn a_starts_reads_take_turns_for_no_longer_than_its_patience() {
    let folder = tempfile::tempdir().unwrap();
    let read = |budget: &Budget| (0..6).for_each(|_| budget.note_read(PORTION_BYTES as usize));
    let (brisk, began) = (budget(&folder, 100 * PORTION_BYTES as u64), Instant::now());
    brisk.start(Duration::from_secs(60), |_| read(&brisk));
    assert!(began.elapsed() >= Duration::from_millis(40));
    // Each read would cost a minute.
    let (slow, patience) = (budget(&folder, 1), Duration::from_millis(10));
    slow.start(patience, |_| read(&slow));
    read(&slow);
    assert!(
        slow.schedule.with(|schedule| schedule.wait(schedule.queues().next_position(STARTING))).unwrap()
            < 10 * patience
    );
}

#[test]
fn a_process_paused_with_the_lock_blocks_no_one() {
    let folder = tempfile::tempdir().unwrap();
    let budget = budget(&folder, 1000);
    let paused = RunDir::open(Some(folder.path())).unwrap().file(Schedule::FILE_NAME).unwrap();
    paused.lock().unwrap();
    budget.claim(Priority::Repair).spend(1);
}

#[test]
fn a_paused_process_is_waited_for_only_once() {
    let folder = tempfile::tempdir().unwrap();
    let budget = budget(&folder, u64::MAX);
    let paused = RunDir::open(Some(folder.path())).unwrap().file(Schedule::FILE_NAME).unwrap();
    paused.lock().unwrap();
    // However busy the machine, one of so many draws is quick, unless each sleeps.
    let draw = |_| {
        let began = Instant::now();
        budget.claim(Priority::Repair).spend(1);
        began.elapsed()
    };
    assert!((0..100).map(draw).min().unwrap() < Duration::from_millis(20));
    paused.unlock().unwrap();
    assert!(budget.schedule.with(|_| ()).is_some() && !budget.schedule.is_stuck());
}

/// H3081.
#[test]
fn the_others_go_on_sharing_without_a_process_that_stays_paused() {
    let folder = tempfile::tempdir().unwrap();
    let budget = budget(&folder, u64::MAX);
    let paused = RunDir::open(Some(folder.path())).unwrap().file(Schedule::FILE_NAME).unwrap();
    paused.lock().unwrap();
    assert!(budget.schedule.with(|_| ()).is_none());
    budget.schedule.note_stuck(Instant::now() + Duration::from_secs(2));
    assert!(budget.schedule.with(|_| ()).is_some());
}

#[test]
fn only_a_background_call_goes_in_pieces_and_only_while_clients_write() {
    let folder = tempfile::tempdir().unwrap();
    let budget = Budget::new(RunDir::open(Some(folder.path())).unwrap(), None, Arc::default());
    let piece_bytes = |priority| {
        let _claim = budget.claim(priority);
        budget.call(1 << 20, |piece_bytes| piece_bytes)
    };
    assert_eq!(piece_bytes(Priority::Scrub), usize::MAX);
    budget.note_sync(4096, Duration::from_millis(1));
    assert_eq!([Priority::Scrub, Priority::Client].map(piece_bytes), [PIECE_BYTES, usize::MAX]);
}

#[test]
fn a_checkpoint_holds_its_turn_until_it_ends_and_an_urgent_one_needs_none() {
    let folder = tempfile::tempdir().unwrap();
    let budget = Budget::new(RunDir::open(Some(folder.path())).unwrap(), None, Arc::default());
    let begin = |_| {
        let mut claim = budget.claim(Priority::Checkpoint);
        claim.take_turn(&true.into());
        claim
    };
    let is_free = || budget.share.as_ref().unwrap().with(Share::begin_turn).unwrap().is_some();
    let claims = Vec::from_iter((0..=share::TURNS).map(begin));
    assert!(!is_free());
    drop(claims);
    assert!(is_free());
}
