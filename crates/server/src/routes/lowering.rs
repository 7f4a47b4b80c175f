//! Lowering the level: the operator's orders, and how far it has come.

use std::time::Duration;

use serde::Deserialize;
use tokio::time::{sleep, timeout};
use windlass_base::Level;
use windlass_base::metrics::Metrics;
use windlass_catalog::{Catalog, DescentStep, Left, Scope};
use windlass_cluster::Membership;
use windlass_door::{commit, patiently};
use windlass_node::Session;
use windlass_sql::newer_feature_of;

use super::upgrade::{level_meant, some_of};
use crate::api::{LeftView, LoweringView};
use crate::error::{ApiError, ApiResult};

/// How long an answer waits for the base, which takes a rewrite and a copy of the checkpoint.
const BASE_PATIENCE: Duration = Duration::from_secs(20);
const BASE_POLL: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
pub(super) struct Order {
    /// A release, or a level.
    to: String,
    /// `false` only follows a lowering, so that asking cannot begin one anew that somebody has abandoned.
    begin: Option<bool>,
}

/// Gives a catalog in which the lowering is under way, or else one that the release can join. It may be repeated.
pub(super) async fn lower(session: &Session, catalog: &Catalog, order: Order) -> ApiResult<Catalog> {
    let (level, Order { to, begin }) = (level_meant(catalog, &order.to)?, order);
    Membership::check_way_back(&to, level).map_err(ApiError::conflict)?;
    let catalog = match level < catalog.committed_level() && level != catalog.level() {
        true if begin == Some(false) => return Err(ApiError::conflict("the lowering has been abandoned")),
        true => {
            check_views(catalog, level)?;
            Catalog::clone(&*commit(session, DescentStep::Begin { to: level }).await?)
        }
        false => catalog.clone(),
    };
    let stored = async {
        while catalog.descent().is_none() && !patiently(session.settle_lowering()).await? {
            sleep(BASE_POLL).await;
        }
        Ok(catalog)
    };
    let late =
        "the level is lowered, but the catalog's base is still being stored: ask again before you go back";
    timeout(BASE_PATIENCE, stored).await.unwrap_or_else(|_| Err(ApiError::unknown_outcome(late)))
}

/// The catalog does not know what their SQL needs. Those of a dropped database can come back.
fn check_views(catalog: &Catalog, to: Level) -> ApiResult<()> {
    for database in catalog.databases() {
        for name in database.view_names() {
            let needs = database.view(name).and_then(|(_, view)| newer_feature_of(&view.query));
            if let Some((feature, _)) = needs.filter(|it| to < it.1) {
                let database =
                    catalog.hidden(Scope::Database(database.id)).map_or(&database.name, |it| &it.name);
                return Err(ApiError::invalid(format!(
                    "the level cannot fall to {to}: that release lacks {feature}, so replace or drop the view '{name}' of '{database}'"
                )));
            }
        }
    }
    Ok(())
}

pub(super) fn abandon(catalog: &Catalog) -> ApiResult<DescentStep> {
    let none = "no lowering is under way; `windlass upgrade finalize` raises a level that has fallen";
    Ok(DescentStep::Abandon { since: catalog.descent().ok_or_else(|| ApiError::conflict(none))?.since })
}

pub(super) fn describe(catalog: &Catalog) -> Option<LoweringView> {
    let (descent, left) = (catalog.descent()?, catalog.left_to_undo());
    let busy = catalog
        .members()
        .filter(|it| catalog.descent_report(it.incarnation).is_none_or(|it| !it.left.is_empty()));
    let mut busy: Vec<_> = busy.map(|member| member.name.clone()).collect();
    busy.sort();
    let mut summary = format!("The level is being lowered to {}.", descent.to);
    if !left.is_empty() {
        summary += &format!(" Left: {}.", Vec::from_iter(left.iter().map(Left::to_string)).join("; "));
    }
    if !busy.is_empty() {
        summary += &format!(" Waiting for {}.", some_of(&busy));
    }
    let left = left.into_iter().map(|Left { what, count, bytes }| LeftView { what, count, bytes }).collect();
    Some(LoweringView { to_level: descent.to.0, since: descent.since.0, left, waiting_for: busy, summary })
}

pub(super) fn publish_metrics(metrics: &Metrics, catalog: &Catalog) {
    let set = |name, help, value: u64| metrics.gauge(name, help).set(value as i64);
    let left = catalog.left_to_undo();
    set(
        "write_level",
        "The level up to which formats are written: lower during a lowering",
        catalog.level().into(),
    );
    set("lowering_left", "Things that a lowering still waits for", left.iter().map(|it| it.count).sum());
    set(
        "lowering_left_bytes",
        "Bytes that a lowering has still to rewrite",
        left.iter().map(|it| it.bytes).sum(),
    );
}
