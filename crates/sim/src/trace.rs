//! A run's story, for a person to read. Telling it changes nothing in the run.

use caulk_node::Status;
use std::fmt::{self, Write};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    #[default]
    Off,
    /// Faults, changes of state, and what the nodes tell their operator.
    Story,
    /// Also each commit, request and reply.
    Clients,
    /// Also each message, job and call to a disk.
    All,
}

#[derive(Default)]
pub struct Trace {
    pub detail: Detail,
    pub text: String,
    /// How the product prints each node, and how the simulator does.
    pub names: Vec<(String, String)>,
}

impl Trace {
    pub fn write(&mut self, now: Duration, what: fmt::Arguments) {
        let name = |line: String, (member, node): &(String, String)| line.replace(member, node);
        let line = self.names.iter().fold(what.to_string(), name);
        writeln!(self.text, "{:10.4} {line}", now.as_secs_f64()).expect("a string takes anything");
    }
}

/// Evaluates its arguments only if they are wanted.
macro_rules! note {
    ($world:expr, $detail:ident, $($text:tt)+) => {
        if $world.trace.detail >= $crate::trace::Detail::$detail {
            let line = format!($($text)+);
            $world.trace.write($world.now, format_args!("{line}"));
        }
    };
}
pub(super) use note;

/// The part of a status whose changes are worth a line.
pub fn standing(status: &Status) -> String {
    let mut text = format!("{:?} {:?} term {}", status.state, status.role, status.term).to_lowercase();
    let mut add = |present: bool, what: fmt::Arguments| {
        if present {
            write!(text, ", {what}").expect("a string takes anything");
        }
    };
    add(!status.permits.is_empty(), format_args!("permits {}", permits(status)));
    add(status.learner, format_args!("learner"));
    add(status.away.is_some(), format_args!("away {}", status.away.as_deref().unwrap_or_default()));
    add(!status.waiting_for.is_empty(), format_args!("waits for {}", status.waiting_for.join(" ")));
    add(!status.damage.is_empty(), format_args!("damage {:?}", status.damage));
    add(status.loss.is_some(), format_args!("{:?}", status.loss));
    add(status.disk_full, format_args!("disk full"));
    text
}

fn permits(status: &Status) -> String {
    status.permits.iter().map(|trio| trio.concat().replace('n', "")).collect::<Vec<_>>().join(" ")
}
