//! What one call between two nodes costs in CPU, beside a bare exchange on a socket:
//! `cargo run --release -p windlass-peer --example call_cost`.
//!
//! Each node is one thread, as in `windlass serve`. Calls are a millisecond apart, so every one wakes both threads.
//! The ways take turns, since the price of that drifts. Linux only: it reads `/proc`, and listens on 127.0.0.2.

#![allow(clippy::disallowed_methods, reason = "this measures the real machine")]

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use windlass_base::{ClusterId, Env, Level};
use windlass_peer::{Address, Network, Service, TcpConfig, TcpNetwork};

const TURNS: u32 = 30;
const CALLS_PER_TURN: u32 = 100;
const REPLY: [u8; 32] = [1; 32];

fn cpu_micros() -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let stats =
        threads.map(|thread| std::fs::read_to_string(thread.unwrap().path().join("schedstat")).unwrap());
    stats.map(|line| line.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e3).sum()
}

async fn node(host: &str) -> Arc<TcpNetwork> {
    let (env, listener) = (Env::system(), TcpListener::bind((host, 0)).await.unwrap());
    let advertise = listener.local_addr().unwrap().to_string().into();
    let network =
        TcpNetwork::start(&env, listener, TcpConfig { advertise, secret: "s".into(), certificates: None });
    network.identify(ClusterId(1), Level(1));
    network.serve(&env, Service::Write, Arc::new(|_| async { Bytes::from_static(&REPLY) }));
    network
}

/// Tells the addresses of a bare socket, of a node on this machine, and of one that seems to be on another.
#[tokio::main(flavor = "current_thread")]
async fn answer(bytes: usize, tell: oneshot::Sender<[Address; 3]>) {
    let bare = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (near, far) = (node("127.0.0.1").await, node("127.0.0.2").await);
    tell.send([bare.local_addr().unwrap().to_string().into(), near.address().clone(), far.address().clone()])
        .unwrap();
    let (mut socket, mut request) = (bare.accept().await.unwrap().0, vec![0; bytes + 1]);
    socket.set_nodelay(true).unwrap();
    // The spare byte lets a read come up short, which tells tokio that the socket is empty.
    let mut missing = bytes;
    while let Ok(read @ 1..) = socket.read(&mut request).await {
        missing -= read;
        if missing == 0 {
            socket.write_all(&REPLY).await.unwrap();
            missing = bytes;
        }
    }
    pending().await
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    for bytes in [200, 14_000, 100_000] {
        let (tell, told) = oneshot::channel();
        std::thread::spawn(move || answer(bytes, tell));
        let (addresses, caller, request) =
            (told.await.unwrap(), node("127.0.0.1").await, Bytes::from(vec![7; bytes]));
        let mut bare = TcpStream::connect(&*addresses[0]).await.unwrap();
        bare.set_nodelay(true).unwrap();
        // The last way makes no call, and so measures the pause between two.
        let mut spent = [0.0; 4];
        for way in (0..TURNS).flat_map(|_| 0..4) {
            let before = cpu_micros();
            for _ in 0..CALLS_PER_TURN {
                tokio::time::sleep(Duration::from_millis(1)).await;
                if way == 0 {
                    bare.write_all(&request).await.unwrap();
                    assert_eq!(bare.read(&mut [0; 2 * REPLY.len()]).await.unwrap(), REPLY.len());
                } else if let Some(address) = addresses.get(way) {
                    caller.call(address, Service::Write, request.clone()).await.unwrap();
                }
            }
            spent[way] += cpu_micros() - before;
        }
        let [bare, plain, encrypted] =
            [0, 1, 2].map(|way| (spent[way] - spent[3]) / f64::from(TURNS * CALLS_PER_TURN));
        println!("{bytes} bytes: bare {bare:.0} µs, a call {plain:.0} µs, encrypted {encrypted:.0} µs");
    }
}
