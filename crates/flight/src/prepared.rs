//! Prepared statements. Nothing is prepared: the handle is the query, and binding returns a new handle.

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::writer::IpcWriteOptions;
use arrow::json::LineDelimitedWriter;
use arrow_flight::decode::FlightRecordBatchStream;
use arrow_flight::error::FlightError;
use arrow_flight::sql::{ActionCreatePreparedStatementResult, Command, DoPutPreparedStatementResult};
use arrow_flight::{FlightData, IpcMessage, PutResult, SchemaAsIpc};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use serde_json::{Map, Value};
use tonic::metadata::MetadataMap;
use tonic::{Status, Streaming};

use crate::bindings::Bindings;
use crate::service::{Flight, command};
use crate::ticket::QueryTicket;
use crate::{malformed, status};

impl Flight {
    pub(crate) async fn prepare(
        &self,
        sql: String,
        headers: &MetadataMap,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        let statement =
            Some(format!("{:016x}{:016x}", self.engine.env().random(), self.engine.env().random()));
        let prepared_statement_handle = QueryTicket { statement, ..QueryTicket::new(sql.clone()) }.encode();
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
pub(crate) async fn bind(
    mut messages: Streaming<FlightData>,
    bindings: &Bindings,
) -> Result<PutResult, Status> {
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
    let mut batches = FlightRecordBatchStream::new_from_flight_data(
        messages.map(|data| uncompressed(data?)).map_err(FlightError::from),
    );
    let mut rows = 0;
    while let Some(batch) = batches.try_next().await.map_err(malformed)? {
        rows += batch.num_rows();
        match rows {
            1 if batch.num_rows() == 1 => ticket.params = params(&batch)?,
            0 | 1 => {}
            _ => return Err(Status::invalid_argument("bind one row of parameters at a time")),
        }
    }
    let has_own_handle = ticket.statement.take().is_some();
    let bound = ticket.encode();
    if has_own_handle {
        bindings.remember(statement.prepared_statement_handle, bound.clone());
    }
    let result = DoPutPreparedStatementResult { prepared_statement_handle: Some(bound) };
    Ok(PutResult { app_metadata: result.encode_to_vec().into() })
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

/// The values of `row`, by position and by name. Times become strings, which SQL compares with times.
fn params(row: &RecordBatch) -> Result<Value, Status> {
    let (mut by_name, mut by_position) = (Map::new(), Map::new());
    for (field, column) in row.schema_ref().fields().iter().zip(row.columns()) {
        // `flightsql-dbapi` sends each value as a union of all types.
        let column = column.as_union_opt().map_or_else(|| column.clone(), |union| union.value(0));
        if column.data_type().is_nested() {
            return Err(Status::invalid_argument(format!(
                "a parameter cannot be of type {}",
                column.data_type()
            )));
        }
        let mut json = LineDelimitedWriter::new(Vec::new());
        json.write(&RecordBatch::try_from_iter([("value", column)]).map_err(malformed)?)
            .map_err(malformed)?;
        let value = serde_json::from_slice::<Value>(&json.into_inner()).map_err(malformed)?["value"].take();
        by_name.insert(field.name().trim_start_matches('$').into(), value.clone());
        by_position.insert((by_position.len() + 1).to_string(), value);
    }
    // Positions win, because some drivers name their columns 0, 1 and so on.
    Ok(by_name.into_iter().chain(by_position).collect())
}
