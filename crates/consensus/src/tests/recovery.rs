//! What a recovering node reports as the answers come and go. The asker is n1.

use super::survey::wiped;
use super::{chain, config, e, founded, holdings, n};
use crate::context::Context;
use crate::health::Recovery;
use crate::{HardState, Log, Rng, Term, Time};

#[test]
fn a_report_that_was_withdrawn_needs_fresh_answers() {
    let log = Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(5));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    cx.review_members();
    let mut recovery = Recovery::begin(&mut cx);
    for _round in 0..2 {
        (2..=5).for_each(|peer| assert!(recovery.on_answer(n(peer), Term(1), wiped())));
        let _ = recovery.decide(wiped(), super::e(0), false, &mut cx);
    }
    assert!(recovery.loss().is_some(), "two rounds agree");

    // A leader teaches it, and then it hears from nobody.
    recovery.on_taught(&cx);
    cx.now += cx.patience();
    let _ = recovery.decide(wiped(), super::e(0), false, &mut cx);
    assert_eq!(recovery.loss(), None);
}
