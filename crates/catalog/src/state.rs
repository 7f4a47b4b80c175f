//! The part of the catalog that every node holds in full.

use std::sync::Arc;

use imbl::OrdMap;
use windlass_base::{ClusterId, DatabaseId, DecodeError, Incarnation, Level, Sequence, ShardId, TableId};

use crate::dropped::DroppedTables;
use crate::freed::Freed;
use crate::stream::Streams;
use crate::{Attachments, Blocker, Database, Gate, Member, RosterEntry, Scope, Shard};

pub(crate) const NO_DATABASE: DecodeError = DecodeError("a record names a database that does not exist");
pub(crate) const NO_SHARD: DecodeError = DecodeError("a record names a shard that does not exist");

/// The catalog as of one log entry: the level, members, databases and placement.
///
/// It never changes; the next entry makes a new one that shares most of its memory. Tables are not
/// in it, since there may be millions of columns: the log loads them on demand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Catalog {
    pub(crate) cluster: ClusterId,
    pub(crate) sequence: Sequence,
    /// Of the entry at `sequence`, and so of the whole chain.
    pub(crate) hash: u64,
    pub(crate) level: Level,
    pub(crate) held: bool,
    pub(crate) coordinator: Option<Incarnation>,
    pub(crate) term: Sequence,
    pub(crate) topology: Sequence,
    pub(crate) next: NextIds,
    pub(crate) members: OrdMap<Incarnation, Arc<Member>>,
    pub(crate) roster: OrdMap<String, RosterEntry>,
    pub(crate) databases: OrdMap<DatabaseId, Arc<Database>>,
    pub(crate) database_names: OrdMap<Arc<str>, DatabaseId>,
    pub(crate) shards: OrdMap<ShardId, Arc<Shard>>,
    pub(crate) dropped_tables: DroppedTables,
    pub(crate) attachments: Attachments,
    pub(crate) streams: Streams,
    pub(crate) freed: Freed,
}

/// IDs count from 1 across the whole cluster and are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NextIds {
    pub incarnation: Incarnation,
    pub database: DatabaseId,
    pub table: TableId,
    pub shard: ShardId,
}

