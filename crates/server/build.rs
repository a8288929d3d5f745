//! Generates the wire's types from `proto/`, without `protoc`.

use prost::Message;
use protox::prost_reflect::prost_types::field_descriptor_proto::Type;
use std::path::PathBuf;

const FILES: [&str; 9] = [
    "etcd/rpc.proto",
    "etcd/v3election.proto",
    "etcd/v3lock.proto",
    "grpc/health.proto",
    "caulk/backup.proto",
    "caulk/disk.proto",
    "caulk/keepers.proto",
    "caulk/log.proto",
    "caulk/upgrade.proto",
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut descriptors = protox::compile(FILES, ["proto"])?;
    // Comments would become doc tests, and would fill the descriptors that the JSON gateway loads.
    for file in &mut descriptors.file {
        file.source_code_info = None;
    }
    let out = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(out.join("descriptors.bin"), descriptors.encode_to_vec())?;
    // In gRPC, etcd takes any bytes for a password, and prost would refuse those that are not UTF-8. In JSON it stays text.
    let fields = descriptors.file.iter_mut().flat_map(|it| &mut it.message_type).flat_map(|it| &mut it.field);
    fields.filter(|field| field.name() == "password").for_each(|field| field.set_type(Type::Bytes));
    tonic_prost_build::configure().bytes(".").build_server(false).compile_fds(descriptors)?;
    Ok(())
}
