//! The catalog as it was.
//!
//! The log is kept for ever, but only the newest checkpoint is. An *anchor* is a copy of one, which spares a replay
//! from the beginning. Anchors share the packs that their checkpoints did.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use windlass_base::{DatabaseId, Level, Sequence, TableId, step_aside};
use windlass_catalog::checkpoint::Root;
use windlass_catalog::records::TYPES;
use windlass_catalog::{Catalog, Part, PartState, Scope, TableSchema};
use windlass_log::stored::{BASE, NEWEST, Shelf, entry_key, read_entries};

use crate::keys::{self, ANCHOR_PACKS, ANCHORS};
use crate::{Past, PastError};

/// Another anchor is worth its room once it spares a replay of this many entries.
const ENTRIES_BETWEEN: u64 = 4096;
/// A replay leaves the event loop after this many bytes of records, with each entry counted as so many more.
const BYTES_ON_THE_LOOP: usize = 256 << 10;
const BYTES_PER_ENTRY: usize = 1 << 10;
const READS_AT_ONCE: usize = 32;
/// Whoever asks has a later catalog, so it can read this one.
const KNOWN: Level = TYPES[TYPES.len() - 1].id.level();
const SHELF: Shelf = Shelf { root: ANCHORS, packs: ANCHOR_PACKS };

/// The records of one database's tables.
struct Tables {
    database: Option<DatabaseId>,
    parts: BTreeMap<Part, Vec<u8>>,
}

/// What a replay begins with.
type Start = (Arc<Catalog>, Tables);

impl Tables {
    fn add(&mut self, part: Part, more: &[u8]) {
        if Some(part.database) == self.database && part.table.is_some() {
            self.parts.entry(part).or_default().extend_from_slice(more);
        }
    }
}

