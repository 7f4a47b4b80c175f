//! The reading half of a connection, which can be watched for its end while TLS reads from it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

#[derive(Clone)]
pub(crate) struct Socket(Arc<OwnedReadHalf>);

impl Socket {
    pub fn new(half: OwnedReadHalf) -> Self {
        Self(Arc::new(half))
    }

    /// Resolves once the client has closed it, however much is unread. Only Linux tells.
    pub async fn closed(&self) {
        // No urgent data is listened for, so only the end wakes this.
        #[cfg(target_os = "linux")]
        if self.0.ready(tokio::io::Interest::PRIORITY).await.is_ok_and(|it| it.is_read_closed()) {
            return;
        }
        std::future::pending().await
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let stream: &TcpStream = (*self.0).as_ref();
        loop {
            ready!(stream.poll_read_ready(context))?;
            match stream.try_read_buf(into) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(drop)),
            }
        }
    }
}
