//! Creating, listing and revoking scoped tokens.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use windlass_catalog::{Change, Grant, Token};

use crate::access;
use crate::error::{ApiError, ApiResult};
use crate::routes::cluster::timestamp;
use crate::routes::input::{Document, Parameters};
use crate::routes::{Shared, commit};

const EVERY_DATABASE: &str = "*";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewToken {
    token_name: String,
    permissions: Vec<Permission>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Permission {
    #[serde(rename = "resource_type")]
    _resource_type: Option<ResourceType>,
    resource_names: Vec<String>,
    actions: Vec<Action>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum ResourceType {
    Db,
}

#[derive(Deserialize, PartialEq, Eq)]
#[serde(rename_all = "lowercase")]
enum Action {
    Read,
    Write,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TokenName {
    token_name: String,
}

impl Permission {
    fn grants(self) -> impl Iterator<Item = Grant> {
        let (read, write) = (self.actions.contains(&Action::Read), self.actions.contains(&Action::Write));
        self.resource_names.into_iter().map(move |name| Grant {
            database: (name != EVERY_DATABASE).then_some(name),
            read,
            write,
        })
    }
}

fn describe(token: &Token) -> Value {
    let permission = |grant: &Grant| {
        let actions: Vec<_> =
            [grant.read.then_some("read"), grant.write.then_some("write")].into_iter().flatten().collect();
        json!({"resource_type": "db", "resource_names": [grant.database.as_deref().unwrap_or(EVERY_DATABASE)], "actions": actions})
    };
    let permissions: Vec<_> = token.grants.iter().map(permission).collect();
    json!({"name": token.name, "permissions": permissions, "created_at": timestamp(token.created_at)})
}

/// This answer is the only place where the token itself ever appears.
pub(super) async fn create(
    State(server): Shared,
    Document(new): Document<NewToken>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    let (secret, hash) = access::mint();
    let grants = new.permissions.into_iter().flat_map(Permission::grants).collect();
    let token = Token { name: new.token_name, hash, grants, created_at: server.env.wall_nanos() };
    let mut described = describe(&token);
    commit(&*server.session().await?, Change::CreateToken(token)).await?;
    described["token"] = secret.into();
    Ok((StatusCode::CREATED, Json(described)))
}

pub(super) async fn list(State(server): Shared) -> ApiResult<Json<Value>> {
    let mut tokens: Vec<_> = server.fresh().await?.1.tokens().collect();
    tokens.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Json(tokens.iter().map(describe).collect()))
}

pub(super) async fn revoke(State(server): Shared, Parameters(named): Parameters<TokenName>) -> ApiResult<()> {
    let (session, catalog) = server.fresh().await?;
    let token = catalog.tokens().find(|token| token.name == named.token_name);
    let token =
        token.ok_or_else(|| ApiError::not_found(format!("no token is named {}", named.token_name)))?;
    commit(&session, Change::RevokeToken { hash: token.hash }).await.map(drop)
}
