//! Holding a request to its database's limit on series.
//!
//! A refused line must leave nothing behind. So before a request asks for any column, it claims places for all its lines. One
//! that gets none is *benched*, and has another chance once the catalog has refused what it will of the others. A request
//! that needs no column is judged as finished rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::task::yield_now;
use tokio::time::sleep;
use windlass_base::TableId;
use windlass_batch::{Row, Rows, RowsBuilder};
use windlass_catalog::{Catalog, Database, Quota, TableSchema, WriteLimit};
use windlass_limits::{Claim, Edition, InDoubt, Limits, Saving, SeriesHash, Wanted};
use windlass_line::Line;
use windlass_log::LogError;

use super::{DEFERRED_LINES_PER_TURN, Dropped, Resolution, State};
use crate::input::Input;
use crate::plan::Asks;
use crate::progress::Obstacle;
use crate::receiver::Request;

/// What a request holds under the limit. It outlasts an attempt.
#[derive(Default)]
pub(crate) struct Places {
    claim: Option<Claim>,
    /// The lines that had places when columns were asked for. They get in whatever the count has become.
    pub lines: BTreeSet<usize>,
}

/// The rows that are to be saved, with their points.
pub(super) type Screened = (Rows, u64, Option<Box<Saving>>);

pub(super) fn is_limited(catalog: &Catalog, request: &Request<'_>) -> bool {
    catalog.database_named(request.database).is_some_and(|it| limit_of(it).is_some())
}

fn limit_of(database: &Database) -> Option<u64> {
    database.write_limit(WriteLimit::Series)
}

fn reason(database: &Database) -> String {
    let limit = limit_of(database).unwrap_or_default();
    format!("the line would begin a new series, and the database is at its limit of {limit} series")
}

fn hash_of(row: Row<'_>) -> SeriesHash {
    SeriesHash::of(row.table(), row.key())
}

/// Whether a row is too old to show, as one that is saved while a shorter retention can be taken back.
fn is_hidden(database: &Database, table: Option<TableId>, time: i64, now: i64) -> bool {
    let retention = || table.map_or(database.shown_retention(), |it| database.shown_retention_of(it));
    database.shortenings().next().is_some()
        && retention().is_some_and(|it| i128::from(now) - i128::from(time) > it.as_nanos() as i128)
}

/// Whether the catalog is sure to refuse a line. A flood of those would otherwise take a round for each place.
fn passes_quota(database: &Database, table: Option<&TableSchema>, line: &Line<'_>) -> bool {
    let is_past = |quota, count: usize| database.quota(quota).is_some_and(|it| count as u64 > it);
    let new = line.columns.iter().filter(|it| table.is_none_or(|table| table.column(&*it.name).is_none()));
    let new = BTreeSet::from_iter(new.map(|it| &it.name)).len();
    table.is_none() && is_past(Quota::Tables, database.table_count as usize + 1)
        || new > 0 && is_past(Quota::Columns, table.map_or(0, TableSchema::column_count) + new)
}

