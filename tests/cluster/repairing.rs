//! The runbook for missing objects, followed step by step.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::process::Command;
use windlass_base::Env;
use windlass_blob::Bucket;
use windlass_blob::s3::{S3, S3Args};

use windlass_harness::{Options, Role};

use crate::support::{BINARY, Fixture, Ran, run};

/// Runs a command that goes straight to the cluster's bucket.
pub async fn windlass(cluster: &Fixture, words: &[&str]) -> Ran {
    let node = cluster.process("node1").unwrap();
    let store = ["--store", node.flag("--store").unwrap()];
    run(Command::new(BINARY).args(words).args(store).envs(&node.env), b"").await
}

pub fn bucket_of(cluster: &Fixture) -> Bucket {
    let node = cluster.process("node1").unwrap();
    let key = |name: &str| &node.env[name];
    let endpoints = node.flag("--store").unwrap().split(',').map(String::from).collect();
    let args = S3Args::new(endpoints, key("WINDLASS_STORE_ACCESS_KEY"), key("WINDLASS_STORE_SECRET_KEY"));
    Bucket::new(&Env::system(), Arc::new(S3::new(&args).unwrap()))
}

pub async fn segments_in(bucket: &Bucket, folder: &str) -> Vec<String> {
    let keys = bucket.list(folder, None).await.unwrap().into_iter().map(|it| it.key);
    keys.filter(|key| !key.contains("manifest")).collect()
}

