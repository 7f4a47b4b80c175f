//! The newest entry that a node had, kept across its restarts.
//!
//! A bucket that was put back while all nodes were stopped looks sound, and lacks acknowledged rows. Only what a node
//! remembers can show that. A restore puts a bucket back on purpose, and leaves a new mark in it to say so. That
//! excuses nothing in another bucket than the node's own, which may still have the rows, as after a move that went wrong.

use windlass_base::{ClusterId, Level, Seal, Sequence};
use windlass_blob::{Bucket, RESTORED_KEY, StoreError};
use windlass_catalog::wire::Wire;

use crate::history::read_packed;
use crate::replica::Replica;
use crate::stored::read_entry;
use crate::{Halt, Log, LogError};

const MAGIC: [u8; 4] = *b"WMRK";
/// What the error says of such a bucket.
pub const WENT_BACK: &str = "is behind what this node has seen";

/// An entry, and the mark of the last restore before it was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bookmark {
    cluster: ClusterId,
    sequence: Sequence,
    hash: u64,
    restored: Option<Vec<u8>>,
    /// Not stored. Whether it was read from another bucket than the one to be checked.
    is_from_elsewhere: bool,
}

pub(crate) async fn last_restore(bucket: &Bucket) -> Result<Option<Vec<u8>>, StoreError> {
    Ok(bucket.get(RESTORED_KEY).await?.map(|mark| mark.body.into()))
}

impl Bookmark {
    /// Marks the newest entry of a log on `bucket`.
    pub async fn new(bucket: &Bucket, log: &Log) -> Result<Self, LogError> {
        let (restored, catalog) = (last_restore(bucket).await?, log.current());
        let (cluster, sequence, hash) = (catalog.cluster(), catalog.sequence(), catalog.hash());
        Ok(Self { cluster, sequence, hash, restored, is_from_elsewhere: false })
    }

    /// The same for a node that has been given another bucket since.
    #[must_use]
    pub fn elsewhere(self) -> Self {
        Self { is_from_elsewhere: true, ..self }
    }

    /// Moves on to the log's newest entry, and returns whether there is a newer one.
    pub fn advance(&mut self, log: &Log) -> bool {
        let catalog = log.current();
        self.hash = catalog.hash();
        std::mem::replace(&mut self.sequence, catalog.sequence()) != self.sequence
    }

    pub fn encode(&self) -> Vec<u8> {
        let seal = Seal { magic: MAGIC, level: Level(0), cluster: self.cluster };
        seal.wrap(|out| ((self.sequence, self.hash), self.restored.as_deref()).put(out))
    }

    /// `None` if it is damaged.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (Seal { cluster, .. }, body) = Seal::inspect(MAGIC, bytes).ok()?;
        let ((sequence, hash), restored): (_, Option<&[u8]>) = Wire::decode(body).ok()?;
        Some(Self { cluster, sequence, hash, restored: restored.map(Vec::from), is_from_elsewhere: false })
    }

    /// Whether `log` is this cluster's, on a bucket that has not been restored since.
    pub async fn is_continued_by(&self, bucket: &Bucket, log: &Log) -> Result<bool, StoreError> {
        Ok(log.current().cluster() == self.cluster && last_restore(bucket).await? == self.restored)
    }

    /// Fails if a log that has been read to its end is this cluster's, but lacks the entry or has another in its place.
    pub(crate) async fn check(&self, replica: &Replica) -> Result<(), LogError> {
        let (bucket, catalog) = (&replica.bucket, replica.chain.current());
        if catalog.cluster() != self.cluster
            || self.sequence <= catalog.sequence() && !self.is_replaced(replica).await?
        {
            return Ok(());
        }
        let is_restored = last_restore(bucket).await?.is_some_and(|mark| Some(mark) != self.restored);
        let how = match is_restored {
            true if self.is_from_elsewhere => {
                "was restored from a backup of a bucket that this node has used since"
            }
            true => return Ok(()),
            false => "was put back to an earlier state, and not by `windlass restore`",
        };
        let why = format!(
            "it {how}: it lacks entry {} as this node read it before its restart, and so {WENT_BACK}",
            self.sequence
        );
        Err(Halt::WrongBucket(why).into())
    }

    /// An entry that is lost or damaged, with later ones in place, is no sign of another history.
    async fn is_replaced(&self, replica: &Replica) -> Result<bool, LogError> {
        let read = async {
            let own = read_entry(&replica.bucket, self.sequence).await?;
            let packed = read_packed(&replica.bucket, self.sequence).await?;
            Ok(packed.and_then(|mut entries| entries.next()).transpose()?.or(own))
        };
        let entry = match replica.chain.copy_of(self.sequence) {
            Some(entry) => Ok(Some(entry)),
            None => read.await,
        };
        match entry {
            Err(LogError::Halted(_)) => Ok(false),
            entry => Ok(entry?.is_some_and(|entry| entry.hash() != self.hash)),
        }
    }
}
