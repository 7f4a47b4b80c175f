//! Overriding the tag by which a database is cut.

use axum::extract::State;
use serde::Deserialize;
use windlass_door::commit;

use super::database_named;
use crate::error::ApiResult;
use crate::routes::Shared;
use crate::routes::input::Document;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Wish {
    db: String,
    /// Left out, Windlass picks it. An empty one stands for no tag.
    tag: Option<String>,
}

pub(super) async fn set(State(server): Shared, Document(wish): Document<Wish>) -> ApiResult<()> {
    let (session, catalog) = server.door.fresh().await?;
    commit(&session, database_named(&catalog, &wish.db)?.want_tag(wish.tag.as_deref())).await?;
    Ok(())
}
