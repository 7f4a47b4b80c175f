//! Freeing a full store.
//!
//! It takes no further cut, and so no drop by which the sweep could go. So the segments of a database that the primary has
//! destroyed go ahead of their cut, and its queries fail meanwhile. A note is put first, by which a promotion as of the shown
//! cut drops that database too. The note names that cut, since a later one may come from a primary that still has the database.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use windlass_base::DatabaseId;
use windlass_catalog::Catalog;
use windlass_shard::Files;

use super::Mirror;
use crate::Result;
use crate::cut::put_all;
use crate::head::{Head, Held, Stage, Standing};
use crate::message::contents;

pub(super) const GIVEN_UP: &str = "site/given-up/";
const LOOK_EVERY: Duration = Duration::from_secs(3);

pub(super) fn notes_of(held: &Held) -> String {
    format!("{GIVEN_UP}{}-{}/", held.number, held.asked_at)
}

impl Mirror {
    pub(super) async fn make_room(self: &Arc<Self>) -> Infallible {
        // The bundled store's code for it. The put that failed may have been another node's, of which only the text arrives.
        let is_full =
            |head: &Head| head.standby.iter().flat_map(|it| &it.problem).any(|it| it.contains("StorageFull"));
        let mut ahead = None;
        loop {
            self.wait_for(is_full).await;
            if let Err(error) = self.give_up_destroyed(&mut ahead).await {
                tracing::warn!(%error, "cannot free the standby's store");
            }
            sleep(LOOK_EVERY).await;
            ahead.take_if(|_| !is_full(&self.head.borrow()));
        }
    }

    /// The databases that a cut has, and whose segments may be gone.
    pub(super) async fn given_up(&self, held: &Held) -> Result<Vec<DatabaseId>> {
        let folder = notes_of(held);
        let notes = self.site.bucket.list(&folder, None).await?;
        Ok(notes.iter().filter_map(|it| it.key.strip_prefix(&folder)?.parse().ok().map(DatabaseId)).collect())
    }

    /// `ahead` is the primary's catalog as of the last look, with the number of the cut that was shown then.
    async fn give_up_destroyed(self: &Arc<Self>, ahead: &mut Option<(u64, Catalog)>) -> Result<()> {
        let (bucket, shown) = (&self.site.bucket, self.newest().await?);
        let known = ahead.take().filter(|it| it.0 == shown.held.number);
        let known = known.map_or_else(|| Catalog::clone(&shown.catalog), |it| it.1);
        let (_, later) = ahead.insert((shown.held.number, self.read_ahead(known, &shown.held).await?));
        let spent = spent(&shown.catalog, later);
        if spent.is_empty() {
            return Ok(());
        }
        let folder = notes_of(&shown.held);
        put_all(bucket, spent.iter().map(|id| (format!("{folder}{id}"), Bytes::new())).collect()).await?;
        // A promotion that is ordered after this finds the notes, unless release 0.8.0 carries it out.
        self.update_as_leader(|_| {}).await?;
        let is_still = |it: &Standing| {
            (it.order, &it.stage, &it.next) == (None, &Stage::Following, &None)
                && it.shown.as_ref() == Some(&shown.held)
                && !it.has_first_release()
        };
        for id in spent.into_iter().filter(|_| self.standing(is_still)) {
            let keys = Files { env: &self.env, bucket, cluster: self.cluster }.of_database(id).await?;
            if !keys.is_empty() {
                tracing::warn!(database = %id, "the store is full, so a destroyed database goes ahead of its cut");
                bucket.segments().delete_all(&keys).await?;
            }
        }
        Ok(())
    }

    /// Brings a catalog up to the primary's next cut, and stores nothing.
    async fn read_ahead(&self, mut catalog: Catalog, held: &Held) -> Result<Catalog> {
        let wish = self.wish(&catalog, Some(held.cut.clone()), false);
        let mut offer = contents!(self.ask_primary(&wish).await?, Offer)?;
        while catalog.sequence() < offer.cut.rows.sequence {
            catalog = self.apply_next(&catalog, &mut offer.entries, offer.cut.rows.sequence).await?;
            offer.entries.clear();
        }
        Ok(catalog)
    }
}

/// The databases of `shown` that `later` has destroyed, and whose rows cannot have lived on in another.
fn spent(shown: &Catalog, later: &Catalog) -> Vec<DatabaseId> {
    // A new one may be a copy, which this site lacks.
    if later.databases().any(|it| shown.database(it.id).is_none()) {
        return Vec::new();
    }
    let is_gone = |id| later.is_database_dropped(id);
    let ids = shown.databases().map(|it| it.id);
    ids.filter(|&id| is_gone(id) && shown.borrowers_of(id).all(|it| is_gone(it.id))).collect()
}
