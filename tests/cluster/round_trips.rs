//! What goes in comes out the same, by every route, or is refused.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::support::{Fixture, Ran};

impl Fixture {
    async fn rows_of(&self, database: &str, sql: &str) -> Value {
        let answer = self.sql(0, database, sql).await;
        assert_eq!(answer.status, 200, "{sql:.300}: {}", answer.text);
        answer.json()
    }

    async fn load_table(&self, table: &str, flags: &[&str], file: &str) -> Ran {
        self.command(&[&["write", "-d", "db", "-t", table], flags].concat(), file.as_bytes()).await
    }
}

async fn with_database() -> Fixture {
    let cluster = Fixture::start(1, &[]).await;
    cluster.typed("database create db").await.ok();
    cluster
}

fn odd_rows(rng: &mut StdRng) -> String {
    const PARTS: [&str; 12] = [" ", " ", "a", "é", ",", ";", "\"", "=", "# ", "\u{a0}", "\u{feff}", "NA"];
    const LINES: [&str; 4] = ["", "", "\\", "\n# CONTEXT-RETENTION-POLICY: other\nt n=1i 1\r\n"];
    let row = |row: i64| {
        let [before, after, text] = [(); 3]
            .map(|()| String::from_iter((0..rng.random_range(0..3)).map(|_| *PARTS.choose(rng).unwrap())));
        let time = chrono::DateTime::from_timestamp_nanos(rng.random::<i64>() >> rng.random_range(2..60));
        let float = rng.random::<f64>() * 10f64.powi(rng.random_range(-20..25));
        let (lines, integer) = (LINES.choose(rng).unwrap(), rng.random::<i64>());
        let text = if row % 7 == 0 { "NULL".into() } else { format!("'{text}{lines}'") };
        format!("('{before}k{row}{after}', '{time:?}', {text}, {float:e}, {integer})")
    };
    Vec::from_iter((0..300).map(row)).join(", ")
}

#[tokio::test]
async fn an_export_loads_as_its_source() {
    const COLUMNS: &str = r#"id, time, s, " f ", n"#;
    const CREATE: &str =
        r#"CREATE TABLE a (id TEXT PRIMARY KEY, time TIMESTAMP, s TEXT, " f " DOUBLE, n BIGINT)"#;
    let (cluster, rows) = (with_database().await, odd_rows(&mut StdRng::seed_from_u64(23)));
    cluster.rows_of("db", CREATE).await;
    cluster.typed("table create --db db t --tags id --fields s:utf8").await.ok();
    for table in ["t", "a"] {
        cluster.rows_of("db", &format!("INSERT INTO {table} ({COLUMNS}) VALUES {rows}")).await;
        let all = format!("SELECT {COLUMNS} FROM {table} ORDER BY id");
        let source = cluster.rows_of("db", &all).await;
        assert_eq!(source.as_array().unwrap().len(), 300);
        for format in ["lp", "csv", "parquet"] {
            let flags: &[_] = match (table, format) {
                ("t", "lp") => &[],
                ("t", _) => &["-t", "t", "--tags", "id", "--integers", "n"],
                (_, "lp") => continue,
                _ => {
                    cluster.rows_of(format, CREATE).await;
                    &["-t", "a"]
                }
            };
            let file = format!("{table}.{format}");
            cluster.command(&["query", "-d", "db", "-o", &file, &all], b"").await.ok();
            cluster.command(&[&["write", "-d", format, &file], flags].concat(), b"").await.ok();
            let copy = cluster.rows_of(format, &all).await;
            (0..=300).for_each(|row| assert_eq!(copy[row], source[row], "{file}"));
        }
    }
}

