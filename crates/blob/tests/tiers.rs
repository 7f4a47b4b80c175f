//! Agreeing on a segment store, and finding segments while they move.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use windlass_base::{ClusterId, Env, Incarnation, Level};
use windlass_blob::pairing::{Pairer, PairingError};
use windlass_blob::{Backend, BackendError, Bucket, Condition, Listed, MemoryBackend, Object, Version};

const KEY: &str = "shard/1/1/1-0-0";

struct Buckets {
    env: Env,
    main: Arc<MemoryBackend>,
    far: Arc<MemoryBackend>,
}

impl Buckets {
    fn new() -> Self {
        Self { env: Env::seeded(1), main: Arc::default(), far: Arc::default() }
    }

    fn node(&self, segment_store: Option<&Arc<MemoryBackend>>) -> Pairer {
        let mut bucket = Bucket::new(&self.env, self.main.clone());
        if let Some(backend) = segment_store {
            bucket = bucket.with_segment_store(backend.clone(), "far".into());
        }
        Pairer { env: self.env.clone(), bucket, cluster: ClusterId(1), level: Level(1) }
    }
}

async fn agree(node: &Pairer, me: u64, members: &[u64]) -> Vec<Incarnation> {
    let members = || async { Ok(members.iter().copied().map(Incarnation).collect()) };
    node.agree(Incarnation(me), members).await.unwrap()
}

#[tokio::test]
async fn a_node_that_joins_as_the_choice_is_made_stops_it() {
    let buckets = Buckets::new();
    let (first, latecomer) = (buckets.node(Some(&buckets.far)), buckets.node(None));
    assert_eq!(agree(&first, 1, &[1, 2]).await, [Incarnation(2)]);
    // The catalog is read, and then the third joins.
    let members = Mutex::new(vec![Incarnation(1)]);
    let read_and_join = || async {
        let read = std::mem::replace(&mut *members.lock(), vec![Incarnation(1), Incarnation(3)]);
        if read.len() == 1 {
            latecomer.admit(true).await.unwrap();
        }
        Ok(read)
    };
    assert_eq!(first.agree(Incarnation(1), read_and_join).await.unwrap(), [Incarnation(3)]);
    assert!(!first.bucket.segments().are_tiered());

    assert_eq!(agree(&first, 1, &[1]).await, []);
    assert!(matches!(latecomer.admit(true).await, Err(PairingError::Mismatch(_))));
}

#[tokio::test]
async fn a_node_that_has_only_offered_finds_and_deletes_what_another_has_moved() {
    let buckets = Buckets::new();
    let [slow, quick] = [(); 2].map(|()| buckets.node(Some(&buckets.far)));
    slow.bucket.segments().put(KEY, "rows".into()).await.unwrap();
    assert_eq!(agree(&slow, 1, &[1, 2]).await, [Incarnation(2)]);
    assert_eq!(agree(&quick, 2, &[1, 2]).await, []);
    quick.bucket.segments().put(KEY, "rows".into()).await.unwrap();
    assert!(buckets.main.get(KEY, None).await.is_err());

    let segments = slow.bucket.segments();
    assert_eq!(segments.get_range(KEY, 1..3).await.unwrap().unwrap(), "ow");
    assert_eq!(segments.list("shard/").await.unwrap().len(), 1);
    segments.delete_all(&[KEY.into()]).await.unwrap();
    assert!(buckets.far.get(KEY, None).await.is_err());
}

#[tokio::test]
async fn until_a_segment_store_has_shown_its_mark_it_makes_no_segment_missing() {
    let buckets = Buckets::new();
    assert_eq!(agree(&buckets.node(Some(&buckets.far)), 1, &[1]).await, []);
    let mistaken = buckets.node(Some(&Arc::default()));
    mistaken.admit(true).await.unwrap();
    let segments = mistaken.bucket.segments();
    assert!(segments.get(KEY).await.is_err() && segments.list("shard/").await.is_err());
    assert!(!segments.offer(KEY, "rows".into()).await);
    assert!(matches!(mistaken.admit(false).await, Err(PairingError::Mismatch(_))));
}

/// Answers nothing while its lock is held.
#[derive(Default)]
struct Pausable(MemoryBackend, tokio::sync::RwLock<()>);

#[async_trait::async_trait]
impl Backend for Pausable {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        drop(self.1.read().await);
        self.0.get(key, range).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        self.0.put(key, body, condition).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.0.delete(key).await
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        self.0.list(directory, after).await
    }
}

#[tokio::test(start_paused = true)]
async fn in_an_outage_only_the_first_reads_wait_and_deletes_are_made_up_for() {
    let (mut node, far) = (Buckets::new().node(None), Arc::new(Pausable::default()));
    node.bucket = node.bucket.with_segment_store(far.clone(), "far".into());
    assert_eq!(agree(&node, 1, &[1]).await, []);
    let (segments, paused) = (node.bucket.segments(), far.1.write().await);
    assert!(segments.offer(KEY, "rows".into()).await);
    assert!(segments.get(KEY).await.is_err());
    let began = tokio::time::Instant::now();
    assert!(segments.get_range(KEY, 0..1).await.is_err() && !segments.offer(KEY, "rows".into()).await);
    segments.delete_all(&[KEY.into()]).await.unwrap();
    assert!(began.elapsed().is_zero() && node.bucket.silence().is_zero());

    drop(paused);
    assert!(far.get(KEY, None).await.is_ok());
    segments.catch_up().await.unwrap();
    assert_eq!(segments.get(KEY).await, Ok(None));
}
