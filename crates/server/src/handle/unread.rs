//! The responses that the node has made for one watch stream, until its task takes them.
//!
//! A message costs several times what one more event in it does. So the events that have gathered here for one watch are taken
//! as one message, and the further a node's streams fall behind, the less each event costs.

use caulk_node::Error;
use caulk_node::kv::{WatchId, WatchNews, WatchResponse};
use std::collections::{HashMap, VecDeque};

/// Joined messages weigh no more than this, which is far below what any client accepts.
const JOINED_WEIGHT: u64 = 64 << 10;
/// An empty queue keeps room for so many.
const IDLE_CAPACITY: usize = 4;

/// A response, and what it counts for against its stream's window.
pub(crate) type Weighed = (Result<WatchResponse, Error>, u64);

#[derive(Default)]
pub(super) struct Unread {
    responses: VecDeque<Weighed>,
    /// So many at the front have been joined as far as they can be.
    joined: usize,
}

impl Unread {
    pub fn push(&mut self, response: Weighed) {
        self.responses.push_back(response);
    }

    pub fn pop(&mut self) -> Option<Weighed> {
        if self.joined == 0 && self.responses.len() > 1 {
            self.responses = join(std::mem::take(&mut self.responses)).into();
            self.joined = self.responses.len();
        }
        self.joined = self.joined.saturating_sub(1);
        let first = self.responses.pop_front();
        if self.responses.is_empty() {
            self.responses.shrink_to(IDLE_CAPACITY);
        }
        first
    }
}

/// No event passes any other news, since a client resumes from the last progress that it was told of.
fn join(responses: VecDeque<Weighed>) -> Vec<Weighed> {
    let (mut joined, mut open) = (Vec::<Weighed>::new(), HashMap::<WatchId, usize>::new());
    for (mut response, weight) in responses {
        match &mut response {
            Ok(WatchResponse {
                revision,
                news: WatchNews::Events { watch, events, left_in_log: None, .. },
            }) => {
                if let Some((Ok(earlier), total)) = open.get(watch).map(|&at| &mut joined[at])
                    && let WatchNews::Events { events: all, .. } = &mut earlier.news
                    && *total + weight <= JOINED_WEIGHT
                {
                    all.append(events);
                    (earlier.revision, *total) = (*revision, *total + weight);
                    continue;
                }
                open.insert(*watch, joined.len());
            }
            _ => open = HashMap::new(),
        }
        joined.push((response, weight));
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_node::kv::Revision;

    /// Each response is a watch, or none for progress; a revision; and the sizes of its events' values.
    fn taken(weight: u64, responses: &[(Option<i64>, i64)]) -> Vec<(Option<i64>, i64, Vec<usize>)> {
        let mut unread = Unread::default();
        for &(watch, revision) in responses {
            let events = vec![crate::api::tests::put_of(revision as usize)];
            let news = watch.map_or(WatchNews::Progress(None), |watch| WatchNews::Events {
                watch: WatchId(watch),
                prev_kv: false,
                events,
                left_in_log: None,
            });
            unread.push((Ok(WatchResponse { revision: Revision(revision), news }), weight));
        }
        let all = Vec::from_iter(std::iter::from_fn(|| unread.pop()));
        assert_eq!(all.iter().map(|(_, weight)| weight).sum::<u64>(), weight * responses.len() as u64);
        let describe = |WatchResponse { revision, news }| match news {
            WatchNews::Events { watch, events, .. } => {
                (Some(watch.0), revision.0, events.iter().map(|it| it.to_event().kv.value.len()).collect())
            }
            _ => (None, revision.0, Vec::new()),
        };
        all.into_iter().map(|(response, _)| describe(response.unwrap())).collect()
    }

    #[test]
    fn each_watchs_events_are_joined_in_order_under_its_own_last_header() {
        let joined = taken(1, &[(Some(1), 2), (Some(2), 2), (Some(1), 3), (Some(2), 3), (Some(1), 4)]);
        assert_eq!(joined, [(Some(1), 4, vec![2, 3, 4]), (Some(2), 3, vec![2, 3])]);
    }

    #[test]
    fn no_event_passes_a_notice_of_progress() {
        let joined = taken(1, &[(Some(1), 2), (None, 2), (Some(1), 3), (Some(1), 4)]);
        assert_eq!(joined, [(Some(1), 2, vec![2]), (None, 2, vec![]), (Some(1), 4, vec![3, 4])]);
    }

    #[test]
    fn a_joined_message_stays_small() {
        let joined = taken(JOINED_WEIGHT / 2, &[2, 3, 4, 5, 6].map(|revision| (Some(1), revision)));
        assert_eq!(joined, [(Some(1), 3, vec![2, 3]), (Some(1), 5, vec![4, 5]), (Some(1), 6, vec![6])]);
    }
}
