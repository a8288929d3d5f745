//! A store from an index gives the answers of one that has all its values, and in the end is the same.

use crate::cluster::Cluster;
use crate::commands::put;
use crate::random::Run;
use bytes::Bytes;
use caulk_kv::*;
use std::collections::VecDeque;

const CHUNK_BYTES: u64 = 64;

/// What a disk would have: a checkpoint, all the log after it, and an index that began there.
pub struct Files {
    checkpoint: Vec<Vec<u8>>,
    log: Vec<Vec<u8>>,
    sections: Vec<Vec<Bytes>>,
    trail: Trail,
    /// How often a command has had to wait.
    pub reads: usize,
}

impl Files {
    pub fn new(store: &Store) -> Files {
        let sections = vec![store.index_chunks(CHUNK_BYTES).map(Bytes::from).collect()];
        let (log, trail, reads) = Default::default();
        Files { checkpoint: store.chunks(CHUNK_BYTES).collect(), log, sections, trail, reads }
    }

    pub fn note(&mut self, effects: &Effects, payload: &[u8]) {
        effects.changes().iter().for_each(|(record, _)| self.trail.note(record));
        self.log.push(payload.into());
    }

    pub fn add_delta(&mut self, store: &Store) {
        let chunks = store.delta_chunks(std::mem::take(&mut self.trail), CHUNK_BYTES);
        self.sections.push(chunks.map(Bytes::from).collect());
    }

    /// With `in_two_steps`, as for a node that needs the state of the first section too.
    fn load(&self, in_two_steps: bool) -> Result<ColdStore, Malformed> {
        let merge = |sections, earlier| {
            let mut loader = IndexLoader::new(<[_]>::to_vec(sections), earlier)?;
            loader.parts(1).try_for_each(|part| loader.push(part.decode()?))?;
            loader.finish()
        };
        match in_two_steps {
            true => merge(&self.sections[1..], Some(merge(&self.sections[..1], None)?)),
            false => merge(&self.sections, None),
        }
    }

    pub fn fill(&mut self, records: &[Record]) {
        let Ok(ChunkPlace::Summary(revision)) = ChunkPlace::of(&self.checkpoint[0]) else { panic!() };
        let (mut old, mut new): (Vec<_>, Vec<_>) =
            records.iter().cloned().partition(|it| it.revision() <= revision);
        old.sort_by(|a, b| a.key().cmp(b.key()));
        new.sort_by_key(Record::offset);
        let (mut old, mut new) = (VecDeque::from(old), VecDeque::from(new));
        self.checkpoint.iter().for_each(|chunk| _ = fill_from_chunk(chunk, &mut old).unwrap());
        self.log.iter().for_each(|payload| fill_from_entry(payload, &mut new).unwrap());
        assert!(!records.iter().any(Record::is_absent));
        self.reads += 1;
    }
}

impl Cluster {
    /// Both stores lose their values. Returns the records that lack them.
    pub fn go_cold(&mut self, in_two_steps: bool) -> Vec<Record> {
        self.files.add_delta(&self.follower);
        let (leader, follower) =
            (self.files.load(in_two_steps).unwrap(), self.files.load(!in_two_steps).unwrap());
        assert_eq!(leader.store.memory_bytes(), self.follower.memory_bytes());
        (self.leader, self.follower) = (leader.store, follower.store);
        [leader.absent, follower.absent].concat()
    }
}

#[test]
fn cold_stores_agree_with_the_model_and_warm_to_the_same_bytes() {
    let mut reads = 0;
    for seed in 0..60 {
        let (mut cold, mut warm, mut absent) = (Run::new(seed), Run::new(seed), Vec::new());
        cold.reloads = false;
        for step in 1..=1500 {
            cold.step();
            warm.step();
            if step % 300 == 0 {
                let cluster = &mut cold.cluster;
                reads += cluster.files.reads;
                cluster.files.fill(&std::mem::take(&mut absent));
                for store in [&cluster.leader, &cluster.follower] {
                    assert!(store.has_all_values() && store.chunks(64).eq(warm.cluster.follower.chunks(64)));
                }
                cluster.files = Files::new(&cluster.follower);
            } else if step % 20 == 0 {
                absent.extend(cold.cluster.go_cold(step % 40 == 0));
            }
        }
        assert!(cold.cluster.log == warm.cluster.log, "what is absent must make no difference to any entry");
    }
    assert!(reads > 1000, "{reads}");
}

#[test]
fn many_keys_are_loaded_in_many_parts() {
    let (mut cluster, mut rng) = (Cluster::new(), fastrand::Rng::with_seed(1));
    for round in 0..6 {
        for _ in 0..2000 {
            let key = format!("key/{}", rng.u32(..3000));
            let op = match rng.u8(..4) {
                0 => Op::Delete(Delete { keys: Keys { key: key.into(), end: Bytes::new() }, prev_kv: false }),
                _ => put(&key, round.to_string()),
            };
            let (_, effects) = cluster.leader.execute(&Command::Op(op), &[], cluster.exec_context()).unwrap();
            effects.into_iter().for_each(|effects| cluster.commit(effects));
        }
        if round == 0 {
            cluster.files = Files::new(&cluster.follower);
        }
        cluster.files.add_delta(&cluster.follower);
    }
    let warm = cluster.follower.clone();
    let absent = cluster.go_cold(true);
    assert!(!cluster.leader.has_all_values());
    cluster.files.fill(&absent);
    assert!(
        cluster.leader.chunks(4096).eq(warm.chunks(4096))
            && cluster.follower.chunks(4096).eq(warm.chunks(4096))
    );
}

#[test]
fn damaged_sections_are_refused_or_taken_but_never_panic() {
    let (mut run, mut rng, mut refused) = (Run::new(1), fastrand::Rng::with_seed(2), 0);
    for _ in 0..5 {
        (0..200).for_each(|_| run.step());
        run.cluster.files.add_delta(&run.cluster.follower);
    }
    let (files, whole) = (&mut run.cluster.files, &mut Vec::new());
    whole.clone_from(&files.sections);
    for _ in 0..5000 {
        files.sections.clone_from(whole);
        let section = &mut files.sections[rng.usize(..whole.len())];
        let at = rng.usize(..section.len());
        let mut chunk = section[at].to_vec();
        let byte = rng.usize(..chunk.len());
        chunk[byte] = rng.u8(..);
        section[at] = chunk.into();
        refused += usize::from(files.load(rng.bool()).is_err());
    }
    assert!(refused > 500, "{refused}");
}

/// H694.
#[test]
fn the_file_leaves_memory_as_its_keys_are_built() {
    let mut cluster = Cluster::new();
    for number in 0..10_000 {
        let put = Command::Op(put(&format!("key/{number}"), "v".to_string()));
        cluster.leader.execute(&put, &[], cluster.exec_context()).unwrap();
    }
    let chunks = Vec::from_iter(cluster.leader.index_chunks(CHUNK_BYTES).map(Bytes::from));
    let mut loader = IndexLoader::new(vec![chunks.clone()], None).unwrap();
    let mut parts = loader.parts(1);
    parts.by_ref().take(chunks.len() / 2).for_each(|part| loader.push(part.decode().unwrap()).unwrap());
    assert!(chunks.iter().filter(|chunk| chunk.is_unique()).count() > chunks.len() * 2 / 5);
    parts.for_each(|part| loader.push(part.decode().unwrap()).unwrap());
    assert_eq!(loader.finish().unwrap().store.key_count(), 10_000);
}
