//! `caulk replace`: its flags and its words. The steps are in `caulk_admin`.

mod client;

use crate::pin::pin;
use anyhow::Result;
use caulk_admin::replace::{Amendment, Newcomer, News, Options};
use caulk_server::Url;
use caulk_server::admin::Remote;
use caulk_server::dial::DialArgs;
use caulk_server::units::{format_size, parse_duration};
use client::Client;
use std::io::{Write, stdout};
use std::time::Duration;

#[derive(clap::Args)]
pub struct Replace {
    /// The member to replace: its name, or its peer URL
    old: String,
    /// The peer URL that the new machine will advertise
    #[arg(long, value_name = "URL", alias = "peer-urls")]
    peer_url: Url,
    #[command(flatten)]
    dial: DialArgs,
    /// How long to wait for anything to happen, such as for the new machine to be started
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "10m")]
    timeout: Duration,
    /// Go on with a learner at that URL that this run is not known to have added, and that does not have the old member's name.
    /// If an earlier run has removed the old member and its learner is gone, add that again
    // Off because nothing shows whose place such a learner is to take. If two runs adopt the same one, two members go.
    #[arg(long)]
    adopt: bool,
    /// Go on although another member is on the new machine
    // Allows a move when no machine is free; there is no gain to measure. Off because one failure would then take two
    // members. Turn it on for a trial, or for a short while. See journal/bugs/w92-replace-shared-a-machine.md.
    #[arg(long)]
    allow_shared_machine: bool,
}

impl Replace {
    pub async fn run(self) -> Result<()> {
        let Replace { old, peer_url, dial, timeout, adopt, allow_shared_machine } = self;
        let options = Options {
            old: old.parse().map_or(old.clone(), |url: Url| url.to_string()),
            new: peer_url.to_string(),
            newcomer: if adopt { Newcomer::Adopted } else { Newcomer::Unknown },
            allow_shared_machine,
            timeout,
        };
        // A terminal that has gone away is no reason to stop half way.
        replace(dial, &options, async |_| Ok(None), |news| _ = writeln!(stdout(), "{}", words(news))).await?;
        Ok(writeln!(
            stdout(),
            "Replaced. The member at {peer_url} votes, and the old {old} is no member: stop it."
        )?)
    }
}

/// For a fleet, whose lock says whose place a member at `new` is to take. It prints nothing.
pub async fn as_planned(
    dial: DialArgs,
    old: String,
    new: &str,
    timeout: Duration,
    before_step: impl AsyncFn(Amendment<'_>) -> Result<Option<String>, String>,
) -> Result<()> {
    // The plan has seen to the machines, and may use one that another member is about to leave.
    let options =
        Options { old, new: new.into(), newcomer: Newcomer::Planned, allow_shared_machine: true, timeout };
    replace(dial, &options, before_step, |_| ()).await
}

async fn replace(
    mut dial: DialArgs,
    options: &Options,
    before_step: impl AsyncFn(Amendment<'_>) -> Result<Option<String>, String>,
    tell: impl FnMut(&News),
) -> Result<()> {
    pin(&mut dial, options.timeout).await?;
    let dialer = dial.dialer()?;
    let client = Client { dialer: dialer.clone(), login: dial.user, before_step };
    caulk_admin::replace(&Remote::new(dialer), &client, &dial.endpoints, options, tell).await
}

fn words(news: &News) -> String {
    match news {
        News::Words(words) => words.clone(),
        News::CatchingUp(bytes) => {
            format!("The new member is catching up, and is {} behind.", format_size(*bytes))
        }
    }
}
