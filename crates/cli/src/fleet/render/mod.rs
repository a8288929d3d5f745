//! `caulk fleet render`: the lock, in the forms that other systems read.

mod kubernetes;
mod systemd;

use super::scope::{Exit, Scope};
use anyhow::Result;
use caulk_fleet::{Cluster, Lock, Retirement, Selection};
use serde_json::{Value, json};
use std::collections::BTreeSet;

#[derive(clap::Subcommand)]
pub enum Render {
    /// One machine's units, and a target that wants them. It replaces and deletes only what it wrote itself
    Systemd(systemd::Systemd),
    /// Manifests for `kubectl apply`. The scheduler then places the members, so the other fleet commands do not reach them
    Kubernetes(kubernetes::Kubernetes),
    /// Targets for Prometheus's file_sd_configs, labelled with cluster, machine, rack, role and heal
    Prometheus,
    /// Each cluster's client URLs, as JSON. During a move they are those of the old members and the new
    Endpoints,
    /// The machines that run members and are not declared dead, rack by rack, one on each line
    Machines,
}

impl Render {
    pub async fn run(self, scope: &Scope) -> Result<Exit> {
        let (lock, selection) = (&scope.read_lock()?, scope.selection());
        let print = |json: Value| scope.print(&format!("{json:#}"), &json);
        let printed = match self {
            Render::Systemd(systemd) => return systemd.run(lock, scope).await,
            Render::Kubernetes(kubernetes) => print(kubernetes.manifests(lock, selection)?),
            Render::Prometheus => print(targets(lock, selection)),
            Render::Endpoints => {
                let urls = |cluster: &Cluster| {
                    Value::from_iter(cluster.members.iter().map(|it| lock.client_url(it)))
                };
                let selected = lock.clusters.iter().filter(|(name, _)| selection.takes(lock, name));
                print(selected.map(|(name, cluster)| (name, urls(cluster))).collect())
            }
            Render::Machines => {
                let members =
                    selection.members(lock).map(|(_, member)| (lock.machine_of(member), &member.machine));
                let alive = members.filter(|(machine, _)| machine.retired != Some(Retirement::Dead));
                let by_rack =
                    BTreeSet::from_iter(alive.map(|(machine, name)| (&machine.rack, name.as_str())));
                let names = Vec::from_iter(by_rack.into_iter().map(|(_, name)| name));
                scope.print(&names.join("\n"), &json!(names))
            }
        };
        printed.map(|()| Exit::Done)
    }
}

fn targets(lock: &Lock, selection: Selection) -> Value {
    let scheme = if lock.tls.is_some() { "https" } else { "http" };
    // A spare is blank, which the alerts would take for a fault.
    let members =
        selection.members(lock).filter(|(cluster, it)| !lock.clusters[*cluster].spares.contains(it));
    Value::from_iter(members.map(|(cluster, member)| {
        let machine = lock.machine_of(member);
        let role = if member.keeper.is_some() { "keeper" } else { "voter" };
        let mut target = json!({
            "targets": [format!("{}:{}", machine.address(), member.client_port)],
            "labels": {"__scheme__": scheme, "cluster": cluster, "machine": member.machine, "rack": machine.rack, "role": role},
        });
        // So that an alert can miss a healer that has never run.
        if lock.heal.is_some() {
            target["labels"]["heal"] = "on".into();
        }
        target
    }))
}
