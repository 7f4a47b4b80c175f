//! The thread that writes a group's log. Whatever queues up during one sync shares the next.

use std::io;
use std::path::Path;
use std::sync::mpsc;

use bytes::Bytes;
use openraft::storage::IOFlushed;
use tokio::sync::watch;

use super::extent::Extent;
use super::record::{self, Head};
use super::stamp::Stamp;
use super::{Appender, FileId, Position};
use crate::body::Body;
use crate::metrics::METRICS;
use crate::raft::Types;

struct Job {
    pieces: Vec<(FileId, Vec<Bytes>)>,
    end: Position,
    done: Option<IOFlushed<Types>>,
}

/// The queue has no bound of its own: it holds what the log holds in memory anyway.
pub struct LogWriter {
    /// Known by the time that anything is logged.
    pub stamp: Option<Stamp>,
    tail: Position,
    pending: Vec<(FileId, Vec<Bytes>)>,
    jobs: mpsc::Sender<Job>,
}

impl LogWriter {
    /// Starts writing at the beginning of `file`. The channel tells how far the log is durable.
    pub fn start(
        dir: &Path,
        stamp: Option<Stamp>,
        file: FileId,
    ) -> io::Result<(Self, watch::Receiver<Position>)> {
        let tail = Position::start_of(file);
        let (jobs, queue) = mpsc::channel();
        let (progress, synced) = watch::channel(tail);
        let dir = dir.to_owned();
        std::thread::Builder::new().name("store-log".into()).spawn(move || {
            if let Err(error) = work(Appender::waiting_for_room(&dir), &queue, &progress) {
                // After a failed write or sync nothing is known about the file's contents.
                crate::halt(format_args!("cannot write the log in {}: {error}", dir.display()));
            }
        })?;
        Ok((Self { stamp, tail, pending: Vec::new(), jobs }, synced))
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

    pub fn submit(&mut self, done: Option<IOFlushed<Types>>) {
        let job = Job { pieces: std::mem::take(&mut self.pending), end: self.tail, done };
        self.jobs.send(job).expect("the writer outlives its handle");
    }
}

fn work(
    mut files: Appender,
    queue: &mpsc::Receiver<Job>,
    synced: &watch::Sender<Position>,
) -> io::Result<()> {
    while let Ok(first) = queue.recv() {
        let jobs: Vec<Job> = [first].into_iter().chain(queue.try_iter()).collect();
        for (file, pieces) in jobs.iter().flat_map(|job| &job.pieces) {
            files.append(*file, pieces)?;
        }
        files.sync()?;
        METRICS.syncs.inc();
        synced.send_replace(jobs.last().expect("holds the first job").end);
        jobs.into_iter().filter_map(|job| job.done).for_each(|done| done.io_completed(Ok(())));
    }
    Ok(())
}
