//! Named operator tokens, tokens that expire, and the trail of who did what.

use std::time::Duration;

use reqwest::Method;
use serde_json::json;

use crate::support::{Answer, Fixture, send};

async fn as_bearer(cluster: &Fixture, token: &str, method: Method, path: &str, body: &'static str) -> Answer {
    send(cluster.anonymous(1, method, path).bearer_auth(token.trim()).body(body)).await
}

#[tokio::test]
async fn the_trail_says_who_made_each_change_and_is_for_operators_only() {
    let cluster = Fixture::start(2, &[]).await;
    cluster.write(0, "plant", "t,id=a kw=1,x=1\nu v=1").await.expect(204);
    let ana = cluster.typed("token create ana --operator").await.ok();
    let reader = cluster.typed("token create reader --read plant").await.ok();
    as_bearer(&cluster, &ana, Method::DELETE, "/api/v3/configure/field?db=plant&table=t&field=x", "")
        .await
        .expect(200);
    as_bearer(&cluster, &ana, Method::POST, "/query?db=plant&q=DROP+MEASUREMENT+u", "").await.expect(200);
    as_bearer(&cluster, &ana, Method::POST, "/api/upgrade/hold", "").await.expect(200);
    cluster.typed("database limit plant --columns 9").await.ok();
    cluster.typed("field rename --db plant t kw id").await.failed();
    cluster.typed("table retain --db plant t 9d").await.ok();
    cluster.typed("token revoke ana").await.ok();
    as_bearer(&cluster, &ana, Method::POST, "/api/upgrade/resume", "").await.expect(401);

    let sql = "SELECT concat_ws('|', token, action, database, table_name, detail) AS deed FROM system.audit \
               WHERE address LIKE '127.0.0.1:%' AND time > now() - interval '1 hour'";
    let deeds = [
        "(operator)|create token|ana",
        "(operator)|create token|reader",
        "ana|drop field|plant|t|x",
        "ana|drop table|plant|u",
        "ana|hold upgrade",
        "(operator)|limit|plant|9 columns",
        "(operator)|set retention|plant|t|9d (can be undone)",
        "(operator)|revoke token|ana",
    ];
    assert_eq!(
        cluster.sql(1, "plant", sql).await.expect(200).json(),
        json!(deeds.map(|deed| json!({"deed": deed})))
    );
    let path = "/api/v3/query_sql?db=plant&q=SELECT+*+FROM+system.audit";
    as_bearer(&cluster, &reader, Method::GET, path, "").await.expect(403);
}

#[tokio::test]
async fn a_token_expires_and_cannot_make_one_that_outlives_it() {
    let cluster = Fixture::start(2, &[]).await;
    let visitor = cluster.typed("token create visitor --operator --expires 1h").await.ok();
    let create =
        async |body| as_bearer(&cluster, &visitor, Method::POST, "/api/v3/configure/token", body).await;
    create(r#"{"token_name": "heir", "operator": true}"#).await.expect(403);
    create(r#"{"token_name": "heir", "operator": true, "expiry_secs": 60}"#).await.expect(201);
    as_bearer(&cluster, &visitor, Method::POST, "/write?db=plant", "t v=1").await.expect(204);

    let brief = cluster.typed("token create brief --write plant --expires 1s").await.ok();
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let refused = as_bearer(&cluster, &brief, Method::POST, "/write?db=plant", "t v=1").await.expect(401);
    assert!(refused.text.contains("expired"), "{}", refused.text);
    let listed = cluster.typed("token list").await.ok();
    assert!(
        listed.contains("brief") && listed.contains("operator") && listed.contains("expires"),
        "{listed}"
    );
    cluster.typed("token revoke brief").await.ok();
}
