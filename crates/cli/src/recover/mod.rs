//! `caulk recover`: says what going on would cost, and goes on if a person accepts that.

mod json;
mod words;

use crate::pin::RollCall;
use anyhow::{Context, Result, bail, ensure};
use caulk_admin::recover::{Consent, Failure, News, Options, Outcome, PlanHash, Reason};
use caulk_server::admin::Remote;
use caulk_server::dial::DialArgs;
use caulk_server::units::parse_duration;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::Duration;

/// Without `--all-keys`.
const KEYS_SHOWN: usize = 20;
const WHICH_BRANCH: &str = "The disks cannot show which branch was committed, and clients may have been told of the writes \
                            of any. Nothing was changed. Name one with --keep, first without --accept-loss.";

#[derive(clap::Args)]
pub struct Recover {
    #[command(flatten)]
    dial: DialArgs,
    /// Give up what cannot be kept, and go on with the rest
    // Ends a refusal; there is no gain to measure. Off because it gives up writes that may have been acknowledged. Turn
    // it on once you have read the plan, and no missing disk can be brought back. See journal/forced-recovery.md.
    #[arg(long)]
    accept_loss: bool,
    /// Accept only the plan of this name, as a run without --accept-loss printed it
    #[arg(long, value_name = "NAME", requires = "accept_loss")]
    plan: Option<PlanHash>,
    /// Print one JSON object, at the end. Only if `plan.may_give_up_writes` is false is it sure that no write is given up
    #[arg(long)]
    json: bool,
    /// Which branch of the log to keep, where the disks cannot show which was committed
    ///
    /// Without it, this command then prints each branch, with its name and its keys, and changes nothing
    // Lets a recovery go on where there are two branches; there is no gain to measure. Off because every rule for
    // guessing has kept a wrong one. Give it once the printed keys show which branch clients saw. See
    // journal/which-branch-to-keep.md.
    #[arg(long, value_name = "BRANCH")]
    keep: Option<String>,
    /// Voters or keepers that are destroyed, or off for good. The command asks for this if they may only be out of reach
    // Lets such a recovery go on; there is no gain to measure. Off because a voter that still runs may be going on with
    // members that nothing here knows of, and a keeper may have the last copy of a write. Give it once you have seen to
    // those machines. See journal/bugs/k08-voters-that-nothing-names.md.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    gone: Vec<String>,
    /// Go on although authentication may then be off, because the entry that turned it on may be given up
    // Lets such a recovery go on; there is no gain to measure. Off because anybody may then be able to read and write
    // every key. Turn it on once strangers are kept out until `auth enable`, or if authentication was turned off on
    // purpose. See journal/bugs/s05-recover-turned-authentication-off.md.
    #[arg(long)]
    accept_auth_off: bool,
    /// Go on although entries that changed users or roles are given up
    // Lets such a recovery go on; there is no gain to measure. Off because a password or a permission that was revoked
    // may then work again. Turn it on once those users are kept out until the changes have been made again. See
    // journal/bugs/s870-recover-undoes-a-revocation.md.
    #[arg(long)]
    accept_old_access: bool,
    /// Go on although most members have no room for the checkpoint that is kept, or for the log before it
    ///
    /// They then give up all the log before a lost entry, and the log service's records in it
    // Lets a recovery go on with full disks; there is no gain to measure. Off because one disk may then have the only
    // copy of the store. Turn it on only if the command has stopped for this, and no room can be made. See
    // journal/bugs/l30-one-disk-had-the-whole-store.md.
    #[arg(long)]
    accept_few_copies: bool,
    /// Go by the disks alone, and give up what is only in the members' memory. For when they cannot write that out
    // Lets a recovery go on when no checkpoint can be written; there is no gain to measure. Off because it gives up
    // writes that could be kept. Turn it on only if the command has stopped for this, and no room can be made. See
    // journal/bugs/l04-recover-gave-up-more-than-it-printed.md.
    #[arg(long)]
    without_memory: bool,
    /// Go on from above this revision, which should be the highest that any client can have seen
    ///
    /// The revision is normally taken from the clock, and needs no help. Give this if the clocks are or were wrong,
    /// if an earlier recover said to, or if clients have seen a revision of more than 14 digits
    // Keeps revisions from being used again where the clocks cannot; there is no gain to measure. Off because right
    // clocks need no help, and the number is seldom known. The help above says when to give it. See
    // journal/revision-after-recovery.md.
    #[arg(long, value_name = "N", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=caulk_node::kv::Revision::HIGHEST_ASKED.0.cast_unsigned()))]
    min_revision: u64,
    /// Stands in for an administrator's certificate, once authentication has been on
    ///
    /// Each node must find the same 16 bytes or more in the file `admin-secret` in its --run-dir, which only its own
    /// user may be able to read
    // Allows a recovery where no administrator's certificate can be shown; there is no gain to measure. Off because a
    // secret must first be put on every machine. Give it if nodes that check no certificates refuse the command. See
    // journal/bugs/s04-recover-needed-no-user.md.
    #[arg(long, value_name = "FILE")]
    admin_secret_file: Option<PathBuf>,
    /// List every key that the given-up entries touched, and not just the first few
    // Shows all that would be given up; there is no gain to measure. Off because a long list would bury the plan. Turn
    // it on to tell the keys' owners. See journal/given-up-writes.md.
    #[arg(long)]
    all_keys: bool,
    /// How long to wait for each step
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "60s")]
    timeout: Duration,
}

