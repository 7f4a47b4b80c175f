//! A token, and what one statement has opened by it.
//!
//! A grant can be lost, and a name can pass to another database, at any moment between a statement's beginning and its last
//! row or its commit. So each database is noted when it is opened, and each later step confirms them all.

use std::cell::OnceCell;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use windlass_base::DatabaseId;
use windlass_catalog::{Catalog, Token, TokenHash};

use crate::{Error, Result};

/// Clones share their notes.
#[derive(Clone, Debug)]
pub struct Permit {
    token: Arc<Token>,
    member: Option<Member>,
    /// `None` for that of a connection, which outlives the loss of any grant.
    opened: Option<Arc<Mutex<Vec<Opened>>>>,
}

/// What an issuer's token rests on. The catalog does not list such a token.
#[derive(Clone, Debug)]
struct Member {
    /// It has the grants of those that it names.
    groups: Arc<[String]>,
    /// Of the key that signed it.
    is_withdrawn: Arc<AtomicBool>,
}

#[derive(Debug, PartialEq)]
struct Opened {
    name: String,
    /// `None` for one that is to be created.
    id: Option<DatabaseId>,
    access: Access,
}

#[derive(Debug, PartialEq)]
enum Access {
    /// It lasts as long as the grant on this name. So a policy that was opened as the default need not stay that.
    Read {
        grant: String,
    },
    Write,
}

impl Permit {
    pub fn new(token: Token) -> Self {
        Self { token: token.into(), member: None, opened: None }
    }

    /// That of somebody who has signed on with an issuer's token.
    pub fn of_member(token: Token, groups: Arc<[String]>, is_withdrawn: Arc<AtomicBool>) -> Self {
        Self { member: Some(Member { groups, is_withdrawn }), ..Self::new(token) }
    }

    /// The hash by which other nodes can find the token, unless it is an issuer's.
    pub fn listed_hash(&self) -> Option<TokenHash> {
        self.member.is_none().then_some(self.hash)
    }

    /// Whether the issuer has withdrawn the key that signed it.
    pub fn is_withdrawn(&self) -> bool {
        self.member.as_ref().is_some_and(|it| it.is_withdrawn.load(Relaxed))
    }

    /// The hash of the token, or of a group that lets its bearer write to this database.
    pub fn holder(&self, catalog: &Catalog, database: &str) -> Option<TokenHash> {
        let Some(Member { groups, .. }) = &self.member else { return Some(self.hash) };
        let mut groups = groups.iter().filter_map(|name| catalog.group(name));
        groups.find(|group| catalog.is_granted(database, |it| group.may_write(it))).map(|it| it.hash)
    }

    /// One of the same token, under which nothing is open yet.
    #[must_use]
    pub fn for_statement(&self) -> Self {
        Self { token: self.token.clone(), member: self.member.clone(), opened: Some(Arc::default()) }
    }

    /// [`Self::for_statement`], unless it is a statement's already.
    #[must_use]
    pub fn into_statements(self) -> Self {
        if self.opened.is_some() { self } else { self.for_statement() }
    }

    /// Notes that the database which `name` means in `catalog` is read, if `catalog` allows that.
    pub fn read(&self, catalog: &Catalog, name: &str) -> Result<()> {
        let (token, grant) = (self.token_in(catalog)?, OnceCell::new());
        catalog.is_granted(name, |it| token.may_read(it) && grant.set(it.to_owned()).is_ok());
        let grant = grant.into_inner().ok_or_else(|| self.denied("read", name))?;
        self.note(catalog, name, Access::Read { grant });
        Ok(())
    }

    /// The same, for one that is to be changed.
    pub fn write(&self, catalog: &Catalog, name: &str) -> Result<()> {
        let token = self.token_in(catalog)?;
        if !catalog.is_granted(name, |it| token.may_write(it)) {
            return Err(self.denied("write to", name));
        }
        self.note(catalog, name, Access::Write);
        Ok(())
    }

    /// Notes every grant to read, for a listing that shows something of each database which the token may read.
    pub fn list(&self, catalog: &Catalog) -> Result<()> {
        let grants = self.token_in(catalog)?.grants.into_iter().filter(|it| it.read);
        for name in grants.filter_map(|it| it.database) {
            self.note(catalog, &name, Access::Read { grant: name.clone() });
        }
        Ok(())
    }

    /// The token as `catalog` has it, if it still may do there all that was noted.
    pub fn confirm(&self, catalog: &Catalog) -> Result<Token> {
        let (token, opened) = (self.token_in(catalog)?, self.opened.as_ref().map(|it| it.lock()));
        for Opened { name, id, access } in opened.iter().flat_map(|it| it.iter()) {
            let listed = id.and_then(|id| catalog.database(id)).filter(|it| !it.is_hidden());
            let name_now = listed.map_or(name.as_str(), |it| &it.name);
            let (holds, action) = match access {
                Access::Read { grant } if name_now == name => (token.may_read(grant), "read"),
                Access::Read { .. } => (catalog.is_granted(name_now, |it| token.may_read(it)), "read"),
                Access::Write => (catalog.is_granted(name_now, |it| token.may_write(it)), "write to"),
            };
            if !holds {
                return Err(self.denied(action, name));
            }
        }
        Ok(token)
    }

    fn note(&self, catalog: &Catalog, name: &str, access: Access) {
        let Some(mut opened) = self.opened.as_ref().map(|it| it.lock()) else { return };
        let id = catalog.database_meant(name).map(|it| it.id);
        let new = Opened { name: catalog.stored_name(name).into(), id, access };
        if !opened.contains(&new) {
            opened.push(new);
        }
    }

    pub(crate) fn token_in(&self, catalog: &Catalog) -> Result<Token> {
        if let Some(Member { groups, is_withdrawn }) = &self.member {
            if is_withdrawn.load(Relaxed) {
                return Err(Error::Unauthenticated(
                    "the issuer has withdrawn the key that signed the token".into(),
                ));
            }
            let grants =
                groups.iter().filter_map(|name| catalog.group(name)).flat_map(|it| it.grants).collect();
            return Ok(Token { grants, ..Token::clone(self) });
        }
        let revoked = || Error::Unauthenticated("the token is not valid for this cluster".into());
        catalog.token(&self.hash).ok_or_else(revoked)
    }

    fn denied(&self, action: &str, database: &str) -> Error {
        Error::Denied(format!("the token {} may not {action} the database {database}", self.name))
    }
}

/// The token as it was found. Its grants may have changed since.
impl Deref for Permit {
    type Target = Token;

    fn deref(&self) -> &Token {
        &self.token
    }
}
