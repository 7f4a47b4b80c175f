//! The ways in which S3 leaves a conditional put undecided, each of which has caused a public bug.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use windlass_base::Env;
use windlass_blob::*;

#[derive(Clone, Copy)]
enum Fault {
    LandsButFails,
    Fails,
    OverlapsRival,
    IgnoresCondition,
}

/// Applies one fault to each put until they run out.
struct Scripted(MemoryBackend, Mutex<Vec<Fault>>);

#[async_trait]
impl Backend for Scripted {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
        self.0.get(key, range).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: Condition) -> Result<Version, BackendError> {
        let (fault, failure) = (self.1.lock().pop(), Err(BackendError::Unavailable("500".into())));
        match fault {
            None => self.0.put(key, body, condition).await,
            Some(Fault::LandsButFails) => self.0.put(key, body, condition).await.and(failure),
            Some(Fault::IgnoresCondition) => self.0.put(key, body, Condition::Always).await,
            Some(Fault::Fails) => failure,
            Some(Fault::OverlapsRival) => Err(BackendError::Precondition),
        }
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.0.delete(key).await
    }

    async fn list(&self, directory: &str, after: Option<&str>) -> Result<Vec<Listed>, BackendError> {
        self.0.list(directory, after).await
    }
}

fn scripted() -> (Arc<Scripted>, Bucket) {
    let backend = Arc::new(Scripted(MemoryBackend::default(), Mutex::default()));
    (backend.clone(), Bucket::new(&Env::seeded(1), backend))
}

#[tokio::test(start_paused = true)]
async fn an_undecided_put_is_settled_for_the_writer_and_against_its_rival() {
    for fault in [Fault::LandsButFails, Fault::Fails, Fault::OverlapsRival] {
        let (backend, bucket) = scripted();
        backend.1.lock().push(fault);
        let Ok(Created::Won(first)) = bucket.create("k", "ours".into()).await else { panic!("not won") };
        let rival = bucket.create("k", "theirs".into()).await;
        assert!(matches!(rival, Ok(Created::Lost(found)) if found.body == "ours"));

        backend.1.lock().push(fault);
        assert!(matches!(bucket.swap("k", &first, "next".into()).await, Ok(Swapped::Won(_))));
        let stale = bucket.swap("k", &first, "stale".into()).await;
        assert!(matches!(stale, Ok(Swapped::Lost(Some(found))) if found.body == "next"));
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_ends_in_an_error_and_counts_as_silence_until_an_answer() {
    let (backend, bucket) = scripted();
    backend.1.lock().extend([Fault::Fails; 1000]);
    let outcome = bucket.with_patience(Duration::from_secs(1)).create("k", "ours".into()).await;
    assert!(matches!(outcome, Err(StoreError::Unavailable(_))));
    assert!(bucket.silence() >= Duration::from_secs(1));
    assert_eq!(bucket.get("k").await, Ok(None));
    assert_eq!(bucket.silence(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_ignores_conditions_is_refused() {
    let (backend, bucket) = scripted();
    assert_eq!(bucket.test_conditions().await, Ok(()));
    backend.1.lock().extend([Fault::IgnoresCondition; 3]);
    assert!(matches!(bucket.test_conditions().await, Err(StoreError::Refused(_))));
}
