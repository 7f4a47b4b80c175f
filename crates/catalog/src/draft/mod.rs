//! Turning intents into the next entry.
//!
//! Each record is applied to a copy of the state as it is written, by the same code that replays it. So an
//! intent is judged after those before it in the entry, and a record that cannot be applied is never stored.

mod assets;
mod cluster;
mod copies;
mod expiries;
mod family;
mod forks;
mod hints;
mod lowering;
mod namesakes;
mod partition;
mod past;
mod pins;
mod remarks;
mod rollups;
mod rules;
mod schema;
mod sites;
mod streams;
mod undo;

use std::sync::Arc;

use windlass_base::{DatabaseId, HashMap, Incarnation, Level, Sequence, TableId};

use crate::freed::Name;
use crate::records::{self, Numbered, record_type};
use crate::wire::Wire;
use crate::{
    Author, Catalog, Change, Departure, Directory, Entry, Hint, Intent, Part, PartState, RawRecord, Refusal,
    Scope, TableSchema, Token,
};

/// Bounds on what may be created. They bind the coordinator of the moment, and never a replay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub databases: usize,
    pub tables_per_database: usize,
    /// Dropped fields do not count.
    pub columns_per_table: usize,
    /// The key and body of one attachment.
    pub attachment_bytes: usize,
    /// Dropped ones count, since they keep their shards.
    pub databases_per_worker: usize,
    /// The names of a database's tables. Those of a table's columns may take half as much. A schema and a directory are each
    /// held whole, and several times over while a checkpoint is written.
    pub name_bytes: usize,
}

impl Limits {
    /// The defaults, lowered to what nodes with this much memory in all can hold.
    pub fn with_memory(bytes: usize) -> Self {
        const DATABASE_BYTES: usize = 35_000;
        const OTHER_BYTES: usize = 176 << 20;
        const COPIES_OF_NAMES: usize = 6;
        let most = Self::default();
        Self {
            databases_per_worker: bytes.saturating_sub(OTHER_BYTES) / DATABASE_BYTES,
            name_bytes: most.name_bytes.min(bytes.saturating_sub(OTHER_BYTES) / COPIES_OF_NAMES),
            ..most
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            databases: 10_000,
            tables_per_database: 1_000_000,
            columns_per_table: 500_000,
            attachment_bytes: 64 << 10,
            databases_per_worker: usize::MAX,
            // It allows the most tables or columns with names of 134 bytes.
            name_bytes: 128 << 20,
        }
    }
}

/// Gives a part as of the catalog that a draft began from, or `None` if it is not in memory.
pub type Loaded<'a> = &'a mut dyn FnMut(Part) -> Option<PartState>;

/// What became of an intent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Granted,
    Refused(Refusal),
    /// It cannot be judged until this part is loaded.
    Needs(Part),
}

/// Why a change went no further.
enum Stop {
    Refused(Refusal),
    Needs(Part),
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

type Step<T = ()> = Result<T, Stop>;

/// The next entry, in the making.
pub struct Draft<'a> {
    catalog: Catalog,
    /// The level before this entry.
    first_level: Level,
    /// The first table that this entry may create.
    first_table: TableId,
    first_routes: imbl::OrdMap<DatabaseId, Arc<crate::stream::Routes>>,
    limits: Limits,
    loaded: Loaded<'a>,
    parts: HashMap<Part, PartState>,
    records: Vec<u8>,
    /// The parts as they were before the intent in hand changed them, if it might yet be refused.
    undo: Option<HashMap<Part, PartState>>,
    /// Whether the intent in hand has [`Hint::Final`].
    is_final: bool,
    /// That of the change in hand, if it has [`Hint::OnlyTable`].
    only_table: Option<TableId>,
    /// The wall clock of the node that drafts it.
    wall: Option<i64>,
    is_tail_full: bool,
}

impl<'a> Draft<'a> {
    pub fn new(base: &Catalog, limits: Limits, loaded: Loaded<'a>) -> Self {
        let catalog = Catalog { sequence: base.sequence.next(), ..base.clone() };
        let (first_level, parts) = (base.level, HashMap::default());
        let first_routes = base.streams.routes.clone();
        Self {
            catalog,
            first_level,
            first_table: base.next.table,
            first_routes,
            limits,
            loaded,
            parts,
            records: Vec::new(),
            undo: None,
            is_final: false,
            only_table: None,
            wall: None,
            is_tail_full: false,
        }
    }

    /// Gives it this node's wall clock, which no cut's date is to pass.
    #[must_use]
    pub fn at(self, wall: i64) -> Self {
        Self { wall: Some(wall), ..self }
    }

