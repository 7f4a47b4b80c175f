//! A cluster that is sent more than it can save.

use serde_json::json;

use crate::support::{Fixture, send};

#[tokio::test]
async fn writes_and_refusals_are_counted_by_database_on_all_nodes() {
    let cluster = Fixture::start(2, &[]).await;
    for node in 0..2 {
        cluster.write(node, "busy", "t v=1 1").await.expect(204);
    }
    cluster.write(1, "busy", "t v=1i 2").await.expect(400);
    let stranger = cluster.anonymous(0, reqwest::Method::POST, "/write?db=busy").body("t v=1");
    send(stranger).await.expect(401);

    let usage =
        cluster.sql(0, "busy", "SELECT writes, refused_writes, written_bytes FROM system.usage").await;
    assert_eq!(usage.expect(200).json(), json!([{"writes": 3, "refused_writes": 1, "written_bytes": 22}]));
    let metrics = cluster.get(0, "/metrics").await.text;
    assert!(metrics.contains("windlass_refused_tokens_total 1"), "{metrics}");
}
