//! `caulk serve`, from its flags to its clean stop.
//!
//! One thread drives the node, its links and its clients. The calling thread becomes the standby thread, and jobs get
//! threads as they need them.

use crate::admission::ConnectionLimits;
use crate::api;
use crate::api::listener::{Listener, Routes};
use crate::arrival::{self, Arrival};
use crate::handle::{Handle, Input};
use crate::hints::Hints;
use crate::host::process::{self, StopSignals};
use crate::host::{
    Budget, Crowding, DiskRecorder, Hardware, Jobs, Keepsake, MeteredDisk, Monotonic, Naps, NoMemo, RunDir,
    WatchedMemo, data_dir,
};
use crate::migrating::Migration;
use crate::net::{Names, Port};
use crate::peer::Handshaker;
use crate::restoring::{Note, Restoring};
use crate::runtime::driver::NodeThread;
use crate::runtime::standby::StandbyThread;
use crate::settings::{AutoCompaction, Learnt, Roster, ServeArgs, Url};
use crate::tls::Tls;
use anyhow::{Context, Result, anyhow, ensure};
use caulk_node::storage::{Directory, Disk, Membership, Memory, PACKED_BACKUP};
use caulk_node::{Machine, Role, State, Status};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

/// How long each step of a clean stop may take. Giving up is safe: it is no worse than a crash.
const STOP_STEP: Duration = Duration::from_secs(1);
/// How long a clean stop allows for calls to arrive, and then for answers to leave.
const STOP_STEP_FOR_CLIENTS: Duration = Duration::from_millis(250);
/// How long a clean stop waits for a state that its disk lacks, unless a loss is reported. The shipped units allow 90 s for it all.
const STOP_STEP_TO_SAVE: Duration = Duration::from_secs(60);
/// For the keepers' gates to open. The node itself gives up soon after `--fsync-window`.
const STOP_STEP_FOR_GATES: Duration = Duration::from_secs(15);
/// Until when, from its signal, the only survivor of an outage waits to record that it has outlived the others. That takes one fsync window.
const STOP_TO_OUTLIVE: Duration = Duration::from_secs(6);
/// For waiting locks to leave their queues, which may take an election.
const STOP_STEP_FOR_LOCKS: Duration = Duration::from_secs(5);
/// Until when, from its signal, a clean stop waits for the port's calls. A keeper's pod allows only 10 s for it all.
const STOP_FOR_CALLS: Duration = Duration::from_secs(6);
/// The most that clients' tasks are run before the sockets are looked at, and the node may step.
const TASKS_PER_POLL: u32 = 256;

/// Runs a node until SIGTERM or Ctrl-C. It reaches its data directory through what `wrap_disk` returns.
///
/// It takes over the process: the logger, the signals, the umask, and what a panic does. If the data directory's path
/// comes to lead elsewhere, or its peers tell it what its flags leave open, it runs the program afresh in this process,
/// with the same command line.
pub fn serve(args: ServeArgs, wrap_disk: impl FnOnce(Arc<dyn Disk>) -> Arc<dyn Disk>) -> Result<()> {
    take_over_process(&args)?;
    let began_in = std::env::current_dir().ok();
    let end = start_and_run(args, wrap_disk);
    crate::logging::flush();
    match end? {
        End::Stopped => Ok(()),
        End::Afresh(learnt) => {
            Err(process::start_afresh(began_in, learnt.as_variable())).context("cannot start afresh")
        }
    }
}

