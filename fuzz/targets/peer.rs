//! The frames of a connection between nodes, and the failure detector's pings and their answers.
#![no_main]

#[path = "../../crates/cluster/src/config.rs"]
mod config;
#[path = "../../crates/cluster/src/detour.rs"]
mod detour;
#[path = "../../crates/peer/src/tcp/frame.rs"]
mod frame;
#[path = "../../crates/cluster/src/probe.rs"]
mod probe;

use std::sync::Arc;

use bytes::Bytes;
use config::ClusterConfig;
use windlass_base::Env;
use windlass_blob::{Bucket, MemoryBackend};
use windlass_fuzz::block_on;
use windlass_peer::{CallError, MAX_MESSAGE_BYTES, MemoryHub, Service};

async fn check(input: Bytes) {
    let mut stream = &input[..];
    while let Ok(frame) = frame::Frame::read(&mut stream).await {
        _ = frame.into_outcome();
    }

    let (env, hub) = (Env::seeded(0), MemoryHub::default());
    let (bucket, timing) = (
        Bucket::new(&env, Arc::new(MemoryBackend::default())),
        config::Timing(std::time::Duration::from_secs(1)),
    );
    let (prober, faulty) =
        (probe::Prober::start(&env, hub.network("a"), bucket, || true, timing), hub.network("b"));
    let answer = input.clone();
    faulty.serve(&env, Service::Probe, Arc::new(move |_| std::future::ready(answer.clone())));
    faulty.call(&"a".into(), Service::Probe, input).await.unwrap();
    prober.finds_member_at(&"b".into()).await;
    env.cancel();
    tokio::task::yield_now().await;
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| block_on(check(Bytes::copy_from_slice(input))));