#[tokio::test]
async fn both_loaders_make_the_same_of_a_cell() {
    #[rustfmt::skip]
    const CELLS: [&str; 15] = [
        "7", "-0.25", "+3", "1.2E+3", "1e999", "9007199254740992", "9007199254740993", "8947080012345678901.0",
        "89470800123456789012", "\"1,234.5\"", "N/A", "", "\"\"", "12 kW", "\"",
    ];
    let (cluster, mut rng, mut saved) = (with_database().await, StdRng::seed_from_u64(22), 0);
    for number in 0..60 {
        let cells = ["1", "2", CELLS[number % CELLS.len()], CELLS.choose(&mut rng).unwrap()];
        let rows = cells.iter().enumerate().map(|(at, cell)| format!("k{at},2025-03-01,{cell},1\n"));
        let file = format!("id,day,v,w\n{}", String::from_iter(rows));
        let kind = if number < 30 { "--floats=v" } else { "--integers=v" };
        let series =
            cluster.load_table(&format!("t{number}"), &["--tags=id", "--time=day", kind], &file).await;
        let keyed =
            cluster.load_table(&format!("a{number}"), &["--key=id", "--strings=day", kind], &file).await;
        assert_eq!(series.succeeded, keyed.succeeded, "{file}{series:?}{keyed:?}");
        let [of_series, of_keyed] =
            ["t", "a"].map(|it| format!("SELECT id, v FROM {it}{number} ORDER BY id"));
        if keyed.succeeded {
            assert_eq!(series.stderr, keyed.stderr, "{file}");
            assert_eq!(
                cluster.rows_of("db", &of_series).await,
                cluster.rows_of("db", &of_keyed).await,
                "{file}"
            );
            saved += 1;
        } else {
            assert!(cluster.sql(0, "db", &of_keyed).await.text.contains("not found"), "{file}");
        }
    }
    assert!((10..50).contains(&saved), "{saved}");
}

#[tokio::test]
async fn a_register_has_no_comment_or_header_for_a_row() {
    let (cluster, file) = (with_database().await, "id,site\n# 1,n\n# moved\nID,Site\n\"# b\",s\n");
    let notes = cluster.load_table("a", &["--key=id"], file).await.stderr;
    assert!(
        notes.contains("passed over: 2, from line 3") && notes.contains("saved: 1, from line 2"),
        "{notes}"
    );
    assert_eq!(
        cluster.rows_of("db", "SELECT id FROM a ORDER BY id").await,
        json!([{"id": "# 1"}, {"id": "# b"}])
    );
    let refusal = cluster.load_table("a", &[], "id,site\nWT1,\"old\nWT2,n\nWT3,12\"\n").await.failed();
    assert!(refusal.contains("line 2: a quote"), "{refusal}");
    assert!(
        cluster
            .load_table("a", &[], "id,site\n# moved, see list\n")
            .await
            .failed()
            .contains("may be a comment")
    );
    cluster.load_table("a", &[], "id,site\n1,\"Hansen AS\n12, Main Street\"\n2,\"\"\n3,\"n\"\n").await.ok();
    assert_eq!(cluster.count(0, "db", "a WHERE site LIKE 'Hansen%Street' OR site IS NULL").await, 2);
}

#[tokio::test]
async fn a_large_file_that_lacks_a_required_column_may_have_only_known_keys() {
    let cluster = with_database().await;
    cluster.rows_of("db", "CREATE TABLE a (id INT PRIMARY KEY, site TEXT NOT NULL, note TEXT)").await;
    cluster.rows_of("db", "INSERT INTO a (id, site) SELECT value, 'n' FROM range(30)").await;
    let file = |rows| {
        (0..rows).fold("id,note\n".to_owned(), |all, id| all + &format!("{id},{}\n", "n".repeat(400_000)))
    };
    let refusal = cluster.load_table("a", &[], &file(31)).await.failed();
    assert!(refusal.contains("line 32 has a new key"), "{refusal}");
    assert_eq!(cluster.count(0, "db", "a WHERE note IS NOT NULL").await, 0);
    cluster.load_table("a", &[], &file(30)).await.ok();
    assert_eq!(cluster.count(0, "db", "a WHERE note IS NOT NULL").await, 30);
}

