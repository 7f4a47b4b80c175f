//! Gets of the catalog's log, which the client has confirmed itself.

use std::time::Duration;

use nix::sys::signal::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use windlass_blob::s3::lookup::wire;
use windlass_blob::s3::{CHALLENGE_HEADER, Identity, S3};
use windlass_blob::{Backend, BackendError};

use crate::cluster::{ACCESS_KEY, Cluster, SECRET_KEY, bucket_at, eventually};
use crate::{noise, relay};

const KEY: &str = "catalog/log/1";

/// Gets until process `leader` answers on a channel.
async fn until_looked_up(cluster: &Cluster, client: &S3, leader: usize) {
    let before = cluster.metric(leader, "lookups").await;
    let looked_up = async || {
        _ = client.get(KEY, None).await;
        cluster.metric(leader, "lookups").await > before
    };
    eventually("a get is answered on a channel", looked_up).await;
}

/// A client leaves a process that stalls for a moment, which is no answer.
async fn answer<T>(ask: impl AsyncFn() -> Result<T, BackendError>) -> Result<T, BackendError> {
    let mut last = None;
    let is_answered = async || !matches!(last.insert(ask().await), Err(BackendError::Unavailable(_)));
    eventually("the store answers", is_answered).await;
    last.unwrap()
}

#[tokio::test]
async fn a_lookup_gives_what_an_s3_request_does() {
    for size in [1, 3, 5] {
        let cluster = Cluster::running(size).await;
        let (bucket, client) = (cluster.bucket(), cluster.client());
        for (n, len) in [(1, 500), (2, 0), (3, wire::MAX_BODY_BYTES + 1), (4, 3 << 20)] {
            bucket.put(&format!("catalog/log/{n}"), noise(n, len)).await.unwrap();
        }
        until_looked_up(&cluster, &client, 0).await;
        for n in 1..=5 {
            for range in [None, Some(0..26), Some(499..900), Some(600..(2 << 20) + 1)] {
                let key = format!("catalog/log/{n}");
                // A new client has not been offered a channel yet.
                let requested = answer(async || cluster.client().get(&key, range.clone()).await).await;
                match (answer(async || client.get(&key, range.clone()).await).await, requested) {
                    (Err(BackendError::Refused(_)), Err(BackendError::Refused(_))) => {}
                    (looked_up, requested) => assert!(looked_up == requested, "{key}"),
                }
            }
        }
    }
}

#[tokio::test]
async fn a_leader_that_was_replaced_behind_its_back_is_not_believed() {
    let mut cluster = Cluster::new(3);
    let cut = relay::interpose(&mut cluster).await;
    cluster.start_all().await;
    eventually("process 0 leads", async || cluster.metric(0, "leader{group=\"0\"}").await == 1.0).await;
    let client = cluster.client();
    until_looked_up(&cluster, &client, 0).await;

    cut.send_replace(Some(0));
    bucket_at(&cluster.args([1, 2])).put(KEY, "new".into()).await.unwrap();
    assert_eq!(cluster.metric(0, "leader{group=\"0\"}").await, 1.0, "it has not heard");
    let answered = async || match client.get(KEY, None).await {
        Err(BackendError::Unavailable(_)) => false,
        found => found.unwrap().body == "new",
    };
    eventually("the new leader answers", answered).await;
}

#[tokio::test]
async fn lookups_go_on_whichever_replica_is_paused() {
    let cluster = Cluster::running(3).await;
    let client = cluster.client();
    cluster.bucket().put(KEY, "x".into()).await.unwrap();
    for at in [1, 2, 0] {
        until_looked_up(&cluster, &client, 0).await;
        cluster.signal(at, Signal::SIGSTOP);
        let others = [(at + 1) % 3, (at + 2) % 3];
        let count =
            async || cluster.metric(others[0], "lookups").await + cluster.metric(others[1], "lookups").await;
        let before = count().await;
        eventually("the other two answer", async || {
            client.get(KEY, None).await.is_ok() && count().await > before
        })
        .await;
        cluster.signal(at, Signal::SIGCONT);
    }
}

/// Opens a channel by hand, and returns how many bytes the store answers the proof with.
async fn answer_to(cluster: &Cluster, identity: Identity) -> usize {
    let mut stream = TcpStream::connect(cluster.address(0)).await.unwrap();
    let request =
        format!("GET {} HTTP/1.1\r\nconnection: upgrade\r\nupgrade: {}\r\n\r\n", wire::PATH, wire::PROTOCOL);
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap().into());
    }
    let challenge = head.lines().find_map(|line| line.strip_prefix(CHALLENGE_HEADER)).unwrap();
    let proof = identity.proof(challenge.trim_start_matches(": ").as_bytes());
    stream.write_all(&[&(proof.len() as u32).to_be_bytes()[..], &proof].concat()).await.unwrap();
    stream.read(&mut [0; 64]).await.unwrap()
}

#[tokio::test]
async fn a_channel_needs_the_right_keys_and_bucket() {
    let cluster = Cluster::running(1).await;
    assert!(answer_to(&cluster, Identity::new(wire::PROTOCOL, ACCESS_KEY, SECRET_KEY, "windlass")).await > 0);
    for (access, secret, bucket) in [
        ("wrong", SECRET_KEY, "windlass"),
        (ACCESS_KEY, "wrong", "windlass"),
        (ACCESS_KEY, SECRET_KEY, "other"),
    ] {
        assert_eq!(answer_to(&cluster, Identity::new(wire::PROTOCOL, access, secret, bucket)).await, 0);
    }
}

#[tokio::test]
async fn a_store_that_stands_in_for_s3_takes_no_lookups() {
    let mut cluster = Cluster::new(1);
    cluster.processes[0].flags = vec!["--latency=2,2".into()];
    cluster.start_all().await;
    let client = cluster.client();
    for _ in 0..20 {
        assert_eq!(client.get(KEY, None).await, Err(BackendError::NotFound));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert_eq!(cluster.metric(0, "lookups").await, 0.0);
}

#[tokio::test]
async fn one_get_brings_ranges_of_many_objects() {
    let cluster = Cluster::running(1).await;
    let (bucket, key) = (cluster.bucket(), |n: u64| format!("wal/s1/{n}"));
    for n in 0..300 {
        bucket.put(&key(n), noise(n, if n == 7 { 5 << 20 } else { 1000 })).await.unwrap();
    }
    let range = |n| if n == 7 { 10..4_500_000 } else { n..n + 100 };
    let wanted: Vec<_> = (0..301).map(|n| (key(n), range(n))).collect();
    let gleaned = bucket.glean(&wanted).await;
    for ((key, range), gleaned) in wanted.into_iter().zip(gleaned) {
        assert!(gleaned == bucket.get_range(&key, range).await.unwrap(), "{key}");
    }
}
