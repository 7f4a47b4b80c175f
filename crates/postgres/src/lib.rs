//! PostgreSQL's protocol, as an adapter to the [`Door`].
//!
//! A connection passes through `startup`, which settles TLS and the token, and is then a `session`. That answers commands
//! such as `SET` and `BEGIN` itself, and hands queries to the SQL engine as they were written, unless they name something
//! that only PostgreSQL has, which `catalog` puts in the engine's words. `params` reads values, and `encode` writes them.

mod catalog;
mod command;
mod described;
mod encode;
mod error;
#[cfg(test)]
mod fuzzed;
mod lexer;
mod params;
mod presence;
mod room;
mod rows;
mod session;
mod settings;
mod socket;
mod startup;
mod types;
mod wire;

use std::net::SocketAddr;
use std::sync::Arc;

use rustls::ServerConfig;
use tokio::net::TcpStream;
use windlass_door::Door;
use windlass_door::handshakes::Handshakes;
use windlass_door::slots::Occupant;

use crate::described::Described;
use crate::presence::{Presence, Register};
use crate::room::Rooms;

/// As the access log names it.
const PROTOCOL: &str = "postgres";
/// Connections keep their statements for as long as they like, so they have this part of the memory for requests apart.
const MEMORY_SHARE: usize = 4;

/// What the connections of one node share.
pub struct Postgres {
    door: Arc<Door>,
    tls: Option<Handshakes>,
    register: Register,
    rooms: Rooms,
    described: Described,
}

impl Postgres {
    /// Without `tls`, only clients on this machine are let in.
    pub fn new(door: Arc<Door>, tls: Option<ServerConfig>) -> Arc<Self> {
        let tls = tls.map(|mut config| {
            config.alpn_protocols = vec![b"postgresql".to_vec()];
            Handshakes::new(config, door.env.parallelism())
        });
        catalog::load();
        let rooms = Rooms::new(door.bodies.budget.limit() / MEMORY_SHARE);
        let service = Arc::new(Self {
            door,
            tls,
            register: Register::default(),
            rooms,
            described: Described::default(),
        });
        let watched = service.clone();
        service.door.env.detach(async move { watched.register.end_revoked(&watched.door).await });
        service
    }

    /// What stands for a new connection among the node's others, and the task that serves it.
    pub fn converse(
        self: Arc<Self>,
        stream: TcpStream,
        client: SocketAddr,
    ) -> (Arc<dyn Occupant>, impl Future<Output = Result<(), String>>) {
        let presence = Arc::new(Presence::new());
        (presence.clone(), async move {
            startup::converse(&self, &presence, stream, client).await.map_err(|error| error.message)
        })
    }
}
