//! `/api/cluster`, and the chores that an operator can ask of one node.

use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use tokio::time::timeout;
use windlass_blob::last_inherited;
use windlass_catalog::{Catalog, Departure};
use windlass_door::{Caller, timestamp};
use windlass_node::Session;

use super::configure::tables::other_tables;
use super::{Shared, upgrade};
use crate::Server;
use crate::api::{AbsentView, ClusterView, NodeView};
use crate::error::{ApiError, ApiResult};

/// In a store outage, an old view helps an operator more than an error does.
const FRESH_PATIENCE: Duration = Duration::from_secs(1);

pub(super) async fn view(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
) -> ApiResult<Json<ClusterView>> {
    let session = server.door.session().await?;
    let read = || last_inherited(server.door.node.bucket(), session.log.current().cluster());
    let (fresh, inherited) = tokio::join!(
        timeout(FRESH_PATIENCE, session.log.fresh()),
        timeout(FRESH_PATIENCE, server.last_inherited.get_or_try_init(read))
    );
    let mut view = match fresh {
        Ok(Ok(catalog)) => describe(&server, &session, &catalog),
        _ => ClusterView { stale: true, ..describe(&server, &session, &session.log.current()) },
    };
    view.stale |= !matches!(inherited, Ok(Ok(_)));
    if caller.check_operator().is_err() {
        view.upgrade.holds.iter_mut().for_each(|hold| hold.reason.clear());
        view.upgrade.roll.iter_mut().for_each(|roll| roll.evidence.clear());
    }
    Ok(Json(view))
}

pub(super) fn describe(server: &Server, session: &Session, catalog: &Catalog) -> ClusterView {
    // A standby's catalog names the primary's nodes.
    let is_standby = session.log.is_mirror();
    let members = if is_standby { session.reader.nodes() } else { catalog.members().cloned().collect() };
    let members = members.iter().map(|member| NodeView {
        name: member.name.clone(),
        url: member.url.clone(),
        version: member.version.clone(),
        level: member.level.0,
        zone: catalog.zone_of(&member.name).filter(|_| !is_standby).map(String::from),
        role: catalog.role_of(member).into(),
        state: member.state.as_str().into(),
        off_duty: catalog.why_set_aside(member).filter(|_| !is_standby).map(String::from),
        incarnation: member.incarnation.0,
        shards: catalog.shards_of(member.incarnation).count(),
        joined_at: timestamp(member.joined_at),
    });
    let mut nodes: Vec<_> = members.collect();
    // So that node10 follows node9.
    nodes.sort_by_key(|node| (node.name.len(), node.name.clone()));
    let absent = catalog.roster().filter(|_| !is_standby).filter_map(|node| {
        let state = if node.departure? == Departure::Evicted { "evicted" } else { "left" };
        Some(AbsentView {
            name: node.name.clone(),
            version: node.version.clone(),
            level: node.level.0,
            zone: catalog.zone_of(&node.name).map(String::from),
            state: state.into(),
        })
    });
    let site = server.door.node.site().status().filter(|_| is_standby);
    let seats = site.into_iter().flat_map(|it| it.followers).flat_map(|it| it.nodes);
    let unseated =
        seats.filter(|it| nodes.iter().all(|node| node.name != it.info.name)).map(|it| AbsentView {
            name: it.info.name,
            version: it.info.version,
            level: it.level.0,
            zone: None,
            state: "down".into(),
        });
    let absent = absent.chain(unseated).collect();
    // This run is not inherited. If the mark says so, the log has lost its end, and the numbers are used again.
    let last = server.last_inherited.get().copied().flatten().filter(|last| *last < session.incarnation);
    let inherited = catalog.roster().filter(|node| Some(node.incarnation) <= last);
    ClusterView {
        cluster_id: catalog.cluster().to_string(),
        sequence: catalog.sequence().0,
        digest: format!("{:016x}", catalog.digest()),
        stale: false,
        standby: is_standby,
        committed_level: catalog.committed_level().0,
        lowered_at: catalog.lowering().map(|it| it.at.0),
        lowered_from: catalog.lowering().map(|it| it.highest.0),
        held: catalog.held(),
        coordinator: catalog
            .coordinator()
            .filter(|_| !is_standby)
            .and_then(|member| Some(catalog.member(member)?.name.clone())),
        writers: catalog
            .streams()
            .filter(|_| !is_standby)
            .filter_map(|it| Some(catalog.member(it.writer())?.name.clone()))
            .collect(),
        cordons: catalog.cordons().filter(|_| !is_standby).map(String::from).collect(),
        shards_due_home: if is_standby { 0 } else { windlass_cluster::shards_due_home(catalog) },
        gets_proxy_headers: windlass_door::Proxies::send_headers(),
        databases: catalog.listed_databases().count(),
        tables: catalog.listed_databases().map(|database| u64::from(database.table_count)).sum(),
        other_tables: catalog.listed_databases().map(|database| other_tables(database).count()).sum(),
        nodes,
        absent,
        restored_after: server.last_inherited.get().map(|last| last.map_or(0, |it| it.0)),
        inherited: inherited.map(|node| node.name.clone()).collect(),
        upgrade: upgrade::describe(session, catalog),
    }
}

pub(super) async fn flush(State(server): Shared) -> ApiResult<()> {
    let session = server.door.session().await?;
    session.shards.scrub();
    session.shards.flush_all().await;
    Ok(())
}

pub(super) async fn confirm_clock(State(server): Shared) -> ApiResult<()> {
    let clock = server.door.session().await?.shards.clock();
    super::configure::retention::confirmed(clock.confirm()).await
}

pub(super) async fn compact(State(server): Shared) -> ApiResult<()> {
    server.door.session().await?.shards.compact_all().await.map_err(ApiError::unavailable)
}
