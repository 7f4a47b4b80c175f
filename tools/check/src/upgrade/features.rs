//! What the new features must do before and after the level rises.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use reqwest::Method;
use serde_json::{Value as Json, json};
use windlass_load::client::{Body, Failure, QUERY_TIMEOUT, send};

use super::order;
use crate::event::Promise;
use crate::faults::Driver;
use crate::rig::Rig;
use crate::workload::Erasure;

const PATIENCE: Duration = Duration::from_secs(30);
const DESCRIPTION: &str = "written while versions were mixed";
const HOLD: &str = "made-while-mixed";

/// Asks for each feature that once came with a level, and gives its name and the answer.
async fn ask_for_gated(driver: &Driver, node: usize) -> Result<Vec<(&'static str, Result<(), Failure>)>> {
    let (nodes, database) = (&driver.workload.nodes, format!("gated_{node}"));
    nodes.write(node, &database, &Body::plain("t kept=1,junk_1=1,junk_2=1"), QUERY_TIMEOUT).await?;
    let pattern = format!("/api/v3/configure/field?db={database}&table=t&match=junk_*");
    let limit = json!({ "db": database, "columns": 100 });
    let rollup = json!({ "db": database, "name": "ten", "every": "10min" });
    let view = json!({ "db": database, "q": "CREATE OR REPLACE VIEW v AS SELECT kept FROM t" });
    let requests = [
        ("creating a view", nodes.post(node, "/api/v3/query_sql").json(&view)),
        ("creating a rollup", nodes.post(node, "/api/v3/configure/rollup").json(&rollup)),
        ("dropping fields by a pattern", nodes.request(node, Method::DELETE, &pattern)),
        (
            "limiting a database",
            nodes.request(node, Method::PUT, "/api/v3/configure/database/limits").json(&limit),
        ),
    ];
    let ask = async |(name, request)| (name, send(request, 200).await.map(drop));
    Ok(join_all(requests.map(ask)).await)
}

/// Each gated feature, and each erasure, must work through each of `nodes`. The workload goes on checking the erasures.
pub(super) async fn use_all(driver: &Driver, nodes: &[String]) -> Result<()> {
    let use_on = async |name: &String| {
        let node = driver.rig.node_number(name).context("no such node")?;
        for (feature, outcome) in ask_for_gated(driver, node).await? {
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
