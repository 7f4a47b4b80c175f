//! Prepared statements. Nothing is prepared: the handle is the query, and binding returns a new handle.

use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::decode::FlightRecordBatchStream;
use arrow_flight::error::FlightError;
use arrow_flight::sql::{
    ActionCreatePreparedStatementResult, Command, DoPutPreparedStatementResult, DoPutUpdateResult,
};
use arrow_flight::{FlightData, IpcMessage, PutResult, SchemaAsIpc};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use tonic::metadata::MetadataMap;
use tonic::{Status, Streaming};
use windlass_sql::numeric::sent_schema;
use windlass_sql::{Error, Params, is_change};

use crate::parameters::params;
use crate::service::{Flight, command};
use crate::ticket::{QueryTicket, database};
use crate::{malformed, status};

impl Flight {
    pub(crate) async fn prepare(
        &self,
        sql: String,
        headers: &MetadataMap,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        let mut handle = QueryTicket::new(sql.clone());
        let request = QueryTicket::new(sql).into_request(headers)?;
        let mut description = self.engine.describe(&*self.source, request).await.map_err(status)?;
        // JDBC knows an update by its having no columns.
        if is_change(&handle.sql_query) {
            description.schema = Ok(Schema::empty().into());
        }
        if !description.parameters.is_empty() {
            let env = self.engine.env();
            handle.statement = Some(format!("{:016x}{:016x}", env.random(), env.random()));
        }
        // A parameter takes whatever type it is given, for which Flight SQL's word is the null type.
        let parameters =
            description.parameters.iter().map(|name| Field::new(format!("${name}"), DataType::Null, true));
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle: handle.encode().into(),
            // The protocol asks for a best guess, and allows none.
            dataset_schema: description
                .schema
                .map_or(Ok(Bytes::new()), |schema| schema_bytes(&sent_schema(&schema)))?,
            parameter_schema: schema_bytes(&Schema::new(parameters.collect::<Vec<_>>()))?,
        })
    }

    /// The ticket to run in place of `handle`, whose client may have bound values and kept it all the same.
    pub(crate) async fn with_bound_values(
        &self,
        handle: Bytes,
        headers: &MetadataMap,
    ) -> Result<Bytes, Status> {
        let QueryTicket { statement, binding, .. } = QueryTicket::decode(&handle)?;
        if let Some(binding) = binding {
            self.engine
                .spend(&*self.source, &database(headers).unwrap_or_default(), binding)
                .await
                .map_err(status)?;
        }
        let Some(statement) = statement else { return Ok(handle) };
        let bound =
            self.engine.take_binding(&*self.source, &database(headers)?, statement).await.map_err(status)?;
        Ok(bound.map_or(handle, Bytes::from))
    }

    /// Answers a `DoPut` of a prepared statement's parameters, of an update, or of rows to save.
    pub(crate) async fn bind(
        &self,
        mut messages: Streaming<FlightData>,
        headers: &MetadataMap,
    ) -> Result<PutResult, Status> {
        let no_rows =
            || PutResult { app_metadata: DoPutUpdateResult { record_count: 0 }.encode_to_vec().into() };
        // ADBC sends not even its descriptor for a frame without batches.
        let Some(first) = messages.try_next().await? else { return Ok(no_rows()) };
        let descriptor =
            first.flight_descriptor.as_ref().ok_or_else(|| malformed("a DoPut without a descriptor"))?;
        let (handle, is_update) = match command(&descriptor.cmd)? {
            Command::CommandPreparedStatementQuery(it) => (it.prepared_statement_handle, false),
            Command::CommandPreparedStatementUpdate(it) => (it.prepared_statement_handle, true),
            Command::CommandStatementUpdate(it) => {
                return self.update(QueryTicket::new(it.query).into_request(headers)?).await;
            }
            Command::CommandStatementIngest(it) => {
                return self.ingest(it, stream::iter([Ok(first)]).chain(messages), headers).await;
            }
            other => return Err(Status::unimplemented(format!("{} is not supported", other.type_url()))),
        };
        let mut ticket = QueryTicket::decode(&handle)?;
        let messages = stream::iter([Ok(first)])
            .chain(messages)
            .try_filter(|data| std::future::ready(!data.data_header.is_empty()));
        let mut batches = FlightRecordBatchStream::new_from_flight_data(
            messages.map(|data| uncompressed(data?)).map_err(FlightError::from),
        );
        // The handle holds the values of its last run.
        let mut rows = 0;
        ticket.params = Params::default();
        while let Some(batch) = batches.try_next().await.map_err(malformed)? {
            rows += batch.num_rows();
            match rows {
                1 if batch.num_rows() == 1 => ticket.params = params(&batch)?,
                0 | 1 => {}
                _ => return Err(Status::invalid_argument("bind one row of parameters at a time")),
            }
        }
        // Drivers send no columns for a statement without parameters.
        if rows == 0 && batches.schema().is_some_and(|it| !it.fields().is_empty()) {
            return match is_update {
                true => Ok(no_rows()),
                false => Err(Status::invalid_argument("bind one row of parameters: this batch has none")),
            };
        }
        if is_update {
            return self.update(ticket.into_request(headers)?).await;
        }
        let (source, database) = (&*self.source, database(headers).unwrap_or_default());
        if let Some(id) = ticket.statement.take() {
            let kept = self.engine.keep_binding(source, &database, id, ticket.clone().encode()).await;
            if let Err(error @ Error::Unavailable(_)) = kept
                && !takes_new_handle(headers)
            {
                return Err(status(error));
            }
        }
        ticket.binding = Some(self.engine.allow_one_run(source, &database).await);
        let bound = ticket.encode();
        let result = DoPutPreparedStatementResult { prepared_statement_handle: Some(bound.into()) };
        Ok(PutResult { app_metadata: result.encode_to_vec().into() })
    }
}

/// Whether the client is known to go on with the handle that holds its values.
fn takes_new_handle(headers: &MetadataMap) -> bool {
    headers.get("user-agent").is_some_and(|agent| agent.as_bytes().starts_with(b"ADBC"))
}

pub(crate) fn schema_bytes(schema: &Schema) -> Result<Bytes, Status> {
    let message = IpcMessage::try_from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()));
    message.map(|message| message.0).map_err(|error| Status::internal(error.to_string()))
}

/// Decompressing would allocate whatever size the client claims, and one row has no need of it.
fn uncompressed(data: FlightData) -> Result<FlightData, Status> {
    let header = arrow::ipc::root_as_message(&data.data_header).map_err(malformed)?;
    let batch = header.header_as_record_batch().or_else(|| header.header_as_dictionary_batch()?.data());
    match batch.and_then(|batch| batch.compression()) {
        None => Ok(data),
        Some(_) => Err(Status::invalid_argument("send parameters uncompressed")),
    }
}