fn start_and_run(mut args: ServeArgs, wrap_disk: impl FnOnce(Arc<dyn Disk>) -> Arc<dyn Disk>) -> Result<End> {
    let limits = connection_limits(&args)?;
    let data_dir = args.data_dir();
    // The lock is taken before the ports. A second start of one node would find both in use, and the lock's error is
    // the clearer.
    let existing = data_dir.exists().then(|| open_data_dir(&data_dir)).transpose()?;
    let awaited = args.addresses.await_backup.clone();
    if let Some(directory) = &existing {
        arrival::settle(&**directory, &data_dir, awaited.as_ref())?;
    }
    let hints = Hints::read(&data_dir);
    let on_disk = existing.as_deref().map(|directory| Membership::read(directory));
    args.recall(on_disk, hints.token.clone(), Learnt::inherited());
    Note::check_access(&data_dir)?;
    let note = existing.as_deref().and_then(|directory| Note::read(directory));
    if let Some(note) = note.as_ref().filter(|_| data_dir.join(PACKED_BACKUP).exists()) {
        note.impose(&mut args)?;
    }
    let (config, roster) = (args.config()?, args.roster()?);
    let auto_compaction = AutoCompaction::of(&args.storage)?.filter(|_| !args.keeper);
    let [client_tls, peer_tls] = load_tls(&args)?;
    check_schemes(&args, &roster, client_tls.is_some(), peer_tls.is_some())?;
    let names = Names::new(hints.addresses.clone());
    let bind = |urls: &[Url]| Port::bind_all(&names, urls, args.security.allow_plain_text);
    let client_ports = bind(&args.addresses.client_listeners())?;
    let monitoring_ports = bind(&args.addresses.listen_metrics_urls)?;
    let ports = bind(&args.addresses.listen_peer_urls)?;
    let run_dir = RunDir::open(args.run_dir.as_deref())?;
    let directory = existing.map_or_else(|| open_data_dir(&data_dir), Ok)?;
    let migration = Migration::needed(&args, &roster, Arc::new(directory.for_reading()), &run_dir)?;
    // Until then it writes neither hints, nor a keepsake, nor a memo.
    let has_node = migration.is_none();

    let replaced =
        data_dir::watch(directory.clone(), open_data_dir, args.keeper).context("cannot start a thread")?;

    let handle = Handle::new(&roster);
    handle.recall_client_urls(hints.client_urls.clone());
    let keeping_hints = hints.keep(directory.clone(), names.clone(), args.token_to_keep(), handle.clone());
    let listed = roster.seeds().into_iter().map(|(_, address)| address).collect();
    let keepsake = Keepsake::of(&data_dir, &run_dir.path, listed, roster.init_if_blank.is_some())?;
    let remembering = has_node.then(|| handle.heed(keepsake));
    let recorder = has_node.then(|| DiskRecorder::new(&data_dir, &run_dir));
    let mut recorder = recorder.transpose().context("cannot identify the data's disk")?;
    // The next look reports a failure.
    _ = recorder.as_mut().map(DiskRecorder::start);
    let hardware =
        Hardware::of(&data_dir, &run_dir.path, &roster.address.authority(), has_own_files(&data_dir))?;
    let metrics = handle.0.metrics.clone();
    let budget = Budget::new(run_dir.clone(), args.storage.recovery_budget, metrics.clone());
    let machine = Machine {
        disk: Arc::new(MeteredDisk { disk: wrap_disk(directory), metrics, budget: budget.clone() }),
        memory: if has_node {
            memory(&run_dir, &data_dir, &roster, hardware.clone())?
        } else {
            Box::new(NoMemo)
        },
        clock: Arc::new(Monotonic),
        seed: rand::random(),
    };
    let (disk, machine_id) = (machine.disk.clone(), machine.memory.machine());
    let restoring = Arc::new(Restoring::new(config.clone(), disk, &data_dir, machine_id, note));
    // It starts all the same: its clock may be unset, or its peers may trust other authorities than it does.
    if let Some(Err(why)) = peer_tls.as_ref().map(|tls| tls.check_own(&roster.address)) {
        tracing::warn!("other members will refuse --peer-cert-file: {why:#}");
    }
    log_start(&args, &roster);
    let all_tls = Vec::from_iter(client_tls.iter().chain(&peer_tls).cloned());
    let settings = api_settings(&args, all_tls.clone());
    let handshaker =
        Handshaker::new(roster, handle.clone(), peer_tls, args.security.peer_cert_allowed_cn.clone());
    let naps = Arc::new(Naps::new()?);
    let mut listener = Listener::new(&args, settings, limits, client_tls, handle.clone());
    let crowding = Crowding::new(run_dir.clone());
    listener.run_dir = Some(run_dir);
    listener.arrival = awaited.map(|backup| Arc::new(Arrival::new(backup, data_dir.clone())));
    let node_thread = NodeThread {
        crowding,
        config,
        machine,
        budget,
        handshaker,
        restoring,
        migration,
        ports,
        limits,
        handle,
        names,
        naps: naps.clone(),
        shares: listener.shares(),
    };

    if args.tuning.client_threads == 1 {
        listener.allow_relief();
    }
    let listener = Arc::new(listener);
    let ports_and_routes = [(client_ports, Routes::Everything), (monitoring_ports, Routes::Monitoring)];
    let runtime = Arc::new(runtime(args.tuning.client_threads.into(), naps)?);
    for (ports, routes) in ports_and_routes {
        ports.into_iter().for_each(|port| drop(runtime.spawn(listener.clone().listen(port, routes))));
    }
    runtime.spawn(node_thread.handle.clone().end_waits_while_hung(node_thread.config.call_timeout()));
    if has_node {
        runtime.spawn(keeping_hints);
    }
    if let Some(recorder) = recorder {
        runtime.spawn(node_thread.handle.clone().follow_disk_record(recorder, args.keeper));
    }
    if let Some(remembering) = remembering.filter(|_| !args.keeper) {
        runtime.spawn(remembering);
        runtime.spawn(hardware.keep_noted(until_proven(node_thread.handle.clone())));
    }
    all_tls.into_iter().for_each(|tls| drop(runtime.spawn(tls.follow_files())));
    if let Some(settings) = auto_compaction {
        runtime.spawn(crate::auto_compaction::run(node_thread.handle.clone(), settings));
    }
    let result = run(node_thread, listener, &runtime, replaced);
    // Dropping the runtime would wait for its jobs, and one may hang in the disk.
    std::mem::forget(runtime);
    result.with_context(|| format!("cannot run on {}", data_dir.display()))
}

