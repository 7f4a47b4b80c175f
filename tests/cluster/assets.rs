//! SQL that changes something. `tests/clients/test_assets.py` has most of what is about views and tables without time.

use reqwest::Method;
use serde_json::json;
use windlass_harness::Options;

use crate::repairing::{bucket_of, segments_in, windlass};
use crate::support::{BINARY, Fixture, send};

#[tokio::test]
async fn a_derived_signal_is_saved_like_any_write_or_not_at_all() {
    let cluster = Fixture::start(2, &["--grace", "0s"]).await;
    cluster.write(0, "farm", "t,id=a kw=1,note=\"x\" 1\nt,id=b\\ c kw=2 1\nt,id=a n=3i 2").await.expect(204);
    let derive = "INSERT INTO d SELECT time, id, note, kw * 2 AS kw, upper(id) AS site FROM t";
    let get = cluster.request(0, Method::GET, "/api/v3/query_sql").query(&[("db", "farm"), ("q", derive)]);
    assert!(send(get).await.expect(400).text.contains("GET"));
    cluster.sql(0, "farm", "SELECT * FROM d").await.expect(400);
    assert_eq!(cluster.sql(0, "farm", derive).await.expect(200).json(), json!([{"count": 2}]));
    cluster.sql(0, "farm", "INSERT INTO d SELECT time, id, site, kw + 1 AS kw FROM d").await.expect(200);
    cluster
        .sql(0, "farm", "INSERT INTO d (kw, time) VALUES (7, '1970-01-01T01:00:03+01:00')")
        .await
        .expect(200);
    cluster.typed("database create brief --retention 1h").await.ok();
    for (sql, why) in [
        ("INSERT INTO d SELECT id, kw FROM t", "column called time"),
        ("INSERT INTO d (time, kw) VALUES (now(), 1), (NULL, 2)", "time is NULL"),
        ("INSERT INTO d (time, kw) VALUES (5, 1)", "without a cast"),
        ("INSERT INTO d (time, kw, new) VALUES (now(), 'many', 1)", "many"),
        ("INSERT INTO d SELECT now() AS time, id, 1 / (kw - 2) AS new FROM t", "inf"),
        ("INSERT INTO d SELECT now() AS time, repeat(id, 30000) AS id, kw AS new FROM t", "tag values"),
        ("INSERT INTO t (time, n) VALUES (now(), 1.5)", "1.5"),
        ("INSERT INTO brief.public.d SELECT * FROM t", "retention"),
        ("UPDATE d SET kw = 0", "time series"),
        ("DELETE FROM d", "time series"),
        ("DROP TABLE d", "time series"),
        ("DROP DATABASE farm", "only views and tables"),
    ] {
        let refusal = cluster.sql(1, "farm", sql).await.expect(400).text;
        assert!(refusal.contains(why), "{sql}: {refusal}");
    }
    let lines =
        cluster.get(1, "/api/v3/query_sql?db=farm&format=lp&q=SELECT * FROM d ORDER BY time, id").await;
    assert_eq!(
        lines.text,
        "# WINDLASS EXPORT\nd,id=a,site=A kw=3.0,note=\"x\" 1000000000\nd,id=b\\ c,site=B\\ C kw=5.0 1000000000\nd kw=7.0 3000000000\n"
    );
    cluster.sql(1, "farm", "SELECT new FROM d").await.expect(400);

    let token = cluster.typed("token create job --read farm --write brief").await.ok();
    for (db, sql, status) in [
        ("brief", "INSERT INTO d SELECT now() AS time, id, kw FROM farm.public.t", 200),
        ("farm", "INSERT INTO brief.public.d SELECT now() AS time, id, kw FROM t", 200),
        ("brief", "INSERT INTO e SELECT * FROM d", 403),
        ("brief", "INSERT INTO e SELECT * FROM latest('d')", 403),
        ("brief", "INSERT INTO e SELECT now() AS time, count(*) AS n FROM information_schema.tables", 403),
        ("farm", "INSERT INTO e SELECT * FROM t", 403),
        ("other", "INSERT INTO brief.public.d (time, kw) VALUES (now(), 1)", 403),
    ] {
        let request = cluster.anonymous(1, Method::POST, "/api/v3/query_sql").bearer_auth(token.trim());
        assert_eq!(send(request.body(json!({"db": db, "q": sql}).to_string())).await.status, status, "{sql}");
    }
    assert_eq!(cluster.count(0, "brief", "d").await, 4);
    assert_eq!(cluster.count(0, "brief", "system.audit WHERE token = 'job' AND action = 'insert'").await, 2);
}

#[tokio::test]
async fn pages_are_verified_repaired_and_restored() {
    let serve_flags = vec!["--grace".into(), "0s".into()];
    let mut cluster = Fixture::with(Options { nodes: 1, serve_flags, ..Options::new(BINARY) }).await;
    let (bucket, backup) = (bucket_of(&cluster), cluster.dir().join("backup").display().to_string());
    cluster.typed("database create db").await.ok();
    cluster.sql(0, "db", "CREATE TABLE a (id INT PRIMARY KEY)").await.expect(200);
    cluster.sql(0, "db", "INSERT INTO a SELECT * FROM generate_series(1, 100000)").await.expect(200);
    windlass(&cluster, &["backup", &backup]).await.ok();

    let keys = segments_in(&bucket, "asset/").await;
    assert!(keys.len() > 2);
    for key in &keys {
        bucket.put(key, "rot".into()).await.unwrap();
        let found = windlass(&cluster, &["verify"]).await;
        assert!(
            !found.succeeded && found.stdout.contains(key) && found.stdout.contains("table \"a\""),
            "{found:?}"
        );
        windlass(&cluster, &["backup", &backup]).await.ok();
        windlass(&cluster, &["repair", "--backup", &backup]).await.ok();
    }
    bucket.delete_all(&keys).await.unwrap();
    cluster.sql(0, "db", "SELECT count(*) FROM a").await.expect(500);
    windlass(&cluster, &["verify", "--quick"]).await.failed();
    assert!(windlass(&cluster, &["repair", "--accept-loss"]).await.stdout.contains("TRUNCATE"));
    windlass(&cluster, &["backup", &backup]).await.ok();
    cluster.sql(0, "db", "TRUNCATE a").await.expect(200);
    windlass(&cluster, &["verify"]).await.ok();

    cluster.stop().await.unwrap();
    cluster.start_empty_store().await;
    windlass(&cluster, &["restore", &backup]).await.ok();
    cluster.wipe("node1").unwrap();
    cluster.launch("node1").await.unwrap();
    assert_eq!(cluster.count(0, "db", "a").await, 100_000);
}
