//! Queries that run in parts, or in files, give the answers of those that do not.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use windlass_base::TableId;
use windlass_sql::{Limits, Route};

use crate::fake::Database;

/// Some series have no `id`, some devices have two series, and some are in one table only.
pub fn lines(devices: u32, steps: u32) -> String {
    let mut random = StdRng::seed_from_u64(3);
    let mut lines = String::new();
    for (table, device, step) in (0..2 * devices * steps).map(|n| (n % 2, n / 2 / steps, n / 2 % steps)) {
        let id = if device % 7 == 0 {
            format!(",phase=p{device}")
        } else {
            format!(",id=d{}", device / 2 + table)
        };
        let (site, v) = (device % 4, random.random_range(0..9));
        if random.random_bool(0.8) {
            lines += &format!("t{table}{id},site=s{site} v={v},n={device}i {}\n", step * 10 + device % 2);
        }
    }
    lines
}

pub async fn sorted(database: &Database, route: Route, sql: &str) -> Vec<String> {
    let mut rows = Database { engine: database.engine.with_route(route), ..database.clone() }.rows(sql).await;
    rows.sort();
    rows
}

/// Each can run in parts.
pub fn queries() -> Vec<String> {
    let mut queries = [
        "SELECT id, time, n, v - lag(v) OVER (PARTITION BY id ORDER BY time, n) FROM t0",
        "SELECT n, time, lag(v, 2, -1.5) OVER w, lead(n, 3) OVER w, lag(v, 0) OVER w, lead(v, -1) OVER w, lag(v, 99, 7) OVER w, \
         lead(v, 1, 0) OVER (PARTITION BY site, n ORDER BY time DESC) FROM t0 WINDOW w AS (PARTITION BY site, n ORDER BY time)",
        "SELECT n, time, sum(v) OVER (PARTITION BY id), sum(v) OVER (PARTITION BY site) FROM t0",
        "SELECT n, time, lead(v) OVER w, avg(v) OVER (w ROWS 2 PRECEDING) FROM t0 WINDOW w AS (PARTITION BY site, n ORDER BY time)",
        "SELECT n, time, sum(v) OVER (w ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING), \
         round(stddev(v) OVER (w ROWS BETWEEN 5 PRECEDING AND 1 PRECEDING), 9) FROM t0 WINDOW w AS (PARTITION BY id, n ORDER BY time)",
        "SELECT n, time, rank() OVER (PARTITION BY site ORDER BY time), rank() OVER (PARTITION BY site ORDER BY time DESC) FROM t0",
        "SELECT id, sum(n) FROM (SELECT id, date_bin('20 seconds', time), count(*) AS n FROM t0 GROUP BY 1, 2) GROUP BY id",
        "SELECT n, rank() OVER (PARTITION BY time ORDER BY v) FROM t0",
        "SELECT n, time, sum(v) OVER (ORDER BY time, n) FROM t0 WHERE v * n > 9",
        "SELECT id, median(v), count(DISTINCT v), sum(v * n) FROM t0 GROUP BY id",
        "SELECT site, count(DISTINCT v * n % 99), max(v + n % 7) FROM t0 GROUP BY site",
        "SELECT id, site, sum(v * n) FROM t0 GROUP BY ROLLUP (id, site)",
        "SELECT v, count(*), percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM t0 GROUP BY v",
        "SELECT n, increase(v), integral(v), time_weighted_avg(v) FROM t0 GROUP BY n",
        "SELECT id, sum(v * n % 99) FROM (SELECT id, v, n FROM t0 UNION ALL SELECT site, v, n FROM t1) GROUP BY id",
        "SELECT n, time FROM t0 WHERE v * n > (SELECT avg(v * n) FROM t1)",
        "SELECT n, time FROM t0 WHERE id NOT IN (SELECT id FROM t1 WHERE v + n > 30) OR v + n = 9",
        "SELECT n, time FROM t0 WHERE EXISTS (SELECT 1 FROM t1 WHERE t1.id = t0.id AND t1.v > t0.v + 7)",
        "SELECT id, v FROM t0 EXCEPT ALL SELECT id, v FROM t1",
        "SELECT n, time, v * n % 99 FROM t0 ORDER BY 3, 1, 2 LIMIT 20",
        "SELECT a.n, a.time, b.time FROM t0 a ASOF JOIN t1 b MATCH_CONDITION (a.time > b.time) ON a.id = b.id",
        "SELECT t0.n, v - top FROM t0 JOIN (SELECT id, max(v) AS top FROM t1 GROUP BY id) USING (id)",
        "SELECT n, time, sum(v) OVER w, min(v) OVER w, max(nullif(v, 8)) OVER (PARTITION BY n ORDER BY time ROWS 1 PRECEDING) \
         FROM t0 WINDOW w AS (PARTITION BY site ORDER BY time)",
        "SELECT n, time, avg(v) OVER (w RANGE INTERVAL '20 seconds' PRECEDING), \
         max(v) OVER (w RANGE BETWEEN INTERVAL '9 seconds' FOLLOWING AND INTERVAL '1 day' FOLLOWING), \
         sum(v) OVER (w RANGE BETWEEN INTERVAL '30 seconds' PRECEDING AND INTERVAL '11 seconds' PRECEDING), \
         sum(v) OVER (w RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM t0 WINDOW w AS (PARTITION BY id ORDER BY time)",
        "SELECT n, time, sum(v) OVER (PARTITION BY id ORDER BY time DESC), max(v) OVER (PARTITION BY id ORDER BY time) FROM t0",
        "SELECT floor(v / 2), ceil(v / 4), site, v > 4, count(*), sum(n % 7) FROM t0 GROUP BY 1, 2, 3, 4",
        "SELECT id, time, nullif(v, 3), count(*) FILTER (WHERE n > 4), median(v) FILTER (WHERE n > 4) FROM t0 GROUP BY 1, 2, 3",
        "SELECT median(nullif(v, 3)), median(DISTINCT v), count(*) FROM t0",
        "SELECT id, v, max(step) FROM (SELECT id, v, v - lag(v) OVER (PARTITION BY id ORDER BY time, n) AS step FROM t0) GROUP BY 1, 2",
    ]
    .map(String::from)
    .to_vec();
    for kind in ["INNER", "LEFT", "RIGHT", "FULL"] {
        for on in ["a.id = b.id AND a.v = b.v", "a.time = b.time AND a.n = b.n", "a.n = b.n AND a.v > b.v"] {
            let join = format!("t0 a {kind} JOIN t1 b ON {on}");
            queries.extend(
                ["a.id", "b.id", "b.time"]
                    .map(|key| format!("SELECT {key}, count(*) FROM {join} GROUP BY 1")),
            );
        }
    }
    for comparison in [">", ">=", "<", "<="] {
        for right in [
            "t1",
            "(SELECT id, site, CASE WHEN v > 2 THEN time END AS time FROM t1)",
            "(SELECT * FROM t1 WHERE v > 9)",
        ] {
            queries.push(format!(
                "SELECT a.n, a.time, b.id, b.time FROM t0 a ASOF JOIN {right} b \
                 MATCH_CONDITION (a.time {comparison} b.time) ON a.id = b.id AND a.site = b.site"
            ));
        }
    }
    // Each row has one match at most, in groups that lack some keys and have NULL among them.
    let groups = "(SELECT id, time, max(v) AS top FROM t1 WHERE v > 2 GROUP BY 1, 2) b";
    for on in ["a.id = b.id", "a.id = b.id AND a.v < b.top", "(a.id IS NOT DISTINCT FROM b.id)"] {
        let on = format!("{on} AND a.time = b.time");
        for kind in ["INNER", "LEFT", "RIGHT"] {
            queries.push(format!("SELECT a.n, a.time, b.id, b.top FROM t0 a {kind} JOIN {groups} ON {on}"));
            queries.push(format!("SELECT a.n, a.time, b.id, b.top FROM {groups} {kind} JOIN t0 a ON {on}"));
        }
        for not in ["", "NOT"] {
            queries.push(format!(
                "SELECT n, time FROM t0 a WHERE {not} EXISTS (SELECT 1 FROM {groups} WHERE {on})"
            ));
        }
    }
    queries
}

