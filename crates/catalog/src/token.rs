//! Tokens that are good for some databases only.

use bytes::Bytes;

use crate::records::TOKEN;
use crate::wire::Wire;
use crate::{Catalog, Record, Scope, wire_struct};

/// The most tokens that a cluster may have, since every checkpoint's root carries them.
pub const MAX_TOKENS: usize = 10_000;

/// The SHA-256 of a token. The catalog never sees the token itself.
pub type TokenHash = [u8; 32];

/// What the bearer of a token may do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    /// Unique among the tokens that are not revoked.
    pub name: String,
    pub hash: TokenHash,
    pub grants: Vec<Grant>,
    /// The requester's wall clock, in nanoseconds since 1970.
    pub created_at: i64,
}

/// Access to a database. It goes by name, since a first write creates the database.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// `None` for every database.
    pub database: Option<String>,
    pub read: bool,
    pub write: bool,
}

wire_struct!(Token { name, hash, grants, created_at });
wire_struct!(Grant { database, read, write });

impl Token {
    pub fn may_read(&self, database: &str) -> bool {
        self.grants_on(database).any(|grant| grant.read)
    }

    pub fn may_write(&self, database: &str) -> bool {
        self.grants_on(database).any(|grant| grant.write)
    }

    /// Whether it has a grant on this database by name, and not only on every database.
    pub fn names(&self, database: &str) -> bool {
        self.grants.iter().any(|grant| grant.database.as_deref() == Some(database))
    }

    fn grants_on(&self, database: &str) -> impl Iterator<Item = &Grant> {
        self.grants.iter().filter(move |grant| grant.database.as_deref().is_none_or(|name| name == database))
    }

    /// The setting that stores a token under its hash, or revokes it.
    pub(crate) fn record(hash: &TokenHash, token: Option<&Self>) -> Record {
        let (key, body) = (Bytes::copy_from_slice(hash), token.map(Self::encode).unwrap_or_default().into());
        Record { id: TOKEN, skip_safe: false, tombstone: token.is_none(), scope: Scope::Cluster, key, body }
    }
}

impl Catalog {
    /// The token with this hash, unless it is revoked.
    pub fn token(&self, hash: &TokenHash) -> Option<Token> {
        Token::decode(self.attachments.get(TOKEN, Scope::Cluster, hash)?).ok()
    }

    /// The tokens that are not revoked, in no useful order.
    pub fn tokens(&self) -> impl Iterator<Item = Token> {
        self.attachments.of_type(TOKEN).filter_map(|record| Token::decode(&record.body).ok())
    }
}
