//! Who is asking, and what they may do.
//!
//! An operator's token may do anything. A scoped token is known to the catalog by its hash, and a node
//! can be behind on whether it exists, and on a grant that was dropped with its database. Both answers need a
//! read of the log's tail that began after the request arrived: a new token must not be refused, because
//! Telegraf would drop the batch, and a revoked one must not be accepted.
//!
//! Grants go by name, and a name can pass to another tenant while a request runs. So there are [`Rights`] only in a
//! catalog, and a request asks again in each catalog by which it resolves a name. What a statement has opened is noted
//! in its [`Permit`], which has no rights in a catalog that forbids any of that.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use http::StatusCode;
use sha2::{Digest, Sha256};
use tokio::time::Instant;
use windlass_catalog::{Catalog, Token, TokenHash};
use windlass_ingest::{Author, Presence};
use windlass_node::{SUPERSEDED, Session};
use windlass_sql::{Origin, Permit};

use crate::error::{Error, Result};
use crate::tokens::readings;
use crate::{Door, note, patiently};

/// Begins every scoped token, so that other wrong tokens are refused without a read of the store.
const SCOPED_PREFIX: &str = "wl_";
const NOT_VALID: &str = "the token is not valid for this cluster";
const EXPIRED: &str = "the token has expired";
/// A write whose body or turn took longer than this reads the log's tail again.
const CONFIRMED_FOR: Duration = Duration::from_millis(500);
/// The most lag at which a standby waits for its next cut before it refuses a token.
const STANDBY_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub enum Caller {
    Operator,
    /// Any token that the catalog knows, an operator's named one included, or one of the issuer's.
    Scoped(Permit),
}

/// When a scoped token is checked against the log's tail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Confirm {
    Now,
    /// By [`crate::Reading`], on the read that every query makes anyway.
    WhenReading,
    /// As `Now`, once the site is known to take writes.
    ForChange,
}

/// A new scoped token, of 192 random bits.
pub fn mint() -> (String, TokenHash) {
    let token = format!("{SCOPED_PREFIX}{}", hex::encode(rand::random::<[u8; 24]>()));
    let hash = Sha256::digest(&token).into();
    (token, hash)
}

fn scoped_hash(presented: &[u8]) -> Option<TokenHash> {
    let scoped = readings(presented).filter(|token| token.starts_with(SCOPED_PREFIX.as_bytes())).last();
    scoped.map(|it| Sha256::digest(it).into())
}

impl Door {
    /// Whose token was `presented`.
    pub async fn identify(&self, presented: Option<&[u8]>, confirm: Confirm) -> Result<Caller> {
        let refuse = |message| {
            self.traffic.refused_tokens.inc();
            Error::new(StatusCode::UNAUTHORIZED, message)
        };
        let presented = presented
            .ok_or_else(|| refuse("no token was sent: add the header `Authorization: Bearer TOKEN`"))?;
        if self.tokens.contains(presented) {
            note(|entry| entry.who = Origin::OPERATOR.into());
            return Ok(Caller::Operator);
        }
        if let Some((issuer, token)) = self.signed(presented) {
            return Box::pin(self.sign_on(issuer, token, confirm)).await;
        }
        let hash = scoped_hash(presented).ok_or_else(|| refuse(NOT_VALID))?;
        let session =
            if confirm == Confirm::ForChange { self.open_session().await } else { self.session().await };
        let token = match session?.log.current().token(&hash) {
            Some(token) if confirm == Confirm::WhenReading => Some(token),
            _ => self.look_up(&hash).await?,
        };
        let token = token.ok_or_else(|| refuse(NOT_VALID))?;
        note(|entry| entry.who = token.name.clone());
        if token.terms.expires_at.is_some() && token.has_expired(token_time(&*self.session().await?).await) {
            return Err(refuse(EXPIRED));
        }
        Ok(Caller::Scoped(Permit::new(token)))
    }

    /// The name of the token that was `presented`, if this node knows it. Never let a request in by this.
    pub fn name_of(&self, presented: &[u8]) -> Option<String> {
        if self.tokens.contains(presented) {
            return Some(Origin::OPERATOR.into());
        } else if let Some((issuer, token)) = self.signed(presented) {
            return Some(issuer.recall(token)?.name.clone());
        }
        Some(self.node.session()?.log.current().token(&scoped_hash(presented)?)?.name)
    }

    /// `None` only if the primary has no such token. Another site may lack a new one, and its 401 would not send the client on.
    async fn look_up(&self, hash: &TokenHash) -> Result<Option<Token>> {
        let (session, catalog) = self.fresh().await?;
        match catalog.token(hash) {
            None if session.log.is_mirror() => match self.node.site().catches_up(STANDBY_PATIENCE).await {
                true => Ok(self.fresh().await?.1.token(hash)),
                false => Err(Error::unavailable(
                    "this standby does not know the token, and is too far behind its primary to tell whether it is new",
                )),
            },
            None if catalog.is_superseded() => Err(superseded()),
            token => Ok(token),
        }
    }

    /// Counts a refused write in its database's usage, if this site takes none and so has refused it before looking at either.
    pub fn count_turned_away(&self, presented: &[u8], database: &str) {
        let Some(session) = self.node.session().filter(|it| it.why_closed().is_some()) else { return };
        let catalog = &session.log.current();
        let token = scoped_hash(presented).and_then(|hash| catalog.token(&hash));
        if (token.is_some() || self.tokens.contains(presented))
            && (Rights { catalog, token }).check_write(database).is_ok()
            && let Some(written) = catalog.database_meant(database)
        {
            let usage = windlass_sql::WriteUsage { refused: true, ..Default::default() };
            self.engine.usage().wrote(written, usage);
        }
    }

