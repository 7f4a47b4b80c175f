//! The node's side of clients' TLS handshakes, whose signatures are dear.
//!
//! A fleet that connects all at once asks for more than can be made before its devices give up. In the order of arrival, each
//! would be for a client that has left and will come again. So the newest goes first, none is made for a client that has
//! closed, and they are made beside the event loops, which go on serving those that are through.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::server::TlsStream;

/// Those of one port.
pub struct Handshakes {
    config: Arc<ServerConfig>,
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    /// By arrival. Each is a connection, so there are no more than the node has room for.
    waiting: BTreeMap<u64, Box<dyn FnOnce() + Send>>,
    arrivals: u64,
    free_threads: usize,
}

/// Takes its job back when it is dropped, so that a connection which the node closes is not held open here.
struct Place<'a>(&'a Mutex<Queue>, u64);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let _job = self.0.lock().waiting.remove(&self.1);
    }
}

impl Handshakes {
    /// They take up to half of the node's `cores`.
    pub fn new(config: ServerConfig, cores: usize) -> Self {
        let queue = Queue { free_threads: cores.div_ceil(2), ..Queue::default() };
        Self { config: Arc::new(config), queue: Arc::new(Mutex::new(queue)) }
    }

    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
        &self,
        socket: S,
        has_left: impl FnOnce() -> bool + Send + 'static,
    ) -> io::Result<TlsStream<S>> {
        let (hello, config) =
            (LazyConfigAcceptor::new(Acceptor::default(), socket).await?, self.config.clone());
        // It signs before it returns, and touches the socket only once it is polled.
        let signed = in_turn(&self.queue, move || (!has_left()).then(|| hello.into_stream(config))).await;
        signed.flatten().ok_or(io::ErrorKind::ConnectionAborted)?.await
    }
}

async fn in_turn<T: Send + 'static>(
    queue: &Arc<Mutex<Queue>>,
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (done, outcome) = oneshot::channel();
    let _place = {
        let mut locked = queue.lock();
        let number = locked.arrivals;
        locked.arrivals += 1;
        locked.waiting.insert(number, Box::new(move || drop(done.send(job()))));
        if locked.free_threads > 0 {
            locked.free_threads -= 1;
            let queue = queue.clone();
            spawn_blocking(move || work_off(&queue));
        }
        Place(queue, number)
    };
    outcome.await.ok()
}

fn work_off(queue: &Mutex<Queue>) {
    let newest = || {
        let mut queue = queue.lock();
        let job = queue.waiting.pop_last();
        queue.free_threads += usize::from(job.is_none());
        job
    };
    while let Some((_, job)) = newest() {
        // A panic ends one connection, as it would in that one's task.
        _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(job));
    }
}

#[tokio::test]
async fn the_newest_goes_first_and_one_that_was_dropped_never() {
    use futures::FutureExt;
    let queue = Arc::new(Mutex::new(Queue { free_threads: 1, ..Queue::default() }));
    let ((began, has_begun), (release, held)) = (oneshot::channel(), std::sync::mpsc::channel::<()>());
    let mut first = Box::pin(in_turn(&queue, move || (began.send(()), held.recv())));
    assert!((&mut first).now_or_never().is_none());
    has_begun.await.unwrap();
    let order = Arc::new(Mutex::new(Vec::new()));
    let mut later = Vec::from_iter((0..4).map(|number| {
        let order = order.clone();
        Box::pin(in_turn(&queue, move || order.lock().push(number)))
    }));
    later.iter_mut().for_each(|it| assert!(it.now_or_never().is_none()));
    drop((later.remove(2), release));
    futures::future::join_all(later).await;
    assert_eq!(*order.lock(), [3, 1, 0]);
}