    /// While too many entries wait in memory for a checkpoint, no database, table or column is made.
    #[must_use]
    pub fn with_full_tail(self, is_tail_full: bool) -> Self {
        Self { is_tail_full, ..self }
    }

    /// The state with everything granted so far.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// The size of the records so far. It is 0 if nothing granted changes anything.
    pub fn record_bytes(&self) -> usize {
        self.records.len()
    }

    /// Adds all of an intent or none of it. Only a joiner has no `sender`.
    pub fn admit(&mut self, sender: Option<Incarnation>, intent: &Intent) -> Verdict {
        if intent.deed().is_some_and(|deed| self.catalog.holds_deed(deed.nonce)) {
            return Verdict::Granted;
        }
        // A single change checks everything before it writes, so the common case copies nothing. Only a period
        // goes on to other tables.
        let may_stop_midway = matches!(intent.changes[..], [_, _, ..] | [Change::SetRetention { .. }]);
        let before = may_stop_midway.then(|| (self.catalog.clone(), self.records.len()));
        self.undo = before.as_ref().map(|_| HashMap::default());
        self.is_final = intent.changes.iter().any(|it| matches!(it.hint(), Some((_, Hint::Final))));
        let outcome = self.check_sender(sender, intent).and_then(|()| {
            intent.check_level(&self.catalog)?;
            self.pinning_for_former_owners(|draft| draft.changes(&intent.changes))
        });
        let Err(stop) = outcome else { return Verdict::Granted };
        if let Some((catalog, record_bytes)) = before {
            self.catalog = catalog;
            self.records.truncate(record_bytes);
            for (part, state) in self.undo.take().into_iter().flatten() {
                // The ID of a table or database that was taken back may be given out again.
                if part.may_exist_in(&self.catalog) {
                    self.parts.insert(part, state);
                } else {
                    self.parts.remove(&part);
                }
            }
        }
        match stop {
            Stop::Refused(refusal) => Verdict::Refused(refusal),
            Stop::Needs(part) => Verdict::Needs(part),
        }
    }

    /// Whether an intent must go back to a sender that had only the entry `seen`, because it could bring back what was
    /// dropped since, or take effect twice. It is sent again only if somebody still waits for it.
    pub fn is_outdated(&mut self, intent: &Intent, seen: Sequence) -> bool {
        intent.changes.iter().any(|change| {
            let mut names = Vec::new();
            match change {
                Change::Record(_) => names.push(Name::Deeds),
                Change::EnsureDatabase { name } => names.push(Name::Database(name)),
                Change::EnsureTable { database, table, .. } => {
                    names.push(Name::Database(database));
                    if let Some(database) = self.catalog.database_named(database).map(|it| it.id) {
                        // If the directory is not loaded, `admit` asks for it, and the draft is made again.
                        let existing = self.directory(database).ok().and_then(|tables| tables.get(table));
                        names.push(Name::Table(database, table));
                        names.extend(existing.map(Name::AnyFieldOf));
                    }
                }
                _ => {}
            }
            names.into_iter().any(|name| self.catalog.freed.since(name, seen))
        })
    }

    /// The entry to put.
    pub fn seal(mut self, author: Author) -> Entry {
        self.remark_on_routes();
        Entry::seal(&self.catalog, author, &self.records)
    }

    fn check_sender(&self, sender: Option<Incarnation>, intent: &Intent) -> Step {
        match sender {
            Some(sender) => self.member(sender).and_then(|_| self.check_verdict(sender, intent)),
            None if matches!(intent.changes[..], [Change::Join { .. }]) => Ok(()),
            None if let [Change::Join { node, .. }, role] = &intent.changes[..]
                && *role == Change::query_role(&node.name) =>
            {
                Ok(())
            }
            None if pins::is_an_outsiders(intent) => Ok(()),
            // A migration. If another has come first, the rest is no longer this node's to order.
            None if let [Change::Join { .. }, .., Change::Raise { level, .. }] = intent.changes[..] => {
                if level > self.catalog.level {
                    Ok(())
                } else {
                    Err(Refusal::Overtaken.into())
                }
            }
            None => Err(Refusal::Invalid("only a member may change the catalog".into()).into()),
        }
    }

