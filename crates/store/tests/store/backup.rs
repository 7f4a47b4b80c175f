//! Backup and restore.

use std::cell::Cell;
use std::fs;

use windlass_store::{BackupArgs, backup, restore};

use crate::cluster::{Cluster, bucket_at};
use crate::minio::Minio;
use crate::{check_samples, put_samples};

#[tokio::test]
async fn a_backup_under_load_holds_one_instant_and_restores() {
    let (source, target) = tokio::join!(Cluster::running(5), Cluster::running(1));
    let (bucket, done) = (source.bucket(), Cell::new(false));
    put_samples(&bucket, 0..30).await;
    // One key hops from group to group, and its successor is always put before it is deleted.
    let hop = |n: u64| format!("hop/{}/{n}", n % 5);
    bucket.put(&hop(0), "x".into()).await.unwrap();
    let hopping = async {
        for n in (0..).take_while(|_| !done.get()) {
            bucket.put(&hop(n + 1), "x".into()).await.unwrap();
            bucket.delete(&hop(n)).await.unwrap();
        }
    };
    let folder = |n: usize| source.root.path().join(format!("backup-{n}"));
    let backups = async {
        for n in 0..8 {
            backup(&BackupArgs { folder: folder(n), store: source.args(0..5) }).await.unwrap();
            let index = fs::read_to_string(folder(n).join("index")).unwrap();
            let hops = index.lines().filter(|line| line.contains(" hop/"));
            let hops: Vec<u64> = hops.map(|line| line.rsplit('/').next().unwrap().parse().unwrap()).collect();
            assert!(hops.len() == 1 || (hops.len() == 2 && hops[0].abs_diff(hops[1]) == 1), "{hops:?}");
        }
        done.set(true);
    };
    tokio::join!(hopping, backups);

    let args = BackupArgs { folder: folder(7), store: target.args([0]) };
    let (victim, problem) =
        (folder(7).join("objects/wal/0/1"), async || restore(&args).await.unwrap_err().to_string());
    target.bucket().put("cluster/trial-1", "x".into()).await.unwrap();
    let whole = fs::read(&victim).unwrap();
    fs::write(&victim, "damaged").unwrap();
    assert!(problem().await.contains("wal/0/1 is damaged"));
    assert!(target.bucket().list("catalog/", None).await.unwrap().is_empty());
    fs::write(&victim, whole).unwrap();
    restore(&args).await.unwrap();
    check_samples(&target.bucket(), 0..30).await;
    target.bucket().put("newer", "x".into()).await.unwrap();
    assert!(problem().await.contains("not empty"));
}

#[tokio::test]
async fn a_snapshot_keeps_what_is_deleted_after_it() {
    let cluster = Cluster::running(3).await;
    let bucket = bucket_at(&cluster.args([1]));
    bucket.put("wal/0/1", "kept".into()).await.unwrap();
    let name = bucket.get(".snapshot/new").await.unwrap().unwrap().body;
    let folder = format!(".snapshot/{}", name.escape_ascii());
    bucket.delete("wal/0/1").await.unwrap();
    // Longer than a deleted chunk would otherwise stay readable.
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    assert_eq!(bucket.get(&format!("{folder}/wal/0/1")).await.unwrap().unwrap().body, "kept");
    bucket.delete(&folder).await.unwrap();
    assert!(
        bucket.list(&format!("{folder}/"), None).await.is_err(),
        "a released snapshot must not look empty"
    );
}

#[tokio::test]
async fn an_idle_bucket_moves_from_minio_to_the_store() {
    let Some(minio) = Minio::start().await else { return crate::skip("WINDLASS_MINIO is not set") };
    let cluster = Cluster::running(1).await;
    put_samples(&bucket_at(&minio.args), 0..12).await;
    let folder = cluster.root.path().join("backup");
    let saved = backup(&BackupArgs { folder: folder.clone(), store: minio.args.clone() }).await.unwrap();
    assert_eq!(restore(&BackupArgs { folder, store: cluster.args([0]) }).await.unwrap(), saved);
    check_samples(&cluster.bucket(), 0..12).await;
}
