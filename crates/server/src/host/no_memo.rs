//! A keeper's memory. It draws a new run at each start, so it has nothing to remember, and leaves the run directory alone.

use caulk_node::storage::Memory;
use std::io;

pub(crate) struct NoMemo;

impl Memory for NoMemo {
    fn machine(&self) -> u64 {
        0
    }

    fn load(&mut self) -> Option<Vec<u8>> {
        None
    }

    fn store(&mut self, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn delete(&mut self) -> io::Result<()> {
        Ok(())
    }
}
