//! What a node does when it is called from an address that it does not know (R11).
//!
//! The caller may be a stranger, a member that was removed, or a member that this node has missed or forgotten. The
//! handshake has shown only that it holds a certificate for that address. So it is always turned away, and what it said
//! is weighed here. If that makes it a peer, its next call is admitted like any other.

use super::{Life, Replica};
use crate::api::{Level, Output};
use caulk_consensus::{Card, Farewell, Member, Standing, Time};
use caulk_storage::ClusterId;
use sha2::{Digest, Sha256};
use std::time::Duration;

/// For this long a node relies on the members that it knows, before it looks to a caller for news.
const PATIENCE: Duration = Duration::from_secs(5);

/// A caller that is not in `--initial-cluster`, and says that its cluster has a member at this node's address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The peer address that it advertises.
    pub address: String,
    /// The settings would let it pose as a member anyway, so a node that has no other proof may take its word.
    pub is_credible: bool,
}

/// What to show a member that says that this node is none.
#[derive(Clone)]
pub struct SealedCard {
    /// The addresses to which it may be shown.
    pub readers: Vec<String>,
    /// For the reader's `Node::handle_card`, or its `handle_farewell`.
    pub bytes: Vec<u8>,
}

impl SealedCard {
    pub(crate) fn of(cluster: ClusterId, card: &Card) -> Option<SealedCard> {
        let bytes = seal(cluster, postcard::to_stdvec(card).ok()?);
        Some(SealedCard { readers: card.members().map(String::from).collect(), bytes })
    }

    pub(crate) fn open(cluster: ClusterId, sealed: &[u8]) -> Option<Card> {
        postcard::from_bytes(unseal(cluster, sealed)?).ok()
    }
}

pub struct Door {
    /// The last such caller. It is never forgotten, since that cluster is still there when it falls silent.
    pub last_caller: Option<Caller>,
    /// A caller has shown that this node runs on the wrong disk.
    pub is_outdated: bool,
    /// What a person must then do, if this disk may yet be the only copy of what clients need.
    pub advice: Option<&'static str>,
    /// The last caller whose card was in order, but proved nothing, since a removed member could have made it.
    pub doubted: Option<String>,
    /// When it last had a leader, or else when the process began.
    in_touch_at: Time,
}

impl Door {
    pub fn new(now: Time) -> Door {
        Door { last_caller: None, is_outdated: false, advice: None, doubted: None, in_touch_at: now }
    }
}

impl Replica {
    pub fn handle_caller(&mut self, caller: Caller) {
        let is_cut_off = self.is_cut_off();
        let Caller { address, is_credible } = self.door.last_caller.insert(caller);
        let Life::Blank(blank) = &mut self.life else { return };
        let (context, member) = (&mut self.context, Member::at(address));
        let has_nobody_else = is_cut_off && !blank.has_heard_of_a_cluster();
        if *is_credible && has_nobody_else && context.contacts.add_peer(member, address) {
            blank.callers.push(address.clone());
            context.output.push_back(Output::PeersChanged);
            context.notice(
                Level::Info,
                format!("{address} takes this node for a member: asking it of which cluster"),
            );
        }
    }

    pub fn card(&self) -> Option<SealedCard> {
        let open = self.opened()?;
        SealedCard::of(open.storage.cluster(), &open.consensus.card()?)
    }

    pub fn handle_card(&mut self, caller: &str, could_pose: bool, sealed: &[u8]) {
        // It may have become a peer since it was refused, by a configuration that is not yet known to be committed.
        if self.context.contacts.is_peer(Member::at(caller)) {
            return;
        }
        let is_cut_off = self.is_cut_off();
        let Life::Open(open) = &mut self.life else { return };
        let Some(card) = SealedCard::open(open.storage.cluster(), sealed) else { return };
        let (config, own) = (&self.context.config, open.consensus.card());
        // A removed member knows the id too, and can seal whatever it likes, for any other port of its machine.
        let is_credible = could_pose || open.consensus.is_genuine(&card);
        match card.weigh(caller, &config.address, own.as_ref()) {
            Some(Standing::Behind) if is_cut_off && is_credible => open.consensus.believe(card),
            Some(Standing::Behind) if is_cut_off => self.door.doubted = Some(caller.into()),
            Some(Standing::Outgrown) if is_credible => {
                self.halt_as_outdated(format!("it is from before the cluster had the member {caller}"));
            }
            // A node that has a leader hears of every member from that.
            Some(Standing::Behind | Standing::Outgrown) | None => {}
        }
    }

