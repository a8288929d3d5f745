//! The command line of `caulk serve`. Flags that etcd has keep its names and meanings.

use super::auth::AuthArgs;
use super::units::{parse_duration, parse_millis, parse_quota, parse_size};
use super::url::Url;
use caulk_node::VerifyOnStart;
use caulk_node::storage::Compression;
use clap::builder::{BoolishValueParser, PossibleValue, PossibleValuesParser, TypedValueParser};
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
    // With labels, a write that only one rack holds waits until it has aged, and --survive-power-loss-of rack becomes
    // possible. Off because a node cannot know its rack. Give it wherever members share power. The gain was not
    // measured under the present rules. See journal/racks.md and journal/bugs/l01-three-disks-drop-a-write.md.
    #[arg(long, value_name = "NAME")]
    pub rack: Option<String>,
    /// Run a keeper: it holds only the last few seconds of writes, so that they stay quick while voters are down. It
    /// needs --rack, and `caulk keeper add`
    // With two keepers, a write on a bare majority of voters does not wait out --fsync-window. Off because a cluster is
    // founded by its voters. Give it on two more machines. See journal/keepers-for-operators.md.
    #[arg(long)]
    pub keeper: bool,
    /// Declare that this keeper's disk keeps every sync through a power cut, so that it stands in at once. Test the disk
    /// first: if that is false, a blackout can lose writes in silence
    // It cuts the pause after a rack's loss from seconds to a blink, and spares a person after a blackout. Off because no
    // program can tell what a disk does without power. Give it for a tested disk. See journal/the-moving-gate.md.
    #[arg(long)]
    pub power_safe_disk: bool,
    /// Open a data directory of release 0.1 or 0.2, once every voter has been started with this flag. After that, those
    /// releases cannot run on it. It does nothing to a newer directory
    // Off because there is no way back. Give it when all members are stopped for the upgrade. There is no gain to
    // measure. See journal/migrating-in-place.md.
    #[arg(long)]
    pub migrate: bool,
    /// Voters that are gone, so that --migrate does not wait for them
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub migrate_without: Vec<String>,
    /// A YAML file of settings, as etcd reads it
    #[arg(long, value_name = "FILE")]
    pub config_file: Option<PathBuf>,
    /// About settings that have no effect. They are logged once the logger has been set up.
    #[arg(skip)]
    pub warnings: Vec<String>,
    /// The commit that the program was built from.
    #[arg(skip)]
    pub build: String,
    #[arg(skip)]
    pub record: super::Record,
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
    /// Where the others find this member. The cluster knows a member by this address [default: its entry in --initial-cluster, or else the one that it has had]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub initial_advertise_peer_urls: Vec<Url>,
    /// More places to listen, for /metrics, /status and the health checks alone
    // Lets monitoring in without a client's certificate, and without the API. Off because it is one more open port.
    // Give it where the client port demands certificates that a scraper or a probe lacks. Nothing was measured. It has
    // no journal entry.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub listen_metrics_urls: Vec<Url>,
    /// The members to found a cluster with, or to ask for the present ones [default: this one alone]
    #[arg(long, value_name = "NAME=URL", value_delimiter = ',', value_parser = parse_member)]
    pub initial_cluster: Vec<(String, Url)>,
    /// Reach the peer at the first URL by connecting to the second, such as a tunnel. TLS still checks the first
    #[arg(long, value_name = "URL=URL", value_delimiter = ',', value_parser = parse_route)]
    pub peer_route: Vec<(Url, Url)>,
    /// Members whose tokens differ refuse each other [default: the one that the cluster has, and for a new cluster etcd-cluster]
    #[arg(long, value_name = "TOKEN")]
    pub initial_cluster_token: Option<String>,
    /// `existing` turns --init-if-blank off. `new` founds nothing by itself
    #[arg(long, value_name = "STATE", value_parser = ["new", "existing"])]
    pub initial_cluster_state: Option<String>,
    /// Found the cluster without `caulk init`, once every member answers, is blank and has this flag. The machine notes
    /// that, and never founds again on this path. A container forgets it, so give --init-if-blank-until there
    // Saves the step of `caulk init`; no time was measured. Off because blank disks may also be lost or unmounted ones.
    // Turn it on for an installer that cannot run that command, such as kubeadm. See journal/founding-only-once.md.
    #[arg(long)]
    pub init_if_blank: bool,
    /// As --init-if-blank, but only in the week before this time in UTC, such as 2027-01-05T06:15:00Z. After that it is
    /// harmless, even in a new container
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    pub init_if_blank_until: Option<std::time::SystemTime>,
    /// While the member is blank, take the backup with this hash from `caulk fleet apply`, and refuse to be founded
    // There is no gain to measure. Off because only a fleet's lock knows the hash, and gives it. See journal/restoring-a-fleet.md.
    #[arg(long, hide = true, value_name = "HASH")]
    pub await_backup: Option<String>,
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
    // With 0, any three whole disks resume after a power loss, and a write on three nodes does not wait the window, 2 s
    // by default. No other gain was measured. It is not the default because a disk that then drops a sync can lose an
    // acknowledged write. Choose it only for disks that are known to keep every sync through a power cut. See
    // journal/four-node-quorums-and-permits.md.
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "2s")]
    pub fsync_window: Duration,
    /// Who may lose power together, and drop their last writes: any `three` machines, `all` of them, or one labelled
    /// `rack`. A write that is on no other disk takes --fsync-window. The same on every member
    // `all` keeps a write even if every disk drops its last syncs. It is not the default because every write then takes
    // the window, 2 s by default. Choose it if four or five machines share power, and clients can wait that long. See
    // journal/bugs/l12-every-disk-drops-a-write.md.
    // `rack` spares a write that wait while three members of several racks run alone; that gain was not measured. It is
    // not the default because those three can then lose the write in one power cut. Choose it only if two racks never
    // lose power together. See journal/bugs/l01-three-disks-drop-a-write.md and journal/racks.md.
    #[arg(long, value_name = "WHO", default_value = "three")]
    pub survive_power_loss_of: caulk_node::Outage,
    /// If so many machines lose power that every copy of the last writes may be gone: `report` that and wait for `caulk recover`,
    /// or `resume` unless a disk shows a loss. The cluster resumes only if every voter says so
    // `resume` spares a person after a blackout, and a member is ready 2 s sooner after a clean restart. It is not the default
    // because the writes of the last --fsync-window can then vanish with no report. Choose it if the disks are trusted to keep
    // their syncs. See journal/proof-after-a-blackout.md.
    #[arg(long, value_name = "WHAT", default_value = "report")]
    pub after_blackout: caulk_node::AfterBlackout,
    /// Recover only with the help of three serving members, or of all five
    // A recovery then survives a disk that forgets more than --fsync-window, such as an old image of one of three that
    // had run alone. Off because two survivors and one returning node then no longer resume, which is the outage that
    // caulk is built for. Turn it on where images of disks may be put back, and waiting is the lesser harm. Neither
    // gain nor cost was measured. See journal/bugs/k05-an-image-looks-like-a-power-loss.md.
    #[arg(long)]
    pub strict_recovery: bool,
    /// While this member leads, let the cluster grow from one voter or shrink to one, as kubeadm needs. An image of a
    /// disk from before that change must then never be put back
    // Lets a cluster grow from one voter without a backup and a restore; no time was measured. Off because an image of
    // the lone voter, if it is put back, asks nobody and forks the history. Turn it on for an installer that starts
    // with one member, such as kubeadm. See journal/bugs/l06-an-old-copy-forks-the-history.md.
    #[arg(long)]
    pub allow_lone_voter_changes: bool,
    /// How much log to keep
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "2GB")]
    pub retain_bytes: u64,
    /// Keep more log, until its history reaches this far back
    // Gives watchers and lists a known time to come back in: 2 GB are only 1.6 minutes of 8,000 writes of 2 kB a second.
    // Off because ten such minutes take 11 GB of disk. Set it when `caulk status` warns of a short history. See
    // journal/scaled-units.md.
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "0s")]
    pub retain_time: Duration,
    /// The most log to keep for --retain-time, if every member's disk has room for it
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "16GB")]
    pub max_retain_bytes: u64,
    /// How much history clients may read: a time (a bare number is hours), or a count of revisions; 0 is all that
    /// --retain-bytes holds
    // Ends history on etcd's schedule. It frees no space, and no other gain was measured. Off, as in etcd, because
    // --retain-bytes already bounds history. Set it if clients count on old revisions going away. See
    // journal/etcds-settings.md.
    #[arg(long, value_name = "AMOUNT", default_value = "0")]
    pub auto_compaction_retention: String,
    /// Whether --auto-compaction-retention is a time or a count
    #[arg(long, value_name = "MODE", value_parser = ["periodic", "revision"], default_value = "periodic")]
    pub auto_compaction_mode: String,
    /// How often to compact [default, as in etcd: the retention but at most 1h, or 5m for a count]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub auto_compaction_interval: Option<Duration>,
    /// How values are stored while this member leads. Every member reads all forms, so it can be changed at any time
    // `lz4` takes JSON of 2 kB to 0.44 in the log, and to a third in checkpoints, for about 2% more CPU. It is not the default
    // because small or random values gain little, and a start may have four times as much to replay. Choose it for text of a
    // kilobyte or more. `none` gains only that a search of the files finds every value. See journal/compression.md.
    #[arg(long, value_name = "HOW", value_parser = compression(), default_value = "blocks")]
    pub compression: Compression,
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
    // With `full`, no damage that is there at a start goes unread before a vote. It is not the default because the
    // first write after a rack's outage then took 103 s, against 7.97 s, with logs of 2 GB. Choose it if logs are
    // short, or that wait is acceptable. `tail` reads under 11 MB (journal/findings/results-of-0-1-full-log.md) and
    // saves up to half a second; that gain was not measured. It is not the default because it finds less. Choose it to
    // time or test a start. See journal/lazy-verification.md and journal/bugs/k04-damage-that-nobody-has-read.md.
    #[arg(long, value_name = "HOW", value_parser = verify_on_start(), default_value = "budget")]
    pub verify_on_start: VerifyOnStart,
    /// Every byte on the disk is read and checked at least this often, if the disk has the time
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "1h")]
    pub scrub_interval: Duration,
    /// A cap on the bytes a second that all nodes with this --run-dir move. Repair, checkpoints and scrubbing get at most
    /// what clients leave of it. With a cap or without, they give way when the log's syncs slow down; with 0 they do not
    // A cap keeps part of a disk or a link free for other programs. It is off because no one rate fits every disk: one that is too
    // low slows repairs for nothing. Set it where bandwidth is metered. See journal/sharing-the-disk.md.
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub recovery_budget: Option<u64>,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Timing and limits")]
pub struct TuningArgs {
    /// How often a leader shows that it lives
    #[arg(long, value_name = "MS", value_parser = parse_millis, default_value = "100")]
    pub heartbeat_interval: Duration,
    /// How long an idle leader may be silent before it is replaced. A busy one is replaced sooner
    #[arg(long, value_name = "MS", value_parser = parse_millis, default_value = "1000")]
    pub election_timeout: Duration,
    /// How long a request may wait for its answer. Three times --fsync-window is added, for commits that must age
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "7s")]
    pub request_timeout: Duration,
    /// A busy leader starts at most one batch in this time, on average
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "1ms")]
    pub batch_interval: Duration,
    /// How often an idle watch that asked for it is told the current revision
    // Not etcd's ten minutes: a busy cluster's log holds less than that, and a client resumes after its last message.
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "5s")]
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
    /// The most requests and streams that one client connection may have open. Streams and waiting locks must leave a 64th
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..), default_value = "4096")]
    pub max_concurrent_streams: u32,
    /// The most client connections. Past it, the address with the most loses one
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..), default_value = "10000")]
    pub max_client_connections: u32,
    /// Threads that serve clients. With one, the node's own does that, and up to five more help while it has too much work
    // More threads gained little: 129,200 writes a second with three and 126,300 with one, which is within the spread
    // of the runs. One is the default because it takes less CPU: with 45 nodes, 1,155 to 1,197 µs a write, where an
    // earlier build with four took 1,256 to 1,273. Watchers and large lists get threads by themselves. Try more if
    // small calls keep a node's threads busy while cores are idle. See journal/saturation.md and journal/cpu-per-write.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256), default_value = "1")]
    pub client_threads: u16,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Security")]
