//! What one caller may read. Every protocol and language opens every database through this.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{FutureExt, future};
use http::StatusCode;
use windlass_catalog::{Catalog, Database};
use windlass_node::Session;
use windlass_sql::{Attempt, Begun, Body, Error, Format, Origin, Request, Source, View, Witness, is_change};

use crate::access::Caller;
use crate::error::Result;
use crate::{Activity, Door, Entry, note, referral};

/// How old a read of the log's tail may be and still vouch for a request that is under way.
const CONFIRMED_FOR: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Reading {
    pub door: Arc<Door>,
    pub caller: Caller,
    pub address: Option<SocketAddr>,
}

impl Reading {
    /// The same caller, with a new permit. That notes what is read through it, so a result that outlives its query can be
    /// [confirmed](Self::confirm).
    #[must_use]
    pub fn for_statement(&self) -> Self {
        let caller = self.origin().token.map_or(Caller::Operator, |it| Caller::Scoped(it.for_statement()));
        Self { caller, ..self.clone() }
    }

    /// Passes if the token holds as of now, and so does each grant that its permit has noted.
    pub async fn confirm(&self) -> Result<()> {
        self.door.confirm(&self.caller, Duration::ZERO).await
    }

    /// [`Self::confirm`] for a request that is under way. On a busy node it takes no read of the store.
    pub async fn confirm_lately(&self) -> Result<()> {
        self.door.confirm(&self.caller, CONFIRMED_FOR).await
    }

    /// Answers a query in the format of that name, here or at the node that can do so at the least cost.
    pub async fn respond(&self, request: Request, format_name: &str) -> Result<Body> {
        note_query(&request);
        let format: Format = format_name.parse()?;
        match referral::ask(self, &request, format_name).await {
            Some(answer) => Ok(Body::Whole(answer)),
            None => Ok(self.door.engine.respond(self, request, format).await?),
        }
    }

    /// A query that is refused for its text has read no tail, so its token may have been revoked, which is a 401.
    pub async fn check_token_after(&self, refusal: StatusCode) -> Result<()> {
        if let (Caller::Scoped(_), StatusCode::BAD_REQUEST) = (&self.caller, refusal)
            && let Ok((session, catalog)) = self.door.fresh().await
        {
            self.caller.confirm(&session, &catalog)?;
        }
        Ok(())
    }

    pub(crate) fn check(&self, session: &Session, catalog: &Catalog, database: &str) -> Result<()> {
        self.caller.confirm(session, catalog)?.check_read(database)
    }

    /// The session in which to read. Nobody is refused on the word of a catalog that may be old.
    pub(crate) async fn let_in(&self, database: &str) -> Result<Arc<Session>> {
        let session = self.door.session().await?;
        if self.check(&session, &session.log.current(), database).is_ok() {
            return Ok(session);
        }
        let (session, catalog) = self.door.fresh().await?;
        self.check(&session, &catalog, database).map(|()| session)
    }
}

fn note_query(request: &Request) {
    note(|entry| {
        if entry.query.is_empty() {
            (entry.database, entry.query) = (Entry::text(&request.database), Entry::query(&request.sql));
            entry.action = "query".into();
            entry.asks_for_change |= is_change(&request.sql);
        }
    });
}

#[async_trait]
impl Source for Reading {
    fn origin(&self) -> Origin {
        let token = if let Caller::Scoped(token) = &self.caller { Some(token.clone()) } else { None };
        Origin { token, address: self.address }
    }

    /// A view can hide what a text reads, so each other database has a line of its own.
    fn note(&self, request: &Request) -> Option<Witness> {
        note_query(request);
        let Self { door, caller, address } = self.door.log.is_on().then(|| self.clone())?;
        let (log, mut is_not_sql) = (door.log.clone(), false);
        note(|entry| is_not_sql = entry.is_not_sql);
        Some(Box::new(move |request, database| {
            let (who, database, query) = (caller.name().into(), database.into(), Entry::text(&request.sql));
            let entry =
                Entry { who, database, query, is_not_sql, ..Entry::new(Activity::Read, "open database", "") };
            log.visit(address, || entry).end(StatusCode::OK);
        }))
    }

    fn note_influxql(&self) {
        note(|entry| entry.is_not_sql = true);
    }

    fn tenant(&self, name: &str) -> Option<Arc<Database>> {
        let catalog = self.door.node.session()?.log.current();
        self.caller.rights(&catalog).ok()?.may_read(name).then(|| catalog.database_meant(name).cloned())?
    }

    async fn check_clock(&self) -> Result<(), Error> {
        self.door.session().await?.shards.clock().check_wall().await;
        Ok(())
    }

    async fn databases(&self) -> Result<Vec<Arc<str>>, Error> {
        let (session, catalog) = self.door.fresh().await?;
        let rights = self.caller.confirm(&session, &catalog)?;
        self.origin().list(&catalog)?;
        Ok(catalog
            .listed_databases()
            .map(|it| it.name.clone())
            .filter(|name| rights.may_read(name))
            .collect())
    }

    async fn open(&self, database: &str) -> Result<Box<dyn View>, Error> {
        let session = self.let_in(database).await?;
        let view = Source::open(&session.reader, database).await;
        let catalog = view.as_ref().map_or_else(|_| session.log.current(), |view| view.catalog());
        self.check(&session, &catalog, database)?;
        view
    }

    async fn enter(&self, database: &str) -> Result<Box<dyn View>, Error> {
        let session = self.door.session().await?;
        let view = Source::open(&session.reader, database).await;
        let catalog = view.as_ref().map_or_else(|_| session.log.current(), |view| view.catalog());
        let rights = self.caller.confirm(&session, &catalog)?;
        rights.check_read(database).or_else(|_| rights.check_write(database))?;
        view
    }

    fn only_writes(&self, database: &str) -> bool {
        let Some(catalog) = self.door.node.session().map(|session| session.log.current()) else {
            return false;
        };
        self.caller
            .rights(&catalog)
            .is_ok_and(|it| !it.may_read(database) && it.check_write(database).is_ok())
    }

    async fn read(&self, database: &str, attempt: &Attempt<'_>) -> Result<Begun, Error> {
        let session = self.let_in(database).await?;
        let checked = |view: Box<dyn View>| match self.check(&session, &view.catalog(), database) {
            Ok(()) => attempt(view),
            Err(refusal) => future::err(refusal.into()).boxed(),
        };
        let begun = Source::read(&session.reader, database, &checked).await;
        // The attempt may have run on a catalog older than the tail, which has been read by now.
        self.check(&session, &session.log.current(), database)?;
        begun
    }
}
