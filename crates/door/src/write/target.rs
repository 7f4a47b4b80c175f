//! What a write's names for a database and a retention policy mean.

use windlass_base::DatabaseId;
use windlass_catalog::{Catalog, Refusal};

use crate::{Caller, Door, Error, Result, patiently};

/// Which policy a write names.
#[derive(Clone, Copy)]
pub enum Policy<'a> {
    /// Its API has only the names of databases.
    InName,
    Default,
    Named(&'a str),
}

impl<'a> Policy<'a> {
    pub fn of(rp: Option<&'a str>) -> Self {
        rp.filter(|name| !name.is_empty()).map_or(Self::Default, Self::Named)
    }
}

/// The database that a write goes to, if the caller may write there, and its ID if it exists.
pub async fn write_target(
    door: &Door,
    caller: &Caller,
    database: &str,
    policy: Policy<'_>,
) -> Result<(String, Option<DatabaseId>)> {
    let resolve = |catalog: &Catalog| match policy {
        Policy::InName => catalog.stored_name(database).into(),
        Policy::Default => catalog.resolve(database, None),
        Policy::Named(policy) => catalog.resolve(database, Some(policy)),
    };
    let session = door.open_session().await?;
    let mut catalog = session.log.current();
    let mut name = resolve(&catalog);
    // Another node may just have made this database, or changed its default.
    let has_default = matches!(policy, Policy::Default) && catalog.default_policy(database).is_some();
    if has_default || catalog.database_named(&name).is_none() {
        catalog = door.fresh().await?.1;
        if has_default {
            let announced = catalog.announced_defaults(database);
            if !announced.is_empty() {
                catalog = patiently(async { Ok(session.log.outwait(&announced).await) }).await?;
            }
        }
        name = resolve(&catalog);
    }
    caller.confirm(&session, &catalog)?.check_write(&name)?;
    let id = catalog.database_named(&name).map(|it| it.id);
    match catalog.check_new_database(&name) {
        Err(gate @ Refusal::Gated(_)) => Err(Error::unavailable(gate)),
        checked => checked.map(|()| (name, id)).map_err(Error::invalid),
    }
}
