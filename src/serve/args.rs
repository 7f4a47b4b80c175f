//! The flags of `windlass serve`.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use humantime::parse_duration;
use windlass_base::ClusterId;
use windlass_blob::s3::{S3Args, SegmentStoreArgs};
use windlass_door::{IpNet, Proxies};
use windlass_node::NodeConfig;
use windlass_shard::PutBudget;

#[derive(clap::Args)]
#[group(id = "serve")]
pub struct Args {
    /// Unique in the cluster, and the same at every start [default: its host and port]
    #[arg(long, env = "WINDLASS_NAME")]
    pub name: Option<String>,

    /// The zone or rack that this node is in. Work is spread over the zones, and one is failed over, cordoned or rolled as a whole
    #[arg(long, env = "WINDLASS_ZONE", value_parser = windlass_store::parse_zone)]
    pub zone: Option<String>,

    /// What it does besides taking requests
    #[arg(long, env = "WINDLASS_ROLE", value_enum, default_value_t)]
    pub role: Role,

    /// A folder for the disk cache. Nothing is lost with it [default: cache in memory only]
    #[arg(long, env = "WINDLASS_DIR")]
    pub dir: Option<PathBuf>,

    /// Refuse a bucket that does not hold this cluster [default: the one that --dir was last used with]
    #[arg(long, env = "WINDLASS_CLUSTER_ID", value_parser = super::identity::parse)]
    pub cluster_id: Option<ClusterId>,

    /// All the memory that the node may use [default: 2GiB, or four fifths of its cgroup's limit if that is less]
    #[arg(long, env = "WINDLASS_MEMORY")]
    pub memory: Option<ByteSize>,

    /// What clients must present. Give two, with a comma between, while one replaces the other
    #[arg(long, env = "WINDLASS_TOKEN", hide_env_values = true, required = true, value_delimiter = ',')]
    pub token: Vec<String>,

    /// What other nodes must prove they know. To rotate it, roll with NEW,OLD and then with NEW
    #[arg(long, env = "WINDLASS_PEER_SECRET", hide_env_values = true)]
    pub peer_secret: String,

    /// How long to serve on after SIGTERM has turned /ready off. SIGINT skips it
    #[arg(long, env = "WINDLASS_GRACE", default_value = "3s", value_parser = parse_duration)]
    pub grace: Duration,

    /// Open a stopped cluster of a release before 0.8.0, which cannot open it afterwards
    #[arg(long, env = "WINDLASS_MIGRATE")]
    pub migrate: bool,

    /// Let --migrate replay the WALs of crashed nodes, though no backup has shown that the store still has their last rows
    #[arg(long, env = "WINDLASS_MIGRATE_ACCEPT_LOSS")]
    pub accept_loss: bool,

    /// Make an empty bucket a standby site of the cluster at these URLs. It needs that cluster's peer secret
    #[arg(long, env = "WINDLASS_STANDBY_OF", hide_env_values = true, value_name = "URLS", value_delimiter = ',', value_parser = crate::standby::discover::url)]
    pub standby_of: Vec<String>,

    #[command(flatten)]
    pub store: S3Args,

    #[command(flatten)]
    pub segment_store: SegmentStoreArgs,

    #[command(flatten)]
    pub addresses: Addresses,

    #[command(flatten)]
    pub tls: Tls,

    #[command(flatten)]
    pub clients: Clients,

    #[command(flatten)]
    pub tuning: Tuning,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    /// It may log writes, own shards and coordinate
    #[default]
    Node,
    /// It does none of those, and runs its queries' scans itself
    Query,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Addresses")]
pub struct Addresses {
    /// Where to listen for clients, over HTTP and Flight alike
    #[arg(long, env = "WINDLASS_LISTEN", default_value = "127.0.0.1:8181")]
    pub listen: SocketAddr,

    /// Where to listen for other nodes [default: the address of --listen, 400 ports up]
    #[arg(long, env = "WINDLASS_PEER_LISTEN")]
    pub peer_listen: Option<SocketAddr>,

    /// Where to listen for PostgreSQL's clients. Any address but loopback needs --tls-cert
    #[arg(long, env = "WINDLASS_PG_LISTEN", value_name = "ADDRESS")]
    pub pg_listen: Option<SocketAddr>,

    /// For `up`: listens for them on loopback, so many ports above --listen, if that port is free
    #[arg(long, env = windlass_local::PG_OFFSET_VARIABLE, hide = true)]
    pub pg_port_offset: Option<u16>,

    /// The name or address by which others reach this machine. Needed when listening on 0.0.0.0
    #[arg(long, env = "WINDLASS_HOST")]
    pub host: Option<String>,

