//! Rollups coming, moving on and going.

use std::sync::Arc;

use windlass_base::{DecodeError, RollupId, TableId};

use super::{Effect, Event, WRONG_SCOPE};
use crate::rules::Expiry;
use crate::{Catalog, Database, Rollup, Scope, wire_struct};

/// Adds a rollup to the database of its scope, or replaces the one with its ID.
#[derive(Debug)]
pub(crate) struct PutRollup {
    pub rollup: Rollup,
}

wire_struct!(PutRollup { rollup });

impl Event for PutRollup {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let database = invalidated(scope, catalog)?;
        match database.rollups.iter_mut().find(|held| held.id == self.rollup.id) {
            Some(held) => *held = Arc::new(self.rollup),
            None => database.rollups.push(Arc::new(self.rollup)),
        }
        database.deal_seams();
        Ok(())
    }
}

/// Destroys a rollup of the database of its scope. The raw rows that it had closed stay expired.
#[derive(Debug)]
pub(crate) struct DropRollup {
    pub id: RollupId,
}

wire_struct!(DropRollup { id });

impl Event for DropRollup {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let (sequence, dropped) = (catalog.sequence, catalog.dropped_tables.clone());
        let database = invalidated(scope, catalog)?;
        let position = database.rollups.iter().position(|rollup| rollup.id == self.id);
        let rollup = database.rollups.remove(position.ok_or(DecodeError("a rollup does not exist"))?);
        let mut tables: Vec<TableId> = rollup.terms.tables.clone();
        if tables.is_empty() {
            tables.extend(rollup.closed.own.iter().map(|own| own.0));
            if rollup.closed.shared > i64::MIN {
                let expiry = Expiry { sequence, before: rollup.closed.shared, exempt: tables.clone() };
                expiry.add_to(&mut database.expiries);
            }
        }
        for table in tables.into_iter().filter(|&table| !dropped.contains(table)) {
            let expiry = Expiry { sequence, before: rollup.closed.of(table), exempt: Vec::new() };
            if expiry.before > i64::MIN {
                database.edit_rules(table, |rules| expiry.add_to(&mut rules.expiries));
            }
        }
        Ok(())
    }
}

/// In a checkpoint's root: the rollups of the database of its scope. Written only if it has any.
#[derive(Debug)]
pub(crate) struct RollupsState {
    pub rollups: Vec<Rollup>,
}

wire_struct!(RollupsState { rollups });

impl Event for RollupsState {
    fn apply(self, scope: Scope, catalog: &mut Catalog) -> Effect {
        let Scope::Database(id) = scope else { return Err(WRONG_SCOPE) };
        let database = catalog.database_mut(id)?;
        database.rollups = self.rollups.into_iter().map(Arc::new).collect();
        database.deal_seams();
        Ok(())
    }
}

/// The database of `scope`, whose writers and owners must look at it again.
fn invalidated(scope: Scope, catalog: &mut Catalog) -> Result<&mut Database, DecodeError> {
    let (Scope::Database(id), sequence) = (scope, catalog.sequence) else { return Err(WRONG_SCOPE) };
    let database = catalog.database_mut(id)?;
    database.invalidated = sequence;
    Ok(database)
}
