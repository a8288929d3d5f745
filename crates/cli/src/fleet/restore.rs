//! `caulk fleet restore`: chooses a backup for each cluster, and writes a lock in which new clusters await those.
//!
//! It touches no member. `apply` sends them the backups, once they run on that lock.

use super::backup::lineage::{self, Chosen, Wish};
use super::backup::whereabouts::{self, Whereabouts};
use super::backup::{folders_of, is_out_of_sight, staged};
use super::census::{Reach, client_url, is_own};
use super::files::{Misuse, read_file, read_lock_if_any, unusable};
use super::foundings::Foundings;
use super::scope::{Exit, Scope, count};
use super::settings::ThisProgram;
use super::silence::Knocks;
use super::work::{Hindrance, Work};
use super::writer::Writer;
use anyhow::{Context, Result, anyhow, bail};
use caulk_fleet::{Backups, Consent, FORGOTTEN, FleetFile, Founding, Lock, Member, Selection};
use caulk_node::kv::Store;
use caulk_node::{Version, Versions, hold_leases};
use caulk_server::archive::Moment;
use caulk_server::backup::{self, Stamp};
use caulk_server::{Url, load_etcds_snapshot};
use futures_util::stream::{self, StreamExt};
use serde::Serialize;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

const KEEP_IT_OFF: &str = "A site that is out of reach cannot be told from a dead one. Somebody must see that the old members \
                           stay off, or their clients will go on with a second history.";

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The fleet file, which may name other machines than the lock has
    #[arg(long, value_name = "FILE", default_value = "fleet.yaml")]
    file: PathBuf,
    /// `latest`, a time in UTC such as 2027-01-05T06:15:00Z, or for one cluster a revision
    #[arg(long, value_name = "MOMENT", default_value = "latest")]
    at: Moment,
    /// Take the backups in the folders NAME@SERIAL, or with 0 those in NAME. It asks for this if two clusters of one name have run
    #[arg(long, value_name = "SERIAL", conflicts_with = "from_etcd")]
    serial: Option<u64>,
    /// Begin with etcd's snapshots instead. This folder has NAME.db for each cluster
    #[arg(long, value_name = "DIR", conflicts_with = "at")]
    from_etcd: Option<PathBuf>,
    /// Give up the writes after each cluster's moment, and write the lock
    // There is no gain to measure. Off because only a person can give up writes. See journal/restoring-a-fleet.md.
    #[arg(long)]
    accept_loss: bool,
    /// How many clusters to load into memory at a time
    #[arg(long, value_name = "N", default_value = "4", value_parser = clap::value_parser!(u16).range(1..))]
    at_once: u16,
    #[command(flatten)]
    reach: Reach,
}

/// What one cluster would begin with.
#[derive(Serialize)]
struct Choice {
    from: PathBuf,
    /// It has every write that was acknowledged before this. A snapshot of etcd does not say.
    moment: Option<String>,
    revision: i64,
    keys: u64,
    warning: Option<String>,
    #[serde(skip)]
    cluster_id: Option<u64>,
    /// Of the backup, once that has been written.
    #[serde(skip)]
    hash: Option<String>,
}

/// Where members of the clusters may still run.
struct Places<'a> {
    file: &'a FleetFile,
    old: &'a Lock,
    /// From [`missed_restores`].
    missed: &'a [Lock],
    /// Where this restore would put them, and so would one that has left no backup yet.
    next: &'a Lock,
    /// Where the backups say that each cluster ran.
    recorded: &'a BTreeMap<&'a String, Vec<Whereabouts>>,
}

impl Places<'_> {
    /// The leases that may hold an old member. The new ones would not know them for what they are.
    fn holds(&self) -> BTreeSet<i64> {
        let sockets = self.old.served_sockets().chain(self.next.served_sockets());
        let url = |(_, (host, port)): (_, (&str, u16))| Url {
            tls: self.old.tls.is_some(),
            host: host.into(),
            port,
        };
        let recorded =
            self.recorded.values().flatten().flat_map(|it| &it.members).map(|it| it.peer_url.clone());
        sockets.map(|it| url(it).to_string()).chain(recorded).flat_map(|it| hold_leases(&it)).collect()
    }
}

