//! Renewals of leases, beside a flood of writes from their own address.

use super::Settings;
use super::tests::{framed, grpc, port};
use crate::admission::Resource;
use crate::handle::Input;
use crate::proto::etcdserverpb::LeaseKeepAliveRequest;
use http_body_util::BodyExt;

/// H665.
#[tokio::test]
async fn a_renewal_reaches_the_node_while_its_address_has_no_room_for_requests() {
    let in_grpc = grpc("Lease/LeaseKeepAlive", framed(LeaseKeepAliveRequest { id: 7 }));
    let in_json = http::Request::post("/v3/lease/keepalive").body(r#"{"ID":7}"#.into()).unwrap();
    for request in [in_grpc, in_json] {
        let service = port(Settings::default());
        let account = &service.0.client.account;
        let _flood = Vec::from_iter(std::iter::from_fn(|| account.claim(Resource::RequestBytes, 1 << 20)));
        let node = async {
            let mut inputs = Vec::new();
            while !matches!(inputs[..], [Input::Request(..)]) {
                tokio::task::yield_now().await;
                service.0.backend.handle.0.inbox.collect(&mut inputs);
            }
        };
        tokio::select! {
            () = node => {}
            _ = async { service.call(request).await.into_body().collect().await } => panic!("it was refused"),
        }
    }
}
