//! The ports, folders, flags and secrets of each process that `up` starts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use crate::process::{FORK_VARIABLE, PID_FILE_VARIABLE};
use crate::{Cluster, Process, Role};

/// Every port of a cluster lies within this many of its first.
pub const PORTS: u16 = 1000;
pub const MAX_NODES: u16 = 400;
pub const MAX_STORES: u16 = 90;

const NODE_PEER_PORTS: u16 = 400;
const STORE_PORTS: u16 = 800;
/// They suffice for the first 90 nodes.
const PG_PORTS: std::ops::Range<u16> = 905..995;

/// A variable, which earlier releases pass over, and an offset, so that a copy of a node's settings gives another port.
pub const PG_OFFSET_VARIABLE: &str = "WINDLASS_PG_PORT_OFFSET";

/// Each shard fills a 64th of the cache as it is taken over, which a fork would fetch from its source.
const FORKS_CACHE: &str = "64MiB";

const TOKEN: &str = "WINDLASS_TOKEN";
const PEER_SECRET: &str = "WINDLASS_PEER_SECRET";
const STORE_SECRET: &str = "WINDLASS_STORE_REPLICA_SECRET";
const ACCESS_KEY: &str = "WINDLASS_STORE_ACCESS_KEY";
const SECRET_KEY: &str = "WINDLASS_STORE_SECRET_KEY";

/// Where the cluster keeps its data.
pub enum Storage {
    /// Store processes of its own, optionally slowed by `PUT_MS,GET_MS`.
    Bundled { processes: u16, latency: Option<String> },
    /// An existing S3 bucket.
    External { url: String, bucket: String, access_key: String, secret_key: String },
}

pub struct Layout {
    pub binary: PathBuf,
    /// Absolute, so that `argv` works from any folder.
    pub dir: PathBuf,
    pub port: u16,
    pub nodes: u16,
    /// These come after the other nodes.
    pub query_nodes: u16,
    pub storage: Storage,
    /// The processes of each role are dealt to this many zones in turn, if to any.
    pub zones: Option<u8>,
    /// Appended to every `windlass serve`.
    pub serve_flags: Vec<String>,
    /// Set for every `windlass serve`.
    pub serve_variables: Vec<(String, String)>,
}

/// 192 random bits.
pub fn secret() -> String {
    hex::encode(rand::random::<[u8; 24]>())
}

