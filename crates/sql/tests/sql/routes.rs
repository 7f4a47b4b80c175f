//! Random queries give the same answer, with the same column names and types, on every route.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use windlass_sql::Route;

use crate::fake::{Database, request};

#[rustfmt::skip]
const CONDITIONS: &[&str] = &[
    "id = 'd1'", "'d2' <> id", "id IN ('d1', 'd4')", "id NOT IN ('d0', 'd2', 'd3', 'd5')", "id IN ('d1', NULL)",
    "id NOT IN ('d1', NULL)", "id LIKE 'd%'", "id NOT LIKE 'd1%'", "id LIKE '_1'", "id ~ '[135]$'", "id > 'd2'",
    "id BETWEEN 'd1' AND 'd3'", "site IS NULL", "site IS NOT NULL", "site = 'n'", "upper(site) <> 'S'", "site = NULL",
    "kw > 1", "kw <= -0.5", "kw = 0", "kw >= 0.0", "kw < 0", "kw = -0.0", "2 > kw", "kw NOT BETWEEN -1 AND 1.5",
    "kw IN (1, 2.5, 0)", "kw IS NULL", "kw > n", "kw > 1 + 1", "n > 1.5", "n <= -1.5", "n = 2.0", "n <> 2.5", "n < 3",
    "n >= -2.5", "n IN (1, 2)", "n = '2'", "u > 2", "u > -1", "u < 2.5", "u >= -0.5", "ok", "ok = false", "ok IS TRUE",
    "note = 'b'", "note >= 'b'", "time > '2025-03-01T00:10:00Z'", "time <= '2025-03-01T01:30:00+01:00'",
    "time >= cast('2025-03-01T00:05:00Z' as timestamp)", "time < timestamp '2025-03-01 00:40:00'",
    "time = '2025-03-01T00:10:00'", "time <> '2025-03-01T00:10:00'", "time < now() + interval '30 minutes' + interval '30 seconds'",
    "time BETWEEN '2025-03-01T00:10:00Z' AND '2025-03-01T00:50:00Z'", "time >= to_timestamp(1740787800)",
    "time > '2025-02-28'", "time IS NOT NULL",
];
#[rustfmt::skip]
const KEYS: &[&str] = &[
    "id", "site", "upper(site)", "ok", "time", "date_bin(interval '10 minutes', time)", "date_bin('7 minutes', time)",
    "date_bin(interval '900 second', time, timestamp '2030-01-01T00:00:07Z')", "date_bin(interval '1 month', time)",
    "date_trunc('hour', time)", "date_trunc('week', time)", "date_trunc('month', time)", "datepart('minute', time)",
    "date_bin_wallclock(interval '1 hour', tz(time, 'Asia/Kathmandu'))", "date_part('hour', tz(time, 'Asia/Kolkata'))",
];
#[rustfmt::skip]
const AGGREGATES: &[&str] = &[
    "count(*)", "count(1)", "count(kw)", "count(site)", "count(time)", "count(DISTINCT id)", "sum(kw)", "sum(n)",
    "sum(u)", "avg(kw)", "avg(n)", "mean(u)", "min(n)", "max(u)", "max(note)", "min(site)", "max(ok)", "min(time)",
    "max(time)", "sum((n + 0)::double)", "max(n) - min(n)", "selector_last(n, time)", "selector_first(note, time)['value']",
    "selector_max(n, time)['time']", "selector_min(u, time)", "count(*) FILTER (WHERE ok)", "median(n)",
    "selector_last(site, time)['value']", "last_value(time ORDER BY time)", "avg(kw * 2)", "sum(kw * 2)", "sum(-0.5 * kw)",
    "avg(n / 4.0)", "sum(u * 0.25)", "sum(n / 2)", "avg(n * 3)", "sum(kw * 0)", "avg(kw * 2 * n)", "avg(kw * 2 + 1)",
    "max(kw / n)", "min(-abs(kw) + u)", "count(kw * n)", "sum(floor(kw) ^ 2)", "round(stddev(kw), 7)", "round(var_pop(n), 7)",
    "round(corr(kw, n), 7) + 0.5", "round(regr_slope(kw, u), 7) + 0.5", "round(covar_samp(kw * 2, n), 7) + 0.5",
    "sum(DISTINCT kw * 2)", "avg(kw * 4) FILTER (WHERE ok)",
];
const COLUMNS: &[&str] = &["id", "site", "time", "n", "u", "ok", "note"];
const DIRECTIONS: &[&str] = &["", " ASC", " DESC", " DESC NULLS LAST", " NULLS FIRST"];

