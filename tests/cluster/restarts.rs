//! Restarts, planned and not, and the cordons that prepare for them.

use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use reqwest::Method;
use tokio::time::{sleep, timeout};
use windlass_harness::{Options, Signal};

use crate::support::{BINARY, Fixture, send};

const DATABASES: usize = 6;

/// Adds one row and one new column to each database.
async fn write_round(cluster: &Fixture, round: u64) {
    for database in 0..DATABASES {
        cluster.write(database, &format!("db{database}"), format!("t f{round}=1 {round}")).await.expect(204);
    }
}

async fn assert_rounds(cluster: &Fixture, rounds: u64) {
    for database in 0..DATABASES {
        assert_eq!(cluster.count(database + 1, &format!("db{database}"), "t").await, rounds);
    }
}

#[tokio::test]
async fn up_reopens_its_data_after_a_stop_and_after_a_crash() {
    let cluster = Fixture::start(3, &[]).await;
    let mode = std::fs::metadata(cluster.dir().join("cluster.json")).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0);

    write_round(&cluster, 1).await;
    // `up` must also stop a process that it did not start.
    cluster.restart("node2").await.unwrap();
    cluster.stop().await.unwrap();
    assert!(cluster.processes().iter().all(|process| !cluster.is_running(&process.name)));
    cluster.reopen().await.unwrap();
    assert_rounds(&cluster, 1).await;

    write_round(&cluster, 2).await;
    cluster.reopen().await.unwrap();
    assert_rounds(&cluster, 2).await;
}

#[tokio::test]
async fn a_killed_node_loses_nothing_with_its_disk_and_another_can_be_added() {
    let cluster = Fixture::start(3, &[]).await;
    write_round(&cluster, 1).await;
    cluster.kill("node1").await.unwrap();
    cluster.wipe("node1").unwrap();
    for database in 0..DATABASES {
        assert_eq!(cluster.count(1, &format!("db{database}"), "t").await, 1);
    }
    cluster.launch("node1").await.unwrap();
    cluster.add_node().await.unwrap();
    write_round(&cluster, 2).await;
    assert_rounds(&cluster, 2).await;
}

#[tokio::test]
async fn a_draining_node_is_not_ready_but_still_serves() {
    let cluster = Fixture::start(2, &["--grace", "1h"]).await;
    write_round(&cluster, 1).await;
    cluster.signal("node1", Signal::SIGTERM).unwrap();
    while cluster.get(0, "/ready").await.status == 200 {}
    write_round(&cluster, 2).await;
    assert_rounds(&cluster, 2).await;
    assert_eq!(cluster.get(0, "/health").await.expect(200).headers["connection"], "close");
}

/// Writes and reads back through whichever nodes say they are ready. Any failed request fails the test.
async fn keep_busy(cluster: &Fixture, database: usize, done: &AtomicBool) {
    let (name, mut rows) = (format!("db{database}"), 0);
    for node in database.. {
        if done.load(Relaxed) {
            break;
        }
        let ready = async || {
            cluster
                .anonymous(node, Method::GET, "/ready")
                .send()
                .await
                .is_ok_and(|answer| answer.status() == 200)
        };
        if ready().await {
            rows += 1;
            cluster.write(node, &name, format!("t f{}=1 {rows}", rows / 10)).await.expect(204);
        }
        if rows > 0 && ready().await {
            assert_eq!(cluster.count(node, &name, "t").await, rows);
        }
    }
    assert!(rows > 0);
}

#[tokio::test]
async fn a_roll_restarts_every_process_and_fails_no_request() {
    let cluster = Fixture::start(3, &[]).await;
    let pids =
        || cluster.processes().iter().map(|process| process.running_pid().unwrap()).collect::<Vec<_>>();
    let (before, done) = (pids(), AtomicBool::new(false));
    let roll = async {
        let ran = cluster.command(&["upgrade", "roll", "--dir", ".", "--window", "2s"], b"").await;
        done.store(true, Relaxed);
        ran.ok()
    };
    let (progress, _) =
        tokio::join!(roll, join_all((0..4).map(|database| keep_busy(&cluster, database, &done))));
    assert!(progress.contains("[3/3]"), "{progress}");
    assert!(pids().iter().all(|pid| !before.contains(pid)));
}

async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(120), wait).await.expect(what);
}

