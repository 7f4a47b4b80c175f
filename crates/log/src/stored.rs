//! Where the catalog's objects are, and how each is read.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use windlass_base::{ClusterId, HashMap, Level, Sequence};
use windlass_blob::{Bucket, Object, RESTORE_MARKER, Version, is_being_restored};
use windlass_catalog::checkpoint::{Block, BlockRef, Root, RunId, Sections};
use windlass_catalog::{Entry, ReplayError};

pub use crate::history::{history_key, keep_keys_of_packs};
use crate::history::{is_packed, read_packed, stretch_of};
use crate::{Halt, LogError};

/// Everything the catalog stores is under this.
pub const DIRECTORY: &str = "catalog/";
const LOG_DIRECTORY: &str = "catalog/log/";
/// The newest checkpoint's root. It changes only by compare-and-set.
pub const ROOT_KEY: &str = "catalog/checkpoint/root";
/// The packs of all checkpoints.
pub const PACK_DIRECTORY: &str = "catalog/checkpoint/packs/";
/// The base's root, if the level has ever fallen. It changes only by compare-and-set.
pub const BASE_KEY: &str = "catalog/base/root";
/// How often a root may be superseded, and its packs deleted, while they are being read.
const MAX_ROOT_READS: usize = 8;
/// About how many bytes of entries a read of the log holds at once, besides those in flight.
const BATCH_BYTES: usize = 16 << 20;

/// Where a checkpoint is kept.
#[derive(Clone, Copy, Debug)]
pub struct Shelf {
    pub root: &'static str,
    pub packs: &'static str,
}

/// The newest checkpoint.
pub const NEWEST: Shelf = Shelf { root: ROOT_KEY, packs: PACK_DIRECTORY };
/// A copy of one from after the last lowering of the level. See `base.rs`.
pub const BASE: Shelf = Shelf { root: BASE_KEY, packs: "catalog/base/packs/" };

/// The key of an entry. Keys sort as sequences do.
pub fn entry_key(sequence: Sequence) -> String {
    format!("{LOG_DIRECTORY}{:020}", sequence.0)
}

/// The entry whose own key this is.
pub fn sequence_of_entry(key: &str) -> Option<Sequence> {
    key.strip_prefix(LOG_DIRECTORY)?.parse().ok().map(Sequence)
}

/// Whether `key` is that of an entry, of a pack of entries or of a root. Each has a seal of its own.
pub fn is_sealed(key: &str) -> bool {
    [ROOT_KEY, BASE_KEY].contains(&key) || is_key_of(key, entry_key) || is_key_of(key, history_key)
}

fn is_key_of(key: &str, key_of: fn(Sequence) -> String) -> bool {
    let sequence = key.rsplit_once('/').and_then(|(_, number)| number.parse().ok());
    sequence.is_some_and(|sequence| key_of(Sequence(sequence)) == key)
}

/// The key of one of a run's packs.
pub fn pack_key(run: RunId, pack: u32) -> String {
    NEWEST.pack_key(run, pack)
}

/// The run that a key from [`pack_key`] belongs to.
pub fn run_of_pack(key: &str) -> Option<RunId> {
    let mut fields = key.strip_prefix(PACK_DIRECTORY)?.split('-');
    let generation = fields.next()?.parse().ok()?;
    Some(RunId { generation, nonce: u64::from_str_radix(fields.next()?, 16).ok()? })
}

/// Reads an entry's own key. If that may have been freed, only [`read_entries`] can be believed.
pub async fn read_entry(bucket: &Bucket, sequence: Sequence) -> Result<Option<Entry>, LogError> {
    let Some(object) = bucket.get(&entry_key(sequence)).await? else { return Ok(None) };
    Ok(Some(decode_entry(sequence, object.body)?))
}

/// Reads one entry as [`read_entries`] would, without the rest of its stretch.
pub async fn read_one(bucket: &Bucket, sequence: Sequence) -> Result<Option<Entry>, LogError> {
    let own = read_entry(bucket, sequence).await;
    // Last, since a key that was freed meanwhile says nothing.
    read_packed(bucket, sequence).await?.map_or(own, |mut packed| packed.next().transpose())
}

/// Decodes what is stored as the entry `sequence`.
pub(crate) fn decode_entry(sequence: Sequence, object: Bytes) -> Result<Entry, Halt> {
    let entry = Entry::decode(object);
    let entry =
        entry.and_then(|e| (e.sequence == sequence).then_some(e).ok_or(ReplayError::Forked(sequence)));
    entry.map_err(|error| unreadable(&entry_key(sequence), error))
}

