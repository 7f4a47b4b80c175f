//! What the new features must do before and after the level rises.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use reqwest::Method;
use serde_json::{Value as Json, json};
use windlass_load::client::{Body, Failure, QUERY_TIMEOUT, send};

use super::{numbers, order};
use crate::event::Promise;
use crate::faults::Driver;
use crate::rig::Rig;
use crate::workload::Erasure;

const PATIENCE: Duration = Duration::from_secs(30);
const DESCRIPTION: &str = "written while versions were mixed";
const HOLD: &str = "made-while-mixed";

/// The level of 0.9.0. No later row is a feature that a client asks for.
const LAST_FEATURE: u64 = 109;

/// Asks for each feature that needs more than `level`, and gives its name and the answer.
async fn ask_for_gated(
    driver: &Driver,
    node: usize,
    level: u64,
) -> Result<Vec<(&'static str, Result<(), Failure>)>> {
    let (nodes, database) = (&driver.workload.nodes, format!("gated_{node}_{level}"));
    let lines = Body::plain("t kept=1,junk_1=1,junk_2=1\nflooded,request=1 v=1");
    nodes.write(node, &database, &lines, QUERY_TIMEOUT).await?;
    let permissions = json!([{ "resource_type": "db", "resource_names": [database], "actions": ["read"] }]);
    let token = json!({ "token_name": database, "permissions": permissions });
    send(nodes.post(node, "/api/v3/configure/token").json(&token), 201).await?;
    let pattern = format!("/api/v3/configure/field?db={database}&table=t&match=junk_*");
    let rollup = json!({ "db": database, "name": "ten", "every": "10min" });
    let view = json!({ "db": database, "q": "CREATE OR REPLACE VIEW v AS SELECT kept FROM t" });
    let by_any_value = json!({ "db": database, "table": "flooded", "tags": { "request": true } });
    let put = |path, body| nodes.request(node, Method::PUT, &format!("/api/v3/configure/{path}")).json(&body);
    // Each with the level of the release that brought it, or of one after that.
    let requests = [
        (94, "creating a view", nodes.post(node, "/api/v3/query_sql").json(&view)),
        (94, "creating a rollup", nodes.post(node, "/api/v3/configure/rollup").json(&rollup)),
        (94, "dropping fields by a pattern", nodes.request(node, Method::DELETE, &pattern)),
        (94, "limiting columns", put("database/limits", json!({ "db": database, "columns": 100 }))),
        (109, "deleting by any value of a tag", nodes.post(node, "/api/v3/delete").json(&by_any_value)),
        (109, "limiting series", put("database/limits", json!({ "db": database, "series": 100 }))),
        (109, "limiting a token", put("token/limits", json!({ "token_name": database, "queries": 5 }))),
        (109, "setting a group", put("group", json!({ "name": database, "permissions": permissions }))),
    ];
    let ask = async |(_, name, request)| (name, send(request, 200).await.map(drop));
    Ok(join_all(requests.into_iter().filter(|request| request.0 > level).map(ask)).await)
}

/// A new node must refuse each gated feature, and name both levels and a node that holds the level back.
pub(super) async fn expect_refusals(driver: &Driver, node: usize, laggard: &str) -> Result<()> {
    let level = driver.view().await?.committed_level;
    let outcomes = ask_for_gated(driver, node, level).await?;
    ensure!(
        level >= LAST_FEATURE || !outcomes.is_empty(),
        "no feature is known that level {level} does not allow"
    );
    for (feature, outcome) in outcomes {
        let clear = outcome.as_ref().is_err_and(|Failure { status, detail, .. }| {
            let levels = numbers(detail).any(|n| n == level) && numbers(detail).any(|n| n > level);
            *status == Some(503) && levels && detail.contains(laggard)
        });
        if !clear {
            let what = format!("{feature} was not refused clearly while {laggard} is old: {outcome:?}");
            driver.workload.history.broken(Promise::P3, what);
        }
    }
    Ok(())
}

/// Each gated feature, and each erasure, must work through each of `nodes`. The workload goes on checking the erasures.
pub(super) async fn use_all(driver: &Driver, nodes: &[String]) -> Result<()> {
    let use_on = async |name: &String| {
        let node = driver.rig.node_number(name).context("no such node")?;
        for (feature, outcome) in ask_for_gated(driver, node, 0).await? {
            outcome.with_context(|| format!("{feature} fails on {name} after the raise"))?;
        }
        let erase = async |erasure: Erasure| {
            let outcome = driver.workload.erase_through(node, erasure).await;
            outcome.map_err(|refusal| anyhow!("{erasure:?} fails on {name} after the raise: {refusal}"))
        };
        try_join_all(Erasure::ALL.map(erase)).await
    };
    try_join_all(nodes.iter().map(use_on)).await.map(drop)
}

/// Writes a skip-safe record through a new node, which an old coordinator has to pass on.
pub(super) async fn describe(driver: &Driver, node: usize) -> Result<()> {
    let view = driver.view().await?;
    let coordinator = view.nodes.iter().find(|member| Some(&member.name) == view.coordinator.as_ref());
    ensure!(
        coordinator.is_some_and(|member| member.level == view.committed_level),
        "the coordinator is not old"
    );
    let body = json!({ "db": "check_0", "table": "ledger_0", "column": "a", "description": DESCRIPTION });
    let request = driver.workload.nodes.request(node, Method::PUT, "/api/v3/configure/description");
    send(request.json(&body), 200).await.context("cannot describe a column while versions are mixed")?;
    Ok(())
}

/// Old nodes cannot read a named hold, and must keep it.
pub(super) async fn begin_named_hold(driver: &Driver, canary: &str) -> Result<()> {
    driver
        .rig
        .command(canary, &["upgrade", "hold", HOLD])
        .await
        .context("cannot hold while versions are mixed")
}

pub(super) async fn end_named_hold(driver: &Driver) -> Result<()> {
    let raise = order(driver, "finalize").await;
    ensure!(
        raise.as_ref().is_err_and(|refusal| refusal.to_string().contains(HOLD)),
        "`{HOLD}` is lost: {raise:?}"
    );
    driver.rig.command(&driver.rig.nodes[0], &["upgrade", "resume", HOLD]).await
}

pub(super) async fn expect_description(driver: &Driver) -> Result<()> {
    for (node, name) in driver.rig.nodes.iter().enumerate() {
        let mut listing = None;
        let list = async || {
            let request =
                driver.workload.nodes.get(node, "/api/v3/configure/table?db=check_0&table=ledger_0");
            listing = send(request, 200).await.ok();
            listing.is_some()
        };
        Rig::until(PATIENCE, list).await;
        let tables: Json = serde_json::from_slice(&listing.context("cannot list a table")?)?;
        let mut columns = tables[0]["columns"].as_array().into_iter().flatten();
        if !columns.any(|column| column["name"] == "a" && column["description"] == DESCRIPTION) {
            driver
                .workload
                .history
                .broken(Promise::P3, format!("{name} has lost the description in the rollback"));
        }
    }
    Ok(())
}
