//! A connection's bytes, and what the kernel knows about its other end.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use nix::libc;
use rustix::net::sockopt::set_socket_linger;
use rustix::net::{SendFlags, send};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::Connection;

/// Every answer of HTTP/1 begins with this.
pub(super) const FIRST_BYTES: &[u8] = b"HTTP/1.";

/// The client's end of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Peer {
    Open,
    /// It sends no more. Only a byte sent to it can tell whether it still reads.
    Finished {
        has_taken_all: bool,
        /// At most how long it has waited: from the last byte that it was sent to its last packet, which is its close. Its own
        /// last byte would not do under TLS, where that is the close itself.
        unanswered: Duration,
        /// At least how long: from its last byte to that packet.
        lingered: Duration,
        /// Since that packet.
        ago: Duration,
    },
    Gone,
}

pub(super) struct Stream {
    tcp: TcpStream,
    /// Since when the client has not been taking what is sent to it.
    pub blocked_since: Option<Instant>,
    /// How many bytes of the next answer have gone out already.
    ahead: usize,
    resets: bool,
}

impl Stream {
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp, blocked_since: None, ahead: 0, resets: false }
    }

    pub fn peer(&self) -> Peer {
        const ESTABLISHED: u8 = 1;
        const CLOSE_WAIT: u8 = 8;
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the struct is all integers, and the kernel writes at most `length` bytes of it.
        let (status, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let into = (&raw mut info).cast();
            (
                libc::getsockopt(self.tcp.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, into, &mut length),
                info,
            )
        };
        let to_close = |ago: u32| Duration::from_millis(ago.saturating_sub(info.tcpi_last_ack_recv).into());
        match (status, info.tcpi_state) {
            (0, CLOSE_WAIT) => Peer::Finished {
                has_taken_all: info.tcpi_unacked == 0,
                unanswered: to_close(info.tcpi_last_data_sent),
                lingered: to_close(info.tcpi_last_data_recv),
                ago: Duration::from_millis(info.tcpi_last_ack_recv.into()),
            },
            (0, state) if state != ESTABLISHED => Peer::Gone,
            _ => Peer::Open,
        }
    }

    /// Sends the next of [`FIRST_BYTES`]. No earlier answer may still be going out.
    pub fn send_ahead(&mut self) -> bool {
        let is_sent = send(&self.tcp, &FIRST_BYTES[self.ahead..][..1], SendFlags::NOSIGNAL).is_ok();
        self.ahead += usize::from(is_sent);
        is_sent
    }

    /// Has the kernel say that there is something to read only once there are this many bytes, or no more will fit.
    pub fn wake_at(&self, bytes: libc::c_int) {
        let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
        // SAFETY: the kernel reads `length` bytes, which are those of an integer.
        unsafe { libc::setsockopt(self.tcp.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) };
    }

    /// Makes any end but an orderly shutdown a reset, even the death of this process.
    pub fn reset_unless_shut_down(&mut self) {
        self.resets = set_socket_linger(&self.tcp, Some(Duration::ZERO)).is_ok();
    }

    /// Ready once the client has closed its side, or while something that it sent is unread.
    pub fn poll_stir(&self, context: &mut Context<'_>) -> Poll<()> {
        self.tcp.poll_peek(context, &mut ReadBuf::new(&mut [0])).map(drop)
    }

    fn poll_send(
        &mut self,
        send: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let sent @ 1.. = std::mem::take(&mut self.ahead) {
            return Poll::Ready(Ok(sent));
        }
        let sent = send(Pin::new(&mut self.tcp));
        self.blocked_since = sent.is_pending().then(|| self.blocked_since.unwrap_or_else(Instant::now));
        sent
    }
}

/// What HTTP and TLS read and write.
pub(super) struct Socket(pub Arc<Connection>);

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.stream.lock().tcp).poll_read(context, into)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.stream.lock().poll_send(|tcp| tcp.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.0.stream.lock().poll_send(|tcp| match parts {
            // `send` takes a shorter way through the kernel than `writev`.
            [bytes] => tcp.poll_write(context, bytes),
            _ => tcp.poll_write_vectored(context, parts),
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut stream = self.0.stream.lock();
        if stream.resets {
            set_socket_linger(&stream.tcp, None)?;
        }
        Pin::new(&mut stream.tcp).poll_shutdown(context)
    }
}
