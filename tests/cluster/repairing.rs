//! The runbook for missing objects, followed step by step.

use std::sync::Arc;

use tokio::process::Command;
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_blob::s3::{S3, S3Args};

use crate::support::{BINARY, Fixture, run};

#[tokio::test]
async fn lost_segments_come_back_from_a_backup_or_are_given_up() {
    let cluster = Fixture::start(1, &[]).await;
    let (node, backup) = (cluster.process("node1").unwrap(), cluster.dir().join("backup"));
    let (store, backup) = (node.flag("--store").unwrap(), backup.to_str().unwrap());
    let windlass = async |words: &[&str]| {
        run(Command::new(BINARY).args(words).args(["--store", store]).envs(&node.env), b"").await
    };
    for table in ["backed_up", "newer"] {
        cluster.write(0, "db", format!("{table} v=1 1")).await.expect(204);
        cluster.post(0, "/api/node/flush", "").await.expect(200);
        if table == "backed_up" {
            windlass(&["backup", backup]).await.ok();
        }
    }
    assert!(windlass(&["verify"]).await.ok().contains("2 segments"));
    assert!(windlass(&["verify", "--backup", backup]).await.ok().contains("1 segments"));

    let key = |name: &str| &node.env[name];
    let endpoints = store.split(',').map(String::from).collect();
    let args = S3Args::new(endpoints, key("WINDLASS_STORE_ACCESS_KEY"), key("WINDLASS_STORE_SECRET_KEY"));
    let bucket = Bucket::new(&Env::system(), Arc::new(S3::new(&args).unwrap()));
    let mut keys: Vec<_> = bucket.list("shard/", None).await.unwrap().into_iter().map(|it| it.key).collect();
    keys.retain(|key| !key.ends_with("manifest"));
    bucket.delete_all(&keys).await.unwrap();

    windlass(&["verify", "--quick"]).await.failed();
    assert!(windlass(&["repair", "--backup", backup]).await.failed().contains("1 of the objects"));
    let given_up = windlass(&["repair", "--accept-loss"]).await.ok();
    assert!(
        given_up.contains(r#"lost rows of table "newer""#) && !given_up.contains("backed_up"),
        "{given_up}"
    );
    windlass(&["verify"]).await.ok();
    assert_eq!(cluster.count(0, "db", "backed_up").await, 1);
}
