//! The command line of `caulk serve`. Flags that etcd has keep its names and meanings.

use super::auth::AuthArgs;
use super::units::{parse_duration, parse_millis, parse_quota, parse_size};
use super::url::Url;
use caulk_node::VerifyOnStart;
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};
use clap::{Arg, ArgAction};
use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug, clap::Args)]
#[command(mut_args = like_etcd, args_override_self = true)]
pub struct ServeArgs {
    /// This member's name in --initial-cluster
    #[arg(long, default_value = "default")]
    pub name: String,
    /// Where the log is kept [default: NAME.caulk]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// A folder in memory, shared by the nodes of this machine [default: /dev/shm/caulk-UID]
    #[arg(long, value_name = "DIR")]
    pub run_dir: Option<PathBuf>,
    /// This member's rack or other power domain. Members that can lose power together get the same name
    #[arg(long, value_name = "NAME")]
    pub rack: Option<String>,
    /// A YAML file of settings, as etcd reads it
    #[arg(long, value_name = "FILE")]
    pub config_file: Option<PathBuf>,
    /// About settings that have no effect. They are logged once the logger has been set up.
    #[arg(skip)]
    pub warnings: Vec<String>,
    #[command(flatten)]
    pub addresses: AddressArgs,
    #[command(flatten)]
    pub storage: StorageArgs,
    #[command(flatten)]
    pub auth: AuthArgs,
    #[command(flatten)]
    pub tuning: TuningArgs,
    #[command(flatten)]
    pub security: SecurityArgs,
    #[command(flatten)]
    pub logging: LoggingArgs,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Addresses")]
pub struct AddressArgs {
    /// Where to listen for clients
    #[arg(long, value_name = "URL", value_delimiter = ',', default_value = "http://127.0.0.1:2379")]
    pub listen_client_urls: Vec<Url>,
    /// More places to listen for clients. Unlike etcd's, both kinds serve both gRPC and HTTP
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub listen_client_http_urls: Vec<Url>,
    /// Where clients are told to find this member [default: --listen-client-urls]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub advertise_client_urls: Vec<Url>,
    /// Where to listen for the other members
    #[arg(long, value_name = "URL", value_delimiter = ',', default_value = "http://127.0.0.1:2380")]
    pub listen_peer_urls: Vec<Url>,
    /// Where the others find this member. The cluster knows a member by this address [default: its entry in --initial-cluster]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub initial_advertise_peer_urls: Vec<Url>,
    /// More places to listen, for /metrics, /status and the health checks alone
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub listen_metrics_urls: Vec<Url>,
    /// The members to found a cluster with, or to ask for the present ones [default: this one alone]
    #[arg(long, value_name = "NAME=URL", value_delimiter = ',', value_parser = parse_member)]
    pub initial_cluster: Vec<(String, Url)>,
    /// Reach the peer at the first URL by connecting to the second, such as a tunnel. TLS still checks the first
    #[arg(long, value_name = "URL=URL", value_delimiter = ',', value_parser = parse_route)]
    pub peer_route: Vec<(Url, Url)>,
    /// Members whose tokens differ refuse each other
    #[arg(long, value_name = "TOKEN", default_value = "etcd-cluster")]
    pub initial_cluster_token: String,
    /// `existing` turns --init-if-blank off. `new` founds nothing by itself
    #[arg(long, value_name = "STATE", value_parser = ["new", "existing"])]
    pub initial_cluster_state: Option<String>,
    /// Found the cluster without `caulk init`, once every member answers, is blank and has this flag. If all disks are
    /// ever lost or not mounted, clients then get an empty store in place of an error
    #[arg(long)]
    pub init_if_blank: bool,
}

impl AddressArgs {
    pub(crate) fn client_listeners(&self) -> Vec<Url> {
        [&self.listen_client_urls[..], &self.listen_client_http_urls].concat()
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Storage and recovery")]
pub struct StorageArgs {
    /// How far back a disk may silently forget; 0 declares the disks honest. The same on every member
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "2s")]
    pub fsync_window: Duration,
    /// Who may lose power together, and drop their last writes: any `three` machines, `all` of them, or one labelled
    /// `rack`. A write that is on no other disk takes --fsync-window. The same on every member
    #[arg(long, value_name = "WHO", default_value = "three")]
    pub survive_power_loss_of: caulk_node::Outage,
    /// Recover only with the help of three serving members, or of all five
    #[arg(long)]
    pub strict_recovery: bool,
    /// While this member leads, let the cluster grow from one voter or shrink to one, as kubeadm needs. An image of a
    /// disk from before that change must then never be put back
    #[arg(long)]
    pub allow_lone_voter_changes: bool,
    /// How much log to keep
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "2GB")]
    pub retain_bytes: u64,
    /// How much history clients may read: a time (a bare number is hours), or a count of revisions; 0 is all that
    /// --retain-bytes holds
    #[arg(long, value_name = "AMOUNT", default_value = "0")]
    pub auto_compaction_retention: String,
    /// Whether --auto-compaction-retention is a time or a count
    #[arg(long, value_name = "MODE", value_parser = ["periodic", "revision"], default_value = "periodic")]
    pub auto_compaction_mode: String,
    /// How often to compact [default, as in etcd: the retention but at most 1h, or 5m for a count]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub auto_compaction_interval: Option<Duration>,
    /// The size of each file of the log
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "16MiB")]
    pub segment_bytes: u64,
    /// How much more log may be kept for a member that is catching up, if the disk has room
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "1GiB")]
    pub pin_bytes: u64,
    /// The unit in which the log is fetched and scrubbed
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "1MiB")]
    pub io_unit_bytes: u64,
    /// How much of the log is read before this member may vote
    #[arg(long, value_name = "HOW", value_parser = verify_on_start(), default_value = "budget")]
    pub verify_on_start: VerifyOnStart,
    /// Every byte on the disk is read and checked at least this often, as far as --recovery-budget allows
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "1h")]
    pub scrub_interval: Duration,
    /// Bytes a second on the disk of all nodes that share --run-dir. Repair, checkpoints and scrubbing get what
    /// clients leave of it; 0 is no limit
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "900MB")]
    pub recovery_budget: u64,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Timing and limits")]