impl Past<'_> {
    /// The catalog at an entry, with the tables that `database` then listed, by rising ID.
    pub async fn catalog_at(
        self,
        sequence: Sequence,
        database: Option<DatabaseId>,
    ) -> Result<(Arc<Catalog>, Vec<Arc<TableSchema>>), PastError> {
        for anchor in self.anchors().await?.into_iter().rev().filter(|&it| it <= sequence) {
            let found = async { self.begin_at(&self.anchor(anchor).await?, SHELF, database).await };
            match found.await {
                Ok(start) => return self.go_on_from(start, sequence).await,
                // The log has all that it had. Release 0.8.1 deletes the packs of one that 0.9.0 has left it.
                Err(PastError::Lost { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        let base = BASE.read_root(self.bucket, KNOWN).await?.map(|(root, _)| root);
        let first = || Root::unwritten(Catalog::empty(self.cluster)).into();
        let root = base.filter(|it| it.sequence() <= sequence).unwrap_or_else(first);
        self.go_on_from(self.begin_at(&root, BASE, database).await?, sequence).await
    }

    async fn begin_at(
        self,
        root: &Root,
        shelf: Shelf,
        database: Option<DatabaseId>,
    ) -> Result<Start, PastError> {
        let mut records = Tables { database, parts: BTreeMap::new() };
        for (run, database) in root.runs.iter().filter_map(|run| Some((run, database?))) {
            let places =
                run.blocks_between(Part::directory(database), Part::table(database, TableId(u32::MAX)));
            let blocks = shelf.read_blocks(self.bucket, self.cluster, run.id, places).await?;
            let blocks = blocks.ok_or_else(|| PastError::missing(&shelf.pack_key(run.id, places[0].pack)))?;
            blocks.iter().flat_map(|block| block.iter()).for_each(|(part, more)| records.add(part, more));
        }
        Ok((root.catalog.clone(), records))
    }

    async fn go_on_from(
        self,
        (catalog, mut records): Start,
        sequence: Sequence,
    ) -> Result<(Arc<Catalog>, Vec<Arc<TableSchema>>), PastError> {
        let catalog = self.replay(catalog, sequence, |part, more| records.add(part, more)).await?;
        let mut tables = Vec::new();
        for (part, records) in records.parts {
            let is_listed = |table| catalog.hidden(Scope::Table(part.database, table)).is_none();
            if part.may_exist_in(&catalog) && part.table.is_some_and(is_listed) {
                let mut state = PartState::empty(part);
                state.apply([&records[..]], sequence).map_err(|why| PastError::lost(ANCHORS, why))?;
                tables.extend(state.into_table());
            }
        }
        Ok((catalog, tables))
    }

    /// The catalog at an entry, from an `earlier` one if that is near.
    pub async fn catalog_after(
        self,
        earlier: Option<Arc<Catalog>>,
        sequence: Sequence,
    ) -> Result<Arc<Catalog>, PastError> {
        match earlier
            .filter(|it| sequence.0.checked_sub(it.sequence().0).is_some_and(|gap| gap < ENTRIES_BETWEEN))
        {
            Some(earlier) => self.replay(earlier, sequence, |_, _| {}).await,
            None => Ok(self.catalog_at(sequence, None).await?.0),
        }
    }

    /// Brings a catalog up to a later entry, and tells `each` of the changes to its parts.
    pub async fn replay(
        self,
        mut catalog: Arc<Catalog>,
        to: Sequence,
        mut each: impl FnMut(Part, &[u8]),
    ) -> Result<Arc<Catalog>, PastError> {
        let window = READS_AT_ONCE.min(to.0.saturating_sub(catalog.sequence().0).max(1) as usize);
        let mut entries = pin!(read_entries(self.bucket, catalog.sequence().next(), window));
        let (mut bytes, mut aside) = (0, None);
        while catalog.sequence() < to {
            let key = || entry_key(catalog.sequence().next());
            let entry = entries.try_next().await?.ok_or_else(|| PastError::missing(&key()))?;
            bytes += BYTES_PER_ENTRY + entry.records.len();
            if bytes > BYTES_ON_THE_LOOP && aside.is_none() {
                aside = Some(step_aside().await);
            }
            let next = catalog.apply_and_list(&entry, KNOWN, |part, place| each(part, &entry.records[place]));
            catalog = Arc::new(next.map_err(|why| PastError::lost(&key(), why))?);
        }
        Ok(catalog)
    }

    async fn anchors(self) -> Result<Vec<Sequence>, PastError> {
        let listed = self.bucket.list(ANCHORS, None).await?;
        Ok(listed.iter().filter_map(|it| it.key.strip_prefix(ANCHORS)?.parse().ok().map(Sequence)).collect())
    }

    async fn anchor(self, sequence: Sequence) -> Result<Root, PastError> {
        let key = keys::anchor(sequence);
        let object = self.bucket.get(&key).await?.ok_or_else(|| PastError::missing(&key))?;
        Root::decode(&object.body, KNOWN).map_err(|why| PastError::lost(&key, why))
    }

    /// Copies the newest checkpoint if that is due by `catalog`, and deletes the anchors that no entry from `oldest_wanted` on needs.
    pub async fn tend_anchors(self, catalog: &Catalog, oldest_wanted: Sequence) -> Result<(), PastError> {
        let anchors = self.anchors().await?;
        let due = anchors.last().map_or(0, |last| last.0) + ENTRIES_BETWEEN;
        let spent = anchors.partition_point(|&it| it <= oldest_wanted).saturating_sub(1);
        // The first anchor after a lowering says that the older release may join.
        let awaits_first =
            catalog.is_lowered_since(oldest_wanted.max(anchors.last().copied().unwrap_or_default()));
        if spent == 0 && catalog.sequence().0 < due || awaits_first {
            return Ok(());
        }
        let mut packs: BTreeSet<_> =
            self.bucket.list(ANCHOR_PACKS, None).await?.into_iter().map(|it| it.key).collect();
        let Some((newest, _)) = NEWEST.read_root(self.bucket, KNOWN).await? else { return Ok(()) };
        // The newest's packs stay in any case, since a rival may be copying it.
        let lacking = Vec::from_iter(packs_of(&newest).into_iter().filter(|(_, to)| !packs.remove(to)));
        if newest.sequence().0 >= due && !self.copy_anchor(&newest, catalog, lacking).await? {
            return Ok(());
        }
        for &anchor in &anchors[spent..] {
            match self.anchor(anchor).await {
                Ok(root) => packs_of(&root).iter().for_each(|(_, key)| _ = packs.remove(key)),
                Err(PastError::Lost { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        self.bucket.delete_all(&Vec::from_iter(anchors[..spent].iter().copied().map(keys::anchor))).await?;
        Ok(self.bucket.delete_all(&Vec::from_iter(packs)).await?)
    }

    /// Sees to an anchor from after the last lowering, and returns whether there is one by now. A binary of the lower level
    /// would otherwise reach every later state from an earlier anchor, through entries that it cannot apply.
    ///
    /// `before` is done once its checkpoint has been chosen, and before it is there.
    pub async fn anchor_lowering<E: From<PastError>, F: Future<Output = Result<(), E>>>(
        self,
        catalog: &Catalog,
        before: impl FnOnce() -> F,
    ) -> Result<bool, E> {
        if self.has_anchored_lowering(catalog).await? {
            return Ok(true);
        }
        match NEWEST.read_root(self.bucket, KNOWN).await.map_err(PastError::from)? {
            Some((newest, _)) if !catalog.is_lowered_since(newest.sequence()) => {
                before().await?;
                Ok(self.copy_anchor(&newest, catalog, packs_of(&newest)).await?)
            }
            _ => Ok(false),
        }
    }

    pub async fn has_anchored_lowering(self, catalog: &Catalog) -> Result<bool, PastError> {
        Ok(!catalog.is_lowered_since(self.anchors().await?.last().copied().unwrap_or_default()))
    }

    /// The last step before the level falls. A binary of that level would take these for damaged and delete their packs,
    /// which 0.9.0 could not do without while their roots are there.
    pub async fn delete_anchors_above(self, level: Level) -> Result<(), PastError> {
        for anchor in self.anchors().await? {
            match self.anchor(anchor).await {
                Ok(root) if root.catalog.committed_level() > level => {
                    self.bucket.delete(&keys::anchor(anchor)).await?
                }
                Ok(_) | Err(PastError::Lost { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Copies a checkpoint with these of its packs. Returns false if a newer one has replaced it, or a lowering is about to.
    async fn copy_anchor(
        self,
        root: &Root,
        now: &Catalog,
        packs: impl IntoIterator<Item = (String, String)>,
    ) -> Result<bool, PastError> {
        if root.catalog.committed_level() > now.level() {
            return Ok(false);
        }
        for (from, to) in packs {
            let Some(pack) = self.bucket.get(&from).await? else { return Ok(false) };
            self.bucket.put(&to, pack.body).await?;
        }
        self.bucket.put(&keys::anchor(root.sequence()), root.encode().into()).await?;
        Ok(true)
    }
}

/// The key of each pack in the checkpoint, and in its anchor.
fn packs_of(root: &Root) -> BTreeSet<(String, String)> {
    let packs = root.runs.iter().flat_map(|run| run.blocks.iter().map(|block| (run.id, block.pack)));
    packs.map(|(run, pack)| (NEWEST.pack_key(run, pack), SHELF.pack_key(run, pack))).collect()
}
