//! `caulk fleet render systemd`. It writes among other people's units, so it signs each file with a hash of its text, and
//! touches none whose first line is not that.

use crate::fleet::census::{Identity, Reach, client_url, is_beside, lists, see};
use crate::fleet::files::{Misuse, write_whole};
use crate::fleet::member::NO_MEMBER;
use crate::fleet::scope::{Exit, Scope, count};
use anyhow::{Context, Result, bail, ensure};
use caulk_fleet::{Cluster, Lock, Member, Tls};
use futures_util::future::join_all;
use serde_json::json;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

const TARGET: &str = "caulk.target";
/// Not `caulk@`, which is the package's unit for a node outside any fleet.
const PREFIXES: [&str; 2] = ["caulk-member@", "caulk-keeper@"];
const HEALER: &str = "caulk-heal.service";
const SANDBOX: &str = include_str!("sandbox.service");
const SUFFIX: &str = ".service";

#[derive(clap::Args)]
pub struct Systemd {
    /// The machine whose units to write
    #[arg(long, value_name = "NAME")]
    machine: String,
    /// The folder to write them in, such as /etc/systemd/system
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Where that machine has this program
    #[arg(long, value_name = "PATH", default_value = "/usr/bin/caulk")]
    program: String,
    /// Where it has its copy of the lock
    #[arg(long, value_name = "PATH", default_value = "/etc/caulk/fleet.lock")]
    installed_lock: String,
    #[command(flatten)]
    reach: Reach,
}

impl Systemd {
    pub async fn run(self, lock: &Lock, scope: &Scope) -> Result<Exit> {
        let machine = lock.find_machine(&self.machine);
        let machine =
            machine.with_context(|| Misuse(format!("the fleet has no machine {}", self.machine)))?;
        if let Some(path) = lock.tls.iter().flat_map(Tls::paths).find(|it| !it.starts_with('/')) {
            bail!(Misuse(format!(
                "a unit needs absolute paths, and `tls` has {path:?}. Correct the fleet file, and plan"
            )));
        }
        fs::create_dir_all(&self.out).with_context(|| format!("cannot make {}", self.out.display()))?;
        let present = self.own_units().with_context(|| format!("cannot read {}", self.out.display()))?;
        let (mut wanted, mut changed) = (present.clone(), Vec::new());
        wanted.retain(|unit, _| {
            !cluster_of(unit).is_some_and(|it| scope.selection().takes_member(lock, it, machine))
        });
        for (name, member) in scope.selection().members(lock).filter(|(_, member)| member.machine == *machine)
        {
            let unit = [PREFIXES[usize::from(member.keeper.is_some())], name, SUFFIX].concat();
            let text = self.unit(&lock.clusters[name], member)?;
            changed.extend(
                present.get(&unit).is_some_and(|it| *it != text).then(|| (unit.clone(), name, member)),
            );
            wanted.insert(unit, text);
        }
        let outdated = self.outdated(lock, changed).await;
        let in_use = self.in_use(lock, machine, present.keys().filter(|it| !wanted.contains_key(*it))).await;
        wanted.extend(in_use.iter().map(|&unit| (unit.clone(), present[unit].clone())));
        wanted.remove(HEALER);
        if runs_a_healer(lock, machine) {
            wanted.insert(HEALER.into(), self.healer()?);
        }
        let mut files = Vec::from_iter(wanted.clone());
        files.push((TARGET.into(), target(wanted.keys())));
        self.write(&files)?;
        let only_in = |one: &BTreeMap<String, String>, other: &BTreeMap<String, String>| {
            Vec::from_iter(one.keys().filter(|unit| !other.contains_key(*unit)).cloned())
        };
        let (added, removed) = (only_in(&wanted, &present), only_in(&present, &wanted));
        for unit in &removed {
            fs::remove_file(self.out.join(unit)).with_context(|| format!("cannot delete {unit}"))?;
        }
        let stop = (!removed.is_empty()).then(|| format!("\n    systemctl stop {}", removed.join(" ")));
        let mut text = format!(
            "{} wanted by {TARGET}: {} to start, {} removed and ready to stop.{}\n    systemctl daemon-reload\n    \
             systemctl enable --now {TARGET}",
            count(wanted.len(), "unit"),
            added.len(),
            removed.len(),
            stop.unwrap_or_default()
        );
        if !outdated.is_empty() {
            text += &format!("\n    systemctl restart {}", outdated.join(" "));
        }
        for unit in &in_use {
            text += &format!(
                "\nLeave {unit} running. Its cluster has a member or a keeper here that this lock lacks, as after a heal that \
                 began since the plan. Take the newest lock, or run `caulk fleet plan --adopt`."
            );
        }
        scope.print(
            &text,
            &json!({"units": wanted.len(), "added": added, "removed": removed, "to_restart": outdated, "in_use": in_use}),
        )?;
        Ok(if in_use.is_empty() { Exit::Done } else { Exit::NeedsPerson })
    }

