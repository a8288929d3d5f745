//! The rows whose attacks are well-formed requests.

use super::withstands;
use anyhow::Result;
use caulk_lab::hostile::requests::{bulk, quota, services, transactions, watches};

#[test]
fn ranges_and_a_put() -> Result<()> {
    withstands(&transactions::RANGES_AND_A_PUT)
}

#[test]
fn repeated_reads() -> Result<()> {
    withstands(&transactions::REPEATED_READS)
}

#[test]
fn nested_ranges() -> Result<()> {
    withstands(&transactions::NESTED_RANGES)
}

#[test]
fn nested_compares() -> Result<()> {
    withstands(&transactions::NESTED_COMPARES)
}

#[test]
fn ignore_value() -> Result<()> {
    withstands(&transactions::IGNORE_VALUE)
}

#[test]
fn empty_operations() -> Result<()> {
    withstands(&transactions::EMPTY_OPERATIONS)
}

#[test]
fn delete_with_prev_kv() -> Result<()> {
    withstands(&transactions::DELETE_WITH_PREV_KV)
}

#[test]
fn costly_writes() -> Result<()> {
    withstands(&transactions::COSTLY_WRITES)
}

#[test]
fn large_answers() -> Result<()> {
    withstands(&transactions::LARGE_ANSWERS)
}

#[test]
fn sorted_reads() -> Result<()> {
    withstands(&transactions::SORTED_READS)
}

#[test]
fn old_revisions() -> Result<()> {
    withstands(&transactions::OLD_REVISIONS)
}

#[test]
fn large_puts() -> Result<()> {
    withstands(&quota::LARGE_PUTS)
}

#[test]
fn tiny_puts() -> Result<()> {
    withstands(&quota::TINY_PUTS)
}

#[test]
fn large_watches() -> Result<()> {
    withstands(&watches::LARGE_WATCHES)
}

#[test]
fn many_watches() -> Result<()> {
    withstands(&watches::MANY_WATCHES)
}

#[test]
fn watches_of_everything() -> Result<()> {
    withstands(&watches::WATCHES_OF_EVERYTHING)
}

#[test]
fn many_leases() -> Result<()> {
    withstands(&services::MANY_LEASES)
}

#[test]
fn lock_waiters() -> Result<()> {
    withstands(&services::LOCK_WAITERS)
}

#[test]
fn log_reads() -> Result<()> {
    withstands(&services::LOG_READS)
}

#[test]
fn large_list() -> Result<()> {
    withstands(&bulk::LARGE_LIST)
}

#[test]
fn many_lists() -> Result<()> {
    withstands(&bulk::MANY_LISTS)
}

#[test]
fn large_deletion() -> Result<()> {
    withstands(&bulk::LARGE_DELETION)
}

#[test]
fn watched_deletion() -> Result<()> {
    withstands(&bulk::WATCHED_DELETION)
}

#[test]
fn large_lease() -> Result<()> {
    withstands(&bulk::LARGE_LEASE)
}
