//! Following a database's changes, with the rights of a query.

use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use windlass_base::ColumnKind;
use windlass_catalog::{Catalog, TableSchema};
use windlass_feed::{Consumer, Page, Request};
use windlass_node::{SUPERSEDED, Session};
use windlass_scan::Frame;
use windlass_sql::{Condition, Source};

use crate::{Entry, Error, Reading, Result, StatusCode, note};

/// A longer wait is cut to this, which leaves a cursor most of its five minutes if the answer is lost.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// A request for the change feed. An empty text counts as none, so that a client may always send every parameter.
#[derive(Debug, Default, Deserialize)]
pub struct Follow {
    #[serde(alias = "database")]
    pub db: String,
    pub table: Option<String>,
    #[serde(rename = "where")]
    pub condition: Option<String>,
    pub cursor: Option<String>,
    /// In seconds, as a number or as its text.
    #[serde(default)]
    pub wait: serde_json::Value,
}

impl Follow {
    fn wait(&self) -> Result<Duration> {
        let seconds = match &self.wait {
            wait if wait.is_null() || wait == "" => Some(0.0),
            wait => wait.as_f64().or_else(|| wait.as_str()?.parse().ok()),
        };
        let seconds = seconds.filter(|seconds| *seconds >= 0.0);
        let seconds = seconds
            .ok_or_else(|| Error::invalid(format!("wait is {}, not a number of seconds", self.wait)))?;
        Ok(Duration::from_secs_f64(seconds.min(MAX_WAIT.as_secs_f64())))
    }
}

fn given(text: &Option<String>) -> Option<&str> {
    text.as_deref().filter(|text| !text.is_empty())
}

impl Reading {
    pub async fn follow(&self, follow: &Follow) -> Result<Page> {
        note(|entry| {
            let [table, condition] = [&follow.table, &follow.condition].map(|it| given(it).unwrap_or(""));
            (entry.database, entry.table) = (Entry::text(&follow.db), Entry::text(table));
            (entry.query, entry.is_not_sql) = (Entry::query(condition), true);
            entry.action = "follow".into();
        });
        let (session, database) = (self.door.session().await?, follow.db.as_str());
        let request = Request {
            database,
            table: given(&follow.table),
            cursor: given(&follow.cursor),
            wait: follow.wait()?,
        };
        let condition = match given(&follow.condition) {
            Some(text) => {
                self.let_in(database).await?;
                Some(self.door.conditions.parse((self, database), text, request.table.is_none()).await?)
            }
            None => None,
        };
        let follower = Follower { reading: self, session: &session, database, condition };
        let page = session.feeds.read(request, &follower).await?;
        // The last line is the cursor.
        match page.has_caught_up && page.lines(0).len() <= 1 && session.log.current().is_superseded() {
            true => {
                Err(Error::unavailable(format!("{SUPERSEDED}, and has no more changes: follow the primary")))
            }
            false => Ok(page),
        }
    }
}

struct Follower<'a> {
    reading: &'a Reading,
    session: &'a Session,
    database: &'a str,
    condition: Option<Arc<Condition>>,
}

impl Consumer for Follower<'_> {
    type Error = Error;

    fn admit(&self, catalog: &Catalog) -> Result<()> {
        self.reading.check(self.session, catalog, self.database)?;
        Ok(self.reading.origin().token.iter().try_for_each(|it| it.read(catalog, self.database))?)
    }

    async fn may_wait(&self) -> Result<bool> {
        self.reading.confirm_lately().await?;
        self.admit(&self.session.log.current())?;
        Ok(!self.reading.door.is_draining())
    }

    fn condition(&self) -> Option<(&str, &[String])> {
        self.condition.as_ref().map(|it| (it.text.as_str(), &it.names[..]))
    }

    async fn vet(&self, table: Option<&TableSchema>) -> Result<()> {
        let Some(condition) = &self.condition else { return Ok(()) };
        Ok(self.reading.door.conditions.vet((self.reading, self.database), condition, table).await?)
    }

    async fn sift(&self, kinds: &[Option<ColumnKind>], rows: Frame) -> Result<Vec<bool>> {
        let Some(condition) = &self.condition else { return Ok(vec![true; rows.len()]) };
        Ok(self.reading.door.conditions.test((self.reading, self.database), condition, kinds, rows).await?)
    }
}

impl From<windlass_feed::Error> for Error {
    fn from(error: windlass_feed::Error) -> Self {
        let status = match error {
            windlass_feed::Error::Invalid(_) => StatusCode::BAD_REQUEST,
            windlass_feed::Error::NoDatabase(_) => StatusCode::NOT_FOUND,
            windlass_feed::Error::Gone(_) => StatusCode::GONE,
            windlass_feed::Error::Lost(_) => StatusCode::INTERNAL_SERVER_ERROR,
            windlass_feed::Error::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, error)
    }
}
