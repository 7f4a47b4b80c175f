//! Puts and deletes on write channels.

use windlass_blob::s3::writes::wire::MAX_BODY_BYTES;
use windlass_blob::{Backend, BackendError, Condition, Created, StoreKind, Version};

use crate::cluster::Cluster;
use crate::noise;

#[tokio::test]
async fn a_write_on_a_channel_does_what_an_s3_request_does() {
    let cluster = Cluster::running(1).await;
    let client = cluster.client();
    client.list("", None).await.unwrap();
    for (n, len) in [0, 1, 100_000, MAX_BODY_BYTES, MAX_BODY_BYTES + 1].into_iter().enumerate() {
        let (key, body) = (format!("wal/s1/{n}"), noise(n as u64, len));
        let before = cluster.metric(0, "channel_writes").await;
        let version = client.put(&key, body.clone(), Condition::Absent).await.unwrap();
        assert_eq!(cluster.metric(0, "channel_writes").await - before, f64::from(len <= MAX_BODY_BYTES));
        let found = client.get(&key, None).await.unwrap();
        assert!(found.body == body && found.version == version);
        for wrong in [
            Condition::Absent,
            Condition::Holds(Version("\"0-1\"".into())),
            Condition::Holds(Version("x".into())),
        ] {
            assert_eq!(client.put(&key, "rival".into(), wrong).await, Err(BackendError::Precondition));
        }
        client.put(&key, "next".into(), Condition::Holds(version)).await.unwrap();
        client.delete(&key).await.unwrap();
    }
    assert_eq!(client.list("", None).await.unwrap(), []);
    assert!(matches!(
        client.put(".snapshot/x", "x".into(), Condition::Always).await,
        Err(BackendError::Refused(_))
    ));
}

/// With `--latency` a process offers no channel, as one that has been rolled back does not.
#[tokio::test]
async fn writes_go_on_while_a_process_stops_and_starts_offering_channels() {
    let mut cluster = Cluster::running(1).await;
    let bucket = cluster.bucket();
    for (round, offers) in [true, false, true].into_iter().enumerate() {
        cluster.stop(0).await;
        cluster.processes[0].flags = if offers { Vec::new() } else { vec!["--latency=1,1".into()] };
        cluster.start_all().await;
        for n in 0..3 {
            let created = bucket.create(&format!("wal/s1/{round}-{n}"), "rows".into()).await;
            assert!(matches!(created, Ok(Created::Won(_))));
        }
        assert_eq!(cluster.metric(0, "channel_writes").await > 0.0, offers);
        assert_eq!(bucket.kind() == StoreKind::Bundled, offers);
    }
}
