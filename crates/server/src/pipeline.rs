//! Reads on one thread, decodes on several, and applies on one more, in the order of reading.
//!
//! All but the reading is done by new threads, because the allocator lets others reuse a thread's memory once it has
//! ended. Each thread of a pool would otherwise keep room for a state of its own.

use std::sync::mpsc::sync_channel;
use std::thread;

/// More would wait for the reader.
const MOST_DECODERS: usize = 4;
/// How far the reader may be ahead, apart from what is being decoded.
const READS_AHEAD: usize = 4;

/// As many as this process has processors for, beside the reader.
pub(crate) fn usual_decoders() -> usize {
    thread::available_parallelism().map_or(0, |count| count.get() - 1).min(MOST_DECODERS)
}

/// Goes on until `apply` returns false. With no `decoders`, the thread that applies also decodes. If the system has too few
/// threads to give, the caller does it all.
pub(crate) fn run<T: Send, U: Send>(
    mut reads: impl Iterator<Item = T>,
    decoders: usize,
    decode: impl Fn(T) -> U + Sync,
    mut apply: impl FnMut(U) -> bool + Send,
) {
    if run_on_threads(&mut reads, decoders, &decode, &mut apply).is_err() {
        reads.map(decode).all(apply);
    }
}

/// Fails, before it has read anything, if a thread cannot be started.
fn run_on_threads<T: Send, U: Send>(
    reads: impl Iterator<Item = T>,
    decoders: usize,
    decode: &(impl Fn(T) -> U + Sync),
    apply: impl FnMut(U) -> bool + Send,
) -> std::io::Result<()> {
    thread::scope(|scope| {
        let mut lanes = Vec::new();
        if decoders == 0 {
            let (lane, raw) = sync_channel(READS_AHEAD);
            thread::Builder::new().spawn_scoped(scope, move || raw.into_iter().map(decode).all(apply))?;
            lanes.push(lane);
        } else {
            // Reads are dealt to the lanes in turn, and collected in the same turn.
            let mut ends = Vec::new();
            for _ in 0..decoders {
                let ((lane, raw), (sender, end)) = (sync_channel(READS_AHEAD / decoders), sync_channel(1));
                thread::Builder::new().spawn_scoped(scope, move || {
                    raw.into_iter().all(|read| sender.send(decode(read)).is_ok())
                })?;
                lanes.push(lane);
                ends.push(end);
            }
            thread::Builder::new().spawn_scoped(scope, move || {
                ends.iter().cycle().map_while(|end| end.recv().ok()).all(apply)
            })?;
        }
        _ = reads.zip(lanes.iter().cycle()).try_for_each(|(read, lane)| lane.send(read));
        Ok(())
    })
}

#[test]
fn all_is_applied_in_order_and_little_is_read_after_a_refusal() {
    for (decoders, last) in (0..=MOST_DECODERS).flat_map(|decoders| [0, 7, 5000].map(|last| (decoders, last)))
    {
        let (mut applied, mut read) = (Vec::new(), 0);
        let apply = |doubled| {
            applied.push(doubled);
            doubled < 2 * last
        };
        run((0..1000).inspect(|_| read += 1), decoders, |number| 2 * number, apply);
        assert!(applied.iter().copied().eq((0..1000).take(last + 1).map(|number| 2 * number)));
        assert!(read <= last + 20);
    }
}
