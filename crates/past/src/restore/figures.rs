//! The figures that a copy could not compute by itself: those that are [settled](crate::settle), and of [cut buckets](crate::buckets).

use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::{Epoch, TableId};
use windlass_catalog::Catalog;
use windlass_cuts::PastError;
use windlass_files::Error;
use windlass_files::erase::erasures;
use windlass_files::merging::explain;
use windlass_manifest::{Part, Rank};
use windlass_segment::{Built, Keep};

use crate::buckets::{CutBuckets, Extracts};
use crate::lists::{self, StandIns};
use crate::state::State;
use crate::{scrub, settle};

/// Adds segments with them to the `parts` that some `tables` have in a state. It does so while their raw rows are still
/// there too, since the scrub may come before the graft. Returns the names of the rollups that may lack some for good.
pub(super) async fn add_cut_buckets(
    state: &State<'_>,
    tables: &[TableId],
    parts: &mut Vec<Part>,
) -> Result<BTreeSet<Arc<str>>, Error> {
    let mut lacking = BTreeSet::new();
    let State { keeper, catalog: cut, database: id, .. } = *state;
    let is_shortened =
        keeper.log.current().database(id).is_some_and(|it| it.final_expiries().next().is_some());
    let Some(then) = cut.database(id).filter(|it| is_shortened && !it.rollups().is_empty()) else {
        return Ok(lacking);
    };
    let (kept, catalog) = (Extracts::of(keeper, then).await?, keeper.log.fresh().await?);
    let Some(database) = catalog.database(id) else { return Ok(lacking) };
    let stored = erasures(&catalog, id, i64::MIN).of_table;
    for &table in tables {
        for rules in stored(table).rollups {
            let Some(open) = then.rollup(rules.id).map(|it| it.follows_from(table)..i64::MAX) else {
                continue;
            };
            let deletes = &then.rules(table).deletes;
            let buckets =
                CutBuckets::new(keeper, (&catalog, database), (table, rules.clone()), deletes, open);
            for shard in if buckets.is_empty() { &[] } else { then.shards_of_table(table) } {
                let listed = keeper.files().manifest_below(cut, shard, state.below).await?.parts;
                let (shard, engine) = (shard.clone(), buckets.engine());
                let keep: Keep = Arc::new(move |other| shard.places(other).filter(|_| other == table));
                let (figures, lack) = buckets.figures(&kept, &listed, state.below).await?;
                lacking.extend(lack.and(then.rollup(rules.id)).map(|it| it.terms.name.clone()));
                for segment in figures {
                    let _turn = keeper.turns.wait().await;
                    let rank = parts.iter().map(|it| it.rank).fold(Rank::NONE, Rank::max).next(Epoch(0));
                    let mut merge = engine.compact(vec![segment.for_engine()], keep.clone());
                    loop {
                        match merge.next().await {
                            Ok(Some(built)) => parts.push(lists::store(keeper, id, built, rank).await?),
                            Ok(None) => break,
                            Err(error) => return Err(explain(&[segment], error).await),
                        }
                    }
                }
            }
        }
    }
    Ok(lacking)
}

/// The same for the figures that the settlements of the catalog `now` have kept. They go above all others.
pub(super) async fn add_settled(
    state: &State<'_>,
    now: &Arc<Catalog>,
    tables: &[TableId],
    parts: &mut Vec<Part>,
) -> Result<BTreeSet<Arc<str>>, Error> {
    let mut lacking = BTreeSet::new();
    let [Some(then), Some(database)] = [state.catalog, now].map(|it| it.database(state.database)) else {
        return Ok(lacking);
    };
    let divided = settle::seams::figures(state, tables, [then, database], &mut lacking).await?;
    let lagging = settle::states::figures(state, tables, [then, database], &mut lacking).await?;
    for mut kept in [divided, lagging] {
        kept.retain(|it| state.table.is_none_or(|table| it.summary.tables.contains(&table)));
        if kept.is_empty() {
            continue;
        }
        let rank = parts.iter().map(|it| it.rank).fold(Rank::NONE, Rank::max).next(Epoch(0));
        let (keeper, id) = (state.keeper, database.id);
        let clean = scrub::for_a_copy(keeper, now, id, tables, kept).await?;
        // A segment's rank is in its key, so each is stored once more.
        for part in StandIns::of(keeper, id).await?.apply(keeper, id, clean).await? {
            let key = part.file().key(id);
            let bytes =
                keeper.bucket.segments().get(&key).await?.ok_or_else(|| PastError::missing(&key))?.body;
            let stored = lists::store(keeper, id, Built { bytes, summary: part.summary }, rank).await?;
            parts.push(Part { visible: part.visible, ..stored });
        }
    }
    Ok(lacking)
}
