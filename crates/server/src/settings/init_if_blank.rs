//! For how long members may found their cluster by themselves. A flag stays in its unit for years, and the disks may go missing.

use super::args::AddressArgs;
use humantime::format_rfc3339_seconds;
use std::time::{Duration, SystemTime};

/// So that neither a distant deadline nor a clock that has been reset leaves the flag in force.
const LONGEST: Duration = Duration::from_secs(7 * 86_400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InitIfBlank {
    /// Only the machine's keepsake ends it.
    Once,
    Until(SystemTime),
}

impl InitIfBlank {
    pub(super) fn of(args: &AddressArgs) -> Option<InitIfBlank> {
        args.init_if_blank_until.map(InitIfBlank::Until).or(args.init_if_blank.then_some(InitIfBlank::Once))
    }

    /// Fails with the reason, unless it is in force `now`.
    pub fn check(self, now: SystemTime) -> Result<(), String> {
        let InitIfBlank::Until(end) = self else { return Ok(()) };
        let why = match end.duration_since(now) {
            Ok(left) if left <= LONGEST => return Ok(()),
            Ok(_) => "is over a week away. Check the clock, or give a nearer time",
            Err(_) => "has passed. Look for a missing disk, or run `caulk init` if the cluster is new",
        };
        Err(format!("--init-if-blank-until {} {why}", format_rfc3339_seconds(end)))
    }
}
