//! Who is asking, and what they may do.
//!
//! An operator's token may do anything. A scoped token is known to the catalog by its hash, and a node
//! can be behind on whether it exists, and on a grant that was dropped with its database. Both answers need a
//! read of the log's tail that began after the request arrived: a new token must not be refused, because
//! Telegraf would drop the batch, and a revoked one must not be accepted.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::http::StatusCode;
use axum::http::request::Parts;
use sha2::{Digest, Sha256};
use windlass_catalog::{Catalog, Token, TokenHash};
use windlass_node::Session;
use windlass_sql::{Attempt, Begun, Error, Origin, Source, View};

use crate::error::{ApiError, ApiResult};
use crate::{Server, auth};

/// Begins every scoped token, so that other wrong tokens are refused without a read of the store.
const SCOPED_PREFIX: &str = "wl_";
const NOT_VALID: &str = "the token is not valid for this cluster";

#[derive(Clone)]
pub(crate) enum Caller {
    Operator,
    /// Any token that the catalog knows, an operator's named one included.
    Scoped(Arc<Token>),
}

/// When a scoped token is checked against the log's tail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Confirm {
    Now,
    /// By [`Reading`], on the read that every query makes anyway.
    WhenReading,
}

/// A new scoped token, of 192 random bits.
pub(crate) fn mint() -> (String, TokenHash) {
    let token = format!("{SCOPED_PREFIX}{}", hex::encode(rand::random::<[u8; 24]>()));
    let hash = Sha256::digest(&token).into();
    (token, hash)
}

impl Caller {
    pub async fn identify(server: &Server, head: &Parts, confirm: Confirm) -> ApiResult<Self> {
        let refuse = |message| {
            server.traffic.refused_tokens.inc();
            ApiError::new(StatusCode::UNAUTHORIZED, message)
        };
        let presented = auth::presented(&head.headers, &head.uri)
            .ok_or_else(|| refuse("no token was sent: add the header `Authorization: Bearer TOKEN`"))?;
        if auth::readings(&presented).any(|token| server.tokens.contains(token)) {
            return Ok(Self::Operator);
        }
        let scoped =
            auth::readings(&presented).filter(|token| token.starts_with(SCOPED_PREFIX.as_bytes())).last();
        let hash = Sha256::digest(scoped.ok_or_else(|| refuse(NOT_VALID))?).into();
        let token = match server.session().await?.log.current().token(&hash) {
            Some(token) if confirm == Confirm::WhenReading => Some(token),
            _ => server.fresh().await?.1.token(&hash),
        };
        match token.ok_or_else(|| refuse(NOT_VALID))? {
            token if token.has_expired(server.env.wall_nanos()) => Err(refuse("the token has expired")),
            token => Ok(Self::Scoped(token.into())),
        }
    }

    pub fn may_read(&self, catalog: &Catalog, database: &str) -> bool {
        self.check_read(catalog, database).is_ok()
    }

    pub fn check_read(&self, catalog: &Catalog, database: &str) -> ApiResult<()> {
        let allowed = |token: &Token| catalog.is_granted(database, |name| token.may_read(name));
        self.check(allowed, format_args!("read the database {database}"))
    }

    pub fn check_write(&self, catalog: &Catalog, database: &str) -> ApiResult<()> {
        let allowed = |token: &Token| catalog.is_granted(database, |name| token.may_write(name));
        self.check(allowed, format_args!("write to the database {database}"))
    }

    pub fn check_operator(&self) -> ApiResult<()> {
        self.check(|token| token.terms.operator, format_args!("do this: it takes the operator's token"))
    }

    fn check(&self, allowed: impl FnOnce(&Token) -> bool, action: std::fmt::Arguments) -> ApiResult<()> {
        match self {
            Self::Scoped(token) if !allowed(token) => Err(ApiError::new(
                StatusCode::FORBIDDEN,
                format!("the token {} may not {action}", token.name),
            )),
            _ => Ok(()),
        }
    }
}

/// What one caller may read. SQL, InfluxQL and Flight open every database through this.
#[derive(Clone)]
pub(crate) struct Reading {
    pub server: Arc<Server>,
    pub caller: Caller,
    pub address: Option<SocketAddr>,
}

impl Reading {
    /// A token that was let in on an old catalog and then denied may have been revoked, which is a 401.
    pub async fn explain(&self, refusal: ApiError) -> ApiError {
        if let (Caller::Scoped(token), StatusCode::FORBIDDEN) = (&self.caller, refusal.status)
            && (refusal.message.ends_with(NOT_VALID)
                || self.server.fresh().await.is_ok_and(|(_, catalog)| catalog.token(&token.hash).is_none()))
        {
            return ApiError::new(StatusCode::UNAUTHORIZED, NOT_VALID);
        }
        refusal
    }

    /// Runs `work`, which reads the log's tail, on the database that `database` means. Keeps its result back if the
    /// token is gone by then.
    async fn guarded<'a, T, Work>(
        &self,
        database: &'a str,
        work: impl FnOnce(Arc<Session>, &'a str) -> Work,
    ) -> Result<T, Error>
    where
        Work: Future<Output = Result<T, Error>>,
    {
        let session = self.server.session().await.map_err(|refusal| Error::Unavailable(refusal.message))?;
        self.caller
            .check_read(&session.log.current(), database)
            .map_err(|refusal| Error::Denied(refusal.message))?;
        let result = work(session.clone(), database).await;
        match &self.caller {
            Caller::Scoped(token) if !may_still_read(&session, token, database) => {
                Err(Error::Denied(NOT_VALID.into()))
            }
            _ => result,
        }
    }
}

#[async_trait]
impl Source for Reading {
    fn origin(&self) -> Origin {
        let token = if let Caller::Scoped(token) = &self.caller { Some(token.clone()) } else { None };
        Origin { token, address: self.address }
    }

    async fn open(&self, database: &str) -> Result<Box<dyn View>, Error> {
        self.guarded(
            database,
            |session, database| async move { Source::open(&session.reader, database).await },
        )
        .await
    }

    async fn read(&self, database: &str, attempt: &Attempt<'_>) -> Result<Begun, Error> {
        self.guarded(database, |session, database| async move {
            Source::read(&session.reader, database, attempt).await
        })
        .await
    }
}

fn may_still_read(session: &Session, token: &Token, database: &str) -> bool {
    let catalog = session.log.current();
    let now = catalog.token(&token.hash);
    now.is_some_and(|now| {
        now.grants == token.grants || catalog.is_granted(database, |name| now.may_read(name))
    })
}

/// Ends the queries of tokens that have expired or been revoked or narrowed since they began.
pub(crate) async fn end_revoked_queries(server: &Server) -> std::convert::Infallible {
    const INTERVAL: Duration = Duration::from_millis(250);
    loop {
        server.env.doze(INTERVAL).await;
        if let Some(session) = server.node.session() {
            // Asked for each query in turn, so that the catalog is no older than that query's token.
            server.engine.end_unless(|token, database| {
                !token.has_expired(server.env.wall_nanos()) && may_still_read(&session, token, database)
            });
        }
    }
}
