//! The clients of the log service: one appends, each time naming its last receipt, and one reads behind it.

use super::{CALL_TIMEOUT, SHORT_TIMEOUT, Shared, keys, outcome_of};
use crate::grpc::{Failure, Pool};
use crate::history::{Append, Id, Outcome, Page, Receipt};
use anyhow::{Context, Result, ensure};
use caulk_node::Error;
use caulk_server::proto::caulk::check_response::Verdict;
use caulk_server::proto::caulk::{self as wire, AppendRequest, CheckRequest, ReadRequest};
use std::sync::Arc;
use tonic::Code;

pub async fn append(shared: Arc<Shared>) {
    let mut after = None;
    loop {
        let id = {
            let appends = &mut shared.history.lock().appends;
            appends.push(Append { sent: shared.now(), outcome: Outcome::Unknown });
            appends.len() - 1
        };
        let request = AppendRequest { data: backwards(&keys::value(id)).into(), after: after.clone() };
        let outcome = match shared.call_any(request).await {
            Ok(response) => {
                after = response.receipt;
                let receipt = receipt_of(after.as_ref()).map_err(|error| shared.complain(error));
                receipt.map_or(Outcome::Unknown, |answer| Outcome::Answered { at: shared.now(), answer })
            }
            Err(Failure::Status { code: Code::FailedPrecondition, message }) => {
                let (receipt, is_trimmed) =
                    (after.take(), message.ends_with(&Error::MayBeGivenUp.to_string()));
                if !(is_trimmed && shared.progress.lock().was_recovered) {
                    shared.complain(format!("receipt {receipt:?} is contradicted: {message}"));
                }
                Outcome::Refused
            }
            Err(failure) => outcome_of(&failure),
        };
        shared.history.lock().appends[id].outcome = outcome;
        shared.rest().await;
    }
}

pub async fn follow(shared: Arc<Shared>) {
    let (mut from, mut after) = (0, None);
    loop {
        let node = shared.any_node();
        match read_page(&shared, node, &shared.node(node), from, &mut after).await {
            Ok(page) => from = page.covers.end,
            Err(Failure::Status { code: Code::OutOfRange | Code::FailedPrecondition, .. }) => {
                (from, after) = (0, None)
            }
            Err(_) => {}
        }
        tokio::time::sleep(shared.rest * 5).await;
    }
}

/// Reads all that is retained, and asks about the newest receipt, which vouches for all before it.
pub async fn read_back(shared: &Shared, node: usize, pool: &Pool) -> Result<()> {
    let newest = shared.history.lock().appends.iter().rev().find_map(|append| match append.outcome {
        Outcome::Answered { answer, .. } => Some(answer),
        _ => None,
    });
    let Some(newest) = newest else { return Ok(()) };
    let receipt = Some(wire::Receipt { index: newest.index, hash: newest.hash.to_vec().into() });
    let verdict = shared.answer(CALL_TIMEOUT, pool.call(&CheckRequest { receipt })).await?.verdict();
    if !matches!(verdict, Verdict::InHistory | Verdict::Trimmed) {
        shared.complain(format!("node {node} says {verdict:?} of {newest:?}"));
        return Ok(());
    }
    let (mut from, mut after) = (0, None);
    while from <= newest.index {
        let next = read_page(shared, node, pool, from, &mut after).await?.covers.end;
        ensure!(next > from, "its log ends at {next}, before {newest:?}");
        from = next;
    }
    Ok(())
}

/// Moves `after` to the page's end.
async fn read_page(
    shared: &Shared,
    node: usize,
    pool: &Pool,
    from: u64,
    after: &mut Option<wire::Receipt>,
) -> Result<Page, Failure> {
    let response = shared
        .answer(SHORT_TIMEOUT * 2, pool.call(&ReadRequest { from, after: after.clone(), limit: 0 }))
        .await?;
    *after = response.last.clone().or(after.take());
    let decode = |record: &wire::Record| -> Result<(Receipt, Id)> {
        Ok((receipt_of(record.receipt.as_ref())?, keys::id_of(&backwards(&record.data))?))
    };
    let records: Vec<_> = response
        .records
        .iter()
        .filter_map(|record| decode(record).map_err(|e| shared.complain(e)).ok())
        .collect();
    // From zero means from wherever the log has been trimmed to, which only the first record can tell.
    let first = records.first().map_or(response.next, |(receipt, _)| receipt.index);
    let page = Page { node, covers: if from == 0 { first } else { from }..response.next, records };
    shared.history.lock().pages.push(page.clone());
    Ok(page)
}

fn receipt_of(receipt: Option<&wire::Receipt>) -> Result<Receipt> {
    let receipt = receipt.context("a record with no receipt")?;
    Ok(Receipt { index: receipt.index, hash: receipt.hash[..].try_into().context("a receipt's hash")? })
}

/// A record is a value spelt backwards, so that a search of the files for a value does not find a record.
fn backwards(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().rev().copied().collect()
}
