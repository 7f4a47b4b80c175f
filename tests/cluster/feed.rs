//! The change feed as its consumers meet it: over HTTP, over Flight and as a command.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::AsArray;
use arrow_flight::{FlightClient, Ticket};
use futures::TryStreamExt;
use reqwest::Method;
use serde_json::{Value, json};
use tonic::transport::Endpoint;

use crate::support::{Answer, Fixture, send};

/// It sends each request to the next node.
struct Consumer<'a> {
    cluster: &'a Fixture,
    token: String,
    sent: AtomicUsize,
}

impl Consumer<'_> {
    async fn ask(&self, selection: &str, condition: &str, cursor: &str) -> Answer {
        let request = self.cluster.anonymous(
            self.sent.fetch_add(1, Relaxed),
            Method::GET,
            &format!("/api/feed?{selection}"),
        );
        send(request.query(&[("where", condition), ("cursor", cursor)]).bearer_auth(&self.token)).await
    }

    /// All the changes after a cursor, and the next cursor.
    async fn read(&self, selection: &str, condition: &str, cursor: &str) -> (Vec<Value>, String) {
        let (mut lines, mut cursor) = (Vec::<Value>::new(), cursor.to_owned());
        loop {
            let answer = self.ask(selection, condition, &cursor).await;
            if answer.status != 503 {
                let Answer { text, headers, .. } = answer.expect(200);
                lines.extend(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
                cursor = lines.pop().unwrap()["cursor"].as_str().unwrap().into();
                if headers["windlass-caught-up"] == "true" {
                    return (lines, cursor);
                }
            }
        }
    }

    async fn begin(&self, database: &str) -> String {
        self.cluster.typed(&format!("database create {database}")).await.ok();
        self.read(&format!("db={database}"), "", "").await.1
    }

    async fn write(&self, database: &str, lines: &str) {
        self.cluster.write(self.sent.fetch_add(1, Relaxed), database, lines.to_owned()).await.expect(204);
    }
}

#[tokio::test]
async fn a_feed_delivers_rows_and_events_to_those_who_may_read() {
    let cluster = &Fixture::start(2, &["--grace=0s"]).await;
    let it = &Consumer { cluster, token: cluster.token().into(), sent: 0.into() };
    tokio::join!(events(it), conditions(it), rights(it), clients(it));
}

async fn events(it: &Consumer<'_>) {
    let (start, typed) = (it.begin("plant").await, async |line| it.cluster.typed(line).await.ok());
    it.write("plant", "t,id=a v=1.5,s=\"x\\\"\",n=-2i,u=3u,on=true 1").await;
    assert_eq!(it.cluster.write(0, "plant", "t,id=a v=true 9\nt,id=b v=2 2").await.status, 400);
    typed("field rename --db plant t v kw").await;
    it.write("plant", "t,id=a v=3i,kw=3 3").await;
    typed("delete --db plant t --tag id=b").await;
    typed("table drop --db plant t").await;
    it.write("plant", "t x=4 4").await;
    let row = |second: u8, tags, fields| json!({"table": "t", "time": format!("1970-01-01T00:00:0{second}"), "tags": tags, "fields": fields});
    let added = |tags, fields| json!({"event": "add_columns", "table": "t", "tags": tags, "fields": fields});
    let expected = [
        json!({"event": "create_table", "table": "t"}),
        added(
            json!(["id"]),
            json!({"v": "float", "s": "string", "n": "integer", "u": "unsigned", "on": "boolean"}),
        ),
        row(1, json!({"id": "a"}), json!({"v": 1.5, "s": "x\"", "n": -2, "u": 3, "on": true})),
        row(2, json!({"id": "b"}), json!({"v": 2.0})),
        json!({"event": "rename_field", "table": "t", "field": "v", "to": "kw"}),
        added(json!([]), json!({"v": "integer"})),
        row(3, json!({"id": "a"}), json!({"v": 3, "kw": 3.0})),
        json!({"event": "delete", "table": "t", "first": null, "last": null, "tags": {"id": "b"}}),
        json!({"event": "drop_table", "table": "t", "final": false}),
        json!({"event": "create_table", "table": "t"}),
        added(json!([]), json!({"x": "float"})),
        row(4, json!({}), json!({"x": 4.0})),
    ];
    let (lines, cursor) = it.read("db=plant", "", &start).await;
    assert_eq!(lines, expected);

    it.write("plant", "people,id=gone v=1 1\npeople,id=kept v=2,secret=3 1").await;
    typed("delete --db plant people --tag id=gone --now").await;
    typed("field drop --db plant people secret --now").await;
    assert_eq!(it.read("db=plant&table=t", "", &start).await.0, expected);
    let rows = it.read("db=plant", "", &cursor).await.0.into_iter().filter(|line| line["event"].is_null());
    assert_eq!(Vec::from_iter(rows.map(|row| row["fields"].clone())), [json!({"v": 2.0})]);
}

