//! What the steward asks of shard owners: their loads, and a flush before a move.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use windlass_base::{DecodeError, Env, Reader, ShardId, Writer};
use windlass_catalog::{Member, Position};
use windlass_peer::{Network, Service};
use windlass_shard::Shards;

use crate::placement::Load;

const LOADS: u8 = 0;
const FLUSH: u8 = 1;
/// Neither request is needed for correctness, so the steward goes on without an answer after this.
const PATIENCE: Duration = Duration::from_secs(2);
/// The flushes of one wave of moves begin over this long at most.
const FLUSH_SPREAD: Duration = Duration::from_millis(400);

pub(crate) fn serve(env: &Env, network: &dyn Network, shards: Shards) {
    let handler = move |request: Bytes| {
        let shards = shards.clone();
        async move { answer(&shards, &request).await.unwrap_or_default() }
    };
    network.serve(env, Service::Placement, Arc::new(handler));
}

async fn answer(shards: &Shards, request: &[u8]) -> Result<Bytes, DecodeError> {
    let mut reader = Reader::new(request);
    match reader.u8()? {
        LOADS => {
            let loads = shards.loads().into_iter().map(|load| {
                (
                    load.shard,
                    Load { points_per_second: load.points_per_second as u64, split_at: load.split_at },
                )
            });
            Ok(encode_loads(&loads.collect::<Vec<_>>()))
        }
        FLUSH => {
            shards.flush(&reader.list(Reader::varint)?, FLUSH_SPREAD).await;
            Ok(Bytes::new())
        }
        _ => Err(DecodeError("unknown placement request")),
    }
}

/// The loads of a member's shards, or none if it does not say.
pub(crate) async fn loads(network: &dyn Network, member: &Member) -> Vec<(ShardId, Load)> {
    let reply = call(network, member, vec![LOADS]).await;
    reply.and_then(|reply| decode_loads(&reply).ok()).unwrap_or_default()
}

/// Has a member flush, so that the next owner has little to replay. Returns whether it answered.
pub(crate) async fn flush(network: &dyn Network, member: &Member, shards: &[ShardId]) -> bool {
    let mut request = vec![FLUSH];
    request.put_list(shards, |out, shard| out.put_varint(*shard));
    call(network, member, request).await.is_some()
}

async fn call(network: &dyn Network, member: &Member, request: Vec<u8>) -> Option<Bytes> {
    let address = member.peer_address.as_str().into();
    timeout(PATIENCE, network.call(&address, Service::Placement, request.into())).await.ok()?.ok()
}

fn encode_loads(loads: &[(ShardId, Load)]) -> Bytes {
    let mut out = Vec::new();
    out.put_list(loads, |out, (shard, load)| {
        out.put_varint(*shard);
        out.put_varint(load.points_per_second);
        out.put_option(load.split_at, |out, at| {
            out.put_varint(at.table);
            out.put_u64(at.hash);
        });
    });
    out.into()
}

fn decode_loads(bytes: &[u8]) -> Result<Vec<(ShardId, Load)>, DecodeError> {
    Reader::new(bytes).list(|reader| {
        let (shard, points_per_second) = (reader.varint()?, reader.varint::<u32>()?.into());
        let split_at = reader.option(|reader| Ok(Position::new(reader.varint()?, reader.u64()?)))?;
        Ok((shard, Load { points_per_second, split_at }))
    })
}

#[cfg(test)]
mod tests {
    use windlass_base::TableId;

    use super::*;

    #[test]
    fn the_encoding_is_pinned() {
        let loads =
            vec![(ShardId(3), Load { points_per_second: 4, split_at: Some(Position::new(TableId(5), 6)) })];
        assert_eq!(encode_loads(&loads), &[1, 3, 4, 1, 5, 6, 0, 0, 0, 0, 0, 0, 0][..]);
        assert_eq!(decode_loads(&encode_loads(&loads)), Ok(loads));
    }
}
