//! Where an upgrade stands, and the operator's orders about it.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::Uri;
use prometheus_client::metrics::family::Family;
use serde::Deserialize;
use windlass_base::Level;
use windlass_base::metrics::{Gauge, Metrics};
use windlass_catalog::{Catalog, Change, Hold, RosterEntry, records};
use windlass_cluster::{Outlook, UpgradeStatus};
use windlass_door::{commit, timestamp};
use windlass_node::Session;
use windlass_roll::{Phase, Trial};

use super::input::parameters;
use super::{Shared, cluster, holds, lowering};
use crate::api::{ClusterView, UpgradeView};
use crate::error::{ApiError, ApiResult};

const MAX_NAMED: usize = 10;

#[derive(Deserialize)]
struct Named {
    name: String,
}

#[derive(Deserialize)]
struct Target {
    /// A release, or a level.
    to: Option<String>,
}

/// Carries out an order, and answers with the cluster as it then is.
pub(super) async fn act(
    State(server): Shared,
    Path(action): Path<String>,
    uri: Uri,
) -> ApiResult<Json<ClusterView>> {
    let (session, catalog) = server.door.fresh().await?;
    let changes = match &*action {
        "hold" => vec![Change::Hold],
        "resume" => holds::resume_unnamed(&catalog),
        "finalize" => vec![finalize(&session, &catalog, parameters::<Target>(&uri)?.to)?],
        "lower" => {
            let catalog = lowering::lower(&session, &catalog, parameters(&uri)?).await?;
            return Ok(Json(cluster::describe(&server, &session, &catalog)));
        }
        "abandon" => vec![Change::Descend(lowering::abandon(&catalog)?)],
        "forget" => vec![forget(&catalog, parameters::<Named>(&uri)?.name)?],
        _ => return Err(ApiError::not_found("the actions are hold, resume, finalize and forget")),
    };
    let catalog = commit(&session, changes).await?;
    Ok(Json(cluster::describe(&server, &session, &catalog)))
}

/// The level that `to` is, or that the release of this version supports.
pub(super) fn level_meant(catalog: &Catalog, to: &str) -> ApiResult<Level> {
    let running = || catalog.roster().filter(|node| node.version == to).map(|node| node.level).min();
    let level = to.parse().ok().or_else(|| windlass_roll::level_of(to)).map(Level).or_else(running);
    level
        .ok_or_else(|| ApiError::invalid(format!("no release {to} is known: give its feature level instead")))
}

fn finalize(session: &Session, catalog: &Catalog, to: Option<String>) -> ApiResult<Change> {
    // The newest level and not the one all support, so that a mixed cluster refuses and names the laggards.
    let UpgradeStatus { committed, newest, .. } = UpgradeStatus::of(&session.log, catalog, session.soak);
    let level = to.map_or(Ok(newest), |to| level_meant(catalog, &to))?;
    if level < committed {
        return Err(ApiError::conflict(format!(
            "the cluster is already at level {committed}, above {level}"
        )));
    }
    match catalog.firm_holds().next().filter(|_| level > committed && catalog.blockers(level).is_empty()) {
        Some(Hold { name, .. }) => Err(ApiError::conflict(format!(
            "the level is under the hold `{name}`: `windlass upgrade status` says why, and `windlass upgrade resume {name}` ends it"
        ))),
        None => Ok(Change::Raise { level, despite_hold: true }),
    }
}

fn forget(catalog: &Catalog, name: String) -> ApiResult<Change> {
    match catalog.roster().find(|node| node.name == name) {
        None => Err(ApiError::not_found(format!("the cluster knows no node named {name}"))),
        Some(node) if node.departure.is_none() => {
            Err(ApiError::conflict(format!("{name} is a member: stop it first")))
        }
        Some(_) => Ok(Change::Forget { name }),
    }
}

