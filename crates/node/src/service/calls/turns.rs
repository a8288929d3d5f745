//! Has addresses take turns at whatever blocked reads wait for: a view, or the links to the followers.
//!
//! In the order of arrival, one address's thousands of reads would all be ahead of another's one. But turns alone would
//! starve an address of one thing while it gets plenty of another. So the two orders alternate, and each bounds a read's wait.

use crate::api::ClientAddress;
use std::collections::VecDeque;

const REMEMBERED: usize = 32;

/// The addresses that were served lately. The latest is last.
#[derive(Default)]
pub(super) struct Turns(VecDeque<Option<ClientAddress>>);

impl Turns {
    pub fn note_served(&mut self, address: Option<ClientAddress>) {
        self.0.retain(|&other| other != address);
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back(address);
    }

    /// The lowest goes first.
    pub fn place(&self, address: Option<ClientAddress>) -> Option<usize> {
        self.0.iter().rposition(|&other| other == address)
    }
}
