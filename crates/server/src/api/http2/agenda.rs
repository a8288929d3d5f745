//! What the task of a connection has been woken for.
//!
//! Each of its parts has a waker of its own. So the task looks only at those that have news, and one part that wakes another
//! does not cost the task a further run.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::task::{Context, Wake, Waker};

/// A connection keeps room for so many items while it sleeps.
const KEPT_ITEMS: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Item {
    Socket,
    Orders,
    Inboxes,
    Promises,
    /// By its place in the set.
    Call(u32),
}

pub(super) struct Agenda(Mutex<Due>);

#[derive(Default)]
struct Due {
    items: VecDeque<Item>,
    /// The task, if it has to be woken for the next item.
    sleeper: Option<Waker>,
}

/// Puts one item on the agenda, unless it is there already.
pub(super) struct Bell {
    clapper: Arc<Clapper>,
    waker: Waker,
}

struct Clapper {
    agenda: Arc<Agenda>,
    item: Item,
    has_rung: AtomicBool,
}

impl Agenda {
    pub fn new() -> Arc<Agenda> {
        Arc::new(Agenda(Mutex::default()))
    }

    pub fn bell(self: &Arc<Self>, item: Item) -> Bell {
        let clapper = Arc::new(Clapper { agenda: self.clone(), item, has_rung: false.into() });
        Bell { waker: clapper.clone().into(), clapper }
    }

    /// In the order of ringing. If there is none, the next will wake `task`.
    pub fn next_or_sleep(&self, task: &Waker) -> Option<Item> {
        let mut due = self.0.lock();
        let next = due.items.pop_front();
        if next.is_none() {
            due.items.shrink_to(KEPT_ITEMS);
            due.sleeper = Some(task.clone());
        }
        next
    }
}

impl Bell {
    pub fn ring(&self) {
        self.clapper.wake_by_ref();
    }

    /// For polling its part, once that has been taken off the agenda.
    pub fn answer(&self) -> Context<'_> {
        // An exchange, so that the part sees the news of whoever found it rung already.
        self.clapper.has_rung.swap(false, AcqRel);
        Context::from_waker(&self.waker)
    }
}

impl Wake for Clapper {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.has_rung.swap(true, AcqRel) {
            return;
        }
        let mut due = self.agenda.0.lock();
        due.items.push_back(self.item);
        let sleeper = due.sleeper.take();
        drop(due);
        sleeper.into_iter().for_each(Waker::wake);
    }
}

#[test]
fn items_come_once_and_in_order_and_only_a_sleeping_task_is_woken() {
    let (agenda, outer) = (Agenda::new(), Agenda::new());
    let task = outer.bell(Item::Socket);
    let is_woken = || outer.next_or_sleep(Waker::noop()).is_some();
    let all = || Vec::from_iter(std::iter::from_fn(|| agenda.next_or_sleep(task.answer().waker())));
    let [one, two] = [1, 2].map(|place| agenda.bell(Item::Call(place)));
    [&two, &one, &two].into_iter().for_each(Bell::ring);
    assert_eq!((all(), is_woken()), (vec![Item::Call(2), Item::Call(1)], false));
    one.answer().waker().wake_by_ref();
    assert_eq!((is_woken(), all()), (true, vec![Item::Call(1)]));
}
