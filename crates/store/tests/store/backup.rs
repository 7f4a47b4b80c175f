//! Backup and restore.

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tokio::net::{TcpListener, TcpStream};
use windlass_backup::{Backup, BackupArgs, Contents, Place, backup, restore};
use windlass_base::ClusterId;
use windlass_blob::s3::S3Args;
use windlass_blob::{Bucket, MOVED_IN_KEY, RESTORE_MARKER, RESTORED_KEY};

use crate::cluster::{Cluster, bucket_at, files};
use crate::minio::Minio;
use crate::{check_samples, put_samples};

/// Of a bucket with no segment store.
const CONTENTS: Contents = Contents {
    pin: |_| Box::pin(async { Ok(None) }),
    cluster_after: |last, bucket| Box::pin(cluster_after(last, bucket)),
    close_if_still: |_, _| Box::pin(async { Ok(Default::default()) }),
    fault_shown_by: |_, _| Box::pin(async { Ok(None) }),
    stands_alone: |entry| entry == "a column",
    marked_segment: |_| None,
    is_segment: |_| false,
    dropped_folders: |_| Box::pin(async { Ok(Default::default()) }),
    old_manifests: |_, _| Box::pin(async { Ok(Default::default()) }),
    fault_in: |_, _, _| None,
    needs: |_, _| Box::pin(async { Ok(Default::default()) }),
    cut_of: |_| unreachable!(),
    pairing_of: |_| unreachable!(),
    mark_ends: |_, _, _| Box::pin(async { Ok(()) }),
    time_passed: |_, _| Box::pin(async { Ok(None) }),
    last_run: |_| Box::pin(async { Ok(None) }),
};

/// The entries here are noise, so two histories are one unless they differ in an entry that both have.
async fn cluster_after(last: Option<Backup>, bucket: Bucket) -> anyhow::Result<ClusterId> {
    for last in last.iter() {
        for key in last.keys().filter(|key| key.starts_with("catalog/log/")) {
            let (own, copy) = (bucket.get(key).await?, last.read(key).await?);
            anyhow::ensure!(own.is_none_or(|own| own.body == copy), "the backup is of another cluster");
        }
    }
    Ok(ClusterId(1))
}

fn ends(folder: &Path, store: S3Args) -> BackupArgs {
    let (place, segment_store) = (Place::Folder(folder.to_owned()), Default::default());
    BackupArgs { place, store, segment_store, accept_loss: false, contents: CONTENTS, keep: None, at: None }
}

async fn contents(bucket: &Bucket) -> Vec<(String, bytes::Bytes)> {
    let mut all = Vec::new();
    for listed in bucket.list("", None).await.unwrap() {
        all.push((listed.key.clone(), bucket.get(&listed.key).await.unwrap().unwrap().body));
    }
    all
}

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
            backup(&ends(&folder(n), source.args(0..5))).await.unwrap();
            let index = fs::read_to_string(folder(n).join("index2")).unwrap();
            let hops = index.lines().filter(|line| line.contains(" hop/"));
            let hops: Vec<u64> = hops.map(|line| line.rsplit('/').next().unwrap().parse().unwrap()).collect();
            assert!(hops.len() == 1 || (hops.len() == 2 && hops[0].abs_diff(hops[1]) == 1), "{hops:?}");
        }
        done.set(true);
    };
    tokio::join!(hopping, backups);

    let args = ends(&folder(7), target.args([0]));
    let (victim, problem) =
        (folder(7).join("objects/wal/0/1"), async || restore(&args, false).await.unwrap_err().to_string());
    target.bucket().put("cluster/trial-1", "x".into()).await.unwrap();
    let whole = fs::read(&victim).unwrap();
    fs::write(&victim, "damaged").unwrap();
    assert!(problem().await.contains("wal/0/1 is damaged"));
    check_samples(&target.bucket(), 2..30).await;
    assert!(target.bucket().get(RESTORE_MARKER).await.unwrap().is_some());
    fs::write(&victim, whole).unwrap();
    restore(&args, false).await.unwrap();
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
    let saved = backup(&ends(&folder, minio.args.clone())).await.unwrap();
    assert_eq!(restore(&ends(&folder, cluster.args([0])), false).await.unwrap(), saved);
    check_samples(&cluster.bucket(), 0..12).await;
}

