//! Statements on databases and retention policies. The policy `rp` of `db` is the database `db/rp`, and `autogen` is
//! `db` itself.

use std::time::Duration;

use windlass_base::ColumnKind;
use windlass_catalog::{AUTOGEN, Catalog, Change, Database, Hint, RollupChange, family_of, policy_database};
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
    match statement {
        Manage::CreateDatabase { default_policy: None, period: None, .. } => {}
        _ => host.check_operator()?,
    }
    let attempt = async || Manager { host, catalog: &*host.catalog().await? }.run(&statement).await;
    match attempt().await {
        // Somebody else has just created it, and perhaps with the same terms. Or has dropped it.
        Err(Failure { status: 404 | 409, .. }) => attempt().await,
        outcome => outcome,
    }
}

struct Manager<'a> {
    host: &'a dyn Host,
    catalog: &'a Catalog,
}

impl Manager<'_> {
    async fn run(&self, statement: &Manage) -> Outcome<Prepared> {
        match statement {
            Manage::CreateDatabase { name, default_policy: None, period: None } => self.ensure(name).await?,
            Manage::CreateDatabase { name, default_policy, period } => {
                let policy = Policy {
                    database: self.catalog.stored_name(name).into(),
                    name: default_policy.as_deref().unwrap_or(AUTOGEN).into(),
                    period: *period,
                    is_default: true,
                };
                self.create_database(&policy).await?
            }
            Manage::DropDatabase { name } => self.host.drop_database(name).await?,
            Manage::CreatePolicy(policy) => self.create_policy(&self.with_stored_name(policy)).await?,
            Manage::AlterPolicy(policy) => self.alter_policy(&self.with_stored_name(policy)).await?,
            Manage::DropPolicy { database, name } => self.drop_policy(database, name).await?,
        }
        Ok(Prepared::Fixed(Layout::default(), None))
    }

    fn with_stored_name(&self, policy: &Policy) -> Policy {
        Policy {
            database: self.catalog.stored_name(&policy.database).into(),
            name: policy.name.clone(),
            ..*policy
        }
    }

    async fn ensure(&self, name: &str) -> Outcome<()> {
        // Its first write would create it just the same.
        self.host.check_write(self.catalog, name)?;
        let name = self.catalog.stored_name(name);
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

    /// Whether the policy is there with another period. A `CREATE` never changes that.
    fn differs(&self, policy: &Policy) -> bool {
        self.stored(policy).zip(policy.period).is_some_and(|(stored, period)| period != period_of(stored))
    }

    async fn create_database(&self, policy: &Policy) -> Outcome<()> {
        self.check(policy)?;
        // A write to a policy makes it without its database.
        let exists = self.catalog.database_named(&policy.database).is_some();
        let is_default = self.default_of(&policy.database) == policy.name && self.stored(policy).is_some();
        if self.differs(policy) || exists && !is_default {
            return Err(invalid("retention policy conflicts with an existing policy").into());
        }
        if exists { Ok(()) } else { self.apply(policy).await }
    }

    async fn create_policy(&self, policy: &Policy) -> Outcome<()> {
        self.catalog
            .database_named(&policy.database)
            .ok_or_else(|| Error::DatabaseNotFound(policy.database.clone()))?;
        self.check(policy)?;
        if self.differs(policy) {
            return Err(invalid("retention policy already exists").into());
        }
        self.apply(policy).await
    }

    async fn alter_policy(&self, policy: &Policy) -> Outcome<()> {
        self.stored(policy).ok_or_else(|| invalid(format!("retention policy not found: {}", policy.name)))?;
        self.check(policy)?;
        self.apply(policy).await
    }

    /// In one commit, so that no write finds a policy without its period, or a database without its default.
    async fn apply(&self, policy: &Policy) -> Outcome<()> {
        let (name, stored) = (policy_database(&policy.database, &policy.name), self.stored(policy));
        let mut changes =
            Vec::from_iter(stored.is_none().then(|| Change::EnsureDatabase { name: name.clone() }));
        if let Some(period) =
            policy.period.filter(|&period| period != stored.map_or(Duration::MAX, period_of))
        {
            let now = self.host.settled_time().await?;
            changes.push(match stored {
                Some(it) => {
                    Change::SetRetention { database: it.id, table: None, retention: Some(period), now }
                }
                None => Change::retention_of_created(period, now),
            });
        }
        // Once a database has a default on record, every write that relies on it reads the catalog's tail first. So it
        // is recorded with the first policy, before it is likely to change.
        let default = if policy.is_default { &policy.name } else { self.default_of(&policy.database) };
        let is_news =
            self.catalog.default_policy(&policy.database) != Some(default) && policy.name != AUTOGEN;
        if default != self.default_of(&policy.database)
            || is_news && self.catalog.check_policy(&name, true).is_ok()
        {
            match self.catalog.database_named(&policy.database) {
                Some(database) => {
                    if default != self.default_of(&policy.database) {
                        changes.extend(database.pass_limits_to(stored));
                    }
                    changes.extend((!policy.is_default).then(|| Hint::FirstDefault.on(database.id)));
                    changes.push(Change::set_default_policy(database.id, default))
                }
                None => changes.extend([
                    Change::EnsureDatabase { name: policy.database.clone() },
                    Change::default_of_created(default),
                ]),
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        // No policy may be made for a database that has been dropped meanwhile, nor a dropped one become the default.
        let found = self
            .catalog
            .database_named(&policy.database)
            .map(|it| it.id)
            .into_iter()
            .chain(stored.map(|it| it.id));
        let hints = found.map(|id| Hint::ResolvedAt { sequence: self.catalog.sequence() }.on(id));
        self.host.commit(hints.chain(changes).collect()).await
    }

    async fn drop_policy(&self, database: &str, policy: &str) -> Outcome<()> {
        if policy == AUTOGEN {
            return Err(invalid("autogen is the database itself, and cannot be dropped apart from it").into());
        }
        let name = self.catalog.resolve(database, Some(policy));
        match self.catalog.rollup_meant(database, Some(policy)) {
            Some((holder, rollup)) => {
                self.host.commit(vec![RollupChange::Destroy { id: rollup.id, until: None }.of(holder)]).await
            }
            None => {
                // Releases before 0.6.0 could leave a default whose policy is gone.
                if self.catalog.database_named(&name).is_none()
                    && self.default_of(database) == policy
                    && let Some(found) = self.catalog.database_named(database)
                {
                    self.host.commit(vec![Change::set_default_policy(found.id, AUTOGEN)]).await?;
                }
                self.host.drop_database(&name).await
            }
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
    let (catalog, base) = (databases.open(database).await?.catalog(), family_of(database));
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
    let rollups = catalog.family(base).flat_map(|holder| holder.listed_rollups().map(move |it| (holder, it)));
    let rollups = rollups.filter_map(|(holder, rollup)| {
        let (_, meant) = catalog.rollup_meant(database, Some(&rollup.terms.name))?;
        std::ptr::eq(meant, rollup).then_some((&*rollup.terms.name, holder, rollup.terms.retention))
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

/// `SHOW DATABASES`.
pub(crate) async fn databases(databases: &Databases) -> Result<Prepared> {
    let mut names = databases.readable().await?;
    names.sort_unstable();
    let rows: Vec<_> = names.iter().map(|name| vec![Value::Text(text(name))]).collect();
    let series = (!rows.is_empty()).then(|| Series::untimed(text("databases"), rows));
    Ok(Prepared::Fixed(Layout::untimed(&[("name", ColumnKind::String)]), series))
}