/// Reads the entries from `first` to the tail, with up to `window` requests in flight.
pub fn read_entries(
    bucket: &Bucket,
    first: Sequence,
    window: usize,
) -> impl Stream<Item = Result<Entry, LogError>> + Send {
    let batches =
        stream::try_unfold(Some(Cursor { first, expect_pack: false, window }), move |next| async move {
            let Some(cursor) = next else { return Ok::<_, LogError>(None) };
            let (entries, next) = read_batch(bucket, cursor).await?;
            Ok(Some((
                stream::iter(entries),
                next.map(|next| Cursor { window: next.window.clamp(1, window), ..next }),
            )))
        });
    batches.try_flatten()
}

/// Like [`read_entries`], but ends in an error if it stopped at a hole.
pub fn read_to_end(
    bucket: &Bucket,
    first: Sequence,
    window: usize,
) -> impl Stream<Item = Result<Entry, LogError>> + Send {
    let state = (Box::pin(read_entries(bucket, first, window)), Sequence(first.0 - 1));
    stream::try_unfold(state, move |(mut entries, last)| async move {
        match entries.try_next().await? {
            Some(entry) => Ok(Some((entry, (entries, last.next())))),
            None => replay_whole(bucket, last, async { Ok(last) }).await.map(|()| None),
        }
    })
}

/// Where a read of the log goes on.
#[derive(Clone, Copy)]
struct Cursor {
    first: Sequence,
    /// Whether the stretch before was packed.
    expect_pack: bool,
    window: usize,
}

type Batch = Box<dyn Iterator<Item = Result<Entry, LogError>> + Send>;

/// The entries up to the end of a stretch, the tail, the first that cannot be read or [`BATCH_BYTES`], and where to go
/// on if the log may.
async fn read_batch(bucket: &Bucket, cursor: Cursor) -> Result<(Batch, Option<Cursor>), LogError> {
    let (Cursor { first, expect_pack, window }, end) = (cursor, *stretch_of(cursor.first).end());
    let packed = async || {
        let next = Cursor { first: Sequence(end + 1), expect_pack: true, window };
        Ok::<_, LogError>(read_packed(bucket, first).await?.map(|it| (Box::new(it) as Batch, Some(next))))
    };
    if expect_pack && let Some(packed) = packed().await? {
        return Ok(packed);
    }
    let sequences = (first.0..=end).map(Sequence);
    let mut reads = stream::iter(sequences).map(|sequence| read_entry(bucket, sequence)).buffered(window);
    let (mut entries, mut bytes) = (Vec::<Result<Entry, _>>::new(), 0);
    while entries.last().is_none_or(Result::is_ok)
        && bytes < BATCH_BYTES
        && let Some(entry) = reads.next().await.and_then(Result::transpose)
    {
        bytes += entry.as_ref().map_or(0, |entry| entry.object.len());
        entries.push(entry);
    }
    // Left unpolled, the reads past the end would keep their places among the bucket's connections.
    drop(reads);
    let last = entries.last().and_then(|last| Some(last.as_ref().ok()?.sequence));
    let next = last.filter(|last| last.0 == end || bytes >= BATCH_BYTES).map(|last| Cursor {
        first: last.next(),
        expect_pack: false,
        window: BATCH_BYTES * entries.len() / bytes,
    });
    // Last, since a key that was freed meanwhile says nothing, and may even have been filled again.
    Ok(packed().await?.unwrap_or((Box::new(entries.into_iter()), next)))
}

/// Runs `replay`, which reads on from `start` and says where the log ended, and fails if it ended only
/// because an entry was deleted. A commit would fill that hole and fork the log.
pub async fn replay_whole(
    bucket: &Bucket,
    start: Sequence,
    replay: impl Future<Output = Result<Sequence, LogError>>,
) -> Result<(), LogError> {
    let (end, highest) = futures::try_join!(replay, last_key_after(bucket, start))?;
    // The log may have grown since the replay ended, so look once more.
    match highest {
        Some(highest) if highest == RESTORE_MARKER => Err(unfinished_restore().into()),
        Some(highest)
            if highest > entry_key(end)
                && read_entry(bucket, end.next()).await?.is_none()
                && !is_packed(bucket, end.next()).await? =>
        {
            Err(hole(end.next(), &highest).into())
        }
        _ => Ok(()),
    }
}

/// The log's last key, if it lies past this entry's. One that is neither an entry's nor a restore's says nothing.
pub(crate) async fn last_key_after(bucket: &Bucket, entry: Sequence) -> Result<Option<String>, LogError> {
    let listed = bucket.list(LOG_DIRECTORY, Some(&entry_key(entry))).await?;
    let mut keys =
        listed.into_iter().map(|it| it.key).filter(|key| key == RESTORE_MARKER || is_key_of(key, entry_key));
    Ok(match keys.next_back() {
        Some(last) if last == RESTORE_MARKER && !is_being_restored(bucket).await? => keys.next_back(),
        last => last,
    })
}

pub(crate) fn hole(missing: Sequence, later: &str) -> Halt {
    Halt::Damaged(format!("entry {missing} is missing, yet {later} exists ({})", places_of(missing)))
}

