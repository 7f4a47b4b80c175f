//! A catalog that commits for itself.

use windlass_base::{ClusterId, ColumnKind, DatabaseId, Incarnation, Level, TableId};
use windlass_catalog::records::TYPES;
use windlass_catalog::{
    Author, Change, Draft, Entry, Intent, Limits, NodeInfo, Part, Refusal, ReplayError, RollupChange,
    RollupTerms, Verdict, WholeCatalog,
};

pub const CLUSTER: ClusterId = ClusterId(0x0123_4567_89ab_cdef);

#[derive(Clone)]
pub struct Model {
    pub whole: WholeCatalog,
    pub entries: Vec<Entry>,
    pub limits: Limits,
}

impl std::ops::Deref for Model {
    type Target = WholeCatalog;

    fn deref(&self) -> &WholeCatalog {
        &self.whole
    }
}

impl Model {
    pub fn empty() -> Self {
        Self { whole: WholeCatalog::empty(CLUSTER), entries: Vec::new(), limits: Limits::default() }
    }

    /// A new cluster at `level`, with these members.
    pub fn new(level: Level, members: &[(&str, Level)]) -> Self {
        let mut model = Self::empty();
        model.apply(Entry::genesis(CLUSTER, level, 1)).unwrap();
        for &(name, level) in members {
            model.join(name, level).unwrap();
        }
        model
    }

    pub fn apply(&mut self, entry: Entry) -> Result<(), ReplayError> {
        self.whole.apply(&entry, TYPES[TYPES.len() - 1].id.level())?;
        self.entries.push(entry);
        Ok(())
    }

    pub fn join(&mut self, name: &str, level: Level) -> Result<(), Refusal> {
        let node = NodeInfo {
            name: name.into(),
            url: format!("http://{name}"),
            peer_address: format!("{name}:1"),
            version: format!("v{level}"),
        };
        let (follows, nonce) = (self.catalog.last_run_of(name), self.catalog.sequence().0);
        self.commit_as(
            None,
            vec![Change::Join { node, follows, level, joined_at: nonce as i64 * 10, nonce }.into()],
        )
        .remove(0)
    }

    /// Commits one intent for the coordinator.
    pub fn commit(&mut self, intent: impl Into<Intent>) -> Result<(), Refusal> {
        self.commit_as(self.catalog.coordinator(), vec![intent.into()]).remove(0)
    }

    /// Commits intents in one entry, if they change anything.
    pub fn commit_as(
        &mut self,
        sender: Option<Incarnation>,
        intents: Vec<Intent>,
    ) -> Vec<Result<(), Refusal>> {
        let mut loaded = |part| Some(self.whole.part(part));
        let mut draft = Draft::new(&self.catalog, self.limits, &mut loaded);
        let judge = |intent| match draft.admit(sender, intent) {
            Verdict::Granted => Ok(()),
            Verdict::Refused(refusal) => Err(refusal),
            Verdict::Needs(part) => panic!("{part:?} is loaded"),
        };
        let verdicts = intents.iter().map(judge).collect();
        if draft.record_bytes() > 0 {
            let incarnation = sender.or(self.catalog.coordinator()).unwrap_or(Incarnation(1));
            let entry = draft.seal(Author { incarnation, takes_role: true, nonce: 7, wall_time: 8 });
            self.apply(entry).unwrap();
        }
        verdicts
    }

    /// The names of a table's columns, if it exists.
    pub fn columns(&self, database: &str, table: &str) -> Option<Vec<String>> {
        let database = self.catalog.database_named(database)?.id;
        let table = self.parts.get(&Part::directory(database))?.table_named(table)?;
        let schema = self.parts[&Part::table(database, table)].clone().into_table()?;
        Some(schema.columns().map(|column| column.name.to_owned()).collect())
    }
}

pub fn ensure(database: &str, table: &str, columns: &[(&str, ColumnKind)]) -> Change {
    let columns = columns.iter().map(|&(name, kind)| (name.into(), kind)).collect();
    Change::EnsureTable { database: database.into(), table: table.into(), columns }
}

/// In the first database.
pub fn create_rollup(name: &str, seconds: u64, tables: &[TableId], now: i64) -> Change {
    let (every, tables) = (std::time::Duration::from_secs(seconds), tables.into());
    let terms = RollupTerms { name: name.into(), every, tables, retention: None };
    change_rollups(RollupChange::Create { terms, now })
}

pub fn change_rollups(change: RollupChange) -> Change {
    Change::Rollup { database: DatabaseId(1), change }
}
