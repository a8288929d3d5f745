//! Work that is too slow for the node's own thread.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

/// Who goes first when the nodes of a machine compete for its disk and link. Lower is sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Writing the log. A node has one at a time, and it must never wait for a thread.
    Write,
    /// Building a batch, for which every write waits. It only computes, and a leader has one at a time.
    Batch,
    /// A client waits for it, or soon will. Never held back.
    Client,
    /// The same, for the old versions of one page of a list. It mostly waits for short reads, so more run at once.
    Page,
    /// It gives a cluster its quorum back. The node that lacked least when its repair began goes first.
    Quorum {
        /// What the node lacked when its repair began.
        lacking_bytes: u64,
    },
    /// Other repair, and catching up.
    Repair,
    /// Loading the state of a follower. The one that is least behind goes first: each chases a log that grows, and
    /// all of them at once would spend the disk on keeping their distance.
    Loading {
        /// How much of the committed log it has yet to apply.
        behind_bytes: u64,
    },
    /// Preparing a segment well before the log needs it, a backfill, or reading the values of a cold state.
    Room,
    /// Writing a checkpoint.
    Checkpoint,
    /// Verifying what nobody has asked for.
    Scrub,
}

/// A job's claim on the machine's budget.
pub trait Pace {
    /// Returns once `bytes` may be moved.
    fn spend(&mut self, bytes: u64);
    /// Pauses in proportion to the work done since the last `spend`, so that the log's writes seldom find the
    /// disk busy with it. A job loses a few seconds that way, and more only as it moves more bytes.
    fn make_way(&mut self);

    /// Once `flag` is set, the rest of the work has `priority`, even if it is waiting for its turn then. Of several, the highest holds.
    fn raise_when(&mut self, _flag: Arc<AtomicBool>, _priority: Priority) {}

    /// For a checkpoint: waits until few of the machine's nodes are writing one, and clients have no backlog. It waits for some
    /// seconds at most, and not once it `is_urgent` or has been raised.
    fn take_turn(&mut self, _is_urgent: &AtomicBool) {}

    /// For work that is optional: whether `bytes` could be moved before the claim runs out.
    fn allows(&mut self, _bytes: u64) -> bool {
        true
    }

    /// Pays for each of `reads`, and gives it to `apply`, until that returns false. With a thread to spare, the next
    /// few are read meanwhile, and with more, several are [decoded](Read::decode) at once.
    fn read_ahead(
        &mut self,
        reads: &mut dyn Iterator<Item = Read>,
        apply: &mut (dyn FnMut(Read) -> bool + Send),
    ) {
        for read in reads {
            self.spend(read.bytes);
            if !apply(read) {
                break;
            }
        }
    }
}

/// For work on the node's own thread, which must not sleep.
pub(crate) struct Unpaced;

impl Pace for Unpaced {
    fn spend(&mut self, _bytes: u64) {}

    fn make_way(&mut self) {}
}

/// What a job has read, on its way through [`Pace::read_ahead`].
pub struct Read {
    /// Its size on the disk.
    pub bytes: u64,
    found: Untyped,
    decoder: Option<Box<dyn FnOnce(Untyped) -> Untyped + Send>>,
}

type Untyped = Box<dyn Any + Send>;

impl Read {
    /// Whether [`Read::decode`] has anything to do.
    pub fn is_raw(&self) -> bool {
        self.decoder.is_some()
    }

    /// Does the work on it that depends on no other read. If this is not called, that is done as it is applied.
    pub fn decode(self) -> Read {
        let Some(decoder) = self.decoder else { return self };
        Read { bytes: self.bytes, found: decoder(self.found), decoder: None }
    }
}

/// [`Pace::read_ahead`] for reads of one type, each with its size. It stops at the first error.
pub(crate) fn read_ahead<T: Any + Send, E: Send>(
    pace: &mut dyn Pace,
    reads: impl Iterator<Item = (T, u64)>,
    apply: impl FnMut(T) -> Result<(), E> + Send,
) -> Result<(), E> {
    apply_reads(
        pace,
        reads.map(|(found, bytes)| Read { bytes, found: Box::new(found), decoder: None }),
        apply,
    )
}

/// The same, for reads that each go through `decode` first. That may happen to several at once.
pub(crate) fn decode_ahead<T: Any + Send, U: Any + Send, E: Send>(
    pace: &mut dyn Pace,
    reads: impl Iterator<Item = (T, u64)>,
    decode: impl Fn(T) -> U + Clone + Send + 'static,
    apply: impl FnMut(U) -> Result<(), E> + Send,
) -> Result<(), E> {
    let reads = reads.map(|(found, bytes)| {
        let decode = decode.clone();
        let decoder = Box::new(move |found| Box::new(decode(unbox(found))) as Untyped);
        Read { bytes, found: Box::new(found), decoder: Some(decoder) }
    });
    apply_reads(pace, reads, apply)
}

fn apply_reads<T: Any, E: Send>(
    pace: &mut dyn Pace,
    mut reads: impl Iterator<Item = Read>,
    mut apply: impl FnMut(T) -> Result<(), E> + Send,
) -> Result<(), E> {
    let mut result = Ok(());
    pace.read_ahead(&mut reads, &mut |read| {
        result = apply(unbox(read.decode().found));
        result.is_ok()
    });
    result
}

fn unbox<T: Any>(found: Untyped) -> T {
    *found.downcast().expect("it was boxed as that type")
}

/// Run it on any thread, in any order with other jobs, and hand the result to `Node::handle_done`.
pub struct Job {
    /// For logs and traces.
    pub name: &'static str,
    /// Its place in the machine's budget.
    pub priority: Priority,
    work: Work,
}

type Work = Box<dyn FnOnce(&mut dyn Pace) -> Done + Send>;

/// What a job found. Each half of the node has its own type for that, and takes back only its own.
pub struct Done(Box<dyn Any + Send>);

impl Job {
    pub(crate) fn new<T: Any + Send>(
        name: &'static str,
        priority: Priority,
        work: impl FnOnce(&mut dyn Pace) -> T + Send + 'static,
    ) -> Job {
        Job { name, priority, work: Box::new(|pace| Done(Box::new(work(pace)))) }
    }

    /// Does the work, and waits on `pace` before each large read or write.
    pub fn run(self, pace: &mut dyn Pace) -> Done {
        (self.work)(pace)
    }
}

impl Done {
    pub(crate) fn take<T: Any>(self) -> Result<T, Done> {
        self.0.downcast().map(|result| *result).map_err(Done)
    }
}
