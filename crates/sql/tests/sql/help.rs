//! Queries that run in stripes, or partly on other nodes, give the answers of those that do not.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_scan::Scan;
use windlass_sql::{Helper, Limits, Route};

use crate::fake::Database;
use crate::parts::{lines, queries, sorted};

/// Another engine over the same rows.
struct Node {
    database: Database,
    fault: Fault,
    answered: AtomicUsize,
    refusals: Mutex<Vec<String>>,
    last_part: Mutex<Vec<u8>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    Fails,
    Hangs,
}

#[async_trait]
impl Helper for Node {
    fn owns(&self, _: &Scan) -> bool {
        false
    }

    async fn run(&self, part: &[u8]) -> Result<Bytes, String> {
        *self.last_part.lock() = part.to_vec();
        let result = self.database.engine.help(&self.database, Bytes::copy_from_slice(part)).await;
        match (result, self.fault) {
            (Ok(result), Fault::None) => {
                self.answered.fetch_add(1, SeqCst);
                return Ok(result.into());
            }
            (Err(why), _) => self.refusals.lock().push(why.to_string()),
            (_, Fault::Hangs) => std::future::pending().await,
            _ => {}
        }
        Err("it has failed".into())
    }
}

/// There is memory for two threads, which leave parts over.
fn eager() -> Limits {
    Limits { values_for_parts: 1, values_for_help: 0, ..Limits::with_memory(60 << 20) }
}

/// `rows` are what the helper reads.
fn hire(asker: &Database, rows: &Database, fault: Fault) -> Arc<Node> {
    let database = Database { engine: Database::new("").engine, state: rows.state.clone() };
    let node = Arc::new(Node {
        database,
        fault,
        answered: 0.into(),
        refusals: Mutex::default(),
        last_part: Mutex::default(),
    });
    asker.state.has_stripes.store(true, SeqCst);
    asker.state.helpers.lock().push(node.clone());
    node
}

async fn is_helped(database: &Database, sql: &str) -> bool {
    database.rows(&format!("EXPLAIN {sql}")).await.concat().contains("other nodes")
}

/// The asker could run every part before a helper has begun. So this asks until `has_happened`.
async fn check_until(database: &Database, sql: &str, has_happened: impl Fn() -> bool) {
    let whole = sorted(database, Route::Unassisted, sql).await;
    for _ in 0..1000 {
        assert_eq!(sorted(database, Route::Best, sql).await, whole, "{sql}");
        if has_happened() {
            return;
        }
    }
    panic!("no helper has had a part of {sql}");
}

#[tokio::test]
async fn helpers_plan_each_part_as_the_asker_does() {
    let (database, mut helped) = (Database::with_limits(&lines(16, 40), eager()), 0);
    let node = hire(&database, &database, Fault::None);
    let counted = |sql: &String| format!("SELECT count(*) FROM ({sql})");
    let others = [
        "SELECT date_bin('70 seconds', time), median(v), count(DISTINCT v * n) FROM t0 GROUP BY 1",
        "SELECT n, time, v - lag(v) OVER (PARTITION BY id ORDER BY time, n) AS d FROM t0 ORDER BY d DESC, n, time LIMIT 7",
        "SELECT site, sum(v * n) FROM t0 WHERE time < now() + interval '1000 years' GROUP BY 1",
    ];
    let queries = queries();
    // They have fewer rows than this.
    let limited =
        queries.iter().filter(|sql| sql.contains(" OVER ")).map(|sql| format!("{sql} ORDER BY 1 LIMIT 9999"));
    let plain = queries.iter().filter(|sql| sql.contains(" JOIN ") && !sql.contains("GROUP BY 1)"));
    for sql in
        plain.take(8).map(counted).chain(others.map(String::from)).chain(limited).chain(queries.clone())
    {
        if is_helped(&database, &sql).await {
            let before = node.answered.load(SeqCst);
            let refused = || node.refusals.lock().iter().any(|why| !why.contains("busy"));
            check_until(&database, &sql, || node.answered.load(SeqCst) > before || refused()).await;
            assert!(!refused(), "{sql}: {:?}", node.refusals.lock());
            helped += 1;
        }
    }
    assert!(helped > queries.len() / 2, "{helped} of {}", queries.len());
}

#[tokio::test]
async fn the_asker_runs_what_a_helper_fails_at_or_keeps() {
    for fault in [Fault::Fails, Fault::Hangs] {
        let database = Database::with_limits(&lines(64, 10), eager());
        hire(&database, &database, fault);
        let failures = database.engine.env().metrics().counter("sql_returned_parts", "");
        let sql = "SELECT site, max(d), count(*) FROM (SELECT site, v - lag(v) OVER (PARTITION BY id ORDER BY time, n) AS d FROM t0) GROUP BY 1";
        check_until(&database, sql, || failures.get() > 0).await;
    }
}