pub struct SecurityArgs {
    /// Allow http:// on addresses other than loopback. Whoever can reach one is then an administrator
    // Saves issuing certificates. What it saves in CPU was not measured. Off because whoever reaches a port can then
    // administer the cluster, or pose as a member. Turn it on only where the network itself keeps strangers out. It has
    // no journal entry: see docs/operating/threat-model.md.
    #[arg(long)]
    pub allow_plain_text: bool,
    /// The origins of the web pages that may use the JSON gateway, or * for any [default: none]
    // Lets a web page call the gateway; there is no gain to measure. Off, unlike in etcd, because any open page could
    // otherwise delete every key. List the origin of a page of your own that needs it. See
    // journal/browsers-and-local-users.md.
    #[arg(long, value_name = "ORIGIN", value_delimiter = ',')]
    pub cors: Vec<String>,
    /// The names by which plain-text HTTP may address this node, besides IP addresses and its own URLs, or * for any
    /// [default: those that cannot be in the public DNS]
    // Lets plain-text HTTP come by a public name; there is no gain to measure. Off, unlike in etcd, because a page
    // could otherwise rebind its name to this node. List a name of yours that is in front of the node, and that it does
    // not advertise. See journal/browsers-and-local-users.md.
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    pub host_whitelist: Vec<String>,
    /// The certificate shown to clients. This and the other files are read afresh for each connection
    // TLS keeps values, passwords and tokens from being read on the wire. Its cost was not measured by itself. Off
    // because only the operator can supply a certificate. Give one for any address but loopback. It has no journal
    // entry: see docs/operating/threat-model.md.
    #[arg(long, value_name = "FILE", requires = "key_file")]
    pub cert_file: Option<PathBuf>,
    /// The key of --cert-file
    #[arg(long, value_name = "FILE", requires = "cert_file")]
    pub key_file: Option<PathBuf>,
    /// Clients must show a certificate from one of these authorities
    // Keeps out clients with no certificate, and keeps `init` and `recover` out of plain text. Nothing was measured.
    // Off because every client then needs one. Give it wherever strangers, or other users of the machine, can reach the
    // port. The nearest entry is journal/findings/ways-round-a-permission.md.
    #[arg(long, value_name = "FILE", requires = "cert_file")]
    pub trusted_ca_file: Option<PathBuf>,
    /// A certificate from one of these authorities may read the metrics, the status and the probes, and nothing else
    // There is no gain to measure. Off because only the operator can supply an authority. Give it wherever Prometheus shows a
    // certificate. See journal/separate-authorities.md.
    #[arg(long, value_name = "FILE", requires = "trusted_ca_file")]
    pub monitoring_trusted_ca_file: Option<PathBuf>,
    /// Take the common name of a client's certificate as its user. Needs --trusted-ca-file
    // Saves clients a password and a token; that gain was not measured. Off, as in etcd, because whoever issues
    // certificates can then name any user. Turn it on if users are on, and the authority controls common names. The
    // nearest entry is journal/findings/ways-round-a-permission.md.
    #[arg(long)]
    pub client_cert_auth: bool,
    /// Clients' certificates that are revoked
    // Shuts out a certificate before it expires, and closes its connections. Its cost was not measured. Off because it
    // needs a list, and one that cannot be used keeps out every new connection. Give it if the authority revokes
    // certificates. See journal/bugs/s02-a-revocation-fails-open.md.
    #[arg(long, value_name = "FILE", requires = "trusted_ca_file")]
    pub client_crl_file: Option<PathBuf>,
    /// Clients' certificates must be valid for one of these host names or addresses
    // Narrows who gets in; there is no gain to measure. Off because only the operator knows the hosts. Give it if the
    // authority also signs for machines that are no clients. It has no journal entry.
    #[arg(long, value_name = "HOST", value_delimiter = ',', requires = "trusted_ca_file")]
    pub client_cert_allowed_hostname: Vec<String>,
    /// The common names of the client certificates that may run `init` and `recover`
    #[arg(long, value_name = "NAME", value_delimiter = ',', default_value = "root")]
    pub admin_cert_allowed_cn: Vec<String>,
    /// The certificate shown to other members. It must be valid for this member's advertised peer address
    // Without it, whoever reaches the peer port can pose as a member. Its cost was not measured by itself. Off because
    // only the operator can supply a certificate. Give one, with its key and authority, for any address but loopback.
    // The nearest entry is journal/moving-a-member.md.
    #[arg(long, value_name = "FILE", requires = "peer_key_file", requires = "peer_trusted_ca_file")]
    pub peer_cert_file: Option<PathBuf>,
    /// The key of --peer-cert-file
    #[arg(long, value_name = "FILE", requires = "peer_cert_file")]
    pub peer_key_file: Option<PathBuf>,
    /// Other members must show a certificate from one of these authorities
    #[arg(long, value_name = "FILE", requires = "peer_cert_file")]
    pub peer_trusted_ca_file: Option<PathBuf>,
    /// Implied by --peer-trusted-ca-file, and an error without it
    // Gains nothing, since peers' certificates are checked whenever there is an authority, and so it is off. Give it
    // only to keep etcd's flags as they are. The nearest entry is journal/etcds-settings.md.
    #[arg(long)]
    pub peer_client_cert_auth: bool,
    /// Members' certificates that are revoked
    // As --client-crl-file, and off for the same reason. Give it to shut out a removed machine, which a node that
    // missed the removal still takes for a member. Nothing was measured. See
    // journal/bugs/s02-a-revocation-fails-open.md and journal/bugs/s30-a-removed-member-forges-a-card.md.
    #[arg(long, value_name = "FILE", requires = "peer_cert_file")]
    pub peer_crl_file: Option<PathBuf>,
    /// Other members' certificates must bear one of these common names
    // This and the next narrow who may be a peer, and let a blank node join the cluster of a caller that it does not
    // know. There is no gain to measure. Off because only the operator knows the names. Give one if the authority signs
    // for others too, or members come and go, and list only members. They have no journal entry: see
    // docs/internals/protocol-members.md.
    #[arg(long, value_name = "NAME", value_delimiter = ',', requires = "peer_cert_file")]
    pub peer_cert_allowed_cn: Vec<String>,
    /// Other members' certificates must be valid for one of these host names or addresses
    #[arg(long, value_name = "HOST", value_delimiter = ',', requires = "peer_cert_file")]
    pub peer_cert_allowed_hostname: Vec<String>,
    /// The oldest version of TLS to accept
    // TLS1.3 refuses the older protocol; no gain was measured. The default is etcd's, so that its clients can connect.
    // Raise it once all of them speak 1.3. It has no journal entry.
    #[arg(long, value_name = "VERSION", value_parser = ["TLS1.2", "TLS1.3"], default_value = "TLS1.2")]
    pub tls_min_version: String,
    /// The newest version of TLS to accept
    #[arg(long, value_name = "VERSION", value_parser = ["TLS1.2", "TLS1.3"], default_value = "TLS1.3")]
    pub tls_max_version: String,
    /// The cipher suites allowed in TLS 1.2, by their IANA names [default: all that are supported]
    // Narrows the suites; no gain was measured. Off because all that are offered have forward secrecy, and none has
    // CBC. Give it if a policy demands fewer. See journal/etcds-settings.md.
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
    // `json` only changes the form, so there is no gain to measure. The default is for people. Choose it for a
    // collector of logs. It has no journal entry.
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

/// etcd has three levels above `error`, for which we have no lines of their own.
fn log_level() -> impl TypedValueParser<Value = tracing::Level> {
    let levels = ["debug", "info", "warn", "error", "dpanic", "panic", "fatal"]
        .map(|level| PossibleValue::new(level).aliases((level == "warn").then_some("warning")));
    PossibleValuesParser::new(levels).map(|level| level.parse().unwrap_or(tracing::Level::ERROR))
}

fn compression() -> impl TypedValueParser<Value = Compression> {
    let values = [
        PossibleValue::new("none").help("As they came. Values over 4 kB are then written twice"),
        PossibleValue::new("blocks").help("Not compressed, but values over 4 kB are divided among blocks"),
        PossibleValue::new("lz4").help("Compressed too, in the log and in checkpoints, where that pays"),
    ];
    PossibleValuesParser::new(values).map(|how| match how.as_str() {
        "none" => Compression::None,
        "blocks" => Compression::Blocks,
        _ => Compression::Lz4,
    })
}

fn verify_on_start() -> impl TypedValueParser<Value = VerifyOnStart> {
    PossibleValuesParser::new(["tail", "budget", "full"]).map(|how| match how.as_str() {
        "tail" => VerifyOnStart::Tail,
        "full" => VerifyOnStart::Full,
        _ => VerifyOnStart::Budget,
    })
}
