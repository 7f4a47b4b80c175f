//! `up --fork-of`: a fork has all that its source had, and can do it no harm.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use reqwest::Method;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::process::Command;
use windlass_base::Env;
use windlass_blob::{Bucket, Listed};
use windlass_harness::{Options, Role};

use crate::repairing::bucket_of;
use crate::support::{BINARY, Fixture, last_release, minio, run, send};
use crate::tiers::{self, eventually};

const FLAGS: [&str; 2] = ["--grace", "0s"];
const BULK_ROWS: u64 = 2000;
const BULK: &str = "SELECT count(*) AS n, sum(length(text)) AS bytes, max(text) AS most FROM bulk";

fn words(words: &[&str]) -> Vec<String> {
    words.iter().map(|&it| it.into()).collect()
}

fn options(binary: &str, nodes: u16) -> Options {
    Options { nodes, store_nodes: 1, serve_flags: words(&FLAGS), ..Options::new(binary) }
}

fn fork_options(source: &Fixture, more: &[&str]) -> Options {
    Options {
        up_flags: words(&[&["--fork-of", source.dir().to_str().unwrap()], more].concat()),
        ..options(BINARY, 2)
    }
}

async fn fork_of(source: &Fixture, more: &[&str]) -> Fixture {
    Fixture::on(None, fork_options(source, more)).await
}

async fn on_every_node(cluster: &Fixture, path: &str) {
    for node in 0..cluster.urls().len() {
        cluster.post(node, path, "").await.expect(200);
    }
}

/// Megabytes that no encoding makes much smaller, in a segment.
async fn add_bulk(cluster: &Fixture, round: u64) {
    let dice = Env::seeded(round);
    let text = || String::from_iter((0..128).map(|_| format!("{:016x}", dice.random())));
    let lines = (0..BULK_ROWS).map(|row| format!("bulk text=\"{}\" {}\n", text(), round * BULK_ROWS + row));
    cluster.write(0, "plant", lines.collect::<String>()).await.expect(204);
    on_every_node(cluster, "/api/node/flush").await;
}

async fn answer(cluster: &Fixture, database: &str, sql: &str) -> Value {
    cluster.sql(1, database, sql).await.expect(200).json()
}

/// In both tiers.
async fn segments(tiers: &[Bucket]) -> BTreeMap<String, u64> {
    let mut all = BTreeMap::new();
    for tier in tiers {
        let listed = tier.list("shard/", None).await.unwrap().into_iter();
        all.extend(
            listed.filter(|it| !it.key.ends_with("/manifest")).map(|Listed { key, size, .. }| (key, size)),
        );
    }
    all
}

fn lent(fork: &Fixture) -> String {
    std::fs::read_to_string(fork.dir().join("fork/loans")).unwrap()
}

