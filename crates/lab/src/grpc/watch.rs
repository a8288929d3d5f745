//! Watches, and the check of what every watch promises: each version of each key, once and in order.
//!
//! This needs no knowledge of what was written, so it keeps up with a benchmark. Whether the values are right is for
//! the caller to check, against its own record of the writes.

use super::{Failure, Pool, Replies};
use caulk_server::proto::etcdserverpb::watch_request::RequestUnion;
use caulk_server::proto::etcdserverpb::{WatchCreateRequest, WatchRequest, WatchResponse};
use caulk_server::proto::mvccpb::{Event, event::EventType};
use std::collections::HashMap;

/// Several watches on one gRPC stream.
pub struct WatchStream {
    replies: Replies<WatchResponse>,
    /// Each confirmed watch's place among those that were asked for, by its id.
    places: HashMap<i64, usize>,
    confirmed: usize,
}

impl WatchStream {
    pub async fn open(pool: &Pool, watches: Vec<WatchCreateRequest>) -> Result<WatchStream, Failure> {
        let create = |watch| WatchRequest { request_union: Some(RequestUnion::CreateRequest(watch)) };
        let requests: Vec<_> = watches.into_iter().map(create).collect();
        Ok(WatchStream { replies: pool.stream(&requests).await?, places: HashMap::new(), confirmed: 0 })
    }

    /// The next response, and the place of its watch among those that were asked for.
    pub async fn next(&mut self) -> Result<Option<(usize, WatchResponse)>, Failure> {
        let Some(response) = self.replies.next().await? else { return Ok(None) };
        // Watches are confirmed in the order in which they were asked for.
        if response.created {
            self.places.insert(response.watch_id, self.confirmed);
            self.confirmed += 1;
        }
        Ok(Some((*self.places.get(&response.watch_id).ok_or(Failure::Garbled)?, response)))
    }
}

/// What one watch has been shown. It carries on when the watch resumes on another stream.
pub struct WatchChecker {
    position: i64,
    /// The last event of each key, by the number that the caller gives it.
    seen: Vec<Option<Seen>>,
}

#[derive(Clone, Copy)]
struct Seen {
    revision: i64,
    /// Zero after a deletion.
    version: i64,
}

impl WatchChecker {
    /// For a watch that is owed everything after `revision`.
    pub fn after(revision: i64) -> WatchChecker {
        WatchChecker { position: revision, seen: Vec::new() }
    }

    /// The watch has been shown everything up to this revision.
    pub fn position(&self) -> i64 {
        self.position
    }

    /// The revision of a key's last event.
    pub fn last_revision(&self, key: usize) -> Option<i64> {
        Some((*self.seen.get(key)?)?.revision)
    }

    /// Takes in one response's events, and returns what is wrong with them. `number` gives each key that the watch
    /// covers a small number of its own.
    pub fn check(&mut self, events: &[Event], number: impl Fn(&[u8]) -> Option<usize>) -> Vec<String> {
        // A revision's events all come in one response.
        let first_due = self.position + 1;
        events.iter().filter_map(|event| self.check_event(event, first_due, &number).err()).collect()
    }

    fn check_event(
        &mut self,
        event: &Event,
        first_due: i64,
        number: impl Fn(&[u8]) -> Option<usize>,
    ) -> Result<(), String> {
        let kv = event.kv.as_ref().ok_or("a watch was shown an event with no key")?;
        let (key, revision) = (&kv.key, kv.mod_revision);
        let slot =
            number(key).ok_or_else(|| format!("a watch was shown {key:?}, which is not one of its keys"))?;
        if self.seen.len() <= slot {
            self.seen.resize(slot + 1, None);
        }
        let is_delete = event.r#type() == EventType::Delete;
        let version = if is_delete { 0 } else { kv.version };
        let (before, reached) = (self.seen[slot].replace(Seen { revision, version }), self.position);
        self.position = reached.max(revision);

        if revision < first_due.max(reached) {
            return Err(format!(
                "a watch was shown {key:?} at revision {revision}, after it had reached {reached}"
            ));
        }
        let follows =
            |before: Seen| if is_delete { before.version > 0 } else { version == before.version + 1 };
        match before.filter(|&before| !follows(before)) {
            Some(before) => {
                Err(format!("a watch on {key:?} went from version {} to {version}", before.version))
            }
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use caulk_server::proto::mvccpb::KeyValue;

    /// How many complaints a watch after revision 1 has of these responses. An event is a key, a revision and a
    /// version, which is zero for a deletion.
    fn complaints(responses: &[&[(u8, i64, i64)]]) -> usize {
        let event = |&(key, mod_revision, version): &(u8, i64, i64)| Event {
            r#type: if version == 0 { EventType::Delete } else { EventType::Put }.into(),
            kv: Some(KeyValue { key: vec![key].into(), mod_revision, version, ..Default::default() }),
            prev_kv: None,
        };
        let (mut checker, number) =
            (WatchChecker::after(1), |key: &[u8]| (key[0] < 2).then_some(key[0].into()));
        let mut check = |events: Vec<Event>| checker.check(&events, number).len();
        responses.iter().map(|events| check(events.iter().map(event).collect())).sum()
    }

    #[test]
    fn transactions_deletions_and_other_keys_revisions_are_in_order() {
        assert_eq!(complaints(&[&[(0, 2, 7), (1, 2, 1)], &[(0, 5, 0), (0, 6, 1)], &[(1, 9, 2)]]), 0);
    }

    #[test]
    fn each_broken_promise_is_noticed() {
        for (what, responses) in [
            ("an event from before the start", &[&[(0, 1, 1)][..]][..]),
            ("a key that is not watched", &[&[(2, 2, 1)]]),
            ("a skipped version", &[&[(0, 2, 1)], &[(0, 4, 3)]]),
            ("a skipped deletion", &[&[(0, 2, 1)], &[(0, 4, 1)]]),
            ("a skipped creation", &[&[(0, 2, 0)], &[(0, 4, 0)]]),
            ("a repeat", &[&[(0, 2, 1), (0, 2, 1)]]),
            ("a step back", &[&[(0, 3, 1), (1, 2, 1)]]),
            ("a split revision", &[&[(0, 2, 1)], &[(1, 2, 1)]]),
        ] {
            assert_eq!(complaints(responses), 1, "{what}");
        }
    }
}
