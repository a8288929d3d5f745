//! The links' part in meeting a caller that the node does not know (R11). The node decides; this listens.

use super::handshake::{Claim, Lane};
use super::{Event, Links, TIMEOUT};
use crate::net;
use crate::settings::Url;
use crate::tls::Credentials;
use caulk_node::{Caller, Member};
use futures_util::future::join_all;
use std::rc::Rc;
use std::time::{Duration, Instant};

/// A node founds nothing until it has listened for this long. Members call an absent one every second, and every two
/// while their attempts go unanswered.
pub(crate) const LISTENING: Duration = Duration::from_secs(3);
const KNOCK_EVERY: Duration = Duration::from_millis(500);

/// A caller that takes this node for a member, and that `--initial-cluster` does not list.
pub(super) enum Unlisted {
    /// A member of a running cluster.
    Running(Url),
    /// A member of a restored cluster that has not begun.
    Restored(Url),
}

pub(super) async fn listen(links: Rc<Links>) {
    super::while_running(LISTENING).await;
    links.handle.0.has_listened.send_replace(true);
}

/// Two blank members may each have chosen a URL at which the other does not listen. So they call at the rest too, only to say who they are.
pub(super) async fn knock(links: Rc<Links>) {
    let roster = &links.handshaker.roster;
    while links.handshaker.goes_by_flags() {
        let silent = Vec::from_iter(links.peers.borrow().values().filter(|peer| !peer.is_heard()).cloned());
        let urls = silent.iter().flat_map(|peer| roster.alternatives_to(&peer.url));
        join_all(urls.map(|url| net::within(TIMEOUT, links.call(url, Lane::Founding)))).await;
        tokio::time::sleep(KNOCK_EVERY).await;
    }
}

impl Links {
    pub(super) fn hear_claim(&self, claim: Claim) {
        let is_listed = |address: &Url| self.handshaker.roster.members.iter().any(|(_, url)| url == address);
        match claim {
            // A founding or a restore asks each of these itself, and so finds out if an old member is still there.
            Claim::Cluster { address, foreign, .. } if is_listed(&address) => {
                if let Some(cluster) = foreign {
                    self.events.post(Event::ForeignPeer(Member::at(&address.to_string()), cluster));
                }
            }
            Claim::Cluster { address, has_our_settings, foreign, calls_a_voter } => {
                // This call would have prevented the founding, had it come sooner.
                if foreign.is_some() && calls_a_voter && self.has_founded_alone.get() {
                    self.events.post(Event::OlderCluster(address.to_string()));
                }
                let is_credible = has_our_settings && self.handshaker.trusts_its_callers();
                self.events.post(Event::Caller(Caller { address: address.to_string(), is_credible }));
                self.last_call.replace(Some((Unlisted::Running(address), Instant::now())));
            }
            Claim::Restoring { address } if is_listed(&address) => {}
            Claim::Restoring { address } => {
                self.last_call.replace(Some((Unlisted::Restored(address), Instant::now())));
            }
            Claim::Card { address, shown, card, is_farewell } => {
                let could_pose = shown.is_none_or(|shown| self.is_a_members(&shown));
                self.events.post(Event::Card { address, could_pose, card, is_farewell });
            }
        }
    }

    /// Whether a certificate is also valid for another member's host, as one that all of them share is.
    fn is_a_members(&self, shown: &Credentials) -> bool {
        let (configuration, peers) = (self.configuration.borrow(), self.peers.borrow());
        let members = configuration.iter().flat_map(|known| known.members());
        members.filter_map(|info| peers.get(&info.member())).any(|peer| shown.is_valid_at(&peer.url))
    }
}
