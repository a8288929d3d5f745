//! Puts a keeper into words: its `/status`.

use super::joined::unread_shelves;
use super::{Context, Joined, KeeperNode, Life};
use crate::status::{Damage, Headline, KeeperStatus, Role, State, Status};

impl KeeperNode {
    pub fn headline(&self) -> Headline {
        Headline {
            cluster_id: self.joined().map_or(0, |joined| joined.store.cluster().public()),
            term: self.keeper().map_or(0, |keeper| keeper.state().term.0),
            ..Headline::default()
        }
    }

    pub fn status(&self) -> Status {
        let Context { config, contacts, counters, .. } = &self.context;
        let Headline { cluster_id, term, .. } = self.headline();
        let mut status = Status {
            name: config.name.clone(),
            role: Role::Keeper,
            cluster_id,
            term,
            members: crate::log::describe_members(config, contacts, None),
            keepers: contacts
                .configuration()
                .iter()
                .flat_map(|it| it.keepers())
                .map(KeeperStatus::from)
                .collect(),
            address: config.address.clone(),
            rack: config.rack.clone(),
            supported_versions: config.versions,
            counters: *counters,
            restart_is_safe: Some(true),
            verified: true,
            declared_power_safe: config.has_power_safe_disk,
            ..Status::default()
        };
        match &self.life {
            Life::Blank(_, Some(error)) => report_failure(error.clone(), &mut status),
            Life::Blank(_, None) => {
                (status.state, status.detail) = (State::Blank, NOT_ADDED.into());
            }
            Life::Joined(joined) => self.describe(joined, &mut status),
        }
        status
    }

    fn describe(&self, joined @ Joined { keeper, store, failure, .. }: &Joined, status: &mut Status) {
        let (now, contacts, state) = (self.context.now(), &self.context.contacts, keeper.state());
        (status.cluster_version, status.drops_syncs) = (Some(store.version()), store.drops_syncs);
        if let Some((leader, heard_at)) = keeper.leader(now) {
            status.leader = Some(contacts.name(leader));
            status.leader_silent_ms = now.saturating_sub(heard_at).as_millis() as u64;
        }
        (status.counts, status.power_safe) = (keeper.counts(now), keeper.is_power_safe());
        for own in status.keepers.iter_mut().filter(|it| it.address == self.context.config.address) {
            own.backstop = keeper.is_power_safe().then(|| keeper.is_backstop());
        }
        (status.last_index, status.last_term) = (state.end.index.0, state.end.leader_id.term.0);
        (status.commit_index, status.commit_term) = (state.commit.index.0, state.commit.leader_id.term.0);
        status.first_index = store.held().next().map_or(state.end, |oldest| oldest.range.after).index.0 + 1;
        (status.log_bytes, status.disk_full) = (store.held_bytes(), joined.is_full());
        status.removed = status.leader.is_none()
            && contacts.configuration().is_some_and(|it| it.was_removed(contacts.me()));

        let is_listed = contacts.configuration().is_some_and(|it| it.keeper(contacts.me()).is_some());
        let (state, detail) = match () {
            () if status.removed => {
                (State::Waiting, "it has been removed from the cluster, and can be stopped")
            }
            () if !is_listed => (State::Waiting, NOT_ADDED),
            () if status.disk_full => (State::Serving, "it has no room for entries, and so does not count"),
            () if status.leader.is_none() && status.last_index == 0 => (State::Serving, EMPTY),
            () if status.leader.is_none() => (State::Serving, "healthy, but it hears no leader"),
            () if !status.counts => (State::Serving, "the voters do not count on it yet"),
            () if status.has_backstop() == Some(false) => (State::Serving, "in service, but no backstop yet"),
            () if status.power_safe => (State::Serving, "in service, on a power-safe disk"),
            () => (State::Serving, "in service"),
        };
        (status.state, status.detail) = (state, detail.into());
        if let Some(failure) = failure {
            report_failure(failure.to_string(), status);
        } else if store.is_partly_unread() {
            (status.state, status.detail) = (State::Repairing, unread_shelves(store));
            status.damage.push(Damage::Disk { error: status.detail.clone() });
        } else if let Some(peer) = self.foreign_peer {
            status.state = State::Waiting;
            status.detail = format!("its directory is of another cluster than {}", contacts.name(peer));
            status.misplaced = Some(format!(
                "If the cluster has been restored or founded anew, start {} on an empty directory, and run `caulk keeper add`.",
                status.name
            ));
        }
    }
}

const EMPTY: &str =
    "its directory is empty, and it hears no leader; look for a missing mount before you recover";
const NOT_ADDED: &str = "no voter in reach has it as a keeper; `caulk keeper add` makes it one";

fn report_failure(error: String, status: &mut Status) {
    status.state = State::Repairing;
    status.detail = format!("the disk cannot be used ({error}); the keeper keeps trying it");
    status.damage.push(Damage::Disk { error });
}