    pub fn farewell(&self) -> Option<SealedCard> {
        let open = self.opened()?;
        let farewell = open.consensus.farewell()?;
        let bytes = seal(open.storage.cluster(), postcard::to_extend(&farewell, FAREWELL.to_vec()).ok()?);
        Some(SealedCard { readers: farewell.readers().to_vec(), bytes })
    }

    pub fn handle_farewell(&mut self, caller: &str, could_pose: bool, sealed: &[u8]) {
        let text =
            self.opened().and_then(|open| unseal(open.storage.cluster(), sealed)?.strip_prefix(FAREWELL));
        let Some(farewell) = text.and_then(|text| postcard::from_bytes::<Farewell>(text).ok()) else {
            return;
        };
        if self.is_guarded() && !farewell.is_by_administrator {
            return;
        }
        self.with_open(|open, context| {
            if open.consensus.handle_farewell(&farewell, could_pose) {
                let text =
                    format!("`caulk recover` has replaced this member, and the cluster goes on at {caller}");
                context.notice(Level::Error, text);
            }
            open.flush(context)
        });
    }

    pub fn handle_older_cluster(&mut self, caller: &str) {
        self.door.advice = Some(
            "If this node's disk was not mounted, restart it on that disk. If the new cluster is meant, stop the caller, \
             and restart this node as it is. Keep this directory: it has the only copy of what was written to it.",
        );
        self.halt_as_outdated(format!(
            "--init-if-blank founded a cluster on it, though that of {caller} has a voter at this address"
        ));
    }

    /// Until the process ends.
    fn halt_as_outdated(&mut self, why: String) {
        if !std::mem::replace(&mut self.door.is_outdated, true) {
            let text = format!("this node serves no more, since its disk is out of date: {why}");
            self.context.notice(Level::Error, text);
            self.life.fail(why, Time::MAX);
        }
    }

    pub(super) fn step_door(&mut self) {
        if self.leader().is_some() {
            (self.door.in_touch_at, self.door.doubted) = (self.now(), None);
        }
    }

    fn is_cut_off(&self) -> bool {
        self.now() >= self.door.in_touch_at + PATIENCE
    }
}

/// Begins the text of a farewell, so that no card passes for one.
const FAREWELL: &[u8] = b"farewell";
const SEAL_BYTES: usize = 32;

/// Only members know the cluster's id in full. It comes last, so that a seal cannot be extended to a longer text.
fn seal_of(cluster: ClusterId, text: &[u8]) -> [u8; SEAL_BYTES] {
    Sha256::new_with_prefix("card").chain_update(text).chain_update(cluster.0.to_le_bytes()).finalize().into()
}

fn seal(cluster: ClusterId, mut text: Vec<u8>) -> Vec<u8> {
    text.extend(seal_of(cluster, &text));
    text
}

fn unseal(cluster: ClusterId, sealed: &[u8]) -> Option<&[u8]> {
    let (text, seal) = sealed.split_last_chunk::<SEAL_BYTES>()?;
    // The time that this takes does not say how many bytes were right.
    let difference = seal_of(cluster, text).iter().zip(seal).fold(0, |so_far, (a, b)| so_far | (a ^ b));
    (difference == 0).then_some(text)
}

#[test]
fn a_card_can_be_neither_made_nor_altered_without_the_clusters_id() {
    let (ours, sealed) = (ClusterId(7), seal(ClusterId(7), b"members".into()));
    assert_eq!(unseal(ours, &sealed), Some(&b"members"[..]));
    assert_eq!(unseal(ClusterId(7 | 1 << 127), &sealed), None);
    for at in 0..sealed.len() {
        let mut altered = sealed.clone();
        altered[at] ^= 1;
        assert_eq!([unseal(ours, &altered), unseal(ours, &sealed[..at])], [None, None]);
    }
}
