//! Noting in the node's folder how far the catalog has come, so that a bucket that went back is refused at the next start.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use windlass_log::Bookmark;
use windlass_node::Node;

const NOTE_EVERY: Duration = Duration::from_secs(1);

pub fn file(dir: &Path) -> PathBuf {
    dir.join("last-entry")
}

/// A file that is missing or damaged only leaves the bucket unchecked.
pub fn recall(dir: &Path) -> Option<Bookmark> {
    Bookmark::decode(&fs::read(file(dir)).ok()?)
}

/// Keeps the file up to date until the node cannot go on. It is not synced, since an older note is still true.
pub async fn keep(node: Node, dir: PathBuf) {
    let (mut bookmark, mut has_failed) = (None::<Bookmark>, false);
    while let Ok(log) = node.joined().await.map(|session| session.log.clone()) {
        let is_newer = match &mut bookmark {
            Some(bookmark) => bookmark.advance(&log),
            None => {
                bookmark = Bookmark::new(node.bucket(), &log).await.ok();
                true
            }
        };
        if let Some(bytes) = bookmark.as_ref().filter(|_| is_newer).map(Bookmark::encode) {
            let (file, draft) = (file(&dir), file(&dir).with_extension("new"));
            let written =
                spawn_blocking(move || fs::write(&draft, bytes).and_then(|()| fs::rename(draft, file)));
            if let Ok(Err(error)) = written.await
                && !std::mem::replace(&mut has_failed, true)
            {
                tracing::warn!(%error, dir = %dir.display(), "cannot note the catalog's newest entry");
            }
        }
        sleep(NOTE_EVERY).await;
    }
}
