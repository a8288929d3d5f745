//! What clients sent to a real cluster and got back, and the checks of that record against the promises.
//!
//! Clients use two kinds of key. A *register* is read, overwritten and deleted by everyone. A *ledger* key is
//! written once, by the call whose id it bears, and every write to a register puts its ledger key in the same
//! transaction. So the ledger that is read back at the end tells, for each write whose answer never came,
//! whether it happened and at which revision. That leaves the checks nothing to guess.

mod linearizable;
mod receipts;
#[cfg(test)]
mod tests;
mod timeline;

pub use receipts::{Append, Page, Receipt};

use std::collections::BTreeMap;
use std::time::Duration;
use timeline::Timeline;

/// A call's place in [`History::calls`]. It also stands for the value that the call writes.
pub type Id = usize;
pub type Revision = i64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Register(u8),
    Ledger(Id),
}

/// What a key holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cell {
    pub value: Id,
    pub created: Revision,
    pub modified: Revision,
    pub version: i64,
}

impl Cell {
    fn after_put(before: Option<Cell>, value: Id, revision: Revision) -> Cell {
        let (created, version) = before.map_or((revision, 0), |cell| (cell.created, cell.version));
        Cell { value, created, modified: revision, version: version + 1 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// A plain put of the call's ledger key.
    LedgerPut,
    /// With a `guard`, only if the register was last modified then; zero means that it is absent.
    Write {
        register: u8,
        guard: Option<Revision>,
        delete: bool,
    },
    Read {
        register: u8,
        mode: ReadMode,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    Linearizable,
    Serializable,
    At(Revision),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    pub revision: Revision,
    pub wrote: bool,
    /// The register, before any write of this call.
    pub seen: Option<Cell>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome<T> {
    /// `at`, like every time here, is counted from the start of the record.
    Answered {
        at: Duration,
        answer: T,
    },
    /// With an error that says that nothing happened.
    Refused,
    Unknown,
}

/// Whether etcd's clients conclude from an error's text that the write did not happen, and may send it again. They do
/// for every error of the server's but those below, and the checks hold the server to that.
pub fn denies_effect(message: &str) -> bool {
    const UNKNOWN: [&str; 3] = ["request timed out", "server stopped", "request cancel"];
    message
        .strip_prefix("etcdserver: ")
        .is_some_and(|text| !UNKNOWN.iter().any(|start| text.starts_with(start)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    pub node: usize,
    pub sent: Duration,
    pub request: Request,
    pub outcome: Outcome<Answer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    pub revision: Revision,
    pub key: Key,
    /// `None` for a delete.
    pub cell: Option<Cell>,
    pub previous: Option<Cell>,
}

/// One watch of all the registers and the ledger, from its start until it broke.
#[derive(Clone, Debug)]
pub struct Watch {
    pub node: usize,
    pub from: Revision,
    pub events: Vec<Event>,
}

/// All the registers and the whole ledger, from one node's own state after the clients have stopped.
#[derive(Clone, Debug)]
pub struct ReadBack {
    pub node: usize,
    pub revision: Revision,
    pub cells: BTreeMap<Key, Cell>,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub calls: Vec<Call>,
    pub watches: Vec<Watch>,
    pub appends: Vec<Append>,
    pub pages: Vec<Page>,
    pub read_backs: Vec<ReadBack>,
    /// Violations that a client could see by itself: an altered value, a lease cut short, a shared lock.
    pub complaints: Vec<String>,
}

impl History {
    /// Every way in which the record breaks a promise, in words.
    pub fn violations(&self) -> Vec<String> {
        let mut found = self.complaints.clone();
        found.extend(receipts::violations(&self.appends, &self.pages));
        let Some(last) = self.read_backs.iter().max_by_key(|read_back| read_back.revision) else {
            found.push("nothing was read back, so nothing is proven".to_owned());
            return found;
        };
        let timeline = Timeline::new(&self.calls, last);
        found.extend(timeline.violations(self));
        found.extend(linearizable::violations(&self.calls, &timeline, linearizable::PATIENCE));
        found
    }
}
