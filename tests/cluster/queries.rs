//! Finding a query and ending it, from another node than the one that runs it.

use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{Answer, Fixture, send};

const ENDLESS: &str = "SELECT count(*) FROM range(1000000) a, range(1000000) b WHERE a.value + b.value < 0";

async fn endless(cluster: &Fixture, token: &str) -> Answer {
    let request = cluster.anonymous(0, Method::POST, "/api/v3/query_sql").bearer_auth(token);
    send(request.json(&json!({"db": "plant", "q": ENDLESS}))).await
}

/// Waits until this many are running.
async fn running(cluster: &Fixture, count: usize) -> Value {
    loop {
        let listed = cluster.get(1, "/api/queries").await.expect(200).json();
        if listed["queries"].as_array().unwrap().len() == count {
            return listed;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_query_is_listed_and_ends_when_it_is_killed_or_its_token_is_revoked() {
    let cluster = Fixture::start(2, &[]).await;
    for database in ["plant", "other"] {
        cluster.write(0, database, "t v=1 1").await.expect(204);
    }
    let token = cluster.typed("token create analyst --read plant").await.ok();
    let token = token.trim();

    let kill = async {
        let listed = running(&cluster, 1).await;
        let query = &listed["queries"][0];
        assert_eq!([&query["database"], &query["token"], &query["text"]], ["plant", "analyst", ENDLESS]);
        assert!(query["address"].as_str().unwrap().starts_with("127.0.0.1:"), "{listed}");
        assert!(cluster.typed("queries list").await.ok().contains(&query["id"].to_string()));
        send(cluster.anonymous(1, Method::GET, "/api/queries").bearer_auth(token)).await.expect(403);
        cluster.typed(&format!("queries kill {}", query["id"])).await.ok();
    };
    let (answer, ()) = tokio::join!(endless(&cluster, token), kill);
    assert!(answer.expect(400).text.contains("killed"));
    running(&cluster, 0).await;
    assert!(cluster.typed("queries kill 7").await.failed().contains("no running query"));

    let usage = json!({"db": "plant", "q": "SELECT database, queries FROM system.usage"});
    let usage = cluster.anonymous(1, Method::POST, "/api/v3/query_sql").bearer_auth(token).json(&usage);
    assert_eq!(send(usage).await.json(), json!([{"database": "plant", "queries": 2}]));

    let revoke = async {
        running(&cluster, 1).await;
        cluster.typed("token revoke analyst").await.ok();
    };
    let (answer, ()) = tokio::join!(endless(&cluster, token), revoke);
    answer.expect(401);
    running(&cluster, 0).await;
}

#[tokio::test]
async fn a_tag_that_arrives_during_an_influxql_download_merges_no_series() {
    let cluster = Fixture::start(1, &[]).await;
    // More than the sockets hold, so that the statement reaches `z` only after the write below.
    for time in 0..60 {
        cluster.write(0, "db", format!("a,id=1 v=\"{}\" {time}", "x".repeat(1_000_000))).await.expect(204);
    }
    cluster.write(0, "db", "z,id=1 v=\"own\" 1").await.expect(204);
    let statement = [("db", "db"), ("q", "SELECT v FROM a, z GROUP BY *")];
    let begun = cluster.request(0, reqwest::Method::GET, "/query").query(&statement).send().await.unwrap();
    cluster.write(0, "db", "z,id=1,phase=2 v=\"another's\" 2").await.expect(204);
    let answer: serde_json::Value = begun.json().await.unwrap();
    let z = &answer["results"][0]["series"][1];
    assert_eq!(z["values"], serde_json::json!([["1970-01-01T00:00:01Z", "own"]]));
}
