//! Gap filling, selectors and time zones.

use serde_json::json;

use crate::fake::Database;

const MASTS: &str = "mast,id=a wind=4,n=1i 60\nmast,id=a wind=10,n=8i 240\nmast,id=b wind=1 120";
const RANGE: &str = "time >= '2025-03-01T00:00:30Z' AND time < '2025-03-01T00:06:00Z'";

fn clock(rows: Vec<String>) -> Vec<String> {
    rows.into_iter().map(|row| row.replace("2025-03-01T00:", "")).collect()
}

#[tokio::test]
async fn each_series_is_filled_from_bound_to_bound() {
    let sql = format!(
        "SELECT id, date_bin_gapfill(interval '1 minute', time) AS t, count(wind), locf(max(wind)), \
         interpolate(avg(wind)), interpolate(sum(n)) FROM mast WHERE {RANGE} GROUP BY id, t ORDER BY id, t"
    );
    #[rustfmt::skip]
    assert_eq!(clock(Database::new(MASTS).rows(&sql).await), [
        "a,00:00,0,,,", "a,01:00,1,4.0,4.0,1", "a,02:00,0,4.0,6.0,3", "a,03:00,0,4.0,8.0,5", "a,04:00,1,10.0,10.0,8",
        "a,05:00,0,10.0,,", "b,00:00,0,,,", "b,01:00,0,,,", "b,02:00,1,1.0,1.0,", "b,03:00,0,1.0,,", "b,04:00,0,1.0,,",
        "b,05:00,0,1.0,,",
    ]);
}

#[tokio::test]
async fn filling_happens_before_outer_filters_and_limits() {
    let database = Database::new(MASTS);
    let filled = "SELECT date_bin_gapfill('1 minute', time) AS t, 2 * locf(max(wind)) AS w FROM mast WHERE id = 'a' GROUP BY 1";
    assert_eq!(
        clock(database.rows(&format!("{filled} ORDER BY 1")).await),
        ["01:00,8.0", "02:00,8.0", "03:00,8.0", "04:00,20.0"]
    );
    let outer = format!("SELECT w FROM ({filled}) WHERE t = '2025-03-01T00:03:00Z' LIMIT 1");
    assert_eq!(database.rows(&outer).await, ["8.0"]);
    assert_eq!(
        clock(database.rows(&format!("{filled} HAVING max(wind) IS NULL ORDER BY t")).await),
        ["02:00,8.0", "03:00,8.0"]
    );
    assert_eq!(database.rows(&format!("SELECT count(*) FROM ({filled})")).await, ["4"]);
    let inner = format!(
        "SELECT date_bin_gapfill('2 minutes', at), avg(wind) FROM (SELECT time AS at, wind FROM mast WHERE {RANGE} AND id = 'b') GROUP BY 1 ORDER BY 1"
    );
    assert_eq!(clock(database.rows(&inner).await), ["00:00,", "02:00,1.0", "04:00,"]);
}

#[tokio::test]
async fn misuse_is_named() {
    let database = Database::new(MASTS);
    for (sql, cause) in [
        ("SELECT locf(wind) FROM mast", "grouped by date_bin_gapfill"),
        ("SELECT date_bin_gapfill('1 minute', time) FROM mast", "GROUP BY"),
        ("SELECT date_bin_gapfill('1 microsecond', time), max(wind) FROM mast GROUP BY 1", "1000000 buckets"),
        (
            "SELECT date_bin(interval '0 second', time), max(wind) FROM mast WHERE id = 'x' GROUP BY 1",
            "greater than zero",
        ),
        ("SELECT date_bin_gapfill('1 minute', time), interpolate(max(id)) FROM mast GROUP BY 1", "numeric"),
        ("SELECT tz(time, 'Mars/Olympus') FROM mast", "time zone"),
    ] {
        let message = database.refusal(sql).await;
        assert!(message.contains(cause), "{sql}: {message}");
    }
}

#[tokio::test]
async fn selectors_skip_nulls_and_give_the_time() {
    let sql = "SELECT selector_first(n, time) AS first, selector_min(wind + 0, time) AS low, selector_last(n, time)['value'] AS last FROM mast";
    let database = Database::new("mast wind=5 0\nmast wind=2,n=7i 1\nmast wind=2,n=8i 2\nmast wind=3 3");
    let at = "2025-03-01T00:00:01";
    assert_eq!(
        database.json(sql).await,
        json!([{"first": {"value": 7, "time": at}, "low": {"value": 2.0, "time": at}, "last": 8}])
    );
}

/// One point an hour through 2025.
fn hourly() -> Database {
    Database::new(&(0..24 * 270).map(|hour| format!("m v=1 {}\n", hour * 3600)).collect::<String>())
}

