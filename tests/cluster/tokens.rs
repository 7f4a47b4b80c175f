//! Tokens that are good for some databases only.

use arrow_flight::error::FlightError;
use arrow_flight::{FlightClient, Ticket};
use futures::TryStreamExt;
use reqwest::Method;
use serde_json::json;
use tonic::Code;
use tonic::transport::Endpoint;

use crate::support::{Answer, Fixture, send};

/// The bearer of a scoped token, who sends each request to the next node.
struct Bearer<'a> {
    cluster: &'a Fixture,
    token: String,
    sent: usize,
}

impl<'a> Bearer<'a> {
    async fn create(cluster: &'a Fixture, arguments: &str) -> Self {
        let token = cluster.typed(&format!("token create {arguments}")).await.ok().trim().into();
        Self { cluster, token, sent: 0 }
    }

    async fn send(&mut self, method: Method, path: &str) -> Answer {
        self.sent += 1;
        let body = if path.contains("write") { "t v=1 1" } else { "" };
        send(self.cluster.anonymous(self.sent, method, path).bearer_auth(&self.token).body(body)).await
    }

    async fn flight(&mut self, database: &str) -> Code {
        self.sent += 1;
        let urls = self.cluster.urls();
        let endpoint = Endpoint::from_shared(urls[self.sent % urls.len()].clone()).unwrap();
        let mut client = FlightClient::new(endpoint.connect().await.unwrap());
        client.add_header("authorization", &format!("Bearer {}", self.token)).unwrap();
        let ticket = Ticket::new(json!({"database": database, "sql_query": "SELECT v FROM t"}).to_string());
        match async { client.do_get(ticket).await?.try_collect::<Vec<_>>().await }.await {
            Ok(_) => Code::Ok,
            Err(FlightError::Tonic(status)) => status.code(),
            Err(other) => panic!("{other}"),
        }
    }
}

#[tokio::test]
async fn a_scoped_token_reaches_only_what_it_was_granted() {
    let cluster = Fixture::start(3, &[]).await;
    for database in ["open", "secret"] {
        cluster.write(0, database, "t v=1 1").await.expect(204);
    }
    let mut bearer = Bearer::create(&cluster, "site --read open --write inbox").await;
    for (database, write, read) in
        [("open", 403, 200), ("inbox", 204, 403), ("secret", 403, 403), ("absent", 403, 403)]
    {
        for path in ["/write?db", "/api/v2/write?bucket", "/api/v3/write_lp?db"] {
            bearer.send(Method::POST, &format!("{path}={database}")).await.expect(write);
        }
        bearer
            .send(Method::GET, &format!("/api/v3/query_sql?db={database}&q=SELECT+v+FROM+t"))
            .await
            .expect(read);
        bearer
            .send(Method::GET, &format!("/api/v3/configure/table?db={database}&table=t"))
            .await
            .expect(read);
        assert_eq!(
            bearer.flight(database).await,
            if read == 200 { Code::Ok } else { Code::PermissionDenied }
        );
    }
    bearer.send(Method::POST, "/write?db=inbox&rp=other").await.expect(403);
    for query in [
        "db=secret&q=SELECT+v+FROM+t",
        "db=open&q=SELECT+v+FROM+secret..t",
        "db=open&q=SHOW+MEASUREMENTS+ON+secret",
    ] {
        let answer = bearer.send(Method::GET, &format!("/query?{query}")).await;
        assert!(answer.text.contains("may not read") && !answer.text.contains("values"), "{answer:?}");
    }
    for listing in ["/api/v3/configure/database", "/api/v3/configure/table", "/query?q=SHOW+DATABASES"] {
        let listed = bearer.send(Method::GET, listing).await.expect(200).text;
        assert!(listed.contains("open") && !listed.contains("secret"), "{listed}");
    }
    bearer.send(Method::POST, "/query?q=CREATE+DATABASE+inbox").await.expect(200);
    bearer.send(Method::POST, "/query?q=CREATE+DATABASE+mine").await.expect(403);
    bearer.send(Method::GET, "/metrics").await.expect(200);
}

#[tokio::test]
async fn no_scoped_token_may_administer() {
    let cluster = Fixture::start(1, &[]).await;
    let mut bearer = Bearer::create(&cluster, "wide --read * --write *").await;
    bearer.send(Method::POST, "/write?db=db").await.expect(204);
    let configure = [
        "POST database",
        "PUT database",
        "DELETE database?db=db",
        "DELETE database/retention_period",
        "POST table",
        "PUT table",
        "DELETE table",
        "DELETE table/retention_period",
        "PUT field",
        "DELETE field",
        "PUT description",
        "GET token",
        "POST token",
        "DELETE token",
    ];
    let others = [
        "POST /api/v3/delete",
        "POST /api/v3/enterprise/configure/token",
        "POST /api/upgrade/hold",
        "POST /api/node/flush",
        "POST /api/node/compact",
        "POST /query?q=DROP+DATABASE+db",
    ];
    for request in configure
        .map(|request| request.replace(' ', " /api/v3/configure/"))
        .into_iter()
        .chain(others.map(String::from))
    {
        let (method, path) = request.split_once(' ').unwrap();
        bearer.send(method.parse().unwrap(), path).await.expect(403);
        send(cluster.anonymous(0, method.parse().unwrap(), path)).await.expect(401);
    }
    assert!(cluster.typed("token create wide --read db").await.failed().contains("already exists"));
    let listed = cluster.typed("token list").await.ok();
    assert!(
        listed.starts_with("wide ") && listed.contains("read *; write *") && !listed.contains(&bearer.token),
        "{listed}"
    );
}

#[tokio::test]
async fn a_node_that_missed_a_creation_or_a_revocation_still_honours_it() {
    // The paused node must be behind, not evicted.
    let cluster = Fixture::start(3, &["--failure-timeout", "10min"]).await;
    cluster.write(0, "db", "t v=1 1").await.expect(204);
    let view = cluster.get(0, "/api/cluster").await.json();
    let (behind, name) = if view["coordinator"] == "node2" { (2, "node3") } else { (1, "node2") };
    let requests = [
        (Method::POST, "/write?db=db"),
        (Method::GET, "/api/v3/query_sql?db=db&q=SELECT+1"),
        (Method::GET, "/metrics"),
    ];
    for (method, path) in requests {
        cluster.pause(name).unwrap();
        let Bearer { token, .. } = Bearer::create(&cluster, "agent --read db --write db").await;
        let request =
            || send(cluster.anonymous(behind, method.clone(), path).bearer_auth(&token).body("t v=1 1"));
        let wake = async || {
            // So that the request is waiting in the socket when the node wakes.
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            cluster.resume(name).unwrap();
        };
        assert!(tokio::join!(request(), wake()).0.status < 300);

        cluster.pause(name).unwrap();
        cluster.typed("token revoke agent").await.ok();
        tokio::join!(request(), wake()).0.expect(401);
    }
}
