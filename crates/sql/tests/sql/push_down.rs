//! The queries that people write reach the owners in a form that spares them reading history.

use crate::fake::Database;

const LINES: &str = "t,id=a,site=n kw=1,Rpm=2i 0\nu,id=a,site=n kw=1,Rpm=2i 0";
const RANGE: &str = "time >= '2025-03-01T00:00:00Z' AND time <= '2025-03-01T01:00:00Z'";

/// Checks the route that `sql` takes and that its plan has each of `parts`.
async fn check(database: &Database, sql: &str, route: &str, parts: &[&str]) {
    let explained = database.json(&format!("EXPLAIN {}", sql.replace("$RANGE", RANGE))).await;
    let plan = explained[0]["plan"].as_str().unwrap();
    assert_eq!(explained[0]["plan_type"], route, "{sql}\n{plan}");
    parts.iter().for_each(|part| assert!(plan.contains(part), "{sql}\nlacks {part} in\n{plan}"));
}

#[tokio::test]
async fn latest_readings() {
    let database = Database::new(LINES);
    #[rustfmt::skip]
    let cases: &[(&str, &str, &[&str])] = &[
        ("SELECT * FROM t WHERE id = 'a' ORDER BY time DESC LIMIT 1", "direct", &["top=1 by time DESC", "id Compare"]),
        ("SELECT kw FROM t WHERE id = 'a' AND time > now() - interval '1 hour' ORDER BY time DESC LIMIT 5;", "direct", &["top=5", "from=2025-02-28T23:00"]),
        ("SELECT kw * 2 FROM t WHERE id = 'a' ORDER BY time DESC LIMIT 1", "general", &["top=1 by time DESC"]),
        ("SELECT id, selector_last(kw, time)['value'] FROM t GROUP BY id", "direct", &["Last(kw)"]),
        ("SELECT id, last_value(kw ORDER BY time), max(time) FROM t GROUP BY id", "direct", &["LastRow(kw), MaxTime"]),
        ("SELECT * FROM t WHERE id = 'a' AND time = (SELECT max(time) FROM t WHERE id = 'a')", "general", &["LastRow(kw)"]),
        ("SELECT DISTINCT ON (id) * FROM t ORDER BY id, time DESC", "general", &["group_by=[site, id]", "LastRow(kw)"]),
        ("SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY time DESC) AS r FROM t) WHERE r = 1", "general", &["LastRow(kw)"]),
        ("SELECT id, kw FROM t QUALIFY row_number() OVER (PARTITION BY id ORDER BY time DESC) = 1", "general", &["LastRow(kw)"]),
    ];
    for (sql, route, parts) in cases {
        check(&database, sql, route, parts).await;
    }
}

