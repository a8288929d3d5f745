//! The two shapes that entries and checkpoints are made of: a LEB128 number, and bytes after their length.

/// Bytes that this version of caulk did not write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not in a format that this version of caulk writes")]
pub struct Malformed;

/// No count, revision, offset or time comes near this, so sums of a few of them cannot overflow.
pub(crate) const LARGEST: u64 = 1 << 60;

pub(crate) trait Sink {
    fn number(&mut self, number: u64);
    fn bytes(&mut self, bytes: &[u8]);

    fn signed(&mut self, number: i64) {
        self.number(number.cast_unsigned());
    }
}

/// How many bytes [`Sink::number`] writes.
pub(crate) fn number_bytes(number: u64) -> u64 {
    u64::from((number | 1).ilog2() / 7 + 1)
}

impl Sink for Vec<u8> {
    fn number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.push(number as u8);
    }

    fn bytes(&mut self, bytes: &[u8]) {
        self.number(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}

pub(crate) struct Source<'a>(pub &'a [u8]);

impl<'a> Source<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Any 64 bits, such as a lease's id.
    pub fn signed(&mut self) -> Result<i64, Malformed> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.0.split_off_first().ok_or(Malformed)?;
            number |= i64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Malformed)
    }

    /// A number that may be used in sums.
    pub fn natural(&mut self) -> Result<i64, Malformed> {
        self.signed()
            .and_then(|number| if number.cast_unsigned() <= LARGEST { Ok(number) } else { Err(Malformed) })
    }

    pub fn number(&mut self) -> Result<u64, Malformed> {
        self.natural().map(i64::cast_unsigned)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        self.0.split_off(..N).and_then(|bytes| bytes.try_into().ok()).ok_or(Malformed)
    }

    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let len = usize::try_from(self.number()?).map_err(|_| Malformed)?;
        self.0.split_off(..len).ok_or(Malformed)
    }
}
