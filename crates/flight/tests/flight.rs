//! The service through Arrow's own clients, over a stand-in for the cluster. `tests/clients` runs other
//! languages' clients against a real one.

#[allow(dead_code)]
#[path = "../../sql/tests/sql/fake.rs"]
mod fake;

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, Date32Array, Decimal128Array, DurationSecondArray, Float32Array, Float64Array,
    RecordBatch, StringArray, Time32SecondArray, TimestampSecondArray,
};
use arrow::util::display::array_value_to_string;
use arrow_flight::error::FlightError;
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::flight_service_server::FlightServiceServer;
use arrow_flight::sql::CommandGetTables;
use arrow_flight::sql::client::FlightSqlServiceClient;
use arrow_flight::{FlightInfo, Ticket};
use futures::TryStreamExt;
use serde_json::{Value, json};
use tonic::Code;
use windlass_flight::Flight;
use windlass_sql::Limits;

use crate::fake::{Database, Ending};

#[global_allocator]
static ALLOCATOR: windlass_quota::Allocator = windlass_quota::Allocator;

const LINES: &str = "t,id=a v=1 0\nt,id=b v=2 1\nu n=3i 0";

type Client = FlightSqlServiceClient<FlightServiceServer<Flight>>;
type Result<T> = std::result::Result<T, FlightError>;

/// Each client has a service of its own, as if it reached another node.
fn client(database: &Database) -> Client {
    let service = windlass_flight::service(database.engine.clone(), Arc::new(database.clone()), None, None);
    let mut client = Client::new_from_inner(FlightServiceClient::new(service));
    client.set_header("database", "db");
    client
}

async fn get(database: &Database, ticket: Ticket) -> Result<Vec<RecordBatch>> {
    client(database).do_get(ticket).await?.try_collect().await
}

async fn follow(database: &Database, mut info: FlightInfo) -> Vec<String> {
    rows(&get(database, info.endpoint.remove(0).ticket.unwrap()).await.unwrap())
}

fn ticket(document: Value) -> Ticket {
    Ticket::new(document.to_string())
}

fn sql(text: &str) -> Ticket {
    ticket(json!({"sql_query": text}))
}

fn rows(batches: &[RecordBatch]) -> Vec<String> {
    let row = |batch: &RecordBatch, row| {
        let values = batch.columns().iter().map(|column| array_value_to_string(column, row).unwrap());
        values.collect::<Vec<_>>().join(",")
    };
    batches.iter().flat_map(|batch| (0..batch.num_rows()).map(|at| row(batch, at))).collect()
}

