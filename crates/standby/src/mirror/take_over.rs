//! Becoming the primary. Each step can be made again by another leader, and does no harm if it lands late.

use std::collections::hash_map;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use windlass_base::{HashMap, HashSet};
use windlass_blob::pairing::SEGMENTS;
use windlass_blob::{Created, Swapped, Version};
use windlass_catalog::{
    Author, Catalog, Closure, Entry, Part, PartState, Promotion, SinceCut, Standby, Verdict,
};
use windlass_cuts::keys;
use windlass_log::Log;
use windlass_log::stored::{entry_key, sequence_of_entry};
use windlass_manifest::Manifest;
use windlass_shard::{AsOf, manifest_key, shard_of_manifest};
use windlass_stream::slot::{SEAL_BYTES, SlotId, seal};

use super::clear::may_come_into_use;
use super::follow::Progress;
use super::reels::Reels;
use super::{Mirror, Shown};
use crate::cut::{REQUESTS_AT_ONCE, put_all};
use crate::head::{Head, Order, Stage};
use crate::message::{Request, contents};
use crate::primary::FULL;
use crate::{Error, Result, deed_of, unavailable};

/// The primary is asked to yield once a round has taken no longer than this.
const CAUGHT_UP: Duration = Duration::from_secs(3);
/// A switch is called off if it has not got further in this time.
const SWITCH_PATIENCE: Duration = Duration::from_secs(25);
/// For the reels that were made just before the primary yielded.
const LAST_REELS_PATIENCE: Duration = Duration::from_secs(2);
/// An order that has not been carried out for this long is not carried out at all.
const ORDER_LAPSES: Duration = Duration::from_secs(120);
/// In place of a manifest that is lost. Without any, its shard could pass for an empty one.
const LOST_MANIFEST: &str = "lost at the standby";

impl Mirror {
    /// Ends an order that is old, or older than this node. Whoever gave it has been told that it failed, and the primary may
    /// long have been back.
    async fn has_lapsed(&self, order: Order) -> Result<bool> {
        if self.ordered_at.lock().is_some_and(|it| it.elapsed() < ORDER_LAPSES) {
            return Ok(false);
        }
        self.call_off(order, "the order was interrupted, and must be given again").await.map(|()| true)
    }

    async fn call_off(&self, order: Order, why: &str) -> Result<()> {
        self.update_as_leader(|it| {
            if it.stage == Stage::Following && it.order.take_if(|it| *it == order).is_some() {
                (it.problem, it.annex.author) = (Some(why.into()), None);
            }
        })
        .await
    }

    /// Writes the entry by which this site takes over as of its cut.
    pub(super) async fn promote(self: &Arc<Self>) -> Result<()> {
        let shown = self.newest().await?;
        if self.has_lapsed(Order::Promote).await? {
            return Ok(());
        }
        // Unlike a switch it goes on regardless, since `repair` can mend only a primary's bucket.
        if let Err(error) = self.restock_catalog(&shown).await {
            tracing::error!(%error, "the catalog may need a repair once this site has taken over");
        }
        let (Shown { held, catalog, .. }, wall_time) = (&*shown, self.env.wall_nanos());
        let (reach, nodes) =
            self.standing(|it| (it.reach.clone(), it.seats.iter().map(|it| it.node.clone()).collect()));
        let promotion = Promotion {
            term: catalog.site_term() + 1,
            site: self.id,
            from: None,
            after: catalog.sequence(),
            ends: held.cut.rows.ends.clone(),
            as_of: held.cut.as_of,
            urls: Standby { site: self.id, nodes }.some_urls(),
        };
        let author = Author { nonce: self.env.random(), wall_time, ..Author::default() };
        let deed = self.standing(|it| it.annex.author.clone()).map(|it| deed_of(&promotion, it));
        self.read_whole_list().await?;
        let withdrawn = &self.standing(|it| self.withdrawn_after(it, catalog));
        let (given_up, undo_window) = (&self.given_up(held, withdrawn).await?, self.site.config.undo_window);
        let since_cut = SinceCut { withdrawn, given_up, undo_window };
        let (log, mut parts) = (self.log().await?, HashMap::default());
        let entry = loop {
            let mut loaded = |part| parts.get(&part).cloned();
            match catalog.promoted((&promotion, &reach), (since_cut, deed.as_ref()), &mut loaded, author) {
                Ok(entry) => break entry,
                Err(Verdict::Needs(first)) => {
                    let named =
                        withdrawn.iter().filter_map(|it| it.scope.table()).map(|it| Part::table(it.0, it.1));
                    // A database's period or drop may reach all of its tables.
                    let is_whole =
                        first.table.is_some() && !withdrawn.iter().any(|it| it.scope == first.scope());
                    let tables = if is_whole { Some(log.tables(first.database).await?) } else { None };
                    let next =
                        tables.iter().flat_map(|it| it.iter()).map(|it| Part::table(first.database, it.1));
                    let next = Vec::from_iter(next.filter(|it| !parts.contains_key(it)).take(parts.len()));
                    for part in named.filter(|it| it.may_exist_in(catalog)).chain([first]).chain(next) {
                        if let hash_map::Entry::Vacant(place) = parts.entry(part) {
                            place.insert(load(&log, part).await?);
                        }
                    }
                }
                Err(refusal) => return Err(unavailable(format!("it cannot take over: {refusal:?}"))),
            }
        };
        self.begin_to_take_over(entry.object).await
    }