enum End {
    Stopped,
    Afresh(Learnt),
}

fn take_over_process(args: &ServeArgs) -> Result<()> {
    process::abort_on_panic();
    process::return_memory_in_background().context("cannot start a thread")?;
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    crate::logging::start(&args.logging).context("cannot start a thread")?;
    args.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    args.auth.warning().inspect(|warning| tracing::warn!("{warning}"));
    args.window_warning().inspect(|warning| tracing::warn!("{warning}"));
    Ok(())
}

fn memory(
    run_dir: &RunDir,
    data_dir: &Path,
    roster: &Roster,
    hardware: Arc<Hardware>,
) -> Result<Box<dyn Memory>> {
    if roster.is_keeper {
        return Ok(Box::new(NoMemo));
    }
    let memo = run_dir.memory(data_dir)?.at_address(&roster.token, &roster.address).reserved();
    Ok(Box::new(WatchedMemo::new(memo, hardware).context("cannot start a thread")?))
}

/// For the client port, and for the peer port.
fn load_tls(args: &ServeArgs) -> Result<[Option<Arc<Tls>>; 2]> {
    let (client, peer) = (Tls::for_client_port(&args.security)?, Tls::for_peer_port(&args.security)?);
    crate::tls::warn_of_missing_suites(&args.security);
    Ok([client.map(Arc::new), peer.map(Arc::new)])
}

fn log_start(args: &ServeArgs, roster: &Roster) {
    let clients = roster.client_urls.join(",");
    tracing::info!(
        "caulk {}: {} has its data in {}, and clients at {clients}",
        env!("CARGO_PKG_VERSION"),
        args.name,
        args.data_dir().display()
    );
}

