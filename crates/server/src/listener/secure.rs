//! A connection's TLS, shared between HTTP and the watch for a client that has gone.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use super::socket::{FIRST_BYTES, Socket};

pub(super) struct Session {
    tls: TlsStream<Socket>,
    /// How many bytes of the next answer have gone out already.
    ahead: usize,
}

impl Session {
    /// Sends the next of [`FIRST_BYTES`] in a record of its own. No earlier answer may still be going out.
    pub fn send_ahead(&mut self) -> bool {
        let context = &mut Context::from_waker(Waker::noop());
        let byte = &FIRST_BYTES[self.ahead..][..1];
        let is_sent = matches!(Pin::new(&mut self.tls).poll_write(context, byte), Poll::Ready(Ok(1)));
        self.ahead += usize::from(is_sent);
        is_sent
    }

    /// Ready with true once the client has ended its side of the session, and with false while something that it sent is unread.
    pub fn poll_has_ended(&mut self, context: &mut Context<'_>) -> Poll<bool> {
        Pin::new(&mut self.tls).poll_fill_buf(context).map(|read| matches!(read, Ok([]) | Err(_)))
    }
}

/// What HTTP reads and writes.
pub(super) struct Secure(pub Arc<Mutex<Session>>);

impl Secure {
    pub fn new(tls: TlsStream<Socket>) -> Self {
        Self(Arc::new(Mutex::new(Session { tls, ahead: 0 })))
    }
}

impl AsyncRead for Secure {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let tls = &mut self.0.lock().tls;
        let connection = tls.get_ref().0.0.clone();
        connection.read(into, |into| Pin::new(tls).poll_read(context, into))
    }
}

impl AsyncWrite for Secure {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut session = self.0.lock();
        if let sent @ 1.. = std::mem::take(&mut session.ahead) {
            return Poll::Ready(Ok(sent));
        }
        Pin::new(&mut session.tls).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().tls).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().tls).poll_shutdown(context)
    }
}
