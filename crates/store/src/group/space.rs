//! A replica's background work on its files: repair, checkpoints and giving space back.
//!
//! Most of what is written is WAL that dies within a minute, between segments that last longer. Its place
//! becomes a hole, and a file that empties is deleted. From a file whose dead parts are too small for holes,
//! the rest is copied to a pack, where it lies with other long-lived chunks and is unlikely to move again.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;

use super::Group;
use super::storage::blocking;
use crate::beat::next_beat;
use crate::body::Body;
use crate::codec::Encoder;
use crate::command::{Chunk, ChunkId};
use crate::disk::extent::{self, Extent};
use crate::disk::{self, Appender, FileId, Position, holes, room};
use crate::metrics::METRICS;
use crate::peer::Unfetched;

const TICK: Duration = Duration::from_millis(100);
/// The rest after a look that repaired nothing.
const IDLE_TICK: Duration = Duration::from_millis(500);
const RECLAIM_EVERY: Duration = Duration::from_secs(2);

/// A half-empty file is emptied by copying once it has stopped shrinking for this long. The wait follows
/// the bytes copied for each byte freed, so a file that is 90% full waits nine times as long.
const SETTLE: Duration = Duration::from_secs(40);
const SHORTEST_SETTLE: Duration = Duration::from_secs(4);
/// The longest wait in a group that has been quiet, whose disk has nothing better to do.
const QUIET_SETTLE: Duration = Duration::from_secs(20);
/// A group is quiet if its log grew by less than this in the last `ROLL_EVERY`.
const QUIET_BYTES: u64 = 256 << 10;
/// A log file with less than this left in it is emptied after a long wait, which bounds the number of files.
const REMNANT_BYTES: u64 = disk::FILE_BYTES / 8;
const REMNANT_SETTLE: Duration = Duration::from_secs(600);
/// Files with less than one part in this many to free are left alone.
const WORTH_FREEING: u64 = 20;

/// This often, a file that is still being written is ended if it has this much to free.
const ROLL_EVERY: Duration = Duration::from_secs(10);
const ROLL_FOR_BYTES: u64 = 1 << 20;

/// Bounds on the chunks that are copied with one sync, and on how many are fetched at once.
const BATCH_BYTES: usize = 16 << 20;
const BATCH_CHUNKS: usize = 1024;
const CONCURRENT_READS: usize = 16;

/// Chunks that no replica had intact are tried again this often.
const RETRY_LOST_EVERY: Duration = Duration::from_secs(2);

/// A checkpoint writes about 250 bytes for every key. So it waits for as many bytes of log or garbage, and for this long,
/// which holds a group's checkpoints to a megabyte a second.
const CHECKPOINT_BYTES_PER_KEY: u64 = 256;
const CHECKPOINT_REST_PER_KEY: Duration = Duration::from_micros(250);
/// So many bytes end that rest, since a restart reads them into memory.
const RESTLESS_BYTES: u64 = 256 << 20;

pub struct Space<'a> {
    group: &'a Group,
    packs: Arc<Mutex<Appender>>,
    pack_tail: Position,
    /// For each file, its live bytes and when that figure last changed.
    shrinking: BTreeMap<FileId, (u64, Instant)>,
    /// For each file that has had holes made in it, its live bytes then.
    punched: BTreeMap<FileId, u64>,
    checkpointed: Position,
    checkpointed_at: Instant,
    /// The bytes that have been repaired since the last checkpoint.
    repaired: u64,
    /// When the open files were last looked at, and which log file was open then.
    rolled: (Instant, FileId),
    /// How far the log had been applied then, and whether that was little further than the time before.
    progress: Position,
    quiet: bool,
    repair_from: ChunkId,
    retry_lost_at: Instant,
    /// Of the chunks that this replica lacked when it first had all keys, those that are yet to be found on another.
    unfound: Option<Vec<Chunk>>,
    /// The log file that was being written when the files were last listed.
    open_log: FileId,
}

