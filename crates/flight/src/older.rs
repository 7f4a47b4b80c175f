//! Bound values beside nodes of releases 0.4.0 to 0.6.0.
//!
//! Such a node runs a first handle with the values that it was last sent, asks nobody, and tells no peer. So a binding
//! here closes the statement there, as its client could. Whatever such a node holds after that is later than ours.
//! One that cannot be reached is passed over, or these clients would not outlast an upgrade.

use arrow_flight::sql::{
    ActionClosePreparedStatementRequest, CommandPreparedStatementQuery, ProstMessageExt,
};
use arrow_flight::{Action, FlightDescriptor, FlightInfo};
use async_trait::async_trait;
use bytes::Bytes;
use prost::Message;
use tonic::codegen::http::HeaderMap;
use tonic::metadata::MetadataMap;

use crate::service::{CLOSE, Flight};

/// The members of those releases.
#[async_trait]
pub trait OlderNodes: Send + Sync {
    fn are_there(&self) -> bool;

    /// Makes a Flight call at each, with the token in `headers`. Returns the messages of those that replied with one.
    async fn call(&self, method: &str, headers: &HeaderMap, message: &[u8]) -> Vec<Vec<u8>>;
}

impl Flight {
    pub(crate) async fn clear_older_nodes(&self, handle: Bytes, headers: &MetadataMap) {
        let close = ActionClosePreparedStatementRequest { prepared_statement_handle: handle };
        self.call_older("DoAction", headers, Action::new(CLOSE, close.as_any().encode_to_vec())).await;
    }

    pub(crate) async fn has_values_on_an_older_node(&self, handle: &Bytes, headers: &MetadataMap) -> bool {
        let run = CommandPreparedStatementQuery { prepared_statement_handle: handle.clone() };
        let descriptor = FlightDescriptor::new_cmd(run.as_any().encode_to_vec());
        let replies = self.call_older("GetFlightInfo", headers, descriptor).await;
        let infos = replies.iter().filter_map(|reply| FlightInfo::decode(&reply[..]).ok());
        infos.flat_map(|info| info.endpoint).filter_map(|it| it.ticket).any(|it| it.ticket != handle)
    }

    async fn call_older(&self, method: &str, headers: &MetadataMap, message: impl Message) -> Vec<Vec<u8>> {
        let Some(older) = &self.older else { return Vec::new() };
        older.call(method, headers.as_ref(), &message.encode_to_vec()).await
    }
}
