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
use std::io::SeekFrom;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncSeekExt};

/// A member gives up on a request that takes a minute to arrive. So pieces begin this small, and are sized to take [`PIECE_TIME`].
const SMALLEST_PIECE: usize = 16 << 10;
const PIECE_TIME: Duration = Duration::from_secs(2);

/// [`caulk_admin::init()`], for a cluster with a random id.
pub async fn init(dialer: &Dialer, endpoints: &[Url], timeout: Duration) -> Result<Status> {
    caulk_admin::init(&Remote::new(dialer.clone()), endpoints, ClusterId(rand::random()), timeout).await
}

/// To a blank member that awaits the backup with this `hash`. `timeout` is for each piece, and the last has the whole verified.
///
/// It goes on from where an earlier try has stopped.
pub async fn send_backup(
    dialer: &Dialer,
    to: &Url,
    path: &Path,
    hash: &str,
    timeout: Duration,
) -> Result<()> {
    let (mut file, mut offset, mut size) = (tokio::fs::File::open(path).await?, 0, SMALLEST_PIECE);
    loop {
        let (mut bytes, began) = (Vec::new(), Instant::now());
        (&mut file).take(size as u64).read_to_end(&mut bytes).await?;
        let piece =
            Piece { backup: hash.into(), offset, bytes: BASE64_STANDARD.encode(&bytes), resumes: true };
        let has: Option<u64> = ask(dialer, to, BACKUP, &piece, timeout).await?;
        if bytes.is_empty() {
            return Ok(());
        }
        offset = file.seek(SeekFrom::Start(has.unwrap_or(offset + bytes.len() as u64))).await?;
        size = next_size(size, began.elapsed());
    }
}

fn next_size(size: usize, took: Duration) -> usize {
    let factor = PIECE_TIME.div_duration_f64(took).min(2.0);
    ((size as f64 * factor) as usize).clamp(SMALLEST_PIECE, PIECE_BYTES)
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

#[test]
fn a_piece_arrives_in_time_over_a_thin_link_and_grows_to_the_full_size_over_a_thick_one() {
    for (bytes_a_second, last) in [(2e3, SMALLEST_PIECE), (65_536.0, 128 << 10), (1e9, PIECE_BYTES)] {
        let mut size = SMALLEST_PIECE;
        for _ in 0..20 {
            let took = Duration::from_secs_f64(size as f64 / bytes_a_second);
            assert!(took < super::BODY_TIMEOUT / 4);
            size = next_size(size, took);
        }
        assert_eq!(size, last);
    }
}
