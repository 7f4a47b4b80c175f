//! Connections that peers opened.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::BufReader;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::frame::{Frame, QUEUE_FRAMES, READ_BYTES};
use super::handshake::accept;
use super::socket::Socket;
use super::{CONNECT_TIMEOUT, Endpoint};
use crate::services::stopped;
use crate::{CallError, Service};

/// The pause after a failed accept, which mostly means that the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(super) async fn listen(endpoint: Arc<Endpoint>, listener: TcpListener) {
    let open = endpoint.env.metrics().gauge("peer_connections_in", "Open connections from peers");
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                let (shared, open, socket) = (endpoint.clone(), open.clone(), Socket::new(socket));
                endpoint.env.spawn(async move {
                    open.inc();
                    if let Err(error) = serve(&shared, socket).await {
                        shared.complaints.note(&from.ip().to_string(), &error);
                    }
                    open.dec();
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer's connection");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn serve(endpoint: &Arc<Endpoint>, socket: Socket) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(timeout(CONNECT_TIMEOUT, accept(endpoint, socket)).await??);
    let (replies, mut queue) = mpsc::channel(QUEUE_FRAMES);
    let read = async {
        let mut reader = BufReader::with_capacity(READ_BYTES, reader);
        loop {
            let request = Frame::read(&mut reader).await?;
            // The handler's own scope ends it, so a second watch on ours would only cost.
            endpoint.env.detach(answer(endpoint.clone(), request, replies.clone()));
        }
    };
    let write = async {
        let (mut frames, mut buffer) = (Vec::new(), Vec::new());
        while queue.recv_many(&mut frames, QUEUE_FRAMES).await > 0 {
            Frame::write_all(&mut writer, &mut frames, &mut buffer).await?;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = write => ended,
        ended = read => ended,
    }
}

async fn answer(endpoint: Arc<Endpoint>, request: Frame, replies: mpsc::Sender<Frame>) {
    let outcome = async {
        let service = Service::ALL.get(usize::from(request.code));
        let service = service.ok_or_else(|| CallError::NotSent("it does not know the service".into()))?;
        let (env, handler) = endpoint.services.handler(*service)?;
        env.run(handler.handle(request.body)).await.ok_or_else(stopped)
    };
    let _ = replies.send(Frame::reply(request.call, outcome.await)).await;
}