#[tokio::test]
async fn buckets_top_lists_and_thresholds() {
    let database = Database::new(LINES);
    #[rustfmt::skip]
    let cases: &[(&str, &str, &[&str])] = &[
        ("SELECT date_bin(interval '60 second', time, timestamp '1970-01-01T00:00:00Z') AS time, avg(\"Rpm\") AS \"Rpm\" FROM \"t\" WHERE site = 'n' AND $RANGE GROUP BY 1 ORDER BY 1", "direct", &["bucket=60s", "FloatSum(Rpm)", "to=2025-03-01T01"]),
        ("SELECT date_trunc('minute', time) AS m, id, max(kw) FROM t GROUP BY m, id ORDER BY m", "direct", &["group_by=[id], bucket=60s"]),
        ("SELECT date_bin('5 minutes', time), round(avg(kw), 1) FROM t WHERE id IN ('a', 'b') GROUP BY 1", "general", &["bucket=300s", "id In("]),
        ("SELECT date_bin_gapfill('1 minute', time) AS m, locf(avg(kw)) FROM t WHERE $RANGE GROUP BY m", "general", &["bucket=60s"]),
        ("SELECT datepart('hour', time), datepart('day', time), avg(kw) FROM t GROUP BY 1, 2", "general", &["bucket=3600s"]),
        ("SELECT date_bin_wallclock('1 day', tz(time, 'Europe/Oslo')), sum(kw) FROM t WHERE $RANGE GROUP BY 1", "general", &["bucket=3600s"]),
        ("SELECT site, avg(kw) FROM t WHERE id ~ '[ab]$' GROUP BY site", "general", &["group_by=[site, id]"]),
        ("SELECT date_bin('1 minute', time), avg(kw) FROM (SELECT time, kw FROM t UNION ALL SELECT time, kw FROM u) GROUP BY 1", "direct", &["table=t, group_by=[], bucket=60s", "table=u, group_by=[], bucket=60s"]),
        ("SELECT date_bin('1 minute', time), avg(kw) FROM (SELECT time, kw FROM t UNION ALL SELECT time, kw AS v FROM u) GROUP BY 1", "general", &["table=t, group_by=[], bucket=60s", "table=u, group_by=[], bucket=60s"]),
        ("SELECT id, max(kw) AS peak FROM t WHERE $RANGE GROUP BY id ORDER BY peak DESC, id LIMIT 10", "direct", &["Max(kw)"]),
        ("SELECT id, time, kw FROM t ORDER BY kw DESC NULLS LAST, id LIMIT 10", "direct", &["by kw DESC"]),
        ("SELECT id, count(*) FROM t WHERE kw > 90 AND \"Rpm\" > 1.5 GROUP BY id", "direct", &["kw Compare(Greater, Float(90.0))", "Rpm Compare(Greater, Integer(1))"]),
        ("SELECT id FROM t GROUP BY id HAVING max(kw) > 90", "general", &["Max(kw)"]),
        ("SELECT kw FROM t WHERE id = repeat('a', 2)", "general", &["Text(\"aa\")"]),
        ("SELECT DISTINCT id FROM t", "general", &["group_by=[id]"]),
        ("SELECT site, avg(kw * 1000), sum(\"Rpm\" / 60.0) FROM t GROUP BY site", "general", &["FloatSum(kw)", "FloatSum(Rpm)"]),
        ("SELECT count(DISTINCT id) FROM t", "general", &["group_by=[id]"]),
    ];
    for (sql, route, parts) in cases {
        check(&database, sql, route, parts).await;
    }
}

#[tokio::test]
async fn the_latest_row_of_a_group_is_never_a_mixture_of_tied_rows() {
    let database = Database::new("t,id=a,site=n x=1,y=9 5\nt,id=b,site=n x=9,y=1 5");
    let rows = database.rows("SELECT DISTINCT ON (site) id, x, y FROM t ORDER BY site, time DESC").await;
    assert!(rows == ["a,1.0,9.0"] || rows == ["b,9.0,1.0"], "{rows:?}");
}

#[tokio::test]
async fn a_second_sort_key_sees_every_tie_however_many() {
    let lines: String = (0..3000).map(|id| format!("t,id=d{:04} kw=1 0\n", (id * 7 + 1500) % 3000)).collect();
    let database = Database::new(&lines);
    assert_eq!(database.rows("SELECT id FROM t ORDER BY kw, id LIMIT 2").await, ["d0000", "d0001"]);
    assert_eq!(database.rows("SELECT upper(id) FROM t ORDER BY time DESC, id DESC LIMIT 1").await, ["D2999"]);
}

#[tokio::test]
async fn a_constant_can_keep_a_sum_in_range() {
    let database = Database::new("t kw=1e308 1\nt kw=1e308 2");
    assert_eq!(
        database.rows("SELECT sum(kw * 0.25) = 5e307, avg(kw / 4) = 2.5e307 FROM t").await,
        ["true,true"]
    );
}

#[tokio::test]
async fn owners_compute_formulas_and_moments_once_all_of_them_can() {
    let database = Database::new(
        "t,id=a kw=1,Rpm=2i 0\nt,id=a kw=5,Rpm=4i 1\nt,id=a kw=9,Rpm=6i 2\nt,id=a kw=0,Rpm=0i 3\nt kw=3 4",
    );
    let sql = r#"SELECT id, sum(kw * "Rpm"), var_pop("Rpm"), corr(kw, "Rpm") FROM t WHERE kw / "Rpm" > 1 AND kw > 0 GROUP BY id"#;
    let pushed =
        ["FloatSum([kw Rpm Multiply])", "Moments(kw, [Rpm])", "[kw Rpm Divide 1.0 Order] Compare(Greater"];
    check(&database, sql, "general", &pushed).await;
    assert_eq!(database.rows(&sql.replace("corr(kw, \"Rpm\")", "stddev_pop(kw)")).await, ["a,74.0,1.0,2.0"]);
    assert_eq!(database.rows(r#"SELECT count(*) FROM t WHERE kw / "Rpm" > 1"#).await, ["3"]);
}