    /// Makes changes in order, with what each has created for [those that follow](crate::creation).
    fn changes(&mut self, changes: &[Change]) -> Step {
        if let Some(head) = changes.iter().find_map(Change::marked_family) {
            return changes.iter().try_for_each(|change| match change.hint() {
                Some((database, Hint::ResolvedAt { sequence })) => {
                    self.check_not_returned(database, sequence, changes)
                }
                _ => self.change_family(head, change),
            });
        }
        let (mut wanted, mut created, mut hint) = ("", None, None);
        let mut successions = hints::Successions::new();
        for change in changes {
            if let Some((database, Hint::ResolvedAt { sequence })) = change.hint() {
                self.check_names(database, sequence, changes)?;
                continue;
            }
            if let Some((database, kind @ (Hint::Fitting { table } | Hint::Named { table }), text)) =
                change.hint_with_text()
            {
                let schema = self.existing_table(database, table)?;
                self.drop_from_namesakes(&schema, |name| match kind {
                    Hint::Named { .. } => name == text,
                    _ => crate::ColumnSet::matches(text, name),
                })?;
                continue;
            }
            if change.is_for_created() {
                let scope = created.ok_or_else(|| Refusal::Exists(format!("'{wanted}'")))?;
                self.change(&change.for_created(scope))?;
                continue;
            }
            let next = self.catalog.next;
            match std::mem::replace(&mut hint, change.hint()) {
                Some(hint) => self.change_as_hinted(hint, change, &mut successions)?,
                None => self.change(change)?,
            }
            (wanted, created) = match change {
                Change::EnsureDatabase { name } => {
                    (name.as_str(), (self.catalog.next != next).then_some(Scope::Database(next.database)))
                }
                Change::EnsureTable { table, .. } if self.catalog.next == next => (table.as_str(), None),
                Change::EnsureTable { database, table, .. } => (
                    table.as_str(),
                    self.catalog.database_named(database).map(|it| Scope::Table(it.id, next.table)),
                ),
                _ => continue,
            };
        }
        self.pass_on_rollups(successions)
    }

    fn change(&mut self, change: &Change) -> Step {
        self.check_closure(change)?;
        self.check_pins(change)?;
        self.noting_erasure(change, |draft| draft.make(change))
    }

    fn make(&mut self, change: &Change) -> Step {
        match *change {
            Change::EnsureDatabase { ref name } => self.ensure_database(name).map(drop),
            Change::EnsureTable { ref database, ref table, ref columns } => {
                self.ensure_table(database, table, columns)
            }
            Change::DropDatabase { database } => self.drop_database(database, true),
            Change::DropDatabaseAndGrants { database } => self.drop_database(database, false),
            Change::DropFields { database, table, ref columns } => self.drop_fields(database, table, columns),
            Change::DropTable { database, table } => self.drop_table(database, table),
            Change::Join { ref node, follows, level, joined_at, nonce } => {
                self.join(node, follows, level, joined_at, nonce)
            }
            Change::Drain { member } => self.drain(member),
            Change::Leave { member } => self.depart(member, Departure::Left),
            Change::Evict { member } => self.depart(member, Departure::Evicted),
            Change::Forget { ref name } => self.forget(name),
            Change::Assign { shard, expected, owner, ref home } => self.assign(shard, expected, owner, home),
            Change::Split { shard, expected, at, owners } => self.split(shard, expected, at, owners),
            Change::Repartition { ref parents, ref forgotten, ref groups, ref children } => {
                self.repartition(parents, forgotten, groups, children)?;
                self.fence_streams_anew()
            }
            Change::Reshard { ref parents, ref forgotten, ref children } => {
                self.reshard(parents, forgotten, children)
            }
            Change::Raise { level, despite_hold } => {
                self.check_no_descent().and_then(|()| self.raise(level, despite_hold))
            }
            Change::Descend(ref step) => self.descend(step),
            Change::Past(ref change) => self.change_past(change),
            Change::Hold => self.set_hold(true),
            Change::Resume => self.set_hold(false),
            Change::Attach(ref record) if record.id == crate::records::GROUP => self.set_group(record),
            Change::Attach(ref record) => self.attach(&record.as_raw()),
            Change::SetRetention { database, table, retention, now } => {
                self.set_retention(database, table, retention, now)
            }
            Change::DropField { database, table, column } => self.drop_field(database, table, column),
            Change::RenameField { database, table, column, ref name } => {
                self.rename_field(database, table, column, name)
            }
            Change::DeleteRows { database, table, ref rows, nonce } => {
                self.delete_rows(database, table, rows, nonce)?;
                if self.is_final { self.delete_from_namesakes(database, table, rows, nonce) } else { Ok(()) }
            }
            Change::RetireDeletes { database, through } => self.retire_deletes(database, through),
            Change::Hide { scope, until, keep_tokens } => self.hide(scope, until, keep_tokens),
            Change::Unhide { scope, ref name } => self.unhide(scope, name),
            Change::Purge { scope, until } => self.purge(scope, until),
            Change::Shorten { database, table, shortening } => self.shorten(database, table, shortening),
            Change::CarryOutShortening { database, table, until, now } => {
                self.carry_out_shortening(database, table, until, now)
            }
            Change::Rollup { database, ref change } => self.change_rollups(database, change),
            Change::Asset { database, ref name, ref change } => self.change_asset(database, name, change),
            Change::CreateToken(ref token) => self.create_token(token),
            Change::CreateTokenWithTerms { ref token, ref terms } => {
                self.create_token(&Token { terms: terms.clone(), ..token.clone() })
            }
            Change::Record(ref deed) => {
                self.catalog.records_of_deed(deed).iter().try_for_each(|record| self.attach(&record.as_raw()))
            }
            Change::RevokeToken { ref hash } => self.revoke_token(hash),
            Change::SwitchToStream { shard, expected } => self.switch_to_stream(shard, expected),
            Change::EndGeneration { stream, generation, end, sealed, writer, ref handoffs } => {
                let number = generation.saturating_add(1);
                let next = crate::Generation { number, first_slot: end, writer, follows_seal: sealed };
                self.end_generation(stream, generation, next, handoffs)
            }
            Change::RaiseFloor { stream, generation, floor } => self.raise_floor(stream, generation, floor),
            Change::FreeSlots { stream, generation, ref runs } => self.free_slots(stream, generation, runs),
            Change::PlanStreams(ref plan) => self.plan_streams(plan),
            Change::CloseStream { stream } => self.close_stream(stream),
            Change::Site(ref change) => self.change_site(change),
        }
    }

