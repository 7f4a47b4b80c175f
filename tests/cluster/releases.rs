//! Every release leaves a small store in `tests/cluster/stores`, which every later version must open whole.
//!
//! An archive holds the store processes' folders, and the answers that the release gave from them. Those in
//! `tests/stored` hold a bucket's objects or a backup, and the answers among their notes.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::TempDir;
use windlass_harness::{Options, Role};

use crate::repairing::{bucket_of, windlass};
use crate::support::{BINARY, Fixture, minio, send};

const ROOT: &str = env!("CARGO_MANIFEST_DIR");
const ANSWERS: &str = "answers.json";
const ACCEPT_LOSS: &str = "WINDLASS_MIGRATE_ACCEPT_LOSS";
const START: i64 = 1_740_787_200;

#[derive(Serialize, Deserialize)]
struct Recorded {
    database: String,
    sql: String,
    rows: Value,
}

#[derive(Deserialize)]
struct Notes {
    answers: Vec<Recorded>,
    #[serde(flatten)]
    rest: Value,
}

fn versions() -> Vec<String> {
    let releases: toml::Table = include_str!("../../releases.toml").parse().unwrap();
    releases["release"].as_array().unwrap().iter().map(|it| it["version"].as_str().unwrap().into()).collect()
}

fn archive(version: &str) -> PathBuf {
    Path::new(ROOT).join(format!("tests/cluster/stores/{version}.tar.gz"))
}

fn tar(mode: &str, archive: &Path, dir: &Path, names: &[String]) {
    let mut tar = Command::new("tar");
    // A store process's reserve is random bytes that only keep room on its disk.
    tar.args(["--numeric-owner", "--exclude=reserve", mode]).arg(archive).arg("-C").arg(dir).args(names);
    assert!(tar.status().unwrap().success(), "tar {mode} failed for {}", archive.display());
}

