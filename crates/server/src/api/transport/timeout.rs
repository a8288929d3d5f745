//! The deadline that a client gives its call, in `grpc-timeout`.
//!
//! Most clients also cancel the call then, but a proxy may not pass that on. A call whose deadline passes is dropped just as a
//! cancelled one is. So a lock's waiter leaves the queue, and a write that has been sent to the leader may still take effect.

use crate::api::services::Answer;
use http::{HeaderMap, HeaderName, HeaderValue};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};
use tonic::Status;

static TIMEOUT: HeaderName = HeaderName::from_static("grpc-timeout");
const MOST_DIGITS: usize = 8;
/// Go's words, which etcd's clients look for.
pub(super) const EXCEEDED: &str = "context deadline exceeded";

#[derive(Clone, Copy)]
pub(super) struct Deadline {
    at: Instant,
    /// The whole time that the call was given.
    pub allowed: Duration,
}

impl Deadline {
    pub fn of(headers: &HeaderMap) -> Answer<Option<Deadline>> {
        let Some(value) = headers.get(&TIMEOUT) else { return Ok(None) };
        let timeout = parse(value).ok_or_else(|| {
            Status::internal(
                "malformed grpc-timeout: it must be up to 8 digits, and one of H, M, S, m, u and n",
            )
        })?;
        Ok(Instant::now().checked_add(timeout).map(|at| Deadline { at, allowed: timeout }))
    }

    pub async fn passed(self) -> Status {
        sleep_until(self.at).await;
        Status::deadline_exceeded(EXCEEDED)
    }
}

/// It borrows `call`, or every call's future would have room for two.
pub(super) async fn within<T>(
    deadline: Option<Deadline>,
    mut call: Pin<&mut impl Future<Output = Answer<T>>>,
) -> Answer<T> {
    let Some(deadline) = deadline else { return call.await };
    let mut passed = std::pin::pin!(deadline.passed());
    poll_fn(|context| match call.as_mut().poll(context) {
        Poll::Pending => passed.as_mut().poll(context).map(Err),
        answer => answer,
    })
    .await
}

fn parse(value: &HeaderValue) -> Option<Duration> {
    let (unit, digits) = value.as_bytes().split_last()?;
    if digits.len() > MOST_DIGITS || !digits.iter().all(u8::is_ascii_digit) {
        return None;
    }
    let unit = match unit {
        b'H' => Duration::from_secs(3600),
        b'M' => Duration::from_secs(60),
        b'S' => Duration::from_secs(1),
        b'm' => Duration::from_millis(1),
        b'u' => Duration::from_micros(1),
        b'n' => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(str::from_utf8(digits).ok()?.parse().ok()?)
}

#[test]
fn a_timeout_is_up_to_eight_digits_and_a_unit() {
    let nanos = |text| parse(&HeaderValue::from_static(text)).map(|timeout| timeout.as_nanos());
    assert_eq!(["1H", "60M", "3600S", "3600000m"].map(nanos), [Some(3_600_000_000_000); 4]);
    assert_eq!(["7u", "00007000n"].map(nanos), [Some(7000); 2]);
    assert_eq!(["", "S", "5", "5s", "+5S", "-5S", "1.5S", "123456789n"].map(nanos), [None; 8]);
}
