//! Retention, deletes, changes to fields and descriptions, ordered on one node and seen at once on the others.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};

use crate::support::Fixture;

/// The rows of a query, which every node must agree on.
async fn rows(cluster: &Fixture, sql: &str) -> Value {
    let first = cluster.sql(2, "db", sql).await.expect(200).json();
    for node in 0..2 {
        assert_eq!(cluster.sql(node, "db", sql).await.expect(200).json(), first);
    }
    first
}

async fn flush(cluster: &Fixture) {
    for node in 0..3 {
        cluster.post(node, "/api/node/flush", "").await.expect(200);
    }
}

#[tokio::test]
async fn a_tables_retention_overrides_its_databases() {
    let cluster = Fixture::start(3, &[]).await;
    cluster.typed("database create db --retention 30d").await.ok();
    cluster.typed("table create -d db audit --fields age:int64 --retention forever").await.ok();
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
    for (table, status) in [("audit", 204), ("plain", 400)] {
        let lines = [1, 10, 100].map(|days| format!("{table} age={days}i {}", now - days * 86_400));
        let answer = cluster.write(1, "db", lines.join("\n")).await.expect(status);
        assert_eq!(answer.text.contains("retention of 30d"), status == 400, "{answer:?}");
    }
    let oldest = async |table| {
        rows(&cluster, &format!("SELECT max(age) AS days FROM {table}")).await[0]["days"].clone()
    };
    assert_eq!((oldest("audit").await, oldest("plain").await), (json!(100), json!(10)));

    cluster.typed("table retain -d db audit inherit").await.ok();
    cluster.typed("table retain -d db plain 1w").await.ok();
    assert_eq!((oldest("audit").await, oldest("plain").await), (json!(10), json!(1)));
    assert!(cluster.typed("table show -d db plain").await.ok().starts_with("Retention: 7d\n"));

    assert!(cluster.typed("database retain db 6m").await.failed().contains("ambiguous"));
    assert_eq!(cluster.typed("database list").await.ok(), "db  30d\n");
    cluster.typed("database retain db forever").await.ok();
    assert_eq!(cluster.typed("database list").await.ok(), "db\n");
}

#[tokio::test]
async fn a_mistyped_field_can_be_dropped_and_another_renamed() {
    let cluster = Fixture::start(3, &[]).await;
    cluster.write(0, "db", "t,id=a temp=\"20.5\",kww=1 1").await.expect(204);
    flush(&cluster).await;
    cluster.write(1, "db", "t,id=a temp=21.5 2").await.expect(400);
    cluster.typed("field drop -d db t temp").await.ok();
    cluster.typed("field rename -d db t kww kw").await.ok();
    cluster.write(1, "db", "t,id=a temp=21.5,kw=2 2").await.expect(204);
    assert_eq!(
        rows(&cluster, "SELECT temp, kw FROM t ORDER BY time").await,
        json!([{"kw": 1.0}, {"temp": 21.5, "kw": 2.0}])
    );

    assert!(cluster.typed("field drop -d db t id").await.failed().contains("tag"));
    assert!(cluster.typed("field drop -d db t kww").await.failed().contains("no column kww"));
    assert!(cluster.typed("field rename -d db t kw temp").await.failed().contains("already exists"));
}

#[tokio::test]
async fn a_delete_takes_exactly_the_matching_rows_written_before_it() {
    let cluster = Fixture::start(3, &[]).await;
    let lines = |id: &str, seconds: &[u64]| {
        seconds.iter().map(|at| format!("t,id={id} n={at}i {at}\n")).collect::<String>()
    };
    cluster.write(0, "db", lines("a", &[1, 2]) + &lines("b", &[2])).await.expect(204);
    flush(&cluster).await;
    cluster.write(1, "db", lines("a", &[3, 4])).await.expect(204);
    cluster
        .typed("delete -d db t --tag id=a --start 1970-01-01T01:00:02+01:00 --stop 1970-01-01T00:00:04Z")
        .await
        .ok();
    let left = async || {
        rows(&cluster, "SELECT string_agg(id || n, ' ' ORDER BY id, n) AS rows FROM t").await[0]["rows"]
            .clone()
    };
    assert_eq!(left().await, "a1 a4 b2");
    cluster.write(2, "db", lines("a", &[3])).await.expect(204);

    for doubtful in ["", " --stop 2025-03-01", " --tag site=x", " --tag n=1", " --tag id=a --tag id=b"] {
        cluster.typed(&format!("delete -d db t{doubtful}")).await.failed();
    }
    let misspelt = json!({"db": "db", "table": "t", "stop": "2025-03-01T00:00:00Z", "tag": {"id": "b"}});
    cluster.post(0, "/api/v3/delete", misspelt.to_string()).await.expect(400);
    cluster.reopen().await.unwrap();
    assert_eq!(left().await, "a1 a3 a4 b2");
}

#[tokio::test]
async fn descriptions_and_units_are_set_and_removed_apart() {
    let cluster = Fixture::start(2, &[]).await;
    cluster.write(0, "db", "t,id=a kw=1 1").await.expect(204);
    cluster.typed("table describe -d db t --description Turbines").await.ok();
    cluster.typed("table describe -d db t kw --unit kW --description Power").await.ok();
    assert_eq!(
        cluster.typed("table show -d db t").await.ok(),
        "Description: Turbines\nid  tag\nkw  float64  kW  Power\n"
    );
    cluster.typed("table describe -d db t kw --description=").await.ok();
    let described = cluster.get(1, "/api/v3/configure/table?db=db&table=t").await.json();
    assert_eq!(described[0]["columns"][1], json!({"name": "kw", "type": "float64", "unit": "kW"}));
}
