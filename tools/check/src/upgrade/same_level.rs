//! Forward and back with the level held. No gate parts them, so each must read all that the other writes.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde_json::{Value as Json, json};
use tokio::time::sleep;
use windlass_load::answer::time_text;
use windlass_load::client::{Body, QUERY_TIMEOUT, send};

use super::{Upgrade, order};
use crate::event::Event;
use crate::faults::Driver;
use crate::rig::Rig;

const PATIENCE: Duration = Duration::from_secs(60);
/// A restore is exact to a second.
const APART: Duration = Duration::from_millis(1100);
const SOURCE: &str = "standing";

impl Upgrade<'_> {
    pub(super) async fn same_level_story(&mut self) -> Result<()> {
        order(self.driver, "hold").await?;
        let mut uses = Uses::default();
        for binary in [self.new.clone(), self.old.clone()] {
            self.switch(&self.driver.rig.nodes[0], &binary).await?;
            uses.add(self.driver, 0).await?;
            uses.add(self.driver, 1).await?;
            compare_digests(self.driver).await?;
            self.roll(&binary).await?;
            uses.take_deletes_back(self.driver).await?;
        }
        Ok(())
    }
}

/// Waits until nodes of both binaries have reported one entry. The judge compares what they say of it.
async fn compare_digests(driver: &Driver) -> Result<()> {
    let binaries = driver.rig.nodes.iter().map(|node| driver.rig.binary(node)).collect::<Result<Vec<_>>>()?;
    let mut reporters = BTreeMap::<u64, &PathBuf>::new();
    let have_met = async || {
        let views = join_all((0..binaries.len()).map(|node| driver.workload.view(node))).await;
        let mut reports =
            views.into_iter().zip(&binaries).filter_map(|(view, by)| Some((view?.sequence, by)));
        reports.any(|(sequence, by)| *reporters.entry(sequence).or_insert(by) != by)
    };
    Rig::until(PATIENCE, have_met).await.map(drop).context("the two releases never report the same entry")
}

/// Views, restored copies and deletes that one release has made, and that the other must carry on with.
#[derive(Default)]
pub(super) struct Uses {
    /// By database, and table or view.
    sums: BTreeMap<(String, String), u64>,
    /// The tables with a delete that can be taken back.
    deleted_from: Vec<String>,
}

impl Uses {
    /// Through `node`: a table of three rows with a view, one row erased and one deleted, and a copy from before both.
    pub async fn add(&mut self, driver: &Driver, node: usize) -> Result<()> {
        let table = format!("t{}", self.sums.len());
        let lines = [1, 2, 4].map(|value| format!("{table},id={value} v={value}i 1\n")).concat();
        driver.workload.nodes.write(node, SOURCE, &Body::plain(lines), QUERY_TIMEOUT).await?;
        sleep(APART).await;
        let at = time_text(driver.workload.history.now() as i64 * 1000) + "Z";
        sleep(APART).await;
        let (view, copy) = (view_of(&table), format!("{SOURCE}_{table}"));
        for (path, body) in [
            ("query_sql", json!({ "q": format!("CREATE VIEW {view} AS SELECT v FROM {table}") })),
            ("delete", json!({ "table": table, "tags": { "id": "1" }, "now": true })),
            ("delete", json!({ "table": table, "tags": { "id": "2" } })),
            ("restore", json!({ "at": at, "as": copy })),
        ] {
            post(driver, node, path, body).await?;
        }
        self.sums.insert((copy, table.clone()), 2 + 4);
        self.expect_of_source(&table, 4);
        self.deleted_from.push(table);
        self.compare(driver).await
    }

    pub async fn take_deletes_back(&mut self, driver: &Driver) -> Result<()> {
        self.compare(driver).await?;
        for table in std::mem::take(&mut self.deleted_from) {
            post(driver, 0, "undelete", json!({ "table": table })).await?;
            self.expect_of_source(&table, 2 + 4);
        }
        self.compare(driver).await
    }

    fn expect_of_source(&mut self, table: &str, sum: u64) {
        self.sums.extend([table.into(), view_of(table)].map(|name| ((SOURCE.into(), name), sum)));
    }

    pub async fn compare(&self, driver: &Driver) -> Result<()> {
        for node in 0..driver.rig.nodes.len() {
            for ((database, name), sum) in &self.sums {
                let sql = format!("SELECT sum(v) AS total FROM {name}");
                let answer = driver.workload.nodes.query(node, database, &sql).await.context(sql)?;
                driver.workload.history.record(Event::Erased {
                    erasure: "a change of release".into(),
                    table: format!("{database}.{name}"),
                    expected: json!([{ "total": sum }]),
                    actual: serde_json::from_slice(&answer)?,
                });
            }
        }
        Ok(())
    }
}

fn view_of(table: &str) -> String {
    format!("view_of_{table}")
}

async fn post(driver: &Driver, node: usize, path: &str, mut body: Json) -> Result<()> {
    body["db"] = SOURCE.into();
    let request = driver.workload.nodes.post(node, &format!("/api/v3/{path}"));
    let answer = send(request.json(&body).timeout(QUERY_TIMEOUT), 200).await;
    answer.map(drop).with_context(|| format!("{path} fails with {body}"))
}