impl Recover {
    pub async fn run(self) -> Result<()> {
        let outcome = if self.json { self.run_for_a_script().await } else { self.run_for_a_person().await };
        // To print the branches is all that a dry run is for, and any other run fails.
        if let Outcome::Undecided(_) = outcome? {
            if let Some(name) = &self.keep {
                bail!("there is no branch {name}. Nothing was changed.");
            }
            ensure!(!self.accept_loss, WHICH_BRANCH);
        }
        Ok(())
    }

    async fn run_for_a_person(&self) -> Result<Outcome> {
        let print = |news: News| Ok(write!(stdout(), "{}", words::news(news, self.keys_shown()))?);
        let outcome = self.recover(print).await.map_err(|failure| failure.error)?;
        match &outcome {
            Outcome::Planned(proposal) => writeln!(
                stdout(),
                "Nothing was changed. To go on, run this again with --accept-loss.\n\
                 Add --plan {} to accept this plan and no other.",
                proposal.summary.hash()
            )?,
            Outcome::Undecided(branches) => {
                for branch in branches {
                    writeln!(stdout(), "{}", words::branch(branch, self.keys_shown()))?;
                }
                if self.keep.is_none() && !self.accept_loss {
                    writeln!(stdout(), "{WHICH_BRANCH}")?;
                }
            }
            Outcome::Recovered { leader } => {
                _ = writeln!(stdout(), "Recovered. The cluster takes writes, and {leader} leads.")
            }
        }
        Ok(outcome)
    }

    async fn run_for_a_script(&self) -> Result<Outcome> {
        let mut report = json::Report::new(self.keys_shown());
        let note = |news: News| {
            report.note(news);
            Ok(())
        };
        let result = self.recover(note).await;
        writeln!(stdout(), "{}", report.finish(&result))?;
        result.map_err(|failure| failure.error)
    }

    async fn recover(&self, tell: impl FnMut(News) -> Result<()>) -> Result<Outcome, Failure> {
        let mut dialer = self.dial.dialer()?;
        if let Some(file) = &self.admin_secret_file {
            dialer = dialer
                .showing(&std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?);
        }
        let options = Options {
            consent: if self.accept_loss {
                self.plan.map_or(Consent::AsShown, Consent::Plan)
            } else {
                Consent::Withheld
            },
            keep: self.keep.clone(),
            gone: self.gone.iter().cloned().collect(),
            accept_auth_off: self.accept_auth_off,
            accept_old_access: self.accept_old_access,
            accept_few_copies: self.accept_few_copies,
            without_memory: self.without_memory,
            min_revision: self.min_revision,
            stand_ins: Default::default(),
            secret: Some(caulk_server::draw_secret()),
            timeout: self.timeout,
        };
        let outcome = caulk_admin::recover(&Remote::new(dialer), &self.dial.endpoints, &options, tell).await;
        if let Err(Failure { reason: Reason::InService | Reason::Repairing, has_begun: false, .. }) = outcome
        {
            RollCall::of(&self.dial).await?.check_not_stray()?;
        }
        outcome
    }

    fn keys_shown(&self) -> usize {
        if self.all_keys { usize::MAX } else { KEYS_SHOWN }
    }
}
