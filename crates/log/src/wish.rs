//! Intents that only add tables and columns, and how a storm of them is tamed.
//!
//! When a firmware release reaches a fleet, every node is asked for the same new columns at the same moment. So in
//! a large cluster such intents, called **wishes**, go up a tree: about the square root of the members are
//! **gatherers**, each for its neighbours. At each step equal wishes become one, and many batches one batch.
//!
//! A wish may be sent by several ways, and a copy may surface after the table was dropped. It therefore names the
//! entry that its asker had seen, and is good only if nothing in its database has changed its meaning since. That
//! also lets it leave out the columns that existed then, which makes the racers' wishes equal.

use windlass_base::Sequence;
use windlass_catalog::wire::Wire;
use windlass_catalog::{Catalog, Change, Draft, Intent, Refusal, Verdict};

use crate::LogError;
use crate::handle::SIDE_NEWS_BYTES;
use crate::message::{Ask, Reply};
use crate::replica::Replica;

impl Replica {
    /// The wishes that stand for these intents, if all are of that kind.
    pub fn wishes_for(&self, intents: &[Intent]) -> Option<Vec<Ask>> {
        let catalog = self.chain.current();
        self.chain.me()?;
        // A schema may be newer than `catalog`. If a drop lies between the two, the wish is outdated.
        let trimmed = |change: &Change| {
            let Change::EnsureTable { database, table, columns } = change else { return None };
            let id = catalog.database_named(database)?.id;
            let schema = self.chain.schemas.lock().table(id, table).flatten();
            let kind_of = |name: &str| Some(schema.as_ref()?.column(name)?.kind);
            let columns =
                columns.iter().filter(|(name, kind)| kind_of(name) != Some(*kind)).cloned().collect();
            Some(Change::EnsureTable { database: database.clone(), table: table.clone(), columns })
        };
        let wish = |intent: &Intent| {
            let changes = intent.changes.iter().map(trimmed).collect::<Option<_>>()?;
            Some(Ask { seen: catalog.sequence(), intent: Intent { changes }.encode().into() })
        };
        intents.iter().map(wish).collect()
    }

    /// Refuses those intents that are past a limit, without troubling the coordinator. An agent that makes a column
    /// on every line goes on doing so after its table is full.
    pub async fn refuse_past_limits(
        &self,
        intents: &[Intent],
        verdicts: &mut [Result<(), Refusal>],
    ) -> Result<(), LogError> {
        if !self.meets_limits(intents) {
            return Ok(());
        }
        let catalog = self.fresh().await?;
        let mut loaded = |part| self.chain.schemas.lock().get_at(part, catalog.sequence());
        let mut draft = Draft::new(&catalog, self.config.limits, &mut loaded);
        for (intent, verdict) in intents.iter().zip(verdicts) {
            if self.meets_a_limit(intent, &catalog)
                && let Verdict::Refused(refusal @ Refusal::Limit(_)) = draft.admit(self.chain.me(), intent)
            {
                *verdict = Err(refusal);
            }
        }
        Ok(())
    }

    pub fn meets_limits(&self, intents: &[Intent]) -> bool {
        let catalog = self.chain.current();
        intents.iter().any(|intent| self.meets_a_limit(intent, &catalog))
    }

    /// Whether an intent is only about a table that is full, or about a new table in a database that is.
    fn meets_a_limit(&self, intent: &Intent, catalog: &Catalog) -> bool {
        let [Change::EnsureTable { database, table, .. }] = &intent.changes[..] else { return false };
        let Some(database) = catalog.database_named(database) else { return false };
        let limits = self.config.limits.for_database(database);
        match self.chain.schemas.lock().table(database.id, table) {
            Some(Some(schema)) => schema.column_count() >= limits.columns_per_table,
            Some(None) => database.table_count as usize >= limits.tables_per_database,
            None => false,
        }
    }

    /// Passes on the wishes of a neighbour whose last entry is `have`, among this node's own.
    pub async fn gather(&self, have: Sequence, wishes: Vec<Ask>) -> Reply {
        if self.chain.me().is_none() {
            return Reply::Gone;
        }
        match self.wish(wishes, None).await {
            Ok(outcomes) => Reply::Outcomes { outcomes, news: self.chain.news_within(have, SIDE_NEWS_BYTES) },
            Err(LogError::Unavailable(_)) => Reply::Busy,
            Err(LogError::Halted(_)) => Reply::Gone,
        }
    }
}

/// Whether a wish still means what it did at the entry `seen`.
pub(crate) fn is_current(wish: &Intent, seen: Sequence, catalog: &Catalog) -> bool {
    wish.changes.iter().all(|change| match change {
        Change::EnsureTable { database, .. } => {
            catalog.database_named(database).is_some_and(|database| database.invalidated <= seen)
        }
        _ => false,
    })
}