#[tokio::test]
async fn a_second_run_copies_only_what_is_new_to_a_folder_or_a_bucket_and_back() {
    for to_bucket in [false, true] {
        let (source, vault, target) =
            tokio::join!(Cluster::running(1), Cluster::running(1), Cluster::running(1));
        let (bucket, folder) = (source.bucket(), source.root.path().join("backup"));
        let mut take = ends(&folder, source.args([0]));
        if to_bucket {
            take.place = Place::Bucket { store: vault.args([0]).into(), prefix: "monday/".into() };
        }
        let fill = BackupArgs { store: target.args([0]), ..take.clone() };
        put_samples(&bucket, 1..12).await;
        bucket.put("shard/1/manifest", "first".into()).await.unwrap();
        assert_eq!(backup(&take).await.unwrap().objects, 12);
        assert_eq!(restore(&fill, true).await.unwrap().objects, 12);
        assert!(target.bucket().get(RESTORE_MARKER).await.unwrap().is_some());

        bucket.put("shard/1/manifest", "again".into()).await.unwrap();
        bucket.delete("wal/0/1").await.unwrap();
        put_samples(&bucket, 12..13).await;
        for copied in [backup(&take).await.unwrap(), restore(&fill, false).await.unwrap()] {
            assert_eq!((copied.objects, copied.unchanged), (2, 10));
        }
        let mut restored = contents(&target.bucket()).await;
        for own in [RESTORED_KEY, MOVED_IN_KEY] {
            assert_eq!(restored.extract_if(.., |(key, _)| key == own).count(), 1);
        }
        assert!(restored == contents(&bucket).await);
        let kept = if to_bucket { contents(&vault.bucket()).await.len() } else { files(&folder).len() };
        assert_eq!(kept, 12 + 1, "the objects, and the index");
        for path in files(source.root.path())
            .iter()
            .chain([&folder])
            .filter(|it| !to_bucket && it.starts_with(&folder))
        {
            assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    }
}

#[tokio::test]
async fn a_run_that_fails_or_meets_another_cluster_leaves_the_last_backup_whole() {
    let (source, other) = tokio::join!(Cluster::running(1), Cluster::running(1));
    let (bucket, folder) = (source.bucket(), source.root.path().join("backup"));
    let take = ends(&folder, source.args([0]));
    put_samples(&bucket, 1..5).await;
    bucket.put("shard/1/manifest", "first".into()).await.unwrap();
    backup(&take).await.unwrap();
    let before = contents(&bucket).await;
    let is_as_before = async || {
        let kept = Backup::open(&take.place).await.unwrap();
        assert_eq!(kept.keys().count(), before.len());
        for (key, body) in &before {
            assert_eq!(&kept.read(key).await.unwrap(), body);
        }
    };

    let elsewhere = async || backup(&ends(&folder, other.args([0]))).await.unwrap_err().to_string();
    assert!(elsewhere().await.contains("holds no cluster"));
    other.bucket().put("catalog/log/4", "theirs".into()).await.unwrap();
    assert!(elsewhere().await.contains("another cluster"));
    is_as_before().await;

    // A folder in the way stops the run after it has copied the new manifest.
    bucket.put("shard/1/manifest", "again".into()).await.unwrap();
    bucket.delete("wal/0/1").await.unwrap();
    bucket.put("wal/9/1", "x".into()).await.unwrap();
    fs::create_dir_all(folder.join("objects/wal/9/1")).unwrap();
    backup(&take).await.unwrap_err();
    is_as_before().await;
    fs::remove_dir(folder.join("objects/wal/9/1")).unwrap();
    backup(&take).await.unwrap();
    assert_eq!(fs::read(folder.join("objects/shard/1/manifest")).unwrap(), b"again");
}

#[tokio::test]
async fn a_cut_index_of_either_form_is_refused() {
    let cluster = Cluster::running(1).await;
    let folder = cluster.root.path().join("backup");
    put_samples(&cluster.bucket(), 1..5).await;
    backup(&ends(&folder, cluster.args([0]))).await.unwrap();
    let place = Place::Folder(folder.clone());
    // Release 0.3.0 wrote only the sum and the key of each object.
    let index = fs::read_to_string(folder.join("index2")).unwrap();
    let objects = index.lines().filter_map(|line| match Vec::from_iter(line.splitn(4, ' '))[..] {
        [sum, _, _, key] => Some(format!("{sum} {key}\n")),
        _ => None,
    });
    fs::write(folder.join("index"), String::from_iter(objects)).unwrap();
    for name in ["index2", "index"] {
        assert_eq!(Backup::open(&place).await.unwrap().keys().count(), 4);
        let whole = fs::read_to_string(folder.join(name)).unwrap();
        for lines in 0..whole.lines().count() {
            fs::write(folder.join(name), whole.split_inclusive('\n').take(lines).collect::<String>())
                .unwrap();
            assert!(Backup::open(&place).await.is_err(), "{lines} lines of {name}");
        }
        fs::remove_file(folder.join(name)).unwrap();
    }
}

#[tokio::test]
async fn a_backup_works_through_one_balanced_address() {
    let cluster = Cluster::running(3).await;
    put_samples(&cluster.bucket(), 1..40).await;
    let (balancer, folder) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.root.path().join("backup"));
    let store =
        S3Args { endpoints: vec![format!("http://{}", balancer.local_addr().unwrap())], ..cluster.args([0]) };
    let addresses = [0, 1, 2].map(|at| cluster.address(at));
    tokio::spawn(async move {
        for address in addresses.iter().cycle() {
            let (mut client, mut process) =
                (balancer.accept().await.unwrap().0, TcpStream::connect(address).await.unwrap());
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut process).await });
        }
    });
    assert_eq!(backup(&ends(&folder, store)).await.unwrap().objects, 39);
}

