//! From permits to rosters, node by node, in the middle of whatever else is going on. Only `Switch::Upgrading` and its variants do that.

use super::Node;
use crate::environment::Environment;
use crate::switch::Switch;
use crate::types::*;

impl Node {
    /// Whether this node's records are rosters.
    pub fn has_rosters(&self, env: &Environment) -> bool {
        env.switch.has_rosters() && (!env.switch.upgrades() || self.disk.is_converted)
    }

    /// An unproven node does not know what it promised under its permits, so it keeps them.
    pub fn convert(&mut self, env: &Environment) {
        let may_convert = self.proven || env.on(Switch::UnprovenConverts);
        if !self.is_finalized || self.disk.is_converted || !may_convert {
            return;
        }
        let end = env.tree.term_index(self.end(env));
        let (d, away) = (&mut self.disk, |away| Roster { away, ..Roster::default() });
        d.rosters = match d.absence {
            Absence::None => Rosters::default(),
            Absence::Away(member) => Rosters { list: [member, 0, 0].map(away), last: 0 },
            Absence::Back(_) if env.on(Switch::BackAtOnce) => Rosters::default(),
            Absence::Back(member) => Rosters { list: [member, 0, 0].map(away), last: 1 },
        };
        if d.permits != 0 && !env.on(Switch::NoConversionFloor) {
            d.released = d.released.max(end);
        }
        (d.permits, d.absence, d.is_converted) = (0, Absence::None, true);
        self.roster_ages = [(env.now + W, end); 3];
    }

    /// Under permits a trio's votes need not age. So if a target rests on logs or marks, and some disk still has permits, a silent
    /// voter may lead in a term that no answer reaches.
    pub(super) fn may_miss_an_election(&self, target: EntryId, env: &Environment) -> bool {
        env.switch.upgrades()
            && !env.on(Switch::PermitsKeepEpoch)
            && self.answers.iter().flatten().any(|a| a.has_permits && a.permits != Trios::MAX)
            && !self.is_denied_by(false, target, env)
    }
}
