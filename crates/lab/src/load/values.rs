//! What a load's values are made of.

use fastrand::Rng;
use std::io::Write;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Values {
    /// Bytes that cannot be compressed
    Random,
    /// The text of service records, whose names repeat and whose ids do not
    Json,
}

impl Values {
    pub(super) fn fill(self, mut value: &mut [u8], random: &mut Rng) {
        match self {
            Values::Random => random.fill(value),
            // The last record is cut off where the value ends.
            Values::Json => while write_record(&mut value, random).is_ok() {},
        }
    }
}

fn write_record(out: &mut impl Write, random: &mut Rng) -> std::io::Result<()> {
    let service = ["billing", "search", "gateway", "scheduler", "inventory"][random.usize(..5)];
    let phase = ["Running", "Running", "Pending", "Draining"][random.usize(..4)];
    let (id, address, port) = (random.u64(..), std::net::Ipv4Addr::from(random.u32(..)), random.u16(1024..));
    let (zone, generation, renewed) =
        (random.u8(1..4), random.u16(..500), random.u32(1_700_000_000..1_800_000_000));
    write!(
        out,
        r#"{{"kind":"Instance","id":"{id:016x}","labels":{{"service":"{service}","zone":"zone-{zone}"}},"#
    )?;
    write!(out, r#""endpoint":{{"address":"{address}","port":{port},"protocol":"TCP"}},"#)?;
    write!(out, r#""status":{{"phase":"{phase}","generation":{generation},"renewedAt":{renewed}}}}},"#)
}
