//! Judges a fleet's settings by the parser of `caulk serve` itself, so that what a plan accepts also starts.

use caulk_fleet::{Profile, Server, Settings};
use caulk_server::{ServeArgs, units};
use clap::error::{ContextKind, ErrorKind};
use clap::{Args, Command, FromArgMatches};
use std::cell::RefCell;

/// Its parser, which takes far longer to build than to run.
pub struct ThisProgram(RefCell<Command>);

impl Default for ThisProgram {
    fn default() -> ThisProgram {
        // The variables of whoever plans are not those of the members.
        let parser = ServeArgs::augment_args(Command::new("serve")).mut_args(|arg| arg.env(None));
        ThisProgram(RefCell::new(parser.no_binary_name(true).disable_help_flag(true)))
    }
}

impl ThisProgram {
    pub fn parse(&self, settings: &Settings) -> Result<ServeArgs, String> {
        // Some settings need these, which come from the file's `tls`.
        let files =
            ["cert", "key", "trusted-ca"].map(|it| [format!("--{it}-file=_"), format!("--peer-{it}-file=_")]);
        let flags = settings.iter().map(|(name, value)| format!("--{name}={value}")).chain(files.concat());
        let matches = self.0.borrow_mut().try_get_matches_from_mut(flags);
        let args = matches.and_then(|matches| ServeArgs::from_arg_matches(&matches)).map_err(in_one_line)?;
        args.config().map_err(|error| format!("{error:#}"))?;
        Ok(args)
    }
}

/// Without an `--fsync-window`, no write ever has to age.
pub fn has_window(settings: &Settings) -> bool {
    !settings.get("fsync-window").is_some_and(|it| units::parse_duration(it).is_ok_and(|it| it.is_zero()))
}

fn in_one_line(error: clap::Error) -> String {
    match (error.kind(), error.get(ContextKind::InvalidArg), error.get(ContextKind::SuggestedArg)) {
        (ErrorKind::UnknownArgument, Some(flag), Some(like)) => {
            format!("`caulk serve` has no {flag}; is {like} meant?")
        }
        (ErrorKind::UnknownArgument, Some(flag), None) => format!("`caulk serve` has no {flag}"),
        _ => error.to_string().lines().next().unwrap_or_default().trim_start_matches("error: ").into(),
    }
}

impl Server for ThisProgram {
    fn size(&self, text: &str) -> Result<u64, String> {
        units::parse_size(text)
    }

    fn seconds(&self, text: &str) -> Result<u64, String> {
        let time = humantime::parse_duration(text).map_err(|_| "expected a time such as 30m, 1h or 7d")?;
        Ok(time.as_secs())
    }

    fn takes_text(&self, setting: &str) -> bool {
        self.parse(&[(setting.into(), "text".into())].into()).is_ok()
    }

    /// By the rules of the manual, under "Disk space" and "The quota", for a cluster that has filled its quota.
    fn profile(&self, settings: &Settings) -> Result<Profile, String> {
        let args = self.parse(settings)?;
        let config = args.config().map_err(|error| format!("{error:#}"))?;
        let quota = config.quota_bytes;
        if quota == i64::MAX as u64 {
            return Err("members that share machines need a --quota-backend-bytes".into());
        }
        Ok(Profile {
            disk: config.needed_disk_bytes(config.most_retained_bytes(), quota),
            memory: quota * 5 / 4 + 512_000_000,
            // Under `rack` they add nothing, since no rack of a fleet has a majority.
            gains_by_keepers: !config.fsync_window.is_zero() && config.survives == caulk_node::Outage::Three,
            agreed: args.agreed_settings(),
        })
    }
}
