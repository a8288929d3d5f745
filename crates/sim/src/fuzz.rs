//! Fuzz targets for the bytes that reach a node from its disk and its peers. Each asks only that nothing panics.
//!
//! Random bytes never get past a checksum. So an input is a list of edits to something real, taken from a
//! simulated cluster in mid-work, and the checksum is then made good. `fuzz/` runs these under libFuzzer.

use super::fault_kinds::Kill;
use super::keepers::WithKeepers;
use super::outcome::{Check, Stop};
use super::panics;
use super::process::Input;
use super::setup::Climate;
use super::trace::Detail;
use super::world::World;
use crate::nodes::NodeId;
use caulk_node::kv::{Effects, Loader, Store};
use caulk_storage::{ClusterId, Disk};
use std::sync::Arc;

/// A message between two nodes: consensus, its entries and chunks, or a forwarded request.
pub fn peer(input: &[u8]) {
    in_world(input, |world, choice, edits| {
        world.run_until(world.patience(), |_, _| true)?;
        let mut packets: Vec<_> = world.running().iter().flat_map(|member| world.intercept(member)).collect();
        if let Some(position) = choice.checked_rem(packets.len()) {
            let mut body = packets[position].message.to_vec();
            body.truncate(body.len() - 8);
            edit(&mut body, edits);
            body.extend(caulk_node::message_checksum(&body));
            packets[position].message = body.into();
        }
        packets.into_iter().for_each(|packet| world.deliver(packet.to, Input::Message(packet)));
        Ok(())
    });
}

/// Any file of a data directory, as a boot and `caulk inspect` read it.
pub fn disk(input: &[u8]) {
    in_world(input, |world, choice, edits| {
        let member = NodeId::new(0);
        world.kill(member, Kill::Crash)?;
        let disk = world[member].host.disk.clone();
        let mut files = Vec::new();
        disk.visit(|name, _, bytes| files.push((name.to_owned(), bytes.to_vec())));
        if let Some(position) = (choice / 2).checked_rem(files.len()) {
            let (name, mut bytes) = files.swap_remove(position);
            edit(&mut bytes, edits);
            reseal(&mut bytes, &name, world.oracle.cluster());
            world[member].host.state().is_forged = true;
            let file = disk.open(&name).expect("it was listed");
            file.set_len(0).and_then(|()| file.write(0, &bytes)).expect("memory does not fail");
        }
        if choice % 2 == 1 {
            world[member].host.state().reboot();
        }
        _ = caulk_storage::inspect(disk as Arc<dyn Disk>, caulk_node::Versions::SUPPORTED);
        world.start_all(world.setup.everyone())
    });
}

/// The chunks of a checkpoint and then the payloads of entries, each after its length.
pub fn state(mut input: &[u8]) {
    let mut parts = std::iter::from_fn(|| {
        let (&length, rest) = input.split_first()?;
        let part;
        (part, input) = rest.split_at_checked(length.into())?;
        Some(part)
    });
    let mut loader = Loader::default();
    let loaded = parts.by_ref().take_while(|part| !part.is_empty()).try_for_each(|chunk| loader.push(chunk));
    let mut store: Store = loaded.and_then(|()| loader.finish()).unwrap_or_default();
    for effects in parts.filter_map(|payload| Effects::decode(payload).ok()) {
        _ = store.apply(&effects, |_| {});
    }
    store.chunks(64).for_each(drop);
}

/// The first two bytes choose a world and the third what to edit in it. What a forgery does to the promises
/// is not the question here, so the oracle may end the run.
fn in_world(input: &[u8], forge: impl FnOnce(&mut World, usize, &[u8]) -> Check) {
    let Some((&[low, high, choice], edits)) = input.split_first_chunk() else { return };
    let result = panics::capture(|| {
        let mut world = World::from_seed(
            u16::from_le_bytes([low, high]).into(),
            Climate::Usual,
            WithKeepers::default(),
            Default::default(),
            Detail::Off,
        );
        world.found()?;
        world.add_first_keepers()?;
        world.suffer_episodes(3)?;
        forge(&mut world, choice.into(), edits)?;
        world.run_for(world.setup.config.election_timeout)
    });
    match result {
        Err(panic) | Ok(Err(Stop::Violation(panic))) if panic.contains("panicked") => panic!("{panic}"),
        _ => {}
    }
}

/// Each edit is a place, in two bytes, and a byte to put there or to insert there.
fn edit(bytes: &mut Vec<u8>, edits: &[u8]) {
    for &[low, high, byte] in edits.as_chunks().0 {
        let place = usize::from(u16::from_le_bytes([low, high & 0x7f])) % (bytes.len() + 1);
        match bytes.get_mut(place) {
            Some(old) if high < 0x80 => *old = byte,
            _ => bytes.insert(place, byte),
        }
    }
}

/// Makes the hash of each envelope in a file good again, as `docs/internals/format.md` defines it.
fn reseal(bytes: &mut [u8], name: &str, cluster: ClusterId) {
    let (key, place) = match name.split_once('-') {
        Some(("meta", copy)) => (ClusterId(0), 1 + 8 * copy.parse::<u64>().expect("a copy has a number")),
        Some(("checkpoint", _)) => (cluster, 4),
        _ => (cluster, 3),
    };
    let magics: Vec<_> =
        memchr::memmem::find_iter(bytes, b"caulk\0\0").filter(|&magic| magic >= 16).collect();
    for magic in magics {
        let length = bytes
            .get(magic + 8..)
            .and_then(|rest| rest.first_chunk())
            .map(|&length| usize::from_le_bytes(length));
        if let Some(sealed) = length.and_then(|length| bytes[magic..].get(..length.checked_sub(16)?)) {
            let hash = key.hash(place, sealed);
            bytes[magic - 16..magic].copy_from_slice(&hash.0);
        }
    }
}

#[test]
fn random_inputs_cause_no_panic() {
    let mut rng = crate::disk::Rng::with_seed(0);
    for _ in 0..150 {
        let mut input: Vec<u8> = std::iter::repeat_with(|| rng.u8(..)).take(9).collect();
        (input[4], input[7]) = (input[4] & 0x80, input[7] & 0x81);
        [peer, disk, state].iter().for_each(|target| target(&input));
    }
}
