//! A member's command line, which follows from the lock alone.

use crate::Settings;
use crate::lock::{Lock, Member};

pub(crate) const TOKEN: &str = "initial-cluster-token";
/// Beside five settled members and the newcomer, `--initial-cluster` has room for no more.
const MOST_ARRIVING_SEEDS: usize = 2;

/// Whether a fleet file may have this among its `settings`.
pub(crate) fn check_settable(name: &str) -> Result<(), String> {
    let why = match name.strip_prefix("peer-").unwrap_or(name) {
        "cert-file" | "key-file" | "trusted-ca-file" if name.starts_with("peer-") => {
            "put `peers: {ca: FILE, cert: FILE, key: FILE}` into `tls`"
        }
        "cert-file" | "key-file" | "trusted-ca-file" => "give it under `tls`",
        "monitoring-trusted-ca-file" => "put `monitoring-ca: FILE` into `tls`",
        "await-backup" => "only `caulk fleet restore` restores a cluster of a fleet",
        "init-if-blank" | "init-if-blank-until" => {
            "only `caulk fleet apply --found` founds a cluster of a fleet"
        }
        "keeper" => "give a cluster `keepers`",
        "power-safe-disk" => "list the machines under `power-safe`",
        "config-file" => "it would override the lock",
        "name" | "data-dir" | "rack" | "route" | "initial-cluster" | "initial-cluster-state" => {
            "it differs for each member"
        }
        _ if name.ends_with("-urls") => "it differs for each member",
        _ => return Ok(()),
    };
    Err(format!("{name} cannot be set in a fleet file: {why}"))
}

/// Unless the settings have a token, each cluster has its own, so that no member takes another cluster's for its peer.
pub(crate) fn with_token(cluster: &str, settings: &Settings) -> Settings {
    let mut settings = settings.clone();
    settings.entry(TOKEN.into()).or_insert_with(|| cluster.into());
    settings
}

impl Lock {
    pub fn token_of(&self, cluster: &str) -> String {
        let token = with_token(cluster, &self.clusters[cluster].settings)[TOKEN].clone();
        self.clusters[cluster].restored.as_ref().map_or(token.clone(), |it| it.mark(&token))
    }

    /// The flags of `caulk serve` for a `member` of `cluster`.
    pub fn flags(&self, cluster: &str, member: &Member) -> Settings {
        let (machine, mut flags) =
            (self.machine_of(member), with_token(cluster, &self.clusters[cluster].settings));
        let mut set = |name: &str, value: &str| flags.insert(name.into(), value.into());
        set(TOKEN, &self.token_of(cluster));
        let is_newcomer = member.replaces.is_some()
            || member.keeper.is_some()
            || self.clusters[cluster].spares.contains(member);
        if let Some(restored) = self.clusters[cluster].pending_restore().filter(|_| !is_newcomer) {
            set("await-backup", &restored.backup);
        }
        set("name", &member.name);
        set("data-dir", &member.dir);
        set("rack", &machine.rack);
        // A member must be able to start while the name servers are down.
        let is_ip = machine.address().parse::<std::net::Ipv4Addr>().is_ok();
        let own = if is_ip { machine.address() } else { "0.0.0.0" };
        set("listen-client-urls", &self.url(own, member.client_port));
        set("listen-peer-urls", &self.url(own, member.peer_port));
        set("advertise-client-urls", &self.client_url(member));
        set("initial-advertise-peer-urls", &self.peer_url(member));
        if member.keeper.is_some() {
            set("keeper", "true");
        }
        if member.keeper.is_some() && machine.power_safe {
            set("power-safe-disk", "true");
        }
        let newcomer = Some(member).filter(|_| is_newcomer);
        // When a newcomer's turn comes, none of the settled members may be left.
        let arriving = self.clusters[cluster].arriving().filter(|&it| newcomer.is_some_and(|own| own != it));
        let seeds =
            self.clusters[cluster].settled().chain(arriving.take(MOST_ARRIVING_SEEDS)).chain(newcomer);
        let seeds = seeds.map(|seed| format!("{}={}", seed.name, self.peer_url(seed)));
        set("initial-cluster", &Vec::from_iter(seeds).join(","));
        if newcomer.is_some() {
            set("initial-cluster-state", "existing");
        }
        if let Some(tls) = &self.tls {
            let own = [&tls.ca, &tls.cert, &tls.key];
            let peers = tls.peers.as_ref().map_or(own, |it| [&it.ca, &it.cert, &it.key]);
            for (at, kind) in ["trusted-ca", "cert", "key"].into_iter().enumerate() {
                set(&format!("{kind}-file"), own[at]);
                set(&format!("peer-{kind}-file"), peers[at]);
            }
            tls.monitoring_ca.iter().for_each(|path| _ = set("monitoring-trusted-ca-file", path));
        }
        if let Some(trial) = &self.trial {
            set("run-dir", &trial.run_dir(&member.machine));
        }
        flags
    }
}
