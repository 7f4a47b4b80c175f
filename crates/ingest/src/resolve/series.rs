//! Holding a request to its database's limit on series.
//!
//! A refused line must leave nothing behind. So one that needs columns is judged before it asks for them, and is then
//! taken whatever the count has become. The others are judged as finished rows, all at once.

use std::sync::Arc;

use tokio::time::sleep;
use windlass_base::ColumnKind;
use windlass_batch::{Rows, RowsBuilder, SeriesKey};
use windlass_catalog::{Catalog, Database, WriteLimit};
use windlass_limits::{Admission, KeeperSilent, Limits, SeriesHash};
use windlass_log::LogError;

use super::{Dropped, Resolution, State};
use crate::input::Input;
use crate::plan::Asks;
use crate::progress::{Obstacle, Progress};
use crate::receiver::Request;

/// Rows that a lost site had acknowledged are held to no limit.
pub(super) fn is_limited(catalog: &Catalog, request: &Request<'_>, progress: &Progress) -> bool {
    progress.premise.is_none()
        && catalog.database_named(request.database).is_some_and(|it| limit_of(it).is_some())
}

fn limit_of(database: &Database) -> Option<u64> {
    database.write_limit(WriteLimit::Series)
}

fn reason(database: &Database) -> String {
    let limit = limit_of(database).unwrap_or_default();
    format!("the line would begin a new series, and the database is at its limit of {limit} series")
}

impl Resolution<'_> {
    /// Refuses the lines among `asks` for whose series there is no room, and takes their intents out.
    pub(super) async fn screen_asks(&mut self, asks: &mut Asks<'_>) -> Result<(), LogError> {
        let Some(database) =
            self.database.clone().filter(|_| self.starts.is_some() && !asks.starts.is_empty())
        else {
            return Ok(());
        };
        let (mut hashes, mut named, mut unnamed) = (Vec::new(), Vec::new(), Vec::new());
        for &start in &asks.starts {
            match self.series_of(&database, start).await? {
                Some(hash) => _ = (hashes.push(hash), named.push(start)),
                None => unnamed.push(start),
            }
        }
        let Admission { refused, room } = self.admit(&database, (&hashes, &[]), unnamed.len() as u64).await;
        let beyond = unnamed.into_iter().skip(room.try_into().unwrap_or(usize::MAX));
        let mut refused = Vec::from_iter(refused.into_iter().map(|at| named[at as usize]).chain(beyond));
        if refused.is_empty() {
            return Ok(());
        } else if !self.read_tail {
            asks.intents.clear();
            return self.read_tail().await;
        }
        refused.sort_unstable();
        asks.intents.retain(|it| self.request.accept_partial && refused.binary_search(&it.0).is_err());
        let reason = reason(&database);
        for start in refused {
            let index = self.deferred.partition_point(|line| line.start < start);
            self.deferred[index].state = State::Refused;
            self.refusals.add(start, &reason);
        }
        self.ask_for_each = true;
        Ok(())
    }

    /// `None` for a line with a new table or tag, whose series is certainly new.
    async fn series_of(&self, database: &Database, start: usize) -> Result<Option<SeriesHash>, LogError> {
        let line = self.request.line(start);
        let Some(table) = self.shared.log.table(database.id, &line.table).await? else { return Ok(None) };
        let tags = match self.request.input {
            Input::Frame(frame) => {
                frame.tags(start).map(|(name, value)| (name.into(), value.into())).collect()
            }
            Input::Text(body) => line.tags(body, start).unwrap_or_default(),
        };
        let by_id = tags.iter().map(|(name, value)| {
            table.column(&**name).filter(|it| it.kind == ColumnKind::Tag).map(|it| (it.id, &**value))
        });
        Ok(by_id.collect::<Option<Vec<_>>>().map(|tags| SeriesHash::of(table.id, &SeriesKey::encode(tags))))
    }

    /// Refuses the rows for whose series there is no room. Returns the others, and their points.
    pub(super) async fn screen_rows(&mut self, rows: Rows) -> Result<(Rows, u64), Dropped> {
        let (points, now) = (self.encoder.points(), self.request.clock.now);
        let (Some(limits), Some(database), false) =
            (self.shared.limits.get(), self.database.clone(), self.is_void())
        else {
            return Ok((rows, points));
        };
        let Some(starts) = self.starts.take() else {
            limits.note_rows(database.id, &rows, None, now);
            return Ok((rows, points));
        };
        Box::pin(self.screen_by_limit(limits, database, starts, rows)).await
    }

    async fn screen_by_limit(
        &mut self,
        limits: &Limits,
        database: Arc<Database>,
        mut starts: Vec<usize>,
        rows: Rows,
    ) -> Result<(Rows, u64), Dropped> {
        let (points, now) = (self.encoder.points(), self.request.clock.now);
        let late = self.deferred.iter().filter(|it| matches!(it.state, State::Encoded(_)));
        starts.extend(late.clone().map(|it| it.start));
        starts.sort();
        let may_have_columns = self.progress.has_added_schema();
        let begun = late
            .filter(|it| it.has_begun && may_have_columns)
            .map(|it| starts.partition_point(|&start| start < it.start) as u32);
        let (begun, hashes) = (
            Vec::from_iter(begun),
            Vec::from_iter(rows.iter().map(|it| SeriesHash::of(it.table(), it.key()))),
        );
        let refused = self.admit(&database, (&hashes, &begun), 0).await.refused;
        // A table whose lines are being refused is the one to name.
        limits.note_rows(database.id, &rows, Some(&hashes), now);
        if refused.is_empty() {
            return Ok((rows, points));
        }
        self.confirm_refusal(&database).await?;
        let (mut kept, mut lost, reason) =
            (RowsBuilder::with_capacity(rows.as_bytes().len()), 0, reason(&database));
        let mut refused = refused.into_iter().peekable();
        for (row, at) in rows.iter().zip(0..) {
            match refused.next_if_eq(&at) {
                Some(_) => {
                    self.refusals.add(starts[at as usize], &reason);
                    lost += row.points() as u64;
                }
                None => kept.push_row(row),
            }
        }
        Ok((kept.finish(), points - lost))
    }

    /// No line is refused by a limit that had been raised, or by series that had been deleted, before it was sent.
    async fn confirm_refusal(&mut self, database: &Database) -> Result<(), Dropped> {
        while !self.read_tail && self.read_tail().await.is_err() {
            self.progress.note(Obstacle::Catalog);
            sleep(self.progress.next_pause(&self.shared.env)).await;
        }
        let (newest, terms) = (self.shared.log.current(), |it: &Database| (limit_of(it), it.invalidated));
        newest.database(database.id).filter(|it| terms(it) == terms(database)).map(drop).ok_or(Dropped)
    }

    async fn admit(&self, database: &Database, hashes: (&[SeriesHash], &[u32]), unnamed: u64) -> Admission {
        let Some(limits) = self.shared.limits.get() else {
            return Admission { refused: Vec::new(), room: unnamed };
        };
        loop {
            match limits
                .admit_series((&self.catalog, database), hashes, unnamed, !self.request.accept_partial)
                .await
            {
                Ok(admission) => return admission,
                Err(KeeperSilent) => self.progress.note(Obstacle::SeriesKeeper),
            }
            sleep(self.progress.next_pause(&self.shared.env)).await;
        }
    }
}
