//! Freeing a full store.
//!
//! It takes no further cut, and so no drop by which the sweep could go. So the segments of a database that the primary has
//! destroyed go [ahead](super::ahead) of their cut. A note is put first, by which a promotion as of the shown cut drops that
//! database, whatever the head lists by then. The note names that cut, since a later one may come from a primary that still has it.

use std::collections::BTreeSet;

use bytes::Bytes;
use windlass_base::DatabaseId;
use windlass_catalog::{Scope, Withdrawal, Withdrawn};
use windlass_shard::Files;

use super::{Mirror, Shown};
use crate::Result;
use crate::cut::put_all;
use crate::head::{Held, Stage, Standing};

pub(super) const GIVEN_UP: &str = "site/given-up/";
/// The bundled store's code for it.
const FULL: &str = "StorageFull";

pub(super) fn notes_of(held: &Held) -> String {
    format!("{GIVEN_UP}{}-{}/", held.number, held.asked_at)
}

impl Mirror {
    /// A round fails only once the store has refused a put for a long while.
    pub(super) async fn tell_if_full(&self) {
        if self.standing(|it| it.problem.is_none()) {
            let bucket = &self.site.bucket;
            let far = bucket.segments().store().unwrap_or(bucket);
            if bucket.room().await == Some(0) || far.room().await == Some(0) {
                self.tell(Some(format!("this site's store is full ({FULL})"))).await;
            }
        }
    }

    /// The drops of the databases that a cut has, and whose segments may be gone.
    ///
    /// A round that had begun before the note may end after it. So an earlier cut's counts too, for what is still `withdrawn`.
    pub(super) async fn given_up(&self, held: &Held, withdrawn: &[Withdrawal]) -> Result<Vec<Withdrawal>> {
        let (folder, sequence) = (notes_of(held), held.cut.rows.sequence.next());
        let notes = self.site.bucket.list(GIVEN_UP, None).await?;
        let scopes = notes.iter().filter_map(|it| {
            let scope = Scope::Database(DatabaseId(it.key.rsplit_once('/')?.1.parse().ok()?));
            let is_dropped = |it: &Withdrawal| it.scope == scope && it.what == Withdrawn::All;
            (it.key.starts_with(&folder) || withdrawn.iter().any(is_dropped)).then_some(scope)
        });
        Ok(scopes
            .map(|scope| Withdrawal { sequence, scope, what: Withdrawn::All, may_have_moved: false })
            .collect())
    }

    pub(super) async fn make_room(&self, shown: &Shown, withdrawn: &[Withdrawal]) -> Result<()> {
        let (bucket, spent) = (&self.site.bucket, spent(shown, withdrawn));
        // The put that failed may have been another node's, of which only the text arrives.
        if spent.is_empty() || !self.standing(|it| it.problem.as_ref().is_some_and(|it| it.contains(FULL))) {
            return Ok(());
        }
        let folder = notes_of(&shown.held);
        put_all(bucket, spent.iter().map(|id| (format!("{folder}{id}"), Bytes::new())).collect()).await?;
        // A promotion that is ordered after this finds the notes.
        self.update_as_leader(|_| {}).await?;
        let is_still = |it: &Standing| {
            (it.order, &it.stage, &it.next) == (None, &Stage::Following, &None)
                && it.shown.as_ref() == Some(&shown.held)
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
}

/// The databases of a cut that have been destroyed since, and whose rows cannot have lived on in another.
fn spent(Shown { catalog, .. }: &Shown, withdrawn: &[Withdrawal]) -> Vec<DatabaseId> {
    let drops = withdrawn.iter().filter(|it| it.what == Withdrawn::All && !it.may_have_moved);
    let gone = BTreeSet::from_iter(drops.map(|it| it.scope));
    let is_gone = |id| gone.contains(&Scope::Database(id));
    let ids = catalog.databases().map(|it| it.id);
    ids.filter(|&id| is_gone(id) && catalog.borrowers_of(id).all(|it| is_gone(it.id))).collect()
}
