//! From a command line to settings that agree with each other, before anything is touched.

mod args;
mod auth;
mod compaction;
mod config_file;
mod etcd_flags;
mod init_if_blank;
mod record;
mod sources;
pub mod units;
mod url;

pub use args::ServeArgs;
pub(crate) use args::{LoggingArgs, SecurityArgs, parse_member};
pub use auth::AuthArgs;
pub(crate) use compaction::{AutoCompaction, Retention};
pub(crate) use init_if_blank::InitIfBlank;
pub(crate) use record::{Learnt, Record};
pub use sources::{CommandLine, Environment, check_for_stray_characters, misspelt_variables};
pub use url::Url;

use anyhow::{Context, Result, ensure};
use caulk_node::storage::Membership;
use caulk_node::{Config, MAX_KEEPERS, MAX_MEMBERS};
use std::path::PathBuf;
use std::time::Duration;

/// A name is kept in the metadata and sent in every handshake.
pub(crate) const MAX_NAME_BYTES: usize = 128;
const DEFAULT_TOKEN: &str = "etcd-cluster";
const LONGEST_PROMPT_WINDOW: Duration = Duration::from_secs(5);

/// The cluster as this member's command line describes it.
#[derive(Clone, Debug)]
pub(crate) struct Roster {
    /// `--initial-cluster`, sorted by name, with this member at `address`. Once there is a cluster these are only
    /// somewhere to ask, since its log says who the members are.
    pub members: Vec<(String, Url)>,
    /// The same members, each with all the URLs that the flags give it.
    listed: Vec<(String, Vec<Url>)>,
    pub record: Record,
    pub name: String,
    /// The advertised peer address, which is what makes this the member that it is.
    pub address: Url,
    pub client_urls: Vec<String>,
    /// `--peer-route`.
    pub routes: Vec<(Url, Url)>,
    pub token: String,
    /// The token is only the default, and the flags are not those that found a cluster.
    pub lacks_token: bool,
    pub fsync_window: Duration,
    pub survives: caulk_node::Outage,
    pub init_if_blank: Option<InitIfBlank>,
    pub is_keeper: bool,
    /// `--migrate`.
    pub migrates: bool,
}

impl Roster {
    /// Where to connect in order to reach the peer at `url`.
    pub fn route<'a>(&'a self, url: &'a Url) -> &'a Url {
        self.routes.iter().find(|(peer, _)| peer == url).map_or(url, |(_, through)| through)
    }

    /// The address that this node has chosen for the member that `url` may also stand for, if that is another.
    pub fn chosen_in_place_of(&self, url: &Url) -> Option<&Url> {
        let listed = self.listed.iter().position(|(_, urls)| record::is_among(url, urls));
        let own = &self.address;
        let as_wildcard = (own.is_wildcard() && (own.tls, own.port) == (url.tls, url.port)).then_some(own);
        let is_chosen = self.members.iter().any(|(_, chosen)| chosen == url);
        listed.map(|position| &self.members[position].1).or(as_wildcard).filter(|_| !is_chosen)
    }

    /// The other URLs that the flags list for the member at `address`.
    pub fn alternatives_to(&self, address: &Url) -> impl Iterator<Item = &Url> {
        let listed = self.listed.iter().zip(&self.members).filter(move |(_, (_, chosen))| chosen == address);
        listed.flat_map(|((_, urls), _)| urls).filter(|url| !url.is_same_place(address))
    }

    pub fn seeds(&self) -> Vec<(String, String)> {
        self.members.iter().map(|(name, url)| (name.clone(), url.to_string())).collect()
    }
}

/// One that no member can guess.
pub fn draw_secret() -> caulk_node::Secret {
    caulk_node::Secret(rand::random())
}

impl ServeArgs {
    pub fn data_dir(&self) -> PathBuf {
        self.data_dir.clone().unwrap_or_else(|| format!("{}.caulk", self.name).into())
    }

    /// Says so if W is too long for service to resume within 30 s.
    pub(crate) fn window_warning(&self) -> Option<String> {
        let window = self.storage.fsync_window;
        (window > LONGEST_PROMPT_WINDOW).then(|| {
            format!(
                "--fsync-window is {window:?}. While only three members answer, each write takes that long, and a \
                 failover three times as long. Service is sure to resume within 30 s only with {LONGEST_PROMPT_WINDOW:?} \
                 or less"
            )
        })
    }

