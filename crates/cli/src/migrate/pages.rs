//! Reads every key of a cluster a page at a time, without making etcd count them all for each page.
//!
//! etcd answers a limited Range with the count of the whole range, and walks its index to get it. So the usual
//! paging, from the last key to the end, takes time that grows with the square of the keys. We do not know the
//! keys beforehand, but each page shows some. When much is left, we cut the rest along the prefixes of the last key:
//! after `/pods/b/7` come the rest of `/pods/b/`, then the rest of `/pods/`, and so on. Each cut is read by itself,
//! and cut again if it is large.

use super::remote::{Remote, every_key, explain, revision_of};
use anyhow::Result;
use caulk_node::kv::{KeyValue, Keys, Revision};
use caulk_server::proto::etcdserverpb as pb;
use tonic::{Code, Status};

const PAGE_BYTES: usize = 4 << 20;
const FIRST_PAGE_KEYS: usize = 16;
const MOST_PAGE_KEYS: usize = 10_000;
/// A cut costs a call for each byte of the prefix, which is not worth it for a range of fewer pages than this.
const PAGES_WORTH_CUTTING: usize = 8;

pub struct Pages {
    /// The next to be read is the last.
    unread: Vec<Keys>,
    limit: usize,
}

pub struct Page {
    /// `kvs` is all that this range held.
    pub range: Keys,
    pub kvs: Vec<KeyValue>,
    /// The cluster's revision when it answered, which may be later than the one that was read.
    pub current: Revision,
}

impl Pages {
    pub fn new() -> Pages {
        Pages { unread: vec![every_key()], limit: FIRST_PAGE_KEYS }
    }

    pub fn is_done(&self) -> bool {
        self.unread.is_empty()
    }

    /// `None` if that revision has been compacted. The same page can then be read at a later one.
    pub async fn read(&mut self, remote: &Remote, Revision(revision): Revision) -> Result<Option<Page>> {
        let answer = loop {
            let Keys { key, end: range_end } = self.unread.last().expect("there is a page left").clone();
            let request =
                pb::RangeRequest { key, range_end, revision, limit: self.limit as i64, ..Default::default() };
            match remote.range(request).await {
                Err(error) if error.message().ends_with("has been compacted") => return Ok(None),
                Err(error) if self.asks_for_fewer_after(&error) => {}
                answer => break answer.map_err(explain)?,
            }
        };
        let kvs: Vec<KeyValue> = answer.kvs.into_iter().map(KeyValue::from).collect();
        let range = self.advance(&kvs, answer.count.try_into()?);
        Ok(Some(Page { range, kvs, current: revision_of(answer.header)? }))
    }

    /// A page's size is guessed from the one before. After small keys, it may be too large to send, or to send in time.
    /// A member of caulk that has no state of its own says so as unavailable.
    fn asks_for_fewer_after(&mut self, error: &Status) -> bool {
        let is_too_large = [Code::ResourceExhausted, Code::DeadlineExceeded].contains(&error.code())
            || error.message().ends_with(&caulk_node::Error::TooLargeToForward.to_string());
        let asks_again = is_too_large && self.limit > 1;
        if asks_again {
            self.limit = if self.limit > FIRST_PAGE_KEYS { FIRST_PAGE_KEYS } else { 1 };
        }
        asks_again
    }

    /// Moves past a page of the next range, which has `count` keys in all. Returns the part that the page covers.
    fn advance(&mut self, page: &[KeyValue], count: usize) -> Keys {
        let range = self.unread.pop().expect("there is a page left");
        let (Some(first), Some(last)) = (page.first(), page.last().filter(|_| count > page.len())) else {
            return range;
        };
        let mut rest = Keys { key: [&last.key[..], &[0]].concat().into(), end: range.end };
        if count > PAGES_WORTH_CUTTING * self.limit {
            // A prefix that is longer than what the whole page shares would hold less than a page.
            let shared = first.key.iter().zip(&last.key).take_while(|(a, b)| a == b).count();
            for cut in (1..=shared).filter_map(|length| end_of_prefix(&last.key[..length])) {
                if rest.end[..] == [0] || cut < rest.end {
                    let end = std::mem::replace(&mut rest.end, cut.into());
                    self.unread.push(Keys { key: rest.end.clone(), end });
                }
            }
        }
        let bytes: usize = page.iter().map(|kv| kv.key.len() + kv.value.len()).sum();
        self.limit = (PAGE_BYTES * page.len() / bytes.max(1)).clamp(1, MOST_PAGE_KEYS.min(4 * self.limit));
        let covered = Keys { key: range.key, end: rest.key.clone() };
        self.unread.push(rest);
        covered
    }
}

/// The first key after all those with this prefix. One that ends in 0xff has the end of a shorter prefix.
fn end_of_prefix(prefix: &[u8]) -> Option<Vec<u8>> {
    let (last, front) = prefix.split_last()?;
    Some([front, &[last.checked_add(1)?]].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pages through these keys, checks that each comes once and in order, and returns how many etcd would count.
    fn counted(keys: impl Iterator<Item = Vec<u8>>) -> usize {
        let value = vec![0; 4000].leak();
        let mut all: Vec<_> = keys
            .map(|key| KeyValue { key: key.into(), value: (&*value).into(), ..Default::default() })
            .collect();
        all.sort_by(|a, b| a.key.cmp(&b.key));
        let (mut pages, mut covered_to, mut read, mut counted) = (Pages::new(), every_key().key, 0, 0);
        while let Some(Keys { key, end }) = pages.unread.last() {
            let rank = |key: &[u8]| all.partition_point(|kv| kv.key < key);
            let (from, to) = (rank(key), if end[..] == [0] { all.len() } else { rank(end) });
            let page = &all[from..to.min(from + pages.limit)];
            let covered = pages.advance(page, to - from);
            assert_eq!((from, covered.key), (read, covered_to));
            (covered_to, read, counted) = (covered.end, read + page.len(), counted + to - from);
        }
        assert_eq!((read, &covered_to[..]), (all.len(), &[0][..]));
        counted
    }

    #[test]
    fn each_key_is_read_once_and_counted_a_few_times() {
        // Plain paging would count each of these keys about 240 times.
        let count = 500_000;
        let numbered = counted((0..count).map(|n| format!("/registry/pods/default/pod-{n:08}").into_bytes()));
        let nested =
            counted((0..count).map(|n| format!("/registry/{}/team-{}/{n}", n % 7, n % 311).into_bytes()));
        assert!(numbered.max(nested) < 40 * count, "{numbered} {nested}");
    }

    #[test]
    fn a_page_that_is_too_large_is_asked_for_again_until_it_has_one_key() {
        let mut pages = Pages { limit: MOST_PAGE_KEYS, ..Pages::new() };
        assert!(!pages.asks_for_fewer_after(&Status::permission_denied("")));
        let error = Status::resource_exhausted("grpc: trying to send message larger than max");
        let limits =
            Vec::from_iter(std::iter::from_fn(|| pages.asks_for_fewer_after(&error).then_some(pages.limit)));
        assert_eq!(limits, [FIRST_PAGE_KEYS, 1]);
    }

    #[test]
    fn no_key_is_missed_at_the_edges_of_a_prefix() {
        let spell = |n: u32| {
            (0..n.ilog2() / 2).map(|digit| [0, 1, 0xfe, 0xff][(n >> (2 * digit) & 3) as usize]).collect()
        };
        let keys: std::collections::BTreeSet<Vec<u8>> = (4..200_000).map(spell).collect();
        counted(keys.into_iter());
    }
}
