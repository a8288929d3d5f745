//! How a follower goes about its work. A fleet runs one for each cluster in a single process.

use std::io::{Write, stderr, stdout};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::{Semaphore, watch};

#[derive(Clone)]
pub struct Manner {
    /// Between two full backups.
    pub every: Duration,
    /// This is how finely a time can be told.
    pub ask_every: Duration,
    /// A file of changes is finished after this long, so that it can be shipped.
    pub finish_every: Duration,
    /// A full backup takes one of these, since it is loaded into memory.
    pub turns: Arc<Semaphore>,
    /// It begins each message.
    pub label: String,
    /// Standard output is for JSON alone.
    pub is_json: bool,
    /// Where it tells the time before which every acknowledged write is saved.
    pub complete_at: watch::Sender<Option<SystemTime>>,
}

impl Manner {
    /// Where its words go.
    pub fn out(&self) -> Box<dyn Write + Send> {
        if self.is_json { Box::new(stderr()) } else { Box::new(stdout()) }
    }

    pub fn alone(every: Duration) -> Manner {
        Manner {
            every,
            ask_every: Duration::from_millis(250),
            finish_every: Duration::MAX,
            turns: Semaphore::new(1).into(),
            label: String::new(),
            is_json: false,
            complete_at: watch::Sender::default(),
        }
    }
}
