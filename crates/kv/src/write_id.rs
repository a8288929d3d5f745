//! Which client call an entry came from.
//!
//! A node that forwarded a write to a leader that then failed must find out whether the write was committed. It
//! looks for the write's id in the log. Ids cost bytes in every entry on every disk, and the writes of one forward
//! batch lie together. So only the first of such a run states its id in full, and the rest take one byte each.

use crate::codec::{Malformed, Sink, Source};

/// Names one call of one process, for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId {
    /// Drawn at random when the process starts. It tells members apart too, so the id need not name one.
    pub process: u64,
    /// Counts that process's calls.
    pub number: u64,
}

/// A [`WriteId`] as an entry states it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteTag {
    /// No call needs to find this entry.
    #[default]
    None,
    /// The whole id.
    Full(WriteId),
    /// The id of the last entry that had one, with a number that is higher by this much, and at least by one.
    After(u64),
}

impl WriteTag {
    /// The shortest way to state `id`. `previous` is the last id in the same batch of entries, so that a reader can
    /// begin at any batch.
    pub fn new(id: WriteId, previous: Option<WriteId>) -> WriteTag {
        match previous {
            Some(previous) if previous.process == id.process && previous.number < id.number => {
                WriteTag::After(id.number - previous.number)
            }
            _ => WriteTag::Full(id),
        }
    }

    /// The id, given the last one that was read. Without that, the rest of a run cannot be told.
    pub fn resolve(self, previous: Option<WriteId>) -> Option<WriteId> {
        match self {
            WriteTag::None => None,
            WriteTag::Full(id) => Some(id),
            WriteTag::After(step) => {
                previous.map(|id| WriteId { number: id.number.saturating_add(step), ..id })
            }
        }
    }

    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        match self {
            WriteTag::None => out.number(0),
            WriteTag::Full(WriteId { process, number }) => {
                out.number(1);
                out.extend_from_slice(&process.to_le_bytes());
                out.number(number);
            }
            WriteTag::After(step) => out.number(1 + step),
        }
    }

    pub(crate) fn decode(from: &mut Source) -> Result<WriteTag, Malformed> {
        Ok(match from.number()? {
            0 => WriteTag::None,
            1 => {
                WriteTag::Full(WriteId { process: u64::from_le_bytes(from.array()?), number: from.number()? })
            }
            step => WriteTag::After(step - 1),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_one_process_costs_a_byte_for_each_write_after_its_first() {
        let ids = [(7, 1_000_000), (7, 1_000_001), (7, 1_000_100), (u64::MAX, 5), (7, 1_000_101), (7, 3)];
        let mut previous = None;
        let lengths = ids.map(|(process, number)| {
            let (id, mut bytes) = (WriteId { process, number }, Vec::new());
            WriteTag::new(id, previous).encode(&mut bytes);
            previous = WriteTag::decode(&mut Source(&bytes)).unwrap().resolve(previous);
            assert_eq!(previous, Some(id));
            bytes.len()
        });
        assert_eq!(lengths, [12, 1, 1, 10, 12, 10]);
    }
}
