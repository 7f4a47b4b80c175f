//! Taking what was destroyed at once out of the past, which stays whole otherwise. No answer depends on this: whoever
//! reads the past applies the same erasures.
//!
//! A reel is written again under its key. A segment gets *stand-ins* with its stamp, and the janitor then deletes it.
//! Only segments that their database has let go of are scrubbed. An owner rewrites the others, which so come here later.

mod rewrite;
mod unread;
pub(super) mod unrecorded;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::time::Instant;
use windlass_base::{DatabaseId, HashMap, HashSet, Sequence, TableId};
use windlass_blob::Version;
use windlass_catalog::{Catalog, Database, Region, RowDelete};
use windlass_cuts::keys::{self, Kept};
use windlass_cuts::{Erased, PastError, ReelId};
use windlass_files::Error;
use windlass_manifest::Part;

pub(super) use self::rewrite::for_a_copy;
use self::unread::Unread;
use super::buckets::{CutBuckets, Extracts};
use super::lists::{self, List, StandIns};
use super::loans;
use crate::Keeper;

/// How far one database's past has been scrubbed for its last erasure. A new coordinator begins again.
pub(super) struct Scrub {
    erasure: Sequence,
    /// Only what is stamped below this may hold erased rows, and what has raw rows before this time.
    below: Sequence,
    before: i64,
    /// How far rollups had taken over from erased rows, which stay until then.
    taken_over: Vec<i64>,
    /// When it began, or last found anything.
    pub busy_at: Instant,
    /// The keys of the lists that it has read, and of the segments that those name.
    seen: HashSet<String>,
    /// The reels that it has found clean. A writer that was paused may put one again, and so may an operator.
    reels: HashMap<String, Version>,
    unread: Unread,
    /// The parts that it has judged, and those that their database may still list.
    judged: HashSet<u128>,
    waiting: BTreeMap<u128, Part>,
    /// Marked segments that no list names. A listing is no snapshot, so they are garbage only if that is so twice.
    unnamed: BTreeSet<String>,
    pub garbage: BTreeSet<String>,
}

impl Scrub {
    /// `None` if nothing was ever erased from the database, or from one whose segments it shares.
    pub fn new(catalog: &Catalog, database: &Database) -> Option<Self> {
        let (seen, reels, unread, judged, waiting, unnamed, garbage) = Default::default();
        let of_lenders = database.borrower().and_then(|copy| {
            let of_lender = |&id| catalog.database(id).map_or(copy.whole_since, |it| it.last_erasure());
            copy.lenders.iter().filter_map(of_lender).max()
        });
        let (erasure, below) =
            (database.last_erasure().max(of_lenders)?, database.erased_below().max(of_lenders)?);
        Some(Self {
            erasure,
            below,
            before: rewrite::erased_before(database),
            taken_over: taken_over(database),
            busy_at: Instant::now(),
            seen,
            reels,
            unread,
            judged,
            waiting,
            unnamed,
            garbage,
        })
    }

    /// Whether it takes out all that a `later` one would.
    pub fn is_as_good_as(&self, later: &Self) -> bool {
        (self.erasure, &self.taken_over) == (later.erasure, &later.taken_over)
    }

    /// Takes up those segments again that it could not read, and that are back.
    pub async fn look_for_unread(&mut self, keeper: &Keeper, database: DatabaseId) -> Result<(), Error> {
        let found = |part: &Part| {
            let name = StandIns::name(database, part);
            self.judged.remove(&name);
            self.waiting.insert(name, part.clone());
            self.busy_at = Instant::now();
        };
        Ok(self.unread.look(&keeper.bucket, found).await?)
    }

