//! Giving a database another order, once that has paid for itself or an operator wants it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use windlass_base::{DatabaseId, HashMap, TableId};
use windlass_catalog::{Database, Group, Order};
use windlass_log::LogError;

use super::Steward;
use crate::placement::{Planner, Urgency};
use crate::tags::{Choice, Schemas, Usage};

const SCHEMAS_AT_ONCE: usize = 16;
/// A stream is trimmed only once all its shards have lasted long enough to be on record and to report. So an order that
/// follows soon after another stays for twice as long as that, up to this.
const LONGEST_REST: Duration = Duration::from_secs(20);

/// What is remembered of a database between rounds.
#[derive(Default)]
struct Watch {
    /// The points of work that another order would have saved.
    missed: f64,
    /// How many tables it had when all were last looked at. No sample shows those of a database that is not busy.
    tables: u32,
    /// When it got its order, and for how long it keeps that whatever tables come.
    rest: Option<(Instant, Duration)>,
}

impl Steward {
    pub(super) async fn choose_orders(&self) {
        let (interval, mut watches) =
            (self.node.config.balance_interval, HashMap::<DatabaseId, Watch>::default());
        loop {
            sleep(interval).await;
            let catalog = self.log.current();
            watches.retain(|&id, _| catalog.database(id).is_some());
            for database in Vec::from_iter(catalog.databases()) {
                match self.due_groups(database, watches.entry(database.id).or_default(), interval).await {
                    Ok(Some(groups)) => self.repartition(database.id, groups).await,
                    Ok(None) => {}
                    Err(error) => tracing::info!(%error, "cannot weigh the tags of {}", database.name),
                }
                if self.log.current().database(database.id).map(|it| it.order().id())
                    != Some(database.order().id())
                {
                    let last = watches.get(&database.id).and_then(|it| it.rest);
                    let last = last.filter(|(since, rest)| since.elapsed() < *rest + LONGEST_REST / 4);
                    let rest = last.map_or(interval, |it| it.1 * 2).min(LONGEST_REST);
                    watches.insert(
                        database.id,
                        Watch { rest: Some((Instant::now(), rest)), ..Watch::default() },
                    );
                }
            }
        }
    }

    /// The groups of the order that a database should get now, if any.
    async fn due_groups(
        &self,
        database: &Database,
        watch: &mut Watch,
        since: Duration,
    ) -> Result<Option<Vec<Group>>, LogError> {
        let bodies_are_passed = self.log.refers(&self.log.current());
        let (usage, order) = (Usage::of(database, &self.loads.lock(), bodies_are_passed), database.order());
        let mut tables = BTreeSet::from_iter(usage.tables());
        let written = self.schemas(database.id, &tables).await?;
        let wish = database.wanted_tag().map(String::from);
        let choice = if let Some(tag) = &wish {
            let choice = Choice::Shared(tag.clone());
            let has_strays = choice
                .groups(&written)
                .iter()
                .flat_map(|it| &it.tables)
                .any(|it| order.group_of(it.0).is_none());
            let is_new = database.partition_tag() != Some(tag);
            let is_resting = watch.rest.is_some_and(|(since, rest)| since.elapsed() < rest);
            let has_strays = !is_resting && (has_strays || watch.tables != database.table_count);
            Some(choice)
                .filter(|_| is_new || has_strays && database.table_count as usize <= Order::MAX_TABLES)
        } else {
            let (choice, gain) = usage.best(order, &written);
            Some(choice).filter(|_| usage.has_paid(&mut watch.missed, gain, since))
        };
        let Some(choice) = choice else { return Ok(None) };
        if let Choice::Shared(_) = choice {
            // The tables that no sample has met are in the senders' requests too.
            for (_, table) in self.log.tables(database.id).await?.iter() {
                if tables.len() < Order::MAX_TABLES {
                    tables.insert(table);
                }
            }
        }
        let groups = choice.groups(&self.schemas(database.id, &tables).await?);
        let is_due = groups != order.groups();
        watch.tables = database.table_count;
        Ok(is_due.then_some(groups))
    }

    async fn schemas(&self, database: DatabaseId, tables: &BTreeSet<TableId>) -> Result<Schemas, LogError> {
        let loads = Vec::from_iter(tables.iter().map(|&table| self.log.table_by_id(database, table)));
        let found: Vec<_> = stream::iter(loads).buffered(SCHEMAS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().map(|schema| (schema.id, schema)).collect())
    }

    async fn repartition(&self, database: DatabaseId, groups: Vec<Group>) {
        let catalog = self.log.current();
        let Some(database) = catalog.database(database) else { return };
        let tags = BTreeSet::from_iter(groups.iter().map(|group| &group.tag));
        let purpose = format!("cutting database {} by the tags {tags:?}", database.name);
        let change = Vec::from_iter(Planner::new(&catalog, &self.loads.lock()).repartition(database, groups));
        // Every new shard reads all that any old one has not flushed. The second flush takes what came during the first.
        self.flush(&catalog, &change, Urgency::Tidying).await;
        let urgency = if database.wanted_tag().is_some() { Urgency::Relief } else { Urgency::Tidying };
        if !self.flush(&catalog, &change, urgency).await {
            return;
        }
        self.commit(change, &purpose).await;
        self.loads.lock().inherit(&self.log.current(), Instant::now());
    }
}
