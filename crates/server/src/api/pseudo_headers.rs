//! Keeps `:path` and the other pseudo-headers out of `h2`'s table of headers.
//!
//! `h2` would keep each as a slice of the buffer that it came in, and so a hundred buffers for each connection (S83). So they have
//! a table here, of copies. `h2` gets them spelled out in each request, and the other entries renumbered. Its table has the
//! same size as the client's and fewer entries to hold, so it has every one that the client may still name.
//!
//! `:authority` becomes a `host` field at the end of its header. etcd never parses it, and clients put a URL there, a socket's path, or
//! nothing. `h2` would reset their streams, and has no setting for that.

use super::hpack::{
    self, CONTINUATION, END_HEADERS, Field, Form, HEADER_BYTES, HEADERS, Head, MAX_FRAME_BYTES, PADDED,
    PRIORITY,
};
use std::collections::VecDeque;

const END_STREAM: u8 = 1;
/// HTTP/2's default, which the node does not change.
const TABLE_BYTES: usize = 4096;
/// The least that a pseudo-header counts for in the client's table, beside its value.
const ENTRY_BYTES: usize = 32 + ":path".len();
const LONGEST_HUFFMAN_CODE_BYTES: usize = 4;
const LAST_STATIC_PSEUDO_HEADER: usize = 14;
const LAST_STATIC: usize = 61;
const STATIC_AUTHORITY: usize = 1;
const STATIC_HOST: usize = 38;
const AUTHORITY_IN_HUFFMAN: &[u8] = b"\xb8\x3b\x53\x39\xec\x32\x7d\x7f";

/// Rewrites the headers that one connection in HTTP/2 receives.
#[derive(Default)]
pub(super) struct Rewriter {
    /// The beginning of a field that the next frame continues.
    divided: Vec<u8>,
    /// What stands for the authority of the header that is under way.
    host: Vec<u8>,
    table: Table,
}

impl Rewriter {
    /// Fills `to`, which is empty, with what stands for one frame of a header. `None` if that is malformed.
    pub fn rewrite(&mut self, head: Head, payload: &[u8], to: &mut Vec<u8>) -> Option<()> {
        to.extend_from_slice(&head.bytes());
        self.add_fields(head, payload, to)?;
        finish_frames(head, to);
        Some(())
    }

    /// Those that end in this frame.
    fn add_fields(
        &mut self,
        Head { kind, flags, .. }: Head,
        payload: &[u8],
        fields: &mut Vec<u8>,
    ) -> Option<()> {
        let (mut divided, mut block) = (std::mem::take(&mut self.divided), payload);
        if kind == CONTINUATION {
            divided.extend_from_slice(block);
            block = &divided;
        } else {
            let padding = if flags & PADDED == 0 { 0 } else { *block.split_off_first()? };
            let priority = if flags & PRIORITY == 0 { 0 } else { 5 };
            block = block.get(priority..block.len().checked_sub(padding.into())?)?;
        }
        // A header may name each pseudo-header once.
        let most = HEADER_BYTES + block.len() + 2 * TABLE_BYTES;
        while let Some(field) = hpack::field(&mut block) {
            let start = fields.len();
            self.table.rewrite(&field, fields).filter(|()| fields.len() <= most)?;
            if self.host.is_empty()
                && let Some(value) = authority(&fields[start..])
            {
                Form::Literal.write(STATIC_HOST, &mut self.host);
                self.host.extend_from_slice(value);
                fields.truncate(start);
            }
        }
        if flags & END_HEADERS != 0 {
            fields.extend(std::mem::take(&mut self.host));
        }
        self.divided = block.to_vec();
        (block.is_empty() || flags & END_HEADERS == 0).then_some(())
    }
}

/// The value with its length, if this field is an `:authority` that needs no table of the client's.
fn authority(mut bytes: &[u8]) -> Option<&[u8]> {
    let Field { form, index, name, value } = hpack::field(&mut bytes)?;
    let spelled = if name.is_huffman { AUTHORITY_IN_HUFFMAN } else { b":authority" };
    let is_one = form != Form::TableSize && index == STATIC_AUTHORITY || name.bytes == spelled;
    is_one.then_some(if form == Form::Indexed { &[0] } else { value.with_length })
}

