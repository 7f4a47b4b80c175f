//! The objects that a fork reads from its source.
//!
//! They are a fixed list, so the fork never sees what the source has put since, and a delete only strikes a line.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::{Bound, Range};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use windlass_store::Underlay;

use crate::Folder;
use crate::origin::Lender;

const LOANS: &str = "loans";
const RETURNED: &str = "returned";
/// Ends each line of that file, so that one which a crash has cut short names no other key.
const END: &str = " .";
/// All that a fork asks of the source's store at a time.
const READS_AT_ONCE: usize = 8;

pub struct Loans {
    sizes: Mutex<BTreeMap<String, u64>>,
    returned: Arc<File>,
    lender: Lender,
    turns: Semaphore,
}

pub(crate) fn write(folder: &Folder, sizes: &BTreeMap<String, u64>) -> Result<()> {
    folder.write(RETURNED, &[])?;
    folder
        .write(LOANS, String::from_iter(sizes.iter().map(|(key, size)| format!("{size} {key}\n"))).as_bytes())
}

impl Loans {
    pub fn open(folder: &Folder) -> Result<Self> {
        Self::from(folder, folder.origin()?.connect()?)
    }

    fn from(folder: &Folder, lender: Lender) -> Result<Self> {
        let loan =
            |line: &str| line.split_once(' ').and_then(|(size, key)| Some((key.into(), size.parse().ok()?)));
        let sizes: Option<BTreeMap<String, u64>> = folder.read(LOANS)?.lines().map(loan).collect();
        let mut sizes = sizes.with_context(|| format!("{} is damaged", folder.path(LOANS).display()))?;
        for key in folder.read(RETURNED)?.lines().filter_map(|line| line.strip_suffix(END)) {
            sizes.remove(key);
        }
        let returned = File::options().append(true).open(folder.path(RETURNED))?.into();
        Ok(Self { sizes: Mutex::new(sizes), returned, lender, turns: Semaphore::new(READS_AT_ONCE) })
    }
}

#[async_trait::async_trait]
impl Underlay for Loans {
    fn size_of(&self, key: &str) -> Option<u64> {
        self.sizes.lock().get(key).copied()
    }

    fn first_keys(&self, prefix: &str, after: &str, limit: usize) -> Vec<(String, u64)> {
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let sizes = self.sizes.lock();
        let within =
            sizes.range::<str, _>((start, Bound::Unbounded)).take_while(|it| it.0.starts_with(prefix));
        within.take(limit).map(|(key, &size)| (key.clone(), size)).collect()
    }

    async fn read(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        if range.is_empty() {
            return Ok(Some(Bytes::new()));
        }
        let _turn = self.turns.acquire().await?;
        self.lender.get(key, range).await.with_context(|| format!("the fork's source does not give {key}"))
    }

    async fn forget(&self, keys: &[String]) -> io::Result<()> {
        let lent = Vec::from_iter(keys.iter().filter(|key| self.size_of(key).is_some()));
        if lent.is_empty() {
            return Ok(());
        }
        let (file, lines) =
            (self.returned.clone(), String::from_iter(lent.iter().map(|key| format!("\n{key}{END}"))));
        tokio::task::spawn_blocking(move || {
            (&*file).write_all(lines.as_bytes()).and_then(|()| file.sync_data())
        })
        .await??;
        let mut sizes = self.sizes.lock();
        lent.into_iter().for_each(|key| _ = sizes.remove(key));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use windlass_blob::{Backend, Condition, MemoryBackend};

    use super::*;

    #[tokio::test]
    async fn a_loan_is_read_from_either_tier_and_its_delete_lasts_and_reaches_neither() {
        let dir = tempfile::tempdir().unwrap();
        let tiers: Vec<Arc<dyn Backend>> =
            vec![Arc::new(MemoryBackend::default()), Arc::new(MemoryBackend::default())];
        for (tier, key) in [(0, "a/1"), (1, "a/12"), (0, "a/later")] {
            tiers[tier].put(key, "bytes".into(), Condition::Always).await.unwrap();
        }
        let folder = Folder::of(dir.path());
        write(&folder, &["a/1", "a/12", "a/gone", "b/1"].map(|key| (key.to_owned(), 5)).into()).unwrap();
        let open = || Loans::from(&folder, Lender::new(tiers.clone())).unwrap();
        let keys = |after| Vec::from_iter(open().first_keys("a/", after, 9).into_iter().map(|it| it.0));
        assert_eq!(keys(""), ["a/1", "a/12", "a/gone"]);
        assert_eq!(keys("a/12"), ["a/gone"]);
        for (key, wanted) in [("a/1", Some("yt")), ("a/12", Some("yt")), ("a/gone", None)] {
            assert_eq!(open().read(key, 1..3).await.unwrap(), wanted.map(Bytes::from));
        }

        // A crash has cut the line of `a/12` short.
        (&*open().returned).write_all(b"\na/1").unwrap();
        open().forget(&["a/12".into()]).await.unwrap();
        assert_eq!(keys(""), ["a/1", "a/gone"]);
        assert!(tiers[1].get("a/12", None).await.is_ok());
    }
}
