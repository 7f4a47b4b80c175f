//! What the features of release 0.2.0 must do before and after the level rises.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use serde_json::{Value as Json, json};
use windlass_load::client::send;

use super::numbers;
use crate::event::Promise;
use crate::faults::Driver;
use crate::rig::Rig;
use crate::workload::Erasure;

/// The level of release 0.1.0, which has none of these features.
pub(super) const LEVEL_WITHOUT_FEATURES: u64 = 22;
const PATIENCE: Duration = Duration::from_secs(30);
const DESCRIPTION: &str = "written while versions were mixed";

/// A new node must refuse each gated feature, and name it, both levels and a node that holds the level back.
pub(super) async fn expect_refusals(driver: &Driver, node: usize, laggard: &str) {
    let (history, level) = (&driver.workload.history, LEVEL_WITHOUT_FEATURES);
    for erasure in Erasure::GATED {
        let outcome = driver.workload.erase_through(node, erasure).await;
        let clear = outcome.as_ref().is_err_and(|refusal| {
            let levels = numbers(refusal).any(|n| n == level)
                && numbers(refusal).any(|n| (level + 1..503).contains(&n));
            refusal.starts_with("503")
                && levels
                && refusal.contains(laggard)
                && refusal.to_lowercase().contains(erasure.word())
        });
        if !clear {
            history.broken(
                Promise::P3,
                format!("{erasure:?} was not refused clearly while {laggard} is old: {outcome:?}"),
            );
        }
    }
}

/// Each gated feature must work through each of `nodes`. The workload goes on checking what it did.
pub(super) async fn use_all(driver: &Driver, nodes: &[String]) -> Result<()> {
    let attempts = nodes.iter().flat_map(|node| Erasure::GATED.map(|erasure| (node, erasure)));
    let attempt = async |(name, erasure): (&String, Erasure)| {
        let node = driver.rig.node_number(name).context("no such node")?;
        let outcome = driver.workload.erase_through(node, erasure).await;
        outcome.map_err(|refusal| anyhow::anyhow!("{erasure:?} fails on {name} after the raise: {refusal}"))
    };
    futures::future::try_join_all(attempts.map(attempt)).await.map(drop)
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