impl RestoreArgs {
    pub async fn run(self, scope: &Scope) -> Result<Exit> {
        let file = read_file(&self.file)?;
        let (foundings, known) = (Foundings::beside(&scope.lock)?, self.known_lock(&file, scope)?);
        let names = Vec::from_iter(file.cluster_names().filter(|name| scope.selection().takes(&known, name)));
        let names_of_all = names.iter().map(|&name| (name.clone(), String::new())).collect();
        // Before hours are spent on the backups. It also says where those are, and which certificates to show.
        let outline = self.plan(&file, &known, &names_of_all)?;
        scope.selection().check(&outline).map_err(|cause| anyhow!(Misuse(cause)))?;
        let backups = outline.backups.as_ref().context(Misuse("the fleet file has no `backups`".into()))?;
        if matches!(self.at, Moment::Revision(_)) && names.len() > 1 {
            bail!(Misuse("a revision is one cluster's. Add --only cluster=NAME, or give a time".into()));
        }

        let missed = missed_restores(&file, &known, backups);
        let old = with_traces_of(&missed, &foundings, known);
        let next = self.plan(&file, &old, &names_of_all)?;
        let work = Work::new(&self.reach, &outline)?;
        let recorded = |&name: &&'_ String| {
            let last = || folders_of(backups, name).ok().and_then(|it| it.into_keys().last()).unwrap_or(0);
            let all = whereabouts::all_of(backups, name, self.serial.unwrap_or_else(last));
            work.note(name, all.map_err(|error| Hindrance::for_a_person(format!("{error:#}"))))
        };
        let recorded = BTreeMap::from_iter(names.iter().filter_map(|name| Some((*name, recorded(name)?))));
        let places = Places { file: &file, old: &old, missed: &missed, next: &next, recorded: &recorded };
        let holds = Arc::new(places.holds());

        let choose = async |name: &String| {
            let (backups, cluster, at, stages) = (backups.clone(), name.clone(), self.at, self.accept_loss);
            let recorded = old.clusters.get(name).and_then(|it| match &it.state {
                Founding::Founded(id) => u64::from_str_radix(id, 16).ok(),
                _ => None,
            });
            let restored = recorded.and_then(|_| Some(old.clusters[name].restored.as_ref()?.serial));
            let (from_etcd, wish) =
                (self.from_etcd.clone(), Wish { at, recorded, restored, serial: self.serial });
            let holds = holds.clone();
            let choice = tokio::task::spawn_blocking(move || match from_etcd {
                Some(dir) => convert(&backups, &cluster, &dir, recorded.is_some(), stages),
                None => choose(&backups, &cluster, wish, &holds, stages),
            })
            .await;
            let choice = choice.unwrap_or_else(|error| Err(error.into()));
            let choice = choice.map_err(|error| Hindrance::for_a_person(format!("{error:#}")));
            Some((name.clone(), work.note(name, choice)?))
        };
        let silent = silent_among(&work, &places, recorded.keys().copied().collect(), &BTreeMap::new()).await;
        let choices = stream::iter(silent.into_keys()).map(choose).buffer_unordered(self.at_once.into());
        let mut choices: BTreeMap<String, Choice> = choices.filter_map(async |it| it).collect().await;
        // They may have returned meanwhile, and only now are their ids known without a lock.
        let silent = silent_among(
            &work,
            &places,
            names.iter().copied().filter(|it| choices.contains_key(*it)).collect(),
            &choices,
        )
        .await;
        // All or none, so that the same command can be given again.
        let writes = self.accept_loss && silent.len() == names.len();
        choices.iter().filter(|_| !writes).for_each(|(name, it)| unstage(backups, &old, name, it));
        choices.retain(|name, _| silent.contains_key(name));

