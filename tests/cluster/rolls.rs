//! A roll turns bad releases back under load, and passes a sound one.
//!
//! A release here is a script that runs this binary. Every node is reached through a proxy, which misbehaves for as
//! long as the node runs a script that is named after a fault.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use reqwest::{Method, StatusCode};
use serde_json::Value;
use tokio::time::{sleep, timeout};
use windlass_harness::{Options, Role};

use crate::support::{BINARY, Fixture, Ran, send};

const PATIENCE: Duration = Duration::from_secs(120);
const ROLL: &str = "upgrade roll --dir . --window 2s";

fn release(cluster: &Fixture, name: &str) -> PathBuf {
    let crash = if name == "crashing" { "[ $1 = serve ] && (sleep 4; kill -9 $$) &" } else { "" };
    let path = cluster.dir().join(name);
    std::fs::write(&path, format!("#!/bin/sh\n{crash}\nexec {BINARY} \"$@\"\n")).unwrap();
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o755)).unwrap();
    path
}

async fn relay(http: reqwest::Client, dir: PathBuf, name: String, count: u64, request: Request) -> Response {
    let node = windlass_local::Cluster::read(&dir).unwrap().process(&name).unwrap().clone();
    let (head, body) = request.into_parts();
    let runs = |release: &str| head.uri.path().contains("query") && node.argv[0].ends_with(release);
    if runs("failing") && count.wrapping_mul(0x9e37_79b9) % 100 < 40 {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    } else if runs("slow") {
        sleep(Duration::from_millis(400)).await;
    }
    let onward =
        http.request(head.method.clone(), format!("{}{}", node.url, head.uri)).headers(head.headers.clone());
    let Ok(answer) = onward.body(to_bytes(body, usize::MAX).await.unwrap_or_default()).send().await else {
        return StatusCode::BAD_GATEWAY.into_response();
    };
    let (status, text) = (answer.status(), answer.text().await.unwrap_or_default());
    let due = format!("\"shards_due_home\":{}", if dir.join("shards_are_due").exists() { "1" } else { "" });
    let text = text.replace("\"shards_due_home\":0", &format!("{due}0"));
    (status, Body::from(if runs("wrong") { text.replace("\"n\":", "\"n\":1") } else { text })).into_response()
}

async fn proxied_cluster() -> Fixture {
    behind_proxies(Fixture::start(3, &["--grace", "500ms"]).await).await
}

async fn behind_proxies(cluster: Fixture) -> Fixture {
    for name in cluster.names(Role::Node) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (http, dir, node) = (cluster.client().clone(), cluster.dir().to_owned(), name.clone());
        let count = Arc::new(AtomicU64::new(0));
        let proxy = move |request| {
            relay(http.clone(), dir.clone(), node.clone(), count.fetch_add(1, Relaxed), request)
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(proxy)).into_future());
        cluster.edit(&name, |node| node.set_flag("--advertise-url", url)).unwrap();
        cluster.restart(&name).await.unwrap();
    }
    for database in 0..3 {
        let lines: String =
            (0..60).map(|second| format!("t,id=a{} v={second}.5 {second}000000000\n", second % 3)).collect();
        cluster.write(database, &format!("db{database}"), lines).await.expect(204);
    }
    cluster
}

/// Runs a command while rows are written to ready nodes, and checks that every acknowledged one is there afterwards.
async fn under_load(cluster: &Fixture, arguments: &[&str]) -> Ran {
    let (done, table) = (AtomicBool::new(false), format!("load{}", rand::random::<u32>()));
    let load = async {
        let mut acknowledged = Vec::new();
        for time in (0..).take_while(|_| !done.load(Relaxed)) {
            let write = cluster
                .request(time, Method::POST, "/api/v3/write_lp?db=db0")
                .body(format!("{table} v={time}i {time}"));
            acknowledged
                .extend(write.send().await.is_ok_and(|answer| answer.status() == 204).then_some(time));
            sleep(Duration::from_millis(20)).await;
        }
        acknowledged
    };
    let command = async {
        let ran = cluster.command(arguments, b"").await;
        done.store(true, Relaxed);
        ran
    };
    let (ran, acknowledged) = tokio::join!(command, load);
    let rows = cluster.sql(0, "db0", &format!("SELECT v FROM {table}")).await.expect(200).json();
    let saved: Vec<_> =
        rows.as_array().unwrap().iter().map(|row| row["v"].as_u64().unwrap() as usize).collect();
    assert!(!acknowledged.is_empty() && acknowledged.iter().all(|time| saved.contains(time)));
    ran
}

