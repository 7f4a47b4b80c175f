//! Which databases and tables a statement's names mean.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::sync::Mutex;
use windlass_catalog::{AUTOGEN, Catalog, Rollup, Scope, family_of, policy_database};
use windlass_quota::outside;
use windlass_sql::{Error, Job, Result, Source, View};

use super::{Replans, Table};
use crate::invalid;
use crate::syntax::{Measurement, Pattern};
use crate::value::{Text, text};

/// What Grafana calls the default policy. It is also a lawful name for one, which then comes first.
const DEFAULT: &str = "default";

/// Which retention policies are meant where none is named.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Policies {
    Default,
    All,
}

/// One statement's views of the databases that it names.
pub(crate) struct Databases {
    source: Arc<dyn Source>,
    /// The same, filing the statement under each database that it opens.
    filing: Arc<dyn Source>,
    /// The request's `db` and `rp`.
    database: String,
    policy: Option<String>,
    views: Mutex<BTreeMap<String, Arc<dyn View>>>,
    /// The tables that have been loaded, for whoever outlasts the reading.
    pub loaded: Arc<Mutex<BTreeSet<Scope>>>,
    pub replans: Replans,
}

/// A table that exists.
#[derive(Clone)]
pub(crate) struct Found {
    view: Arc<dyn View>,
    pub name: Text,
    rollup: Option<Arc<Rollup>>,
    loaded: Arc<Mutex<BTreeSet<Scope>>>,
    replans: Replans,
}

impl Found {
    pub async fn was_edited(&self) -> Result<bool> {
        self.view.was_edited(&self.name).await
    }

    pub async fn load(self) -> Result<Option<Table>> {
        let Self { view, name, rollup, loaded, replans } = self;
        let schema =
            view.table(&name).await?.filter(|table| rollup.as_ref().is_none_or(|it| it.covers(table.id)));
        loaded.lock().await.extend(schema.as_ref().map(|it| Scope::Table(it.database, it.id)));
        Ok(schema.map(|schema| Table {
            view,
            schema,
            name,
            rollup,
            now: i64::MAX,
            sought: Arc::default(),
            replans,
        }))
    }
}

impl Databases {
    pub fn new(job: &Job, source: Arc<dyn Source>, database: &str, policy: Option<&str>) -> Self {
        let policy = policy.filter(|policy| !policy.is_empty()).map(String::from);
        Self {
            filing: job.reading(source.clone()),
            source,
            database: database.into(),
            policy,
            views: Mutex::default(),
            loaded: Arc::default(),
            replans: Replans::default(),
        }
    }

