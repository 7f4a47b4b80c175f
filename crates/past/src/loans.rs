//! Which segments of other databases a copy needs: for its graft, its manifests, its past and its scans.
//!
//! A copy never gains a loan once it is whole. So what it needs now, it needed at any time since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::{Catalog, Database, GraftKind};
use windlass_cuts::keys::{self, Kept};
use windlass_files::Error;
use windlass_files::layout::database_directory;
use windlass_files::volume::Met;
use windlass_log::LogError;
use windlass_manifest::Part;

use super::lists::{List, StandIns};
use crate::Keeper;
use crate::Outlast;

/// A pass of the janitor waits this long for a copy's scans. What they still read then is left to the next.
const SCANS_AWAITED_FOR: Duration = Duration::from_millis(500);

type Keys = BTreeSet<String>;

/// What the scans of each copy may be reading, which is what its manifests listed when the oldest began.
#[derive(Default)]
pub struct Scanned {
    by_copy: watch::Sender<BTreeMap<DatabaseId, Keys>>,
    /// What takes the place of that once the scans that are under way have ended.
    due: Mutex<BTreeMap<DatabaseId, Keys>>,
    has_due: Notify,
}

impl Scanned {
    /// Given what a copy's manifests have just listed. `None` if nothing is known of the time when some scan began.
    async fn given(&self, copy: DatabaseId, listed: Keys) -> Option<Keys> {
        let mut known = self.by_copy.subscribe();
        if known.borrow().get(&copy) != Some(&listed) {
            self.due.lock().insert(copy, listed.clone());
            self.has_due.notify_one();
            let have_ended = async { known.wait_for(|it| it.get(&copy) == Some(&listed)).await.is_ok() };
            _ = timeout(SCANS_AWAITED_FOR, have_ended).await;
        }
        self.by_copy.borrow().get(&copy).map(|earlier| earlier | &listed)
    }
}

/// Keeps [`Scanned`] up to date, with one wait at a time for each copy.
pub(super) async fn follow_scans(keeper: Arc<Keeper>, outlast: Outlast) {
    let awaited = Arc::new(Mutex::new(BTreeSet::new()));
    loop {
        keeper.scanned.has_due.notified().await;
        let due =
            Vec::from_iter(keeper.scanned.due.lock().extract_if(.., |&copy, _| awaited.lock().insert(copy)));
        for (copy, listed) in due {
            let (env, keeper, awaited) = (&keeper.env, keeper.clone(), awaited.clone());
            let outlasted = outlast(copy);
            env.spawn(async move {
                outlasted.await;
                let catalog = keeper.log.current();
                keeper.scanned.by_copy.send_modify(|all| {
                    all.retain(|&id, _| catalog.database(id).is_some_and(|it| it.borrower().is_some()));
                    all.insert(copy, listed);
                });
                awaited.lock().remove(&copy);
                keeper.scanned.has_due.notify_one();
            });
        }
    }
}

/// The keys that its manifests list.
pub(super) async fn listed(keeper: &Keeper, catalog: &Catalog, copy: &Database) -> Result<Keys, Error> {
    let mut parts = Vec::new();
    for shard in copy.shards().iter().filter(|_| copy.borrower().is_some()) {
        parts.extend(keeper.files().manifest_below(catalog, shard, Sequence(u64::MAX)).await?.parts);
    }
    foreign_keys(keeper, copy.id, parts).await
}

/// All that it needs.
pub(super) async fn needed(keeper: &Keeper, catalog: &Catalog, copy: &Database) -> Result<Keys, Error> {
    // In this order: a graft's list goes once the manifests have its parts, and what they let go of, their last versions have.
    let mut keys = Keys::new();
    for graft in copy.grafts().filter(|it| it.kind == GraftKind::Restore) {
        let mut parts =
            List::parts(keeper, graft.source, &Kept::Parts { until: graft.below, id: graft.id }).await?;
        // The graft itself keeps its source's own segments, but not those that the source had borrowed.
        parts.retain(Part::has_loans);
        let mut note = |part: Part, _| keys.extend(part.file().lender.map(|_| part.file().key(graft.source)));
        keeper.volumes(graft.source).walk(parts, &mut note).await?;
    }
    let listed = listed(keeper, catalog, copy).await?;
    keys.append(&mut in_its_past(keeper, catalog, copy).await?);
    let scanned = match copy.is_whole_at(catalog.sequence()) {
        true => keeper.scanned.given(copy.id, listed).await,
        false => Some(listed),
    };
    keys.append(
        &mut scanned.ok_or_else(|| LogError::Unavailable("an earlier query is still reading it".into()))?,
    );
    Ok(keys)
}

async fn in_its_past(keeper: &Keeper, catalog: &Catalog, copy: &Database) -> Result<Keys, Error> {
    let past = keeper.bucket.list(&keys::of_database(copy.id), None).await?;
    let past = Vec::from_iter(past.iter().filter_map(|it| Some(Kept::parse(&it.key)?.1)));
    let (whole_since, mut parts, mut done) =
        (copy.borrower().and_then(|it| it.whole_since), Vec::new(), None);
    for kept in &past {
        match *kept {
            Kept::Version { shard, until, .. } if done != Some(shard) => {
                done = whole_since.is_some_and(|since| since <= until).then_some(shard);
            }
            Kept::Parts { .. } => {}
            _ => continue,
        }
        let listed = List::parts(keeper, copy.id, kept).await?;
        done = done.filter(|_| !listed.is_empty());
        parts.extend(listed.into_iter().filter(Part::has_loans));
    }
    // Whoever reads a list opens its volumes, also where stand-ins take the place of some of their parts.
    let mut keys = Keys::new();
    let stand_ins = StandIns::among(past.into_iter());
    // A graft that is under way may not know of the stand-ins.
    if !stand_ins.0.is_empty() && catalog.grafts().all(|(_, graft)| graft.source != copy.id) {
        let mut note = |part: Part, met| {
            keys.extend((met == Met::Opened && !part.loans.is_empty()).then(|| part.file().key(copy.id)))
        };
        keeper.volumes(copy.id).walk(parts.clone(), &mut note).await?;
        parts = stand_ins.apply(keeper, copy.id, parts).await?;
    }
    keys.append(&mut foreign_keys(keeper, copy.id, parts).await?);
    Ok(keys)
}

async fn foreign_keys(keeper: &Keeper, copy: DatabaseId, mut parts: Vec<Part>) -> Result<Keys, Error> {
    parts.retain(Part::has_loans);
    let (mut keys, own) = (keeper.files().keys_of_parts(copy, parts).await?, database_directory(copy));
    keys.retain(|key| !key.starts_with(&own));
    Ok(keys)
}