    /// Has the primary hand over, or else ends the order and says why.
    pub(super) async fn switch(self: &Arc<Self>, progress: &mut Progress, nonce: u64) -> Result<()> {
        if self.has_lapsed(Order::Switch { nonce }).await? {
            return Ok(());
        }
        let checks = async {
            self.site.bucket.check_deletes_have_ended(&self.env).await?;
            self.reread_for_switch(progress).await
        };
        if let Err(error) = checks.await {
            return self.call_off(Order::Switch { nonce }, &error.to_string()).await;
        }
        self.bring_reels_ahead(progress).await;
        let (mut failure, mut is_ready) =
            (unavailable("it has not caught up"), self.make_ready(progress).await.is_ok());
        let attempts = async {
            while let Err(error) = self.try_to_switch(progress, nonce, &mut is_ready).await {
                failure = error;
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        let problem = match tokio::time::timeout(SWITCH_PATIENCE, attempts).await {
            Ok(()) => "it did not catch up in time, and the primary takes writes again".to_owned(),
            Err(_) => failure.to_string(),
        };
        self.call_off(Order::Switch { nonce }, &problem).await
    }

    /// Succeeds once the primary has decided, one way or the other.
    async fn try_to_switch(
        self: &Arc<Self>,
        progress: &mut Progress,
        nonce: u64,
        is_ready: &mut bool,
    ) -> Result<()> {
        let has_yielded =
            |shown: &Shown| shown.catalog.closure() == Some(Closure::Yielded { to: self.id, nonce });
        loop {
            let (began, had_yielded) = (Instant::now(), has_yielded(&*self.newest().await?));
            // Only a yield lets a full primary give a cut.
            let is_held_up = match self.round(progress).await {
                Err(Error::Unavailable(why)) if why == FULL => true,
                outcome => outcome.map(|()| false)?,
            };
            let shown = self.newest().await?;
            if has_yielded(&shown) {
                _ = tokio::time::timeout(LAST_REELS_PATIENCE, self.bring_reels(&mut progress.reels, None))
                    .await;
                let AsOf { sequence: after, ends, .. } = shown.held.cut.rows.clone();
                let request = match self.standing(|it| it.annex.author.clone()) {
                    Some(author) => Request::HandOverFor { to: self.id, after, ends, author },
                    None => Request::HandOver { to: self.id, after, ends },
                };
                let reply = self.ask_primary(&request).await?;
                return self.begin_to_take_over(contents!(reply, HandedOver)?).await;
            } else if had_yielded {
                return Ok(());
            } else if !*is_ready {
                self.make_ready(progress).await?;
                *is_ready = true;
            } else if is_held_up || began.elapsed() < CAUGHT_UP {
                self.ask_primary(&Request::Yield { to: self.id, nonce }).await?;
            }
        }
    }

    pub(super) async fn begin_to_take_over(&self, entry: Bytes) -> Result<()> {
        let sequence = Entry::decode(entry.clone())?.sequence;
        self.update_as_leader(|it| {
            let follows = it.shown.as_ref().is_some_and(|it| it.cut.rows.sequence.next() == sequence);
            if it.stage == Stage::Following && it.next.is_none() && follows {
                it.stage = Stage::TakingOver(entry.clone());
            }
        })
        .await
    }

    /// Lays the shown cut out as a cluster's bucket, with `entry` after it.
    ///
    /// A history that this site has left may have had more entries and IDs. Further entries pass over those, since what lies under
    /// their keys [cannot be deleted safely](super::clear).
    pub(super) async fn take_over(self: &Arc<Self>, entry: Bytes, reels: &Reels) -> Result<()> {
        let (bucket, shown, stage) =
            (&self.site.bucket, self.newest().await?, Stage::TakingOver(entry.clone()));
        let first = Entry::decode(entry.clone())?;
        let (catalog, key) = (shown.catalog.apply(&first, self.config.level)?, entry_key(first.sequence));
        let (manifests, slots, later, mut past) = futures::try_join!(
            self.manifests_to_put(&catalog, &shown.held.cut.rows),
            async { Ok(bucket.list("wal/", None).await?) },
            async { Ok(bucket.list("catalog/log/", Some(&key)).await?) },
            async { Ok(bucket.list(keys::ROOT, None).await?) },
        )?;
        // No node had joined when those were read.
        self.update_as_leader(|_| {}).await?;
        let last = later.iter().filter_map(|it| sequence_of_entry(&it.key)).max().unwrap_or_default();
        let (catalog, sequel) =
            catalog.passing_over(&self.standing(|it| it.reach.clone()), &[], last, first.author);
        let rows = &shown.held.cut.rows;
        let is_beyond = |it: SlotId| {
            it.slot >= rows.end_of(it.stream) && catalog.has_left_behind(it.stream, it.generation, it.slot)
        };
        let beyond = slots
            .into_iter()
            .filter(|it| it.size != SEAL_BYTES && SlotId::parse(&it.key).is_some_and(is_beyond));
        // What this site noted in an earlier term would have it delete segments that are in use again.
        past.retain(|it| !reels.is_shared(&shown, &it.key));
        let mut strays = if sequel.is_empty() { Vec::new() } else { bucket.list(SEGMENTS, None).await? };
        strays.retain(|it| shard_of_manifest(&it.key).is_some());
        let spent = beyond.chain(past).chain(strays).map(|it| it.key);
        bucket.delete_all(&Vec::from_iter(spent.filter(|key| !may_come_into_use(key, &catalog)))).await?;
        let puts = manifests.into_iter().map(|(key, version, body)| self.put_over(key, version, body));
        stream::iter(Vec::from_iter(puts)).buffer_unordered(2 * REQUESTS_AT_ONCE).try_collect::<()>().await?;
        put_all(bucket, seals_in(&catalog)).await?;
        put_all(bucket, keys::BEGUN.map(|key| (key.into(), Bytes::new())).into()).await?;
        put_all(bucket, sequel.into_iter().map(|it| (entry_key(it.sequence), it.object)).collect()).await?;
        bucket.put(&key, entry).await?;
        let open = |head: &mut Head| {
            head.standby.take_if(|it| it.stage == stage);
            Ok(())
        };
        let asked = Instant::now();
        self.note(Head::update(&self.env, bucket, open).await?, asked);
        Ok(())
    }

    /// Each with its key, and the version that is there.
    async fn manifests_to_put(
        &self,
        catalog: &Catalog,
        rows: &AsOf,
    ) -> Result<Vec<(String, Option<Version>, Bytes)>> {
        let bucket = &self.site.bucket;
        let ancestors: HashSet<_> =
            catalog.shards().flat_map(|it| it.ancestors.iter().map(|&id| (it.database, id))).collect();
        let all = ancestors.into_iter().chain(catalog.shards().map(|it| (it.database, it.id)));
        let reads = all.map(|(database, shard)| async move {
            let key = manifest_key(database, shard);
            let version = bucket.get(&key).await?.map(|it| it.version);
            let mut manifest = match rows.manifest_of(shard) {
                Some(copy) => match copy.read(bucket, self.cluster).await {
                    // The other shards serve, and `repair` can mend only a primary's bucket.
                    Err(_) if bucket.get(&copy.key()).await?.is_none() => {
                        tracing::error!(
                            key,
                            "a manifest is lost: run `windlass repair` once this site has taken over"
                        );
                        return Ok((key, version, LOST_MANIFEST.into()));
                    }
                    read => read?,
                },
                // Every shard gets its own, so its ancestors' only have to be there.
                None => Manifest { sealed: true, ..Manifest::empty(shard) },
            };
            manifest.counter += 1;
            Ok((key, version, manifest.encode(self.cluster).into()))
        });
        stream::iter(Vec::from_iter(reads)).buffer_unordered(2 * REQUESTS_AT_ONCE).try_collect().await
    }

    async fn put_over(&self, key: String, version: Option<Version>, body: Bytes) -> Result<()> {
        let has_won = match version {
            Some(version) => matches!(self.site.bucket.swap(&key, &version, body).await?, Swapped::Won(_)),
            None => matches!(self.site.bucket.create(&key, body).await?, Created::Won(_)),
        };
        has_won.then_some(()).ok_or_else(|| unavailable(format!("another node has changed {key}")))
    }

    pub(crate) async fn newest(self: &Arc<Self>) -> Result<Arc<Shown>> {
        self.log().await?;
        Ok(self.shown().expect("an open log has shown a cut"))
    }
}

async fn load(log: &Log, Part { database, table }: Part) -> Result<PartState> {
    Ok(match table {
        Some(table) => PartState::Table(log.table_by_id(database, table).await?),
        None => PartState::Directory(log.tables(database).await?),
    })
}

/// They fence nobody here, but `verify` expects them.
fn seals_in(catalog: &Catalog) -> Vec<(String, Bytes)> {
    let pairs = catalog.streams().flat_map(|it| it.generations.windows(2).map(|pair| (it.id, pair)));
    let ids = pairs.filter(|(_, pair)| pair[1].follows_seal).map(|(stream, pair)| SlotId {
        stream,
        generation: pair[0].number,
        slot: pair[1].first_slot,
    });
    ids.map(|id| (id.key(), seal(catalog.cluster()))).collect()
}
