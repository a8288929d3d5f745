//! R10: what a ruling keeps, in cases that are hard to reach with a script.

use super::survey::whole;
use super::{chain, e};
use crate::survey::Answer;
use crate::{Chain, Identity, PerMember, Reign, Term, Testimony, salvage};

fn testimony(answer: Answer, chain: Chain) -> Option<Testimony> {
    let (ruling, applied, fenced_for, may_forget_fence, inventory) = Default::default();
    Some(Testimony { term: Term(2), ruling, answer, chain, applied, fenced_for, may_forget_fence, inventory })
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
