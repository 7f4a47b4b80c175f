//! The PROXY header, and `X-Forwarded-For`.
#![no_main]

#[path = "../../crates/door/src/proxies.rs"]
mod proxies;

use http::{HeaderMap, HeaderValue};
use proxies::{Proxies, header};

const SEEDS: [&[u8]; 4] = [
    b"PROXY TCP4 203.0.113.7 10.0.0.1 258 8181\r\nGET",
    b"PROXY TCP6 2001:db8::1 ::1 258 8181\r\n",
    b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xcb\0\x71\x07\x0a\0\0\x01\x01\x02\x1f\xf5",
    b"198.51.100.1, [2001:db8::1]:80, 10.1.1.1",
];

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(SEEDS), |input: &[u8]| {
    if let Some(found @ (1.., _)) = header(input) {
        assert_eq!(header(&input[..found.0]), Some(found), "what follows a header is no part of it");
    }
    // A client begins the list with anything, and the proxy adds its address.
    let Ok(list) = HeaderValue::from_bytes(&[input, b", 203.0.113.7"].concat()) else { return };
    let (proxies, peer) = (Proxies(vec![Proxies::parse("10.0.0.0/8").unwrap()]), "10.0.0.1:5".parse().unwrap());
    let client = |list| proxies.client_of(peer, &HeaderMap::from_iter([("x-forwarded-for".parse().unwrap(), list)]));
    assert_eq!(client(list).ip().to_string(), "203.0.113.7");
    client(HeaderValue::from_bytes(input).unwrap());
});
