//! The start of the first pass, for a node whose boot has left the newest commits unread. Its vote waits for this.

use super::{Place, ScrubJob, UNITS_PER_BOUT};
use crate::log::{Context, Open};
use caulk_consensus::Time;

/// For how many election timeouts a node that acknowledges leaves a crowded disk to the machine's other starts.
const TIMEOUTS_OF_COURTESY: u32 = 3;
/// How many of its own syncs it waits for a leader that has kept its term.
const SYNCS_FOR_A_LEADER: u32 = 4;

impl Open {
    /// Whether the first pass, which goes backwards, has yet to get past the newest log.
    pub(in crate::log) fn owes_newest_log(&self) -> bool {
        let Place::Log(rest) = &self.scrubber.place else { return false };
        let log = self.consensus.log();
        let is_ahead = |from| {
            log.holdings().ranges().iter().any(|held| from < rest.end && held.touches(&(from..rest.end)))
        };
        !self.scrubber.has_seen_everything() && log.unread().is_some_and(|unread| is_ahead(unread.start))
    }

    /// Tells consensus once the start's verifying is over.
    pub(in crate::log) fn review_unread(&mut self, context: &Context) {
        let scrubber = &self.scrubber;
        let has_read_all = scrubber.has_seen_everything() || matches!(scrubber.place, Place::Fill(_));
        if self.consensus.log().unread().is_some()
            && !self.owes_newest_log()
            && (has_read_all || scrubber.thorough_until <= context.now())
        {
            self.consensus.handle_read(context.now());
        }
    }

    pub(super) fn job_before_a_vote(&mut self, context: &mut Context) -> Option<ScrubJob> {
        let now = context.now();
        if now < self.scrubber.pacing.due_at() {
            return None;
        }
        if self.consensus.is_about_to_acknowledge() || now < self.makes_way_until(context) {
            self.scrubber.pacing.put_off_until(now + context.config.heartbeat_interval / 8);
            return None;
        }
        let job = self.next_job(context, UNITS_PER_BOUT)?;
        self.scrubber.pacing.begin_job(now);
        Some(job)
    }

    /// A node that acknowledges needs its vote only if there is to be an election.
    fn makes_way_until(&mut self, context: &Context) -> Time {
        let (consensus, config) = (&self.consensus, &context.config);
        if !consensus.is_proven() {
            return Time::ZERO;
        }
        let since = *self.scrubber.acknowledges_since.get_or_insert(context.now());
        let longest = config.election_timeout * TIMEOUTS_OF_COURTESY;
        match consensus.leader() {
            Some(_) if consensus.recent_congestion().is_zero() => since,
            Some(_) => since + longest,
            None => {
                since
                    + (consensus.sync_time() * SYNCS_FOR_A_LEADER)
                        .max(config.heartbeat_interval / 4)
                        .min(longest)
            }
        }
    }
}
