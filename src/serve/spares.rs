//! Keeping [spares of the newest slots](windlass_stream::spare) in the node's folder.
//!
//! Nothing is synced: the kernel's cache outlasts the process. Each generation has a few files that it overwrites in turn,
//! so most spares never reach the disk. One more has a number for each of those: that of the slot after its last that has won.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use windlass_base::StreamId;
use windlass_stream::slot::SlotId;
use windlass_stream::spare::{SPARE_SLOTS, Spares};

/// While this many bytes wait for a slow disk, further slots get no spare.
const MAX_WAITING_BYTES: usize = 16 << 20;

type Generation = (StreamId, u64);

#[derive(Debug)]
pub struct SpareFiles {
    /// What an earlier process left lies in the same folder, under the numbers of generations that this one never writes.
    left: std::sync::Mutex<Vec<PathBuf>>,
    folder: PathBuf,
    jobs: Sender<Job>,
    room: Arc<Semaphore>,
}

enum Job {
    Keep { id: SlotId, object: Bytes, _room: OwnedSemaphorePermit },
    Won { id: SlotId, _done: oneshot::Sender<()> },
    Release(Generation, u64),
}

impl SpareFiles {
    pub fn open(dir: &Path) -> Self {
        // 0.8.1 knows no spares, but empties `spill` when it starts. So none outlasts a roll back, and with that an erasure.
        let (folder, (jobs, queue)) = (dir.join("spill/spares"), channel());
        let left = fs::read_dir(&folder).into_iter().flatten().flatten().map(|it| it.path()).collect();
        let own = folder.clone();
        std::thread::spawn(move || work(&own, queue));
        Self {
            left: std::sync::Mutex::new(left),
            folder,
            jobs,
            room: Arc::new(Semaphore::new(MAX_WAITING_BYTES)),
        }
    }
}

impl Spares for SpareFiles {
    fn keep(&self, id: SlotId, object: Bytes) {
        if let Ok(_room) = self.room.clone().try_acquire_many_owned(object.len() as u32) {
            let _ = self.jobs.send(Job::Keep { id, object, _room });
        }
    }

    fn note_won(&self, id: SlotId) -> BoxFuture<'static, ()> {
        let (_done, done) = oneshot::channel();
        let _ = self.jobs.send(Job::Won { id, _done });
        done.map(drop).boxed()
    }

    fn had_won(&self, id: SlotId) -> bool {
        let (mut noted, file) = ([0; 8], File::open(file_of_wins(&self.folder, (id.stream, id.generation))));
        file.and_then(|it| it.read_exact_at(&mut noted, place_of_win(id))).is_ok() && noted == win(id)
    }

    fn release(&self, generation: Generation, end: u64) {
        let _ = self.jobs.send(Job::Release(generation, end));
    }

    fn left(&self) -> Vec<(SlotId, Bytes)> {
        self.left.lock().expect("no holder panics").iter().filter_map(|file| read(file)).collect()
    }

    fn discard_left(&self) {
        self.left.lock().expect("no holder panics").drain(..).for_each(|file| _ = fs::remove_file(file));
    }
}

fn file(folder: &Path, (stream, generation): Generation, slot: u64) -> PathBuf {
    folder.join(format!("s{stream}-{generation}-{}", slot % SPARE_SLOTS))
}

fn file_of_wins(folder: &Path, (stream, generation): Generation) -> PathBuf {
    folder.join(format!("s{stream}-{generation}-won"))
}

fn place_of_win(id: SlotId) -> u64 {
    id.slot % SPARE_SLOTS * 8
}

/// Never zero, as a part of the file is that has not been written.
fn win(id: SlotId) -> [u8; 8] {
    id.slot.wrapping_add(1).to_le_bytes()
}

/// The files of one generation, each open from its first use on.
#[derive(Default)]
struct Open {
    newest: u64,
    /// Each with its length.
    spares: [Option<(File, usize)>; SPARE_SLOTS as usize],
    wins: Option<File>,
}