impl Catalog {
    /// The state before entry 1.
    pub fn empty(cluster: ClusterId) -> Self {
        Self {
            cluster,
            sequence: Sequence(0),
            hash: 0,
            level: Level(0),
            held: false,
            coordinator: None,
            term: Sequence(0),
            topology: Sequence(0),
            next: NextIds {
                incarnation: Incarnation(1),
                database: DatabaseId(1),
                table: TableId(1),
                shard: ShardId(1),
            },
            members: OrdMap::new(),
            roster: OrdMap::new(),
            databases: OrdMap::new(),
            database_names: OrdMap::new(),
            shards: OrdMap::new(),
            dropped_tables: DroppedTables::default(),
            attachments: Attachments::default(),
            streams: Streams::default(),
            freed: Freed::default(),
        }
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// The last entry applied.
    pub fn sequence(&self) -> Sequence {
        self.sequence
    }

    /// The hash of the last entry applied, which covers every entry before it.
    pub fn hash(&self) -> u64 {
        self.hash
    }

    /// The level that every member must understand. What may be written goes by [`Self::level`].
    pub fn committed_level(&self) -> Level {
        self.level
    }

    /// Whether an operator has stopped the level from rising by itself.
    pub fn held(&self) -> bool {
        self.held
    }

    /// The last entry that changed anything but the creation of tables and columns, a stream's floor or a pin.
    pub fn topology_sequence(&self) -> Sequence {
        self.topology
    }

    /// The attachments of cluster scope.
    pub fn attachments(&self) -> &Attachments {
        &self.attachments
    }

    /// The members in the order they joined.
    pub fn members(&self) -> impl DoubleEndedIterator<Item = &Arc<Member>> + ExactSizeIterator {
        self.members.values()
    }

    /// The members that joined after `after`, up to and including `through`.
    pub fn members_between(
        &self,
        after: Incarnation,
        through: Incarnation,
    ) -> impl Iterator<Item = &Arc<Member>> {
        let later = self.members.range(after.next()..).map(|(_, member)| member);
        later.take_while(move |member| member.incarnation <= through)
    }

    pub fn member(&self, incarnation: Incarnation) -> Option<&Arc<Member>> {
        self.members.get(&incarnation)
    }

    pub fn member_named(&self, name: &str) -> Option<&Arc<Member>> {
        self.member(self.last_run_of(name)?)
    }

    /// The latest incarnation of a name on the roster, member or not.
    pub fn last_run_of(&self, name: &str) -> Option<Incarnation> {
        self.roster.get(name).map(|entry| entry.incarnation)
    }

    /// Whether this incarnation was a member and no longer is. False for one newer than this snapshot.
    pub fn has_departed(&self, incarnation: Incarnation) -> bool {
        incarnation < self.next.incarnation && !self.members.contains_key(&incarnation)
    }

    /// Every known node name, members included, in name order.
    pub fn roster(&self) -> impl ExactSizeIterator<Item = &RosterEntry> {
        self.roster.values()
    }

    /// The member that commits for the rest. There is one whenever there are [workers](Self::workers).
    pub fn coordinator(&self) -> Option<Incarnation> {
        self.coordinator
    }

    /// The last entry that changed the coordinator or was committed by somebody else.
    pub fn term(&self) -> Sequence {
        self.term
    }

    /// The members in the order in which they would take over as coordinator: those on duty first, and
    /// the newest first, since a rolling restart has already passed it.
    pub fn successors(&self) -> impl Iterator<Item = &Arc<Member>> {
        let rank = |it: &Member| u8::from(!self.is_on_duty(it)) + u8::from(self.is_sidelined(it.incarnation));
        (0..3).flat_map(move |wanted| self.workers().rev().filter(move |it| rank(it) == wanted))
    }

    /// The members, and the nodes of standbys, whose binaries do not support `level`.
    pub fn blockers(&self, level: Level) -> Vec<Blocker> {
        self.members()
            .map(|m| Blocker { name: m.name.clone(), version: m.version.clone(), level: m.level })
            .chain(self.standby_binaries())
            .filter(|binary| binary.level < level)
            .collect()
    }

    /// Checks that the level allows a feature.
    pub fn require(&self, feature: &str, required: Level) -> Result<(), Gate> {
        if required <= self.level() {
            return Ok(());
        }
        let blockers = self.blockers(required);
        Err(Gate { feature: feature.to_owned(), required, committed: self.level, blockers, held: self.held })
    }

    /// The databases in the order they were created, with those that were dropped and can be brought back.
    pub fn databases(&self) -> impl ExactSizeIterator<Item = &Arc<Database>> {
        self.databases.values()
    }

    pub fn database(&self, id: DatabaseId) -> Option<&Arc<Database>> {
        self.databases.get(&id)
    }

    pub fn database_named(&self, name: &str) -> Option<&Arc<Database>> {
        self.database(*self.database_names.get(name)?).filter(|database| !database.is_hidden())
    }

    /// Every shard, in ID order.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = &Arc<Shard>> {
        self.shards.values()
    }

    pub fn shard(&self, id: ShardId) -> Option<&Arc<Shard>> {
        self.shards.get(&id)
    }

    /// The shards that one member owns. This visits every shard.
    pub fn shards_of(&self, owner: Incarnation) -> impl Iterator<Item = &Arc<Shard>> {
        self.shards().filter(move |shard| shard.owner == Some(owner))
    }

    /// The shards that may need `id`'s segments or WALs: itself, or those that it was split or merged into.
    pub fn heirs_of(&self, id: ShardId) -> impl Iterator<Item = &Arc<Shard>> {
        let descendants = (!self.shards.contains_key(&id)).then(|| self.shards.range(id..));
        let descendants = descendants.into_iter().flatten().map(|(_, shard)| shard);
        self.shard(id).into_iter().chain(descendants.filter(move |shard| shard.ancestors.contains(&id)))
    }

    /// Whether names that were resolved to IDs at `stamp` might resolve differently now, because the
    /// database or something in it was dropped, renamed or deleted from. The snapshot must be at least as new as `stamp`.
    pub fn invalidated_since(&self, database: DatabaseId, stamp: Sequence) -> bool {
        self.database(database).is_none_or(|database| database.invalidated > stamp)
    }

