//! Taking all work off a zone or a node, and giving it back.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use windlass_catalog::Change;
use windlass_door::commit;

use super::Shared;
use super::input::Parameters;
use crate::api::CordonView;
use crate::error::{ApiError, ApiResult};

#[derive(Deserialize)]
pub(super) struct Place {
    name: String,
}

/// It may be repeated, and answers with the work that is still there.
pub(super) async fn put(
    State(server): Shared,
    Parameters(Place { name }): Parameters<Place>,
) -> ApiResult<Json<CordonView>> {
    let (session, mut catalog) = server.door.fresh().await?;
    if !catalog.cordons().any(|it| it == name) {
        if !catalog.roster().any(|it| catalog.is_in(&it.name, &name)) {
            return Err(ApiError::not_found(format!("no node or zone is called '{name}'")));
        }
        catalog = commit(&session, vec![Change::cordon(&name, true)]).await?;
    }
    let members: Vec<_> = catalog.members().filter(|it| catalog.is_in(&it.name, &name)).collect();
    let is_inside = |id| members.iter().any(|it| it.incarnation == id);
    let too_old = || {
        ApiError::conflict(format!(
            "'{name}' is cordoned, but a store process runs a release before 0.8.0, whose leaders stay where they are; upgrade the store"
        ))
    };
    Ok(Json(CordonView {
        nodes: members.iter().map(|it| it.name.clone()).collect(),
        shards: catalog.shards().filter(|it| it.owner.is_some_and(is_inside)).count(),
        streams: catalog.streams().filter(|it| is_inside(it.writer())).count(),
        store_leads: catalog.is_zone(&name)
            && !server.door.node.bucket().spare_zone(&name).await.ok_or_else(too_old)?,
    }))
}

pub(super) async fn end(
    State(server): Shared,
    Parameters(Place { name }): Parameters<Place>,
) -> ApiResult<()> {
    let (session, catalog) = server.door.fresh().await?;
    let is_cordoned = |place: &str| catalog.cordons().any(|it| it == place);
    match catalog.zone_of(&name) {
        _ if is_cordoned(&name) => drop(commit(&session, vec![Change::cordon(&name, false)]).await?),
        Some(zone) if is_cordoned(zone) => {
            return Err(ApiError::invalid(format!("'{name}' is cordoned with its zone: uncordon '{zone}'")));
        }
        _ if catalog.roster().any(|it| catalog.is_in(&it.name, &name)) => {}
        _ => return Err(ApiError::not_found(format!("no node or zone is called '{name}'"))),
    }
    Ok(())
}
