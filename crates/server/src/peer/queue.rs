//! What waits for one connection.
//!
//! Forwarded requests and their responses share a connection with the log's messages. If they could fill it, a follower
//! on a slow link would get no entries. It would then forward its reads too, and their answers would fill the link
//! further. So the queue is sent in turns, and only a few forwarded messages go in each.

use std::collections::VecDeque;

/// Past this, what comes next is dropped. Consensus's own flow control stays well below it.
const MAX_BYTES: usize = 32 << 20;
/// What a queued message costs beyond its bytes.
const OVERHEAD_BYTES: usize = 64;
const FORWARDED_BYTES_PER_TURN: usize = 1 << 20;

pub(super) struct Queue<M> {
    /// The next turn, in the order in which it was sent.
    turn: Vec<M>,
    turn_bytes: usize,
    turn_forwarded_bytes: usize,
    /// The forward batches that have no room in it, each with its cost.
    backlog: VecDeque<(M, usize)>,
    backlog_bytes: usize,
}

impl<M> Default for Queue<M> {
    fn default() -> Queue<M> {
        Queue {
            turn: Vec::new(),
            turn_bytes: 0,
            turn_forwarded_bytes: 0,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
        }
    }
}

impl<M> Queue<M> {
    /// Returns false if the message is dropped.
    pub fn push(&mut self, message: M, size: usize, is_forward_batch: bool) -> bool {
        let cost = size + OVERHEAD_BYTES;
        let must_wait = is_forward_batch && self.turn_forwarded_bytes >= FORWARDED_BYTES_PER_TURN;
        if must_wait && self.backlog_bytes < MAX_BYTES {
            self.backlog_bytes += cost;
            self.backlog.push_back((message, cost));
        } else if !must_wait && self.turn_bytes < MAX_BYTES {
            self.add_to_turn(message, cost, is_forward_batch);
        } else {
            return false;
        }
        true
    }

    pub fn take_turn(&mut self) -> Vec<M> {
        let turn = std::mem::take(&mut self.turn);
        (self.turn_bytes, self.turn_forwarded_bytes) = (0, 0);
        while self.turn_forwarded_bytes < FORWARDED_BYTES_PER_TURN
            && let Some((forwarded, cost)) = self.backlog.pop_front()
        {
            self.backlog_bytes -= cost;
            self.add_to_turn(forwarded, cost, true);
        }
        turn
    }

    pub fn len(&self) -> usize {
        self.turn.len() + self.backlog.len()
    }

    pub fn is_empty(&self) -> bool {
        self.turn.is_empty()
    }

    fn add_to_turn(&mut self, message: M, cost: usize, is_forward_batch: bool) {
        self.turn_bytes += cost;
        self.turn_forwarded_bytes += if is_forward_batch { cost } else { 0 };
        self.turn.push(message);
    }
}

#[test]
fn forward_batches_keep_their_order_and_neither_delay_nor_crowd_out_an_acknowledgement() {
    let (mut queue, acknowledgement) = (Queue::default(), 100);
    assert_eq!((0..40).filter(|&forwarded| queue.push(forwarded, 1 << 20, true)).count(), 33);
    assert!(queue.push(acknowledgement, 10, false));
    assert_eq!(queue.take_turn(), [0, acknowledgement]);
    assert!(queue.push(40, 10, true));
    let rest = std::iter::from_fn(|| (!queue.is_empty()).then(|| queue.take_turn()));
    assert!(rest.flatten().eq((1..33).chain([40])));
}
