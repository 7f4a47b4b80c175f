//! Consumers of the change feed. Each database has one that keeps up, and one that comes back when its slots are trimmed.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde_json::Value as Json;
use tokio::time::sleep;

use super::Workload;
use super::wire::parse_row;
use crate::event::{Consumer, Event, Promise, Row};
use crate::keys::{Table, database_name};
use crate::rig::Rig;

const LAGGARDS_PAUSE: Duration = Duration::from_secs(25);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How often it is tried whether the cluster has a feed yet.
const START_PAUSE: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(8);
const FINISH_PATIENCE: Duration = Duration::from_secs(90);

impl Workload {
    pub(super) async fn follow_feeds(&self) {
        let (mut running, mut followed) = (FuturesUnordered::new(), 0);
        loop {
            let opened = self.databases.load(Relaxed);
            for database in std::mem::replace(&mut followed, opened)..opened {
                running.extend([false, true].map(|lags| self.follow(Consumer { database, lags })));
            }
            tokio::select! {
                Some(()) = running.next() => {}
                () = sleep(START_PAUSE) => {}
            }
        }
    }

    /// Has every consumer catch up, so that each acknowledged line is accounted for.
    pub async fn finish_feeds(&self) {
        let consumers: Vec<_> = self.cursors.lock().keys().copied().collect();
        let finish = async |consumer| {
            let is_done = async || self.read_feed(consumer).await == Some(true) || !self.has_cursor(consumer);
            if Rig::until(FINISH_PATIENCE, is_done).await.is_none() {
                self.history.broken(Promise::P9, format!("{consumer} never catches up"));
            }
        };
        join_all(consumers.into_iter().map(finish)).await;
    }

    fn has_cursor(&self, consumer: Consumer) -> bool {
        self.cursors.lock().contains_key(&consumer)
    }

    async fn follow(&self, consumer: Consumer) {
        loop {
            match self.read_feed(consumer).await {
                Some(true) if consumer.lags => sleep(LAGGARDS_PAUSE).await,
                Some(_) => {}
                None => sleep(if self.has_cursor(consumer) { RETRY_PAUSE } else { START_PAUSE }).await,
            }
        }
    }

    /// One request to any node. If it is answered, this returns whether the consumer has caught up.
    async fn read_feed(&self, consumer: Consumer) -> Option<bool> {
        let (call, cursor) =
            (self.call(self.nodes.pick(), true), self.cursors.lock().get(&consumer).cloned());
        let wait = if cursor.is_none() || consumer.lags { "0" } else { "1" };
        // The condition leaves the ballast out.
        let parameters =
            [("db", &*database_name(consumer.database)), ("where", "a IS NOT NULL OR b > 0"), ("wait", wait)];
        let request =
            self.client(call).get(call.node, "/api/feed").query(&parameters).query(&[("cursor", &cursor)]);
        let response = request.timeout(TIMEOUT).send().await.ok()?;
        let has_caught_up = response.headers().get("windlass-caught-up").is_some_and(|it| it == "true");
        let (code, text) = (response.status().as_u16(), response.text().await.ok()?);
        match code {
            200 => {}
            _ if cursor.is_none() => return None,
            503 => return None,
            _ => {
                if code < 500 {
                    self.cursors.lock().remove(&consumer);
                }
                self.history.record(Event::FeedFailed { consumer, code, text });
                return None;
            }
        }
        let garbled =
            |error: &anyhow::Error| self.history.broken(Promise::P9, format!("{consumer} got {error:#}"));
        let (rows, next) = parse_page(consumer.database, &text).inspect_err(garbled).ok()?;
        self.cursors.lock().insert(consumer, next);
        self.history.record(Event::Followed {
            consumer,
            call,
            is_first: cursor.is_none(),
            rows,
            has_caught_up,
        });
        Some(has_caught_up)
    }
}

fn parse_page(database: u8, text: &str) -> Result<(Vec<Row>, String)> {
    let mut lines = text.lines().map(serde_json::from_str).collect::<Result<Vec<Json>, _>>()?;
    let cursor = lines.pop().and_then(|last| Some(last["cursor"].as_str()?.into())).context("no cursor")?;
    let parse = |line: &Json| {
        let mut cells = line["fields"].as_object()?.clone();
        cells.extend(line["tags"].as_object()?.clone());
        cells.insert("time".into(), line["time"].clone());
        parse_row(&cells).filter(|row| line["table"] == Table::of(database, row.0).name())
    };
    let rows = lines.iter().filter(|line| line["event"].is_null());
    Ok((rows.map(|line| parse(line).with_context(|| line.to_string())).collect::<Result<_>>()?, cursor))
}
