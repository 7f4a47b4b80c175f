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
use crate::settings::Values;
use crate::types::Formats;

const READ_ONLY: &str = "transaction_read_only";
const MAX_SAVEPOINTS: usize = 64;

pub(super) struct Transaction {
    pub has_failed: bool,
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

    fn transaction(&mut self) -> Result<(&mut Transaction, &mut Values)> {
        let open =
            self.transaction.as_mut().ok_or_else(|| Error::new("25P01", "savepoints need a transaction"))?;
        Ok((open, &mut self.settings.values))
    }

    /// For a command that gives no rows.
    pub(super) fn obey(&mut self, command: &Command) -> Result {
        let tag = match command {
            Command::Begin { is_read_only } => self.begin(*is_read_only).map(|()| "BEGIN")?,
            Command::Commit | Command::Rollback => self.end(*command == Command::Commit)?,
            Command::Savepoint(name) => {
                let (open, values) = self.transaction()?;
                if open.savepoints.len() > MAX_SAVEPOINTS {
                    open.savepoints.remove(1);
                }
                open.save(Some(name.clone()), values);
                "SAVEPOINT"
            }
            Command::Release(name) => {
                let (open, _) = self.transaction()?;
                open.savepoints.truncate(open.find(name)?);
                "RELEASE"
            }
            Command::RollbackTo(name) => {
                let (open, values) = self.transaction()?;
                open.go_back(open.find(name)?, values).map(|()| "ROLLBACK")?
            }
            Command::Set { name, value, is_local } => {
                self.set(name, value.as_deref(), *is_local).map(|()| "SET")?
            }
            Command::Reset(Some(name)) => self.set(name, None, false).map(|()| "RESET")?,
            Command::Reset(None) => {
                self.settings.values = self.settings.initial.clone();
                self.transaction.iter_mut().for_each(|open| open.lasting = self.settings.initial.clone());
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
            Command::DiscardAll => {
                (self.statements, self.portals) = Default::default();
                self.settings.values = self.settings.initial.clone();
                "DISCARD ALL"
            }
            Command::Needless(tag) => tag,
            _ => return self.outbox.put(EmptyQueryResponse::new()),
        };
        self.complete(tag)
    }

    fn begin(&mut self, is_read_only: Option<bool>) -> Result {
        if self.transaction.is_some() {
            return Ok(());
        }
        let open = Transaction {
            has_failed: false,
            changes: 0,
            lasting: self.settings.values.clone(),
            savepoints: Vec::new(),
        };
        self.transaction.insert(open).save(None, &self.settings.values);
        let is_read_only = is_read_only.unwrap_or(self.settings.is_on("default_transaction_read_only"));
        if is_read_only { self.set(READ_ONLY, Some("on"), true) } else { Ok(()) }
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
        match &mut self.transaction {
            None if is_local => self.settings.clone().set(name, value),
            Some(open) if !is_local => {
                self.settings.set(name, value)?;
                let (name, value) = self.settings.get(name)?;
                open.lasting.insert(name, value.into());
                Ok(())
            }
            _ => self.settings.set(name, value),
        }
    }
}