/// Corrects the head of the frame that was rewritten. There is more than one, if the fields have outgrown theirs.
fn finish_frames(Head { mut kind, flags, stream, .. }: Head, rewritten: &mut Vec<u8>) {
    let mut at = 0;
    loop {
        let end = rewritten.len().min(at + HEADER_BYTES + MAX_FRAME_BYTES);
        let of_first = if kind == HEADERS { END_STREAM } else { 0 };
        let of_last = if end == rewritten.len() { END_HEADERS } else { 0 };
        let head =
            Head { length: end - at - HEADER_BYTES, kind, flags: flags & (of_first | of_last), stream };
        rewritten[at..][..HEADER_BYTES].copy_from_slice(&head.bytes());
        if end == rewritten.len() {
            return;
        }
        rewritten.splice(end..end, [0; HEADER_BYTES]);
        (kind, at) = (CONTINUATION, end);
    }
}

/// The pseudo-headers in the client's table.
#[derive(Default)]
struct Table {
    /// The newest comes first.
    entries: VecDeque<Entry>,
    bytes: usize,
    /// How many fields of any name have entered the client's table, and how many are known to have left it.
    entered: usize,
    left: usize,
}

struct Entry {
    /// How many fields entered before it.
    serial: usize,
    /// As a field that needs no table.
    literal: Box<[u8]>,
    value_at: usize,
    /// No more than the client counts for it, so that it is never forgotten here first.
    bytes: usize,
}

impl Table {
    /// `None` if it names an entry that there is not.
    fn rewrite(&mut self, field: &Field, to: &mut Vec<u8>) -> Option<()> {
        let (start, mut index, mut entry) = (to.len(), field.index, None);
        if field.form != Form::TableSize && index > LAST_STATIC {
            let serial =
                self.entered.checked_sub(index - LAST_STATIC).filter(|&serial| serial >= self.left)?;
            let newer = self.entries.partition_point(|entry| entry.serial > serial);
            entry = self.entries.get(newer).filter(|entry| entry.serial == serial);
            index -= newer;
        }
        let enters = field.form == Form::EntersTable;
        let enters_here = enters && (entry.is_some() || spells_a_pseudo_header(field));
        match entry {
            Some(entry) if field.form == Form::Indexed => to.extend_from_slice(&entry.literal),
            Some(entry) => to.extend_from_slice(&entry.literal[..entry.value_at]),
            None if enters_here => Form::Literal.write(index, to),
            None => field.form.write(index, to),
        }
        to.extend_from_slice(field.name.with_length);
        let value_at = to.len() - start;
        to.extend_from_slice(field.value.with_length);
        if enters_here {
            let for_each = if field.value.is_huffman { LONGEST_HUFFMAN_CODE_BYTES } else { 1 };
            let bytes = ENTRY_BYTES + field.value.bytes.len() / for_each;
            self.insert(Entry { serial: self.entered, literal: to[start..].into(), value_at, bytes });
        }
        self.entered += usize::from(enters);
        Some(())
    }

    fn insert(&mut self, entry: Entry) {
        self.bytes += entry.bytes;
        self.entries.push_front(entry);
        while self.bytes > TABLE_BYTES {
            let oldest = self.entries.pop_back().expect("the bytes are those of entries");
            self.bytes -= oldest.bytes;
            self.left = oldest.serial + 1;
        }
    }
}

