//! R9: which checkpoint lets the log before it go.

use super::{chain, e, founded, holdings};
use crate::{Checkpoint, Log, Stage, Time};

#[test]
fn only_an_aged_checkpoint_allows_a_trim() {
    let allowed_by = |stage| {
        let checkpoints = vec![Checkpoint { at: e(1), stage: Stage::Aged }, Checkpoint { at: e(2), stage }];
        let held = holdings(&[1, 2, 3]);
        Log::new(chain(3), held, Default::default(), e(0), e(3), checkpoints, founded(5)).aged_checkpoint()
    };
    let stages = [Stage::Written, Stage::Verified { aged_at: Time::ZERO }, Stage::Aged];
    assert_eq!(stages.map(allowed_by), [e(1), e(1), e(2)]);
}
