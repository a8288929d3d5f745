//! `caulk import`: copies a running etcd into a backup file, with its revisions, versions and leases.
//!
//! Keys are read page by page at one revision. Leases have no revisions, so they are read as they are now.

use crate::grpc::connect_to_any;
use anyhow::{Context, Result, anyhow};
use caulk_node::kv::{KeyValue, LeaseId, Revision, Store};
use caulk_server::backup;
use caulk_server::dial::DialArgs;
use caulk_server::proto::etcdserverpb::{self as pb, kv_client::KvClient, lease_client::LeaseClient};
use std::io::{Write, stdout};
use std::path::PathBuf;
use tonic::transport::Channel;

const KEYS_A_PAGE: i64 = 1000;

#[derive(clap::Args)]
pub struct Import {
    /// The backup to write, for `caulk restore`
    file: PathBuf,
    #[command(flatten)]
    dial: DialArgs,
}

impl Import {
    pub async fn run(mut self) -> Result<()> {
        let channel = connect_to_any(&self.dial.dialer_offering(&["h2"])?, &mut self.dial.endpoints).await?;
        let mut copy = Copy {
            keys: KvClient::new(channel.clone()).max_decoding_message_size(usize::MAX),
            leases: LeaseClient::new(channel).max_decoding_message_size(usize::MAX),
            store: Store::default(),
        };
        let later = copy.everything().await.context("the import failed, and nothing was written")?;
        let (store, path) = (copy.store, self.file.display());
        backup::save(&store, &self.file).with_context(|| format!("cannot write {path}"))?;
        writeln!(stdout(), "Wrote {path}: {}.", crate::contents(&store))?;
        if later > store.revision() {
            let advice = "Stop its writers and import again, if those changes matter.";
            writeln!(stdout(), "The source has gone on to revision {} meanwhile. {advice}", later.0)?;
        }
        Ok(())
    }
}

struct Copy {
    keys: KvClient<Channel>,
    leases: LeaseClient<Channel>,
    store: Store,
}

impl Copy {
    /// Returns the source's revision at the end.
    async fn everything(&mut self) -> Result<Revision> {
        let revision = self.current_revision().await?;
        for lease in answer(self.leases.lease_leases(pb::LeaseLeasesRequest {}).await)?.leases {
            self.lease(LeaseId(lease.id)).await?;
        }
        let mut from = Some(vec![0]);
        while let Some(key) = from {
            from = self.page(key, revision).await?;
        }
        self.store.detach_from_log(revision);
        self.current_revision().await
    }

    async fn current_revision(&mut self) -> Result<Revision> {
        let request = pb::RangeRequest { key: vec![0].into(), count_only: true, ..Default::default() };
        Ok(Revision(answer(self.keys.range(request).await)?.header.context("no header")?.revision))
    }

    /// Returns where the next page begins.
    async fn page(&mut self, from: Vec<u8>, Revision(revision): Revision) -> Result<Option<Vec<u8>>> {
        let (key, range_end) = (from.into(), vec![0].into());
        let request = pb::RangeRequest { key, range_end, revision, limit: KEYS_A_PAGE, ..Default::default() };
        let page = answer(self.keys.range(request).await)?;
        let next = page.kvs.last().filter(|_| page.more).map(|last| [&last.key[..], &[0]].concat());
        for kv in page.kvs {
            let kv = KeyValue {
                key: kv.key,
                value: kv.value,
                create_revision: Revision(kv.create_revision),
                mod_revision: Revision(kv.mod_revision),
                version: kv.version,
                lease: LeaseId(kv.lease),
            };
            self.lease(kv.lease).await?;
            self.store.import_key(&kv).map_err(|_| anyhow!("the key {:?} makes no sense", kv.key))?;
        }
        Ok(next)
    }

    /// One that has just ended gets the shortest life, so that its keys go as they did at the source.
    async fn lease(&mut self, lease: LeaseId) -> Result<()> {
        if lease.0 != 0 && !self.store.has_lease(lease) {
            let request = pb::LeaseTimeToLiveRequest { id: lease.0, keys: false };
            let granted = answer(self.leases.lease_time_to_live(request).await)?.granted_ttl;
            self.store.import_lease(lease, granted);
        }
        Ok(())
    }
}

fn answer<T>(result: Result<tonic::Response<T>, tonic::Status>) -> Result<T> {
    result.map(tonic::Response::into_inner).map_err(|status| anyhow!("{}", status.message()))
}
