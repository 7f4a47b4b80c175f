//! Named holds on the level, and the state that `windlass upgrade roll` keeps here.

use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::Value;
use windlass_catalog::{Catalog, Change, Hold, MAX_HOLDS, MAX_NAME_BYTES};
use windlass_door::{Caller, commit, commit_unsigned, timestamp};
use windlass_node::Session;
use windlass_roll::{Phase, Roll, numbers};

use super::input::{Document, Parameters};
use super::{Shared, cluster};
use crate::Server;
use crate::api::{ClusterView, HoldView, RollView};
use crate::error::{ApiError, ApiResult};

const MAX_REASON_BYTES: usize = 1024;
const RESERVED: [&str; 4] = [Hold::ROLL, Hold::FIGURES, Hold::ANSWERS, Hold::UNNAMED];

#[derive(Deserialize)]
pub(super) struct Named {
    name: String,
    #[serde(default)]
    reason: String,
}

#[derive(Deserialize)]
pub(super) struct Follows {
    /// The driver of the roll that the sender takes to be the latest. Empty if it knows of none.
    follows: String,
}

fn new_hold(server: &Server, caller: &Caller, name: &str, reason: &str) -> Change {
    let owner = if let Caller::Scoped(token) = caller { &token.name } else { "the operator" };
    Hold::new(name, owner, reason, server.door.env.wall_nanos() / 1_000_000_000).put()
}

fn stored_roll(catalog: &Catalog) -> Option<Roll> {
    serde_json::from_slice(catalog.roll()?).ok()
}

/// Release 0.5.0 may have left a named hold in place of the unnamed one, which earlier releases would not honour.
fn restore_unnamed(catalog: &Catalog) -> impl Iterator<Item = Change> {
    catalog.hold_named(Hold::UNNAMED).into_iter().flat_map(|_| [Change::Hold, Hold::end(Hold::UNNAMED)])
}

pub(super) fn resume_unnamed(catalog: &Catalog) -> Vec<Change> {
    let stand_in = catalog.hold_named(Hold::UNNAMED).map(|_| Hold::end(Hold::UNNAMED));
    [Change::Resume].into_iter().chain(stand_in).collect()
}

pub(super) async fn put(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Parameters(Named { name, reason }): Parameters<Named>,
) -> ApiResult<Json<ClusterView>> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if !(1..=MAX_NAME_BYTES).contains(&name.len())
        || !name.bytes().all(is_plain)
        || RESERVED.contains(&&*name)
    {
        return Err(ApiError::invalid(format!(
            "a hold's name takes 1 to {MAX_NAME_BYTES} letters, digits, dots, hyphens or underscores, and is none of {}",
            RESERVED.join(", ")
        )));
    }
    if reason.len() > MAX_REASON_BYTES || reason.contains(char::is_control) {
        return Err(ApiError::invalid(format!("a reason is one line of at most {MAX_REASON_BYTES} bytes")));
    }
    let (session, catalog) = server.door.fresh().await?;
    if catalog.holds().filter(|hold| hold.name != name).count() >= MAX_HOLDS {
        return Err(ApiError::invalid(format!("there may be at most {MAX_HOLDS} holds")));
    }
    let catalog = commit(&session, new_hold(&server, &caller, &name, &reason)).await?;
    Ok(Json(cluster::describe(&server, &session, &catalog)))
}

