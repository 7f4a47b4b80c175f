//! Taking a lost segment's rows from a backup that is older than it. [`windlass_segment::Recovery`] decides which.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use windlass_base::{DatabaseId, Sequence, ShardId, StreamPosition, TableId};
use windlass_blob::{Bucket, StoreError, Version};
use windlass_catalog::{Region, Shard, TableSchema};
use windlass_clock::time_passed;
use windlass_files::{Error, Places};
use windlass_manifest::{Manifest, Part, Rank};
use windlass_scan::TimeRange;
use windlass_segment::{
    RangeReader, Recovered, Rival, Segment, SegmentError, SegmentId, Summary, Surroundings,
};

use super::backed_up::erasing_for_good;
use super::census::Census;
use super::copies::Copies;
use super::figures;
use super::give_up::{dependents, engine, keep_version, store};
use super::reading::Read;
use super::rebuild::may_share_rows;
use super::segments::{self, intact_tables};
use super::unflushed::{self, Replayed};

const FROM_INPUTS: &str = "the backup has earlier segments or slots that may have gone into it, whose rows are \
                           taken; what was written to it after the backup is lost";

/// Values of one table that will not show, though each may be the later of two.
pub struct Rivals<'a> {
    pub database: (DatabaseId, &'a str),
    /// `None` if the table is not known by now.
    pub table: Option<&'a TableSchema>,
    pub rivals: &'a [Rival],
}

/// Keeps them durably, and says where.
pub type SetAside<'a> = dyn Fn(Rivals) -> std::io::Result<String> + Sync + 'a;

/// One search of a backup.
pub(super) struct Search<'a> {
    census: &'a Census,
    copies: &'a Copies<'a>,
    database: DatabaseId,
    /// Without this it is only a look, and writes nothing.
    aside: Option<&'a SetAside<'a>>,
    /// The tables of which nothing is lost.
    spared: BTreeSet<TableId>,
    /// As in [`Surroundings`].
    unmerged: Vec<SegmentId>,
    /// Rows that had expired by this time are not taken.
    now: i64,
    /// What the operator is to be told.
    pub notes: BTreeSet<String>,
    /// How many points have two values whose order is not known.
    pub rivals: usize,
}

impl<'a> Search<'a> {
    pub fn new(
        census: &'a Census,
        copies: &'a Copies<'a>,
        database: DatabaseId,
        aside: Option<&'a SetAside<'a>>,
    ) -> Self {
        Self {
            census,
            copies,
            database,
            aside,
            spared: BTreeSet::new(),
            notes: BTreeSet::new(),
            unmerged: Vec::new(),
            now: i64::MIN,
            rivals: 0,
        }
    }

