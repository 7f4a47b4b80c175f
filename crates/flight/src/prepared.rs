//! Prepared statements. Nothing is prepared: the handle is the query, and binding returns a new handle.

use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::decode::FlightRecordBatchStream;
use arrow_flight::error::FlightError;
use arrow_flight::sql::{ActionCreatePreparedStatementResult, Command, DoPutPreparedStatementResult};
use arrow_flight::{FlightData, IpcMessage, PutResult, SchemaAsIpc};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use tonic::metadata::MetadataMap;
use tonic::{Status, Streaming};

use crate::service::{Flight, command};
use crate::ticket::QueryTicket;
use crate::{malformed, status};

impl Flight {
    pub(crate) async fn prepare(
        &self,
        sql: String,
        headers: &MetadataMap,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        let prepared_statement_handle = QueryTicket::new(sql.clone()).encode();
        let request = QueryTicket::new(sql).into_request(headers)?;
        let description = self.engine.describe(&*self.source, request).await.map_err(status)?;
        // A parameter takes whatever type it is given, for which Flight SQL's word is the null type.
        let parameters =
            description.parameters.iter().map(|name| Field::new(format!("${name}"), DataType::Null, true));
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle,
            dataset_schema: schema_bytes(&description.schema)?,
            parameter_schema: schema_bytes(&Schema::new(parameters.collect::<Vec<_>>()))?,
        })
    }
}

pub(crate) fn schema_bytes(schema: &Schema) -> Result<Bytes, Status> {
    let message = IpcMessage::try_from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()));
    message.map(|message| message.0).map_err(|error| Status::internal(error.to_string()))
}

/// Answers a `DoPut` of a prepared statement's parameters.
pub(crate) async fn bind(mut messages: Streaming<FlightData>) -> Result<PutResult, Status> {
    let first = messages.try_next().await?.ok_or_else(|| malformed("an empty DoPut"))?;
    let descriptor =
        first.flight_descriptor.as_ref().ok_or_else(|| malformed("a DoPut without a descriptor"))?;
    let Command::CommandPreparedStatementQuery(statement) = command(&descriptor.cmd)? else {
        return Err(Status::unimplemented("Flight only reads: write line protocol over HTTP"));
    };
    let mut ticket = QueryTicket::decode(&statement.prepared_statement_handle)?;
    let messages = stream::iter([Ok(first)])
        .chain(messages)
        .try_filter(|data| std::future::ready(!data.data_header.is_empty()));
    let mut batches = FlightRecordBatchStream::new_from_flight_data(messages.map_err(FlightError::from));
    let mut rows = 0;
    while let Some(batch) = batches.try_next().await.map_err(malformed)? {
        rows += batch.num_rows();
        match rows {
            1 if batch.num_rows() == 1 => ticket.bind(&batch)?,
            0 | 1 => {}
            _ => return Err(Status::invalid_argument("bind one row of parameters at a time")),
        }
    }
    let result = DoPutPreparedStatementResult { prepared_statement_handle: Some(ticket.encode()) };
    Ok(PutResult { app_metadata: result.encode_to_vec().into() })
}
