//! The node's errors, as etcd words them. Clients match on the text, so nothing may be added to it.

use caulk_node::{Error, kv};
use tonic::{Code, Status};

pub fn status(error: Error) -> Status {
    let code = match error {
        Error::Kv(error) => kv_code(error),
        Error::NoLeader | Error::LeaderChanged | Error::TimedOut => Code::Unavailable,
        Error::NotLeader => Code::FailedPrecondition,
        Error::Overloaded | Error::NoSpace => Code::ResourceExhausted,
        Error::Lost => Code::DataLoss,
        // etcd has no such limit. The code is that of gRPC's own for a response.
        Error::TooLargeToForward => return Status::resource_exhausted(format!("caulk: {error}")),
        // Only the log service gives these.
        Error::Trimmed { .. } => return Status::out_of_range(format!("caulk: {error}")),
        Error::Contradicted => return Status::failed_precondition(format!("caulk: {error}")),
    };
    etcd(code, error)
}

fn kv_code(error: kv::Error) -> Code {
    use kv::Error::*;
    match error {
        Compacted | FutureRevision | LeaseTtlTooLarge => Code::OutOfRange,
        LeaseNotFound => Code::NotFound,
        LeaseExists => Code::FailedPrecondition,
        EmptyKey | KeyNotFound | ValueProvided | LeaseProvided | TooManyOps | DuplicateKey => {
            Code::InvalidArgument
        }
    }
}

pub fn etcd(code: Code, text: impl std::fmt::Display) -> Status {
    Status::new(code, format!("etcdserver: {text}"))
}
