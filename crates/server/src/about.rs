//! What `/status` says of the process and its flags, so that members can be compared with each other and with a plan.

use crate::settings::ServeArgs;
use crate::tls::Tls;
use caulk_node::{CertificateLife, Status};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct About {
    build: String,
    pub(crate) data_dir: String,
    settings: BTreeMap<String, String>,
    token_digest: String,
}

impl About {
    pub fn new(args: &ServeArgs) -> About {
        About {
            build: args.build.clone(),
            data_dir: std::path::absolute(args.data_dir()).unwrap_or_default().display().to_string(),
            settings: args.shared_settings(),
            token_digest: token_digest(args.token()),
        }
    }

    pub(crate) fn added_to(&self, status: Status, tls: &[Arc<Tls>]) -> Status {
        let About { build, data_dir, settings, token_digest } = self.clone();
        let now = rustls::pki_types::UnixTime::now().as_secs() as i64;
        let first_to_end = tls.iter().flat_map(|tls| needed_certificates(tls)).min_by_key(|life| life.end);
        let certificate = first_to_end
            .map(|life| CertificateLife { left_s: life.end - now, whole_s: life.end - life.start });
        // First, or a rehearsal that fails in between would be missed.
        let certificate_untried = tls.iter().any(|tls| tls.is_unrehearsed());
        let troubles = tls.iter().map(|tls| tls.trouble());
        let certificate_troubles = troubles.filter_map(|(file, why)| Some((file, why?))).collect();
        Status {
            build,
            data_dir,
            settings,
            token_digest,
            certificate,
            certificate_troubles,
            certificate_untried,
            ..status
        }
    }
}

/// The lives of a port's own certificate and of its last authority. An old one may stay in the file after a rotation.
pub(crate) fn needed_certificates(tls: &Tls) -> Vec<Range<i64>> {
    let all = tls.expiries();
    let authorities = all.iter().filter(|(file, ..)| *file != all[0].0 && !tls.lists_monitors_in(file));
    let needed = all.first().into_iter().chain(authorities.max_by_key(|(.., life)| life.end));
    needed.map(|(.., life)| life.clone()).collect()
}

/// Enough to tell two values of `--initial-cluster-token` apart, without giving either away.
pub fn token_digest(token: &str) -> String {
    Sha256::digest(token)[..6].iter().map(|byte| format!("{byte:02x}")).collect()
}

impl ServeArgs {
    /// Those that cannot be changed one member at a time. Each value has one spelling.
    pub fn agreed_settings(&self) -> BTreeMap<String, String> {
        named([
            ("fsync-window", format!("{:?}", self.storage.fsync_window)),
            ("strict-recovery", self.storage.strict_recovery.to_string()),
            ("survive-power-loss-of", format!("{:?}", self.storage.survive_power_loss_of).to_lowercase()),
        ])
    }

    /// Also those that make a cluster behave otherwise when another member leads, or is called.
    pub fn shared_settings(&self) -> BTreeMap<String, String> {
        let ServeArgs { storage, tuning, .. } = self;
        let mut settings = named([
            ("after-blackout", storage.after_blackout.to_string()),
            ("auto-compaction-mode", storage.auto_compaction_mode.clone()),
            ("auto-compaction-retention", storage.auto_compaction_retention.clone()),
            ("compression", format!("{:?}", storage.compression).to_lowercase()),
            ("election-timeout", format!("{:?}", tuning.election_timeout)),
            ("heartbeat-interval", format!("{:?}", tuning.heartbeat_interval)),
            ("max-request-bytes", tuning.max_request_bytes.to_string()),
            ("max-retain-bytes", storage.max_retain_bytes.to_string()),
            ("max-txn-ops", tuning.max_txn_ops.to_string()),
            ("quota-backend-bytes", tuning.quota_backend_bytes.to_string()),
            ("retain-bytes", storage.retain_bytes.to_string()),
            ("retain-time", format!("{:?}", storage.retain_time)),
        ]);
        settings.extend(self.agreed_settings());
        settings
    }
}

fn named<const N: usize>(settings: [(&str, String); N]) -> BTreeMap<String, String> {
    settings.map(|(name, value)| (name.to_owned(), value)).into()
}
