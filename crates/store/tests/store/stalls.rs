//! Disks that hang or crawl. The threads that write a process's logs are stopped as a debugger would, while the
//! rest of it runs on; where the system forbids that, these tests are skipped.

use std::fs;
use std::ptr::null_mut;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use nix::libc::{self, c_void};

use crate::cluster::{Cluster, eventually};
use crate::{check_samples, put_samples};

fn log_threads(pid: u32) -> Vec<i32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().map(|entry| entry.unwrap().path());
    let writers = threads.filter(|path| fs::read(path.join("comm")).is_ok_and(|name| name == b"store-log\n"));
    writers.map(|path| path.file_name().unwrap().to_str().unwrap().parse().unwrap()).collect()
}

fn stop(thread: i32) -> bool {
    let none = null_mut::<c_void>();
    // SAFETY: none of these calls is given memory to read or write.
    unsafe {
        libc::ptrace(libc::PTRACE_SEIZE, thread, none, none) == 0
            && libc::ptrace(libc::PTRACE_INTERRUPT, thread, none, none) == 0
            && libc::waitpid(thread, null_mut(), libc::__WALL) == thread
    }
}

fn resume(thread: i32) {
    // SAFETY: as above.
    unsafe { libc::ptrace(libc::PTRACE_DETACH, thread, null_mut::<c_void>(), null_mut::<c_void>()) };
}

/// Lets the process write for a moment once in each `period`, until the returned sender is dropped.
pub fn hold_up_disk(pid: u32, period: Duration) -> Option<mpsc::Sender<()>> {
    let ((mend, mended), (report, reported)) = (mpsc::channel(), mpsc::channel());
    // Only the thread that stopped another may resume it.
    std::thread::spawn(move || {
        let threads = log_threads(pid);
        loop {
            _ = report.send(threads.iter().all(|thread| stop(*thread)));
            let waited = mended.recv_timeout(period);
            threads.iter().copied().for_each(resume);
            if waited != Err(RecvTimeoutError::Timeout) {
                return;
            }
            std::thread::sleep(Duration::from_millis(2));
        }
    });
    let allowed = reported.recv().unwrap();
    if !allowed {
        crate::skip("cannot trace a child process");
    }
    allowed.then_some(mend)
}

#[tokio::test]
async fn a_leader_whose_disk_hangs_hands_over_and_returns_when_it_is_mended() {
    let mut cluster = Cluster::running(3).await;
    put_samples(&cluster.bucket(), 0..8).await;
    let Some(mend) = hold_up_disk(cluster.pid(0), Duration::from_secs(3600)) else { return };
    put_samples(&cluster.bucket(), 8..40).await;
    check_samples(&cluster.bucket(), 0..40).await;
    let says_so = async || cluster.page(0, "/ready").await == Some((503, "the disk is hung\n".into()));
    eventually("it says what is wrong", says_so).await;
    assert_eq!((cluster.metric(0, "leader").await, cluster.metric(0, "disk_trouble").await), (0.0, 2.0));

    drop(mend);
    eventually("it leads again", async || cluster.metric(0, "leader").await == 2.0).await;
    cluster.kill(1).await;
    check_samples(&cluster.bucket(), 0..40).await;
}

#[tokio::test]
async fn a_leader_whose_disk_crawls_hands_over_and_stays_ready() {
    let cluster = Cluster::running(3).await;
    let bucket = cluster.bucket();
    let Some(_mend) = hold_up_disk(cluster.pid(0), Duration::from_millis(400)) else { return };
    let handed_over = async || {
        bucket.put("catalog/x", "x".into()).await.unwrap();
        cluster.metric(0, "disk_trouble").await == 1.0 && cluster.metric(0, "leader").await == 0.0
    };
    eventually("it leads nothing", handed_over).await;
    cluster.ready(0).await;
}

#[tokio::test]
async fn a_usual_leader_whose_disk_crawls_is_not_offered_the_lead_again_and_again() {
    let mut cluster = Cluster::running(3).await;
    let bucket = cluster.bucket();
    cluster.stop(0).await;
    cluster.start(0);
    eventually("it has opened its logs", async || cluster.page(0, "/health").await.is_some()).await;
    let Some(_mend) = hold_up_disk(cluster.pid(0), Duration::from_millis(900)) else { return };
    let keep_writing = async {
        loop {
            bucket.put("catalog/x", "x".into()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    _ = tokio::time::timeout(Duration::from_secs(15), keep_writing).await;
    let stalls = (cluster.log(1) + &cluster.log(2)).matches("group=0 successor=0 done=false").count();
    assert!(stalls <= 2, "writes were held for {stalls} hand-overs that failed");
}
