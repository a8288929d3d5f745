//! `caulk fleet render kubernetes`: the examples of deploy/, with each cluster's size and settings.
//!
//! The scheduler places the pods, so the lock's machines, ports and record of foundings play no part.

use crate::fleet::backup::objection_to_founding;
use crate::fleet::files::Misuse;
use anyhow::{Result, bail, ensure};
use caulk_fleet::{Backups, Cluster, Lock, Needs, Selection, Settings};
use serde_json::{Value, json};

/// It leaves room in a label of 63 bytes for what is added here, and by Kubernetes.
const MAX_NAME_BYTES: usize = 39;
/// As in deploy/Containerfile.
const USER: u32 = 2379;
const ZONE: &str = "topology.kubernetes.io/zone";

#[derive(clap::Args)]
pub struct Kubernetes {
    /// The image, as deploy/Containerfile builds it
    #[arg(long, default_value = concat!("caulk:", env!("CARGO_PKG_VERSION")))]
    image: String,
    /// Add a Job that founds each cluster. Give this once, and keep that Job out of manifests that are applied again
    // There is no gain to measure. Off because such a Job would found an empty cluster if the volumes were ever lost. See
    // journal/fleets.md.
    #[arg(long)]
    found: bool,
    /// The size of each cluster's volume for backups, which depends on how much it writes
    #[arg(long, value_name = "SIZE", value_parser = caulk_server::units::parse_size, default_value = "100GiB")]
    backup_bytes: u64,
}

impl Kubernetes {
    pub fn manifests(&self, lock: &Lock, selection: Selection) -> Result<Value> {
        let mut items = Vec::new();
        for (name, cluster) in lock.clusters.iter().filter(|(name, _)| selection.takes(lock, name)) {
            let is_plain =
                name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '-')) && !name.ends_with('-');
            ensure!(
                is_plain && name.len() <= MAX_NAME_BYTES,
                Misuse(format!(
                    "for Kubernetes, a name has up to {MAX_NAME_BYTES} small letters, digits and dashes, unlike {name}"
                ))
            );
            if let Some(objection) = self.found.then(|| objection_to_founding(lock, name)).flatten() {
                bail!("{name} is not to be founded: {objection}");
            }
            let one = Manifests { image: &self.image, backup_bytes: self.backup_bytes, lock, name, cluster };
            items.extend(one.set(&one.voters()).into_iter().chain([one.budget()]));
            items.extend(self.found.then(|| one.job("found", vec![vec!["init".into()]])));
            if one.keepers().count > 0 {
                items.extend(one.set(&one.keepers()).into_iter().chain([one.addition_of_keepers()]));
            }
            items.extend(lock.backups.iter().flat_map(|backups| one.backups(backups)));
        }
        Ok(json!({"apiVersion": "v1", "kind": "List", "items": items}))
    }
}

/// Of one cluster.
struct Manifests<'a> {
    image: &'a str,
    backup_bytes: u64,
    lock: &'a Lock,
    name: &'a str,
    cluster: &'a Cluster,
}

/// Its voters, or its keepers.
struct Group {
    name: String,
    count: usize,
    needs: Needs,
    are_keepers: bool,
}

impl Group {
    fn pods(&self) -> impl Iterator<Item = String> {
        (0..self.count).map(|number| format!("{}-{number}", self.name))
    }
}