/// The writer does as a shard's owner does: it logs, and now and then flushes and deletes what that replaces.
#[tokio::test]
async fn without_snapshots_a_backup_of_a_running_writer_has_all_that_its_manifest_needs() {
    let mut cluster = Cluster::new(1);
    cluster.processes[0].flags = vec!["--latency=1,1".into()];
    cluster.start_all().await;
    let (bucket, logged, done) = (cluster.bucket(), Cell::new(0), Cell::new(false));
    let slot = |n: u64| format!("wal/1/{n:09}");
    let write = async {
        for n in (0..).take_while(|_| !done.get()) {
            bucket.put(&slot(n), "rows".into()).await.unwrap();
            if n % 40 == 0 {
                bucket.put(&format!("shard/1/{n}"), "rows".into()).await.unwrap();
                bucket.put("shard/1/manifest", n.to_string().into()).await.unwrap();
                let replaced = n.checked_sub(40).map(|old| format!("shard/1/{old}"));
                let stale: Vec<_> = (n.saturating_sub(40)..=n).map(slot).chain(replaced).collect();
                bucket.delete_all(&stale).await.unwrap();
            }
            logged.set(n + 1);
        }
    };
    let take = ends(&cluster.root.path().join("backup"), cluster.args([0]));
    let back_up = async {
        for round in 0..6 {
            crate::cluster::eventually("more is logged", async || logged.get() > 15 * round).await;
            let acknowledged = logged.get();
            backup(&take).await.unwrap();
            let kept = Backup::open(&take.place).await.unwrap();
            let flushed: u64 =
                kept.read("shard/1/manifest").await.unwrap().escape_ascii().to_string().parse().unwrap();
            for key in (flushed + 1..acknowledged).map(slot).chain([format!("shard/1/{flushed}")]) {
                kept.read(&key).await.unwrap();
            }
        }
        done.set(true);
    };
    tokio::join!(write, back_up);
}

/// Here nothing ever stands still: each slot comes with a new column, and one of five databases flushes.
#[tokio::test]
async fn without_snapshots_a_backup_of_a_stream_has_every_slot_from_its_floor_and_manifests_above_that() {
    const DATABASES: u64 = 5;
    let mut cluster = Cluster::new(1);
    cluster.processes[0].flags = vec!["--latency=1,1".into()];
    cluster.start_all().await;
    let (bucket, logged, done) = (cluster.bucket(), Cell::new(0), Cell::new(false));
    let slot = |n: u64| format!("wal/s1/{n:09}");
    let write = async {
        for n in (0..).take_while(|_| !done.get()) {
            let floor = (n % 50 == 49).then(|| n - DATABASES);
            let entry = floor.map_or("a column".into(), |floor| floor.to_string());
            bucket.put(&format!("catalog/log/{n:09}"), entry.into()).await.unwrap();
            if let Some(floor) = floor {
                bucket
                    .delete_all(&(floor.saturating_sub(50)..floor).map(slot).collect::<Vec<_>>())
                    .await
                    .unwrap();
            }
            bucket.put(&slot(n), "rows".into()).await.unwrap();
            let folder = format!("shard/{}", n % DATABASES);
            bucket.put(&format!("{folder}/{n}"), "rows".into()).await.unwrap();
            bucket.put(&format!("{folder}/manifest"), n.to_string().into()).await.unwrap();
            bucket.delete(&format!("{folder}/{}", n.wrapping_sub(DATABASES))).await.unwrap();
            logged.set(n + 1);
        }
    };
    let take = ends(&cluster.root.path().join("backup"), cluster.args([0]));
    let back_up = async {
        for round in 1..=5 {
            crate::cluster::eventually("more is logged", async || logged.get() > 30 * round).await;
            let acknowledged = logged.get();
            backup(&take).await.unwrap();
            let kept = Backup::open(&take.place).await.unwrap();
            let number =
                async |key: &str| str::from_utf8(&kept.read(key).await.unwrap()).unwrap().parse::<u64>().ok();
            let (mut floor, mut entries, mut end) = (0, 0, acknowledged);
            for key in kept.keys().filter(|key| key.starts_with("catalog/")) {
                (floor, entries) = (number(key).await.unwrap_or(floor), entries + 1);
            }
            for database in 0..DATABASES {
                let flushed = number(&format!("shard/{database}/manifest")).await.unwrap();
                assert!(flushed >= floor);
                kept.read(&format!("shard/{database}/{flushed}")).await.unwrap();
                end = end.max(flushed + 1);
            }
            assert!((floor..end).all(|n| kept.size_of(&slot(n)).is_some()));
            assert_eq!(kept.size_of(&slot(entries)), None, "a slot is newer than the catalog");
        }
        done.set(true);
    };
    tokio::join!(write, back_up);
}