#[tokio::test]
async fn parts_together_give_the_whole_answer() {
    let queries = queries();
    let limits = Limits { values_for_parts: 1, ..Limits::default() };
    for (devices, steps, queries) in [(16, 40, &queries[..]), (9000, 2, &queries[..1])] {
        let database = Database::with_limits(&lines(devices, steps), limits);
        for sql in queries {
            let is_divided = database.rows(&format!("EXPLAIN {sql}")).await.concat().contains("Parts");
            assert!(is_divided || sql.contains("> (SELECT"), "{sql}");
            let whole = sorted(&database, Route::Unassisted, sql).await;
            assert_eq!(sorted(&database, Route::Best, sql).await, whole, "{sql}");
        }
    }
}

#[tokio::test]
async fn the_plan_of_a_join_is_the_same_whichever_side_answers_first() {
    let groups = "(SELECT id, max(v) AS top FROM t1 GROUP BY id)";
    for values_for_parts in [1, Limits::default().values_for_parts] {
        let database =
            Database::with_limits(&lines(16, 40), Limits { values_for_parts, ..Limits::default() });
        for sides in [&format!("t0 JOIN {groups}"), &format!("{groups} JOIN t0"), "t0 JOIN t1"] {
            let mut plans = Vec::new();
            for table in [0, 1] {
                *database.state.slow_table.lock() = Some(TableId(table));
                plans.push(database.rows(&format!("EXPLAIN SELECT t0.n FROM {sides} USING (id)")).await);
            }
            assert!(plans[0].concat().contains("Found") || values_for_parts == 1, "{sides}");
            assert_eq!(plans[0], plans[1], "{sides}");
        }
    }
}

