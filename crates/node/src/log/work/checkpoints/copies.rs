//! How `caulk recover` gives a majority the checkpoint that it goes on from, before they give up the log that led there.
//!
//! Otherwise one disk would have the only copy of the whole store, until the others had fetched it. A halted member fetches
//! nothing, so the chunks go by way of the command.

use super::chunks::first_few;
use crate::log::{Context, Open};
use bytes::Bytes;
use caulk_consensus::{Chain, Checkpoint, ChunkReply, ChunkSet, EntryId, Manifest, Stage};
use serde::{Deserialize, Serialize};

/// A member reads or stores this many I/O units in one step, on its own thread.
const UNITS_PER_STEP: u64 = 2;

/// Consecutive chunks of one checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChunkRun {
    at: EntryId,
    first: u32,
    #[serde(with = "as_text")]
    bytes: Vec<Bytes>,
}

/// JSON would have a number for each byte, and the cluster is halted while a whole checkpoint goes that way.
mod as_text {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use bytes::Bytes;
    use serde::{Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(chunks: &[Bytes], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(chunks.iter().map(|chunk| BASE64_STANDARD.encode(chunk)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Bytes>, D::Error> {
        from.deserialize_seq(Chunks)
    }

    /// Far more than a step moves. An empty chunk takes twenty times its text, so a request of millions would take a gigabyte.
    const MAX_CHUNKS: usize = 1 << 16;

    struct Chunks;

    impl<'de> de::Visitor<'de> for Chunks {
        type Value = Vec<Bytes>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "at most {MAX_CHUNKS} chunks")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut texts: A) -> Result<Vec<Bytes>, A::Error> {
            let mut chunks = Vec::new();
            while let Some(text) = texts.next_element::<String>()? {
                if chunks.len() == MAX_CHUNKS {
                    return Err(de::Error::invalid_length(MAX_CHUNKS + 1, &self));
                }
                chunks.push(BASE64_STANDARD.decode(text).map_err(de::Error::custom)?.into());
            }
            Ok(chunks)
        }
    }
}

/// What one member has of checkpoints, and the chunks that it was last asked for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Copies {
    pub held: Vec<Checkpoint>,
    pub read: Option<ChunkRun>,
}

impl Copies {
    fn stage(&self, at: EntryId) -> Option<&Stage> {
        self.held.iter().find(|held| held.at == at).map(|held| &held.stage)
    }

    fn lacking(&self, at: EntryId) -> ChunkSet {
        match self.stage(at) {
            None => ChunkSet::all(),
            Some(Stage::Lacking(chunks)) => chunks.clone(),
            Some(_) => ChunkSet::default(),
        }
    }
}

/// What the command does next, on every member.
#[derive(Clone, Debug)]
pub enum CopyStep {
    /// Asks for the chunks from this one on.
    Read(EntryId, u32),
    /// Hands on the first, by which a member finds those that it has already.
    Manifest(Manifest),
    Store(ChunkRun),
    /// The copies are whole, and have yet to age.
    Wait,
}

/// The next step towards an aged checkpoint of `kept` on `needed` of the `members`, and how much work is left: each chunk
/// that they lack must be read, and then stored.
pub fn next_copy(members: &[&Copies], kept: &Chain, needed: usize) -> Option<(CopyStep, u64)> {
    let has_aged =
        |member: &&&Copies| member.held.iter().any(|it| it.stage == Stage::Aged && kept.contains(it.at));
    if members.iter().filter(has_aged).count() >= needed {
        return None;
    }
    let can_be_whole = |&at: &EntryId| {
        members.iter().fold(ChunkSet::all(), |all, it| all.intersection(&it.lacking(at))).is_empty()
    };
    let held = members.iter().flat_map(|member| &member.held).map(|held| held.at);
    let at = held.filter(|&at| kept.contains(at)).filter(can_be_whole).max_by_key(|at| at.end)?;
    // Those that lack least, so that one full disk holds nothing up.
    let mut lacking = Vec::from_iter(members.iter().map(|member| member.lacking(at)));
    lacking.sort_by_key(|chunks| (chunks.lacks_manifest(), chunks.count()));
    lacking.truncate(needed);
    let first = lacking.iter().filter_map(|chunks| Some(chunks.ranges().first()?.start)).min();
    let read = members.iter().filter_map(|member| member.read.as_ref());
    let read =
        read.filter(|read| read.at == at && Some(read.first) == first).max_by_key(|read| read.bytes.len());
    let step = match (first, read) {
        (None, _) => CopyStep::Wait,
        (Some(0), Some(read)) => CopyStep::Manifest(Manifest { at, bytes: read.bytes.first()?.clone() }),
        (Some(_), Some(read)) => CopyStep::Store(read.clone()),
        (Some(first), None) => CopyStep::Read(at, first),
    };
    let left = |chunks: &ChunkSet| if chunks.lacks_manifest() { u32::MAX.into() } else { chunks.count() };
    let is_unread = matches!(step, CopyStep::Read(..));
    Some((step, 2 * lacking.iter().map(left).sum::<u64>() + u64::from(is_unread)))
}

impl Open {
    /// `None` if it cannot read the first.
    pub(in crate::log) fn read_chunks(&self, context: &Context, at: EntryId, first: u32) -> Option<ChunkRun> {
        let end = if first == 0 { 1 } else { u32::MAX };
        let chunks = self.storage.checkpoints().read(at, first..end).map_while(Result::ok);
        let bytes = first_few(chunks, UNITS_PER_STEP * context.config.io_unit_bytes);
        (!bytes.is_empty()).then_some(ChunkRun { at, first, bytes })
    }

    /// Storage checks them against the manifest, which a search has brought.
    pub(in crate::log) fn store_chunks(
        &mut self,
        context: &Context,
        ChunkRun { at, first, bytes }: ChunkRun,
    ) {
        let held = self.consensus.log().checkpoints().iter().find(|held| held.at == at);
        if first > 0 && held.and_then(Checkpoint::lacking).is_some_and(|lacking| !lacking.lacks_manifest()) {
            let stored = self.storage.checkpoints().store(at, first, &bytes, &[], &mut |_| {});
            let reply = ChunkReply { peer: context.contacts.me(), at, first };
            self.consensus.handle_stored(context.now(), reply, stored.ok());
        }
    }
}

#[test]
fn a_read_is_progress() {
    let at = EntryId::GENESIS;
    let left = |read| {
        let holder = Copies { held: vec![Checkpoint { at, stage: Stage::Aged }], read };
        next_copy(&[&holder, &Copies::default()], &Chain::at(at), 2).unwrap().1
    };
    assert!(left(Some(ChunkRun { at, first: 0, bytes: vec![Bytes::new()] })) < left(None));
}