    fn part(&mut self, part: Part) -> Step<PartState> {
        if let Some(state) = self.parts.get(&part) {
            return Ok(state.clone());
        }
        let state = (self.loaded)(part).ok_or(Stop::Needs(part))?;
        self.parts.insert(part, state.clone());
        Ok(state)
    }

    fn directory(&mut self, database: DatabaseId) -> Step<Directory> {
        self.part(Part::directory(database)).map(PartState::into_directory)
    }

    fn table(&mut self, database: DatabaseId, table: TableId) -> Step<Option<Arc<TableSchema>>> {
        if !self.catalog.may_hold_table(database, table) {
            return Ok(None);
        }
        self.part(Part::table(database, table)).map(PartState::into_table)
    }

    /// Notes a part that this entry creates, so that nobody tries to load it.
    fn create_part(&mut self, part: Part) {
        self.parts.insert(part, PartState::empty(part));
        if let Some(undo) = &mut self.undo {
            undo.insert(part, PartState::empty(part));
        }
    }

    /// Writes an event. The parts that it changes must have been looked at.
    fn write<'e>(&mut self, scope: Scope, event: &(impl Numbered + Wire<'e>)) {
        let start = self.records.len();
        records::write(&mut self.records, scope, event);
        self.apply_from(start);
    }

    /// Applies the last record written.
    fn apply_from(&mut self, start: usize) {
        const SOUND: &str = "a draft writes only records that apply";
        let bytes = &self.records[start..];
        let record = RawRecord::decode(bytes).expect(SOUND);
        self.catalog.apply_record(&record).expect(SOUND);
        for part in Part::changed_by(&record) {
            let state = self.parts.get_mut(&part).expect("a part is looked at before it is changed");
            if let Some(undo) = &mut self.undo {
                undo.entry(part).or_insert_with(|| state.clone());
            }
            state.apply([bytes], self.catalog.sequence).expect(SOUND);
        }
    }
}

impl Intent {
    /// Checks that the level allows every change.
    pub fn check_level(&self, catalog: &Catalog) -> Result<(), Refusal> {
        let needed = |it: &Change| it.gated_by().filter(|&id| !(it.undoes() && catalog.is_undoing(id)));
        self.changes.iter().filter_map(needed).try_for_each(|id| {
            let feature = record_type(id).map_or("a newer release's feature", |row| row.feature);
            catalog.require(feature, id.level()).map_err(Refusal::Gated)
        })
    }
}

fn within(count: usize, limit: usize, what: impl FnOnce() -> String) -> Result<(), Refusal> {
    if count <= limit {
        Ok(())
    } else {
        Err(Refusal::Limit(format!("there may be at most {limit} {}", what())))
    }
}
