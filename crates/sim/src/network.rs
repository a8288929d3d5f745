//! The links between members. A message may be lost, repeated, or held back for any length of time.

use super::dice::Dice;
use crate::disk::Rng;
use crate::nodes::{NodeId, NodeSet, PerNode};
use bytes::Bytes;
use caulk_consensus::Member;
use std::time::Duration;

/// The most messages that are kept for later. A new one then takes the place of a random old one.
const MAX_HELD: usize = 48;
const MAX_ECHOES: usize = 16;

#[derive(Clone)]
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    /// The address that it came from, as the product knows it.
    pub sender: Member,
    pub message: Bytes,
}

/// The numbers are chances in percent, for each message.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: u32,
    pub duplication: u32,
    pub delay: u32,
    pub longest_delay: Duration,
}

pub struct Network {
    latency: Duration,
    pub weather: Weather,
    /// Messages to and from these members take this much longer.
    pub distant: (NodeSet, Duration),
    /// These members send only so many bytes a second, over all their links.
    pub narrow: (NodeSet, u32),
    /// When each of them will have sent all that it has been given.
    busy_until: PerNode<Duration>,
    /// A longer message is lost, as it is on a real link.
    pub most_bytes: Option<usize>,
    /// How many messages it has been given.
    pub sent: u64,
    /// For each member, those that its messages do not reach.
    cut: PerNode<NodeSet>,
    /// When the last punctual message on each link arrives. They keep their order, as on a connection.
    arrivals: PerNode<PerNode<Duration>>,
    /// Messages that met a cut link. They may still arrive.
    held: Vec<Packet>,
    /// Messages that drew a promise. They may arrive again.
    echoes: Vec<Packet>,
}

impl Network {
    pub fn new(latency: Duration) -> Network {
        let (weather, distant, cut, arrivals, held, echoes) = Default::default();
        let (narrow, busy_until) = Default::default();
        Network {
            latency,
            weather,
            distant,
            narrow,
            busy_until,
            most_bytes: None,
            sent: 0,
            cut,
            arrivals,
            held,
            echoes,
        }
    }

    pub fn is_open(&self, from: NodeId, to: NodeId) -> bool {
        !self.cut[from].contains(to)
    }

    /// Whether every message between the two arrives, and in time.
    pub fn is_fair(&self, one: NodeId, other: NodeId) -> bool {
        let (Weather { loss, delay, .. }, (distant, _)) = (self.weather, self.distant);
        self.is_open(one, other) && self.is_open(other, one) && loss + delay == 0 && distant.is_empty()
    }

    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.cut[from] = self.cut[from].with(to);
    }

    /// Cuts every link between `group` and the rest, both ways.
    pub fn isolate(&mut self, group: NodeSet, everyone: NodeSet) {
        for (inside, outside) in group.iter().flat_map(|a| everyone.except(group).iter().map(move |b| (a, b)))
        {
            self.cut(inside, outside);
            self.cut(outside, inside);
        }
    }

    /// Mends every link to and from `member`.
    pub fn reconnect(&mut self, member: NodeId) {
        self.cut.0.iter_mut().for_each(|unreached| *unreached = unreached.without(member));
        self.cut[member] = NodeSet::default();
    }

    pub fn heal(&mut self) {
        (self.cut, self.weather) = Default::default();
    }

    /// When a message that leaves at `now` arrives: never, once or twice.
    pub fn send(&mut self, packet: &Packet, now: Duration, rng: &mut Rng) -> [Option<Duration>; 2] {
        self.sent += 1;
        let weather = self.weather;
        if rng.percent(weather.loss) || self.most_bytes.is_some_and(|most| packet.message.len() > most) {
            return [None, None];
        }
        let again = rng.percent(weather.duplication).then(|| now + rng.up_to(weather.longest_delay));
        if rng.percent(weather.delay) {
            return [Some(now + rng.up_to(weather.longest_delay)), again];
        }
        let now = self.leaves_at(packet, now);
        let (distant, distance) = self.distant;
        let now =
            if distant.contains(packet.from) || distant.contains(packet.to) { now + distance } else { now };
        let arrival = &mut self.arrivals[packet.from][packet.to];
        *arrival = (*arrival).max(now + self.latency / 10 + rng.up_to(self.latency));
        [Some(*arrival), again]
    }

    /// When a message on the bulk lane arrives, if its sender's link is narrow. It then passes what is queued on the other lane.
    pub fn overtake(&self, packet: &Packet, now: Duration) -> Option<Duration> {
        self.narrow.0.contains(packet.from).then_some(now + self.latency)
    }

    fn leaves_at(&mut self, packet: &Packet, now: Duration) -> Duration {
        let ((narrow, rate), busy_until) = (self.narrow, &mut self.busy_until[packet.from]);
        if !narrow.contains(packet.from) {
            return now;
        }
        *busy_until = now.max(*busy_until) + Duration::from_secs(packet.message.len() as u64) / rate;
        *busy_until
    }

    pub fn hold(&mut self, packet: Packet, rng: &mut Rng) {
        keep(&mut self.held, MAX_HELD, packet, rng);
    }

    pub fn remember(&mut self, packet: Packet, rng: &mut Rng) {
        keep(&mut self.echoes, MAX_ECHOES, packet, rng);
    }

    /// Takes a share of the held messages to `receivers`, and copies a share of the echoes.
    pub fn release(&mut self, receivers: NodeSet, percent: u32, rng: &mut Rng) -> Vec<Packet> {
        let mut chosen = |packet: &Packet| receivers.contains(packet.to) && rng.percent(percent);
        let mut packets: Vec<_> = self.held.extract_if(.., |packet| chosen(packet)).collect();
        packets.extend(self.echoes.iter().filter(|packet| chosen(packet)).cloned());
        packets
    }
}

fn keep(packets: &mut Vec<Packet>, most: usize, packet: Packet, rng: &mut Rng) {
    if packets.len() < most {
        packets.push(packet);
    } else {
        packets[rng.usize(..most)] = packet;
    }
}
