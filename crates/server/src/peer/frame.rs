//! Messages on a byte stream: each follows its length, that length inverted, and a checksum.
//!
//! The length is checked by itself, so that a garbled one breaks the link at once instead of stalling it.

use bytes::{BufMut, Bytes};
use std::io::{self, IoSlice};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use xxhash_rust::xxh3::xxh3_64;

/// The largest entry, and room for what surrounds it.
pub(super) const MAX_MESSAGE_BYTES: usize = caulk_node::storage::MAX_PAYLOAD_BYTES + (64 << 20);
const HEADER_BYTES: usize = 16;
/// Memory beyond this is set aside only as the bytes arrive.
const TRUSTED_BYTES: usize = 4 << 20;

fn header(message: &[u8]) -> [u8; HEADER_BYTES] {
    let length = u32::try_from(message.len()).expect("a message is smaller than 4 GiB");
    (u128::from(length) | u128::from(!length) << 32 | u128::from(xxh3_64(message)) << 64).to_le_bytes()
}

/// All of `messages` in one system call, if the socket has room.
pub(super) async fn write(stream: &mut (impl AsyncWrite + Unpin), messages: &[Bytes]) -> io::Result<()> {
    let headers: Vec<_> = messages.iter().map(|message| header(message)).collect();
    let parts = headers.iter().zip(messages).flat_map(|(header, message)| [&header[..], message]);
    let mut parts: Vec<_> = parts.map(IoSlice::new).collect();
    let mut left = &mut parts[..];
    while !left.is_empty() {
        match stream.write_vectored(left).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut left, written),
        }
    }
    stream.flush().await
}

/// Each message gets an allocation of its own, so that one that the node keeps pins no shared buffer.
pub(crate) async fn read(stream: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> io::Result<Bytes> {
    read_in_parts(stream, max_bytes, |_| ()).await
}

/// The same. `on_part` is given the message's length whenever some of it has come, but not all.
pub(super) async fn read_in_parts(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
    mut on_part: impl FnMut(usize),
) -> io::Result<Bytes> {
    let garbled = || io::Error::new(io::ErrorKind::InvalidData, "it does not speak caulk's peer protocol");
    let found = stream.read_u128_le().await?;
    let length = found as u32 as usize;
    if found as u32 != !(found >> 32) as u32 || length > max_bytes {
        return Err(garbled());
    }
    let mut message = Vec::new();
    while message.len() < length {
        let missing = length - message.len();
        if missing < length {
            on_part(length);
        }
        if message.len() == message.capacity() {
            message.reserve_exact(missing.min(message.len().max(TRUSTED_BYTES)));
        }
        if stream.read_buf(&mut (&mut message).limit(missing)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    if header(&message) == found.to_le_bytes() { Ok(message.into()) } else { Err(garbled()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn messages_pass_through_a_narrow_pipe() {
        let messages = [0, 1, 5000, 2 * TRUSTED_BYTES + 1, 0].map(|length| Bytes::from(vec![7; length]));
        let (mut near, mut far) = tokio::io::duplex(1001);
        let receive = async {
            for message in &messages {
                assert!(read(&mut far, MAX_MESSAGE_BYTES).await.unwrap() == message);
            }
        };
        tokio::join!(write(&mut near, &messages), receive).0.unwrap();
    }

    #[tokio::test]
    async fn any_flipped_bit_or_excess_is_refused() {
        let mut wire = Vec::new();
        write(&mut wire, &["a message".into()]).await.unwrap();
        assert_eq!(read(&mut &wire[..], 8).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
        for bit in 0..wire.len() * 8 {
            let mut wire = wire.clone();
            wire[bit / 8] ^= 1 << (bit % 8);
            let error = read(&mut &wire[..], MAX_MESSAGE_BYTES).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