async fn conditions(it: &Consumer<'_>) {
    let start = it.begin("sieve").await;
    let line = |n: i32| {
        format!(
            "t,id=d{} n={n}i,Kw={}.5{} {n}\n",
            n % 7,
            n - 20,
            if n % 3 == 0 { ",s=\"ab\",ok=true" } else { "" }
        )
    };
    it.write("sieve", &((0..40).map(line).collect::<String>() + "other Kw=true,n=true 1\nbare x=1 1")).await;
    for condition in [
        r#""Kw" > 3 AND id <> 'd2'"#,
        r#"abs("Kw") + n < 25 OR -n = -39"#,
        "n % 7 <> 0 AND 10 / (n % 7) > 2",
        "id IN ('d1', 'd5') AND NOT n BETWEEN 5 AND 20.5",
        "id ~ 'd[12]' AND upper(s) || id LIKE 'AB%'",
        "ok AND time > '1970-01-01T00:00:10Z' AND time < now() -- so far",
        "n * n > 100 AND n * n < 900 AND coalesce(s, 'none') = 'none'",
        "n > '30'",
        "n = 1 AND n = 2",
    ] {
        let queried =
            it.cluster.sql(0, "sieve", &format!("SELECT n FROM t WHERE {condition}\nORDER BY n")).await;
        let queried = queried.expect(200).json();
        for selection in ["db=sieve&table=t", "db=sieve"] {
            let lines = it.read(selection, condition, &start).await.0;
            let rows = lines.iter().filter(|line| line["event"].is_null());
            let mut found: Vec<_> = rows.map(|row| json!({"n": row["fields"]["n"]})).collect();
            found.sort_by_key(|row| row["n"].as_i64());
            assert_eq!(json!(found), queried, "{condition}, for {selection}");
        }
    }
    for (condition, why) in [
        ("kw > 1", "write \\\"Kw\\\""),
        ("n > 1) OR (true", "syntax error"),
        ("n IN (SELECT 1)", "one row at a time"),
        ("max(n) > 1", "one row at a time"),
        ("1 / n > 0", "by zero"),
        ("n > $1", "no parameters"),
    ] {
        let refusal = it.ask("db=sieve&table=t", condition, &start).await.expect(400).text;
        assert!(refusal.contains(why), "{condition}: {refusal}");
    }
}

async fn rights(operator: &Consumer<'_>) {
    let (cluster, start) = (operator.cluster, operator.begin("tenant").await);
    let bearer = async |name| {
        let token = cluster.typed(&format!("token create {name} --read tenant")).await.ok().trim().into();
        Consumer { cluster, token, sent: 0.into() }
    };
    let (first, foreign) = (bearer("first").await, operator.begin("foreign").await);
    first.ask("db=foreign", "", &foreign).await.expect(403);
    first.ask("db=missing", "", "").await.expect(403);
    first.ask("db=tenant", "", &foreign).await.expect(400);
    first.ask("db=tenant", "", &start[1..]).await.expect(400);
    first.ask("db=tenant&wait=-1", "", &start).await.expect(400);
    let (waited, _) =
        tokio::join!(first.ask("db=tenant&wait=60", "", &start), cluster.typed("token revoke first"));
    waited.expect(401);

    operator.write("tenant", "t secret=1 1").await;
    cluster.typed("database drop tenant").await.ok();
    let told = operator.ask("db=tenant", "", &start).await.expect(200).text;
    let [event, last] = &told.lines().map(|it| serde_json::from_str(it).unwrap()).collect::<Vec<Value>>()[..]
    else {
        panic!("{told}")
    };
    assert_eq!(*event, json!({"event": "drop_database", "final": false}));
    operator.ask("db=tenant", "", last["cursor"].as_str().unwrap()).await.expect(404);
    operator.begin("tenant").await;
    bearer("second").await.ask("db=tenant", "", &start).await.expect(410);
}

async fn clients(it: &Consumer<'_>) {
    const ROWS: usize = 30_000;
    let (cluster, start) = (it.cluster, it.begin("bulk").await);
    let follow = async || cluster.typed("follow --db bulk --table t --cursor-file cursor --once").await.ok();
    assert_eq!(follow().await, "");
    it.write("bulk", &(0..ROWS).map(|n| format!("t,id=a n={n}i 1\n")).collect::<String>()).await;
    let expected: Vec<_> = (0..ROWS).map(|n| json!({"n": n}).to_string()).collect();

    let fields = |line| serde_json::from_str::<Value>(line).unwrap()["fields"].to_string();
    let printed = follow().await;
    assert!(printed.lines().skip(2).map(fields).eq(expected.iter().cloned()));
    assert_eq!(follow().await, "");

    let mut client =
        FlightClient::new(Endpoint::from_shared(cluster.urls()[1].clone()).unwrap().connect().await.unwrap());
    client.add_header("authorization", &format!("Bearer {}", it.token)).unwrap();
    let (mut cursor, mut found, mut pages) = (start, Vec::new(), 0);
    while found.len() < ROWS {
        let ticket = Ticket::new(json!({"feed": {"db": "bulk", "cursor": cursor, "wait": 1}}).to_string());
        for batch in client.do_get(ticket).await.unwrap().try_collect::<Vec<_>>().await.unwrap() {
            let texts = |name: &str| batch[name].as_string::<i32>().iter().flatten().map(String::from);
            found.extend(texts("fields"));
            cursor = texts("cursor").next().unwrap_or(cursor);
        }
        pages += 1;
    }
    assert!(found == expected && pages > 1, "{pages} pages");
}
