//! The disk has one owner at a time. A write borrows the whole storage for a job, and the node goes on with a view of it.
//!
//! The node can take the storage back at any moment. It then waits for the job, or does the job's work if that has not begun.

use super::{Context, Open};
use crate::config::Clock;
use caulk_consensus::{Holdings, Rng, Time, Write};
use caulk_storage::{self as storage, Failure, Memory, Storage, View};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// What the node does once an errand has been run.
pub type Sequel = Box<dyn FnOnce(&mut Open, &mut Context) -> Result<(), Failure> + Send>;
type Errand = Box<dyn FnOnce(&mut Storage) -> Result<Sequel, Failure> + Send>;

pub struct Lender {
    view: View,
    /// `None` while it is lent.
    home: Option<Box<Storage>>,
    desk: Arc<Mutex<Desk>>,
    errands: Errands,
    /// The files that are out of use.
    removals: Vec<Box<dyn FnOnce() + Send>>,
    recyclable_bytes: Option<u64>,
    rng: Rng,
}

/// Where the storage is while it is lent. Whoever works on it holds the lock.
#[derive(Default)]
enum Desk {
    #[default]
    Empty,
    Ordered(Order),
    Ended(Box<Storage>, Time, Result<Vec<Sequel>, Failure>),
}

struct Order {
    storage: Box<Storage>,
    memory: SharedMemory,
    clock: Arc<dyn Clock>,
    parts: Vec<Write>,
    errands: Errands,
}

/// They are run before a write's parts, or after its sync.
#[derive(Default)]
struct Errands {
    first: Vec<Errand>,
    last: Vec<Errand>,
}

impl Errands {
    fn run_around(
        self,
        parts: Vec<Write>,
        storage: &mut Storage,
        memory: &mut dyn Memory,
    ) -> Result<Vec<Sequel>, Failure> {
        let mut sequels =
            self.first.into_iter().map(|errand| errand(storage)).collect::<Result<Vec<_>, _>>()?;
        parts.into_iter().try_for_each(|part| storage.write(part, memory))?;
        storage.sync()?;
        for errand in self.last {
            sequels.push(errand(storage)?);
        }
        Ok(sequels)
    }
}

fn errand<T: Send + 'static>(
    work: impl FnOnce(&mut Storage) -> Result<T, Failure> + Send + 'static,
    sequel: impl FnOnce(&mut Open, &mut Context, T) -> Result<(), Failure> + Send + 'static,
) -> Errand {
    Box::new(|storage| {
        let result = work(storage)?;
        Ok(Box::new(|open, context| sequel(open, context, result)))
    })
}

impl Desk {
    fn work(&mut self) {
        *self = match std::mem::take(self) {
            Desk::Ordered(Order { mut storage, mut memory, clock, parts, errands }) => {
                let result = errands
                    .run_around(parts, &mut storage, &mut memory)
                    // R6: the process may die before the node has heard of this.
                    .map_err(|it| if it.is_displacement() { it } else { storage.close(it, &mut memory) });
                Desk::Ended(storage, clock.now(), result)
            }
            other => other,
        }
    }
}

impl Lender {
    pub fn new(storage: Storage, seed: u64) -> Lender {
        let (desk, errands, removals, recyclable_bytes) = Default::default();
        let (view, home, rng) = (storage.view(), Some(Box::new(storage)), Rng::new(seed));
        let mut lender = Lender { view, home, desk, errands, removals, recyclable_bytes, rng };
        lender.at_home(|_| ());
        lender
    }

    /// Does nothing while the storage is lent.
    pub fn at_home<T>(&mut self, act: impl FnOnce(&mut Storage) -> T) -> Option<T> {
        let storage = self.home.as_mut()?;
        let result = act(storage);
        self.view = storage.view();
        self.removals.extend(storage.take_removals().map(|remove| Box::new(remove) as _));
        Some(result)
    }

    /// `None` while it is lent.
    pub fn home(&self) -> Option<&Storage> {
        self.home.as_deref()
    }