impl Manifests<'_> {
    /// The part comes first, so that no cluster's name can make another's.
    fn named(&self, part: &str) -> String {
        format!("caulk-{part}-{}", self.name)
    }

    fn voters(&self) -> Group {
        let needs = Needs { disk: self.cluster.disk, memory: self.cluster.memory };
        Group { name: self.named("member"), count: self.cluster.planned().count(), needs, are_keepers: false }
    }

    fn keepers(&self) -> Group {
        let count = self.cluster.planned_keepers().count();
        Group { name: self.named("keeper"), count, needs: Needs::OF_A_KEEPER, are_keepers: true }
    }

    fn url(&self, group: &Group, pod: &str, port: u16) -> String {
        self.lock.url(&format!("{pod}.{}", group.name), port)
    }

    fn flags(&self, group: &Group) -> Settings {
        let (voters, mut flags) = (self.voters(), self.cluster.settings.clone());
        let mut seeds =
            Vec::from_iter(voters.pods().map(|pod| format!("{pod}={}", self.url(&voters, &pod, 2380))));
        let mut set = |name: &str, value: &str| flags.insert(name.into(), value.into());
        if group.are_keepers {
            seeds.push(format!("$(POD)={}", self.url(group, "$(POD)", 2380)));
            set("keeper", "true");
        }
        set("name", "$(POD)");
        set("rack", "$(ZONE)");
        // A memo is found by these two, so they must differ among the pods of one machine.
        set("data-dir", "/var/lib/caulk/$(NAMESPACE).$(POD)");
        set("initial-cluster-token", &format!("$(NAMESPACE).{}", self.lock.token_of(self.name)));
        set("run-dir", "/run/caulk");
        set("initial-cluster", &seeds.join(","));
        set("listen-peer-urls", &self.lock.url("0.0.0.0", 2380));
        set("listen-client-urls", &self.lock.url("0.0.0.0", 2379));
        set("advertise-client-urls", &self.url(group, "$(POD)", 2379));
        // The kubelet shows no certificate. This port offers only metrics, status and health.
        set("listen-metrics-urls", "http://0.0.0.0:2381");
        set("allow-plain-text", "true");
        if let Some(tls) = &self.lock.tls {
            let peers = if tls.peers.is_some() { "peer-" } else { "" };
            for (kind, file) in [("trusted-ca", "ca.crt"), ("cert", "tls.crt"), ("key", "tls.key")] {
                set(&format!("{kind}-file"), &format!("/etc/caulk/{file}"));
                set(&format!("peer-{kind}-file"), &format!("/etc/caulk/{peers}{file}"));
            }
            if tls.monitoring_ca.is_some() {
                set("monitoring-trusted-ca-file", "/etc/caulk/monitoring-ca.crt");
            }
        }
        flags
    }

    /// A Service and a StatefulSet.
    fn set(&self, group: &Group) -> [Value; 2] {
        let labels = json!({"app": group.name, "caulk-cluster": self.name});
        let ports = [("client", 2379), ("peer", 2380), ("metrics", 2381)]
            .map(|(name, port)| json!({"name": name, "port": port}));
        // Members must find each other in order to become ready.
        let service = json!({"clusterIP": "None", "publishNotReadyAddresses": true, "selector": labels, "ports": ports});
        let set = json!({
            "serviceName": group.name, "replicas": group.count, "podManagementPolicy": "Parallel",
            "selector": {"matchLabels": labels},
            "template": {"metadata": {"labels": labels}, "spec": self.member_pod(group)},
            "volumeClaimTemplates": [{"metadata": {"name": "data"}, "spec": claim(group.needs.disk)}],
        });
        [object("v1", "Service", &group.name, service), object("apps/v1", "StatefulSet", &group.name, set)]
    }

    fn member_pod(&self, group: &Group) -> Value {
        let mut pod = self.pod(
            "tls",
            vec![self.member_container(group)],
            vec![
                json!({"name": "run", "hostPath": {"path": "/run/caulk", "type": "DirectoryOrCreate"}}),
                json!({"name": "machine-id", "hostPath": {"path": "/etc/machine-id", "type": "File"}}),
            ],
        );
        // A member that has the only copy of the state needs time to save it.
        pod["terminationGracePeriodSeconds"] = json!(if group.are_keepers { 10 } else { 90 });
        // fsGroup does not apply to a folder of the host's.
        pod["initContainers"] = json!([{
            "name": "run-dir", "image": self.image, "securityContext": {"runAsUser": 0},
            "command": ["install", "-d", "-m", "0700", "-o", USER.to_string(), "-g", USER.to_string(), "/run/caulk"],
            "volumeMounts": [{"name": "run", "mountPath": "/run/caulk"}],
        }]);
        let voters = json!({"matchLabels": {"app": self.voters().name}});
        pod["affinity"] = json!({"podAntiAffinity": {"requiredDuringSchedulingIgnoredDuringExecution": [
            {"topologyKey": "kubernetes.io/hostname", "labelSelector": {"matchLabels": {"caulk-cluster": self.name}}},
        ]}});
        if group.are_keepers {
            pod["affinity"]["podAntiAffinity"]["preferredDuringSchedulingIgnoredDuringExecution"] =
                json!([{"weight": 100, "podAffinityTerm": {"topologyKey": ZONE, "labelSelector": voters}}]);
        } else {
            pod["topologySpreadConstraints"] = json!([{"topologyKey": ZONE, "maxSkew": 1, "whenUnsatisfiable": "DoNotSchedule", "labelSelector": voters}]);
        }
        pod
    }

    fn member_container(&self, group: &Group) -> Value {
        let flags = self.flags(group).into_iter().map(|(name, value)| format!("--{name}={value}"));
        let fields = [
            ("POD", "name".into()),
            ("NAMESPACE", "namespace".into()),
            ("ZONE", format!("labels['{ZONE}']")),
        ];
        let variable = |(name, field)| json!({"name": name, "valueFrom": {"fieldRef": {"fieldPath": format!("metadata.{field}")}}});
        let (ready, memory) =
            (if group.are_keepers { "/readyz/keeper" } else { "/readyz" }, group.needs.memory);
        json!({
            "name": "caulk", "env": fields.map(variable), "args": Vec::from_iter(["serve".into()].into_iter().chain(flags)),
            "resources": {"requests": {"memory": memory.to_string()}, "limits": {"memory": memory.saturating_mul(2).to_string()}},
            "livenessProbe": {"httpGet": {"path": "/livez", "port": 2381}, "timeoutSeconds": 5},
            "readinessProbe": {"httpGet": {"path": ready, "port": 2381}, "periodSeconds": 2},
            "volumeMounts": [
                {"name": "data", "mountPath": "/var/lib/caulk"},
                {"name": "run", "mountPath": "/run/caulk"},
                {"name": "machine-id", "mountPath": "/etc/machine-id", "readOnly": true},
            ],
        })
    }

    /// With TLS, each container gets the certificates in the cluster's `secret`.
    fn pod(&self, secret: &str, mut containers: Vec<Value>, mut volumes: Vec<Value>) -> Value {
        let tls = self.lock.tls.as_ref();
        volumes.extend(tls.map(|_| json!({"name": "tls", "secret": {"secretName": self.named(secret)}})));
        for container in &mut containers {
            let mounts = container["volumeMounts"].as_array().cloned().unwrap_or_default().into_iter();
            container["volumeMounts"] =
                mounts.chain(tls.map(|_| json!({"name": "tls", "mountPath": "/etc/caulk"}))).collect();
            container["image"] = self.image.into();
            container["securityContext"] = json!({"allowPrivilegeEscalation": false, "readOnlyRootFilesystem": true, "capabilities": {"drop": ["ALL"]}});
        }
        json!({
            "containers": containers, "volumes": volumes,
            // Otherwise each service sets CAULK_* variables of its own.
            "enableServiceLinks": false,
            "securityContext": {"runAsUser": USER, "runAsGroup": USER, "fsGroup": USER, "fsGroupChangePolicy": "OnRootMismatch"},
        })
    }

    /// Keepers share it, so that none is evicted while it stands in for a voter.
    fn budget(&self) -> Value {
        let spec = json!({"maxUnavailable": 1, "selector": {"matchLabels": {"caulk-cluster": self.name}}});
        object("policy/v1", "PodDisruptionBudget", &self.voters().name, spec)
    }

    /// A container that runs an administrator's command on the cluster.
    fn command(&self, name: &str, mut args: Vec<String>) -> Value {
        let voters = self.voters();
        args.push(format!(
            "--endpoints={}",
            Vec::from_iter(voters.pods().map(|pod| self.url(&voters, &pod, 2379))).join(",")
        ));
        let files = ["--cacert=/etc/caulk/ca.crt", "--cert=/etc/caulk/tls.crt", "--key=/etc/caulk/tls.key"];
        args.extend(self.lock.tls.iter().flat_map(|_| files.map(String::from)));
        json!({"name": name, "args": args})
    }

    /// It tries for about an hour, since volumes and images may be slow to come.
    fn job(&self, part: &str, commands: Vec<Vec<String>>) -> Value {
        let containers =
            (0..).zip(commands).map(|(number, args)| self.command(&format!("{part}-{number}"), args));
        let mut pod = self.pod("admin", containers.collect(), Vec::new());
        pod["restartPolicy"] = "Never".into();
        let spec = json!({"backoffLimit": 15, "ttlSecondsAfterFinished": 600, "template": {"spec": pod}});
        object("batch/v1", "Job", &self.named(part), spec)
    }

    fn addition_of_keepers(&self) -> Value {
        let keepers = self.keepers();
        let add = |pod: String| {
            ["keeper", "add", &pod, "--peer-urls", &self.url(&keepers, &pod, 2380)].map(String::from).into()
        };
        self.job("add", keepers.pods().map(add).collect())
    }

    /// A volume, and a Deployment that writes to it.
    fn backups(&self, backups: &Backups) -> [Value; 2] {
        let (name, keep) = (self.named("backup"), backups.how_many());
        let args = [
            "backup",
            "follow",
            "--dir=/backups/caulk",
            &format!("--every={}s", backups.every_s),
            &format!("--keep={keep}"),
        ];
        let mut container = self.command("backup", args.map(String::from).into());
        container["volumeMounts"] = json!([{"name": "backups", "mountPath": "/backups"}]);
        container["resources"] = json!({"requests": {"memory": self.cluster.memory.to_string()}});
        let pod = self.pod(
            "admin",
            vec![container],
            vec![json!({"name": "backups", "persistentVolumeClaim": {"claimName": name}})],
        );
        let spec = json!({
            "strategy": {"type": "Recreate"}, "selector": {"matchLabels": {"app": name}},
            "template": {"metadata": {"labels": {"app": name}}, "spec": pod},
        });
        [
            object("v1", "PersistentVolumeClaim", &name, claim(self.backup_bytes)),
            object("apps/v1", "Deployment", &name, spec),
        ]
    }
}

fn claim(bytes: u64) -> Value {
    json!({"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": format!("{}Gi", bytes.div_ceil(1 << 30))}}})
}

fn object(version: &str, kind: &str, name: &str, spec: Value) -> Value {
    json!({"apiVersion": version, "kind": kind, "metadata": {"name": name}, "spec": spec})
}
