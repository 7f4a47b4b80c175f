//! The CPU time that the SQL layer spends on each of the mix's queries, by route, from text to JSON.
//!
//! Scans cost nothing here: each returns a made-up frame of a realistic size. Run it with
//! `cargo run --release -p windlass-sql --example routes`.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use windlass_base::{ClusterId, ColumnKind, DatabaseId, Env, TableId};
use windlass_catalog::{Catalog, TableSchema};
use windlass_scan::{Datum, Frame, Output, Scan};
use windlass_sql::{Body, Engine, Format, Frames, Limits, Request, Result, Route, SegmentInfo, Source, View};

#[global_allocator]
static ALLOCATOR: windlass_quota::Allocator = windlass_quota::Allocator;

const ROUNDS: usize = 7;
const QUERIES_A_ROUND: usize = 300;
const DURING: &str = "time >= '2025-03-01T00:00:00Z' AND time < '2025-03-01T01:00:00Z'";
const BUCKET: &str = "date_bin(interval '60 second', time, timestamp '1970-01-01T00:00:00Z')";

#[derive(Clone)]
struct Table(Arc<TableSchema>);

impl Table {
    fn new(fields: usize) -> Self {
        let mut schema = TableSchema::new(DatabaseId(1), TableId(1), "t");
        for tag in ["device", "site", "model", "region"] {
            schema.push(tag, ColumnKind::Tag);
        }
        for field in 0..fields {
            schema.push(&format!("WMET_Field{field}"), ColumnKind::Float);
        }
        Self(Arc::new(schema))
    }
}

#[async_trait]
impl Source for Table {
    async fn open(&self, _: &str) -> Result<Box<dyn View>> {
        Ok(Box::new(self.clone()))
    }
}

#[async_trait]
impl View for Table {
    fn catalog(&self) -> Arc<Catalog> {
        Arc::new(Catalog::empty(ClusterId::default()))
    }

    async fn table_names(&self) -> Result<Vec<Arc<str>>> {
        Ok(vec![self.0.name.clone()])
    }

    async fn table(&self, _: &str) -> Result<Option<Arc<TableSchema>>> {
        Ok(Some(self.0.clone()))
    }

    async fn scan(&self, scan: &Scan) -> Result<Option<Frames>> {
        let rows = match &scan.output {
            Output::Top(top) => top.limit.into(),
            Output::Rows(_) => 120,
            Output::Aggregate { .. } => 60,
        };
        let mut frame = Frame::new(scan.output.kinds());
        frame.time.extend((0..rows).map(|row| (1_740_787_200 + 60 * row) * 1_000_000_000));
        for vector in &mut frame.vectors {
            (0..rows).for_each(|row| match vector.kind {
                ColumnKind::Tag => vector.push(Datum::Text(&format!("d{row}"))),
                ColumnKind::Float => vector.push(Datum::Word((row as f64 * 7.25 % 31.0).to_bits())),
                _ => vector.push(Datum::Word(6)),
            });
        }
        Ok(Some(stream::iter([Ok(frame)]).boxed()))
    }

    async fn segments(&self) -> Result<Vec<SegmentInfo>> {
        Ok(Vec::new())
    }
}

fn cpu_micros() -> f64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("a process can read its own usage");
    (usage.user_time() + usage.system_time()).num_microseconds() as f64
}

/// The median and range over the rounds, in microseconds a query.
async fn measure(engine: &Engine, table: &Table, sql: &str) -> Result<String> {
    let mut rounds = Vec::new();
    for _ in 0..ROUNDS {
        let start = cpu_micros();
        for _ in 0..QUERIES_A_ROUND {
            let request = Request { database: "db".into(), sql: sql.into(), ..Request::default() };
            let body = engine.respond(table, request, Format::Json).await?;
            assert!(matches!(body, Body::Whole(json) if json.len() > "[]".len()));
        }
        rounds.push((cpu_micros() - start) / QUERIES_A_ROUND as f64);
    }
    rounds.sort_by(f64::total_cmp);
    Ok(format!("{:.0} ({:.0}–{:.0})", rounds[ROUNDS / 2], rounds[0], rounds[ROUNDS - 1]))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let engine = Engine::new(&Env::system(), Limits::default());
    let latest = "SELECT * FROM t WHERE device = 'd1' ORDER BY time DESC LIMIT 1";
    let averages: String = (0..3).map(|n| format!(", avg(\"WMET_Field{n}\") AS \"WMET_Field{n}\"")).collect();
    let field = "\"WMET_Field1\"";
    #[rustfmt::skip]
    let queries = [
        ("latest reading, 5 fields", 5, latest.into()),
        ("latest reading, 50 fields", 50, latest.into()),
        ("latest reading, 200 fields", 200, latest.into()),
        ("one field, 120 rows", 200, format!("SELECT time, {field} FROM t WHERE device = 'd1' ORDER BY time")),
        ("3 averages, 60 buckets", 200, format!("SELECT {BUCKET} AS time{averages} FROM t WHERE device = 'd1' AND {DURING} GROUP BY 1 ORDER BY 1")),
        ("top ten of 60", 200, format!("SELECT device, max({field}) AS peak FROM t WHERE {DURING} GROUP BY device ORDER BY peak DESC, device LIMIT 10")),
    ];
    let only = std::env::args().nth(1);
    println!("| CPU µs a query | direct | general |\n|---|---|---|");
    for (name, fields, sql) in queries {
        let (table, mut line) = (Table::new(fields), format!("| {name} |"));
        for route in [Route::Best, Route::General] {
            if only.as_ref().is_none_or(|only| format!("{route:?}").eq_ignore_ascii_case(only)) {
                line += &format!(" {} |", measure(&engine.with_route(route), &table, &sql).await?);
            }
        }
        println!("{line}");
    }
    Ok(())
}
