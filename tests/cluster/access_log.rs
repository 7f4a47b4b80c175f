//! The access log, beyond the line that each way in has by `access`.

use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, stream};
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::repairing::windlass;
use crate::support::{Fixture, send};

/// A cluster whose nodes share one access log.
pub struct Logged {
    pub cluster: Fixture,
    pub log: Log,
}

pub struct Log(TempDir);

impl Logged {
    pub async fn start(nodes: u16, flags: &[&str]) -> Self {
        let log = Log(tempfile::tempdir().unwrap());
        let flag = format!("--audit-log={}", log.path().display());
        Self { cluster: Fixture::start(nodes, &[&[&flag, "--grace=0s"], flags].concat()).await, log }
    }
}

impl Log {
    fn path(&self) -> PathBuf {
        self.0.path().join("access.jsonl")
    }

    pub fn text(&self) -> String {
        std::fs::read_to_string(self.path()).unwrap_or_default()
    }

    pub fn lines(&self) -> Vec<Value> {
        let text = self.text();
        let whole = text.split_inclusive('\n').filter(|it| it.ends_with('\n'));
        whole.map(|it| serde_json::from_str(it).unwrap()).collect()
    }

    /// Waits for a line that has all of these values.
    pub async fn line_with(&self, wanted: Value) -> Value {
        let fits = |line: &Value| wanted.as_object().unwrap().iter().all(|(key, value)| line[key] == *value);
        for _ in 0..1200 {
            if let Some(line) = self.lines().into_iter().find(fits) {
                return line;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        panic!("no line has {wanted}:\n{:.20000}", self.text());
    }
}

#[tokio::test]
async fn each_change_is_named_with_its_author_and_what_it_concerns() {
    let Logged { cluster, log } = Logged::start(2, &[]).await;
    let rows = String::from_iter((0..20_000).map(|time| format!("t v=1 {time}\n")));
    cluster.write(0, "db", rows + "u v=1 1").await.expect(204);
    let secret = cluster.typed("token create ada --operator").await.ok().trim().to_owned();
    let as_ada = |path: &str| cluster.anonymous(1, Method::POST, path).bearer_auth(&secret);
    send(as_ada("/api/v3/query_sql").json(&json!({"db": "db", "q": "CREATE VIEW w AS SELECT v FROM t"})))
        .await
        .expect(200);
    // These run while the first statement's rows are going out.
    let statements = "SELECT v FROM t; SELECT v INTO copy FROM u; DROP MEASUREMENT u";
    send(as_ada("/query").form(&[("db", "db"), ("q", statements)])).await.expect(200);
    cluster.typed("token limit ada --queries 9").await.ok();
    cluster.typed("token revoke ada").await.ok();
    let place = cluster.dir().join("backup").display().to_string();
    windlass(&cluster, &["backup", &place]).await.ok();
    for wanted in [
        json!({"who": "(operator)", "action": "create token", "token": "ada", "kind": "change", "address": "127.0.0.1"}),
        json!({"who": "ada", "action": "create view", "database": "db", "table": "w", "node": "node2"}),
        json!({"who": "ada", "action": "query", "database": "db", "query": statements}),
        json!({"who": "ada", "action": "begin select into", "database": "db"}),
        json!({"who": "ada", "action": "drop table", "database": "db", "table": "u"}),
        json!({"action": "limit token", "token": "ada"}),
        json!({"action": "revoke token", "token": "ada"}),
        json!({"action": "begin backup", "detail": format!("to {place}")}),
        json!({"action": "backup", "detail": format!("to {place}")}),
    ] {
        assert_eq!(log.line_with(wanted).await["outcome"], "ok");
    }
    cluster.stop().await.unwrap();
    log.line_with(
        json!({"who": "(operator)", "action": "write", "database": "db", "writes": 1, "points": 20_001}),
    )
    .await;
    assert_eq!(log.lines().iter().filter(|it| it["action"] == "stop").count(), 2);
}

#[tokio::test]
async fn a_client_can_forge_no_line_and_no_address_and_leaks_no_secret() {
    let Logged { cluster, log } = Logged::start(1, &["--trusted-proxy=192.0.2.0/24"]).await;
    let (scoped, own) = (cluster.typed("token create t --read db").await.ok(), cluster.token());
    let (scoped, forgery) = (scoped.trim(), "x\"}\n{\"who\": \"root\"}\u{2028}");
    let request =
        cluster.request(0, Method::POST, "/api/v3/query_sql").header("x-forwarded-for", "203.0.113.7");
    send(request.json(&json!({"db": forgery, "q": forgery}))).await;
    cluster.sql(0, own, &format!("SELECT '{scoped}', '{own}'")).await;
    for path in [
        format!("/{scoped}"),
        format!("/query?db={scoped}&p=hunter2&q=CREATE+USER+u+WITH+PASSWORD+'hunter2'"),
    ] {
        send(cluster.anonymous(0, Method::GET, &path)).await;
    }
    cluster.get(0, "/query?q=CREATE+USER+u+WITH+PASSWORD+'hunter2'").await;
    for database in ["near", "far", "farther"] {
        cluster.write(0, database, "t v=1 1").await.expect(204);
    }
    let cover = format!("/* with password '{} */", " ".repeat(3000));
    cluster.sql(0, "near", &format!("{cover} SELECT * FROM far.public.t")).await.expect(200);
    cluster.get(0, "/query?db=near&q=SELECT+v+FROM+farther..t").await.expect(200);
    let statements = "CREATE DATABASE near; SELECT v FROM t";
    send(cluster.request(0, Method::POST, "/query").form(&[("db", "near"), ("q", statements)]))
        .await
        .expect(200);
    assert!(cluster.typed("token create sso:ana --read near").await.failed().contains("another name"));
    cluster.stop().await.unwrap();
    for query in [format!("{cover} SELECT * FROM far.public.t"), statements.into()] {
        log.line_with(json!({"query": query, "outcome": "ok"})).await;
    }
    for database in ["far", "farther"] {
        log.line_with(json!({"who": "(operator)", "action": "open database", "database": database})).await;
    }
    log.line_with(json!({"database": forgery, "query": forgery, "address": "127.0.0.1"})).await;
    log.line_with(json!({"database": "[hidden]", "query": "SELECT '[hidden]', '[hidden]'"})).await;
    let text = log.text();
    assert!([scoped, own, "hunter2", "203.0.113.7"].iter().all(|it| !text.contains(it)), "{text}");
}

#[tokio::test]
async fn neither_a_full_disk_nor_a_flood_stops_a_write_and_what_is_dropped_is_counted() {
    const FLOOD: u64 = 4000;
    let Logged { cluster, log } = Logged::start(1, &[]).await;
    log.line_with(json!({"action": "start"})).await;
    let full = log.0.path().join("full");
    std::os::unix::fs::symlink("/dev/full", &full).unwrap();
    std::fs::rename(full, log.path()).unwrap();
    cluster.write(0, "db", "t v=1 0").await.expect(204);
    while !std::fs::read_to_string(cluster.process("node1").unwrap().log)
        .unwrap()
        .contains("cannot write the access log")
    {
        cluster.sql(0, "db", "SELECT 1").await.expect(200);
    }
    // Each entry takes over 4,000 bytes of the queue's 16 MiB.
    let long = "a ".repeat(1000);
    let path = format!("/api/v3/query_sql?db={long}&table={long}");
    let flood = stream::iter(1..=FLOOD).for_each_concurrent(8, async |turn| {
        send(cluster.anonymous(0, Method::GET, &path).bearer_auth("wrong")).await.expect(401);
        if turn % 100 == 0 {
            cluster.write(0, "db", format!("t v=1 {turn}")).await.expect(204);
        }
    });
    flood.await;
    cluster.typed("database create later").await.ok();
    std::fs::remove_file(log.path()).unwrap();
    log.line_with(json!({"action": "create database", "database": "later", "outcome": "ok"})).await;
    cluster.stop().await.unwrap();
    let lines = log.lines();
    let sum = |key: &str| lines.iter().filter_map(|it| it[key].as_u64()).sum::<u64>();
    let refused = lines.iter().filter(|it| it["outcome"] == "refused").count() as u64;
    assert!(sum("dropped") > 0 && sum("dropped_changes") == 0);
    assert_eq!((refused + sum("dropped_refusals"), sum("writes")), (FLOOD, 1 + FLOOD / 100));
}
