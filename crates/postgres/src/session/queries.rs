//! What a session asks of the engine.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use windlass_door::{Activity, Entry, Kind, StatusCode, Visit};
use windlass_sql::{Param, Source};

use super::Session;
use super::declared::Created;
use super::extended::Told;
use super::pooled::Expected;
use crate::catalog::{adbc, ask};
use crate::error::{Error, Result};
use crate::params::{Bound, with_some_text};
use crate::rows::{Columns, Naming, Rows};
use crate::types::{Formats, Type};

/// At a node that stops, a transaction has this long to make the rest of its changes, since nothing undoes the first.
const GRACE_AFTER_CHANGE: Duration = Duration::from_secs(10);
const CANCELLED_LATE: &str =
    "the statement was cancelled while it was being saved, so it may have taken effect";

impl Session<'_> {
    /// The access log's entry for a statement.
    pub(super) fn visit(&self, kind: Activity, sql: &str) -> Visit {
        self.reading.door.log.visit(self.reading.address, || Entry {
            who: self.reading.caller.name().into(),
            database: Entry::text(&self.settings.database),
            query: Entry::query(sql),
            ..Entry::new(kind, "query", crate::PROTOCOL)
        })
    }

    /// Comes before each query and change. Gives the time.
    fn begin_work(&mut self) -> Result<Instant> {
        let open = self.transaction();
        open.has_worked = true;
        let grace = if open.changes > 0 { GRACE_AFTER_CHANGE } else { Duration::ZERO };
        // What was sent together is not left half done.
        if !std::mem::replace(&mut self.is_midway, true) {
            self.presence.check_not_stopping(grace)?;
        }
        Ok(Instant::now())
    }

    pub(super) async fn begin_change(&mut self) -> Result<Instant> {
        // A client that has left with much unsent shows that only by refusing an answer.
        self.outbox.flush(self.presence).await?;
        let began = self.begin_work()?;
        if self.settings.is_read_only() {
            return Err(Error::new("25006", "this transaction only reads"));
        }
        Ok(began)
    }

    pub(super) async fn change(&mut self, bound: Bound) -> Result {
        let began = self.begin_change().await?;
        self.presence.is_changing.store(true, Relaxed);
        let (visit, created) = (self.visit(Activity::Change, &bound.sql), Created::by(&bound.sql));
        let (reading, may_have_acted) = (&self.reading, AtomicBool::default());
        let execute = |request| {
            Box::pin(reading.door.statements.execute_watched(
                Arc::new(reading.clone()),
                request,
                &may_have_acted,
            ))
        };
        // It is dropped as for a client that has gone, and so undoes nothing that is sent afterwards.
        let done = async {
            tokio::select! {
                biased;
                why = self.presence.cancelled() => Err(match may_have_acted.load(Relaxed) {
                    true => windlass_door::Error::unknown_outcome(CANCELLED_LATE).into(),
                    false => why,
                }),
                done = ask(reading, &self.settings, bound, execute) => done,
            }
        };
        let done = visit.around(done, Error::for_log).await;
        self.presence.is_changing.store(false, Relaxed);
        let may_be_done = done.as_ref().err().is_none_or(|it| it.status == StatusCode::GATEWAY_TIMEOUT);
        self.transaction().changes += usize::from(may_be_done);
        self.is_adbc |= created.is_some();
        self.created = created.filter(|_| done.is_ok());
        let done = done?;
        self.reading.door.traffic.answered(Kind::Query, StatusCode::OK, began.elapsed());
        self.complete(match done.command {
            "INSERT" => format!("INSERT 0 {}", done.rows),
            "UPDATE" | "DELETE" => format!("{} {}", done.command, done.rows),
            other => other.into(),
        })
    }

    /// The columns that a query would have, whatever its values.
    pub(super) async fn plan(&mut self, sql: &Arc<str>, types: &[Type]) -> Result<Arc<Columns>> {
        let Self { reading, settings, .. } = &*self;
        let engine = reading.door.engine.for_drivers();
        let describe = |request| async { engine.describe(reading, request).await?.schema };
        let plan = |text| ask(reading, settings, Bound::with_samples(sql, types, &text), describe);
        let schema =
            async { if types.is_empty() { plan(Param::Null).await } else { with_some_text(plan).await } };
        let visit = self.visit(Activity::Read, sql);
        visit.only_if_amiss();
        let schema = visit.around(schema, Error::for_log).await?;
        Columns::of(&schema)
    }

    async fn check_exists(&mut self, table: &str) -> Result {
        let database = &self.settings.database;
        if !self.reading.only_writes(database) {
            return self.plan(&format!("SELECT 1 FROM {table}").into(), &[]).await.map(drop);
        }
        let columns = self.reading.columns_to_write(database, &adbc::name_in(table)).await?;
        columns.map(drop).ok_or_else(|| Error::new("42P01", format!("table '{table}' not found")))
    }

    /// Starts a query, with the columns that its client was `told` of.
    ///
    /// A write can add a column at any moment. The first run after a statement was described leaves that out, so a driver
    /// always gets on. A later run is refused as in PostgreSQL, upon which the driver describes it again.
    pub(super) async fn query(
        &mut self,
        mut bound: Bound,
        told: Option<&Mutex<Option<Told>>>,
        expected: Option<Expected>,
        is_described: bool,
        formats: &Formats,
    ) -> Result<Rows> {
        let (began, sql, has_parameters) = (self.begin_work()?, bound.sql.clone(), !bound.values.is_empty());
        if let Some(table) = adbc::table_sought(&bound) {
            Box::pin(self.check_exists(table)).await?;
        } else if adbc::asks_for_target_types(&sql) {
            self.is_adbc = true;
            if self.created.is_none() {
                bound.sql = adbc::with_checked_integers(&sql).into();
            }
        }
        let (reading, door) = (&self.reading.for_statement(), &self.reading.door);
        let engine = door.engine.for_drivers();
        let answer = async {
            let mut answer =
                ask(reading, &self.settings, bound, |request| engine.query(reading, request)).await?;
            Ok(answer.hold_back().await.map(|()| answer)?)
        };
        let answer = self.visit(Activity::Read, &sql).around(answer, Error::for_log).await?;
        let (mut columns, mut places) = (Columns::of(&answer.schema)?, None);
        if let Some(expected) = expected {
            columns = expected.settle(columns, &answer.schema, formats)?;
        }
        if let Some(mut told) = told.map(Mutex::lock) {
            let was_fresh = told.as_mut().is_some_and(|it| std::mem::take(&mut it.is_fresh));
            let may_be_misread = |it: &Told| it.disputed.iter().any(|&at| formats.is_binary(at));
            if has_parameters && !is_described && !was_fresh && told.as_ref().is_some_and(may_be_misread) {
                return Err(Error::changed_result());
            }
            match told.as_ref().map(|it| it.columns.clone()) {
                Some(earlier) if earlier == columns => {}
                Some(earlier) if was_fresh || !is_described || formats.0.len() > 1 => {
                    let found = earlier.places_in(&answer.schema, Naming::of(&sql, has_parameters));
                    let found = found.filter(|it| was_fresh || it.len() == answer.schema.fields().len());
                    (columns, places) = (earlier, Some(found.ok_or_else(Error::changed_result)?));
                }
                _ => {
                    *told =
                        Some(Told::after(told.as_ref(), columns.clone(), false, self.keep(columns.bytes())?))
                }
            }
        }
        door.traffic.answered(Kind::Query, StatusCode::OK, began.elapsed());
        Rows::new(reading.clone(), answer, columns, places, formats)
    }
}
