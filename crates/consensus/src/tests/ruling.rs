//! R10: what a ruling keeps, in cases that are hard to reach with a script.

use super::survey::whole;
use super::{chain, e};
use crate::survey::Answer;
use crate::{Chain, Head, Holdings, Identity, Index, PerMember, Reign, Run, Term, Testimony, salvage};

fn testimony(answer: Answer, chain: Chain) -> Option<Testimony> {
    let (ruling, ruined_next, applied, fenced_for, may_forget_fence, inventory) = Default::default();
    Some(Testimony {
        term: Term(2),
        ruling,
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
        let start = Identity { reign: Reign { term: Term(2), nonce: 0 }, ..e(named_from) };
        let mut testimonies = PerMember::default();
        testimonies.0[0] = testimony(Answer { commit: e(2), ..whole(4) }, chain(4));
        testimonies.0[1] = testimony(Answer { commit: start, ..whole(0) }, Chain::at(start));
        assert_eq!(salvage(&testimonies, &[], Reign::default()).ruling.chain.end(), e(2));
    }
}

/// Term 2 forked after entry 2 and went nowhere. Term 3 went on from entry 4, and only a header of it is left.
#[test]
fn the_header_of_a_ruined_entry_shows_which_branch_is_alive() {
    let entry = |term, index| Identity { reign: Reign { term: Term(term), nonce: 0 }, ..e(index) };
    let mut dead = whole(2).holdings;
    dead.insert(Run { after: e(2), last: entry(2, 3) });
    let head = Head::of(entry(3, 5));
    let kept = |ruined_next, holdings: Holdings| {
        let mut testimonies = PerMember::default();
        testimonies.0[0] = testimony(Answer { holdings, ..whole(2) }, chain(2));
        testimonies.0[1] =
            testimony(Answer { head, ..whole(4) }, chain(2)).map(|told| Testimony { ruined_next, ..told });
        let salvage = salvage(&testimonies, &[], Reign::default());
        (salvage.ruling.chain.end(), salvage.rival)
    };
    assert_eq!(kept(None, dead.clone()), (entry(2, 3), Some((Index(3), Index(4)))));
    assert_eq!(kept(Some(Run { after: e(4), last: entry(3, 5) }), dead), (e(4), None));
}

#[test]
fn a_known_commit_shows_which_branch_is_alive() {
    let entry = |term, index| Identity { reign: Reign { term: Term(term), nonce: 0 }, ..e(index) };
    let mut dead = whole(2).holdings;
    dead.insert(Run { after: e(2), last: entry(2, 3) });
    let mut testimonies = PerMember::default();
    testimonies.0[0] = testimony(Answer { holdings: dead, commit: e(2), ..whole(2) }, chain(2));
    testimonies.0[1] = testimony(Answer { head: Head::of(entry(3, 5)), commit: e(4), ..whole(4) }, chain(4));
    let salvage = salvage(&testimonies, &[], Reign::default());
    assert_eq!((salvage.ruling.chain.end(), salvage.supplanted, salvage.rival), (e(4), None, None));
}

/// Term 2 forked after entry 2 and went nowhere. One member knows that entry 4 is committed, another that entry 6 is.
#[test]
fn a_known_commit_counts_though_a_later_one_is_lost() {
    let entry = |term, index| Identity { reign: Reign { term: Term(term), nonce: 0 }, ..e(index) };
    let (stray, lost) = (entry(2, 3), entry(3, 6));
    let mut dead = whole(2).holdings;
    dead.insert(Run { after: e(2), last: stray });
    let kept = |named: Chain| {
        let mut testimonies = PerMember::default();
        let deposed = Answer { holdings: dead.clone(), head: Head::of(stray), commit: e(2), ..whole(2) };
        testimonies.0[0] = testimony(deposed, Chain::piece_together(e(0), dead.runs().iter().copied()));
        testimonies.0[1] = testimony(Answer { commit: e(4), ..whole(4) }, chain(4));
        testimonies.0[2] = testimony(Answer { head: Head::of(lost), commit: lost, ..whole(0) }, named);
        let salvage = salvage(&testimonies, &[], Reign::default());
        (salvage.ruling.chain.end(), salvage.supplanted)
    };
    assert_eq!([kept(chain(2)), kept(Chain::at(lost))], [(e(4), None); 2]);
}
