//! `/metrics`, in Prometheus's text format: etcd's names where the meaning is etcd's, and ours for the rest.
//!
//! The page is worked out from the node's status and a few counters when it is asked for, so nothing is
//! registered, and a node that no one scrapes pays nothing.

use super::services::ETCD_VERSION;
use super::transport::{Call, Transports};
use crate::disk_work::Tally;
use crate::handle::member_id;
use crate::metrics::{Counter, Histogram, Metrics, PRIORITY_NAMES, PeerMetrics};
use crate::tls::Tls;
use caulk_node::{Member, MemberKind, Role, State, Status};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Write};
use std::sync::Arc;
use tonic::Code;

pub async fn render(transports: &Transports) -> String {
    let handle = &transports.backend.handle;
    let status = handle.status().await;
    let mut page = Page::default();
    if status.role == Role::Keeper {
        keeper(&mut page, &status);
    } else {
        etcd(&mut page, &status);
        condition(&mut page, &status);
        progress(&mut page, &status);
        others(&mut page, &status);
    }
    any_node(&mut page, &status);
    machine(&mut page, handle.metrics());
    disk_work(&mut page, handle.metrics());
    peers(&mut page, handle.metrics(), &status);
    calls(&mut page, &transports.calls);
    certificates(&mut page, &transports.settings.tls);
    process(&mut page);
    page.text
}

