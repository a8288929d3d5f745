//! What a member keeps beside its data in order to find its peers, when the name servers or its flags cannot tell it.
//!
//! No promise rests on this file. Whoever answers at an address from it must pass the handshake like anybody else, and a
//! node whose file is missing or damaged only has to wait for its name servers, and ask its peers for the token. So it is
//! not repaired, but written anew.

use crate::handle::Handle;
use crate::net::{Addresses, Names};
use caulk_node::storage::{Directory, HINTS};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const MAX_BYTES: u64 = 1 << 20;
/// Between two writes, so that the answers for all the peers share one, and none competes with a recovery's first syncs.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Hints {
    pub addresses: Addresses,
    /// `--initial-cluster-token`, unless it is the default.
    pub token: Option<String>,
    /// By [`Member`](caulk_node::Member). Tools pass over a member that is listed without any, and so would not see that it is dead.
    pub client_urls: BTreeMap<u32, Vec<String>>,
}

impl Hints {
    /// Empty if there are none, or they are damaged.
    pub fn read(data_dir: &Path) -> Hints {
        let read = || {
            let mut text = String::new();
            File::open(data_dir.join(HINTS)).ok()?.take(MAX_BYTES).read_to_string(&mut text).ok()?;
            let json = text.lines().next()?;
            serde_json::from_str(json).ok().filter(|_| text == with_checksum(json))
        };
        read().unwrap_or_default()
    }

    fn write(&self, data_dir: &Path) -> io::Result<()> {
        let next = data_dir.join(HINTS).with_extension("part");
        let mut file = File::create(&next)?;
        file.write_all(with_checksum(&serde_json::to_string(self)?).as_bytes())?;
        file.sync_data()?;
        std::fs::rename(next, data_dir.join(HINTS))?;
        File::open(data_dir)?.sync_all()
    }

    /// Keeps the file up to date, for ever. `self` is what it holds now.
    pub async fn keep(
        mut self,
        directory: Arc<Directory>,
        names: Arc<Names>,
        token: Option<String>,
        handle: Handle,
    ) {
        loop {
            tokio::time::sleep(PAUSE).await;
            // A new token may be a mistake, which must end with its flag. So it is kept only once the cluster has let it in.
            let is_accepted =
                self.token == token || self == Hints::default() || handle.status().await.leader.is_some();
            let token = if is_accepted { token.clone() } else { self.token.clone() };
            let hints = Hints { addresses: names.all(), token, client_urls: handle.all_client_urls() };
            if hints == self && !is_accepted {
                continue;
            } else if hints == self {
                tokio::select! {
                    () = names.changed() => {}
                    () = handle.client_urls_changed() => {}
                }
            // A blank directory stays empty, for `caulk restore` and for a disk that is yet to be mounted on it.
            } else if handle.header_info().cluster_id != 0 {
                let directory = directory.clone();
                let write = move || match directory.is_displaced()? {
                    true => Err(io::Error::other("the data directory has been replaced")),
                    false => hints.write(directory.path()).map(|()| hints),
                };
                match tokio::task::spawn_blocking(write).await.map_err(io::Error::other).flatten() {
                    Ok(written) => self = written,
                    Err(error) => {
                        handle.refusals().log("hints", format_args!("cannot write {HINTS}: {error}"))
                    }
                }
            }
        }
    }
}

fn with_checksum(json: &str) -> String {
    format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes()))
}

#[test]
fn hints_with_any_flipped_bit_count_as_none() {
    let dir = tempfile::TempDir::new().unwrap();
    let hints = Hints {
        addresses: [("n1.test".into(), vec![[127, 0, 0, 1].into()])].into(),
        token: Some("orders".into()),
        client_urls: [(7, vec!["http://n1.test:2379".into()])].into(),
    };
    hints.write(dir.path()).unwrap();
    assert_eq!(Hints::read(dir.path()), hints);
    let whole = std::fs::read(dir.path().join(HINTS)).unwrap();
    for bit in 0..whole.len() * 8 {
        let mut bytes = whole.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        std::fs::write(dir.path().join(HINTS), bytes).unwrap();
        assert_eq!(Hints::read(dir.path()), Hints::default());
    }
}
