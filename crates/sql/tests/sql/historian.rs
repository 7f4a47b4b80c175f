//! Courses, tolerances and `latest` in the forms that a query can take. `tests/clients/test_historian.py` checks their
//! arithmetic against a model.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use windlass_sql::{Error, Route};

use crate::fake::Database;

/// A counter that rises by one a second, and a state that changes at 100 and 250.
const PLANT: &str = "m,id=a kwh=0,state=\"run\" 0\nm,id=a kwh=100,state=\"stop\" 100\nm,id=a kwh=250,state=\"run\" 250\n\
                     m,id=a kwh=400 400\nm,id=b kwh=7,state=\"stop\" 10\nasset,id=a,site=x size=2 0\nasset,id=b,site=x size=4 0";
const RANGE: &str = "time >= '2025-03-01T00:01:00Z' AND time < '2025-03-01T00:05:00Z'";
const BOTH: &str = "increase(kwh), duration_in(state, 'stop')";

/// The rows, which must be the same with and without push-down.
async fn rows(database: &Database, sql: &str) -> Vec<String> {
    let unassisted = Database { engine: database.engine.with_route(Route::Unassisted), ..database.clone() };
    let rows = database.rows(sql).await;
    assert_eq!(rows, unassisted.rows(sql).await, "{sql}");
    rows.into_iter().map(|row| row.replace("2025-03-01T00:", "")).collect()
}

#[tokio::test]
async fn a_range_is_found_however_it_is_written() {
    let database = Database::new(PLANT);
    for source in [
        format!("m WHERE {RANGE}"),
        "m WHERE time BETWEEN '2025-03-01T00:01:00Z' AND '2025-03-01T00:05:00Z'".into(),
        "m WHERE time > '2025-03-01T00:01:00Z' AND tz(time, 'Europe/Oslo') <= '2025-03-01T01:05:00'".into(),
        format!("(SELECT * FROM m WHERE {RANGE})"),
        format!("(SELECT id, kwh, state, tz(time, 'Asia/Kolkata') AS time FROM m WHERE {RANGE})"),
        format!("(SELECT * FROM m WHERE id = 'a' UNION ALL SELECT * FROM m WHERE id = 'b') WHERE {RANGE}"),
        format!("m JOIN (SELECT id, site FROM asset) USING (id) WHERE {RANGE} AND site = 'x'"),
        format!("m WHERE {RANGE} AND id IN (SELECT id FROM asset)"),
        format!("(SELECT id, time, sum(kwh) AS kwh, max(state) AS state FROM m WHERE {RANGE} GROUP BY id, time)"),
        format!("(SELECT *, row_number() OVER (ORDER BY time) FROM m LIMIT 100) WHERE {RANGE}"),
        format!(
            "(SELECT x.id, x.time, y.kwh, x.state FROM (FROM m WHERE {RANGE}) x \
             LEFT JOIN (FROM m WHERE {RANGE}) y ON x.time = y.time)"
        ).replace("(FROM", "(SELECT * FROM"),
        format!(
            "(SELECT * FROM m WHERE time < '2025-03-01T00:02:00Z' \
             UNION ALL SELECT * FROM m WHERE time >= '2025-03-01T00:02:00Z') WHERE {RANGE}"
        ),
        format!("(SELECT *, time AS t FROM m) WHERE {}", RANGE.replace("time", "t")),
        "(SELECT *, date_part('minute', time) AS n FROM m) WHERE n BETWEEN 1 AND 4 AND time < '2025-03-01T01:00:00Z'".into(),
        "m WHERE time >= (SELECT min(time) FROM m) + interval '1 minute' AND time < '2025-03-01T00:05:00Z'"
            .into(),
        "m WHERE date_part('minute', time) BETWEEN 1 AND 4 AND time < '2025-03-01T01:00:00Z'".into(),
    ] {
        let sql = format!("SELECT id, {BOTH} FROM {source} GROUP BY id ORDER BY id");
        assert_eq!(rows(&database, &sql).await, ["a,240.0,150.0", "b,,240.0"], "{sql}");
    }
}