#[tokio::test]
async fn a_field_that_arrives_meanwhile_does_not_fail_a_query_in_parts() {
    let database = Database::with_limits(&lines(30, 12), Limits { values_for_parts: 1, ..Limits::default() });
    let sql = "SELECT id, median(v) FROM t0 GROUP BY id";
    let before = sorted(&database, Route::Best, sql).await;
    for line in ["t0,id=d1,site=s2 other=1 0", "t0,id=d1,site=s2,tag=x other=1 0"] {
        *database.state.overtaking.lock() = Some(line.into());
        assert_eq!(sorted(&database, Route::Best, sql).await, before);
    }
}

#[tokio::test]
async fn sorts_and_groups_larger_than_memory_go_on_in_files() {
    let database = Database::with_limits("", Limits::with_memory(32 << 20));
    let values = "(SELECT value * 7919 % 2000003 AS v, value AS w FROM range(2000000))";
    let sort = format!(
        "SELECT sum(n), max(v - before) FROM (SELECT v, row_number() OVER (ORDER BY v, w) AS n, lag(v) OVER (ORDER BY v, w) AS before FROM {values}) WHERE n <= 2"
    );
    let groups = format!("SELECT count(*), max(n) FROM (SELECT v, count(*) AS n FROM {values} GROUP BY v)");
    let folder = tempfile::tempdir().unwrap();
    for sql in [&sort, &groups] {
        assert!(database.refusal(sql).await.contains("memory"));
    }
    database.engine.spill_to(&folder.path().join("spill")).unwrap();
    assert_eq!(database.rows(&sort).await, ["3,1"]);
    assert_eq!(database.rows(&groups).await, ["2000000,1"]);
}

#[test]
fn only_spares_outlast_a_process_in_the_folder_for_spills() {
    let folder = tempfile::tempdir().unwrap();
    let left = ["spares/slot", "any/rows", "rows"].map(|name| folder.path().join(name));
    for file in &left {
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(file, "x").unwrap();
    }
    Database::new("").engine.spill_to(folder.path()).unwrap();
    assert_eq!(left.map(|file| file.exists()), [true, false, false]);
}

#[tokio::test]
async fn percentiles_of_more_values_than_memory_holds_go_on_in_a_file() {
    let database = Database::with_limits("", Limits::with_memory(16 << 20));
    // Each whole number from -1,000,000 to 1,000,002, out of order.
    let values = "(SELECT (value * 7919 % 2000003 - 1000000)::DOUBLE AS v FROM range(2000003))";
    let all = format!(
        "SELECT median(v), quantile_cont(v, 0.25), quantile_cont(v, 1), median(floor(v / 1e7)) FROM {values}"
    );
    let halves = format!("SELECT v < 0, median(v) FROM {values} GROUP BY 1 ORDER BY 1");
    assert!(database.refusal(&all).await.contains("memory"));
    let folder = tempfile::tempdir().unwrap();
    database.engine.spill_to(&folder.path().join("spill")).unwrap();
    assert_eq!(database.rows(&all).await, ["1.0,-499999.5,1000002.0,0.0"]);
    assert_eq!(database.rows(&halves).await, ["false,500001.0", "true,-500000.5"]);
}

#[tokio::test]
async fn parts_whose_groups_turn_out_large_go_on_in_turns() {
    // No two rows share a time, so there are as many groups as rows.
    let line = |n: u32| format!("t,site=s{},id=d{} v={} {n}\n", n % 4, n % 16, n % 5);
    let limits = Limits { values_for_parts: 1, ..Limits::with_memory(48 << 20) };
    let database = Database::with_limits(&(0..200_000).map(line).collect::<String>(), limits);
    let sql = "SELECT a.site, sum(a.v + b.top) FROM t a JOIN (SELECT site, time, max(v) AS top FROM t GROUP BY 1, 2) b \
               ON a.site = b.site AND a.time = b.time GROUP BY 1 ORDER BY 1";
    assert!(database.rows(&format!("EXPLAIN {sql}")).await.concat().contains("4 by site, 2 at once"));
    assert_eq!(database.rows(sql).await, (0..4).map(|site| format!("s{site},200000.0")).collect::<Vec<_>>());
}
