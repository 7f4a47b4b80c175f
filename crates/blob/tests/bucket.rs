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
    TestsThenWrites,
    Refuses,
    Throttles,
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
            Some(Fault::TestsThenWrites) => {
                let found = self.0.get(key, None).await.ok().map(|object| Condition::Holds(object.version));
                tokio::time::sleep(Duration::from_millis(1)).await;
                if condition != found.unwrap_or(Condition::Absent) {
                    return Err(BackendError::Precondition);
                }
                self.0.put(key, body, Condition::Always).await
            }
            Some(Fault::Refuses) => Err(BackendError::Refused("403".into())),
            Some(Fault::Throttles) => Err(BackendError::Throttled("SlowDown".into())),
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
async fn a_store_whose_conditions_are_ignored_or_racy_is_refused() {
    for fault in [Fault::IgnoresCondition, Fault::TestsThenWrites] {
        let (backend, bucket) = scripted();
        assert_eq!(bucket.test_conditions().await, Ok(()));
        backend.1.lock().extend([fault; 100]);
        assert!(matches!(bucket.test_conditions().await, Err(StoreError::Refused(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn the_trial_outlasts_a_stray_refusal_and_a_lasting_one_counts_as_silence() {
    let (backend, bucket) = scripted();
    backend.1.lock().extend([Fault::Refuses; 2]);
    assert_eq!(bucket.test_conditions().await, Ok(()));
    tokio::time::sleep(Duration::from_secs(1)).await;
    backend.1.lock().extend([Fault::Refuses; 100]);
    assert!(matches!(bucket.put("k", "x".into()).await, Err(StoreError::Refused(_))));
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(bucket.silence(), Duration::from_secs(1));
    assert!(matches!(bucket.test_conditions().await, Err(StoreError::Refused(_))));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_asks_for_fewer_requests_gets_fewer_until_it_answers_again() {
    const OFFERED: usize = 1000;
    let (backend, bucket) = scripted();
    backend.1.lock().extend([Fault::Throttles; 10 * OFFERED]);
    let put = |n: usize| {
        let bucket = bucket.clone();
        async move {
            tokio::time::sleep(Duration::from_millis(10) * n as u32).await;
            bucket.put("k", "x".into()).await
        }
    };
    let relent = async {
        tokio::time::sleep(Duration::from_millis(10) * OFFERED as u32).await;
        10 * OFFERED - std::mem::take(&mut *backend.1.lock()).len()
    };
    let (puts, sent) = tokio::join!(futures::future::join_all((0..OFFERED).map(put)), relent);
    assert!(sent < OFFERED / 5, "{sent}");
    assert!(puts.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_throttled_folder_holds_up_neither_another_nor_its_own_reads() {
    let (backend, bucket) = scripted();
    backend.1.lock().extend([Fault::Throttles; 10_000]);
    let throttled = futures::future::join_all((0..500).map(|_| bucket.put("shard/1/1/a", "x".into())));
    let others = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        let began = tokio::time::Instant::now();
        bucket.get("shard/1/1/a").await.unwrap();
        backend.1.lock().clear();
        for key in ["wal/s1/1", "shard/2/2/a", "shard/1/1/manifest"] {
            bucket.put(key, "x".into()).await.unwrap();
        }
        began.elapsed()
    };
    assert_eq!(tokio::join!(throttled, others).1, Duration::ZERO);
}

/// Lists two keys at a time, and counts its pages.
struct Paged(MemoryBackend, Mutex<usize>);

#[async_trait]
impl Backend for Paged {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, BackendError> {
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

    async fn list_page(
        &self,
        directory: &str,
        after: Option<&str>,
        page: Option<&str>,
    ) -> Result<Page, BackendError> {
        *self.1.lock() += 1;
        let mut listed = self.list(directory, page.or(after)).await?;
        let next = (listed.len() > 2).then(|| listed[1].key.clone());
        listed.truncate(2);
        Ok(Page { listed, next })
    }
}

#[tokio::test]
async fn a_listing_jumps_over_the_directories_that_it_spares() {
    let env = Env::seeded(1);
    let store = Arc::new(Paged(MemoryBackend::new(env.clone()), Mutex::new(0)));
    let bucket = Bucket::new(&env, store.clone());
    let wanted = ["s/1/a", "s/1/b", "s/1/c", "s/20/a", "s/4/a"];
    let spared = ["s/2/", "s/3/"].map(String::from);
    let many = spared.iter().flat_map(|directory| (0..50).map(move |n| format!("{directory}{n}")));
    for key in many.chain(wanted.map(String::from)).chain(["s/3/~a", "s/3/~b"].map(String::from)) {
        bucket.put(&key, Bytes::new()).await.unwrap();
    }
    let listed = bucket.list_outside("s/", &spared.into()).await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.key)), wanted);
    assert_eq!(*store.1.lock(), 5);
}