struct Wasted {
    id: FileId,
    live: u64,
    dead: u64,
}

/// Takes chunks until their cost reaches `bytes`.
pub(super) fn batch(chunks: impl Iterator<Item = Chunk>, bytes: usize, each: usize) -> Vec<Chunk> {
    let mut total = 0;
    let within = |chunk: &Chunk| {
        let before = total;
        total += chunk.len as usize + each;
        before < bytes
    };
    chunks.take(BATCH_CHUNKS).take_while(within).collect()
}

fn is_worth_a_checkpoint(bytes: u64, keys: u64, since_last: Duration) -> bool {
    let has_rested = since_last >= CHECKPOINT_REST_PER_KEY.mul_f64(keys as f64);
    bytes > keys * CHECKPOINT_BYTES_PER_KEY && (has_rested || bytes > RESTLESS_BYTES)
}

impl<'a> Space<'a> {
    pub fn new(group: &'a Group) -> Self {
        Self {
            group,
            packs: Arc::new(Mutex::new(Appender::new(&group.storage.dir))),
            pack_tail: Position::start_of(group.storage.first_pack),
            shrinking: BTreeMap::new(),
            punched: BTreeMap::new(),
            checkpointed: group.storage.applied.lock().replay_from,
            checkpointed_at: Instant::now(),
            repaired: 0,
            rolled: (Instant::now(), FileId::Log(0)),
            progress: Position::start_of(FileId::Log(0)),
            quiet: false,
            repair_from: ChunkId::default(),
            retry_lost_at: Instant::now(),
            unfound: None,
            open_log: group.storage.log.lock().writer.file(),
        }
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        let mut reclaimed = Instant::now();
        loop {
            if !self.repair().await? {
                next_beat(if self.group.is_caught_up() { IDLE_TICK } else { TICK }).await;
            }
            if reclaimed.elapsed() >= RECLAIM_EVERY {
                self.reclaim().await?;
                reclaimed = Instant::now();
            }
        }
    }

    /// Fetches a batch of wanted chunks, and returns whether it got any.
    async fn repair(&mut self) -> io::Result<bool> {
        let wanted = {
            let chunks = &self.group.storage.applied.lock().chunks;
            if chunks.wanted_count() == chunks.lost_count() && Instant::now() < self.retry_lost_at {
                return Ok(false);
            }
            batch(chunks.wanted_from(self.repair_from), BATCH_BYTES, 0)
        };
        let Some(last) = wanted.last().filter(|_| !self.group.peers.is_out_of_space()) else {
            return Ok(false);
        };
        self.repair_from = ChunkId(last.id.0 + 1);
        let copied = self.copy_to_pack(wanted).await?;
        METRICS.repaired_chunks.inc_by(copied.len() as u64);
        self.repaired += copied.iter().map(|(_, extent)| extent.stored_len()).sum::<u64>();
        self.retry_lost_at = Instant::now() + RETRY_LOST_EVERY;
        Ok(!copied.is_empty())
    }

    /// Notes chunks that no replica has intact, and names their objects.
    async fn give_up(&self, mut chunks: Vec<ChunkId>) {
        let state = {
            let mut applied = self.group.storage.applied.lock();
            chunks.retain(|id| applied.chunks.give_up(*id));
            applied.state.clone()
        };
        if !chunks.is_empty() {
            for key in blocking(move || state.keys_of(&chunks)).await {
                tracing::error!(group = %self.group.id, "no replica has an intact copy of {key:?}");
            }
        }
    }

