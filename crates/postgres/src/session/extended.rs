//! Prepared statements and portals. A simple query and a cursor run as a portal too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, PortalSuspended,
    TARGET_TYPE_BYTE_STATEMENT,
};
use windlass_base::{Reservation, Sequence};
use windlass_catalog::records::HOME_REMARKS;
use windlass_door::StatusCode;

use super::Session;
use super::pooled::Expected;
use crate::command::Command;
use crate::described::Note;
use crate::error::{Error, Result};
use crate::params::{Bound, Inferred, declared, infer, needs_types};
use crate::room::Taken;
use crate::rows::{Columns, Rows};
use crate::types::{Formats, Scalar, Type};

/// About what a statement or a portal takes besides its text.
const OVERHEAD_BYTES: usize = 512;
/// Each can be a running query.
const MAX_PORTALS: usize = 32;

pub(super) type Kept = (Taken, Reservation);

pub(super) struct Prepared {
    sql: Arc<str>,
    command: Option<Command>,
    /// The types of its parameters that its client has named.
    named: Arc<[Option<Type>]>,
    /// Those, and the ones that it has been told.
    types: Mutex<Arc<[Option<Type>]>>,
    /// All of them, once a client that did not ask has bound a value that needs one. They hold at that entry of the log.
    inferred: Mutex<Option<(Sequence, Vec<Inferred>)>>,
    /// Its client listed the types, if only as unknown.
    has_listed_types: bool,
    has_name: bool,
    pub told: Mutex<Option<Told>>,
    /// It has been described, and not bound since.
    awaits_values: AtomicBool,
    _kept: Option<Kept>,
}

/// The columns that the client takes a statement's result to have.
pub(super) struct Told {
    pub columns: Arc<Columns>,
    /// It has not run since.
    pub is_fresh: bool,
    /// The columns that it has been described with other types of. A pooler lets clients share it, and any may be the next.
    pub disputed: Vec<usize>,
    _kept: Kept,
}

impl Told {
    pub fn after(earlier: Option<&Self>, columns: Arc<Columns>, is_fresh: bool, _kept: Kept) -> Self {
        let (oids, mut disputed) = (columns.oids(), Vec::new());
        if let Some((earlier, former)) =
            earlier.map(|it| (it, it.columns.oids())).filter(|it| it.1.len() == oids.len())
        {
            disputed.extend(
                (0..oids.len()).filter(|at| oids[*at] != former[*at] || earlier.disputed.contains(at)),
            );
        }
        Self { columns, is_fresh, disputed, _kept }
    }
}

pub(super) struct Portal {
    statement: Arc<Prepared>,
    formats: Formats,
    state: State,
    /// Its client has had the statement described, if not here. One that sends binary values without naming their types must have.
    knows_description: bool,
    /// It outlasts its transaction.
    pub is_held: bool,
    _kept: Option<Kept>,
}

enum State {
    Bound(Bound),
    Running(Rows),
    Done,
}

impl State {
    fn leave_open(&mut self) {
        if let Self::Running(rows) = self {
            rows.is_left_open = true;
        }
    }
}

impl Portal {
    pub fn is_running(&self) -> bool {
        matches!(self.state, State::Running(_))
    }
}

impl Prepared {
    /// Its columns, if it has been described and not run since.
    pub fn only_described(&self) -> Option<Arc<Columns>> {
        self.told.lock().as_ref().filter(|_| self.awaits_values.load(Relaxed)).map(|it| it.columns.clone())
    }

    fn new(name: &str, sql: Arc<str>, oids: &[u32], kept: Option<Kept>) -> Result<Arc<Self>> {
        let (command, named) = (Command::of(&sql)?, Arc::<[_]>::from(declared(&sql, oids)?));
        Ok(Arc::new(Self {
            sql,
            command,
            types: Mutex::new(named.clone()),
            named,
            inferred: Mutex::default(),
            has_listed_types: !oids.is_empty(),
            has_name: !name.is_empty(),
            told: Mutex::default(),
            awaits_values: false.into(),
            _kept: kept,
        }))
    }
}

impl<'a> Session<'a> {
    pub(super) fn keep(&self, bytes: usize) -> Result<Kept> {
        let own = self.kept.try_reserve(bytes);
        let own =
            own.ok_or_else(|| Error::new("53200", "this connection holds too many statements: close some"))?;
        Ok((self.room.take(bytes)?, own))
    }

