//! How two nodes prove to each other that they belong together. It never changes.
//!
//! Each side sends `magic (4) | level (2) | cluster (16) | nonce (16)`, and then an HMAC-SHA256, keyed by the
//! peer secret, of its role and both greetings. The caller's comes first.

use std::io;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use windlass_base::{ClusterId, Reader, Writer};

use super::{Endpoint, Stream};

const MAGIC: [u8; 4] = *b"WLPR";
const GREETING_BYTES: usize = 38;
const PROOF_BYTES: usize = 32;

/// Part of the proof, so that one side's cannot be played back as the other's.
#[derive(Clone, Copy)]
pub(super) enum Role {
    Caller = 0,
    Listener = 1,
}

/// Fails with [`io::ErrorKind::PermissionDenied`] if the other side is misconfigured.
pub(super) async fn shake(endpoint: &Endpoint, stream: &mut dyn Stream, role: Role) -> io::Result<()> {
    let &(cluster, level) = endpoint.identity.get().ok_or_else(|| io::Error::other("still starting"))?;
    let mut ours = MAGIC.to_vec();
    ours.put_u16(level.0);
    ours.put_u128(cluster.0);
    ours.put_u64(endpoint.env.random());
    ours.put_u64(endpoint.env.random());
    let theirs: [u8; GREETING_BYTES] = exchange(stream, &ours).await?;

    let mut reader = Reader::new(&theirs);
    let (Ok(MAGIC), Ok(_level), Ok(found)) = (reader.array(), reader.u16(), reader.u128()) else {
        return Err(denied("it is not a Windlass peer port, or only one side uses TLS".into()));
    };
    if ClusterId(found) != cluster {
        return Err(denied(format!("it belongs to cluster {}, not {cluster}", ClusterId(found))));
    }

    let proof = |role: Role, first: &[u8], second: &[u8]| {
        let mac = Hmac::<Sha256>::new_from_slice(endpoint.config.secret.as_bytes());
        mac.expect("HMAC takes any key").chain_update([role as u8]).chain_update(first).chain_update(second)
    };
    let show = proof(role, &ours, &theirs).finalize().into_bytes();
    let check = |other, shown: [u8; PROOF_BYTES]| {
        proof(other, &theirs, &ours)
            .verify_slice(&shown)
            .map_err(|_| denied("its peer secret differs".into()))
    };
    match role {
        Role::Caller => check(Role::Listener, exchange(stream, &show).await?),
        Role::Listener => {
            // Anybody can call, so a caller proves itself first. One that fails gets zeros: they tell it why,
            // and give it nothing to try guesses against.
            let checked = check(Role::Caller, receive(stream).await?);
            send(stream, if checked.is_ok() { &show } else { &[0; PROOF_BYTES] }).await?;
            checked
        }
    }
}

async fn exchange<const N: usize>(stream: &mut dyn Stream, ours: &[u8]) -> io::Result<[u8; N]> {
    send(stream, ours).await?;
    receive(stream).await
}

async fn send(stream: &mut dyn Stream, ours: &[u8]) -> io::Result<()> {
    stream.write_all(ours).await?;
    stream.flush().await
}

async fn receive<const N: usize>(stream: &mut dyn Stream) -> io::Result<[u8; N]> {
    let mut theirs = [0; N];
    stream.read_exact(&mut theirs).await?;
    Ok(theirs)
}

fn denied(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason)
}