async fn groups_led_by(cluster: &Fixture, store: &str) -> usize {
    let url = format!("{}/metrics", cluster.process(store).unwrap().url);
    let metrics = send(cluster.client().request(Method::GET, url)).await.expect(200).text;
    metrics.lines().filter(|it| it.starts_with("windlass_store_leader{") && it.ends_with(" 1")).count()
}

#[tokio::test]
async fn a_cordon_empties_a_zone_or_a_node_and_fails_no_request() {
    let cluster = Fixture::on(None, Options { zones: Some(3), ..Options::new(BINARY) }).await;
    cluster.write(0, "kept", "t v=1 1").await.expect(204);
    let owner = async || {
        let shards = cluster.sql(0, "kept", "SELECT owner FROM system.shards").await.expect(200).json();
        shards[0]["owner"].as_str().unwrap_or_default().to_owned()
    };
    let done = AtomicBool::new(false);
    let cordons = async {
        assert!(cluster.typed("cordon d").await.failed().contains("no node or zone"));
        until("zone a leads", async || groups_led_by(&cluster, "store1").await > 0).await;
        cluster.typed("cordon a").await.ok();
        assert_eq!(groups_led_by(&cluster, "store1").await, 0);
        // It is refused while the last node is sidelined for a stall.
        until("node2 is emptied", async || cluster.typed("cordon node2").await.succeeded).await;
        until("node3 has the work", async || owner().await == "node3").await;
        for node in [0, 1] {
            until("it is not ready", async || cluster.get(node, "/ready").await.status == 503).await;
        }
        assert!(cluster.typed("cordon c").await.failed().contains("could take its work"));
        assert!(cluster.typed("uncordon node1").await.failed().contains("with its zone"));

        cluster.typed("uncordon a").await.ok();
        until("zone c is emptied", async || cluster.typed("cordon c").await.succeeded).await;
        until("node1 has the work", async || owner().await == "node1").await;
        until("node1 is ready", async || cluster.get(0, "/ready").await.status == 200).await;
        done.store(true, Relaxed);
    };
    tokio::join!(cordons, join_all((0..3).map(|database| keep_busy(&cluster, database, &done))));
    assert_eq!(cluster.count(1, "kept", "t").await, 1);
}

#[tokio::test]
async fn a_local_roll_into_a_broken_binary_is_turned_back_and_the_next_roll_starts_what_is_down() {
    let cluster = Fixture::start(3, &["--grace", "0s"]).await;
    write_round(&cluster, 1).await;
    let broken = cluster.dir().join("broken");
    std::fs::write(&broken, "#!/bin/sh\necho windlass cannot start\n").unwrap();
    std::fs::set_permissions(&broken, std::fs::Permissions::from_mode(0o755)).unwrap();
    let old = cluster.dir().join("old");
    std::fs::copy(&broken, &old)
        .and_then(|_| std::fs::write(&old, "#!/bin/sh\necho windlass 0.2.0\n"))
        .unwrap();
    assert!(cluster.typed("upgrade roll --dir . --binary old").await.failed().contains("has only level 31"));
    assert!(cluster.processes().iter().all(|process| process.running_pid().is_some()));
    assert!(cluster.typed("upgrade roll --dir . --binary broken").await.failed().contains("cannot start"));
    assert!(cluster.processes().iter().all(|process| process.running_pid().is_some()));

    cluster.drain("node2").await.unwrap();
    let progress =
        cluster.command(&["upgrade", "roll", "--dir", ".", "--no-judge", "--binary", BINARY], b"").await.ok();
    assert!(progress.contains("was down") && progress.contains("[3/3]"), "{progress}");
    assert_rounds(&cluster, 1).await;
}

#[tokio::test]
async fn rows_that_outlived_two_owners_are_tried_in_a_child_process_and_served() {
    let cluster = Fixture::start(1, &[]).await;
    write_round(&cluster, 1).await;
    for crashes in 1..=2 {
        assert_rounds(&cluster, 1).await;
        cluster.kill("node1").await.unwrap();
        cluster.launch("node1").await.unwrap();
        assert_rounds(&cluster, 1).await;
        let metrics =
            cluster.client().get(format!("{}/metrics", cluster.urls()[0])).bearer_auth(cluster.token());
        let metrics = metrics.send().await.unwrap().text().await.unwrap();
        assert_eq!(metrics.contains("windlass_row_trials_total"), crashes == 2);
    }
    let log = std::fs::read_to_string(cluster.process("node1").unwrap().log).unwrap();
    assert!(!log.contains("cannot start a process"), "{log}");
}
