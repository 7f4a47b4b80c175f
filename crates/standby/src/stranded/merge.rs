//! Putting stranded rows where they belong at the new primary: above its promotion's cut, and below all that came since.
//!
//! A write always ranks last. But it has the same effect if no later change touches its points, and those that one does touch
//! have none. So the site's own feed since the fork says which are left. They are written on the *premise* that nothing has touched
//! them since the feed's cursor, which the streams' writers check as they do for a batch that comes late.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::Value;
use tokio::time::{Instant, sleep};
use windlass_base::{DatabaseId, Sequence};
use windlass_catalog::{Catalog, Change, RowFilter, Scope};
use windlass_feed::{Cursor, Everything, Feeds, Line, Request};
use windlass_ingest::{Outcome, Receiver};
use windlass_log::Log;

use super::course::Course;
use super::pending::{Erasure, Pending, Subject};
use super::{cursor_at, promotion_of, series_of, statements};
use crate::{Error, Result, refused, unavailable};

const DROPPED: &str = "the primary has dropped that database";
const DISPLACED: &str = "a rename or an undrop has given two fields of a row the same name";
const POINTS_PER_WRITE: usize = 20_000;
/// For one write, if others keep touching its rows.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Merge<'a> {
    pub log: &'a Log,
    pub feeds: &'a Feeds,
    pub receiver: &'a Receiver,
    /// That of the promotion.
    pub term: u32,
    pub database: &'a str,
    /// Its ID, if it was there before the promotion.
    pub shared: Option<DatabaseId>,
    /// Whether the sender's token holds. It is asked before each change.
    pub is_allowed: &'a (dyn Fn(&Catalog) -> bool + Sync),
}

#[derive(Debug, Default)]
pub struct Merged {
    /// The rows of which some point was written. The others are here already, or were overwritten or erased.
    pub written: usize,
    /// The lines that this site refuses, and its first reason.
    pub left: Vec<u8>,
    pub reason: Option<String>,
}

/// What an event is about, and the entry at which it is told.
type Origin = (Scope, Sequence);

/// How far this site's feed has been applied to the stranded rows.
struct Place {
    cursor: String,
    failed_undeletes: BTreeSet<Origin>,
    repeats: BTreeSet<Sequence>,
}

impl Merge<'_> {
    /// It ranks these lines below those of earlier calls too. So the last lines go first, and any may be sent again.
    pub async fn lines(&self, text: &[u8]) -> Result<Merged> {
        let (mut rest, mut merged) = (Pending::parse(text)?, Merged::default());
        let mut place = self.start(&mut rest).await?;
        self.catch_up(&mut place, &mut [&mut rest]).await?;
        loop {
            let mut slice = rest.take_first(POINTS_PER_WRITE);
            let is_last = slice.rows() == 0;
            for apart in [false, true] {
                self.write(&mut place, [&mut slice, &mut rest], apart, &mut merged).await?;
            }
            let displaced = slice.displaced();
            if !displaced.is_empty() {
                merged.reason.get_or_insert(DISPLACED.into());
            }
            merged.left.extend([slice.lines(false), displaced].concat());
            if is_last {
                return Ok(merged);
            }
        }
    }

    /// Each call follows a read of the log's tail.
    fn check_allowed(&self) -> Result<()> {
        (self.is_allowed)(&self.log.current())
            .then_some(())
            .ok_or_else(|| refused("the token no longer holds"))
    }

    async fn start(&self, pending: &mut Pending) -> Result<Place> {
        let mut catalog = self.log.fresh().await?;
        let fork = promotion_of(&catalog, self.term)?;
        let course = Course::read(self.log, &fork, &catalog).await?;
        if self.shared.is_none() {
            // The name is all that ties the two sites' databases together, so it must have meant no other.
            if course.has_dropped(self.database, &catalog) {
                return Err(refused(DROPPED));
            }
            if catalog.database_named(self.database).is_some_and(|it| !course.created.contains(&it.id)) {
                return Err(refused("the primary has an older database of that name"));
            }
            self.check_allowed()?;
            catalog = self.log.commit(Change::EnsureDatabase { name: self.database.into() }).await?;
        }
        let found =
            catalog.database_named(self.database).filter(|it| self.shared.is_none_or(|id| id == it.id));
        let found = found.ok_or_else(|| refused(DROPPED))?;
        // The feed tells of an undelete only once it has ended.
        if found.grafts().next().is_some() {
            return Err(unavailable("the primary is taking a deletion from that database back"));
        }
        statements::apply(&course.steps, self.log, (self.database, found.id), pending).await?;
        Ok(Place {
            cursor: cursor_at(self.log, &fork, found.id).await?,
            failed_undeletes: course.failed_undeletes(),
            repeats: course.repeats,
        })
    }

    /// Leaves in `slice` only what has been refused.
    async fn write(
        &self,
        place: &mut Place,
        mut pending: [&mut Pending; 2],
        apart: bool,
        merged: &mut Merged,
    ) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while let rows @ 1.. = pending[0].rows() {
            self.check_allowed()?;
            let premise = Cursor::parse(&place.cursor)?.premise();
            let outcome =
                self.receiver.write_on_premise(self.database, pending[0].lines(apart).into(), premise).await;
            if matches!(outcome, Outcome::Unavailable(_) | Outcome::Unknown(_)) {
                sleep(RETRY_PAUSE).await;
            }
            // What was saved comes by like any other write.
            self.catch_up(place, &mut pending).await?;
            merged.written += rows.saturating_sub(pending[0].rows());
            let reason = match outcome {
                Outcome::Unavailable(_) | Outcome::Unknown(_) if Instant::now() < deadline => continue,
                Outcome::Unavailable(why) | Outcome::Unknown(why) => return Err(unavailable(why)),
                Outcome::Saved => None,
                Outcome::Refused { mut lines, .. } => Some(lines.remove(0).reason),
                Outcome::Invalid(why) => Some(why),
            };
            merged.reason = merged.reason.take().or(reason);
            break;
        }
        Ok(())
    }

    async fn catch_up(
        &self,
        Place { cursor, failed_undeletes, repeats }: &mut Place,
        pending: &mut [&mut Pending],
    ) -> Result<()> {
        loop {
            let request = Request { database: self.database, cursor: Some(cursor), ..Request::default() };
            let page = self.feeds.read(request, &Everything).await?;
            for pending in &mut *pending {
                for (at, line) in page.lines(0).enumerate() {
                    let origin = page.origin_of_line(at);
                    if !matches!(line, Line::Event(_)) || origin.is_none_or(|it| !repeats.contains(&it.1)) {
                        overtake(pending, line, origin, failed_undeletes)?;
                    }
                }
            }
            *cursor = page.cursor().into();
            if page.has_caught_up {
                pending.iter_mut().for_each(|it| it.settle());
                return Ok(());
            }
        }
    }
}

