//! Connections that peers opened.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::BufReader;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::coop::consume_budget;
use tokio::time::{sleep, timeout};

use super::frame::{Frame, QUEUE_FRAMES, READ_BYTES};
use super::handshake::accept;
use super::socket::Socket;
use super::{CONNECT_TIMEOUT, Endpoint};
use crate::{CallError, Caller, Service};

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
    // It holds one reply at most for each request that has been read.
    let (replies, mut queue) = mpsc::unbounded_channel();
    let read = async {
        let mut reader = BufReader::with_capacity(READ_BYTES, reader);
        loop {
            let request = Frame::read(&mut reader).await?;
            let caller = Caller::remote(request.call, replies.clone());
            match Service::ALL.get(usize::from(request.code)) {
                Some(&service) => endpoint.services.begin(service, request.body, caller),
                None => caller.end(Err(CallError::NotSent("it does not know the service".into()))),
            }
            // One read may bring thousands of small requests.
            consume_budget().await;
        }
    };
    let write = async {
        let (mut outcomes, mut frames, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        while queue.recv_many(&mut outcomes, QUEUE_FRAMES).await > 0 {
            frames.extend(outcomes.drain(..).map(|(call, outcome)| Frame::reply(call, outcome)));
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
