//! An operator has a database cut by a tag.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use windlass_harness::{Options, Role};

use crate::repairing::{bucket_of, segments_in};
use crate::support::{BINARY, Fixture, run};

const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test]
async fn backups_and_repairs_work_across_a_change_of_order() {
    let flags = ["--split-above=10", "--balance-interval=1s", "--grace=0s"];
    let options = Options { nodes: 2, serve_flags: flags.map(String::from).into(), ..Options::new(BINARY) };
    let cluster = Fixture::on(None, options).await;
    let windlass = async |line: &str| {
        let (node, mut command) = (cluster.process("node1").unwrap(), Command::new(BINARY));
        command.args(line.replace("STORE", node.flag("--store").unwrap()).split(' ')).envs(&node.env);
        command.env("WINDLASS_URL", &cluster.urls()[0]).env("WINDLASS_TOKEN", cluster.token());
        run(command.current_dir(cluster.dir()), b"").await.ok()
    };
    // Every tenth device has no site.
    let write = async |value: u32, devices: u32| {
        let site = |n: u32| if n.is_multiple_of(10) { String::new() } else { format!(",site=s{}", n % 37) };
        let lines = (0..devices).map(|n| format!("t,id={n}{} v={value}i 1\n", site(n)));
        cluster.write(0, "plant", lines.collect::<String>()).await.expect(204);
    };
    let ask = async |db: &str, sql: &str| cluster.sql(1, db, sql).await.expect(200).json();
    let write_until = async |value, tags: Value| {
        loop {
            write(value, 2000).await;
            let is_split = ask("plant", "SELECT shard FROM system.shards").await.get(1).is_some();
            if is_split
                && cluster.get(0, "/api/v3/configure/database").await.json()[0]["partition_tags"] == tags
            {
                return;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, write_until(1, Value::Null)).await.unwrap();
    write(2, 2000).await;
    windlass("backup before --store STORE").await;
    windlass("database partition plant --by site").await;
    timeout(PATIENCE, write_until(2, json!(["site"]))).await.unwrap();

    let check = async |db: &str, overwritten: u32| {
        let sum =
            async |of: &str| ask(db, &format!("SELECT sum(v) AS v FROM t WHERE {of}")).await[0]["v"].clone();
        let due = |holds: fn(&u32) -> bool| {
            (0..2000).filter(holds).map(|n| 2 + u32::from(n < overwritten)).sum::<u32>()
        };
        assert_eq!(sum("true").await, due(|_| true));
        assert_eq!(sum("site = 's5'").await, due(|n| n % 37 == 5 && n % 10 > 0));
        assert_eq!(sum("site IS NULL").await, due(|n| n.is_multiple_of(10)));
    };
    check("plant", 0).await;
    let nodes = cluster.names(Role::Node);
    for node in 0..2 {
        cluster.post(node, "/api/node/flush", "").await.expect(200);
    }
    for node in &nodes {
        cluster.kill(node).await.unwrap();
        cluster.wipe(node).unwrap();
    }
    windlass("verify --store STORE").await;
    let bucket = bucket_of(&cluster);
    bucket.delete_all(&segments_in(&bucket, "shard/").await).await.unwrap();
    windlass("repair --backup before --accept-loss --store STORE").await;
    for node in &nodes {
        cluster.launch(node).await.unwrap();
    }
    check("plant", 0).await;

    write(3, 500).await;
    windlass("backup after --store STORE").await;
    windlass("restore after --db plant --as copy").await;
    check("copy", 500).await;
}