struct Random(StdRng);

impl Random {
    fn pick(&mut self, from: &[&'static str]) -> &'static str {
        from.choose(&mut self.0).unwrap()
    }

    fn some(&mut self, from: &[&'static str], counts: std::ops::Range<usize>) -> Vec<&'static str> {
        let count = self.0.random_range(counts);
        from.sample(&mut self.0, count).copied().collect()
    }

    /// Few distinct values, so that there are many ties, and quarters, so that sums are exact in any order.
    fn lines(&mut self, table: &str) -> String {
        let mut lines = String::new();
        for (device, minute) in (0..6).flat_map(|device| (-3..20).map(move |step| (device, step * 5))) {
            let site = [",site=n", ",site=s", ""][device % 3];
            let kw =
                if self.0.random_ratio(1, 10) { -0.0 } else { f64::from(self.0.random_range(-12..12)) / 4.0 };
            let mut fields = vec![
                format!("kw={kw:?}"),
                format!("n={}i", self.0.random_range(-4..5)),
                format!("u={}u", self.0.random_range(0..6)),
                format!("ok={}", self.pick(&["t", "f"])),
                format!("note=\"{}\"", self.pick(&["a", "b", "c", ""])),
            ];
            fields.retain(|_| self.0.random_ratio(3, 4));
            if !fields.is_empty() && self.0.random_ratio(4, 5) {
                lines += &format!("{table},id=d{device}{site} {} {}\n", fields.join(","), minute * 60);
            }
        }
        lines
    }

    fn condition(&mut self, depth: u32) -> String {
        match self.0.random_range(0..if depth == 0 { 1 } else { 6 }) {
            3 => format!("{} AND {}", self.condition(depth - 1), self.condition(depth - 1)),
            4 => format!("({} OR {})", self.condition(depth - 1), self.condition(depth - 1)),
            5 => format!("NOT ({})", self.condition(depth - 1)),
            _ => self.pick(CONDITIONS).into(),
        }
    }

    /// An `ORDER BY` that leaves no two different rows tied, and perhaps a limit.
    fn order(&mut self, keys: Vec<String>) -> String {
        let keys: Vec<_> = keys.into_iter().map(|key| key + self.pick(DIRECTIONS)).collect();
        let limit =
            self.pick(&["", "", " LIMIT 1", " LIMIT 4", " LIMIT 3 OFFSET 2", " LIMIT 0", " OFFSET 3"]);
        if keys.is_empty() { String::new() } else { format!(" ORDER BY {}{limit}", keys.join(", ")) }
    }

    fn query(&mut self) -> String {
        let from =
            self.pick(&["t", "t", "t", "iox.t", "t AS x", "(SELECT * FROM t) AS x", UNION, FILTERED_UNION]);
        let is_union = from.contains("UNION");
        let filter =
            if self.0.random_ratio(1, 5) { String::new() } else { format!(" WHERE {}", self.condition(2)) };
        match self.0.random_range(0..10) {
            0 if !is_union => {
                let keys = [self.pick(&["n", "ok", "note"]), "time", "id"].map(String::from);
                format!("SELECT * FROM {from}{filter}{}", self.order(keys.into()))
            }
            0..3 => {
                let columns = self.some(COLUMNS, 1..4);
                let order = self.order(columns.iter().rev().map(|column| column.to_string()).collect());
                format!("SELECT {} FROM {from}{filter}{order}", columns.join(", "))
            }
            3 if !is_union => self.latest(&format!("{from}{filter}")),
            _ => {
                let (keys, values) = (self.some(KEYS, 0..3), self.some(AGGREGATES, 1..4));
                let by_number: Vec<_> = (1..=keys.len()).map(|number| number.to_string()).collect();
                let group = if self.0.random() { by_number.join(", ") } else { keys.join(", ") };
                let group = if keys.is_empty() { group } else { format!(" GROUP BY {group}") };
                let select = [keys, values].concat().join(", ");
                format!("SELECT {select}, count(u) AS c FROM {from}{filter}{group}{}", {
                    let first = self.0.random::<bool>().then(|| "c".to_owned());
                    self.order(first.into_iter().chain(by_number).collect())
                })
            }
        }
    }

    fn latest(&mut self, from: &str) -> String {
        let (key, way) = (self.pick(&["id", "site"]), self.pick(&["ASC", "DESC"]));
        match self.0.random_range(0..5) {
            4 => {
                let (end, inner) = (self.pick(&["min", "max"]), if self.0.random() { from } else { "t" });
                format!(
                    "SELECT id, n FROM (SELECT * FROM {from}) WHERE time = (SELECT {end}(time) FROM {inner}) ORDER BY id"
                )
            }
            0 => format!("SELECT DISTINCT ON ({key}) * FROM {from} ORDER BY {key}, time {way}, id"),
            1 => format!(
                "SELECT id, time, n FROM (SELECT *, row_number() OVER (PARTITION BY {key} ORDER BY time {way}, id) \
                 AS r FROM {from}) WHERE r = 1 ORDER BY id"
            ),
            2 => format!(
                "SELECT id, last_value(n ORDER BY time {way}) IGNORE NULLS FROM {from} GROUP BY id ORDER BY id"
            ),
            _ => format!(
                "SELECT id, first_value(n ORDER BY time {way}), first_value(note ORDER BY time {way}) FROM {from} GROUP BY 1 ORDER BY 1"
            ),
        }
    }
}

const UNION: &str = "(SELECT id, site, time, kw, n, u, ok, note FROM t UNION ALL SELECT id, site, time, kw, n, u, ok, note FROM other)";
const FILTERED_UNION: &str = "(SELECT id, site, time, kw, n, u, ok, note FROM t AS a WHERE a.n > 0 UNION ALL \
    SELECT id, site, time, kw, n, u, ok, note FROM other UNION ALL \
    SELECT id, site, time, kw, n, u, ok, note FROM iox.t WHERE id = 'd1') AS x";

/// `WINDLASS_SQL_QUERIES` sets how many to try.
#[tokio::test]
async fn every_route_gives_the_same_answer() {
    let count = std::env::var("WINDLASS_SQL_QUERIES").map_or(600, |count| count.parse().unwrap());
    let mut random = Random(StdRng::seed_from_u64(7));
    let database = Database::new(&(random.lines("t") + &random.lines("other")));
    let (mut direct, mut wrong) = (0, Vec::new());
    for _ in 0..count {
        let sql = random.query();
        let mut answers = Vec::new();
        for route in [Route::Unassisted, Route::General, Route::Best] {
            let answer = async {
                database.engine.with_route(route).query(&database, request(&sql)).await?.collect().await
            };
            answers.push(answer.await);
        }
        let expected = answers[0].as_ref().unwrap_or_else(|error| panic!("{sql}: {error}"));
        direct += usize::from(database.rows(&format!("EXPLAIN {sql}")).await[0].starts_with("direct"));
        let show = |answer: &windlass_sql::Result<arrow::array::RecordBatch>| match answer {
            Ok(batch) => format!(
                "{:?}\n{}",
                batch.schema(),
                arrow::util::pretty::pretty_format_batches(std::slice::from_ref(batch)).unwrap()
            ),
            Err(error) => error.to_string(),
        };
        let expected = show(&Ok(expected.clone()));
        if let Some(index) = answers.iter().position(|answer| show(answer) != expected) {
            wrong.push(format!(
                "{sql}\nexpected {expected:.900}\nroute {index} gave {:.900}",
                show(&answers[index])
            ));
        }
    }
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong[..wrong.len().min(6)].join("\n\n"));
    assert!(direct * 10 >= count, "only {direct} took the direct route");
}

const DURING: &str =
    "a.id = b.id AND a.time >= b.time AND a.time < to_timestamp(to_unixtime(b.time) + 300 * b.n)";

/// Each join is tried with the smaller side on the left and on the right, and with an empty side.
#[tokio::test]
async fn a_join_gives_the_same_answer_whichever_side_is_held() {
    let mut random = Random(StdRng::seed_from_u64(7));
    let database = Database::new(&(random.lines("t") + &random.lines("other")));
    let sides = [
        "t",
        "(SELECT * FROM other WHERE id = 'd1')",
        "(SELECT * FROM other WHERE n > 100)",
        "(SELECT * FROM other ORDER BY time, id LIMIT 9)",
        "(SELECT site, id, max(n) AS n, max(u) AS u, max(time) AS time FROM t GROUP BY site, id)",
        UNION,
    ];
    let mut shapes = vec![
        "SELECT a.id, b.n FROM $A a CROSS JOIN $B b".to_owned(),
        "SELECT count(*) FROM $A a CROSS JOIN $B b".into(),
        "SELECT count(*) FROM (SELECT 1 FROM $A a JOIN $B b USING (n) LIMIT 5)".into(),
        "SELECT id, time FROM $A a WHERE n IN (SELECT n FROM $B b)".into(),
        "SELECT id, time FROM $A a WHERE n NOT IN (SELECT u::bigint FROM $B b)".into(),
        "SELECT id, time FROM $A a WHERE u = 1 OR EXISTS (SELECT 1 FROM $B b WHERE b.n = a.n)".into(),
        "SELECT id, time FROM $A a WHERE u = 1 OR n NOT IN (SELECT n FROM $B b)".into(),
        "SELECT site, n FROM $A a EXCEPT SELECT site, n FROM $B b".into(),
        "SELECT a.id, count(*) OVER (PARTITION BY b.id ORDER BY b.time) FROM $A a JOIN $B b USING (n)".into(),
        "SELECT a.id, b.id AS other FROM $A a JOIN $B b USING (n) JOIN t c ON c.time = b.time AND c.u = a.u"
            .into(),
        "WITH RECURSIVE r(m) AS (SELECT n FROM $A a WHERE n > 2 UNION ALL \
         SELECT m - 2 FROM r JOIN (SELECT DISTINCT n FROM $B b) ON n = m) SELECT m FROM r"
            .into(),
    ];
    for on in [
        "a.site = b.site",
        "a.n = b.n AND a.u < b.u",
        "a.n > b.n + 5",
        DURING,
        "b.n < a.n AND b.n + b.u::bigint >= a.n - 1 AND a.id <> b.id",
    ] {
        for kind in ["INNER", "LEFT", "RIGHT", "FULL"] {
            shapes.push(format!("SELECT a.id, b.time, a.n, b.u FROM $A a {kind} JOIN $B b ON {on}"));
        }
        for not in ["", "NOT"] {
            shapes.push(format!(
                "SELECT id, time FROM $A a WHERE {not} EXISTS (SELECT 1 FROM $B b WHERE {on})"
            ));
        }
    }
    for shape in &shapes {
        for (left, right) in sides.iter().flat_map(|left| sides.iter().map(move |right| (left, right))) {
            let sql = shape.replace("$A", left).replace("$B", right);
            let sorted = async |route| {
                let engine = database.engine.with_route(route);
                let mut rows = Database { engine, ..database.clone() }.rows(&sql).await;
                rows.sort();
                rows
            };
            assert_eq!(sorted(Route::Best).await, sorted(Route::Unassisted).await, "{sql}");
        }
    }
}

#[tokio::test]
async fn a_union_is_direct_only_if_its_branches_are_alike() {
    let database = Database::new("a,id=x v=1,w=2 0\nb,id=y w=4,v=3 0\nc,id=z v=5i 0\nd id=\"x\",v=7 0\n");
    let union = |left: &str, right: &str| format!("(SELECT {left} UNION ALL SELECT {right})");
    let cases = [
        (format!("SELECT avg(v) FROM {}", union("v FROM a", "v FROM b")), true),
        (
            format!(
                "SELECT id AS w, sum(v) FROM {} GROUP BY w ORDER BY 1",
                union("id, v FROM a", "id, v FROM b")
            ),
            true,
        ),
        (format!("SELECT avg(v) FROM {}", union("v, w FROM a", "w, v FROM b")), false),
        (format!("SELECT avg(v) FROM {}", union("v FROM a", "v FROM c")), false),
        (
            format!("SELECT id, sum(v) FROM {} GROUP BY 1 ORDER BY 1", union("id, v FROM a", "id, v FROM d")),
            false,
        ),
        (format!("SELECT v FROM {} ORDER BY 1", union("v FROM a", "v FROM b")), false),
        ("SELECT count(v) FROM (SELECT v FROM a UNION SELECT v FROM a)".into(), false),
        ("SELECT count(v) FROM (SELECT v FROM a UNION ALL SELECT v FROM b LIMIT 1)".into(), false),
    ];
    for (sql, direct) in cases {
        assert_eq!(database.rows(&format!("EXPLAIN {sql}")).await[0].starts_with("direct"), direct, "{sql}");
        let mut answers = Vec::new();
        for route in [Route::Unassisted, Route::Best] {
            let answer = database.engine.with_route(route).query(&database, request(&sql)).await.unwrap();
            answers.push(answer.collect().await.unwrap());
        }
        assert_eq!(answers[0], answers[1], "{sql}");
    }
    let hidden = format!("SELECT avg(w) FROM {}", union("v FROM a", "v FROM b"));
    assert!(database.engine.query(&database, request(&hidden)).await.is_err());
}
