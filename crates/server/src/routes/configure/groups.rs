//! Setting, listing and removing the groups by which an issuer's tokens have grants.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};
use windlass_catalog::{Change, Token};
use windlass_door::{commit, timestamp, token_time, uncommitted};

use super::tokens::{Permission, outwait_writes, permissions};
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::{Document, Parameters};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Group {
    name: String,
    permissions: Vec<Permission>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct GroupName {
    name: String,
}

pub(super) async fn set(State(server): Shared, Document(group): Document<Group>) -> ApiResult<()> {
    let (session, catalog) = server.door.fresh().await?;
    let grants = group.permissions.into_iter().flat_map(Permission::grants).collect();
    let change = catalog.set_group(&group.name, grants, token_time(&session).await);
    commit(&session, change.map_err(|it| uncommitted(it.into()))?).await?;
    let Some(former) = catalog.group(&group.name) else { return Ok(()) };
    outwait_writes(&session, &catalog, &former).await
}

pub(super) async fn list(State(server): Shared) -> ApiResult<Json<Vec<Value>>> {
    let mut groups = Vec::from_iter(server.door.fresh().await?.1.groups());
    groups.sort_by(|one, other| one.name.cmp(&other.name));
    let describe = |it: &Token| json!({"name": it.name, "permissions": permissions(it), "set_at": timestamp(it.created_at)});
    Ok(Json(groups.iter().map(describe).collect()))
}

pub(super) async fn remove(
    State(server): Shared,
    Parameters(GroupName { name }): Parameters<GroupName>,
) -> ApiResult<()> {
    let (session, catalog) = server.door.fresh().await?;
    let group =
        catalog.group(&name).ok_or_else(|| ApiError::not_found(format!("no group is named {name}")))?;
    commit(&session, Change::RevokeToken { hash: group.hash }).await?;
    outwait_writes(&session, &catalog, &group).await
}
