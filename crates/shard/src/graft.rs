//! An owner's part in a restore or an undelete: listing parts out of the past beneath its own.
//!
//! A graft runs like a merge, under one catalog, in which it is pending. Its segments have that catalog's stamp, so every
//! later deletion applies to them, and none is retired before they are listed, since a purge waits for its step.
//! Carrying it out twice, as after a move, therefore only costs space.

use std::sync::Arc;

use async_trait::async_trait;
use windlass_catalog::{Catalog, Graft, Shard};
use windlass_files::Error;
use windlass_manifest::{Part, Rank};
use windlass_past::graft::{Stock, edits, is_pending};
use windlass_segment::{Built, Engine, Keep};

use crate::cache::StoredSegment;
use crate::owner::Owner;
use crate::tenure::Tenure;
use crate::{compact, sweep};

/// The first graft in `catalog` that the tenure has yet to carry out.
pub(crate) fn next(catalog: &Catalog, tenure: &Tenure) -> Option<Graft> {
    let done = tenure.grafted.lock();
    catalog.database(tenure.shard.database)?.grafts().find(|it| !done.contains(&it.id))
}

/// Carries that out, or gives it up if it needs a lost object. Returns whether there may be more.
pub(crate) async fn carry_out_next(owner: &Owner, tenure: &Tenure) -> Result<bool, Error> {
    let (catalog, database) = (owner.log.current(), tenure.shard.database);
    let Some(graft) = next(&catalog, tenure) else { return Ok(false) };
    let edits = match edits(&owner.keeper, &Owned { owner, tenure }, &catalog, &graft).await {
        // Every purge begins here, so to go on trying would keep all of the database's erased rows in the bucket.
        Err(error) if error.is_lasting() => {
            if is_pending(&*owner.log.fresh().await?, database, &graft) {
                tracing::error!(shard = %tenure.shard.id, %error, "a restore or an undelete is given up");
                owner.log.commit(graft.fail(database, error.to_string())).await?;
            }
            return Ok(true);
        }
        edits => edits?,
    };
    for edit in edits {
        if tenure.commit(owner, edit, |_| {}).await.is_err() {
            return Ok(false);
        }
    }
    if tenure.keep_version(owner).await.is_err() {
        return Ok(false);
    }
    tenure.grafted.lock().push(graft.id);
    owner.backlog.look_again(tenure);
    owner.upkeep.changed(tenure);
    Ok(true)
}

struct Owned<'a> {
    owner: &'a Owner,
    tenure: &'a Tenure,
}

#[async_trait]
impl Stock for Owned<'_> {
    fn shard(&self) -> &Arc<Shard> {
        &self.tenure.shard
    }

    fn parts(&self) -> Vec<Part> {
        self.tenure.segments().iter().map(|it| it.part.clone()).collect()
    }

    fn next_rank(&self) -> Rank {
        self.tenure.next_rank()
    }

    async fn store(&self, built: Built, rank: Rank) -> Result<Part, Error> {
        self.tenure.store_if_room(self.owner, built, rank).await
    }

    async fn merge(
        &self,
        writer: (&Engine, Keep),
        inputs: &[Arc<StoredSegment>],
        rank: Rank,
    ) -> Result<Vec<Part>, Error> {
        compact::merge_by(self.owner, self.tenure, writer, inputs, rank, 0).await
    }

    async fn discard(&self, parts: Vec<Part>) {
        sweep::discard(self.owner, self.tenure.shard.database, &parts)
    }
}