pub struct TuningArgs {
    /// How often a leader shows that it lives
    #[arg(long, value_name = "MS", value_parser = parse_millis, default_value = "100")]
    pub heartbeat_interval: Duration,
    /// How long a leader may be silent before it is replaced
    #[arg(long, value_name = "MS", value_parser = parse_millis, default_value = "1000")]
    pub election_timeout: Duration,
    /// How long a request may wait for its answer. Three times --fsync-window is added, for commits that must age
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "7s")]
    pub request_timeout: Duration,
    /// A busy leader starts at most one batch in this time, on average
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "1ms")]
    pub batch_interval: Duration,
    /// How often an idle watch that asked for it is told the current revision
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "10m")]
    pub watch_progress_notify_interval: Duration,
    /// The largest request
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "1.5MiB")]
    pub max_request_bytes: u64,
    /// Once keys and leases take up this much memory, writes that would add to them are refused. Negative: no quota
    #[arg(long, value_name = "SIZE", value_parser = parse_quota, default_value = "4GiB", allow_negative_numbers = true)]
    pub quota_backend_bytes: u64,
    /// The most operations in one transaction
    #[arg(long, value_name = "N", default_value = "128")]
    pub max_txn_ops: usize,
    /// The most requests and streams that one client connection may have open
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..), default_value = "4096")]
    pub max_concurrent_streams: u32,
    /// The most client connections. Past it, the address with the most loses one
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..), default_value = "10000")]
    pub max_client_connections: u32,
    /// Threads that serve clients. With one, the node's own does that until it has too much work
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256), default_value = "1")]
    pub client_threads: u16,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Security")]
