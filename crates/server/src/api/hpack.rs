//! The layout of HTTP/2's frames and of the fields in a header (RFC 9113 and 7541), as far as the filters in front of `h2` need it.

pub(super) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(super) const PREFACE_BYTES: usize = PREFACE.len();
/// Of a frame.
pub(super) const HEADER_BYTES: usize = 9;
pub(super) const HEADERS: u8 = 1;
pub(super) const CONTINUATION: u8 = 9;
pub(super) const END_HEADERS: u8 = 4;
pub(super) const PADDED: u8 = 8;
pub(super) const PRIORITY: u8 = 0x20;
/// HTTP/2's default, which the node does not change.
pub(super) const MAX_FRAME_BYTES: usize = 16 << 10;

/// Of a frame.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub length: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream: [u8; 4],
}

impl Head {
    pub fn of(frame: &[u8]) -> Option<Head> {
        let [high, middle, low, kind, flags, stream @ ..] = *frame.first_chunk::<HEADER_BYTES>()?;
        Some(Head { length: u32::from_be_bytes([0, high, middle, low]) as usize, kind, flags, stream })
    }

    pub fn bytes(self) -> [u8; HEADER_BYTES] {
        let ([.., high, middle, low], [a, b, c, d]) = (self.length.to_be_bytes(), self.stream);
        [high, middle, low, self.kind, self.flags, a, b, c, d]
    }
}

/// Each is the first bits of a field.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Form {
    Indexed = 0x80,
    EntersTable = 0x40,
    TableSize = 0x20,
    Literal = 0,
}

impl Form {
    fn mask(self) -> u8 {
        (self as u8).max(0x10) - 1
    }

    /// Begins a field of this form.
    pub fn write(self, index: usize, to: &mut Vec<u8>) {
        let Some(mut rest) = index.checked_sub(self.mask().into()) else {
            return to.push(self as u8 | index as u8);
        };
        to.push(self as u8 | self.mask());
        while rest >= 0x80 {
            to.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        to.push(rest as u8);
    }
}

/// A name or a value. It is all empty in a field that has none.
#[derive(Default)]
pub(super) struct Text<'a> {
    pub is_huffman: bool,
    pub bytes: &'a [u8],
    pub with_length: &'a [u8],
}

pub(super) struct Field<'a> {
    pub form: Form,
    /// Of the whole field or of its name, or else the table's new size.
    pub index: usize,
    pub name: Text<'a>,
    pub value: Text<'a>,
}

/// Takes the first field off `block`, if it is whole.
pub(super) fn field<'a>(block: &mut &'a [u8]) -> Option<Field<'a>> {
    let mut rest = *block;
    let form = match rest.first()? {
        0x80.. => Form::Indexed,
        0x40.. => Form::EntersTable,
        0x20.. => Form::TableSize,
        _ => Form::Literal,
    };
    let index = integer(&mut rest, form.mask())?;
    let has_value = matches!(form, Form::EntersTable | Form::Literal);
    let name = if has_value && index == 0 { text(&mut rest)? } else { Text::default() };
    let value = if has_value { text(&mut rest)? } else { Text::default() };
    *block = rest;
    Some(Field { form, index, name, value })
}

fn text<'a>(rest: &mut &'a [u8]) -> Option<Text<'a>> {
    let start = *rest;
    let length = integer(rest, 0x7f)?;
    let bytes = rest.split_off(..length)?;
    Some(Text { is_huffman: start[0] >= 0x80, bytes, with_length: &start[..start.len() - rest.len()] })
}

/// `None` also for one that is longer than `h2` allows.
fn integer(rest: &mut &[u8], mask: u8) -> Option<usize> {
    let mut number = usize::from(rest.split_off_first()? & mask);
    if number < mask.into() {
        return Some(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *rest.split_off_first()?;
        number += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
