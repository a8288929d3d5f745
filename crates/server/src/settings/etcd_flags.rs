//! Every flag of etcd 3.5 and 3.6, and what `caulk serve` does with it.
//!
//! A flag is *ignored*, with a warning, if going on without it can do no harm, and *refused* if whoever set it
//! relies on something that would then be missing. To honour one, add it to `ServeArgs` and move its name to
//! the first row. Tests check this table against `ServeArgs`, and docs/operating/settings.md against this table.

use Treatment::{Honoured, Ignored, Refused};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Treatment {
    Honoured,
    /// With the reason why that is harmless.
    Ignored(&'static str),
    /// `unless` is a value that turns the feature off, and so passes in silence.
    Refused {
        unless: Option<&'static str>,
        advice: &'static str,
    },
}

/// Names are separated by spaces. A `?` marks a switch that `ServeArgs` lacks: it takes no value from the next word.
const TABLE: &[(&str, Treatment)] = &[
    (
        "name data-dir config-file listen-client-urls listen-client-http-urls advertise-client-urls \
         listen-peer-urls initial-advertise-peer-urls listen-metrics-urls initial-cluster initial-cluster-token \
         initial-cluster-state heartbeat-interval election-timeout max-request-bytes max-txn-ops \
         quota-backend-bytes max-concurrent-streams watch-progress-notify-interval auto-compaction-mode auto-compaction-retention \
         cert-file key-file trusted-ca-file client-cert-auth client-crl-file client-cert-allowed-hostname \
         peer-cert-file peer-key-file peer-trusted-ca-file peer-client-cert-auth peer-crl-file \
         peer-cert-allowed-cn peer-cert-allowed-hostname cipher-suites tls-min-version tls-max-version \
         auth-token auth-token-ttl bcrypt-cost cors host-whitelist log-level log-format warning-unary-request-duration",
        Honoured,
    ),
    (
        "strict-reconfig-check? max-learners",
        Ignored("the checks on a change of members cannot be configured"),
    ),
    ("wal-dir", Ignored("the log is the only copy of the data, and is kept in --data-dir")),
    (
        "snapshot-count snapshot-catchup-entries max-snapshots max-wals",
        Ignored("--retain-bytes sets how much log is kept, and with it how often a checkpoint is written"),
    ),
    (
        "backend-batch-interval backend-batch-limit backend-bbolt-freelist-type memory-mlock? \
         bootstrap-defrag-threshold-megabytes stop-grpc-service-on-defrag? txn-mode-write-with-shared-buffer? \
         compaction-batch-limit compaction-sleep-interval",
        Ignored("there is no bbolt database to tune"),
    ),
    (
        "initial-corrupt-check? corrupt-check-time compact-hash-check-enabled? compact-hash-check-time",
        Ignored("the log and the checkpoints are always verified, and damage is repaired"),
    ),
    (
        "enable-lease-checkpoint? enable-lease-checkpoint-persist?",
        Ignored("the time left on a lease is always part of the replicated state"),
    ),
    ("pre-vote? initial-election-tick-advance?", Ignored("elections always begin with a pre-vote")),
    ("unsafe-no-fsync?", Ignored("writes are always synced")),
    ("feature-gates", Ignored("there are no feature gates")),
    (
        "grpc-keepalive-min-time grpc-keepalive-interval grpc-keepalive-timeout raft-read-timeout \
         raft-write-timeout",
        Ignored("dead connections are found with fixed timeouts"),
    ),
    (
        "socket-reuse-port? socket-reuse-address? set-member-localaddr?",
        Ignored("sockets always have SO_REUSEADDR, and the system chooses the address to dial from"),
    ),
    (
        "enable-grpc-gateway? client-cert-file client-key-file",
        Ignored("the JSON gateway is part of the client port, behind the same TLS, and dials nothing"),
    ),
    (
        "peer-client-cert-file peer-client-key-file peer-skip-client-san-verification?",
        Ignored(
            "a member also dials with --peer-cert-file, which must allow client authentication and be valid for \
             the member's advertised peer address",
        ),
    ),
    ("enable-v2? enable-v2v3 v2-deprecation downgrade-check-time", Ignored("only etcd's v3 API is served")),
    (
        "logger log-outputs enable-log-rotation? log-rotation-config-json",
        Ignored("log lines always go to standard error"),
    ),
    (
        "metrics enable-pprof? warning-apply-duration enable-distributed-tracing? \
         distributed-tracing-address distributed-tracing-service-name distributed-tracing-instance-id \
         distributed-tracing-sampling-rate",
        Ignored("/metrics always has the histograms of latency, and there is no profiler or tracing"),
    ),
    (
        "self-signed-cert-validity proxy-failure-wait proxy-refresh-interval proxy-dial-timeout \
         proxy-write-timeout proxy-read-timeout discovery-fallback discovery-proxy discovery-srv-name \
         discovery-dial-timeout discovery-request-timeout discovery-keepalive-time discovery-keepalive-timeout \
         discovery-insecure-transport? discovery-insecure-skip-tls-verify? discovery-cert discovery-key \
         discovery-cacert discovery-user discovery-password",
        Ignored("it only tunes a feature that caulk does not have"),
    ),
    (
        "discovery discovery-srv discovery-token discovery-endpoints",
        Refused {
            unless: None,
            advice: "without it each member would be a cluster of one; list the members in --initial-cluster",
        },
    ),
    (
        "auto-tls? peer-auto-tls?",
        Refused {
            unless: Some("false"),
            advice: "a certificate that nobody can verify keeps nobody out; issue certificates from an \
                     authority of your own, and name them in --cert-file and --peer-cert-file",
        },
    ),
    (
        "force-new-cluster?",
        Refused {
            unless: Some("false"),
            advice: "it gives up acknowledged writes without saying which; `caulk recover` names them first, \
                     and `caulk restore` makes a new cluster from a backup",
        },
    ),
    (
        "proxy",
        Refused {
            unless: Some("off"),
            advice: "without it this proxy would start as a member; point clients at the members, any of which \
                     forwards to the leader",
        },
    ),
];

#[derive(Clone, Copy, Debug)]
pub(super) struct EtcdFlag {
    pub name: &'static str,
    pub is_switch: bool,
    pub treatment: Treatment,
}

pub(super) fn all() -> impl Iterator<Item = EtcdFlag> {
    TABLE.iter().flat_map(|&(names, treatment)| {
        let flag = move |name: &'static str| EtcdFlag {
            name: name.trim_end_matches('?'),
            is_switch: name.ends_with('?'),
            treatment,
        };
        names.split_whitespace().map(flag)
    })
}

