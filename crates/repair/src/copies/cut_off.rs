//! Slots that the store lost just before their stream was sealed, and that a backup has, or of which their writer has kept a spare.
//!
//! The bucket then looks sound, with a generation that ends too soon. But a seal wins only an empty key, so a backup of the
//! same history that has a slot there proves the loss. The slots cannot go back, since their numbers have been used again.
//! Their rows go into segments, as those of a lost segment do.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use windlass_base::StreamPosition;
use windlass_blob::{Bucket, last_inherited};
use windlass_catalog::{Catalog, SUPPORTED_LEVEL, Shard};
use windlass_files::{Damage, Error, Places};
use windlass_log::stored::read_entries;
use windlass_log::{Halt, LogError};
use windlass_stream::slot::{self, SEAL_BYTES, SlotId};
use windlass_stream::spare::SEALED_OVER as SEALED_OVER_KEYS;

use super::Copies;
use crate::census::{Census, READS_AT_ONCE};
use crate::recover::Search;
use crate::{Finding, Object, Outcome, Repair, Unfinished, history};

const SEALED_OVER: &str = "it was lost, and its stream was then sealed there";
const NO_MANIFEST: &str = "its shard has no sound manifest yet";
const FLUSH_FIRST: &str =
    "it overwrites rows that are not flushed yet; have the nodes flush, and run this again";
const MAY_OVERWRITE: &str =
    "it may overwrite rows that are not flushed yet; have the nodes flush, and run this again";
const FINAL_FIGURES: &str = "a rollup has made the figures of its time final, and lacks its rows unless an earlier repair \
                             took them; only `windlass backup --accept-loss` replaces that backup";

impl Repair<'_> {
    /// Brings back the rows of such slots, and returns those that are left. Call this after [`Self::run`].
    pub async fn take_cut_off_slots(
        &self,
        mut tell: impl FnMut(&str, Option<&Finding>, &Outcome),
    ) -> Result<Vec<Finding>, Unfinished> {
        let mut left = Vec::new();
        // A backup first, since it knows more of the order.
        for (finding, outcome) in [self.cut_off_slots(true).await?, self.spared_slots(true).await?].concat() {
            tell(&finding.damage.key, Some(&finding), &outcome);
            left.extend(is_left(&outcome).then_some(finding));
        }
        Ok(left)
    }

    /// One whose rows only the backup has. This writes nothing.
    pub async fn find_cut_off_slot(&self) -> Result<Option<Finding>, Unfinished> {
        Ok(self.cut_off_slots(false).await?.into_iter().next().map(|(finding, _)| finding))
    }

    /// The slots of which their writers have kept spares, and whose rows are lacking. This writes nothing.
    pub async fn find_sealed_over(&self) -> Result<Vec<Finding>, Unfinished> {
        Ok(self.spared_slots(false).await?.into_iter().map(|(finding, _)| finding).collect())
    }

    /// With `may_write`, the spares are deleted once no rows are left in them.
    async fn spared_slots(&self, may_write: bool) -> Result<Vec<(Finding, Outcome)>, Error> {
        let (spares, mut slots) = (Bucket::in_memory(self.env), Vec::new());
        let keys =
            Vec::from_iter(self.bucket.list(SEALED_OVER_KEYS, None).await?.into_iter().map(|it| it.key));
        for key in &keys {
            if let Some(id) = SlotId::parse(&key[SEALED_OVER_KEYS.len()..])
                && let Some(object) = self.bucket.get(key).await?
            {
                spares.put(&id.key(), object.body).await?;
                slots.push(id);
            }
        }
        let mut outcomes = Vec::new();
        for own in slots.chunk_by(|a, b| (a.stream, a.generation) == (b.stream, b.generation)) {
            outcomes.extend(
                self.take_all(&Copies::of_slots_alone(&spares, own.into()), own.into(), may_write).await?,
            );
        }
        if may_write && outcomes.iter().all(|it| !is_left(&it.1)) {
            self.bucket.delete_all(&keys).await?;
        }
        Ok(outcomes)
    }

    async fn cut_off_slots(&self, may_write: bool) -> Result<Vec<(Finding, Outcome)>, Unfinished> {
        let Some(backup) = self.backup else { return Ok(Vec::new()) };
        let copies = Copies::open(self.bucket, backup).await?;
        let slots = match copies.is_continued() {
            true => find(self.bucket, backup).await,
            false => Ok(Vec::new()),
        };
        match slots {
            Ok(slots) if !slots.is_empty() => Ok(self.take_all(&copies, slots, may_write).await?),
            // That is a fault of its own.
            Ok(_) | Err(Error::Log(LogError::Halted(_))) => Ok(Vec::new()),
            Err(error) => Err(error.into()),
        }
    }

    async fn take_all(
        &self,
        copies: &Copies<'_>,
        slots: Vec<SlotId>,
        may_write: bool,
    ) -> Result<Vec<(Finding, Outcome)>, Error> {
        let (census, mut outcomes) = (Census::take(self.env, self.bucket).await?, Vec::new());
        for (shard, first) in shards_with_rows(&census, copies.bucket(), slots).await? {
            let (damage, holds) = (Damage::unreadable(first.key(), SEALED_OVER), census.rows_of(shard.id));
            let finding = Finding { damage, holds: Vec::from_iter(holds), object: Object::Slot(first) };
            let from = StreamPosition { stream: first.stream, slot: first.slot };
            let outcome = self.take_rows(&census, copies, (&shard, from), may_write).await?;
            outcomes.extend(outcome.map(|outcome| (finding, outcome)));
        }
        Ok(outcomes)
    }

    /// `None` if the shard lacks none of them.
    async fn take_rows(
        &self,
        census: &Census,
        copies: &Copies<'_>,
        (shard, from): (&Shard, StreamPosition),
        may_write: bool,
    ) -> Result<Option<Outcome>, Error> {
        if census.is_behind || !census.has_own_manifest(shard.id) {
            return Ok(Some(Outcome::Unknown(NO_MANIFEST.into())));
        }
        let mut look = Search::new(census, copies, shard.database, None);
        if let Some(key) = look.for_slots(shard, from).await? {
            return Ok(Some(Outcome::Unknown(format!("{key} must be mended first"))));
        }
        let too_late =
            Vec::from_iter(look.reaches_final_figures(shard, from).await?.then(|| FINAL_FIGURES.into()));
        if !look.has_found_rows() && look.rivals == 0 && too_late.is_empty() {
            return Ok(None);
        } else if copies.replays.are_alone && !has_flushed_to(census, shard, from) {
            return Ok(Some(Outcome::Unknown(MAY_OVERWRITE.into())));
        } else if look.overwrites_unflushed(shard, from).await? {
            return Ok(Some(Outcome::Unknown(FLUSH_FIRST.into())));
        } else if !may_write || (look.rivals > 0 || !too_late.is_empty()) && !self.accept_loss {
            return Ok(Some(Outcome::Left([look.doubts(), too_late].concat())));
        }
        let mut search = Search::new(census, copies, shard.database, Some(self.set_aside));
        Ok(Some(match search.for_slots(shard, from).await? {
            Some(key) => Outcome::Unknown(format!("{key} must be mended first")),
            None if search.rivals > 0 || !too_late.is_empty() => {
                Outcome::GivenUp([search.doubts(), too_late].concat())
            }
            None if copies.replays.are_alone => Outcome::Derived,
            None => Outcome::FromBackup,
        }))
    }
}

