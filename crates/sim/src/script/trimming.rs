//! What steady writes do to the length of the log, its history, and the number of checkpoints.

use super::args::{Args, Result};
use super::story::Story;

impl Story {
    /// As `fill`, while it follows the leader. Each of `checkpoints`, `longest-log` and `least-history` (in seconds) is given
    /// as a range, and told of if it is outside that. Exact figures would change with every format.
    pub fn follow_log(&mut self, args: &Args) -> Result {
        let keys = args.number("keys")?.ok_or("of how many keys?")?;
        let leader = self.world.leader().ok_or("nobody leads")?;
        let mut seen = Vec::new();
        for number in 0..args.number("puts")?.ok_or("how many puts?")? {
            self.fill_key(number % keys, args.number("bytes")?.unwrap_or(284))?;
            let status = self.world.status(leader).ok_or("the leader has stopped")?;
            seen.push((status.counters.checkpoints_written, status.log_bytes, status.history_s));
        }
        let figures = [
            ("checkpoints", seen.last().zip(seen.first()).map(|(last, first)| last.0 - first.0)),
            ("longest-log", seen.iter().map(|seen| seen.1).max()),
            ("least-history", seen.iter().filter_map(|seen| seen.2).min()),
        ];
        let mut surprises = Vec::new();
        for (name, figure) in figures {
            let Some(range) = args.get(name) else { continue };
            let (low, high) = range.split_once('-').ok_or("a range is like 2-4")?;
            let range = low.parse()?..=high.parse()?;
            if figure.is_none_or(|figure| !range.contains(&figure)) {
                surprises
                    .push(format!("{name} is {}", figure.map_or("not known".into(), |it| it.to_string())));
            }
        }
        Ok(if surprises.is_empty() { "as expected".into() } else { surprises.join("\n") })
    }
}
