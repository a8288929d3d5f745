//! R9: a node that has skipped an entry is no witness that anyone still has it.
//!
//! A peer that can find an entry nowhere surveys, and those who serve give it the same target again. They would miss the entry themselves
//! only when their own backfills came to it, and take writes until then. So a node seeks at once what it has refused a peer that surveys.

use crate::{FetchRequest, Log, Member, Members, Offset, PerMember};

#[derive(Default)]
pub struct Doubts(PerMember<Doubt>);

/// Places that this node has skipped, and one peer has asked for.
#[derive(Default)]
struct Doubt {
    /// The lowest since the peer last surveyed. A backfill goes upwards, so that is where it would be stuck.
    refused: Option<Offset>,
    /// Each stays until it is fetched, since every peer must refuse the same request before anything follows. There are two, since the
    /// first may be one that the peer has long had from another.
    sought: [Option<Offset>; 2],
}

impl Doubts {
    pub fn on_fetch(&mut self, peer: Member, request: &FetchRequest, log: &Log) {
        let FetchRequest::Entries { span, .. } = request else { return };
        let refused = &mut self.0[peer].refused;
        *refused = refused.iter().copied().chain([span.start]).filter(|&at| is_skipped(at, log)).min();
    }

    pub fn on_survey(&mut self, peer: Member, log: &Log) {
        let Doubt { refused, sought } = &mut self.0[peer];
        refused.take_if(|at| sought.contains(&Some(*at)));
        for place in sought {
            *place = place.filter(|&at| is_skipped(at, log)).or_else(|| refused.take());
        }
    }

    /// The places to fetch before the rest of what was skipped.
    pub(super) fn sought(&self) -> impl Iterator<Item = Offset> {
        self.0.values().flat_map(|doubt| doubt.sought).flatten()
    }

    pub(super) fn retain(&mut self, peers: Members) {
        self.0.retain(peers);
    }
}

fn is_skipped(at: Offset, log: &Log) -> bool {
    at >= log.trim().end && log.skipped().reach_from(at) > at
}
