//! Statements on databases and retention policies. The policy `rp` of `db` is the database `db/rp`, and `autogen` is
//! `db` itself.

use std::time::Duration;

use windlass_base::ColumnKind;
use windlass_catalog::{AUTOGEN, Catalog, Change, Database, RollupChange, policy_database};
use windlass_sql::{Error, Result};

use crate::output::{Layout, Series};
use crate::read::Databases;
use crate::syntax::{Manage, Measurement, Policy};
use crate::value::{Value, text};
use crate::{Failure, Host, Outcome, Prepared, invalid};

const HOUR: u64 = 3600;
const DAY: u64 = 24 * HOUR;

/// Carries out a statement, and gives its result.
pub(crate) async fn run(statement: Manage, host: &dyn Host) -> Outcome<Prepared> {
    match &statement {
        Manage::ShowDatabases => {}
        // Its first write would create it just the same.
        Manage::CreateDatabase { name, default_policy: None, period: None } => host.check_write(name)?,
        _ => host.check_operator()?,
    }
    let catalog = host.catalog().await?;
    let manager = Manager { host, catalog: &catalog };
    match statement {
        Manage::ShowDatabases => return Ok(manager.databases()),
        Manage::CreateDatabase { name, default_policy: None, period: None } => manager.ensure(&name).await?,
        Manage::CreateDatabase { name, default_policy, period } => {
            let policy = Policy {
                database: name,
                name: default_policy.unwrap_or(AUTOGEN.into()),
                period,
                is_default: true,
            };
            manager.create_database(policy).await?
        }
        Manage::DropDatabase { name } => {
            let policies = catalog.policies(&name).map(|(_, database)| database);
            for database in policies.chain(catalog.database_named(&name)).collect::<Vec<_>>() {
                host.commit(vec![Change::drop_database(&catalog, database.id)]).await?;
            }
        }
        Manage::CreatePolicy(policy) => manager.create_policy(policy).await?,
        Manage::AlterPolicy(policy) => manager.alter_policy(policy).await?,
        Manage::DropPolicy { database, name } => manager.drop_policy(&database, &name).await?,
    }
    Ok(Prepared::Fixed(Layout::default(), None))
}

struct Manager<'a> {
    host: &'a dyn Host,
    catalog: &'a Catalog,
}

impl Manager<'_> {
    fn databases(&self) -> Prepared {
        let mut names: Vec<_> = self.catalog.listed_databases().map(|database| &*database.name).collect();
        names.retain(|name| self.host.may_read(name));
        names.sort_unstable();
        let rows: Vec<_> = names.into_iter().map(|name| vec![Value::Text(text(name))]).collect();
        let series = (!rows.is_empty()).then(|| Series::untimed(text("databases"), rows));
        Prepared::Fixed(Layout::untimed(&[("name", ColumnKind::String)]), series)
    }

    async fn ensure(&self, name: &str) -> Outcome<()> {
        match self.catalog.database_named(name) {
            Some(_) => Ok(()),
            None => self.host.commit(vec![Change::EnsureDatabase { name: name.into() }]).await,
        }
    }

    fn stored(&self, policy: &Policy) -> Option<&Database> {
        self.catalog
            .database_named(&policy_database(&policy.database, &policy.name))
            .map(|database| &**database)
    }

    fn default_of(&self, database: &str) -> &str {
        self.catalog.default_policy(database).unwrap_or(AUTOGEN)
    }

    /// Asked first, so that a refusal leaves nothing behind.
    fn check(&self, policy: &Policy) -> Outcome<()> {
        if policy.database.contains('/') {
            return Err(invalid(format!("{} is a retention policy itself", policy.database)).into());
        }
        let name = policy_database(&policy.database, &policy.name);
        let default = policy.is_default && policy.name != self.default_of(&policy.database);
        self.catalog.check_policy(&name, default).map_err(|refusal| Failure::from(&refusal))
    }

    async fn create_database(&self, policy: Policy) -> Outcome<()> {
        self.check(&policy)?;
        let is_same = self.default_of(&policy.database) == policy.name
            && self
                .stored(&policy)
                .is_some_and(|stored| policy.period.is_none_or(|period| period == period_of(stored)));
        match self.catalog.database_named(&policy.database) {
            Some(_) if is_same => Ok(()),
            Some(_) => Err(invalid("retention policy conflicts with an existing policy").into()),
            None => {
                self.ensure(&policy.database).await?;
                self.apply(policy).await
            }
        }
    }

    async fn create_policy(&self, policy: Policy) -> Outcome<()> {
        self.catalog
            .database_named(&policy.database)
            .ok_or_else(|| Error::DatabaseNotFound(policy.database.clone()))?;
        self.check(&policy)?;
        match self.stored(&policy) {
            Some(stored) if policy.period != Some(period_of(stored)) => {
                Err(invalid("retention policy already exists").into())
            }
            _ => self.apply(policy).await,
        }
    }

    async fn alter_policy(&self, policy: Policy) -> Outcome<()> {
        self.stored(&policy)
            .ok_or_else(|| invalid(format!("retention policy not found: {}", policy.name)))?;
        self.check(&policy)?;
        self.apply(policy).await
    }

    /// Each step can be repeated, so a statement whose outcome is unknown can be sent again, as an `ALTER`.
    async fn apply(&self, policy: Policy) -> Outcome<()> {
        let name = policy_database(&policy.database, &policy.name);
        self.ensure(&name).await?;
        if let Some(period) =
            policy.period.filter(|&period| period != self.stored(&policy).map_or(Duration::MAX, period_of))
        {
            self.host.set_retention(&name, period).await?;
        }
        // Once a database has a default on record, every write that relies on it reads the catalog's tail first. So it
        // is recorded with the first policy, before it is likely to change.
        let default = if policy.is_default { &policy.name } else { self.default_of(&policy.database) };
        let is_news =
            self.catalog.default_policy(&policy.database) != Some(default) && policy.name != AUTOGEN;
        if default != self.default_of(&policy.database)
            || is_news && self.catalog.check_policy(&name, true).is_ok()
        {
            self.ensure(&policy.database).await?;
            self.set_default(&policy.database, default).await?;
        }
        Ok(())
    }

    async fn set_default(&self, database: &str, policy: &str) -> Outcome<()> {
        let catalog = self.host.catalog().await?;
        let found =
            catalog.database_named(database).ok_or_else(|| Error::DatabaseNotFound(database.into()))?;
        self.host.commit(vec![Change::set_default_policy(found.id, policy)]).await
    }

    async fn drop_policy(&self, database: &str, policy: &str) -> Outcome<()> {
        if policy == AUTOGEN {
            return Err(invalid("autogen is the database itself, and cannot be dropped apart from it").into());
        } else if let Some((found, rollup)) =
            self.catalog.rollup_as_policy(&policy_database(database, policy))
        {
            return self
                .host
                .commit(vec![RollupChange::Destroy { id: rollup.id, until: None }.of(found)])
                .await;
        } else if self.default_of(database) == policy {
            self.set_default(database, AUTOGEN).await?;
        }
        match self.catalog.database_named(&policy_database(database, policy)) {
            Some(stored) => self.host.commit(vec![Change::drop_database(self.catalog, stored.id)]).await,
            None => Ok(()),
        }
    }
}

