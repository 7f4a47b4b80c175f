//! Moving a cluster's data between buckets, on purpose and by mistake.

use tokio::process::Command;
use windlass_harness::{Process, Role};

use crate::support::{BINARY, Fixture, Ran, run};

/// Runs `backup` or `restore` on the bucket that `node` uses.
async fn copy(verb: &str, node: &Process, folder: &std::path::Path) -> Ran {
    let mut command = Command::new(BINARY);
    run(command.arg(verb).arg(folder).args(["--store", node.flag("--store").unwrap()]).envs(&node.env), b"")
        .await
}

#[tokio::test]
async fn an_emptied_bucket_is_refused_until_a_live_backup_is_restored_into_it() {
    let mut cluster = Fixture::start(2, &["--grace", "0s"]).await;
    cluster.write(0, "db", "t v=1 1").await.expect(204);
    for node in 0..2 {
        cluster.post(node, "/api/node/flush", "").await.expect(200);
    }
    cluster.write(1, "db", "t v=2,w=true 2").await.expect(204);
    let id = cluster.get(0, "/api/cluster").await.json()["cluster_id"].as_str().unwrap().to_owned();
    let folder = cluster.dir().join("backup");
    copy("backup", &cluster.process("node1").unwrap(), &folder).await.ok();
    cluster.write(0, "db", "t v=3 3").await.expect(204);

    cluster.stop().await.unwrap();
    let before = cluster.process("node1").unwrap();
    cluster.start_empty_store().await;
    let refusal = cluster.launch("node1").await.unwrap_err().to_string();
    assert!(refusal.contains(&id) && refusal.contains("node1/cluster-id"), "{refusal}");
    cluster.wipe("node2").unwrap();
    cluster.edit("node2", |node| node.set_flag("--cluster-id", &id)).unwrap();
    assert!(cluster.launch("node2").await.unwrap_err().to_string().contains("--cluster-id"));

    copy("restore", &cluster.process("node1").unwrap(), &folder).await.ok();
    // On MinIO the empty bucket is another store's, and the first may still have the newer rows.
    if cluster.process("node1").unwrap().flag("--store") != before.flag("--store") {
        let refusal = cluster.launch("node1").await.unwrap_err().to_string();
        assert!(refusal.contains("node1/last-entry"), "{refusal}");
        std::fs::remove_file(before.dir.join("last-entry")).unwrap();
    }
    for node in cluster.names(Role::Node) {
        cluster.launch(&node).await.unwrap();
    }
    assert_eq!((cluster.count(0, "db", "t").await, cluster.count(1, "db", "t").await), (2, 2));
    copy("restore", &cluster.process("node1").unwrap(), &folder).await.failed();
}
