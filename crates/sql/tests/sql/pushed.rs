//! What owners compute by fields, with sets and with sketches gives the answers of the plain plan.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use windlass_sql::{Error, Format, Route};

use crate::fake::{Database, request};

const NEW: [&str; 7] = ["Key(", "Distinct(", "Sketch(", "Pieces(", "Round", "Truncate", "Root"];
#[rustfmt::skip]
const KEYS: &[&str] = &[
    "id", "id", "site", "site", "date_bin('10 minutes', time)", "floor(kw)", "ceil(kw / w)", "round(kw * 2) / 2", "round(kw, 1)", "round(w * 7, -1)",
    "kw::int", "(kw / w)::bigint", "try_cast(kw / w AS int)", "kw > 0", "kw / w >= w", "n > 1", "big > 9007199254740993", "big < 5", "kw IS NULL",
    "n", "n % 2", "u", "ok", "note", "upper(note) || id", "kw", "CASE WHEN kw < 0 THEN 'low' WHEN w BETWEEN 0 AND 1 THEN site END",
];
#[rustfmt::skip]
const CALLS: &[&str] = &[
    "count(*)", "count(note)", "sum(kw)", "avg(n)", "sum(n)", "sum(u)", "min(kw / w)", "max(note)", "max(time)", "round(var_pop(kw), 6)",
    "selector_max(n, time)['time']", "count(DISTINCT kw)", "count(DISTINCT kw / w)", "count(DISTINCT big)", "count(DISTINCT note)", "sum(DISTINCT n)",
    "approx_median(kw)", "approx_percentile_cont(0.9) WITHIN GROUP (ORDER BY n DESC)", "approx_percentile_cont(kw / w, 0.25)",
    "max(sqrt(kw * kw + w ^ 2))", "max(sqrt(kw))", "min(round(kw, 1))", "count(*) FILTER (WHERE kw > w)", "avg(kw) FILTER (WHERE id = 'd1')",
    "sum(big) FILTER (WHERE big < 5)", "sum(CASE WHEN kw > 0 THEN 1 ELSE 0 END)", "avg(CASE WHEN ok THEN 2 WHEN w = 0 THEN n END)",
    "sum(CASE note WHEN 'a' THEN kw * 2 WHEN 'b' THEN NULL ELSE 0.5 END) FILTER (WHERE u < 3)", "avg(coalesce(kw, 1))",
    "max(CASE WHEN n < 0 THEN note ELSE 'aa' END)", "count(CASE WHEN kw / w > 1 THEN n END)", "sum(2)",
];
const FILTERS: &[&str] = &["true", "true", "true", "note ~ 'a|c'", "n % 2 = 0", "round(kw) = 1", "kw > 100"];

/// Quarters, so that sums are exact in any order. `kw / w` can be NaN, and two of `big` overflow.
fn lines(rng: &mut StdRng) -> String {
    let mut lines = String::new();
    for (device, minute) in (0..6).flat_map(|device| (0..30).map(move |minute| (device, minute))) {
        let mut float = |most: i32| {
            if rng.random_ratio(1, 8) { -0.0 } else { f64::from(rng.random_range(-most..most)) / 4.0 }
        };
        let mut fields = vec![
            format!("kw={:?}", float(12)),
            format!("w={:?}", float(4)),
            format!("n={}i", rng.random_range(-4..5)),
            format!("u={}u", rng.random_range(0..6)),
            format!("big={}i", [1, 2, (1 << 53) + 1, (1 << 53) + 2, i64::MAX].choose(rng).unwrap()),
            format!("ok={}", ["t", "f"].choose(rng).unwrap()),
            format!("note=\"{}\"", ["a", "b", "c", ""].choose(rng).unwrap()),
        ];
        fields.retain(|_| rng.random_ratio(4, 5));
        let site = [",site=n", ",site=s", ""][device % 3];
        lines += &format!(
            "t,id=d{device}{site} {} {}\n",
            [vec!["x=1".into()], fields].concat().join(","),
            minute * 60 + device
        );
    }
    lines
}

/// The answer, or `None` for a refusal, and which of [`NEW`] it used.
async fn compare(database: &Database, sql: &str) -> (Option<String>, [bool; 7]) {
    let mut outcomes = Vec::new();
    for route in [Route::Unassisted, Route::Best] {
        let database = Database { engine: database.engine.with_route(route), ..database.clone() };
        let answer = match database.send(request(sql), Format::Csv).await {
            Err(Error::Invalid(_)) => None,
            other => Some(String::from_utf8(other.unwrap_or_else(|error| panic!("{sql}: {error}"))).unwrap()),
        };
        let asked = format!("{:?}", std::mem::take(&mut *database.state.asked.lock()));
        outcomes.push((answer, NEW.map(|name| asked.contains(name))));
    }
    assert_eq!(outcomes[1].0, outcomes[0].0, "{sql}");
    outcomes.remove(1)
}