    /// Those of `units` that a cluster still counts on, if half of its members answer. A lock must be handed out in an outage too, so
    /// nothing less holds one back.
    async fn in_use<'a>(
        &self,
        lock: &Lock,
        machine: &str,
        units: impl Iterator<Item = &'a String>,
    ) -> Vec<&'a String> {
        let Ok(asker) = self.reach.asker(lock.tls.as_ref()) else { return Vec::new() };
        let check = async |unit: &'a String| {
            let (name, _) =
                lock.clusters.get_key_value(cluster_of(unit)?).filter(|(_, it)| it.is_founded())?;
            let seen = see(&asker, lock, name).await;
            (seen.is_the_one_meant()
                && 2 * seen.heard().count() >= seen.answers.len()
                && seen.has_a_stranger_on(machine))
            .then_some(unit)
        };
        join_all(units.map(check)).await.into_iter().flatten().collect()
    }

    /// Those of the `changed` units whose process has another directory, and is none that its cluster still has. A restart would
    /// empty any other if this lock were the wrong one.
    async fn outdated(&self, lock: &Lock, changed: Vec<(String, &String, &Member)>) -> Vec<String> {
        let Ok(asker) = self.reach.asker(lock.tls.as_ref()) else { return Vec::new() };
        let check = async |(unit, name, member)| {
            let own = asker.status(client_url(lock, member)).await.status.ok();
            let own = own.filter(|it| is_beside(member, &it.data_dir))?;
            let seen = see(&asker, lock, name).await;
            let (_, leader) = seen.leader().filter(|_| seen.identity() == Identity::AsRecorded)?;
            (!lists(leader, &own.address)).then_some(unit)
        };
        join_all(changed.into_iter().map(check)).await.into_iter().flatten().collect()
    }

    /// By name.
    fn own_units(&self) -> Result<BTreeMap<String, String>> {
        let mut units = BTreeMap::new();
        for entry in fs::read_dir(&self.out)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if cluster_of(&name).is_some() || name == HEALER {
                units.extend(own_text(&self.out.join(&name)).map(|text| (name, text)));
            }
        }
        Ok(units)
    }

    fn write(&self, files: &[(String, String)]) -> Result<()> {
        let mut changed = Vec::new();
        for (name, text) in files {
            let path = self.out.join(name);
            let own = own_text(&path);
            ensure!(
                own.is_some() || path.symlink_metadata().is_err(),
                Misuse(format!(
                    "{} was edited, or not written by this command; nothing was changed. Move it away, and keep changes \
                     of your own in a drop-in",
                    path.display()
                ))
            );
            changed.extend((own.as_ref() != Some(text)).then_some((path, text)));
        }
        changed.iter().try_for_each(|(path, text)| write_whole(path, &format!("{}\n{text}", signature(text))))
    }

    fn check_paths(&self, own: Option<&String>) -> Result<()> {
        for path in [&self.program, &self.installed_lock].into_iter().chain(own) {
            let is_plain = path.chars().all(|c| c.is_ascii_alphanumeric() || "/-._+@".contains(c));
            ensure!(
                is_plain && path.starts_with('/'),
                Misuse(format!("a unit needs absolute paths of plain characters, and {path:?} is none"))
            );
        }
        Ok(())
    }

    fn healer(&self) -> Result<String> {
        self.check_paths(None)?;
        Ok(format!(include_str!("heal.service"), program = self.program, lock = self.installed_lock)
            + SANDBOX)
    }

    fn unit(&self, cluster: &Cluster, member: &Member) -> Result<String> {
        self.check_paths(Some(&member.dir))?;
        let data = match member.dir.strip_prefix("/var/lib/") {
            Some(dir) => format!("StateDirectory={dir}\nStateDirectoryMode=0700"),
            None => format!("ReadWritePaths={}", member.dir),
        };
        Ok(format!(
            include_str!("member.service"),
            program = self.program,
            lock = self.installed_lock,
            machine = member.machine,
            no_member = NO_MEMBER,
            kind = member.keeper.map_or("member", |_| "keeper"),
            flag = member.keeper.map_or("", |_| " --keeper"),
            memory = cluster.needs_of(member).memory.saturating_mul(2),
            data = data,
        ) + SANDBOX)
    }
}

/// The first machine of each rack does, so that no outage takes them all.
fn runs_a_healer(lock: &Lock, machine: &String) -> bool {
    let mut in_rack =
        lock.machines.iter().filter(|(_, it)| it.retired.is_none() && it.rack == lock.machines[machine].rack);
    lock.heal.is_some() && in_rack.next().is_some_and(|(first, _)| first == machine)
}

fn cluster_of(unit: &str) -> Option<&str> {
    PREFIXES.iter().find_map(|prefix| unit.strip_prefix(prefix)?.strip_suffix(SUFFIX))
}

fn target<'a>(units: impl Iterator<Item = &'a String>) -> String {
    let wants = String::from_iter(units.map(|unit| format!("Wants={unit}\n")));
    format!(
        "[Unit]\nDescription=caulk members of this machine\n{wants}\n[Install]\nWantedBy=multi-user.target\n"
    )
}

fn signature(text: &str) -> String {
    format!(
        "# Written by `caulk fleet render` ({:016x}). Keep changes in a drop-in.",
        xxh3_64(text.as_bytes())
    )
}

/// What follows the signature, if the file is just as this command left it.
fn own_text(path: &Path) -> Option<String> {
    let whole = path.symlink_metadata().ok()?.is_file().then(|| fs::read_to_string(path))?.ok()?;
    whole.split_once('\n').filter(|(first, text)| *first == signature(text)).map(|(_, text)| text.into())
}
