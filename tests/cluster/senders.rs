//! Finding one sender that harms the others, and stopping it.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Float64Array, RecordBatch, StringArray, TimestampNanosecondArray};
use arrow::ipc::writer::StreamWriter;
use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};
use windlass_harness::Options;

use crate::repairing::windlass;
use crate::sites::caught_up;
use crate::support::{Answer, BINARY, Fixture, gzip, send};

const ENDLESS: &str = "SELECT sum(value) FROM generate_series(1, 1000000000000)";
const YEAR_2200: i64 = 7_258_118_400_000_000_000;

fn devices(numbers: Range<u32>) -> String {
    numbers.map(|it| format!("t,id=d{it} v=1 1\n")).collect()
}

fn junk(numbers: Range<u32>) -> String {
    numbers.map(|it| format!("t,id=d0,msg=m{it} v=1 1\n")).collect()
}

async fn token(cluster: &Fixture, terms: &str) -> String {
    cluster.typed(&format!("token create {terms}")).await.ok().trim().into()
}

async fn write_as(cluster: &Fixture, token: &str, node: usize, lines: &str) -> Answer {
    let request = cluster.anonymous(node, Method::POST, "/api/v3/write_lp?db=db").bearer_auth(token);
    send(request.header("content-encoding", "gzip").body(gzip(lines.as_bytes()))).await
}

async fn query_as(cluster: &Fixture, token: &str, node: usize, sql: &str) -> Answer {
    let request = cluster.anonymous(node, Method::POST, "/api/v3/query_sql").bearer_auth(token);
    send(request.json(&json!({"db": "db", "q": sql}))).await
}

async fn rows(cluster: &Fixture, sql: &str) -> Value {
    cluster.sql(1, "db", sql).await.expect(200).json()
}

fn refused_lines(answer: Answer) -> Vec<u64> {
    let listed = answer.expect(400).json()["data"].take();
    listed.as_array().unwrap().iter().map(|it| it["line_number"].as_u64().unwrap()).collect()
}

#[tokio::test]
async fn a_database_takes_its_limit_of_series_and_refuses_only_new_ones() {
    let cluster = Fixture::start(3, &["--grace=0s"]).await;
    cluster.write(0, "db", devices(0..1000)).await.expect(204);
    cluster.typed("database limit db --series 5000").await.ok();
    assert!(cluster.typed("database list").await.ok().contains("at most 5000 series"));
    let flood = |first: u32| {
        let cluster = &cluster;
        join_all(
            (first..first + 12)
                .map(move |it| cluster.write(it as usize, "db", junk(it * 1000..(it + 1) * 1000))),
        )
    };
    assert!(flood(0).await.iter().all(|it| [204, 400].contains(&it.status)));
    let stored = cluster.count(0, "db", "t").await;
    assert_eq!(stored, 5000);

    // Neither a new tag, nor a new table or field, is left behind by a line that is refused.
    let lines =
        "t,id=d1 v=2 2\nt,id=new v=1 1\nt,id=d1,other=x v=1 1\nu v=1 1\nt,id=new w=1 1\nt,id=d2 more=1 2";
    assert_eq!(refused_lines(cluster.write(1, "db", lines).await), [2, 3, 4, 5]);
    let columns =
        "SELECT column_name AS c FROM information_schema.columns WHERE table_schema = 'iox' ORDER BY 1";
    assert_eq!(
        rows(&cluster, columns).await,
        json!(["id", "more", "msg", "time", "v"].map(|c| json!({"c": c})))
    );
    cluster
        .post(2, "/api/v3/write_lp?db=db&accept_partial=false", "t,id=d1 v=1 3\nt,id=new v=1 3")
        .await
        .expect(400);

    // Each of them may be the keeper.
    for node in ["node1", "node2", "node3"] {
        cluster.restart(node).await.unwrap();
        assert!(flood(100).await.iter().all(|it| it.status == 400), "after {node}");
        for node in 0..3 {
            cluster.write(node, "db", devices(0..1000)).await.expect(204);
        }
    }
    assert_eq!(cluster.count(0, "db", "t").await, stored + 2);
    let counted = rows(&cluster, "SELECT * FROM system.series").await;
    assert!(
        counted[0]["table_name"] == "t" && counted[0]["series"].as_u64().unwrap().abs_diff(stored) < 250,
        "{counted}"
    );

    cluster.typed("delete --db db t --has-tag msg").await.ok();
    cluster.write(2, "db", devices(0..5000)).await.expect(204);
    assert_eq!(refused_lines(cluster.write(0, "db", junk(0..1)).await), [1]);
    cluster.typed("database limit db --series none").await.ok();
    cluster.write(1, "db", junk(0..10)).await.expect(204);
}