#[tokio::test]
async fn a_range_that_cannot_be_lifted_is_refused() {
    let database = Database::new(PLANT);
    let part = format!("(SELECT * FROM m WHERE {RANGE})");
    let minutes =
        "generate_series(timestamp '2025-03-01', timestamp '2025-03-01T00:05:00', interval '1 minute') g(t)";
    for (rows, cause) in [
        (format!("SELECT time, lag(kwh) OVER (ORDER BY time) AS kwh FROM {part}"), "under a window"),
        (
            format!("SELECT lag(time) OVER (PARTITION BY id ORDER BY time) AS time, kwh FROM {part} p"),
            "under a window",
        ),
        (format!("SELECT * FROM {part} ORDER BY time LIMIT 10"), "under a LIMIT"),
        ("SELECT * FROM m WHERE date_part('minute', time) < 3 LIMIT 10".into(), "under a LIMIT"),
        (
            format!("SELECT date_bin('1 minute', p.time) AS time, max(kwh) AS kwh FROM {part} p GROUP BY 1"),
            "under an aggregate",
        ),
        (format!("SELECT max(p.time) AS time, kwh FROM {part} p GROUP BY kwh"), "under an aggregate"),
        (
            format!(
                "SELECT date_bin('1 minute', p.time) AS time, increase(kwh) AS kwh FROM {part} p GROUP BY id, 1"
            ),
            "a range",
        ),
        (format!("SELECT DISTINCT ON (kwh) kwh, time FROM {part}"), "under DISTINCT ON"),
        (format!("SELECT time, x.kwh FROM {part} x FULL JOIN {part} y USING (time)"), "side of a join"),
        (format!("SELECT x.time, y.kwh FROM m x LEFT JOIN {part} y ON x.time = y.time"), "side of a join"),
        (
            format!("SELECT x.time, y.kwh FROM m x ASOF JOIN {part} y MATCH_CONDITION (x.time >= y.time)"),
            "side of a join",
        ),
        (format!("SELECT p.time + interval '1 hour' AS time, kwh FROM {part} p"), "moved"),
        (format!("SELECT p.time::timestamp(0) AS time, kwh FROM {part} p"), "moved"),
        (
            "SELECT tz(m.time, 'Asia/Kolkata') AS time, kwh FROM m WHERE date_part('minute', m.time) < 3"
                .into(),
            "zone",
        ),
        (format!("SELECT * FROM {part} UNION ALL SELECT * FROM m WHERE id = 'none'"), "UNION"),
        (format!("SELECT * FROM m JOIN {minutes} ON date_bin('1 minute', time) = t"), "from a join"),
        (
            format!(
                "SELECT * FROM (SELECT *, date_bin('1 minute', time) AS b FROM m) JOIN {minutes} ON b = t"
            ),
            "from a join",
        ),
        (
            format!("SELECT * FROM m WHERE date_bin('1 minute', time) IN (SELECT t FROM {minutes})"),
            "from a join",
        ),
        ("SELECT * FROM m WHERE EXISTS (SELECT 1 FROM asset a WHERE m.time > a.time)".into(), "from a join"),
    ] {
        let message = database.refusal(&format!("SELECT increase(kwh) FROM ({rows})")).await;
        assert!(message.contains(cause), "{rows}: {message}");
    }
}

