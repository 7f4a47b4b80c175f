//! Copying the part of the past that undeletes are reading, so that this site can finish them after a promotion.
//!
//! A cut in which one is under way waits for that as for its other objects, or a promotion would leave it half done. That lasts
//! no longer than the undelete does: a later cut needs only the rows that have come back.

use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_base::{HashSet, Sequence, StreamId};
use windlass_catalog::{Catalog, Graft, GraftKind};
use windlass_cuts::keys::{self, Kept};
use windlass_cuts::{Past, PastError};
use windlass_shard::{lists_of_graft, objects_of_graft};

use crate::message::{Request, contents};
use crate::mirror::Mirror;
use crate::mirror::copy::Wanted;
use crate::mirror::reels::REEL_BYTES;
use crate::{Result, unavailable};

/// After this a round asks for a newer cut, in which the undelete may have ended.
const TIME_PER_ROUND: Duration = Duration::from_secs(3);
const OBJECTS_AT_ONCE: usize = 64;
const BYTES_AT_ONCE: u64 = 16 << 20;
const ENTRIES_AT_ONCE: u64 = 4096;

/// How far the newest cut's have come.
#[derive(Default)]
pub(in crate::mirror) struct Undeletes {
    grafts: Vec<Graft>,
    /// The keys that are known to be needed, and those of them that have not been copied yet.
    pub needed: HashSet<String>,
    due: Vec<Wanted>,
    has_parts: bool,
    /// On its way to the catalog before the oldest deletion whose reels are needed.
    then: Option<Arc<Catalog>>,
    /// How far each stream had been trimmed when those were listed.
    floors: Vec<(StreamId, u64)>,
}

fn pending(catalog: &Catalog) -> impl Iterator<Item = Graft> {
    catalog.grafts().map(|it| it.1).filter(|it| it.kind != GraftKind::Restore)
}

/// Whether it computes anew the buckets that a rollup has closed since the deletion, from all that has been logged since.
fn reads_reels(catalog: &Catalog, graft: &Graft) -> bool {
    let (Some(database), &GraftKind::Undelete { table, .. }) = (catalog.database(graft.source), &graft.kind)
    else {
        return false;
    };
    database.sealed_at(table) >= graft.below || database.rollups_of(table).any(|it| it.awaits_seal())
}

/// Whether an object of the past may be one that was copied for them.
pub(in crate::mirror) fn may_need(catalog: &Catalog, key: &str) -> bool {
    match Kept::parse(key) {
        Some((_, list @ Kept::Parts { .. })) => {
            pending(catalog).any(|it| lists_of_graft(&it, catalog).contains(&list))
        }
        Some((database, Kept::Instead { .. })) => pending(catalog).any(|it| it.source == database),
        _ => keys::parse_contents(key).is_some() && pending(catalog).any(|it| reads_reels(catalog, &it)),
    }
}

impl Undeletes {
    fn want(&mut self, objects: Vec<Wanted>) {
        self.due.extend(objects.into_iter().filter(|(key, _)| self.needed.insert(key.clone())));
    }
}

impl Mirror {
    /// This may be dropped at any time. What the primary has lost is passed over.
    pub(in crate::mirror) async fn bring_undeletes(
        &self,
        catalog: &Catalog,
        state: &mut Undeletes,
    ) -> Result<()> {
        let (began, grafts) = (Instant::now(), Vec::from_iter(pending(catalog)));
        if grafts != state.grafts {
            *state = Undeletes { grafts, ..Undeletes::default() };
        }
        let floors = Vec::from_iter(catalog.streams().map(|it| (it.id, it.trimmed_to())));
        let with_reels = Vec::from_iter(pending(catalog).filter(|it| reads_reels(catalog, it)));
        loop {
            let is_whole =
                state.due.is_empty() && state.has_parts && (with_reels.is_empty() || state.floors == floors);
            if is_whole {
                return Ok(());
            } else if began.elapsed() > TIME_PER_ROUND {
                return Err(unavailable(
                    "it waits until it has all that an undelete reads, or that has ended",
                ));
            } else if !state.due.is_empty() {
                let before = state.due.iter().scan(0, |bytes, it| Some(replace(bytes, *bytes + it.1)));
                let count = before.take(OBJECTS_AT_ONCE).take_while(|&bytes| bytes < BYTES_AT_ONCE).count();
                let next = state.due[..count].to_vec();
                self.copy(next, &mut drop).await?;
                state.due.drain(..count);
            } else if !state.has_parts {
                // The lists and volumes that have come name more.
                let objects = self.objects_of(&state.grafts, catalog).await?;
                state.want(objects);
                state.has_parts = state.due.is_empty();
            } else if let Some(reels) = self.reels_of(&with_reels, &mut state.then).await? {
                state.want(reels);
                state.floors.clone_from(&floors);
            }
        }
    }

    /// The reels and their tables of contents. `None` while `then` has further to go.
    async fn reels_of(
        &self,
        grafts: &[Graft],
        then: &mut Option<Arc<Catalog>>,
    ) -> Result<Option<Vec<Wanted>>> {
        let shown = self.shown().map_or(Sequence(0), |it| it.catalog.sequence());
        // This site has no later entries, and an earlier catalog only asks for more.
        let last = grafts.iter().map(|it| Sequence(it.below.0 - 1)).fold(shown, Ord::min);
        then.take_if(|it| it.sequence() > last);
        let then = then.get_or_insert_with(|| Catalog::empty(self.cluster).into());
        if then.sequence() < last {
            let to = last.min(Sequence(then.sequence().0 + ENTRIES_AT_ONCE));
            match (Past { bucket: &self.site.bucket, cluster: self.cluster })
                .replay(then.clone(), to, |_, _| {})
                .await
            {
                Err(PastError::Lost { .. }) => {}
                later => {
                    *then = later?;
                    return Ok(None);
                }
            }
        }
        let is_later = |(stream, slots): (_, std::ops::Range<u64>)| {
            !then.has_closed(stream) && then.stream(stream).is_none_or(|it| slots.end > it.trimmed_to())
        };
        let is_read =
            |key: &String| Kept::parse(key).is_some_and(|it| grafts.iter().any(|graft| graft.source == it.0));
        let streams = contents!(self.ask_primary(&Request::Reels(Sequence(0))).await?, Reels)?;
        let mut objects = Vec::new();
        for (contents, reels) in streams.into_iter().flatten() {
            if keys::parse_contents(&contents).is_some_and(is_later) {
                objects.extend(reels.into_iter().filter(is_read).map(|key| (key, REEL_BYTES)));
                objects.push((contents, 0));
            }
        }
        Ok(Some(objects))
    }

    async fn objects_of(&self, grafts: &[Graft], catalog: &Catalog) -> Result<Vec<Wanted>> {
        let mut objects = Vec::new();
        for graft in grafts {
            let listed =
                contents!(self.ask_primary(&Request::List(keys::stand_ins(graft.source))).await?, Listing)?;
            let stand_ins = Vec::from_iter(listed.into_iter().map(|it| it.0));
            objects.extend(
                objects_of_graft(&self.site.bucket, self.cluster, (graft, catalog), &stand_ins).await?,
            );
        }
        Ok(objects)
    }
}