    /// The database and policy of `measurement`, as far as the request fills them in.
    pub fn qualify<'a>(&'a self, measurement: &'a Measurement) -> Result<(&'a str, Option<&'a str>)> {
        let database = measurement.database.as_deref().unwrap_or(&self.database);
        let policy = measurement.policy.as_deref().or(self.policy.as_deref());
        if database.is_empty() { Err(invalid("database name required")) } else { Ok((database, policy)) }
    }

    pub async fn find(&self, measurement: &Measurement, unnamed: Policies) -> Result<Vec<Found>> {
        let (database, policy) = self.qualify(measurement)?;
        let mut catalog = self.catalog(database, policy).await?;
        loop {
            let refusal = match self.find_by(&catalog, measurement, unnamed).await {
                Err(refusal @ (Error::Denied(_) | Error::DatabaseNotFound(_))) => refusal,
                found => return found,
            };
            // The default may have been dropped, or have changed, and a grant on the database covers only the present one.
            let Ok(view) = outside(self.source.open(database)).await else { return Err(refusal) };
            let resolved_at = std::mem::replace(&mut catalog, view.catalog()).sequence();
            catalog
                .database_meant(database)
                .filter(|it| it.terms_changed_since(resolved_at))
                .ok_or(refusal)?;
        }
    }

    async fn find_by(
        &self,
        catalog: &Catalog,
        measurement: &Measurement,
        unnamed: Policies,
    ) -> Result<Vec<Found>> {
        let ((database, policy), mut found) = (self.qualify(measurement)?, Vec::new());
        let is_lawful = |policy: &&str| {
            *policy != DEFAULT || catalog.database_named(&policy_database(database, policy)).is_some()
        };
        let policy = policy.filter(is_lawful);
        let (views, rollup) = match catalog.rollup_meant(database, policy) {
            Some((holder, rollup)) => (vec![self.open(&holder.name).await?], Some(rollup.clone())),
            // The request's `rp` does not narrow these: a client that is set to a policy sends it with everything.
            None if unnamed == Policies::All && measurement.policy.is_none() => {
                let others = catalog.policies(database).map(|(_, policy)| policy.name.to_string());
                (self.open_some(catalog.stored_name(database), others.collect()).await?, None)
            }
            None => {
                let name = catalog.resolve(database, policy);
                // Up to release 0.3.0, what was written to the bucket `db/autogen` was stored under that very name.
                let apart = catalog.policies(&name).filter(|(policy, _)| *policy == AUTOGEN);
                (self.open_some(&name, apart.map(|(_, it)| it.name.to_string()).collect()).await?, None)
            }
        };
        for view in views {
            let names: Vec<_> = match &measurement.name {
                Pattern::Name(name) => view.table(name).await?.map(|_| name.clone()).into_iter().collect(),
                many => view
                    .table_names()
                    .await?
                    .iter()
                    .filter(|name| many.matches(name))
                    .map(|name| text(name))
                    .collect(),
            };
            found.extend(names.into_iter().map(|name| Found {
                view: view.clone(),
                name,
                rollup: rollup.clone(),
                loaded: self.loaded.clone(),
                replans: self.replans.clone(),
            }));
        }
        Ok(found)
    }

    /// A catalog by which to resolve these names. It comes with the view of any database among them that the caller
    /// may read.
    async fn catalog(&self, database: &str, policy: Option<&str>) -> Result<Arc<Catalog>> {
        let named = policy.map_or(database.into(), |policy| policy_database(database, policy));
        let (family, apart) = (family_of(database), format!("{}/{AUTOGEN}", family_of(database)));
        let likeliest = if policy == Some(DEFAULT) { database } else { &named };
        let error = match self.open(likeliest).await {
            Err(error @ (Error::Denied(_) | Error::DatabaseNotFound(_))) => error,
            opened => return Ok(opened?.catalog()),
        };
        for other in [database, &named, family, &apart].into_iter().filter(|&other| other != likeliest) {
            if let Some(view) = self.open_if_allowed(other).await? {
                return Ok(view.catalog());
            }
        }
        Err(error)
    }

    /// Those of these databases that the caller may read. If there is none, the error is that of the first.
    async fn open_some(&self, first: &str, others: Vec<String>) -> Result<Vec<Arc<dyn View>>> {
        let mut views = Vec::new();
        for other in &others {
            views.extend(self.open_if_allowed(other).await?);
        }
        match self.open(first).await {
            Err(Error::Denied(_) | Error::DatabaseNotFound(_)) if !views.is_empty() => {}
            opened => views.insert(0, opened?),
        }
        Ok(views)
    }

    pub async fn readable(&self) -> Result<Vec<Arc<str>>> {
        outside(self.source.databases()).await
    }

    pub async fn open(&self, database: &str) -> Result<Arc<dyn View>> {
        let mut views = self.views.lock().await;
        if !views.contains_key(database) {
            let allowed = outside(self.filing.open(database)).await?;
            let id_in = |view: &dyn View| view.catalog().database_meant(database).map(|it| it.id);
            let view = match views.values().next().and_then(|it| it.beside(database)).transpose()? {
                Some(view) if id_in(&*view) == id_in(&*allowed) => view,
                Some(_) => {
                    return Err(Error::Unavailable(format!("{database} was dropped while the query ran")));
                }
                None => allowed,
            };
            views.insert(database.into(), view.into());
        }
        Ok(views[database].clone())
    }

    pub async fn open_if_allowed(&self, database: &str) -> Result<Option<Arc<dyn View>>> {
        match self.open(database).await {
            Err(Error::Denied(_) | Error::DatabaseNotFound(_)) => Ok(None),
            opened => opened.map(Some),
        }
    }
}
