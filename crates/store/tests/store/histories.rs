//! Disks whose rosters are older than the store's, or of another history.

use std::fs;

use windlass_blob::Backend;

use crate::cluster::{Cluster, bucket_at, copy_folder, eventually};
use crate::moving::retire;

/// A store that has grown to six, and the `--peers` of its first ring. `old` is process 2's disk from before.
async fn grown() -> (Cluster, String) {
    let mut cluster = Cluster::running(3).await;
    let first_ring = cluster.peers.clone();
    cluster.stop(2).await;
    copy_folder(&cluster.processes[2].dir, &cluster.root.path().join("old"));
    cluster.add_ring(3);
    cluster.start_all().await;
    (cluster, first_ring)
}

#[tokio::test]
async fn either_of_two_histories_can_be_kept() {
    for keeps_earlier in [true, false] {
        let (mut cluster, first_ring) = grown().await;
        retire(&cluster, 1).await;
        retire(&cluster, 2).await;
        let bucket = bucket_at(&cluster.args([0]));
        bucket.put("catalog/earlier", "earlier".into()).await.unwrap();
        cluster.kill_all().await;
        cluster.processes[..3].iter().for_each(|it| fs::remove_dir_all(&it.dir).unwrap());
        fs::rename(cluster.root.path().join("old"), &cluster.processes[2].dir).unwrap();
        let all = std::mem::replace(&mut cluster.peers, first_ring);
        for at in 0..3 {
            cluster.processes[at].flags = vec!["--accept-loss".into()];
            cluster.start(at);
        }
        bucket.put("catalog/later", "later".into()).await.unwrap();
        cluster.ready(0).await;

        cluster.peers = all;
        (3..6).for_each(|at| cluster.start(at));
        for at in [0, 3] {
            let says_so = async || {
                cluster.page(at, "/ready").await.is_some_and(|it| it.1.contains("different histories"))
            };
            eventually("both sides wait", says_so).await;
        }
        for at in if keeps_earlier { 0..3 } else { 3..6 } {
            cluster.kill(at).await;
        }
        if keeps_earlier {
            fs::remove_dir_all(&cluster.processes[0].dir).unwrap();
            cluster.processes[0].flags.clear();
            cluster.start(0);
        } else {
            for at in 3..6 {
                for name in ["roster", "roster.copy"] {
                    fs::remove_file(cluster.processes[at].dir.join(name)).unwrap();
                }
                cluster.start(at);
            }
        }
        for at in [0, 3, 4, 5] {
            cluster.ready(at).await;
        }
        let has = async |key| bucket.get(key).await.unwrap().is_some();
        assert_eq!(
            [has("catalog/earlier").await, has("catalog/later").await],
            [keeps_earlier, !keeps_earlier]
        );
    }
}

#[tokio::test]
async fn a_process_that_moves_learns_the_rings_that_it_does_not_name() {
    let (mut cluster, first_ring) = grown().await;
    retire(&cluster, 1).await;
    cluster.kill(0).await;
    let moved = cluster.add(0);
    copy_folder(&cluster.processes[0].dir, &cluster.processes[moved].dir);
    cluster.peers = first_ring.replace(&cluster.address(0), &cluster.address(moved));
    cluster.start(moved);
    cluster.ready(moved).await;
}

#[tokio::test]
async fn a_first_ring_without_its_disks_founds_a_store_only_when_it_is_told_to() {
    let (mut cluster, first_ring) = grown().await;
    retire(&cluster, 2).await;
    cluster.kill_all().await;
    cluster.peers = first_ring;
    for at in 0..3 {
        fs::remove_dir_all(&cluster.processes[at].dir).unwrap();
        cluster.start(at);
    }
    for at in 0..3 {
        let says_why = async || cluster.page(at, "/ready").await.is_some_and(|it| it.1.contains("--found"));
        eventually("it names the flag", says_why).await;
        assert!(cluster.client().get("catalog/key", None).await.is_err());
    }
    cluster.kill(0).await;
    cluster.processes[0].founds = true;
    cluster.start(0);
    cluster.ready(0).await;
    assert!(bucket_at(&cluster.args(0..3)).get("catalog/key").await.unwrap().is_none());
}
