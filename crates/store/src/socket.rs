//! A TCP stream that can be handed to another runtime from under whatever has been wrapped around it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};

/// Has its readiness watched by the runtime that uses it. Otherwise each read would still wait for the thread
/// that accepted the connection.
pub struct Socket {
    tcp: Option<TcpStream>,
    home: Id,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp: Some(tcp), home: Handle::current().id() }
    }

    fn tcp(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let here = Handle::current().id();
        if let Some(tcp) = self.tcp.take_if(|_| self.home != here) {
            (self.tcp, self.home) = (Some(TcpStream::from_std(tcp.into_std()?)?), here);
        }
        self.tcp.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.tcp()?.poll_read(cx, buf)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.tcp()?.poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.tcp()?.poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tcp()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.tcp()?.poll_shutdown(cx)
    }
}
