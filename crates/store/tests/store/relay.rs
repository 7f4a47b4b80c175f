//! Carries the traffic between store processes, so that a test can cut one off while clients still reach it.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::cluster::{Cluster, reserve_port};

/// Points `--peers` at relays. The returned channel names the process that is cut off, if any.
pub async fn interpose(cluster: &mut Cluster) -> watch::Sender<Option<usize>> {
    let cut = watch::Sender::new(None);
    for to in 0..cluster.processes.len() {
        let ((port, lock), target, cut) = (reserve_port(), cluster.address(to), cut.subscribe());
        let listener = TcpListener::bind(("127.0.0.1", port)).await.unwrap();
        cluster.peers = cluster.peers.replace(&target, &format!("127.0.0.1:{port}"));
        tokio::spawn(async move {
            let _lock = lock;
            while let Ok((inbound, _)) = listener.accept().await {
                tokio::spawn(relay(inbound, target.clone(), to, cut.clone()));
            }
        });
    }
    cut
}

async fn relay(
    mut inbound: TcpStream,
    target: String,
    to: usize,
    mut cut: watch::Receiver<Option<usize>>,
) -> io::Result<()> {
    // The preamble, a frame header, and the low byte of the dialing process's slot.
    let mut opening = [0; 17];
    inbound.read_exact(&mut opening).await?;
    let ends = [Some(usize::from(opening[16])), Some(to)];
    let mut outbound = TcpStream::connect(target).await?;
    inbound.set_nodelay(true).and(outbound.set_nodelay(true))?;
    outbound.write_all(&opening).await?;
    let mut copy = std::pin::pin!(copy_bidirectional(&mut inbound, &mut outbound));
    // Bytes are held, not dropped, so they arrive late when the cut heals, as they do over TCP.
    loop {
        let open = !ends.contains(&cut.borrow_and_update());
        tokio::select! {
            ended = &mut copy, if open => return ended.map(drop),
            changed = cut.changed() => changed.map_err(io::Error::other)?,
        }
    }
}
