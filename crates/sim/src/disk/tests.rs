//! Each story runs on both media.

use super::damage::{self, Backup, Files};
use super::*;
use caulk_storage::Disk;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

struct Scripted(Mutex<(Faults, Duration)>);

impl FaultInjector for Scripted {
    fn fate(&self, call: Call) -> Fate {
        self.0.lock().unwrap().0.fate(call, &MemoryDisk::new(512), &mut Rng::with_seed(1))
    }

    fn now(&self) -> Duration {
        self.0.lock().unwrap().1
    }
}

struct Bench {
    disk: FaultyDisk,
    medium: Arc<dyn Medium>,
    injector: Arc<Scripted>,
}

impl Bench {
    fn write(&self, name: &str, byte: u8, sync: bool) {
        let file = self.disk.create(name).unwrap();
        file.write(0, &[byte; 4096]).unwrap();
        if sync {
            file.sync().unwrap();
            self.disk.sync().unwrap();
        }
    }

    fn set(&self, faults: Faults, seconds: u64) {
        *self.injector.0.lock().unwrap() = (faults, Duration::from_secs(seconds));
    }

    fn lose_power(&self, remains: Remains, seed: u64) -> Aftermath {
        let loss = PowerLoss { at: self.injector.now(), forget: Duration::from_secs(2), remains };
        lose_power(&*self.medium, loss, &mut Rng::with_seed(seed)).unwrap()
    }

    /// Each file's name and the distinct bytes in it.
    fn summary(&self) -> String {
        let describe = |(name, len): (String, u64)| {
            let mut bytes = vec![0; len as usize];
            self.medium.open(&name).unwrap().read(0, &mut bytes).unwrap();
            format!("{name}{:?}", BTreeSet::from_iter(bytes))
        };
        self.medium.list().unwrap().into_iter().map(describe).collect::<Vec<_>>().join(" ")
    }
}

fn on_both_media(story: impl Fn(Bench)) {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::new(&root.path().join("data"), &root.path().join("side")).unwrap();
    for medium in [Arc::new(MemoryDisk::new(4096)) as Arc<dyn Medium>, Arc::new(folder)] {
        let injector = Arc::new(Scripted(Mutex::default()));
        story(Bench {
            disk: FaultyDisk::new(medium.clone(), medium.clone(), injector.clone()),
            medium,
            injector,
        });
    }
}

#[test]
fn only_what_was_synced_is_sure_to_survive() {
    on_both_media(|bench| {
        bench.write("a", 1, true);
        bench.write("a", 2, false);
        bench.write("b", 3, false);
        bench.disk.open("b").unwrap().sync().unwrap();
        assert_eq!(bench.lose_power(Remains::Nothing, 0).broken_promises, 0);
        assert_eq!(bench.summary(), "a{1}");
    });
}

#[test]
fn a_replaced_file_comes_back_as_itself() {
    on_both_media(|bench| {
        bench.write("a", 1, true);
        bench.write("b", 2, true);
        let origin = bench.disk.open("a").unwrap().origin().unwrap();
        bench.disk.rename("b", "a").unwrap();
        bench.disk.remove("a").unwrap();
        bench.lose_power(Remains::Nothing, 0);
        assert_eq!(bench.summary(), "a{1} b{2}");
        assert_eq!(bench.disk.open("a").unwrap().origin().unwrap(), origin);
    });
}

#[test]
fn dropped_syncs_forget_no_more_than_the_window() {
    on_both_media(|bench| {
        for second in 1..=5 {
            bench.set(Faults { dropped_syncs: 1.0, ..Faults::default() }, second);
            bench.write("a", second as u8, true);
        }
        assert_eq!(bench.lose_power(Remains::Nothing, 0).broken_promises, 2);
        assert_eq!(bench.summary(), "a{3}");
    });
}

#[test]
fn writes_land_torn_and_out_of_order() {
    on_both_media(|bench| {
        let outcomes = BTreeSet::from_iter((0..200).map(|seed| {
            bench.write("a", 1, true);
            bench.write("b", 1, true);
            bench.write("a", 2, false);
            bench.write("b", 2, false);
            bench.lose_power(Remains::Patchwork, seed);
            bench.summary()
        }));
        assert_eq!(outcomes.len(), 9, "each file is old, new or both: {outcomes:?}");
    });
}

#[test]
fn a_full_disk_refuses_only_growth() {
    on_both_media(|bench| {
        bench.write("a", 1, true);
        bench.set(Faults { capacity: Some(0), ..Faults::default() }, 0);
        bench.write("a", 2, true);
        let error = bench.disk.open("a").unwrap().write(4096, &[0; 4096]).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    });
}

#[test]
fn damage_can_be_aimed_and_a_copy_put_back() {
    on_both_media(|bench| {
        bench.write("log-0", 0, true);
        bench.medium.open("log-0").unwrap().write(100, b"needle").unwrap();
        let backup = Backup::take(&*bench.medium).unwrap();
        assert_eq!(damage::ruin_value(&*bench.medium, b"needle", &mut Rng::with_seed(0)).unwrap(), 1);
        assert_eq!(damage::find(&*bench.medium, Files::Any, b"needle").unwrap(), []);
        backup.put_back(&*bench.medium).unwrap();
        assert_eq!(damage::find(&*bench.medium, Files::Any, b"needle").unwrap()[0].offset, 100);
    });
}
