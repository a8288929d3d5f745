//! What a node does with an empty directory (R7).
//!
//! An empty directory may be a new member's, or that of a member whose disk was wiped or not mounted. If such nodes
//! could found a cluster, three of them would start an empty one and forget all its data. So a blank node either
//! learns from its peers that it is a member of a cluster, and recovers, or waits for `caulk init`.

use super::{Life, Occasion, Replica};
use crate::api::{Founding, FoundingError, Level};
use crate::packet::Packet;
use caulk_consensus::{Member, Members, PerMember, Time};
use caulk_storage::ClusterId;

/// What a node without data has heard from its peers.
#[derive(Default)]
pub struct Blank {
    /// What each peer last said its cluster is. `Some(None)` is a peer that is blank too.
    answers: PerMember<Option<Option<ClusterId>>>,
    pub ask_at: Time,
}

impl Blank {
    /// If some peer knows of a cluster, the ones that have not said.
    pub fn waiting_for(&self, peers: Members) -> Option<Members> {
        let heard_of_one = self.answers.0.iter().flatten().any(Option::is_some);
        heard_of_one.then(|| peers.filter(|peer| self.answers[peer].is_none()))
    }

    /// The cluster that two peers name. One peer alone might be running on another cluster's disk, so it is believed
    /// only if all the others have answered and are blank.
    fn cluster(&self, peers: Members) -> Option<ClusterId> {
        let known: Vec<ClusterId> = self.answers.0.iter().flatten().flatten().copied().collect();
        let unopposed = known.len() == 1 && self.waiting_for(peers).is_some_and(Members::is_empty);
        known
            .iter()
            .copied()
            .find(|cluster| unopposed || known.iter().filter(|&other| other == cluster).count() >= 2)
    }
}

impl Replica {
    /// One of the two phases of `caulk init`. It first reserves every member, and founds them only if all are blank.
    /// So it can be interrupted, and run again.
    pub fn handle_founding(&mut self, founding: Founding) -> Result<(), FoundingError> {
        let (Founding::Reserve(cluster) | Founding::Found { cluster, .. }) = founding;
        let is_reserved = self.reserved.is_some_and(|(reserved, _)| reserved == cluster);
        match (&self.life, &founding) {
            (Life::Failed { error, .. }, _) => Err(FoundingError::Disk(error.clone())),
            (_, Founding::Found { .. }) if !is_reserved => Err(FoundingError::NotReserved),
            // The others were quicker, and this node has already joined them.
            (Life::Open(open), Founding::Found { .. })
                if open.storage.cluster() == cluster
                    && (open.consensus.is_proven() || !open.consensus.is_pristine()) =>
            {
                Ok(())
            }
            (Life::Open(open), _) if !open.consensus.is_pristine() => Err(FoundingError::AlreadyFounded),
            (Life::Open(open), _) if open.storage.cluster() != cluster => {
                Err(FoundingError::Interrupted(open.storage.cluster()))
            }
            (_, Founding::Reserve(_)) => {
                self.reserved = Some((cluster, self.now()));
                Ok(())
            }
            (_, Founding::Found { addresses, .. }) => {
                self.context.notice(Level::Info, format!("founding cluster {:x}", cluster.public()));
                _ = self.open_disk(Occasion::Founding(cluster, addresses));
                match &self.life {
                    Life::Failed { error, .. } => Err(FoundingError::Disk(error.clone())),
                    _ => Ok(()),
                }
            }
        }
    }

    pub(super) fn on_hello(&mut self, from: Member, address: &str) {
        let now = self.now();
        let cluster = match &mut self.life {
            Life::Failed { .. } => return,
            Life::Blank(_) => None,
            Life::Open(open) => {
                open.consensus.handle_knock(now, from, address);
                Some(open.storage.cluster())
            }
        };
        self.context.send(from, Packet::Welcome(cluster));
    }

    pub(super) fn on_welcome(&mut self, from: Member, cluster: Option<ClusterId>) {
        if let Life::Blank(blank) = &mut self.life {
            blank.answers[from] = Some(cluster);
        }
    }

    pub(super) fn step_blank(&mut self) {
        let (now, peers) = (self.now(), self.context.consensus_config().peers());
        let Life::Blank(blank) = &mut self.life else { return };
        let config = &self.context.config;
        // An `init` that has founded the others is about to found this node too.
        let expects_init = self.reserved.is_some_and(|(_, at)| now < at + config.election_timeout * 2);
        if let Some(cluster) = blank.cluster(peers).filter(|_| !expects_init) {
            let text = format!(
                "this disk is empty, but its peers are of cluster {:x}: joining it",
                cluster.public()
            );
            self.context.notice(Level::Warning, text);
            _ = self.open_disk(Occasion::Wiped(cluster));
        } else if blank.ask_at <= now {
            blank.ask_at = now + config.heartbeat_interval * 2;
            let address = config.address.clone();
            peers.iter().for_each(|peer| self.context.send(peer, Packet::Hello { address: address.clone() }));
        }
    }
}
