//! Hashing and verifying passwords, with bcrypt as in etcd.
//!
//! Each takes some 50 ms on purpose, and anyone who can connect may ask for one. So the work is done on a few
//! threads apart from the node's, and callers past a bound are turned away.

use super::{Answer, errors};
use crate::password::hash_password;
use base64::prelude::{BASE64_STANDARD, Engine};
use caulk_node::Error;
use caulk_node::kv::PasswordHash;
use std::sync::Arc;
use tokio::sync::Semaphore;
use tonic::Status;

const THREADS: usize = 2;
/// A caller who gives up leaves the queue at once.
const MAX_WAITING: usize = 1024;
/// bcrypt ignores the rest.
const MAX_PASSWORD_BYTES: usize = 72;
/// A hash that a client brings may cost this much, about a second, even if the node's own cost less.
const MAX_FOREIGN_COST: u32 = 14;

pub struct Hasher {
    cost: u32,
    threads: Arc<Semaphore>,
    waiting: Semaphore,
}

impl Hasher {
    pub fn new(cost: u32) -> Hasher {
        Hasher { cost, threads: Arc::new(Semaphore::new(THREADS)), waiting: Semaphore::new(MAX_WAITING) }
    }

    pub async fn hash(&self, password: String) -> Answer<PasswordHash> {
        if password.len() > MAX_PASSWORD_BYTES {
            return Err(Status::unknown("bcrypt: password length exceeds 72 bytes"));
        }
        let cost = self.cost;
        self.run(move || hash_password(&password, cost)).await
    }

    /// Takes as long when there is no hash to match, so that the time does not tell which users exist.
    pub async fn verify(&self, password: String, hash: &PasswordHash) -> Answer<bool> {
        let (hash, cost) = (String::from_utf8_lossy(&hash.0).into_owned(), self.cost);
        self.run(move || {
            bcrypt::verify(&password, &hash).unwrap_or_else(|_| {
                std::hint::black_box(hash_password(&password, cost));
                false
            })
        })
        .await
    }

    /// A hash that the client has made itself, in base64. An empty one leaves the user with no password that works.
    pub fn adopt(&self, encoded: &str) -> Answer<PasswordHash> {
        let limit = self.cost.max(MAX_FOREIGN_COST);
        let hash = BASE64_STANDARD.decode(encoded).ok().and_then(|hash| String::from_utf8(hash).ok());
        let is_affordable = |hash: &String| {
            hash.is_empty() || hash.parse().is_ok_and(|parts: bcrypt::HashParts| parts.get_cost() <= limit)
        };
        hash.filter(is_affordable).map(|hash| PasswordHash(hash.into())).ok_or_else(|| {
            Status::invalid_argument(format!(
                "caulk: hashedPassword must be a bcrypt hash with a cost of at most {limit}, in base64"
            ))
        })
    }

    async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Answer<T> {
        let _place = self.waiting.try_acquire().map_err(|_| errors::status(Error::Overloaded))?;
        // The permit goes with the work, which does not stop when its caller gives up.
        let thread = self.threads.clone().acquire_owned().await;
        let done = tokio::task::spawn_blocking(move || {
            let _thread = thread;
            work()
        });
        Ok(done.await.expect("a panic ends the process"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_right_password_matches_and_none_matches_an_empty_hash() {
        let hasher = Hasher::new(4);
        let hash = hasher.hash("secret".into()).await.unwrap();
        assert!(hasher.verify("secret".into(), &hash).await.unwrap());
        assert!(!hasher.verify("Secret".into(), &hash).await.unwrap());
        assert!(!hasher.verify(String::new(), &PasswordHash::default()).await.unwrap());
    }

    #[test]
    fn a_hash_that_would_take_days_to_verify_is_refused() {
        let hash = String::from_utf8(hash_password("secret", 4).0.into()).unwrap();
        let adopt = |hash: String| Hasher::new(4).adopt(&BASE64_STANDARD.encode(hash)).is_ok();
        assert!(!adopt(hash.replacen("$04$", "$31$", 1)));
        assert!(adopt(hash));
    }

    #[tokio::test]
    async fn callers_past_the_bound_are_turned_away() {
        let hasher = Hasher::new(4);
        let _all = hasher.waiting.try_acquire_many(MAX_WAITING as u32).unwrap();
        assert_eq!(hasher.hash("secret".into()).await.unwrap_err().code(), tonic::Code::ResourceExhausted);
    }
}
