//! Probes and measurements.

use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use serde::Deserialize;
use serde_json::{Value, json};
use windlass_base::metrics::Gauge;
use windlass_catalog::SUPPORTED_LEVEL;
use windlass_door::Caller;

use super::Shared;
use super::input::Parameters;
use crate::error::{ApiError, ApiResult};
use crate::process;

pub(super) async fn health(State(server): Shared, headers: HeaderMap) -> Response {
    // Clients of InfluxDB 2 ask for JSON, and report a failure unless they can read this.
    if headers.get(header::ACCEPT).is_some_and(|accepted| accepted == "application/json") {
        let health = json!({"name": "windlass", "message": "OK", "status": "pass", "checks": [], "version": server.version});
        return Json(health).into_response();
    }
    "OK".into_response()
}

pub(super) async fn ready(State(server): Shared) -> ApiResult<&'static str> {
    if server.door.is_draining() {
        Err(ApiError::unavailable("draining"))
    } else if server.door.node.is_ready() {
        Ok("OK")
    } else if let Some(session) = server.door.node.session() {
        Err(ApiError::unavailable(session.why_shunned().unwrap_or("the store is not answering")))
    } else if let Some(status) = server.door.node.site().status() {
        let problem = status.problem.map(|it| format!(": {it}")).unwrap_or_default();
        Err(ApiError::unavailable(format!("this standby has not finished its first copy{problem}")))
    } else {
        Err(ApiError::unavailable("not a member of the cluster yet"))
    }
}

pub(super) async fn ping(State(server): Shared, headers: HeaderMap) -> Response {
    let identity = [("x-influxdb-version", server.version.as_str()), ("x-influxdb-build", "Windlass")];
    // The v1 Python client demands 204 where the v3 ones read a body. Only it asks for MessagePack.
    if headers.get(header::ACCEPT).is_some_and(|accepted| accepted == "application/x-msgpack") {
        (StatusCode::NO_CONTENT, identity).into_response()
    } else {
        (identity, Json(json!({"product_name": "Windlass", "version": server.version}))).into_response()
    }
}

pub(super) async fn metrics(State(server): Shared, Extension(caller): Extension<Caller>) -> Response {
    let metrics = server.door.env.metrics();
    let set = |name, help, value: usize| metrics.gauge(name, help).set(value as i64);
    set("ready", "Whether the node should get traffic", server.door.node.is_ready().into());
    set("resident_bytes", "Memory that the process holds", process::resident_bytes() as usize);
    let build = [("version", server.version.clone()), ("level", SUPPORTED_LEVEL.0.to_string())];
    metrics
        .metric("build_info", "The release that runs here", Family::<_, Gauge>::default)
        .get_or_create(&build)
        .set(1);
    server.door.publish_metrics();
    server.door.node.site().status().inspect(|status| super::standby::publish_metrics(metrics, status));
    let cpu = metrics.metric("cpu_seconds", "User and system time", Counter::<f64, AtomicU64>::default);
    cpu.inner().store(process::cpu_seconds().to_bits(), std::sync::atomic::Ordering::Relaxed);
    if let Some(session) = server.door.node.session() {
        let catalog = session.log.current();
        let own = catalog.member(session.incarnation);
        super::upgrade::publish_metrics(metrics, &session, &catalog);
        set("members", "Nodes in the cluster", catalog.members().len());
        set("sidelined_nodes", "Members whose work their peers have taken away", catalog.sidelined().count());
        set(
            "absent_nodes",
            "Former members that are expected back",
            catalog.roster().len() - catalog.members().len(),
        );
        set("committed_level", "The cluster's feature level", catalog.committed_level().0.into());
        set(
            "supported_level",
            "The feature level of this binary",
            own.map_or(SUPPORTED_LEVEL, |member| member.level).0.into(),
        );
    }
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let mut text = metrics.render();
    if let Some(session) = server.door.node.session() {
        let senders = super::senders::metrics(&session.limits, caller.check_operator().is_ok()).await;
        text.insert_str(text.rfind("# EOF").unwrap_or(text.len()), &senders);
    }
    ([(header::CONTENT_TYPE, content_type)], text).into_response()
}

#[derive(Deserialize)]
pub(super) struct Since {
    #[serde(default)]
    since: i64,
}

/// The console, served by any one node, asks every node for this.
pub(super) async fn traffic(
    State(server): Shared,
    Parameters(Since { since }): Parameters<Since>,
) -> Json<Value> {
    let (now, started) = (server.door.traffic.now(), server.door.traffic.started);
    let seconds = server.door.traffic.seconds(since..now);
    let (draining, resident) = (server.door.is_draining(), process::resident_bytes());
    let behind =
        server.door.node.session().filter(|it| !it.log.is_mirror()).map(|it| it.shards.count_behind());
    Json(
        json!({"now": now, "started": started, "draining": draining, "resident_bytes": resident, "seconds": seconds,
            "loads": server.door.loads.view(), "shards_behind": behind}),
    )
}
