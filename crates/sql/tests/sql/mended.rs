//! Types, zones and intervals that DataFusion alone mishandles, in the places that their values can travel to.

use crate::answers::check;

#[tokio::test]
async fn unsigned_and_signed_integers_together_are_integers() {
    #[rustfmt::skip]
    check(&format!("t,id=a u=10u,n=3i 0\nt,id=b u=123456789u,n=4i 1\nt,id=c n=5i 2\nbig u={}u 0", u64::MAX), &[
        ("SELECT ifnull(u, 0), ifnull(u, 0) / 4, u / -n FROM t ORDER BY time", "10,2,-3 123456789,30864197,-30864197 0,0,"),
        ("SELECT u / 1, (u - 1) / 2 / 1, u % 10 FROM big", "18446744073709551615,9223372036854775807,5"),
        ("SELECT u / 0 FROM t", "!zero"),
        ("SELECT column1 / 2 FROM (VALUES (18446744073709551615), (-3))", "9223372036854775807 -1"),
        ("SELECT column1 / 2 FROM (VALUES (7::bigint unsigned + 0), (-3))", "3 -1"),
        ("SELECT unnest([u, n]) / 4 FROM t WHERE id = 'a'", "2 0"),
        ("SELECT x / 4 FROM (SELECT sum(u + 1) AS x FROM t WHERE id = 'a') q", "2"),
        ("SELECT x / 4 FROM (SELECT sum(CAST(u AS DECIMAL(20)) + 1) AS x FROM t WHERE id = 'a') q", "2.75"),
        ("SELECT min(x) FROM (VALUES (2::numeric(3, 0) / 3), (5)) v (x)", "0.66666666666666666667"),
        ("SELECT min(x) FROM (VALUES (2e-20::numeric), (0.5)) v (x)", "0.00000000000000000002"),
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
async fn a_decimal_beside_a_float_is_a_float() {
    #[rustfmt::skip]
    check("t v=16.4,n=1i 0\nt v=3e38,n=2i 1\nt n=3i 2", &[
        ("SELECT n FROM t WHERE v = '16.4'::decimal(3, 1)", "1"),
        ("SELECT n FROM t WHERE v = '16.4'::decimal(38, 30)", "1"),
        ("SELECT n FROM t WHERE v IN ('16.4'::decimal(3, 1), 7)", "1"),
        ("SELECT n FROM t WHERE v BETWEEN '16.4'::decimal(3, 1) AND 17", "1"),
        ("SELECT coalesce(v, 5::decimal(1)), ifnull(v, 5::decimal(1)) FROM t ORDER BY time", "16.4,16.4 3e38,3e38 5.0,5.0"),
        ("SELECT CASE v WHEN '16.4'::decimal(3, 1) THEN v ELSE 0::decimal(1) END FROM t ORDER BY time", "16.4 0.0 0.0"),
        ("SELECT (n::decimal(38) + 100000000000000000000) * 2 AS exact, (n + 100000000000000000000) * 2 FROM t WHERE n = 1", "200000000000000000002,2e20"),
    ]).await;
}

#[tokio::test]
async fn correlated_subqueries_keep_their_order_and_work_in_joins() {
    #[rustfmt::skip]
    check("t,id=a s=\"p\",n=2i 0\nt,id=a s=\"q\",n=3i 1\nt,id=a s=\"r\",n=1i 2\nt,id=b s=\"s\",n=1i 0\nm,id=a w=1 0\nm,id=c w=1 0", &[
        ("SELECT (SELECT string_agg(s, '') FROM (SELECT s FROM t WHERE t.id = m.id ORDER BY n DESC) q) FROM m WHERE id = 'a'", "qpr"),
        ("SELECT (SELECT string_agg(s, '') FROM (SELECT s, -n AS k FROM t WHERE t.id = m.id AND n <> 2 ORDER BY k DESC)) FROM m WHERE id = 'a'", "rq"),
        ("SELECT m.id FROM m JOIN t ON t.n = 3 AND 0 IN (SELECT count(*) FROM t u WHERE u.id = m.id)", "c"),
    ]).await;
}

#[tokio::test]
async fn long_numbers_keep_their_digits() {
    #[rustfmt::skip]
    check("t v=1.5,n=1i 0\nt v=2.5,n=2i 1", &[
        ("SELECT CAST(1234567890123456.789 AS DECIMAL(38, 3)), -9223372036854775809 + 1::decimal(1)", "1234567890123456.789,-9223372036854775808"),
        ("SELECT max(v * 100000000000000000000) > 2e20, max(v / 100000000000000000000) > 0 FROM t WHERE v < 100000000000000000000", "true,true"),
        ("SELECT sum(n * CAST('9e37' AS double)::decimal(38)) FROM t", "!"),
        ("SELECT sum(n::decimal(38, 1)), avg(n::decimal(38)), sum(DISTINCT n::decimal(38)) FROM t", "3.0,1.5,3"),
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

#[tokio::test]
async fn a_fill_replaces_only_null_wherever_it_stands() {
    let bin = "date_bin_gapfill(interval '1 second', time)";
    let cases = [
        (
            "locf(count(*)), interpolate(count(*)), locf(coalesce(sum(v), 0)), locf(sum(v))",
            "1",
            "1,1,1.0,1.0 0,0,0.0,1.0 1,1,3.0,3.0",
        ),
        (
            "locf(coalesce(CAST(max(v) AS varchar), id)), locf(100 * count(v) / count(*))",
            "1",
            "1.0,100 a,100 3.0,100",
        ),
        (
            "locf(max(v)), (SELECT w FROM m WHERE m.id = t.id ORDER BY time DESC LIMIT 1)",
            "1",
            "1.0,7.0 1.0,7.0 3.0,7.0",
        ),
        (
            "locf(100.0 * count(v) / count(*)), locf(length(id) * count(v) / count(*))",
            "1",
            "100.0,1 100.0,1 100.0,1",
        ),
        ("locf(CASE WHEN count(*) = 0 THEN -length(id) ELSE count(v) / count(*) END)", "1", "1 -1 1"),
        ("locf(count(*) + 1)", "1", "2 1 2"),
        ("count(*)", "interpolate(selector_last(v, time)['value']) = 2", "1 1 0"),
    ]
    .map(|(items, key, expected)| {
        let key = if key == "1" { bin.into() } else { format!("{key}, {bin}") };
        (format!("SELECT {items} FROM t GROUP BY id, {bin} ORDER BY {key}"), expected)
    });
    let lines = "t,id=a v=1 0\nt,id=a v=3 2\nm,id=a w=7 0";
    check(lines, &cases.each_ref().map(|(sql, expected)| (&**sql, *expected))).await;
}

#[tokio::test]
async fn a_subquery_keeps_its_order_where_that_shows() {
    let cases = [
        ("v FROM q LIMIT 2", "5 4"),
        ("v + 1 FROM q WHERE v <> 4", "6 4 2"),
        ("string_agg(CAST(v AS varchar), '/') FROM q", "5/4/3/1"),
        ("id, first_value(v) FROM q GROUP BY id ORDER BY id", "a,3 b,5"),
        ("v, row_number() OVER () FROM q ORDER BY v", "1,4 3,3 4,2 5,1"),
        ("count(*) FROM t WHERE v IN (SELECT v FROM q WHERE q.id = t.id)", "4"),
    ]
    .map(|(sql, expected)| {
        (format!("WITH q AS (SELECT id, v FROM t ORDER BY v DESC) SELECT {sql}"), expected)
    });
    let lines = "t,id=a v=1i 0\nt,id=b v=5i 1\nt,id=a v=3i 2\nt,id=b v=4i 3";
    check(lines, &cases.each_ref().map(|(sql, expected)| (&**sql, *expected))).await;
}

#[tokio::test]
async fn a_computed_bound_beyond_all_times_is_no_bound() {
    let cases = [
        ("time BETWEEN now() - interval '1000 years' AND now() + interval '1000 years'", "1"),
        ("time > now() + interval '1000 years' OR to_timestamp(-20000000000) >= time", "0"),
        ("time < tz(timestamp '9999-01-01', 'Europe/Oslo') AND time < make_date(9999, 12, 31)", "1"),
    ]
    .map(|(test, expected)| (format!("SELECT count(*) FROM t WHERE {test}"), expected));
    check("t v=1 0", &cases.each_ref().map(|(sql, expected)| (&**sql, *expected))).await;
}

#[tokio::test]
async fn a_correlated_aggregate_has_a_row_for_every_outer_row() {
    let own = "FROM t WHERE t.id = m.id";
    let few = format!("(SELECT count(*) AS c {own} HAVING count(*) < m.cap)");
    let cases = [
        (format!("id FROM m WHERE EXISTS (SELECT max(n) {own})"), "a b c"),
        (format!("id FROM m WHERE NOT EXISTS {few}"), "a"),
        (format!("id, count(*) FROM m GROUP BY id HAVING EXISTS (SELECT 1 {own} HAVING count(*) > 1)"), "a,1"),
        ("id FROM m WHERE cap + 7 IN (SELECT DISTINCT (SELECT n FROM t b WHERE b.id = t.id ORDER BY 1 LIMIT 1) FROM t WHERE upper(t.id) = upper(m.id))".into(), "a"),
        (
            format!("id, cap - 1 IN (SELECT count(*) {own}), cap NOT IN (SELECT max(n) {own}) FROM m"),
            "a,false,true b,false,true c,true,",
        ),
        (format!("id, 5 < ALL {few}, 5 > ANY {few} FROM m"), "a,true,false b,false,true c,false,true"),
        (format!("id, c FROM m LEFT JOIN LATERAL {few} x ON c > 0"), "a, b,1 c,"),
        (
            format!("id, x.d FROM m, LATERAL (SELECT 6 / count(*) AS d {own} HAVING count(*) > 0) x"),
            "a,3 b,6",
        ),
    ]
    .map(|(sql, expected)| (format!("SELECT {sql} ORDER BY id"), expected));
    let lines =
        "t,id=a n=9i 0\nt,id=a n=9i 1\nt,id=b n=1i 0\nm,id=a cap=2i 0\nm,id=b cap=20i 0\nm,id=c cap=1i 0";
    check(lines, &cases.each_ref().map(|(sql, expected)| (&**sql, *expected))).await;
}

#[tokio::test]
async fn a_row_with_null_is_not_known_to_be_in_a_list_of_any_length() {
    let cases = [1, 3000].map(|more| {
        let list: String = (0..more).map(|number| format!(", ('s{number}', 'x')")).collect();
        let list = format!("(('north', 'a'){list})");
        (
            format!("SELECT (site, id) IN {list} AS a, (site, id) NOT IN {list} AS b FROM t ORDER BY time"),
            "true,false , false,true false,true",
        )
    });
    let lines = "t,site=north,id=a v=1 0\nt,id=a v=1 1\nt,id=b v=1 2\nt,site=south,id=a v=1 3";
    check(lines, &cases.each_ref().map(|(sql, expected)| (&**sql, *expected))).await;
}

#[tokio::test]
async fn a_column_with_the_name_of_another_joins_key_is_shown_and_does_not_hide_that() {
    let joins = "FROM t JOIN m USING (id, time) LEFT JOIN s USING (id)";
    let cases = [
        (format!("SELECT * {joins}"), "a,00:00:00,1.0,2.0,3.0,00:00:09"),
        (format!("SELECT v {joins} WHERE time < '2025-03-01T00:00:01' ORDER BY time"), "1.0"),
    ];
    check(
        "t,id=a v=1 0\nm,id=a w=2 0\ns,id=a h=3 9",
        &cases.each_ref().map(|(sql, expected)| (&**sql, *expected)),
    )
    .await;
}

#[tokio::test]
async fn a_long_list_of_rows_gives_what_its_comparisons_do() {
    let tag = |name: &str, value: u32| if value == 0 { String::new() } else { format!(",{name}=x{value}") };
    let line = |n: u32| {
        let number = if n / 27 == 0 { String::new() } else { format!(",d={}i", n / 27) };
        format!("t{}{}{} v=1{number} {n}\n", tag("a", n % 3), tag("b", n / 3 % 3), tag("c", n / 9 % 3))
    };
    let cases = [2, 3, 4, 5].map(|width| {
        let row = |values: [&str; 5]| format!("({})", values[..width].join(", "));
        let mut rows = vec![row(["'x1'", "'x1'", "'x2'", "1", "1"]), row(["'x2'", "'y'", "'x1'", "2", "1"])];
        rows.extend((0..20).map(|n| row([&format!("'z{n}'"), "'z'", "'z'", "7", "1"])));
        let own = row(["a", "b", "c", "d", "v"]);
        let each = Vec::from_iter(rows.iter().map(|row| format!("{own} = {row}"))).join(" OR ");
        format!("SELECT count(*) FROM t WHERE ({own} IN ({})) IS NOT DISTINCT FROM ({each})", rows.join(", "))
    });
    check(&String::from_iter((0..81).map(line)), &cases.each_ref().map(|sql| (&**sql, "81"))).await;
}

#[tokio::test]
async fn the_key_of_a_natural_join_can_stand_in_where() {
    #[rustfmt::skip]
    check("t,id=a v=1 0\nt,id=b v=5 0\nm,id=a w=2 0\nm,id=c w=3 0\ns,id=a h=4 0\nx,k=q n=7 0", &[
        ("SELECT * FROM t NATURAL JOIN m WHERE id = 'a'", "1.0,a,00:00:00,2.0"),
        ("SELECT id, w FROM t NATURAL FULL JOIN m WHERE id > 'a' ORDER BY id", "b, c,3.0"),
        ("SELECT id FROM t NATURAL RIGHT JOIN m WHERE id <> 'a' AND time < now()", "c"),
        ("SELECT id, sum(v) FROM t NATURAL LEFT JOIN m WHERE id <> 'a' AND v > 0 GROUP BY id", "b,5.0"),
        ("SELECT h FROM t NATURAL FULL JOIN m NATURAL JOIN s WHERE id = 'a'", "4.0"),
        ("SELECT n FROM (SELECT n FROM x) y, t NATURAL JOIN m WHERE id = 'a' AND n > v", "7.0"),
        ("SELECT v FROM t NATURAL JOIN m WHERE id IN (SELECT id FROM s WHERE h > t.v)", "1.0"),
        ("SELECT count(*) FROM s WHERE EXISTS (SELECT 1 FROM t NATURAL FULL JOIN m WHERE id = 'c' AND w < h)", "1"),
        ("SELECT v FROM t NATURAL JOIN m WHERE sum(v) > 0", "!WHERE"),
        ("SELECT v FROM t NATURAL JOIN m, s WHERE id = 'a'", "!mbiguous"),
    ]).await;
}

#[tokio::test]
async fn a_decimal_meets_a_float_of_another_query_as_a_float() {
    #[rustfmt::skip]
    check("t v=16.4,n=50000000000i 0\nt v=1e-18,n=0i 1\nm v=16.4 0\nm v=0 1", &[
        ("SELECT v FROM t WHERE v IN (SELECT v::decimal(9, 1) FROM m WHERE m.time = t.time)", "16.4"),
        ("SELECT v FROM m WHERE v::decimal(9, 1) IN (SELECT v FROM t)", "16.4"),
        ("SELECT v::decimal(9, 1) FROM m EXCEPT ALL SELECT v FROM t", "0.0"),
        ("SELECT count(*) FROM (SELECT v::decimal(9, 1) FROM m UNION SELECT v FROM t)", "3"),
        ("SELECT * FROM t NATURAL JOIN (SELECT v::decimal(9, 1) AS v FROM m) s", "50000000000,00:00:00,16.4"),
        ("SELECT max(x) FROM (SELECT v::decimal(9, 1) AS x FROM m UNION ALL SELECT 0.5)", "16.400000000000000"),
        ("SELECT n FROM t WHERE n > '0.5'::decimal(28, 28)", "50000000000"),
        ("SELECT n FROM t WHERE n BETWEEN '-0.5'::decimal(28, 28) AND 5", "0"),
    ]).await;
}

#[tokio::test]
async fn a_decimal_meets_others_alike_in_every_place() {
    #[rustfmt::skip]
    check("t n=50000000000i 0\nt v=1 1", &[
        ("SELECT * FROM (VALUES (1.5::decimal(9, 2)), (1e-20), (NULL))", "1.5 1e-20 \"\""),
        ("SELECT * FROM (VALUES (1.5::decimal(9, 2)), (16.4))", "1.500000000000000 16.400000000000000"),
        ("SELECT sum(x) FROM (VALUES (1e-20::decimal(30, 15)), (1.5::decimal(9, 2))) t(x)", "1.500000000000000"),
        ("SELECT * FROM (VALUES (coalesce(1.5::decimal(3, 1), 1e-20)))", "1.5"),
        ("SELECT nvl2(n, 1.5::decimal(9, 2), 1e-20) FROM t ORDER BY time", "1.5 1e-20"),
        ("SELECT count(x) FROM (SELECT n AS x FROM t UNION SELECT '0.5'::decimal(28, 28))", "2"),
        ("SELECT count(x) FROM (VALUES ('0.5'::decimal(28, 28)), (50000000000)) t(x)", "2"),
        ("SELECT lag(1.5::decimal(3, 1), 1, 1e-20) OVER (ORDER BY time) FROM t ORDER BY time", "1e-20 1.5"),
        ("SELECT lag(1.5::decimal(3, 1), 1, 0.0) OVER (ORDER BY time) FROM t ORDER BY time", "0.0 1.5"),
        ("SELECT count(y) FROM (SELECT 0::decimal(3, 1) AS x) a ASOF JOIN (SELECT 1e-20 AS y) b MATCH_CONDITION (x >= y)", "0"),
        ("SELECT '0.5'::decimal(28, 28) < 50000000000", "true"),
    ]).await;
}

#[tokio::test]
async fn distinct_intervals_are_told_by_length_and_returned_as_they_were() {
    let spans = "(VALUES (interval '1 year'), (interval '360 days'), (interval '1 month'), (interval '45 days')) t(p)";
    #[rustfmt::skip]
    check("t v=1 0", &[
        (&format!("SELECT date '2025-01-31' + unnest(list) FROM (SELECT array_agg(DISTINCT p ORDER BY p) AS list FROM {spans})"), "2025-02-28T00:00:00 2025-03-17T00:00:00 2026-01-26T00:00:00"),
        (&format!("SELECT date '2025-01-15' + sum(DISTINCT p), count(DISTINCT p) FROM {spans} WHERE p < interval '1 year'"), "2025-04-01T00:00:00,2"),
        (&format!("SELECT count(DISTINCT p), sum(DISTINCT p) FILTER (WHERE false) FROM {spans}"), "3,"),
        (&format!("SELECT array_max(list), array_sort(list)[2], array_has(list, interval '30 days') FROM (SELECT array_agg(p) AS list FROM {spans} WHERE p < interval '1 year')"), "45 days,45 days,true"),
    ]).await;
}

/// The answers to PostgreSQL's patterns are those of PostgreSQL 15.
#[tokio::test]
async fn to_char_takes_both_kinds_of_pattern() {
    #[rustfmt::skip]
    check("t,id=a v=1 0\nt,id=b v=2 93784", &[
        ("SELECT to_char(time, 'YYYY-MM-DD HH24:MI'), to_char(time, '%d.%m.') FROM t ORDER BY time", "2025-03-01 00:00,01.03. 2025-03-02 02:03,02.03."),
        ("SELECT to_char(max(time), 'FMDay FMDDth Month|HH12 am|IYYY-\"W\"IW-ID|Q|J') FROM t", "Sunday 2nd March    |02 am|2025-W09-7|1|2460737"),
        ("SELECT to_char(tz(min(time), 'America/St_Johns'), 'dy HH24:MI TZ OF') FROM t", "fri 20:30 NST -03:30"),
        ("SELECT to_char(date '2024-02-29', 'DD MON YY HH24'), to_char(time '14:05:09.25', 'HH:MI:SS.MS PM')", "29 FEB 24 00,02:05:09.250 PM"),
        ("SELECT to_char(max(time) - min(time), 'DD HH24:MI:SS') FROM t", "01 02:03:04"),
        ("SELECT to_char(time, CASE id WHEN 'a' THEN '%Y' ELSE 'Mon' END) FROM t ORDER BY time", "2025 Mar"),
        ("SELECT to_char(max(time) - min(time), 'YYYY') FROM t", "!has no YYYY"),
        ("SELECT to_char(max(time) - min(time), '%H') FROM t", "!a duration takes"),
        ("SELECT date_format(time, 'HH:mm') FROM t", "!date_format takes"),
    ]).await;
}

#[tokio::test]
async fn branches_and_casts_need_no_aliases() {
    #[rustfmt::skip]
    check("a,id=p v=10i 0\na,id=q v=9i 0\nb,id=p v=10i 0\nb,id=q v=3i 0", &[
        ("SELECT * FROM (SELECT v, v + 1 AS n FROM b UNION ALL SELECT 0, v FROM b) ORDER BY 1, 2", "0,3 0,10 3,4 10,11"),
        ("SELECT v, id FROM a UNION ALL (SELECT max(v), 'x' FROM b HAVING max(v) > 99) ORDER BY 1", "9,q 10,p"),
        ("SELECT a.v, b.v FROM a JOIN b ON a.id = b.id EXCEPT SELECT 9, 3", "10,10"),
        ("SELECT 9, 3 INTERSECT ALL SELECT a.v, b.v FROM a JOIN b ON a.id = b.id", "9,3"),
        ("SELECT * FROM (SELECT max(v) AS v FROM a) x, (SELECT min(v) AS v FROM a) y EXCEPT SELECT 1, 1", "10,9"),
        ("SELECT CAST(v AS VARCHAR), count(*) FROM a GROUP BY v ORDER BY v", "9,1 10,1"),
    ]).await;
}

#[tokio::test]
async fn calls_beside_a_sum_of_integers_are_mended_too() {
    #[rustfmt::skip]
    check("t n=1i,v=1e20,w=0 0\nt n=1i,v=1,w=1 1\nt n=1i,v=0,w=0 2", &[
        ("SELECT sum(n) OVER p, sum(v) OVER p FROM t WINDOW p AS (ORDER BY time ROWS 1 PRECEDING) ORDER BY time DESC LIMIT 1", "2,1.0"),
        ("SELECT sum(n + 1), min(v / w), max(v / w) FROM t", "6,1.0,NaN"),
    ]).await;
}
