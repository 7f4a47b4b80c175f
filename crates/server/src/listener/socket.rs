//! A connection's bytes, and what the kernel knows about its other end.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use nix::libc;
use rustix::net::sockopt::set_socket_linger;
use rustix::net::{SendFlags, send};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use windlass_base::EventLoop;

use super::Connection;

/// Every answer of HTTP/1 begins with this.
pub(super) const FIRST_BYTES: &[u8] = b"HTTP/1.";
/// No client gives up this soon after its request.
pub(super) const AT_ONCE: Duration = Duration::from_millis(100);
const ESTABLISHED: u8 = 1;
const CLOSE_WAIT: u8 = 8;

/// The client's end of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Peer {
    Open,
    /// It sends no more. Only a byte sent to it can tell whether it still reads.
    Finished {
        has_taken_all: bool,
        /// At most how long it has waited: from the last byte that it was sent to its last packet, which is its close.
        unanswered: Duration,
        /// From its last byte to that packet. That is too short under TLS, where the close is itself a byte.
        lingered: Duration,
        closed: Instant,
    },
    Gone,
}

pub(super) struct Stream {
    tcp: TcpStream,
    served_by: EventLoop,
    /// Since when the client has not been taking what is sent to it.
    pub blocked_since: Option<Instant>,
    pub sent_bytes: u64,
    /// How many bytes of the next answer have gone out already.
    ahead: usize,
    resets: bool,
    last_read: Option<Instant>,
    /// Since when bytes of this request have lain unread for more than a moment. The rest of it may have been waiting
    /// behind them, so its last byte does not tell when the client sent that.
    pub kept_waiting: Option<Instant>,
}

impl Stream {
    pub fn new(tcp: TcpStream) -> Self {
        let served_by = EventLoop::current();
        Self {
            tcp,
            served_by,
            blocked_since: None,
            sent_bytes: 0,
            ahead: 0,
            resets: false,
            last_read: None,
            kept_waiting: None,
        }
    }

    /// See [`EventLoop::hand_over`].
    pub fn follow_task(&mut self) {
        self.served_by.hand_over(&mut self.tcp);
    }

    fn info(&self) -> Option<libc::tcp_info> {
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
        (status == 0).then_some(info)
    }

    pub fn peer(&self) -> Peer {
        let Some(info) = self.info() else { return Peer::Open };
        let to_close = |ago: u32| Duration::from_millis(ago.saturating_sub(info.tcpi_last_ack_recv).into());
        match info.tcpi_state {
            CLOSE_WAIT => Peer::Finished {
                has_taken_all: info.tcpi_unacked == 0,
                unanswered: to_close(info.tcpi_last_data_sent),
                lingered: to_close(info.tcpi_last_data_recv),
                closed: before(Instant::now(), info.tcpi_last_ack_recv),
            },
            ESTABLISHED => Peer::Open,
            _ => Peer::Gone,
        }
    }

    /// Only a read after a pause asks the kernel anything.
    fn poll_read(&mut self, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        ready!(self.tcp.poll_read_ready(context))?;
        let (now, filled) = (Instant::now(), into.filled().len());
        let has_paused = self.last_read.replace(now).is_none_or(|last| now - last > AT_ONCE);
        let info = has_paused.then(|| self.info()).flatten().filter(|it| it.tcpi_state == ESTABLISHED);
        ready!(Pin::new(&mut self.tcp).poll_read(context, into))?;
        let arrived =
            info.filter(|_| into.filled().len() > filled).map(|it| before(now, it.tcpi_last_data_recv));
        self.kept_waiting = self.kept_waiting.or(arrived.filter(|&it| now - it > AT_ONCE));
        Poll::Ready(Ok(()))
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
        sent.map_ok(|bytes| {
            self.sent_bytes += bytes as u64;
            bytes
        })
    }
}

fn before(now: Instant, millis: u32) -> Instant {
    now.checked_sub(Duration::from_millis(millis.into())).unwrap_or(now)
}

/// What HTTP and TLS read and write.
pub(super) struct Socket(pub Arc<Connection>);

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.read(into, |into| self.0.stream.lock().poll_read(context, into))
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