#[rustfmt::skip]
fn etcd(page: &mut Page, status: &Status) {
    let counters = &status.counters;
    page.family("etcd_server_version", "The release of etcd whose API is served.");
    page.sample(&format!(r#"server_version="{ETCD_VERSION}""#), 1);
    page.flag("etcd_server_has_leader", "Whether this node knows a leader.", status.leader.is_some());
    page.flag("etcd_server_is_learner", "Whether this node follows the log without counting.", status.learner);
    page.flag("etcd_server_is_leader", "Whether this node leads.", status.role == Role::Leader);
    page.one("etcd_server_leader_changes_seen_total", "Leaders seen.", counters.leader_changes);
    page.one("etcd_server_proposals_committed_total", "The commit index.", status.commit_index);
    page.one("etcd_server_proposals_applied_total", "The applied index.", status.applied_index);
    page.one("etcd_server_proposals_pending", "Requests that wait for an answer.", status.pending_requests);
    page.one("etcd_server_proposals_failed_total", "Requests that the cluster failed to serve.", counters.requests_failed);
    page.one("etcd_mvcc_db_total_size_in_bytes", "What keys and leases take up in memory.", status.state_bytes);
    page.one("etcd_mvcc_db_total_size_in_use_in_bytes", "The same: it has no free space.", status.state_bytes);
    page.one("etcd_server_quota_backend_bytes", "The size at which the state may grow no more.", status.quota_bytes);
    page.one("etcd_debugging_mvcc_current_revision", "The store's revision.", status.revision);
    page.one("etcd_debugging_mvcc_keys_total", "Keys.", status.keys);
    page.one("etcd_debugging_mvcc_watcher_total", "Watches on this node.", status.watches);
    page.one("caulk_leases", "Leases.", status.leases);
}

#[rustfmt::skip]
fn any_node(page: &mut Page, status: &Status) {
    use State::*;
    page.family("caulk_build_info", "caulk's own version.");
    page.sample(concat!(r#"version=""#, env!("CARGO_PKG_VERSION"), '"'), 1);
    page.one("caulk_cluster_version", "The version of the formats in use. Zero while blank.", status.cluster_version.map_or(0, |version| version.0));
    page.one("caulk_oldest_supported_version", "The oldest that this program supports.", status.supported_versions.oldest);
    page.one("caulk_newest_supported_version", "The newest that this program supports.", status.supported_versions.newest);
    page.family("caulk_state", "1 for the state that the node is in.");
    for state in [Blank, Recovering, Repairing, Waiting, Serving, Lost, Removed] {
        page.sample(&format!(r#"state="{state:?}""#).to_lowercase(), u8::from(status.state == state));
    }
    page.flag("caulk_takes_writes", "Whether this node leads and could commit a write now.", status.takes_writes);
    page.flag("caulk_disk_full", "Whether the disk has no room for writes.", status.disk_full);
    page.flag("caulk_disk_drops_syncs", "Whether the disk is on record for dropping synced writes.", status.drops_syncs);
    page.one("caulk_damage", "Stretches of known, unrepaired damage.", status.damage.len());
    page.one("caulk_term", "The current term.", status.term);
    page.flag("caulk_is_keeper", "Whether this node is a keeper.", status.role == Role::Keeper);
}

fn keeper(page: &mut Page, status: &Status) {
    page.flag(
        "caulk_keeper_power_safe",
        "Whether this keeper's --power-safe-disk is in force.",
        status.power_safe,
    );
    page.flag(
        "caulk_keeper_lost_standing",
        "Whether this keeper was declared power-safe, and its disk is on record for dropping synced writes.",
        status.declared_power_safe && status.drops_syncs,
    );
    page.one(
        "caulk_kept_bytes",
        "The entries that this keeper holds until they have aged.",
        status.log_bytes,
    );
}

fn others(page: &mut Page, status: &Status) {
    page.flag("caulk_on_keepers", "Whether writes would be slow, but for the keepers.", status.on_keepers);
    page.one("caulk_keepers", "Keepers on record.", status.keepers.len());
    page.family(
        "caulk_keeper_counts",
        "On the leader: whether a majority could commit with that keeper now.",
    );
    for keeper in status.keepers.iter().filter(|_| status.role == Role::Leader) {
        let labels = format!(r#"keeper="{}",{}"#, escape(&keeper.name), target(&keeper.client_urls));
        page.sample(&labels, u8::from(keeper.is_ready()));
    }
    page.family(
        "caulk_has_backstop",
        "On a leader with power-safe keepers: whether one has every write before it is acknowledged.",
    );
    if let Some(has_backstop) = status.has_backstop().filter(|_| status.role == Role::Leader) {
        page.sample("", u8::from(has_backstop));
    }
    page.family("caulk_held", "1 for each member or keeper that is held for maintenance.");
    let members = status.members.iter().map(|it| (&it.address, &it.client_urls));
    let everyone = members.chain(status.keepers.iter().map(|it| (&it.address, &it.client_urls)));
    let held = everyone.filter(|(address, urls)| status.held.contains(address) && !urls.is_empty());
    BTreeSet::from_iter(held.map(|(_, urls)| target(urls))).iter().for_each(|labels| page.sample(labels, 1));
}

/// What Prometheus calls a node's `instance`, if it scrapes its client port.
fn target(client_urls: &[String]) -> String {
    let url = client_urls.first().and_then(|url| url.split_once("://"));
    format!(r#"target="{}""#, escape(url.map_or("", |(_, authority)| authority)))
}

#[rustfmt::skip]
fn condition(page: &mut Page, status: &Status) {
    let slow = status.slow_writes.filter(|slow| slow.cause != caulk_node::SlowWritesCause::Setting);
    page.flag("caulk_slow_writes", "Whether this node leads, and writes wait out --fsync-window for want of members.", slow.is_some());
    page.flag("caulk_proven", "Whether the node is shown to hold all that it promised.", status.proven);
    page.flag("caulk_verified", "Whether every byte has been checked since the start.", status.verified);
    page.flag("caulk_scrub_overdue", "Whether bytes have gone unread for over --scrub-interval.", status.scrub_overdue);
    let left = status.loading.map_or(0, |loading| loading.total_bytes - loading.read_bytes);
    page.one("caulk_loading_bytes", "What is left to read before the state is in memory.", left);
    page.flag("caulk_loaded", "Whether the key-value state is in memory.", status.loaded);
    page.flag("caulk_overloaded", "Whether clients were lately turned away for lack of room.", !status.overloads.is_empty());
    page.flag("caulk_loss", "Whether a loss is proven or cannot be ruled out.", status.loss.is_some());
    page.flag("caulk_loss_certain", "Whether it is proven.", status.loss.as_ref().is_some_and(|loss| loss.certain));
    page.one("caulk_lacking_bytes", "What repair or recovery has still to fetch.", status.lacking_bytes);
    page.one("caulk_waiting_for_members", "Members without whom there is no going on.", status.waiting_for.len());
    page.one("caulk_permits", "Trios that this node may have acted in without a fourth voter.", status.permits.len());
    page.one("caulk_voters", "Members that vote.", status.members.iter().filter(|member| member.kind != MemberKind::Learner).count());
    page.flag("caulk_counts", "Whether this node counts in quorums.", status.counts);
}

#[rustfmt::skip]
fn progress(page: &mut Page, status: &Status) {
    let counters = &status.counters;
    page.one("caulk_log_bytes", "The size of the retained log.", status.log_bytes);
    page.family("caulk_history_seconds", "How far back the log's history reaches. Absent until some is trimmed.");
    status.history_s.into_iter().for_each(|seconds| page.sample("", seconds));
    page.one("caulk_first_index", "The oldest retained entry.", status.first_index);
    page.one("caulk_last_index", "The newest entry.", status.last_index);
    page.one("caulk_checkpoint_index", "Where the newest checkpoint was cut.", status.checkpoint_index);
    page.flag("caulk_writing_checkpoint", "Whether one is being written.", status.writing_checkpoint);
    page.one("caulk_checkpoints_written_total", "Checkpoints written.", counters.checkpoints_written);
    page.one("caulk_votes_cast_total", "Votes cast.", counters.votes_cast);
    page.one("caulk_campaigns_total", "Elections stood in.", counters.campaigns);
    page.one("caulk_writes_resent_total", "Lost with a leader, and sent to the next.", counters.writes_resent);
    page.one("caulk_starts_from_index_total", "Loads of the keys from the index.", counters.starts_from_index);
    page.one("caulk_responses_rebuilt_total", "Lost with a leader, and rebuilt.", counters.responses_rebuilt);
    page.one("caulk_recoveries_total", "Recoveries.", counters.recoveries);
    page.one("caulk_damage_found_total", "Times that damage was found.", counters.damage_found);
    page.one("caulk_start_read_bytes", "Read before the node could vote.", counters.bytes_read_at_start);
    page.one("caulk_fetched_bytes_total", "Fetched from peers for repair.", counters.bytes_fetched);
    page.one("caulk_served_bytes_total", "Sent to peers that repair or catch up.", counters.bytes_served);
    page.one("caulk_scrubbed_bytes_total", "Read and checked by the scrubber.", counters.bytes_scrubbed);
    page.one("caulk_scrub_passes_total", "Whole passes of the scrubber.", counters.scrub_passes);
    page.one("caulk_set_aside_bytes_total", "Cut from the log and set aside.", counters.bytes_set_aside);
    page.one("caulk_revision_gap_end", "Where the newest gap in the revisions ends, or zero.", status.revision_gaps.last().map_or(0, |gap| gap.end.0));
    page.family("caulk_skipped_revisions_seen_total", "Gaps in which a client has named a revision, as if it had been told of it.");
    page.sample(r#"by="watch""#, counters.gaps_seen_by_watches);
    page.sample(r#"by="command""#, counters.gaps_seen_by_commands);
    page.one("caulk_commits_set_aside_total", "Commits given up by a recover that this node missed.", counters.commits_set_aside);
}

#[rustfmt::skip]
fn machine(page: &mut Page, metrics: &Metrics) {
    page.typed_family("etcd_disk_wal_fsync_duration_seconds", "histogram", "How long syncs take.");
    page.histogram("", &metrics.fsync);
    page.one("caulk_disk_read_bytes_total", "Read from the disk.", metrics.disk_read_bytes.get());
    page.one("caulk_disk_written_bytes_total", "Written to the disk.", metrics.disk_written_bytes.get());
    page.one("caulk_connections_refused_total", "Connections turned away.", metrics.connections_refused.get());
    page.one("caulk_shed_total", "Connections, requests and answers that found no room.", metrics.shed.get());
    page.one("caulk_disk_wait_seconds_total", "How long the node's thread or its write waited for the disk.", metrics.disk_wait.total().as_secs_f64());
    let share = *metrics.share.lock();
    page.one("caulk_budget_spare_bytes_per_second", "What the machine's background work may move.", share.spare_bytes_per_second);
    page.one("caulk_budget_base_sync_seconds", "What a write of the log takes here without background work.", share.base_sync_seconds);
    page.family("caulk_budget_bytes_total", "What jobs drew from the machine's budget.");
    for (priority, bytes) in PRIORITY_NAMES.iter().zip(&metrics.job_bytes) {
        page.sample(&format!(r#"priority="{priority}""#), bytes.get());
    }
    page.family("caulk_budget_waited_seconds_total", "How long they waited for it.");
    for (priority, micros) in PRIORITY_NAMES.iter().zip(&metrics.job_waited_micros) {
        page.sample(&format!(r#"priority="{priority}""#), micros.get() as f64 / 1e6);
    }
}

fn disk_work(page: &mut Page, metrics: &Metrics) {
    let totals = metrics.disk_work.totals();
    let mut family = |name, help, figure: fn(&Tally) -> f64| {
        page.family(name, help);
        for ((purpose, call), tally) in &totals {
            page.sample(&format!(r#"call="{call}",purpose="{purpose}""#), figure(tally));
        }
    };
    family("caulk_disk_calls_total", "Reads, writes and syncs, by purpose.", |tally| tally.calls as f64);
    family("caulk_disk_call_bytes_total", "What they moved.", |tally| tally.bytes as f64);
    family("caulk_disk_call_seconds_total", "How long they took.", |tally| tally.time.as_secs_f64());
}

fn peers(page: &mut Page, metrics: &Metrics, status: &Status) {
    let id = |member: Member| {
        let listed = status.members.iter().find(|it| Member::at(&it.address) == member);
        member_id(status.cluster_id, member, listed.map(|it| it.tenure).unwrap_or_default())
    };
    let mut family = |name, label, help, counter: fn(&PeerMetrics) -> &Counter| {
        page.family(name, help);
        for (member, metrics) in metrics.peers.lock().iter() {
            page.sample(&format!(r#"{label}="{:x}""#, id(*member)), counter(metrics).get());
        }
    };
    family("etcd_network_peer_sent_bytes_total", "To", "Sent to a peer.", |peer| &peer.sent_bytes);
    family("etcd_network_peer_received_bytes_total", "From", "Received.", |peer| &peer.received_bytes);
    family("etcd_network_peer_sent_failures_total", "To", "Messages dropped.", |peer| &peer.sent_failures);
}

fn calls(page: &mut Page, calls: &[Call]) {
    let total = |bytes: fn(&Call) -> u64| calls.iter().map(bytes).sum::<u64>();
    let received = total(|call| call.metrics.received_bytes.get());
    page.one("etcd_network_client_grpc_received_bytes_total", "Received from clients.", received);
    let sent = total(|call| call.metrics.sent_bytes.get());
    page.one("etcd_network_client_grpc_sent_bytes_total", "Sent to clients.", sent);

    // A series for every call and code would be some 700, nearly all zero, on each of thousands of nodes.
    let used = calls.iter().filter(|call| call.metrics.started.get() > 0).map(|call| {
        let ((service, method), kind) = (call.service_and_method(), call.kind());
        (call, format!(r#"grpc_method="{method}",grpc_service="{service}",grpc_type="{kind}""#))
    });
    let used: Vec<_> = used.collect();
    page.family("grpc_server_started_total", "Calls started.");
    for (call, labels) in &used {
        page.sample(labels, call.metrics.started.get());
    }
    page.family("grpc_server_handled_total", "Calls finished.");
    for (call, labels) in &used {
        for (code, count) in (0..).zip(&call.metrics.handled).filter(|(_, count)| count.get() > 0) {
            page.sample(&format!(r#"grpc_code="{}",{labels}"#, code_name(code.into())), count.get());
        }
    }
    page.typed_family("grpc_server_handling_seconds", "histogram", "How long unary calls take.");
    for (call, labels) in used.iter().filter(|(call, _)| call.kind() == "unary") {
        page.histogram(labels, &call.metrics.took);
    }
}

/// As Go spells them, which is what the standard alerts match.
fn code_name(code: Code) -> String {
    match code {
        Code::Ok => "OK".to_owned(),
        Code::Cancelled => "Canceled".to_owned(),
        other => format!("{other:?}"),
    }
}

fn certificates(page: &mut Page, tls: &[Arc<Tls>]) {
    // Both ports may use one file. And an authority that is renewed keeps its subject: then the later end counts.
    let mut ends = BTreeMap::new();
    for (path, subject, std::ops::Range { end, .. }) in tls.iter().flat_map(|tls| tls.expiries()) {
        let labels = format!(r#"file="{}",subject="{}""#, escape(&path.to_string_lossy()), escape(&subject));
        ends.entry(labels).and_modify(|other: &mut i64| *other = end.max(*other)).or_insert(end);
    }
    page.family("caulk_certificate_expiry_timestamp_seconds", "When a certificate that is in use expires.");
    ends.iter().for_each(|(labels, end)| page.sample(labels, end));
    let mut files = BTreeMap::<_, bool>::new();
    tls.iter()
        .map(|tls| tls.trouble())
        .for_each(|(file, why)| *files.entry(file).or_default() |= why.is_some());
    page.family(
        "caulk_certificate_unusable",
        "Whether this certificate would fail a new connection, or a restart.",
    );
    files
        .iter()
        .for_each(|(file, &fails)| page.sample(&format!(r#"file="{}""#, escape(file)), u8::from(fails)));
}

fn escape(label: &str) -> String {
    label.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n")
}

fn process(page: &mut Page) {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    page.one("process_cpu_seconds_total", "CPU time used.", cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    if let Some(kibibytes) = resident.and_then(|number| number.trim().parse::<u64>().ok()) {
        page.one("process_resident_memory_bytes", "Memory in use.", kibibytes << 10);
    }
}

#[derive(Default)]
struct Page {
    text: String,
    /// The family that samples now belong to.
    name: &'static str,
}

impl Page {
    /// A counter if its name ends in `_total`, apart from the gauges that etcd has named so.
    fn family(&mut self, name: &'static str, help: &str) {
        let counts = name.ends_with("_total") && !name.starts_with("etcd_debugging");
        self.typed_family(name, if counts { "counter" } else { "gauge" }, help);
    }

    fn typed_family(&mut self, name: &'static str, kind: &str, help: &str) {
        self.name = name;
        self.text += &format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
    }

    fn one(&mut self, name: &'static str, help: &str, value: impl Display) {
        self.family(name, help);
        self.sample("", value);
    }

    fn flag(&mut self, name: &'static str, help: &str, value: bool) {
        self.one(name, help, u8::from(value));
    }

    fn sample(&mut self, labels: &str, value: impl Display) {
        self.line("", labels, value);
    }

    fn histogram(&mut self, labels: &str, histogram: &Histogram) {
        let comma = if labels.is_empty() { "" } else { "," };
        for (bound, count) in histogram.cumulative() {
            self.line("_bucket", &format!(r#"{labels}{comma}le="{bound}""#), count);
        }
        let count = histogram.count();
        self.line("_bucket", &format!(r#"{labels}{comma}le="+Inf""#), count);
        self.line("_sum", labels, histogram.sum_seconds());
        self.line("_count", labels, count);
    }

    fn line(&mut self, suffix: &str, labels: &str, value: impl Display) {
        let (open, close) = if labels.is_empty() { ("", "") } else { ("{", "}") };
        writeln!(self.text, "{}{suffix}{open}{labels}{close} {value}", self.name).expect("a string has room");
    }
}
