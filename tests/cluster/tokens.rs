//! Tokens for some databases only, named operators, expiry, and the trail of who did what.

use std::time::Duration;

use arrow_flight::error::FlightError;
use arrow_flight::{FlightClient, Ticket};
use futures::TryStreamExt;
use reqwest::Method;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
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
    let view = json!({"db": "db", "q": "CREATE VIEW trail AS SELECT * FROM system.audit"});
    send(cluster.anonymous(0, Method::POST, "/api/v3/query_sql").bearer_auth(&bearer.token).json(&view))
        .await
        .expect(403);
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

#[tokio::test]
async fn a_request_whose_body_outlasts_its_rights_is_refused() {
    let cluster = Fixture::start(1, &[]).await;
    cluster.write(0, "plant", "t v=1 1").await.expect(204);
    let tenant = Bearer::create(&cluster, "tenant --read plant --write plant").await.token;
    let ana = Bearer::create(&cluster, "ana --operator").await.token;
    let requests = [
        (&tenant, "/write?db=plant", "t v=111 1", 403),
        (&tenant, "/api/v3/query_sql", r#"{"db": "plant", "q": "SELECT v FROM t"}"#, 403),
        (&ana, "/api/v3/configure/token", r#"{"token_name": "heir", "operator": true}"#, 401),
        (&ana, "/query", "q=DROP+DATABASE+plant", 401),
        (&ana, "/query", "db=plant&q=SELECT+v+FROM+t", 401),
    ];
    let (address, mut waiting) = (cluster.urls()[0].replace("http://", ""), Vec::new());
    for (token, path, body, status) in requests {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        let head = format!(
            "POST {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\nExpect: 100-continue\r\n\
             Content-Type: application/x-www-form-urlencoded\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
            body.len()
        );
        socket.write_all(head.as_bytes()).await.unwrap();
        // The node asks for the body once it has let the head in.
        let mut go_on = *b"HTTP/1.1 ??? Continue\r\n\r\n";
        socket.read_exact(&mut go_on).await.unwrap();
        assert!(go_on.starts_with(b"HTTP/1.1 100"), "{path}");
        waiting.push((socket, body, status));
    }
    cluster.typed("token revoke ana").await.ok();
    cluster.typed("database drop plant").await.ok();
    cluster.write(0, "plant", "t v=222 1").await.expect(204);
    for (mut socket, body, status) in waiting {
        let mut answer = String::new();
        socket.write_all(body.as_bytes()).await.unwrap();
        socket.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{body}: {answer}");
    }
    assert_eq!(cluster.sql(0, "plant", "SELECT v FROM t").await.json(), json!([{"v": 222.0}]));
}

#[tokio::test]
async fn usage_stays_with_the_database_that_was_used() {
    let cluster = Fixture::start(2, &[]).await;
    for database in ["north", "south", "west"] {
        cluster.write(0, database, "t v=1 1").await.expect(204);
    }
    let mut bearer = Bearer::create(&cluster, "site --read north").await;
    bearer.send(Method::GET, "/api/v3/query_sql?db=south&q=SELECT+1").await.expect(403);
    bearer.send(Method::GET, "/query?db=south&q=SELECT+v+FROM+north..t").await.expect(200);
    cluster.typed("database drop north").await.ok();
    cluster.write(1, "north", "t v=1 1").await.expect(204);
    cluster.typed("database undrop north --as former").await.ok();
    let sql = "SELECT concat_ws(' ', database, writes, queries) AS used FROM system.usage ORDER BY 1";
    let used = ["former 1 1", "north 1 0", "south 1 0", "west 1 1"].map(|used| json!({"used": used}));
    assert_eq!(cluster.sql(0, "west", sql).await.expect(200).json(), json!(used));
    let refused = cluster.typed("token create (operator) --operator").await.failed();
    assert!(refused.contains("audit trail"), "{refused}");
}
