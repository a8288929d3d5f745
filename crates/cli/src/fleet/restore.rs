//! `caulk fleet restore`: chooses a backup for each cluster, and writes a lock in which new clusters await those.
//!
//! It touches no member. `apply` sends them the backups, once they run on that lock.

use super::backup::{folders_of, staged};
use super::census::{Reach, client_url, see};
use super::files::{Misuse, read_file, read_lock_if_any, unusable};
use super::foundings::Foundings;
use super::scope::{Exit, Scope, count};
use super::settings::ThisProgram;
use super::work::{Hindrance, Work};
use super::writer::Writer;
use anyhow::{Context, Result, anyhow, bail};
use caulk_fleet::{Backups, Consent, FORGOTTEN, FleetFile, Lock, Selection};
use caulk_node::kv::Store;
use caulk_node::{Version, Versions};
use caulk_server::archive::{Archive, Moment};
use caulk_server::backup::{self, Stamp};
use caulk_server::{Url, load_etcds_snapshot};
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use serde::Serialize;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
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
    old: &'a Lock,
    /// From [`missed_restores`].
    missed: &'a [Lock],
    /// Where this restore would put them, and so would one that has left no backup yet.
    next: &'a Lock,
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
        let places = Places { old: &old, missed: &missed, next: &next };

        let work = Work::new(&self.reach, &outline)?;
        let choose = async |name: &String| {
            let (backups, cluster, at, stages) = (backups.clone(), name.clone(), self.at, self.accept_loss);
            let from_etcd = self.from_etcd.clone();
            let choice = tokio::task::spawn_blocking(move || match from_etcd {
                Some(dir) => convert(&backups, &cluster, &dir, stages),
                None => choose(&backups, &cluster, at, stages),
            })
            .await;
            let choice = choice.unwrap_or_else(|error| Err(error.into()));
            let choice = choice.map_err(|error| Hindrance::for_a_person(format!("{error:#}")));
            Some((name.clone(), work.note(name, choice)?))
        };
        let silent = silent_among(&work, &places, names.clone(), &BTreeMap::new()).await;
        let choices = stream::iter(silent).map(choose).buffer_unordered(self.at_once.into());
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
        choices.retain(|name, _| silent.contains(&name));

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
        let exit = work.conclude(scope, text, json!({"clusters": choices, "written": writes}))?;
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
        for serial in folders_of(backups, name).into_keys().filter(|&it| it > lock.serial) {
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
async fn silent_among<'a>(
    work: &Work<'_>,
    &Places { old: lock, missed, next }: &Places<'_>,
    names: Vec<&'a String>,
    choices: &BTreeMap<String, Choice>,
) -> Vec<&'a String> {
    let ids_at = async |urls: Vec<Url>| {
        let answers = join_all(urls.into_iter().map(|url| work.asker.status(url))).await;
        BTreeSet::from_iter(answers.into_iter().flat_map(|it| it.status).map(|it| it.cluster_id))
    };
    let locks = missed.iter().chain([lock]).filter(|_| !choices.is_empty());
    let everywhere = locks.flat_map(|lock| lock.members().map(|(_, it)| client_url(lock, it)));
    let ids = ids_at(everywhere.collect()).await;
    let is_taken = async |name: &String| {
        let members = next.clusters.get(name).into_iter().flat_map(|it| &it.members);
        ids_at(members.map(|it| client_url(next, it)).collect()).await.iter().any(|&id| id != 0)
    };
    let check = async |name: &'a String| {
        let answers = choices.get(name).is_some_and(|it| it.cluster_id.is_some_and(|id| ids.contains(&id)))
            || lock.clusters.contains_key(name)
                && see(&work.asker, lock, name).await.heard().any(|(_, it)| it.cluster_id != 0)
            || is_taken(name).await;
        let refusal = "members answer, and have data. If this is an earlier restore, run `caulk fleet apply` with its lock. Otherwise \
                       try `caulk fleet recover`, or stop them all for good";
        work.note(name, if answers { Err(Hindrance::for_a_person(refusal)) } else { Ok(name) })
    };
    join_all(names.into_iter().map(check)).await.into_iter().flatten().collect()
}

/// From the folder of the cluster that bore the name at that moment. An older one may have gone on beside it.
fn choose(backups: &Backups, name: &str, at: Moment, stages: bool) -> Result<Choice> {
    let mut folders = folders_of(backups, name);
    if let Moment::Time(time) = at {
        folders.retain(|&began, _| began <= time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs());
    }
    let load = |dir: PathBuf| {
        let state = Archive::open(&dir).and_then(|it| it.state_up_to(at));
        state.with_context(|| format!("cannot use {}", dir.display())).map(|state| (dir, state))
    };
    let mut newest_first = folders.into_values().rev().map(load);
    let newest =
        newest_first.next().with_context(|| format!("{} has no backup for that moment", backups.to))?;
    // A restore goes on from above every revision before it, so a revision says by itself whose it is.
    let is_revision = matches!(at, Moment::Revision(_));
    let (from, (store, stamp, version)) = newest
        .or_else(|error| is_revision.then(|| newest_first.find_map(Result::ok)).flatten().ok_or(error))?;
    Ok(Choice {
        from,
        moment: Some(humantime::format_rfc3339_millis(stamp.at).to_string()),
        warning: None,
        revision: store.revision().0,
        keys: store.key_count(),
        cluster_id: Some(stamp.cluster),
        hash: stages.then(|| stage(backups, name, version, &store, Some(&stamp))).transpose()?,
    })
}

fn convert(backups: &Backups, name: &str, dir: &Path, stages: bool) -> Result<Choice> {
    if let Some((_, folder)) = folders_of(backups, name).pop_last() {
        bail!(
            "{} has backups from its time on caulk. Only to go back to etcd's snapshot, move that folder away",
            folder.display()
        );
    }
    let from = dir.join(format!("{name}.db"));
    let (store, warning) =
        load_etcds_snapshot(&from).with_context(|| format!("cannot use {}", from.display()))?;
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