#[tokio::test]
async fn a_key_or_a_condition_that_would_be_bridged_is_refused() {
    let database = Database::new(PLANT);
    let joined =
        "m ASOF JOIN (SELECT id, time AS t, size FROM asset) a MATCH_CONDITION (time >= t) USING (id)";
    let (running, early) = ("duration_in(state, 'run')", "date_part('minute', time) < 3");
    for (query, cause) in [
        (format!("{BOTH} FROM {joined} GROUP BY size"), "by a field"),
        (format!("{BOTH} FROM {joined} GROUP BY id || size"), "by a field"),
        (
            format!("{BOTH} FROM (SELECT *, lag(state) OVER (ORDER BY time) AS p FROM m) GROUP BY p"),
            "by a field",
        ),
        (format!("increase(kwh) FILTER (WHERE {early}) FROM m"), "FILTER or CASE"),
        (
            format!("increase(CASE WHEN e THEN kwh END) FROM (SELECT *, {early} AS e FROM m)"),
            "FILTER or CASE",
        ),
        (
            format!("increase(kwh) FROM m WHERE {RANGE} AND id = 'a' OR {RANGE} AND id = 'b' GROUP BY id"),
            "an OR",
        ),
        (format!("{running} FROM (SELECT * FROM m WHERE 'run' = state)"), "value changes"),
        (format!("{running} FILTER (WHERE state IN ('run')) FROM m"), "value changes"),
        (
            format!("{running} FROM m JOIN (SELECT id FROM asset) a ON m.id = a.id AND state = 'run'"),
            "value changes",
        ),
        ("duration_in(kwh > 9, true) FROM m WHERE kwh > 9".into(), "value changes"),
    ] {
        let message = database.refusal(&format!("SELECT {query}")).await;
        assert!(message.contains(cause), "{query}: {message}");
    }
    let sql = format!(
        "SELECT id, {running} FROM {joined} WHERE {RANGE} AND state <> 'unknown' GROUP BY id ORDER BY id"
    );
    assert_eq!(rows(&database, &sql).await, ["a,90.0", "b,0.0"]);
}

#[tokio::test]
async fn a_bucket_without_a_point_has_its_share() {
    let database = Database::new(PLANT);
    let wanted = ["01:00,1,60.0,20.0", "02:00,0,60.0,60.0", "03:00,0,60.0,60.0", "04:00,1,60.0,10.0"];
    for sql in [
        format!(
            "SELECT date_bin('1 minute', time), count(*), {BOTH} FROM m WHERE {RANGE} AND id = 'a' GROUP BY 1"
        ),
        format!(
            "SELECT date_bin_gapfill('1 minute', time), count(*), {BOTH} FROM m WHERE {RANGE} AND id = 'a' GROUP BY 1"
        ),
        format!(
            "SELECT t, count(*), {BOTH} FROM (SELECT *, date_trunc('minute', time) AS t FROM m) WHERE {RANGE} \
             GROUP BY id, t HAVING id = 'a'"
        ),
        format!(
            "SELECT date_bin('1 minute', time) AS t, count(*), {BOTH} FROM m WHERE id = 'a' GROUP BY 1 \
             HAVING t >= '2025-03-01T00:01:00Z' AND t < '2025-03-01T00:05:00Z'"
        ),
    ] {
        assert_eq!(rows(&database, &format!("{sql} ORDER BY 1")).await, wanted, "{sql}");
    }
    let parted =
        "SELECT time < '2025-03-01T00:02:00Z', increase(kwh) FROM m WHERE id = 'a' GROUP BY 1 ORDER BY 1";
    assert_eq!(rows(&database, parted).await, ["false,280.0", "true,120.0"]);
}

