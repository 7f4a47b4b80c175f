//! Asking every node about its queries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::timeout;
use windlass_catalog::Member;
use windlass_peer::Service;

use crate::Reader;

const PATIENCE: Duration = Duration::from_secs(2);

/// A node's name, and its reply or why there is none.
pub type NodeReply = (String, Result<Bytes, String>);

impl Reader {
    /// It goes by this node's catalog, so that it works while the store does not.
    pub async fn ask_every_node(&self, request: Bytes) -> Vec<NodeReply> {
        self.ask_members(self.nodes(), request).await
    }

    pub async fn ask_members(&self, members: Vec<Arc<Member>>, request: Bytes) -> Vec<NodeReply> {
        let calls = members.into_iter().map(|member| {
            let request = request.clone();
            async move {
                let address = member.peer_address.as_str().into();
                let reply = timeout(PATIENCE, self.network.call(&address, Service::Queries, request)).await;
                let reply = reply.map_err(|_| "it does not answer".to_owned());
                (member.name.clone(), reply.and_then(|reply| reply.map_err(|error| error.to_string())))
            }
        });
        join_all(calls).await
    }
}
