//! `upgrade rehearse`. `tools/check/rehearsals.py` does the same with builds that have faults in them.

use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};
use tokio::process::Command;
use windlass_harness::Options;

use crate::support::{BINARY, Fixture, last_release, run};

const VIEWS: [(&str, &str); 5] = [
    ("totals", "SELECT id, sum(kw) AS kw, avg(kw) AS mean FROM turbine GROUP BY id"),
    ("stamped", "SELECT now() AS at, count(*) AS n FROM turbine"),
    ("any_three", "SELECT id, kw FROM turbine LIMIT 3"),
    ("by_chance", "SELECT id FROM turbine WHERE random() < 0.5"),
    ("members", "SELECT name, url FROM system.nodes"),
];

async fn cluster_of(binary: &str) -> Fixture {
    let cluster = Fixture::with(Options { nodes: 2, store_nodes: 1, ..Options::new(binary) }).await;
    let lines = (0..3000)
        .map(|at| format!("turbine,id=t{} kw={} {at}000000000\n", at % 7, f64::from(at).sin() * 1e3));
    cluster.write(0, "plant", lines.collect::<String>()).await.expect(204);
    for node in 0..2 {
        cluster.post(node, "/api/node/flush", "").await.expect(200);
    }
    cluster
        .post(
            0,
            "/api/v3/configure/rollup",
            json!({"db": "plant", "name": "ten", "every": "10min"}).to_string(),
        )
        .await
        .expect(200);
    for (name, text) in VIEWS {
        cluster.sql(0, "plant", &format!("CREATE VIEW {name} AS {text}")).await.expect(200);
    }
    cluster
}

/// The exit status and the report, beside live writes.
async fn rehearse(cluster: &Fixture, new: &str, queries: &[(&str, &str)], more: &[&str]) -> (i32, Value) {
    let line = |(at, (db, q)): (usize, &(&str, &str))| {
        format!("{}\n", json!({"name": format!("q{at}"), "db": db, "q": q}))
    };
    std::fs::write(cluster.dir().join("queries"), String::from_iter(queries.iter().enumerate().map(line)))
        .unwrap();
    let ports = windlass_harness::Ports::reserve(2).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["upgrade", "rehearse", "--dir", ".", "--json", "--queries", "queries", "--binary", new]);
    command
        .args(["--port", &ports.first.to_string()])
        .args(more)
        .current_dir(cluster.dir())
        .kill_on_drop(true);
    let write = async {
        for number in 0.. {
            cluster.write(number, "plant", format!("turbine,id=live kw={number}")).await.expect(204);
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    let output =
        tokio::select! { () = write => unreachable!(), output = command.output() => output.unwrap() };
    let said = String::from_utf8_lossy(&output.stderr);
    (
        output.status.code().unwrap(),
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{said}")),
    )
}

fn names<'a>(report: &'a Value, list: &str) -> Vec<&'a str> {
    let mut names =
        Vec::from_iter(report[list].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()));
    names.sort_unstable();
    names
}