/// Opens a data directory, making it if need be, and locks it against other processes.
pub fn open_data_dir(path: &Path) -> Result<Arc<Directory>> {
    ensure!(
        !holds_only_etcds_data(path),
        "{} is an etcd data directory, which caulk cannot read; nothing was changed. Give caulk a directory of its \
         own, and copy the keys over with `caulk import`",
        path.display()
    );
    match Directory::open(path).and_then(|it| it.check_sectors().map(|()| it)) {
        Ok(directory) => Ok(Arc::new(directory)),
        Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => Err(anyhow!(
            "the data directory {} is in use by another process; nothing was changed",
            path.display()
        )),
        Err(error) => {
            Err(error).with_context(|| format!("cannot open the data directory {}", path.display()))
        }
    }
}

/// The memo of a stopped node, for the tests that give it one that another machine wrote.
pub fn open_memo(run_dir: &Path, data_dir: &Path) -> Result<impl Memory + use<>> {
    RunDir::open(Some(run_dir))?.memory(data_dir)
}

/// Such a directory would pass for a blank one, and an empty cluster would be founded where the keys seem to be.
fn holds_only_etcds_data(path: &Path) -> bool {
    let has = |name: &str| path.join(name).is_dir();
    (has("member/wal") || has("member/snap") || has("wal") && has("snap")) && !has_own_files(path)
}

fn has_own_files(path: &Path) -> bool {
    let is_ours = |name: &str| name.starts_with("meta-") || name.starts_with("log-");
    path.read_dir().into_iter().flatten().flatten().any(|file| is_ours(&file.file_name().to_string_lossy()))
}

fn connection_limits(args: &ServeArgs) -> Result<ConnectionLimits> {
    let (files, wanted) = (process::raise_file_limit(), args.tuning.max_client_connections);
    let limits = ConnectionLimits::within(files, wanted)?;
    if limits.clients < wanted as usize {
        tracing::warn!(
            "this process may open only {files} files, so it will take {} client connections, and not the {wanted} of \
             --max-client-connections",
            limits.clients
        );
    }
    Ok(limits)
}

fn api_settings(args: &ServeArgs, tls: Vec<Arc<Tls>>) -> api::Settings {
    api::Settings {
        max_request_bytes: args.tuning.max_request_bytes as usize,
        max_txn_ops: args.tuning.max_txn_ops,
        election_timeout: args.tuning.election_timeout,
        request_timeout: args.tuning.request_timeout,
        slow_after: args.logging.warning_unary_request_duration,
        tls,
        about: crate::about::About::new(args),
        is_keeper: args.keeper,
        ..Default::default()
    }
}

fn check_schemes(args: &ServeArgs, roster: &Roster, client_tls: bool, peer_tls: bool) -> Result<()> {
    let addresses = &args.addresses;
    for url in addresses.client_listeners().iter().chain(&addresses.listen_metrics_urls) {
        ensure!(client_tls || !url.tls, "{url} needs --cert-file and --key-file");
    }
    let dialled = roster.members.iter().map(|(_, url)| url);
    for url in addresses.listen_peer_urls.iter().chain(dialled).chain([&roster.address]) {
        ensure!(
            peer_tls || !url.tls,
            "{url} needs --peer-cert-file, --peer-key-file and --peer-trusted-ca-file"
        );
        ensure!(
            !peer_tls || url.tls,
            "{url} is plain text, but with --peer-cert-file all peer URLs are https"
        );
    }
    Ok(())
}

fn runtime(threads: usize, naps: Arc<Naps>) -> std::io::Result<Runtime> {
    let mut builder = if threads == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    // A few more than the jobs need: for looking up names, encoding large answers, and sending much to a peer.
    builder.worker_threads(threads).max_blocking_threads(Jobs::MAX_THREADS + 32).thread_name("job");
    let runtime =
        builder.event_interval(TASKS_PER_POLL).on_thread_park(move || naps.take()).enable_all().build()?;
    Jobs::keep_a_thread(runtime.handle().clone());
    Ok(runtime)
}

