//! Segments in a second bucket: MinIO if `WINDLASS_MINIO` is set, and otherwise a stand-in.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::process::Command;
use windlass_base::Env;
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Bucket, pairing};
use windlass_harness::{Minio, Options, Role, Signal};

use crate::repairing::{bucket_of, segments_in, windlass};
use crate::support::{BINARY, Fixture, minio, run};

pub async fn segment_store() -> (Minio, Bucket) {
    let server = match minio() {
        Some(binary) => Minio::start(&binary).await.unwrap(),
        None => Minio::stand_in(BINARY.as_ref()).await.unwrap(),
    };
    let args = S3Args::new(vec![server.s3.url.clone()], &server.s3.access_key, &server.s3.secret_key);
    (server, Bucket::new(&Env::system(), Arc::new(S3::new(&args).unwrap())))
}

/// One node, whose main bucket is on the bundled store unless `main` is a MinIO binary.
pub async fn start(main: Option<PathBuf>, server: &Minio, flags: &[&str]) -> Fixture {
    let serve_flags = ["--grace", "0s"].iter().chain(flags).map(|flag| flag.to_string()).collect();
    let env = server.s3.as_segment_store();
    let cluster = Fixture::on(main, Options { nodes: 1, serve_flags, env, ..Options::new(BINARY) }).await;
    for node in cluster.names(Role::Node) {
        let log = cluster.process(&node).unwrap().log;
        let is_tiered =
            async || std::fs::read_to_string(&log).unwrap().contains("segments go to the segment store");
        eventually("the segment store is in use", is_tiered).await;
    }
    cluster
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !holds().await {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn write_and_flush(cluster: &Fixture, database: &str, time: u64) {
    cluster.write(0, database, format!("t v=1 {time}")).await.expect(204);
    for node in 0..cluster.urls().len() {
        cluster.post(node, "/api/node/flush", "").await.expect(200);
    }
}

async fn count(bucket: &Bucket) -> usize {
    segments_in(bucket, "shard/").await.len()
}

/// Takes effect at the node's next start.
fn give(cluster: &Fixture, node: &str, variables: BTreeMap<String, String>) {
    let edit = |process: &mut windlass_harness::Process| {
        process.env.insert("WINDLASS_SEGMENT_STORE".into(), String::new());
        process.env.extend(variables);
    };
    cluster.edit(node, edit).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_cluster_moves_its_segments_to_minio_once_every_node_can_reach_it() {
    let cluster = Fixture::start(2, &["--grace", "0s"]).await;
    let ((server, far), (other, _), near) =
        (segment_store().await, segment_store().await, bucket_of(&cluster));
    for database in ["a", "b", "dropped"] {
        write_and_flush(&cluster, database, 1).await;
    }
    for (node, server) in [("node1", &server), ("node2", &other)] {
        give(&cluster, node, server.s3.as_segment_store());
        cluster.restart(node).await.unwrap();
        // Alone, the first node would be free to choose.
        if node == "node1" {
            cluster.add_node().await.unwrap();
            give(&cluster, "node3", BTreeMap::new());
            cluster.restart("node3").await.unwrap();
        }
    }
    give(&cluster, "node3", server.s3.as_segment_store());
    cluster.restart("node3").await.unwrap();
    let waits =
        async || cluster.process("node3").unwrap().log_tail().contains("node2 has no --segment-store");
    eventually("it names the node that disagrees", waits).await;
    assert_eq!((count(&near).await, count(&far).await), (3, 0));

    give(&cluster, "node2", server.s3.as_segment_store());
    cluster.restart("node2").await.unwrap();
    eventually("the segments have moved", async || count(&near).await == 0).await;
    assert_eq!(count(&far).await, 3);
    write_and_flush(&cluster, "a", 2).await;
    assert_eq!(count(&near).await, 0);

    cluster.stop().await.unwrap();
    for store in cluster.names(Role::Store) {
        cluster.spawn(&store).unwrap();
    }
    let (node, unused) = (cluster.process("node1").unwrap(), segment_store().await.0);
    let main = ["", "_ACCESS_KEY", "_SECRET_KEY"].map(|end| {
        let value =
            node.env.get(&format!("WINDLASS_STORE{end}")).map(String::as_str).or(node.flag("--store"));
        (format!("WINDLASS_SEGMENT_STORE{end}"), value.unwrap().to_owned())
    });
    for variables in [BTreeMap::new(), other.s3.as_segment_store(), unused.s3.as_segment_store(), main.into()]
    {
        give(&cluster, "node1", variables);
        let refusal = match cluster.launch("node1").await {
            Err(refusal) => refusal.to_string(),
            // The segment store was slow to answer.
            Ok(()) => cluster.wait_exit("node1").await.map(|()| node.log_tail()).unwrap(),
        };
        assert!(refusal.contains(&format!("keeps its segments in {}/windlass", server.s3.url)), "{refusal}");
        assert!(windlass(&cluster, &["verify"]).await.failed().contains("keeps its segments in"));
    }
    give(&cluster, "node1", server.s3.as_segment_store());
    for node in cluster.names(Role::Node) {
        cluster.wipe(&node).unwrap();
        cluster.launch(&node).await.unwrap();
    }
    assert_eq!((cluster.count(0, "a", "t").await, cluster.count(1, "b", "t").await), (2, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_main_bucket_is_refused_as_its_own_segment_store() {
    let cluster = Fixture::start(1, &["--grace", "0s"]).await;
    write_and_flush(&cluster, "db", 1).await;
    cluster.drain("node1").await.unwrap();
    let node = cluster.process("node1").unwrap();
    let by_another_name = node.flag("--store").unwrap().replace("127.0.0.1", "localhost");
    let keys = ["_ACCESS_KEY", "_SECRET_KEY"].map(|end| {
        (format!("WINDLASS_SEGMENT_STORE{end}"), node.env[&format!("WINDLASS_STORE{end}")].clone())
    });
    give(
        &cluster,
        "node1",
        keys.into_iter().chain([("WINDLASS_SEGMENT_STORE".into(), by_another_name)]).collect(),
    );
    cluster.spawn("node1").unwrap();
    cluster.wait_exit("node1").await.unwrap();
    assert!(node.log_tail().contains("give --segment-store an empty bucket"), "{}", node.log_tail());
    assert_eq!(count(&bucket_of(&cluster)).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn while_minio_is_away_writes_go_on_to_the_bound_and_nodes_restart_and_stay() {
    let (server, far) = segment_store().await;
    let flags = ["--memory", "320MiB", "--segment-backlog", "4MiB", "--flush-interval", "1s"];
    let cluster = start(None, &server, &flags).await;
    let near = bucket_of(&cluster);
    server.signal(Signal::SIGSTOP);
    write_and_flush(&cluster, "db", 0).await;
    assert_eq!(count(&near).await, 1);
    cluster.restart("node1").await.unwrap();
    assert_eq!(cluster.count(0, "db", "t").await, 1);
    let member = cluster.get(0, "/api/cluster").await.json()["nodes"].clone();

    let (mut rows, noise) = (1, Env::seeded(1));
    loop {
        let text = |_| format!("{:016x}", noise.random());
        let line = |n| format!("t s=\"{}\" {}\n", String::from_iter((0..250).map(text)), rows + n);
        let answer = cluster.write(0, "db", String::from_iter((0..500).map(line))).await;
        if answer.status != 204 {
            assert!(answer.expect(503).headers.contains_key("retry-after"));
            break;
        }
        rows += 500;
        assert!(rows < 500_000, "there is no bound");
    }
    let waiting: u64 = near.list("shard/", None).await.unwrap().iter().map(|it| it.size).sum();
    assert!(rows > 2000 && waiting < 5 << 20, "{rows} rows, and {waiting} bytes wait");
    cluster.get(0, "/ready").await.expect(200);

    server.signal(Signal::SIGCONT);
    eventually("writes are taken", async || cluster.write(0, "db", "t v=1 0").await.status == 204).await;
    eventually("the backlog has moved", async || count(&near).await == 0).await;
    assert!(count(&far).await > 0);
    assert_eq!(cluster.count(0, "db", "t").await, rows);
    assert_eq!(cluster.get(0, "/api/cluster").await.json()["nodes"], member);
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_restore_verify_and_repair_cover_the_segments_in_minio() {
    lose_and_restore(None).await;
    if minio().is_some() {
        lose_and_restore(minio()).await;
    }
}

async fn lose_and_restore(main: Option<PathBuf>) {
    let (server, far) = segment_store().await;
    let mut cluster = start(main, &server, &[]).await;
    let backup = cluster.dir().join("backup").display().to_string();
    for database in ["a", "b"] {
        write_and_flush(&cluster, database, 1).await;
    }
    cluster.write(0, "a", "t v=1 2").await.expect(204);
    run(Command::new(BINARY).args(["backup", &backup, "--dir"]).arg(cluster.dir()), b"").await.ok();
    assert!(windlass(&cluster, &["verify", "--backup", &backup]).await.ok().contains("2 segments"));

    let lost = segments_in(&far, "shard/").await.remove(0);
    far.delete(&lost).await.unwrap();
    assert!(windlass(&cluster, &["verify", "--quick"]).await.stdout.contains(&format!("{lost} is missing")));
    assert!(windlass(&cluster, &["backup", &format!("{backup}2")]).await.failed().contains(&lost));
    windlass(&cluster, &["backup", &backup]).await.ok();
    windlass(&cluster, &["repair", "--backup", &backup]).await.ok();
    assert_eq!(count(&far).await, 2);
    for (bucket, key) in [(&far, pairing::MARK), (&bucket_of(&cluster), pairing::PAIRING)] {
        bucket.delete(key).await.unwrap();
        assert!(windlass(&cluster, &["verify"]).await.failed().contains("windlass repair"));
        assert!(windlass(&cluster, &["repair"]).await.ok().contains(&format!("{key}: rebuilt")));
        windlass(&cluster, &["verify"]).await.ok();
    }

    // Into two new buckets, and then into one.
    let (new_server, new_far) = segment_store().await;
    for (variables, in_each) in [(new_server.s3.as_segment_store(), (0, 2)), (BTreeMap::new(), (2, 2))] {
        for process in cluster.processes().iter().rev() {
            cluster.kill(&process.name).await.unwrap();
        }
        cluster.start_empty_store().await;
        cluster.wipe("node1").unwrap();
        give(&cluster, "node1", server.s3.as_segment_store());
        assert!(windlass(&cluster, &["restore", &backup]).await.failed().contains("an empty bucket"));
        give(&cluster, "node1", variables);
        windlass(&cluster, &["restore", &backup]).await.ok();
        let segments = (count(&bucket_of(&cluster)).await, count(&new_far).await.min(2));
        assert_eq!(segments, in_each);
        cluster.launch("node1").await.unwrap();
        assert_eq!((cluster.count(0, "a", "t").await, cluster.count(0, "b", "t").await), (2, 1));
    }
}
