//! Gets of the catalog's log from `windlass store`, in one round trip and without HTTP.
//!
//! A leader may answer a get only if another replica, asked after the get began, has voted for nobody newer.
//! For an S3 request the leader does that asking, which is a second round trip. Here the client keeps a channel
//! to each replica of the catalog's group, and asks both at once. Whatever this cannot settle is handed back,
//! to be sent as an S3 request, so it has no errors of its own and needs nothing of an older store.

mod channels;
mod rounds;
pub mod wire;

use std::ops::Range;
use std::sync::OnceLock;

use tokio::sync::{mpsc, oneshot};

use self::channels::Channels;
pub(super) use self::channels::Dialer;
use self::rounds::Rounds;
use self::wire::{Answer, Get};
use crate::{BackendError, Object};

/// Further callers wait for a place.
const MAX_QUEUED_GETS: usize = 1024;

/// A get, and where its answer goes.
type Asked = (Get, oneshot::Sender<Answer>);

pub(super) struct Lookups {
    dialer: Dialer,
    queue: OnceLock<mpsc::Sender<Asked>>,
}

impl Lookups {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, queue: OnceLock::new() }
    }

    /// Starts the one task that serves all channels. Gets that are made in one poll reach it as one batch.
    #[allow(clippy::disallowed_methods, reason = "the simulation has a backend of its own")]
    pub fn take_up_offer(&self) {
        self.queue.get_or_init(|| {
            let (queue, asked) = mpsc::channel(MAX_QUEUED_GETS);
            tokio::spawn(Rounds::new(Channels::new(self.dialer.clone())).run(asked));
            queue
        });
    }

    /// `None` if the get is to be made as an S3 request.
    pub async fn get(&self, key: &str, range: Option<Range<u64>>) -> Option<Result<Object, BackendError>> {
        let queue = self.queue.get()?;
        let (answer, answered) = oneshot::channel();
        queue.send((Get { key: key.to_owned(), range }, answer)).await.ok()?;
        match answered.await.ok()? {
            Answer::Missing => Some(Err(BackendError::NotFound)),
            Answer::Found { body, version, modified } => Some(Ok(Object { body, version, modified })),
            Answer::Declined => None,
        }
    }
}
