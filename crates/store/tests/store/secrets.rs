//! Rotating the keys and the replica secret, and the encryption that is keyed from them.

use std::cell::Cell;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Backend, BackendError, Bucket};

use crate::cluster::{ACCESS_KEY, Cluster, SECRET_KEY, bucket_at, eventually, reserve_port};
use crate::noise;

/// Uses channels, and S3 requests with a body and without.
async fn use_every_way(bucket: &Bucket, rows: &[u8]) {
    for (key, copies) in [("catalog/log/1", 1), ("wal/s1/1", 1), ("shard/1/large", (3 << 20) / rows.len())] {
        bucket.put(key, rows.repeat(copies).into()).await.unwrap();
        assert_eq!(bucket.get_range(key, 0..rows.len() as u64).await.unwrap().unwrap(), rows);
        bucket.delete(key).await.unwrap();
    }
}

#[tokio::test]
async fn every_secret_rotates_in_two_rolls_with_no_failed_request() {
    for new_access in [ACCESS_KEY, "next-access"] {
        let mut cluster = Cluster::running(3).await;
        let new = [new_access, "the-next-secret-key", "the-next-replica-secret"].map(String::from);
        let old = [ACCESS_KEY, SECRET_KEY, &cluster.processes[0].replica_secret].map(String::from);
        let both = [0, 1, 2]
            .map(|at| if new[at] == old[at] { new[at].clone() } else { format!("{},{}", new[at], old[at]) });
        let args = cluster.args(0..3);
        let with = |[access, secret, _]: &[String; 3]| S3Args {
            access_key: Some(access.clone()),
            secret_key: Some(secret.clone()),
            ..args.clone()
        };
        for (from, to) in [(&old, &both), (&both, &new)] {
            // Nodes may be rolled before the store or after it.
            let (clients, done) = ([from, to].map(|keys| bucket_at(&with(keys))), Cell::new(false));
            let roll = async {
                for at in 0..3 {
                    cluster.stop(at).await;
                    let process = &mut cluster.processes[at];
                    [process.access_key, process.secret_key, process.replica_secret] = to.clone();
                    cluster.start_all().await;
                }
                done.set(true);
            };
            let work = async {
                while !done.get() {
                    for client in &clients {
                        use_every_way(client, b"rows").await;
                    }
                    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                }
            };
            tokio::join!(roll, work);
        }
        assert!(matches!(S3::new(&with(&old)).unwrap().list("", None).await, Err(BackendError::Refused(_))));
    }
}

/// Relays to `to` from and at another address than the caller's, as if across a network, and keeps all that passes.
async fn tap(to: String, seen: Arc<Mutex<Vec<u8>>>) -> String {
    let (port, lock) = reserve_port();
    let listener = TcpListener::bind(("127.0.0.2", port)).await.unwrap();
    tokio::spawn(async move {
        let _lock = lock;
        while let Ok((near, _)) = listener.accept().await {
            let far = tokio::net::TcpSocket::new_v4().unwrap();
            far.bind("127.0.0.2:0".parse().unwrap()).unwrap();
            let Ok(far) = far.connect(to.parse().unwrap()).await else { continue };
            let [near, far] =
                [near, far].map(|it: TcpStream| it.set_nodelay(true).map(|()| it.into_split()).unwrap());
            for (mut from, mut to) in [(near.0, far.1), (far.0, near.1)] {
                let seen = seen.clone();
                tokio::spawn(async move {
                    let mut piece = Vec::with_capacity(1 << 16);
                    while from.read_buf(&mut piece).await.is_ok_and(|n| n > 0)
                        && to.write_all(&piece).await.is_ok()
                    {
                        seen.lock().append(&mut piece);
                    }
                });
            }
        }
    });
    format!("127.0.0.2:{port}")
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn links_between_machines_are_encrypted_with_no_certificate() {
    let (mut cluster, seen) = (Cluster::new(3), Arc::<Mutex<Vec<u8>>>::default());
    let mut addresses = Vec::new();
    for at in 0..3 {
        addresses.push(tap(cluster.address(at), seen.clone()).await);
    }
    cluster.peers = addresses.join(",");
    cluster.start_all().await;
    let args =
        S3Args { endpoints: addresses.iter().map(|it| format!("http://{it}")).collect(), ..cluster.args([]) };
    let (early, rows) = (bucket_at(&args), noise(1, 40));
    let is_readable_with = async |bucket: &Bucket| {
        seen.lock().clear();
        use_every_way(bucket, &rows).await;
        memchr::memmem::find(&seen.lock(), &rows).is_some()
    };
    eventually("the level has risen, and open links are replaced", async || !is_readable_with(&early).await)
        .await;
    for _ in 0..5 {
        assert!(!is_readable_with(&bucket_at(&args)).await);
    }
    let stranger = S3::new(&S3Args { secret_key: Some("not-the-secret-key".into()), ..args }).unwrap();
    assert!(matches!(stranger.list("", None).await, Err(BackendError::Refused(_))));
}
