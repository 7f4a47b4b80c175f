//! What becomes of a store's offer of keyed TLS when the trial fails. Only Linux has a second loopback address.
#![cfg(target_os = "linux")]

use clap::Parser;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use windlass_blob::s3::{S3, S3Args};
use windlass_blob::{Backend, BackendError};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    store: S3Args,
}

/// Whether anything but a probe goes in clear to an endpoint that offers keyed TLS, and then meets it with `reply`.
async fn asks_in_clear(reply: &'static [u8]) -> bool {
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let flags = ["test", "--store", &url, "--store-access-key", "access", "--store-secret-key", "secret"];
    let store = S3::new(&Flags::parse_from(flags).store).unwrap();
    let serve = async {
        loop {
            let (mut link, mut request) = (listener.accept().await.unwrap().0, Vec::with_capacity(1 << 16));
            link.read_buf(&mut request).await.unwrap();
            let offer = b"HTTP/1.1 200 OK\r\nx-windlass-keyed: 1\r\nconnection: close\r\n\r\n";
            match request.first() {
                Some(b'H') => link.write_all(offer).await.unwrap(),
                Some(b'G') => return,
                _ => link.write_all(reply).await.unwrap(),
            }
        }
    };
    let ask = async {
        for _ in 0..5 {
            assert!(matches!(store.list("", None).await, Err(BackendError::Unavailable(_))));
        }
    };
    tokio::select! { () = serve => true, () = ask => false }
}

#[tokio::test]
async fn only_an_answer_shows_that_a_link_cannot_be_encrypted() {
    assert!(!asks_in_clear(b"").await);
    assert!(asks_in_clear(b"HTTP/1.1 400 Bad Request\r\n\r\n").await);
}