    /// The URL at which clients reach this very node [default: from --host and --listen]
    #[arg(long, env = "WINDLASS_ADVERTISE_URL", value_name = "URL")]
    pub advertise_url: Option<String>,

    /// Where other nodes reach this one [default: from --host and --peer-listen]
    #[arg(long, env = "WINDLASS_PEER_ADVERTISE", value_name = "HOST:PORT")]
    pub peer_advertise: Option<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Knowing the clients")]
pub struct Clients {
    /// Also take the signed tokens of this OpenID issuer, with the grants that `windlass group` gives their groups
    #[arg(long, env = "WINDLASS_OIDC_ISSUER", value_name = "URL", requires = "oidc_audience")]
    pub oidc_issuer: Option<String>,

    /// What those tokens must have in their `aud` claim
    #[arg(long, env = "WINDLASS_OIDC_AUDIENCE", value_name = "NAME", requires = "oidc_issuer", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub oidc_audience: Option<String>,

    /// Add a JSON line to this file for each refusal, change, read and backup, and for each minute's writes by token
    #[arg(long, env = "WINDLASS_AUDIT_LOG", value_name = "FILE")]
    pub audit_log: Option<PathBuf>,

    /// Addresses or networks of proxies that are believed on who their client is. Each must send a PROXY header, or add to X-Forwarded-For
    #[arg(long, env = "WINDLASS_TRUSTED_PROXY", value_name = "NETWORK,...", value_delimiter = ',', value_parser = Proxies::parse)]
    pub trusted_proxy: Vec<IpNet>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "TLS")]
pub struct Tls {
    /// PEM certificate chain. Turns on TLS for clients and between nodes, and is reloaded when it changes
    #[arg(long, env = "WINDLASS_TLS_CERT", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// PEM private key of --tls-cert
    #[arg(long, env = "WINDLASS_TLS_KEY", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// PEM certificate chain to use between nodes, in place of --tls-cert
    #[arg(long, env = "WINDLASS_PEER_TLS_CERT", requires = "peer_tls_key")]
    pub peer_tls_cert: Option<PathBuf>,

    /// PEM private key of --peer-tls-cert
    #[arg(long, env = "WINDLASS_PEER_TLS_KEY", requires = "peer_tls_cert")]
    pub peer_tls_key: Option<PathBuf>,

    /// PEM certificates that other nodes' certificates must chain to [default: this node's own]
    #[arg(long, env = "WINDLASS_PEER_CA")]
    pub peer_ca: Option<PathBuf>,
}

/// Each default lives with the part that it tunes.
#[derive(clap::Args)]
#[command(next_help_heading = "Tuning (no promise depends on these)")]
pub struct Tuning {
    /// How long all nodes must have run a new release before its upgrade is finalized [default: 1h]
    #[arg(long, env = "WINDLASS_SOAK", value_parser = parse_duration)]
    soak: Option<Duration>,

    /// How far back a restore reaches, and how long a drop, a delete or a shortened retention can be undone [default: 24h]
    #[arg(long, env = "WINDLASS_UNDO_WINDOW", value_parser = parse_duration)]
    undo_window: Option<Duration>,

    /// The most that the undo history may take in the store. Set it where the store does not tell its room, as MinIO does not
    #[arg(long, env = "WINDLASS_UNDO_SPACE", value_name = "BYTES")]
    undo_space: Option<ByteSize>,

    /// How long a node may be silent before it is suspected [default: 1200ms]
    #[arg(long, env = "WINDLASS_FAILURE_TIMEOUT", value_parser = interval)]
    failure_timeout: Option<Duration>,

    /// About how long a write waits to be flushed from the WAL to a segment [default: 60s]
    #[arg(long, env = "WINDLASS_FLUSH_INTERVAL", value_parser = interval)]
    flush_interval: Option<Duration>,

    /// How long a busy stream gathers writes for one WAL object [default: 5ms]
    #[arg(long, env = "WINDLASS_WAL_LINGER", value_parser = parse_duration)]
    wal_linger: Option<Duration>,

    /// WAL objects a second that a stream may put: a number, "unlimited" or "auto" [default: auto]
    #[arg(long, env = "WINDLASS_WAL_PUTS", value_name = "RATE", value_parser = put_budget)]
    wal_puts: Option<PutBudget>,

    /// The least number of nodes that write a stream, if there are as many [default: by the load]
    #[arg(long, env = "WINDLASS_STREAMS", value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=256))]
    streams: Option<u32>,

    /// Split shards above so many points a second, and never for fewer [default: by what their owners can carry]
    #[arg(long, env = "WINDLASS_SPLIT_ABOVE", value_name = "POINTS")]
    split_above: Option<u64>,