#[tokio::test]
async fn other_forms_of_a_call() {
    let database = Database::new(PLANT);
    for (sql, wanted) in [
        (
            format!(
                "SELECT (SELECT increase(kwh) FROM m WHERE m.id = a.id AND {RANGE}) FROM asset a ORDER BY id"
            ),
            "240.0|\"\"",
        ),
        (
            format!(
                "SELECT count(*), {BOTH} FROM m WHERE date_part('year', time) = 1999 AND {RANGE} AND id = 'a'"
            ),
            "0,,",
        ),
        (format!("SELECT count(*), {BOTH} FROM m WHERE {RANGE} AND id = 'b'"), "0,,240.0"),
        (format!("SELECT increase(kwh) FILTER (WHERE id = 'a') FROM m WHERE {RANGE}"), "240.0"),
        (
            format!(
                "SELECT integral(kwh / size, m.time, method => 'step') FROM m JOIN asset USING (id) WHERE id = 'b' AND {}",
                RANGE.replace("time", "m.time")
            ),
            "420.0",
        ),
        (
            format!(
                "SELECT duration_in(kwh > 50, true, max_gap => '150s') FROM m WHERE {RANGE} AND id = 'a'"
            ),
            "200.0",
        ),
        (
            "SELECT increase(kwh) OVER (ORDER BY time) FROM m WHERE id = 'a' ORDER BY time".into(),
            "0.0|100.0|250.0|400.0",
        ),
        ("SELECT duration_in(state, 'stop') FROM m WHERE id = 'b' AND time >= '2025-03-02'".into(), "\"\""),
    ] {
        assert_eq!(rows(&database, &sql).await.join("|"), wanted, "{sql}");
    }
}

#[tokio::test]
async fn several_ranges_and_local_keys() {
    let database = Database::new(PLANT);
    let ranges = format!("{RANGE} OR time >= '2025-03-01T00:08:00Z' AND time < '2025-03-01T00:09:00Z'");
    let sql = format!("SELECT id, {BOTH} FROM m WHERE {ranges} GROUP BY id ORDER BY id");
    assert_eq!(rows(&database, &sql).await, ["a,240.0,150.0", "b,,300.0"]);
    for time in ["time AT TIME ZONE 'Europe/Oslo'", "tz(time, '+00:00') AT TIME ZONE 'Asia/Kolkata'"] {
        let sql = format!("SELECT increase(kwh) FROM m WHERE id = 'a' GROUP BY date_trunc('day', {time})");
        assert_eq!(rows(&database, &sql).await, ["400.0"]);
    }
}

#[tokio::test]
async fn the_points_outside_a_range_are_found_without_reading_rows() {
    let database = Database::new(PLANT);
    for (source, value, raw_scans) in [
        ("m", "kwh", 0),
        ("m", "kwh / 1000", 0),
        ("m JOIN (SELECT DISTINCT id FROM asset) USING (id)", "kwh", 1),
    ] {
        let sql = format!("EXPLAIN SELECT id, integral({value}) FROM {source} WHERE {RANGE} GROUP BY id");
        let plan = database.rows(&sql).await.join("\n");
        assert_eq!(plan.matches("rows=[").count(), raw_scans, "{plan}");
    }
}

#[tokio::test]
async fn a_tolerance_blanks_distant_matches() {
    let database = Database::new(PLANT);
    for join in [
        "MATCH_CONDITION (m.time >= a.time) ON m.id = a.id TOLERANCE interval '100 seconds'",
        "MATCH_CONDITION ((m.time >= (a.time))) USING (id) tolerance '100s'",
    ] {
        let sql = format!("SELECT kwh, size FROM m ASOF JOIN asset a {join} WHERE kwh <> 7 ORDER BY kwh");
        assert_eq!(rows(&database, &sql).await, ["0.0,2.0", "100.0,2.0", "250.0,", "400.0,"], "{sql}");
    }
}

#[tokio::test]
async fn latest_gives_each_fields_own_value() {
    let database = Database::new(PLANT);
    assert_eq!(
        rows(&database, "SELECT * FROM latest('m') ORDER BY id").await,
        ["a,400.0,run,06:40", "b,7.0,stop,00:10"]
    );
    let joined =
        "SELECT l.state, a.size FROM latest('m') l JOIN latest('asset') a USING (id) WHERE l.kwh > 7";
    assert_eq!(rows(&database, joined).await, ["run,2.0"]);
    let by_field = "SELECT field, value, text, time FROM latest('m') WHERE id = 'a' ORDER BY field";
    assert_eq!(rows(&database, by_field).await, ["kwh,400.0,400.0,06:40", "state,,run,04:10"]);
}

