//! The HTTP interface, as clients and operators use it.

use reqwest::Method;
use serde_json::json;
use windlass_harness::Options;

use crate::support::{BINARY, Fixture, gzip, send};

#[tokio::test]
async fn every_endpoint_with_data_needs_the_token_and_no_log_holds_a_secret() {
    let env = [("WINDLASS_LOG", "trace"), ("WINDLASS_LOG_FORMAT", "json")]
        .map(|(name, value)| (name.into(), value.into()));
    let cluster = Fixture::with(Options { nodes: 2, env: env.into(), ..Options::new(BINARY) }).await;
    for path in ["/health", "/ready", "/ping", "/", "/console/app.js"] {
        send(cluster.anonymous(0, Method::GET, path)).await.expect(200);
    }
    let reads = [
        "/api/v3/query_sql",
        "/query",
        "/api/v3/configure/database",
        "/api/v3/configure/table",
        "/api/cluster",
        "/api/traffic",
        "/metrics",
    ];
    let writes = [
        "/write",
        "/api/v2/write",
        "/api/v3/write_lp",
        "/api/upgrade/finalize",
        "/api/node/flush",
        "/api/node/compact",
    ];
    for (method, path) in
        reads.map(|path| (Method::GET, path)).into_iter().chain(writes.map(|path| (Method::POST, path)))
    {
        send(cluster.anonymous(0, method.clone(), path)).await.expect(401);
        send(cluster.anonymous(0, method, path).bearer_auth("0123456789abcdef")).await.expect(401);
    }

    let write = |path: &str| cluster.anonymous(1, Method::POST, path).body("t v=1 1");
    send(write(&format!("/write?db=a&u=me&p={}", cluster.token()))).await.expect(204);
    send(write("/write?db=a").basic_auth("me", Some(cluster.token()))).await.expect(204);
    send(write("/api/v2/write?org=o&bucket=a").header("authorization", format!("Token {}", cluster.token())))
        .await
        .expect(204);
    assert_eq!(send(write("/api/v2/write?bucket=a")).await.json()["code"], "unauthorized");
    assert_eq!(cluster.count(0, "a", "t").await, 1);

    cluster.stop().await.unwrap();
    for process in cluster.processes() {
        let log = std::fs::read_to_string(&process.log).unwrap();
        assert!(
            !log.is_empty()
                && log.lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok())
        );
        for (name, secret) in
            process.env.iter().filter(|(name, _)| name.contains("SECRET") || name.contains("TOKEN"))
        {
            assert!(!log.contains(secret) && !process.argv.contains(secret), "{} shows {name}", process.name);
        }
    }
}

#[tokio::test]
async fn each_write_endpoint_words_a_refusal_as_its_clients_expect() {
    let cluster = Fixture::start(1, &[]).await;
    let body = "# a comment\n\nt,id=a v=1 1\nt,id=b v=oops 2\nt,id=c v=\"text\" 3";

    let v3 = cluster.write(0, "v3", body).await.expect(400).json();
    assert_eq!(v3["error"], "partial write of line protocol occurred");
    assert_eq!((&v3["data"][0]["line_number"], &v3["data"][1]["line_number"]), (&json!(4), &json!(5)));
    assert_eq!(v3["data"][0]["original_line"], "t,id=b v=oops 2");

    let v2 = cluster.post(0, "/api/v2/write?bucket=v2", body).await.expect(400).json();
    assert!(v2["code"] == "invalid" && v2["message"].as_str().unwrap().contains("id=b"), "{v2}");

    let v1 = cluster.post(0, "/write?db=v1&rp=week", body).await.expect(400).json();
    assert!(v1["data"]["line_number"] == 4 && v1["error"].as_str().unwrap().contains("id=b"), "{v1}");
    for database in ["v3", "v2", "v1/week"] {
        assert_eq!(cluster.count(0, database, "t").await, 1);
    }

    let strict = cluster.write(0, "strict&accept_partial=false", body).await.expect(400).json();
    assert!(
        strict["error"] == "line protocol parsing error" && strict["data"]["line_number"] == 4,
        "{strict}"
    );
    cluster.sql(0, "strict", "SELECT 1").await.expect(404);

    for path in ["/write", "/api/v2/write?db=x", "/write?db=a/b/c", "/write?db=x&precision=day"] {
        cluster.post(0, path, "t v=1").await.expect(400);
    }
    cluster.write(0, "empty", "").await.expect(400);
}

