//! Storage by itself, with a test in consensus's place.

mod aside;
mod boot;
mod carrying;
mod directory;
mod disk;
mod file_systems;
mod flips;
mod glance;
mod identify;
mod index;
mod keeper;
mod many_holes;
mod members;
mod packing;
mod pinned;
mod recycling;
mod repair;
mod second_start;
mod tail;
mod unreadable;
mod versions;
mod worn;

use crate::segments::{Segments, parse_name};
use crate::{
    Boot, ClusterId, Compression, Disk, Effort, Failure, Fallback, OpenError, Owner, Settings, Storage,
    entries,
};
use caulk_consensus::{
    Batch, Configuration, DirectoryId, EntryId, EntryRange, Holdings, Introduction, LeaderId, Metadata,
    Offset, Term, Write,
};
use caulk_consensus::{Version, Versions};
use disk::{BLOCK, TestDisk, TestMemory};
use std::ops::Range;
use std::sync::Arc;

const CLUSTER: ClusterId = ClusterId(0x0123_4567_89ab_cdef_fedc_ba98_7654_3210);
const LEADER: LeaderId = LeaderId { term: Term(1), nonce: 7 };
const SEGMENT: u64 = 16 * BLOCK;

const RELEASED: Versions = Versions { oldest: Version::THIRD, newest: Version::THIRD };
const DIRECTORY: DirectoryId = DirectoryId(0xd1);
const FALLBACK: Fallback = Fallback {
    cluster: Some((CLUSTER, Version::THIRD)),
    directory: Some(DIRECTORY),
    goes_by_checkpoints: true,
};

fn owner(name: &str) -> Owner {
    Owner { name: name.into(), address: name.to_uppercase() }
}

fn configuration() -> Configuration {
    configuration_of(&["n1", "n2", "n3"])
}

fn configuration_of(names: &[&str]) -> Configuration {
    let introduce = |name: &&str| {
        let Owner { name, address } = owner(name);
        Introduction { name, address, rack: None, directory: DIRECTORY, versions: RELEASED }
    };
    Configuration::founding(&Vec::from_iter(names.iter().map(introduce))).unwrap()
}

fn settings() -> Settings {
    Settings {
        owner: owner("n1"),
        versions: RELEASED,
        segment_bytes: SEGMENT,
        recyclable_bytes: 2 * SEGMENT,
        io_unit_bytes: 2 * BLOCK,
        may_lie: true,
        is_unpacking: false,
        effort: Effort::Full,
        gives_up_unreadable: false,
        only_reads: false,
    }
}

/// A start after a power loss.
fn open(disk: impl Disk + 'static, settings: Settings) -> Result<Boot, OpenError> {
    let boot = Storage::open(Arc::new(disk), &mut TestMemory::default(), settings, 1, FALLBACK)?;
    Ok(boot.expect("it is given a cluster"))
}

fn reopen(disk: &TestDisk) -> Boot {
    open(disk.clone(), settings()).unwrap()
}

/// A node that writes its own log.
struct Node<D = TestDisk> {
    disk: D,
    storage: Storage,
    memory: TestMemory,
    /// What the next `save` writes.
    metadata: Metadata,
    compression: Compression,
}

impl<D> Node<D> {
    fn found(disk: D, storage: Storage) -> Node<D> {
        let mut node = Node {
            disk,
            storage,
            memory: TestMemory::default(),
            metadata: Metadata::founding(configuration()),
            compression: Compression::default(),
        };
        node.metadata.hard_state.term = LEADER.term;
        node.write(Write::Cut(0)).unwrap();
        node.save();
        node
    }

    fn write(&mut self, write: Write) -> Result<(), Failure> {
        self.storage.write(write, &mut self.memory)?;
        self.storage.sync()
    }

    /// Writes a batch with payloads of these sizes. The first batch begins with the opening entry too.
    fn append(&mut self, sizes: &[usize]) -> Batch {
        self.append_data(sizes.iter().map(|&size| Vec::from_iter((b'a'..=b'z').cycle().take(size))))
    }

    fn append_data(&mut self, payloads: impl IntoIterator<Item = Vec<u8>>) -> Batch {
        let configuration = self.metadata.configurations.newest().unwrap().configuration.clone();
        let mut draft = self.storage.view().draft(self.metadata.synced_to.end(), LEADER, configuration);
        draft.pack(self.compression);
        for payload in payloads {
            draft.push(&payload);
        }
        self.put(draft.finish(0))
    }

    fn put(&mut self, batch: Batch) -> Batch {
        self.write(Write::Put(batch.clone())).unwrap();
        self.metadata.synced_to.push(batch.range);
        self.metadata.holdings.insert(batch.range);
        batch
    }

    /// Brings `synced_to` up to the log's end.
    fn save(&mut self) {
        self.write(Write::Save(Box::new(self.metadata.clone()))).unwrap();
    }

    fn checkpoint(&mut self, at: EntryId, chunks: &[&str]) {
        let chunks = chunks.iter().map(|chunk| chunk.as_bytes().to_vec());
        self.storage.checkpoints().write(at, "tmp-checkpoint", chunks, &mut |_| {}).unwrap();
    }

    /// The holdings, if these entries were gone.
    fn holdings_without(&self, gone: &[EntryRange]) -> Holdings {
        let mut holdings = self.metadata.holdings.clone();
        gone.iter().for_each(|range| holdings.remove(range));
        holdings
    }
}

impl Node {
    fn new() -> Node {
        let disk = TestDisk::default();
        Node::found(disk.clone(), reopen(&disk).storage)
    }

    fn segments(&self) -> Segments {
        Segments::new(Arc::new(self.disk.clone()), CLUSTER, DIRECTORY, &self.disk.list().unwrap())
    }

    /// The name of the segment that has `offset`.
    fn segment(&self, offset: Offset) -> String {
        let segments = self.segments();
        segments.name(&segments.at(offset).expect("there is one"))
    }

    /// Changes bytes of the log that lie in one segment.
    fn harm(&self, span: Range<Offset>, harm: impl FnOnce(&mut [u8])) {
        let name = self.segment(span.start);
        let start = parse_name(&name).unwrap().span.start;
        self.disk.change(&name, |file| {
            harm(&mut file[(span.start - start) as usize..(span.end - start) as usize])
        });
    }

    fn flip(&self, offset: Offset) {
        self.harm(offset..offset + 1, |byte| byte[0] ^= 1);
    }

    /// As if these bytes had never reached the disk.
    fn unwrite(&self, span: Range<Offset>) {
        let segments = self.segments();
        self.harm(span.clone(), |bytes| segments.fill(span.start, bytes));
    }
}

/// Each entry of a batch, as a range of its own.
fn each(batch: &Batch) -> Vec<EntryRange> {
    entries(batch).map(|entry| EntryRange { after: entry.parent, last: entry.id }).collect()
}
