//! Random commands give the model's answers, through trim units, trims and reloads.

use crate::cluster::{Cluster, load};
use crate::commands::Random;
use crate::model::Model;
use caulk_kv::*;

pub struct Run {
    pub cluster: Cluster,
    pub model: Model,
    pub random: Random,
    /// Now and then the leader is loaded from a checkpoint, which cannot be made of a cold store.
    pub reloads: bool,
    /// Reads that the model could answer and the trimmed log could not.
    beyond_history: usize,
}

impl Run {
    pub fn new(seed: u64) -> Run {
        let random = Random { rng: fastrand::Rng::with_seed(seed), revision: Revision(1) };
        Run { cluster: Cluster::new(), model: Model::new(), random, reloads: true, beyond_history: 0 }
    }

    pub fn step(&mut self) {
        let (cluster, command) = (&mut self.cluster, self.random.command());
        match self.random.rng.u8(..100) {
            0..4 => cluster.begin_trim_unit(),
            4 => cluster.trim(),
            5 => cluster.both(Store::apply_leader_change),
            6 => cluster.tick(1),
            7 if !self.reloads => {}
            7 => cluster.leader = load(cluster.follower.chunks(64)).unwrap(),
            8..30 => cluster.recent.shrink_to(500),
            _ if command.validate(128).is_err() => {}
            _ => match cluster.run(&command) {
                Err(Error::Compacted) if self.is_beyond_history(&command) => self.beyond_history += 1,
                result => assert_eq!(result, self.model.run(&command), "{command:#?}"),
            },
        }
        self.random.revision = self.model.revision();
    }

    /// History must reach back to the third trim unit in the log.
    fn is_beyond_history(&self, command: &Command) -> bool {
        fn oldest(op: &Op) -> Option<Revision> {
            match op {
                Op::Range(range) if range.revision.0 > 0 => Some(range.revision),
                Op::Txn(txn) => txn.success.iter().chain(&txn.failure).filter_map(oldest).min(),
                _ => None,
            }
        }
        let (Command::Op(op), false) = (command, self.cluster.log.contains_key(&0)) else { return false };
        let entries = self.cluster.log.values().map(|payload| Effects::decode(payload).unwrap());
        let third =
            entries.filter(|effects| matches!(effects.action(), Action::TrimUnit { .. })).nth(2).unwrap();
        oldest(op).is_some_and(|oldest| oldest < third.revision())
    }
}

#[test]
fn random_commands_agree_with_the_model_and_both_copies_stay_identical() {
    let mut beyond_history = 0;
    for seed in 0..100 {
        let mut run = Run::new(seed);
        for step in 0..1500 {
            run.step();
            assert!(step % 50 != 0 || run.cluster.leader.chunks(64).eq(run.cluster.follower.chunks(64)));
        }
        beyond_history += run.beyond_history;
    }
    assert!(beyond_history > 0);
}

/// H1067.
#[test]
fn the_responses_to_many_writes_are_rebuilt_from_one_look_at_the_past() {
    let mut rebuilt = 0;
    for seed in 0..300 {
        let (Run { mut cluster, mut random, .. }, mut entries) = (Run::new(seed), Vec::new());
        for _ in 0..100 + seed {
            let (command, before) = (random.command(), cluster.follower.revision());
            let response = cluster.run(&command);
            random.revision = cluster.follower.revision();
            if random.revision > before {
                let effects = Effects::decode(cluster.log.values().last().unwrap()).unwrap();
                let is_sought = matches!(command, Command::Op(_))
                    && !command.reads_at_a_revision()
                    && random.rng.u8(..8) == 0;
                entries.push((effects, is_sought.then(|| (command, response.unwrap()))));
            }
        }
        let entries = &entries[entries.len() / 2..];
        let mut past =
            Reenactment::of(entries.iter().flat_map(|(_, sought)| sought).map(|(command, _)| command));
        for keys in past.ranges() {
            past.begin_with(&cluster.view(&keys, Revision(entries[0].0.revision().0 - 1)));
        }
        for (effects, sought) in entries {
            if let Some((command, response)) = sought {
                assert_eq!(past.response(effects, command).as_ref(), Some(response), "{command:#?}");
                rebuilt += 1;
            }
            past.pass(effects);
        }
    }
    assert!(rebuilt > 300, "{rebuilt}");
}

#[test]
fn damaged_payloads_and_chunks_are_refused_or_taken_but_never_panic() {
    let mut run = Run::new(1);
    (0..1000).for_each(|_| run.step());
    let mut rng = fastrand::Rng::with_seed(2);
    let mut damage = |bytes: &mut Vec<u8>| {
        let at = rng.usize(..bytes.len());
        match rng.u8(..3) {
            0 => bytes.truncate(at),
            1 => bytes[at] = rng.u8(..),
            _ => drop(bytes.splice(at..at, vec![0xff; rng.usize(..10)])),
        }
    };
    for round in 0..2000 {
        let mut chunks: Vec<Vec<u8>> = run.cluster.leader.chunks(64).collect();
        let at = round % chunks.len();
        damage(&mut chunks[at]);
        let mut store = load(chunks).unwrap_or_default();
        store.apply_leader_change();
        for mut payload in run.cluster.log.values().take(20).cloned() {
            damage(&mut payload);
            _ = Effects::decode(&payload).and_then(|effects| store.apply(&effects, drop));
        }
    }
}
