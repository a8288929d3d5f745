//! Batches begin small after a pause in the leadership, and double.
//!
//! Clients have a backlog by then. Otherwise every follower's disk would stand idle while a huge batch was built, written and sent.

const FIRST_BATCH_BYTES: usize = 128 << 10;

pub(super) struct SlowStart(usize);

impl Default for SlowStart {
    fn default() -> SlowStart {
        SlowStart(FIRST_BATCH_BYTES)
    }
}

impl SlowStart {
    /// The size at which the batch that now begins is to end, if not before.
    pub fn begin_batch(&mut self) -> usize {
        let next = self.0.saturating_mul(2);
        std::mem::replace(&mut self.0, next)
    }
}

#[test]
fn batches_double_until_there_is_no_limit() {
    let mut start = SlowStart::default();
    let sizes = Vec::from_iter((0..100).map(|_| start.begin_batch()));
    assert_eq!([sizes[0], sizes[4], sizes[99]], [128 << 10, 2 << 20, usize::MAX]);
}
