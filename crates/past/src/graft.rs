//! What a restore or an undelete lists beneath a shard's own parts.

pub(crate) mod figures;
mod finish;
pub(crate) mod needs;
pub(crate) mod undelete;

use std::sync::Arc;

use async_trait::async_trait;
use windlass_base::DatabaseId;
use windlass_catalog::{Catalog, Graft, GraftKind, Shard};
use windlass_cuts::keys::Kept;
use windlass_files::Error;
use windlass_files::cache::StoredSegment;
use windlass_manifest::{Edit, Part, Rank};
use windlass_segment::{Built, Engine, Keep, Renumbering};

use self::undelete::Undelete;
use super::lists::{List, StandIns};
use crate::Keeper;

/// The shard that takes a graft, which its owner keeps from changing meanwhile.
#[async_trait]
pub trait Stock: Sync {
    fn shard(&self) -> &Arc<Shard>;
    /// What its manifest lists.
    fn parts(&self) -> Vec<Part>;
    /// The rank that its next flush would have.
    fn next_rank(&self) -> Rank;
    /// Stores a segment of the shard's, which is garbage until its manifest lists it. It does not wait for room.
    async fn store(&self, built: Built, rank: Rank) -> Result<Part, Error>;
    /// Merges `inputs` into such segments. The caller has reserved the memory.
    async fn merge(
        &self,
        writer: (&Engine, Keep),
        inputs: &[Arc<StoredSegment>],
        rank: Rank,
    ) -> Result<Vec<Part>, Error>;
    /// Deletes those that no manifest was asked to list.
    async fn discard(&self, parts: Vec<Part>);
}

pub fn is_pending(catalog: &Catalog, database: DatabaseId, graft: &Graft) -> bool {
    catalog.database(database).is_some_and(|it| it.grafts().any(|it| it.id == graft.id))
}

/// The changes to its manifest that carry out a graft, which is pending in `catalog`.
pub async fn edits(
    keeper: &Keeper,
    stock: &dyn Stock,
    catalog: &Arc<Catalog>,
    graft: &Graft,
) -> Result<Vec<Edit>, Error> {
    let Graft { id, source, below, .. } = *graft;
    let database = catalog.database(stock.shard().database).expect("it has the graft");
    let mut list = List::read(keeper, source, &Kept::Parts { until: below, id }).await?;
    list.parts = StandIns::of(keeper, source).await?.apply(keeper, source, list.parts).await?;
    match (&graft.kind, database.borrower()) {
        (GraftKind::Undelete { table, .. }, _) if catalog.is_table_dropped(database.id, *table) => {
            Ok(Vec::new())
        }
        (GraftKind::Undelete { table, deletes }, _) => {
            let undelete =
                Undelete::new((keeper, stock), (catalog, database), *table, deletes, &list.deletes);
            Box::pin(undelete.edits(list.parts, graft)).await
        }
        // A copy gains no loan once it is whole.
        (GraftKind::Restore, Some(borrower))
            if is_pending(&*keeper.log.fresh().await?, database.id, graft) =>
        {
            let tables = Renumbering::new(borrower.first_table, &list.tables)?;
            let lent = list.parts.into_iter().filter_map(|part| part.lent(source, &tables));
            Ok(vec![Edit::Beneath {
                parts: lent.filter(|part| part.may_reach(&stock.shard().region())).collect(),
            }])
        }
        (GraftKind::Restore, _) => Ok(Vec::new()),
    }
}
