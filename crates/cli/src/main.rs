//! The `caulk` program.

mod aside;
mod asker;
mod backup;
mod dev;
mod finalize;
mod fleet;
mod grpc;
mod identity;
mod inspect;
mod keeper;
mod log;
mod migrate;
mod pin;
mod recover;
mod replace;
mod session;
mod status;

use anyhow::{Context, Result};
use caulk_node::kv::Store;
use caulk_server::dial::DialArgs;
use caulk_server::units::parse_duration;
use caulk_server::{CommandLine, Environment, RestoreArgs, ServeArgs, admin};
use clap::{CommandFactory, Parser};
use std::ffi::OsString;
use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated log store that repairs itself, behind the etcd v3 API
#[derive(Parser)]
#[command(name = "caulk", version = concat!(env!("CARGO_PKG_VERSION"), " (build ", env!("BUILD_COMMIT"), ")"))]
enum Command {
    /// Run one member of a cluster
    ///
    /// The command line is the same at every start, whatever state the disk is in. Each flag can also be set
    /// in the environment: --data-dir as CAULK_DATA_DIR, and so on. etcd's other flags, its ETCD_* variables and its
    /// --config-file are read too: each setting is honoured, ignored with a warning, or refused with advice.
    Serve {
        /// Stop when the process that started this one ends
        // Leaves no node behind when `caulk dev` is killed; there is no gain to measure. Off because a server must
        // outlive the shell that started it. Only `caulk dev` should turn it on. It has no journal entry.
        #[arg(long, hide = true)]
        stop_with_parent: bool,
        #[command(flatten)]
        args: Box<ServeArgs>,
        #[command(flatten)]
        member: fleet::member::MemberArgs,
    },
    /// Found a cluster, once: only if every member answers and all are blank
    Init {
        #[command(flatten)]
        dial: DialArgs,
        /// How long to wait for each step
        #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "30s")]
        timeout: Duration,
    },
    /// Run a local cluster, to try things out
    Dev(dev::Dev),
    /// Say what state a cluster is in, and what to do. Exits 0 only if it takes writes
    Status(status::StatusArgs),
    /// Plan, found and watch many clusters, from one file
    ///
    /// Each command is safe to repeat. It exits with 0 if it is done or all is healthy, 1 if not yet, 2 for a wrong file or
    /// flag, and 3 if a person is needed.
    Fleet(fleet::Fleet),
    /// Verify a stopped node's files, changing nothing. Exits 0 only if they are whole
    Inspect(inspect::Inspect),
    /// The way out of a refusal. Without --accept-loss it only prints what would be given up
    Recover(recover::Recover),
    /// Move a member to a new machine. If this is interrupted, run it again
    Replace(replace::Replace),
    /// Add or remove a keeper. With two, writes stay quick while a minority of the voters is down
    #[command(subcommand)]
    Keeper(keeper::Keeper),
    /// End an upgrade: have the cluster use the newer formats. After this there is no going back
    ///
    /// It changes nothing unless every member is running and supports them, and says which hold it up. It is safe to
    /// repeat. `caulk status` shows what each member supports.
    Finalize(finalize::Finalize),
    /// Take and verify backups
    #[command(subcommand)]
    Backup(backup::Backup),
    /// Print the writes that a node has set aside, such as those that `caulk recover` gave up
    Aside(aside::Aside),
    /// Make one member's data directory for a new cluster, from a backup
    Restore(RestoreArgs),
    /// Copy a running etcd into a backup, keeping its revisions and leases
    Import(migrate::Import),
    /// Copy the keys and leases into an empty etcd. Stop the cluster's writers first
    Export(migrate::Export),
    /// Append to the replicated log, read it, and check receipts
    Log(log::Log),
    /// Print a shell's completions for this program
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    parse().and_then(run).unwrap_or_else(|error| {
        limit_last_words(1);
        let broken_pipe = |error: &std::io::Error| error.kind() == std::io::ErrorKind::BrokenPipe;
        // A bare broken pipe is a reader, such as `head`, that has seen enough.
        if !(error.chain().len() == 1 && error.downcast_ref().is_some_and(broken_pipe)) {
            eprintln!("error: {error:#}");
        }
        if error.is::<fleet::member::NoMember>() {
            fleet::member::NO_MEMBER.into()
        } else {
            ExitCode::FAILURE
        }
    })
}

fn is_serve() -> bool {
    std::env::args_os().nth(1).is_some_and(|command| command == "serve")
}

/// A node that has failed must end, so that it can be restarted. Any other command waits for its reader.
fn limit_last_words(exit_code: i32) {
    if is_serve() {
        caulk_server::process::exit_soon(exit_code);
    }
}