#[tokio::test]
async fn telegrafs_requests_are_taken() {
    let cluster = Fixture::start(2, &[]).await;
    for _ in 0..2 {
        let create =
            cluster.request(0, Method::POST, "/query").form(&[("q", "CREATE DATABASE \"telegraf\"")]);
        assert_eq!(send(create).await.expect(200).json(), json!({"results": [{"statement_id": 0}]}));
    }
    let listed = cluster.get(1, "/query?q=SHOW+DATABASES").await.expect(200).json();
    assert_eq!(listed["results"][0]["series"][0]["values"], json!([["telegraf"]]));

    let lines: String = (0..1000).map(|second| format!("cpu,host=a idle=99.5 {second}000000000\n")).collect();
    let chunks: Vec<_> =
        gzip(lines.as_bytes()).chunks(512).map(|chunk| Ok::<_, std::io::Error>(chunk.to_vec())).collect();
    let write = cluster.request(1, Method::POST, "/write?db=telegraf&rp=autogen&consistency=any");
    send(
        write
            .header("content-encoding", "gzip")
            .body(reqwest::Body::wrap_stream(futures::stream::iter(chunks))),
    )
    .await
    .expect(204);
    assert_eq!(cluster.count(0, "telegraf", "cpu").await, 1000);

    let ping = cluster.get(0, "/ping").await.expect(200);
    assert_eq!(ping.json()["version"], ping.headers["x-influxdb-version"].to_str().unwrap());
    send(cluster.request(0, Method::GET, "/ping").header("accept", "application/x-msgpack"))
        .await
        .expect(204);
}

