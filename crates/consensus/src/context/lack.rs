//! R16: how far a voter's log may have holes, now or after a power loss. It acknowledges those too, so they must not pass for copies.

use crate::write_number::{Ageing, WriteNumber};
use crate::{Offset, Time};
use std::time::Duration;

#[derive(Default)]
pub struct Lack {
    to: Offset,
    /// Where the newest hole ends, once the write that filled the later ones has aged.
    next: Option<(Offset, WriteNumber, Ageing)>,
}

impl Lack {
    /// The newest hole ends at `newest`, and `last_fill` was the last write that filled one. A write ages over `span`.
    pub fn watch(
        &mut self,
        newest: Offset,
        last_fill: WriteNumber,
        is_synced: impl Fn(WriteNumber) -> bool,
        (now, span): (Time, Duration),
    ) {
        self.next.take_if(|&mut (end, ..)| end < newest);
        self.to = self.to.max(newest);
        if newest < self.to {
            let (end, write, ageing) =
                self.next.get_or_insert((newest, last_fill, Ageing::InFlight(last_fill)));
            if is_synced(*write) {
                ageing.on_synced(*write, now + span);
            }
            if ageing.is_done(now) {
                (self.to, self.next) = (*end, None);
            }
        }
    }

    pub fn to(&self) -> Offset {
        self.to
    }
}

#[test]
fn a_hole_counts_until_its_fill_has_aged_whatever_older_ones_remain() {
    let (mut lack, fill) = (Lack::default(), WriteNumber::default().next());
    let mut watch = |newest, is_synced: bool, second| {
        lack.watch(newest, fill, |_| is_synced, (Time::from_secs(second), Time::from_secs(3)));
        lack.to()
    };
    assert_eq!([watch(90, true, 0), watch(10, false, 1), watch(10, false, 9)], [90; 3]);
    assert_eq!([watch(10, true, 10), watch(10, true, 12), watch(10, true, 13)], [90, 90, 10]);
    assert_eq!(
        [watch(0, true, 14), watch(5, true, 16), watch(5, true, 18), watch(5, true, 19)],
        [10, 10, 10, 5]
    );
}
