//! An owner's part in a restore or an undelete: listing parts out of the past beneath its own.
//!
//! A graft runs like a merge, under one catalog, in which it is pending. Its segments have that catalog's stamp, so every
//! later deletion applies to them, and none is retired before they are listed, since a purge waits for the same lock.
//! Carrying it out twice, as after a move, therefore only costs space.

mod figures;
mod finish;
pub(crate) mod needs;
mod undelete;

use std::sync::Arc;

use windlass_base::DatabaseId;
use windlass_catalog::{Catalog, Graft, GraftKind};
use windlass_cuts::keys::Kept;
use windlass_manifest::Edit;
use windlass_segment::Renumbering;

use self::undelete::Undelete;
use super::lists::{List, StandIns};
use crate::Error;
use crate::owner::Owner;
use crate::tenure::Tenure;

/// Carries out the grafts in this node's catalog, and gives up those that need a lost object. Only the tenure's end may cut
/// this short.
pub(crate) async fn carry_out(owner: &Owner, tenure: &Tenure) -> Result<(), Error> {
    let (database, id) = (tenure.shard.database, tenure.shard.id);
    let pending = || {
        let (catalog, done) = (owner.log.current(), tenure.grafted.lock());
        let graft = catalog.database(database)?.grafts().find(|it| !done.contains(&it.id))?;
        Some((catalog, graft))
    };
    while pending().is_some() && !tenure.has_ended() {
        let _alone = tenure.compacting.lock().await;
        let Some((catalog, graft)) = pending() else { break };
        let edits = match edits(owner, tenure, &catalog, &graft).await {
            // Every purge begins here, so to go on trying would keep all of the database's erased rows in the bucket.
            Err(error) if error.is_lasting() => {
                if is_pending(&*owner.log.fresh().await?, database, &graft) {
                    tracing::error!(shard = %id, %error, "a restore or an undelete is given up");
                    owner.log.commit(graft.fail(database, error.to_string())).await?;
                }
                continue;
            }
            edits => edits?,
        };
        for edit in edits {
            if tenure.commit(owner, edit, |_| {}).await.is_err() {
                return Ok(());
            }
        }
        if tenure.keep_version(owner).await.is_err() {
            return Ok(());
        }
        tenure.grafted.lock().push(graft.id);
        owner.backlog.look_again(tenure);
        tenure.flushed.send_modify(|_| {});
    }
    Ok(())
}

fn is_pending(catalog: &Catalog, database: DatabaseId, graft: &Graft) -> bool {
    catalog.database(database).is_some_and(|it| it.grafts().any(|it| it.id == graft.id))
}

async fn edits(
    owner: &Owner,
    tenure: &Tenure,
    catalog: &Arc<Catalog>,
    graft: &Graft,
) -> Result<Vec<Edit>, Error> {
    let Graft { id, source, below, .. } = *graft;
    let database = catalog.database(tenure.shard.database).expect("it has the graft");
    let mut list = List::read(owner, source, &Kept::Parts { until: below, id }).await?;
    list.parts = StandIns::of(owner, source).await?.apply(owner, source, list.parts).await?;
    match (&graft.kind, database.borrower()) {
        (GraftKind::Undelete { table, deletes }, _) => {
            let undelete =
                Undelete::new((owner, tenure), (catalog, database), *table, deletes, &list.deletes);
            Box::pin(undelete.edits(list.parts, graft)).await
        }
        // A copy gains no loan once it is whole.
        (GraftKind::Restore, Some(borrower))
            if is_pending(&*owner.log.fresh().await?, database.id, graft) =>
        {
            let tables = Renumbering::new(borrower.first_table, &list.tables)?;
            let lent = list.parts.into_iter().filter_map(|part| part.lent(source, &tables));
            Ok(vec![Edit::Beneath {
                parts: lent.filter(|part| part.may_reach(&tenure.shard.region())).collect(),
            }])
        }
        (GraftKind::Restore, _) => Ok(Vec::new()),
    }
}
