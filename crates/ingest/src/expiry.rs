//! Refusing lines that are older than their table's retention, or further ahead than their database allows.
//!
//! Agents drop what gets a 400, so a node whose clock is wrong must not refuse by that clock. It only picks
//! out the lines to look at. They are refused by the cluster's time, under a catalog that was read after it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::Mutex;
use tokio::time::Instant;
use windlass_base::TableId;
use windlass_catalog::{Catalog, Database};
use windlass_line::{Layout, Layouts};
use windlass_log::LogError;

/// Gives a time that has certainly passed, in nanoseconds since 1970, or the reason why it cannot.
pub type TimeSource = Arc<dyn Fn() -> BoxFuture<'static, Result<i64, String>> + Send + Sync>;

/// A reading costs a request to the store, so it is carried forward for this long.
const READING_LASTS: Duration = Duration::from_secs(10);

pub(crate) struct ClusterTime {
    source: TimeSource,
    last: Mutex<Option<(Instant, i64)>>,
}

impl ClusterTime {
    pub fn new(source: TimeSource) -> Self {
        Self { source, last: Mutex::default() }
    }

    pub async fn now(&self) -> Result<i64, LogError> {
        let mut last = self.last.lock().await;
        if let Some((read, time)) = last.filter(|(read, _)| read.elapsed() < READING_LASTS) {
            return Ok(time.saturating_add(read.elapsed().as_nanos() as i64));
        }
        let time = (self.source)().await.map_err(LogError::Unavailable)?;
        *last = Some((Instant::now(), time));
        Ok(time)
    }
}

/// Layouts that fit only the lines which their tables still keep at `now`.
pub(crate) struct Unexpired<'a, L> {
    layouts: L,
    /// `None` if nothing in it expires.
    database: Option<&'a Database>,
    now: i64,
    /// The latest time that a line may have.
    latest: i64,
    /// While this is set, every line is kept, unless its database or table got its period while empty, after this
    /// catalog. That order found no rows, so the line cannot count as older than the period.
    pub waived_since: Option<&'a Catalog>,
}

impl<'a, L> Unexpired<'a, L> {
    pub fn new(layouts: L, database: Option<&'a Database>, now: i64) -> Self {
        Self {
            layouts,
            database: database.filter(|it| it.shortest_retention().is_some() || !it.rollups().is_empty()),
            now,
            latest: i64::MAX,
            waived_since: None,
        }
    }

    /// The same, for lines that lie at most `period` after the time `now`.
    pub fn ahead_by(self, period: Option<Duration>, now: i64) -> Self {
        let nanos = period.and_then(|it| i64::try_from(it.as_nanos()).ok());
        Self { latest: nanos.map_or(i64::MAX, |it| now.saturating_add(it)), ..self }
    }

    #[inline]
    pub fn is_too_far_ahead(&self, time: i64) -> bool {
        time > self.latest && self.waived_since.is_none()
    }

    /// The retention that rules out a line at `time`. A table that does not exist yet will have its database's.
    pub fn exceeded(&self, table: Option<TableId>, time: i64) -> Option<Duration> {
        let database = self.database?;
        let is_waived = |first: &Catalog| {
            let was_known =
                |table| first.database(database.id).is_some_and(|it| it.was_created_with_period(table));
            !database.got_period_while_empty_since(first.sequence())
                && [None, table]
                    .into_iter()
                    .all(|table| !database.was_created_with_period(table) || was_known(table))
        };
        if self.waived_since.is_some_and(is_waived) {
            return None;
        }
        let period = table.map_or(database.retention, |table| database.retention_of(table))?;
        (i128::from(time) < i128::from(self.now) - period.as_nanos() as i128).then_some(period)
    }

    /// Whether a rollup has taken over from the raw rows at `time`. That is never waived.
    #[inline]
    pub fn is_closed(&self, table: Option<TableId>, time: i64) -> bool {
        self.database.is_some_and(|database| time < database.takes_lines_from(table))
    }
}

impl<L: Layouts> Layouts for Unexpired<'_, L> {
    #[inline(always)]
    fn get(&mut self, table: &[u8]) -> Option<&Layout> {
        self.layouts.get(table)
    }

    #[inline(always)]
    fn keeps(&self, table: TableId, time: i64) -> bool {
        !self.is_too_far_ahead(time)
            && (self.database.is_none()
                || self.exceeded(Some(table), time).is_none() && !self.is_closed(Some(table), time))
    }
}

pub(crate) const CLOSED: &str = "points beyond retention policy: the raw rows of that time have expired, so a rollup \
    could not tell whether it has counted this line already";

/// InfluxDB's words, which Telegraf knows, and the period in the largest unit that divides it.
pub(crate) fn reason(period: Duration) -> String {
    format!(
        "points beyond retention policy: the line is older than its table's retention of {}",
        spelt(period)
    )
}

pub(crate) fn reason_ahead(period: Duration) -> String {
    format!("the line's time lies more than {} ahead, which is the database's limit", spelt(period))
}

fn spelt(period: Duration) -> String {
    let seconds = period.as_secs();
    let units = [(86_400, 'd'), (3_600, 'h'), (60, 'm')];
    let (length, unit) =
        units.into_iter().find(|(length, _)| seconds.is_multiple_of(*length)).unwrap_or((1, 's'));
    format!("{}{unit}", seconds / length)
}
