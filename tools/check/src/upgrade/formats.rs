//! Using all that a lowering must keep or undo, and finding proof that it was used. What was never written shows nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value as Json, json};
use tokio::time::{Instant, sleep};
use windlass_blob::Backend;
use windlass_load::client::send;
use windlass_load::mix::samples;

use crate::faults::Driver;

const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(500);
/// The recorded clients write and read this database, so their history judges its partitions.
const RECORDED: &str = "check_0";
const DATABASE: &str = "formats";
const VIEW: &str = "running";
const ASSETS: &str = "sites";
const ROLE: &str = "WINDLASS_ROLE";
const BY_FIELD: &str = "SELECT state, count(*) AS n FROM meter GROUP BY state";
/// Each stored format, by the magic and the lowest level in its header, and the folder that it is in.
const STORED: [(&str, &[u8; 4], u16, &str); 4] = [
    ("a page of a table without time", b"WLAP", 74, "asset"),
    ("a slot of numbered rows", b"WLSL", 77, "wal/"),
    ("a segment in the order of places", b"WLSG", 78, "shard/"),
    ("a manifest of a partition", b"WLMA", 80, "shard/"),
];
/// That of a restored copy's manifest, which proves no partition.
const LOANS_LEVEL: u16 = 90;
/// What `windlass catalog log` prints for each record.
const LOGGED: [&str; 5] = [": PIN ", ": QUERY_ROLE ", ": ASSET_TABLE ", ": VIEW ", ": Repartition "];
/// And for a plan of streams whose one extra is the choice of homes.
const HOME_PLAN: &str = r#"STREAM_PLAN "" = "\x01\x00\x01\x01"#;

pub(super) async fn use_all(driver: &Driver) -> Result<()> {
    let (nodes, last) = (&driver.workload.nodes, driver.rig.nodes.len() - 1);
    set_role(driver, "query").await?;
    write_meters(driver, last).await?;
    let (view, assets) = (
        format!("CREATE VIEW {VIEW} AS {BY_FIELD}"),
        format!("CREATE TABLE {ASSETS} (site TEXT PRIMARY KEY)"),
    );
    for statement in
        [view, assets, format!("INSERT INTO {ASSETS} VALUES ('north')"), format!("SELECT * FROM {VIEW}")]
    {
        sql(driver, last, &statement).await?;
    }
    for (database, tag) in [(RECORDED, "series"), (DATABASE, "device")] {
        let request = nodes.request(0, Method::PUT, "/api/v3/configure/database/partition");
        ask(driver, request.json(&json!({ "db": database, "tag": tag })), 200).await?;
    }
    ensure!(counters(driver, "windlass_follower_scans_total").await[last] > 0.0, "no follower has answered");
    expect_stored(driver, &STORED[..1]).await?;
    use_unasked(driver).await?;

    expect_logged(driver).await?;
    expect_landmark(driver).await?;
    driver.workload.history.note("every format is in use");
    Ok(())
}

/// Only this release keeps one of a shard, so a lowering has that to undo. The bodies that are passed on are signed too.
async fn expect_landmark(driver: &Driver) -> Result<()> {
    let (store, deadline) = (driver.bucket()?, Instant::now() + PATIENCE);
    while store.list("cluster/shards/", None).await?.is_empty() {
        ensure!(Instant::now() < deadline, "no shard ever has a landmark");
        sleep(POLL).await;
    }
    Ok(())
}

/// The steward carries out a wish for partitions in its own time.
async fn expect_logged(driver: &Driver) -> Result<()> {
    let (node, deadline) = (driver.rig.cluster.process(&driver.rig.nodes[0])?, Instant::now() + PATIENCE);
    loop {
        let log = driver.rig.on_bucket(&node, &["catalog", "log"])?.output().await?;
        let log = String::from_utf8_lossy(&log.stdout);
        let unused = Vec::from_iter(LOGGED.into_iter().chain([HOME_PLAN]).filter(|it| !log.contains(it)));
        if unused.is_empty() {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "the log has no record like {unused:?}");
        sleep(POLL).await;
    }
}