fn overtake(
    pending: &mut Pending,
    line: Line<'_>,
    origin: Option<Origin>,
    failed_undeletes: &BTreeSet<Origin>,
) -> Result<()> {
    let event: Value = match line {
        Line::Row(row) => {
            let series = || series_of(&row).unwrap_or_default();
            pending.overwrite(row.table(), row.time(), series, row.fields().map(|it| it.0));
            return Ok(());
        }
        Line::Event(event) => serde_json::from_str(event).map_err(unavailable)?,
        Line::Cursor(_) => return Ok(()),
    };
    let (text, unnamed) =
        (|key| event[key].as_str(), || refused("the primary has dropped many fields at once"));
    let [table, field, to] = ["table", "field", "to"].map(|key| text(key).unwrap_or_default());
    let subject = Subject { table, scope: origin.map_or(Scope::Cluster, |it| it.0) };
    let rows = || {
        let time = |key, open| text(key).map_or(Ok(open), nanoseconds);
        let tags = event["tags"].as_object().into_iter().flatten();
        let tags = tags.map(|(name, value)| (name.as_str(), value.as_str().unwrap_or(RowFilter::ANY_VALUE)));
        Result::<_>::Ok(Erasure::of_rows(time("first", i64::MIN)?..=time("last", i64::MAX)?, tags))
    };
    match text("event").unwrap_or_default() {
        "drop_table" => pending.drop_table(subject),
        "undrop_table" => pending.undrop_table(subject),
        "rename_field" => pending.rename_field(subject, field, to),
        "drop_fields" => {
            let fields =
                event["fields"].as_array().filter(|it| event["count"] == it.len()).ok_or_else(unnamed)?;
            fields.iter().filter_map(Value::as_str).for_each(|field| pending.drop_field(subject, field));
        }
        "undrop_field" => pending.undrop_field(subject, field),
        "delete" => pending.erase(subject, rows()?),
        "undelete" if origin.is_none_or(|it| !failed_undeletes.contains(&it)) => {
            pending.take_back(subject, &rows()?)
        }
        _ => {}
    }
    Ok(())
}

fn nanoseconds(time: &str) -> Result<i64, Error> {
    let parsed = time.parse::<chrono::NaiveDateTime>().ok().and_then(|it| it.and_utc().timestamp_nanos_opt());
    parsed.ok_or_else(|| unavailable(format!("the feed gave {time} as a time")))
}
