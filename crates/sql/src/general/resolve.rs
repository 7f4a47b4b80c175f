//! Finding what the names of a statement mean: measurements, rollups, asset tables and views, of any database.
//!
//! A view is planned by itself, in its own database, and its plan stands for its name. So nothing in the statement around it
//! can change what its names mean. Every database on the way is checked against the reader's grants.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::{DataFusionError, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableSource};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use windlass_base::{DatabaseId, HashSet, RollupId, Sequence};
use windlass_catalog::{Rollup, StoredView, TableSchema};

use super::current::{self, Query};
use super::places::{Growing, Growth, Places, Reliance, check_sets};
use super::{Names, first_plan, hints, origins, scans, series, ties};
use crate::assets::AssetSource;
use crate::home::Home;
use crate::parse::{Parsed, Survey, Tokens, with_series_named};
use crate::push::Formulas;
use crate::session::Session;
use crate::table::{PUBLIC, full_schema, is_plain_schema, named_schema};
use crate::{Error, Result, Route, guard, rollup_of, system};

/// How deep views may nest, and how many one statement may reach.
const MAX_VIEW_DEPTH: usize = 16;
const MAX_VIEWS: usize = 256;

pub(super) type Rollups = BTreeMap<(DatabaseId, RollupId), Arc<Rollup>>;

/// What a statement and its views have named.
#[derive(Default)]
pub(crate) struct Reached {
    pub(super) rollups: Rollups,
    /// The `WITH` queries and the views.
    pub(super) named: BTreeSet<String>,
}

/// The planning of one statement, with all its views.
pub(crate) struct Resolver<'a> {
    session: &'a Arc<Session>,
    pub(super) reached: Reached,
    /// The views that are being planned, the innermost last.
    within: Vec<TableReference>,
    views: usize,
    /// How a write can add columns to the views so far.
    growing: BTreeMap<TableReference, Growth>,
    /// The columns that their set operations select by name.
    listed: BTreeSet<String>,
}

/// All that the planner needs for the text of a statement or of one view.
pub(super) struct Resolved<'a> {
    pub names: Names<'a>,
    tables: Vec<Arc<TableSchema>>,
    /// What `latest` is given, if it may be meant to have a row for each field.
    by_field: Vec<(String, TableReference, scans::Source)>,
    /// How many tables it refers to, counting those in its views.
    references: usize,
    growing: Growing,
}

pub(super) struct PlannedView {
    pub plan: LogicalPlan,
    /// How many tables it refers to.
    references: usize,
    pub reliances: Vec<Reliance>,
    /// Its `latest` has a row for each field.
    pub is_by_field: bool,
}

impl<'a> Resolver<'a> {
    pub fn new(session: &'a Arc<Session>) -> Self {
        Self {
            session,
            reached: Reached::default(),
            within: Vec::new(),
            views: 0,
            growing: BTreeMap::new(),
            listed: BTreeSet::new(),
        }
    }

    pub(super) async fn resolve(&mut self, parsed: &Parsed, home: &Home) -> Result<Resolved<'a>> {
        let (session, survey) = (self.session, &parsed.survey);
        self.reached.named.extend(survey.with_queries().cloned());
        let mut wanted: Vec<_> = survey.names.iter().map(|name| (name.clone(), None)).collect();
        for text in &survey.latest {
            let name = match text.split_once(&format!(".{PUBLIC}.")) {
                Some((database, table)) if home.table(session, text).await?.is_none() => {
                    TableReference::full(database, PUBLIC, table)
                }
                _ => TableReference::bare(text.as_str()),
            };
            wanted.push((name, Some(text)));
        }
        let homes: Vec<_> =
            wanted.iter().map(|(name, _)| home.of_name(session, name)).collect::<Result<_>>()?;
        let loads = wanted.iter().zip(&homes).map(|((name, _), home)| home.table(session, name.table()));
        let tables = try_join_all(loads.collect::<Vec<_>>()).await?;

