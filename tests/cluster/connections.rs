//! Clients that are slow, silent, old or gone.

use std::time::Duration;

use futures::future::{join_all, select_all};
use hyper_util::client::legacy::connect::HttpInfo;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use windlass_harness::{Role, Signal};

use crate::support::{Fixture, send};

const EXPORT: &str = "GET /api/v3/query_sql?db=db&format=csv&q=SELECT+*+FROM+t";
const EXPORT_ROWS: usize = 100_000;

/// Sends a request's head to a node, with the token unless `headers` has another.
async fn begin(cluster: &Fixture, node: &str, line: &str, headers: &str) -> TcpStream {
    let url = cluster.process(node).unwrap().url;
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let head = format!("{line}\r\nHost: x\r\n{headers}Authorization: Bearer {}\r\n\r\n", cluster.token());
    stream.write_all(head.as_bytes()).await.unwrap();
    stream
}

async fn write(cluster: &Fixture, node: &str, lines: &str) -> TcpStream {
    let length = format!("Content-Length: {}\r\n", lines.len());
    let mut stream = begin(cluster, node, "POST /write?db=db HTTP/1.1", &length).await;
    stream.write_all(lines.as_bytes()).await.unwrap();
    stream
}

async fn status(stream: &mut TcpStream) -> String {
    let mut line = [0; 12];
    stream.read_exact(&mut line).await.unwrap();
    String::from_utf8_lossy(&line).into()
}

/// Writes an export that is larger than any buffer on its way, and returns its owner and another node.
async fn fill(cluster: &Fixture) -> (String, String) {
    for first in (0..EXPORT_ROWS).step_by(10_000) {
        let lines: String =
            (first..first + 10_000).map(|at| format!("t note=\"{at:0>500}\" {at}\n")).collect();
        cluster.post(0, "/write?db=db", lines).await.expect(204);
    }
    let shards = cluster.sql(0, "db", "SELECT owner FROM system.shards").await.expect(200).json();
    let owner = shards[0]["owner"].as_str().unwrap().to_owned();
    let other = cluster.names(Role::Node).into_iter().find(|node| *node != owner).unwrap();
    (owner, other)
}

#[tokio::test]
async fn a_write_is_dropped_if_its_client_has_gone_and_answered_if_it_has_only_finished_sending() {
    let cluster = Fixture::start(1, &[]).await;
    cluster.write(0, "db", "t v=0 0").await.expect(204);
    cluster.pause("node1").unwrap();
    for at in 1..=20 {
        drop(write(&cluster, "node1", &format!("t v=1 {at}")).await);
    }
    let mut waiting = write(&cluster, "node1", "t v=2 21").await;
    let mut asking = begin(&cluster, "node1", "GET /api/v3/query_sql?db=db&q=SELECT+1 HTTP/1.1", "").await;
    for stream in [&mut waiting, &mut asking] {
        stream.shutdown().await.unwrap();
    }
    cluster.resume("node1").unwrap();
    assert_eq!([status(&mut waiting).await, status(&mut asking).await], ["HTTP/1.1 204", "HTTP/1.1 200"]);
    assert_eq!(cluster.count(0, "db", "t").await, 2);
}

#[tokio::test]
async fn a_large_body_is_read_to_its_end_wherever_it_pauses_and_so_is_a_small_one_after_it() {
    let cluster = Fixture::start(1, &[]).await;
    let lines: String = (0..4_000).map(|at| format!("t note=\"{at:0>500}\" {at}\n")).collect();
    let length = format!("Content-Length: {}\r\n", lines.len());
    for held_back in [1, 100_000, 255_000, 400_000, 660_000] {
        let mut stream = begin(&cluster, "node1", "POST /write?db=db HTTP/1.1", &length).await;
        let (first, rest) = lines.as_bytes().split_at(lines.len() - held_back);
        stream.write_all(first).await.unwrap();
        sleep(Duration::from_millis(50)).await;
        stream.write_all(rest).await.unwrap();
        assert_eq!(status(&mut stream).await, "HTTP/1.1 204");
        stream.write_all(b"GET /health HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n").await.unwrap();
        let mut answers = String::new();
        stream.read_to_string(&mut answers).await.unwrap();
        assert!(answers.contains("HTTP/1.1 200"), "{answers}");
    }
    assert_eq!(cluster.count(0, "db", "t").await, 4_000);
}