    /// Like [`Self::invalidated_since`], for work that touches only `tables`. They are not even looked at
    /// unless something in the database changed its meaning.
    pub fn tables_invalidated_since(
        &self,
        database: DatabaseId,
        stamp: Sequence,
        tables: impl IntoIterator<Item = TableId>,
    ) -> bool {
        self.database(database).is_none_or(|database| {
            let changed =
                |table| self.dropped_tables.contains(table) || database.table_changed_since(table, stamp);
            database.invalidated > stamp
                && (database.renamed_since(None, stamp) || tables.into_iter().any(changed))
        })
    }

    /// Whether the database was dropped. False for an ID that is newer than this snapshot.
    pub fn is_database_dropped(&self, id: DatabaseId) -> bool {
        id < self.next.database && !self.databases.contains_key(&id)
    }

    /// Whether the table or its database was dropped. False for an ID that is newer than this snapshot.
    pub fn is_table_dropped(&self, database: DatabaseId, table: TableId) -> bool {
        self.dropped_tables.contains(table) || self.is_database_dropped(database)
    }

    /// False if the table certainly does not exist. Only its schema tells which database it is in.
    pub fn may_hold_table(&self, database: DatabaseId, table: TableId) -> bool {
        table < self.next.table
            && self.databases.contains_key(&database)
            && !self.dropped_tables.contains(table)
    }

    /// Whether the shard's objects are unwanted, because its database was dropped or it has no heir left. False
    /// for an ID that is newer than this snapshot.
    pub fn is_shard_dropped(&self, id: ShardId) -> bool {
        id < self.next.shard && self.heirs_of(id).next().is_none()
    }
}

/// Changes that keep the indexes in step. Only records call them.
impl Catalog {
    pub(crate) fn database_mut(&mut self, id: DatabaseId) -> Result<&mut Database, DecodeError> {
        self.databases.get_mut(&id).map(Arc::make_mut).ok_or(NO_DATABASE)
    }

    /// Notes that a table's data is unwanted, and forgets all else about it.
    pub(crate) fn forget_table(&mut self, database: DatabaseId, table: TableId) -> Result<(), DecodeError> {
        let sequence = self.sequence;
        self.dropped_tables.insert(table);
        let found = self.database_mut(database)?;
        found.invalidated = sequence;
        found.delete_count -= found.rules.remove(&table).map_or(0, |rules| rules.deletes.len());
        found.births.with_period.remove(&Some(table));
        found.hidings.forget(table);
        found.undo.renamed.remove(&Scope::Table(database, table));
        for column in found.hidden_fields(table).collect::<Vec<_>>() {
            found.undo.hidden.remove(&Scope::Column(database, table, column));
        }
        Ok(())
    }

    pub(crate) fn insert_database(&mut self, database: Database) -> Result<(), DecodeError> {
        let mut distinct = self.database_names.insert(database.name.clone(), database.id).is_none();
        for shard in database.shards() {
            distinct &= self.shards.insert(shard.id, shard.clone()).is_none();
        }
        distinct &= self.databases.insert(database.id, Arc::new(database)).is_none();
        distinct.then_some(()).ok_or(DecodeError("a database's name, ID or shards are taken"))
    }

    /// Puts shards in the place of adjoining ones that cover the same range. Both lists are in range order.
    pub(crate) fn replace_shards(&mut self, old: &[ShardId], with: Vec<Shard>) -> Result<(), DecodeError> {
        old.iter().try_for_each(|id| self.shards.remove(id).map(drop).ok_or(NO_SHARD))?;
        let with: Vec<_> = with.into_iter().map(Arc::new).collect();
        self.shards.extend(with.iter().map(|shard| (shard.id, shard.clone())));
        let database = self.database_mut(with[0].database)?;
        let is_all = old.len() == database.shards.len();
        let index = if is_all { 0 } else { database.shard_index(with[0].range.start) };
        Arc::make_mut(&mut database.shards).splice(index..index + old.len(), with);
        Ok(())
    }
}
