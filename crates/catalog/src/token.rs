//! The tokens that the catalog knows: those for some databases only, and operators' named ones.

use bytes::Bytes;

use crate::group::is_group;
use crate::records::{GROUP, TOKEN, TOKEN_V2};
use crate::wire::{DecodeError, Reader, Wire};
use crate::{Catalog, Change, Record, Scope, goes_with, wire_struct};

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
    pub terms: Terms,
}

/// What a token has besides its grants. One with none of it is stored as every release can read it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// It may do all that the operator's own token may.
    pub operator: bool,
    /// The wall time from which it is refused.
    pub expires_at: Option<i64>,
    /// Tagged terms of later releases. A token with any is refused here, but can be listed and revoked.
    pub unknown: Vec<(u16, Bytes)>,
}

/// Access to a database. It goes by name, since a first write creates the database.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// `None` for every database.
    pub database: Option<String>,
    pub read: bool,
    pub write: bool,
}

wire_struct!(Terms { operator, expires_at, unknown });
wire_struct!(Grant { database, read, write });

/// Without its terms, which follow it where a record or a change has them.
impl<'a> Wire<'a> for Token {
    fn put(&self, out: &mut Vec<u8>) {
        self.name.put(out);
        self.hash.put(out);
        self.grants.put(out);
        self.created_at.put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let ((name, hash), (grants, created_at)) = Wire::take(reader)?;
        Ok(Self { name, hash, grants, created_at, terms: Terms::default() })
    }
}

impl Token {
    /// The change that adds this token.
    pub fn creation(mut self) -> Change {
        match std::mem::take(&mut self.terms) {
            terms if terms == Terms::default() => Change::CreateToken(self),
            terms => Change::CreateTokenWithTerms { token: self, terms },
        }
    }

    pub fn has_expired(&self, now: i64) -> bool {
        self.terms.expires_at.is_some_and(|end| end <= now)
    }

    pub fn may_read(&self, database: &str) -> bool {
        self.terms.operator || self.grants_on(database).any(|grant| grant.read)
    }

    pub fn may_write(&self, database: &str) -> bool {
        self.terms.operator || self.grants_on(database).any(|grant| grant.write)
    }

    /// Whether it has a grant by name on this database or one of its policies, and not only on every database.
    pub fn names(&self, database: &str) -> bool {
        self.grants
            .iter()
            .any(|grant| grant.database.as_deref().is_some_and(|name| goes_with(name, database)))
    }

    fn grants_on(&self, database: &str) -> impl Iterator<Item = &Grant> {
        self.grants.iter().filter(move |grant| grant.database.as_deref().is_none_or(|name| name == database))
    }

    /// The setting that stores this token under its hash.
    pub(crate) fn record(&self) -> Record {
        let (mut id, mut body) = (if self.is_group() { GROUP } else { TOKEN }, self.encode());
        if self.terms != Terms::default() {
            id = TOKEN_V2;
            self.terms.put(&mut body);
        }
        let key = Bytes::copy_from_slice(&self.hash);
        Record { id, skip_safe: false, tombstone: false, scope: Scope::Cluster, key, body: body.into() }
    }

    pub(crate) fn revocation(&self) -> Record {
        Record { tombstone: true, body: Bytes::new(), ..self.record() }
    }

    /// What a record of a token or a group holds.
    pub fn read(id: crate::RecordId, body: &[u8]) -> Option<Self> {
        if id != TOKEN_V2 {
            return Self::decode(body).ok();
        }
        let (token, terms) = Wire::decode(body).ok()?;
        Some(Self { terms, ..token })
    }
}

impl Catalog {
    /// The token with this hash, unless it is revoked or has terms that this binary does not know. It may have expired.
    pub fn token(&self, hash: &TokenHash) -> Option<Token> {
        self.token_as_listed(hash).filter(|token| token.terms.unknown.is_empty() && !token.is_group())
    }

    /// The token or the group with this hash, unless it is revoked. Never let a request in by this.
    pub fn token_as_listed(&self, hash: &TokenHash) -> Option<Token> {
        let read = |id| Token::read(id, self.attachments.get(id, Scope::Cluster, hash)?);
        if is_group(hash) { read(GROUP) } else { read(TOKEN).or_else(|| read(TOKEN_V2)) }
    }

    /// Whether [`Self::token_as_listed`] would find a token.
    pub fn lists_token(&self, hash: &TokenHash) -> bool {
        [TOKEN, TOKEN_V2].into_iter().any(|id| self.attachments.get(id, Scope::Cluster, hash).is_some())
    }

    /// The tokens that are not revoked, in no useful order.
    pub fn tokens(&self) -> impl Iterator<Item = Token> {
        let records = self.attachments.of_type(TOKEN).chain(self.attachments.of_type(TOKEN_V2));
        records.filter_map(|record| Token::read(record.id, &record.body))
    }
}
