//! Writing a segment of the past again, without what has been erased for good.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use windlass_base::{DatabaseId, Sequence, TableId};
use windlass_catalog::{Catalog, Places, Region};
use windlass_cuts::Erased;
use windlass_manifest::Part;
use windlass_segment::{Engine, Erase, Erasures, Keep, SegmentError};

use crate::erase::{delete, erasures};
use crate::owner::Owner;
use crate::past::lists::{self, StandIns};
use crate::{Error, compact, volume};

/// Only the looks at them overlap. Rewrites take turns with the node's merges.
const PARTS_AT_ONCE: usize = 16;

/// The parts of a past state, with those rewritten whose erased rows a copy of these `tables` would keep in the store.
/// It carries out their deletions by itself.
pub(in crate::past) async fn for_a_copy(
    owner: &Owner,
    catalog: &Arc<Catalog>,
    database: DatabaseId,
    tables: &[TableId],
    parts: Vec<Part>,
) -> Result<Vec<Part>, Error> {
    let Some(found) = catalog.database(database) else { return Ok(parts) };
    let may_be_left = |&entry: &Sequence| catalog.keeps(entry) || found.has_finals();
    let Some(erasure) = found.erased_below().filter(may_be_left) else { return Ok(parts) };
    let stand_ins = StandIns::of(owner, database).await?;
    Cleaner { owner, catalog, database, tables, erasure, stand_ins }.all(parts).await
}

struct Cleaner<'a> {
    owner: &'a Owner,
    catalog: &'a Arc<Catalog>,
    database: DatabaseId,
    tables: &'a [TableId],
    erasure: Sequence,
    stand_ins: StandIns,
}

impl Cleaner<'_> {
    fn all(&self, parts: Vec<Part>) -> BoxFuture<'_, Result<Vec<Part>, Error>> {
        stream::iter(parts).map(|part| self.one(part)).buffered(PARTS_AT_ONCE).try_concat().boxed()
    }

    async fn one(&self, part: Part) -> Result<Vec<Part>, Error> {
        let Self { owner, catalog, database, tables, erasure, ref stand_ins } = *self;
        let instead = match stand_ins.0.get(&StandIns::name(database, &part)) {
            // The graft puts them in its place.
            Some(&scrubbed) if scrubbed > erasure => None,
            Some(_) => Some(self.all(stand_ins.apply(owner, database, vec![part.clone()]).await?).await?),
            None if part.summary.stamp >= erasure => None,
            None if part.volume.is_some() => {
                let within =
                    unless_unreadable(contents(owner, database, part.clone()).await)?.unwrap_or_default();
                Some(self.all(within.clone()).await?).filter(|clean| *clean != within)
            }
            None => unless_unreadable(without_erased(owner, catalog, database, tables, part.clone()).await)?
                .flatten(),
        };
        let rolled = part.rolled;
        Ok(instead.unwrap_or_else(|| vec![part]).into_iter().map(|it| Part { rolled, ..it }).collect())
    }
}

/// The parts that a volume lists.
pub(super) async fn contents(owner: &Owner, database: DatabaseId, part: Part) -> Result<Vec<Part>, Error> {
    Ok(volume::contents(owner.cluster, &owner.handle(database, part), &Region::ALL).await?)
}

/// The parts that take a segment's place, with its stamp. `None` if it has no erased rows.
/// Nothing is deleted from the tables that are `spared`, which rise.
pub(super) async fn without_erased(
    owner: &Owner,
    catalog: &Arc<Catalog>,
    database: DatabaseId,
    spared: &[TableId],
    part: Part,
) -> Result<Option<Vec<Part>>, Error> {
    let (engine, keep) = scrubber(owner, catalog, database, spared.to_vec(), part.summary.stamp);
    let (visible, segment) =
        (part.visible.clone(), owner.handle(database, Part { visible: Region::ALL, ..part }));
    let waste = engine.waste(&segment.for_engine(), &keep).await?;
    // A shared segment may have tables that the copy lacks, and whose rows the lender has erased.
    let has_foreign =
        !segment.part.loans.is_empty() && engine.has_vanished_tables(&segment.for_engine()).await?;
    if !waste.masked && waste.expired_bytes == 0 && !has_foreign {
        return Ok(None);
    }
    let _turn = owner.turns.compactions.wait().await;
    let (mut merge, mut instead) = (engine.compact(vec![segment.for_engine()], keep), Vec::new());
    while let Some(built) = merge.next().await? {
        let stored = lists::store(owner, database, built, segment.part.rank).await?;
        instead.push(Part { visible: visible.clone(), ..stored });
    }
    instead.sort_by_key(|part| part.summary.id);
    owner.cache.remove(&segment.key).await;
    Ok(Some(instead))
}

/// Whoever needs a lost object is told of it then.
pub(super) fn unless_unreadable<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Segment(SegmentError::Gone | SegmentError::Damaged(_) | SegmentError::Refused(_))) => {
            Ok(None)
        }
        read => read.map(Some),
    }
}

/// An engine that applies only what is final, and whose segments get `stamp`.
fn scrubber(
    owner: &Owner,
    catalog: &Arc<Catalog>,
    database: DatabaseId,
    spared: Vec<TableId>,
    stamp: Sequence,
) -> (Engine, Keep) {
    let (stored, known) = (erasures(catalog, database, i64::MIN).of_table, catalog.clone());
    let erased = Erased::new(catalog, database, stamp);
    let of_table = move |table| {
        let gone = erased.in_store(table, stamp);
        Erasures {
            keep_from: gone.before,
            deletes: gone
                .deletes
                .iter()
                .filter(|_| spared.binary_search(&table).is_err())
                .map(delete)
                .collect(),
            ..stored(table)
        }
    };
    let engine = owner.engine.erasing(Erase { sequence: stamp, of_table: Arc::new(of_table) });
    let keep = move |table| (!known.is_table_dropped(database, table)).then_some(Places::ALL);
    (engine.writing(compact::format(catalog)), Arc::new(keep))
}