    /// Has `work` done with the next write, after all that consensus has asked for by then. The node then does the `sequel`.
    pub fn errand<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Storage) -> Result<T, Failure> + Send + 'static,
        sequel: impl FnOnce(&mut Open, &mut Context, T) -> Result<(), Failure> + Send + 'static,
    ) {
        self.errands.last.push(errand(work, sequel));
    }

    /// The same, but before all that consensus has asked for.
    pub fn errand_first<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Storage) -> Result<T, Failure> + Send + 'static,
        sequel: impl FnOnce(&mut Open, &mut Context, T) -> Result<(), Failure> + Send + 'static,
    ) {
        self.errands.first.push(errand(work, sequel));
    }

    pub fn has_errands(&self) -> bool {
        !(self.errands.first.is_empty() && self.errands.last.is_empty())
    }

    /// Returns the work of writing and syncing `parts`, and then running the errands.
    pub(super) fn lend(&mut self, context: &Context, parts: Vec<Write>) -> impl FnOnce() + Send + use<> {
        let mut storage = self.home.take().expect("one write is in flight at a time");
        self.recyclable_bytes.take().into_iter().for_each(|bytes| storage.set_recyclable_bytes(bytes));
        let (memory, clock) = (context.memory.clone(), context.machine.clock.clone());
        let order = Order { storage, memory, clock, parts, errands: std::mem::take(&mut self.errands) };
        // Each write has its own, so that a job which comes late finds nothing to do.
        self.desk = Arc::new(Mutex::new(Desk::Ordered(order)));
        let desk = self.desk.clone();
        move || lock(&desk).work()
    }

    /// Waits until that work is done.
    pub fn take_back(&mut self, clock: &dyn Clock) -> Result<Vec<Sequel>, Failure> {
        let mut desk = lock(&self.desk);
        desk.work();
        let Desk::Ended(storage, at, result) = std::mem::take(&mut *desk) else { return Ok(Vec::new()) };
        drop(desk);
        clock.catch_up_with(at);
        self.home = Some(storage);
        self.at_home(|_| ());
        result
    }

    /// After a failure, which is seen only while the storage is at home.
    pub fn into_storage(mut self) -> Storage {
        *self.home.take().expect("a write gives the storage back before its failure")
    }

    pub fn take_removal(&mut self) -> Option<impl FnOnce() + Send + use<>> {
        self.removals.pop()
    }

    /// See [`Storage::temporary_name`].
    pub fn temporary_name(&mut self) -> String {
        storage::temporary_name(self.rng.draw())
    }

    /// See [`Storage::set_recyclable_bytes`].
    pub fn set_recyclable_bytes(&mut self, bytes: u64) {
        self.recyclable_bytes = Some(bytes);
    }

    /// See [`Storage::release_space`].
    pub fn release_space(&mut self) {
        self.chore(Storage::release_space);
    }

    /// See [`Storage::release_indexes`].
    pub fn release_indexes(&mut self) {
        self.chore(Storage::release_indexes);
    }

    /// See [`Storage::renew_reserve`].
    pub fn renew_reserve(&mut self) {
        if self.view.wants_reserve() {
            self.errand(Storage::renew_reserve, |_, _, ()| Ok(()));
        }
    }

    /// See [`Storage::release_stock`].
    pub fn release_stock(&mut self, kept: u64) {
        if self.view.unwritten().end > self.view.unwritten().start + kept {
            self.chore(move |storage| storage.release_stock(kept));
        }
    }

    /// See [`Storage::distrust_adopted_maps`].
    pub fn distrust_adopted_maps(&mut self, held: &Holdings) {
        let held = held.clone();
        self.chore(move |storage| storage.distrust_adopted_maps(&held));
    }

    fn chore(&mut self, work: impl FnOnce(&mut Storage) + Send + 'static) {
        let work = move |storage: &mut Storage| {
            work(storage);
            Ok(())
        };
        self.errand(work, |_, _, ()| Ok(()));
    }
}

impl std::ops::Deref for Lender {
    type Target = View;

    fn deref(&self) -> &View {
        &self.view
    }
}

/// No write outlives its opening of the disk: one that has begun is waited for, and any other never begins.
impl Drop for Lender {
    fn drop(&mut self) {
        *lock(&self.desk) = Desk::Empty;
    }
}

/// The machine's memory, which a write takes along. The node uses it only while none is in flight.
#[derive(Clone)]
pub struct SharedMemory(Arc<Mutex<Box<dyn Memory>>>);

impl SharedMemory {
    pub fn new(memory: Box<dyn Memory>) -> SharedMemory {
        SharedMemory(Arc::new(Mutex::new(memory)))
    }
}

impl Memory for SharedMemory {
    fn machine(&self) -> u64 {
        lock(&self.0).machine()
    }

    fn is_clone(&self) -> bool {
        lock(&self.0).is_clone()
    }

    fn load(&mut self) -> Option<Vec<u8>> {
        lock(&self.0).load()
    }

    fn is_inherited(&self) -> bool {
        lock(&self.0).is_inherited()
    }

    fn store(&mut self, memo: &[u8]) -> io::Result<()> {
        lock(&self.0).store(memo)
    }

    fn delete(&mut self) -> io::Result<()> {
        lock(&self.0).delete()
    }
}

/// A panic ends the process. Only the simulator goes on, to report it.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