#[tokio::test]
async fn groups_by_fields_sets_and_sketches() {
    let count = std::env::var("WINDLASS_SQL_QUERIES").map_or(400, |count| count.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(11);
    let (database, mut uses) = (Database::new(&lines(&mut rng)), [0; 7]);
    for _ in 0..count {
        let [keys, calls] = [(KEYS, 0), (CALLS, 1)].map(|(all, least)| {
            let count = rng.random_range(least..3);
            Vec::from_iter(all.sample(&mut rng, count).copied())
        });
        let by = ["", "GROUP BY 1 ORDER BY 1", "GROUP BY 1, 2 ORDER BY 1, 2"][keys.len()];
        let shown =
            Vec::from_iter(keys.iter().chain(&calls).zip(0..).map(|(value, at)| format!("{value} AS c{at}")));
        let sql =
            format!("SELECT {} FROM t WHERE {} {by}", shown.join(", "), FILTERS.choose(&mut rng).unwrap());
        let (answer, used) = compare(&database, &sql).await;
        uses.iter_mut()
            .zip(used)
            .for_each(|(count, is_used)| *count += usize::from(is_used && answer.is_some()));
    }
    assert!(NEW.iter().zip(uses).all(|(name, count)| count >= 3 || *name == "Pieces("), "{uses:?}");
}

#[tokio::test]
async fn filters_of_calls_and_branches_without_rows() {
    #[rustfmt::skip]
    const MORE: &[&str] = &["first_value(kw ORDER BY time)", "last_value(n ORDER BY time)", "max(1)", "approx_median(kw)"];
    const TESTS: &[&str] =
        &["true", "id = 'd1'", "id = 'none'", "kw > w", "ok", "time >= '2025-03-01T00:20:00'"];
    let mut rng = StdRng::seed_from_u64(13);
    let database =
        Database::new(&(lines(&mut rng) + "e,id=d1,site=n kw=1,w=2,n=1i,u=1u,big=1i,ok=f,note=\"a\",x=1 -5"));
    let mut answered = 0;
    for _ in 0..300 {
        let [one, other] = [CALLS, MORE].map(|calls| match *calls.choose(&mut rng).unwrap() {
            call if call.contains("FILTER") || rng.random_ratio(2, 3) => call.to_owned(),
            call => format!("{call} FILTER (WHERE {})", TESTS.choose(&mut rng).unwrap()),
        });
        let branches = Vec::from_iter(["t", "e"].map(|it| format!("SELECT '{it}' AS kind, * FROM {it}")));
        let rows = branches[[0..1, 0..2, 1..2].choose(&mut rng).unwrap().clone()].join(" UNION ALL ");
        let by = ["", "GROUP BY kind ORDER BY kind", "GROUP BY id ORDER BY id"].choose(&mut rng).unwrap();
        let sql = format!(
            "SELECT {one} AS a, {other} AS b FROM ({rows}) WHERE {} {by}",
            TESTS.choose(&mut rng).unwrap()
        );
        answered += usize::from(compare(&database, &sql).await.0.is_some());
    }
    assert!(answered > 240, "{answered}");
}

#[tokio::test]
async fn courses_and_top_lists_of_formulas() {
    let database = Database::new(&lines(&mut StdRng::seed_from_u64(12)));
    for call in [
        "increase(kw)",
        "increase(u, max_gap => '90s')",
        "integral(kw * w)",
        "integral(n, max_gap => '1m')",
        "time_weighted_avg(kw / 4, method => 'step')",
    ] {
        for keys in ["id", "site", "id, date_bin('7 minutes', time)"] {
            for range in ["true", "time >= '2025-03-01T00:03:30' AND time < '2025-03-01T00:21:00'"] {
                let of = |devices: &str| {
                    format!(
                        "SELECT {keys}, round({call} + 0.00012345, 5) FROM t WHERE {range} AND {devices} GROUP BY {keys} ORDER BY {keys}"
                    )
                };
                // Each site has two devices, whose series overlap.
                assert_eq!(compare(&database, &of("true")).await.0.is_none(), keys == "site");
                let sql = of(if keys == "site" { "id < 'd3'" } else { "true" });
                let (answer, used) = compare(&database, &sql).await;
                assert!(answer.is_some() && used[3], "{sql}");
            }
        }
    }
    for order in ["kw * w", "kw / w DESC NULLS LAST", "-abs(w) DESC NULLS LAST", "kw + w DESC"] {
        for limit in [1, 5, 40] {
            let sql = format!("SELECT id, time FROM t ORDER BY {order}, time LIMIT {limit}");
            assert!(compare(&database, &sql).await.0.is_some());
            assert!(database.rows(&format!("EXPLAIN {sql}")).await.concat().contains("top="), "{sql}");
        }
    }
}

#[tokio::test]
async fn a_field_with_many_values_is_grouped_from_rows_after_all() {
    let lines: String = (0..9000).map(|n| format!("t n={n}i {n}\n")).collect();
    let (database, folder) = (Database::new(&lines), tempfile::tempdir().unwrap());
    database.engine.spill_to(&folder.path().join("spill")).unwrap();
    assert_eq!(database.rows("SELECT count(*) FROM t GROUP BY n % 2").await, ["4500", "4500"]);
    let asked = Vec::from_iter(database.state.asked.lock().iter().map(|it| it.0.has_keys()));
    assert!(matches!(asked[..], [true, .., false]), "{asked:?}");
}

#[tokio::test]
async fn the_small_side_of_a_join_picks_the_devices_and_times_of_the_other() {
    let lines: String = (0..20_000).map(|n| format!("t,id=d{} kw=1 {}\n", n % 4, n / 4)).collect();
    let database = Database::new(&(lines + "a,id=d1 v=1 5\na,id=d2 v=2 9\na v=3 7"));
    for (join, rows, restriction) in [
        ("t JOIN a USING (id) WHERE v = 1", "5000", r#"id In([Text(""d1"")])"#),
        ("t JOIN a USING (id) WHERE v > 5", "0", "id In([])"),
        ("a JOIN t USING (id, time)", "2", "from=2025-03-01T00:00:05Z, to=2025-03-01T00:00:09Z"),
        ("t LEFT JOIN a USING (id)", "20000", "table=t, rows"),
    ] {
        let sql = format!("SELECT count(coalesce(kw, v)) FROM {join}");
        let plan = database.rows(&format!("EXPLAIN {sql}")).await.join("\n");
        assert!(database.rows(&sql).await == [rows] && plan.contains(restriction), "{plan}");
    }
}
