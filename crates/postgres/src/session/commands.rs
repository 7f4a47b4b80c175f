//! Transactions and settings.
//!
//! Each query sees the newest data, as at PostgreSQL's level "read committed", and each change commits by itself. So a
//! transaction only keeps cursors open, and settings to go back to.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use pgwire::messages::response::EmptyQueryResponse;

use super::Session;
use crate::command::Command;
use crate::error::{Error, Result};
use crate::rows::Rows;
use crate::settings::{READ_ONLY, Values};
use crate::types::Formats;

const MAX_SAVEPOINTS: usize = 64;

#[derive(Default)]
pub(super) struct Transaction {
    /// It has had its `BEGIN`.
    is_block: bool,
    pub has_failed: bool,
    /// It has begun a query or a change.
    pub has_worked: bool,
    /// How many statements have changed something.
    pub changes: usize,
    /// The settings that a commit leaves, which are all but the local ones.
    lasting: Values,
    /// The first is its beginning.
    savepoints: Vec<Savepoint>,
}

#[derive(Clone)]
struct Savepoint {
    name: Option<String>,
    changes: usize,
    values: Values,
    lasting: Values,
}

impl Transaction {
    fn save(&mut self, name: Option<String>, values: &Values) {
        self.savepoints.push(Savepoint {
            name,
            changes: self.changes,
            values: values.clone(),
            lasting: self.lasting.clone(),
        });
    }

    fn find(&self, name: &str) -> Result<usize> {
        let found = self.savepoints.iter().rposition(|it| it.name.as_deref() == Some(name));
        found.ok_or_else(|| Error::new("3B001", format!("savepoint \"{name}\" does not exist")))
    }

    fn go_back(&mut self, index: usize, values: &mut Values) -> Result {
        self.savepoints.truncate(index + 1);
        let point = self.savepoints[index].clone();
        (*values, self.lasting, self.has_failed) = (point.values, point.lasting, false);
        match std::mem::replace(&mut self.changes, point.changes) - point.changes {
            0 => Ok(()),
            count => Err(Error::new(
                "0A000",
                format!("ROLLBACK undoes nothing: each change commits by itself, and {count} did"),
            )),
        }
    }
}

