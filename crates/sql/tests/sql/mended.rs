//! Types, zones and intervals that DataFusion alone mishandles, in the places that their values can travel to.

use crate::answers::check;

#[tokio::test]
async fn unsigned_and_signed_integers_together_are_integers() {
    #[rustfmt::skip]
    check(&format!("t,id=a u=10u,n=3i 0\nt,id=b u=123456789u,n=4i 1\nt,id=c n=5i 2\nbig u={}u 0", u64::MAX), &[
        ("SELECT ifnull(u, 0), ifnull(u, 0) / 4, u / -n FROM t ORDER BY time", "10,2,-3 123456789,30864197,-30864197 0,0,"),
        ("SELECT u / 1, (u - 1) / 2 / 1, u % 10 FROM big", "18446744073709551615,9223372036854775807,5"),
        ("SELECT u / 0 FROM t", "!zero"),
        ("SELECT x / 4 FROM (SELECT sum(u + 1) AS x FROM t WHERE id = 'a') q", "2"),
        ("SELECT x / 4 FROM (SELECT sum(CAST(u AS DECIMAL(20)) + 1) AS x FROM t WHERE id = 'a') q", "2.7500"),
        ("SELECT x / 4 FROM (SELECT u AS x FROM t WHERE id = 'a' UNION ALL SELECT 7) ORDER BY 1", "1 2"),
        ("SELECT x - y FROM (SELECT u AS x, u AS y FROM t WHERE id = 'a' UNION ALL SELECT 0.5, 1) ORDER BY 1", "-0.5 0.0"),
        ("SELECT (SELECT max(id) FROM t WHERE n = q.k) FROM (SELECT u / 3 AS k FROM t WHERE id = 'a') q", "a"),
        ("SELECT lag(u - u) OVER (ORDER BY time), lag(n, 1, 0.5) OVER (ORDER BY time) FROM t ORDER BY time LIMIT 2", ",0.5 0,3.0"),
        ("SELECT avg(u * 1), median(u + 0), percentile_cont(0.5) WITHIN GROUP (ORDER BY u + 0 DESC) FROM t", "61728399.5,61728399.5,61728399.5"),
        ("SELECT max(x) FROM (SELECT '9' AS x UNION SELECT u FROM t WHERE id = 'a')", "10"),
        ("SELECT ifnull(u, 'none') FROM t WHERE id = 'c'", "none"),
    ]).await;
}

#[tokio::test]
async fn long_numbers_keep_their_digits() {
    #[rustfmt::skip]
    check("t v=1.5,n=1i 0\nt v=2.5,n=2i 1", &[
        ("SELECT CAST(1234567890123456.789 AS DECIMAL(38, 3)), -9223372036854775809 + 1::decimal(1)", "1234567890123456.789,-9223372036854775808"),
        ("SELECT max(v * 100000000000000000000) > 2e20, max(v / 100000000000000000000) > 0 FROM t WHERE v < 100000000000000000000", "true,true"),
        ("SELECT sum(n * CAST('9e37' AS double)::decimal(38)) FROM t", "!"),
        ("SELECT sum(n::decimal(38, 1)), avg(n::decimal(38)), sum(DISTINCT n::decimal(38)) FROM t", "3.0,1.5000,3"),
        ("SELECT sum(n::decimal(38)) OVER (ORDER BY time ROWS 1 PRECEDING) FROM t", "1 3"),
        ("SELECT a / b > 1 FROM (SELECT 0.0 AS a, 0.0 AS b)", "true"),
    ]).await;
}

