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
        let settled = statuses.iter().all(|status| status.leader.is_some() && status.loaded);
        let leader = statuses.into_iter().find(|status| status.takes_writes);
        if leader.is_some() && settled || !retry.again().await {
            return leader;
        }
    }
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