    /// A connection has room for one small statement and portal without a name, whatever others hold.
    fn keep_for(&self, name: &str, bytes: usize) -> Result<Option<Kept>> {
        let is_free = name.is_empty() && bytes <= crate::wire::BUFFER_BYTES;
        (!is_free).then(|| self.keep(name.len() + bytes + OVERHEAD_BYTES)).transpose()
    }

    /// What all nodes know it by. `None` unless it is a query that has a name, and whose client has named its types.
    fn shared_name(&self, statement: &Prepared) -> Option<u64> {
        (statement.has_name && statement.has_listed_types && statement.command.is_none())
            .then(|| self.hash_of(&statement.sql, &statement.named))
    }

    /// Whether every node answers the question of how it has described a statement. That has no row of its own.
    fn may_ask_nodes(&self) -> bool {
        self.reading.door.node.session().is_some_and(|it| it.log.current().level() >= HOME_REMARKS.level())
    }

    /// `None` once its client has had columns of it on this connection.
    fn note_of(&self, statement: &Prepared) -> Option<Note<'a>> {
        let name = statement.told.lock().is_none().then(|| self.shared_name(statement))??;
        Some(self.described.of(name))
    }

    fn note_description(&self, statement: &Prepared, columns: &Columns) {
        if let Some(name) = self.shared_name(statement) {
            self.reading.door.engine.note_description(name, columns.oids());
        }
    }

    /// For a run on a connection that has given no description.
    async fn expected_of(&mut self, statement: &Prepared) -> Result<Option<Expected>> {
        let Some(name) = self.shared_name(statement).filter(|_| self.may_ask_nodes()) else {
            return Ok(None);
        };
        let known =
            self.reading.door.engine.descriptions(&self.reading, &self.settings.database, name).await?;
        if !known.is_empty() {
            return Ok(Some(Expected::OneOf(known)));
        }
        let declared = statement.types.lock().clone();
        let types = self.types_to_tell(statement, &declared).await?;
        match self.plan(&statement.sql, &types).await {
            Ok(columns) => Ok(Some(Expected::OwnOr(columns.oids()))),
            // Then nobody has had the statement described.
            Err(error) if error.status == StatusCode::BAD_REQUEST => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn statement(&self, name: Option<String>) -> Result<Arc<Prepared>> {
        let name = name.unwrap_or_default();
        let missing = || Error::new("26000", format!("prepared statement \"{name}\" does not exist"));
        self.statements.get(&name).cloned().ok_or_else(missing)
    }

    /// A portal is taken out while it works, so one that fails or is cancelled is gone, and can never look complete.
    fn take_portal(&mut self, name: &str) -> Result<(String, Portal)> {
        self.portals
            .remove_entry(name)
            .ok_or_else(|| Error::new("34000", format!("cursor \"{name}\" does not exist")))
    }

    fn add_portal(&mut self, name: String, portal: Portal) -> Result {
        if !name.is_empty() && self.portals.contains_key(&name) {
            return Err(Error::new("42P03", format!("cursor \"{name}\" already exists")));
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    pub(super) fn parse(&mut self, Parse { name, query, type_oids, .. }: Parse) -> Result {
        let name = name.unwrap_or_default();
        let replaced = name.is_empty().then(|| self.statements.remove("")).flatten();
        if self.statements.contains_key(&name) {
            return Err(Error::new("42P05", format!("prepared statement \"{name}\" already exists")));
        }
        let mut statements = crate::lexer::statements(&query);
        let (sql, None) = (statements.next().unwrap_or_default(), statements.next()) else {
            return Err(Error::new("42601", "prepare one statement at a time"));
        };
        let sql = crate::catalog::simplified(sql);
        // Without its cache, asyncpg sends the text once more, and goes by what it was told of the first.
        let is_same = |it: &Arc<Prepared>| *it.sql == *sql && !it.has_listed_types && type_oids.is_empty();
        if let Some(described) = replaced.filter(|it| it.awaits_values.load(Relaxed) && is_same(it)) {
            self.statements.insert(name, described);
            return self.outbox.put(ParseComplete::new());
        }
        let parameters = declared(sql, &type_oids)?.len();
        let kept = self.keep_for(&name, 2 * sql.len() + parameters * size_of::<Type>())?;
        let statement = Prepared::new(&name, sql.into(), &type_oids, kept)?;
        self.statements.insert(name, statement);
        self.outbox.put(ParseComplete::new())
    }

    async fn infer(
        &mut self,
        statement: &Prepared,
        declared: &Arc<[Option<Type>]>,
        is_told: bool,
    ) -> Result<Vec<Inferred>> {
        self.check(statement.command.as_ref())?;
        let sql = match &statement.command {
            Some(Command::Declare { query, .. }) => query.as_str().into(),
            _ => statement.sql.clone(),
        };
        let visit = self.visit(windlass_door::Activity::Read, &sql);
        visit.only_if_amiss();
        visit
            .around(Box::pin(infer(&self.reading, &self.settings, &sql, declared, is_told)), Error::for_log)
            .await
    }

    async fn types_to_tell(
        &mut self,
        statement: &Prepared,
        declared: &Arc<[Option<Type>]>,
    ) -> Result<Vec<Type>> {
        Ok(self.infer(statement, declared, true).await?.iter().map(|it| it.kind).collect())
    }

    /// For a client that has not asked. Any entry of the log may have given a column another type.
    async fn current_types(
        &mut self,
        statement: &Prepared,
        declared: &Arc<[Option<Type>]>,
        sent_as: &Formats,
    ) -> Result<Vec<Inferred>> {
        let mut latest = None;
        if let Some(session) = self.reading.door.node.session() {
            let is_known = statement.inferred.lock().is_some();
            let catalog = if is_known { session.log.fresh().await.ok() } else { Some(session.log.current()) };
            latest = catalog.map(|it| it.sequence());
        }
        if let Some((_, types)) = statement.inferred.lock().clone().filter(|it| Some(it.0) == latest) {
            return Ok(types);
        }
        // One that sends them in binary has learnt their types elsewhere.
        let types = self.infer(statement, declared, sent_as.0.contains(&1)).await?;
        *statement.inferred.lock() = latest.map(|at| (at, types.clone()));
        Ok(types)
    }

    pub(super) async fn bind(&mut self, bind: Bind) -> Result {
        let (statement, name) = (self.statement(bind.statement_name)?, bind.portal_name.unwrap_or_default());
        let (declared, sent_as) = (statement.types.lock().clone(), Formats(bind.parameter_format_codes));
        let inferred = match needs_types(&declared, &sent_as, &bind.parameters) {
            true => self.current_types(&statement, &declared, &sent_as).await?,
            false => Vec::new(),
        };
        statement.awaits_values.store(false, Relaxed);
        let bound =
            Bound::new(&statement.sql, (&statement.named, &declared, &inferred), &sent_as, &bind.parameters)?;
        let formats = Formats(bind.result_column_format_codes);
        let _kept = self.keep_for(&name, bound.bytes() + size_of_val(&formats.0[..]))?;
        let knows_description = !statement.has_listed_types && !declared.is_empty() && sent_as.0.contains(&1)
            || self.note_of(&statement).is_some_and(|it| it.was_by_statement() && !self.may_ask_nodes());
        let state = State::Bound(bound);
        self.add_portal(
            name,
            Portal { statement, formats, state, knows_description, is_held: false, _kept },
        )?;
        self.outbox.put(BindComplete::new())
    }

    pub(super) async fn describe(&mut self, Describe { target_type, name, .. }: Describe) -> Result {
        let (columns, formats) = if target_type == TARGET_TYPE_BYTE_STATEMENT {
            (self.describe_statement(&*self.statement(name)?).await?, Formats::default())
        } else {
            let (name, mut portal) = self.take_portal(&name.unwrap_or_default())?;
            self.note_of(&portal.statement).inspect(Note::by_portal);
            let described = (self.start(&mut portal, true).await?, portal.formats.clone());
            described.0.iter().for_each(|columns| self.note_description(&portal.statement, columns));
            self.portals.insert(name, portal);
            described
        };
        match columns {
            Some(columns) => self.outbox.put(columns.description(&formats)),
            None => self.outbox.put(NoData::new()),
        }
    }

    async fn describe_statement(&mut self, statement: &Prepared) -> Result<Option<Arc<Columns>>> {
        let mut declared = statement.types.lock().clone();
        // What it was told before has not been used, and may be out of date.
        if statement.awaits_values.load(Relaxed) && !statement.has_listed_types {
            declared = vec![None; declared.len()].into();
        }
        let mut types = self.types_to_tell(statement, &declared).await?;
        // JDBC leaves an instant's type open, and sends it with an offset. That must count after this as it did before.
        for (kind, _) in types.iter_mut().zip(&*declared).filter(|it| it.1.is_none()) {
            if statement.has_listed_types && kind.scalar == Scalar::Timestamp {
                kind.scalar = Scalar::Timestamptz;
            }
        }
        let note = self.note_of(statement);
        let columns = match &statement.command {
            Some(command) => self.columns_of(command)?,
            None => Some(self.settle_columns(statement, &types).await?),
        };
        note.inspect(Note::by_statement);
        columns.iter().for_each(|columns| self.note_description(statement, columns));
        self.outbox.put(ParameterDescription::new(types.iter().map(|it| it.oid()).collect()))?;
        *statement.types.lock() = types.into_iter().map(Some).collect();
        statement.awaits_values.store(true, Relaxed);
        Ok(columns)
    }

    async fn settle_columns(&mut self, statement: &Prepared, types: &[Type]) -> Result<Arc<Columns>> {
        let columns = self.plan(&statement.sql, types).await?;
        let (kept, mut told) = (self.keep(columns.bytes())?, statement.told.lock());
        *told = Some(Told::after(told.as_ref(), columns.clone(), true, kept));
        Ok(columns)
    }

    fn columns_of(&self, command: &Command) -> Result<Option<Arc<Columns>>> {
        Ok(match command {
            Command::Show(name) => Some(self.show(name.as_deref(), &Formats::default())?.columns),
            Command::Fetch { name, .. } => {
                self.portals.get(name).and_then(|it| Some(it.statement.told.lock().as_ref()?.columns.clone()))
            }
            _ => None,
        })
    }

    pub(super) async fn execute(&mut self, Execute { name, max_rows, .. }: Execute) -> Result {
        let (name, mut portal) = self.take_portal(&name.unwrap_or_default())?;
        self.run_portal(
            &mut portal,
            usize::try_from(max_rows).ok().filter(|it| *it > 0).unwrap_or(usize::MAX),
        )
        .await?;
        self.portals.insert(name, portal);
        Ok(())
    }

    pub(super) fn close(&mut self, Close { target_type, name, .. }: Close) -> Result {
        match target_type {
            TARGET_TYPE_BYTE_STATEMENT => drop(self.statements.remove(&name.unwrap_or_default())),
            _ => drop(self.portals.remove(&name.unwrap_or_default())),
        }
        self.outbox.put(CloseComplete::new())
    }

    /// One statement of a simple query.
    pub(super) async fn run_whole(&mut self, sql: &str) -> Result {
        let (statement, state) = (Prepared::new("", sql.into(), &[], None)?, State::Bound(Bound::plain(sql)));
        // With no `Bind` to name the formats, a cursor's own hold.
        let formats = match &statement.command {
            Some(Command::Fetch { name, .. }) if let Some(cursor) = self.portals.get(name) => {
                cursor.formats.clone()
            }
            _ => Formats::default(),
        };
        let mut portal =
            Portal { statement, formats, state, knows_description: false, is_held: false, _kept: None };
        if let Some(columns) = self.start(&mut portal, true).await? {
            self.outbox.put(columns.description(&portal.formats))?;
        }
        self.run_portal(&mut portal, usize::MAX).await
    }

    /// Gives its columns, if it has any. A query begins here, so that it is planned once, and as it is described.
    async fn start(&mut self, portal: &mut Portal, is_described: bool) -> Result<Option<Arc<Columns>>> {
        self.check(portal.statement.command.as_ref())?;
        if let Some(command) = &portal.statement.command {
            return self.columns_of(command);
        }
        if let State::Bound(bound) = &mut portal.state {
            if self.portals.values().filter(|it| it.is_running()).count() >= MAX_PORTALS {
                return Err(Error::new("54000", format!("a connection may have {MAX_PORTALS} open cursors")));
            }
            let bound = std::mem::replace(bound, Bound::plain(""));
            // A pooler may have had it described on another connection, and values can give other types than samples.
            let (is_untold, mut expected) = (!is_described && portal.statement.told.lock().is_none(), None);
            if is_untold && portal.knows_description {
                let declared = portal.statement.types.lock().clone();
                let types = self.types_to_tell(&portal.statement, &declared).await?;
                self.settle_columns(&portal.statement, &types).await?;
            } else if is_untold {
                expected = Box::pin(self.expected_of(&portal.statement)).await?;
            }
            // Nobody will run a statement again that nothing else holds.
            let told =
                (Arc::strong_count(&portal.statement) > 1 || !is_described).then_some(&portal.statement.told);
            portal.state =
                State::Running(self.query(bound, told, expected, is_described, &portal.formats).await?);
        }
        Ok(match &portal.state {
            State::Running(rows) => Some(rows.columns.clone()),
            _ => portal.statement.told.lock().as_ref().map(|it| it.columns.clone()),
        })
    }

    async fn run_portal(&mut self, portal: &mut Portal, wanted: usize) -> Result {
        self.start(portal, false).await?;
        let Some(command) = &portal.statement.command else {
            let count = self.send(&mut portal.state, wanted, &portal.formats).await?;
            return if portal.is_running() {
                self.outbox.put(PortalSuspended::new())
            } else {
                self.complete(format!("SELECT {count}"))
            };
        };
        let State::Bound(bound) = std::mem::replace(&mut portal.state, State::Done) else {
            return Err(Error::new("55000", "this portal has run already"));
        };
        match command {
            Command::Show(name) => {
                self.send(
                    &mut State::Running(self.show(name.as_deref(), &portal.formats)?),
                    usize::MAX,
                    &portal.formats,
                )
                .await?;
                self.complete("SHOW")
            }
            Command::Declare { name, is_binary, is_held, .. } => {
                // Binding may have rewritten its query.
                let Some(Command::Declare { query, .. }) = Command::of(&bound.sql)? else {
                    return Err(Error::unsupported("a parameter as the name of a cursor"));
                };
                let query: Arc<str> = query.into();
                let (statement, bound) =
                    (Prepared::new("", query.clone(), &[], None)?, Bound { sql: query, ..bound });
                if statement.command.is_some() {
                    return Err(Error::unsupported("a cursor for anything but a query"));
                }
                let (_kept, formats) =
                    (self.keep_for(name, 2 * bound.bytes())?, Formats(vec![(*is_binary).into()]));
                let mut cursor = Portal {
                    statement,
                    formats,
                    state: State::Bound(bound),
                    knows_description: false,
                    is_held: *is_held,
                    _kept,
                };
                self.start(&mut cursor, false).await?;
                cursor.state.leave_open();
                self.add_portal(name.clone(), cursor)?;
                self.complete("DECLARE CURSOR")
            }
            Command::Fetch { name, rows } => {
                let (name, mut cursor) = self.take_portal(name)?;
                self.start(&mut cursor, false).await?;
                let count = self.send(&mut cursor.state, *rows, &portal.formats).await?;
                self.portals.insert(name, cursor);
                self.complete(format!("FETCH {count}"))
            }
            Command::Copy(copy) => Box::pin(self.copy(copy)).await,
            Command::Change => self.change(bound).await,
            Command::Close(Some(name)) => self.take_portal(name).and_then(|_| self.complete("CLOSE CURSOR")),
            other => self.obey(other),
        }
    }

    /// Sends up to `wanted` rows, and counts them.
    async fn send(&mut self, state: &mut State, wanted: usize, formats: &Formats) -> Result<usize> {
        let is_resumed = matches!(state, State::Running(rows) if rows.is_left_open);
        let mut sent = 0;
        while let State::Running(rows) = state
            && sent < wanted
        {
            match rows.take(wanted - sent, formats).await? {
                Some((messages, count)) => {
                    rows.confirm(is_resumed && sent == 0).await?;
                    sent += count;
                    self.outbox.put_encoded(messages);
                    self.flush_if_full().await?;
                }
                None => *state = State::Done,
            }
        }
        state.leave_open();
        Ok(sent)
    }
}
