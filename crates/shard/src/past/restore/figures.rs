//! The figures that a copy could not compute by itself: those of [cut buckets](crate::past::buckets).

use std::collections::BTreeSet;
use std::sync::Arc;

use windlass_base::{Epoch, TableId};
use windlass_manifest::{Part, Rank};
use windlass_segment::Keep;

use crate::erase::erasures;
use crate::past::buckets::{CutBuckets, Extracts};
use crate::past::lists;
use crate::past::state::State;
use crate::{Error, compact};

/// Adds segments with them to the `parts` that some `tables` have in a state. It does so while their raw rows are still
/// there too, since the scrub may come before the graft. Returns the names of the rollups that may lack some for good.
pub(super) async fn add_cut_buckets(
    state: &State<'_>,
    tables: &[TableId],
    parts: &mut Vec<Part>,
) -> Result<BTreeSet<Arc<str>>, Error> {
    let mut lacking = BTreeSet::new();
    let State { owner, catalog: cut, database: id, .. } = *state;
    let is_shortened =
        owner.log.current().database(id).is_some_and(|it| it.final_expiries().next().is_some());
    let Some(then) = cut.database(id).filter(|it| is_shortened && !it.rollups().is_empty()) else {
        return Ok(lacking);
    };
    let (kept, catalog) = (Extracts::of(owner, then).await?, owner.log.fresh().await?);
    let Some(database) = catalog.database(id) else { return Ok(lacking) };
    let stored = erasures(&catalog, id, i64::MIN).of_table;
    for &table in tables {
        for rules in stored(table).rollups {
            let Some(open) = then.rollup(rules.id).map(|it| it.follows_from(table)..i64::MAX) else {
                continue;
            };
            let deletes = &then.rules(table).deletes;
            let buckets = CutBuckets::new(owner, (&catalog, database), (table, rules), deletes, open);
            for shard in if buckets.is_empty() { &[] } else { then.shards_of_table(table) } {
                let listed = owner.files().manifest_below(cut, shard, state.below).await?.parts;
                let (shard, engine) = (shard.clone(), buckets.engine());
                let keep: Keep = Arc::new(move |other| shard.places(other).filter(|_| other == table));
                let (figures, lack) = buckets.figures(&kept, &listed, state.below).await?;
                lacking.extend(lack.and(then.rollup(rules.id)).map(|it| it.terms.name.clone()));
                for segment in figures {
                    let _turn = owner.turns.compactions.wait().await;
                    let rank = parts.iter().map(|it| it.rank).fold(Rank::NONE, Rank::max).next(Epoch(0));
                    let mut merge = engine.compact(vec![segment.for_engine()], keep.clone());
                    loop {
                        match merge.next().await {
                            Ok(Some(built)) => parts.push(lists::store(owner, id, built, rank).await?),
                            Ok(None) => break,
                            Err(error) => return Err(compact::explain(&[segment], error).await),
                        }
                    }
                }
            }
        }
    }
    Ok(lacking)
}