#[tokio::test]
async fn intervals_are_matched_by_length_and_returned_as_they_were() {
    let spans =
        "(VALUES (interval '1 month'), (interval '-1 year -1 second'), (NULL), (interval '29 days')) v(s)";
    let cases = [
        (
            format!(
                "SELECT timestamp '2025-02-01' + max(s), timestamp '2026-03-01T00:00:02' + min(s) FROM {spans}"
            ),
            "00:00:00,00:00:01",
        ),
        (format!("SELECT DISTINCT timestamp '2025-02-01' + max(s) OVER () FROM {spans}"), "00:00:00"),
        (
            format!(
                "SELECT count(*), count(nullif(s, interval '30 days')) FROM (SELECT s, max(s) FROM {spans} GROUP BY s)"
            ),
            "4,2",
        ),
        (format!("SELECT count(*) FROM (SELECT DISTINCT ON (s) s FROM {spans} ORDER BY s)"), "4"),
        ("SELECT time + '60'::interval, TRY_CAST('x' AS interval) IS NULL FROM t".into(), "00:01:00,true"),
        ("SELECT date_bin_gapfill('60', time) AS b, locf(max(interval '1 day')) = interval '1 day', interval '1 day' * v = interval '1 day' \
          FROM t WHERE time < '2025-03-01T00:02:00' GROUP BY b, interval '1 day' * v ORDER BY b".into(), "00:00:00,true,true 00:01:00,true,true"),
        (format!("SELECT tz(time, 'Asia/Tokyo'){} = time FROM t", " + interval '1 day' - interval '24 hours'".repeat(100)), "true"),
        ("SELECT count(*) OVER (ORDER BY time::date RANGE 6 PRECEDING) FROM t".into(), "!needs a unit"),
    ];
    check("t v=1 0", &cases.each_ref().map(|(sql, expected)| (&**sql, *expected))).await;
}

#[tokio::test]
async fn days_in_a_zone_follow_its_clock() {
    #[rustfmt::skip]
    check("t v=1 0", &[
        ("SELECT tz('2025-03-31T00:30:00Z', 'Europe/Oslo') - interval '1 day' = timestamp '2025-03-30T01:30:00'", "true"),
        ("SELECT interval '1 day' + tz('2025-10-25T00:30:00Z', 'Europe/Oslo') = timestamp '2025-10-26T01:30:00'", "true"),
        ("SELECT date_trunc('week', tz(time, 'Asia/Tokyo')) = timestamp '2025-02-23T15:00:00', \
          date_trunc('quarter', tz(time, 'Asia/Tokyo')) = timestamp '2024-12-31T15:00:00' FROM t", "true,true"),
        ("SELECT extract(hour FROM date_bin_wallclock('1 day', tz(time, 'Europe/Oslo'), '2025-01-01T06:00:00Z')) FROM t", "6"),
    ]).await;
}

