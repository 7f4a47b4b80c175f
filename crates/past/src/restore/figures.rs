//! The figures that a copy could not compute by itself: those of [cut buckets](crate::buckets).

use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::{Epoch, TableId};
use windlass_files::Error;
use windlass_files::erase::erasures;
use windlass_files::merging::explain;
use windlass_manifest::{Part, Rank};
use windlass_segment::Keep;

use crate::buckets::{CutBuckets, Extracts};
use crate::lists;
use crate::state::State;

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
            let buckets = CutBuckets::new(keeper, (&catalog, database), (table, rules), deletes, open);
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