/// A type, a literal, and the text that must be read back, or `None` if it must be refused.
fn random_number(rng: &mut StdRng) -> (&'static str, String, Option<String>) {
    let (long, short) = (rng.random_range(1i64 << 52..1 << 55), rng.random_range(0..100_000));
    match rng.random_range(0..5) {
        0 => ("DOUBLE", long.to_string(), (long as f64 as i64 == long).then(|| format!("{:?}", long as f64))),
        1 => ("BIGINT", long.to_string(), Some(long.to_string())),
        2 => {
            let cents = |cents: i32| format!("{}.{:02}", cents / 100, cents % 100);
            ("DECIMAL(12, 2)", cents(short) + "5", Some(cents(short + 1)))
        }
        3 => ("DECIMAL(38, 18)", format!("{short}.4"), Some(format!("{short}.4{:017}", 0))),
        _ => ("DECIMAL(38, 18)", format!("{short}.{long:018}"), Some(format!("{short}.{long:018}"))),
    }
}

#[tokio::test]
async fn a_value_is_saved_alike_by_every_statement() {
    let (cluster, mut rng, mut wrong) = (with_database().await, StdRng::seed_from_u64(14), Vec::new());
    let chosen = [
        ("DOUBLE", "123456789.25::FLOAT", Some("123456789.25")),
        ("DOUBLE", "9007199254740993::DECIMAL(20)", None),
        ("DOUBLE", "'1e999'", None),
        ("BIGINT", "0x31", None),
        ("BIGINT", "1e3", Some("1000")),
        ("BIGINT", "1.5", None),
        ("DATE", "20250301", None),
        ("TEXT", "'007'", Some("007")),
    ];
    let chosen = chosen.map(|(kind, value, saved)| (kind, value.to_owned(), saved.map(String::from)));
    for (at, (kind, value, meant)) in
        chosen.into_iter().chain((0..25).map(|_| random_number(&mut rng))).enumerate()
    {
        let (t, other) = (format!("a{at}"), if kind == "DATE" { "'2025-01-01'" } else { "8" });
        cluster.rows_of("db", &format!("CREATE TABLE {t} (id INT PRIMARY KEY, v {kind})")).await;
        cluster.rows_of("db", &format!("INSERT INTO {t} (id) VALUES (5), (6), (7), (18)")).await;
        let routes = [
            format!("INSERT INTO {t} VALUES (0, {value})"),
            format!("INSERT INTO {t} VALUES (0 + 1, {value}), (11, coalesce({other}))"),
            format!("INSERT INTO {t} (id, v) (VALUES (12, {other}), (2, {value}))"),
            format!("INSERT INTO {t} SELECT 3, {value}"),
            format!("INSERT INTO {t} SELECT * FROM (VALUES (14, {other}), (4, {value}))"),
            format!("UPDATE {t} SET v = {value} WHERE id = 5"),
            format!("UPDATE {t} SET v = w FROM (VALUES (6, {value})) AS given(k, w) WHERE id = k"),
            format!("UPDATE {t} SET v = CASE WHEN id = 7 THEN {value} END WHERE id = 7"),
            format!("UPDATE {t} SET id = 8, v = {value} WHERE id = 18"),
        ];
        for (id, statement) in routes.iter().enumerate() {
            let answer = cluster.sql(0, "db", statement).await;
            let saved = cluster.rows_of("db", &format!("SELECT v::TEXT AS v FROM {t} WHERE id = {id}")).await;
            if (answer.status, saved[0]["v"].as_str())
                != (if meant.is_some() { 200 } else { 400 }, meant.as_deref())
            {
                wrong.push(format!("{kind}: {statement}: {} and {saved}", answer.text));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn a_new_field_does_not_change_what_a_view_means() {
    let cluster = with_database().await;
    cluster.command(&["write", "-d", "db"], b"t,id=a kw=5 1\nu,id=a kw=5 1").await.ok();
    for view in [
        "plain AS SELECT * FROM t",
        "named (device, power) AS SELECT * FROM plain -- all",
        "listed AS WITH b AS (SELECT * FROM t UNION ALL SELECT * FROM t) SELECT kw FROM b UNION SELECT value FROM range(2)",
        "shadow AS WITH t AS (SELECT 1 AS n) SELECT * FROM t AS x(a)",
        "stacked AS SELECT * FROM t UNION ALL SELECT * FROM u",
    ] {
        cluster.rows_of("db", &format!("CREATE VIEW {view}")).await;
    }
    let by_place = [
        "SELECT b FROM t AS x(a, b, c)",
        "SELECT b FROM db.public.t x(a, b, c) WHERE a <> 'é'",
        "SELECT b FROM latest('t') AS x(a, b, c)",
        "WITH x(a, b, c) AS (SELECT * FROM plain) SELECT b FROM x",
        "WITH t AS (SELECT * FROM t) SELECT b FROM t x(a, b, c)",
        "SELECT b FROM (SELECT * FROM t JOIN u ON t.id = u.id) x(a, c, d, e, b, f)",
        "SELECT b FROM (SELECT * FROM t LEFT JOIN u USING (id, time)) x(a, c, d, b)",
        "SELECT b FROM (WITH t AS (SELECT 1) SELECT * FROM t) o, t x(a, b, c)",
        "SELECT kw AS b FROM (SELECT * FROM s ORDER BY 2 DESC LIMIT 1)",
        "SELECT kw AS b FROM (SELECT 0, s.* FROM db.public.s ORDER BY 3 DESC LIMIT 1)",
        "SELECT max(kw) AS b FROM (SELECT * FROM s GROUP BY 1, 2, 3)",
    ];
    cluster.command(&["write", "-d", "db"], b"s,id=a kw=5 1\ns,id=b kw=1 1").await.ok();
    for (at, query) in by_place.iter().enumerate() {
        cluster.rows_of("db", &format!("CREATE VIEW v{at} AS {query}")).await;
    }
    cluster.rows_of("db", "CREATE VIEW sorted AS SELECT * FROM s ORDER BY 2 DESC LIMIT 1").await;
    cluster.rows_of("db", "CREATE VIEW apart AS SELECT * FROM t EXCEPT SELECT * FROM u").await;
    cluster.command(&["write", "-d", "db"], b"s,id=a amps=3 1\ns,id=b amps=3 1").await.ok();
    cluster.command(&["write", "-d", "db"], b"t,id=a il1=12 1\nu,id=a ul1=230 1").await.ok();
    assert_eq!(
        cluster.rows_of("db", "SELECT power, il1 FROM named").await,
        json!([{"power": 5.0, "il1": 12.0}])
    );
    assert!(cluster.sql(0, "db", "SELECT kw FROM stacked").await.expect(400).text.contains("UNION"));
    assert!(cluster.sql(0, "db", "SELECT kw FROM apart").await.expect(400).text.contains("EXCEPT"));
    assert_eq!(cluster.rows_of("db", "SELECT id, amps FROM sorted").await, json!([{"id": "a", "amps": 3.0}]));
    for (at, query) in by_place.iter().enumerate() {
        assert_eq!(
            cluster.rows_of("db", &format!("SELECT b FROM v{at}")).await,
            json!([{"b": 5.0}]),
            "{query}"
        );
    }
}

#[tokio::test]
async fn a_statement_computes_what_its_query_alone_would() {
    let cluster = with_database().await;
    for statement in [
        "CREATE TABLE a (id INT PRIMARY KEY, d DECIMAL(9, 2), ok BOOLEAN, day DATE)",
        "INSERT INTO a (id, d) WITH k AS (SELECT 3.14159265358979323846 AS p) SELECT 1, 1 / p * 100000 FROM k",
        "INSERT INTO a VALUES (2, arrow_cast('1.5', 'Utf8View'), 1::int, NULL::int)",
    ] {
        cluster.rows_of("db", statement).await;
    }
    let saved = cluster.rows_of("db", "SELECT d, ok, day FROM a ORDER BY id").await;
    assert_eq!(saved, json!([{"d": 31830.99}, {"d": 1.5, "ok": true}]));
}
