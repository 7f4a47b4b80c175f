//! Asks the change feed whether clients have written a question's rows. The answers alone cannot tell one correction from
//! an owner that has begun to answer wrongly, but the feed comes from the streams, and passes through no owner.

use chrono::{DateTime, TimeDelta};
use reqwest::Method;
use serde_json::Value;
use tokio::time::timeout;
use windlass_roll::Question;

use super::questions::{PATIENCE, SPAN_SECONDS, stamp};
use crate::client::Client;

/// A place in the feed, before which no client has changed the rows since their answer was known.
#[derive(Default)]
pub struct Corrections(Option<String>);

struct Page {
    lines: Vec<Value>,
    cursor: String,
    has_caught_up: bool,
}

impl Corrections {
    /// `None` if the feed does not answer.
    pub async fn from_now(client: &Client, question: &Question) -> Option<Self> {
        Some(Self(Some(page(client, question, "").await?.cursor)))
    }

    /// Whether there is one. It reads for a few seconds at most, and a later call goes on from there.
    pub async fn find(&mut self, client: &Client, question: &Question) -> bool {
        let (Some(cursor), Some(field)) = (&mut self.0, question.columns.first()) else { return false };
        let mut found = false;
        let read = async {
            while let Some(page) = page(client, question, cursor).await {
                found |= page.lines.iter().any(|line| line["fields"].get(field).is_some());
                // A proxy may drop the header. Reading on would stretch each window until the soak is over.
                let has_ended = page.has_caught_up || page.cursor == *cursor;
                *cursor = page.cursor;
                if has_ended {
                    break;
                }
            }
        };
        _ = timeout(PATIENCE, read).await;
        found
    }
}

async fn page(client: &Client, question: &Question, cursor: &str) -> Option<Page> {
    // The question's start is rounded down.
    let start = DateTime::from_timestamp(question.from, 0)?.naive_utc();
    let span = format!(
        "time >= {} AND time < {}",
        stamp(start),
        stamp(start + TimeDelta::seconds(SPAN_SECONDS + 1))
    );
    let keys =
        [("db", &*question.database), ("table", &question.table), ("where", &span), ("cursor", cursor)];
    let answer =
        client.send(client.request(Method::GET, "/api/feed").query(&keys).timeout(PATIENCE)).await.ok()?;
    let has_caught_up = answer.headers().get("Windlass-Caught-Up").is_some_and(|it| it == "true");
    let body = answer.bytes().await.ok()?;
    let mut lines: Vec<Value> =
        serde_json::Deserializer::from_slice(&body).into_iter().collect::<Result<_, _>>().ok()?;
    Some(Page { cursor: lines.pop()?["cursor"].as_str()?.into(), lines, has_caught_up })
}