        let (mut names, mut by_field, mut weights) = (Names::new(session), Vec::new(), BTreeMap::new());
        let mut growing = Growing::default();
        for (((name, given_to_latest), home), table) in wanted.into_iter().zip(homes).zip(&tables) {
            if let Some(text) = given_to_latest {
                home.check_readable(session)?;
                let Some(table) = table else { continue };
                growing.latest.insert(text.clone(), Growth::of(table));
                let (source, name) =
                    (|| self.measurement(table, survey, None), home.full_name(PUBLIC, &table.name));
                names.latest.insert(text.clone(), current::of(name.clone(), source()?, survey, false)?);
                if survey.words.contains(current::FIELD) {
                    by_field.push((text.clone(), name, source()?));
                }
                continue;
            }
            let weight = weights.entry(name.table().to_owned()).or_insert(1);
            // A failure counts only once the planner asks, since the name may be that of a `WITH` query.
            let found = self.source(&name, &home, table.as_ref(), survey, weight).await;
            let of_view = self.growing.get(&home.full_name(PUBLIC, name.table())).cloned();
            let steady = || Some(Growth::steady(found.as_ref().ok()?.as_ref()?.schema().fields().len()));
            let growth = of_view.or(table.as_ref().map(Growth::of)).filter(|it| !it.tables.is_empty());
            if let Some(growth) = growth.or_else(steady) {
                growing.add(name.table(), growth);
            }
            names.tables.extend(found.transpose().map(|found| (name, found)));
        }
        let references = match weights.values().any(|&weight| weight > 1) {
            true => Survey::weighed(&parsed.statement, weights)?.references,
            false => survey.references,
        };
        Ok(Resolved { names, tables: tables.into_iter().flatten().collect(), by_field, references, growing })
    }

    /// For a view, it raises `weight` to the number of its references.
    async fn source(
        &mut self,
        name: &TableReference,
        home: &Home,
        table: Option<&Arc<TableSchema>>,
        survey: &Survey,
        weight: &mut usize,
    ) -> Result<Option<Arc<dyn TableSource>>> {
        let (session, schema) = (self.session, name.schema().unwrap_or(PUBLIC));
        home.check_readable(session)?;
        let rollup =
            name.schema().zip(table).map(|(schema, table)| rollup_of(&session.view.catalog(), schema, table));
        let source: Arc<dyn TableSource> = match (table, rollup.transpose()?.flatten()) {
            (Some(table), Some(rollup)) => {
                self.reached.rollups.insert((table.database, rollup.id), rollup.clone());
                Arc::new(self.measurement(table, survey, Some(rollup.id))?)
            }
            _ if !is_plain_schema(schema) => match system::table(schema, name.table(), home, session)? {
                Some(table) => provider_as_source(table),
                None => return Ok(None),
            },
            _ if let Some((since, view)) = home.database().and_then(|it| it.view(name.table())) => {
                let PlannedView { plan, references, .. } =
                    self.view(home, name.table(), &view, Some(since)).await?;
                self.reached.named.insert(name.table().into());
                *weight = references.max(*weight);
                Arc::new(Query(plan))
            }
            _ if let Some(database) = home.database()
                && let Some(table) = database.asset_table(name.table()) =>
            {
                provider_as_source(Arc::new(AssetSource::new(database, table, session.shelf()?)))
            }
            (Some(table), _) => Arc::new(self.measurement(table, survey, None)?),
            (None, _) => return Ok(None),
        };
        if home.is_own() || name.catalog().is_some_and(|catalog| catalog != crate::CATALOG) {
            return Ok(Some(source));
        }
        // The optimiser takes two scans of one name for the same rows, whichever databases they are of.
        let scan = LogicalPlanBuilder::scan(home.full_name(schema, name.table()), source, None)?;
        Ok(Some(Arc::new(Query(scan.build()?))))
    }

    fn measurement(
        &self,
        table: &Arc<TableSchema>,
        survey: &Survey,
        rollup: Option<RollupId>,
    ) -> Result<scans::Source> {
        let (session, push_down) = (self.session, self.session.route != Route::Unassisted);
        let schema = if survey.uses_every_column || !push_down {
            full_schema(table)
        } else {
            named_schema(table, survey)
        };
        guard::check_width(schema.fields().len())?;
        Ok(scans::Source {
            table: table.clone(),
            schema,
            constants: session.admitted.constants,
            push_down: push_down || rollup.is_some(),
            formulas: Formulas::at_owners_of(&*session.view, table).into(),
            rollup,
        })
    }

    /// Plans a view of `home`, which was stored at the entry `since` unless it is new.
    pub(super) fn view<'s>(
        &'s mut self,
        home: &'s Home,
        name: &'s str,
        view: &'s StoredView,
        since: Option<Sequence>,
    ) -> BoxFuture<'s, Result<PlannedView>> {
        let planning = async move {
            let full_name = home.full_name(PUBLIC, name);
            self.views += 1;
            if self.within.contains(&full_name) {
                return Err(Error::Invalid(format!("the view '{name}' refers to itself")));
            } else if self.within.len() >= MAX_VIEW_DEPTH || self.views > MAX_VIEWS {
                return Err(Error::Invalid(format!(
                    "a query may reach {MAX_VIEWS} views, nested at most {MAX_VIEW_DEPTH} deep"
                )));
            }
            self.within.push(full_name);
            let planned = self.plan_view(home, name, view, since).await;
            self.within.pop();
            planned.map_err(|error| match error {
                Error::Invalid(_) | Error::DatabaseNotFound(_) => {
                    Error::Invalid(format!("in the view '{name}': {error}"))
                }
                other => other,
            })
        };
        planning.boxed()
    }

    async fn plan_view(
        &mut self,
        home: &Home,
        name: &str,
        view: &StoredView,
        since: Option<Sequence>,
    ) -> Result<PlannedView> {
        guard::check()?;
        let parsed = Parsed::new(Tokens::new(&view.query, None)?.parse(&self.session.engine.state)?)?;
        let mut resolved = self.resolve(&parsed, home).await?;
        let may_be_by_field = !resolved.by_field.is_empty();
        let plan = resolved.plan(&parsed, home, self.session).await?;
        let is_by_field = may_be_by_field && resolved.by_field.is_empty();
        let Places { result, reliances, are_combined, listed, .. } =
            resolved.places(&parsed, view.columns.len());
        since.map_or(Ok(()), |since| ties::check(&reliances, &self.session.view.catalog(), since))?;
        self.listed.extend(listed);
        if are_combined {
            check_sets(&plan, &self.listed)?;
        }
        let may_have_grown = since.is_some() && !result.tables.is_empty();
        self.growing.insert(home.full_name(PUBLIC, name), result.unmentioned());
        Ok(PlannedView {
            plan: with_names(plan, &view.columns, may_have_grown)?,
            references: resolved.references,
            reliances,
            is_by_field,
        })
    }
}