#[tokio::test]
async fn unknown_stays_unknown() {
    #[rustfmt::skip]
    check("t,id=a n=1i 0\nt,id=a n=2i 1\nt,id=b n=3i 0", &[
        ("SELECT 1 > ANY([2, NULL]), 1 = ANY(make_array(2, NULL)), 3 > ANY([2, NULL]), 1 = ANY(make_array(2))", ",,true,false"),
        (&format!("SELECT true{}", " = ANY(make_array(true))".repeat(20)), "true"),
        (&format!("SELECT true{}", " = ALL(make_array(true))".repeat(20)), "!nest at most"),
        ("SELECT count(*) FROM t WHERE id = ANY(string_to_array('a,c', ','))", "2"),
        ("SELECT (SELECT count(*) FROM t b WHERE b.id = a.id HAVING count(*) < 2) FROM t a ORDER BY n", r#""" "" 1"#),
        ("SELECT t.* REPLACE (n * 2 AS N) FROM t WHERE id = 'b'", "b,6,00:00:00"),
    ]).await;
}

#[tokio::test]
async fn long_numbers_are_exact_only_beside_exact_numbers() {
    #[rustfmt::skip]
    check(&format!("t v=2e-18,n=5i,u={}u 0", u64::MAX), &[
        ("SELECT n / 1000000000000000000000 > 0, least(v, 1000000000000000000000000000000) = v FROM t", "true,true"),
        ("SELECT u < 18446744073709551616, u IN (18446744073709551616, 1) FROM t", "true,false"),
        ("SELECT count(*) FROM t WHERE v < 1000000000000000000000000000000 - 1", "1"),
        ("SELECT 100000000000000000001 - n::decimal(38) FROM t", "99999999999999999996"),
    ]).await;
}

#[tokio::test]
async fn text_and_times_keep_their_form() {
    #[rustfmt::skip]
    check("t,id=a n=2i 0", &[
        ("SELECT x FROM (SELECT '1.50' AS x UNION SELECT n FROM t UNION SELECT 'total') ORDER BY x", "1.50 2 total"),
        ("SELECT CASE WHEN n = 2 THEN '007' ELSE n END FROM t", "007"),
        ("SELECT upper(x) FROM (SELECT ifnull(n, '0') AS x FROM t)", "2"),
        ("SELECT x::bigint FROM (SELECT from_unixtime(60) + n * interval '1 second' AS x FROM t)", "62"),
        ("SELECT (from_unixtime(60) + n * interval '500 milliseconds')::bigint FROM t", "61"),
        ("SELECT date_bin('1 minute', from_unixtime(n + 60))::bigint FROM t", "60000000000"),
    ]).await;
}

#[tokio::test]
async fn subqueries_may_test_the_outer_row() {
    #[rustfmt::skip]
    check("t,id=a n=1i 0\nt,id=a n=9i 1\nt,id=b n=9i 0\nm,id=a cap=2i 0\nm,id=b cap=20i 0\nm,id=c cap=1i 0", &[
        ("SELECT id, (SELECT max(n) FROM t WHERE t.id = m.id HAVING max(n) > m.cap) FROM m ORDER BY id", "a,9 b, c,"),
        ("SELECT id, (SELECT count(*) FROM t WHERE t.id = m.id HAVING count(*) < m.cap) FROM m ORDER BY id", "a, b,1 c,0"),
        ("SELECT id FROM m WHERE (SELECT max(n) FROM t HAVING max(n) > m.cap) = 9 ORDER BY id", "a c"),
        ("SELECT m.id, x.n FROM m, LATERAL (SELECT DISTINCT n FROM t WHERE n > m.cap) x ORDER BY 1", "a,9 c,9"),
        ("SELECT m.id, x.n FROM m, LATERAL (SELECT n FROM t WHERE n > m.cap GROUP BY n) x ORDER BY 1", "a,9 c,9"),
        ("SELECT 1 FROM m, LATERAL (SELECT DISTINCT t.id FROM t WHERE n > m.cap) x", "!only by ="),
    ]).await;
}

#[tokio::test]
async fn keys_of_joins_in_parentheses_are_merged() {
    let with =
        "WITH a(id) AS (VALUES (1)), b(id) AS (VALUES (2)), c(id) AS (VALUES (3)), d(id) AS (VALUES (4))";
    let cases = [
        ("* FROM a FULL JOIN (b FULL JOIN c USING (id)) USING (id) ORDER BY 1", "1 2 3"),
        (
            "id FROM (a FULL JOIN b USING (id)) FULL JOIN (c FULL JOIN d USING (id)) USING (id) ORDER BY 1",
            "1 2 3 4",
        ),
        ("* FROM (a NATURAL LEFT JOIN b) NATURAL FULL JOIN (c NATURAL LEFT JOIN d) ORDER BY 1", "1 3"),
        ("* FROM (a LEFT JOIN b USING (id)) JOIN (c RIGHT JOIN d USING (id)) ON true", "1,4"),
        ("* FROM (a LEFT JOIN b USING (id)), (c RIGHT JOIN d USING (id))", "1,4"),
        ("a.id, count(*) FROM (a LEFT JOIN b USING (id)) GROUP BY id", "1,1"),
    ]
    .map(|(sql, expected)| (format!("{with} SELECT {sql}"), expected));
    check("t v=1 0", &cases.each_ref().map(|(sql, expected)| (&**sql, *expected))).await;
}

#[tokio::test]
async fn gaps_are_filled_to_the_bounds_that_subqueries_give() {
    let (first, last) = ("(SELECT min(time) FROM t)", "(SELECT max(time) FROM t)");
    let cases = [
        (
            "time",
            format!("time >= {first} - interval '2 seconds' AND time < {last} + interval '2 seconds'"),
            "8",
        ),
        ("time", format!("time >= {first} AND time > '2000-01-01'"), "5"),
        ("time", format!("time >= {first} - interval '1 day' AND time >= '2025-03-01T00:00:09'"), "6"),
        ("time", format!("time = {first} OR time BETWEEN {last} AND {last} + interval '3 seconds'"), "8"),
        ("time + interval '1 hour'", format!("time <= {last} + interval '1 second'"), "6"),
        ("tz(time, 'Asia/Tokyo')", format!("time <= tz({last}, 'Europe/Oslo') + interval '1 second'"), "6"),
        ("time", "time >= (SELECT min(time) FROM t WHERE v > 9)".into(), "0"),
    ]
    .map(|(time, test, expected)| {
        let buckets =
            format!("SELECT date_bin_gapfill(interval '1 second', {time}) AS b, locf(max(v)) FROM t");
        (format!("SELECT count(*) FROM ({buckets} WHERE {test} GROUP BY b)"), expected)
    });
    check("t v=1 10\nt v=2 14", &cases.each_ref().map(|(sql, expected)| (&**sql, *expected))).await;
}
