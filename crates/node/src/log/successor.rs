//! What a node on an empty directory does if its machine remembers one cluster, and its peers are of another (R7).
//!
//! An empty directory takes its cluster from the memo, which may be the last evidence of a write. But once most of its
//! peers' addresses belong to a cluster that has taken the old one's place, as after a restore, the old one cannot go on,
//! and nobody will ask for that evidence. The node then does what it would have done after a reboot.

use super::{Life, Occasion, Replica};
use crate::api::Level;
use caulk_consensus::{Member, Members, PerMember};
use caulk_storage::{Memory, Storage};

/// The other cluster that each peer last called from.
#[derive(Default)]
pub struct ForeignPeers(PerMember<Option<u64>>);

impl ForeignPeers {
    /// Notes that `peer` is of `cluster`, and returns how many of `peers` are.
    fn count(&mut self, peers: Members, peer: Member, cluster: u64) -> usize {
        self.0.retain(peers);
        self.0[peer] = Some(cluster);
        self.0.values().filter(|&&theirs| theirs == Some(cluster)).count()
    }
}

impl Replica {
    pub fn handle_foreign_peer(&mut self, peer: Member, cluster: u64) {
        let (Life::Open(open), Some(foreign)) = (&self.life, &mut self.foreign_peers) else { return };
        let peers = self.context.contacts.peers();
        if !peers.contains(peer) || self.context.cluster == Some(cluster) {
            return;
        }
        let agreeing = foreign.count(peers, peer, cluster);
        let log = open.consensus.log();
        let has_no_log = log.holdings().is_empty() && log.unchained().ranges().is_empty();
        if 2 * agreeing <= peers.len() || !has_no_log {
            return;
        }
        let (disk, forgotten) = (self.context.machine.disk.clone(), open.storage.cluster().public());
        let discard = |storage: &mut Storage, memory: &mut dyn Memory| Ok(storage.discard(&*disk, memory));
        let Some(discarded) = self.with_open(|open, context| open.with_storage(context, discard)) else {
            return;
        };
        match discarded {
            Ok(false) => self.foreign_peers = None,
            Ok(true) => {
                let text = format!(
                    "this disk is empty, and most of its peers are of cluster {cluster:x} now: forgetting cluster {forgotten:x}, \
                     which this machine remembered"
                );
                self.context.notice(Level::Warning, text);
                let context = &mut self.context;
                (context.term, context.era, context.commit, self.second_looks) = Default::default();
                self.remembered.forget_commit();
                _ = self.open_disk(Occasion::Start);
            }
            Err(failure) => _ = self.fail(&failure),
        }
    }
}