impl Session<'_> {
    /// Comes before every step of a statement. The engine checks a query's grants, against the log's tail.
    pub(super) fn check(&self, command: Option<&Command>) -> Result {
        if self.transaction.as_ref().is_some_and(|it| it.has_failed)
            && !command.is_some_and(Command::ends_failure)
        {
            return Err(Error::new(
                "25P02",
                "current transaction is aborted, commands ignored until end of transaction block",
            ));
        }
        if let Some(session) = self.reading.door.node.session() {
            self.reading.caller.confirm(&session, &session.log.current())?;
        }
        Ok(())
    }

    pub(super) fn show(&self, name: Option<&str>, formats: &Formats) -> Result<Rows> {
        let texts = |values: Vec<&str>| Arc::new(StringArray::from(values)) as ArrayRef;
        let columns = match name.map(|name| self.settings.get(name)).transpose()? {
            Some((name, value)) => vec![(name, texts(vec![value]))],
            None => {
                let (names, values) = self.settings.all().unzip();
                vec![("name", texts(names)), ("setting", texts(values))]
            }
        };
        Rows::of(&RecordBatch::try_from_iter(columns)?, formats)
    }

    /// The one that is open, or else a new one.
    pub(super) fn transaction(&mut self) -> &mut Transaction {
        self.transaction.get_or_insert_with(|| {
            let mut open = Transaction { lasting: self.settings.values.clone(), ..Transaction::default() };
            open.save(None, &self.settings.values);
            open
        })
    }

    fn is_in_block(&self) -> bool {
        self.transaction.as_ref().is_some_and(|it| it.is_block)
    }

    fn block(&mut self) -> Result<(&mut Transaction, &mut Values)> {
        let open = self.transaction.as_mut().filter(|it| it.is_block);
        let open = open.ok_or_else(|| Error::new("25P01", "savepoints need a transaction"))?;
        Ok((open, &mut self.settings.values))
    }

    /// For a command that gives no rows.
    pub(super) fn obey(&mut self, command: &Command) -> Result {
        let tag = match command {
            Command::Begin { is_read_only } => self.begin(*is_read_only).map(|()| "BEGIN")?,
            Command::Commit | Command::Rollback => self.end(*command == Command::Commit)?,
            Command::Savepoint(name) => {
                let (open, values) = self.block()?;
                if open.savepoints.len() > MAX_SAVEPOINTS {
                    open.savepoints.remove(1);
                }
                open.save(Some(name.clone()), values);
                "SAVEPOINT"
            }
            Command::Release(name) => {
                let (open, _) = self.block()?;
                open.savepoints.truncate(open.find(name)?);
                "RELEASE"
            }
            Command::RollbackTo(name) => {
                let (open, values) = self.block()?;
                open.go_back(open.find(name)?, values).map(|()| "ROLLBACK")?
            }
            Command::Set { name, value, is_local } => {
                self.set(name, value.as_deref(), *is_local).map(|()| "SET")?
            }
            Command::Reset(Some(name)) => self.set(name, None, false).map(|()| "RESET")?,
            Command::Reset(None) => {
                self.reset_all();
                "RESET"
            }
            Command::Close(_) => {
                self.portals.clear();
                "CLOSE CURSOR ALL"
            }
            Command::Deallocate(name) => {
                self.statements.retain(|own, _| name.as_ref().is_some_and(|name| name != own));
                if name.is_some() { "DEALLOCATE" } else { "DEALLOCATE ALL" }
            }
            Command::DiscardAll if self.is_in_block() => {
                return Err(Error::new("25001", "DISCARD ALL cannot run inside a transaction block"));
            }
            Command::DiscardAll => {
                (self.statements, self.portals) = Default::default();
                self.reset_all();
                "DISCARD ALL"
            }
            Command::Needless(tag) => tag,
            _ => return self.outbox.put(EmptyQueryResponse::new()),
        };
        self.complete(tag)
    }

    /// In a block too, it sets the mode that it names.
    fn begin(&mut self, is_read_only: Option<bool>) -> Result {
        let is_read_only = is_read_only.unwrap_or(self.settings.is_read_only());
        self.set(READ_ONLY, Some(&is_read_only.to_string()), true)?;
        self.transaction().is_block = true;
        Ok(())
    }

    /// If it has failed, its client has had the error, and is not told that its changes stand.
    pub(super) fn end_implicit_transaction(&mut self) {
        if !self.is_in_block() {
            _ = self.end(true);
        }
    }

    fn end(&mut self, is_commit: bool) -> Result<&'static str> {
        self.portals.retain(|_, portal| portal.is_held);
        match self.transaction.take() {
            Some(mut open) if open.has_failed || !is_commit => {
                return open.go_back(0, &mut self.settings.values).map(|()| "ROLLBACK");
            }
            Some(open) => self.settings.values = open.lasting,
            None => {}
        }
        Ok(if is_commit { "COMMIT" } else { "ROLLBACK" })
    }

    fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result {
        let (name, value) = self.settings.checked(name, value)?;
        let was_read_only = self.settings.is_read_only();
        let open = self.transaction();
        if name != READ_ONLY && !is_local {
            open.lasting.insert(name, value.clone());
        }
        if name == READ_ONLY
            && was_read_only
            && value == "off"
            && (open.has_worked || open.savepoints.len() > 1)
        {
            return Err(Error::new("25001", "READ WRITE must come before any query or savepoint"));
        }
        self.settings.values.insert(name, value);
        Ok(())
    }

    /// The transaction keeps its mode.
    fn reset_all(&mut self) {
        self.transaction().lasting = self.settings.initial.clone();
        self.settings.values.retain(|name, _| *name == READ_ONLY);
        self.settings.values.extend(self.settings.initial.clone());
    }
}