    /// Scrubs what has joined the past since the last call.
    pub async fn go_on(
        &mut self,
        keeper: &Keeper,
        catalog: &Arc<Catalog>,
        database: &Database,
    ) -> Result<(), Error> {
        let (id, mut marked) = (database.id, BTreeSet::new());
        let last = match self.seen.is_empty() && !self.taken_over.is_empty() && !database.rollups().is_empty()
        {
            true => lists::last_manifests(keeper, id).await?,
            false => Vec::new(),
        };
        let listing = keeper.bucket.segments().list(&keys::of_database(id)).await?;
        let (now, mut extracts, mut cut) = (&mut catalog.clone(), None, Vec::new());
        let is_new_version = |key: &String| {
            !self.seen.contains(key) && matches!(Kept::parse(key), Some((_, Kept::Version { .. })))
        };
        if !self.taken_over.is_empty() && listing.iter().any(|it| is_new_version(&it.key)) {
            let kept = extracts.insert(Extracts::of(keeper, database).await?);
            // It must be as new as the versions that are listed.
            *now = keeper.log.fresh().await?;
            let Some(database) = now.database(id) else { return Ok(()) };
            cut = CutBuckets::sealed(keeper, now, database, kept).await?;
            for manifest in last.iter().filter(|it| it.sealed) {
                for buckets in &cut {
                    Box::pin(buckets.extract(kept, &manifest.parts, now.sequence())).await?;
                }
            }
        }
        for listed in listing {
            let Some((_, kept)) = Kept::parse(&listed.key).filter(|_| !self.seen.contains(&listed.key))
            else {
                continue;
            };
            match kept {
                Kept::Marker { .. } => {
                    marked.extend(keys::marked_segment(&listed.key));
                    continue;
                }
                Kept::Reel(reel) => {
                    if reel.stamp < self.below && self.reels.get(&listed.key) != Some(&listed.version) {
                        match scrub_reel(keeper, catalog, id, reel, &[]).await? {
                            true => self.busy_at = Instant::now(),
                            false => _ = self.reels.insert(listed.key, listed.version),
                        }
                    }
                    continue;
                }
                Kept::Version { .. } | Kept::Parts { .. } | Kept::Instead { .. } => {
                    self.judged.extend(StandIns::among([kept.clone()].into_iter()).0.into_keys());
                    let parts = List::parts(keeper, id, &kept).await?;
                    if let (Kept::Version { until, .. }, Some(extracts)) = (kept, &mut extracts) {
                        for buckets in &cut {
                            Box::pin(buckets.extract(extracts, &parts, until)).await?;
                        }
                    }
                    self.note(id, parts);
                }
            }
            self.seen.insert(listed.key);
        }
        let borrowed = loans::listed(keeper, catalog, database).await?;
        let is_let_go = |part: &Part| match part.loans.is_empty() {
            true => marked.contains(&part.file().key(id)),
            false => !borrowed.contains(&part.file().key(id)),
        };
        let mut due = Vec::new();
        loop {
            if due.is_empty() {
                due.extend(self.waiting.iter().filter(|it| is_let_go(it.1)).map(|it| (*it.0, it.1.clone())));
            }
            let Some((name, part)) = due.pop() else { break };
            if !self.judged.contains(&name) {
                let scrubbed = self.part(keeper, catalog, id, name, part.clone()).await;
                let is_unread = rewrite::unless_unreadable(scrubbed)?.is_none();
                self.unread.note(part.file().key(id), part, is_unread);
            }
            self.waiting.remove(&name);
            self.judged.insert(name);
        }
        marked.retain(|key| !self.seen.contains(key));
        self.garbage = &marked & &self.unnamed;
        self.unnamed = marked;
        Ok(())
    }

    fn note(&mut self, database: DatabaseId, parts: Vec<Part>) {
        for part in parts {
            self.seen.insert(part.file().key(database));
            let name = StandIns::name(database, &part);
            if rewrite::may_hold(&part, self.below, self.before) && !self.judged.contains(&name) {
                self.waiting.insert(name, Part { visible: Region::ALL, ..part });
            }
        }
    }

    async fn part(
        &mut self,
        keeper: &Keeper,
        catalog: &Arc<Catalog>,
        database: DatabaseId,
        name: u128,
        part: Part,
    ) -> Result<(), Error> {
        if part.volume.is_some() {
            self.note(database, rewrite::contents(keeper, database, part).await?);
        } else if let Some(instead) = rewrite::without_erased(keeper, catalog, database, &[], part).await? {
            // They keep its stamp, so nothing else would tell that they are clean.
            self.judged.extend(instead.iter().map(|part| StandIns::name(database, part)));
            let now = keeper.log.fresh().await?;
            // Their entry must tell which raw rows they lack. The next scrub makes others.
            if now.database(database).is_some_and(|it| taken_over(it) != self.taken_over) {
                return Ok(());
            }
            let kept = Kept::Instead { name, until: now.sequence() };
            keeper.bucket.put(&kept.key(database), List::of(instead).encode(keeper.cluster)).await?;
            self.busy_at = Instant::now();
        }
        Ok(())
    }
}

/// Also takes out the rows of the `lapsed` deletions. Returns whether it was written again.
pub(super) async fn scrub_reel(
    keeper: &Keeper,
    catalog: &Arc<Catalog>,
    database: DatabaseId,
    id: ReelId,
    lapsed: &[(TableId, RowDelete)],
) -> Result<bool, Error> {
    let mut reel = match keeper.past().reel(database, id).await {
        Ok(Some(reel)) => reel,
        Ok(None) | Err(PastError::Lost { .. }) => return Ok(false),
        Err(error) => return Err(error.into()),
    };
    // In the oldest form, since this put may land after a lowering.
    let (catalog, key, level) = (catalog.clone(), reel.key(), windlass_catalog::records::CUTS.level());
    let lapsed = lapsed.to_vec();
    let scrub = move || {
        Erased::new(&catalog, database, id.stamp)
            .of_raw_rows()
            .and(lapsed.into_iter())
            .take_out_of(&mut reel)
            .then(|| reel.encode(catalog.cluster(), level))
    };
    let Some(object) = keeper.env.compute(scrub).await else { return Ok(false) };
    keeper.bucket.segments().put(&key, object).await?;
    Ok(true)
}

fn taken_over(database: &Database) -> Vec<i64> {
    database.final_expiries().flat_map(|it| Vec::from_iter(it.progress(database))).collect()
}