fn is_left(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Left(_) | Outcome::Unknown(_))
}

fn has_flushed_to(census: &Census, shard: &Shard, place: StreamPosition) -> bool {
    census.sound().filter(|it| it.1.shard == shard.id).all(|(_, manifest)| {
        let mut places = Places::from_manifest(shard.range, manifest);
        census.catalog.route(shard).iter().for_each(|route| places.skip_trimmed(&census.catalog, route));
        places.least() >= place
    })
}

/// The backup's slots from each seal of the bucket on, in order.
async fn find(bucket: &Bucket, backup: &Bucket) -> Result<Vec<SlotId>, Error> {
    let Some((then, now)) = history::replayed(backup).await?.zip(history::replayed(bucket).await?) else {
        return Ok(Vec::new());
    };
    let mut found = Vec::new();
    // A restore may have left out, on purpose, the later slots of a writer that ran before it.
    let inherited = last_inherited(bucket, now.cluster()).await?;
    for stream in then.streams().filter(|it| Some(it.writer()) > inherited) {
        let (folder, generation) = (slot::directory(stream.id), stream.current().number);
        let keys = async |bucket: &Bucket, are_seals: bool| {
            let listed = bucket.list(&folder, None).await?.into_iter();
            let ids = listed
                .filter(|it| (it.size == SEAL_BYTES) == are_seals)
                .filter_map(|it| SlotId::parse(&it.key));
            Ok::<_, Error>(Vec::from_iter(ids.filter(|id| id.generation == generation)))
        };
        let slots = keys(backup, false).await?;
        let Some(&last) = slots.last() else { continue };
        let seal = match is_open(&now, last) {
            // Its end is not committed yet. A seal below the floor is a stray.
            true => keys(bucket, true)
                .await?
                .into_iter()
                .find(|id| !now.has_left_behind(id.stream, generation, id.slot))
                .map(|id| id.slot),
            false => sealed_at(bucket, then.clone(), last).await?,
        };
        let cut_off = seal.into_iter().flat_map(|seal| seal..).map(|slot| SlotId { slot, ..last });
        found.extend(cut_off.take_while(|id| slots.contains(id)));
    }
    Ok(found)
}

fn is_open(catalog: &Catalog, id: SlotId) -> bool {
    catalog.stream(id.stream).is_some_and(|it| it.current().number == id.generation)
}

/// Where the entries after `catalog` end a slot's generation, if by a seal.
async fn sealed_at(bucket: &Bucket, mut catalog: Catalog, id: SlotId) -> Result<Option<u64>, Error> {
    let mut entries = read_entries(bucket, catalog.sequence().next(), READS_AT_ONCE).boxed();
    while is_open(&catalog, id)
        && let Some(entry) = entries.try_next().await?
    {
        catalog = catalog.apply(&entry, SUPPORTED_LEVEL).map_err(|it| LogError::from(Halt::from(it)))?;
    }
    let mut generations = catalog.stream(id.stream).into_iter().flat_map(|it| &it.generations);
    Ok(generations.find(|it| it.number == id.generation + 1 && it.follows_seal).map(|it| it.first_slot))
}

/// Each with the first of `slots` that has rows of it.
async fn shards_with_rows(
    census: &Census,
    backup: &Bucket,
    slots: Vec<SlotId>,
) -> Result<Vec<(Arc<Shard>, SlotId)>, Error> {
    let mut shards = BTreeMap::new();
    for id in slots {
        let head = id.read_head(backup, census.catalog.cluster()).await?;
        for part in head.iter().flat_map(|head| &head.own.parts) {
            for shard in census.catalog.database(part.database).iter().flat_map(|it| it.shards_in(part.range))
            {
                shards.entry(shard.id).or_insert((shard.clone(), id));
            }
        }
    }
    Ok(shards.into_values().collect())
}
