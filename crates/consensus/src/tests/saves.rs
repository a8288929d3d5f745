//! When an entry has to wait for a save of the metadata.

use super::rosters::naming;
use super::{chain, config, e, founded, holdings};
use crate::context::Context;
use crate::{Batch, EntryRange, HardState, Log, Records, Rng, Time, Write};

pub fn empty_log(records: Records) -> Context {
    let mut log = Log::new(chain(0), holdings(&[]), Default::default(), e(0), e(0), Vec::new(), founded(5));
    log.adopt(chain(0), e(0), &founded(5));
    Context::new(config(), Time::ZERO, Rng::new(0), HardState { records, ..HardState::default() }, log)
}

fn append(cx: &mut Context, seconds: u64, index: u64) -> Vec<Write> {
    let range = EntryRange { after: e(index - 1), last: e(index) };
    cx.now = Time::from_secs(seconds);
    cx.append(Batch { range, bytes: vec![0; 100].into(), configurations: Vec::new() });
    sync(cx)
}

pub fn sync(cx: &mut Context) -> Vec<Write> {
    let writes = std::iter::from_fn(|| cx.poll_write()).collect();
    let write = cx.begin_sync();
    cx.on_synced(cx.now, write);
    writes
}

/// R10. A forced recovery may have come in the pause, and the time in the entry is by another's clock.
#[test]
fn the_time_is_saved_ahead_of_the_first_entry_after_a_long_pause() {
    let mut cx = empty_log(Records::default());
    let saves_first = |(seconds, index)| {
        let writes = append(&mut cx, seconds, index);
        let mut ahead = writes.iter().take_while(|write| !matches!(write, Write::Put(_)));
        ahead.any(|write| matches!(write, Write::SaveOneCopy { .. }))
    };
    assert_eq!([(1, 1), (11, 2), (22, 3), (23, 4)].map(saves_first), [false, false, true, false]);
}

/// R13. Without that metadata, a write that was misplaced leaves no trace.
#[test]
fn in_a_trio_an_entry_ages_only_with_metadata_that_names_it() {
    let aged_with = |records| {
        let mut cx = empty_log(records);
        append(&mut cx, 1, 1);
        cx.now = Time::from_secs(2);
        cx.save_one_copy(false);
        sync(&mut cx);
        [3, 4].map(|seconds| {
            cx.now = Time::from_secs(seconds);
            cx.aged_up_to(e(1))
        })
    };
    assert_eq!(aged_with(Records::default()), [e(1), e(1)]);
    assert_eq!(aged_with(naming(&[1, 2, 3])), [e(0), e(1)]);
}