async fn roll_to(cluster: &Fixture, name: &str, flags: &[&str]) -> Ran {
    let binary = release(cluster, name);
    let arguments =
        [&ROLL.split(' ').collect::<Vec<_>>(), &["--binary", binary.to_str().unwrap()][..], flags];
    under_load(cluster, &arguments.concat()).await
}

fn running(cluster: &Fixture, binary: &Path) -> usize {
    // The roll has changed the file behind the fixture's back.
    let processes = windlass_local::Cluster::read(cluster.dir()).unwrap().processes;
    processes.iter().filter(|it| Path::new(&it.argv[0]) == binary && it.running_pid().is_some()).count()
}

async fn view(cluster: &Fixture) -> Value {
    cluster.get(0, "/api/cluster").await.expect(200).json()
}

async fn assert_turned_back(cluster: &Fixture, ran: Ran, evidence: &str) {
    assert!(ran.stdout.contains("turned back") && !ran.stdout.contains("[2/3]"), "{ran:?}");
    assert!(!ran.succeeded && ran.stderr.contains(evidence), "{ran:?}");
    assert_eq!(running(cluster, Path::new(BINARY)), cluster.processes().len());
    let upgrade = &view(cluster).await["upgrade"];
    assert_eq!(
        (&upgrade["roll"]["phase"], &upgrade["holds"][0]["name"]),
        (&"turned_back".into(), &"roll".into())
    );
    assert!(cluster.typed("upgrade status").await.ok().contains(evidence));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_further_node_is_restarted_while_shards_are_due_home() {
    let cluster = proxied_cluster().await;
    let (due, binary) = (cluster.dir().join("shards_are_due"), cluster.dir().join("sound"));
    let flags = ["--no-judge", "--check", "[ -e checked ] || touch checked shards_are_due"];
    let look = async {
        while !due.exists() {
            sleep(Duration::from_millis(50)).await;
        }
        sleep(Duration::from_secs(4)).await;
        let restarted = running(&cluster, &binary);
        std::fs::remove_file(&due).unwrap();
        restarted
    };
    let (ran, restarted) = tokio::join!(roll_to(&cluster, "sound", &flags), timeout(PATIENCE, look));
    assert!(restarted == Ok(1) && ran.ok().contains("[3/3]"), "{restarted:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_roll_whose_shards_never_come_home_stops_with_the_reason_and_can_be_resumed() {
    let cluster = proxied_cluster().await;
    let flags = ["--no-judge", "--timeout", "20s", "--check", "touch shards_are_due"];
    let ran = roll_to(&cluster, "sound", &flags).await;
    assert!(!ran.succeeded && ran.stderr.contains("shards have yet to return"), "{ran:?}");
    assert_eq!(running(&cluster, &cluster.dir().join("sound")), 1);
    std::fs::remove_file(cluster.dir().join("shards_are_due")).unwrap();
    assert!(roll_to(&cluster, "sound", &["--no-judge", "--resume"]).await.ok().contains("[3/3]"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failing_and_a_slow_release_are_turned_back_and_then_a_sound_one_passes() {
    let cluster = proxied_cluster().await;
    for (name, evidence) in [("failing", "failed, where"), ("slow", "ms or more, where")] {
        assert_turned_back(&cluster, roll_to(&cluster, name, &[]).await, evidence).await;
    }
    let progress = roll_to(&cluster, "sound", &["--check", "echo $NODE_NAME >> checked"]).await.ok();
    assert!(progress.contains("the release passed"), "{progress}");
    // A refused test request would be taken for a client's, by the roll and by alerts.
    assert!(!cluster.get(0, "/metrics").await.text.contains("status=\"4"));
    assert_eq!(running(&cluster, &cluster.dir().join("sound")), cluster.processes().len());
    assert_eq!(std::fs::read_to_string(cluster.dir().join("checked")).unwrap().lines().count(), 3);
    let view = view(&cluster).await;
    assert_eq!((&view["held"], &view["upgrade"]["holds"]), (&false.into(), &Value::Array(Vec::new())));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_a_crashing_and_a_disowned_release_are_turned_back() {
    let cluster = proxied_cluster().await;
    assert_turned_back(&cluster, roll_to(&cluster, "wrong", &[]).await, "SELECT").await;
    // The evidence quotes rows, which not every token may read.
    let token = cluster.typed("token create reader --read other").await.ok();
    let token = token.split_whitespace().max_by_key(|word| word.len()).unwrap();
    let seen = send(cluster.anonymous(0, Method::GET, "/api/cluster").bearer_auth(token)).await.expect(200);
    assert!(seen.text.contains("turned_back") && !seen.text.contains("SELECT"), "{seen:?}");

    assert_turned_back(&cluster, roll_to(&cluster, "crashing", &[]).await, "crashed").await;
    let disowned = roll_to(&cluster, "sound", &["--no-judge", "--check", "exit 3"]).await;
    assert_turned_back(&cluster, disowned, "--check failed").await;

    cluster.typed("upgrade resume roll").await.ok();
    let view = view(&cluster).await;
    assert_eq!((&view["held"], &view["upgrade"]["roll"]), (&false.into(), &Value::Null));
}

/// Two nodes of the release before this one, whose level is lower.
async fn on_the_last_release(flags: &[&str]) -> Option<Fixture> {
    let last = crate::support::last_release()?;
    let serve_flags = flags.iter().map(|&flag| flag.into()).collect();
    Some(behind_proxies(Fixture::with(Options { nodes: 2, serve_flags, ..Options::new(&last) }).await).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_roll_the_last_releases_level_stays_until_this_one_has_stopped_failing() {
    let Some(cluster) = on_the_last_release(&[]).await else { return };
    let readings = (0..100).map(|second| format!("turbine,id=a kw={second} {second}\n"));
    cluster.write(0, "plant", readings.collect::<String>()).await.expect(204);
    let level = view(&cluster).await["committed_level"].clone();
    cluster.typed("upgrade hold").await.ok();
    for (node, name) in [("node2", "sound"), ("node1", "failing")] {
        cluster.edit(node, |node| node.set_flag("--soak", "2s")).unwrap();
        cluster.restart_with(node, &release(&cluster, name)).await.unwrap();
    }
    let until = async |is_so: &dyn Fn(Value) -> bool| {
        while !is_so(view(&cluster).await) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, until(&|view| view["upgrade"]["holds"][0]["name"] == "figures")).await.unwrap();
    assert!(cluster.typed("upgrade resume").await.ok().contains("failed, where"));
    assert!(cluster.typed("upgrade finalize").await.failed().contains("under the hold `figures`"));
    sleep(Duration::from_secs(4)).await;
    assert_eq!(view(&cluster).await["committed_level"], level);

    cluster.restart_with("node1", &release(&cluster, "sound")).await.unwrap();
    timeout(PATIENCE, until(&|view| view["committed_level"] != level)).await.unwrap();
}

/// Plays the machines for a roll with `--exec`, whose commands leave orders in a file.
async fn obey(cluster: &Fixture, arguments: &[&str]) -> (Ran, Vec<String>) {
    let (orders, mut obeyed) = (cluster.dir().join("orders"), Vec::new());
    std::fs::write(&orders, "").unwrap();
    let machines = async {
        loop {
            let text = std::fs::read_to_string(&orders).unwrap();
            let Some(order) = text.lines().nth(obeyed.len()) else {
                sleep(Duration::from_millis(20)).await;
                continue;
            };
            obeyed.push(order.to_owned());
            let (name, node) = order.split_once(' ').unwrap();
            let node =
                &cluster.processes().into_iter().find(|it| it.name == node || it.url == node).unwrap().name;
            cluster.edit(node, |node| node.set_binary(&release(cluster, name))).unwrap();
            if cluster.is_running(node) {
                cluster.drain(node).await.unwrap();
            }
            cluster.launch(node).await.unwrap();
        }
    };
    let ran = tokio::select! { ran = cluster.command(arguments, b"") => ran, never = machines => never };
    (ran, obeyed)
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_way_back_a_roll_says_what_to_run_and_any_machine_can_finish_it() {
    let cluster = proxied_cluster().await;
    let roll = ["upgrade", "roll", "--window", "2s", "--exec", "echo failing $NODE_NAME >> orders"];
    let (ran, orders) = obey(&cluster, &roll).await;
    assert!(ran.failed().contains("--resume --undo-exec") && orders.len() == 1, "{orders:?}");

    let undo = ["--resume", "--undo-exec", "echo earlier $NODE_NAME >> orders"];
    let (ran, undone) = obey(&cluster, &[&roll[..], &undo].concat()).await;
    assert!(ran.failed().contains("runs the earlier release again"));
    assert_eq!(undone, [orders[0].replace("failing", "earlier")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_roll_starts_what_is_down_stops_at_a_failed_command_and_resumes_where_it_was() {
    let cluster = Fixture::start(3, &["--grace", "0s"]).await;
    cluster.drain("node3").await.unwrap();
    let refused = cluster.command(&["upgrade", "roll", "--no-judge", "--exec", "false"], b"").await.failed();
    assert!(refused.contains("upgrade forget node3"), "{refused}");

    let roll = |command| ["upgrade", "roll", "--no-judge", "--resume", "--exec", command];
    let (ran, first) = obey(&cluster, &roll("[ ! -s orders ] && echo sound $NODE_NAME >> orders")).await;
    assert!(ran.failed().contains("--resume") && first == ["sound node3"], "{first:?}");
    // A hold that is made during a roll outlasts it.
    cluster.typed("upgrade hold").await.ok();
    let (ran, mut rest) = obey(&cluster, &roll("echo sound $NODE_NAME >> orders")).await;
    rest.sort();
    assert!(ran.ok().contains("[3/3]") && rest == ["sound node1", "sound node2"], "{rest:?}");
    assert!(cluster.typed("upgrade status").await.ok().contains("on hold"));
    assert!(!cluster.typed("upgrade resume").await.ok().contains("on hold"));

    cluster.drain("node3").await.unwrap();
    send(cluster.request(0, Method::POST, "/api/upgrade/forget?name=node2")).await.expect(409);
    assert!(!cluster.typed("upgrade forget node3").await.ok().contains("node3"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_is_rolled_from_a_chosen_canary_zone_by_zone_past_a_dead_machine() {
    let cluster = Fixture::start(5, &["--grace", "0s"]).await;
    let roll = ["upgrade", "roll", "--no-judge", "--resume", "--exec", "echo sound $NODE_NAME >> orders"];
    let roll =
        async |flags: &str| obey(&cluster, &Vec::from_iter(roll.into_iter().chain(flags.split(' ')))).await;
    assert!(roll("--by-zone").await.0.failed().contains("not started with --zone: node1"));
    for (node, zone) in cluster.names(Role::Node).iter().zip(["a", "b"].iter().cycle()) {
        cluster.edit(node, |node| node.set_flag("--zone", zone)).unwrap();
        cluster.restart(node).await.unwrap();
    }
    cluster.drain("node3").await.unwrap();
    let seen = view(&cluster).await;
    assert_eq!([&seen["nodes"][1]["zone"], &seen["absent"][0]["zone"]], ["b", "a"]);
    for (flags, cause) in [
        ("--canary node9", "no node named"),
        ("--canary node3", "is down"),
        ("--canary node4", "--skip-down"),
    ] {
        assert!(roll(flags).await.0.failed().contains(cause));
    }
    assert_eq!(view(&cluster).await["upgrade"]["roll"], Value::Null);

    for (stage, node) in [("canary", "sound node4"), ("zone", "sound node2")] {
        let (ran, orders) = roll(&format!("--skip-down --by-zone --canary node4 --stop-after {stage}")).await;
        assert!(ran.ok().contains("stopped as asked") && orders == [node], "{orders:?}");
    }
    let status = cluster.typed("upgrade status").await.ok();
    assert!(status.contains("where it was told to") && !status.contains("No upgrade"), "{status}");
    assert!(cluster.get(0, "/metrics").await.text.contains("windlass_roll{phase=\"stopped\"} 1"));
    let (ran, mut orders) = roll("--skip-down --by-zone").await;
    orders.sort();
    assert!(ran.ok().contains("start them: node3") && orders == ["sound node1", "sound node5"], "{orders:?}");
    assert!(cluster.typed("upgrade status").await.ok().contains("what was down: node3"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_command_rolls_the_store() {
    let options =
        Options { nodes: 1, store_nodes: 3, serve_flags: vec!["--grace=0s".into()], ..Options::new(BINARY) };
    let cluster = Fixture::on(None, options).await;
    cluster.write(0, "plant", "t v=1").await.expect(204);
    let stores =
        Vec::from_iter(cluster.processes().into_iter().filter(|it| it.role == Role::Store).map(|it| it.url));
    let order = "echo sound $NODE_URL >> orders";
    let roll = async |stores: &[String], command| {
        let nodes = ["upgrade", "roll", "--no-judge", "--resume", "--exec", order];
        obey(&cluster, &[&nodes[..], &["--store", &stores.join(","), "--store-exec", command]].concat()).await
    };
    let (ran, orders) = roll(&stores[1..], order).await;
    assert!(ran.failed().contains("each process once") && orders.is_empty());
    assert!(roll(&cluster.urls(), order).await.0.failed().contains("not answer as a store process"));
    // A command that fails is no fault of the release.
    let (ran, orders) = roll(&stores, "false").await;
    assert!(ran.failed().contains("run it again with --resume") && orders.len() == 1);

    let (ran, orders) = roll(&stores, order).await;
    ran.ok();
    assert_eq!(orders, Vec::from_iter(stores.iter().map(|url| format!("sound {url}"))));
    assert_eq!(cluster.count(0, "plant", "t").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_canary_beside_the_last_release_is_judged_after_its_roll_has_ended() {
    let Some(cluster) = on_the_last_release(&["--grace", "0s", "--soak", "16s"]).await else { return };
    let binary = release(&cluster, "failing");
    let roll = format!("{ROLL} --binary {}", binary.display());
    cluster.typed(&format!("{roll} --no-judge --canary node2 --stop-after canary")).await.ok();
    let doubted = async {
        while !cluster.get(0, "/metrics").await.text.contains("windlass_release_doubted 1") {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, doubted).await.unwrap();
    let status = cluster.typed("upgrade status").await.ok();
    assert!(status.contains("is on trial at node2") && status.contains("failed, where"), "{status}");
    assert!(cluster.typed(&format!("{roll} --resume")).await.failed().contains("the cluster found fault"));
    assert_eq!(running(&cluster, &binary), 1);
}

#[tokio::test]
async fn each_named_hold_is_ended_by_its_name() {
    let cluster = Fixture::start(1, &[]).await;
    cluster.typed("upgrade hold audit --reason until-friday").await.ok();
    cluster.typed("upgrade hold backup").await.ok();
    cluster.typed("upgrade resume").await.ok();
    let status = cluster.typed("upgrade resume backup").await.ok();
    assert!(
        status.contains("Hold `audit`") && status.contains("until-friday") && !status.contains("backup"),
        "{status}"
    );
    assert!(cluster.typed("upgrade resume backup").await.failed().contains("no hold named"));
    for name in ["roll", "a/b", &"x".repeat(2000)] {
        assert!(cluster.typed(&format!("upgrade hold {name}")).await.failed().contains("a hold's name"));
    }
}
