//! Taking a cut for a standby.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use windlass_base::{DatabaseId, Sequence, StreamId, StreamPosition};
use windlass_catalog::records::{ADD_COLUMNS, CLOSE_STREAM, CLOSURE, CREATE_TABLE, FREE_SLOTS, RAISE_FLOOR};
use windlass_catalog::wire::{Reader, Wire};
use windlass_catalog::{Catalog, MemberState, Records, Shard, SiteChange, SiteNode};
use windlass_shard::{Files, ManifestCopy, manifest_key};
use windlass_stream::Ends;

use super::Primary;
use crate::cut::{Cut, REQUESTS_AT_ONCE, copy_of};
use crate::head::Head;
use crate::message::{Offer, Wish};
use crate::{Result, refused};

/// If a standby's base is more entries behind, every manifest is read in place of those.
const MAX_ENTRIES_READ: u64 = 256;

/// A standby asks for any further entries apart, so that nothing waits long behind an offer.
const OFFERED_ENTRY_BYTES: usize = 64 << 10;

/// A cut that takes longer may be waiting for a slot that the store refuses.
const CUT_PATIENCE: Duration = Duration::from_secs(3);
pub(crate) const FULL: &str = "the primary's store is full, and no cut gets past a write that it refuses";

/// What some entries may have relied on. A manifest from before them suits the catalog after them unless they touch it.
#[derive(Default)]
struct Relied {
    trimmed: BTreeSet<StreamId>,
    databases: BTreeSet<DatabaseId>,
}

impl Primary {
    pub(super) async fn offer(&self, Wish { standby, has, base, is_thorough }: Wish) -> Result<Offer> {
        let (as_of, present) = (self.env.wall_nanos(), self.log.fresh().await?);
        present.require("a standby site", CLOSURE.level()).map_err(refused)?;
        self.check_history(&present, has).await?;
        if present.standby(standby.site).as_ref() != Some(&standby) {
            Head::found(&self.env, &self.site.bucket, present.cluster(), None).await?;
            self.commit(SiteChange::Enrol(standby)).await?;
        }
        let Ends { catalog, ends } = tokio::select! {
            biased;
            ends = self.streams.next_cut() => ends?,
            () = self.until_full() => return Err(crate::unavailable(FULL)),
        };
        let ends = ends.into_iter().map(|(stream, slot)| StreamPosition { stream, slot }).collect();
        let relied = match base.as_ref().filter(|_| !is_thorough) {
            Some(base) => self.relied_on(base.rows.sequence, catalog.sequence()).await?,
            None => None,
        };
        let read = |shard| self.manifest(&catalog, shard, base.as_ref(), relied.as_ref());
        let reads: Vec<_> = catalog.shards().map(|shard| read(shard)).collect();
        let found: Vec<_> = stream::iter(reads).buffered(REQUESTS_AT_ONCE).try_collect().await?;
        if found.iter().any(|it| it.1.is_some()) && !self.log.fresh().await?.keeps(catalog.sequence()) {
            return Err(crate::unavailable("the primary has let go of the cut"));
        }
        let entries = self.log.entries(has.0.next()..=catalog.sequence(), OFFERED_ENTRY_BYTES).await?;
        let active = present.members().filter(|it| it.state == MemberState::Active);
        Ok(Offer {
            nodes: active.map(|it| SiteNode::of(it)).collect(),
            cut: Cut::new(&catalog, ends, found.iter().map(|it| it.0).collect(), as_of),
            manifests: found.into_iter().filter_map(|(copy, body)| Some((copy.shard, body?))).collect(),
            entries: entries.into_iter().map(|it| it.object).collect(),
        })
    }

    async fn until_full(&self) {
        loop {
            sleep(CUT_PATIENCE).await;
            if self.site.bucket.room().await == Some(0) && self.log.current().closure().is_none() {
                return;
            }
        }
    }

    /// Fails unless a standby with this last entry may follow.
    pub(super) async fn check_history(
        &self,
        present: &Catalog,
        (sequence, hash): (Sequence, u64),
    ) -> Result<()> {
        if present.is_superseded() {
            return Err(refused("the site that it follows is superseded"));
        }
        let is_shared = sequence == Sequence(0)
            || sequence <= present.sequence()
                && self.log.entries(sequence..=sequence, 0).await?[0].hash() == hash;
        let why = format!(
            "the primary's catalog lacks its entry {sequence}: run `windlass standby rejoin --of URL` here"
        );
        is_shared.then_some(()).ok_or_else(|| refused(why))
    }

    /// Of the entries after one cut, up to another. `None` if they are too many.
    async fn relied_on(&self, after: Sequence, through: Sequence) -> Result<Option<Relied>> {
        if through.0.saturating_sub(after.0) > MAX_ENTRIES_READ {
            return Ok(None);
        }
        let mut relied = Relied::default();
        for entry in self.log.entries(after.next()..=through, usize::MAX).await? {
            for record in Records::new(&entry.records).flatten() {
                match record.id {
                    RAISE_FLOOR | FREE_SLOTS | CLOSE_STREAM => {
                        relied.trimmed.insert(StreamId::take(&mut Reader::new(record.body))?);
                    }
                    CREATE_TABLE | ADD_COLUMNS => {}
                    _ => relied.databases.extend(record.scope.database()),
                }
            }
        }
        Ok(Some(relied))
    }

    /// A manifest that suits the cut at `catalog`, with its bytes unless `base` names it too.
    async fn manifest(
        &self,
        catalog: &Catalog,
        shard: &Shard,
        base: Option<&Cut>,
        relied: Option<&Relied>,
    ) -> Result<(ManifestCopy, Option<Bytes>)> {
        let (bucket, cluster) = (&self.site.bucket, catalog.cluster());
        let held = base.and_then(|base| {
            let at = base.rows.manifests.binary_search_by_key(&shard.id, |it| it.shard).ok()?;
            Some((base.rows.manifests[at], *base.oldest_streams.get(at)?))
        });
        if let Some((held, oldest)) = held {
            let newest = catalog.route(shard).map_or(oldest, |route| route.stream.max(oldest));
            let suits = relied.is_some_and(|it| {
                !it.databases.contains(&shard.database) && it.trimmed.range(oldest..=newest).next().is_none()
            });
            // One get mostly shows that nothing has changed. A manifest's past takes a listing too.
            let is_held =
                |it: windlass_blob::Object| ManifestCopy::of(shard.database, shard.id, &it.body) == held;
            if suits || bucket.get(&manifest_key(shard.database, shard.id)).await?.is_some_and(is_held) {
                return Ok((held, None));
            }
        }
        let manifest = Files { env: &self.env, bucket, cluster }.manifest_at(catalog, shard).await?;
        let (copy, body) = copy_of(cluster, shard, &manifest)?;
        Ok((copy, held.is_none_or(|held| held.0 != copy).then_some(body)))
    }
}
