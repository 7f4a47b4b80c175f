//! How a backup gets into the nodes' access log, though it reaches only the bucket.
//!
//! Nodes that keep a log see to it that one small object exists. A backup that finds it adds a notice, and the first node to
//! see that logs it and takes it out. Without such nodes nothing is written.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use windlass_backup::NOTICES;
use windlass_base::Env;
use windlass_blob::{Bucket, Swapped};
use windlass_door::{AccessLog, Activity, Entry, Outcome};
use windlass_node::Node;

/// The nodes together look about this often.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// While no node collects them, the oldest give way.
const MAX_NOTICES: usize = 200;
const ATTEMPTS: usize = 8;
/// A backup does not wait longer for a bucket that takes no notice.
const PATIENCE: Duration = Duration::from_secs(5);

/// Fields are only ever added.
#[derive(Clone, Default, Deserialize, Serialize)]
#[serde(default)]
struct Notice {
    time: i64,
    who: String,
    detail: String,
    /// `None` as it begins.
    has_succeeded: Option<bool>,
}

fn notices_in(object: &[u8]) -> Vec<Notice> {
    serde_json::from_slice(object).unwrap_or_default()
}

/// Runs a backup to `place` between two notices.
pub async fn around<T>(bucket: &Bucket, place: &str, backup: impl Future<Output = Result<T>>) -> Result<T> {
    let user = std::env::var("USER")
        .or_else(|_| std::fs::metadata("/proc/self").map(|it| format!("uid {}", it.uid())));
    let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    let notice = Notice {
        who: format!("{}@{}", user.unwrap_or_default(), host.trim()),
        detail: format!("to {place}"),
        ..Notice::default()
    };
    let tell = async |has_succeeded| {
        let notice = Notice { time: Env::system().wall_nanos(), has_succeeded, ..notice.clone() };
        tokio::time::timeout(PATIENCE, leave(bucket, notice)).await?
    };
    let began = tell(None).await;
    let outcome = backup.await;
    if let (Err(why), Ok(_)) = (began.and(tell(Some(outcome.is_ok())).await), &outcome) {
        eprintln!("warning: the nodes' access log may lack this backup: {why:#}");
    }
    outcome
}

async fn leave(bucket: &Bucket, notice: Notice) -> Result<()> {
    for _ in 0..ATTEMPTS {
        let Some(found) = bucket.get(NOTICES).await? else { return Ok(()) };
        let mut notices = notices_in(&found.body);
        notices.drain(..notices.len().saturating_sub(MAX_NOTICES));
        notices.push(notice.clone());
        if let Swapped::Won(_) =
            bucket.swap(NOTICES, &found.version, serde_json::to_vec(&notices)?.into()).await?
        {
            return Ok(());
        }
    }
    bail!("others keep changing {NOTICES}")
}

/// Runs for as long as the node.
pub async fn collect(env: Env, node: Node, log: AccessLog) {
    let mut logged = Vec::new();
    while let Ok(session) = node.joined().await {
        let members = session.log.current().members().len().max(1) as u32;
        drop(session);
        if let Err(error) = take(node.bucket(), &log, &mut logged).await {
            tracing::debug!(%error, "cannot look for backups' notices");
        }
        env.doze(env.jitter(LOOK_EVERY * members)).await;
    }
}

/// A notice is logged before it is taken out, so two nodes may log it. `logged` has the times of those that this one has.
async fn take(bucket: &Bucket, log: &AccessLog, logged: &mut Vec<i64>) -> Result<()> {
    let empty = Bytes::from_static(b"[]");
    let Some(found) = bucket.get(NOTICES).await? else {
        return Ok(bucket.create(NOTICES, empty).await.map(drop)?);
    };
    let notices = notices_in(&found.body);
    for notice in notices.iter().filter(|it| !logged.contains(&it.time)) {
        let (action, outcome) = match notice.has_succeeded {
            None => ("begin backup", Outcome::Ok),
            Some(true) => ("backup", Outcome::Ok),
            Some(false) => ("backup", Outcome::Failed),
        };
        let (time, who, detail) = (Some(notice.time), Entry::text(&notice.who), Entry::text(&notice.detail));
        log.record(Entry { time, who, detail, outcome, ..Entry::new(Activity::Backup, action, "") });
    }
    *logged = notices.iter().map(|it| it.time).collect();
    if !notices.is_empty() {
        bucket.swap(NOTICES, &found.version, empty).await?;
    }
    Ok(())
}
