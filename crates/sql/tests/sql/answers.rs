//! Answers that DataFusion alone gets wrong or refuses. Each must be the same on every route.

use windlass_sql::Route;

use crate::fake::Database;

const BIG: i64 = 9_000_000_000_000_000_000;

/// Each query's rows, joined by spaces, or a part of its refusal after `!`.
pub(crate) async fn check(lines: &str, cases: &[(&str, &str)]) {
    let (database, mut wrong) = (Database::new(lines), Vec::new());
    for route in [Route::Best, Route::General, Route::Unassisted] {
        let database = Database { engine: database.engine.with_route(route), ..database.clone() };
        for (sql, expected) in cases {
            let (got, is_right) = match database.try_json(sql).await {
                Err(error) => (
                    error.to_string(),
                    expected.strip_prefix('!').is_some_and(|it| error.to_string().contains(it)),
                ),
                Ok(_) => {
                    let rows = database.rows(sql).await.join(" ").replace("2025-03-01T", "");
                    (rows.clone(), rows == *expected)
                }
            };
            wrong.extend((!is_right).then(|| format!("{route:?}: {sql}\n  {got:.300}\n  not {expected}")));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn integer_arithmetic_is_right_or_an_error() {
    let lines = format!("t,id=a n={BIG}i,u={}u 0\nt,id=a n={BIG}i,u=7u 1\nt,id=a n=-{BIG}i 2", u64::MAX);
    #[rustfmt::skip]
    check(&lines, &[
        ("SELECT sum(n) FROM t", "9000000000000000000"),
        ("SELECT sum(n) FROM t WHERE n > 0", "!DOUBLE"),
        ("SELECT sum(n) FROM t WHERE n > 0 GROUP BY upper(id)", "!DOUBLE"),
        ("SELECT sum(u) FROM t", "!DOUBLE"),
        ("SELECT sum(CAST(n AS DECIMAL(38))) FROM t WHERE n > 0", "18000000000000000000"),
        ("SELECT sum(n) OVER (ORDER BY time) FROM t", "!DOUBLE"),
        ("SELECT sum(n - 1) FROM t", "8999999999999999997"),
        ("SELECT n + n FROM t", "!DOUBLE"),
        ("SELECT n * 2 FROM t", "!DOUBLE"),
        ("SELECT u + u FROM t", "!DOUBLE"),
        ("SELECT -n - n FROM t", "!DOUBLE"),
        ("SELECT count(*) FROM t WHERE n > 9223372036854775807 + 1", "!DOUBLE"),
        ("SELECT -(-9223372036854775807 - 1)", "!DOUBLE"),
        ("SELECT CAST(2000000000 AS int) + CAST(2000000000 AS int)", "!DOUBLE"),
        ("SELECT n << 1 FROM t", "!DOUBLE"),
        ("SELECT 8 >> 64, -8 >> 1, 1 << 62", "0,-4,4611686018427387904"),
        ("SELECT sum(u - CAST(9 AS bigint unsigned)) FROM t WHERE u < 9", "-2"),
        ("SELECT sum(time - timestamp '1800-01-01') FROM t", "!DOUBLE"),
        ("SELECT avg(time - timestamp '1800-01-01') > interval '200 years' FROM t", "true"),
    ]).await;
}

#[tokio::test]
async fn operators_bind_as_they_do_elsewhere() {
    #[rustfmt::skip]
    check("t v=2,n=6i,ok=t 0", &[
        ("SELECT 1 + 3 * v ^ 3 / 2, v ^ 2 + v ^ 3, (v + 1) ^ 2, n ^ 2.0 FROM t", "13.0,12.0,9.0,36.0"),
        ("SELECT n XOR 3, (n + 1) XOR 3, power(n, 2) FROM t", "5,4,36.0"),
        ("SELECT n ^ 2 FROM t", "!power"),
        ("SELECT 2 * n ^ 2 FROM t", "!power"),
        ("SELECT n >> 1 & 1, n >> 2 & 1 | 2, 1 << n - 4, n & (1 << 2) FROM t", "1,3,4,4"),
        ("SELECT n & 1 << 2 FROM t", "!parentheses"),
        ("SELECT ok = 'true', ok IN ('false'), (n, v) <= (6, 2), (n, v) < (6, 2), (n, v) <> (6, 3) FROM t", "true,false,true,false,true"),
        ("SELECT time + n * interval '10 minutes', time + interval '1 day' / 4 FROM t", "01:00:00,06:00:00"),
    ]).await;
}

#[tokio::test]
async fn what_is_not_honoured_is_refused() {
    #[rustfmt::skip]
    check("t v=2 0", &[
        ("SELECT 1_000", "!runs into"),
        ("SELECT v FROM t PREWHERE v > 5", "!PREWHERE"),
        ("SELECT v FROM t GROUP BY v WITH ROLLUP", "!ROLLUP"),
        ("SELECT v FROM t TABLESAMPLE BERNOULLI (10)", "!TABLESAMPLE"),
        ("SELECT v FROM (SELECT v FROM t) AS s TABLESAMPLE (10)", "!TABLESAMPLE"),
        ("SELECT v FROM t FOR UPDATE", "!FOR UPDATE"),
        ("SELECT v FROM t SETTINGS a = 1", "!SETTINGS"),
        ("SELECT v FROM t FORMAT CSV", "!FORMAT"),
        ("SELECT v FROM t ORDER BY v FETCH FIRST 1 ROWS WITH TIES", "!WITH TIES"),
        ("SELECT * ILIKE 'v%' FROM t", "!ILIKE"),
        ("SELECT max(0.5)(v) FROM t", "!second list"),
        ("SELECT abs(v) FILTER (WHERE v > 5) FROM t", "!FILTER"),
        ("SELECT abs(DISTINCT v) FROM t", "!DISTINCT"),
        ("SELECT abs(v) OVER () FROM t", "!OVER"),
        ("SELECT array_agg(v ORDER BY v) OVER () FROM t", "!ORDER BY"),
        ("SELECT CAST(v AS text FORMAT 'x') FROM t", "!FORMAT"),
    ]).await;
}

#[tokio::test]
async fn times_intervals_and_zones_compare_as_instants_and_lengths() {
    #[rustfmt::skip]
    check("t v=1 0\nt v=2 3600\nt v=4 176400", &[
        ("SELECT sum(v) FROM t WHERE time - timestamp '2025-03-01' >= interval '2 days'", "4.0"),
        ("SELECT sum(v) FROM t WHERE time - timestamp '2025-03-01' IN (interval '2 days 1 hour', interval '60 minutes')", "6.0"),
        ("SELECT interval '1 day' = interval '24 hours', interval '1 month' < interval '31 days'", "true,true"),
        ("SELECT v FROM t ORDER BY coalesce(time - lag(time) OVER (ORDER BY time), interval '1 day')", "2.0 1.0 4.0"),
        ("SELECT sum(v) FROM t WHERE time BETWEEN tz(timestamp '2025-03-01T01:00:00', 'Asia/Tokyo') AND '9999-01-01'", "6.0"),
        ("SELECT sum(v) FROM t WHERE time IN (tz(timestamp '2025-03-01T01:00:00', 'Asia/Tokyo'), now())", "2.0"),
        ("SELECT sum(v) FROM t WHERE tz(time, 'Europe/Oslo') >= '2025-03-01T02:00:00'", "6.0"),
        ("SELECT sum(v) FROM t WHERE time >= timestamp '2025-03-01T02:00:00' AT TIME ZONE 'Europe/Oslo'", "6.0"),
        ("SELECT count(*) FROM t WHERE coalesce(time, tz(time, 'Asia/Tokyo')) = time", "3"),
        ("SELECT count(*) FROM t WHERE time > date '0001-01-01' AND time < timestamp '9999-12-31'", "3"),
        ("SELECT sum(v) FROM t WHERE time > from_unixtime(1740787200)", "6.0"),
        ("SELECT sum(v) FROM t WHERE time < date '2025-03-02' - interval '23 hours'", "1.0"),
        ("SELECT date '2025-03-02' + interval '1 day', to_timestamp(1740787200.123)", "2025-03-03,00:00:00.123"),
        ("SELECT date_bin('1 day', time) AS time, sum(v) FROM t GROUP BY time ORDER BY time", "00:00:00,3.0 2025-03-03T00:00:00,4.0"),
        ("SELECT count(*) FROM t WHERE time > '2020-01-01' GROUP BY date_trunc('day', tz(time, '-00:07')) ORDER BY 1", "1 1 1"),
    ]).await;
}

#[tokio::test]
async fn floats_have_one_zero_and_one_nan_which_is_greatest() {
    #[rustfmt::skip]
    check("t v=0,w=0 0\nt v=-0,w=1 1\nt v=1,w=2 2", &[
        ("SELECT w FROM t ORDER BY v, time", "0.0 1.0 2.0"),
        ("SELECT w FROM t ORDER BY v / w, time", "1.0 2.0 0.0"),
        ("SELECT max(v / w), max(-(v / w)), count(*) FILTER (WHERE v / w BETWEEN -1 AND 1) FROM t", "NaN,NaN,2"),
        ("SELECT count(*) FROM t WHERE v * w IN (0, 5, 6, 7, 8)", "2"),
        ("SELECT rank() OVER (ORDER BY v) FROM t ORDER BY time", "1 1 3"),
        ("SELECT count(*) FROM t a JOIN t b ON a.v = b.v", "5"),
        ("SELECT median(v), percentile_cont(0.25) WITHIN GROUP (ORDER BY w DESC) FROM t", "0.0,1.5"),
    ]).await;
}

#[tokio::test]
async fn joins_on_keys_keep_the_key_of_whichever_side_has_the_row() {
    #[rustfmt::skip]
    check("a x=1 0\na x=2 1\nb y=3 1\nb y=4 2\nc z=5 2\nc z=6 3", &[
        ("SELECT * FROM b RIGHT JOIN a USING (time) ORDER BY x", "00:00:00,,1.0 00:00:01,3.0,2.0"),
        ("SELECT * FROM a NATURAL FULL JOIN b ORDER BY time", "00:00:00,1.0, 00:00:01,2.0,3.0 00:00:02,,4.0"),
        ("SELECT time, x, y, z FROM a FULL JOIN b USING (time) FULL JOIN c USING (time) WHERE time > '2025-03-01' ORDER BY time",
            "00:00:01,2.0,3.0, 00:00:02,,4.0,5.0 00:00:03,,,6.0"),
        ("SELECT time, b.time AS own FROM a FULL JOIN b USING (time) WHERE a.time IS NOT NULL ORDER BY 1", "00:00:00, 00:00:01,00:00:01"),
        ("SELECT x, y FROM a JOIN b USING (time) WHERE time > '2025-03-01'", "2.0,3.0"),
        ("SELECT * FROM (SELECT time, x * 2 AS d FROM a) FULL JOIN (SELECT time, y FROM b) USING (time) ORDER BY 1",
            "00:00:00,2.0, 00:00:01,4.0,3.0 00:00:02,,4.0"),
        ("SELECT date_bin_gapfill('1 second', time) AS t, count(*) FROM a FULL JOIN b USING (time) \
          WHERE time >= '2025-03-01T00:00:02' AND time <= '2025-03-01T00:00:03' GROUP BY 1 ORDER BY 1", "00:00:02,1 00:00:03,0"),
    ]).await;
}

#[tokio::test]
async fn each_row_finds_its_nearest_in_another_table() {
    let lines = "m,id=a w=1 5\nm,id=a w=2 15\nm,id=b w=3 15\nm,id=c w=4 15\nt,id=a kw=10 10\nt,id=a kw=20 20\nt,id=b kw=30 15";
    #[rustfmt::skip]
    check(lines, &[
        ("SELECT w, kw FROM m ASOF JOIN t MATCH_CONDITION (m.time >= t.time) ON m.id = t.id ORDER BY w", "1.0, 2.0,10.0 3.0,30.0 4.0,"),
        ("SELECT w, kw FROM m ASOF JOIN t MATCH_CONDITION (m.time < t.time) USING (id) ORDER BY w", "1.0,10.0 2.0,20.0 3.0, 4.0,"),
        ("SELECT w, (SELECT kw FROM t WHERE t.id = m.id AND t.time < m.time ORDER BY t.time DESC LIMIT 1) FROM m ORDER BY w",
            "1.0, 2.0,10.0 3.0, 4.0,"),
        ("SELECT w FROM m WHERE (SELECT kw FROM t WHERE t.id = m.id ORDER BY time DESC LIMIT 1) = 20 ORDER BY w", "1.0 2.0"),
    ]).await;
}

#[tokio::test]
async fn bags_count_their_copies() {
    #[rustfmt::skip]
    check("a n=1i 0\na n=1i 1\na n=1i 2\na v=1 3\na v=1 4\nb n=1i 0\nb n=1i 1\nb v=1 2", &[
        ("SELECT count(*), count(n) FROM (SELECT n FROM a EXCEPT ALL SELECT n FROM b)", "2,1"),
        ("SELECT count(*), count(n) FROM (SELECT n FROM a INTERSECT ALL SELECT n FROM b)", "3,2"),
        ("SELECT count(*) FROM (SELECT n FROM a EXCEPT SELECT n FROM b)", "0"),
        ("SELECT count(*) FROM (SELECT n FROM a EXCEPT ALL SELECT n FROM a WHERE v IS NULL)", "2"),
    ]).await;
}

#[tokio::test]
async fn a_moving_window_forgets_what_has_left_it() {
    let last = |call: &str| {
        format!("SELECT {call} OVER (ORDER BY time ROWS 1 PRECEDING) FROM t ORDER BY time DESC LIMIT 1")
    };
    let cases = [
        ("sum(v)", "10.0"),
        ("var_pop(v)", "1.0"),
        ("covar_pop(v, v)", "1.0"),
        ("regr_slope(v, w)", "2.0"),
        ("bool_and(v < 9)", "true"),
    ];
    let cases = cases.map(|(call, expected)| (last(call), expected));
    let lines = "t v=1,w=1 0\nt v=1e300,w=2 1\nt v=3,w=3 2\nt v=4,w=4 3\nt v=6,w=5 4";
    check(lines, &cases.each_ref().map(|(sql, expected)| (&**sql, *expected))).await;
}

#[tokio::test]
async fn the_last_values_of_tied_rows_come_from_one_of_them() {
    let database = Database::new(
        "t,id=a,site=n x=1,y=9 5\nt,id=b,site=n x=9,y=1 5\nt,id=c,site=n x=0,y=0 4\nt,id=d,site=n x=2 4",
    );
    let ends = "last_value(x ORDER BY time), last_value(y ORDER BY time), first_value(x ORDER BY time), first_value(y ORDER BY time)";
    assert_eq!(database.rows(&format!("SELECT {ends}, count(*) FROM t")).await, ["9.0,1.0,2.0,,4"]);
    let grouped = format!("SELECT site, {ends} FROM t GROUP BY site HAVING count(*) > 1");
    assert_eq!(database.rows(&grouped).await, ["n,9.0,1.0,2.0,"]);
    assert_eq!(database.rows(&format!("SELECT {ends}, count(*) FROM t WHERE id = 'x'")).await, [",,,,0"]);
}

#[tokio::test]
async fn patterns_match_backslashes() {
    #[rustfmt::skip]
    check("t,p=a\\b v=1 0\nt,p=ab v=2 0", &[
        (r"SELECT v FROM t WHERE p ~ '^a\\b'", "1.0"),
        (r"SELECT v FROM t WHERE regexp_like(p, 'a\x5cb')", "1.0"),
        (r"SELECT v FROM t WHERE starts_with(p, 'a\')", "1.0"),
        (r"SELECT v FROM t WHERE p ~* '^(AB|x)$'", "2.0"),
    ]).await;
}

#[tokio::test]
async fn a_subquery_that_is_matched_by_a_cast_groups_by_the_cast() {
    #[rustfmt::skip]
    check("t kw=1.2 0\nt kw=1.4 1\nt kw=2.5 86400", &[
        ("SELECT (SELECT count(*) FROM t b WHERE b.time::date = a.time::date) FROM t a ORDER BY time", "2 2 1"),
        ("SELECT (SELECT max(kw) FROM t b WHERE a.kw::int = b.kw::int) FROM t a ORDER BY time", "1.4 1.4 2.5"),
        ("SELECT count(*) FROM t a, LATERAL (SELECT DISTINCT 1 FROM t b WHERE b.time::date = a.time::date) x", "3"),
        ("SELECT 1 FROM t a, LATERAL (SELECT DISTINCT kw > 0 FROM t b WHERE b.time < a.time) x", "!only by ="),
        ("SELECT count(*) FROM t a WHERE EXISTS (SELECT DISTINCT kw FROM t b WHERE b.time < a.time)", "2"),
    ]).await;
}
