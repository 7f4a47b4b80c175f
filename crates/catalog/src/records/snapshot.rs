//! The records that make up a checkpoint's root: the state that events built up, without their history.

use std::sync::Arc;

use windlass_base::{DecodeError, Incarnation, Sequence, TableId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    DROPPED_FIELDS, DatabaseRules, DroppedFields, Effect, Event, FreedSlots, OrderState, RollupsState,
    StreamsState, UndoState, WRONG_SCOPE, ensure, write,
};
use crate::database::UpperBound;
use crate::dropped::DroppedTables;
use crate::freed::Freed;
use crate::state::NextIds;
use crate::{
    Attachments, Catalog, Database, Member, Position, Rollup, RosterEntry, Scope, Shard, TableRules,
    wire_struct,
};

type Tables<T> = Vec<(TableId, T)>;

impl Catalog {
    /// Appends the records that rebuild this state from an empty one at the same sequence and level.
    pub fn write_records(&self, out: &mut Vec<u8>) {
        let Self { held, coordinator, term, topology, next, .. } = *self;
        let dropped_tables = self.dropped_tables.clone();
        write(out, Scope::Cluster, &ClusterState { held, coordinator, term, topology, next, dropped_tables });
        self.members().for_each(|m| write(out, Scope::Cluster, &MemberEntry { member: Member::clone(m) }));
        self.roster().for_each(|entry| write(out, Scope::Cluster, &RosterName { entry: entry.clone() }));
        self.attachments.write(out);
        for database in self.databases() {
            let state = DatabaseState {
                name: database.name.clone(),
                invalidated: database.invalidated,
                table_count: database.table_count,
                shards: database.shards().iter().map(|shard| Shard::clone(shard)).collect(),
            };
            write(out, Scope::Database(database.id), &state);
            database.attachments.write(out);
            UndoState::of(&database.undo).inspect(|undo| write(out, Scope::Database(database.id), undo));
            if !database.rollups.is_empty() {
                let rollups = database.rollups.iter().map(|rollup| Rollup::clone(rollup)).collect();
                write(out, Scope::Database(database.id), &RollupsState { rollups });
            }
            if database.retention.is_some() || !database.expiries.is_empty() || !database.rules.is_empty() {
                let tables: Vec<_> =
                    database.tables_with_rules().map(|(table, rules)| (table, rules.clone())).collect();
                let (tables, dropped) = self.set_dropped_fields_apart(tables);
                write(
                    out,
                    Scope::Database(database.id),
                    &DatabaseRules {
                        retention: database.retention,
                        expiries: database.expiries.clone(),
                        tables,
                    },
                );
                dropped.iter().for_each(|(table, it)| write(out, Scope::Table(database.id, *table), it));
            }
        }
        for database in self.databases().filter(|it| !it.order().groups().is_empty()) {
            write(out, Scope::Database(database.id), &OrderState { order: database.order().clone() });
        }
        StreamsState::of(&self.streams).inspect(|streams| write(out, Scope::Cluster, streams));
        FreedSlots::of(&self.streams).for_each(|freed| write(out, Scope::Cluster, &freed));
    }

    /// Takes the dropped fields out of the rules, if the level allows them a record of their own.
    fn set_dropped_fields_apart(
        &self,
        mut tables: Tables<TableRules>,
    ) -> (Tables<TableRules>, Tables<DroppedFields>) {
        let with_some = tables.iter_mut().filter(|(_, rules)| !rules.dropped_fields.is_empty());
        let apart = with_some.filter(|_| self.level >= DROPPED_FIELDS.level());
        let dropped =
            apart.map(|(id, rules)| (*id, DroppedFields::of(&std::mem::take(&mut rules.dropped_fields))));
        let dropped = dropped.collect();
        (tables, dropped)
    }

    /// A hash of the whole state, equal on all nodes at one sequence, whatever their release and whether
    /// they replayed the log or started from a checkpoint. Tables count through the chain's hash.
    pub fn digest(&self) -> u64 {
        let mut records = Vec::new();
        self.write_records(&mut records);
        xxh3_64_with_seed(&records, self.hash ^ u64::from(self.level))
    }
}

#[derive(Debug)]
pub(crate) struct ClusterState {
    held: bool,
    coordinator: Option<Incarnation>,
    term: Sequence,
    topology: Sequence,
    next: NextIds,
    dropped_tables: DroppedTables,
}

wire_struct!(NextIds { incarnation, database, table, shard });
wire_struct!(ClusterState { held, coordinator, term, topology, next, dropped_tables });

impl Event for ClusterState {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        Self {
            held: catalog.held,
            coordinator: catalog.coordinator,
            term: catalog.term,
            topology: catalog.topology,
            next: catalog.next,
            dropped_tables: catalog.dropped_tables,
        } = self;
        catalog.freed = Freed::unknown_until(catalog.sequence);
        Ok(())
    }
}

#[derive(Debug)]
pub(crate) struct MemberEntry {
    member: Member,
}

wire_struct!(MemberEntry { member });

impl Event for MemberEntry {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        catalog.members.insert(self.member.incarnation, Arc::new(self.member));
        Ok(())
    }
}

#[derive(Debug)]
pub(crate) struct RosterName {
    entry: RosterEntry,
}

wire_struct!(RosterName { entry });

impl Event for RosterName {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        catalog.roster.insert(self.entry.name.clone(), self.entry);
        Ok(())
    }
}

#[derive(Debug)]
pub(crate) struct DatabaseState {
    name: Arc<str>,
    invalidated: Sequence,
    table_count: u32,
    shards: Vec<Shard>,
}

wire_struct!(DatabaseState { name, invalidated, table_count, shards });

impl Event for DatabaseState {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Database(id) = scope else { return Err(WRONG_SCOPE) };
        let order = self.shards.first().map(|it| it.range.order()).unwrap_or_default();
        let end = self.shards.iter().try_fold(Some(Position::first(order)), |start, shard| {
            let range = shard.range;
            let fits = start == Some(range.start) && range.end.is_none_or(|end| range.start < end);
            (fits && shard.database == id).then_some(range.end).ok_or(DecodeError("shards do not adjoin"))
        })?;
        ensure(end.is_none(), "shards do not cover their database")?;
        catalog.insert_database(Database {
            id,
            name: self.name,
            invalidated: self.invalidated,
            table_count: self.table_count,
            attachments: Attachments::default(),
            retention: None,
            terms_changed: UpperBound(catalog.sequence),
            hidings: crate::database::Hidings::until(catalog.sequence),
            births: Default::default(),
            undo: Default::default(),
            expiries: Vec::new(),
            rules: Default::default(),
            delete_count: 0,
            rollups: Vec::new(),
            shards: Arc::new(self.shards.into_iter().map(Arc::new).collect()),
        })
    }
}
