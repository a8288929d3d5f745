//! Links over real sockets, with no node behind them.

use super::*;
use crate::settings::tests::parse;
use std::collections::VecDeque;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, LocalRuntime};

const A: usize = 0;
const B: usize = 1;

/// One member's links, on a runtime of its own that runs only while the test waits. Dropping it is a crash.
struct Process {
    runtime: LocalRuntime,
    links: Rc<Links>,
    events: VecDeque<Event>,
}

/// Ports for members `a` and `b`. They stay bound, so that no other test takes one; `c` never runs.
struct Network([Port; 2]);

impl Network {
    fn new() -> Network {
        Network([A, B].map(|_| Port::bind(&Url::loopback(0), false).unwrap()))
    }

    fn start(&self, member: usize, flags: &str) -> Process {
        let [a, b] = [A, B].map(|member| self.0[member].url());
        let name = ["a", "b"][member];
        let line = format!("--name {name} --initial-cluster a={a},b={b},c=127.0.0.1:1 {flags}");
        let roster = parse(&line).roster().unwrap();
        let runtime = Builder::new_current_thread().enable_all().build_local(Default::default()).unwrap();
        let handshaker = Handshaker::new(roster.clone(), Handle::new(&roster), None, Vec::new());
        let limits = ConnectionLimits::within(1024, 1).unwrap();
        let links =
            runtime.block_on(async { Links::start(handshaker, vec![self.0[member].share()], limits) });
        Process { runtime, links, events: VecDeque::new() }
    }
}

impl Process {
    fn run_briefly(&mut self) {
        self.runtime.block_on(async { tokio::time::sleep(Duration::from_millis(1)).await });
        let mut events = Vec::new();
        self.links.events.collect(&mut events);
        self.events.extend(events);
    }

    /// Runs both until this one has an event.
    fn next(&mut self, other: &mut Process) -> Event {
        run_until(self, other, |this, _| !this.events.is_empty());
        self.events.pop_front().unwrap()
    }

    fn refused(&self) -> u64 {
        self.links.handle.metrics().connections_refused.get()
    }
}

fn run_until(a: &mut Process, b: &mut Process, done: impl Fn(&Process, &Process) -> bool) {
    for _ in 0..30_000 {
        if done(a, b) {
            return;
        }
        a.run_briefly();
        b.run_briefly();
    }
    panic!("it never happened");
}

fn link(peer: usize, up: bool) -> Event {
    Event::Link { peer: Member::new(peer), up }
}

fn message(from: usize, text: &'static str) -> Event {
    Event::Message(Member::new(from), text.into())
}

fn linked(network: &Network) -> (Process, Process) {
    let (mut a, mut b) = (network.start(A, "--advertise-client-urls a:1"), network.start(B, ""));
    assert_eq!(a.next(&mut b), link(B, true));
    assert_eq!(b.next(&mut a), link(A, true));
    (a, b)
}

#[test]
fn both_lanes_carry_messages_and_a_greeting_carries_client_urls() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    for bulk in [false, true] {
        a.links.send(Member::new(B), Bytes::from("one").into(), bulk);
        a.links.send(Member::new(B), Bytes::from("two").into(), bulk);
        assert_eq!([b.next(&mut a), b.next(&mut a)], [message(A, "one"), message(A, "two")]);
    }
    assert_eq!(b.links.handle.members()[A].client_urls, ["http://a:1"]);
}

#[test]
fn a_heartbeat_overtakes_bulk_and_a_full_queue_drops() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    let slice = Bytes::from(vec![0; 1 << 20]);
    (0..40).for_each(|_| a.links.send(Member::new(B), slice.clone().into(), true));
    a.links.send(Member::new(B), Bytes::from("heartbeat").into(), false);
    assert!(b.next(&mut a) == message(A, "heartbeat"));
    assert_eq!(a.links.metrics(Member::new(B)).sent_failures.get(), 8);
}

#[test]
fn a_death_is_the_last_that_is_heard_of_a_peer_and_its_successor_is_linked() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    b.links.send(Member::new(A), Bytes::from("last words").into(), false);
    b.run_briefly();
    drop(b);
    while a.links.peers[B].heard_on.get() > 0 || a.links.peers[B].prompt.is_connected() {
        a.run_briefly();
    }
    assert!(a.events.contains(&message(B, "last words")));
    assert_eq!(a.events.drain(..).next_back(), Some(link(B, false)));

    let mut b = network.start(B, "");
    assert_eq!(a.next(&mut b), link(B, true));
}

#[test]
fn a_peer_that_closed_nothing_is_dialled_again_when_its_successor_calls() {
    let network = Network::new();
    let (mut a, _without_power) = linked(&network);
    let mut b = network.start(B, "");
    assert_eq!(b.next(&mut a), link(A, true));
    a.links.send(Member::new(B), Bytes::from("welcome back").into(), false);
    assert_eq!(b.next(&mut a), message(A, "welcome back"));
}

#[test]
fn a_member_that_moved_is_dialled_at_its_new_address() {
    let mut network = Network::new();
    let mut a = network.start(A, "");
    let _old_port = std::mem::replace(&mut network.0[B], Port::bind(&Url::loopback(0), false).unwrap());
    let mut b = network.start(B, "");
    b.links.send(Member::new(A), Bytes::from("I have moved").into(), false);
    assert_eq!(a.next(&mut b), message(B, "I have moved"));
    a.links.relocate(Member::new(B), &network.0[B].url().to_string());
    assert_eq!(a.next(&mut b), link(B, true));
}

#[test]
fn a_node_with_other_settings_is_refused() {
    for flags in
        ["--initial-cluster-token other", "--fsync-window 0", "--initial-cluster d=h:1,e=h:2", "--name c"]
    {
        let network = Network::new();
        let (mut a, mut b) = (network.start(A, ""), network.start(B, flags));
        a.links.send(Member::new(B), Bytes::from("for b").into(), false);
        run_until(&mut a, &mut b, |_, b| b.refused() > 1);
        assert!(b.events.is_empty() && !a.links.peers[B].up.get(), "{flags}");
    }
}

#[test]
fn garbage_on_the_port_changes_nothing() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    let url = network.0[A].url();
    a.runtime.block_on(async {
        let mut framed = Vec::new();
        frame::write(&mut framed, &["not a greeting".into()]).await.unwrap();
        for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xFF; 4096], &[0; 16], &framed] {
            let mut stream = crate::net::connect(&url).await.unwrap();
            stream.write_all(garbage).await.unwrap();
            assert!(stream.read_u8().await.is_err(), "it is closed without a word");
        }
    });
    assert_eq!(a.refused(), 4);
    b.links.send(Member::new(A), Bytes::from("still here").into(), false);
    assert_eq!(a.next(&mut b), message(B, "still here"));
}
