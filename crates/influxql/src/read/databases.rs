//! Which databases and tables a statement's names mean.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::Mutex;
use windlass_catalog::{AUTOGEN, Rollup};
use windlass_quota::outside;
use windlass_sql::{Error, Result, Source, View};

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
    /// The request's `db` and `rp`.
    database: String,
    policy: Option<String>,
    views: Mutex<BTreeMap<String, Arc<dyn View>>>,
    pub replans: Replans,
}

/// A table that exists.
pub(crate) struct Found {
    view: Arc<dyn View>,
    pub name: Text,
    rollup: Option<Arc<Rollup>>,
    replans: Replans,
}

impl Found {
    pub async fn load(self) -> Result<Option<Table>> {
        let Self { view, name, rollup, replans } = self;
        let schema =
            view.table(&name).await?.filter(|table| rollup.as_ref().is_none_or(|it| it.covers(table.id)));
        Ok(schema.map(|schema| Table { view, schema, name, rollup, now: i64::MAX, replans }))
    }
}

impl Databases {
    pub fn new(source: Arc<dyn Source>, database: &str, policy: Option<&str>) -> Self {
        let policy = policy.filter(|policy| !policy.is_empty()).map(String::from);
        Self {
            source,
            database: database.into(),
            policy,
            views: Mutex::default(),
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
        let ((database, policy), mut found) = (self.qualify(measurement)?, Vec::new());
        let (views, rollup) = match self.views(database, policy, unnamed).await {
            Err(missing @ (Error::DatabaseNotFound(_) | Error::Denied(_))) => {
                let (view, rollup) = self.rollup(database, policy).await?.ok_or(missing)?;
                (vec![view], Some(rollup))
            }
            views => (views?, None),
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
                replans: self.replans.clone(),
            }));
        }
        Ok(found)
    }

    /// The rollup that a policy means, and the view of its database.
    async fn rollup(
        &self,
        database: &str,
        policy: Option<&str>,
    ) -> Result<Option<(Arc<dyn View>, Arc<Rollup>)>> {
        let name =
            policy.map_or(database.into(), |policy| windlass_catalog::policy_database(database, policy));
        let Some((base, _)) = name.split_once('/') else { return Ok(None) };
        let Some(view) = self.open_if_allowed(base).await? else { return Ok(None) };
        Ok(view.catalog().rollup_as_policy(&name).map(|(_, rollup)| (view.clone(), rollup.clone())))
    }

    async fn views(
        &self,
        database: &str,
        policy: Option<&str>,
        unnamed: Policies,
    ) -> Result<Vec<Arc<dyn View>>> {
        let of_policy = |policy: &str| windlass_catalog::policy_database(database, policy);
        if let Some(policy) = policy.filter(|policy| ![AUTOGEN, DEFAULT].contains(policy)) {
            return Ok(vec![self.open(&of_policy(policy)).await?]);
        }
        // Earlier releases stored what was written to the bucket `db/autogen` under that very name.
        let literal = format!("{database}/{}", policy.unwrap_or(AUTOGEN));
        let catalog = match self.open(database).await {
            Ok(view) => view.catalog(),
            Err(error @ (Error::DatabaseNotFound(_) | Error::Denied(_))) => {
                return self.open(&literal).await.map(|view| vec![view]).map_err(|_| error);
            }
            Err(error) => return Err(error),
        };
        let exists = |name: &str| catalog.database_named(name).is_some();
        let meant = match policy {
            Some(AUTOGEN) => AUTOGEN,
            Some(_) if exists(&literal) => DEFAULT,
            None if unnamed == Policies::All => AUTOGEN,
            _ => catalog.default_policy(database).unwrap_or(AUTOGEN),
        };
        let mut views = vec![self.open(&of_policy(meant)).await?];
        let is_all = policy.is_none() && unnamed == Policies::All;
        let others =
            catalog.policies(database).map(|(policy, other)| (policy.to_owned(), other.name.clone()));
        for (_, other) in
            others.filter(|(policy, _)| is_all || *policy == AUTOGEN && meant == AUTOGEN).collect::<Vec<_>>()
        {
            views.extend(self.open_if_allowed(&other).await?);
        }
        Ok(views)
    }

    pub async fn open(&self, database: &str) -> Result<Arc<dyn View>> {
        let mut views = self.views.lock().await;
        if !views.contains_key(database) {
            views.insert(database.into(), outside(self.source.open(database)).await?.into());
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