    /// [`Caller::confirm`], by a read of the log's tail that began at most `age` ago.
    pub async fn confirm(&self, caller: &Caller, age: Duration) -> Result<()> {
        let Caller::Scoped(token) = caller else { return Ok(()) };
        let session = self.session().await?;
        patiently(session.log.recent(age)).await?;
        if token.terms.expires_at.is_some() {
            session.shards.clock().check_wall().await;
        }
        caller.confirm(&session, &session.log.current()).map(drop)
    }
}

impl Caller {
    pub fn name(&self) -> &str {
        if let Self::Scoped(token) = self { &token.name } else { Origin::OPERATOR }
    }

    /// What `catalog` allows it, unless it is revoked there or has expired by now.
    pub fn confirm<'a>(&self, session: &Session, catalog: &'a Catalog) -> Result<Rights<'a>> {
        match self {
            Self::Scoped(token)
                if token.terms.expires_at.is_some()
                    && token.has_expired(session.shards.clock().for_tokens()) =>
            {
                Err(Error::new(StatusCode::UNAUTHORIZED, EXPIRED))
            }
            _ => self.rights(catalog),
        }
    }

    /// [`Self::confirm`] without the expiry.
    pub fn rights<'a>(&self, catalog: &'a Catalog) -> Result<Rights<'a>> {
        let Self::Scoped(permit) = self else { return Ok(Rights { catalog, token: None }) };
        if catalog.is_superseded() {
            return Err(superseded());
        }
        Ok(Rights { catalog, token: Some(permit.confirm(catalog)?) })
    }

    /// A token is an operator's or not for all its life.
    pub fn check_operator(&self) -> Result<()> {
        match self {
            Self::Scoped(token) if !token.terms.operator => {
                Err(forbidden(token, "do this: it takes the operator's token"))
            }
            _ => Ok(()),
        }
    }
}

/// The time by which tokens are made and expire, whatever this node's own clock says.
pub async fn token_time(session: &Session) -> i64 {
    let clock = session.shards.clock();
    clock.check_wall().await;
    clock.for_tokens()
}

/// What one caller may do to the databases that names mean in one catalog.
pub struct Rights<'a> {
    catalog: &'a Catalog,
    /// `None` for the nodes' own token.
    token: Option<Token>,
}

impl Rights<'_> {
    pub fn may_read(&self, database: &str) -> bool {
        self.lacking(Token::may_read, database).is_none()
    }

    pub fn check_read(&self, database: &str) -> Result<()> {
        let lacking = self.lacking(Token::may_read, database);
        lacking.map_or(Ok(()), |token| Err(forbidden(token, &format!("read the database {database}"))))
    }

    pub fn check_write(&self, database: &str) -> Result<()> {
        let lacking = self.lacking(Token::may_write, database);
        lacking.map_or(Ok(()), |token| Err(forbidden(token, &format!("write to the database {database}"))))
    }

    /// The token, if it has no such grant.
    fn lacking(&self, grant: fn(&Token, &str) -> bool, database: &str) -> Option<&Token> {
        self.token.as_ref().filter(|token| !self.catalog.is_granted(database, |name| grant(token, name)))
    }
}

fn superseded() -> Error {
    Error::unavailable(format!(
        "{SUPERSEDED} and learns of no revocation, so only the nodes' own token works here"
    ))
}

fn forbidden(token: &Token, action: &str) -> Error {
    Error::new(StatusCode::FORBIDDEN, format!("the token {} may not {action}", token.name))
}

/// One write's leave, which the receiver asks for in each catalog by which it resolves the database's name.
pub(crate) struct WritePermit<'a> {
    caller: &'a Caller,
    /// When the request's own read of the tail ended.
    confirmed: Option<Instant>,
    was_refused: AtomicBool,
}

impl<'a> WritePermit<'a> {
    pub fn new(caller: &'a Caller) -> Self {
        Self { caller, confirmed: None, was_refused: false.into() }
    }

    /// For a caller that has just passed [`Confirm::Now`]. However long that read took, another would be no fresher.
    pub fn just_confirmed(caller: &'a Caller) -> Self {
        Self { confirmed: Some(Instant::now()), ..Self::new(caller) }
    }

    /// For [`windlass_ingest::Grant`].
    pub async fn in_session(&self, session: &Session) -> Result<impl Fn(&Catalog, &str) -> bool + Sync> {
        if let Caller::Scoped(token) = self.caller {
            if self.confirmed.is_none_or(|at| at.elapsed() > CONFIRMED_FOR) {
                patiently(session.log.recent(CONFIRMED_FOR)).await?;
            }
            if token.terms.expires_at.is_some() {
                session.shards.clock().check_wall().await;
            }
        }
        Ok(move |catalog: &Catalog, database: &str| {
            let checked =
                self.caller.confirm(session, catalog).and_then(|rights| rights.check_write(database));
            checked.inspect_err(|_| self.was_refused.store(true, Relaxed)).is_ok()
        })
    }

    /// The writer checks the token again, or else a group by which its bearer may write to `database`.
    /// It asks this node whether that has expired, or lost its key.
    pub fn author(&self, session: &Session, database: &str, presence: Option<Presence>) -> Author {
        let Caller::Scoped(token) = self.caller else { return Author { presence, ..Author::default() } };
        let presence = match token.terms.expires_at.is_some() || token.listed_hash().is_none() {
            true => {
                let (token, clock) = (token.clone(), session.shards.clock());
                let has_lapsed = move || token.is_withdrawn() || token.has_expired(clock.for_tokens());
                Some(presence.unwrap_or_default().until(has_lapsed))
            }
            false => presence,
        };
        Author { token: token.holder(&session.log.current(), database), presence, is_backlog: false }
    }

    pub fn was_refused(&self) -> bool {
        self.was_refused.load(Relaxed)
    }
}