    /// What the node is told.
    pub fn config(&self) -> Result<Config> {
        let (roster, storage, tuning) = (self.roster()?, &self.storage, &self.tuning);
        ensure!(!tuning.heartbeat_interval.is_zero(), "--heartbeat-interval must not be zero");
        ensure!(
            tuning.election_timeout >= 5 * tuning.heartbeat_interval,
            "--election-timeout must be at least five times --heartbeat-interval"
        );
        ensure!(!tuning.request_timeout.is_zero(), "--request-timeout must not be zero");
        ensure!(tuning.max_request_bytes <= 256 << 20, "--max-request-bytes must be at most 256MiB");
        for (flag, bytes) in [("segment", storage.segment_bytes), ("io-unit", storage.io_unit_bytes)] {
            ensure!((16_000..=1 << 30).contains(&bytes), "--{flag}-bytes must be between 16KB and 1GiB");
        }
        ensure!(self.migrate || self.migrate_without.is_empty(), "--migrate-without needs --migrate");
        let rack_fits = |rack: &String| (1..=MAX_NAME_BYTES).contains(&rack.len());
        ensure!(self.rack.iter().all(rack_fits), "--rack has 1 to {MAX_NAME_BYTES} bytes");
        ensure!(
            !self.keeper || self.rack.is_some(),
            "--keeper needs --rack: a keeper helps only voters that do not all lose power with it"
        );
        ensure!(
            !self.keeper || roster.members.len() > 1,
            "--keeper needs an --initial-cluster that lists the voters and itself"
        );
        ensure!(
            self.keeper || !self.power_safe_disk,
            "--power-safe-disk is only for a --keeper: no voter's disk is trusted by itself. Start this member without it"
        );
        Ok(Config {
            is_keeper: self.keeper,
            has_power_safe_disk: self.power_safe_disk,
            lists_existing_cluster: !self.addresses.initial_cluster.is_empty() && self.joins_a_cluster(),
            rack: self.rack.clone(),
            fsync_window: storage.fsync_window,
            survives: storage.survive_power_loss_of,
            strict_recovery: storage.strict_recovery,
            after_blackout: storage.after_blackout,
            allows_lone_voter_changes: storage.allow_lone_voter_changes,
            draw_secret: roster.address.tls.then_some(draw_secret),
            heartbeat_interval: tuning.heartbeat_interval,
            election_timeout: tuning.election_timeout,
            request_timeout: tuning.request_timeout,
            batch_interval: tuning.batch_interval,
            segment_bytes: storage.segment_bytes,
            compression: storage.compression,
            retain_bytes: storage.retain_bytes,
            retain_time: storage.retain_time,
            max_retain_bytes: storage.max_retain_bytes,
            pin_bytes: storage.pin_bytes,
            io_unit_bytes: storage.io_unit_bytes.next_multiple_of(4096),
            verify_on_start: storage.verify_on_start,
            scrub_interval: storage.scrub_interval.max(Duration::from_secs(1)),
            max_txn_ops: tuning.max_txn_ops,
            quota_bytes: tuning.quota_backend_bytes,
            // etcd's floor.
            watch_progress_interval: tuning.watch_progress_notify_interval.max(Duration::from_millis(100)),
            ..Config::new(roster.name.clone(), roster.address.to_string(), roster.seeds())
        })
    }

    fn joins_a_cluster(&self) -> bool {
        self.keeper || self.addresses.initial_cluster_state.as_deref() == Some("existing")
    }

    /// `token` is the one that this member last ran with.
    pub(crate) fn recall(&mut self, on_disk: Option<Membership>, token: Option<String>, learnt: Learnt) {
        self.record = Record::new(&self.name, on_disk, token, learnt);
    }

    pub fn token(&self) -> &str {
        self.known_token().unwrap_or(DEFAULT_TOKEN)
    }

    /// For a later start that has no flag for it.
    pub(crate) fn token_to_keep(&self) -> Option<String> {
        self.known_token().filter(|&token| token != DEFAULT_TOKEN).map(String::from)
    }

    fn known_token(&self) -> Option<&str> {
        self.addresses.initial_cluster_token.as_deref().or(self.record.token.as_deref())
    }

    /// Each member's name with all its URLs, sorted by name. One that has been added, and has not started yet, has no name.
    fn listed_members(&self) -> Vec<(String, Vec<Url>)> {
        let (mut entries, advertised) =
            (self.addresses.initial_cluster.clone(), &self.addresses.initial_advertise_peer_urls);
        if entries.is_empty() {
            entries.push((self.name.clone(), self.record.own_listening_at(&self.addresses.listen_peer_urls)));
        }
        entries.sort_by(|a, b| a.0.cmp(&b.0));
        let member = |entries: &[(String, Url)]| match entries[0].0.clone() {
            name if name == self.name && !advertised.is_empty() => (name, advertised.clone()),
            name => (name, entries.iter().map(|(_, url)| url.clone()).collect()),
        };
        entries.chunk_by(|a, b| a.0 == b.0 && !a.0.is_empty()).map(member).collect()
    }

