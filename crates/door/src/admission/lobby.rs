//! Writes whose bodies have not been read.
//!
//! Reading a body that must then wait costs fresh memory, and by its turn it has left the cache. A thousand that
//! arrive at once would also hold up every other request. So bodies stay in their sockets until few are ahead of them.

use std::collections::BTreeMap;

use tokio::sync::oneshot;

/// One database's.
#[derive(Default)]
pub(super) struct Lobby {
    /// By their order of arrival, each with the bytes that it declared.
    unread: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
    pub unread_bytes: usize,
    /// Of the bodies that have just been let in.
    pub reading_bytes: usize,
}

impl Lobby {
    pub fn len(&self) -> usize {
        self.unread.len()
    }

    pub fn push(&mut self, number: u64, bytes: usize) -> oneshot::Receiver<()> {
        let (wake, woken) = oneshot::channel();
        self.unread.insert(number, (bytes, wake));
        self.unread_bytes += bytes;
        woken
    }

    /// Lets bodies in until `room` bytes are being read.
    pub fn let_in(&mut self, room: usize) {
        while self.reading_bytes < room
            && let Some((_, (bytes, wake))) = self.unread.pop_first()
        {
            self.unread_bytes -= bytes;
            self.reading_bytes += bytes;
            let _ = wake.send(());
        }
    }

    /// Forgets a body, whether or not it has been let in.
    pub fn leave(&mut self, number: u64, bytes: usize) {
        match self.unread.remove(&number) {
            Some(_) => self.unread_bytes -= bytes,
            None => self.reading_bytes -= bytes,
        }
    }
}