#[tokio::test]
async fn lost_segments_come_back_from_a_backup_or_are_given_up() {
    let cluster = Fixture::start(1, &[]).await;
    let backup = cluster.dir().join("backup");
    let (backup, windlass) =
        (backup.to_str().unwrap(), async |words: &[&str]| windlass(&cluster, words).await);
    for table in ["backed_up", "newer"] {
        cluster.write(0, "db", format!("{table} v=1 1")).await.expect(204);
        cluster.post(0, "/api/node/flush", "").await.expect(200);
        if table == "backed_up" {
            windlass(&["backup", backup]).await.ok();
        }
    }
    assert!(windlass(&["verify"]).await.ok().contains("2 segments"));
    assert!(windlass(&["verify", "--backup", backup]).await.ok().contains("1 segments"));

    let bucket = bucket_of(&cluster);
    bucket.delete_all(&segments_in(&bucket, "shard/").await).await.unwrap();

    windlass(&["verify", "--quick"]).await.failed();
    assert!(windlass(&["backup", backup]).await.failed().contains("the last whole backup stays in force"));
    assert!(windlass(&["repair", "--backup", backup]).await.failed().contains("1 of the objects"));
    let given_up = windlass(&["repair", "--accept-loss"]).await.ok();
    assert!(
        given_up.contains(r#"lost rows of table "newer""#) && !given_up.contains("backed_up"),
        "{given_up}"
    );
    windlass(&["verify"]).await.ok();
    assert_eq!(cluster.count(0, "db", "backed_up").await, 1);
}

/// Like every test here, it runs on MinIO if `WINDLASS_MINIO` is set.
#[tokio::test(flavor = "multi_thread")]
async fn on_minio_too_damage_is_found_and_mended_while_another_database_is_written_and_compacted() {
    let cluster = Fixture::start(2, &["--flush-interval", "1s"]).await;
    let (bucket, backup) = (bucket_of(&cluster), cluster.dir().join("backup"));
    let (backup, windlass) =
        (backup.to_str().unwrap(), async |words: &[&str]| windlass(&cluster, words).await);
    let quiet = ["flipped", "cut", "gone", "unlisted"];
    for database in quiet {
        let lines: String = (0..500).map(|n| format!("t,id={} v={n} {n}\n", n % 7)).collect();
        cluster.write(0, database, lines).await.expect(204);
    }
    for node in 0..2 {
        cluster.post(node, "/api/node/flush", "").await.expect(200);
    }
    windlass(&["backup", backup]).await.ok();

    let is_over = AtomicBool::new(false);
    let write = async {
        let mut rows = 0;
        while !is_over.load(Ordering::Relaxed) {
            cluster.write(rows, "busy", format!("t v=1 {rows}")).await.expect(204);
            rows += 1;
        }
        rows as u64
    };
    let mend = async {
        let mut seen = BTreeSet::new();
        while seen.len() < 6 {
            assert!(windlass(&["verify"]).await.ok().contains("the bucket is sound"));
            seen.extend(segments_in(&bucket, "shard/5/").await);
        }
        let mut hit = Vec::new();
        for database in 1..=quiet.len() {
            hit.push(segments_in(&bucket, &format!("shard/{database}/")).await.remove(0));
        }
        let mut body = bucket.get(&hit[0]).await.unwrap().unwrap().body.to_vec();
        let middle = body.len() / 2;
        body[middle] ^= 1;
        bucket.put(&hit[0], body.into()).await.unwrap();
        bucket.put(&hit[1], bucket.get(&hit[1]).await.unwrap().unwrap().body.slice(..100)).await.unwrap();
        hit[3] = format!("{}/manifest", hit[3].rsplit_once('/').unwrap().0);
        bucket.delete_all(&hit[2..]).await.unwrap();

        let found = windlass(&["verify"]).await;
        let is_named = |key: &String| found.stdout.contains(key);
        assert!(!found.succeeded && hit.iter().all(is_named) && !found.stdout.contains("busy"), "{found:?}");
        assert!(windlass(&["repair", "--backup", backup]).await.ok().contains("taken from the backup"));
        windlass(&["verify"]).await.ok();
        is_over.store(true, Ordering::Relaxed);
    };
    let (rows, ()) = tokio::join!(write, mend);
    assert_eq!(cluster.count(1, "busy", "t").await, rows);
    for database in quiet {
        assert_eq!(cluster.count(1, database, "t").await, 500);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_that_every_disk_of_the_store_has_lost_are_damage_like_any_other() {
    let cluster = Fixture::on(None, Options { nodes: 1, ..Options::new(BINARY) }).await;
    let (bucket, backup) = (bucket_of(&cluster), cluster.dir().join("backup").display().to_string());
    for database in ["segment", "manifest", "sound"] {
        cluster.write(0, database, "t v=1 1").await.expect(204);
    }
    cluster.post(0, "/api/node/flush", "").await.expect(200);
    windlass(&cluster, &["backup", &backup]).await.ok();
    cluster.kill("node1").await.unwrap();
    let hit = [segments_in(&bucket, "shard/1/").await.remove(0), "shard/2/2/manifest".into()];
    let mut bodies = Vec::new();
    for key in &hit {
        bodies.push(bucket.get(key).await.unwrap().unwrap().body);
    }
    cluster.stop().await.unwrap();
    for store in cluster.names(Role::Store) {
        let folders = std::fs::read_dir(cluster.process(&store).unwrap().dir).unwrap();
        let files = folders.filter_map(|it| std::fs::read_dir(it.unwrap().path()).ok()).flatten();
        for path in files.map(|it| it.unwrap().path()) {
            let mut bytes = std::fs::read(&path).unwrap();
            for body in &bodies {
                let at = bytes.windows(body.len()).position(|window| window == body);
                at.into_iter().for_each(|at| bytes[at] ^= 1);
            }
            std::fs::write(path, bytes).unwrap();
        }
        cluster.spawn(&store).unwrap();
    }
    cluster.wipe("node1").unwrap();
    cluster.launch("node1").await.unwrap();

    assert_eq!(cluster.count(0, "sound", "t").await, 1);
    let (failed, found) =
        (cluster.sql(0, "segment", "SELECT * FROM t").await, windlass(&cluster, &["verify"]).await);
    assert!(failed.status >= 500 && failed.text.contains("windlass repair"), "{failed:?}");
    assert!(hit.iter().all(|key| found.stdout.contains(&format!("{key} cannot be read"))), "{found:?}");
    windlass(&cluster, &["repair", "--backup", &backup]).await.ok();
    windlass(&cluster, &["verify"]).await.ok();
    cluster.restart("node1").await.unwrap();
    assert_eq!((cluster.count(0, "segment", "t").await, cluster.count(0, "manifest", "t").await), (1, 1));
}

/// Every value is written, overwritten, backed up, and written again. A later segment of those times is then lost.
#[tokio::test]
async fn values_whose_order_is_unknown_are_set_aside_as_lines_that_can_be_written_back() {
    let cluster = Fixture::on(None, Options { nodes: 1, ..Options::new(BINARY) }).await;
    let [backup, aside] = ["backup", "aside"].map(|name| cluster.dir().join(name).display().to_string());
    let flush = async |fields: &str| {
        cluster
            .write(0, "db", format!(r"my\ table,site=a\,b {fields} 1700000000000000000"))
            .await
            .expect(204);
        cluster.post(0, "/api/node/flush", "").await.expect(200);
    };
    let shown =
        async || cluster.sql(0, "db", r#"SELECT f, i, u, b, s FROM "my table""#).await.expect(200).text;
    let first = r#"f=0.1,i=-1i,u=1u,b=true,s="say \"one\"""#;
    flush(first).await;
    let of_first = shown().await;
    flush(r#"f=2,i=2i,u=2u,b=false,s="two""#).await;
    let of_second = shown().await;
    windlass(&cluster, &["backup", &backup]).await.ok();
    flush(first).await;
    cluster.post(0, "/api/node/compact", "").await.expect(200);
    let (bucket, _) = (bucket_of(&cluster), flush("other=1").await);
    cluster.drain("node1").await.unwrap();
    let mut segments = segments_in(&bucket, "shard/").await;
    segments.sort_by_key(|key| key.rsplit('-').next().map(|rank| u64::from_str_radix(rank, 16).unwrap()));
    bucket.delete(segments.last().unwrap()).await.unwrap();

    let look = windlass(&cluster, &["repair", "--backup", &backup]).await;
    assert!(look.stdout.contains("5 points have one value in the backup"), "{look:?}");
    let repair = ["repair", "--backup", &backup, "--accept-loss", "--set-aside", &aside];
    assert!(windlass(&cluster, &repair).await.failed().contains("give --set-aside another folder"));
    std::fs::create_dir(&aside).unwrap();
    let said = windlass(&cluster, &repair).await.ok();
    let file = std::fs::read_dir(&aside).unwrap().next().unwrap().unwrap().path().display().to_string();
    assert!(said.contains(&file), "{said}");
    cluster.wipe("node1").unwrap();
    cluster.launch("node1").await.unwrap();
    assert_eq!(shown().await, of_second);
    cluster.command(&["write", "--db", "db", "--precision", "ns", &file], b"").await.ok();
    assert_eq!(shown().await, of_first);
}