/// Each node in turn stands still, so one of them is the keeper.
#[tokio::test]
async fn no_series_passes_the_limit_while_a_node_is_silent() {
    let cluster = Fixture::start(3, &[]).await;
    for (silent, name) in ["node1", "node2", "node3"].into_iter().enumerate() {
        let (first, limit) = (silent as u32 * 10_000, 1000 * (silent as u64 + 1));
        cluster.write(0, "db", "t,id=d0,msg=m v=1 1").await.expect(204);
        cluster.typed(&format!("database limit db --series {limit}")).await.ok();
        cluster.pause(name).unwrap();
        let flood = async |node, batch: u32| {
            let lines = junk(first + batch * 400..first + (batch + 1) * 400);
            while cluster.write(node, "db", lines.clone()).await.status >= 500 {}
        };
        for batch in 0..5 {
            flood(silent + 1, batch).await;
        }
        cluster.resume(name).unwrap();
        // If it was a keeper, the last of the room was given out only once it had been evicted.
        while cluster.write(silent, "db", "t,id=d0,msg=m v=1 1").await.status >= 500 {}
        cluster.wait_ready(name).await.unwrap();
        let stored = cluster.count(silent + 1, "db", "t").await;
        assert!((limit - 100..=limit + 100).contains(&stored), "{stored} of {limit}, without {name}");
    }
}