/// What [`use_all`] has made must still be there, at whichever release the nodes run.
pub(super) async fn expect_kept(driver: &Driver) -> Result<()> {
    for node in [0, driver.rig.nodes.len() - 1] {
        for (name, part) in [(VIEW, "\"state\":1"), (ASSETS, "north")] {
            let rows = sql(driver, node, &format!("SELECT * FROM {name}")).await?;
            ensure!(rows.contains(part), "{name} has not been kept: {rows}");
        }
    }
    let listed =
        ask(driver, driver.workload.nodes.get(0, "/api/v3/configure/database?format=json"), 200).await?;
    let listed = String::from_utf8_lossy(&listed);
    ensure!(listed.contains(r#""partition_tags":["series"]"#), "the partitions have not been kept: {listed}");
    use_unasked(driver).await
}

/// Waits until those formats are in use that a cluster takes up by itself.
pub(super) async fn use_unasked(driver: &Driver) -> Result<()> {
    expect_stored(driver, &STORED[1..]).await?;
    let plan = sql(driver, 0, &format!("EXPLAIN ANALYZE {BY_FIELD}")).await?;
    ensure!(plan.contains("Key(state)"), "the owners do not group by a field: {plan}");
    expect_homes(driver).await?;
    expect_passed_bodies(driver).await
}

async fn set_role(driver: &Driver, role: &str) -> Result<()> {
    let node = driver.rig.nodes.last().context("no node")?;
    driver.rig.cluster.edit(node, |process| drop(process.env.insert(ROLE.into(), role.into())))?;
    driver.restart(node).await
}

async fn sql(driver: &Driver, node: usize, statement: &str) -> Result<String> {
    let request = driver.workload.nodes.post(node, "/api/v3/query_sql");
    let answer = ask(driver, request.json(&json!({ "db": DATABASE, "q": statement })), 200).await;
    Ok(String::from_utf8_lossy(&answer.with_context(|| statement.to_owned())?).into())
}

/// Narrow lines in the order of their series, which is what numbered rows are for.
async fn write_meters(driver: &Driver, node: usize) -> Result<()> {
    let lines = String::from_iter((0..200).map(|it| format!("meter,device=d{it:03} state={}i\n", it % 2)));
    let request = driver.workload.nodes.post(node, &format!("/api/v3/write_lp?db={DATABASE}"));
    ask(driver, request.body(lines), 204).await.map(drop)
}

/// Only in an untimed run may a request fail for want of time, and it is then sent again.
async fn ask(driver: &Driver, request: RequestBuilder, status: u16) -> Result<Bytes> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match send(request.try_clone().context("a streamed body cannot be sent again")?, status).await {
            Err(failure) if !driver.timely && !failure.is_final() && Instant::now() < deadline => {
                sleep(POLL).await
            }
            answer => return Ok(answer?),
        }
    }
}

async fn expect_stored(driver: &Driver, formats: &[(&str, &[u8; 4], u16, &str)]) -> Result<()> {
    let (store, deadline) = (driver.bucket()?, Instant::now() + PATIENCE);
    for &(what, magic, level, folder) in formats {
        let is_proof = |found| (level..1000).contains(&found) && found != LOANS_LEVEL;
        let is_header = |at: &[u8]| at[..4] == *magic && is_proof(u16::from_le_bytes([at[4], at[5]]));
        let mut seen = BTreeSet::new();
        'search: loop {
            write_meters(driver, 0).await?;
            let listed = store.list("", None).await?.into_iter().rev();
            let suits = |key: &str| key.starts_with(folder) && key.contains("manifest") == (magic == b"WLMA");
            for object in listed.filter(|it| suits(&it.key) && seen.insert((it.key.clone(), it.size))) {
                if store.get(&object.key, None).await.is_ok_and(|it| it.body.windows(6).any(is_header)) {
                    break 'search;
                }
            }
            ensure!(Instant::now() < deadline, "the bucket never holds {what}");
            sleep(POLL).await;
        }
    }
    Ok(())
}

/// With homes, the members that own shards are those that write streams. Without them, every member owns some and few write.
async fn expect_homes(driver: &Driver) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let status = ask(driver, driver.workload.nodes.get(0, "/api/cluster"), 200).await?;
        let status: Json = serde_json::from_slice(&status)?;
        let listed = |key| status[key].as_array().into_iter().flatten();
        let owners = listed("nodes").filter(|it| it["shards"] != 0).filter_map(|it| it["name"].as_str());
        let (owners, writers) =
            (BTreeSet::from_iter(owners), BTreeSet::from_iter(listed("writers").filter_map(Json::as_str)));
        if !owners.is_empty() && owners == writers {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "there are no homes: {owners:?} own shards, and {writers:?} write"
        );
        sleep(POLL).await;
    }
}

/// Writers parse the bodies that the others pass on.
async fn expect_passed_bodies(driver: &Driver) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let before = counters(driver, "windlass_points_written_total").await;
        sleep(4 * POLL).await;
        let (after, view) = (counters(driver, "windlass_points_written_total").await, driver.view().await?);
        let parsed = |by_writers: bool| -> f64 {
            let nodes = driver.rig.nodes.iter().zip(after.iter().zip(&before));
            nodes
                .filter(|it| view.writers.contains(it.0) == by_writers)
                .map(|(_, (after, before))| after - before)
                .sum()
        };
        let (by_writers, by_others) = (parsed(true), parsed(false));
        if by_writers > by_others {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "{:?} parse {by_writers} points, and the others {by_others}",
            view.writers
        );
    }
}

/// One for each node.
async fn counters(driver: &Driver, name: &str) -> Vec<f64> {
    let read = async |node| {
        let page = send(driver.workload.nodes.get(node, "/metrics"), 200).await.unwrap_or_default();
        samples(&String::from_utf8_lossy(&page)).find(|it| it.0 == name).map_or(0.0, |it| it.1)
    };
    join_all((0..driver.rig.nodes.len()).map(read)).await
}