#[tokio::test]
async fn a_helper_that_sees_another_table_declines() {
    let database = Database::with_limits(&lines(64, 10), eager());
    let node = hire(&database, &Database::new(&(lines(64, 10) + "t0,id=d1,tag=new v=1 0")), Fault::None);
    let declined = || node.refusals.lock().iter().any(|why| why.contains("plans the query otherwise"));
    check_until(&database, "SELECT id, median(v) FROM t0 GROUP BY id", declined).await;
    assert_eq!(node.answered.load(SeqCst), 0);
}

#[tokio::test]
async fn a_helper_outlasts_damaged_parts() {
    let database = Database::with_limits(&lines(16, 10), eager());
    let node = hire(&database, &database, Fault::None);
    let sql = "SELECT site, median(v * n) FROM t0 WHERE id > 'd1' GROUP BY 1";
    check_until(&database, sql, || node.answered.load(SeqCst) > 0).await;
    let (part, mut random) = (node.last_part.lock().clone(), StdRng::seed_from_u64(1));
    for _ in 0..2000 {
        let mut damaged = part.clone();
        damaged[random.random_range(0..part.len())] = random.random();
        damaged.truncate(random.random_range(0..8 * part.len()));
        _ = node.run(&damaged).await;
    }
    assert!(node.run(&part).await.is_ok());
}

#[tokio::test]
async fn stripes_together_give_the_whole_answer() {
    // With the second tag, some devices have two series and some series no `id`.
    for (has_site, has_folder) in [(false, false), (true, false), (true, true)] {
        let line = |n: u32| {
            let (device, table) = (n / 2, if n.is_multiple_of(50) { "u" } else { "t" });
            let id = if device % 999 == 0 && (has_site || device == 0) {
                String::new()
            } else {
                format!(",id=d{device}")
            };
            let site = if has_site {
                format!(",site=s{}", if device % 40 == 0 { n % 7 } else { device % 7 })
            } else {
                String::new()
            };
            format!("{table}{id}{site} v={},n={n}i {n}\n", n % 11)
        };
        // `id` is the first column of both tables.
        let lines = "t,id=a v=1,n=-1i -1\nu,id=a v=1,n=-2i -2\n".to_owned()
            + &String::from_iter((0..50_000).map(line));
        let database = Database::with_limits(
            &lines,
            Limits { memory_bytes: 512 << 20, query_memory_bytes: 128 << 20, ..eager() },
        );
        let (node, folder) = (hire(&database, &database, Fault::None), tempfile::tempdir().unwrap());
        if has_folder {
            database.engine.spill_to(folder.path()).unwrap();
        }
        for sql in [
            "SELECT count(p), sum(p * n) FROM (SELECT n, lag(v) OVER (PARTITION BY id ORDER BY time) AS p FROM t)",
            "SELECT count(*), sum(x * x) FROM (SELECT sum(v) AS x FROM t GROUP BY id)",
            "SELECT id, sum(v) + 1 AS e FROM t GROUP BY id ORDER BY e DESC, id LIMIT 9",
            "SELECT date_bin('5 hours', time), median(v * n) FROM t GROUP BY 1",
            "SELECT count(*), count(a.n), sum(a.v * b.v) FROM t a FULL JOIN u b ON a.id = b.id",
        ] {
            let (plan, before) =
                (database.rows(&format!("EXPLAIN {sql}")).await.concat(), node.answered.load(SeqCst));
            let is_shuffled = plan.contains("through a file");
            assert!(
                plan.contains("by stripe") && is_shuffled == (has_folder && !sql.contains("median")),
                "{plan}"
            );
            check_until(&database, sql, || is_shuffled || node.answered.load(SeqCst) > before).await;
        }
    }
}

#[tokio::test]
async fn a_part_that_the_sample_has_missed_most_of_goes_on_in_files() {
    let light = (0..40_000).map(|n| format!("t,id=d{n} v=1 0\n"));
    let lines = String::from_iter(light.chain((0..900_000).map(|n| format!("t,id=heavy v={} {n}\n", n % 7))));
    let (database, folder) = (
        Database::with_limits(&lines, Limits { values_for_parts: 1, ..Limits::with_memory(44 << 20) }),
        tempfile::tempdir().unwrap(),
    );
    database.engine.spill_to(folder.path()).unwrap();
    database.state.has_stripes.store(true, SeqCst);
    let sql = "SELECT count(p), sum(p) FROM (SELECT lag(v) OVER (PARTITION BY id ORDER BY time) AS p FROM t)";
    assert!(database.rows(&format!("EXPLAIN {sql}")).await.concat().contains("by stripe"));
    assert_eq!(database.rows(sql).await, ["899999,2699992.0"]);
}