fn frame(rows: impl Iterator<Item = (u32, i64)> + Clone) -> Vec<u8> {
    let columns: [(_, ArrayRef); 3] = [
        ("id", Arc::new(StringArray::from_iter_values(rows.clone().map(|it| format!("d{}", it.0))))),
        ("v", Arc::new(Float64Array::from_iter_values(rows.clone().map(|_| 1.0)))),
        ("time", Arc::new(TimestampNanosecondArray::from_iter_values(rows.map(|it| it.1)))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test]
async fn a_load_of_columns_is_held_to_every_limit() {
    const PATH: &str = "/api/v3/write_table?db=db&table=t&tags=id";
    let cluster = Fixture::start(2, &[]).await;
    cluster.write(0, "db", devices(0..2)).await.expect(204);
    cluster.typed("database limit db --series 4 --future 1h").await.ok();
    let rows = [(0, 2), (2, 2), (1, YEAR_2200), (3, 2), (4, 2), (2, 3), (5, 2)];
    assert_eq!(refused_lines(cluster.post(1, PATH, frame(rows.into_iter())).await), [3, 5, 7]);
    assert_eq!(cluster.count(0, "db", "t").await, 6);
    let whole =
        cluster.post(0, &format!("{PATH}&accept_partial=false"), frame([(0, 9), (9, 9)].into_iter())).await;
    assert!(whole.expect(400).text.contains("row 2"));
    assert_eq!(cluster.count(0, "db", "t").await, 6);

    // The first overdraws it for a quarter of an hour.
    let slow = token(&cluster, "slow --write db --points-per-second 10").await;
    let load = async |node, times: Range<i64>| {
        send(
            cluster
                .anonymous(node, Method::POST, PATH)
                .bearer_auth(&slow)
                .body(frame(times.map(|it| (0, it)))),
        )
        .await
    };
    load(0, 10..10_010).await.expect(204);
    for node in 0..2 {
        let refused = load(node, 20_000..20_100).await.expect(503);
        assert!(refused.headers.contains_key("retry-after") && refused.text.contains("points a second"));
    }
    assert_eq!(cluster.count(0, "db", "t").await, 10_006);
}

#[tokio::test]
async fn only_the_lines_that_lie_too_far_ahead_are_refused() {
    let cluster = Fixture::start(2, &[]).await;
    cluster.write(0, "db", format!("t v=1 {YEAR_2200}")).await.expect(204);
    cluster.typed("database limit db --future 0s").await.failed();
    cluster.typed("database limit db --future 1h").await.ok();
    let ahead = |minutes: i64| chrono::Utc::now().timestamp_nanos_opt().unwrap() + minutes * 60_000_000_000;
    let lines = format!("t v=2 {}\nt v=3 {}\nt v=4\nu v=5 {YEAR_2200}\nt v=6 1", ahead(59), ahead(61));
    let answer = cluster.write(0, "db", lines).await;
    assert!(answer.text.contains("more than 1h ahead"), "{}", answer.text);
    assert_eq!(refused_lines(answer), [2, 4]);
    assert_eq!(rows(&cluster, "SELECT sum(v) AS v FROM t").await, json!([{"v": 13.0}]));
    let stored = json!([{"table_name": "t", "series": 1, "future_rows": 2}]);
    assert_eq!(rows(&cluster, "SELECT * FROM system.series").await, stored);
    cluster.sql(0, "db", "INSERT INTO t (time, v) VALUES ('2200-01-01T00:00:00Z', 7)").await.expect(400);
}

/// With more than eight nodes, bodies are referred to their home unparsed.
#[tokio::test]
async fn a_token_has_its_rate_in_the_whole_cluster_and_no_other_token_feels_it() {
    for nodes in [3, 9] {
        let cluster = Fixture::with(Options { nodes, store_nodes: 1, ..Options::new(BINARY) }).await;
        cluster.write(0, "db", "t,id=d0 v=1,w=1 0").await.expect(204);
        let [slow, free] = [
            token(&cluster, "slow --write db --points-per-second 1000").await,
            token(&cluster, "free --write db").await,
        ];
        let (began, cluster, slow) = (Instant::now(), &cluster, &slow);
        let senders = (0..6).map(|sender| async move {
            let (mut saved, mut limited) = (0, 0);
            for turn in (0..).take_while(|_| began.elapsed() < Duration::from_secs(6)) {
                let time = 1 + turn * 6 + sender;
                let lines = String::from_iter((100..150).map(|it| format!("t,id=d{it} v=1,w=2 {time}\n")));
                let answer = write_as(cluster, slow, time, &lines).await;
                match answer.status {
                    204 => saved += 100,
                    _ => limited += u64::from(answer.expect(503).headers.contains_key("retry-after")),
                }
            }
            (saved, limited)
        });
        let (saved, limited) =
            join_all(senders).await.into_iter().fold((0, 0), |all, it| (all.0 + it.0, all.1 + it.1));
        let allowed = 1000.0 * (1.0 + began.elapsed().as_secs_f64());
        assert!(limited > 0 && saved >= 4000 && saved as f64 <= allowed * 1.1, "{saved} of {allowed}");
        assert_eq!(cluster.count(0, "db", "t").await, 1 + saved / 2);
        write_as(cluster, &free, 1, &devices(0..20_000)).await.expect(204);
        cluster.typed("token limit slow --points-per-second none").await.ok();
        for node in 0..3 {
            write_as(cluster, slow, node, &devices(0..20_000)).await.expect(204);
        }
    }
}

async fn running(cluster: &Fixture, count: usize) -> Vec<Value> {
    loop {
        let queries = cluster.get(0, "/api/queries").await.expect(200).json()["queries"].take();
        if let Some(queries) = queries.as_array().filter(|it| it.len() == count) {
            return queries.clone();
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_token_runs_so_many_queries_at_once_in_the_whole_cluster() {
    let cluster = Fixture::start(3, &[]).await;
    cluster.write(0, "db", "t v=1 1").await.expect(204);
    let (few, cluster) = (&token(&cluster, "few --read db --write db --queries 1").await, &cluster);
    for turn in 0..30 {
        query_as(cluster, few, turn, "SELECT v FROM t").await.expect(200);
    }
    query_as(cluster, few, 0, "INSERT INTO t SELECT * FROM t").await.expect(200);
    cluster.typed("token limit few --queries 2").await.ok();
    assert!(cluster.typed("token list").await.ok().contains("at most 2 queries at once"));
    let others = async {
        running(cluster, 2).await;
        // They are listed before they have their seats.
        while query_as(cluster, few, 2, "SELECT 1").await.status == 200 {}
        for node in 0..3 {
            let refused = query_as(cluster, few, node, "SELECT v FROM t").await.expect(503);
            assert!(
                refused.headers.contains_key("retry-after") && refused.text.contains("limit of 2"),
                "{refused:?}"
            );
            send(cluster.anonymous(node, Method::GET, "/query?db=db&q=SELECT+v+FROM+t").bearer_auth(few))
                .await
                .expect(503);
            cluster.sql(node, "db", "SELECT v FROM t").await.expect(200);
        }
        for query in running(cluster, 2).await {
            send(cluster.request(0, Method::DELETE, &format!("/api/queries/{}", query["id"])))
                .await
                .expect(200);
        }
    };
    let endless = async |node| while query_as(cluster, few, node, ENDLESS).await.status == 503 {};
    tokio::join!(others, endless(0), endless(1));
    query_as(cluster, few, 2, "SELECT v FROM t").await.expect(200);
}

#[tokio::test]
async fn the_busiest_token_and_the_table_that_grows_are_named_to_those_who_may_know() {
    let cluster = Fixture::start(3, &[]).await;
    let [bad, stranger] =
        [token(&cluster, "bad --write db").await, token(&cluster, "stranger --read other").await];
    cluster.write(0, "other", "t v=1").await.expect(204);
    for node in 0..3 {
        write_as(&cluster, &bad, node, &(junk(0..30_000) + &format!("clock v=1 {YEAR_2200}")))
            .await
            .expect(204);
    }
    let busiest = rows(
        &cluster,
        "SELECT token, points, writes FROM system.tokens ORDER BY points_per_second DESC LIMIT 1",
    );
    assert_eq!(busiest.await, json!([{"token": "bad", "points": 90_003, "writes": 3}]));
    let growth =
        rows(&cluster, "SELECT * FROM system.growth WHERE database = 'db' ORDER BY new_series DESC").await;
    assert!(
        growth[0]["table_name"] == "t" && growth[0]["new_series"].as_u64().unwrap().abs_diff(30_000) < 7500,
        "{growth}"
    );
    assert_eq!((&growth[1]["table_name"], &growth[1]["future_rows"]), (&json!("clock"), &json!(3)));
    let shown = cluster.get(2, "/api/console/senders").await.expect(200).json();
    assert_eq!((&shown["tokens"][0]["token"], &shown["tables"][0]["table"]), (&json!("bad"), &json!("t")));
    let metrics = cluster.get(0, "/metrics").await.expect(200).text;
    for line in
        [r#"token_points_per_second{token="bad"}"#, r#"table_future_rows{database="db",table="clock"} 1"#]
    {
        assert!(metrics.contains(line) && metrics.ends_with("# EOF\n"), "{metrics}");
    }

    let metrics =
        send(cluster.anonymous(0, Method::GET, "/metrics").bearer_auth(&stranger)).await.expect(200).text;
    assert!(metrics.contains(r#"table_new_series{database="",table=""}"#) && !metrics.contains(r#""bad""#));
    let path = "/api/v3/query_sql?db=other&q=SELECT+*+FROM+system.growth+WHERE+database='db'";
    assert_eq!(
        send(cluster.anonymous(0, Method::GET, path).bearer_auth(&stranger)).await.expect(200).json(),
        json!([])
    );
}

/// A database of two series that may have no more, and a token that may do nothing.
async fn limited(options: Options) -> (Fixture, String) {
    let cluster = Fixture::with(options).await;
    cluster.write(0, "db", devices(0..2)).await.expect(204);
    cluster.typed("database limit db --series 2 --future 1h").await.ok();
    let token = token(&cluster, "mute --read db --write db --points-per-second 0 --queries 0").await;
    (cluster, token)
}

async fn assert_limited(cluster: &Fixture, token: &str) {
    let lines = devices(0..3) + &format!("t,id=d0 v=1 {YEAR_2200}");
    assert_eq!(refused_lines(cluster.write(0, "db", lines).await), [3, 4]);
    assert!(write_as(cluster, token, 0, &devices(0..1)).await.expect(503).text.contains("points a second"));
    assert!(query_as(cluster, token, 0, "SELECT 1").await.expect(503).text.contains("limit of 0"));
}

fn small() -> Options {
    Options { nodes: 2, store_nodes: 1, serve_flags: vec!["--grace=0s".into()], ..Options::new(BINARY) }
}

#[tokio::test]
async fn a_standby_holds_queries_to_their_limit_and_has_all_limits_after_a_switch() {
    let (east, token) = limited(small()).await;
    let west = Fixture::with(Options { standby_of: Some(east.dir().into()), ..small() }).await;
    caught_up(&west).await;
    assert!(query_as(&west, &token, 1, "SELECT 1").await.expect(503).text.contains("limit of 0"));
    assert_eq!(rows(&west, "SELECT series FROM system.series").await, json!([{"series": 2}]));
    west.typed("standby switch").await.ok();
    assert_limited(&west, &token).await;
}

#[tokio::test]
async fn a_backup_keeps_limits_a_copy_has_none_and_a_lowering_names_each() {
    let (mut cluster, token) = limited(small()).await;
    tokio::time::sleep(Duration::from_millis(1100)).await;
    cluster.typed(&format!("restore --db db --at {} --as copy", chrono::Utc::now().to_rfc3339())).await.ok();
    cluster.write(0, "copy", devices(0..3) + &format!("t v=1 {YEAR_2200}")).await.expect(204);

    let place = cluster.dir().join("backup").display().to_string();
    windlass(&cluster, &["backup", &place]).await.ok();
    cluster.stop().await.unwrap();
    cluster.start_empty_store().await;
    windlass(&cluster, &["restore", &place]).await.ok();
    for node in ["node1", "node2"] {
        cluster.wipe(node).unwrap();
        cluster.launch(node).await.unwrap();
    }
    assert_limited(&cluster, &token).await;

    let refusal = cluster.typed("upgrade lower --to 0.8.1").await.failed();
    assert!(
        refusal.contains("the token 'mute' has a limit") && refusal.contains("'db' has a limit"),
        "{refusal}"
    );
    cluster.typed("database limit db --series none --future none").await.ok();
    cluster.typed("token revoke mute").await.ok();
    cluster.typed("upgrade lower --to 0.8.1").await.ok();
    for order in [
        "database limit db --series 9",
        "token create new --read db --queries 1",
        "delete --db db t --has-tag id",
    ] {
        assert!(cluster.typed(order).await.failed().contains("level"), "{order}");
    }
    cluster.typed("database limit db --series none --tables 9").await.ok();
    assert_eq!(cluster.typed("token list").await.ok(), "");
    cluster.write(0, "db", devices(0..3)).await.expect(204);
}
