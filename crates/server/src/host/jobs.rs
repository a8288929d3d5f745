//! Runs the node's jobs on threads that exist only while there is work.
//!
//! A job sleeps on its thread while it waits for the budget. With one pool, an urgent job could wait for a thread that
//! a less urgent one sleeps on. So each class of the budget has threads of its own. Batches have one thread that never
//! ends: they follow each other closely, and the memory that they allocate becomes the store. So have the log's writes.

use super::Budget;
use super::budget::queues::{CLASSES, class_of};
use crate::disk_work::as_job;
use crate::metrics::DiskWait;
use caulk_node::{Done, Job, Priority};
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tokio::sync::Semaphore;

const THREADS_PER_CLASS: usize = 4;
const THREADS_FOR_PAGES: usize = 8;
/// Under the 10 s after which an idle thread ends, so that two take turns, and one of them is free.
const KEPT_THREADS_TURN: Duration = Duration::from_secs(6);

type Task = Box<dyn FnOnce() + Send>;

pub(crate) struct Jobs {
    budget: Budget,
    /// The last is for clients. What queues here is bounded by the node, which counts its jobs.
    threads: [Arc<Semaphore>; CLASSES + 1],
    pages: Arc<Semaphore>,
    batches: mpsc::Sender<Task>,
    writes: mpsc::Sender<Task>,
}

impl Jobs {
    /// What the runtime's pool of blocking threads must be able to give.
    pub const MAX_THREADS: usize = (CLASSES + 1) * THREADS_PER_CLASS + THREADS_FOR_PAGES;

    /// If the system refuses the runtime's pool a thread, the task waits for one that the pool has. With none, tokio panics. So there is
    /// always a task in the pool, which gives its thread up now and then to whatever has queued.
    pub fn keep_a_thread(runtime: tokio::runtime::Handle) {
        runtime.clone().spawn_blocking(move || {
            std::thread::sleep(KEPT_THREADS_TURN);
            Jobs::keep_a_thread(runtime);
        });
    }

    pub fn new(budget: Budget) -> io::Result<Jobs> {
        let threads = std::array::from_fn(|_| Arc::new(Semaphore::new(THREADS_PER_CLASS)));
        Ok(Jobs {
            budget,
            threads,
            pages: Arc::new(Semaphore::new(THREADS_FOR_PAGES)),
            batches: own_thread("batch")?,
            writes: own_thread("write")?,
        })
    }

    pub fn run_here(&self, job: Job) -> Done {
        self.budget.run(job)
    }

    pub fn start(&self, job: Job, finish: impl FnOnce(Done) + Send + 'static) {
        let (priority, budget) = (job.priority, self.budget.clone());
        if priority == Priority::Write {
            // Its calls are put down to their files, as those of the node's own thread are.
            let run = move || {
                DiskWait::watch_this_thread();
                finish(budget.run(job))
            };
            return self.writes.send(Box::new(run)).expect("a panic ends the process");
        }
        let run = move || finish(as_job(job.name, || budget.run(job)));
        if priority == Priority::Batch {
            return self.batches.send(Box::new(run)).expect("a panic ends the process");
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

fn own_thread(name: &str) -> io::Result<mpsc::Sender<Task>> {
    let (sender, tasks) = mpsc::channel::<Task>();
    let thread = std::thread::Builder::new().name(name.into());
    thread.spawn(move || tasks.into_iter().for_each(|task| task()))?;
    Ok(sender)
}
