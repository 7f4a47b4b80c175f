//! Answering one request: finding its place, stepping on, and waiting for more.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{select_all, try_join_all};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use windlass_base::{DatabaseId, StreamPosition};
use windlass_catalog::{Catalog, Happening, Scope};
use windlass_stream::message::Until;

use crate::arrears::Arrears;
use crate::cursor::Place;
use crate::leg::Leg;
use crate::page::Draft;
use crate::source::check_level;
use crate::step::{Stop, Walk};
use crate::{Consumer, Cursor, Error, Node, Page, Request, event};

/// How long a request goes on past its `wait`, if it has nothing to show and has not caught up.
const PATIENCE: Duration = Duration::from_secs(4);
/// The same for one that has something.
const GATHERING: Duration = Duration::from_millis(200);
/// How often a request that waits looks at the catalog and at its consumer.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub(crate) async fn answer<C: Consumer>(
    node: &Arc<Node>,
    request: Request<'_>,
    consumer: &C,
) -> Result<Page, C::Error> {
    let deadline = Instant::now() + request.wait;
    let catalog = patiently(async { Ok(node.log.fresh().await?) }).await?;
    consumer.admit(&catalog)?;
    check_level(&catalog)?;
    if node.log.is_mirror() {
        return Err(
            Error::Unavailable("this site is a standby, and only the primary has a feed".into()).into()
        );
    }
    if let Some(note) = catalog.note_feed() {
        // From this entry on, no writer trims rows without keeping them.
        let commit =
            async { node.log.commit(note).await.map_err(|error| Error::Unavailable(error.to_string())) };
        patiently(Box::pin(commit)).await?;
    }
    let mut cursor = match request.cursor {
        Some(text) => resume(text, &catalog)?,
        None => {
            let database = catalog
                .database_meant(request.database)
                .ok_or_else(|| Error::NoDatabase(request.database.into()))?;
            patiently(Box::pin(start(node, database.id))).await?
        }
    };
    if let Some((condition, _)) = consumer.condition() {
        let selection = crc32fast::hash(condition.as_bytes())
            ^ !crc32fast::hash(request.table.unwrap_or_default().as_bytes());
        let is_meant = catalog.database_meant(request.database).is_some_and(|it| it.id == cursor.database);
        if is_meant && std::mem::replace(&mut cursor.vetted, selection) != selection {
            let table = match request.table {
                Some(name) => node.log.table(cursor.database, name).await.map_err(Error::from)?,
                None => None,
            };
            Box::pin(consumer.vet(table.as_deref())).await?;
        }
    }
    let page = Draft::new(&node.pages);
    if request.cursor.is_none() && request.wait.is_zero() {
        return Ok(page.finish(cursor.encode(), true));
    }
    let arrears = Arrears::take_from(&mut cursor.places)?;
    let legs = cursor.places.iter().copied().map(Leg::new).collect();
    let (names, asked) = (Default::default(), Instant::now());
    let mut walk = Walk {
        node,
        request,
        consumer,
        cursor,
        arrears,
        legs,
        names,
        page,
        asked,
        setback: None,
        held_back: None,
    };
    let has_caught_up = match walk.run(&catalog, deadline).await {
        Ok(has_caught_up) => has_caught_up,
        Err(Stop::Consumer(error)) => return Err(error),
        // What came before it is delivered first.
        Err(Stop::Feed(_)) if !walk.page.is_empty() => false,
        Err(Stop::Feed(Error::NoDatabase(_))) if !walk.cursor.knows_of_drop => {
            walk.page.push_event(
                Scope::Database(walk.cursor.database),
                walk.cursor.sequence,
                &event::drop_of_database(node.log.current().is_database_dropped(walk.cursor.database)),
            );
            walk.cursor.knows_of_drop = true;
            false
        }
        Err(Stop::Feed(error)) => return Err(error.into()),
    };
    let Walk { mut cursor, arrears, legs, page, held_back, .. } = walk;
    if let Some(Cursor { sequence, hash, since, .. }) = held_back {
        cursor = Cursor { sequence, hash, since, ..cursor };
    }
    cursor.places = legs.iter().map(|leg| leg.place).collect();
    arrears.add_to(&mut cursor.places);
    legs.into_iter().for_each(|leg| leg.park(node, cursor.database));
    node.rows.inc_by(page.row_count() as u64);
    Ok(page.finish(cursor.encode(), has_caught_up))
}

fn silence() -> Error {
    Error::Unavailable("the feed cannot be read: the store or the writer of a stream is not answering".into())
}

async fn patiently<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(PATIENCE, work).await.unwrap_or_else(|_| Err(silence()))
}

fn resume(text: &str, catalog: &Catalog) -> Result<Cursor, Error> {
    let cursor = Cursor::parse(text)?;
    if !cursor.is_of(catalog) {
        return Err(Error::Invalid("the cursor is of another cluster".into()));
    } else if !cursor.is_within(catalog) {
        return Err(Error::forked());
    }
    Ok(Cursor { term: catalog.site_term(), ..cursor })
}