#[tokio::test]
async fn an_export_over_http_1_0_ends_in_a_reset_unless_it_is_whole() {
    let cluster = Fixture::start(3, &[]).await;
    let (owner, asked) = fill(&cluster).await;
    for victim in [None, Some(&owner), Some(&asked)] {
        cluster.count(0, "db", "t").await;
        let (mut export, mut text) =
            (begin(&cluster, &asked, &format!("{EXPORT} HTTP/1.0"), "").await, Vec::new());
        assert_eq!(status(&mut export).await, "HTTP/1.0 200");
        if let Some(victim) = victim {
            cluster.kill(victim).await.unwrap();
        }
        let ended = export.read_to_end(&mut text).await;
        let rows = text.split(|byte| *byte == b'\n').filter(|line| line.len() > 500).count();
        assert_eq!((ended.is_ok(), rows == EXPORT_ROWS), (victim.is_none(), victim.is_none()), "{victim:?}");
        if let Some(victim) = victim {
            cluster.launch(victim).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_stopping_node_waits_for_a_long_export_whether_it_was_asked_or_owns_the_rows() {
    let cluster = Fixture::start(3, &[]).await;
    let (owner, asked) = fill(&cluster).await;
    let mut export = begin(&cluster, &asked, &format!("{EXPORT} HTTP/1.1"), "").await;
    assert_eq!(status(&mut export).await, "HTTP/1.1 200");
    [&owner, &asked].into_iter().for_each(|node| cluster.signal(node, Signal::SIGTERM).unwrap());
    for _ in 0..25 {
        export.read_exact(&mut vec![0; 1 << 20]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    let mut rest = Vec::new();
    export.read_to_end(&mut rest).await.unwrap();
    assert!(rest.ends_with(b"\r\n0\r\n\r\n"), "the export was cut off");
    for node in [&owner, &asked] {
        cluster.wait_exit(node).await.unwrap();
    }
}

async fn node_with_room_for_128_connections() -> Fixture {
    let cluster = Fixture::start(1, &[]).await;
    let limited = ["/bin/sh", "-c", "ulimit -n 256 && exec \"$@\"", "sh"].map(String::from);
    cluster.edit("node1", |node| drop(node.argv.splice(..0, limited))).unwrap();
    cluster.restart("node1").await.unwrap();
    cluster
}

#[tokio::test]
async fn silent_connections_make_way_and_the_node_keeps_descriptors_for_itself() {
    let cluster = node_with_room_for_128_connections().await;
    let mut silent = Vec::new();
    for _ in 0..300 {
        silent.push(TcpStream::connect(cluster.urls()[0].trim_start_matches("http://")).await.unwrap());
    }
    assert_eq!(status(&mut write(&cluster, "node1", "t v=1 1").await).await, "HTTP/1.1 204");
    assert_eq!(silent[0].read(&mut [0]).await.unwrap(), 0);
    assert_eq!(cluster.count(0, "db", "t").await, 1);
}

/// Writes a line over an open connection, and returns the head of the answer.
async fn write_again(cluster: &Fixture, stream: &mut TcpStream) -> String {
    let head = format!("Host: x\r\nContent-Length: 7\r\nAuthorization: Bearer {}", cluster.token());
    stream
        .write_all(format!("POST /write?db=db HTTP/1.1\r\n{head}\r\n\r\nt v=1 1").as_bytes())
        .await
        .unwrap();
    let mut answer = Vec::new();
    while !answer.ends_with(b"\r\n\r\n") {
        assert_ne!(stream.read_buf(&mut answer).await.unwrap(), 0);
    }
    assert!(answer.starts_with(b"HTTP/1.1 204"));
    String::from_utf8(answer).unwrap()
}

async fn connect(cluster: &Fixture) -> TcpStream {
    TcpStream::connect(cluster.urls()[0].trim_start_matches("http://")).await.unwrap()
}

#[tokio::test]
async fn near_its_limit_a_node_closes_spare_connections_and_keeps_busy_ones() {
    let cluster = node_with_room_for_128_connections().await;
    let (mut seldom, mut spares) = (connect(&cluster).await, Vec::new());
    write_again(&cluster, &mut seldom).await;
    sleep(Duration::from_secs(3)).await;
    write_again(&cluster, &mut seldom).await;
    for _ in 0..113 {
        spares.push(connect(&cluster).await);
    }
    let answers = join_all(spares.iter_mut().map(|spare| write_again(&cluster, spare))).await;
    assert!(answers.iter().all(|answer| !answer.contains("connection: close")));
    let mut busy = spares.pop().unwrap();
    let work = async {
        while !write_again(&cluster, &mut busy).await.contains("connection: close") {
            sleep(Duration::from_millis(50)).await;
        }
    };
    let closes = spares.iter_mut().map(|spare| Box::pin(spare.read_u8()));
    tokio::select! {
        () = work => panic!("the busy connection was closed"),
        closed = timeout(Duration::from_secs(60), select_all(closes)) => assert!(closed.unwrap().0.is_err()),
    }
    write_again(&cluster, &mut seldom).await;
}

#[tokio::test]
async fn the_smallest_node_keeps_the_connections_of_hundreds_of_devices() {
    let cluster = Fixture::start(1, &["--memory", "320MiB"]).await;
    let mut devices = Vec::new();
    for _ in 0..800 {
        devices.push(connect(&cluster).await);
    }
    for _ in 0..3 {
        let answers = join_all(devices.iter_mut().map(|device| write_again(&cluster, device))).await;
        assert!(answers.iter().all(|answer| !answer.contains("connection: close")));
    }
}

#[tokio::test]
async fn unfinished_heads_take_no_more_than_the_memory_for_connections() {
    let cluster = Fixture::start(1, &["--memory", "320MiB"]).await;
    let mut strangers = Vec::new();
    for _ in 0..900 {
        strangers.push(connect(&cluster).await);
    }
    let head = format!("GET /health HTTP/1.1\r\npadding: {}", "x".repeat(60_000));
    for stranger in &mut strangers {
        _ = stranger.write_all(head.as_bytes()).await;
    }
    write_again(&cluster, &mut connect(&cluster).await).await;
    let metrics = cluster.get(0, "/metrics").await.expect(200).text;
    let held = metrics.lines().find_map(|line| line.strip_prefix("windlass_connection_bytes ")).unwrap();
    assert!(held.parse::<usize>().unwrap() <= 46 << 20, "{held} bytes, where all would take 67 MiB");
}

#[tokio::test]
async fn senders_are_asked_to_connect_anew_once_a_node_has_come_back() {
    let cluster = Fixture::start(2, &[]).await;
    let mut plain = connect(&cluster).await;
    write_again(&cluster, &mut plain).await;
    let multiplexed =
        reqwest::Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge().build().unwrap();
    let write = async || {
        let request = multiplexed.post(format!("{}/write?db=db", cluster.urls()[0]));
        let answer = request.bearer_auth(cluster.token()).body("t v=1 1").send().await.unwrap();
        assert_eq!(answer.status(), 204);
        answer.extensions().get::<HttpInfo>().unwrap().local_addr()
    };
    let first = write().await;
    sleep(Duration::from_secs(2)).await;
    cluster.restart("node2").await.unwrap();
    let moves = async {
        while !write_again(&cluster, &mut plain).await.contains("connection: close") {
            sleep(Duration::from_millis(200)).await;
        }
        while write().await == first {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(Duration::from_secs(120), moves).await.unwrap();
    assert!(!write_again(&cluster, &mut connect(&cluster).await).await.contains("connection: close"));
}

#[tokio::test]
async fn a_refusal_comes_before_the_body_and_the_body_is_still_taken() {
    let cluster = Fixture::start(1, &[]).await;
    let too_large = "Content-Length: 40000000\r\n";
    let mut expecting = begin(
        &cluster,
        "node1",
        "POST /write?db=db HTTP/1.1",
        &format!("{too_large}Expect: 100-continue\r\n"),
    )
    .await;
    assert_eq!(status(&mut expecting).await, "HTTP/1.1 413");
    for closing in ["", "Connection: close\r\n"] {
        let mut slow =
            begin(&cluster, "node1", "POST /write?db=db HTTP/1.1", &format!("{too_large}{closing}")).await;
        assert_eq!(status(&mut slow).await, "HTTP/1.1 413");
        slow.write_all(&vec![b'\n'; 40_000_000]).await.unwrap();
    }
}

#[tokio::test]
async fn older_clients_can_start_and_are_not_told_to_resend_bad_lines() {
    let cluster = Fixture::start(1, &[]).await;
    cluster.post(0, "/write?db=db", "\n").await.expect(204);
    let login = cluster.anonymous(0, reqwest::Method::POST, "/api/v2/write?bucket=db");
    send(login.header("authorization", format!("Token me:{}", cluster.token())).body("t v=1"))
        .await
        .expect(204);
    let health = cluster.anonymous(0, reqwest::Method::GET, "/health").header("accept", "application/json");
    assert_eq!(send(health).await.json()["status"], "pass");

    let refusal = cluster.post(0, "/write?db=db", "t v=\"database not found\"").await.expect(400).json();
    assert!(!refusal["error"].as_str().unwrap().contains("database not found"), "{refusal}");
    assert_eq!(refusal["data"]["original_line"], "t v=\"database not found\"");
}

#[tokio::test]
async fn a_node_outlives_sighup_and_a_spoiled_folder_but_founds_no_cluster_from_one() {
    let mut cluster = Fixture::start(1, &[]).await;
    cluster.processes().iter().for_each(|process| cluster.signal(&process.name, Signal::SIGHUP).unwrap());
    cluster.write(0, "db", "t v=1 1").await.expect(204);
    let spoil =
        |cluster: &Fixture| std::fs::write(cluster.process("node1").unwrap().dir.join("cluster-id"), [0; 37]);

    cluster.kill("node1").await.unwrap();
    spoil(&cluster).unwrap();
    cluster.launch("node1").await.unwrap();
    assert_eq!(cluster.count(0, "db", "t").await, 1);

    cluster.stop().await.unwrap();
    spoil(&cluster).unwrap();
    cluster.start_empty_store().await;
    let refusal = cluster.launch("node1").await.unwrap_err();
    assert!(format!("{refusal:#}").contains("cluster-id"), "{refusal:#}");
}
