//! An erasure does exactly what it says, or nothing.

use reqwest::Method;
use serde_json::Value;

use crate::support::{Fixture, send};

const ROWS: &str = "t,id=a,site=n old=1 1\nt,id=b,site=n kw=1 2\nt,id=7,site=s kw=1 3\nother,zone=z kw=1 1";

async fn error_of(cluster: &Fixture, statement: &str) -> Option<String> {
    let request = cluster.request(0, Method::POST, "/query").query(&[("db", "db"), ("q", statement)]);
    let answer: Value = send(request).await.expect(200).json();
    answer["results"][0]["error"].as_str().map(String::from)
}

async fn counts(cluster: &Fixture) -> [u64; 2] {
    [cluster.count(0, "db", "t").await, cluster.count(0, "db", "other").await]
}

#[tokio::test]
async fn a_slip_in_a_condition_erases_nothing() {
    let cluster = Fixture::start(1, &[]).await;
    cluster.write(0, "db", ROWS).await.expect(204);
    for (condition, cause) in [
        ("FROM t WHERE idd != 'a'", "the tag idd"),
        ("FROM t WHERE idd = 'a'", "the tag idd"),
        ("FROM t WHERE id != \"a\"", "the tag a"),
        ("FROM t WHERE kw::tag != 'ok'", "the tag kw"),
        ("FROM t WHERE id = 7", "single quotes"),
        ("FROM t WHERE 'time' > '2025-03-02T00:00:00Z'", "must name time or a tag"),
        ("FROM t WHERE id = 'a' OR 'id' != 'b'", "must name time or a tag"),
        ("FROM t WHERE time > 1d - now()", "only a duration"),
        ("FROM t WHERE time < '2025-03-02' + now()", "only a duration"),
        ("WHERE id != 'a'", "rows of other without the tag id"),
    ] {
        let error = error_of(&cluster, &format!("DELETE {condition}")).await.unwrap_or_default();
        assert!(error.contains(cause), "{condition}: {error}");
        assert_eq!(counts(&cluster).await, [3, 1], "{condition}");
    }
    assert_eq!(error_of(&cluster, "DELETE WHERE id = 'a' AND time < now() - 1h").await, None);
    assert_eq!(error_of(&cluster, "DELETE WHERE site = 's' AND id != 'a'").await, None);
    assert_eq!(counts(&cluster).await, [1, 1]);
}

#[tokio::test]
async fn hidden_rows_are_deleted_or_the_statement_is_refused() {
    let cluster = Fixture::start(1, &[]).await;
    cluster.write(0, "db", ROWS).await.expect(204);
    cluster.typed("field drop --db db t old").await.ok();
    let error = error_of(&cluster, "DELETE FROM t WHERE id =~ /a/").await.unwrap();
    assert!(error.contains("hides rows of t"), "{error}");
    assert_eq!(error_of(&cluster, "DELETE WHERE site = 'n' AND (id =~ /^(a|7)$/ OR zone = 'y')").await, None);
    cluster.typed("field undrop --db db t old").await.ok();
    let left = cluster.sql(0, "db", "SELECT id FROM t ORDER BY id").await.expect(200).json();
    assert_eq!(left, serde_json::json!([{"id": "7"}, {"id": "b"}]));
}

#[tokio::test]
async fn a_key_that_would_go_unread_is_refused() {
    let cluster = Fixture::start(1, &[]).await;
    cluster.write(0, "db", ROWS).await.expect(204);
    let by_tags = |tags: &str| format!(r#"{{"db": "db", "table": "t", "tags": {tags}}}"#);
    cluster.post(0, "/api/v3/delete?stop=1970-01-01T00:00:00Z", by_tags(r#"{"id": "a"}"#)).await.expect(400);
    cluster.post(0, "/api/v3/delete", by_tags(r#"{"id": "a", "id": "b"}"#)).await.expect(400);
    let drop = cluster.request(0, Method::DELETE, "/api/v3/configure/database?db=db");
    send(drop.body(r#"{"table": "t"}"#)).await.expect(400);
    assert_eq!(counts(&cluster).await, [3, 1]);
}

#[tokio::test]
async fn the_series_that_have_a_tag_are_deleted_and_a_star_is_no_wildcard() {
    let cluster = Fixture::start(2, &[]).await;
    let junk =
        |from: u32| String::from_iter((from..from + 1500).map(|it| format!("t,id=a,msg=m{it} v=1 1\n")));
    cluster.write(0, "db", junk(0) + "t,id=a v=2 1\nt,id=b v=3 1\nt,id=* v=4 1").await.expect(204);
    cluster.typed("rollup create --db db hour --every 1h").await.ok();
    for node in 0..2 {
        cluster.post(node, "/api/node/flush", "").await;
    }
    cluster.write(1, "db", junk(1500) + "t,id=b,msg=x v=1 1").await.expect(204);
    let counts = async || [cluster.count(0, "db", "t").await, cluster.count(1, "db", "hour.t").await];
    let cursor = cluster.get(0, "/api/feed?db=db").await.expect(200).json()["cursor"].clone();

    for pattern in ["*", "m1*"] {
        let refusal = cluster.typed(&format!("delete --db db t --tag msg={pattern}")).await.failed();
        assert!(refusal.contains("nothing was deleted") && refusal.contains("--has-tag msg"), "{refusal}");
    }
    cluster.typed("delete --db db t --has-tag v").await.failed();
    cluster.typed("delete --db db t --tag id=*").await.ok();
    assert_eq!(counts().await, [3003; 2]);
    cluster.typed("delete --db db t --has-tag msg --tag id=a").await.ok();
    assert_eq!(counts().await, [3; 2]);
    assert!(cluster.typed("undelete --db db t").await.ok().contains("--has-tag msg"));
    assert_eq!(counts().await, [3003; 2]);

    let before = chrono::Utc::now();
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    cluster.typed("delete --db db t --has-tag msg --now").await.ok();
    cluster.write(0, "db", "t,id=a,msg=later v=1 1").await.expect(204);
    assert_eq!(counts().await, [3; 2]);
    let at = (before + std::time::Duration::from_secs(1)).to_rfc3339();
    cluster.typed(&format!("restore --db db --at {at} --as copy")).await.ok();
    assert_eq!(cluster.count(0, "copy", "t").await, 2);
    let feed =
        cluster.get(0, &format!("/api/feed?db=db&cursor={}", cursor.as_str().unwrap())).await.expect(200);
    assert!(feed.text.contains(r#""tags":{"msg":true}"#), "{}", feed.text);
}