fn run(
    node_thread: NodeThread,
    listener: Arc<Listener>,
    runtime: &Arc<Runtime>,
    replaced: oneshot::Receiver<()>,
) -> Result<End> {
    let (handle, standby) = (
        node_thread.handle.clone(),
        Arc::new(StandbyThread::new(node_thread.naps.clone()).for_keeper(node_thread.config.is_keeper)),
    );
    let signals = runtime.block_on(async { StopSignals::catch() })?;
    runtime.spawn(handle.clone().deliver());
    runtime.spawn(handle.clone().log_stalls());
    let (finish, finished) = oneshot::channel();
    let news = node_thread.handshaker.lessons.news();
    let arrival = listener.arrival.clone();
    let arrived = async move {
        arrival?.finished.notified().await;
        tracing::info!("the backup has arrived: starting afresh with that");
        tokio::time::sleep(STOP_STEP_FOR_CLIENTS).await;
        Some(())
    };
    let afresh = async move {
        tokio::select! {
            Some(()) = arrived => Learnt::default(),
            Ok(()) = replaced => Learnt::default(),
            learnt = news => learnt,
        }
    };
    let shared = (runtime.clone(), standby.clone());
    std::thread::Builder::new()
        .name("node".into())
        .spawn(move || finish.send(node_thread.run(&shared.0, &shared.1)))?;
    standby.run_until(runtime, async move { supervise(handle, &listener, signals, finished, afresh).await })
}

async fn supervise(
    handle: Handle,
    listener: &Listener,
    mut signals: StopSignals,
    mut finished: oneshot::Receiver<Result<()>>,
    afresh: impl Future<Output = Learnt>,
) -> Result<End> {
    // Ready means that it answers `/status`. To wait for a quorum would hang the start of the first member.
    process::notify_systemd("READY=1");
    tokio::select! {
        result = &mut finished => return result?.map(|()| End::Stopped),
        learnt = afresh => return Ok(End::Afresh(learnt)),
        () = signals.next() => {}
    }
    process::notify_systemd("STOPPING=1");
    let stop = async {
        drain(&handle, listener).await;
        handle.0.inbox.post(Input::Stop);
        tokio::time::timeout(STOP_STEP, finished).await
    };
    tokio::select! {
        _ = stop => tracing::info!("stopped"),
        () = signals.next() => tracing::info!("stopped at once, on a second signal"),
    }
    Ok(End::Stopped)
}

/// Before a clean stop: transfers the leadership, and waits until the pending requests are answered.
async fn drain(handle: &Handle, listener: &Listener) {
    let began = std::time::Instant::now();
    listener.close();
    handle.0.inbox.post(Input::AnnounceStop);
    end_waiting_locks(handle).await;
    hand_over(handle).await;
    let let_clients_leave = || tokio::time::timeout(STOP_STEP_FOR_CLIENTS, listener.deserted());
    // A client goes on sending calls until it has heard that it should not.
    let _ = let_clients_leave().await;
    wait_until(handle, STOP_STEP, |status| status.pending_requests == 0).await;
    // Writes that must age take longer than that, and their clients could not tell whether to send them again.
    let slow_commits = handle.ageing().get();
    if !slow_commits.is_zero() {
        wait_until(handle, slow_commits, |status| status.pending_requests == 0 || status.leader.is_none())
            .await;
    }
    // The node knows nothing of a call that waits for room or for its hashing, or whose answer is being read. Without a leader
    // the former would only fail.
    wait_until(handle, STOP_FOR_CALLS.saturating_sub(began.elapsed()), |status| {
        !(listener.is_sending() || listener.has_calls() && status.leader.is_some())
    })
    .await;
    if handle.status().await.awaits_gates {
        wait_until(handle, STOP_STEP_FOR_GATES, |status| !status.awaits_gates).await;
        // It may have been elected meanwhile.
        hand_over(handle).await;
    }
    wait_until_saved(handle).await;
    wait_until(handle, STOP_TO_OUTLIVE.saturating_sub(began.elapsed()), |status| {
        !status.is_outliving_its_log
    })
    .await;
    // Last, since a client with no other endpoint renews its leases only over a stream that is open already.
    // The node ends the watches, once it has told them where to resume. A client that is slow to read that goes without.
    handle.0.inbox.post(Input::EndWatches);
    let _ = tokio::time::timeout(STOP_STEP, handle.0.open_watches.closed()).await;
    handle.0.ends_streams.send_replace(true);
    // The last bytes may not have arrived yet.
    let _ = let_clients_leave().await;
}

