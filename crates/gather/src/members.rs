//! Asking every node about its queries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::timeout;
use windlass_catalog::Member;
use windlass_peer::{Address, CallError, Service};

use crate::Reader;

const PATIENCE: Duration = Duration::from_secs(2);

/// A node's name, and its reply or why there is none.
pub type NodeReply = (String, Result<Bytes, String>);

impl Reader {
    /// For a request that only this member can answer, and that may be repeated. A call is given up when its member is
    /// sidelined, which takes no more than a short stall.
    pub(crate) async fn call_past_verdict(
        &self,
        to: &Address,
        service: Service,
        request: Bytes,
    ) -> Result<Bytes, CallError> {
        match self.network.call(to, service, request.clone()).await {
            Err(CallError::Lost(_)) => self.network.call(to, service, request).await,
            outcome => outcome,
        }
    }

    /// It goes by this node's catalog, so that it works while the store does not.
    pub async fn ask_every_node(&self, request: Bytes) -> Vec<NodeReply> {
        self.ask_members(self.nodes(), request).await
    }

    pub fn other_nodes(&self) -> Vec<Arc<Member>> {
        self.nodes().into_iter().filter(|it| it.incarnation != self.log.incarnation()).collect()
    }

    pub async fn ask_members(&self, members: Vec<Arc<Member>>, request: Bytes) -> Vec<NodeReply> {
        let calls = members.into_iter().map(|member| {
            let request = request.clone();
            async move {
                let address = member.peer_address.as_str().into();
                let reply =
                    timeout(PATIENCE, self.call_past_verdict(&address, Service::Queries, request)).await;
                let reply = reply.map_err(|_| "it does not answer".to_owned());
                (member.name.clone(), reply.and_then(|reply| reply.map_err(|error| error.to_string())))
            }
        });
        join_all(calls).await
    }
}
