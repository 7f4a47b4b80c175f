//! The grants of those who sign on with an issuer's token, by the groups that it names.
//!
//! A group is held as a [`Token`] whose hash comes from its name, and is the hash of no secret. So a drop takes its grants back,
//! an undrop returns them, and its removal goes ahead to a standby, all as for a token.

use windlass_base::DatabaseId;
use xxhash_rust::xxh3::xxh3_128;

use crate::names::check_length;
use crate::records::{CLAIMS, GROUP, SIGNED_BATCHES, TOKEN_V2};
use crate::{Catalog, Change, Grant, Refusal, Scope, Terms, Token, TokenHash};

/// The most groups that a cluster may have, since every checkpoint's root carries them.
const MAX_GROUPS: usize = 1000;
/// Begins the hash of every group.
const MARK: &[u8; 16] = b"a group's grants";

fn hash_of(name: &str) -> TokenHash {
    *[*MARK, xxh3_128(name.as_bytes()).to_le_bytes()].as_flattened().first_chunk().expect("it has two halves")
}

pub(crate) fn is_group(hash: &TokenHash) -> bool {
    hash.starts_with(MARK)
}

impl Token {
    pub fn is_group(&self) -> bool {
        is_group(&self.hash)
    }

    /// Its name where tokens and groups are listed together.
    pub fn label(&self) -> String {
        if self.is_group() { format!("group {}", self.name) } else { self.name.clone() }
    }
}

impl Catalog {
    pub fn group(&self, name: &str) -> Option<Token> {
        self.token_as_listed(&hash_of(name)).filter(|it| it.name == name)
    }

    /// Whether every writer can check a batch that names this token or group.
    pub fn may_sign_with(&self, holder: &TokenHash) -> bool {
        self.level() >= if is_group(holder) { CLAIMS } else { SIGNED_BATCHES }.level()
    }

    /// Whether a batch that names this token or group may still be saved. A token loses a grant only with its database.
    pub fn lets_save(&self, holder: &TokenHash, database: DatabaseId) -> bool {
        if !is_group(holder) {
            return self.lists_token(holder);
        }
        let found = self.token_as_listed(holder).zip(self.database(database));
        found.is_some_and(|(group, database)| self.is_granted(&database.name, |it| group.may_write(it)))
    }

    /// Whether only its receiver can tell if a batch that names this may be saved at the wall time `now`. That has the issuer's
    /// token with its key and expiry, and judges the expiry of any token.
    pub fn may_have_lapsed(&self, holder: &TokenHash, now: i64) -> bool {
        let with_terms = || Token::read(TOKEN_V2, self.attachments.get(TOKEN_V2, Scope::Cluster, holder)?);
        is_group(holder) || with_terms().is_some_and(|it| it.has_expired(now))
    }

    /// In no useful order.
    pub fn groups(&self) -> impl Iterator<Item = Token> {
        self.attachments.of_type(GROUP).filter_map(|record| Token::read(record.id, &record.body))
    }

    /// The tokens and the groups.
    pub fn grantees(&self) -> impl Iterator<Item = Token> {
        self.tokens().chain(self.groups())
    }

    /// The change that gives a group these grants and no others. [`Change::RevokeToken`] removes one.
    pub fn set_group(&self, name: &str, grants: Vec<Grant>, now: i64) -> Result<Change, Refusal> {
        check_length("group", name)?;
        grants
            .iter()
            .filter_map(|it| it.database.as_deref())
            .try_for_each(|it| self.check_new_database(it))?;
        if !grants.iter().any(|grant| grant.read || grant.write) {
            return Err(Refusal::Invalid("a group must allow reading or writing some database".into()));
        } else if self.group(name).is_none() && self.attachments.of_type(GROUP).count() >= MAX_GROUPS {
            return Err(Refusal::Invalid(format!("a cluster may have {MAX_GROUPS} groups")));
        }
        let group = Token {
            name: name.into(),
            hash: hash_of(name),
            grants,
            created_at: now,
            terms: Terms::default(),
        };
        Ok(Change::Attach(group.record()))
    }
}
