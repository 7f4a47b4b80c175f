//! The commands that people type.

use tokio::process::Command;

use crate::support::{BINARY, Fixture, gzip, run};

#[tokio::test]
async fn write_loads_a_large_gzipped_file_and_gives_true_line_numbers() {
    let cluster = Fixture::start(1, &[]).await;
    let entry = |second: usize| format!("log,id=a note=\"first\nsecond {second:0>60}\" {second}\n");
    let good: String = (1..=100_000).map(entry).collect();
    let text = format!("# exported\n{good}log,id=broken note=5 7\n{}", entry(0));
    std::fs::write(cluster.dir().join("export.gz"), gzip(text.as_bytes())).unwrap();

    let ran = cluster.command(&["write", "--db", "db", "--precision", "s", "export.gz"], b"").await;
    assert!(ran.stdout.contains("saved 100,001 of 100,002 lines"), "{ran:?}");
    let errors = ran.failed();
    assert!(errors.starts_with("export.gz:200002: ") && errors.contains("id=broken"), "{errors}");
    assert_eq!(cluster.count(0, "db", "log").await, 100_001);

    cluster.command(&["write", "-d", "db"], b"piped v=1 1\n").await.ok();
    let query = ["query", "-d", "db", "-f", "csv", "-p", "least=0", "SELECT v FROM piped WHERE v > $least"];
    assert_eq!(cluster.command(&query, b"").await.ok(), "v\n1.0\n");
    assert!(
        cluster.command(&["query", "-d", "db"], b"SELECT nope FROM piped").await.failed().contains("nope")
    );
    assert!(cluster.command(&["write", "-d", "db", "missing.lp"], b"").await.failed().contains("missing.lp"));
}

#[tokio::test]
async fn databases_tables_and_the_level_are_managed_from_the_command_line() {
    let cluster = Fixture::start(2, &[]).await;
    let command = async |line: &str| cluster.typed(line).await;
    command("database create grid").await.ok();
    command("table create -d grid bay --tags id --fields kv:float64,on:bool").await.ok();
    assert_eq!(command("table list -d grid").await.ok(), "bay\n");
    command("table drop -d grid bay").await.ok();
    assert_eq!(command("database list").await.ok(), "grid\n");
    command("database drop grid").await.ok();
    assert!(command("database drop grid").await.failed().contains("not found"));

    assert!(command("catalog verify --dir .").await.ok().contains("every link holds"));
    command("backup saved --dir .").await.ok();
    assert!(cluster.dir().join("saved/objects/catalog").is_dir());

    assert!(command("upgrade hold").await.ok().contains("on hold"));
    assert_eq!(cluster.get(1, "/api/cluster").await.json()["held"], true);
    command("upgrade resume").await.ok();
    command("upgrade finalize").await.ok();
    let status = command(&format!("upgrade status --url {}", cluster.urls()[1])).await.ok();
    assert!(status.contains("node2") && !status.contains("on hold"), "{status}");
    assert!(command("upgrade hold --token 0123456789abcdef").await.failed().contains("not valid"));
}

#[tokio::test]
async fn up_refuses_a_folder_or_a_port_that_is_in_use() {
    let cluster = Fixture::start(1, &[]).await;
    assert!(cluster.command(&["up", "--dir", "."], b"").await.failed().contains("already running"));
    let port = cluster.urls()[0].rsplit(':').next().unwrap().to_owned();
    let error = cluster.command(&["up", "--dir", "other", "--port", &port], b"").await.failed();
    assert!(error.contains("another program is using"), "{error}");
}

#[tokio::test]
async fn a_node_does_not_start_without_its_secrets() {
    let error = run(Command::new(BINARY).env_clear().arg("serve"), b"").await.failed();
    assert!(error.contains("--token") && error.contains("--peer-secret"), "{error}");
}
