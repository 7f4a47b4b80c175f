//! Freeing a full store.
//!
//! Nothing goes ahead of its cut, since a client may have copied it by writes that this site lacks. But the bundled store has a
//! reserve for small objects that replace a key. So if the next cuts would let the sweep delete enough, their objects go there.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use windlass_base::DatabaseId;
use windlass_blob::pairing::SEGMENTS;
use windlass_blob::{Bucket, StoreError};
use windlass_catalog::records::REPRIEVE;
use windlass_catalog::{Scope, Withdrawal, Withdrawn};

use super::{Mirror, Shown};
use crate::Result;
use crate::cut::REQUESTS_AT_ONCE;
use crate::head::Held;

/// Where release 0.9.0 notes the databases whose segments it has deleted ahead of their cut.
pub(super) const GIVEN_UP: &str = "site/given-up/";
/// It holds a key until its object replaces it. No object is as short.
pub(super) const PLACEHOLDER: &[u8] = b"-";
/// The bundled store's code for it.
const FULL: &str = "StorageFull";
const ADVICE: &str = "it follows again once its store has more disk, or for a while a lower --min-free";
/// The reserve takes no larger object.
const SMALL_BYTES: usize = 256 << 10;
/// The reserve is opened in order to free at least this, for half of what is freed, and for no more than that.
pub(super) const WORTH_FREEING: u64 = 1 << 20;
const MOST_OF_THE_RESERVE: u64 = 16 << 20;
/// A put that a full store refuses looks this often whether the reserve has been opened, and gives up after that.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const PUT_PATIENCE: Duration = Duration::from_secs(20);

/// Adds what frees a store, to a problem which says that this site's is full.
pub(super) fn with_advice(problem: String) -> String {
    if problem.contains(FULL) { format!("{problem}; {ADVICE}") } else { problem }
}

pub(super) fn notes_of(held: &Held) -> String {
    format!("{GIVEN_UP}{}-{}/", held.number, held.asked_at)
}

impl Mirror {
    /// A round fails only once the store has refused a put for a long while.
    pub(super) async fn tell_if_full(&self) {
        if self.standing(|it| it.problem.is_none()) {
            let bucket = &self.site.bucket;
            let far = bucket.segments().store().unwrap_or(bucket);
            if bucket.room().await == Some(0) || far.room().await == Some(0) {
                self.tell(Some(with_advice(format!("this site's store is full ({FULL})")))).await;
            }
        }
    }

    /// The drops of the databases that a cut has, and whose segments may be gone.
    ///
    /// A round that had begun before the note may end after it. So an earlier cut's counts too, for what is still `withdrawn`.
    pub(super) async fn given_up(&self, held: &Held, withdrawn: &[Withdrawal]) -> Result<Vec<Withdrawal>> {
        let (folder, sequence) = (notes_of(held), held.cut.rows.sequence.next());
        let notes = self.site.bucket.list(GIVEN_UP, None).await?;
        let scopes = notes.iter().filter_map(|it| {
            let scope = Scope::Database(DatabaseId(it.key.rsplit_once('/')?.1.parse().ok()?));
            let is_dropped = |it: &Withdrawal| {
                it.scope == scope && matches!(it.what, Withdrawn::All | Withdrawn::AllButGrants)
            };
            (it.key.starts_with(&folder) || withdrawn.iter().any(is_dropped)).then_some(scope)
        });
        Ok(scopes
            .map(|scope| Withdrawal { sequence, scope, what: Withdrawn::All, may_have_moved: false })
            .collect())
    }

    /// Opens the reserve if the store is full, and the cut after `shown` would free enough. Returns whether it has.
    pub(super) async fn open_reserve_for(&self, shown: &Shown, withdrawn: &[Withdrawal]) -> Result<bool> {
        let mut bytes = 0;
        for id in spent(shown, withdrawn).into_iter().filter(|_| self.is_full()) {
            let listed = self.site.bucket.list(&format!("{SEGMENTS}{id}/"), None).await?;
            bytes += listed.iter().map(|it| it.size).sum::<u64>();
        }
        Ok(self.open_reserve(bytes))
    }

    /// The same, if another cut lets the sweep delete so many bytes.
    pub(super) fn open_reserve(&self, bytes: u64) -> bool {
        // Older releases would take a placeholder for its object.
        let is_open = bytes >= WORTH_FREEING
            && self.is_full()
            && self.shown().is_some_and(|it| it.catalog.level() >= REPRIEVE.level());
        self.reserve.fetch_max(if is_open { (bytes / 2).min(MOST_OF_THE_RESERVE) } else { 0 }, Relaxed);
        is_open
    }

    pub(super) fn close_reserve(&self) {
        self.reserve.store(0, Relaxed);
    }

    /// The put that failed may have been another node's, of which only the text arrives.
    fn is_full(&self) -> bool {
        self.standing(|it| it.problem.as_ref().is_some_and(|it| it.contains(FULL)))
    }

    /// Puts a cut's object in the main bucket, and into a full store's reserve while that is open.
    pub(super) async fn put(&self, key: &str, body: Bytes) -> Result<()> {
        let began = Instant::now();
        loop {
            let take = |left: u64| left.checked_sub(body.len() as u64).filter(|_| body.len() <= SMALL_BYTES);
            if self.reserve.fetch_update(Relaxed, Relaxed, take).is_ok() {
                return self.put_though_full(key, body).await;
            }
            match self.hasty().put(key, body.clone()).await {
                Err(StoreError::Unavailable(_)) if began.elapsed() < PUT_PATIENCE => {
                    sleep(LOOK_EVERY / 10).await
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    pub(super) async fn put_all(&self, objects: Vec<(String, Bytes)>) -> Result<()> {
        let puts = stream::iter(objects).map(|(key, body)| async move { self.put(&key, body).await });
        puts.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    pub(super) async fn put_though_full(&self, key: &str, body: Bytes) -> Result<()> {
        self.hasty().create(key, PLACEHOLDER.into()).await?;
        Ok(self.hasty().put(key, body).await?)
    }

    fn hasty(&self) -> Bucket {
        self.site.bucket.with_patience(LOOK_EVERY)
    }
}

/// The databases of a cut that have been destroyed since, and whose rows cannot have lived on in another.
fn spent(Shown { catalog, .. }: &Shown, withdrawn: &[Withdrawal]) -> Vec<DatabaseId> {
    let drops = withdrawn
        .iter()
        .filter(|it| matches!(it.what, Withdrawn::All | Withdrawn::AllButGrants) && !it.may_have_moved);
    let gone = BTreeSet::from_iter(drops.map(|it| it.scope));
    let is_gone = |id| gone.contains(&Scope::Database(id));
    let ids = catalog.databases().map(|it| it.id);
    ids.filter(|&id| is_gone(id) && catalog.borrowers_of(id).all(|it| is_gone(it.id))).collect()
}
