//! A connection's TLS, shared between HTTP and the watch for a client that has gone.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use super::socket::{FIRST_BYTE, Socket};

pub(super) struct Session {
    tls: TlsStream<Socket>,
    /// The first byte of the next answer has gone out already.
    is_ahead: bool,
}

impl Session {
    /// Sends [`FIRST_BYTE`] in a record of its own. No earlier answer may still be going out.
    pub fn send_ahead(&mut self) -> bool {
        let context = &mut Context::from_waker(Waker::noop());
        self.is_ahead = self.is_ahead
            || matches!(Pin::new(&mut self.tls).poll_write(context, FIRST_BYTE), Poll::Ready(Ok(1)));
        self.is_ahead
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
        Self(Arc::new(Mutex::new(Session { tls, is_ahead: false })))
    }
}

impl AsyncRead for Secure {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().tls).poll_read(context, into)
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
        if std::mem::take(&mut session.is_ahead) {
            return Poll::Ready(Ok(FIRST_BYTE.len()));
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
