//! Steady writes while something keeps starting afresh: a term, a trio, a process, or the opening of a disk.

use super::args::{Args, Result};
use super::story::Story;
use crate::dice::millis;
use crate::disk::Faults;
use crate::fault_kinds::Kill;
use crate::nodes::NodeSet;
use crate::process::Input;
use std::time::Duration;

const PUT_EVERY: Duration = Duration::from_millis(50);

impl Story {
    /// `churn n3 n4 by=crashes every=2s for=60s` strikes each of these so often, in turn, and undoes that `after` a moment. With no
    /// nodes it strikes the leader. No put waits for another. It tells of a disk that takes up more than the manual states.
    pub fn churn(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (every, lasts) =
            args.time("every")?.zip(args.time("for")?).ok_or("how often, and for how long?")?;
        let (by, after) = (args.get("by").ok_or("by what?")?, args.time("after")?.unwrap_or(millis(100)));
        let (end, first_commit) = (self.world.now + lasts, self.world.oracle.newest_commit().end);
        self.world.disk_use.grace = Some(Duration::ZERO);
        let mut victims = Vec::from_iter(nodes.iter()).into_iter().cycle();
        let (mut strike_at, mut struck, mut key) = (self.world.now, Vec::new(), 0);
        while self.world.now < end || !struck.is_empty() {
            let now = self.world.now;
            if strike_at <= now
                && now < end
                && let Some(member) = victims.next().or(self.world.leader())
            {
                strike_at = now + every / nodes.iter().count().max(1) as u32;
                struck.push((now + after, member));
                self.strike(member, by, true)?;
            }
            for (_, member) in Vec::from_iter(struck.extract_if(.., |(until, _)| *until <= now)) {
                self.strike(member, by, false)?;
            }
            let unharmed = self.world.serving().filter(|member| struck.iter().all(|it| it.1 != member));
            if let Some(member) =
                self.world.leader().filter(|&it| unharmed.contains(it)).or(unharmed.iter().next())
            {
                key = (key + 1) % 8;
                self.send_fill(member, key, 284);
            }
            self.world.run_for(PUT_EVERY)?;
        }
        // Far more than a disk of the stated size could take without deleting.
        let has_grown =
            self.world.oracle.newest_commit().end - first_commit > 2 * self.world.stated_disk_bytes();
        Ok(if has_grown { "twice the stated disk was written" } else { "too little was written" }.into())
    }

    fn strike(&mut self, member: crate::nodes::NodeId, by: &str, begins: bool) -> Result<()> {
        let world = &mut self.world;
        match (by, begins) {
            ("crashes", true) => world.kill(member, Kill::Crash)?,
            ("power-losses", true) => {
                let remains = crate::disk::Remains::All;
                world.kill(member, Kill::PowerLoss { forget: Duration::ZERO, remains })?
            }
            ("crashes" | "power-losses", false) => world.start_all(NodeSet::default().with(member))?,
            ("handovers", true) => world.deliver(member, Input::TransferLeadership),
            ("handovers", false) | ("nothing", _) => {}
            ("stalls", _) => world[member].process.iter_mut().for_each(|process| process.paused = begins),
            ("failed-syncs", _) => {
                world.steer(member, |faults| Faults { sync_errors: f64::from(u8::from(begins)), ..faults })
            }
            _ => return Err(format!("what are {by}?").into()),
        }
        Ok(())
    }
}

/// H1161. However n3's disk has come to be full, it gets out by itself. Where the last segment falls matters, so the size varies. Under the
/// old program, each opening of the disk begins its waits afresh.
fn gets_out_by_itself(way_in: &str) {
    for (bytes, program) in [(120_000, ""), (131_000, "old-program"), (142_000, ""), (153_000, "old-program")]
    {
        let script = [
            &format!(
                "cluster 5 retain=16384 pin=8192 segment=4096 {program}\nfill puts=50\ndisk-holds n3 bytes={bytes}\n"
            ),
            &way_in.replace("; ", "\n").replace("SIZE", &bytes.to_string()),
            "\nwait 29s\ncaught-up n3\nready\nfull\n---\n",
        ];
        let output = goldenscript::generate(&mut super::Runner(None), &script.concat()).expect("it runs");
        assert!(
            output.contains("caught up: {n3}\nready: {n1, n2, n3") && output.ends_with("full: {}\n"),
            "{output}"
        );
    }
}

#[test]
fn a_member_that_is_full_for_want_of_a_checkpoint_gets_out_by_itself() {
    for absence in ["crash n3; fill puts=100", "power-loss n3", "power-loss n3; fill puts=100"] {
        gets_out_by_itself(&format!(
            "hold-jobs n3 named=checkpoint; fill puts=330; {absence}; release-jobs n3; restart n3"
        ));
    }
}

#[test]
fn a_full_member_gets_out_by_itself_while_two_others_are_down() {
    gets_out_by_itself(
        "hold-jobs n3 named=checkpoint; fill puts=330; power-loss n3; release-jobs n3; fill puts=100; crash n4 n5; restart n3",
    );
}

#[test]
fn a_member_that_is_full_after_short_runs_gets_out_by_itself() {
    for spell in ["by=power-losses every=400ms", "by=failed-syncs every=700ms", "by=crashes every=200ms"] {
        gets_out_by_itself(&format!("churn n3 {spell} for=30s"));
    }
}

#[test]
fn a_member_that_is_full_after_unfinished_recoveries_gets_out_by_itself() {
    gets_out_by_itself(
        "power-loss n3; fill puts=100; remove-file n3 checkpoint=0; hold-jobs n3 named=store; restart n3; churn n3 by=power-losses every=1s for=30s; release-jobs n3",
    );
}

/// Something else takes what is free, and the reserve is gone. So the segment for the log's new end can only come out of the old log.
#[test]
fn a_member_with_no_room_for_a_target_or_a_jump_gets_out_by_itself() {
    for (stop, meanwhile) in [("power-loss", "wait 1s"), ("power-loss", "crash n4 n5"), ("crash", "wait 1s")]
    {
        gets_out_by_itself(&format!(
            "disk-holds n3 bytes=9000000; hold-jobs n3 named=checkpoint; fill puts=330; {stop} n3; release-jobs n3; \
             remove-file n3 file=segment-reserve; disk-holds n3 bytes=SIZE; fill puts=100; {meanwhile}; restart n3"
        ));
    }
}

/// Each target leaves a segment, and `synced_to` stays where it was.
#[test]
fn a_member_that_is_full_of_targets_gets_out_by_itself() {
    let short_run = "fill puts=10; restart n3; until n3 says=\"recovers to entry\"; power-loss n3; ";
    gets_out_by_itself(&format!("power-loss n3; {}restart n3", short_run.repeat(40)));
}

#[test]
fn a_member_that_is_full_after_short_runs_with_no_new_checkpoint_gets_out_by_itself() {
    gets_out_by_itself(
        "hold-jobs n3 named=checkpoint; hold-jobs n3 too named=store; churn n3 by=power-losses every=1s for=30s; release-jobs n3",
    );
}
