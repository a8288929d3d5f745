//! What the operator hears of clients that were turned away: lines in the log, metrics, and `/status`.

use super::Source;
use crate::logging::Throttle;
use crate::metrics::Metrics;
use caulk_node::{Overload, OverloadCause};
use parking_lot::Mutex;
use std::fmt::Arguments;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// For so long after it last shed load, a node reports that it is overloaded. A person needs time to ask.
const REPORTED_FOR: Duration = Duration::from_secs(30);

pub(crate) struct Refusals {
    metrics: Arc<Metrics>,
    throttle: Throttle,
    /// The latest for each cause.
    shed: Mutex<Vec<(OverloadCause, Option<Source>, Instant)>>,
}

impl Refusals {
    pub fn new(metrics: Arc<Metrics>) -> Refusals {
        Refusals { metrics, throttle: Throttle::default(), shed: Mutex::default() }
    }

    /// A warning that a client can cause at will, so each `kind` is logged at a bounded rate.
    pub fn log(&self, kind: &'static str, line: Arguments) {
        self.throttle.warn(kind, line);
    }

    /// Counts and logs a connection that was refused, or closed against its client's will.
    pub fn connection(&self, kind: &'static str, line: Arguments) {
        self.metrics.connections_refused.add(1);
        self.log(kind, line);
    }

    /// Something was refused for lack of room. `source` is the one that had more than its share, if that is known.
    pub fn shed(&self, cause: OverloadCause, source: Option<Source>) {
        self.metrics.shed.add(1);
        let mut shed = self.shed.lock();
        shed.retain(|&(other, ..)| other != cause);
        shed.push((cause, source, Instant::now()));
    }

    pub fn overloads(&self) -> Vec<Overload> {
        let shed = self.shed.lock();
        let recent = shed.iter().filter(|(.., at)| at.elapsed() < REPORTED_FOR);
        recent
            .map(|&(cause, source, _)| Overload { cause, source: source.map(|it| it.to_string()) })
            .collect()
    }
}
