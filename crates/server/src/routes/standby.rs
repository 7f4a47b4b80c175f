//! `/api/standby`: this site's role and lag, and the orders that change its role.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use axum::extract::State;
use axum::routing::post;
use axum::{Extension, Json, Router};
use prometheus_client::metrics::gauge::Gauge;
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use windlass_base::metrics::Metrics;
use windlass_catalog::{Catalog, Deed, Promotion, SiteId, SiteNode};
use windlass_door::{Caller, commit_deed, new_deed, note_deed, timestamp};
use windlass_standby::{Error, Follower, Role, Status, deed_of, stranded};

use super::Shared;
use super::input::Parameters;
use crate::Server;
use crate::api::sites::{ContactView, FollowerView, PromotionView, SiteNodeView, SiteView};
use crate::error::{ApiError, ApiResult};

/// How long a node that is changing its role is waited for.
const CHANGE_PATIENCE: Duration = Duration::from_secs(4);
/// How long an order is waited for. It stands after that.
const ORDER_PATIENCE: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(10);

pub(super) fn orders() -> Router<Arc<Server>> {
    Router::new()
        .route("/api/standby/promote", post(promote))
        .route("/api/standby/switch", post(switch))
        .route("/api/standby/forget", post(forget))
        .merge(super::rejoin::routes())
}

pub(super) fn failed(error: Error) -> ApiError {
    if let Error::Refused(why) = error { ApiError::conflict(why) } else { ApiError::unavailable(error) }
}

async fn once<T>(patience: Duration, look: impl Fn() -> Option<T>) -> ApiResult<T> {
    let found = async {
        loop {
            match look() {
                Some(found) => return found,
                None => sleep(POLL).await,
            }
        }
    };
    timeout(patience, found)
        .await
        .map_err(|_| ApiError::unavailable("this node is starting, or changing its role"))
}

pub(super) async fn view(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
) -> ApiResult<Json<SiteView>> {
    view_for(&server, caller.check_operator().is_ok()).await
}

async fn view_for(server: &Server, is_operator: bool) -> ApiResult<Json<SiteView>> {
    let mut view = describe(once(CHANGE_PATIENCE, || server.door.node.site().status()).await?);
    if let Some(session) =
        server.door.node.session().filter(|_| is_operator && view.role == Role::Primary.as_str())
    {
        view.hidden = stranded::reprieved(&session.log).await.map_err(failed)?;
    }
    Ok(Json(view))
}

/// It needs no token, so that none crosses between the sites. A peer port tells as much to any caller.
pub(super) async fn contact(State(server): Shared) -> ApiResult<Json<ContactView>> {
    let contact = once(CHANGE_PATIENCE, || server.door.node.site().contact()).await?;
    Ok(Json(ContactView { cluster_id: contact.cluster.to_string(), peer_address: contact.peer_address }))
}

async fn promote(State(server): Shared) -> ApiResult<Json<SiteView>> {
    let deed = new_deed("");
    take_over(&server, server.door.node.site().promote(deed.clone()), deed).await
}

async fn switch(State(server): Shared) -> ApiResult<Json<SiteView>> {
    let deed = new_deed("");
    take_over(&server, server.door.node.site().switch(deed.clone()), deed).await
}

/// Returns once this node takes writes, and the others that ran have joined or had the time to. One that drains never
/// joins, and returns once the site has taken over.
async fn take_over(
    server: &Arc<Server>,
    order: impl Future<Output = Result<Option<Promotion>, Error>>,
    deed: Deed,
) -> ApiResult<Json<SiteView>> {
    let (node, late) =
        (&server.door.node, "this site has not taken over yet; `windlass standby status` says why");
    let expected = node.session().map_or(0, |it| it.reader.nodes().len());
    let promotion =
        timeout(ORDER_PATIENCE, order).await.map_err(|_| ApiError::unknown_outcome(late))?.map_err(failed)?;
    let catalog = || node.session().filter(|it| !it.log.is_mirror()).map(|it| it.log.current());
    let takes_writes = |it: Arc<Catalog>| it.streams().all(|stream| !it.has_departed(stream.writer()));
    once(ORDER_PATIENCE, || (server.door.is_draining() || catalog().is_some_and(takes_writes)).then_some(()))
        .await?;
    if server.door.is_draining() && promotion.is_some() {
        let (followers, primary_urls) = Default::default();
        return Ok(Json(describe(Status {
            role: Role::Primary,
            promotion,
            followers,
            primary_urls,
            problem: None,
        })));
    }
    if let Some((promotion, session)) = promotion.zip(node.session()) {
        // The promotion's entry has it, unless the level is too low for that or another order came first.
        commit_deed(&session.log, deed_of(&promotion, deed)).await;
    }
    let _ = once(CHANGE_PATIENCE / 2, || catalog().filter(|it| it.members().len() >= expected)).await;
    view_for(server, true).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Which {
    site: Option<String>,
}

async fn forget(server: Shared, Parameters(Which { site }): Parameters<Which>) -> ApiResult<Json<SiteView>> {
    let detail = site.clone().unwrap_or_default();
    let site = site.map(|it| u64::from_str_radix(&it, 16).map(SiteId)).transpose();
    server
        .door
        .node
        .site()
        .forget(site.map_err(|_| ApiError::invalid("name a site as `standby status` does"))?)
        .await
        .map_err(failed)?;
    note_deed(&server.door.session().await?.log, "forget standby", "", detail).await;
    view_for(&server, true).await
}

fn describe(status: Status) -> SiteView {
    // Rounded up, so that it is never less than is true.
    let seconds = |(lag, _): (Duration, i64)| (lag.as_millis() + 1) as f64 / 1000.0;
    let node = |SiteNode { info, level }| SiteNodeView {
        name: info.name,
        url: info.url,
        version: info.version,
        level: level.0,
    };
    let follower = |Follower { site, nodes, lag, as_of }| FollowerView {
        site: site.to_string(),
        lag_seconds: lag.map(seconds),
        as_of: as_of.map(timestamp),
        nodes: nodes.into_iter().map(node).collect(),
    };
    SiteView {
        role: status.role.as_str().into(),
        lag_seconds: status.lag().map(seconds),
        as_of: status.followers.iter().map(|it| it.as_of).min().flatten().map(timestamp),
        standbys: status.followers.into_iter().map(follower).collect(),
        promotion: status.promotion.map(|it| PromotionView {
            term: it.term,
            planned: it.from.is_some(),
            as_of: timestamp(it.as_of),
        }),
        primary_urls: status.primary_urls,
        problem: status.problem,
        hidden: Vec::new(),
    }
}

pub(super) fn publish_metrics(metrics: &Metrics, status: &Status) {
    let set = |name, help, value: usize| metrics.gauge(name, help).set(value as i64);
    set("standby", "Whether this node's site is a standby", (status.role == Role::Standby).into());
    set(
        "superseded",
        "Whether its standby has been promoted in its place",
        (status.role == Role::Superseded).into(),
    );
    let unknown = if status.followers.is_empty() { 0.0 } else { f64::INFINITY };
    metrics
        .metric(
            "standby_lag_seconds",
            "The age of the oldest write that a standby may lack",
            Gauge::<f64, AtomicU64>::default,
        )
        .set(status.lag().map_or(unknown, |(lag, _)| lag.as_secs_f64()));
}
