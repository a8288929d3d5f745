//! An answer, from protobuf to JSON, a part at a time.
//!
//! Decoded by its descriptor, a message takes some fifty times its size, and one answer may have a million keys or events.
//! So a large message is only taken apart, and each message within it is translated by itself.

use crate::api::services::Piece;
use base64::prelude::BASE64_STANDARD;
use base64::write::EncoderWriter;
use prost::encoding::{self, DecodeContext};
use prost_reflect::{DescriptorPool, DynamicMessage, Kind, MessageDescriptor, SerializeOptions};
use std::error::Error;
use std::io::Write;
use std::sync::LazyLock;

const LARGE_BYTES: usize = 64 << 10;
/// A field of so many bytes, such as a page of the log, is translated with no copy in between.
const HUGE_BYTES: usize = 4 << 20;

/// Loaded on first use: most nodes never see JSON.
pub(super) static DESCRIPTORS: LazyLock<DescriptorPool> = LazyLock::new(|| {
    DescriptorPool::decode(&include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"))[..])
        .expect("the build wrote these")
});

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// Room that is enough, as a rule, for the JSON of `message`, so that it is not copied as it grows.
///
/// A large one is measured. With far too much room it would be copied to shrink it, and nothing has been claimed for that copy.
pub(super) fn room_for(kind: &MessageDescriptor, message: &[u8]) -> usize {
    let measured = if message.len() < HUGE_BYTES { None } else { measure(kind, message).ok() };
    measured.map_or(4 * message.len(), |bytes| bytes + LARGE_BYTES)
}

/// A little more than its JSON takes, but for escapes in strings.
fn measure(kind: &MessageDescriptor, mut message: &[u8]) -> Result<usize> {
    let mut bytes = 0;
    while !message.is_empty() {
        let (number, wire_type) = encoding::decode_key(&mut message)?;
        let start = message;
        encoding::skip_field(wire_type, number, &mut message, DecodeContext::default())?;
        let mut value = &start[..start.len() - message.len()];
        let field = kind.get_field(number).ok_or("an unknown field")?;
        bytes += field.name().len() + r#""":"","#.len();
        bytes += match field.kind() {
            Kind::Message(inner) => {
                encoding::decode_varint(&mut value)?;
                measure(&inner, value)?
            }
            Kind::Bytes | Kind::String => value.len().div_ceil(3) * 4,
            Kind::Enum(names) => names.values().map(|it| it.name().len()).max().unwrap_or_default(),
            _ => 3 * value.len(),
        };
    }
    Ok(bytes)
}

/// Adds to `json`. Each piece is translated as if it were a message, and then trimmed so that they join up.
pub(super) fn write_piece(
    kind: &MessageDescriptor,
    message: &[u8],
    piece: Piece,
    json: &mut Vec<u8>,
) -> Result {
    let start = json.len();
    write(kind, message, json)?;
    if !piece.ends_message() {
        json.truncate(json.len() - "]}".len());
    }
    match piece {
        Piece::Whole | Piece::First(_) => {}
        Piece::Middle => {
            let list = json[start..].iter().position(|&byte| byte == b'[').ok_or("a piece without a list")?;
            json.splice(start..=start + list, *b",");
        }
        Piece::Last => _ = json.splice(start..=start, *b"],"),
    }
    Ok(())
}

/// Adds to `json`. The elements of each list must lie together in `message`, as they do in those that we encode.
fn write(kind: &MessageDescriptor, mut message: &[u8], json: &mut Vec<u8>) -> Result {
    if message.len() < LARGE_BYTES {
        return write_whole(kind, message, json);
    }
    let (mut scalars, mut open_list) = (Vec::new(), None);
    json.push(b'{');
    while !message.is_empty() {
        let start = message;
        let (number, wire_type) = encoding::decode_key(&mut message)?;
        let mut value = message;
        encoding::skip_field(wire_type, number, &mut message, DecodeContext::default())?;
        let field = kind.get_field(number).ok_or("an unknown field")?;
        if field.kind() == Kind::Bytes && !field.is_list() && value.len() - message.len() > HUGE_BYTES {
            let length = encoding::decode_varint(&mut value)? as usize;
            json.reserve(length / 3 * 4 + LARGE_BYTES);
            json.extend(open_list.take().map(|_| b']'));
            separate(json);
            write!(json, r#""{}":""#, field.name())?;
            let mut encoder = EncoderWriter::new(&mut *json, &BASE64_STANDARD);
            encoder.write_all(&value[..length])?;
            encoder.finish()?.push(b'"');
            continue;
        }
        let (Kind::Message(inner), false) = (field.kind(), field.is_map()) else {
            scalars.extend(&start[..start.len() - message.len()]);
            continue;
        };
        if open_list == Some(number) {
            json.push(b',');
        } else {
            json.extend(open_list.map(|_| b']'));
            separate(json);
            json.extend(format!(r#""{}":"#, field.name()).as_bytes());
            open_list = field.is_list().then_some(number);
            json.extend(open_list.map(|_| b'['));
        }
        let length = encoding::decode_varint(&mut value)? as usize;
        write(&inner, &value[..length], json)?;
    }
    json.extend(open_list.map(|_| b']'));
    let mut rest = Vec::new();
    write_whole(kind, &scalars, &mut rest)?;
    if rest != b"{}" {
        separate(json);
    }
    json.extend(&rest[1..]);
    Ok(())
}

/// Before a field of an object.
fn separate(json: &mut Vec<u8>) {
    if json.last() != Some(&b'{') {
        json.push(b',');
    }
}

fn write_whole(kind: &MessageDescriptor, message: &[u8], json: &mut Vec<u8>) -> Result {
    #[cfg(test)]
    LARGEST_DECODED.set(LARGEST_DECODED.get().max(message.len()));
    let options = SerializeOptions::new().use_proto_field_name(true);
    let message = DynamicMessage::decode(kind.clone(), message)?;
    Ok(message.serialize_with_options(&mut serde_json::Serializer::new(json), &options)?)
}

#[cfg(test)]
thread_local!(pub static LARGEST_DECODED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

#[test]
fn a_large_answer_is_decoded_in_small_parts_and_comes_out_the_same() {
    use crate::proto::etcdserverpb::{self as pb, response_op::Response};
    use crate::proto::mvccpb::{Event, KeyValue};
    use prost::Message;

    let (header, kv) =
        (Some(pb::ResponseHeader::default()), KeyValue { key: "k".repeat(50).into(), ..Default::default() });
    let events = vec![Event { r#type: 1, kv: Some(kv.clone()), prev_kv: None }; 2000];
    let watched = pb::WatchResponse { header, watch_id: 7, fragment: true, events, ..Default::default() };
    let range = |count| {
        let range =
            pb::RangeResponse { header, kvs: vec![kv.clone(); count], more: false, count: count as i64 };
        pb::ResponseOp { response: Some(Response::ResponseRange(range)) }
    };
    let txn =
        pb::TxnResponse { header: None, succeeded: false, responses: [2000, 0, 2000].map(range).into() };
    let page = Vec::from_iter((0..=HUGE_BYTES).map(|at| at as u8)).into();
    let changes =
        crate::proto::caulk::ChangesResponse { cluster_id: 1, verdict: 1, page, stated_version: None };
    for (name, message) in [
        ("ChangesResponse", changes.encode_to_vec()),
        ("WatchResponse", watched.encode_to_vec()),
        ("TxnResponse", txn.encode_to_vec()),
    ] {
        let kind = DESCRIPTORS.all_messages().find(|kind| kind.name() == name).unwrap();
        let [mut whole, mut in_parts] = Default::default();
        write_whole(&kind, &message, &mut whole).unwrap();
        LARGEST_DECODED.set(0);
        write(&kind, &message, &mut in_parts).unwrap();
        assert!(LARGEST_DECODED.get() < 100);
        let [whole, in_parts] =
            [whole, in_parts].map(|json| serde_json::from_slice::<serde_json::Value>(&json).unwrap());
        assert!(whole == in_parts, "{name}");
    }
}

#[test]
fn a_large_list_gets_room_that_it_nearly_fills() {
    use crate::proto::{etcdserverpb::RangeResponse, mvccpb::KeyValue};
    use prost::Message;

    let kind = DESCRIPTORS.get_message_by_name("etcdserverpb.RangeResponse").unwrap();
    for (count, value_bytes) in [(50, 100_000), (200_000, 1)] {
        let (key, value) = ("/pods/000000".into(), vec![0; value_bytes].into());
        let kv =
            KeyValue { key, value, create_revision: 1 << 41, mod_revision: 1 << 41, version: 1, lease: 0 };
        let message = RangeResponse { kvs: vec![kv; count], ..Default::default() }.encode_to_vec();
        let (room, mut json) = (room_for(&kind, &message), Vec::new());
        write(&kind, &message, &mut json).unwrap();
        assert!((json.len()..json.len() / 4 * 5).contains(&room), "{room} for {}", json.len());
    }
}
