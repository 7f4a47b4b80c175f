//! Whether a port can be listened on.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::net::TcpSocket;

/// A process that has exited gives up its pid file a moment before its sockets.
const RELEASE_PATIENCE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(10);

/// Whether something listens on `address`.
///
/// The probe binds and does not listen. A child that another thread is starting holds a copy of every socket until
/// it has called `exec`, and a copy of a listening one would keep the port from its real user.
pub fn is_taken(address: SocketAddr) -> bool {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
    let bound = socket.and_then(|socket| socket.set_reuseaddr(true).and_then(|()| socket.bind(address)));
    bound.is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
}

pub(crate) fn wait_until_free(address: SocketAddr) -> Result<()> {
    let deadline = Instant::now() + RELEASE_PATIENCE;
    while is_taken(address) {
        ensure!(
            Instant::now() < deadline,
            "another program is using {address}: stop it, or give `up` another --port"
        );
        std::thread::sleep(POLL);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_port_is_waited_for_and_then_named() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        assert!(wait_until_free(address).unwrap_err().to_string().contains(&address.to_string()));
        std::thread::spawn(move || drop(listener));
        wait_until_free(address).unwrap();
    }
}