impl Resolved<'_> {
    pub fn places(&self, parsed: &Parsed, named: usize) -> Places {
        Places::of(&parsed.statement, named, self.growing.clone())
    }

    /// What the SQL planner makes of the text.
    pub async fn plan(&mut self, parsed: &Parsed, home: &Home, session: &Session) -> Result<LogicalPlan> {
        let Parsed { statement, survey } = parsed;
        guard::claim_for_planning(statement)?;
        let mut plan: Result<_, DataFusionError> = first_plan(statement, &self.names);
        // `latest` has a row for each field only in a query that makes no sense otherwise.
        if plan.is_err() && !self.by_field.is_empty() {
            for (text, name, source) in self.by_field.drain(..) {
                self.names.latest.insert(text, current::of(name, source, survey, true)?);
            }
            plan = first_plan(statement, &self.names);
        }
        if plan.is_err()
            && let Some(named) = with_series_named(statement)
        {
            plan = first_plan(&named, &self.names).or(plan);
        }
        match plan {
            Ok(plan) => series::check_aliases(&plan, parsed, &self.names).map(|()| plan),
            Err(error) => Err(hints::explain(error, survey, &self.tables, home, session).await),
        }
    }
}

/// Gives a view's first columns these names. It must then have no name twice, so a new column is left out if its name is taken.
fn with_names(mut plan: LogicalPlan, names: &[String], may_have_grown: bool) -> Result<LogicalPlan> {
    let width = plan.schema().fields().len();
    if names.len() > width {
        return Err(Error::Invalid(format!("it names {} columns, and its query has {width}", names.len())));
    }
    let columns = plan.schema().columns();
    // A stored view had no name twice, and only a time series gains columns.
    let may_be_new = |at| may_have_grown && at >= names.len() && origins::is_of_series(&plan, at);
    let older = columns.iter().enumerate().skip(names.len()).filter(|it| !may_be_new(it.0));
    let taken = HashSet::from_iter(older.map(|it| &it.1.name).chain(names));
    let shown =
        columns.iter().enumerate().filter(|(at, column)| !(taken.contains(&column.name) && may_be_new(*at)));
    let shown = Vec::from_iter(shown.map(|(at, column)| {
        names.get(at).into_iter().fold(Expr::Column(column.clone()), |it, name| it.alias(name))
    }));
    if !names.is_empty() || shown.len() < width {
        plan = LogicalPlanBuilder::new(plan).project(shown)?.build()?;
    }
    let mut seen = HashSet::default();
    match plan.schema().fields().iter().find(|field| !seen.insert(field.name().clone())) {
        Some(field) => {
            Err(Error::Invalid(format!("it has two columns called '{}': rename or omit one", field.name())))
        }
        None => Ok(plan),
    }
}
