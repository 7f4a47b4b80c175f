//! Mistakes are undone, also after the data has been compacted, until the time for that runs out.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use reqwest::Method;
use serde_json::json;

use crate::support::{Fixture, send};

async fn compact(cluster: &Fixture) {
    for node in 0..cluster.urls().len() {
        cluster.post(node, "/api/node/compact", "").await.expect(200);
    }
}

/// Runs a command, has everything compacted, and returns the command that it says will undo it.
async fn blunder(cluster: &Fixture, command: &str) -> String {
    let said = cluster.typed(command).await.ok();
    compact(cluster).await;
    let undo = said.split('`').nth(1).and_then(|undo| undo.strip_prefix("windlass "));
    undo.unwrap_or_else(|| panic!("{said}")).replace('\'', "")
}

fn hours_ago(hours: u64) -> u128 {
    (SystemTime::now() - Duration::from_secs(hours * 3600)).duration_since(UNIX_EPOCH).unwrap().as_nanos()
}

#[tokio::test]
async fn a_dropped_database_comes_back_with_its_tokens_even_if_its_name_was_used_again() {
    let cluster = Fixture::start(2, &[]).await;
    cluster.write(0, "plant", "t v=1 1\nt v=2 2").await.expect(204);
    let token = cluster.typed("token create tenant --read plant").await.ok();
    let read = async |database: &str| {
        let path = format!("/api/v3/query_sql?db={database}&q=SELECT+v+FROM+t");
        send(cluster.anonymous(1, Method::GET, &path).bearer_auth(token.trim())).await.status
    };
    let undo = blunder(&cluster, "database drop plant").await;
    assert_eq!(cluster.typed("database list").await.ok(), "");
    cluster.sql(1, "plant", "SELECT v FROM t").await.expect(404);
    cluster.typed(&undo).await.ok();
    assert_eq!((cluster.count(1, "plant", "t").await, read("plant").await), (2, 200));

    blunder(&cluster, "database drop plant").await;
    cluster.write(1, "plant", "t v=\"other\" 3").await.expect(204);
    assert!(cluster.typed(&undo).await.failed().contains("already exists"));
    cluster.typed("database undrop plant --as earlier").await.ok();
    assert_eq!([cluster.count(0, "earlier", "t").await, cluster.count(0, "plant", "t").await], [2, 1]);
    assert_eq!([read("earlier").await, read("plant").await], [200, 403]);

    cluster.typed("database drop earlier").await.ok();
    assert!(cluster.typed("database dropped").await.ok().contains("earlier"));
    for name in ["earlier", "plant"] {
        assert!(cluster.typed(&format!("database drop {name} --now")).await.ok().contains("final"));
        assert!(cluster.typed(&format!("database undrop {name}")).await.failed().contains("nothing named"));
    }
}

#[tokio::test]
async fn dropped_tables_and_fields_come_back_with_their_values() {
    let cluster = Fixture::start(2, &[]).await;
    cluster.write(0, "plant", "t,id=a kw=1,e1=5i 1\nt,id=a e1=6i,e2=true 2\nu v=1 1").await.expect(204);
    cluster.typed("table describe --db plant t e1 --unit ms").await.ok();
    let all = async || cluster.sql(1, "plant", "SELECT * FROM t ORDER BY time").await.expect(200).json();
    let before = all().await;
    for (command, rows_left) in [("field drop --db plant t e1", 2), ("field drop --db plant t --match e*", 1)]
    {
        let undo = blunder(&cluster, command).await;
        assert_eq!(cluster.count(1, "plant", "t").await, rows_left);
        assert!(!all().await.to_string().contains("e1"));
        cluster.typed(&undo).await.ok();
        assert_eq!(all().await, before);
    }
    assert!(cluster.typed("table show --db plant t").await.ok().contains("ms"));

    let undo = blunder(&cluster, "table drop --db plant t").await;
    assert_eq!(cluster.typed("table list --db plant").await.ok().trim(), "u");
    cluster.typed(&undo).await.ok();
    assert_eq!(all().await, before);

    cluster.typed("table drop --db plant t").await.ok();
    cluster.write(1, "plant", "t kw=\"new\" 9").await.expect(204);
    cluster.typed("table undrop --db plant t --as earlier").await.ok();
    cluster.write(1, "plant", "earlier,id=a kw=3 3").await.expect(204);
    assert_eq!([cluster.count(0, "plant", "earlier").await, cluster.count(0, "plant", "t").await], [3, 1]);
}

#[tokio::test]
async fn lengthening_a_retention_again_brings_back_what_shortening_hid() {
    let cluster = Fixture::start(2, &[]).await;
    cluster.typed("database create plant --retention 30d").await.ok();
    let lines =
        |table: &str| [0, 48, 240].map(|hours| format!("{table} v=1 {}\n", hours_ago(hours))).concat();
    cluster.write(0, "plant", lines("t") + &lines("own")).await.expect(204);
    blunder(&cluster, "table retain --db plant own 5d").await;
    let undo = blunder(&cluster, "database retain plant 1h").await;
    assert_eq!(undo, "database retain plant 30d");
    cluster.write(1, "plant", format!("t v=1 {}", hours_ago(100))).await.expect(204);
    cluster.write(1, "plant", format!("t v=1 {}", hours_ago(1000))).await.expect(400);
    compact(&cluster).await;
    let counts = async || [cluster.count(1, "plant", "t").await, cluster.count(1, "plant", "own").await];
    assert_eq!(counts().await, [1, 2]);
    cluster.typed(&undo).await.ok();
    assert_eq!(counts().await, [4, 2]);

    assert!(cluster.typed("database retain plant 1h --now").await.ok().contains("final"));
    compact(&cluster).await;
    cluster.typed(&undo).await.ok();
    cluster.typed("table retain --db plant own 30d").await.ok();
    assert_eq!(counts().await, [1, 3]);
}

#[tokio::test]
async fn what_is_not_undone_in_time_becomes_final() {
    let cluster = Fixture::start(1, &["--undo-window", "1s"]).await;
    for database in ["gone", "plant"] {
        cluster.write(0, database, format!("t a=1,b=1 {}\nt a=1 1\nu v=1", hours_ago(0))).await.expect(204);
    }
    for command in [
        "database drop gone",
        "table drop --db plant u",
        "field drop --db plant t b",
        "database retain plant 1d",
    ] {
        assert!(cluster.typed(command).await.ok().contains("undoes that"));
    }
    for waited in 0.. {
        if cluster.get(0, "/api/v3/configure/undrop").await.json() == json!([]) {
            break;
        }
        assert!(waited < 600, "the drops never became final");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    cluster.typed("database undrop gone").await.failed();
    cluster.typed("database retain plant forever").await.ok();
    assert_eq!(cluster.count(0, "plant", "t").await, 1);
}
