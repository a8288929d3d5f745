//! What only one kind of call needs.
//!
//! The kind is settled when the call is admitted. Most calls are plain writes, so all that the others need is boxed.

mod change;
mod lease;
mod read;
mod write;

pub(super) use change::ChangeProgress;
pub(super) use lease::{Attempt, Lease};
pub(super) use read::Read;
pub(super) use write::{Rebuild, Together, Write};

use crate::api::Request;
use std::sync::Arc;

pub(super) enum Kind {
    Write(Write),
    Read(Box<Read>),
    /// A grant or a renewal.
    Lease(Box<Lease>),
    GuardedAppend(Box<GuardedAppend>),
    Members(Box<ChangeProgress>),
    MoveLeader,
}

/// An append that came with a receipt. It is a read that checks the receipt, and then a write.
pub(super) struct GuardedAppend {
    pub check: Read,
    pub write: Write,
    /// The append, while the call's `request` is the check.
    pub waiting: Option<Arc<Request>>,
}

impl Kind {
    pub fn read(&self) -> Option<&Read> {
        match self {
            Kind::Read(read) => Some(read),
            Kind::GuardedAppend(append) => Some(&append.check),
            _ => None,
        }
    }

    pub fn read_mut(&mut self) -> Option<&mut Read> {
        match self {
            Kind::Read(read) => Some(read),
            Kind::GuardedAppend(append) => Some(&mut append.check),
            _ => None,
        }
    }

    pub fn write(&self) -> Option<&Write> {
        match self {
            Kind::Write(write) => Some(write),
            Kind::Lease(lease) => Some(&lease.write),
            Kind::GuardedAppend(append) => Some(&append.write),
            _ => None,
        }
    }

    pub fn write_mut(&mut self) -> Option<&mut Write> {
        match self {
            Kind::Write(write) => Some(write),
            Kind::Lease(lease) => Some(&mut lease.write),
            Kind::GuardedAppend(append) => Some(&mut append.write),
            _ => None,
        }
    }

    pub fn change(&self) -> Option<&ChangeProgress> {
        if let Kind::Members(change) = self { Some(change) } else { None }
    }

    pub fn change_mut(&mut self) -> Option<&mut ChangeProgress> {
        if let Kind::Members(change) = self { Some(change) } else { None }
    }
}