/// A cursor past all that has been acknowledged.
async fn start(node: &Node, database: DatabaseId) -> Result<Cursor, Error> {
    loop {
        let catalog = &node.log.current();
        let ends = catalog.streams_of(database).map(|stream| async move {
            let watched = node.streams.watch(catalog, stream, (database, u64::MAX), Until::Settled).await;
            watched.map(|it| Place::from(StreamPosition { stream: stream.id, slot: it.settled }))
        });
        if let Ok(places) = try_join_all(ends.collect::<Vec<_>>()).await
            && !is_overtaken(node, database, catalog).await?
        {
            return Ok(Cursor {
                cluster: catalog.cluster().0 as u64,
                term: catalog.site_term(),
                database,
                sequence: catalog.sequence(),
                hash: catalog.hash() as u32,
                since: catalog.sequence(),
                places,
                vetted: 0,
                knows_of_drop: false,
            });
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Whether an entry after `catalog` takes rows away or changes what they mean. The writers' answers may lie past rows that
/// follow it, and a cursor with both would get its event without those.
async fn is_overtaken(node: &Node, database: DatabaseId, catalog: &Catalog) -> Result<bool, Error> {
    let now = node.log.fresh().await?;
    if !now.invalidated_since(database, catalog.sequence()) {
        return Ok(false);
    }
    let since = node.history.between(database, catalog.sequence(), now.sequence()).await?;
    Ok(since
        .happened
        .iter()
        .any(|it| !matches!(it.what, Happening::TableCreated | Happening::ColumnsAdded(_))))
}

impl<C: Consumer> Walk<'_, C> {
    /// Fills the page, and returns whether the cursor has passed all that was acknowledged before the request, whose
    /// catalog was `first`.
    async fn run(&mut self, first: &Catalog, mut deadline: Instant) -> Result<bool, Stop<C::Error>> {
        let (mut gathered, mut review) = (None, Instant::now() + REVIEW_EVERY);
        let mut moved_at = None;
        loop {
            let limit = gathered.unwrap_or(deadline + PATIENCE);
            let has_moved = timeout_at(limit, self.step()).await.unwrap_or(Ok(false))?;
            if self.page.is_stuck() {
                let why = "the next change is large, and slow consumers hold this node's memory for those";
                let granted = timeout(PATIENCE, self.page.wait_for_room()).await;
                granted.map_err(|_| Error::Unavailable(why.into()))?;
                deadline = deadline.max(Instant::now());
                continue;
            }
            let now = Instant::now();
            if now >= review {
                review = now + REVIEW_EVERY;
                if !self.consumer.may_wait().await.map_err(Stop::Consumer)? {
                    deadline = deadline.min(now);
                }
            }
            moved_at = has_moved.then_some(now).or(moved_at);
            gathered = gathered.or((!self.page.is_empty()).then(|| now + self.gathering()));
            let is_due = gathered.is_some() || now >= deadline;
            if is_due && self.cursor.sequence >= first.sequence() && self.legs.iter().all(Leg::has_caught_up)
            {
                return Ok(true);
            } else if now >= limit
                && self.page.is_empty()
                && moved_at.is_none_or(|at| at + PATIENCE / 2 < now)
            {
                return Err(self.setback.take().unwrap_or_else(silence).into());
            } else if now >= limit || !self.page.has_room() {
                return Ok(false);
            } else if has_moved {
                yield_now().await;
                continue;
            }
            let unmarked = self.legs.iter().filter(|leg| is_due && !leg.has_mark());
            unmarked.flat_map(|leg| &leg.tap).for_each(|tap| tap.urge(Until::Now));
            self.wait(review.min(if is_due { gathered.unwrap_or(limit) } else { deadline })).await;
        }
    }

    /// A request that reads a backlog starts cold, and drops the read that its end cuts short. On a slow store that would be
    /// most of its time, so it goes on for twice as long as its start took.
    fn gathering(&self) -> Duration {
        match self.legs.iter().any(|leg| leg.tap.is_none()) {
            true => (self.asked.elapsed() * 2).clamp(GATHERING, PATIENCE / 4),
            false => GATHERING,
        }
    }

    /// Waits for news from any lane.
    async fn wait(&mut self, mut until: Instant) {
        if self.setback.is_some() || self.legs.iter().any(|leg| leg.tap.is_none()) {
            until = until.min(Instant::now() + RETRY_PAUSE);
        }
        let news: Vec<_> =
            self.legs.iter_mut().flat_map(|leg| &mut leg.tap).map(|it| Box::pin(it.changed())).collect();
        match news.is_empty() {
            true => sleep_until(until).await,
            false => _ = timeout_at(until, select_all(news)).await,
        }
    }
}
