//! The [`Remark`]s by which the change feed reads the log.

use imbl::ordmap::DiffItem;
use windlass_base::{ColumnId, StreamId, StreamPosition};

use super::Draft;
use crate::happening::Remark;
use crate::records::{FEED, REMARK};
use crate::stream::Routes;
use crate::wire::Wire;
use crate::{MAX_UNDOABLE_FIELDS, Position, RawRecord, Scope, TableSchema};

impl Draft<'_> {
    /// It goes with a record that changes the topology, and changes nothing itself.
    fn remark(&mut self, scope: Scope, remark: &Remark) {
        if self.catalog.level >= FEED.level() {
            let key = &remark.encode()[..];
            RawRecord { id: REMARK, skip_safe: true, tombstone: true, scope, key, body: &[] }
                .put(&mut self.records);
        }
    }

    pub(super) fn remark_on_rename(&mut self, table: &TableSchema, field: ColumnId, to: &str) {
        let from = table.column_by_id(field).expect("the caller has seen it").name.into();
        self.remark(Scope::Column(table.database, table.id, field), &Remark::Renamed { from, to: to.into() });
    }

    pub(super) fn remark_on_drop(&mut self, table: &TableSchema, fields: impl Iterator<Item = ColumnId>) {
        let names = fields.filter_map(|id| Some(table.column_by_id(id)?.name.into()));
        let names: Vec<_> = names.take(MAX_UNDOABLE_FIELDS + 1).collect();
        if (1..=MAX_UNDOABLE_FIELDS).contains(&names.len()) {
            self.remark(Scope::Database(table.database), &Remark::Dropping(names));
        }
    }

    /// Goes by what the whole entry has done, so that no way of routing a shard can be left out.
    pub(super) fn remark_on_routes(&mut self) {
        let (before, after) = (std::mem::take(&mut self.first_routes), self.catalog.streams.routes.clone());
        for change in before.diff(&after) {
            let (old, (&database, new)) = match change {
                DiffItem::Add(database, new) => (Vec::new(), (database, new)),
                DiffItem::Update { old, new } => (destinations(old.1), new),
                DiffItem::Remove(..) => continue,
            };
            if old != destinations(new) {
                let streams = self.catalog.streams_of(database);
                let places = streams.map(|it| StreamPosition {
                    stream: it.id,
                    slot: it.trimmed_to().max(it.current().first_slot),
                });
                self.remark(Scope::Database(database), &Remark::Carried(places.collect()));
            }
        }
    }
}

fn destinations(routes: &Routes) -> Vec<(Position, StreamId)> {
    let mut all: Vec<_> =
        routes.iter().filter_map(|(start, route)| Some((*start, route.as_ref()?.stream))).collect();
    all.dedup_by_key(|&mut (_, stream)| stream);
    all
}
