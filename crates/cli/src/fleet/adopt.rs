//! `caulk fleet plan --adopt`: learns from running clusters all that is needed to start their members again from a lock.

use super::backup::folders_of;
use super::census::client_url;
use super::files::Misuse;
use super::settings::ThisProgram;
use crate::asker::Asker;
use crate::status::{Report, listing, look};
use anyhow::{Context, Error, Result, bail, ensure};
use caulk_fleet::{FleetFile, Lock, Member, Restored, Running, RunningMember, Settings};
use caulk_node::{MemberKind, Role, Status};
use caulk_server::{Url, token_digest};
use futures_util::future::join_all;
use std::path::Path;

pub async fn meet(path: &Path, file: &FleetFile, lock: &Lock, asker: &Asker) -> Result<Vec<Running>> {
    let (listed, program) =
        (listing::read(path).context(Misuse("nothing was changed".into()))?, ThisProgram::default());
    let reports = join_all(listed.iter().map(|cluster| look::report(asker, cluster))).await;
    let meet = async |report: &Report| {
        let name = report.cluster.clone().unwrap_or_default();
        let running = running(&name, report, file, lock, &program)
            .with_context(|| format!("cannot adopt {name}, so nothing was changed"))?;
        Ok(Running { blank_keepers: blank_keepers(&name, lock, asker).await, ..running })
    };
    join_all(reports.iter().map(meet)).await.into_iter().collect()
}

async fn blank_keepers(name: &str, lock: &Lock, asker: &Asker) -> Vec<String> {
    let ask = async |keeper: &Member| {
        let status = asker.status(client_url(lock, keeper)).await.status.ok()?;
        (status.cluster_id == 0 && status.data_dir == keeper.dir).then(|| keeper.machine.clone())
    };
    let keepers = lock.clusters.get(name).into_iter().flat_map(|it| &it.keepers);
    join_all(keepers.map(ask)).await.into_iter().flatten().collect()
}

/// A member tells only a hash of its token. The serial in that is in the lock, or in the name of a directory or of a folder of backups.
fn restore_of(name: &str, token: &str, report: &Report, file: &FleetFile, lock: &Lock) -> Option<Restored> {
    let of_dirs = report.heard().filter_map(|(_, it)| it.data_dir.rsplit_once('.')?.1.parse().ok());
    let of_folders = file.backups.iter().flat_map(|it| folders_of(it, name).unwrap_or_default().into_keys());
    let guesses = of_dirs.chain(of_folders).map(|serial| Restored { serial, backup: String::new() });
    let (_, leader) = report.leader()?;
    let known = lock.clusters.get(name).and_then(|it| it.restored.clone());
    known.into_iter().chain(guesses).find(|it| token_digest(&it.mark(token)) == leader.token_digest)
}

fn running(
    name: &str,
    report: &Report,
    file: &FleetFile,
    lock: &Lock,
    program: &ThisProgram,
) -> Result<Running> {
    let mut settings = file.settings_of(name).context("the fleet file does not have it")?;
    let token = settings.entry("initial-cluster-token".into()).or_default();
    let restored = restore_of(name, token, report, file, lock);
    restored.iter().for_each(|it| *token = it.mark(token));
    let Some((_, leader)) = report.leader() else { bail!("{}", report.summary) };
    let mut members = Vec::new();
    if let Some(member) = leader.members.iter().find(|member| member.kind != MemberKind::Voter) {
        bail!("{} is no voter; finish that change, or remove it", member.name_or_address());
    }
    let voters = leader.members.iter().map(|it| (it.name_or_address(), &it.address, false));
    for (who, address, is_keeper) in
        voters.chain(leader.keepers.iter().map(|it| (&*it.name, &it.address, true)))
    {
        let found = report.heard().find(|(_, status)| status.address == *address);
        let (endpoint, status) = found.with_context(|| format!("{who} does not answer"))?;
        ensure!(!status.data_dir.is_empty(), "{who} does not say where its data is; upgrade it first");
        check_settings(status, &settings, program)?;
        let [client, peer] = [endpoint, address].map(|url| url.parse::<Url>().map_err(Error::msg));
        let (client, Url { tls, host, port }) = (client?, peer?);
        ensure!(
            (client.tls, &client.host) == (tls, &host),
            "a fleet's member has both ports on one host, with one scheme, but {who} has {client} and {address}"
        );
        let (name, dir) = (status.name.clone(), status.data_dir.clone());
        members.push(RunningMember {
            name,
            host,
            tls,
            client_port: client.port,
            peer_port: port,
            dir,
            is_keeper,
        });
    }
    members.sort_by_key(|member| member.name != leader.name);
    Ok(Running { name: name.into(), id: leader.cluster_id, members, restored, blank_keepers: Vec::new() })
}

/// The first member to restart from the lock must still be accepted by the others, and keep as much history as before.
fn check_settings(member: &Status, settings: &Settings, program: &ThisProgram) -> Result<()> {
    let (args, who) = (program.parse(settings).map_err(Error::msg)?, &member.name);
    let token = args.token();
    ensure!(
        member.token_digest == token_digest(token),
        "the initial-cluster-token of {who} is not {token:?}. Put the right one among the cluster's settings. If it was \
         given none, that is etcd-cluster"
    );
    let planned = if member.role == Role::Keeper { args.agreed_settings() } else { args.shared_settings() };
    let differences = Vec::from_iter(planned.into_iter().filter_map(|(setting, planned)| {
        // `caulk dev` has another default for it. Elsewhere `fleet status` tells of the difference, which is towards safety.
        if setting == "after-blackout" && !settings.contains_key(&setting) {
            return None;
        }
        // An older release lacks the newer settings.
        let running = if member.settings.is_empty() { "unknown" } else { member.settings.get(&setting)? };
        (running != planned)
            .then(|| format!("{setting} is {running} on {who}, and {planned} in the fleet file"))
    }));
    ensure!(
        differences.is_empty(),
        "{}. Adopt it with the settings that it has. A later plan can change them",
        differences.join("; ")
    );
    Ok(())
}
