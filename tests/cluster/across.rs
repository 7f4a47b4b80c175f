//! Queries across databases.

use reqwest::Method;
use serde_json::json;

use crate::support::{Fixture, send};

/// Three databases with a table of one name and shape.
async fn farms() -> Fixture {
    let cluster = Fixture::start(2, &["--grace", "0s"]).await;
    for (database, kw) in [("north", 1), ("south", 10), ("public", 100)] {
        cluster
            .write(0, database, format!("t,id=a kw={kw}i 1\nt,id={database} kw={}i 2", 2 * kw))
            .await
            .expect(204);
    }
    cluster
}

#[tokio::test]
async fn namesakes_in_other_databases_are_told_apart() {
    let cluster = farms().await;
    cluster.typed("rollup create --db south ten --every 10min").await.ok();
    for (sql, value) in [
        ("SELECT sum(kw) AS v FROM south.public.t", 30),
        ("SELECT sum(kw) AS v FROM \"south/autogen\".iox.t", 30),
        ("SELECT sum(kw) AS v FROM south.ten.t", 30),
        ("SELECT sum(south.public.t.kw) AS v FROM south.public.t", 30),
        ("SELECT sum(kw) AS v FROM public.t", 3),
        ("SELECT sum(kw) AS v FROM public.iox.t", 3),
        ("SELECT sum(kw) AS v FROM north.public.t", 3),
        ("SELECT sum(kw) AS v FROM public.public.t", 300),
        ("SELECT s.kw - t.kw AS v FROM t JOIN south.public.t s USING (id)", 9),
        ("SELECT (SELECT max(kw) FROM south.public.t) - (SELECT max(kw) FROM t) AS v", 18),
        ("SELECT sum(kw) AS v FROM (SELECT kw FROM t UNION ALL SELECT kw FROM south.public.t)", 33),
        ("SELECT sum(kw) AS v FROM t WHERE id IN (SELECT id FROM south.public.t)", 1),
        (
            "SELECT sum(kw) AS v FROM south.public.t s WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.id = s.id)",
            20,
        ),
        (
            "SELECT (SELECT sum(kw) FROM latest('south.public.t')) - (SELECT sum(kw) FROM latest('t')) AS v",
            27,
        ),
    ] {
        assert_eq!(cluster.sql(1, "north", sql).await.expect(200).json(), json!([{"v": value}]), "{sql}");
    }
    for (sql, status, advice) in [
        ("SELECT t.kw FROM t, south.public.t", 400, ""),
        (
            "SELECT 1 FROM south.public.t WHERE EXISTS (SELECT 1 FROM t WHERE id = south.public.t.id)",
            400,
            "aliases",
        ),
        ("SELECT * FROM south.t", 400, "write south.public.t"),
        ("SELECT count(*) FROM ten.t", 400, "not found"),
        ("SELECT * FROM south.system.shards", 400, "own database"),
        ("SELECT * FROM east.public.t", 404, "east"),
    ] {
        let refusal = cluster.sql(1, "north", sql).await.expect(status).text;
        assert!(refusal.contains(advice), "{sql}: {refusal}");
    }
    for database in ["south", "public"] {
        cluster.write(0, database, format!("t,id=a in_{database}=1 3")).await.expect(204);
        let columns =
            cluster.sql(1, "north", &format!("DESCRIBE {database}.public.t")).await.expect(200).text;
        assert!(columns.contains(&format!("in_{database}")), "{columns}");
    }
}

#[tokio::test]
async fn each_database_needs_a_grant_for_as_long_as_it_is_read() {
    let cluster = farms().await;
    let token =
        async |flags: &str| cluster.typed(&format!("token create {flags}")).await.ok().trim().to_owned();
    let (one, both) = (token("one --read north --write south").await, token("both --read north,south").await);
    let ask = |token: &str, sql: &str| {
        let request = cluster.anonymous(1, Method::POST, "/api/v3/query_sql").bearer_auth(token);
        send(request.body(json!({"db": "north", "q": sql}).to_string()))
    };
    for sql in [
        "SELECT * FROM south.public.t",
        "EXPLAIN SELECT 1 FROM t WHERE EXISTS (SELECT 1 FROM \"south/autogen\".public.t)",
        "SELECT * FROM latest('south.public.t')",
        "SELECT * FROM south.information_schema.tables",
        "DESCRIBE south.public.t",
    ] {
        ask(&one, sql).await.expect(403);
        ask(&both, sql).await.expect(200);
    }
    for sql in ["SELECT * FROM south.public.absent", "SELECT * FROM absent.public.t"] {
        ask(&one, sql).await.expect(403);
    }
    assert!(!ask(&one, "SELECT * FROM south.t").await.expect(400).text.contains("database"));

    let endless =
        "SELECT count(*) FROM south.public.t, generate_series(1, 1000000000000) WHERE value % 7 = kw";
    let running = tokio::spawn(ask(&both, endless));
    let is_listed =
        async |token| ask(token, "SELECT * FROM system.queries").await.expect(200).text.contains("value %");
    while !is_listed(&both).await {
        assert!(!running.is_finished());
    }
    assert!(!is_listed(&one).await);
    cluster.typed("database drop south").await.ok();
    running.await.unwrap().expect(403);
    cluster.write(0, "south", "t kw=7i").await.expect(204);
    ask(&both, "SELECT * FROM south.public.t").await.expect(403);
}
