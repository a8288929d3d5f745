//! Lets in the gRPC calls whose `:authority` is not one.
//!
//! etcd never looks at that header, and some of its Go clients put a whole URL there, or `#initially=[...]`. HTTP/2 would reset
//! their streams, and has no setting for that. Nothing here reads the header either. So one byte is changed before HTTP/2 sees it,
//! which gives the field another name of the same length. Both ends' tables of fields then stay in step (RFC 7541).
//!
//! Only a field that HTTP/2 is sure to refuse is renamed. So if one is missed, as when two frames divide it, its calls fail as they would have.

use super::hpack;

/// A field that enters the table, with a name from the static one.
const AUTHORITY: u8 = 0x40 | 1;
const USER_AGENT: u8 = 0x40 | 58;
/// Two changes of the table's size, and four pseudo-headers.
const MOST_FIELDS: usize = 6;

/// `block` is the beginning of a block of headers. Go sends the authority after the other pseudo-headers, where any name may stand.
pub(super) fn rename(block: &mut [u8]) {
    if let Some(at) = find(block) {
        block[at] = USER_AGENT;
    }
}

fn find(block: &[u8]) -> Option<usize> {
    let mut rest = block;
    for _ in 0..MOST_FIELDS {
        let (at, first) = (block.len() - rest.len(), *rest.first()?);
        let value = hpack::field(&mut rest)?.value;
        if first == AUTHORITY {
            return is_odd(value.is_huffman, value.bytes).then_some(at);
        }
    }
    None
}

/// Whether it begins with `http:/`, `https:/` or `#`.
fn is_odd(is_huffman: bool, value: &[u8]) -> bool {
    match is_huffman {
        true => {
            matches!(value, [0x9d, 0x29, 0xae, 0xe3, 0x0c, ..] | [0x9d, 0x29, 0xad, 0x17, 0x18, ..])
                || matches!(value, [0xff, 0xa0..=0xaf, ..])
        }
        false => ["http:/", "https:/", "#"].iter().any(|start| value.starts_with(start.as_bytes())),
    }
}

#[test]
fn only_an_authority_that_would_be_refused_is_renamed() {
    // `:method`, `:scheme`, a path that looks like an odd authority, and then an index of two bytes.
    let before = b"\x83\x86\x45\x03\x41\x01#\xff\x01";
    // The two in Huffman's code are `https://www.example.com` and `www.example.com`, from the RFC's examples.
    let url = b"\x91\x9d\x29\xad\x17\x18\x63\xc7\x8f\x0b\x97\xc8\xe9\xae\x82\xae\x43\xd3";
    let host = b"\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff";
    let long = [&b"\x7f\x01"[..], &[b'#'; 128]].concat();
    let odd: [&[u8]; 3] = [url, b"\x08http://a", &long];
    let sound: [&[u8]; 3] = [host, b"\x09http:2379", b"\x00"];
    for value in odd.iter().chain(&sound) {
        let block = [before, &[AUTHORITY][..], value].concat();
        assert_eq!(find(&block), odd.contains(value).then_some(before.len()));
        assert!((0..block.len()).all(|length| find(&block[..length]).is_none()));
    }
}
