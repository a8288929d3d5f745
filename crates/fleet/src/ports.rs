//! A port stays one cluster's for ever.
//!
//! An etcd client keeps the endpoints that it was first given, passes over a dead one, and cannot tell which cluster answers.
//! So the lock remembers each port that a member has left, and a plan gives it to no other cluster.

use crate::names::{abbreviate, expand};
use std::collections::{BTreeMap, BTreeSet};

/// Owns the ports of forgotten clusters, since a new one of the same name is another cluster. No cluster can have this name.
pub const FORGOTTEN: &str = "(forgotten)";
/// No machine can have this in its name.
const ON: &str = " on ";

/// A machine's address, and a port there.
pub(crate) type Socket<'a> = (&'a str, u16);

/// The ports that members have left, by the machine's address and the cluster.
///
/// In the lock's text each entry has the form of a dead machine. Members read the lock at every start, and during an upgrade
/// or after a rollback they would refuse a field that they do not know.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct FormerPorts(BTreeMap<(String, String), BTreeSet<u16>>);

impl FormerPorts {
    pub fn is_entry(name: &str) -> bool {
        name.contains(ON)
    }

    /// Reads one of [`FormerPorts::entries`].
    pub fn enter(&mut self, name: &str, ports: &str) -> Result<(), String> {
        let (cluster, address) = name.split_once(ON).expect("it is an entry");
        for port in expand(ports)? {
            self.insert(cluster, (address, port.parse().map_err(|_| format!("{port} is no port"))?));
        }
        Ok(())
    }

    /// Such as `billing on m1.example`, and `[20000-20001]`.
    pub fn entries(&self) -> impl Iterator<Item = (String, String)> {
        self.0.iter().map(|((address, cluster), ports)| {
            (format!("{cluster}{ON}{address}"), abbreviate(&Vec::from_iter(ports.iter().map(u16::to_string))))
        })
    }

    /// With the name of each one's cluster.
    pub fn sockets(&self) -> impl Iterator<Item = (&str, Socket<'_>)> {
        self.0.iter().flat_map(|((address, cluster), ports)| {
            ports.iter().map(|&port| (cluster.as_str(), (address.as_str(), port)))
        })
    }

    pub fn insert(&mut self, cluster: &str, (address, port): Socket) {
        self.0.entry((address.into(), cluster.into())).or_default().insert(port);
    }
}
