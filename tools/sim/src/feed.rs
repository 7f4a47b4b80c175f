//! Consumers of the change feed, recorded in the history.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use windlass_feed::{Error, Everything, Line, Page, Request};

use crate::Sim;
use crate::history::{Delivery, FedRow, Feed, Place, Span};

const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
const CATCHING_UP: Duration = Duration::from_secs(90);

impl Sim {
    /// One request for a database's feed.
    pub async fn follow(
        &self,
        node: usize,
        database: &'static str,
        cursor: Option<String>,
        wait: Duration,
    ) -> Result<Page, Error> {
        let read = self.on(node, async move |it| {
            it.feeds
                .read(Request { database, table: None, cursor: cursor.as_deref(), wait }, &Everything)
                .await
        });
        timeout(CLIENT_TIMEOUT, read)
            .await
            .ok()
            .flatten()
            .unwrap_or_else(|| Err(Error::Unavailable("no answer".into())))
    }
}

pub(crate) struct Consumers(Arc<AtomicBool>, JoinSet<()>);

impl Consumers {
    /// Each database that is never dropped gets one that keeps up, and one that is mostly behind the floor.
    pub fn start(sim: &Sim, after: Option<Duration>) -> Self {
        let (is_done, mut tasks) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
        for (database, think) in [("grid", 20), ("grid", 20_000), ("lab", 500), ("lab", 20_000)] {
            let consume = consume(sim.clone(), database, think, is_done.clone());
            tasks.spawn(OptionFuture::from(after.map(sleep)).then(|_| consume));
        }
        Self(is_done, tasks)
    }

    pub async fn finish(self, sim: &Sim) {
        self.0.store(true, Relaxed);
        if timeout(CATCHING_UP, self.1.join_all()).await.is_err() {
            sim.world.violate("P9: a feed never catches up");
        }
    }
}

async fn consume(sim: Sim, database: &'static str, think: u64, is_done: Arc<AtomicBool>) {
    let (world, mut cursor, mut feed) = (&sim.world, None, Feed { database, deliveries: Vec::new() });
    sim.until(|| !sim.nodes().is_empty()).await;
    loop {
        let (is_last, start) = (is_done.load(Relaxed), sim.tick());
        let wait =
            if cursor.is_some() && world.chance(0.7) { Duration::from_secs(1) } else { Duration::ZERO };
        let page = sim.follow(world.pick(&sim.nodes()), database, cursor.clone(), wait).await;
        tracing::info!(target: "sim", "feed {start} of {database}: {:?}", page.as_ref().map(|it| it.lines(0).len()));
        match &page {
            Ok(page) => {
                let (span, rows) = (Span { start, end: sim.tick() }, page.lines(0).filter_map(row).collect());
                feed.deliveries.push(Delivery { span, rows, has_caught_up: page.has_caught_up });
                cursor = Some(page.cursor().into());
            }
            Err(Error::Unavailable(_)) => {}
            Err(Error::NoDatabase(_)) if cursor.is_none() => {}
            Err(Error::Lost(why)) if world.store.spoiled.lock().iter().any(|key| why.contains(key)) => {}
            Err(error) => break world.violate(format_args!("P9: feed {start} failed for good: {error}")),
        }
        let has_caught_up = page.is_ok_and(|page| page.has_caught_up);
        if is_last && (has_caught_up || cursor.is_none()) {
            break;
        }
        sleep(world.millis(0..=if has_caught_up { think } else { 200 })).await;
    }
    sim.history.lock().feeds.push(feed);
}

fn row(line: Line<'_>) -> Option<FedRow> {
    let Line::Row(row) = line else { return None };
    let series = row.tags().find_map(|(name, value)| value.parse().ok().filter(|_| name == "series"));
    let fields = row.fields().map(|(name, value)| match value {
        windlass_batch::Value::Integer(id) => (name.into(), id as u64),
        float => (name.into(), float.as_f64().unwrap_or(0.0) as u64),
    });
    Some((
        row.table().into(),
        Place { series: series.unwrap_or(u32::MAX), time: row.time() },
        fields.collect(),
    ))
}