impl Open {
    /// The slot's key, a newline, and its bytes. Truncating the file first would have ext4 flush it when it is closed.
    fn keep(&mut self, folder: &Path, id: SlotId, object: &[u8]) -> io::Result<()> {
        let (place, key) = (&mut self.spares[(id.slot % SPARE_SLOTS) as usize], id.key() + "\n");
        self.newest = id.slot;
        let (file, old_length) = match place.take() {
            Some(known) => known,
            None => (create(folder, &file(folder, (id.stream, id.generation), id.slot))?, usize::MAX),
        };
        file.write_all_at(key.as_bytes(), 0)?;
        file.write_all_at(object, key.len() as u64)?;
        let length = key.len() + object.len();
        if length < old_length {
            file.set_len(length as u64)?;
        }
        *place = Some((file, length));
        Ok(())
    }

    fn note_won(&mut self, folder: &Path, id: SlotId) -> io::Result<()> {
        let open = || create(folder, &file_of_wins(folder, (id.stream, id.generation)));
        let file = self.wins.take().map_or_else(open, Ok)?;
        self.wins.insert(file).write_all_at(&win(id), place_of_win(id))
    }
}

fn create(folder: &Path, path: &Path) -> io::Result<File> {
    let open = || File::options().write(true).create(true).truncate(false).open(path);
    open().or_else(|_| fs::create_dir_all(folder).and_then(|()| open()))
}

fn work(folder: &Path, queue: Receiver<Job>) {
    let (mut open, mut has_failed) = (HashMap::<Generation, Open>::new(), false);
    for job in queue {
        match &job {
            Job::Keep { id, object, .. } => {
                if let Err(error) =
                    open.entry((id.stream, id.generation)).or_default().keep(folder, *id, object)
                    && !std::mem::replace(&mut has_failed, true)
                {
                    tracing::warn!(%error, dir = %folder.display(), "cannot keep a spare of a slot");
                }
            }
            // Without the note, the spare only cannot prove a loss.
            Job::Won { id, .. } => {
                _ = open.get_mut(&(id.stream, id.generation)).map(|it| it.note_won(folder, *id))
            }
            Job::Release(generation, end) if open.get(generation).is_some_and(|it| it.newest < *end) => {
                open.remove(generation);
                (0..SPARE_SLOTS).for_each(|slot| _ = fs::remove_file(file(folder, *generation, slot)));
                _ = fs::remove_file(file_of_wins(folder, *generation));
            }
            Job::Release(..) => {}
        }
    }
}

fn read(path: &Path) -> Option<(SlotId, Bytes)> {
    let bytes = Bytes::from(fs::read(path).ok()?);
    let end = bytes.iter().position(|&byte| byte == b'\n')?;
    Some((SlotId::parse(str::from_utf8(&bytes[..end]).ok()?)?, bytes.slice(end + 1..)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_next_process_finds_the_last_slots_of_each_generation_that_was_not_released() {
        let dir = tempfile::tempdir().unwrap();
        let (spares, stream) = (SpareFiles::open(dir.path()), StreamId(1));
        let spare = |generation, slot| {
            (SlotId { stream, generation, slot }, vec![b'\n'; slot as usize * 37 % 99].into())
        };
        let keep = |(id, object)| spares.keep(id, object);
        keep(spare(1, 0));
        spares.release((stream, 1), 1);
        for slot in 1..30 {
            spares.release((stream, 2), slot - 1);
            keep(spare(2, slot));
            spares.note_won(spare(2, slot - 1).0).await;
        }
        let next = SpareFiles::open(dir.path());
        assert_eq!([19, 20, 28, 29].map(|slot| next.had_won(spare(2, slot).0)), [false, true, true, false]);
        let mut left = next.left();
        left.sort_by_key(|(id, _)| id.slot);
        assert_eq!(left, Vec::from_iter((30 - SPARE_SLOTS..30).map(|slot| spare(2, slot))));
        next.discard_left();
        assert_eq!(SpareFiles::open(dir.path()).left(), []);
    }
}
