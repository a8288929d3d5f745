//! What a leader does when a reply tells it of a higher term.

use super::{chain, config, e, founded, holdings, members, n};
use crate::context::Context;
use crate::message::Reply;
use crate::raft::{Follower, Leader, Role};
use crate::{HardState, Log, Member, Rng, Term, Time};
use std::time::Duration;

/// How long n1 then waits before it campaigns.
fn wait_once_deposed(successor: Option<Member>) -> Duration {
    let mut log =
        Log::new(chain(2), holdings(&[1, 2]), Default::default(), e(0), e(2), Vec::new(), founded(3));
    log.adopt(chain(2), e(0), &founded(3));
    let mut cx = Context::new(config(), Time::ZERO, Rng::new(0), HardState::default(), log);
    cx.hard.raise_term(Term(2));
    let mut leader = Leader::new(members(&[1, 2, 3]), None, &mut cx);
    if successor.is_some() {
        leader.transfer_to(successor, &cx);
    }
    let (mut role, mut follower) = (Role::Leader(Box::new(leader)), Follower::stopped());
    role.on_reply(n(2), Term(3), Reply::Denied { pre_vote: false }, &mut follower, &mut cx);
    assert!(matches!(role, Role::Follower));
    role.deadline(&follower, &cx).saturating_sub(cx.now)
}

/// H1112.
#[test]
fn a_deposed_leader_campaigns_at_once_unless_it_was_handing_over() {
    assert!(wait_once_deposed(None) < config().heartbeat_interval * 2);
    assert!(wait_once_deposed(Some(n(2))) >= config().election_timeout);
}
