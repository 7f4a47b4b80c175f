//! The gRPC methods.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use arrow_flight::flight_service_server::FlightService;
use arrow_flight::sql::{
    ActionClosePreparedStatementRequest, ActionCreatePreparedStatementRequest, Any, Command, ProstMessageExt,
};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use tonic::{Request, Response, Status, Streaming};
use windlass_sql::numeric::sent_schema;
use windlass_sql::{Engine, Source, in_pieces};

use crate::labels::labelled;
use crate::prepared::schema_bytes;
use crate::ticket::QueryTicket;
use crate::{Changes, Feed, feed, grafana, malformed, metadata, status};

const PREPARE: &str = "CreatePreparedStatement";
const CLOSE: &str = "ClosePreparedStatement";
/// Batches are cut to about this size, safely under the 4 MiB message that gRPC clients accept by default.
const MESSAGE_BYTES: usize = 3 << 20;

type Reply<T> = Result<Response<T>, Status>;
type Many<T> = BoxStream<'static, Result<T, Status>>;

/// The implementation behind [`crate::service`].
pub struct Flight {
    pub(crate) engine: Engine,
    pub(crate) source: Arc<dyn Source>,
    pub(crate) feed: Option<Feed>,
    pub(crate) changes: Option<Changes>,
}

pub(crate) fn command(bytes: &[u8]) -> Result<Command, Status> {
    Command::try_from(Any::decode(bytes).map_err(malformed)?).map_err(malformed)
}

/// The ticket for `command`, if it is a query.
fn query_ticket(command: &Command) -> Option<Bytes> {
    match command {
        Command::CommandStatementQuery(statement) => {
            Some(QueryTicket::new(statement.query.clone()).encode().into())
        }
        Command::CommandPreparedStatementQuery(statement) => {
            Some(statement.prepared_statement_handle.clone())
        }
        _ => None,
    }
}

fn rows(
    schema: SchemaRef,
    batches: impl Stream<Item = Result<RecordBatch, Status>> + Send + 'static,
) -> Many<FlightData> {
    // The encoder would cut by rows, whatever their sizes.
    let encoder =
        FlightDataEncoderBuilder::new().with_schema(schema.clone()).with_max_flight_data_size(usize::MAX);
    let batches = batches
        .map_ok(|batch| stream::iter(in_pieces(batch, MESSAGE_BYTES)).map(Ok::<_, Status>))
        .try_flatten();
    let batches = batches.map(move |batch| Ok::<_, FlightError>(batch?.with_schema(schema.clone())?));
    encoder.build(batches).err_into().boxed()
}

fn these<T: Send + 'static>(items: impl IntoIterator<Item = T, IntoIter: Send + 'static>) -> Reply<Many<T>> {
    Ok(Response::new(stream::iter(items).map(Ok).boxed()))
}

#[async_trait]
impl FlightService for Flight {
    type HandshakeStream = Many<HandshakeResponse>;
    type ListFlightsStream = Many<FlightInfo>;
    type DoGetStream = Many<FlightData>;
    type DoPutStream = Many<PutResult>;
    type DoExchangeStream = Many<FlightData>;
    type DoActionStream = Many<arrow_flight::Result>;
    type ListActionsStream = Many<ActionType>;

    async fn do_get(&self, request: Request<Ticket>) -> Reply<Self::DoGetStream> {
        let (headers, _, Ticket { ticket }) = request.into_parts();
        // A Flight SQL command begins with a newline, a length and a type URL, which JSON cannot.
        if let Ok(command) = command(&ticket) {
            let batch = self.metadata(command, &headers).await?;
            return Ok(Response::new(rows(batch.schema(), stream::iter([Ok(batch)]))));
        }
        if let Some((follow, parameters)) = self.feed.as_ref().zip(feed::parameters(&ticket)) {
            let mut batches = feed::batches(follow(parameters).await?).peekable();
            let schema = batches.peek().expect("the cursor has a row").schema();
            return Ok(Response::new(rows(schema, stream::iter(batches).map(Ok))));
        }
        let mut answer = QueryTicket::decode(&ticket)?.run(self, &headers).await?;
        if grafana::is_asking(&headers) {
            grafana::simplify(&mut answer);
        }
        answer.narrow_numerics().await.map_err(status)?;
        // Grafana shows an error that comes before the schema, and takes a later one for the end of the rows.
        answer.hold_back().await.map_err(status)?;
        let messages = answer.memory.clone().stream(rows(labelled(&answer), answer.batches.map_err(status)));
        Ok(Response::new(messages.map(|message| message.map_err(|error| status(error.into()))?).boxed()))
    }

    /// A query's schema is left out, which the protocol allows. Giving it would mean planning twice, and
    /// clients fail if it differs from the stream's, as it would whenever a column was added in between.
    async fn get_flight_info(&self, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        let (headers, _, descriptor) = request.into_parts();
        let (mut info, command) = (FlightInfo::new(), command(&descriptor.cmd)?);
        let ticket = match query_ticket(&command) {
            Some(ticket) => self.with_bound_values(ticket, &headers).await?,
            None => {
                info.schema = schema_bytes(&*metadata::schema(command)?)?;
                descriptor.cmd.clone()
            }
        };
        let endpoint = FlightEndpoint::new().with_ticket(Ticket { ticket });
        Ok(Response::new(info.with_endpoint(endpoint).with_descriptor(descriptor)))
    }

    async fn get_schema(&self, request: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        let (headers, _, descriptor) = request.into_parts();
        let command = command(&descriptor.cmd)?;
        let schema = match query_ticket(&command) {
            None => metadata::schema(command)?,
            Some(ticket) => {
                let request = QueryTicket::decode(&ticket)?.into_request(&headers)?;
                self.engine.describe(&*self.source, request).await.and_then(|it| it.schema).map_err(status)?
            }
        };
        Ok(Response::new(SchemaResult { schema: schema_bytes(&sent_schema(&schema))? }))
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        let (headers, _, messages) = request.into_parts();
        these([self.bind(messages, &headers).await?])
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Self::DoActionStream> {
        let (headers, _, action) = request.into_parts();
        match action.r#type.as_str() {
            PREPARE => {
                let body = Any::decode(action.body).map_err(malformed)?.value;
                let sql = ActionCreatePreparedStatementRequest::decode(body).map_err(malformed)?.query;
                these([arrow_flight::Result::new(
                    self.prepare(sql, &headers).await?.as_any().encode_to_vec(),
                )])
            }
            CLOSE => {
                let body = Any::decode(action.body).map_err(malformed)?.value;
                let request = ActionClosePreparedStatementRequest::decode(body).map_err(malformed)?;
                if let Ok(QueryTicket { statement: Some(statement), .. }) =
                    QueryTicket::decode(&request.prepared_statement_handle)
                {
                    self.engine.forget_binding(&statement);
                }
                these([])
            }
            other => Err(Status::unimplemented(format!("the action {other} is not supported"))),
        }
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        these([PREPARE, CLOSE].map(|name| ActionType { r#type: name.into(), description: String::new() }))
    }

    /// There are no sessions to set up: every call carries the token.
    async fn handshake(&self, _: Request<Streaming<HandshakeRequest>>) -> Reply<Self::HandshakeStream> {
        these([HandshakeResponse::default()])
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        these([])
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        Err(Status::unimplemented("use GetFlightInfo"))
    }

    async fn do_exchange(&self, _: Request<Streaming<FlightData>>) -> Reply<Self::DoExchangeStream> {
        Err(Status::unimplemented("use DoGet"))
    }
}
