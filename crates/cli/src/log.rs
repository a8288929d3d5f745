//! `caulk log`: the log service from the shell.
//!
//! A receipt is written `index:hash`. A record is printed on one line after its receipt, with control
//! characters and stray bytes escaped, or else exactly as it came.

use crate::grpc::{Roaming, found_no_leader};
use crate::pin::{RollCall, pin};
use crate::session::Session;
use anyhow::{Context, Result, anyhow};
use caulk_server::dial::DialArgs;
use caulk_server::proto::caulk::{self as pb, check_response::Verdict, log_client::LogClient};
use std::io::{Write, stdout};
use std::process::ExitCode;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader, stdin};
use tonic::{Code, Status};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Log {
    #[command(flatten)]
    dial: DialArgs,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Append a record, or one for each line of standard input, and print the receipts
    Append {
        record: Option<String>,
        /// Take all of standard input as one record
        // Lets a record hold line breaks; there is no gain to measure. Off because a record for each line suits a pipe.
        // Turn it on to append a file. It has no journal entry.
        #[arg(long, conflicts_with = "record")]
        raw: bool,
        /// Append only if the history does not contradict this receipt
        // Keeps a writer from building on a record that was given up. Its cost was not measured. Off because it needs
        // an earlier receipt. Give it when the record depends on that one. The nearest entry is
        // journal/bugs/w14-receipts-after-a-restore.md.
        #[arg(long, value_name = "RECEIPT", value_parser = parse_receipt)]
        after: Option<pb::Receipt>,
    },
    /// Print the records that are committed now
    Read {
        #[command(flatten)]
        reader: Reader,
        /// The most records to print
        #[arg(long, value_name = "N")]
        limit: Option<u64>,
    },
    /// Print records as they are committed, moving to another endpoint if one fails
    Tail(Reader),
    /// Say whether a receipt is in the history, trimmed or contradicted. Exits 0 only for the first
    Check {
        #[arg(value_parser = parse_receipt)]
        receipt: pb::Receipt,
    },
}

#[derive(clap::Args)]
struct Reader {
    /// The index to start at; 0 is the oldest that is retained. Once a cluster has been recovered, others need --after
    #[arg(long, value_name = "INDEX")]
    from: Option<u64>,
    /// Fail if the history no longer has this record. Without --from, go on after it
    // Keeps a reader from skipping records unawares after a `caulk recover`, for one more search of the log; that was
    // not measured. Off because it needs an earlier receipt. Give it whenever a reader resumes. See
    // journal/bugs/w13-a-tail-skips-records.md.
    #[arg(long, value_name = "RECEIPT", value_parser = parse_receipt)]
    after: Option<pb::Receipt>,
    /// Print the records' bytes and nothing else
    // Gives the bytes unchanged; there is no gain to measure. Off because it leaves out the receipts that a reader
    // resumes by. Turn it on to pipe a record into a file. It has no journal entry.
    #[arg(long)]
    raw: bool,
    /// The `from` and `after` that follow the last record printed, or else the first ones, if the reader has passed
    /// other entries since. A recovery may give those up, and no record.
    #[arg(skip)]
    fallback: Option<(Option<u64>, Option<pb::Receipt>)>,
}

type Client = LogClient<Session>;

