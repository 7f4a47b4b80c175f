//! What Windlass needs of any store, checked alike against each.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use windlass_base::Env;
use windlass_blob::s3::S3;
use windlass_blob::{Backend, BackendError, Bucket, Condition, Created, MemoryBackend, Swapped};

use crate::cluster::Cluster;
use crate::in_turn::InTurn;
use crate::minio::Minio;
use crate::noise;

pub async fn conform(store: Arc<dyn Backend>) {
    conditions(&*store).await;
    ranges(&*store).await;
    listings(&*store).await;
    races(Bucket::new(&Env::seeded(0), store)).await;
}

async fn conditions(store: &dyn Backend) {
    for key in ["catalog/log/1", "shard/1/manifest", "top", "odd/a b+c&d=é/x"] {
        let put = async |body: &'static str, condition| {
            let outcome = store.put(key, body.into(), condition).await;
            // MinIO hangs up after refusing a put, without saying so. This request takes that failure.
            _ = store.get(key, None).await;
            outcome
        };
        assert_eq!(store.get(key, None).await, Err(BackendError::NotFound));
        let first = put("one", Condition::Absent).await.unwrap();
        assert_eq!(put("rival", Condition::Absent).await, Err(BackendError::Precondition));
        let second = put("two", Condition::Holds(first.clone())).await.unwrap();
        assert_eq!(put("stale", Condition::Holds(first)).await, Err(BackendError::Precondition));
        let found = store.get(key, None).await.unwrap();
        assert_eq!((found.body, found.version), ("two".into(), second));
        put("", Condition::Always).await.unwrap();
        assert_eq!(store.get(key, None).await.unwrap().body, "");
        for _ in 0..2 {
            store.delete(key).await.unwrap();
        }
        assert_eq!(store.get(key, None).await, Err(BackendError::NotFound));
    }
}

async fn ranges(store: &dyn Backend) {
    const MIB: usize = 1 << 20;
    for size in [1, 16 << 10, 2 * MIB, 5 * MIB + 3] {
        let (key, body) = (format!("shard/2/{size}"), noise(size as u64, size));
        store.put(&key, body.clone(), Condition::Absent).await.unwrap();
        assert!(store.get(&key, None).await.unwrap().body == body);
        let cuts = [0..1, 16_383..16_385, 2 * MIB - 1..4 * MIB + 1, size - 1..size + 9, size..size + 1];
        for cut in cuts {
            match store.get(&key, Some(cut.start as u64..cut.end as u64)).await {
                Ok(found) => assert!(found.body == body[cut.start..cut.end.min(size)], "{cut:?} of {size}"),
                Err(error) => {
                    assert!(cut.start >= size && matches!(error, BackendError::Refused(_)), "{error}")
                }
            }
        }
    }
}

async fn listings(store: &dyn Backend) {
    // More than a page, spread over several directories.
    let mut keys: Vec<String> = (0..1100).map(|n| format!("wal/{}/{n:04}", n % 5)).collect();
    keys.sort();
    let all = keys.iter().map(String::as_str).chain(["wal2/0/0", "catalog/log/9"]);
    let put = async |key| drop(store.put(key, "abc".into(), Condition::Always).await.unwrap());
    stream::iter(all).for_each_concurrent(16, put).await;
    let list = async |directory, after| -> Vec<String> {
        store.list(directory, after).await.unwrap().into_iter().map(|listed| listed.key).collect()
    };
    assert_eq!(list("wal/", None).await, keys);
    assert_eq!(list("wal/", Some(&keys[300])).await, keys[301..]);
    assert_eq!(list("wal/1/", None).await, keys[220..440]);
    assert_eq!(list("catalog/", None).await, ["catalog/log/9"]);
    assert!(list("wal/9/", None).await.is_empty());
    let everything = list("", None).await;
    assert!(
        everything.is_sorted()
            && everything[0] == "catalog/log/9"
            && everything.last().unwrap() == "wal2/0/0"
    );
    assert_eq!(store.list("wal2/", None).await.unwrap()[0].size, 3);
    store.delete_many(&keys[..1000]).await.unwrap();
    store.delete_many(&keys[990..1099]).await.unwrap();
    assert_eq!(list("wal/", None).await, keys[1099..]);
}

async fn races(bucket: Bucket) {
    for round in 0..10 {
        let key = format!("race/{round}/key");
        let body = |step: &str, rival: usize| Bytes::from(format!("{step} {rival}"));
        let created = join_all((0..8).map(|rival| bucket.create(&key, body("create", rival)))).await;
        assert_eq!(created.iter().filter(|it| matches!(it.as_ref().unwrap(), Created::Won(_))).count(), 1);
        let version = bucket.get(&key).await.unwrap().unwrap().version;
        let swapped = join_all((0..8).map(|rival| bucket.swap(&key, &version, body("swap", rival)))).await;
        let winners: Vec<_> =
            (0..8).filter(|at| matches!(swapped[*at].as_ref().unwrap(), Swapped::Won(_))).collect();
        assert_eq!(winners.len(), 1);
        assert_eq!(bucket.get(&key).await.unwrap().unwrap().body, body("swap", winners[0]));
    }
}

#[tokio::test]
async fn the_memory_backend_conforms() {
    conform(Arc::new(MemoryBackend::default())).await;
}

#[tokio::test]
async fn stores_of_one_three_and_five_processes_conform() {
    for size in [1, 3, 5] {
        let cluster = Cluster::running(size).await;
        conform(InTurn::at(&cluster)).await;
    }
}

#[tokio::test]
async fn minio_conforms() {
    match Minio::start().await {
        Some(minio) => conform(Arc::new(S3::new(&minio.args).unwrap())).await,
        None => crate::skip("WINDLASS_MINIO is not set"),
    }
}
