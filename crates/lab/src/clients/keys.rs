//! How the record's keys and values are encoded on the wire.

use crate::history::{Cell, Id, Key};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use caulk_server::proto::etcdserverpb::{PutRequest, RangeRequest};
use caulk_server::proto::mvccpb::KeyValue;

/// The registers and the ledger lie under this.
pub const RECORDED: &str = "kv/";

/// A value that names its write and can be told from any alteration of it. A few span several blocks.
pub fn value(id: Id) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(id as u64);
    let length = if random.u8(..100) == 0 { 9000 } else { random.usize(20..200) };
    format!("{id}:").bytes().chain((0..length).map(|_| random.alphanumeric() as u8)).collect()
}

pub fn id_of(bytes: &[u8]) -> Result<Id> {
    let digits = bytes.split(|&byte| byte == b':').next().unwrap_or_default();
    let id = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok());
    id.filter(|&id| value(id) == bytes).with_context(|| format!("an altered value: {}", bytes.escape_ascii()))
}

pub fn encode(key: Key) -> Bytes {
    match key {
        Key::Register(register) => format!("{RECORDED}register/{register}").into(),
        Key::Ledger(id) => format!("{RECORDED}ledger/{id}").into(),
    }
}

pub fn key_of(bytes: &[u8]) -> Result<Key> {
    let parse = || match str::from_utf8(bytes).ok()?.strip_prefix(RECORDED)?.split_once('/')? {
        ("register", register) => register.parse().ok().map(Key::Register),
        ("ledger", id) => id.parse().ok().map(Key::Ledger),
        _ => None,
    };
    parse().with_context(|| format!("a key that no one wrote: {}", bytes.escape_ascii()))
}

pub fn cell_of(key: Key, pair: &KeyValue) -> Result<Cell> {
    ensure!(pair.key == encode(key), "asked for {key:?} and got {}", pair.key.escape_ascii());
    let value = id_of(&pair.value)?;
    Ok(Cell { value, created: pair.create_revision, modified: pair.mod_revision, version: pair.version })
}

pub fn put(key: Key, id: Id) -> PutRequest {
    PutRequest { key: encode(key), value: value(id).into(), ..Default::default() }
}

pub fn get(key: Bytes) -> RangeRequest {
    RangeRequest { key, ..Default::default() }
}

/// Every key under a prefix that ends in a slash.
pub fn get_all(prefix: &'static str) -> RangeRequest {
    RangeRequest { range_end: format!("{}0", prefix.trim_end_matches('/')).into(), ..get(prefix.into()) }
}