    /// A shard that takes this many points a second has a node in another zone standing by to take it over [default: 20000]
    #[arg(long, env = "WINDLASS_HEIR_ABOVE", value_name = "POINTS")]
    heir_above: Option<u64>,

    /// How often shards are split and moved to even out the load [default: 5s]
    #[arg(long, env = "WINDLASS_BALANCE_INTERVAL", value_parser = interval)]
    balance_interval: Option<Duration>,

    /// How much of the disk the cache and queries' files in --dir may take together. Set it where the folder has a limit that
    /// the disk does not show [default: the cache, and 32GiB or a quarter of what is free]
    #[arg(long, env = "WINDLASS_DISK")]
    pub disk: Option<ByteSize>,

    /// How much of the disk the cache in --dir may take [default: 8GiB, or three quarters of --disk if that is less]
    #[arg(long, env = "WINDLASS_DISK_CACHE")]
    disk_cache: Option<ByteSize>,

    /// How much of this node's segments may wait in --store while --segment-store is slow or away [default: 1GiB]
    #[arg(long, env = "WINDLASS_SEGMENT_BACKLOG")]
    segment_backlog: Option<ByteSize>,

    /// How long a query may run
    #[arg(long, env = "WINDLASS_QUERY_TIMEOUT", value_parser = interval)]
    pub query_timeout: Option<Duration>,

    /// A query that takes this long is logged [default: 1s]
    #[arg(long, env = "WINDLASS_SLOW_QUERY", value_parser = interval)]
    pub slow_query: Option<Duration>,

    /// For checking answers: queries read every row, and are not divided or turned round
    #[arg(long, hide = true)]
    pub plain_plans: bool,

    /// For checking answers: other nodes share each scan and each query that can be cut, however short
    #[arg(long, hide = true)]
    pub share_every_scan: bool,

    /// For checking answers: small queries are divided, shuffled, spilled and lent as large ones are
    #[arg(long, hide = true)]
    pub low_thresholds: bool,

    /// Threads that requests spread over when one cannot keep up [default: one for each core and 128MiB of --memory]
    #[arg(long, env = "WINDLASS_THREADS")]
    pub threads: Option<NonZeroUsize>,
}

fn interval(text: &str) -> Result<Duration, String> {
    let duration = parse_duration(text).map_err(|error| error.to_string())?;
    if duration.is_zero() { Err("it must be more than zero".into()) } else { Ok(duration) }
}

fn put_budget(text: &str) -> Result<PutBudget, &'static str> {
    match (text, text.parse::<f64>()) {
        ("auto", _) => Ok(PutBudget::Automatic),
        ("unlimited", _) => Ok(PutBudget::Unlimited),
        (_, Ok(rate)) if rate.is_finite() && rate >= 1.0 => Ok(PutBudget::PerSecond(rate)),
        _ => Err("expected a number from 1 up, unlimited or auto"),
    }
}

impl Tuning {
    pub fn apply(&self, config: &mut NodeConfig) {
        fn set<T>(setting: &mut T, given: Option<T>) {
            given.into_iter().for_each(|given| *setting = given);
        }
        set(&mut config.cluster.soak, self.soak);
        set(&mut config.cluster.undo_window, self.undo_window);
        set(&mut config.shards.past_bytes, self.undo_space.map(|it| it.as_u64()));
        set(&mut config.cluster.failure_timeout, self.failure_timeout);
        config.cluster.split_above = self.split_above;
        set(&mut config.cluster.heir_above, self.heir_above);
        set(&mut config.cluster.balance_interval, self.balance_interval);
        set(&mut config.shards.flush_interval, self.flush_interval);
        set(&mut config.shards.streams.linger, self.wal_linger);
        set(&mut config.shards.streams.budget, self.wal_puts);
        set(&mut config.cluster.least_streams, self.streams.map(|count| count as usize));
        set(&mut config.shards.segment_backlog_bytes, self.segment_backlog.map(|size| size.as_u64()));
        let disk = self.disk.map_or(u64::MAX, |size| size.as_u64());
        let usual = config.shards.disk_cache_bytes.min(disk / 4 * 3);
        config.shards.disk_cache_bytes = self.disk_cache.map_or(usual, |size| size.as_u64().min(disk));
        config.shards.slice_cost = self.low_thresholds.then_some(1 << 11);
        if self.share_every_scan {
            (config.shards.shared_scan_points, config.shards.scan_stalls_after) = (0, Duration::ZERO);
        }
        config.cluster.home_bytes =
            config.shards.disk_cache_bytes.max(config.shards.memory_cache_bytes as u64);
    }
}
