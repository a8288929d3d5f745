//! Many Tails, at a node that takes their requests and has nothing to answer.

use super::services::log;
use super::{Service, Settings};
use crate::Handle;
use crate::handle::Input;
use futures_util::{FutureExt, StreamExt};
use std::time::{Duration, Instant};

const HOUR: Duration = Duration::from_secs(3600);

/// H2733. The clock moves only when nothing else can.
#[tokio::test(start_paused = true)]
async fn tails_that_wait_in_the_node_leave_their_source_all_its_room() {
    let handle = Handle::new(&crate::settings::tests::parse("").roster().unwrap());
    handle.publish_step(Default::default(), Instant::now() + HOUR);
    let backend = Service::alone(handle.clone(), Settings::default()).0.backend;
    let (mut waiting, mut inputs) = (Vec::new(), Vec::new());
    // The second ones come when the first have been given up, and the node has yet to answer those.
    for count in [17_000, 1] {
        let mut tails =
            Vec::from_iter((0..count).map(|_| Box::pin(log::tail(backend.clone(), Default::default()))));
        assert!(tails.iter_mut().all(|tail| tail.next().now_or_never().is_none()));
        while tokio::time::timeout(HOUR, handle.0.inbox.arrival()).await.is_ok() {
            handle.0.inbox.collect(&mut inputs);
            waiting.extend(inputs.drain(..).filter_map(|input| match input {
                Input::Request(.., reply_to, _) => Some(reply_to),
                _ => None,
            }));
        }
        assert_eq!(waiting.len(), 16_384);
        assert!(backend.account.enter_node(usize::MAX, HOUR).now_or_never().flatten().is_some());
    }
}
