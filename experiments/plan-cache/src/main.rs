//! A cache of plans by query shape, the rival of the direct route (journal/short-queries.md).
//!
//! The first table gives the time for a query on stock DataFusion, from text and from each kind of cached
//! plan. The table is in memory and holds only the rows that owners would return. Everything runs on one
//! thread, and neither finding the shape nor encoding the result is counted, so a hit could not be cheaper.
//!
//! The second gives the share of the mix's queries that would find their shape in an unbounded cache.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use datafusion::arrow::array::{ArrayRef, Float64Array, RecordBatch, StringArray, TimestampNanosecondArray};
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_plan::collect;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use datafusion::prelude::{SessionConfig, SessionContext};
use windlass_load::data::{Fleet, Rng, Shape};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUNDS: usize = 7;
const QUERIES_A_ROUND: u32 = 100;
const QUERIES_A_MINUTE: usize = 500 * 60;

fn table(fields: usize, rows: i64) -> Result<RecordBatch> {
    let time: ArrayRef =
        Arc::new(TimestampNanosecondArray::from_iter_values((0..rows).map(|row| row * 60_000_000_000)));
    let tag: ArrayRef = Arc::new(StringArray::from(vec!["d1"; rows as usize]));
    let field: ArrayRef = Arc::new(Float64Array::from(vec![1.25; rows as usize]));
    let tags = ["device", "site", "model", "region"].map(|name| (name.to_owned(), tag.clone()));
    let fields = (0..fields).map(|number| (format!("f{number}"), field.clone()));
    Ok(RecordBatch::try_from_iter(tags.into_iter().chain(fields).chain([("time".into(), time)]))?)
}

/// The median and range over the rounds, in microseconds a query.
async fn measure(query: impl AsyncFn() -> Result<Vec<RecordBatch>>) -> Result<String> {
    let mut rounds = Vec::new();
    for _ in 0..ROUNDS {
        let start = Instant::now();
        for _ in 0..QUERIES_A_ROUND {
            assert!(!query().await?.is_empty());
        }
        rounds.push((start.elapsed() / QUERIES_A_ROUND).as_micros());
    }
    rounds.sort();
    Ok(format!("{} ({}–{})", rounds[ROUNDS / 2], rounds[0], rounds[ROUNDS - 1]))
}

async fn costs(name: &str, rows: RecordBatch, shape: &str) -> Result<()> {
    let context = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1));
    context.register_batch("t", rows)?;
    let (state, task, sql) = (context.state(), context.task_ctx(), shape.replace("$1", "'d1'"));
    let from_text = measure(async || context.sql(&sql).await?.collect().await).await?;

    let logical = state.optimize(&state.create_logical_plan(shape).await?)?;
    let plan = async || {
        let bound = logical.clone().with_param_values(vec![ScalarValue::from("d1")])?;
        DefaultPhysicalPlanner::default().create_physical_plan(&bound, &state).await
    };
    let from_logical = measure(async || collect(plan().await?, task.clone()).await).await?;

    let physical = plan().await?;
    let from_physical =
        measure(async || collect(reset_plan_states(physical.clone())?, task.clone()).await).await?;
    println!("| {name} | {from_text} | {from_logical} | {from_physical} |");
    Ok(())
}

/// A shape is a table, a kind of query and its fields. Each query goes to a random node.
fn hit_rate(fleet: &Fleet, nodes: usize, minutes: usize) -> f64 {
    let (mut rng, mut seen, mut hits) = (Rng::new(1, 1), HashSet::new(), 0);
    for query in 0..minutes * QUERIES_A_MINUTE {
        let table = rng.pick(&fleet.devices).table;
        let fields = fleet.tables[table].fields.len();
        let shape = match rng.unit() {
            ..0.50 => (0, table, [0; 3]),
            ..0.80 => (1, table, [(); 3].map(|()| rng.below(fields))),
            ..0.95 => (2, table, [0; 3]),
            _ => (3, rng.below(10), [rng.below(2); 3]),
        };
        let is_new = seen.insert((rng.below(nodes), shape));
        hits += usize::from(!is_new && query >= (minutes - 1) * QUERIES_A_MINUTE);
    }
    100.0 * hits as f64 / QUERIES_A_MINUTE as f64
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    println!("| µs a query | from text | cached logical plan | cached physical plan |\n|---|---|---|---|");
    for fields in [5, 50, 200] {
        let latest = "SELECT * FROM t WHERE device = $1 ORDER BY time DESC LIMIT 1";
        costs(&format!("latest reading, {fields} fields"), table(fields, 1)?, latest).await?;
    }
    costs("one field, 120 rows", table(200, 120)?, "SELECT time, f1 FROM t WHERE device = $1 ORDER BY time")
        .await?;
    let averages = "SELECT date_bin(interval '60 second', time) AS time, avg(f0), avg(f1), avg(f2) FROM t \
                    WHERE device = $1 AND time >= '1970-01-01T00:00:00Z' AND time < '1970-01-01T01:00:00Z' \
                    GROUP BY 1 ORDER BY 1";
    costs("3 averages, 60 buckets", table(200, 60)?, averages).await?;

    let fleet = Fleet::new(Shape::brightwater(1, 1.0, 0));
    println!("\n| hits in the last minute | after 10 minutes | after an hour |\n|---|---|---|");
    for nodes in [6, 150] {
        println!(
            "| {nodes} nodes | {:.0}% | {:.0}% |",
            hit_rate(&fleet, nodes, 10),
            hit_rate(&fleet, nodes, 60)
        );
    }
    Ok(())
}
