//! The roster that a leader asks for, and what it sends to the keepers. Safety does not depend on which roster that is.

use super::{Node, Role};
use crate::environment::Environment;
use crate::switch::Switch;
use crate::types::*;

impl Node {
    pub(super) fn forget_attendance(&mut self) {
        (self.missed, self.heard, self.heard_runs, self.present, self.away) = Default::default();
    }

    /// A leader or candidate reaches only `present`, and chooses which roster to ask for.
    pub fn reach(&mut self, present: NodeSet, env: &Environment) {
        let (voters, heard) = (self.config(env).voters, std::mem::take(&mut self.heard_runs));
        let present = present & voters;
        if std::mem::replace(&mut self.present, present) != present {
            self.trio_since = env.now;
        }
        let replied = present & set_of(|n| self.promises[n].is_some());
        let is_kept = match replied == present {
            true => self.keepers_of(present, 0, env).is_some(),
            false => heard != NO_RUNS && heard == self.disk.rosters.in_force().keepers,
        };
        let is_trio = voters.count_ones() == 5 && present.count_ones() == 3;
        self.trio = if is_trio && !(is_kept && self.may_commit_with_keepers(env)) { present } else { 0 };
        // Nobody is struck off until the rest have gone on for a while, since that raises the floor.
        let has_waited = env.now > self.trio_since + W || env.is_hasty && !is_trio;
        let goes_on = has_waited && present.count_ones() >= majority(voters);
        for n in 0..N + KEEPERS {
            let is_here = if n < N { present >> n & 1 == 1 } else { heard[n - N] != 0 };
            self.missed[n] = if is_here { 0 } else { self.missed[n] + 1 };
        }
        self.away = if goes_on { voters & set_of(|n| self.missed[n] >= 3) } else { 0 };
        let is_ill_placed =
            |k| subsets(voters).any(|q| q.count_ones() >= majority(voters) && env.is_beside(k, q));
        let usable: Runs =
            std::array::from_fn(|k| if heard[k] == 0 || is_ill_placed(k) { 0 } else { heard[k] });
        for k in 0..KEEPERS {
            if heard[k] != 0 || is_trio && usable != NO_RUNS || goes_on && self.missed[N + k] >= 3 {
                self.keepers[k] = usable[k];
            }
        }
    }

    /// With `entries`, a leader sends all that it does not know to be committed. Otherwise it only names that commit.
    pub fn contact_keeper(&mut self, k: usize, entries: bool, env: &mut Environment) {
        if !self.serving() {
            return self.contact(N + k, 0, env);
        }
        let end = self.end(env);
        let after = if env.tree.extends(end, self.known_commit) { self.known_commit } else { 0 };
        let safe = if env.on(Switch::EarlyRelease) { self.commit } else { self.aged_commit };
        let (last, release) = (if entries { end } else { after }, env.tree.index(safe) as u8);
        let counted = self.present & !self.disk.rosters.in_force().away;
        let are_too_few =
            |voters| counted.count_ones() < wide_quorum(voters) || env.is_exposed(counted, voters);
        let opens = || env.opens_gates || counted != 0 && are_too_few(self.config(env).voters);
        let gate = env.switch.has_gates().then(|| (opens(), end));
        match self.role {
            Role::Follower => {}
            // A lone voter has no epochs, so a keeper could bring back a term that it has used again.
            _ if self.config(env).voters.count_ones() < 3 && !env.on(Switch::LoneVoterKeeps) => {}
            Role::Candidate => {
                self.send(N + k, Body::Keep { after: 0, last: 0, release: 0, gate: None }, env)
            }
            Role::Leader => self.send(N + k, Body::Keep { after, last, release, gate }, env),
        }
    }

    /// A leader may look for the end of a follower's log wherever it likes.
    pub fn probe_from_end(&mut self, env: &Environment) {
        self.next = [env.tree.index(self.end(env)) as u8; N];
    }

    /// Whether the voters that this leader reaches cannot commit at once by themselves.
    pub fn is_short(&self, env: &Environment) -> bool {
        let counted = self.present & !self.disk.rosters.in_force().away;
        counted.count_ones() < 4
            || env.is_exposed(counted, self.config(env).voters)
            || env.on(Switch::KeepAll)
    }
}