fn period_of(database: &Database) -> Duration {
    database.shown_retention().unwrap_or(Duration::MAX)
}

/// `SHOW RETENTION POLICIES`, of those that the caller may read.
pub(crate) async fn policies(database: Option<String>, databases: &Databases) -> Result<Prepared> {
    let named = Measurement { database, ..Measurement::default() };
    let database = databases.qualify(&named)?.0;
    let (catalog, base) =
        (databases.open(database).await?.catalog(), database.split('/').next().unwrap_or(database));
    // A request for `db/rp` reads that policy unless it names another.
    let default = database
        .split_once('/')
        .map(|(_, policy)| policy)
        .or(catalog.default_policy(base))
        .unwrap_or(AUTOGEN);
    let autogen = catalog.database_named(base).map(|stored| (AUTOGEN, stored));
    let others = catalog.policies(base).filter(|(policy, _)| *policy != AUTOGEN || autogen.is_none());
    let stored =
        autogen.into_iter().chain(others).map(|(policy, stored)| (policy, stored, stored.shown_retention()));
    let rollups = autogen.into_iter().flat_map(|(_, base)| {
        base.listed_rollups().map(move |rollup| (&*rollup.terms.name, base, rollup.terms.retention))
    });
    let mut rows = Vec::new();
    for (policy, stored, period) in stored.chain(rollups).collect::<Vec<_>>() {
        if databases.open_if_allowed(&stored.name).await?.is_some() {
            let seconds = period.map_or(0, |period| period.as_secs());
            // What InfluxDB 1 would choose. It means nothing here.
            let group = if seconds == 0 || seconds >= 180 * DAY {
                7 * DAY
            } else if seconds >= 2 * DAY {
                DAY
            } else {
                HOUR
            };
            let texts = [policy.into(), go_duration(seconds), go_duration(group)]
                .map(|shown| Value::Text(shown.into()));
            rows.push([&texts[..], &[Value::Integer(1), Value::Boolean(policy == default)]].concat());
        }
    }
    use ColumnKind::{Boolean, Integer, String};
    let columns = [
        ("name", String),
        ("duration", String),
        ("shardGroupDuration", String),
        ("replicaN", Integer),
        ("default", Boolean),
    ];
    Ok(Prepared::Fixed(
        Layout::untimed(&columns),
        (!rows.is_empty()).then(|| Series::untimed(text(""), rows)),
    ))
}

fn go_duration(seconds: u64) -> String {
    match (seconds / HOUR, seconds / 60 % 60, seconds % 60) {
        (0, 0, seconds) => format!("{seconds}s"),
        (0, minutes, seconds) => format!("{minutes}m{seconds}s"),
        (hours, minutes, seconds) => format!("{hours}h{minutes}m{seconds}s"),
    }
}