impl Resolution<'_> {
    /// Takes all intents out of `asks`, unless each of their lines has a place.
    pub(super) async fn screen_asks(&mut self, asks: &mut Asks<'_>) -> Result<Result<(), LogError>, Dropped> {
        if self.places.as_ref().is_none_or(|it| asks.starts.iter().all(|start| it.lines.contains(start))) {
            return Ok(Ok(()));
        } else if self.request.referred.is_some() {
            // A home can give a text back at any step, and its places would not go with it.
            return Err(Dropped);
        }
        if let Err(error) = self.bench().await? {
            return Ok(Err(error));
        }
        if self.is_void() || asks.starts.iter().any(|&start| self.line_at(start).state == State::Benched) {
            asks.intents.clear();
        }
        Ok(Ok(()))
    }

    /// Once no line is waiting, has those that were benched wait again if there are places now, or else refuses them.
    pub(super) async fn clear_bench(&mut self) -> Result<Result<(), LogError>, Dropped> {
        if let Err(error) = self.bench().await? {
            return Ok(Err(error));
        }
        if self.waiting().next().is_none() {
            let benched = self.deferred.iter().filter(|it| it.state == State::Benched);
            self.refuse(Vec::from_iter(benched.map(|it| it.start))).await?;
        }
        Ok(Ok(()))
    }

    /// Claims places for all lines that are not refused. A request that stands or falls whole falls if any gets none.
    async fn bench(&mut self) -> Result<Result<(), LogError>, Dropped> {
        let database = self.database.clone().ok_or(Dropped)?;
        let (starts, series): (Vec<_>, Vec<_>) = match self.all_series(&database).await {
            Ok(all) => all.into_iter().unzip(),
            Err(error) => return Ok(Err(error)),
        };
        let refused = self.claim(&database, &starts, &series, &[]).await?;
        let refused = Vec::from_iter(refused.into_iter().map(|at| starts[at as usize]));
        if !self.request.accept_partial && !refused.is_empty() {
            return self.refuse(refused).await.map(Ok);
        }
        let has_place = |start: &usize| refused.binary_search(start).is_err();
        for line in self.deferred.iter_mut().filter(|it| matches!(it.state, State::Waiting | State::Benched))
        {
            line.state = if has_place(&line.start) { State::Waiting } else { State::Benched };
            line.has_begun &= has_place(&line.start);
        }
        self.settled = 0;
        self.places.get_or_insert_default().lines.extend(starts.iter().copied().filter(has_place));
        Ok(Ok(()))
    }

    /// Those of the lines that may be saved and would show, in their order.
    async fn all_series(&self, database: &Database) -> Result<Vec<(usize, SeriesHash)>, LogError> {
        let encoded = |it: &super::Deferred| {
            if let State::Encoded(at) = it.state { Some((at, it.start)) } else { None }
        };
        let late = BTreeSet::from_iter(self.deferred.iter().filter_map(encoded)).into_iter().map(|it| it.1);
        let starts = self.starts.iter().flatten().copied().chain(late);
        let (now, rows) = (self.request.clock.now, starts.zip(self.rows.iter().chain(self.late_rows.iter())));
        let shown = rows.filter(|(_, row)| !is_hidden(database, Some(row.table()), row.time(), now));
        let mut all = Vec::from_iter(shown.map(|(start, row)| (start, hash_of(row))));
        let open = Vec::from_iter(
            self.deferred.iter().filter(|it| matches!(it.state, State::Waiting | State::Benched)),
        );
        for some in open.chunks(DEFERRED_LINES_PER_TURN) {
            for deferred in some {
                let line = self.request.line(deferred.start);
                let table = self.shared.log.table(database.id, &line.table).await?;
                if !passes_quota(database, table.as_deref(), &line)
                    && !is_hidden(database, table.as_ref().map(|it| it.id), line.time, now)
                {
                    all.push((deferred.start, self.series_of(deferred.start, &line, table.as_deref())));
                }
            }
            yield_now().await;
        }
        all.sort_unstable_by_key(|it| it.0);
        Ok(all)
    }

    fn series_of(&self, start: usize, line: &Line<'_>, table: Option<&TableSchema>) -> SeriesHash {
        let tags = match self.request.input {
            Input::Frame(frame) => {
                frame.tags(start).map(|(name, value)| (name.into(), value.into())).collect()
            }
            Input::Text(body) => line.tags(body, start).unwrap_or_default(),
        };
        SeriesHash::of_line(&line.table, table, &tags)
    }

    /// Refuses the rows for whose series there is no room.
    pub(super) async fn screen_rows(&mut self, rows: Rows) -> Result<Screened, Dropped> {
        let (points, now) = (self.encoder.points(), self.request.clock.now);
        let (Some(limits), Some(database), false) =
            (self.shared.limits.get(), self.database.clone(), self.is_void())
        else {
            return Ok((rows, points, None));
        };
        let Some(starts) = self.starts.take() else {
            limits.note_rows(database.id, &rows, None, now);
            return Ok((rows, points, None));
        };
        Box::pin(self.screen_by_limit(limits, database, starts, rows)).await
    }

    async fn screen_by_limit(
        &mut self,
        limits: &Limits,
        database: Arc<Database>,
        mut starts: Vec<usize>,
        rows: Rows,
    ) -> Result<Screened, Dropped> {
        starts.extend(
            self.deferred.iter().filter(|it| matches!(it.state, State::Encoded(_))).map(|it| it.start),
        );
        starts.sort();
        let (series, mut points) = (Vec::from_iter(rows.iter().map(hash_of)), self.encoder.points());
        let (now, may_hide) = (self.request.clock.now, database.shortenings().next().is_some());
        let hidden = rows
            .iter()
            .take_while(|_| may_hide)
            .map(|it| is_hidden(&database, Some(it.table()), it.time(), now));
        let refused = self.claim(&database, &starts, &series, &Vec::from_iter(hidden)).await?;
        // A table whose lines are being refused is the one to name.
        limits.note_rows(database.id, &rows, Some(&series), self.request.clock.now);
        self.refuse(refused.iter().map(|&at| starts[at as usize]).collect()).await?;
        let claim = self.places.as_mut().and_then(|it| it.claim.take());
        let saving = claim.map(|it| Box::new(it.send(&database, &rows, &series, &refused)));
        if refused.is_empty() {
            return Ok((rows, points, saving));
        }
        let (mut kept, mut refused) =
            (RowsBuilder::with_capacity(rows.as_bytes().len()), refused.into_iter().peekable());
        for (row, at) in rows.iter().zip(0..) {
            match refused.next_if_eq(&at) {
                Some(_) => points -= row.points() as u64,
                None => kept.push_row(row),
            }
        }
        Ok((kept.finish(), points, saving))
    }

    /// No line is refused by a limit that had been raised, or by series that had been deleted, before it was sent.
    async fn refuse(&mut self, lines: Vec<usize>) -> Result<(), Dropped> {
        let Some(database) = self.database.clone().filter(|_| !lines.is_empty()) else { return Ok(()) };
        while !self.read_tail && self.read_tail().await.is_err() {
            self.progress.note(Obstacle::Catalog);
            sleep(self.progress.next_pause(&self.shared.env)).await;
        }
        let (newest, terms) = (self.shared.log.current(), |it: &Database| (limit_of(it), Edition::of(it)));
        newest.database(database.id).filter(|it| terms(it) == terms(&database)).ok_or(Dropped)?;
        let reason = reason(&database);
        lines.into_iter().for_each(|start| self.refusals.add(start, &reason));
        self.deferred
            .iter_mut()
            .filter(|it| it.state == State::Benched)
            .for_each(|it| it.state = State::Refused);
        Ok(())
    }

    /// Claims places for the `series` of the lines at `starts`, and returns the indices of those that can have none.
    async fn claim(
        &mut self,
        database: &Database,
        starts: &[usize],
        series: &[SeriesHash],
        hidden: &[bool],
    ) -> Result<Vec<u32>, Dropped> {
        let (Some(limits), progress) = (self.shared.limits.get(), self.progress) else {
            return Ok(Vec::new());
        };
        let Places { claim, lines } = &mut **self.places.get_or_insert_default();
        if claim.take_if(|it| it.database() != database.id).is_some() {
            lines.clear();
        }
        let claim = claim.get_or_insert_with(|| limits.claim(database.id));
        // Rows that a lost site had acknowledged are held to no limit.
        let is_forced = &|at: u32| progress.premise.is_some() || lines.contains(&starts[at as usize]);
        let is_hidden = &|at: u32| hidden.get(at as usize) == Some(&true);
        loop {
            let (is_whole, waited, deadline) =
                (!self.request.accept_partial, progress.waited(), progress.deadline());
            progress.note(Obstacle::SeriesKeeper);
            match claim
                .ask(
                    &self.catalog,
                    database,
                    Wanted { series, is_forced, is_hidden, is_whole, waited, deadline },
                )
                .await
            {
                Ok(refused) => {
                    progress.note(Obstacle::Catalog);
                    return Ok(refused);
                }
                // Only the receiver can tell its client why.
                Err(InDoubt) if self.request.referred.is_some() => return Err(Dropped),
                Err(InDoubt) => sleep(progress.next_pause(&self.shared.env)).await,
            }
        }
    }
}