#[tokio::test]
async fn bad_arguments_are_named() {
    let database = Database::new(PLANT);
    let as_of = "SELECT * FROM m ASOF JOIN asset a MATCH_CONDITION";
    for (sql, cause) in [
        ("SELECT integral(kwh, gap => interval '1 hour') FROM m", "by name max_gap"),
        ("SELECT increase(kwh, method => 'step') FROM m", "by name max_gap"),
        ("SELECT integral(kwh, method => 'step', method => 'step') FROM m", "at most once"),
        ("SELECT integral(kwh, method => 'spline') FROM m", "'linear' or 'step'"),
        ("SELECT integral(kwh, method => state) FROM m", "'linear' or 'step'"),
        ("SELECT integral(kwh, max_gap => 5) FROM m", "constant interval above zero"),
        ("SELECT integral(kwh, max_gap => NULL) FROM m", "constant interval above zero"),
        ("SELECT integral(kwh, max_gap => interval '-1 hour') FROM m", "constant interval above zero"),
        ("SELECT integral(kwh, interval '1 month') FROM m", "without months"),
        ("SELECT integral(state) FROM m", "takes a number"),
        ("SELECT increase() FROM m", "takes a number"),
        ("SELECT duration_in(state) FROM m", "a field, a value"),
        ("SELECT duration_in(state, 'stop') FROM m GROUP BY id, state", "grouped by a field"),
        (
            "SELECT duration_in(state, 'stop') FROM m WHERE time <> '2025-03-01' GROUP BY id",
            "condition on time",
        ),
        ("SELECT increase(kwh) FROM m GROUP BY id, to_unixtime(time) % 60", "begin and end"),
        ("SELECT duration_in(state, 'stop') FROM m WHERE time::date = '2025-03-02'", "condition on time"),
        ("SELECT duration_in(state, 'stop') FROM m WHERE state = 'stop' GROUP BY id", "that it follows"),
        ("SELECT duration_in(id, 'a') FROM m GROUP BY id", "that it follows"),
        (
            "SELECT increase(kwh, m.time) FROM m JOIN asset a ON m.time >= a.time AND m.time < a.time + interval '1 hour'",
            "from a join",
        ),
        ("SELECT increase(kwh) FROM m GROUP BY ROLLUP (id)", "ROLLUP"),
        ("SELECT increase(kwh) FROM m GROUP BY id, date_bin('10 microseconds', time)", "1000000 buckets"),
        (
            "SELECT date_bin_gapfill('1 minute', time), locf(max(kwh), max_gap => 1) FROM m GROUP BY 1",
            "max_gap of locf",
        ),
        (&format!("{as_of} (m.time >= a.time) TOLERANCE 5"), "TOLERANCE must be a constant interval"),
        (&format!("{as_of} (m.kwh >= a.size) TOLERANCE '1h'"), "compares times"),
        (&format!("{as_of} (m.time = a.time) TOLERANCE '1h'"), "compares two times"),
        ("SELECT * FROM latest(m)", "single quotes"),
        ("SELECT * FROM latest('none')", "'none' not found"),
    ] {
        let message = database.refusal(sql).await;
        assert!(message.contains(cause), "{sql}: {message}");
    }
}

const DAY: &str = "time >= '2025-03-01' AND time < '2025-03-02'";
const MODES: &str = "(VALUES (1, 'on', 0, 10), (2, 'off', 10, 30)) mode(code, label, low, high)";

/// Every ten minutes for two days. The counter rises by one a minute, and the state changes every hour.
fn two_days() -> Database {
    let line = |n: usize| {
        let (state, code, wind) = [("Run", 1, 4), ("Stop", 2, 12)][n / 6 % 2];
        format!("m,id=a kwh={},state=\"{state}\",code={code}i,wind={wind} {}\n", n * 10, n * 600)
    };
    Database::new(&String::from_iter((0..=288).map(line)))
}

