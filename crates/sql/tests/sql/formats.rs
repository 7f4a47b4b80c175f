//! The encodings of a result.

use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use windlass_sql::Format;

use crate::fake::{Database, request};

async fn text(database: &Database, sql: &str, format: Format) -> String {
    String::from_utf8(database.send(request(sql), format).await.unwrap()).unwrap()
}

#[tokio::test]
async fn json_leaves_out_nulls_and_keeps_floats_apart_from_integers() {
    let database = Database::new("t,id=a f=1,i=-2i,u=18446744073709551615u,b=t,s=\"é\\\" 0\nt f=0.1 1");
    assert_eq!(
        text(&database, "SELECT * FROM t ORDER BY time", Format::Json).await,
        r#"[{"b":true,"f":1.0,"i":-2,"id":"a","s":"é\\","time":"2025-03-01T00:00:00","u":18446744073709551615},{"f":0.1,"time":"2025-03-01T00:00:01"}]"#
    );
}

#[tokio::test]
async fn times_have_0_3_6_or_9_decimals() {
    let times = [
        "2025-03-01T00:00:02",
        "2025-03-01T23:59:59.500",
        "1969-12-31T23:59:59.000010",
        "1677-09-22T00:00:00.000000001",
    ];
    let sql = format!("SELECT column1::timestamp AS t FROM (VALUES ('{}'))", times.join("'), ('"));
    let expected: String = times.iter().map(|time| format!("{{\"t\":\"{time}\"}}\n")).collect();
    assert_eq!(text(&Database::new(""), &sql, Format::JsonLines).await, expected);
}

#[tokio::test]
async fn an_empty_result_keeps_its_columns() {
    let (database, sql) = (Database::new("t v=1 0"), "SELECT v FROM t WHERE v > 5");
    for (format, expected) in [
        (Format::Json, "[]"),
        (Format::JsonLines, ""),
        (Format::Csv, "v\n"),
        (Format::Pretty, "+---+\n| v |\n+---+\n+---+\n"),
    ] {
        assert_eq!(text(&database, sql, format).await, expected);
    }
}

#[tokio::test]
async fn long_results_are_whole_in_every_format() {
    const ROWS: usize = 100_000;
    let (database, sql) =
        (Database::new(""), format!("SELECT value, 'x' || value AS label FROM range({ROWS})"));
    assert_eq!(database.json(&sql).await.as_array().unwrap().len(), ROWS);
    assert_eq!(text(&database, &sql, Format::JsonLines).await.lines().count(), ROWS);
    assert_eq!(text(&database, &sql, Format::Csv).await.lines().count(), ROWS + 1);
    assert_eq!(text(&database, &sql, Format::Pretty).await.matches("| x").count(), ROWS);
    let file = bytes::Bytes::from(database.send(request(&sql), Format::Parquet).await.unwrap());
    let batches = ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap();
    assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), ROWS);
}

#[tokio::test]
async fn results_use_only_types_that_grafana_reads() {
    let database = Database::new("t,id=a v=1 0");
    let sql = "SELECT id, arrow_cast(id, 'Utf8View') AS a, arrow_cast(id, 'Dictionary(Int32, Utf8)') AS b, to_timestamp_seconds(1) AS c FROM t";
    let batch = database.engine.query(&database, request(sql)).await.unwrap().collect().await.unwrap();
    let types: Vec<_> = batch.columns().iter().map(|column| column.data_type().to_string()).collect();
    assert_eq!(types, ["Utf8", "Utf8", "Utf8", "Timestamp(ns)"]);
}

#[tokio::test]
async fn awkward_text_in_csv_and_tables() {
    let database = Database::new("");
    let sql = "SELECT 'é,\"x' AS \"a,b\", 'one' || chr(10) || 'two' AS c, NULL::timestamp AS d";
    assert_eq!(text(&database, sql, Format::Csv).await, "\"a,b\",c,d\n\"é,\"\"x\",\"one\ntwo\",\n");
    let nested = "SELECT [1, 2] AS l, timestamp '2025-03-01 00:00:01.5' AS t";
    assert_eq!(text(&database, nested, Format::Csv).await, "l,t\n\"[1, 2]\",2025-03-01T00:00:01.500\n");
    assert_eq!(text(&database, "SELECT NULL AS a", Format::Csv).await, "a\n\"\"\n");
    let rule = "+------+-----+---+";
    let lines = [rule, "| a,b  | c   | d |", rule, "| é,\"x | one |   |", "|      | two |   |", rule, ""];
    assert_eq!(text(&database, sql, Format::Pretty).await, lines.join("\n"));
}

#[tokio::test]
async fn a_spreadsheet_is_given_no_formula_and_csv_stays_exact() {
    let sql = r#"SELECT column1 AS "=name", -1.5 AS v FROM (VALUES ('=1+1'), (' @x'), ('a;-2'), ('a-b'))"#;
    let database = Database::new("");
    assert_eq!(
        text(&database, sql, Format::Spreadsheet).await,
        "\u{feff}'=name,v\n\"'=1+1\",-1.5\n\"' @x\",-1.5\n\"a;'-2\",-1.5\n\"a-b\",-1.5\n"
    );
    assert_eq!(
        text(&database, sql, Format::Csv).await,
        "=name,v\n=1+1,-1.5\n\" @x\",-1.5\na;-2,-1.5\na-b,-1.5\n"
    );
}

#[tokio::test]
async fn lines_that_would_overwrite_each_other_are_refused() {
    let database = Database::new("t,id=a v=1 0\nt,id=b v=2 0");
    let join = "t JOIN (VALUES ('a', 'north'), ('b', 'south')) s(id, site) USING (id)";
    assert_eq!(
        text(&database, &format!("SELECT time, id, site FROM {join} ORDER BY id"), Format::LineProtocol)
            .await,
        "t,id=a site=\"north\" 1740787200000000000\nt,id=b site=\"south\" 1740787200000000000\n"
    );
    for sql in [
        format!("SELECT time, site, v FROM {join}"),
        "SELECT time, id AS unit, v FROM t".into(),
        format!("SELECT to_timestamp(value) AS time, site FROM {join}, range(250000) ORDER BY site, value"),
    ] {
        let refusal = database.send(request(&sql), Format::LineProtocol).await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("overwrite"), "{sql}: {refusal}");
    }
}
