//! Ending a graft that cannot be carried out, or not wholly, since an object that it needs is lost.

use windlass_base::{DatabaseId, Sequence, TableId};

use super::{Graft, GraftKind, LAST_GIVEN_UP, setting, tombstone, undoable_note};
use crate::records::CUTS;
use crate::wire::Wire;
use crate::{Change, Database, RawRecord, Record, Scope, wire_struct};

/// A database's key of [`CUTS`]: the last graft that failed, and why.
const LAST_FAILURE: &[u8] = b"w";
/// The start of another, before a table's ID: its last [`Shortfall`].
const SHORTFALL: &[u8] = b"x";

/// An undelete that brings its rows back, but cannot compute the buckets that rollups have closed since the deletion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shortfall {
    graft: u64,
    below: Sequence,
    /// Its deletions are, unless this was their second try. They would otherwise bar the way to the table's earlier ones.
    pub is_on_offer: bool,
    pub why: String,
}

wire_struct!(Shortfall { graft, below, is_on_offer, why });

/// The table and the entry of the deletions that a record says have come back with a [`Shortfall`].
pub(crate) fn fallen_short(record: &RawRecord<'_>) -> Option<(TableId, Sequence)> {
    let table = record.key.strip_prefix(SHORTFALL).filter(|_| record.id == CUTS)?;
    Some((Wire::decode(table).ok()?, Shortfall::decode(record.body).ok()?.below))
}

impl Graft {
    /// The changes that record a [`Shortfall`]. The graft goes on. Without its past, no second try could do better.
    pub fn fall_short(&self, database: &Database, has_past: bool, why: String) -> Vec<Change> {
        let last = database.last_shortfall(self).filter(|it| it.below == self.below);
        let is_on_offer = has_past && last.is_none_or(|it| it.graft == self.id && it.is_on_offer);
        let body = Shortfall { graft: self.id, below: self.below, is_on_offer, why }.encode();
        let note = setting(CUTS, Scope::Database(database.id), &self.shortfall_key(), Some(body));
        [note]
            .into_iter()
            .chain(self.offers(database.id).into_iter().filter(|_| is_on_offer))
            .map(Change::Attach)
            .collect()
    }

    fn shortfall_key(&self) -> Vec<u8> {
        match self.kind {
            GraftKind::Undelete { table, .. } => [SHORTFALL, &table.encode()].concat(),
            GraftKind::Restore => SHORTFALL.into(),
        }
    }

    fn offers(&self, database: DatabaseId) -> Vec<Record> {
        let GraftKind::Undelete { table, deletes } = &self.kind else { return Vec::new() };
        deletes.iter().map(|it| undoable_note(Scope::Table(database, *table), it)).collect()
    }

    /// The changes that give it up. An undelete's deletions are on offer again, for when the object is back.
    pub fn fail(&self, database: DatabaseId, why: String) -> Vec<Change> {
        let own = |key, body| setting(CUTS, Scope::Database(database), key, Some(body));
        let records = [
            tombstone(&self.record(database)),
            own(LAST_GIVEN_UP, vec![self.id].encode()),
            own(LAST_FAILURE, (self.id, why).encode()),
        ];
        records.into_iter().chain(self.offers(database)).map(Change::Attach).collect()
    }
}

impl Database {
    pub fn shortfall_of(&self, graft: &Graft) -> Option<Shortfall> {
        self.last_shortfall(graft).filter(|it| it.graft == graft.id)
    }

    fn last_shortfall(&self, graft: &Graft) -> Option<Shortfall> {
        Shortfall::decode(self.attachments.get(CUTS, Scope::Database(self.id), &graft.shortfall_key())?).ok()
    }

    /// The reason that [`Graft::fail`] was given, unless another graft has failed since.
    pub fn failure_of(&self, graft: &Graft) -> Option<String> {
        let body = self.attachments.get(CUTS, Scope::Database(self.id), LAST_FAILURE)?;
        <(u64, String)>::decode(body).ok().filter(|it| it.0 == graft.id).map(|it| it.1)
    }
}