impl Log {
    pub async fn run(self) -> Result<ExitCode> {
        let Log { dial: mut args, action } = self;
        let patience = if matches!(action, Action::Tail(_)) { Duration::MAX } else { Duration::ZERO };
        pin(&mut args, patience).await?;
        let mut cluster = Roaming::connect(args.clone()).await?;
        match action {
            Action::Append { record, raw, after } => append(&mut cluster, record, raw, after).await?,
            Action::Read { mut reader, limit } => {
                reader.read(&mut cluster, limit.unwrap_or(u64::MAX)).await?
            }
            Action::Tail(mut reader) => loop {
                let interruption = reader.tail(&mut client(cluster.session.clone())).await?;
                eprintln!("{}: {interruption}; trying again", cluster.endpoint());
                tokio::time::sleep(RETRY_PAUSE).await;
                if cluster.move_on().await.is_err() {
                    ensure_not_replaced(args.clone()).await?;
                }
            },
            Action::Check { receipt } => return check(&mut cluster, receipt).await,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// To wait for a cluster that has been restored would be to wait for ever.
async fn ensure_not_replaced(mut dial: DialArgs) -> Result<()> {
    let meant = dial.cluster;
    match RollCall::of(&dial).await?.pin(&mut dial, meant.as_slice()) {
        Ok(now) if Some(now) != meant => Err(anyhow!(
            "the endpoints are of another cluster now, as after a restore, so all receipts are contradicted"
        )),
        _ => Ok(()),
    }
}

async fn append(
    cluster: &mut Roaming,
    record: Option<String>,
    raw: bool,
    mut after: Option<pb::Receipt>,
) -> Result<()> {
    // Each record names the one before it, so that none is added to a history that lost its predecessor.
    let mut is_first = true;
    let mut append = async |data: Vec<u8>| {
        let request = pb::AppendRequest { data: data.into(), after: after.take() };
        let response =
            cluster.call(found_no_leader, async |it| client(it).append(request.clone()).await).await;
        let response = response.map_err(|status| match is_interruption(&status) {
            true if found_no_leader(&status) => explain(status).context("the record was not appended"),
            true => explain(status).context("the record may or may not have been appended"),
            false if !is_first && status.code() == Code::FailedPrecondition => explain(status).context(
                "each line is appended after the last receipt printed; to go on regardless, run this again without --after",
            ),
            false => explain(status),
        })?;
        is_first = false;
        after = response.into_inner().receipt;
        anyhow::Ok(writeln!(stdout(), "{}", show_receipt(&after))?)
    };
    if let Some(record) = record {
        return append(record.into()).await;
    }
    if raw {
        let mut record = Vec::new();
        stdin().read_to_end(&mut record).await?;
        return append(record).await;
    }
    let mut lines = BufReader::new(stdin()).split(b'\n');
    while let Some(line) = lines.next_segment().await? {
        append(line).await?;
    }
    Ok(())
}

async fn check(cluster: &mut Roaming, receipt: pb::Receipt) -> Result<ExitCode> {
    let request = pb::CheckRequest { receipt: Some(receipt) };
    let check = async |session| client(session).check(request.clone()).await;
    let response = cluster.call(is_interruption, check).await.map_err(explain)?;
    let verdict = response.get_ref().verdict();
    writeln!(stdout(), "{}", verdict.as_str_name().to_lowercase().replace('_', " "))?;
    Ok(crate::exit_code(verdict == Verdict::InHistory))
}

impl Reader {
    fn next(&self) -> u64 {
        self.from.or(self.after.as_ref().map(|after| after.index.saturating_add(1))).unwrap_or(0)
    }

    async fn read(&mut self, cluster: &mut Roaming, mut limit: u64) -> Result<()> {
        while limit > 0 {
            let request = pb::ReadRequest {
                from: self.next(),
                after: self.after.clone(),
                limit: limit.try_into().unwrap_or(u32::MAX),
            };
            let read = async |session| client(session).read(request.clone()).await;
            let page = cluster.call(is_interruption, read).await.map_err(explain)?.into_inner();
            self.print(&page)?;
            limit = if page.more { limit.saturating_sub(page.records.len() as u64) } else { 0 };
        }
        Ok(())
    }

    /// Returns what interrupted it, if trying again may help.
    async fn tail(&mut self, client: &mut Client) -> Result<anyhow::Error> {
        let status = match client.tail(pb::TailRequest { from: self.next(), after: self.after.clone() }).await
        {
            Err(status) => status,
            Ok(mut pages) => loop {
                match pages.get_mut().message().await {
                    Ok(Some(page)) => self.print(&page)?,
                    Ok(None) => break Status::unavailable("the stream ended"),
                    Err(status) => break status,
                }
            },
        };
        if status.code() == Code::FailedPrecondition
            && let Some(place) = self.fallback.take()
        {
            (self.from, self.after) = place;
            return Ok(anyhow!("the history has changed; going back to the last record"));
        }
        if is_interruption(&status) { Ok(explain(status)) } else { Err(explain(status)) }
    }

    fn print(&mut self, page: &pb::ReadResponse) -> Result<()> {
        if let Some(pb::Gap { first, last }) = page.lost {
            eprintln!(
                "warning: entries {first} to {last} were lost, with any records among them; going on after them"
            );
        }
        let mut out = stdout().lock();
        for record in &page.records {
            match self.raw {
                true => out.write_all(&record.data)?,
                false => writeln!(out, "{} {}", show_receipt(&record.receipt), escape(&record.data))?,
            }
        }
        match page.records.last() {
            Some(record) => {
                self.fallback = (record.receipt != page.last).then(|| (None, record.receipt.clone()))
            }
            // To go back to zero would be to go on from whatever is retained then, and pass over what is not.
            None if self.after.is_none() && self.from.unwrap_or(0) == 0 => {}
            None => drop(self.fallback.get_or_insert_with(|| (self.from, self.after.clone()))),
        }
        (self.from, self.after) = (Some(page.next), page.last.clone().or(self.after.take()));
        Ok(out.flush()?)
    }
}

fn client(session: Session) -> Client {
    LogClient::new(session).max_decoding_message_size(usize::MAX)
}

/// The node or the connection failed, which says nothing about the request.
fn is_interruption(status: &Status) -> bool {
    matches!(status.code(), Code::Unavailable | Code::Unknown | Code::Cancelled | Code::Internal)
}

fn explain(status: Status) -> anyhow::Error {
    if status.code() == Code::DataLoss {
        return anyhow!("the cluster has stopped for a loss; `caulk status` says more");
    }
    anyhow!("{}", status.message().trim_start_matches("caulk: ").trim_start_matches("etcdserver: "))
}

fn parse_receipt(text: &str) -> Result<pb::Receipt> {
    let parse = || {
        let (index, hash) = text.split_once(':').filter(|(_, hash)| hash.len() == 32)?;
        let hash = u128::from_str_radix(hash, 16).ok()?.to_be_bytes();
        Some(pb::Receipt { index: index.parse().ok()?, hash: hash.to_vec().into() })
    };
    parse().context("a receipt is an index, a colon and 32 hexadecimal digits")
}

fn show_receipt(receipt: &Option<pb::Receipt>) -> String {
    let pb::Receipt { index, hash } = receipt.clone().unwrap_or_default();
    format!("{index}:{hash:x}")
}

pub fn escape(record: &[u8]) -> String {
    let mut text = String::new();
    for chunk in record.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character.is_control() || character == '\\' {
                true => text.extend(character.escape_default()),
                false => text.push(character),
            }
        }
        text += &chunk.invalid().escape_ascii().to_string();
    }
    text
}

#[test]
fn a_record_prints_on_one_line_whatever_it_holds() {
    assert_eq!(escape(b"caf\xc3\xa9 \"x\"\n\\\xff"), r#"café "x"\n\\\xff"#);
}

#[test]
fn a_reader_from_zero_does_not_go_back_there() {
    let mut reader = Reader { from: None, after: None, raw: false, fallback: None };
    let passed = |index| Some(pb::Receipt { index, ..pb::Receipt::default() });
    for index in [5, 9] {
        reader
            .print(&pb::ReadResponse { next: index + 1, last: passed(index), ..Default::default() })
            .unwrap();
    }
    assert_eq!(reader.fallback, Some((Some(6), passed(5))));
}
