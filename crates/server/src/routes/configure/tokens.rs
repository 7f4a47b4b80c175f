//! Creating, listing and revoking tokens.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use windlass_catalog::records::TOKEN_LIMIT;
use windlass_catalog::{Catalog, Change, Grant, Terms, Token, TokenHash, TokenLimit};
use windlass_door::{Caller, commit, timestamp};
use windlass_node::Session;
use windlass_sql::Origin;

use super::MAX_LIMIT;
use super::tables::listing::json_list;
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::{Document, Parameters};

const EVERY_DATABASE: &str = "*";
/// Within the time that its client waits for an answer.
const SETTLE_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewToken {
    token_name: String,
    #[serde(default)]
    permissions: Vec<Permission>,
    #[serde(default)]
    operator: bool,
    expiry_secs: Option<u32>,
    points_per_second: Option<Value>,
    queries: Option<Value>,
}

/// A limit that is left out stays as it is.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewLimits {
    token_name: String,
    points_per_second: Option<Value>,
    queries: Option<Value>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Permission {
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
    pub fn grants(self) -> impl Iterator<Item = Grant> {
        let (read, write) = (self.actions.contains(&Action::Read), self.actions.contains(&Action::Write));
        self.resource_names.into_iter().map(move |name| Grant {
            database: (name != EVERY_DATABASE).then_some(name),
            read,
            write,
        })
    }
}

/// The changes that give a token these limits, which are in the order of [`TokenLimit::ALL`].
fn limits(catalog: &Catalog, token: &TokenHash, given: [Option<Value>; 2]) -> ApiResult<Vec<Change>> {
    let mut changes = Vec::new();
    for (limit, value) in TokenLimit::ALL.into_iter().zip(given) {
        let Some(value) = value else { continue };
        let number = super::limit_given(limit.name(), &value, MAX_LIMIT)?;
        if number.is_some()
            || catalog.level() >= TOKEN_LIMIT.level()
            || catalog.token_limit(token, limit).is_some()
        {
            changes.push(limit.set(token, number));
        }
    }
    Ok(changes)
}

pub(super) fn permissions(token: &Token) -> Vec<Value> {
    let permission = |grant: &Grant| {
        let actions: Vec<_> =
            [grant.read.then_some("read"), grant.write.then_some("write")].into_iter().flatten().collect();
        json!({"resource_type": "db", "resource_names": [grant.database.as_deref().unwrap_or(EVERY_DATABASE)], "actions": actions})
    };
    token.grants.iter().map(permission).collect()
}

fn describe(catalog: &Catalog, token: &Token) -> Value {
    let mut described = json!({
        "name": token.name,
        "permissions": permissions(token),
        "operator": token.terms.operator,
        "created_at": timestamp(token.created_at),
        "expiry": token.terms.expires_at.map(timestamp),
    });
    for limit in TokenLimit::ALL {
        catalog.token_limit(&token.hash, limit).inspect(|&it| described[limit.name()] = it.into());
    }
    described
}

/// This answer is the only place where the token itself ever appears.
pub(super) async fn create(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Document(new): Document<NewToken>,
) -> ApiResult<(StatusCode, Json<Value>)> {
    if new.token_name == Origin::OPERATOR {
        let message = format!(
            "{} is what the audit trail calls the nodes' own token: choose another name",
            new.token_name
        );
        return Err(ApiError::invalid(message));
    }
    if new.token_name.starts_with("sso:") {
        return Err(ApiError::invalid(
            "the audit trail calls those who sign on sso:NAME: choose another name",
        ));
    }
    let ((secret, hash), session) = (windlass_door::mint(), server.door.session().await?);
    let grants = new.permissions.into_iter().flat_map(Permission::grants).collect();
    let created_at = windlass_door::token_time(&session).await;
    let expires_at =
        new.expiry_secs.map(|seconds| created_at.saturating_add(i64::from(seconds) * 1_000_000_000));
    if let Caller::Scoped(maker) = &caller
        && maker.terms.expires_at.is_some_and(|end| expires_at.is_none_or(|at| at > end))
    {
        let message = format!("the token {} expires, so it cannot make one that lasts longer", maker.name);
        return Err(ApiError::new(StatusCode::FORBIDDEN, message));
    }
    let terms = Terms { operator: new.operator, expires_at, ..Terms::default() };
    let token = Token { name: new.token_name, hash, grants, created_at, terms };
    let mut changes = vec![token.clone().creation()];
    changes.extend(limits(&session.log.current(), &hash, [new.points_per_second, new.queries])?);
    let mut described = describe(&*commit(&session, changes).await?, &token);
    described["token"] = secret.into();
    Ok((StatusCode::CREATED, Json(described)))
}

pub(super) async fn list(State(server): Shared) -> ApiResult {
    let (_, catalog) = server.door.fresh().await?;
    let mut tokens: Vec<_> = catalog.tokens().map(|token| (token.name, token.hash)).collect();
    tokens.sort();
    let described = tokens
        .into_iter()
        .filter_map(move |(_, hash)| Some(describe(&catalog, &catalog.token_as_listed(&hash)?)));
    Ok(json_list(String::new(), described, ""))
}

fn token_named(catalog: &Catalog, name: &str) -> ApiResult<Token> {
    let token = catalog.tokens().find(|token| token.name == name);
    token.ok_or_else(|| ApiError::not_found(format!("no token is named {name}")))
}

pub(super) async fn limit(State(server): Shared, Document(new): Document<NewLimits>) -> ApiResult<()> {
    if new.points_per_second.is_none() && new.queries.is_none() {
        return Err(ApiError::invalid("give a limit on points_per_second, on queries or on both"));
    }
    let (session, catalog) = server.door.fresh().await?;
    let token = token_named(&catalog, &new.token_name)?;
    let changes = limits(&catalog, &token.hash, [new.points_per_second, new.queries])?;
    if changes.is_empty() { Ok(()) } else { Ok(commit(&session, changes).await.map(drop)?) }
}

pub(super) async fn revoke(State(server): Shared, Parameters(named): Parameters<TokenName>) -> ApiResult<()> {
    let (session, catalog) = server.door.fresh().await?;
    let token = token_named(&catalog, &named.token_name)?;
    commit(&session, Change::RevokeToken { hash: token.hash }).await?;
    outwait_writes(&session, &catalog, &token).await
}

/// Lets the writes of a token or group that are past their last check settle before the answer. `before` has its former grants.
pub(super) async fn outwait_writes(session: &Session, before: &Catalog, holder: &Token) -> ApiResult<()> {
    let written =
        before.listed_databases().filter(|it| before.is_granted(&it.name, |name| holder.may_write(name)));
    let now = session.log.current();
    let written = Vec::from_iter(written.map(|it| it.id).filter(|&it| !now.lets_save(&holder.hash, it)));
    timeout(SETTLE_PATIENCE, session.shards.streams().fence(&written)).await.map_err(|_| {
        let done = if holder.is_group() { "the group is changed" } else { "the token is revoked" };
        ApiError::unknown_outcome(format!(
            "{done}, but a writer does not answer, and may yet save what it had sent"
        ))
    })
}