/// Whether it was answered, which must then be with `meant` as its first `v`.
async fn is_right_or_refused(database: &Database, sql: &str, meant: f64) -> bool {
    match database.try_json(sql).await {
        Ok(rows) => assert_eq!(rows[0]["v"].as_f64().map(f64::round), Some(meant), "{sql}"),
        Err(Error::Invalid(why))
            if ["increase ", "duration_in ", "subquery can only"].iter().any(|it| why.contains(it)) =>
        {
            return false;
        }
        Err(other) => panic!("{sql}: {other}"),
    }
    true
}

#[tokio::test]
async fn hours_are_counted_exactly_or_refused_however_they_are_picked() {
    let (database, mut rng, mut answered) = (two_days(), StdRng::seed_from_u64(12), 0);
    for _ in 0..300 {
        let (end, start) = (rng.random_range(1..10), rng.random_range(12..23));
        let at = |hour: i32, fraction: &str| format!("'2025-03-01T{hour:02}:00:00{fraction}'");
        let hours =
            format!("(SELECT value AS hour FROM range(24) WHERE value < {end} OR value >= {start}) h");
        let tests = [
            format!("hour < {end} OR hour >= {start}"),
            format!("time < {} OR time >= {}", at(end, ""), at(start, "")),
            format!("time NOT BETWEEN {} AND {}", at(end, ".25"), at(start, "")),
            format!("time < {} OR time >= (SELECT min(time) + interval '{start} hours' FROM m)", at(end, "")),
            format!("NOT (id = 'a' AND hour >= {end} AND hour < {start})"),
            format!("to_unixtime(time) % 86400 / 3600 NOT BETWEEN {end} AND {start} - 1"),
            format!("CASE id WHEN 'a' THEN hour < {end} OR hour >= {start} END"),
            format!("EXISTS (SELECT 1 FROM {hours} WHERE h.hour = d.hour)"),
            format!("(SELECT count(*) FROM {hours} WHERE h.hour = d.hour) > 0"),
            format!("hour IN (SELECT hour FROM {hours})"),
        ];
        let test = tests.choose(&mut rng).unwrap();
        let sources = [
            format!("d WHERE ({test}) AND"),
            format!("(SELECT * FROM d WHERE {test}) WHERE"),
            format!("(SELECT *, {test} AS counts FROM d) WHERE counts AND"),
            format!("(SELECT *, CASE WHEN {test} THEN 1 END AS mark FROM d) WHERE mark IS NOT NULL AND"),
            format!("(SELECT id, time, CASE WHEN {test} THEN kwh END AS kwh FROM d) WHERE"),
            format!("(SELECT id, time, CASE WHEN NOT ({test}) THEN NULL ELSE kwh END AS kwh FROM d) WHERE"),
            format!(
                "(SELECT id, time, max(kwh) FILTER (WHERE {test}) AS kwh FROM d GROUP BY id, time) WHERE"
            ),
            format!(
                "(SELECT DISTINCT ON (id, time) id, time, kwh, {test} AS counts FROM d) WHERE counts AND"
            ),
            format!("d JOIN {hours} USING (hour) WHERE"),
            format!("{hours} NATURAL JOIN d WHERE"),
            format!("d, {hours} WHERE d.hour = h.hour AND"),
        ];
        let sql = format!(
            "WITH d AS (SELECT *, date_part('hour', time) AS hour FROM m) SELECT increase(kwh) AS v FROM {} {DAY} GROUP BY id",
            sources.choose(&mut rng).unwrap()
        );
        answered +=
            usize::from(is_right_or_refused(&database, &sql, f64::from(60 * (end + 24 - start))).await);
    }
    assert!(answered >= 15, "{answered}");
}