    fn read(&self, chunks: Vec<Chunk>) -> impl Stream<Item = (ChunkId, Result<Bytes, Unfetched>)> + use<'a> {
        let group = self.group;
        let read =
            move |chunk: Chunk| async move { (chunk.id, group.read(chunk.id, 0..chunk.len as usize).await) };
        stream::iter(chunks).map(read).buffered(CONCURRENT_READS)
    }

    /// Copies chunks from wherever they can be read, and returns those that could.
    async fn copy_to_pack(&mut self, chunks: Vec<Chunk>) -> io::Result<Vec<(ChunkId, Extent)>> {
        let group = self.group;
        let bodies: Vec<_> = self.read(chunks).collect().await;
        let nowhere = bodies.iter().filter(|(_, body)| *body == Err(Unfetched::Nowhere));
        self.give_up(nowhere.map(|(id, _)| *id).collect()).await;
        let (mut at, packs) = (self.pack_tail.rolled(), self.packs.clone());
        let placed = blocking(move || {
            let mut out = Encoder::default();
            let mut placed = Vec::new();
            for (id, data) in bodies.into_iter().filter_map(|(id, body)| Some((id, body.ok()?))) {
                let extent = Extent { at, len: data.len() as u32 };
                extent::write(id, &Body::new(data), &mut out);
                placed.push((id, extent));
                at = extent.end();
            }
            if !placed.is_empty() {
                let mut packs = packs.lock();
                packs.append(at.file, &out.finish())?;
                packs.sync()?;
            }
            io::Result::Ok(placed)
        });
        let placed: Vec<(ChunkId, Extent)> = match placed.await {
            // Waiting for room here would hold up the very work that makes some.
            Err(error) if room::is_lack_of_room(&error) => {
                self.pack_tail = self.pack_tail.rolled();
                self.end_pack();
                return Ok(Vec::new());
            }
            placed => placed?,
        };
        let _no_snapshot = group.installing.lock().await;
        let mut applied = group.storage.applied.lock();
        for (id, extent) in &placed {
            applied.chunks.relocate(*id, *extent);
            self.pack_tail = extent.end();
        }
        Ok(placed)
    }

    fn is_short_of_room(&self) -> bool {
        self.group.peers.is_low_on_space(self.group.peers.me)
    }

    fn end_pack(&mut self) {
        self.pack_tail = Position::start_of(self.pack_tail.file.next());
        *self.packs.lock() = Appender::new(&self.group.storage.dir);
    }

    async fn reclaim(&mut self) -> io::Result<()> {
        let storage = &self.group.storage;
        if !self.group.peers.keep_deleted() {
            let _no_snapshot = self.group.installing.lock().await;
            storage.applied.lock().chunks.forget_freed(Instant::now());
        }
        let dir = storage.dir.clone();
        let in_use: Vec<FileId> = storage.applied.lock().chunks.live_bytes().keys().copied().collect();
        let mut files = blocking(move || disk::list(&dir, holes::space_taken)).await?;
        self.notice_missing(&in_use, &files);
        self.roll(&files);
        files.retain(|(file, _)| *file != self.pack_tail.file);
        if self.must_keep_files().await? {
            files.clear();
        }
        let room = (4 * BATCH_BYTES as u64).min(self.group.peers.free_bytes() / 2);
        let sparse = self.sparse(&files, room);
        self.evacuate(&sparse, room).await?;

        let wasted = self.wasted(&files);
        let due = {
            let applied = storage.applied.lock();
            let to_replay = self.checkpointed.file..applied.replay_from.file;
            let log_bytes: u64 =
                files.iter().filter(|(file, _)| to_replay.contains(file)).map(|(_, size)| size).sum();
            let bytes = log_bytes.saturating_sub(self.checkpointed.offset)
                + wasted.iter().map(|file| file.dead).sum::<u64>()
                + self.repaired;
            let keys = if self.is_short_of_room() { 0 } else { applied.state.object_count() as u64 };
            let due = is_worth_a_checkpoint(bytes, keys, self.checkpointed_at.elapsed())
                || (!applied.chunks.is_saved()
                    && applied.chunks.wanted_count() == applied.chunks.lost_count());
            due.then_some(applied.replay_from)
        };
        if let Some(position) = due {
            let remains = storage.checkpoint_past(wasted.iter().map(|file| file.id).collect()).await?;
            self.group.free_around(remains).await?;
            (self.checkpointed, self.checkpointed_at, self.repaired) = (position, Instant::now(), 0);
            self.punched.extend(wasted.iter().map(|file| (file.id, file.live)));
            self.punched.retain(|_, live| *live > 0);
        }
        Ok(())
    }

    /// After damage, a file that seems to hold nothing may hold the last copy of a chunk.
    async fn must_keep_files(&mut self) -> io::Result<bool> {
        let storage = &self.group.storage;
        let keeps_files = storage.mark.lock().keeps_files;
        let has_all = || self.group.is_caught_up() && !storage.applied.lock().chunks.lacks_places();
        if keeps_files && (has_all() || self.finds_all_elsewhere().await) {
            storage.change_mark(|mark| mark.keeps_files = false).await?;
            return Ok(false);
        }
        Ok(keeps_files)
    }

    /// Whether the other replicas have an intact copy of each chunk that has no place here. A disk that has no room to
    /// fetch them would otherwise keep the files that fill it for good. Later chunks were never in those files.
    async fn finds_all_elsewhere(&mut self) -> bool {
        let group = self.group;
        if !group.peers.is_out_of_space() || !group.has_all_keys.load(Ordering::Relaxed) {
            return false;
        }
        let mut unfound: Vec<Chunk> = {
            let chunks = &group.storage.applied.lock().chunks;
            let earlier = self.unfound.take().unwrap_or_else(|| chunks.wanted_from(ChunkId(0)).collect());
            earlier.into_iter().filter(|chunk| chunks.lacks_place(chunk.id)).collect()
        };
        let found = self.read(unfound.clone()).take_while(|(_, body)| std::future::ready(body.is_ok()));
        unfound.drain(..found.count().await);
        self.unfound.insert(unfound).is_empty()
    }

    /// Has the chunks of a file that was removed repaired, and stops writing to it.
    fn notice_missing(&mut self, in_use: &[FileId], files: &[(FileId, u64)]) {
        let storage = &self.group.storage;
        let is_missing = |file: &FileId| files.binary_search_by_key(file, |(id, _)| *id).is_err();
        if in_use.iter().any(is_missing) {
            storage.scrub_now.notify_one();
        }
        let open_log = storage.log.lock().writer.file();
        let was_open = std::mem::replace(&mut self.open_log, open_log) == open_log;
        if was_open
            && is_missing(&open_log)
            && storage.applied.lock().replay_from > Position::start_of(open_log)
        {
            disk::report_damage(&open_log.path(&storage.dir), "it has been removed");
            storage.roll();
            storage.scrub_now.notify_one();
        }
        if self.pack_tail.offset > 0 && is_missing(&self.pack_tail.file) {
            self.end_pack();
        }
    }

    /// The files of which a checkpoint could free something: all of it, or enough for a new hole.
    fn wasted(&self, files: &[(FileId, u64)]) -> Vec<Wasted> {
        let applied = self.group.storage.applied.lock();
        let waste = |&(id, size): &(FileId, u64)| {
            let live = applied.chunks.live_bytes().get(&id).copied().unwrap_or(0);
            let dead = size.saturating_sub(live);
            let new_holes = dead >= holes::SMALLEST && self.punched.get(&id) != Some(&live);
            (live == 0 || new_holes).then_some(Wasted { id, live, dead })
        };
        files.iter().filter(|(file, _)| applied.is_behind(*file)).filter_map(waste).collect()
    }

    /// On a quiet group the files being written would otherwise hold their dead bytes for good.
    fn roll(&mut self, files: &[(FileId, u64)]) {
        if self.rolled.0.elapsed() < ROLL_EVERY {
            return;
        }
        let storage = &self.group.storage;
        let live = storage.applied.lock().chunks.live_bytes().clone();
        let wasteful = |(file, size): &&(FileId, u64)| {
            size.saturating_sub(live.get(file).copied().unwrap_or(0)) >= ROLL_FOR_BYTES
        };
        let open_log = storage.log.lock().writer.file();
        let replayed = storage.applied.lock().replay_from;
        self.quiet = replayed < self.progress.plus(QUIET_BYTES);
        for (file, _) in files.iter().filter(wasteful) {
            if *file == self.pack_tail.file {
                self.end_pack();
            } else if *file == replayed.file && open_log == self.rolled.1 {
                storage.roll();
            }
        }
        self.rolled = (Instant::now(), open_log);
        self.progress = storage.applied.lock().replay_from;
    }

    /// The files that are worth emptying by copying, as many as `room` allows. If none fits on a full disk, the one
    /// with the least left in it is emptied a piece at a time, and each piece becomes a hole.
    fn sparse(&mut self, files: &[(FileId, u64)], mut room: u64) -> Vec<FileId> {
        let applied = self.group.storage.applied.lock();
        let now = Instant::now();
        let earlier = std::mem::take(&mut self.shrinking);
        let (mut sparse, mut urgent) = (Vec::new(), Vec::new());
        for &(file, size) in files.iter().filter(|(file, _)| applied.is_behind(*file)) {
            let Some(&live) = applied.chunks.live_bytes().get(&file) else { continue };
            let Some(wait) = self.settle_time(file, live, size) else { continue };
            let since =
                earlier.get(&file).filter(|(before, _)| *before == live).map_or(now, |(_, since)| *since);
            self.shrinking.insert(file, (live, since));
            let has_settled = now - since >= wait;
            if has_settled && live <= room {
                room -= live;
                sparse.push(file);
            } else if wait == SHORTEST_SETTLE {
                urgent.push((live, has_settled.then_some(file)));
            }
        }
        if sparse.is_empty() && self.is_short_of_room() {
            sparse.extend(urgent.into_iter().min().and_then(|(_, file)| file));
        }
        sparse
    }

    /// How long a file must have stopped shrinking before it is copied, if it is worth copying at all.
    fn settle_time(&self, file: FileId, live: u64, size: u64) -> Option<Duration> {
        if live >= size - size / WORTH_FREEING {
            return (matches!(file, FileId::Log(_)) && live < REMNANT_BYTES).then_some(REMNANT_SETTLE);
        }
        let wait = SETTLE.mul_f64(live as f64 / (size - live) as f64).max(SHORTEST_SETTLE);
        if self.is_short_of_room() {
            return Some(SHORTEST_SETTLE);
        }
        Some(if self.quiet { wait.min(QUIET_SETTLE) } else { wait })
    }

    /// Copies what is live in the files, from their start, until it would take more than `room`.
    async fn evacuate(&mut self, files: &[FileId], room: u64) -> io::Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        let (extents, files) = (self.group.storage.applied.lock().chunks.extents().clone(), files.to_vec());
        let chunks: Vec<Chunk> = blocking(move || {
            let mut inside: Vec<_> = extents.iter().filter(|(_, it)| files.contains(&it.at.file)).collect();
            inside.sort_unstable_by_key(|(_, extent)| extent.at);
            let fitting = inside.into_iter().scan(room, |room, (id, extent)| {
                *room = room.checked_sub(extent.stored_len())?;
                Some(Chunk { id: *id, len: extent.len })
            });
            fitting.collect()
        })
        .await;
        let mut rest = &chunks[..];
        while !rest.is_empty() {
            let next = batch(rest.iter().copied(), BATCH_BYTES, 0);
            rest = &rest[next.len()..];
            METRICS.moved_bytes.inc_by(next.iter().map(|chunk| u64::from(chunk.len)).sum());
            self.copy_to_pack(next).await?;
        }
        Ok(())
    }
}