/// Ending a roll's hold ends the roll, and its command stops at its next step.
pub(super) async fn end(
    State(server): Shared,
    Parameters(Named { name, .. }): Parameters<Named>,
) -> ApiResult<Json<ClusterView>> {
    let (session, catalog) = server.door.fresh().await?;
    let mut changes = Vec::from_iter(catalog.hold_named(&name).map(|_| Hold::end(&name)));
    // A roll back has no hold, but is abandoned in the same way.
    let is_rolling_back = stored_roll(&catalog).is_some_and(|roll| roll.phase == Phase::RollingBack);
    if name == Hold::ROLL && (is_rolling_back || !changes.is_empty()) {
        changes.push(Change::set_roll(None));
        let cordoned = stored_roll(&catalog).map(|roll| roll.cordoned).unwrap_or_default();
        let left = catalog.cordons().filter(|place| cordoned.iter().any(|it| it == place));
        changes.extend(left.map(|name| Change::cordon(name, false)));
        changes.extend(restore_unnamed(&catalog));
    }
    if changes.is_empty() {
        return Err(ApiError::not_found(format!("there is no hold named {name}")));
    }
    let catalog = commit(&session, changes).await?;
    Ok(Json(cluster::describe(&server, &session, &catalog)))
}

pub(super) async fn roll(State(server): Shared) -> ApiResult<Json<Option<Value>>> {
    let (_, catalog) = server.door.fresh().await?;
    Ok(Json(catalog.roll().and_then(|json| serde_json::from_slice(json).ok())))
}

/// The body is kept whole, since it may come from a later release. The holds change in the same commit.
///
/// The unnamed hold never ends here, even for a command of 0.5.0 that set it: the operator may have set it too.
pub(super) async fn save_roll(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Parameters(Follows { follows }): Parameters<Follows>,
    Document(body): Document<Value>,
) -> ApiResult<()> {
    let roll = Roll::deserialize(&body).map_err(ApiError::invalid)?;
    let (session, catalog) = server.door.fresh().await?;
    let stored = stored_roll(&catalog);
    let driver = stored.as_ref().map_or("", |it| &it.driver);
    if driver != follows && driver != roll.driver {
        return Err(ApiError::conflict("another command has taken the roll over, or it was ended"));
    }
    let mut changes = vec![Change::set_roll(Some(body.to_string().into_bytes()))];
    match (roll.holds_level(), catalog.hold_named(Hold::ROLL)) {
        (true, None) => changes.push(new_hold(&server, &caller, Hold::ROLL, "")),
        (false, Some(_)) => changes.push(Hold::end(Hold::ROLL)),
        _ => {}
    }
    let is_news = stored.as_ref().is_none_or(|it| (it.phase, &it.driver) != (roll.phase, &roll.driver));
    let mut newer = catalog.members().filter(|member| member.level > catalog.committed_level());
    let is_replaced = !roll.holds_level()
        && numbers(&roll.to) <= numbers(&roll.from)
        && newer.all(|member| roll.restarting.contains(&member.name));
    if is_replaced || (is_news && roll.phase == Phase::Passed && roll.was_compared) {
        // The release that the nodes judged is leaving its last nodes, or has now been judged in full.
        let judged =
            [Hold::FIGURES, Hold::ANSWERS].into_iter().filter(|name| catalog.hold_named(name).is_some());
        changes.extend(judged.map(Hold::end));
    }
    changes.extend(restore_unnamed(&catalog));
    match is_news {
        true => Ok(commit(&session, changes).await.map(drop)?),
        // Mere progress is kept out of the audit trail.
        false => Ok(commit_unsigned(&session, changes).await.map(drop)?),
    }
}

pub(super) fn describe_holds(catalog: &Catalog) -> Vec<HoldView> {
    let view = |Hold { name, owner, reason, since }| HoldView {
        name,
        owner,
        reason,
        since: timestamp(since.saturating_mul(1_000_000_000)),
    };
    catalog.holds().map(view).collect()
}

pub(super) fn describe_roll(session: &Session, catalog: &Catalog) -> Option<RollView> {
    let (then, wall_nanos) = session.log.members_changed_at();
    let roll = stored_roll(catalog)?.as_of(wall_nanos / 1_000_000_000 + then.elapsed().as_secs() as i64);
    Some(RollView {
        phase: roll.phase,
        summary: roll.summary(),
        restarted: roll.restarted(),
        nodes: roll.fleet,
        restarting: roll.restarting,
        evidence: roll.evidence,
    })
}