/// This build, but for what `cases` do in a shell's `case "$*"`.
fn altered(cluster: &Fixture, cases: &str) -> String {
    let path = cluster.dir().join("altered");
    std::fs::write(
        &path,
        format!("#!/bin/sh\nW='{BINARY}'\ncase \"$*\" in {cases} esac\nexec \"$W\" \"$@\"\n"),
    )
    .unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o755)).unwrap();
    path.display().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sound_release_passes_and_what_varies_is_listed_apart() {
    let cluster = cluster_of(BINARY).await;
    let queries = [
        ("plant", "SELECT id, max(kw) AS most FROM turbine GROUP BY id ORDER BY most DESC LIMIT 4;"),
        ("plant", "SELECT nothing"),
    ];
    let (status, report) = rehearse(&cluster, BINARY, &queries, &["--merge-up-to", "0"]).await;
    assert_eq!(
        (status, names(&report, "changes"), names(&report, "not_compared")),
        (0, vec![], vec![]),
        "{report:#}"
    );
    let varying = Vec::from_iter(names(&report, "varying").into_iter().filter(|it| *it != "any_three"));
    assert_eq!(
        (varying, names(&report, "refused_by_both")),
        (vec!["by_chance", "members", "stamped"], vec!["q1"]),
        "{report:#}"
    );
    assert_eq!(report["asked"], json!({"views": 5, "rollups": 1, "queries": 2, "tables": 1}));
    assert_eq!(
        cluster.get(0, "/api/v3/configure/database?format=json").await.json().as_array().unwrap().len(),
        1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn what_could_not_be_compared_does_not_pass() {
    let cluster = cluster_of(BINARY).await;
    let (status, report) = rehearse(&cluster, BINARY, &[("misspelt", "SELECT 1")], &[]).await;
    assert_eq!(
        (status, names(&report, "changes"), names(&report, "not_compared")),
        (2, vec![], vec!["q0"]),
        "{report:#}"
    );
    let away = "catalog*|serve*) echo \"the fork's source does not give a key\" >&2; exit 1;;";
    let (status, report) = rehearse(&cluster, &altered(&cluster, away), &[], &[]).await;
    assert_eq!((status, names(&report, "not_compared")), (2, vec!["catalog", "start"]), "{report:#}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_is_out_of_time_with_both_releases_does_not_pass() {
    let (cluster, endless) =
        (cluster_of(BINARY).await, "SELECT sum(value) FROM generate_series(1, 1000000000000)");
    let (status, report) =
        rehearse(&cluster, BINARY, &[("plant", endless)], &["--", "--query-timeout=1s"]).await;
    assert!(status != 0 && names(&report, "not_compared").contains(&"q0"), "{report:#}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_clients_recent_queries_are_asked_without_a_list() {
    let cluster = cluster_of(BINARY).await;
    cluster.write(0, "gone", "t v=1 1").await.expect(204);
    cluster.sql(0, "gone", "SELECT v FROM t").await.expect(200);
    cluster.typed("database drop gone").await.ok();
    cluster.sql(0, "plant", "SELECT nothing").await.expect(400);
    for turn in 0..6 {
        let query = json!({"db": "plant", "q": "SELECT random() * count(*) AS n FROM turbine WHERE id = $id", "params": {"id": format!("t{turn}")}});
        cluster.post(turn, "/api/v3/query_sql", query.to_string()).await.expect(200);
    }
    let sample = cluster.get(1, "/api/queries/sample").await.expect(200).json()["sample"].take();
    assert_eq!(Vec::from_iter(sample.as_array().unwrap().iter().map(|it| &it["count"])), [6, 1], "{sample}");
    let (status, report) = rehearse(&cluster, BINARY, &[], &[]).await;
    let asked = report["varying"].as_array().unwrap().iter().find(|it| it["kind"] == "recent query");
    assert!(status == 0 && asked.is_some_and(|it| it["q"] == sample[0]["q"]), "{report:#}");
    assert_eq!(names(&report, "refused_by_both"), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_terminal_leaves_no_fork_behind() {
    let (cluster, ports) = (cluster_of(BINARY).await, windlass_harness::Ports::reserve(2).unwrap());
    let (new, folder) =
        (altered(&cluster, "catalog*) kill -HUP $PPID; exec sleep 60;;"), tempfile::tempdir().unwrap());
    let mut command = Command::new("env");
    command.args(["--default-signal=HUP", BINARY, "upgrade", "rehearse", "--dir", ".", "--binary", &new]);
    command
        .args(["--port", &ports.first.to_string()])
        .current_dir(cluster.dir())
        .env("TMPDIR", folder.path());
    assert!(run(&mut command, b"").await.failed().contains("interrupted"));
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_digest_and_a_node_that_does_not_start_are_changes() {
    let cluster = cluster_of(BINARY).await;
    let new = altered(&cluster, "catalog*) echo 'digest 0123'; exit;; serve*) echo 'no such luck'; exit 1;;");
    let (status, report) = rehearse(&cluster, &new, &[], &[]).await;
    assert_eq!((status, names(&report, "changes")), (1, vec!["catalog", "start"]), "{report:#}");
    assert!(
        report["changes"].to_string().contains("no such luck") && report["stages"] == json!([]),
        "{report:#}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_release_is_rehearsed_through_the_raise_and_back() {
    let Some(last) = last_release() else { return };
    let cluster = cluster_of(&last).await;
    let (status, report) = rehearse(&cluster, BINARY, &[], &[]).await;
    assert_eq!((status, report["stages"].as_array().unwrap().len()), (0, 6), "{report:#}");

    let (status, report) = rehearse(&cluster, &altered(&cluster, "'upgrade lower'*) exit;;"), &[], &[]).await;
    assert_eq!((status, names(&report, "changes")), (1, vec!["going back"]), "{report:#}");
}
