//! Asking again until a cluster has done what it was told.

use crate::dial::Dialer;
use crate::settings::Url;
use caulk_node::Status;
use futures_util::future::join_all;
use std::time::{Duration, Instant};

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// Returns the leader's status. It waits for the followers too, so that a script's next request succeeds on
/// any of them.
pub async fn wait_for_writes(dialer: &Dialer, endpoints: &[Url], timeout: Duration) -> Option<Status> {
    let mut retry = Retry::within(timeout);
    loop {
        let asked = join_all(endpoints.iter().map(|url| dialer.status(url, timeout))).await;
        let statuses: Vec<Status> = asked.into_iter().flatten().collect();
        let leader = statuses.iter().find(|status| status.takes_writes);
        if leader.is_some_and(|leader| all_follow(leader, &statuses)) || !retry.again().await {
            return leader.cloned();
        }
    }
}

/// A node that is no member never will.
fn all_follow(leader: &Status, statuses: &[Status]) -> bool {
    let is_member = |status: &&Status| leader.members.iter().any(|member| member.address == status.address);
    statuses.iter().filter(is_member).all(|status| status.leader.is_some() && status.loaded)
}

pub struct Retry {
    deadline: Instant,
    pause: Duration,
}

impl Retry {
    pub fn within(limit: Duration) -> Retry {
        Retry { deadline: Instant::now() + limit, pause: FIRST_PAUSE }
    }

    pub async fn again(&mut self) -> bool {
        tokio::time::sleep(self.pause).await;
        self.pause = (2 * self.pause).min(LONGEST_PAUSE);
        Instant::now() < self.deadline
    }
}

#[test]
fn only_members_are_waited_for() {
    let node = |address: &str| Status { address: address.into(), ..Status::default() };
    let member = caulk_node::MemberStatus { address: "member".into(), ..Default::default() };
    let leader = Status { members: vec![member], ..node("leader") };
    assert!(all_follow(&leader, &[node("stranger")]));
    assert!(!all_follow(&leader, &[node("member")]));
}