async fn hand_over(handle: &Handle) {
    let status = handle.status().await;
    if status.role == Role::Leader && status.members.len() > 1 {
        tracing::info!("stopping: transferring the leadership first");
        handle.0.inbox.post(Input::TransferLeadership);
        wait_until(handle, STOP_STEP, |status| status.role != Role::Leader && status.leader.is_some()).await;
        match handle.status().await.leader.filter(|leader| *leader != status.name) {
            Some(successor) => tracing::info!("{successor} leads now; stopping"),
            None => tracing::warn!("no other member took over; stopping all the same"),
        }
    }
}

/// Each takes its key out of its queue. Otherwise the lock would go to a client that is never told.
async fn end_waiting_locks(handle: &Handle) {
    let stopping = &handle.0.stopping;
    stopping.send_replace(true);
    let _ = tokio::time::timeout(STOP_STEP_FOR_LOCKS + handle.ageing().get(), stopping.closed()).await;
    if let left @ 1.. = stopping.receiver_count() {
        tracing::warn!(
            "{left} waiting Lock or Campaign calls could not leave their queues. Their keys stay until their leases end"
        );
    }
}

/// The node gets there by itself: a peer repairs its disk, or else it writes a checkpoint, for which a person may have to
/// make room. If a loss is reported, no disk may have that state, so only a person ends the wait.
async fn wait_until_saved(handle: &Handle) {
    let is_saved = |status: &Status| status.restart_is_safe != Some(false);
    if is_saved(&handle.status().await) {
        return;
    }
    tracing::warn!(
        "stopping: waiting until the disk has all of the state in memory. A second signal stops at once"
    );
    loop {
        process::notify_systemd(&format!("EXTEND_TIMEOUT_USEC={}", (2 * STOP_STEP_TO_SAVE).as_micros()));
        wait_until(handle, STOP_STEP_TO_SAVE, is_saved).await;
        match handle.status().await {
            status if is_saved(&status) => return,
            status if status.state == State::Lost => {
                tracing::error!(
                    "not stopping, since this may be the last copy of that state: {}",
                    status.detail
                )
            }
            _ => return tracing::warn!("the disk still lacks some of that state; stopping all the same"),
        }
    }
}