    /// Lists what the backup's earlier segments have of `lost` just before it, for when it has been given up. `remains` are
    /// its damaged copies. Returns the key of an unreadable segment, if that must be mended first.
    pub async fn for_segment(&mut self, lost: &Part, remains: &[Bytes]) -> Result<Option<String>, Error> {
        let census = self.census;
        self.spared = remains.iter().flat_map(|it| intact_tables(census, lost, it)).collect();
        for (holder, shard) in dependents(census, self.database, lost).await? {
            let backed_up = self.copies.parts_of(census, &shard).await?;
            // A segment never changes, so one that the backup lists has taken in none of the others.
            if lost.volume.is_none()
                && backed_up.iter().all(|it| it.file() != lost.file())
                && let Some(key) = self.in_shard(lost, holder, &shard, &backed_up).await?
            {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    /// Adds to a rebuilt manifest what its segments lack of the backup's `missing` ones and of its slots. Those were more likely
    /// merged or flushed than lost, but so may the outcome be.
    pub async fn for_manifest(
        &mut self,
        shard: &Shard,
        manifest: &mut Manifest,
        missing: &[Part],
    ) -> Result<(), Error> {
        // Then these are the very segments that the shard had at some time after the backup.
        let noted = self.census.catalog.progress(shard.database, shard.id).and_then(|it| it.contents);
        if noted == Some(manifest.contents()) && self.copies.is_before_note(self.census, shard).await? {
            return Ok(());
        }
        self.add_on_top(shard, manifest, missing).await.map(drop)
    }

    /// Has a shard list what its segments lack of the backup's slots, of which it has applied none from `from` on. Returns
    /// the key of a segment that must be mended first.
    pub async fn for_slots(&mut self, shard: &Shard, from: StreamPosition) -> Result<Option<String>, Error> {
        let (census, unflushed) = (self.census, self.unflushed(shard).await?);
        // Their owner would drop them, and they would be found lacking again.
        self.now = time_passed(&census.bucket, census.catalog.cluster()).await?.unwrap_or(i64::MIN);
        self.unmerged = unflushed.segments[unflushed.before(from)..].iter().map(|it| it.summary.id).collect();
        while let Some((version, read)) = self.read(shard.id).await?.filter(|it| !it.1.sealed) {
            let mut next = read.clone();
            let unreadable = self.add_on_top(shard, &mut next, &[]).await?;
            if unreadable.is_some() || next == read {
                return Ok(unreadable);
            }
            keep_version(census, self.database, &read, census.catalog.sequence()).await?;
            next.forget_marks();
            census.check_pairing().await?;
            if census.manifests(self.database).write(Some(&version), next).await?.is_some() {
                return Ok(None);
            }
        }
        Err(StoreError::Unavailable(format!("shard {} has just changed; run this again", shard.id)).into())
    }

    /// Whether the backup's slots from `from` on share a point with earlier ones that the shard has yet to flush. Those would
    /// come to lie above them.
    pub async fn overwrites_unflushed(&mut self, shard: &Shard, from: StreamPosition) -> Result<bool, Error> {
        let (catalog, unflushed) = (&self.census.catalog, self.unflushed(shard).await?);
        let Some((_, manifest)) = self.read(shard.id).await? else { return Ok(false) };
        let mut places = Places::from_manifest(shard.range, &manifest);
        catalog.route(shard).iter().for_each(|route| places.skip_trimmed(catalog, route));
        let (earlier, later) = unflushed.segments.split_at(unflushed.before(from));
        let mut points = [0; 2];
        for (points, after) in
            points.iter_mut().zip([&[], &earlier[unflushed.before(places.least().min(from))..]])
        {
            let around = Surroundings { backed_up: later.into(), after: after.into(), ..Default::default() };
            let mut kept = engine(self.census).recover(
                around,
                Arc::new(|_| Some(windlass_batch::Places::ALL)),
                TimeRange::ALL,
            );
            while let Some(Recovered::Segment(built)) = kept.next().await? {
                *points += built.summary.points;
            }
        }
        Ok(points[0] != points[1])
    }

    /// Whether the backup's slots from `from` on may have rows of a time whose figures a rollup keeps, and has made final.
    pub async fn reaches_final_figures(
        &mut self,
        shard: &Shard,
        from: StreamPosition,
    ) -> Result<bool, Error> {
        let (census, unflushed) = (self.census, self.unflushed(shard).await?);
        let Some(database) = census.catalog.database(shard.database) else { return Ok(false) };
        let reaches = |Summary { tables, time, .. }: &Summary| {
            let all = census.tables_of(shard.database).into_iter().flatten().map(|it| it.id);
            all.filter(|table| tables.contains(table)).any(|table| {
                database.rollups_of(table).any(|it| {
                    let first = time.min.max(it.counts_from(table)).max(it.kept_from(self.now));
                    first <= time.max && first < it.follows_from(table)
                })
            })
        };
        Ok(unflushed.segments[unflushed.before(from)..].iter().any(|it| reaches(&it.summary)))
    }

    pub fn has_found_rows(&self) -> bool {
        self.notes.contains(FROM_INPUTS)
    }

    /// The notes, where no segment was lost.
    pub fn doubts(self) -> Vec<String> {
        self.notes.into_iter().filter(|it| it != FROM_INPUTS).collect()
    }

    /// Returns the key of a listed segment that could not be asked for later values.
    async fn add_on_top(
        &mut self,
        shard: &Shard,
        manifest: &mut Manifest,
        missing: &[Part],
    ) -> Result<Option<String>, Error> {
        let unflushed = self.unflushed(shard).await?;
        let as_part = |it: &Segment| Part::new(shard.id, shard.epoch, Rank::NONE, it.summary.clone());
        let Some(mut all) = missing.first().cloned().or(unflushed.segments.first().map(as_part)) else {
            return Ok(None);
        };
        for summary in
            missing.iter().map(|it| &it.summary).chain(unflushed.segments.iter().map(|it| &it.summary))
        {
            let tables = &all.summary.tables;
            all.summary.tables =
                *tables.start().min(summary.tables.start())..=*tables.end().max(summary.tables.end());
            all.summary.time = all.summary.time.union(summary.time);
        }
        (all.summary.id.set, all.summary.hashes, all.visible) =
            (self.census.env.random(), 0..=u64::MAX, Region::ALL);
        all.rank = manifest.parts.iter().map(|it| it.rank).fold(all.rank, Ord::max);
        let backed_up = self.copies.parts_of(self.census, shard).await?;
        let (around, unreadable) =
            self.surroundings(&all, (&manifest.parts, &[]), &backed_up, &unflushed).await?;
        let outputs = self.sift(manifest, &all, shard, around).await?;
        manifest.parts.extend(outputs);
        Ok(unreadable)
    }

    async fn in_shard(
        &mut self,
        lost: &Part,
        holder: ShardId,
        shard: &Shard,
        backed_up: &[Part],
    ) -> Result<Option<String>, Error> {
        let unflushed = match lost.summary.rollup {
            None => Some(self.unflushed(shard).await?),
            Some(_) => None,
        };
        let mut done = Vec::new();
        // After a merge of shards, a segment may be listed once for each of several ranges.
        let is_due = |it: &Part, done: &[Region]| it.file() == lost.file() && !done.contains(&it.visible);
        while let Some((_, manifest)) = self.read(holder).await?
            && let Some(at) = manifest.parts.iter().position(|it| is_due(it, &done))
        {
            let (before, after) = manifest.parts.split_at(at);
            let outputs = match &unflushed {
                Some(unflushed) => {
                    let (around, unreadable) =
                        self.surroundings(&after[0], (before, after), backed_up, unflushed).await?;
                    // Once it is mended it may have later values than the backup, which would be hidden.
                    if unreadable.is_some() && self.aside.is_some() {
                        return Ok(unreadable);
                    }
                    self.sift(&manifest, &after[0], shard, around).await?
                }
                None => self.final_figures(&manifest, &after[0], backed_up).await?,
            };
            if outputs.is_empty() || self.list(&manifest, &after[0], outputs).await? {
                done.push(after[0].visible.clone());
            }
        }
        Ok(None)
    }

    async fn final_figures(
        &mut self,
        manifest: &Manifest,
        lost: &Part,
        backed_up: &[Part],
    ) -> Result<Vec<Part>, Error> {
        let sources = figures::sources(self.census, self.copies, self.database, lost, backed_up).await?;
        self.notes.extend(sources.first().map(|_| figures::TAKEN.into()));
        match self.aside {
            Some(_) => {
                figures::store(self.census, self.copies, (self.database, manifest), lost, &sources).await
            }
            None => Ok(Vec::new()),
        }
    }

    async fn unflushed(&mut self, shard: &Shard) -> Result<Arc<Replayed>, Error> {
        let replayed = unflushed::of(self.census, self.copies, shard).await?;
        self.notes.extend(replayed.gaps.iter().cloned());
        Ok(replayed)
    }

    async fn read(&self, holder: ShardId) -> Result<Option<(Version, Manifest)>, Error> {
        let Some(stored) = self.census.manifests(self.database).read(holder).await? else { return Ok(None) };
        let parts = self.census.volumes(self.database).flatten(stored.manifest.parts.clone()).await?;
        Ok(Some((stored.version, Manifest { parts, ..stored.manifest })))
    }

    /// The readable segments that may share points with `lost`, and the key of one `before` it that is not whole.
    async fn surroundings(
        &mut self,
        lost: &Part,
        (before, after): (&[Part], &[Part]),
        backed_up: &[Part],
        unflushed: &Replayed,
    ) -> Result<(Surroundings, Option<String>), Error> {
        let is_near = |it: &&Part| may_share_rows(&it.summary, &lost.summary);
        let is_listed = |part: &Part| {
            before.iter().chain(after).any(|it| it.file() == part.file() && it.visible == part.visible)
        };
        let (mut around, mut unreadable) = (Surroundings::default(), None);
        (around.has_gaps, around.unmerged) = (!unflushed.gaps.is_empty(), self.unmerged.clone());
        let unflushed =
            Vec::from_iter(unflushed.segments.iter().filter(|it| may_share_rows(&it.summary, &lost.summary)));
        if unflushed.is_empty() && backed_up.iter().filter(is_near).all(is_listed) {
            return Ok((around, None));
        }
        for part in backed_up.iter().filter(is_near) {
            let (segment, is_whole) = self.open(part).await?;
            around.backed_up.extend(segment);
            if !is_whole && !is_listed(part) {
                around.has_gaps = true;
                let key = part.file().key(self.database);
                self.notes
                    .insert(format!("it may have had rows of {key}, of which the backup has no intact copy"));
            }
        }
        around.backed_up.extend(unflushed.into_iter().cloned());
        for part in before.iter().filter(is_near) {
            let (segment, is_whole) = self.open(part).await?;
            around.before.extend(segment);
            unreadable = unreadable.or((!is_whole).then(|| part.file().key(self.database)));
        }
        for part in after.iter().filter(is_near) {
            around.after.extend(self.open(part).await?.0);
        }
        Ok((around, unreadable))
    }

    /// The best copy of a part, with only its intact tables visible, and whether those are all.
    async fn open(&self, part: &Part) -> Result<(Option<Segment>, bool), Error> {
        let buckets = [&self.census.bucket, self.copies.bucket()];
        let (key, mut best) = (part.file().key(self.database), None);
        let segment = |bucket: &Bucket, tables: Option<BTreeSet<TableId>>| {
            let listed = part.clone();
            Segment {
                summary: part.summary.clone(),
                reader: Arc::new(Stored { bucket: bucket.clone(), key: key.clone() }),
                visible: Some(Arc::new(move |table| {
                    listed.places(table).filter(|_| tables.as_ref().is_none_or(|it| it.contains(&table)))
                })),
                rolled: None,
            }
        };
        if part.volume.is_some() {
            return Ok((None, false));
        }
        if self.census.intact.lock().contains(&key) {
            return Ok((Some(segment(buckets[0], None)), true));
        }
        let own = match self.census.read_object(&key).await? {
            Read::Found(body) => Some(body),
            Read::Gone | Read::Withheld(_) => None,
        };
        for (bucket, body) in buckets.into_iter().zip([own, self.copies.remains(&key).await?]) {
            let Some(body) = body else { continue };
            if segments::fault_of(self.census, part, body.clone()).await.is_none() {
                return Ok((Some(segment(bucket, None)), true));
            }
            // A damaged copy may not be given again in one piece.
            let tables = intact_tables(self.census, part, &body);
            if best.as_ref().is_none_or(|(most, _)| tables.len() > *most) && !tables.is_empty() {
                let count = tables.len();
                best = Some((count, Segment { reader: Arc::new(body), ..segment(bucket, Some(tables)) }));
            }
        }
        Ok((best.map(|it| it.1), false))
    }

    /// Stores what is recovered for `lost`, unless this is only a look.
    async fn sift(
        &mut self,
        manifest: &Manifest,
        lost: &Part,
        shard: &Shard,
        around: Surroundings,
    ) -> Result<Vec<Part>, Error> {
        let (census, database) = (self.census, self.database);
        let Some(region) = shard.region().intersect(&lost.visible).filter(|_| !around.backed_up.is_empty())
        else {
            return Ok(Vec::new());
        };
        let Summary { tables, hashes, time, .. } = lost.summary.clone();
        let (catalog, spared) = (census.catalog.clone(), self.spared.clone());
        let keep = move |table| {
            let is_lost = tables.contains(&table) && !spared.contains(&table);
            let kept = region.places(table).filter(|_| is_lost && catalog.may_hold_table(database, table))?;
            kept.and(&hashes.clone().into())
        };
        let oldest = Summary { stamp: Sequence(0), ..lost.summary.clone() };
        let engine = erasing_for_good(census, database, &oldest, self.now).await?;
        let mut recovery = engine.recover(around, Arc::new(keep), time);
        let (mut outputs, mut rivals, mut place) = (Vec::new(), 0, None);
        while let Some(found) = recovery.next().await? {
            match found {
                Recovered::Segment(built) => {
                    self.notes.insert(FROM_INPUTS.into());
                    if self.aside.is_some() {
                        outputs.push(store(census, database, manifest, lost, built).await?);
                    }
                }
                Recovered::Rivals(some) => {
                    rivals += some.len();
                    place = self.set_aside(&some)?;
                }
            }
        }
        self.rivals += rivals;
        if rivals > 0 {
            let place = place.unwrap_or_else(|| "a file, which --accept-loss writes".into());
            self.notes.insert(format!(
                "{rivals} points have one value in the backup and another in an intact segment, and nothing tells which \
                 was written later; the likelier shows, and the other is in {place}"
            ));
        }
        Ok(outputs)
    }

    fn set_aside(&self, rivals: &[Rival]) -> Result<Option<String>, Error> {
        let (census, mut place) = (self.census, None);
        let Some((aside, database)) = self.aside.zip(census.catalog.database(self.database)) else {
            return Ok(None);
        };
        for rivals in rivals.chunk_by(|a, b| a.table == b.table) {
            let table = census.schema(self.database, rivals[0].table);
            let kept = aside(Rivals { database: (self.database, &database.name), table, rivals });
            place = Some(kept.map_err(Error::SetAside)?);
        }
        Ok(place)
    }

    /// Its owner may have changed the manifest since it was `read`, but moves nothing past a part that shares its time.
    /// False if a new owner has come, which may have swept the outputs away.
    async fn list(&self, read: &Manifest, lost: &Part, outputs: Vec<Part>) -> Result<bool, Error> {
        let is_lost = |it: &Part| it.file() == lost.file() && it.visible == lost.visible;
        while let Some((version, mut next)) = self.read(read.shard).await?
            && next.claimed == read.claimed
            && let Some(at) = next.parts.iter().position(is_lost)
        {
            next.parts.splice(at..at, outputs.clone());
            next.forget_marks();
            self.census.check_pairing().await?;
            if self.census.manifests(self.database).write(Some(&version), next).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// A segment that is read only when a recovery comes to it.
struct Stored {
    bucket: Bucket,
    key: String,
}

#[async_trait]
impl RangeReader for Stored {
    async fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, SegmentError> {
        let read = async |range: Range<u64>| match self.bucket.segments().get_range(&self.key, range).await {
            Ok(found) => found.ok_or_else(|| format!("{} has just been replaced; run this again", self.key)),
            Err(error) => Err(error.to_string()),
        };
        try_join_all(ranges.iter().cloned().map(read)).await.map_err(SegmentError::Unavailable)
    }
}
