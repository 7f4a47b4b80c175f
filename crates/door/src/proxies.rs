//! A client's own address, behind the proxies that the operator has named.
//!
//! One that passes connections on whole sends HAProxy's PROXY header first. One that speaks HTTP adds to `X-Forwarded-For`.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use http::HeaderMap;
pub use ipnet::IpNet;
use parking_lot::Mutex;
use ppp::{HeaderResult, PartialResult, v1, v2};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

/// A proxy sends its header as it connects, so a connection that is silent for this long has none.
const HEADER_PATIENCE: Duration = Duration::from_secs(2);
const MAX_HEADER_BYTES: usize = 4096;
/// Nothing wakes a reader who has only peeked at half a header.
const PEEK_EVERY: Duration = Duration::from_millis(10);

/// A proxy that sends headers does so with its health checks too, which come more often than this.
const LATELY: Duration = Duration::from_secs(60);

/// When this process last took a header, at any of its ports.
static LAST_HEADER: Mutex<Option<Instant>> = Mutex::new(None);

#[derive(Clone, Default)]
pub struct Proxies(pub Vec<IpNet>);

impl Proxies {
    /// Reads an address, or a network such as `10.0.0.0/8`.
    pub fn parse(text: &str) -> Result<IpNet, &'static str> {
        let network = text.trim().parse().or_else(|_| text.trim().parse::<IpAddr>().map(IpNet::from));
        network.map_err(|_| "expected an address, or a network such as 10.0.0.0/8")
    }

    pub fn include(&self, peer: SocketAddr) -> bool {
        self.0.iter().any(|network| network.contains(&peer.ip().to_canonical()))
    }

    /// Who sent a request that came from `peer`. Each proxy adds to the end of the list, and a client may have begun it with anything.
    pub fn client_of(&self, peer: SocketAddr, headers: &HeaderMap) -> SocketAddr {
        if !self.include(peer) {
            return peer;
        }
        let lists = headers.get_all("x-forwarded-for").into_iter();
        let hops = lists.flat_map(|it| it.as_bytes().split(|&byte| byte == b',')).rev().map_while(|hop| {
            let hop = str::from_utf8(hop).ok()?.trim();
            hop.parse().or_else(|_| hop.parse().map(|ip| SocketAddr::new(ip, 0))).ok()
        });
        let mut client = peer;
        for hop in hops {
            client = hop;
            if !self.include(hop) {
                break;
            }
        }
        client
    }

    /// Takes the PROXY header off a named proxy's connection, if it has one, and gives the client.
    pub async fn read_header(
        mut stream: TcpStream,
        proxy: SocketAddr,
    ) -> io::Result<(TcpStream, SocketAddr)> {
        let mut start = vec![0; MAX_HEADER_BYTES];
        let peeked = timeout(HEADER_PATIENCE, async {
            loop {
                let length = stream.peek(&mut start).await?;
                match header(&start[..length]) {
                    Some(found) => return io::Result::Ok(found),
                    None => sleep(PEEK_EVERY).await,
                }
            }
        });
        let (length, client) = peeked.await.unwrap_or(Ok((0, None)))?;
        stream.read_exact(&mut start[..length]).await?;
        if length > 0 {
            *LAST_HEADER.lock() = Some(Instant::now());
        }
        Ok((stream, client.unwrap_or(proxy)))
    }

    /// Whether any has sent a PROXY header in the last minute.
    pub fn send_headers() -> bool {
        LAST_HEADER.lock().is_some_and(|it| it.elapsed() < LATELY)
    }
}

/// Its length, which is zero if there is none, and the client that it names. `None` if more bytes are needed to tell.
pub(crate) fn header(start: &[u8]) -> Option<(usize, Option<SocketAddr>)> {
    let begins =
        |prefix: &[u8]| !start.is_empty() && start.iter().zip(prefix).all(|(one, other)| one == other);
    if !begins(v1::PROTOCOL_PREFIX.as_bytes()) && !begins(v2::PROTOCOL_PREFIX) {
        return Some((0, None));
    }
    Some(match HeaderResult::parse(start) {
        HeaderResult::V1(Ok(header)) => match header.addresses {
            v1::Addresses::Tcp4(it) => {
                (header.header.len(), Some((it.source_address, it.source_port).into()))
            }
            v1::Addresses::Tcp6(it) => {
                (header.header.len(), Some((it.source_address, it.source_port).into()))
            }
            v1::Addresses::Unknown => (header.header.len(), None),
        },
        HeaderResult::V2(Ok(header)) => match (header.command, header.addresses) {
            (v2::Command::Proxy, v2::Addresses::IPv4(it)) => {
                (header.len(), Some((it.source_address, it.source_port).into()))
            }
            (v2::Command::Proxy, v2::Addresses::IPv6(it)) => {
                (header.len(), Some((it.source_address, it.source_port).into()))
            }
            _ => (header.len(), None),
        },
        partial if partial.is_incomplete() => return None,
        _ => (0, None),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const V1: &[u8] = b"PROXY TCP4 203.0.113.7 10.0.0.1 258 8181\r\n";
    const V2: &[u8] = b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xcb\0\x71\x07\x0a\0\0\x01\x01\x02\x1f\xf5";

    #[test]
    fn only_what_named_proxies_have_added_is_believed() {
        let proxies = Proxies(["10.0.0.0/8", " ::1"].map(|it| Proxies::parse(it).unwrap()).into());
        for (peer, lists, client) in [
            ("192.0.2.1:5", &["203.0.113.7"][..], "192.0.2.1"),
            ("10.0.0.1:5", &[], "10.0.0.1"),
            ("10.0.0.1:5", &["198.51.100.1, 203.0.113.7"], "203.0.113.7"),
            ("[::ffff:10.0.0.1]:5", &["198.51.100.1", "203.0.113.7:80, 10.1.1.1"], "203.0.113.7"),
            ("[::1]:5", &["\"},[2001:db8::1]:80"], "2001:db8::1"),
            ("10.0.0.1:5", &["203.0.113.7, unknown"], "10.0.0.1"),
        ] {
            let named = |list: &&str| ("x-forwarded-for".parse().unwrap(), list.parse().unwrap());
            let headers = HeaderMap::from_iter(lists.iter().map(named));
            assert_eq!(proxies.client_of(peer.parse().unwrap(), &headers).ip().to_string(), client);
        }
    }

    #[test]
    fn a_header_is_told_from_a_request_and_no_damaged_one_panics() {
        for whole in [V1, V2] {
            let client = "203.0.113.7:258".parse().ok();
            assert_eq!(header(&[whole, b"\x16\x03\x01\xff\r\n"].concat()), Some((whole.len(), client)));
            for at in 1..whole.len() {
                assert!(header(&whole[..at]).is_none_or(|it| it == (0, None)), "{at}");
                for byte in [0, b' ', b'\r', b'9', 0xc3, 0xff] {
                    let damaged = [&whole[..at], &[byte], &whole[at + 1..]].concat();
                    assert!(header(&damaged).is_none_or(|it| it.0 <= damaged.len()));
                }
            }
        }
        for request in [&b"POST / HTTP/1.1"[..], b"PRI * HTTP/2.0", b"\0\0\0\x08\x04\xd2\x16\x2f", b""] {
            assert_eq!(header(request), Some((0, None)));
        }
    }
}
