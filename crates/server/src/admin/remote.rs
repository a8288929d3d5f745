//! Drives the commands of `caulk_admin` over real sockets, in real time.

use super::{BACKUP, FOUNDING, RECOVER, ask};
use crate::arrival::{PIECE_BYTES, Piece};
use crate::dial::Dialer;
use crate::peer::LISTENING;
use crate::settings::Url;
use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use caulk_admin::Driver;
use caulk_node::{
    ClusterId, Founding, FoundingError, Introduction, RecoverError, RecoverReply, RecoverStep, Status,
};
use hyper::Method;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::io::AsyncReadExt;

/// [`caulk_admin::init()`], for a cluster with a random id.
pub async fn init(dialer: &Dialer, endpoints: &[Url], timeout: Duration) -> Result<Status> {
    caulk_admin::init(&Remote::new(dialer.clone()), endpoints, ClusterId(rand::random()), timeout).await
}

/// To a blank member that awaits the backup with this `hash`. `timeout` is for each piece, and the last has the whole verified.
pub async fn send_backup(
    dialer: &Dialer,
    to: &Url,
    path: &Path,
    hash: &str,
    timeout: Duration,
) -> Result<()> {
    let (mut file, mut offset) = (tokio::fs::File::open(path).await?, 0);
    loop {
        let mut bytes = Vec::new();
        offset += (&mut file).take(PIECE_BYTES as u64).read_to_end(&mut bytes).await? as u64;
        let piece = Piece {
            backup: hash.into(),
            offset: offset - bytes.len() as u64,
            bytes: BASE64_STANDARD.encode(&bytes),
        };
        ask::<()>(dialer, to, BACKUP, &piece, timeout).await?;
        if bytes.is_empty() {
            return Ok(());
        }
    }
}

/// Reaches nodes at their client URLs.
pub struct Remote {
    dialer: Dialer,
    began: Instant,
}

impl Remote {
    pub fn new(dialer: Dialer) -> Remote {
        Remote { dialer, began: Instant::now() }
    }
}

impl Driver for Remote {
    type Endpoint = Url;

    fn now(&self) -> Duration {
        self.began.elapsed()
    }

    fn wall_clock(&self) -> u64 {
        crate::host::wall_clock()
    }

    async fn sleep(&self, time: Duration) {
        tokio::time::sleep(time).await
    }

    async fn status(&self, at: &Url, timeout: Duration) -> Result<Status> {
        self.dialer.status(at, timeout).await
    }

    async fn can_read(&self, at: &Url, timeout: Duration) -> bool {
        let path = "/readyz/linearizable_read";
        let answer = self.dialer.exchange(1 << 16, at, Method::GET, path, Bytes::new(), timeout).await;
        answer.is_ok_and(|(code, _)| code.is_success())
    }

    async fn found(
        &self,
        at: &Url,
        step: &Founding,
        timeout: Duration,
    ) -> Result<Result<Introduction, FoundingError>> {
        ask(&self.dialer, at, FOUNDING, step, timeout + LISTENING).await
    }

    async fn recover(
        &self,
        at: &Url,
        step: &RecoverStep,
        timeout: Duration,
    ) -> Result<Result<RecoverReply, RecoverError>> {
        ask(&self.dialer, at, RECOVER, step, timeout).await
    }
}