#[tokio::test]
async fn local_days_have_23_and_25_hours() {
    let sql = "SELECT date_bin_wallclock(interval '1 day', tz(time, 'Europe/Oslo')) AS day, count(*) AS n FROM m \
               WHERE time >= '2025-03-01T23:00:00Z' AND time < '2025-11-01T23:00:00Z' GROUP BY 1 HAVING count(*) <> 24 ORDER BY 1";
    assert_eq!(hourly().rows(sql).await, ["2025-03-30T00:00:00+01:00,23", "2025-10-26T00:00:00+02:00,25"]);
}

#[tokio::test]
async fn skipped_and_repeated_hours() {
    let database = hourly();
    let bins = |function: &str, width: &str, from: &str, to: &str| {
        format!(
            "SELECT {function}(interval '{width}', tz(time, 'Europe/Oslo')), count(*) FROM m \
             WHERE time >= '{from}' AND time < '{to}' GROUP BY 1 ORDER BY 1"
        )
    };
    let spring = bins("date_bin_wallclock", "2 hours", "2025-03-29T23:00:00Z", "2025-03-30T04:00:00Z");
    assert_eq!(
        database.rows(&spring).await,
        ["2025-03-30T00:00:00+01:00,2", "2025-03-30T03:00:00+02:00,1", "2025-03-30T04:00:00+02:00,2"]
    );
    let autumn =
        bins("date_bin_wallclock_gapfill", "30 minutes", "2025-10-26T00:00:00Z", "2025-10-26T02:00:00Z");
    #[rustfmt::skip]
    assert_eq!(database.rows(&autumn).await, [
        "2025-10-26T02:00:00+02:00,1", "2025-10-26T02:30:00+02:00,0", "2025-10-26T02:00:00+01:00,1", "2025-10-26T02:30:00+01:00,0",
    ]);
    let months =
        bins("date_bin_wallclock_gapfill", "1 month", "2025-01-15T00:00:00Z", "2025-04-01T00:00:00Z");
    #[rustfmt::skip]
    assert_eq!(database.rows(&months).await, [
        "2025-01-01T00:00:00+01:00,0", "2025-02-01T00:00:00+01:00,0", "2025-03-01T00:00:00+01:00,742", "2025-04-01T00:00:00+02:00,2",
    ]);
}

#[tokio::test]
async fn counters_and_curves_are_followed_in_order_of_time() {
    let database =
        Database::new("m,id=a v=2 3600\nm,id=a v=10 0\nm,id=a v=14 1800\nm,id=a x=1 7200\nm,id=b v=5 0");
    let sql = "SELECT id, increase(v), integral(v, interval '1 hour'), integral(v, time), time_weighted_avg(v), \
               approx_percentile_cont(0.5) WITHIN GROUP (ORDER BY v) FROM m GROUP BY id ORDER BY id";
    assert_eq!(database.rows(sql).await, ["a,6.0,10.0,36000.0,10.0,10.0", "b,0.0,0.0,0.0,5.0,5.0"]);
    assert!(database.refusal("SELECT increase(v) FROM m").await.contains("group by more tags"));
}

#[tokio::test]
async fn a_lateral_subquery_gives_the_first_row_that_matches() {
    let database = Database::new("m,id=a kw=1,n=1i 1\nm,id=a kw=2 2\nm,id=b kw=3,n=3i 1\nm,id=b kw=4,n=4i 5");
    let outer =
        "(SELECT id, timestamp '2025-03-01T00:00:03' AS at FROM (VALUES ('a'), ('b'), ('c')) v (id)) a";
    for (join, bound, on, expected) in [
        ("JOIN", "", "true", &["a,2.0,0", "b,4.0,4"][..]),
        ("LEFT JOIN", "", "true", &["a,2.0,0", "b,4.0,4", "c,-1.0,-1"]),
        ("JOIN", "", "l.kw > 2", &["b,4.0,4"]),
        ("LEFT JOIN", "", "l.kw > 2", &["a,-1.0,-1", "b,4.0,4", "c,-1.0,-1"]),
        ("JOIN", "AND m.time <= a.at", "true", &["a,2.0,0", "b,3.0,3"]),
        ("LEFT JOIN", "AND m.time <= a.at AND kw <> 2", "true", &["a,1.0,1", "b,3.0,3", "c,-1.0,-1"]),
    ] {
        let sql = format!(
            "SELECT a.id, coalesce(l.kw, -1), coalesce(l.n, -1) FROM {outer} {join} LATERAL (SELECT kw, coalesce(n, 0) AS n FROM m \
             WHERE m.id = a.id {bound} ORDER BY time DESC LIMIT 1) l ON {on} ORDER BY 1"
        );
        assert_eq!(database.rows(&sql).await, expected, "{sql}");
    }
    let two = format!(
        "SELECT * FROM {outer}, LATERAL (SELECT kw FROM m WHERE m.id = a.id ORDER BY time LIMIT 2) l"
    );
    assert!(database.refusal(&two).await.contains("row_number()"));
}
