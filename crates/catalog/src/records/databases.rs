//! Databases coming and going.

use std::sync::Arc;

use super::{Child, Effect, Event, WRONG_SCOPE, ensure};
use crate::creation::Births;
use crate::database::UpperBound;
use crate::freed::Name;
use crate::state::NO_DATABASE;
use crate::{Attachments, Catalog, Database, Order, Scope, ShardRange, wire_struct};

/// Creates the database of its scope, as one shard.
#[derive(Debug)]
pub(crate) struct CreateDatabase {
    pub name: Arc<str>,
    pub shard: Child,
}

wire_struct!(CreateDatabase { name, shard });

impl Event for CreateDatabase {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Database(id) = scope else { return Err(WRONG_SCOPE) };
        ensure(id == catalog.next.database, "a database ID is out of turn")?;
        catalog.next.database = id.next();
        let shard = self.shard.create(catalog, id, (&Order::HASH, ShardRange::ALL), Vec::new())?;
        catalog.insert_database(Database {
            id,
            name: self.name,
            invalidated: catalog.sequence,
            table_count: 0,
            attachments: Attachments::default(),
            retention: None,
            terms_changed: UpperBound(catalog.sequence),
            hidings: crate::database::Hidings::until(catalog.sequence),
            births: Births::of_database(catalog.sequence),
            undo: Default::default(),
            expiries: Vec::new(),
            rules: Default::default(),
            delete_count: 0,
            rollups: Vec::new(),
            shards: Arc::new(vec![Arc::new(shard)]),
        })
    }
}

/// Drops the database of its scope, with its shards, tables and attachments.
#[derive(Debug)]
pub(crate) struct DropDatabase {}

wire_struct!(DropDatabase {});

impl Event for DropDatabase {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Database(id) = scope else { return Err(WRONG_SCOPE) };
        let database = catalog.databases.remove(&id).ok_or(NO_DATABASE)?;
        catalog.database_names.remove(&database.name);
        catalog.freed.note(Name::Database(&database.name), catalog.sequence);
        catalog.streams.forget_database(id);
        for shard in database.shards() {
            catalog.shards.remove(&shard.id);
        }
        Ok(())
    }
}
