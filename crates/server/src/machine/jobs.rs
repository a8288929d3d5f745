//! Runs the node's jobs on threads that exist only while there is work.
//!
//! A job sleeps on its thread while it waits for the budget. Each class of the budget therefore has threads of
//! its own, and no job can wait for a thread behind a less urgent one.

use super::Budget;
use super::ledger::{CLASSES, class_of};
use caulk_node::{Done, Job};
use std::sync::Arc;
use tokio::sync::Semaphore;

const THREADS_PER_CLASS: usize = 4;

pub(crate) struct Jobs {
    budget: Budget,
    /// The last is for clients. What queues here is bounded by the node, which counts its jobs.
    threads: [Arc<Semaphore>; CLASSES + 1],
}

impl Jobs {
    /// What the runtime's pool of blocking threads must be able to give.
    pub const MAX_THREADS: usize = (CLASSES + 1) * THREADS_PER_CLASS;

    pub fn new(budget: Budget) -> Jobs {
        Jobs { budget, threads: std::array::from_fn(|_| Arc::new(Semaphore::new(THREADS_PER_CLASS))) }
    }

    pub fn start(&self, job: Job, finish: impl FnOnce(Done) + Send + 'static) {
        let threads = self.threads[class_of(job.priority).unwrap_or(CLASSES)].clone();
        let budget = self.budget.clone();
        tokio::spawn(async move {
            let permit = threads.acquire_owned().await;
            tokio::task::spawn_blocking(move || {
                let mut claim = budget.claim(job.priority);
                finish(job.run(&mut claim));
                drop(permit);
            });
        });
    }
}