#[track_caller]
fn code<T: std::fmt::Debug>(result: Result<T>) -> Code {
    match result {
        Err(FlightError::Tonic(status)) => status.code(),
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_json_ticket_gives_rows_labelled_as_tags_and_fields() {
    let query = json!({"database": "db", "sql_query": "SELECT id, v, time FROM t WHERE id = $id", "params": {"id": "b"}});
    let batches = get(&Database::new(LINES), ticket(query)).await.unwrap();
    assert_eq!(rows(&batches), ["b,2.0,2025-03-01T00:00:01"]);
    let fields = batches[0].schema_ref().fields().iter();
    let labels: Vec<_> = fields.map(|field| field.metadata()["iox::column::type"].clone()).collect();
    assert_eq!(labels, ["tag", "field::float", "timestamp"].map(|kind| format!("iox::column_type::{kind}")));
}

#[tokio::test]
async fn a_json_ticket_may_hold_influxql() {
    let query = json!({"sql_query": "SELECT sum(v) FROM t", "query_type": "influxql"});
    let batches = get(&Database::new(LINES), ticket(query)).await.unwrap();
    assert_eq!(rows(&batches), ["t,1970-01-01T00:00:00,3.0"]);
}

#[tokio::test]
async fn statements_and_table_lists_are_fetched_from_any_node() {
    let database = Database::new(LINES);
    let info = client(&database).execute("SELECT n FROM u".into(), None).await.unwrap();
    assert_eq!(follow(&database, info).await, ["3"]);
    let wanted = CommandGetTables { table_name_filter_pattern: Some("u%".into()), ..Default::default() };
    let info = client(&database).get_tables(wanted).await.unwrap();
    assert_eq!(follow(&database, info).await, ["public,iox,u,TABLE"]);
}

#[tokio::test]
async fn a_prepared_statement_takes_one_row_of_parameters() {
    let database = Database::new(LINES);
    let text = "SELECT id FROM t WHERE v > $1 AND id <> $2";
    let mut statement = client(&database).prepare(text.into(), None).await.unwrap();
    assert_eq!(statement.parameter_schema().unwrap().fields().len(), 2);
    assert_eq!(statement.dataset_schema().unwrap().field(0).name(), "id");
    let parameters = |count| {
        let (v, id) = (Float64Array::from(vec![0.5; count]), StringArray::from(vec!["a"; count]));
        RecordBatch::try_from_iter([("0", Arc::new(v) as ArrayRef), ("1", Arc::new(id))]).unwrap()
    };
    statement.set_parameters(parameters(1)).unwrap();
    assert_eq!(follow(&database, statement.execute().await.unwrap()).await, ["b"]);
    statement.set_parameters(parameters(2)).unwrap();
    assert_eq!(code(statement.execute().await), Code::InvalidArgument);
}

#[tokio::test]
async fn parameters_keep_their_values_and_types() {
    let database = Database::new(LINES);
    let cases: [(_, ArrayRef, _); 11] = [
        (
            "1 / ?",
            Arc::new(Decimal128Array::from(vec![2_000_000]).with_precision_and_scale(7, 1).unwrap()),
            "5e-6",
        ),
        (
            "date_bin(interval '1 day', min(time), ?)",
            Arc::new(TimestampSecondArray::from(vec![0]).with_timezone("Europe/Oslo")),
            "2025-03-01T00:00:00",
        ),
        ("-?", Arc::new(Float64Array::from(vec![f64::INFINITY])), "-inf"),
        ("? = 0.1", Arc::new(Float32Array::from(vec![0.1])), "true"),
        ("? / 2", Arc::new(Float64Array::from(vec![5.0])), "2.5"),
        (
            "?",
            Arc::new(Decimal128Array::from(vec![90071992547409931]).with_precision_and_scale(20, 1).unwrap()),
            "9007199254740993.1",
        ),
        (
            "tz(min(time) + ?, 'UTC')",
            Arc::new(DurationSecondArray::from(vec![-7200])),
            "2025-02-28T22:00:00Z",
        ),
        (
            "date_trunc('day', ?)",
            Arc::new(TimestampSecondArray::from(vec![0]).with_timezone("Europe/Oslo")),
            "1970-01-01T00:00:00+01:00",
        ),
        ("? + interval '1 day'", Arc::new(Date32Array::from(vec![0])), "1970-01-02"),
        ("extract(hour FROM ?)", Arc::new(Time32SecondArray::from(vec![7200])), "2"),
        ("CAST(? AS varchar)", Arc::new(BinaryArray::from(vec![&b"ab"[..]])), "ab"),
    ];
    for (value, parameter, expected) in cases {
        let mut statement =
            client(&database).prepare(format!("SELECT {value} FROM u GROUP BY n"), None).await.unwrap();
        statement.set_parameters(RecordBatch::try_from_iter([("0", parameter)]).unwrap()).unwrap();
        assert_eq!(follow(&database, statement.execute().await.unwrap()).await, [expected], "{value}");
    }
}

#[tokio::test]
async fn bad_requests_are_invalid_arguments() {
    let database = Database::with_limits(LINES, Limits::with_memory(16 << 20));
    for bad in [
        Ticket::new(&b"\xff\x00"[..]),
        ticket(json!({"database": "db"})),
        ticket(json!({"sql_query": "SELECT 1", "query_type": "flux"})),
        sql("SELECT nothing FROM t"),
        sql("DROP TABLE t"),
        sql("SELECT repeat(id, 100000000) FROM t"),
    ] {
        assert_eq!(code(get(&database, bad).await), Code::InvalidArgument);
    }
}

#[tokio::test]
async fn a_result_larger_than_a_message_or_than_memory_is_streamed() {
    let database = Database::with_limits(LINES, Limits::with_memory(64 << 20));
    let batches = get(&database, sql("SELECT repeat('x', 600) || value FROM range(200000)")).await.unwrap();
    assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), 200_000);
}

#[tokio::test]
async fn a_scan_that_fails_late_ends_the_stream_with_an_error() {
    let database = Database::new(&(0..40_000).map(|n| format!("t v=1 {n}\n")).collect::<String>());
    *database.state.ending.lock() = Ending::Fail;
    assert_eq!(code(get(&database, sql("SELECT * FROM t")).await), Code::Unavailable);
}

#[tokio::test]
async fn an_early_error_comes_before_the_schema() {
    let database = Database::new(LINES);
    let refused = client(&database).do_get(sql("SELECT 10 / (n - n) FROM u")).await.map(drop);
    assert_eq!(code(refused), Code::InvalidArgument);
}

#[tokio::test]
async fn grafana_alone_is_given_only_types_that_it_reads() {
    let database = Database::new(LINES);
    let query = "SELECT CAST(time AS date), CAST(v AS DECIMAL(5, 1)) AS d, interval '1 day', selector_last(v, time) \
                 FROM t WHERE id = 'a' GROUP BY 1, 2";
    let mut grafana = client(&database);
    grafana.set_header("user-agent", "grpc-go/1.72.0");
    let batches: Vec<_> = grafana.do_get(sql(query)).await.unwrap().try_collect().await.unwrap();
    let kinds = |batch: &RecordBatch| -> Vec<_> {
        batch.columns().iter().map(|it| it.data_type().to_string()).collect()
    };
    assert_eq!(kinds(&batches[0]), ["Timestamp(ns)", "Float64", "Utf8", "Utf8"]);
    assert_eq!(rows(&batches), ["2025-03-01T00:00:00,1.0,1 days,{value: 1.0, time: 2025-03-01T00:00:00}"]);
    assert_eq!(kinds(&get(&database, sql(query)).await.unwrap()[0])[..2], ["Date32", "Decimal128(5, 1)"]);
}