        let line = |(name, it): (&String, &Choice)| {
            let warning = String::from_iter(it.warning.iter().map(|words| format!("  {words}\n")));
            let keys = count(it.keys as usize, "key");
            format!(
                "{name}: {keys} as of {}, revision {}, from {}\n{warning}",
                it.moment.as_deref().unwrap_or("its snapshot"),
                it.revision,
                it.from.display()
            )
        };
        let mut text = String::from_iter(choices.iter().map(line));
        let mut reasons = BTreeMap::<&String, usize>::new();
        silent.values().flat_map(BTreeMap::values).for_each(|why| *reasons.entry(why).or_default() += 1);
        for (why, &members) in &reasons {
            text += &format!("Taken for gone: {}, for this reason: {why}.\n", count(members, "old member"));
        }
        if writes {
            let lock = self.write(&file, &places, &choices, scope)?;
            text += &format!(
                "Wrote {}, serial {}. Commit it, start the machines' members on it, and run `caulk fleet apply`. Clients then \
                 need the new `caulk fleet render endpoints`.\n{KEEP_IT_OFF}",
                scope.lock.display(),
                lock.serial
            );
        } else if choices.len() == names.len() {
            text += &format!(
                "Nothing was changed. Later writes would be lost, which --accept-loss accepts.\n{KEEP_IT_OFF}"
            );
        } else {
            text += "Nothing was changed. Mend these, or leave them out with --only:";
        }
        let exit =
            work.conclude(scope, text, json!({"clusters": choices, "written": writes, "silent": silent}))?;
        Ok(if writes { exit } else { Exit::NeedsPerson })
    }

    /// Without one, the best guess at where the old members ran is where the file would put them.
    fn known_lock(&self, file: &FleetFile, scope: &Scope) -> Result<Lock> {
        if let Some(lock) = read_lock_if_any(&scope.lock)? {
            return Ok(lock);
        }
        let nothing = Foundings::beside(&scope.lock)?.reserve_in(Lock::default());
        let program = ThisProgram::default();
        let plan = caulk_fleet::plan(file, &nothing, Selection::default(), Consent::default(), &program);
        Ok(plan.with_context(|| unusable(&self.file))?.lock)
    }

    fn plan(&self, file: &FleetFile, old: &Lock, hashes: &BTreeMap<String, String>) -> Result<Lock> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let plan = caulk_fleet::restore(file, old, hashes, now, &ThisProgram::default());
        Ok(plan.with_context(|| unusable(&self.file))?.lock)
    }

    fn write(
        &self,
        file: &FleetFile,
        Places { old, missed, .. }: &Places,
        choices: &BTreeMap<String, Choice>,
        scope: &Scope,
    ) -> Result<Lock> {
        let writer = Writer::wait_for(&scope.lock)?;
        let present = with_traces_of(missed, &Foundings::beside(&scope.lock)?, self.known_lock(file, scope)?);
        if let Some(name) = choices.keys().find(|&name| present.clusters.get(name) != old.clusters.get(name))
        {
            bail!(
                "nothing was changed, since another command has meanwhile changed {name} in the lock. Run this again"
            );
        }
        let hashes = choices.iter().filter_map(|(name, it)| Some((name.clone(), it.hash.clone()?))).collect();
        let lock = self.plan(file, &present, &hashes)?;
        writer.write(&lock).map(|()| lock)
    }
}

/// The best guess at the locks that restores have written since this one, by the folders of their backups.
fn missed_restores(file: &FleetFile, lock: &Lock, backups: &Backups) -> Vec<Lock> {
    let mut restores = BTreeMap::<u64, BTreeMap<String, String>>::new();
    for name in file.cluster_names() {
        for serial in folders_of(backups, name).unwrap_or_default().into_keys().filter(|&it| it > lock.serial)
        {
            restores.entry(serial).or_default().insert(name.clone(), serial.to_string());
        }
    }
    let mut missed = Vec::new();
    for (serial, clusters) in restores {
        let before = missed.last().unwrap_or(lock);
        let plan = caulk_fleet::restore(file, before, &clusters, serial - 1, &ThisProgram::default());
        missed.extend(plan.map(|it| it.lock));
    }
    missed
}

/// One to plan from, which uses no port and no serial again.
fn with_traces_of(missed: &[Lock], foundings: &Foundings, mut lock: Lock) -> Lock {
    lock.serial = missed.last().unwrap_or(&lock).serial;
    let sockets = missed.iter().flat_map(|lock| lock.members().flat_map(|(_, it)| lock.sockets_of(it)));
    foundings.reserve_in(lock).with_former_ports(sockets.map(|it| (FORGOTTEN, it)))
}

/// Those of which no member answers with any data, neither where it was or is to be, nor with the id of their backup elsewhere.
/// Each comes with the reason why each of its old members counts as gone.
async fn silent_among<'a>(
    work: &Work<'_>,
    &Places { file, old, missed, next, recorded }: &Places<'_>,
    names: Vec<&'a String>,
    choices: &BTreeMap<String, Choice>,
) -> BTreeMap<&'a String, BTreeMap<String, String>> {
    fn members<'a>(lock: &'a Lock, name: &str) -> impl Iterator<Item = (&'a Lock, &'a Member)> + use<'a> {
        lock.clusters.get(name).into_iter().flat_map(|it| &it.members).map(move |it| (lock, it))
    }
    let url = |(lock, member): (&Lock, &Member)| client_url(lock, member);
    let locks = || missed.iter().chain([old]);
    let everywhere = || {
        locks().filter(|_| !choices.is_empty()).flat_map(|lock| lock.members().map(move |(_, it)| (lock, it)))
    };
    let own = |name: &'a String| locks().chain([next]).flat_map(move |lock| members(lock, name));
    let noted = |name: &'a String| {
        let all = recorded[name].iter().flat_map(|it| it.members.iter().map(|member| (it.cluster, member)));
        all.filter_map(|(id, it)| Some((id, &it.host, it.client_url.parse::<Url>().ok()?)))
    };
    let planned = names.iter().copied().flat_map(own).chain(everywhere()).map(url);
    let knocks =
        Knocks::at(&work.asker, planned.chain(names.iter().copied().flat_map(noted).map(|it| it.2))).await;
    let check = |name: &'a String| {
        let with_data = |place| knocks.status(&url(place)).filter(|it| it.cluster_id != 0);
        if choices.get(name).and_then(|it| it.cluster_id).is_some_and(|id| knocks.have_cluster(id))
            || noted(name).any(|(id, ..)| knocks.have_cluster(id))
            || own(name).any(|it| with_data(it).is_some_and(|status| is_own(it.0, name, it.1, status)))
            || members(next, name).any(|it| with_data(it).is_some())
        {
            return Err(Hindrance::for_a_person(
                "members answer, and have data. If this is an earlier restore, run `caulk fleet apply` with its lock. Otherwise \
                 try `caulk fleet recover`, or stop them all for good",
            ));
        }
        // Where the lock only guesses, they may have another cluster's ports.
        let is_guessed = old.clusters.get(name).is_none_or(|it| !it.is_founded() && it.restored.is_none());
        let places = own(name).chain(is_guessed.then(everywhere).into_iter().flatten());
        let places = places.map(|it| (&it.0.machine_of(it.1).host, url(it)));
        let mut possible = places.chain(noted(name).map(|(_, host, url)| (host, url)));
        possible.try_for_each(
            |(host, url)| if file.has_given_up(host) { Ok(()) } else { knocks.check_no_doubt(&url) },
        )?;
        Ok(members(old, name)
            .map(url)
            .chain(noted(name).map(|it| it.2))
            .map(|url| (url.to_string(), knocks.reason(&url).into()))
            .collect())
    };
    names.iter().filter_map(|&name| Some((name, work.note(name, check(name))?))).collect()
}

