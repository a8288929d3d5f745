//! Compresses one entry's data, or one chunk of a checkpoint, so that it can be read without any other.
//!
//! ```text
//! | the length when expanded, in 4 bytes | zeros | an LZ4 block, which never begins with a zero |
//! ```
//!
//! A node bounds its steps, pages and buffers by bytes of the log. So nothing shrinks to less than a quarter: the zeros make up the
//! rest. That also bounds what bad bytes can make a reader allocate.

use bytes::Bytes;

const MOST_GAIN: usize = 4;
/// Shorter data hardly ever repeats itself.
const SHORTEST_BYTES: usize = 256;
/// A smaller gain than one part in so many is not worth every reader's time.
const LEAST_GAIN_DIVISOR: usize = 8;
const LENGTH_BYTES: usize = size_of::<u32>();
/// What a compressed chunk begins with. No other chunk does.
const COMPRESSED_CHUNK: u8 = 0;

/// `None` if it would not pay.
pub(crate) fn compress(data: &[u8]) -> Option<Vec<u8>> {
    let length = u32::try_from(data.len()).ok().filter(|_| data.len() >= SHORTEST_BYTES)?;
    let block = lz4_flex::block::compress(data);
    let bytes = (LENGTH_BYTES + block.len()).max(data.len().div_ceil(MOST_GAIN));
    (bytes <= data.len() - data.len() / LEAST_GAIN_DIVISOR).then(|| {
        let mut compressed = vec![0; bytes];
        compressed[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        compressed[bytes - block.len()..].copy_from_slice(&block);
        compressed
    })
}

/// `None` if [`compress`] cannot have made it.
pub(crate) fn expand(compressed: &[u8]) -> Option<Bytes> {
    let (length, rest) = compressed.split_first_chunk()?;
    let length =
        Some(u32::from_le_bytes(*length) as usize).filter(|&it| it <= MOST_GAIN * compressed.len())?;
    let block = &rest[rest.iter().position(|&byte| byte != 0)?..];
    lz4_flex::block::decompress(block, length).ok().filter(|data| data.len() == length).map(Bytes::from)
}

/// A checkpoint's chunk, compressed if that pays. Members repair each other's chunks, so every program that shares a version must
/// give the same bytes. A fixture pins them.
pub fn compress_chunk(chunk: Vec<u8>) -> Vec<u8> {
    assert_ne!(chunk.first(), Some(&COMPRESSED_CHUNK), "it would pass for a compressed one");
    compress(&chunk).map_or(chunk, |compressed| [&[COMPRESSED_CHUNK], &compressed[..]].concat())
}

/// A chunk as it was before [`compress_chunk`], if it has been through that. One that cannot be expanded is returned as it is, and
/// is then malformed for whoever decodes it.
pub fn expand_chunk(chunk: Bytes) -> Bytes {
    chunk.strip_prefix(&[COMPRESSED_CHUNK]).and_then(expand).unwrap_or(chunk)
}
