//! Flight SQL's bulk ingest, which ADBC sends. Its messages are those of an Arrow stream.

use arrow_flight::sql::{CommandStatementIngest, DoPutUpdateResult, TableExistsOption, TableNotExistOption};
use arrow_flight::{FlightData, PutResult};
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use tonic::Status;
use tonic::metadata::MetadataMap;
use windlass_sql::{CATALOG, is_plain_schema};

use crate::Flight;
use crate::ticket::database;

/// What a message of a stream begins with, before the length of its header. A length of 0 ends the stream.
const MARKER: [u8; 4] = [0xff; 4];

pub struct Ingest {
    pub database: String,
    pub table: String,
    pub may_create: bool,
    pub may_append: bool,
    /// An Arrow IPC stream.
    pub body: BoxStream<'static, Result<Bytes, Status>>,
}

/// Saves rows for this service's caller.
#[async_trait]
pub trait Loader: Send + Sync {
    /// Gives how many they were.
    async fn load(&self, ingest: Ingest) -> Result<u64, Status>;
}

impl Flight {
    pub(crate) async fn ingest(
        &self,
        command: CommandStatementIngest,
        messages: impl Stream<Item = Result<FlightData, Status>> + Send + 'static,
        headers: &MetadataMap,
    ) -> Result<PutResult, Status> {
        let CommandStatementIngest {
            table_definition_options,
            table,
            schema,
            catalog,
            temporary,
            transaction_id,
            options,
        } = command;
        let modes = table_definition_options.unwrap_or_default();
        let refusals = [
            (temporary, "a temporary table"),
            (transaction_id.is_some_and(|it| !it.is_empty()), "a transaction"),
            (!options.is_empty(), "an option of the ingest"),
            (
                schema.is_some_and(|it| !it.is_empty() && !is_plain_schema(&it)),
                "another schema than the default",
            ),
            (
                modes.if_exists() == TableExistsOption::Replace,
                "the mode replace (drop the table, and then create it)",
            ),
        ];
        if let Some((_, what)) = refusals.into_iter().find(|it| it.0) {
            return Err(Status::unimplemented(format!("{what} is not supported")));
        }
        let parts = |data: FlightData| {
            let length = data.data_header.len() as u32;
            let start = Bytes::from([MARKER, length.to_le_bytes()].concat());
            stream::iter([start, data.data_header, data.data_body]).map(Ok)
        };
        let messages = messages.try_filter(|data| std::future::ready(!data.data_header.is_empty()));
        let ingest = Ingest {
            database: catalog
                .filter(|it| !it.is_empty() && it != CATALOG)
                .map_or_else(|| database(headers), Ok)?,
            table,
            may_create: modes.if_not_exist() != TableNotExistOption::Fail,
            may_append: modes.if_exists() != TableExistsOption::Fail,
            body: messages.chain(stream::iter([Ok(FlightData::new())])).map_ok(parts).try_flatten().boxed(),
        };
        let result = DoPutUpdateResult { record_count: self.changes()?.loader.load(ingest).await? as i64 };
        Ok(PutResult { app_metadata: result.encode_to_vec().into() })
    }
}