fn choose(backups: &Backups, name: &str, wish: Wish, holds: &BTreeSet<i64>, stages: bool) -> Result<Choice> {
    let Chosen { from, state: (mut store, stamp, version), warning } = lineage::choose(backups, name, wish)?;
    store.leave_out_bare_leases(|lease| holds.contains(&lease.0));
    Ok(Choice {
        from,
        moment: Some(humantime::format_rfc3339_millis(stamp.at).to_string()),
        warning,
        revision: store.revision().0,
        keys: store.key_count(),
        cluster_id: Some(stamp.cluster),
        hash: stages.then(|| stage(backups, name, version, &store, Some(&stamp))).transpose()?,
    })
}

fn convert(backups: &Backups, name: &str, dir: &Path, is_founded: bool, stages: bool) -> Result<Choice> {
    // The move from etcd is a fleet's first step, and makes the folder.
    let is_unseen = !is_founded && is_out_of_sight(backups);
    if !is_unseen && let Some((_, folder)) = folders_of(backups, name)?.pop_last() {
        bail!(
            "{} has backups from its time on caulk. Only to go back to etcd's snapshot, move that folder away",
            folder.display()
        );
    }
    let from = dir.join(format!("{name}.db"));
    let (store, warning) =
        load_etcds_snapshot(&from).with_context(|| format!("cannot use {}", from.display()))?;
    let unseen = is_unseen.then(|| {
        format!("There is no {} here. If it has run on caulk, restore its backups instead.", backups.to)
    });
    let warning = warning.into_iter().chain(unseen).reduce(|one, other| format!("{one} {other}"));
    let hash = stages.then(|| stage(backups, name, Versions::SUPPORTED.newest, &store, None)).transpose()?;
    Ok(Choice {
        from,
        moment: None,
        revision: store.revision().0,
        keys: store.key_count(),
        warning,
        cluster_id: None,
        hash,
    })
}

/// Returns its hash. The same moment gives the same file.
fn stage(
    backups: &Backups,
    name: &str,
    version: Version,
    store: &Store,
    stamp: Option<&Stamp>,
) -> Result<String> {
    let part = staged(backups, name, &format!("part-{}", std::process::id()));
    let folder = part.parent().unwrap_or(Path::new("."));
    let write = || {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&part)?;
        backup::write_store(version, store, stamp, &mut file).and_then(|()| file.sync_all())?;
        let hash = backup::hash_of(&part)?;
        fs::rename(&part, staged(backups, name, &hash))?;
        File::open(folder)?.sync_all()?;
        anyhow::Ok(hash)
    };
    write()
        .inspect_err(|_| _ = fs::remove_file(&part))
        .with_context(|| format!("cannot write in {}", folder.display()))
}

/// Unless an earlier restore waits for the same.
fn unstage(backups: &Backups, lock: &Lock, name: &str, choice: &Choice) {
    let awaited = lock.clusters.get(name).and_then(|it| it.pending_restore()).map(|it| &it.backup);
    if let Some(hash) = choice.hash.as_ref().filter(|&it| Some(it) != awaited) {
        let path = staged(backups, name, hash);
        _ = fs::remove_file(&path);
        _ = path.ancestors().skip(1).take(2).try_for_each(fs::remove_dir);
    }
}
