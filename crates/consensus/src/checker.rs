//! R5: a witness reads its own copy of the commits that a recovering node lacks, so that the node may acknowledge without them.
//!
//! A whole rack asks for much the same at once. So there is one read at a time, and what it finds serves them all.
//! The newest log comes first, since a node that has lost no older entry needs no more.

use crate::context::Context;
use crate::message::{Check, Note};
use crate::{Config, Member, Offset, PerMember, Spans, Task, Time};

/// The most that one request may name, in I/O units and in spans. A node that lacks more first repairs some of it.
const MOST_UNITS: u64 = 128;
const MOST_SPANS: usize = 1024;
/// What a start leaves unread, and a little for the commits that it has missed.
const NEWEST_UNITS: u64 = 10;

/// Where the part of the log begins that every returning node asks for.
pub fn newest_from(cx: &Context) -> Offset {
    cx.log.commit().end.saturating_sub(NEWEST_UNITS * cx.config.io_unit_bytes)
}

pub fn is_within_bounds(spans: &Spans, config: &Config) -> bool {
    spans.iter().count() <= MOST_SPANS && spans.bytes_in(0..Offset::MAX) <= MOST_UNITS * config.io_unit_bytes
}

#[derive(Default)]
pub struct Checker {
    /// Each peer's last request, until it is answered or dropped. A peer that still wants it asks again.
    waiting: PerMember<Option<Check>>,
    is_reading: bool,
    /// What has lately been found intact, and when that is too long ago to be told to anyone who asks.
    intact: Spans,
    stale_at: Time,
}

impl Checker {
    pub fn on_request(&mut self, from: Member, check: Check, cx: &mut Context) {
        if is_within_bounds(&check.spans, &cx.config) {
            if self.stale_at <= cx.now && !self.is_reading {
                self.intact = Spans::default();
            }
            self.waiting[from] = Some(check);
            self.advance(cx);
        }
    }

    /// A read has ended. With `None`, it met damage.
    pub fn on_read(&mut self, intact: Option<Spans>, cx: &mut Context) {
        let Some(spans) = intact else { return *self = Checker::default() };
        if self.intact.is_empty() {
            self.stale_at = cx.now + cx.patience();
        }
        spans.iter().for_each(|span| self.intact.insert(span));
        self.is_reading = false;
        self.advance(cx);
    }

    fn advance(&mut self, cx: &mut Context) {
        let mut wanted = Vec::new();
        for peer in cx.book.members().iter() {
            let Some(check) = self.waiting[peer].take() else { continue };
            match self.unread(&check, cx) {
                Some(unread) if unread.is_empty() => {
                    cx.note(peer, Note::Checked(check.recovery, check.spans))
                }
                Some(unread) => {
                    wanted.push(unread);
                    self.waiting[peer] = Some(check);
                }
                None => {}
            }
        }
        if let Some(least) = wanted.into_iter().min_by_key(|spans| spans.bytes_in(0..Offset::MAX))
            && !std::mem::replace(&mut self.is_reading, true)
        {
            let mut newest = least.clone();
            newest.remove(0..newest_from(cx));
            cx.out.start(Task::Check(if newest.is_empty() { least } else { newest }));
        }
    }

    /// What is left to read for `check`. `None` if this node does not hold it all.
    fn unread(&self, Check { upto, spans, .. }: &Check, Context { log, .. }: &Context) -> Option<Spans> {
        let mut owed = spans.clone();
        owed.remove(0..log.trim().end);
        let is_known =
            log.is_anchored() && log.chain().allows(*upto) && owed.bytes_in(upto.end..Offset::MAX) == 0;
        (is_known && owed.iter().all(|span| log.holes().touching(span).next().is_none()))
            .then(|| owed.without(&self.intact))
    }
}

#[test]
fn the_newest_log_is_read_before_an_old_entry_that_was_asked_for_with_it() {
    use crate::tests::{chain, config, e, founded, holdings, n};
    let held = holdings(&Vec::from_iter(1..=5000));
    let mut log =
        crate::Log::new(chain(5000), held, Default::default(), e(0), e(5000), Vec::new(), founded(3));
    log.adopt(chain(5000), e(0), &founded(3));
    let mut cx = Context::new(config(), Time::ZERO, crate::Rng::new(0), Default::default(), log);
    cx.review_members();
    let (old, newest) = (0..e(1).end, e(4999).end..e(5000).end);
    let (recovery, spans) =
        (crate::nonces::RecoveryId::draw(&mut cx.rng), Spans::from_iter([old, newest.clone()]));
    Checker::default().on_request(n(2), Check { recovery, upto: e(5000), spans }, &mut cx);
    assert!(matches!(cx.poll_task(), Some(Task::Check(spans)) if spans.iter().eq([newest])));
}
