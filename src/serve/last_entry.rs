//! Noting in the node's folder how far the catalog has come, so that a bucket that went back is refused at the next start.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use windlass_blob::s3::S3Args;
use windlass_log::{Bookmark, Log};
use windlass_node::Node;

const NOTE_EVERY: Duration = Duration::from_secs(1);

pub fn file(dir: &Path) -> PathBuf {
    dir.join("last-entry")
}

/// The name of the bucket that the entry was read from, and then its store's URLs, one a line.
fn bucket_file(dir: &Path) -> PathBuf {
    dir.join("last-bucket")
}

/// The note in one folder. Its files are not synced, since an older note is still true.
pub struct LastEntry {
    dir: PathBuf,
    store: S3Args,
    /// From the node's first join on.
    noted: Option<(Log, Bookmark)>,
    has_failed: bool,
}

impl LastEntry {
    pub fn new(dir: &Path, store: &S3Args) -> Self {
        Self { dir: dir.to_owned(), store: store.clone(), noted: None, has_failed: false }
    }

    /// A file that is missing or damaged only leaves the bucket unchecked.
    pub fn recall(&self) -> Option<Bookmark> {
        let bookmark = Bookmark::decode(&fs::read(file(&self.dir)).ok()?)?;
        let text = fs::read_to_string(bucket_file(&self.dir)).unwrap_or_default();
        let mut lines = text.lines();
        let is_same = lines.next().is_none_or(|bucket| {
            bucket == self.store.bucket && lines.any(|url| self.store.endpoints.iter().any(|it| it == url))
        });
        Some(if is_same { bookmark } else { bookmark.elsewhere() })
    }

    /// Keeps the note up to date for as long as it is polled.
    pub async fn keep(&mut self, node: &Node) -> Infallible {
        while let Ok(log) = node.joined().await.map(|session| session.log.clone()) {
            if let Some((own, _)) = &mut self.noted {
                *own = log;
                self.catch_up().await;
            } else if let Ok(bookmark) = Bookmark::new(node.bucket(), &log).await {
                self.write(file(&self.dir), bookmark.encode()).await;
                let lines = format!("{}\n{}\n", self.store.bucket, self.store.endpoints.join("\n"));
                self.write(bucket_file(&self.dir), lines.into()).await;
                self.noted = Some((log, bookmark));
            }
            sleep(NOTE_EVERY).await;
        }
        std::future::pending().await
    }

    /// Call this as the node ends too. A write adds no entry but a departure does, so no backup from before it passes for whole.
    pub async fn catch_up(&mut self) {
        if let Some((log, bookmark)) = &mut self.noted
            && bookmark.advance(log)
        {
            let bytes = bookmark.encode();
            self.write(file(&self.dir), bytes).await;
        }
    }

    async fn write(&mut self, file: PathBuf, bytes: Vec<u8>) {
        let draft = file.with_extension("new");
        let written = spawn_blocking(move || fs::write(&draft, bytes).and_then(|()| fs::rename(draft, file)));
        if let Ok(Err(error)) = written.await
            && !std::mem::replace(&mut self.has_failed, true)
        {
            tracing::warn!(%error, dir = %self.dir.display(), "cannot note the catalog's newest entry");
        }
    }
}