async fn until_proven(handle: Handle) {
    while !handle.status().await.proven {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn wait_until(handle: &Handle, patience: Duration, done: impl Fn(&Status) -> bool) {
    let began = std::time::Instant::now();
    loop {
        // First, so that requests which are already on their way can arrive.
        tokio::time::sleep(Duration::from_millis(10)).await;
        if done(&handle.status().await) || began.elapsed() > patience {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    fn idle_node() -> (Handle, Arc<Listener>) {
        let args = crate::settings::tests::parse("");
        let (limits, handle) =
            (ConnectionLimits::within(1024, 10).unwrap(), Handle::new(&args.roster().unwrap()));
        (handle.clone(), Arc::new(Listener::new(&args, api::Settings::default(), limits, None, handle)))
    }

    /// H446.
    #[tokio::test]
    async fn a_clean_stop_tells_waiting_locks_and_waits_for_them() {
        use futures_util::FutureExt;
        let (handle, listener) = idle_node();
        let waiter = handle.0.stopping.subscribe();
        assert!(drain(&handle, &listener).now_or_never().is_none() && *waiter.borrow());
        assert!(end_waiting_locks(&handle).now_or_never().is_none());
        drop(waiter);
        assert!(end_waiting_locks(&handle).now_or_never().is_some());
    }

    /// H752.
    #[tokio::test]
    async fn at_a_clean_stop_a_connection_that_has_sent_all_still_takes_acknowledgements() {
        let (_, listener) = idle_node();
        let (serving, (mut client, far)) = (listener.clone(), tokio::io::duplex(1024));
        tokio::spawn(async move { serving.serve_stream(far).await });
        client.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
        client.read_u8().await.unwrap();

        listener.close();
        let (go_away, window_update) =
            (b"\0\0\x08\x07\0\0\0\0\0\0\0\0\0\0\0\0\0", b"\0\0\x04\x08\0\0\0\0\0\0\0\0\x01");
        client.write_all(go_away).await.unwrap();
        client.read_to_end(&mut Vec::new()).await.unwrap();
        client.write_all(window_update).await.unwrap();
        drop(client);
        listener.deserted().await;
    }

    /// W1260. Its clock moves only when nothing else can.
    #[tokio::test(start_paused = true)]
    async fn a_clean_stop_ends_each_stream_with_a_code_that_sends_its_client_elsewhere() {
        let (handle, listener) = idle_node();
        let (serving, (near, far)) = (listener.clone(), tokio::io::duplex(1 << 16));
        tokio::spawn(async move { serving.serve_stream(far).await });
        let (mut client, connection) = h2::client::handshake(near).await.unwrap();
        tokio::spawn(connection);
        let mut streams = Vec::new();
        for call in ["Watch/Watch", "Lease/LeaseKeepAlive"] {
            let request = http::Request::post(format!("http://127.0.0.1/etcdserverpb.{call}"));
            let request = request.header("content-type", "application/grpc").body(()).unwrap();
            client = client.ready().await.unwrap();
            let (response, open) = client.send_request(request, false).unwrap();
            streams.push((response.await.unwrap().into_body(), open));
        }

        tokio::spawn(async move { drain(&handle, &listener).await });
        for (body, _) in &mut streams {
            let trailers =
                tokio::time::timeout(STOP_FOR_CALLS, body.trailers()).await.unwrap().unwrap().unwrap();
            let status = tonic::Status::from_header_map(&trailers).unwrap();
            assert_eq!(
                (status.code(), status.message()),
                (tonic::Code::Unavailable, "etcdserver: server stopped")
            );
        }
    }

    /// W1300.
    #[tokio::test(start_paused = true)]
    async fn a_clean_stop_serves_its_streams_for_as_long_as_it_waits() {
        for waiting in [
            Status { awaits_gates: true, ..Status::default() },
            Status { restart_is_safe: Some(false), ..Status::default() },
            Status { is_outliving_its_log: true, ..Status::default() },
        ] {
            let ((handle, listener), began) = (idle_node(), std::time::Instant::now());
            handle.publish_status(waiting);
            let mut stop = std::pin::pin!(drain(&handle, &listener));
            if tokio::time::timeout(2 * STOP_STEP, &mut stop).await.is_ok() {
                // Its waits give up by the real clock.
                assert!(began.elapsed() > STOP_TO_OUTLIVE);
                continue;
            }
            assert!(!*handle.0.ends_streams.borrow());
            handle.publish_status(Status::default());
            stop.await;
            assert!(*handle.0.ends_streams.borrow());
        }
    }

    /// H310. The client reads nothing more, so it has not heard, and may yet send a call.
    #[tokio::test]
    async fn a_clean_stop_waits_for_a_client_that_has_not_left() {
        let (handle, listener) = idle_node();
        let (serving, (mut client, far)) = (listener.clone(), tokio::io::duplex(1024));
        tokio::spawn(async move { serving.serve_stream(far).await });
        client.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
        client.read_u8().await.unwrap();

        let began = std::time::Instant::now();
        drain(&handle, &listener).await;
        assert!(began.elapsed() >= 2 * STOP_STEP_FOR_CLIENTS);
        drop(client);
        listener.deserted().await;
    }
}
