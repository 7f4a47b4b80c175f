//! A socket that is served by whichever event loop its task is on.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use windlass_base::EventLoop;

/// One task reads and writes it.
pub(super) struct Socket {
    pub tcp: TcpStream,
    served_by: EventLoop,
}

impl Socket {
    /// Call this where the socket was opened.
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp, served_by: EventLoop::current() }
    }

    fn here(self: Pin<&mut Self>) -> Pin<&mut TcpStream> {
        let Self { tcp, served_by } = self.get_mut();
        served_by.hand_over(tcp);
        Pin::new(tcp)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.here().poll_read(context, into)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.here().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.here().poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.here().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.here().poll_shutdown(context)
    }
}
