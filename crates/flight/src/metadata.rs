//! Flight SQL's questions about the server and its tables, which database browsers ask.

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::SqlInfoDataBuilder;
use arrow_flight::sql::{Command, CommandGetSqlInfo, CommandGetTables, SqlInfo, SqlSupportedTransaction};
use tonic::Status;
use tonic::metadata::MetadataMap;
use windlass_sql::numeric::sent_schema;
use windlass_sql::{CATALOG, Error, Param, Params, Request, SCHEMA, View};
use windlass_statements::exact_name;

use crate::service::Flight;
use crate::ticket::database;
use crate::{Changes, status};

const TABLE: &str = "TABLE";
/// Arrow compiles a pattern, and tries each item of a list, on the event loop. The longest name, with every character
/// escaped, is half of this.
const MAX_FILTER: usize = 4096;

/// The schema of the answer to `command`, if it is one of these questions.
pub(crate) fn schema(command: Command) -> Result<SchemaRef, Status> {
    check_filters(&command)?;
    Ok(match command {
        Command::CommandGetTables(tables) => tables.into_builder().schema(),
        other => fixed_answer(other)?.schema(),
    })
}

impl Flight {
    pub(crate) async fn metadata(
        &self,
        command: Command,
        headers: &MetadataMap,
    ) -> Result<RecordBatch, Status> {
        check_filters(&command)?;
        match command {
            Command::CommandGetTables(tables) => self.tables(tables, database(headers)?).await,
            other => fixed_answer(other),
        }
    }

    /// It is empty for a view that this caller could not query.
    async fn schema_of(&self, view: &dyn View, database: &str, name: &str) -> Result<SchemaRef, Error> {
        if let Some(table) = view.table(name).await? {
            return Ok(windlass_sql::full_schema(&table));
        }
        let sql = format!("SELECT * FROM \"{}\"", name.replace('"', "\"\""));
        let request = Request { database: database.into(), sql, params: Params::default() };
        match self.engine.describe(&*self.source, request).await.and_then(|it| it.schema) {
            Err(Error::Invalid(_) | Error::Denied(_)) => Ok(Schema::empty().into()),
            schema => Ok(sent_schema(&schema?)),
        }
    }

    /// What pandas asks before it loads a frame, perhaps into a new database. `None` unless the caller may write there.
    async fn exists_to_write(&self, database: &str, table: &str) -> Option<bool> {
        let Changes { statements, host, .. } = self.changes.as_ref()?;
        match statements.columns_to_write(host.clone(), database, &exact_name(table)).await {
            Ok(columns) => Some(columns.is_some()),
            Err(error) => matches!(error, Error::DatabaseNotFound(_)).then_some(false),
        }
    }

    async fn tables(&self, command: CommandGetTables, database: String) -> Result<RecordBatch, Status> {
        let pattern = command.table_name_filter_pattern.as_deref().unwrap_or("%");
        let params =
            Params::from_iter([("1", Param::Text(SCHEMA.into())), ("2", Param::Text(pattern.into()))]);
        let sql =
            "SELECT table_name FROM information_schema.tables WHERE table_schema = $1 AND table_name LIKE $2";
        let names =
            self.engine.query(&*self.source, Request { database: database.clone(), sql: sql.into(), params });
        let names = match (names.await, &command.table_name_filter_pattern) {
            (Err(Error::Denied(_) | Error::DatabaseNotFound(_)), Some(name))
                if let Some(exists) = self.exists_to_write(&database, name).await =>
            {
                let (name, mut builder) = (name.clone(), command.into_builder());
                if exists {
                    builder.append(CATALOG, SCHEMA, name, TABLE, &Schema::empty())?;
                }
                return Ok(builder.build()?);
            }
            (names, _) => names.map_err(status)?,
        };
        // With schemas, the answer can be far larger than the names.
        let (memory, exceeded) = (names.memory.clone(), |error| status(Error::from(error)));
        let names = names.collect().await.map_err(status)?;
        let view = self.source.open(&database).await.map_err(status)?;
        let mut builder = command.into_builder();
        for name in names.column(0).as_string::<i32>().iter().flatten() {
            let schema = match builder.include_schema() {
                true => self.schema_of(&*view, &database, name).await.map_err(status)?,
                false => Schema::empty().into(),
            };
            memory.run(|| builder.append(CATALOG, SCHEMA, name, TABLE, &schema)).map_err(exceeded)??;
        }
        Ok(memory.run(|| builder.build()).map_err(exceeded)??)
    }
}

fn check_filters(command: &Command) -> Result<(), Status> {
    let length = |pattern: &Option<String>| pattern.as_ref().map_or(0, String::len);
    let longest = match command {
        Command::CommandGetSqlInfo(it) => it.info.len(),
        Command::CommandGetDbSchemas(it) => length(&it.db_schema_filter_pattern),
        Command::CommandGetTables(it) => length(&it.db_schema_filter_pattern)
            .max(length(&it.table_name_filter_pattern))
            .max(it.table_types.len()),
        _ => 0,
    };
    let refusal =
        || format!("a filter may be a pattern of at most {MAX_FILTER} bytes, or a list of as many items");
    (longest <= MAX_FILTER).then_some(()).ok_or_else(|| Status::invalid_argument(refusal()))
}

fn fixed_answer(command: Command) -> Result<RecordBatch, Status> {
    let answer = match command {
        Command::CommandGetSqlInfo(wanted) => sql_info(wanted),
        Command::CommandGetCatalogs(wanted) => {
            let mut builder = wanted.into_builder();
            builder.append(CATALOG);
            builder.build()
        }
        Command::CommandGetDbSchemas(wanted) => {
            let mut builder = wanted.into_builder();
            builder.append(CATALOG, SCHEMA);
            builder.build()
        }
        Command::CommandGetTableTypes(wanted) => {
            let mut builder = wanted.into_builder();
            builder.append(TABLE);
            builder.build()
        }
        other => return Err(Status::unimplemented(format!("{} is not supported", other.type_url()))),
    };
    Ok(answer?)
}

fn sql_info(wanted: CommandGetSqlInfo) -> Result<RecordBatch, FlightError> {
    let mut info = SqlInfoDataBuilder::new();
    info.append(SqlInfo::FlightSqlServerName, "Windlass");
    info.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    info.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    info.append(SqlInfo::FlightSqlServerReadOnly, false);
    info.append(SqlInfo::FlightSqlServerSql, true);
    info.append(SqlInfo::FlightSqlServerSubstrait, false);
    info.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
    info.append(SqlInfo::FlightSqlServerBulkIngestion, true);
    info.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    wanted.into_builder(&info.build()?).build()
}