    pub(crate) fn roster(&self) -> Result<Roster> {
        let (name, addresses, listed) = (&self.name, &self.addresses, self.listed_members());
        ensure!(!name.is_empty(), "--name must not be empty");
        let choose = |(member, urls): &(String, Vec<Url>)| match member == name {
            true => (member.clone(), self.record.own_among(urls)),
            false => (member.clone(), self.record.peer_among(urls)),
        };
        let members = Vec::from_iter(listed.iter().map(choose));
        let size = members.len();
        ensure!(
            size <= MAX_MEMBERS + if self.keeper { MAX_KEEPERS } else { 0 },
            "--initial-cluster names {size} members; a cluster has at most {MAX_MEMBERS}"
        );
        let me = members.iter().position(|(member, _)| member == name);
        let me = me.with_context(|| format!("--name {name} is not in --initial-cluster"))?;
        for (position, (name, url)) in members.iter().enumerate() {
            ensure!(name.len() <= MAX_NAME_BYTES, "a name has at most {MAX_NAME_BYTES} bytes");
            ensure!(
                members[..position].iter().all(|(_, other)| other != url),
                "--initial-cluster gives two members the address {url}"
            );
        }
        let client_urls = match &addresses.advertise_client_urls[..] {
            [] => &addresses.listen_client_urls,
            urls => urls,
        };
        let is_existing = self.joins_a_cluster();
        Ok(Roster {
            name: name.clone(),
            address: members[me].1.clone(),
            client_urls: client_urls.iter().map(Url::to_string).collect(),
            routes: addresses.peer_route.clone(),
            token: self.token().into(),
            lacks_token: self.known_token().is_none()
                && (is_existing || addresses.initial_cluster.is_empty()),
            fsync_window: self.storage.fsync_window,
            survives: self.storage.survive_power_loss_of,
            init_if_blank: InitIfBlank::of(addresses).filter(|_| !is_existing),
            is_keeper: self.keeper,
            migrates: self.migrate,
            members,
            listed,
            record: self.record.clone(),
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use clap::Parser;

    #[derive(Parser)]
    struct Serve {
        #[command(flatten)]
        args: ServeArgs,
    }

    pub fn parse(line: &str) -> ServeArgs {
        Serve::parse_from(std::iter::once("serve").chain(line.split_whitespace())).args
    }

    #[test]
    fn a_window_that_is_too_long_for_a_prompt_failover_is_warned_of() {
        let warns = |window| parse(&format!("--fsync-window {window}")).window_warning().is_some();
        assert_eq!(["0", "5s", "6s"].map(warns), [false, false, true]);
    }

    #[test]
    fn the_flags_defaults_are_the_nodes() {
        let (name, address) = ("default".to_owned(), "http://127.0.0.1:2380".to_owned());
        let defaults = Config::new(name.clone(), address.clone(), vec![(name, address)]);
        assert_eq!(format!("{:?}", parse("").config().unwrap()), format!("{defaults:?}"));
    }

    #[test]
    fn members_are_sorted_by_name() {
        let config = parse("--name b --initial-cluster c=h:3,b=h:2,a=h:1,b=h:4").config().unwrap();
        assert_eq!(Vec::from_iter(config.initial_cluster.iter().map(|(name, _)| name)), ["a", "b", "c"]);
        assert_eq!(config.address, "http://h:2");
    }

    #[test]
    fn switches_take_a_value_as_etcds_do() {
        assert!(!parse("").storage.strict_recovery);
        assert!(parse("--strict-recovery").storage.strict_recovery);
        assert!(!parse("--strict-recovery=false").storage.strict_recovery);
    }

    #[test]
    fn contradictions_are_named() {
        for (line, complaint) in [
            ("--name a --initial-cluster a=h:1,=h:2,=h:3,=h:4,=h:5,=h:6,=h:7,=h:8,=h:9", "names 9 members"),
            ("--name z --initial-cluster a=h:1", "--name z is not in"),
            ("--name a --initial-cluster a=h:1,b=h:1,c=h:3", "two members the address"),
            ("--keeper --name k --initial-cluster k=h:1,a=h:2", "--keeper needs --rack"),
            ("--keeper --rack r", "lists the voters and itself"),
            ("--power-safe-disk", "only for a --keeper"),
            ("--election-timeout 200", "five times"),
            ("--segment-bytes 12", "--segment-bytes must be"),
        ] {
            let error = parse(line).config().unwrap_err().to_string();
            assert!(error.contains(complaint), "{line}: {error}");
        }
    }
}
