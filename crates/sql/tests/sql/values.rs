//! Casts, comparisons and functions keep a value's digits, or refuse it.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::answers::check;
use crate::fake::Database;

#[tokio::test]
async fn no_value_passes_through_a_narrower_type() {
    #[rustfmt::skip]
    check("t,id=1.104 v=1.005 0", &[
        ("SELECT 16777217::float AS a, 16777217::float(53), float '16777217', ([16777217]::float[])[1]", "16777217.0,16777217.0,16777217.0,16777217.0"),
        ("SELECT 16777217::real AS a, 16777217::float(24)", "16777216.0,16777216.0"),
        ("SELECT v::decimal(9, 2), 1.005::decimal(9, 2), 16.4::decimal(38, 18), try_cast(v * 1e30 AS decimal(9, 2)) FROM t", "1.01,1.01,16.400000000000000000,"),
        ("SELECT p < '1.104', p = '1.104', p = '1.100', p IN ('1.104', 3), p BETWEEN '1101e-3' AND 2, p = id, p IN (SELECT id FROM t) \
          FROM (SELECT id, '1.10'::decimal(9, 2) AS p FROM t)", "true,false,true,false,false,false,false"),
        ("SELECT * FROM (VALUES (8), ('007'), (NULL), (1 + 1))", "8 007 \"\" 2"),
        ("SELECT sum(floor(NULL)), 1", ",1"),
        ("SELECT floor(NULL) > 1, trunc(NULL) > 1, to_hex(NULL) = 'a', NULL || NULL", ",,,"),
    ]).await;
}

#[tokio::test]
async fn a_pattern_gives_a_time_with_all_its_fields() {
    #[rustfmt::skip]
    check("t,id=2025030114,p=%Y%m%d%H v=1 0", &[
        ("SELECT to_timestamp(id, '%Y%m%d%H'), to_timestamp(id, p), to_timestamp_millis(id, '%F', '%Y%m%d%H') FROM t", "14:00:00,14:00:00,14:00:00"),
        ("SELECT to_unixtime('1970-01-01 2 PM', '%F %I %p'), to_timestamp('2025-03-01 -02:00', '%F %:z')", "50400,02:00:00"),
        ("SELECT to_timestamp('2025-03-01', '%F'), to_timestamp('2025-03-01 14:30:05.5', '%F %T%.f'), to_timestamp('1740787260', '%s')", "00:00:00,14:30:05.500,00:01:00"),
        ("SELECT to_timestamp('2025-03-01T14:30:05+01:00', '%+'), to_timestamp('2025-03-01 14 Europe/Oslo', '%F %H %Z')", "13:30:05,13:00:00"),
        ("SELECT to_timestamp('2025-03-01 02:30', '%F %I:%M')", "!AM or PM"),
        ("SELECT to_timestamp('2025-03-01 02:30', '%F %I:%M', '%F %H:%M')", "02:30:00"),
        ("SELECT to_timestamp('2025-03-01 30', '%F %M')", "!larger ones"),
    ]).await;
}

#[tokio::test]
async fn percentiles_of_decimals_are_exact() {
    let (database, mut rng) = (Database::new(""), StdRng::seed_from_u64(14));
    for _ in 0..40 {
        let mut values =
            Vec::from_iter((0..rng.random_range(1..9)).map(|_| rng.random_range(0..10i128.pow(25))));
        let (share, digits) = (rng.random_range(0..1_000_000) * 10 + 1, rng.random_range(25..=38));
        let rows = Vec::from_iter(values.iter().map(|it| format!("('{it}')"))).join(", ");
        values.sort();
        let (place, whole) = ((values.len() as i128 - 1) * share, 10_000_000);
        let around = &values[(place / whole) as usize..];
        let exact = around[0] * whole + (around.get(1).unwrap_or(&around[0]) - around[0]) * (place % whole);
        let sql = format!(
            "SELECT percentile_cont(0.{share:07}) WITHIN GROUP (ORDER BY column1::decimal({digits})) FROM (VALUES {rows}, (NULL))"
        );
        assert_eq!(database.rows(&sql).await, [format!("{}.{:07}", exact / whole, exact % whole)], "{sql}");
    }
    #[rustfmt::skip]
    check("t n=1i 0\nt n=2i 1\nt n=2i 2\nt v=1 3", &[
        ("SELECT median(DISTINCT d), median(d) FILTER (WHERE d > 5), median(d) + 1 FROM (SELECT n::decimal(6) AS d FROM t)", "1.5,,3.0"),
        ("SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY n::decimal(6) DESC) FROM t", "1.2"),
        ("SELECT median(n::decimal(6)) OVER (ORDER BY time ROWS 1 PRECEDING) FROM t", "1.0 1.5 2.0 2.0"),
        ("SELECT percentile_cont(n::decimal(6), 0.35) OVER (ORDER BY time) FROM t", "1.00 1.35 1.70 1.70"),
    ]).await;
}

#[tokio::test]
async fn quotients_of_decimals_can_be_multiplied() {
    let sql =
        "SELECT round((p / 3) * (p / 7) * (p / 9))::bigint AS v FROM (SELECT 63000::decimal(10, 2) AS p)";
    assert_eq!(Database::new("m v=1 0").try_json(sql).await.unwrap()[0]["v"], 21_000i64 * 9_000 * 7_000);
}