/// `far` is the source's segment store, and `more` are flags of the fork.
async fn a_fork_is_whole_and_harmless(source: &Fixture, far: Option<Bucket>, more: &[&str]) {
    for round in 0..2 {
        add_bulk(source, round).await;
    }
    for sql in [
        "CREATE TABLE site (id TEXT PRIMARY KEY)",
        "INSERT INTO site VALUES ('north')",
        "CREATE VIEW sites AS SELECT * FROM site",
    ] {
        source.sql(0, "plant", sql).await.expect(200);
    }
    let token = source.typed("token create reader --read plant").await.ok();
    let bulk = answer(source, "plant", BULK).await;
    let tiers = Vec::from_iter([bucket_of(source)].into_iter().chain(far));

    // Each number goes to one database and then to another, so that a cut has them in order.
    let acknowledged = AtomicU64::new(0);
    let write = async {
        for number in 1.. {
            for database in ["first", "second"] {
                source
                    .write(number as usize, database, format!("live v={number}i {number}"))
                    .await
                    .expect(204);
            }
            acknowledged.store(number, Ordering::Relaxed);
            if number % 50 == 0 {
                on_every_node(source, "/api/node/flush").await;
            }
        }
    };
    let start = async {
        eventually("writes go on", async || acknowledged.load(Ordering::Relaxed) > 60).await;
        (acknowledged.load(Ordering::Relaxed), fork_of(source, more).await)
    };
    let (before, fork) = tokio::select! { () = write => unreachable!(), started = start => started };
    let mut counts = Vec::new();
    for database in ["first", "second"] {
        let rows = answer(&fork, database, "SELECT count(*) AS n, max(v) AS last FROM live").await;
        assert_eq!(rows[0]["n"], rows[0]["last"]);
        counts.push(rows[0]["n"].as_u64().unwrap());
    }
    assert!(counts[1] >= before && [counts[1], counts[1] + 1].contains(&counts[0]), "{counts:?} of {before}");
    let bulk_segments = Vec::from_iter(segments(&tiers).await.into_iter().filter(|it| it.1 > 1 << 20));
    assert!(
        !bulk_segments.is_empty() && bulk_segments.iter().all(|it| lent(&fork).contains(&it.0)),
        "{bulk_segments:?}"
    );
    assert_eq!(std::fs::metadata(fork.dir().join("fork")).unwrap().permissions().mode() & 0o077, 0);
    assert_eq!(fork.token(), source.token());
    let as_reader = fork.anonymous(0, Method::GET, "/api/v3/query_sql?db=plant&q=SELECT * FROM sites");
    let reader = token.split_whitespace().next().unwrap();
    assert_eq!(send(as_reader.bearer_auth(reader)).await.expect(200).json(), json!([{"id": "north"}]));

    // The fork has read none of the bulk when the source replaces its segments, and is rolled.
    for node in 0..2 {
        let metrics = fork.get(node, "/metrics").await.text;
        let fetched = metrics.lines().find_map(|it| it.strip_prefix("windlass_segment_fetched_bytes_total "));
        assert!(fetched.unwrap().parse::<u64>().unwrap() < 1 << 20, "{fetched:?}");
    }
    add_bulk(source, 2).await;
    on_every_node(source, "/api/node/compact").await;
    source.typed("upgrade roll --dir . --no-judge --window 500ms").await.ok();
    assert_eq!(answer(&fork, "plant", BULK).await, bulk);
    fork.typed("verify --dir .").await.ok();

    let state = async || {
        let live = answer(source, "second", "SELECT count(*) FROM live").await;
        (answer(source, "plant", BULK).await, answer(source, "plant", "SELECT * FROM sites").await, live)
    };
    let (answers, objects) = (state().await, segments(&tiers).await);
    add_bulk(&fork, 3).await;
    on_every_node(&fork, "/api/node/compact").await;
    fork.reopen().await.unwrap();
    assert_eq!(fork.count(0, "plant", "bulk").await, 3 * BULK_ROWS);
    fork.typed("token revoke reader").await.ok();
    for database in ["plant", "first", "second"] {
        fork.typed(&format!("database drop {database} --now")).await.ok();
    }
    let own = [bucket_of(&fork)];
    eventually("the fork has deleted its segments", async || segments(&own).await.is_empty()).await;
    let left = segments(&tiers).await;
    assert!(objects.iter().all(|(key, size)| left.get(key) == Some(size)), "{objects:?} {left:?}");
    assert_eq!(state().await, answers);
    assert!(source.typed("token list").await.ok().contains("reader"));
    source.typed("verify --dir .").await.ok();
    assert!(!source.typed("catalog log --dir .").await.ok().contains("DropDatabase"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_of_the_bundled_store_is_whole_and_harmless() {
    let source = Fixture::on(None, Options { store_nodes: 3, ..options(BINARY, 2) }).await;
    a_fork_is_whole_and_harmless(&source, None, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_of_minio_is_whole_and_harmless() {
    // Without MinIO, a store that is slowed has no snapshots either.
    let store_latency = minio().is_none().then_some((1, 1));
    let source = Fixture::with(Options { store_latency, ..options(BINARY, 2) }).await;
    a_fork_is_whole_and_harmless(&source, None, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_of_two_tiers_is_whole_and_harmless() {
    let (server, far) = tiers::segment_store().await;
    a_fork_is_whole_and_harmless(&tiers::start(None, &server, &[]).await, Some(far), &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_of_the_last_release_runs_that_and_is_whole_and_harmless() {
    let Some(last) = last_release() else { return };
    let source = Fixture::with(options(&last, 2)).await;
    a_fork_is_whole_and_harmless(&source, None, &["--binary", &last]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_fork_calls_a_node_of_its_source_or_of_that_ones_standby() {
    let source = Fixture::on(None, options(BINARY, 3)).await;
    let standby =
        Fixture::on(None, Options { standby_of: Some(source.dir().into()), ..options(BINARY, 1) }).await;
    add_bulk(&source, 0).await;
    source.typed("upgrade hold weekend").await.ok();
    // The source's catalog still lists all of these. Listeners take their places once none is left to call another.
    let nodes = || {
        let sites = [&source, &standby].into_iter();
        sites.flat_map(|site| site.names(Role::Node).into_iter().map(move |name| (site, name)))
    };
    nodes().for_each(|(site, name)| site.pause(&name).unwrap());
    for (site, name) in nodes() {
        site.kill(&name).await.unwrap();
    }
    let mut listeners = Vec::new();
    for node in nodes().map(|(site, name)| site.process(&name).unwrap()) {
        for flag in ["--listen", "--peer-listen"] {
            listeners.push(TcpListener::bind(node.flag(flag).unwrap()).await.unwrap());
        }
    }
    // As in the shell of somebody who runs the source.
    let node = source.process("node1").unwrap();
    let mut env = node.env.clone();
    env.retain(|name, _| name != "WINDLASS_PID_FILE");
    env.insert("WINDLASS_STORE".into(), node.flag("--store").unwrap().into());
    env.insert("WINDLASS_PEER_ADVERTISE".into(), node.flag("--peer-listen").unwrap().into());
    env.extend(["WINDLASS_ADVERTISE_URL", "WINDLASS_STANDBY_OF"].map(|name| (name.into(), node.url.clone())));
    let use_fork = async {
        let fork =
            Fixture::on(None, Options { env, up_flags: words(&["--fork-of"]), ..options(BINARY, 2) }).await;
        assert_eq!(fork.count(0, "plant", "bulk").await, BULK_ROWS);
        let secret = |it: &Fixture| it.process("node1").unwrap().env["WINDLASS_PEER_SECRET"].clone();
        assert_ne!(secret(&fork), secret(&source));
        let view = fork.get(0, "/api/cluster").await.json();
        assert!(view["absent"].as_array().is_none_or(Vec::is_empty), "{view}");
        assert!(fork.typed("standby status").await.ok().contains("none"));
        fork.typed("upgrade roll --dir . --no-judge --window 500ms").await.ok();
        add_bulk(&fork, 1).await;
        fork.reopen().await.unwrap();
        assert_eq!(fork.count(1, "plant", "bulk").await, 2 * BULK_ROWS);
    };
    tokio::select! {
        biased;
        (_, at, _) = futures::future::select_all(listeners.iter().map(|it| Box::pin(it.accept()))) => {
            panic!("{:?} was called", listeners[at].local_addr())
        }
        () = use_fork => {}
    }
    assert!(source.names(Role::Node).iter().all(|name| !source.is_running(name)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_names_an_object_that_the_source_has_erased() {
    let source = Fixture::on(None, options(BINARY, 1)).await;
    add_bulk(&source, 0).await;
    let (fork, tiers) = (fork_of(&source, &[]).await, [bucket_of(&source)]);
    let key = segments(&tiers).await.into_keys().next().unwrap();
    source.typed("database drop plant --now").await.ok();
    eventually("the source has deleted its segments", async || segments(&tiers).await.is_empty()).await;
    let failed = fork.sql(0, "plant", BULK).await;
    assert!(failed.status != 200 && failed.text.contains(&key), "{failed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_is_refused_the_folder_the_ports_and_the_buckets_of_its_source() {
    let (source, dir) = (Fixture::on(None, options(BINARY, 1)).await, tempfile::tempdir().unwrap());
    let port = source.urls()[0].rsplit(':').next().unwrap().to_owned();
    // Its clients would take whatever listened there for it.
    source.kill("node1").await.unwrap();
    let refusal = async |dir: &Path, more: &[&str]| {
        let mut up = Command::new(BINARY);
        up.args(["up", "--port", &port, "--fork-of"]).arg(source.dir()).arg("--dir").arg(dir).args(more);
        run(&mut up, b"").await.failed()
    };
    assert!(refusal(source.dir(), &[]).await.contains("holds a cluster"));
    assert!(refusal(dir.path(), &[]).await.contains("another --port"));
    assert!(
        refusal(dir.path(), &["--", "--segment-store-bucket=b"])
            .await
            .contains("cannot be given --segment-store-bucket")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_for_a_fork_touches_neither_its_source_nor_that_ones_backup() {
    let (source, places) = (Fixture::on(None, options(BINARY, 1)).await, tempfile::tempdir().unwrap());
    let [of_source, of_fork] = ["source", "fork"].map(|it| places.path().join(it).display().to_string());
    source.write(0, "plant", "meter kwh=1 1").await.expect(204);
    source.command(&["backup", &of_source, "--dir", "."], b"").await.ok();
    let fork = fork_of(&source, &[]).await;
    let refusal = fork.command(&["backup", &of_source, "--dir", "."], b"").await.failed();
    assert!(refusal.contains("this is a fork"), "{refusal}");
    for (cluster, place) in [(&source, &of_source), (&fork, &of_fork), (&fork, &of_fork)] {
        cluster.command(&["backup", place, "--dir", "."], b"").await.ok();
    }

    // The source's variables are still set in the operator's shell.
    let dir = fork.dir().to_str().unwrap();
    let restore = ["restore", &of_source, "--db", "plant", "--as", "copy", "--dir", dir];
    assert!(source.command(&restore, b"").await.failed().contains("--dir names one cluster"));
    let store = source.process(&source.names(Role::Store)[0]).unwrap().url;
    let keys = [("WINDLASS_STORE_ACCESS_KEY", "a"), ("WINDLASS_STORE_SECRET_KEY", "b")];
    let mut repair = Command::new(BINARY);
    repair.args(["repair", "--dir", dir]).env("WINDLASS_STORE", store).envs(keys);
    assert!(run(&mut repair, b"").await.failed().contains("--dir names one cluster"));

    run(Command::new(BINARY).args(restore).current_dir(source.dir()), b"").await.ok();
    assert_eq!(answer(&fork, "copy", "SELECT kwh FROM meter").await, json!([{"kwh": 1.0}]));
    source.sql(0, "copy", "SELECT kwh FROM meter").await.expect(404);
}
