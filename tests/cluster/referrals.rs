//! A cluster large enough for its nodes to refer writes and short queries to a stream's writer.

use reqwest::Method;
use serde_json::json;

use crate::support::{Fixture, gzip, send};

const NODES: usize = 9;

/// The sum of a counter over all nodes.
async fn total(cluster: &Fixture, name: &str) -> u64 {
    let mut total = 0;
    for node in 0..NODES {
        let text = cluster.get(node, "/metrics").await.text;
        let value = text.lines().find_map(|line| line.strip_prefix(&format!("windlass_{name}_total ")));
        total += value.unwrap().parse::<u64>().unwrap();
    }
    total
}

#[tokio::test]
async fn every_node_answers_as_it_would_have_by_itself() {
    let cluster = Fixture::start(NODES as u16, &[]).await;
    cluster.write(0, "plant", "t,d=first v=0 1").await.expect(204);
    for node in 0..NODES {
        let (path, line) = ("/write?db=plant&precision=m", format!("t,d={node} v={node},new{node}=1i 1"));
        let request = cluster.request(node, Method::POST, path).header("Content-Encoding", "gzip");
        send(request.body(gzip(line.as_bytes()))).await.expect(204);
        let sql = format!("SELECT v, time FROM t WHERE d = '{node}'");
        let body = json!({"db": "plant", "q": sql, "format": "csv"}).to_string();
        let answer = cluster.post(node + 1, "/api/v3/query_sql", body).await.expect(200);
        assert_eq!(answer.text, format!("v,time\n{node}.0,1970-01-01T00:01:00\n"));
    }
    assert!(total(&cluster, "peer_referral_calls").await > 0);
    assert_eq!(total(&cluster, "points_written").await, 1 + 2 * NODES as u64);

    let returned = total(&cluster, "write_returned").await;
    for node in 0..NODES {
        let lines = format!("t,d=good v=1 {node}\nt,d=bad v=\"text\",left=1 1\nnonsense");
        let refused = cluster.write(node, "plant", lines).await.expect(400).json();
        assert_eq!(refused["refused_lines"], 2);
        assert!(cluster.sql(node, "plant", "SELECT \"left\" FROM t").await.expect(400).text.contains("left"));
        assert_eq!(cluster.count(node, "plant", "t").await, (2 + NODES + node) as u64);
    }
    assert_eq!(total(&cluster, "write_returned").await, returned, "the home names the lines to refuse");
    for node in 0..NODES {
        cluster.post(node, "/write?db=plant", "# a probe").await.expect(204);
    }
    assert!(total(&cluster, "write_returned").await > 0 && total(&cluster, "sql_returned_queries").await > 0);
}

#[tokio::test]
async fn a_referred_query_needs_a_grant_that_still_holds() {
    let cluster = Fixture::start(NODES as u16, &[]).await;
    for database in ["mine", "theirs"] {
        cluster.write(0, database, "t v=1 1").await.expect(204);
    }
    let token = cluster.typed("token create reader --read mine").await.ok();
    let ask = async |node, database| {
        let path = format!("/api/v3/query_sql?db={database}&q=SELECT+v+FROM+t");
        send(cluster.anonymous(node, Method::GET, &path).bearer_auth(token.trim())).await.status
    };
    for node in 0..NODES {
        assert_eq!((ask(node, "mine").await, ask(node, "theirs").await), (200, 403));
    }
    cluster.typed("token revoke reader").await.ok();
    for node in 0..NODES {
        assert_eq!(ask(node, "mine").await, 401);
    }
}