#[tokio::test]
async fn what_a_field_looks_up_names_no_device() {
    const ASSETS: &str = "(VALUES ('a', 'north', 1)) asset(id, label, least)";
    let database = two_days();
    for (rows, is_answered) in [
        (format!("m, {MODES} WHERE m.code = mode.code AND"), false),
        (format!("{MODES} JOIN m ON wind BETWEEN low AND high WHERE"), false),
        ("m JOIN (VALUES (1, 5), (2, 6)) a(code, k) USING (code) JOIN (VALUES (5, 'x'), (6, 'y')) b(k, label) USING (k) WHERE".into(), false),
        (format!("m, LATERAL (SELECT label FROM {MODES} WHERE mode.code = m.code) l WHERE"), false),
        ("(SELECT *, unnest(string_to_array(state, ' ')) AS label FROM m) WHERE".into(), false),
        ("(SELECT DISTINCT ON (time) time, id, kwh, state AS label FROM m) WHERE".into(), false),
        (format!("m, {MODES} WHERE EXISTS (SELECT 1 FROM range(3) r WHERE r.value = m.code AND r.value = mode.code) AND"), false),
        ("(SELECT *, unnest([1, 2]) AS label FROM m) WHERE label = code AND".into(), false),
        ("(SELECT *, 'a' AS label FROM m WHERE wind > 0 UNION ALL SELECT *, 'b' FROM m WHERE code > 0) WHERE".into(), true),
        (format!("m JOIN {ASSETS} USING (id) WHERE wind > least AND"), true),
        (format!("(SELECT *, (SELECT max(label) FROM {ASSETS} WHERE asset.id = m.id) AS label FROM m) WHERE"), true),
        ("(SELECT *, unnest(string_to_array(id, ' ')) AS label FROM m) WHERE".into(), true),
    ] {
        let sql = format!("SELECT increase(kwh) AS v FROM {rows} {DAY} GROUP BY id, label");
        assert_eq!(is_right_or_refused(&database, &sql, 1440.0).await, is_answered, "{sql}");
    }
}

#[tokio::test]
async fn a_state_may_be_filtered_only_if_another_passes_too() {
    let (database, joined) = (two_days(), format!("m JOIN {MODES} USING (code)"));
    for (call, rows, test, is_answered) in [
        ("state, 'Run'", "m", "state IN ('Run', 'Stop')", true),
        ("state, 'Run'", "m", "lower(state) = 'run' OR lower(state) = 'stop'", true),
        ("state, 'Run'", "m", "state IS NOT NULL AND state NOT LIKE 'Bad%'", true),
        ("nullif(state, ''), 'Run'", "m", "true", true),
        ("code, 1", "m", "code BETWEEN 1 AND 2", true),
        ("wind > 9, true", "m", "wind > 0", true),
        ("code, 1", &joined, "label <> 'unknown'", true),
        ("state, 'Run'", "m", "left(state, 1) = 'R'", false),
        ("state, 'Run'", "m", "state = 'Run' OR id = 'b'", false),
        ("code, 1", "m", "code > 0 AND code < 2", false),
        ("code, 1", "m", "code IN (SELECT 1)", false),
        ("wind > 9, true", "m", "wind > 10", false),
        ("code, 1", "m JOIN (VALUES (1)) c(code) USING (code)", "true", false),
        ("code, 1", &joined, "label = 'on'", false),
    ] {
        let sql = format!(
            "SELECT duration_in({call}) / 3600 AS v FROM {rows} WHERE {DAY} AND ({test}) GROUP BY id"
        );
        assert_eq!(is_right_or_refused(&database, &sql, 12.0).await, is_answered, "{sql}");
    }
}

