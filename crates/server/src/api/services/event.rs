//! Encodes one event of a `WatchResponse` straight from the store's records.
//!
//! etcd's types own their bytes. To make one for each of thousands of watchers would cost more than the encoding.

use bytes::BufMut;
use caulk_node::kv::{Change, KeyValue, Record};
use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint, int64, key_len};

// The numbers of fields: in `WatchResponse`, in `Event`, and in `KeyValue`.
const EVENTS: u32 = 11;
const TYPE: u32 = 1;
const KV: u32 = 2;
const PREV_KV: u32 = 3;
const KEY: u32 = 1;
const VALUE: u32 = 5;
const LEASE: u32 = 6;

pub(super) fn encoded_len(change: &Change, prev_kv: bool) -> usize {
    delimited_len(EVENTS, event_len(change, prev_kv))
}

pub(super) fn encode(change: &Change, prev_kv: bool, out: &mut impl BufMut) {
    begin(EVENTS, event_len(change, prev_kv), out);
    kind(change).encode(out);
    for (number, record) in records(change, prev_kv) {
        let fields = fields(record);
        begin(number, length(&fields), out);
        fields.iter().for_each(|field| field.encode(out));
    }
}

fn event_len(change: &Change, prev_kv: bool) -> usize {
    let lengths =
        records(change, prev_kv).map(|(number, record)| delimited_len(number, length(&fields(record))));
    kind(change).len() + lengths.sum::<usize>()
}

fn kind(change: &Change) -> Field<'_> {
    Field::Number(TYPE, change.record.is_deletion().into())
}

fn records(change: &Change, prev_kv: bool) -> impl Iterator<Item = (u32, &Record)> {
    let previous = change.previous.as_ref().filter(|_| prev_kv);
    std::iter::once((KV, &change.record)).chain(previous.map(|record| (PREV_KV, record)))
}

fn fields(record: &Record) -> [Field<'_>; 6] {
    let (key, value, KeyValue { create_revision, mod_revision, version, lease, .. }) = record.parts();
    [
        Field::Bytes(KEY, key),
        Field::Number(2, create_revision.0),
        Field::Number(3, mod_revision.0),
        Field::Number(4, version),
        Field::Bytes(VALUE, value),
        Field::Number(LEASE, lease.0),
    ]
}

fn length(fields: &[Field]) -> usize {
    fields.iter().map(Field::len).sum()
}

/// One that is zero or empty is left out.
enum Field<'a> {
    Number(u32, i64),
    Bytes(u32, &'a [u8]),
}

impl Field<'_> {
    fn len(&self) -> usize {
        match *self {
            Field::Number(_, 0) | Field::Bytes(_, []) => 0,
            Field::Number(number, value) => int64::encoded_len(number, &value),
            Field::Bytes(number, bytes) => delimited_len(number, bytes.len()),
        }
    }

    fn encode(&self, out: &mut impl BufMut) {
        match *self {
            Field::Number(_, 0) | Field::Bytes(_, []) => {}
            Field::Number(number, value) => int64::encode(number, &value, out),
            Field::Bytes(number, bytes) => {
                begin(number, bytes.len(), out);
                out.put_slice(bytes);
            }
        }
    }
}

fn delimited_len(number: u32, length: usize) -> usize {
    key_len(number) + encoded_len_varint(length as u64) + length
}

fn begin(number: u32, length: usize, out: &mut impl BufMut) {
    encode_key(number, WireType::LengthDelimited, out);
    encode_varint(length as u64, out);
}

#[cfg(test)]
pub(super) fn in_etcds_type(change: &Change, prev_kv: bool) -> crate::proto::mvccpb::Event {
    use crate::proto::mvccpb::{Event, event::EventType};
    let key_value = |record: &Record| super::kv::key_value(record.to_key_value());
    Event {
        r#type: if change.record.is_deletion() { EventType::Delete } else { EventType::Put }.into(),
        kv: Some(key_value(&change.record)),
        prev_kv: change.previous.as_ref().filter(|_| prev_kv).map(key_value),
    }
}

#[test]
fn the_bytes_are_those_of_etcds_types() {
    use caulk_node::kv::{Command, Delete, ExecContext, Keys, LeaseId, Op, Put, Store};
    use prost::Message;
    let put = |value: Vec<u8>, lease| {
        Command::Op(Op::Put(Put {
            key: "k".into(),
            value: value.into(),
            lease: LeaseId(lease),
            ..Put::default()
        }))
    };
    let commands = [
        Command::Grant { lease: LeaseId(-7), ttl_seconds: 60 },
        put(Vec::new(), 0),
        put(vec![1; 20_000], -7),
        Command::Op(Op::Delete(Delete { keys: Keys::all(), prev_kv: false })),
    ];
    let (mut store, mut previous) = (Store::default(), None);
    for command in commands {
        let context = ExecContext { offset: 0, lease_clock: std::time::Duration::ZERO, salt: 0 };
        for (record, _) in store.execute(&command, &[], context).unwrap().1.unwrap().changes() {
            let change = Change { record: record.clone(), previous: previous.replace(record.clone()) };
            for prev_kv in [false, true] {
                let (mut ours, events) = (Vec::new(), vec![in_etcds_type(&change, prev_kv)]);
                encode(&change, prev_kv, &mut ours);
                assert_eq!(ours.len(), encoded_len(&change, prev_kv));
                assert_eq!(
                    ours,
                    crate::proto::etcdserverpb::WatchResponse { events, ..Default::default() }
                        .encode_to_vec()
                );
            }
        }
    }
    assert!(previous.is_some_and(|last| last.is_deletion()));
}
