//! A query as the JSON that InfluxDB's clients send, which also serves as our own tickets and handles.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tonic::Status;
use tonic::metadata::MetadataMap;
use windlass_influxql::InfluxQl;
use windlass_sql::{Answer, ParamType, Params, Request, is_change};

use crate::{Flight, malformed, status};

/// The headers that can name the database.
const DATABASE_HEADERS: [&str; 3] = ["database", "bucket", "bucket-name"];

/// A node may be given a ticket made by the release before or after its own, so fields are only ever added.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct QueryTicket {
    #[serde(alias = "bucket", alias = "namespace_name")]
    pub database: Option<String>,
    pub sql_query: String,
    pub query_type: Option<String>,
    #[serde(default)]
    pub params: Params,
    /// Of those `params` that are given as their text.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    types: BTreeMap<String, ParamType>,
    /// Names a prepared statement whose values are yet to be bound. It is random.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub statement: Option<String>,
    /// Names the values that were bound, which are for one run. It is random.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub binding: Option<u64>,
}

impl QueryTicket {
    pub fn new(sql_query: String) -> Self {
        Self { sql_query, ..Self::default() }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Status> {
        let mut ticket: Self = serde_json::from_slice(bytes).map_err(malformed)?;
        ticket.params = ticket.params.with_types(std::mem::take(&mut ticket.types));
        Ok(ticket)
    }

    pub fn encode(mut self) -> String {
        self.types = self.params.types();
        serde_json::to_string(&self).expect("it is plain data")
    }

    pub async fn run(self, flight: &Flight, headers: &MetadataMap) -> Result<Answer, Status> {
        let Flight { engine, source, .. } = flight;
        let answer = match self.query_type.as_deref().unwrap_or("sql") {
            "sql" if is_change(&self.sql_query) => {
                Ok(flight.execute(self.into_request(headers)?).await?.into_answer())
            }
            "sql" => engine.query(&**source, self.into_request(headers)?).await,
            "influxql" => {
                let database = self.database.map_or_else(|| database(headers), Ok)?;
                source.note_influxql();
                InfluxQl { engine: engine.clone(), source: source.clone() }
                    .table(&database, &self.sql_query, self.params)
                    .await
            }
            other => return Err(malformed(format!("query_type is {other:?}, not sql or influxql"))),
        };
        answer.map_err(status)
    }

    pub fn into_request(self, headers: &MetadataMap) -> Result<Request, Status> {
        let database = self.database.map_or_else(|| database(headers), Ok)?;
        Ok(Request { database, sql: self.sql_query, params: self.params })
    }
}

pub(crate) fn database(headers: &MetadataMap) -> Result<String, Status> {
    let named = DATABASE_HEADERS.into_iter().find_map(|name| headers.get(name));
    let named = named.ok_or_else(|| Status::invalid_argument("name the database in a `database` header"))?;
    named.to_str().map(str::to_owned).map_err(malformed)
}