/// Many flags began as `--experimental-NAME`, so any may be spelt that way.
pub(super) fn find(name: &str) -> Option<EtcdFlag> {
    let name = name.strip_prefix("experimental-").unwrap_or(name);
    all().find(|flag| flag.name == name)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::ServeArgs;
    use clap::Args;

    #[test]
    fn a_flag_is_listed_once_and_as_honoured_exactly_if_serve_has_it() {
        let serve = ServeArgs::augment_args(clap::Command::new("serve"));
        for EtcdFlag { name, treatment, .. } in all() {
            assert_eq!(all().filter(|other| other.name == name).count(), 1, "--{name} is listed twice");
            let is_ours = serve.get_arguments().any(|arg| arg.get_long() == Some(name));
            assert_eq!(is_ours, treatment == Honoured, "--{name} is in the wrong row");
        }
    }

    /// With `UPDATE_DOCS=1` this rewrites the table, which is the end of the page.
    #[test]
    fn the_documentation_has_this_table() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operating/settings.md");
        let mut table = "| etcd's flags | In caulk |\n|---|---|\n".to_owned();
        for (names, treatment) in TABLE {
            let names = names.split_whitespace().map(|name| format!("`--{}`", name.trim_end_matches('?')));
            let verdict = match treatment {
                Honoured => "**Honoured**".into(),
                Ignored(reason) => format!("**Ignored:** {reason}"),
                Refused { unless: None, advice } => format!("**Refused:** {advice}"),
                Refused { unless: Some(off), advice } => format!("**Refused,** unless `{off}`: {advice}"),
            };
            table += &format!("| {} | {verdict} |\n", names.collect::<Vec<_>>().join(" "));
        }
        let page = std::fs::read_to_string(path).unwrap();
        let (text, old) = page.split_at(page.find("| etcd's flags |").unwrap());
        // Saves editing the page by hand; there is no gain to measure. Off because the test would then check nothing.
        // Set it after a change to the table. The nearest entry is journal/etcds-settings.md.
        match std::env::var_os("UPDATE_DOCS") {
            Some(_) => std::fs::write(path, text.to_owned() + &table).unwrap(),
            None => assert!(old == table, "{path} is out of date; run this test with UPDATE_DOCS=1"),
        }
    }
}
