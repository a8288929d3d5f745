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

/// n2 is damaged while it is down, in log that is trimmed before its scrubber comes there. A saved map has such a segment recycled
/// unread, and the write that puts it in stock is still in flight when the scrubber turns to the blank space. Which segment that is
/// depends on where the trims fall, so several lengths are tried.
#[test]
fn the_first_scrub_checks_a_segment_that_is_just_going_into_stock() {
    let puts = String::from_iter((0..12).map(|key| format!("put k{key}=1\nfill puts=7 bytes=100\n")));
    let zeros = String::from_iter((0..12).map(|key| format!("zero n2 at=k{key} header\n")));
    for (first, second) in [(115, 45), (130, 45), (145, 30), (160, 30)] {
        let script = [
            "cluster 5 retain=262144 segment=4096 stock=2 index=8192 verify-tail\nfill puts=760 bytes=100\n",
            &puts,
            "fill puts=330 bytes=100\nwait 3s\ncrash n2\n",
            &zeros,
            &format!(
                "hold-jobs n2 named=scrub\nrestart n2\nwait 3s\nfill puts={first} bytes=100\nwait 15s\n"
            ),
            &format!("hold-jobs n2 named=prepare too\nfill puts={second} bytes=100\nwait 15s\n"),
            "release-jobs n2\nhold-jobs n2 named=write\nwait 3s\nrelease-jobs n2\nwait 10s\ninspect n2\n---\n",
        ];
        let output = goldenscript::generate(&mut super::Runner(None), &script.concat()).expect("it runs");
        assert!(output.ends_with("n2's disk is whole\n"), "{output}");
    }
}
