//! How the limit on open files is divided.
//!
//! Every connection is an open file. If connections could take them all, storage could not open its next segment,
//! and would take that for a failed disk. So its files are set aside first, and each port gets a part of the rest.

use anyhow::{Result, ensure};

/// The log's writer keeps 32 files open, and each job's thread a few. The links that this node dials, its listeners
/// and its run directory need some tens more. A process with a low limit sets half of it aside.
const OWN_FILES: u64 = 512;
const LEAST_FILES: u64 = 128;

/// The most connections of each kind that may be open at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ConnectionLimits {
    /// To the peer ports, from members that have passed the handshake.
    pub members: usize,
    /// To the peer ports, from anybody, until then.
    pub strangers: usize,
    /// To the ports of `--listen-metrics-urls`.
    pub probes: usize,
    pub clients: usize,
}

impl ConnectionLimits {
    pub fn within(open_files: u64, max_client_connections: u32) -> Result<ConnectionLimits> {
        ensure!(
            open_files >= LEAST_FILES,
            "this process may open only {open_files} files, and a node needs {LEAST_FILES}; raise the hard limit \
             (`ulimit -Hn`, or LimitNOFILE under systemd)"
        );
        let all = (open_files - OWN_FILES.min(open_files / 2)) as usize;
        let (members, strangers, probes) = ((all / 4).min(64), (all / 8).min(128), (all / 8).min(256));
        let clients = (all - members - strangers - probes).min(max_client_connections as usize);
        Ok(ConnectionLimits { members, strangers, probes, clients })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_leave_files_for_the_node() {
        let limits = |files| {
            let limits = ConnectionLimits::within(files, 10_000).unwrap();
            [limits.members, limits.strangers, limits.probes, limits.clients]
        };
        assert!(ConnectionLimits::within(127, 10_000).is_err());
        assert_eq!(limits(128), [16, 8, 8, 32]);
        assert_eq!(limits(1024), [64, 64, 64, 320]);
        assert_eq!(limits(10_960), [64, 128, 256, 10_000]);
        assert_eq!(limits(u64::MAX), limits(10_960));
    }
}
