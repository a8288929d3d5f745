//! Tells the operator when a client names a revision that the store has skipped.
//!
//! No disk shows whether any write was lost in a gap. Such a client is the only evidence that there will ever be.

use crate::api::{Level, Output};
use caulk_kv::{Action, Effects, Revision, RevisionGap, Store};

/// A client that counts back from the present also lands in a gap, but near its end, where no revision was given out.
const COUNTED_BACK: i64 = 100_000_000;

/// What a leader says of an entry that it has proposed.
pub(super) fn announce_gap(effects: &Effects) -> Option<Output> {
    let Action::GapAfter(after) = effects.action() else { return None };
    let text = format!(
        "leaves a gap from revision {} to {}: nothing is known to be lost, but too few members can show that \
         their disks have dropped no write",
        after.0,
        effects.revision().0
    );
    Some(Output::Notice { level: Level::Info, text })
}

/// Why a client is thought to have been told of a revision.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Evidence {
    /// It watches from the next. So does a client that waits for a revision which has yet to come.
    Watch,
    /// It reads at that revision, or guards a write with it.
    Command,
}

#[derive(Default)]
pub(super) struct LostRevisions {
    reported: Vec<(RevisionGap, Evidence)>,
    /// How many notices there have been, by their evidence.
    pub notices: [u64; 2],
}

impl LostRevisions {
    /// The notice for a client that has `seen` this revision. A gap gets another only for better evidence.
    pub fn report(&mut self, seen: Revision, evidence: Evidence, store: &Store) -> Option<Output> {
        let is_news = |gap: &RevisionGap| !self.reported.iter().any(|it| it.0 == *gap && it.1 >= evidence);
        let gap @ RevisionGap { after, end } = store.gap_at(seen).filter(is_news)?;
        if end.0 - seen.0 < COUNTED_BACK.min(seen.0 - after.0) {
            return None;
        }
        self.reported.retain(|(gap, _)| store.gaps().contains(gap));
        self.reported.push((gap, evidence));
        self.notices[evidence as usize] += 1;
        let (seen, after) = (seen.0, after.0);
        let (level, finding) = match evidence {
            Evidence::Watch => (
                Level::Warning,
                format!(
                    "a client watches from after revision {seen}, but the cluster came back from a power loss with nothing after \
                 {after}. Either it was waiting for a future revision, or the disks have dropped acknowledged writes"
                ),
            ),
            Evidence::Command => (
                Level::Error,
                format!(
                    "a client has seen revision {seen}, but the cluster came back from a power loss with nothing after {after}. So \
                 its disks have probably dropped acknowledged writes"
                ),
            ),
        };
        let text = format!(
            "{finding}. No revision is used again, and such a client is made to read afresh. Check the writes of that moment, \
             and the disks' write caches"
        );
        Some(Output::Notice { level, text })
    }
}

/// W574.
#[test]
fn only_a_client_that_must_have_seen_a_skipped_revision_causes_an_error() {
    use caulk_kv::{Command, Compare, ExecContext, Keys, Op, Operand, Relation, Txn};
    let (mut store, mut lost) = (Store::default(), LostRevisions::default());
    let kept = store.revision().0;
    store.leave_gap(Revision(1 << 32), ExecContext { offset: 0, lease_clock: Default::default(), salt: 0 });
    let mut level = |seen, evidence| match lost.report(seen, evidence, &store)? {
        Output::Notice { level, .. } => Some(level),
        _ => None,
    };
    let seen_by_a_guard_below = |bound| {
        let (relation, operand) = (Relation::Less, Operand::Mod(Revision(bound)));
        let (compares, mut seen) = (vec![Compare { keys: Keys::all(), relation, operand }], Revision(0));
        Command::Op(Op::Txn(Txn { compares, ..Txn::default() })).visit_revisions(&mut |it| seen = it);
        seen
    };
    assert_eq!(level(seen_by_a_guard_below(kept + 1), Evidence::Command), None);
    assert_eq!(level(Revision(kept + 100), Evidence::Watch), Some(Level::Warning));
    assert_eq!(level(Revision(kept + 100), Evidence::Watch), None);
    assert_eq!(level(seen_by_a_guard_below(kept + 2), Evidence::Command), Some(Level::Error));
    assert_eq!(level(seen_by_a_guard_below(kept + 2), Evidence::Command), None);
}
