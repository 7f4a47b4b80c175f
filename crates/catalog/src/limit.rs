//! The bounds that keep one sender from harming the others. The front door enforces them.

use std::time::Duration;

use crate::past::setting;
use crate::records::{TOKEN_LIMIT, WRITE_LIMIT};
use crate::wire::Wire;
use crate::{Catalog, Change, Database, Record, Scope, Token, TokenHash};

/// What an operator can bound of a token, for the whole cluster. It ends with its token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TokenLimit {
    PointsPerSecond,
    /// Those that run at once.
    Queries,
}

/// What an operator can bound of the lines that a database takes. It removes nothing that is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteLimit {
    /// Of all its tables together.
    Series,
    /// How far ahead of the present a line's time may lie.
    FutureSeconds,
}

impl TokenLimit {
    pub const ALL: [Self; 2] = [Self::PointsPerSecond, Self::Queries];

    /// As requests and listings have it.
    pub fn name(self) -> &'static str {
        match self {
            Self::PointsPerSecond => "points_per_second",
            Self::Queries => "queries",
        }
    }

    /// The change that sets it, or with `None` lifts it.
    pub fn set(self, token: &TokenHash, limit: Option<u64>) -> Change {
        Change::Attach(self.record(token, limit))
    }

    pub(crate) fn record(self, token: &TokenHash, limit: Option<u64>) -> Record {
        setting(TOKEN_LIMIT, Scope::Cluster, &self.key(token), limit.map(|it| it.encode()))
    }

    fn key(self, token: &TokenHash) -> [u8; 33] {
        let mut key = [if self == Self::Queries { b'q' } else { b'p' }; 33];
        key[..32].copy_from_slice(token);
        key
    }

    /// The token that a key of [`TOKEN_LIMIT`] is about.
    pub(crate) fn token_of(key: &[u8]) -> Option<&TokenHash> {
        key.first_chunk()
    }

    /// What a record from [`Self::set`] says.
    pub fn set_by(record: &Record) -> Option<(TokenHash, Self, Option<u64>)> {
        let token = *Self::token_of(&record.key)?;
        let limit = Self::ALL.into_iter().find(|it| it.key(&token) == *record.key)?;
        Some((token, limit, u64::decode(&record.body).ok()))
    }
}

impl WriteLimit {
    pub const ALL: [Self; 2] = [Self::Series, Self::FutureSeconds];

    /// The change that sets it, or with `None` lifts it.
    pub fn set(self, database: &Database, limit: Option<u64>) -> Change {
        let body = limit.map(|it| it.encode());
        Change::Attach(setting(WRITE_LIMIT, Scope::Database(database.id), self.key(), body))
    }

    fn key(self) -> &'static [u8] {
        match self {
            Self::Series => b"series",
            Self::FutureSeconds => b"seconds ahead",
        }
    }
}

impl Catalog {
    pub fn token_limit(&self, token: &TokenHash, limit: TokenLimit) -> Option<u64> {
        u64::decode(self.attachments.get(TOKEN_LIMIT, Scope::Cluster, &limit.key(token))?).ok()
    }

    /// In no useful order.
    pub fn limited_tokens(&self) -> impl Iterator<Item = Token> {
        let hashes = self.attachments.of_type(TOKEN_LIMIT).filter_map(|it| TokenLimit::token_of(&it.key));
        std::collections::BTreeSet::from_iter(hashes).into_iter().filter_map(|it| self.token_as_listed(it))
    }
}

impl Database {
    pub fn write_limit(&self, limit: WriteLimit) -> Option<u64> {
        u64::decode(self.attachments.get(WRITE_LIMIT, Scope::Database(self.id), limit.key())?).ok()
    }

    pub fn future_limit(&self) -> Option<Duration> {
        self.write_limit(WriteLimit::FutureSeconds).map(Duration::from_secs)
    }
}
