//! R10: what a ruling keeps, in cases that are hard to reach with a script.

use super::survey::whole;
use super::{chain, e};
use crate::answer::Answer;
use crate::{
    AckBound, Chain, EntryId, EntryRange, Holdings, Index, LeaderId, MemberReport, PerMember, Term,
    plan_recovery,
};

pub(super) fn report(answer: Answer, chain: Chain) -> Option<MemberReport> {
    let (forced_recovery, ruined_next, applied, fenced_for, may_forget_fence, inventory) = Default::default();
    Some(MemberReport {
        term: Term(2),
        forced_recovery,
        answer,
        chain,
        ruined_next,
        applied,
        fenced_for,
        may_forget_fence,
        inventory,
    })
}

/// Entry 2 is known to be committed. The next reign's log is lost, and is named only from some later point on.
#[test]
fn a_branch_that_may_be_dead_is_not_kept_wherever_it_ends() {
    for named_from in 3..=6 {
        let start = EntryId { leader_id: LeaderId { term: Term(2), nonce: 0 }, ..e(named_from) };
        let mut reports = PerMember::default();
        reports.0[0] = report(Answer { commit: e(2), ..whole(4) }, chain(4));
        reports.0[1] = report(Answer { commit: start, ..whole(0) }, Chain::at(start));
        assert_eq!(plan_recovery(&reports, &[], LeaderId::default()).forced_recovery.chain.end(), e(2));
    }
}

/// Term 2 forked after entry 2 and went nowhere. Term 3 went on from entry 4, and only a header of it is left.
#[test]
fn the_header_of_a_ruined_entry_shows_which_branch_is_alive() {
    let entry = |term, index| EntryId { leader_id: LeaderId { term: Term(term), nonce: 0 }, ..e(index) };
    let mut dead = whole(2).holdings;
    dead.insert(EntryRange { after: e(2), last: entry(2, 3) });
    let acked_at_most = AckBound::of(entry(3, 5));
    let kept = |ruined_next, holdings: Holdings| {
        let mut reports = PerMember::default();
        reports.0[0] = report(Answer { holdings, ..whole(2) }, chain(2));
        reports.0[1] = report(Answer { acked_at_most, ..whole(4) }, chain(2))
            .map(|told| MemberReport { ruined_next, ..told });
        let plan_recovery = plan_recovery(&reports, &[], LeaderId::default());
        (plan_recovery.forced_recovery.chain.end(), plan_recovery.rival)
    };
    assert_eq!(kept(None, dead.clone()), (entry(2, 3), Some((Index(3), Index(4)))));
    assert_eq!(kept(Some(EntryRange { after: e(4), last: entry(3, 5) }), dead), (e(4), None));
}

#[test]
fn a_known_commit_shows_which_branch_is_alive() {
    let entry = |term, index| EntryId { leader_id: LeaderId { term: Term(term), nonce: 0 }, ..e(index) };
    let mut dead = whole(2).holdings;
    dead.insert(EntryRange { after: e(2), last: entry(2, 3) });
    let mut reports = PerMember::default();
    reports.0[0] = report(Answer { holdings: dead, commit: e(2), ..whole(2) }, chain(2));
    reports.0[1] =
        report(Answer { acked_at_most: AckBound::of(entry(3, 5)), commit: e(4), ..whole(4) }, chain(4));
    let plan_recovery = plan_recovery(&reports, &[], LeaderId::default());
    assert_eq!(
        (plan_recovery.forced_recovery.chain.end(), plan_recovery.supplanted, plan_recovery.rival),
        (e(4), None, None)
    );
}

/// Term 2 forked after entry 2 and went nowhere. One member knows that entry 4 is committed, another that entry 6 is.
#[test]
fn a_known_commit_counts_though_a_later_one_is_lost() {
    let entry = |term, index| EntryId { leader_id: LeaderId { term: Term(term), nonce: 0 }, ..e(index) };
    let (stray, lost) = (entry(2, 3), entry(3, 6));
    let mut dead = whole(2).holdings;
    dead.insert(EntryRange { after: e(2), last: stray });
    let kept = |named: Chain| {
        let mut reports = PerMember::default();
        let deposed =
            Answer { holdings: dead.clone(), acked_at_most: AckBound::of(stray), commit: e(2), ..whole(2) };
        reports.0[0] = report(deposed, Chain::piece_together(e(0), dead.ranges().iter().copied()));
        reports.0[1] = report(Answer { commit: e(4), ..whole(4) }, chain(4));
        reports.0[2] = report(Answer { acked_at_most: AckBound::of(lost), commit: lost, ..whole(0) }, named);
        let plan_recovery = plan_recovery(&reports, &[], LeaderId::default());
        (plan_recovery.forced_recovery.chain.end(), plan_recovery.supplanted)
    };
    assert_eq!([kept(chain(2)), kept(Chain::at(lost))], [(e(4), None); 2]);
}
