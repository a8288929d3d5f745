//! What a load is made of: the state that it works on, and how often it makes each call.

use super::keys::{Keys, Shape};
use clap::ValueEnum;
use serde::Serialize;
use std::time::Duration;

/// The two reference states. With its name, a key takes 430 B in one and 2 kB in the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    /// 100,000 keys of about 430 B
    Usual,
    /// 1,000,000 keys of about 2 kB
    Large,
}

impl State {
    pub fn shape(self) -> Shape {
        match self {
            State::Usual => Shape { keys: 100_000, value_bytes: 412 },
            State::Large => Shape { keys: 1_000_000, value_bytes: 1_982 },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mix {
    /// Mostly guarded transactions, with some reads, leases, watchers and compaction
    Usual,
    /// Ten linearizable reads for each write
    ReadHeavy,
    /// 5,000 watchers, ten on each key
    Watchers,
    /// 2,000 keys of about 64 kB
    LargeValues,
}

impl Mix {
    pub fn shape(self, state: State) -> Shape {
        match self {
            Mix::LargeValues => Shape { keys: 2_000, value_bytes: 64_000 },
            _ => state.shape(),
        }
    }

    pub fn workload(self) -> Workload {
        let usual = Workload::default();
        match self {
            Mix::Usual | Mix::LargeValues => usual,
            Mix::ReadHeavy => Workload { reads_per_write: 10.0, ..usual },
            Mix::Watchers => Workload { watchers: 5_000, watchers_per_key: 10, ..usual },
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub reads_per_write: f64,
    pub watchers: u32,
    pub watchers_per_key: u32,
    /// Each compaction discards what is older than the one before it.
    pub compact_every: Duration,
}

impl Default for Workload {
    fn default() -> Workload {
        Workload {
            reads_per_write: 0.2,
            watchers: 10,
            watchers_per_key: 1,
            compact_every: Duration::from_secs(10),
        }
    }
}

/// One turn of a client.
#[derive(Clone, Copy, Debug)]
pub(super) enum Operation {
    Put {
        key: u32,
    },
    /// Kubernetes' write: a transaction on the key's revision, which reads the key if that has moved on.
    Guarded {
        key: u32,
    },
    Get {
        key: u32,
    },
    List {
        first: u32,
        count: u32,
    },
    /// A lease's whole life, which is three writes and three reads.
    Lease,
}

const HOT_KEYS: u32 = 8;
const HOT_SHARE: f64 = 0.1;
const LEASE_SHARE: f64 = 0.01;
const LIST_SHARE: f64 = 0.05;
const LIST_KEYS: u32 = 20;

impl Workload {
    /// How many operations make one write, on average.
    pub(super) fn operations_per_write(&self) -> f64 {
        (1.0 + self.reads_per_write) / (1.0 + 2.0 * LEASE_SHARE)
    }

    pub(super) fn draw(&self, keys: u32, random: &mut fastrand::Rng) -> Operation {
        let hot = random.f64() < HOT_SHARE;
        let key = if hot { random.u32(..HOT_KEYS) * (keys / HOT_KEYS) } else { random.u32(..keys) };
        if random.f64() * (1.0 + self.reads_per_write) >= 1.0 {
            let list = Operation::List { first: key, count: LIST_KEYS.min(keys - key) };
            return if random.f64() < LIST_SHARE { list } else { Operation::Get { key } };
        }
        // Guards on a hot key mostly fail, and a load of failed guards would measure reads.
        let guarded_share = if hot { 0.1 } else { 0.9 };
        match random.f64() {
            share if share < LEASE_SHARE => Operation::Lease,
            share if share < LEASE_SHARE + guarded_share => Operation::Guarded { key },
            _ => Operation::Put { key },
        }
    }
}

impl Shape {
    /// Keys and values together.
    pub fn live_bytes(&self) -> u64 {
        u64::from(self.keys) * (Keys::name(0).len() + self.value_bytes) as u64
    }

    /// Mostly short with a long tail: nine in ten are around two thirds of the mean, the rest around four times it.
    pub(super) fn draw_value_bytes(&self, random: &mut fastrand::Rng) -> usize {
        let centre = if random.u8(..10) == 0 { 4 * self.value_bytes } else { 2 * self.value_bytes / 3 };
        random.usize(centre / 2..=centre * 3 / 2)
    }
}