#[tokio::test]
async fn a_point_that_a_condition_leaves_out_ends_a_state() {
    let database = Database::new(PLANT);
    for (calls, source, expected) in [
        ("duration_in(state, 'run')", "m WHERE state <> 'stop' AND", "90.0"),
        ("duration_in(state, 'run'), count(*)", "m WHERE state IN ('run', 'fault') AND", "90.0,1"),
        ("duration_in(s, 'run')", "(SELECT id, time, state AS s FROM m WHERE state <> 'stop') WHERE", "90.0"),
        (
            "duration_in(m.state, 'run'), count(*)",
            "m JOIN (VALUES ('run'), ('x')) r (s) ON state = s WHERE",
            "90.0,1",
        ),
        (
            "duration_in(n, 1)",
            "m JOIN (VALUES ('run', 1), ('x', 2)) r (state, n) USING (state) WHERE",
            "90.0",
        ),
        (
            "duration_in(n, 1), duration_in(state, 'run'), count(*)",
            "m JOIN (VALUES ('a', 'run', 1), ('a', 'x', 2), ('b', 'stop', 1)) r (id, state, n) USING (id, state) WHERE",
            "90.0,90.0,1",
        ),
        (
            "duration_in(n, 1)",
            "(SELECT id, time, n FROM (VALUES ('run', 1), ('x', 2)) r (s, n), m WHERE s = state) AS v WHERE",
            "90.0",
        ),
        (
            "duration_in(state, 'run')",
            "m JOIN (VALUES ('run', 1), ('run', 0), ('stop', 0), ('x', 2)) r (s, n) ON s = state WHERE n > 0 AND",
            "90.0",
        ),
        (
            "duration_in(state, 'run')",
            "m LEFT JOIN (VALUES ('run', 1), ('x', 2)) r (s, n) ON s = state WHERE n IS NOT NULL AND",
            "90.0",
        ),
        (
            "duration_in(k, 5)",
            "m JOIN (VALUES ('run', 1), ('stop', 2)) r (s, n) ON s = state JOIN (VALUES (1, 5), (3, 6)) q (o, k) ON o = n WHERE",
            "90.0",
        ),
        (
            "duration_in(state, 'run')",
            "(SELECT id, time, state FROM m WHERE id = 'b' UNION ALL \
             SELECT id, time, s FROM m JOIN (VALUES ('run'), ('x')) r (s) ON s = state WHERE id = 'a') WHERE",
            "90.0",
        ),
        (
            "duration_in(state, 'run')",
            "m JOIN (VALUES ('a', 'stop'), ('b', 'run')) r (id, other) USING (id) WHERE state <> other AND",
            "90.0",
        ),
        (
            "duration_in(state, 'run')",
            "(SELECT *, lag(state) OVER (PARTITION BY id ORDER BY time) AS p FROM m WHERE state <> 'x') \
             WHERE state IS DISTINCT FROM p AND",
            "90.0",
        ),
        ("duration_in(kwh < 200, true)", "m WHERE kwh <> 100 AND", "40.0"),
        ("duration_in(nullif(state, 'stop'), 'run')", "m WHERE", "240.0"),
    ] {
        let sql = format!("SELECT {calls} FROM {source} {RANGE} AND id = 'a'");
        assert_eq!(rows(&database, &sql).await, [expected], "{sql}");
    }
    for source in [
        "(SELECT *, count(*) OVER (PARTITION BY id) FROM m WHERE state <> 'stop')",
        "m LEFT SEMI JOIN (VALUES ('run'), ('x')) r (s) ON state = s",
    ] {
        let sql = format!("SELECT duration_in(state, 'run') FROM {source} WHERE {RANGE} AND id = 'a'");
        assert!(database.refusal(&sql).await.contains("the points at which the value changes"), "{sql}");
    }
}

#[tokio::test]
async fn a_condition_that_leaves_out_no_stretch_is_answered() {
    let database = two_days();
    for test in [
        "NULL IS NULL OR time >= NULL",
        "time <= '9999-12-31'",
        "time <> '2025-03-01T01:00:00' OR id = 'b'",
        "time IN (SELECT time FROM m WHERE code = 1)",
    ] {
        let sql = format!("SELECT increase(kwh) AS v FROM m WHERE {DAY} AND ({test})");
        assert!(is_right_or_refused(&database, &sql, 1440.0).await, "{sql}");
    }
}
