//! Rewrites heed every part of the step that they replace.

use crate::answers::check;
use crate::fake::{Database, START_SECONDS};

#[tokio::test]
async fn two_reads_are_one_only_if_all_of_them_is_equal() {
    #[rustfmt::skip]
    check("t a=2,b=1,c=9,d=1 0\nt a=3,b=1,c=0,d=1 1", &[
        ("SELECT a FROM public.t WHERE a > b AND time = (SELECT max(time) FROM t WHERE c > d)", "2.0"),
        ("SELECT (SELECT count(*) FROM range(3)) AS x, (SELECT count(*) FROM range(5)) AS y", "3,5"),
    ]).await;
}

#[tokio::test]
async fn grouping_sets_and_outer_joins() {
    const SPANS: &str = "(VALUES (interval '1 day', 1), (interval '24 hours', 1), (NULL, 2)) v(s, n)";
    const JOIN: &str = "SELECT count(e.id) FROM d LEFT JOIN d e ON d.id = e.id AND d.cap > ANY";
    #[rustfmt::skip]
    check("d,id=a cap=2i 0\nd,id=b cap=2i 0\nm,id=a v=1i 0", &[
        (&format!("SELECT s IS NULL AS lacks, grouping(s), count(*) FROM {SPANS} GROUP BY ROLLUP (n, s) ORDER BY 1, 2, 3"), "false,0,2 true,0,1 true,1,1 true,1,2 true,1,3"),
        (&format!("{JOIN} (SELECT max(v) FROM m WHERE m.id = d.id)"), "1"),
        (&format!("{JOIN} (SELECT count(v) FROM m WHERE m.id = d.id)"), "!outer join"),
        (&format!("{JOIN} (SELECT coalesce(max(v), 0) FROM m WHERE m.id = d.id)"), "!outer join"),
    ]).await;
}

/// With a point in every bucket, the same query without filling shows which buckets the range reaches.
#[tokio::test]
async fn gaps_are_filled_as_far_as_a_moved_time_can_go() {
    for (start, minutes, moved) in [
        ("2025-10-26T00:30:00Z", 45, "tz(time, 'Europe/Oslo') + interval '1 day'"),
        ("2025-03-31T00:30:00Z", 45, "tz(time, 'Europe/Oslo') - interval '1 day'"),
        ("2025-01-30T22:00:00Z", 240, "time + interval '1 month'"),
    ] {
        let first = chrono::DateTime::parse_from_rfc3339(start).unwrap().timestamp() - START_SECONDS;
        let lines =
            String::from_iter((0..minutes).map(|minute| format!("t n={minute}i {}\n", first + 60 * minute)));
        let ends = |function: &str, kept: &str| {
            format!(
                "SELECT min(b), max(b) FROM (SELECT {function}('5 minutes', {moved}) AS b, count(*) FROM t WHERE {kept} \
                 AND time >= '{start}' AND time < timestamp '{start}' + interval '{minutes} minutes' GROUP BY b)"
            )
        };
        let database = Database::new(&lines);
        assert_eq!(
            database.rows(&ends("date_bin_gapfill", "n = 7")).await,
            database.rows(&ends("date_bin", "true")).await
        );
    }
}

#[tokio::test]
async fn a_course_over_a_sliding_frame_has_the_points_of_that_frame() {
    #[rustfmt::skip]
    check("t kwh=10 0\nt kwh=13 1\nt other=1 2\nt kwh=2 3\nt kwh=7 4", &[
        ("SELECT increase(kwh) OVER (ORDER BY time ROWS 2 PRECEDING) FROM t ORDER BY time", "0.0 3.0 3.0 2.0 5.0"),
        ("SELECT increase(kwh) OVER (ORDER BY time DESC ROWS 1 PRECEDING) FROM t ORDER BY time", "3.0 0.0 0.0 5.0 0.0"),
        ("SELECT integral(kwh) OVER (ORDER BY time RANGE interval '1 second' PRECEDING) FROM t ORDER BY time", "0.0 11.5 0.0 0.0 4.5"),
    ]).await;
}

#[tokio::test]
async fn seconds_over_a_constant_divide_a_course_as_buckets_do() {
    let query = "SELECT increase(kwh) FROM t GROUP BY to_unixtime(time) / 60 ORDER BY to_unixtime(time) / 60";
    check("t kwh=0 10\nt kwh=120 130", &[(query, "50.0 60.0 10.0")]).await;
}