pub(super) fn describe(session: &Session, catalog: &Catalog) -> UpgradeView {
    let UpgradeStatus { committed, supported, newest, blockers, outlook, .. } =
        UpgradeStatus::of(&session.log, catalog, session.soak);
    let mut blockers: Vec<_> = blockers.into_iter().map(|blocker| blocker.name).collect();
    blockers.sort();
    let rises_at = if let Outlook::RisesAt(time) = outlook { Some(timestamp(time)) } else { None };
    let trial = describe_trial(catalog);
    const FINALIZE: &str = "`windlass upgrade finalize` raises it now.";
    let lowering = lowering::describe(catalog);
    let (outlook, summary) = match outlook {
        _ if let Some(lowering) = &lowering => ("lowering", lowering.summary.clone()),
        Outlook::Current if trial.is_some() || catalog.hold_named(Hold::ROLL).is_some() => {
            ("current", "No node supports more than the committed level.".into())
        }
        Outlook::Current => {
            ("current", "No upgrade is in progress: every node is at the committed level.".into())
        }
        Outlook::Mixed => ("mixed", format!("Level {newest} is held back by {}.", some_of(&blockers))),
        Outlook::Held => {
            let firm = catalog.firm_holds().next();
            let way = firm
                .map_or(FINALIZE.into(), |it| format!("`windlass upgrade resume {}` ends that.", it.name));
            ("held", format!("Every node supports level {supported}, but it is on hold. {way}"))
        }
        Outlook::AwaitingOperator { absent } => (
            "awaiting_operator",
            format!(
                "Level {supported} would lock out {}, so it will not rise by itself. {FINALIZE}",
                some_of(&absent)
            ),
        ),
        Outlook::Crashed { absent } => (
            "awaiting_operator",
            format!(
                "Level {supported} will not rise by itself, since {} went down on the new release. \
                 Start each again, or retire it with `windlass upgrade forget`. {FINALIZE}",
                some_of(&absent)
            ),
        ),
        Outlook::RisesAt(time) => {
            ("soaking", format!("The level rises to {supported} at {}. {FINALIZE}", timestamp(time)))
        }
    };
    UpgradeView {
        supported_level: supported.0,
        newest_level: newest.0,
        outlook: outlook.into(),
        summary: trial.iter().fold(summary, |outlook, trial| format!("{trial} {outlook}")),
        rises_at,
        blockers,
        unlocks: records::unlocked_between(committed, newest).map(|record| record.feature.into()).collect(),
        holds: holds::describe_holds(catalog),
        roll: holds::describe_roll(session, catalog),
        lowering,
    }
}

fn describe_trial(catalog: &Catalog) -> Option<String> {
    let trial = Some(Trial::of(catalog)).filter(Trial::is_mixed)?;
    let names = |nodes: &[&RosterEntry]| some_of(&Vec::from_iter(nodes.iter().map(|node| node.name.clone())));
    let finding = match (trial.doubt(), trial.crashed()) {
        (Some(hold), _) => format!("the cluster has found fault with it: see the hold `{}`", hold.name),
        (None, crashed) if !crashed.is_empty() => format!("{} went down on it", names(&crashed)),
        (None, _) if trial.is_compared() => "the cluster has found no fault with it so far".into(),
        (None, _) => "the cluster has yet to compare it with the earlier one".into(),
    };
    Some(format!(
        "Release {} is on trial at {}, and {finding}.",
        trial.newest[0].version,
        names(&trial.newest)
    ))
}

pub(super) fn publish_metrics(metrics: &Metrics, session: &Session, catalog: &Catalog) {
    let set = |name, help, value: usize| metrics.gauge(name, help).set(value as i64);
    let (trial, roll) = (Trial::of(catalog), holds::describe_roll(session, catalog));
    let on_trial = if trial.is_mixed() { trial.newest.len() } else { 0 };
    set("nodes_on_trial", "Nodes of the newest release, while others run an earlier one", on_trial);
    let is_doubted = trial.doubt().is_some() || trial.is_mixed() && !trial.crashed().is_empty();
    set("release_doubted", "Whether the cluster has found fault with the newest release", is_doubted.into());
    set(
        "roll_restarted_nodes",
        "Nodes that the latest roll has restarted",
        roll.as_ref().map_or(0, |it| it.restarted),
    );
    lowering::publish_metrics(metrics, catalog);
    let phases = metrics.metric("roll", "1 for the phase of the latest roll", Family::<_, Gauge>::default);
    for (phase, name) in Phase::NAMED {
        phases
            .get_or_create(&[("phase", name)])
            .set(roll.as_ref().is_some_and(|it| it.phase == phase).into());
    }
}

pub(super) fn some_of(names: &[String]) -> String {
    match names.split_at_checked(MAX_NAMED) {
        Some((named, rest)) if !rest.is_empty() => format!("{} and {} more", named.join(", "), rest.len()),
        _ => names.join(", "),
    }
}
