//! The rules for views and tables without time.

use std::collections::BTreeSet;

use windlass_base::DatabaseId;

use super::{Draft, Step, within};
use crate::asset::{Slot, name_defined_by};
use crate::names::check_length;
use crate::wire::Wire;
use crate::{AssetChange, AssetRows, AssetSchema, AssetType, Database, Record, Refusal, Scope};

/// Every node holds all definitions, and so does each checkpoint's root.
const MAX_PER_DATABASE: usize = 1000;
const MAX_BYTES_PER_DATABASE: usize = 1 << 20;
const MAX_BYTES: usize = 32 << 20;
const MAX_COLUMNS: usize = 1000;
const MAX_KEY_COLUMNS: usize = 16;
const MAX_DIGITS: u16 = 38;

impl Draft<'_> {
    pub(super) fn change_asset(&mut self, id: DatabaseId, name: &str, change: &AssetChange) -> Step {
        let (database, version) = (self.database(id)?, self.catalog.sequence);
        if database.is_hidden() {
            return Err(Refusal::NotFound(Scope::Database(id).to_string()).into());
        }
        let (view, rows) = (database.view(name).map(|it| it.0), database.asset_table(name).map(|it| it.rows));
        let with_index = |index| Some(AssetRows { version, index, turn: None }.encode());
        let settings = match (change, rows) {
            (AssetChange::PutView { replaces, view: new }, None) if *replaces == view => {
                let body = (version, new.clone()).encode();
                self.check_definition(&database, name, &body)?;
                vec![(Slot::VIEW, Some(body))]
            }
            (AssetChange::DropView { expected }, _) if Some(*expected) == view => vec![(Slot::VIEW, None)],
            (AssetChange::CreateTable { schema }, None) if view.is_none() => {
                check_schema(schema)?;
                self.check_definition(&database, name, &schema.encode())?;
                vec![(Slot::SCHEMA, Some(schema.encode())), (Slot::ROWS, with_index(None))]
            }
            (AssetChange::DropTable { expected }, Some(rows)) if *expected == rows.version => {
                vec![(Slot::SCHEMA, None), (Slot::ROWS, None)]
            }
            (AssetChange::SetRows { expected, index }, Some(rows)) if *expected == rows.version => {
                vec![(Slot::ROWS, with_index(*index))]
            }
            // With a new version, so that the statements which are already under way cannot use the turn up.
            (&AssetChange::SetTurn { expected, turn }, Some(rows)) if expected == rows.turn => {
                vec![(Slot::ROWS, Some(AssetRows { version, turn, ..rows }.encode()))]
            }
            _ => return Err(Refusal::changed_meanwhile().into()),
        };
        settings.into_iter().try_for_each(|(slot, body)| self.attach(&slot.record(id, name, body).as_raw()))
    }

    /// Checks that a measurement may be given this name.
    pub(super) fn check_not_defined(&self, database: DatabaseId, name: &str) -> Result<(), Refusal> {
        match self.catalog.database(database).and_then(|it| it.defined_as(name)) {
            Some(what) => Err(Refusal::Invalid(format!("'{name}' is {what}, and cannot hold time series"))),
            None => Ok(()),
        }
    }

    fn check_definition(&mut self, database: &Database, name: &str, body: &[u8]) -> Step {
        check_length("table", name)?;
        self.check_tail()?;
        if self.directory(database.id)?.get(name).is_some() {
            return Err(Refusal::changed_meanwhile().into());
        }
        let size = |record: &Record| record.key.len() + record.body.len();
        let beside = || database.definitions().filter(|record| name_defined_by(record) != Some(name));
        let own = beside().map(size).sum::<usize>() + 1 + name.len() + body.len();
        let elsewhere = self.catalog.databases().filter(|it| it.id != database.id);
        let all = own + elsewhere.flat_map(|it| it.definitions()).map(size).sum::<usize>();
        const WHAT: &str = "views and tables without time";
        within(beside().count() + 1, MAX_PER_DATABASE, || format!("{WHAT} in a database"))?;
        within(own, MAX_BYTES_PER_DATABASE, || format!("bytes in the definitions of a database's {WHAT}"))?;
        Ok(within(all, MAX_BYTES, || format!("bytes in the definitions of a cluster's {WHAT}"))?)
    }
}

fn check_schema(schema: &AssetSchema) -> Result<(), Refusal> {
    let (mut names, invalid) = (BTreeSet::new(), |why: String| Err(Refusal::Invalid(why)));
    within(schema.columns.len(), MAX_COLUMNS, || "columns in a table without time".into())?;
    within(schema.key.len(), MAX_KEY_COLUMNS, || "columns in a primary key".into())?;
    for column in &schema.columns {
        check_length("column", &column.name)?;
        if !names.insert(&column.name) {
            return invalid(format!("there are two columns called '{}'", column.name));
        }
        if let AssetType::Decimal { digits, places } = column.kind
            && (digits == 0 || digits > MAX_DIGITS || places > digits)
        {
            return invalid(format!(
                "a decimal has 1 to {MAX_DIGITS} digits, and no more places than digits"
            ));
        }
    }
    let is_required = |&at: &usize| schema.columns.get(at).is_some_and(|column| column.is_required);
    let sound: BTreeSet<_> = schema.key_positions().filter(is_required).collect();
    if sound.is_empty() || sound.len() != schema.key.len() {
        return invalid("a primary key names each of its columns once, and none of them can be NULL".into());
    }
    if sound.iter().any(|&at| schema.columns[at].kind == AssetType::Float) {
        return invalid("a float cannot be part of a primary key: use a DECIMAL".into());
    }
    Ok(())
}