fn spells_a_pseudo_header(field: &Field) -> bool {
    match field.name.bytes.first() {
        // The seven bits of a colon.
        Some(first) if field.name.is_huffman => first >> 1 == 0x5c,
        Some(&first) => first == b':',
        None => (1..=LAST_STATIC_PSEUDO_HEADER).contains(&field.index),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::frames::tests::{filtered as rewritten, frame};

    fn header(block: &[u8]) -> Vec<u8> {
        frame(HEADERS, END_HEADERS, block)
    }

    #[test]
    fn no_pseudo_header_enters_the_table_however_it_is_named_and_the_others_are_renumbered() {
        let blocks: [(&[u8], &[u8]); 6] = [
            (b"\x83\x40\x01x\x01y\x44\x02/a", b"\x83\x40\x01x\x01y\x04\x02/a"),
            (b"\xbe\xbf", b"\x04\x02/a\xbe"),
            (b"\x7e\x02/b\x7f\x01\x01z", b"\x04\x02/b\x7e\x01z"),
            (b"\x3f\xe1\x1f\xbe\xbf\xc0\xc1", b"\x3f\xe1\x1f\xbe\x04\x02/b\x04\x02/a\xbf"),
            (b"\x40\x05:path\x02/c\x0f\x2f\x02/d", b"\0\x05:path\x02/c\0\x05:path\x02/d"),
            (b"\x40\x84\xb9\x58\xd3\x3f\x02/e", b"\0\x84\xb9\x58\xd3\x3f\x02/e"),
        ];
        let with_data = |block| [header(block), frame(0, 0, &header(b"\x44\x02/a"))].concat();
        let (sent, expected) = (blocks.map(|pair| with_data(pair.0)), blocks.map(|pair| with_data(pair.1)));
        assert_eq!(rewritten(&sent.concat()), Some(expected.concat()));
    }

    #[test]
    fn a_header_may_be_padded_or_divided_and_may_outgrow_its_frame() {
        let first = frame(HEADERS, PADDED | PRIORITY | END_STREAM, b"\x02\0\0\0\0\x10\x82\x44\x02/\0\0");
        let full = [&[0xbe], &[0x82; MAX_FRAME_BYTES - 1][..]].concat();
        let expected = [
            frame(HEADERS, END_STREAM, b"\x82"),
            frame(CONTINUATION, END_HEADERS, b"\x04\x02/a"),
            frame(HEADERS, 0, &[b"\x04\x02/a", &full[4..]].concat()),
            frame(CONTINUATION, END_HEADERS, &full[1..4]),
        ];
        let sent = [first, frame(CONTINUATION, END_HEADERS, b"a"), header(&full)];
        assert_eq!(rewritten(&sent.concat()), Some(expected.concat()));
    }

    /// Both fit the client's table: 93 entries of 44 bytes, and 40 of 90. A tilde takes 13 bits in Huffman's code.
    #[test]
    fn an_entry_that_is_sent_longer_than_it_counts_is_not_forgotten_early() {
        let tildes = b"\xff\xef\xff\x7f\xfb\xff\xdf\xfe\xff\xf7\xff\xbf\xfd".repeat(6);
        let spelled = b"\x40\x0a:authority\x02ab".to_vec();
        for (entry, count, value_at) in
            [(spelled, 93, 12), ([&[0x41, 0x80 | 78], &tildes[..]].concat(), 40, 1)]
        {
            let mut oldest = Vec::new();
            Form::Indexed.write(LAST_STATIC + count, &mut oldest);
            let given = rewritten(&[header(&entry.repeat(count)), header(&oldest)].concat()).unwrap();
            assert!(given.ends_with(&header(&[b"\x0f\x17", &entry[value_at..]].concat())));
        }
    }

    #[test]
    fn a_header_that_cannot_be_followed_ends_its_connection() {
        let forgotten = [b"\x44\x02/a".repeat(130), vec![0xff, 60]].concat();
        let repeated = [&b"\x44\x7e"[..], &[b'/'; 126], &[0xbe; 100]].concat();
        for block in [&b"\xbe"[..], b"\x44\x02/", b"\xff\x80\x80\x80\x80\0", &forgotten, &repeated] {
            assert_eq!(rewritten(&header(block)), None);
        }
        assert_eq!(rewritten(&frame(HEADERS, PADDED, b"\x02\x82")), None);
    }
}
