//! The payload of a *packed* entry, which holds its data compressed, or divided by milestones, or both.
//!
//! ```text
//! | form | data ...  | milestone | data ...  | milestone | data ...
//!                    ^ a block begins        ^
//! ```
//!
//! A block that lies within a large value has no header, and so could not show that it is blank once its segment is recycled. A
//! *milestone* does that in a header's place (see `blank`). The leader packs an entry, so every node has the same bytes. Unpacking
//! needs nothing but the entry itself.

use crate::ClusterId;
use crate::cluster::WORD;
use crate::compression::{compress, expand};
use bytes::Bytes;
use caulk_consensus::Offset;

/// Longer data lies as it came. It is rare, and to copy it would hold up the node's thread.
const LONGEST_BYTES: usize = 4 << 20;
/// The form's top bit. The rest is the logarithm of the distance between milestones, or zero if there are none.
const COMPRESSED: u8 = 0x80;

/// `--compression`: how a leader stores values. Every node reads all of these, whichever it has itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    /// Values lie in the files as they came. Large ones cost the disk twice, since their blocks need the fill.
    None,
    /// Nothing is compressed, but an entry that is longer than a block is divided by milestones.
    #[default]
    Blocks,
    /// Entries and checkpoints are also compressed, where that pays.
    Lz4,
}

/// Data that is ready to be given a place.
pub(crate) struct Packed<'a> {
    body: std::borrow::Cow<'a, [u8]>,
    is_compressed: bool,
    /// The distance between milestones, if it gets any.
    block_bytes: Option<usize>,
}

impl Packed<'_> {
    /// `None` if the data is best left as it is.
    pub fn new(data: &[u8], compression: Compression, block_bytes: u64) -> Option<Packed<'_>> {
        if compression == Compression::None || data.len() > LONGEST_BYTES {
            return None;
        }
        let compressed = (compression == Compression::Lz4).then(|| compress(data)).flatten();
        let is_compressed = compressed.is_some();
        let body = compressed.map_or(data.into(), std::borrow::Cow::Owned);
        let block_bytes = Some(block_bytes as usize).filter(|&block| body.len() > block);
        (is_compressed || block_bytes.is_some()).then_some(Packed { body, is_compressed, block_bytes })
    }

    /// Its length depends on its place.
    pub fn most_bytes(&self) -> usize {
        1 + self.body.len()
            + self.block_bytes.map_or(0, |block| WORD * self.body.len().div_ceil(block - WORD))
    }

    /// Appends the payload, which begins at `start` in the log.
    pub fn write(&self, cluster: ClusterId, start: Offset, out: &mut Vec<u8>) {
        let compressed = if self.is_compressed { COMPRESSED } else { 0 };
        let Some(block) = self.block_bytes else {
            out.push(compressed);
            return out.extend_from_slice(&self.body);
        };
        assert!(block.is_power_of_two() && block > WORD);
        out.reserve(self.most_bytes());
        out.push(compressed | block.ilog2() as u8);
        let boundary = (start + 1).next_multiple_of(block as u64);
        let (first, rest) = self.body.split_at((boundary - start - 1) as usize);
        out.extend_from_slice(first);
        for (part, at) in rest.chunks(block - WORD).zip((boundary..).step_by(block)) {
            out.extend_from_slice(&cluster.milestone(at));
            out.extend_from_slice(part);
        }
    }
}

/// The data in a payload that begins at `start` in the log. `None` if no leader could have packed it.
pub(crate) fn unpack(start: Offset, payload: &Bytes) -> Option<Bytes> {
    let (&form, body) = payload.split_first()?;
    let body = match u32::from(form & !COMPRESSED) {
        0 => payload.slice(1..),
        logarithm => {
            let block = 1_usize.checked_shl(logarithm).filter(|&block| block > WORD)?;
            let boundary = (start + 1).checked_next_multiple_of(block as u64)?;
            let (first, rest) = body.split_at_checked((boundary - start - 1) as usize)?;
            let mut joined = Vec::with_capacity(body.len());
            joined.extend_from_slice(first);
            for part in rest.chunks(block) {
                joined.extend_from_slice(part.get(WORD..)?);
            }
            joined.into()
        }
    };
    if form & COMPRESSED == 0 { Some(body) } else { expand(&body) }
}
