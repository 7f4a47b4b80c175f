//! Too much input is refused quickly and clearly, and the node carries on.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use reqwest::Method;

use crate::support::{Fixture, gzip, send};

const MIB: usize = 1 << 20;

/// Distinct lines of one device, `bytes` long in all.
fn lines(device: usize, bytes: usize) -> (String, u64) {
    let line = |time: usize| {
        format!("t,id={device:04} a=1.25,b=2.5,c=3i,note=\"{time:0>66}\" 1740787200{time:09}\n")
    };
    let count = bytes / line(0).len();
    ((0..count).map(line).collect(), count as u64)
}

#[tokio::test]
async fn the_smallest_node_takes_ten_mebibytes_and_refuses_more() {
    let cluster = Fixture::start(1, &["--memory", "320MiB"]).await;
    let gzipped = |body| {
        send(cluster.request(0, Method::POST, "/write?db=db").header("content-encoding", "gzip").body(body))
    };
    let (body, count) = lines(0, 10 * MIB);
    gzipped(gzip(body.as_bytes())).await.expect(204);

    cluster.write(0, "db", lines(1, 11 * MIB).0).await.expect(413);
    gzipped(gzip(&vec![b'#'; 200 * MIB])).await.expect(413);
    gzipped(b"t v=1".to_vec()).await.expect(400);
    cluster.post(0, "/api/v3/query_sql", vec![b' '; 2 * MIB]).await.expect(413);
    // The refusal must reach a client that is still sending.
    send(cluster.anonymous(0, Method::POST, "/write?db=db").body(body)).await.expect(401);
    assert_eq!(cluster.count(0, "db", "t").await, count);
}

#[tokio::test]
async fn overload_is_shed_with_503_inside_the_memory_limit() {
    const WRITERS: usize = 150;
    let cluster = Fixture::start(1, &["--memory", "320MiB"]).await;
    let bodies = (0..WRITERS)
        .map(|device| lines(device, 4 * MIB))
        .map(|(body, count)| (Bytes::from(gzip(body.as_bytes())), count));
    let write = |body| {
        send(cluster.request(0, Method::POST, "/write?db=db").header("content-encoding", "gzip").body(body))
    };
    let bodies: Vec<_> = bodies.collect();
    let answers = join_all(bodies.iter().map(|(body, _)| write(body.clone()))).await;

    let with = |status| answers.iter().filter(|answer| answer.status == status).count() as u64;
    assert_eq!(with(204) + with(503) + with(504), WRITERS as u64);
    assert!(with(503) > 0, "600 MiB at once fitted in 320");
    assert!(answers.iter().all(|answer| answer.status == 204 || answer.headers.contains_key("retry-after")));
    let (saved, each) = (cluster.count(0, "db", "t").await, bodies[0].1);
    assert!(
        (with(204) * each..=(with(204) + with(504)) * each).contains(&saved),
        "a 503 saved points, or a 204 did not"
    );

    for (body, _) in &bodies {
        while write(body.clone()).await.status != 204 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    assert_eq!(cluster.count(0, "db", "t").await, each * WRITERS as u64);
    let peak = cluster.usage("node1").peak_memory as usize / MIB;
    assert!(peak <= 320, "the node used {peak} MiB");
}

#[tokio::test]
async fn heavy_and_unread_queries_stay_inside_the_memory_limit() {
    let cluster = Fixture::start(1, &["--memory", "320MiB", "--query-timeout", "20s"]).await;
    for device in 0..20 {
        let body = Bytes::from(lines(device, 4 * MIB).0);
        while cluster.write(0, "db", body.clone()).await.status != 204 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    let ask = |sql: &str| {
        let query = serde_json::json!({"db": "db", "q": sql}).to_string();
        cluster.request(0, Method::POST, "/api/v3/query_sql").body(query).send()
    };
    let multiplied = (0..16)
        .fold("SELECT note AS s FROM t".to_owned(), |sql, _| format!("SELECT s || s || s AS s FROM ({sql})"));
    let aliased = format!("SELECT '{}' AS s FROM t GROUP BY s{}", "x".repeat(400_000), ", s".repeat(2000));
    for (clients, sql) in [
        (1, &*aliased),
        (4, &*multiplied),
        (8, "SELECT time, median(a), max(note) FROM t GROUP BY time, id"),
        (4, "SELECT count(*) FROM t WHERE id ~ ('\\w{100}' || note)"),
        (64, "SELECT * FROM t"),
    ] {
        // No body is read. A result that outgrows its memory may be broken off before its headers have left.
        let answers = join_all((0..clients).map(|_| ask(sql))).await;
        assert!(answers.iter().flatten().all(|answer| [200, 400, 503].contains(&answer.status().as_u16())));
        let peak = cluster.usage("node1").peak_memory as usize / MIB;
        assert!(peak <= 320, "the node used {peak} MiB for {sql:.80}");
    }
    cluster.write(0, "db", "t a=1 1").await.expect(204);
}

#[tokio::test]
async fn a_crowd_of_clients_is_served_without_keeping_all_their_connections() {
    let cluster = Fixture::start(1, &["--memory", "320MiB"]).await;
    let (mut idle, padding) = (Vec::new(), "x".repeat(60_000));
    // A long head makes each hold 76 KiB. So these are more than the 540 that may be open at once, and each client would
    // keep its own for ever.
    for _ in 0..700 {
        let client = windlass_harness::http_client();
        send(client.get(format!("{}/health", cluster.urls()[0])).header("padding", &padding))
            .await
            .expect(200);
        idle.push(client);
    }
    let metrics =
        send(cluster.request(0, Method::GET, "/metrics").header("padding", &padding)).await.expect(200);
    assert_eq!(metrics.headers["connection"], "close");
    cluster.write(0, "db", "t v=1 1").await.expect(204);
}