/// For an error about a missing entry, of which it is not known whether it had been packed.
pub(crate) fn places_of(entry: Sequence) -> String {
    format!("it was at {} or, if it had been packed, in {}", entry_key(entry), history_key(entry))
}

pub(crate) fn unfinished_restore() -> Halt {
    Halt::WrongBucket("a restore into it has not finished; run `windlass restore` again".into())
}

/// Reads the newest root, for a binary that supports the level `supported`.
pub async fn read_root(bucket: &Bucket, supported: Level) -> Result<Option<(Arc<Root>, Version)>, LogError> {
    NEWEST.read_root(bucket, supported).await
}

/// Whether one get can read both.
pub(crate) fn are_adjacent(first: &BlockRef, second: &BlockRef) -> bool {
    first.pack == second.pack && first.range().end == second.range().start
}

/// Reads neighbouring blocks of a run, with one request for each pack. `None` if a pack is gone, which it
/// may be once a newer root has been stored.
pub async fn read_blocks(
    bucket: &Bucket,
    cluster: ClusterId,
    run: RunId,
    places: &[BlockRef],
) -> Result<Option<Vec<Block>>, LogError> {
    NEWEST.read_blocks(bucket, cluster, run, places).await
}

impl Shelf {
    pub fn pack_key(self, run: RunId, pack: u32) -> String {
        format!("{}{:012}-{:016x}-{pack}", self.packs, run.generation, run.nonce)
    }

    /// Reads its root, for a binary that supports the level `supported`.
    pub async fn read_root(
        self,
        bucket: &Bucket,
        supported: Level,
    ) -> Result<Option<(Arc<Root>, Version)>, LogError> {
        let Some(Object { body, version, .. }) = bucket.get(self.root).await? else { return Ok(None) };
        let root = Root::decode(&body, supported).map_err(|error| unreadable(self.root, error))?;
        Ok(Some((Arc::new(root), version)))
    }

    pub async fn read_blocks(
        self,
        bucket: &Bucket,
        cluster: ClusterId,
        run: RunId,
        places: &[BlockRef],
    ) -> Result<Option<Vec<Block>>, LogError> {
        let mut blocks = Vec::with_capacity(places.len());
        for places in places.chunk_by(are_adjacent) {
            let key = self.pack_key(run, places[0].pack);
            let range = places[0].range().start..places[places.len() - 1].range().end;
            let Some(mut bytes) = bucket.get_range(&key, range).await? else { return Ok(None) };
            for place in places {
                let stored = bytes.split_to(bytes.len().min(place.stored_bytes as usize));
                blocks.push(Block::decode(cluster, place, &stored).map_err(|error| unreadable(&key, error))?);
            }
        }
        Ok(Some(blocks))
    }

    /// Reads its root, and the records of every part that exists.
    pub(crate) async fn read_whole(
        self,
        bucket: &Bucket,
        supported: Level,
    ) -> Result<Option<(Arc<Root>, Sections)>, LogError> {
        // Runs never change, and the large ones last longest. So each further root leaves less to read.
        let (mut read, mut missing) = (HashMap::<RunId, Vec<Block>>::default(), None);
        'roots: for _ in 0..MAX_ROOT_READS {
            let Some((root, _)) = self.read_root(bucket, supported).await? else { return Ok(None) };
            let is_listed = |id: RunId| root.runs.iter().any(|run| run.id == id);
            if let Some((run, pack)) = missing.filter(|&(run, _)| is_listed(run)) {
                return Err(Halt::Damaged(format!("{} is missing", self.pack_key(run, pack))).into());
            }
            read.retain(|&id, _| is_listed(id));
            // The newest first, since they are the first to be deleted.
            for run in root.runs.iter().rev() {
                if read.contains_key(&run.id) {
                    continue;
                }
                let mut blocks = Vec::new();
                for pack in run.blocks.chunk_by(|a, b| a.pack == b.pack) {
                    let Some(found) = self.read_blocks(bucket, root.catalog.cluster(), run.id, pack).await?
                    else {
                        missing = Some((run.id, pack[0].pack));
                        continue 'roots;
                    };
                    blocks.extend(found);
                }
                read.insert(run.id, blocks);
            }
            let mut sections = Sections::default();
            for block in root.runs.iter().filter_map(|run| read.remove(&run.id)).flatten() {
                block.iter().for_each(|(part, records)| sections.append(part, records));
            }
            sections.drop_dead(&root.catalog);
            return Ok(Some((root, sections)));
        }
        Err(LogError::Unavailable("the checkpoint is replaced faster than it can be read from here".into()))
    }
}

/// Names the object in an error about its bytes.
pub(crate) fn unreadable(key: &str, error: ReplayError) -> Halt {
    match error.into() {
        Halt::Damaged(why) => Halt::Damaged(format!("{key}: {why}")),
        other => other,
    }
}
