//! Runs the node's jobs on threads that exist only while there is work.
//!
//! A job sleeps on its thread while it waits for the budget. With one pool, an urgent job could wait for a thread that
//! a less urgent one sleeps on. So each class of the budget has threads of its own. Batches have one thread that never
//! ends: they follow each other closely, and the memory that they allocate becomes the store.

use super::Budget;
use super::schedule::{CLASSES, class_of};
use caulk_node::{Done, Job, Priority};
use std::cell::OnceCell;
use std::sync::{Arc, mpsc};
use tokio::sync::Semaphore;

const THREADS_PER_CLASS: usize = 4;
const THREADS_FOR_PAGES: usize = 8;

type Task = Box<dyn FnOnce() + Send>;

pub(crate) struct Jobs {
    budget: Budget,
    /// The last is for clients. What queues here is bounded by the node, which counts its jobs.
    threads: [Arc<Semaphore>; CLASSES + 1],
    pages: Arc<Semaphore>,
    batches: OnceCell<mpsc::Sender<Task>>,
}

impl Jobs {
    /// What the runtime's pool of blocking threads must be able to give.
    pub const MAX_THREADS: usize = (CLASSES + 1) * THREADS_PER_CLASS + THREADS_FOR_PAGES;

    pub fn new(budget: Budget) -> Jobs {
        let threads = std::array::from_fn(|_| Arc::new(Semaphore::new(THREADS_PER_CLASS)));
        Jobs { budget, threads, pages: Arc::new(Semaphore::new(THREADS_FOR_PAGES)), batches: OnceCell::new() }
    }

    pub fn start(&self, job: Job, finish: impl FnOnce(Done) + Send + 'static) {
        let (priority, budget) = (job.priority, self.budget.clone());
        let run = move || finish(job.run(&mut budget.claim(priority)));
        if priority == Priority::Batch {
            return self
                .batches
                .get_or_init(batch_thread)
                .send(Box::new(run))
                .expect("a panic ends the process");
        }
        let threads = match priority {
            Priority::Page => self.pages.clone(),
            _ => self.threads[class_of(priority).unwrap_or(CLASSES)].clone(),
        };
        tokio::spawn(async move {
            let permit = threads.acquire_owned().await;
            tokio::task::spawn_blocking(move || {
                run();
                drop(permit);
            });
        });
    }
}

fn batch_thread() -> mpsc::Sender<Task> {
    let (sender, tasks) = mpsc::channel::<Task>();
    let thread = std::thread::Builder::new().name("batch".into());
    thread.spawn(move || tasks.into_iter().for_each(|task| task())).expect("the system has another thread");
    sender
}
