//! The thread that writes a group's log. Whatever queues up during one sync shares the next.
//!
//! It is an event loop too. A follower reads its leader's entries and answers them there, so that they wake one thread
//! once.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use super::extent::Extent;
use super::memo::{MemoPad, Standing};
use super::record::{self, Head};
use super::stamp::Stamp;
use super::{Appender, FileId, Position};
use crate::body::Body;
use crate::metrics::METRICS;

struct Job {
    pieces: Vec<(FileId, Vec<Bytes>)>,
    end: Position,
    standing: Standing,
}

/// The queue has no bound of its own: it holds what the log holds in memory anyway.
pub struct LogWriter {
    /// Known by the time that anything is logged.
    pub stamp: Option<Stamp>,
    tail: Position,
    pending: Vec<(FileId, Vec<Bytes>)>,
    jobs: mpsc::UnboundedSender<Job>,
    pub thread: Handle,
}

impl LogWriter {
    /// Starts writing at the beginning of `file`. The channel tells how far the log is durable.
    pub fn start(
        dir: &Path,
        stamp: Option<Stamp>,
        file: FileId,
        memo: Arc<MemoPad>,
    ) -> io::Result<(Self, watch::Receiver<Position>)> {
        let tail = Position::start_of(file);
        let (jobs, queue) = mpsc::unbounded_channel();
        let (progress, synced) = watch::channel(tail);
        let runtime = super::patiently(|| tokio::runtime::Builder::new_current_thread().enable_io().build())?;
        let (dir, thread) = (dir.to_owned(), runtime.handle().clone());
        std::thread::Builder::new().name("store-log".into()).spawn(move || {
            if let Err(error) =
                runtime.block_on(work(Appender::waiting_for_room(&dir), queue, progress, &memo))
            {
                // After a failed write or sync nothing is known about the file's contents.
                crate::halt(format_args!("cannot write the log in {}: {error}", dir.display()));
            }
        })?;
        Ok((Self { stamp, tail, pending: Vec::new(), jobs, thread }, synced))
    }

    /// One that writes nothing, and where its work goes.
    #[cfg(test)]
    pub fn detached() -> (Self, impl Sized) {
        let ((jobs, queue), tail) = (mpsc::unbounded_channel(), Position::start_of(FileId::Log(1)));
        (Self { stamp: None, tail, pending: Vec::new(), jobs, thread: Handle::current() }, queue)
    }

    /// Gives a record its place. It is written after the next `submit`.
    pub fn push(&mut self, head: &Head, body: &Body) -> Extent {
        self.tail = self.tail.rolled();
        if let Some((head, body)) = self.stamp.filter(|_| self.tail.offset == 0).map(|it| it.record()) {
            self.place(&head, &body);
        }
        self.place(head, body)
    }

    fn place(&mut self, head: &Head, body: &Body) -> Extent {
        let at = self.tail;
        let (pieces, extent) = record::write(at, head, body);
        self.tail = extent.end();
        match self.pending.last_mut() {
            Some((file, pending)) if *file == at.file => pending.extend(pieces),
            _ => self.pending.push((at.file, pieces)),
        }
        extent
    }

    pub fn tail(&self) -> Position {
        self.tail
    }

    pub fn file(&self) -> FileId {
        self.tail.file
    }

    /// Sends further records to a new file.
    pub fn roll(&mut self) -> Position {
        self.tail = Position::start_of(self.tail.file.next());
        self.tail
    }

    /// `standing` is the replica's once these records are synced.
    pub fn submit(&mut self, standing: Standing) {
        if !self.pending.is_empty() {
            let job = Job { pieces: std::mem::take(&mut self.pending), end: self.tail, standing };
            self.jobs.send(job).expect("the writer outlives its handle");
        }
    }
}

async fn work(
    mut files: Appender,
    mut queue: mpsc::UnboundedReceiver<Job>,
    synced: watch::Sender<Position>,
    memo: &MemoPad,
) -> io::Result<()> {
    let mut jobs = Vec::new();
    while queue.recv_many(&mut jobs, usize::MAX).await > 0 {
        for (file, pieces) in jobs.iter().flat_map(|job| &job.pieces) {
            files.append(*file, pieces)?;
        }
        files.sync()?;
        METRICS.syncs.inc();
        let last = jobs.last().expect("it has received one");
        memo.note_sync(last.standing)?;
        synced.send_replace(last.end);
        jobs.clear();
    }
    Ok(())
}