fn unpack(name: &str) -> (TempDir, Notes) {
    let dir = tempfile::tempdir().unwrap();
    tar("-xzf", &Path::new(ROOT).join(format!("tests/stored/{name}.tar.gz")), dir.path(), &[]);
    let notes = serde_json::from_slice(&std::fs::read(dir.path().join("notes.json")).unwrap()).unwrap();
    (dir, notes)
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn one_node() -> Options {
    Options { nodes: 1, serve_flags: vec!["--grace".into(), "0s".into()], ..Options::new(BINARY) }
}

/// Its node is down, and will take whatever cluster it finds in the empty bucket.
async fn without_a_bucket() -> Fixture {
    let cluster = Fixture::with(Options { store_nodes: 1, ..one_node() }).await;
    cluster.kill("node1").await.unwrap();
    cluster.wipe("node1").unwrap();
    cluster.edit("node1", |node| _ = node.env.remove("WINDLASS_CLUSTER_ID")).unwrap();
    let bucket = bucket_of(&cluster);
    let keys: Vec<_> = bucket.list("", None).await.unwrap().into_iter().map(|it| it.key).collect();
    bucket.delete_all(&keys).await.unwrap();
    cluster
}

/// Its node is down, and its bucket is that of an archive, whose WALs it takes as they are.
async fn with_bucket(name: &str) -> (Fixture, Notes) {
    let ((dir, notes), cluster) = (unpack(name), without_a_bucket().await);
    let (objects, bucket) = (dir.path().join("objects"), bucket_of(&cluster));
    for file in files_under(&objects) {
        let key = file.strip_prefix(&objects).unwrap().to_str().unwrap();
        bucket.put(key, std::fs::read(&file).unwrap().into()).await.unwrap();
    }
    let is_of_an_owner = |key: &str| key["wal/".len()..].starts_with(|it: char| it.is_ascii_digit());
    if bucket.list("wal/", None).await.unwrap().iter().any(|it| is_of_an_owner(&it.key)) {
        cluster.edit("node1", |node| _ = node.env.insert(ACCEPT_LOSS.into(), "true".into())).unwrap();
    }
    (cluster, notes)
}

async fn assert_answers(cluster: &Fixture, recorded: &[Recorded], when: &str) {
    for Recorded { database, sql, rows } in recorded {
        let found = cluster.sql(0, database, sql).await.expect(200).json();
        assert!(found == *rows, "{when}: {sql} has another answer in {database}");
    }
}

/// As it was left, and once it has been written to and rewritten in today's forms.
async fn assert_whole(cluster: &Fixture, recorded: &[Recorded], name: &str) {
    assert!(!recorded.is_empty());
    assert_answers(cluster, recorded, &format!("{name}, as it was left")).await;
    cluster.post(0, "/api/upgrade/finalize", "").await;
    for Recorded { database, .. } in recorded {
        cluster.write(0, database, "later v=1 1").await.expect(204);
    }
    cluster.write(0, "later", "t v=1").await.expect(204);
    cluster.post(0, "/api/node/compact", "").await.expect(200);
    cluster.restart("node1").await.unwrap();
    assert_answers(cluster, recorded, &format!("{name}, finalized and compacted")).await;
    for Recorded { database, .. } in recorded {
        assert_eq!(cluster.count(0, database, "later").await, 1, "{name}");
    }
    windlass(cluster, &["verify"]).await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_crashed_before_amid_or_after_the_switch_to_streams_opens_whole() {
    for name in ["held-at-32", "held-at-55", "amid-the-switch", "idle-after-the-switch"] {
        let (cluster, Notes { answers: recorded, .. }) = with_bucket(name).await;
        cluster.launch("node1").await.unwrap();
        assert_answers(&cluster, &recorded, &format!("{name}, before another crash")).await;
        cluster.kill("node1").await.unwrap();
        cluster.launch("node1").await.unwrap();
        assert_whole(&cluster, &recorded, name).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_needs_its_flag_and_survives_being_killed_again_and_again() {
    for name in ["held-at-32", "held-at-55", "0.8.1-lowered"] {
        let (cluster, Notes { answers: recorded, .. }) = with_bucket(name).await;
        let bucket = bucket_of(&cluster);
        let objects = async || {
            let listed = bucket.list("", None).await.unwrap().into_iter();
            Vec::from_iter(listed.filter(|it| !it.key.starts_with("cluster/")).map(|it| (it.key, it.version)))
        };
        let set = |variable: &str, value: &str| {
            cluster.edit("node1", |node| _ = node.env.insert(variable.into(), value.into())).unwrap()
        };
        let before = objects().await;
        set("WINDLASS_MIGRATE", "false");
        let refusal = format!("{:#}", cluster.launch("node1").await.unwrap_err());
        assert!(refusal.contains("--migrate") && objects().await == before, "{refusal}");

        set("WINDLASS_MIGRATE", "true");
        set("WINDLASS_FAILURE_TIMEOUT", "100ms");
        set("WINDLASS_FLUSH_INTERVAL", "200ms");
        for millis in [0, 0, 5, 10, 20, 40, 80, 160, 320, 640] {
            let before = objects().await;
            cluster.spawn("node1").unwrap();
            while objects().await == before {
                assert!(cluster.is_running("node1"));
            }
            tokio::time::sleep(Duration::from_millis(millis)).await;
            cluster.kill("node1").await.unwrap();
        }
        set("WINDLASS_MIGRATE", "false");
        set("WINDLASS_FAILURE_TIMEOUT", "1200ms");
        cluster.launch("node1").await.unwrap();
        assert_whole(&cluster, &recorded, name).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_crashed_amid_or_after_a_lowering_to_67_or_with_a_standby_opens_whole() {
    for name in ["0.8.1-amid-lowering", "0.8.1-lowered", "0.8.1-primary"] {
        let (cluster, Notes { answers, .. }) = with_bucket(name).await;
        cluster.launch("node1").await.unwrap();
        let view = cluster.get(0, "/api/cluster").await.expect(200).json();
        assert_eq!((&view["committed_level"], &view["upgrade"]["lowering"]), (&94.into(), &Value::Null));
        assert_whole(&cluster, &answers, name).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_standby_of_a_lost_primary_answers_and_is_promoted_whole() {
    let (cluster, Notes { answers, .. }) = with_bucket("0.8.1-standby").await;
    cluster.launch("node1").await.unwrap();
    assert_answers(&cluster, &answers, "as a standby").await;
    cluster.typed("standby promote").await.ok();
    cluster.wait_ready("node1").await.unwrap();
    assert_whole(&cluster, &answers, "the promoted standby").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stored_past_is_restored_undeleted_and_followed() {
    let (cluster, Notes { answers, rest }) = with_bucket("0.8.1-past").await;
    cluster.edit("node1", |node| node.set_flag("--undo-window", "100years")).unwrap();
    cluster.launch("node1").await.unwrap();
    assert_answers(&cluster, &answers, "as it was left").await;
    let text = |note: &str| rest[note].as_str().unwrap();
    let fed = cluster.get(0, &format!("/api/feed?db=plant2&cursor={}", text("cursor"))).await.expect(200);
    assert_eq!(fed.text.matches("\"time\"").count(), 8, "{}", fed.text);
    assert_whole(&cluster, &answers, "the cluster with a past").await;

    cluster.typed(&format!("restore --db plant0 --at {} --as then", text("moment"))).await.ok();
    cluster.typed("undelete --db plant0 turbine").await.ok();
    for (database, note) in [("then", "then"), ("plant0", "undeleted")] {
        let found = cluster.sql(0, database, "SELECT * FROM turbine ORDER BY id, time").await;
        assert_eq!(found.expect(200).json(), rest[note], "{note}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_backup_of_every_release_restores_whole() {
    for version in versions() {
        let ((dir, Notes { answers: recorded, .. }), cluster) =
            (unpack(&format!("backup-{version}")), without_a_bucket().await);
        let backup = dir.path().join("backup").display().to_string();
        windlass(&cluster, &["restore", &backup]).await.ok();
        cluster.launch("node1").await.unwrap();
        assert_whole(&cluster, &recorded, &version).await;

        let Recorded { database, sql, rows } = &recorded[0];
        cluster.command(&["restore", &backup, "--db", database, "--as", "copy"], b"").await.ok();
        assert_eq!(cluster.sql(0, "copy", sql).await.expect(200).json(), *rows, "{version}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_of_every_release_opens_whole() {
    if minio().is_some() {
        return;
    }
    for version in versions() {
        let dir = tempfile::tempdir().unwrap();
        tar("-xzf", &archive(&version), dir.path(), &[]);
        let recorded = std::fs::read(dir.path().join(ANSWERS)).unwrap();
        let recorded: Vec<Recorded> = serde_json::from_slice(&recorded).unwrap();

        // Its node was killed with unflushed rows, which before 0.4.0 were in a WAL of its own.
        let mut options = Options { dir: Some(dir.path().into()), ..one_node() };
        let has_own_wal = windlass_roll::numbers(&version) < windlass_roll::numbers("0.4.0");
        options.serve_flags.extend(has_own_wal.then(|| "--accept-loss".into()));
        assert_whole(&Fixture::with(options).await, &recorded, &version).await;
    }
}

/// Every kind of value, with gaps, and enough series for the shard to split.
fn readings(second: i64, shift: i64) -> String {
    let mut lines = String::new();
    for id in 0..150 {
        let n = id * 7 + second + shift;
        let (site, noise) = (id % 4, (n as f64).sqrt());
        write!(lines, "turbine,id=WT{id},site=S{site} kw={}.{},starts={}i", n % 900, n % 10, -n).unwrap();
        if n % 3 != 0 {
            write!(lines, ",noise={noise},wh={n}u,brake={},state=\"s\\\"{}\",zero=-0", n % 2 == 0, n % 5)
                .unwrap();
        }
        writeln!(lines, " {}", START + second).unwrap();
    }
    lines
}

async fn write_until_split(cluster: &Fixture) {
    loop {
        let lines: String = (0..20).map(|second| readings(second, 0)).collect();
        cluster.write(0, "plant", lines).await.expect(204);
        let shards = cluster.sql(0, "plant", "SELECT * FROM system.shards").await.expect(200).json();
        if shards.as_array().unwrap().len() > 1 {
            return;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Leaves splits, compacted and fresh segments, a checkpoint with a tail, drops, deletes, a rollup, and writes that are only in
/// the WAL of a killed node.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "run it once releases.toml lists a new release"]
async fn write_the_store_of_the_previous_release() {
    let serve_flags = ["--split-above", "1", "--balance-interval", "200ms"].map(String::from).into();
    let binary = std::env::var("WINDLASS_PREVIOUS_BINARY").unwrap();
    let cluster = Fixture::with(Options { nodes: 2, serve_flags, ..Options::new(binary) }).await;
    write_until_split(&cluster).await;
    cluster.drain("node2").await.unwrap();
    for column in 0..200 {
        cluster
            .write(0, "grid", format!("Trafo\\ Öl,ort=風力 s{column}={column}i {column}"))
            .await
            .expect(204);
    }
    cluster.write(0, "grid", "feeder kv=1i 1").await.expect(204);
    cluster.write(0, "gone", "t v=1 1").await.expect(204);
    cluster.command(&["rollup", "create", "--db", "plant", "ten", "--every", "10min"], b"").await.ok();
    cluster.post(0, "/api/node/compact", "").await.expect(200);
    for path in ["table?db=grid&table=feeder", "database?db=gone"] {
        assert!(
            send(cluster.request(0, Method::DELETE, &format!("/api/v3/configure/{path}"))).await.status < 300
        );
    }
    cluster.write(0, "grid", "feeder kv=\"retyped\" 2").await.expect(204);
    cluster.write(0, "plant", readings(3, 1) + &readings(-30 * 86_400, 30 * 86_400)).await.expect(204);
    cluster.post(0, "/api/node/flush", "").await.expect(200);
    cluster.write(0, "plant", readings(3, 2) + &readings(20, 0)).await.expect(204);

    for command in [
        "delete --db plant turbine --tag id=WT7",
        "field drop --db plant turbine wh",
        "field rename --db plant turbine noise hum",
        "table describe --db plant turbine kw --unit kW",
        "database retain grid 100years",
        "token create reader --read plant",
    ] {
        cluster.command(&command.split(' ').collect::<Vec<_>>(), b"").await.ok();
    }

    let mut recorded = Vec::new();
    for (database, sql, count) in [
        ("plant", "SELECT * FROM turbine ORDER BY id, time", 22 * 149),
        (
            "plant",
            "SELECT id, count(kw), max(hum), avg(starts) FROM ten.turbine GROUP BY id ORDER BY id",
            149,
        ),
        (
            "plant",
            "SELECT column_name, unit FROM information_schema.columns WHERE table_schema = 'iox' AND unit IS NOT NULL",
            1,
        ),
        ("grid", "SELECT * FROM \"Trafo Öl\" ORDER BY time", 200),
        ("grid", "SELECT * FROM feeder", 1),
    ] {
        let rows = cluster.sql(0, database, sql).await.expect(200).json();
        assert_eq!(rows.as_array().unwrap().len(), count);
        recorded.push(Recorded { database: database.into(), sql: sql.into(), rows });
    }
    cluster.kill("node1").await.unwrap();
    cluster.stop().await.unwrap();
    std::fs::write(cluster.dir().join(ANSWERS), serde_json::to_vec(&recorded).unwrap()).unwrap();
    let names = [cluster.names(Role::Store), vec![ANSWERS.into()]].concat();
    tar("-czf", &archive(versions().last().unwrap()), cluster.dir(), &names);
}
