//! Hostile clients, who attack a cluster throughout its faults. None of them writes, so the record is judged as before.

use crate::cluster::Cluster;
use crate::disk::Rng;
use crate::hostile::attacks::{self, Attacker, Swarm};

/// More than the peer port lets into its handshake at once, so that members compete with strangers as they return.
const STRANGERS: usize = 140;

/// Each attack goes to one node. They are small, since many clusters share this process's files and cores.
pub fn attack(cluster: &Cluster, seed: u64) -> Vec<Swarm> {
    // Its own generator, so that a seed's faults do not depend on the attacks.
    let (mut rng, attacker) = (Rng::with_seed(!seed), Attacker::new());
    let strangers = if rng.u8(..4) == 0 { STRANGERS } else { 4 };
    let mut victim = || &cluster[rng.usize(..cluster.all().len())];
    vec![
        attacker.swarm(victim().client_address, 4, attacks::stay_idle),
        attacker.swarm(victim().client_address, 1, attacks::send_noise),
        attacker.swarm(victim().client_address, 1, attacks::never_end_a_message),
        attacker.swarm(victim().client_address, 1, attacks::never_end_a_json_body),
        attacker.swarm(victim().client_address, 1, attacks::fill_idle_streams),
        attacker.swarm(victim().client_address, 1, |socket| attacks::never_read(socket, "any")),
        attacker.swarm(victim().peer_address, 1, attacks::send_noise),
        attacker.swarm(victim().peer_address, strangers, attacks::stay_idle),
    ]
}
