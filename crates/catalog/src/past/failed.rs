//! Ending a graft that cannot be carried out, since an object that it needs is lost.

use windlass_base::DatabaseId;

use super::{Graft, GraftKind, LAST_GIVEN_UP, setting, tombstone, undoable_note};
use crate::records::CUTS;
use crate::wire::Wire;
use crate::{Change, Database, Scope};

/// A database's key of [`CUTS`]: the last graft that failed, and why.
const LAST_FAILURE: &[u8] = b"w";

impl Graft {
    /// The changes that give it up. An undelete's deletions are on offer again, for when the object is back.
    pub fn fail(&self, database: DatabaseId, why: String) -> Vec<Change> {
        let own = |key, body| setting(CUTS, Scope::Database(database), key, Some(body));
        let mut records = vec![
            tombstone(&self.record(database)),
            own(LAST_GIVEN_UP, vec![self.id].encode()),
            own(LAST_FAILURE, (self.id, why).encode()),
        ];
        if let GraftKind::Undelete { table, deletes } = &self.kind {
            records.extend(deletes.iter().map(|it| undoable_note(Scope::Table(database, *table), it)));
        }
        records.into_iter().map(Change::Attach).collect()
    }
}

impl Database {
    /// The reason that [`Graft::fail`] was given, unless another graft has failed since.
    pub fn failure_of(&self, graft: &Graft) -> Option<String> {
        let body = self.attachments.get(CUTS, Scope::Database(self.id), LAST_FAILURE)?;
        <(u64, String)>::decode(body).ok().filter(|it| it.0 == graft.id).map(|it| it.1)
    }
}
