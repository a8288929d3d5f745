//! `caulk fleet plan --adopt`: learns from running clusters all that is needed to start their members again from a lock.

use super::files::Misuse;
use super::settings::ThisProgram;
use crate::asker::Asker;
use crate::status::{Report, listing, look};
use anyhow::{Context, Error, Result, bail, ensure};
use caulk_fleet::{FleetFile, Running, RunningMember, Settings};
use caulk_node::{MemberKind, Role, Status};
use caulk_server::{Url, token_digest};
use futures_util::future::join_all;
use std::path::Path;

pub async fn meet(path: &Path, file: &FleetFile, asker: &Asker) -> Result<Vec<Running>> {
    let (listed, program) =
        (listing::read(path).context(Misuse("nothing was changed".into()))?, ThisProgram::default());
    let reports = join_all(listed.iter().map(|cluster| look::report(asker, cluster))).await;
    let meet = |report: &Report| {
        let name = report.cluster.clone().unwrap_or_default();
        running(&name, report, file, &program)
            .with_context(|| format!("cannot adopt {name}, so nothing was changed"))
    };
    reports.iter().map(meet).collect()
}

fn running(name: &str, report: &Report, file: &FleetFile, program: &ThisProgram) -> Result<Running> {
    let settings = file.settings_of(name).context("the fleet file does not have it")?;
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
    Ok(Running { name: name.into(), id: leader.cluster_id, members })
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
        let running = member.settings.get(&setting).map_or("unknown", String::as_str);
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
