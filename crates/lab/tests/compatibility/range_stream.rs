//! RangeStream must add up to what Range answers. The etcd that we can install is too old to compare with.

use crate::tools::{cluster, connect};
use caulk_server::proto::etcdserverpb::{self as pb, kv_client::KvClient, request_op::Request};
use prost::Message;
use tonic::transport::Channel;
use tonic::{Code, Streaming};

/// etcd's default, and ours, for `--max-request-bytes`.
const MESSAGE_BYTES: usize = 3 << 19;

async fn put_all(kv: &mut KvClient<Channel>, keys: std::ops::Range<usize>, value_bytes: usize) {
    let put = |n: &usize| {
        let (key, value) = (format!("k{n:05}").into(), vec![*n as u8; value_bytes].into());
        pb::RequestOp {
            request: Some(Request::RequestPut(pb::PutRequest { key, value, ..Default::default() })),
        }
    };
    for batch in keys.collect::<Vec<_>>().chunks((1_000_000 / value_bytes).min(100)) {
        kv.txn(pb::TxnRequest { success: batch.iter().map(put).collect(), ..Default::default() })
            .await
            .unwrap();
    }
}

fn everything() -> pb::RangeRequest {
    pb::RangeRequest { key: "k".into(), range_end: "l".into(), ..Default::default() }
}

/// Merges the rest of a stream into `whole`, as protobuf merges messages.
async fn merge(
    mut pages: Streaming<pb::RangeStreamResponse>,
    mut whole: pb::RangeResponse,
) -> pb::RangeResponse {
    while let Some(page) = pages.message().await.unwrap() {
        assert!(whole.header.is_none() && whole.count == 0 && !whole.more, "only the last has these");
        assert!(page.encoded_len() < MESSAGE_BYTES * 11 / 10);
        whole.merge(&page.range_response.unwrap().encode_to_vec()[..]).unwrap();
    }
    whole
}

#[tokio::test]
async fn the_messages_add_up_to_the_range_at_one_revision() {
    let cluster = cluster();
    let follower = (cluster.wait_for_leader().unwrap() + 1) % 5;
    let mut kv =
        KvClient::new(connect(cluster[follower].endpoint()).await).max_decoding_message_size(usize::MAX);
    put_all(&mut kv, 0..3000, 10).await;
    put_all(&mut kv, 3000..3100, 200_000).await;

    for request in [
        everything(),
        pb::RangeRequest { limit: 10, ..everything() },
        pb::RangeRequest { limit: 3050, serializable: true, ..everything() },
        pb::RangeRequest { limit: 3100, keys_only: true, ..everything() },
        pb::RangeRequest { limit: -1, revision: 20, ..everything() },
        pb::RangeRequest { count_only: true, ..everything() },
        pb::RangeRequest { key: "k00007".into(), ..Default::default() },
        pb::RangeRequest { key: "none".into(), ..Default::default() },
    ] {
        let expected = kv.range(request.clone()).await.unwrap().into_inner();
        let pages = kv.range_stream(request.clone()).await.unwrap().into_inner();
        assert!(merge(pages, Default::default()).await == expected, "{request:?}");
    }

    // 20 MB do not fit in the connection's window, so the last pages are read after this write.
    let expected = kv.range(everything()).await.unwrap().into_inner();
    let mut pages = kv.range_stream(everything()).await.unwrap().into_inner();
    let first = pages.message().await.unwrap().unwrap().range_response.unwrap();
    put_all(&mut KvClient::new(connect(cluster[follower].endpoint()).await), 3050..3150, 10).await;
    assert!(merge(pages, first).await == expected);

    kv.compact(pb::CompactionRequest { revision: 30, physical: false }).await.unwrap();
    for (request, code) in [
        (pb::RangeRequest { revision: 20, ..everything() }, Code::OutOfRange),
        (pb::RangeRequest { revision: 1 << 40, ..everything() }, Code::OutOfRange),
        (pb::RangeRequest { sort_order: 2, ..everything() }, Code::Unimplemented),
        (pb::RangeRequest { min_mod_revision: 5, ..everything() }, Code::Unimplemented),
        (pb::RangeRequest::default(), Code::InvalidArgument),
    ] {
        let first = async { kv.range_stream(request).await?.into_inner().message().await };
        assert_eq!(first.await.unwrap_err().code(), code);
    }
}
