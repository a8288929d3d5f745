//! Turns a secret into something that a client may see.
//!
//! A client that knew the checksums' seed and the leader's nonce could store a value that passes for an entry. XXH3 and
//! the random numbers are quick, and can be run backwards. So whatever comes of those and is shown goes through this first.

use sha2::{Digest, Sha256};

pub(crate) fn veil<const N: usize>(secret: [u8; N]) -> [u8; N] {
    *Sha256::digest(secret).first_chunk().expect("a digest is longer")
}

pub(crate) fn veil_number(secret: u64) -> u64 {
    u64::from_le_bytes(veil(secret.to_le_bytes()))
}