/// Also warns of settings that have no effect: `serve` in its log, and the other commands at once.
fn parse() -> Result<Command> {
    let text = |text: OsString| text.into_string().ok();
    let environment: Environment =
        std::env::vars_os().filter_map(|(name, value)| text(name).zip(text(value))).collect();
    let mut warnings = caulk_server::misspelt_variables(&Command::command(), &environment);
    let mut words: Vec<OsString> = std::env::args_os().collect();
    if is_serve() {
        let flags = words.drain(2..).map(text).collect::<Option<_>>().context("a flag is not valid UTF-8")?;
        let line = CommandLine::gather(fleet::member::with_flags_of_lock(flags)?, &environment)?;
        words.extend(line.words.into_iter().map(OsString::from));
        warnings.extend(line.warnings);
    } else {
        // A path or a URL is quoted by its own error, and may be meant for another command. A password never is quoted.
        let mut logins =
            environment.iter().filter(|(name, _)| ["CAULK_USER", "CAULK_TO_USER"].contains(&&***name));
        logins.try_for_each(|(name, value)| caulk_server::check_for_stray_characters(name, value))?;
    }
    let mut command = Command::try_parse_from(words).unwrap_or_else(|error| {
        if error.use_stderr() {
            limit_last_words(error.exit_code());
        }
        error.exit()
    });
    match &mut command {
        Command::Serve { args, .. } => args.warnings = warnings,
        _ => warnings.iter().for_each(|warning| eprintln!("warning: {warning}")),
    }
    Ok(command)
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Serve { stop_with_parent, args, member } => {
            let has_two_sources = member.fleet.is_some() && args.config_file.is_some();
            anyhow::ensure!(
                !has_two_sources,
                "--config-file would override the lock of --fleet; give only one"
            );
            if stop_with_parent {
                rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::TERM))?;
            }
            caulk_server::serve(ServeArgs { build: env!("BUILD_COMMIT").into(), ..*args }, |disk| disk)?;
        }
        Command::Init { dial, timeout } => {
            let leader = block_on(admin::init(&dial.dialer()?, &dial.endpoints, timeout))?;
            let (id, members) = (leader.cluster_id, leader.member_names().join(", "));
            writeln!(
                std::io::stdout(),
                "Founded cluster {id:x} of {members}. It takes writes; {} leads.",
                leader.name
            )?;
            status::outlook(&leader)
                .iter()
                .try_for_each(|outlook| writeln!(std::io::stdout(), "{outlook}"))?;
        }
        Command::Dev(dev) => block_on(dev.run())?,
        Command::Status(status) => return run_on(asker::runtime(), status.run()),
        Command::Fleet(fleet) => return run_on(asker::runtime(), fleet.run()),
        Command::Inspect(inspect) => return inspect.run(),
        Command::Recover(recover) => block_on(recover.run())?,
        Command::Replace(replace) => block_on(replace.run())?,
        Command::Keeper(keeper) => block_on(keeper.run())?,
        Command::Finalize(finalize) => block_on(finalize.run())?,
        Command::Aside(aside) => return aside.run(),
        Command::Restore(args) => {
            let restored = caulk_server::restore(&args)?;
            let unknown = "The file does not say which cluster it is of, nor when it was taken.";
            let origin = restored.stamp.as_ref().map_or(unknown.into(), |stamp| format!("It is {stamp}."));
            let next = "Restore every member alike, then start them all. Do not run `caulk init`.";
            writeln!(std::io::stdout(), "Restored {}.\n{origin}\n{next}", contents(&restored.store))?;
            restored.warning.iter().try_for_each(|warning| writeln!(std::io::stdout(), "{warning}"))?;
            // Writers may be waiting, and the end of the process frees it faster.
            std::mem::forget(restored);
        }
        Command::Import(import) => block_on(import.run())?,
        Command::Export(export) => block_on(export.run())?,
        Command::Backup(backup) => return block_on(backup.run()),
        Command::Log(log) => return block_on(log.run()),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "caulk", &mut script);
            std::io::stdout().write_all(&script)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    run_on(tokio::runtime::Builder::new_current_thread(), work)
}

fn run_on<T>(mut runtime: tokio::runtime::Builder, work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = runtime.enable_all().build()?;
    let result = runtime.block_on(work);
    // A name lookup that hangs must not hold up the exit.
    runtime.shutdown_background();
    result
}

fn contents(store: &Store) -> String {
    let count = |count: u64, thing: &str| format!("{count} {thing}{}", if count == 1 { "" } else { "s" });
    let (keys, leases) = (count(store.key_count(), "key"), count(store.lease_count(), "lease"));
    let access = match store.user_and_role_counts() {
        (0, 0) => String::new(),
        (users, roles) => {
            let state = if store.is_auth_enabled() { "on" } else { "off" };
            format!(", and {} and {} with authentication {state}", count(users, "user"), count(roles, "role"))
        }
    };
    format!("{keys} and {leases} at revision {}{access}", store.revision().0)
}

fn exit_code(success: bool) -> ExitCode {
    if success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[test]
fn the_command_line_is_consistent() {
    Command::command().debug_assert();
}