pub struct SecurityArgs {
    /// Allow http:// on addresses other than loopback. Whoever can reach one is then an administrator
    #[arg(long)]
    pub allow_plain_text: bool,
    /// The origins of the web pages that may use the JSON gateway, or * for any [default: none]
    #[arg(long, value_name = "ORIGIN", value_delimiter = ',')]
    pub cors: Vec<String>,
    /// The names by which plain-text HTTP may address this node, besides IP addresses and its own URLs, or * for any
    /// [default: those that cannot be in the public DNS]
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    pub host_whitelist: Vec<String>,
    /// The certificate shown to clients. This and the other files are read afresh for each connection
    #[arg(long, value_name = "FILE", requires = "key_file")]
    pub cert_file: Option<PathBuf>,
    /// The key of --cert-file
    #[arg(long, value_name = "FILE", requires = "cert_file")]
    pub key_file: Option<PathBuf>,
    /// Clients must show a certificate from one of these authorities
    #[arg(long, value_name = "FILE", requires = "cert_file")]
    pub trusted_ca_file: Option<PathBuf>,
    /// Take the common name of a client's certificate as its user. Needs --trusted-ca-file
    #[arg(long)]
    pub client_cert_auth: bool,
    /// Clients' certificates that are revoked
    #[arg(long, value_name = "FILE", requires = "trusted_ca_file")]
    pub client_crl_file: Option<PathBuf>,
    /// Clients' certificates must be valid for one of these host names or addresses
    #[arg(long, value_name = "HOST", value_delimiter = ',', requires = "trusted_ca_file")]
    pub client_cert_allowed_hostname: Vec<String>,
    /// The common names of the client certificates that may run `init` and `recover`
    #[arg(long, value_name = "NAME", value_delimiter = ',', default_value = "root")]
    pub admin_cert_allowed_cn: Vec<String>,
    /// The certificate shown to other members. It must be valid for this member's advertised peer address
    #[arg(long, value_name = "FILE", requires = "peer_key_file", requires = "peer_trusted_ca_file")]
    pub peer_cert_file: Option<PathBuf>,
    /// The key of --peer-cert-file
    #[arg(long, value_name = "FILE", requires = "peer_cert_file")]
    pub peer_key_file: Option<PathBuf>,
    /// Other members must show a certificate from one of these authorities
    #[arg(long, value_name = "FILE", requires = "peer_cert_file")]
    pub peer_trusted_ca_file: Option<PathBuf>,
    /// Implied by --peer-trusted-ca-file, and an error without it
    #[arg(long)]
    pub peer_client_cert_auth: bool,
    /// Members' certificates that are revoked
    #[arg(long, value_name = "FILE", requires = "peer_cert_file")]
    pub peer_crl_file: Option<PathBuf>,
    /// Other members' certificates must bear one of these common names
    #[arg(long, value_name = "NAME", value_delimiter = ',', requires = "peer_cert_file")]
    pub peer_cert_allowed_cn: Vec<String>,
    /// Other members' certificates must be valid for one of these host names or addresses
    #[arg(long, value_name = "HOST", value_delimiter = ',', requires = "peer_cert_file")]
    pub peer_cert_allowed_hostname: Vec<String>,
    /// The oldest version of TLS to accept
    #[arg(long, value_name = "VERSION", value_parser = ["TLS1.2", "TLS1.3"], default_value = "TLS1.2")]
    pub tls_min_version: String,
    /// The newest version of TLS to accept
    #[arg(long, value_name = "VERSION", value_parser = ["TLS1.2", "TLS1.3"], default_value = "TLS1.3")]
    pub tls_max_version: String,
    /// The cipher suites allowed in TLS 1.2, by their IANA names [default: all that are supported]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub cipher_suites: Vec<String>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LoggingArgs {
    /// The least that is worth a line on standard error
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    #[arg(value_parser = log_level())]
    pub log_level: tracing::Level,
    /// Lines for people, or for programs
    #[arg(long, value_name = "FORMAT", value_parser = ["console", "json"], default_value = "console")]
    pub log_format: String,
    /// A request that takes longer is logged, with its caller
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "300ms")]
    pub warning_unary_request_duration: Duration,
}

/// Any flag can be given as `CAULK_FLAG_NAME`, and a switch as `--switch=false`.
fn like_etcd(arg: Arg) -> Arg {
    let Some(long) = arg.get_long() else { return arg };
    let variable = format!("CAULK_{}", long.to_uppercase().replace('-', "_"));
    let arg = arg.env(variable).hide_env(true);
    if !matches!(arg.get_action(), ArgAction::SetTrue) {
        return arg;
    }
    let arg = arg.action(ArgAction::Set).value_parser(BoolishValueParser::new()).value_name("BOOL");
    let arg = arg.num_args(0..=1).require_equals(true).default_missing_value("true");
    arg.required(false).default_value("false").hide_default_value(true).hide_possible_values(true)
}

pub(crate) fn parse_member(text: &str) -> Result<(String, Url), String> {
    match text.split_once('=') {
        Some((name, url)) => Ok((name.trim().into(), url.parse()?)),
        None => Err("expected NAME=URL, such as n1=http://127.0.0.1:2380".into()),
    }
}

fn parse_route(text: &str) -> Result<(Url, Url), String> {
    let (peer, through) = text.split_once('=').ok_or("expected URL=URL")?;
    Ok((peer.parse()?, through.parse()?))
}

/// etcd has two levels above `error`, for which we have no lines of their own.
fn log_level() -> impl TypedValueParser<Value = tracing::Level> {
    let levels = PossibleValuesParser::new(["debug", "info", "warn", "error", "panic", "fatal"]);
    levels.map(|level| level.parse().unwrap_or(tracing::Level::ERROR))
}

fn verify_on_start() -> impl TypedValueParser<Value = VerifyOnStart> {
    PossibleValuesParser::new(["tail", "budget", "full"]).map(|how| match how.as_str() {
        "tail" => VerifyOnStart::Tail,
        "full" => VerifyOnStart::Full,
        _ => VerifyOnStart::Budget,
    })
}