#[tokio::test]
async fn queries_take_parameters_and_formats_by_get_and_post() {
    let cluster = Fixture::start(1, &[]).await;
    cluster.write(0, "db", "t,id=a v=1 1740787200\nt,id=b v=2.5 1740787202500").await.expect(204);
    let get = |format| {
        let query = [
            ("db", "db"),
            ("q", "SELECT v, time FROM t WHERE id = $id"),
            ("params", r#"{"id":"b"}"#),
            ("format", format),
        ];
        send(cluster.request(0, Method::GET, "/api/v3/query_sql").query(&query))
    };
    assert_eq!(get("jsonl").await.expect(200).text, "{\"v\":2.5,\"time\":\"2025-03-01T00:00:02.500\"}\n");
    assert_eq!(get("csv").await.expect(200).text, "v,time\n2.5,2025-03-01T00:00:02.500\n");
    assert!(get("parquet").await.expect(200).text.starts_with("PAR1"));
    get("xml").await.expect(400);

    let post = json!({"db": "db", "q": "SELECT id FROM t WHERE v > $least", "params": {"least": 9}});
    assert_eq!(cluster.post(0, "/api/v3/query_sql", post.to_string()).await.expect(200).text, "[]");
    cluster.post(0, "/api/v3/query_sql", "{").await.expect(400);
    cluster.sql(0, "nowhere", "SELECT 1").await.expect(404);

    let file = cluster.dir().join("stolen.csv");
    let secrets = cluster.dir().join("cluster.json");
    for sql in [
        format!("COPY t TO '{}'", file.display()),
        format!("CREATE EXTERNAL TABLE x STORED AS JSON LOCATION '{}'", secrets.display()),
        format!("SELECT * FROM '{}'", secrets.display()),
    ] {
        cluster.sql(0, "db", &sql).await.expect(400);
    }
    assert!(!file.exists());
}

#[tokio::test]
async fn a_drop_on_one_node_is_seen_by_the_next_request_on_another() {
    let cluster = Fixture::start(3, &[]).await;
    let (databases, tables) = ("/api/v3/configure/database", "/api/v3/configure/table");
    let delete = |node, path: String| send(cluster.request(node, Method::DELETE, &path));
    cluster.post(0, databases, r#"{"db":"grid"}"#).await.expect(200);
    cluster.post(1, databases, r#"{"db":"grid"}"#).await.expect(409);
    let table =
        json!({"db": "grid", "table": "bay", "tags": ["id"], "fields": [{"name": "v", "type": "int64"}]});
    cluster.post(2, tables, table.to_string()).await.expect(200);
    cluster.post(0, tables, table.to_string()).await.expect(409);
    let described = cluster.get(1, &format!("{tables}?db=grid&table=bay")).await.expect(200).json();
    assert_eq!(
        described[0]["columns"],
        json!([{"name": "id", "type": "tag"}, {"name": "v", "type": "int64"}])
    );
    cluster.write(2, "grid", "bay,id=a v=1.5 1").await.expect(400);
    cluster.write(0, "grid", "bay,id=a v=1i 1\nfeeder v=1 1").await.expect(204);

    delete(1, format!("{tables}?db=grid&table=bay")).await.expect(200);
    assert_eq!(cluster.get(2, tables).await.json(), json!([{"db": "grid", "table": "feeder"}]));
    cluster.write(0, "grid", "bay,id=a v=1.5 2").await.expect(204);
    assert_eq!(cluster.sql(1, "grid", "SELECT v FROM bay").await.json(), json!([{"v": 1.5}]));

    delete(2, format!("{databases}?db=grid&table=bay")).await.expect(400);
    delete(2, format!("{databases}?db=grid")).await.expect(200);
    delete(0, format!("{databases}?db=grid")).await.expect(404);
    cluster.sql(1, "grid", "SELECT 1").await.expect(404);
    assert_eq!(cluster.get(2, databases).await.json(), json!([]));
}

#[tokio::test]
async fn the_cluster_and_its_metrics_are_described() {
    let cluster = Fixture::start(3, &[]).await;
    cluster.write(0, "db", "some_table a=1,b=2 1").await.expect(204);
    let view = cluster.get(1, "/api/cluster").await.expect(200).json();
    assert!(view["sequence"].is_u64() && view["committed_level"].is_u64() && view["held"] == false, "{view}");
    for (index, url) in cluster.urls().iter().enumerate() {
        let node = &view["nodes"][index];
        assert_eq!((&node["name"], &node["url"]), (&json!(format!("node{}", index + 1)), &json!(url)));
        assert_eq!((&node["version"], &node["state"]), (&json!(env!("CARGO_PKG_VERSION")), &json!("active")));
    }

    let metrics = cluster.get(0, "/metrics").await.expect(200).text;
    assert!(metrics.contains("windlass_http_requests_total{kind=\"write\",status=\"204\"} 1"), "{metrics}");
    assert!(
        metrics.contains("windlass_points_written_total 2") && !metrics.contains("some_table"),
        "{metrics}"
    );
    let alerts = include_str!("../../docs/alerts.yml");
    let names = alerts.split(|character: char| !character.is_alphanumeric() && character != '_');
    let store = match cluster.process("store1") {
        Ok(store) => {
            Some(send(cluster.client().get(format!("{}/metrics", store.url))).await.expect(200).text)
        }
        Err(_) => None,
    };
    for name in names.filter(|word| word.starts_with("windlass_")) {
        let Some(metrics) =
            (if name.starts_with("windlass_store_") { store.as_ref() } else { Some(&metrics) })
        else {
            continue;
        };
        assert!(metrics.contains(&format!("\n{name}")), "an example alert uses the unknown metric {name}");
    }
}