impl Layout {
    /// Describes every process, keeping the secrets of an `earlier` run in the same folder.
    pub fn plan(&self, earlier: Option<&Cluster>) -> Cluster {
        let kept = |name: &'static str| {
            let mut processes = earlier.iter().flat_map(|cluster| &cluster.processes);
            (name, processes.find_map(|process| process.env.get(name).cloned()).unwrap_or_else(secret))
        };
        let token = kept(TOKEN);
        let mut processes = Vec::new();
        let (urls, bucket, keys) = match &self.storage {
            Storage::Bundled { processes: count, latency } => {
                let keys = [kept(ACCESS_KEY), kept(SECRET_KEY)];
                let secrets = [&keys[..], &[kept(STORE_SECRET)]].concat();
                processes.extend((0..*count).map(|index| self.store(index, *count, latency, &secrets)));
                let urls: Vec<_> = processes.iter().map(|store| store.url.as_str()).collect();
                (urls.join(","), "windlass", keys)
            }
            Storage::External { url, bucket, access_key, secret_key } => (
                url.clone(),
                bucket.as_str(),
                [(ACCESS_KEY, access_key.clone()), (SECRET_KEY, secret_key.clone())],
            ),
        };
        let secrets = [&keys[..], &[token.clone(), kept(PEER_SECRET)]].concat();
        let mut node = self.blank(Role::Node, "serve", &secrets);
        node.set_flag("--store", urls);
        node.set_flag("--store-bucket", bucket);
        node.argv.extend(self.serve_flags.iter().cloned());
        node.env.extend(self.serve_variables.iter().cloned());
        processes.extend((0..self.nodes).map(|index| Self::node_like(&node, &self.dir, self.port, index)));
        node.set_flag("--role", "query");
        let query_nodes = self.nodes..self.nodes + self.query_nodes;
        processes.extend(query_nodes.map(|index| Self::node_like(&node, &self.dir, self.port, index)));
        for (role, variable) in [(Role::Node, "WINDLASS_ZONE"), (Role::Store, "WINDLASS_STORE_ZONE")] {
            let zones = ('a'..='z').take(self.zones.unwrap_or(0).into()).cycle();
            for (process, zone) in processes.iter_mut().filter(|it| it.role == role).zip(zones) {
                process.env.insert(variable.into(), zone.into());
            }
        }
        Cluster { token: token.1, processes }
    }

    /// Describes a standby site of `primary`. It gets that one's token and peer secret, and a store of its own.
    pub fn plan_standby(&self, earlier: Option<&Cluster>, primary: &Cluster) -> Cluster {
        let (mut standby, others) = (self.plan(earlier), Vec::from_iter(primary.with_role(Role::Node)));
        let urls: Vec<_> = others.iter().map(|node| node.url.as_str()).collect();
        let variables = others.iter().take(1).flat_map(|node| node.env.clone());
        let shared =
            Vec::from_iter(variables.filter(|(name, _)| [TOKEN, PEER_SECRET].contains(&name.as_str())));
        for node in standby.processes.iter_mut().filter(|it| it.role == Role::Node) {
            node.env.extend(shared.iter().cloned().chain([("WINDLASS_STANDBY_OF".into(), urls.join(","))]));
        }
        Cluster { token: primary.token.clone(), ..standby }
    }

    /// Describes a fork, whose storage must be one bundled process. That one runs `own_binary` whatever the nodes do.
    pub fn plan_fork(&self, earlier: Option<&Cluster>, token: Option<&str>, own_binary: &Path) -> Cluster {
        let mut fork = self.plan(earlier);
        fork.token = token.map_or(fork.token, String::from);
        for process in &mut fork.processes {
            process.env.insert(FORK_VARIABLE.into(), "true".into());
            if process.role == Role::Store {
                process.set_binary(own_binary);
                process.argv[1] = "fork-store".into();
                process.set_flag("--fork", self.dir.display());
                continue;
            }
            // Whoever starts it from cluster.json may have the source's settings in the environment.
            process.env.extend([
                (TOKEN.into(), fork.token.clone()),
                ("WINDLASS_SEGMENT_STORE".into(), String::new()),
            ]);
            process.env.insert("WINDLASS_HOST".into(), "127.0.0.1".into());
            process.env.insert("WINDLASS_DISK_CACHE".into(), FORKS_CACHE.into());
        }
        fork
    }

    /// Node number `index`, counted from zero, with the other settings of `template`.
    pub fn node_like(template: &Process, dir: &Path, port: u16, index: u16) -> Process {
        let mut node = template.clone();
        place(&mut node, dir, format!("node{}", index + 1), port + index);
        node.set_flag("--peer-listen", loopback(port + NODE_PEER_PORTS + index));
        node.set_flag("--name", node.name.clone());
        node.pg_address = PG_PORTS.clone().nth(index.into()).map(|offset| loopback(port + offset));
        node.env.remove(PG_OFFSET_VARIABLE);
        node.env
            .extend(node.pg_address.iter().map(|_| (PG_OFFSET_VARIABLE.into(), PG_PORTS.start.to_string())));
        node
    }

    /// `count` further store processes, after the `last` so far and with its other settings.
    pub fn ring_after(last: &Process, dir: &Path, count: u16) -> Option<Vec<Process>> {
        let (index, port): (u16, u16) =
            (last.flag("--index")?.parse().ok()?, last.url.rsplit(':').next()?.parse().ok()?);
        let added: Vec<_> = (1..=count).map(|step| loopback(port + step)).collect();
        let peers = format!("{}+{}", last.flag("--peers")?, added.join(","));
        let store = |step| {
            let mut store = last.clone();
            place(&mut store, dir, format!("store{}", index + step + 1), port + step);
            store.set_flag("--peers", &peers);
            store.set_flag("--index", index + step);
            store
        };
        Some((1..=count).map(store).collect())
    }

    /// The ports that a cluster starting at `port` uses for its first `count` processes of each role.
    pub fn ports(port: u16, count: u16) -> impl Iterator<Item = u16> {
        let ranges = [
            (0, count),
            (NODE_PEER_PORTS, count),
            (STORE_PORTS, count.min(MAX_STORES)),
            (PG_PORTS.start, count.min(PG_PORTS.len() as u16)),
        ];
        ranges.into_iter().flat_map(move |(offset, count)| port + offset..port + offset + count)
    }

    fn store(&self, index: u16, count: u16, latency: &Option<String>, secrets: &[(&str, String)]) -> Process {
        let port = |index| self.port + STORE_PORTS + index;
        let mut store = self.blank(Role::Store, "store", secrets);
        place(&mut store, &self.dir, format!("store{}", index + 1), port(index));
        if count > 1 {
            let peers: Vec<_> = (0..count).map(|peer| loopback(port(peer))).collect();
            store.set_flag("--peers", peers.join(","));
            store.set_flag("--index", index);
        }
        if let Some(latency) = latency {
            store.set_flag("--latency", latency);
        }
        store
    }

    fn blank(&self, role: Role, command: &str, secrets: &[(&str, String)]) -> Process {
        Process {
            name: String::new(),
            role,
            url: String::new(),
            pg_address: None,
            pid: 0,
            argv: vec![self.binary.display().to_string(), command.to_owned()],
            env: secrets
                .iter()
                .map(|(name, value)| (name.to_string(), value.clone()))
                .collect::<BTreeMap<_, _>>(),
            dir: PathBuf::new(),
            log: PathBuf::new(),
        }
    }
}

/// Gives a process its name, port and files. The log and the pid file outlive a wiped `dir`.
fn place(process: &mut Process, dir: &Path, name: String, port: u16) {
    process.url = format!("http://{}", loopback(port));
    process.dir = dir.join(&name);
    process.log = dir.join(format!("{name}.log"));
    process.env.insert(PID_FILE_VARIABLE.into(), dir.join(format!("{name}.pid")).display().to_string());
    process.set_flag("--dir", process.dir.display().to_string());
    process.set_flag("--listen", loopback(port));
    process.name = name;
}

fn loopback(port: u16) -> String {
    format!("127.0.0.1:{port}")
}
