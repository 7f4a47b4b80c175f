//! The command line of a store process.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;

/// Runs one process of the replicated blob store.
#[derive(clap::Args, Clone)]
#[group(id = "store-process")]
pub struct Args {
    /// Folder for this process's data.
    #[arg(long, env = "WINDLASS_STORE_DIR")]
    pub dir: PathBuf,

    /// Address to listen on, for S3 clients and the other store processes alike.
    #[arg(long, env = "WINDLASS_STORE_LISTEN", default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,

    /// HOST:PORT of every store process, this one included, in the same order everywhere. Leave it
    /// out for a single unreplicated process. To grow a store, add `+` and three or more new ones.
    #[arg(long, env = "WINDLASS_STORE_PEERS", value_name = "A,B,C[+D,E,F]")]
    pub peers: Option<String>,

    /// This process's position in --peers, from 0.
    #[arg(long, env = "WINDLASS_STORE_INDEX", default_value_t = 0)]
    pub index: u16,

    /// The zone or rack that this process is in. No group keeps two replicas in one, given three zones or more.
    #[arg(long, env = "WINDLASS_STORE_ZONE", value_parser = parse_zone)]
    pub zone: Option<String>,

    /// Go on with what is left when most disks of a group are empty or damaged, which may lose acknowledged
    /// data. Without it, such a group waits for its disks.
    #[arg(long, env = "WINDLASS_STORE_ACCEPT_LOSS")]
    pub accept_loss: bool,

    /// Begin a new store, if no process in --peers has any data. Give it to process 0 at its first start, and never
    /// keep it in lasting settings. Without it, processes on empty folders wait for their disks.
    #[arg(long, env = "WINDLASS_STORE_FOUND")]
    pub found: bool,

    /// How long a process may be down before others take its place, where the store has more than three.
    #[arg(long, env = "WINDLASS_STORE_REPLACE_AFTER", default_value = "10m", value_parser = humantime::parse_duration)]
    pub replace_after: Duration,

    /// Name of the bucket.
    #[arg(long, env = "WINDLASS_STORE_BUCKET", default_value = "windlass")]
    pub bucket: String,

    /// Access key that S3 clients sign with. NEW,OLD stands for both.
    #[arg(long, env = "WINDLASS_STORE_ACCESS_KEY")]
    pub access_key: String,

    /// Secret key that S3 clients sign with. NEW,OLD stands for both.
    #[arg(long, env = "WINDLASS_STORE_SECRET_KEY", hide_env_values = true)]
    pub secret_key: String,

    /// Secret that store processes prove to each other. Required with --peers. NEW,OLD stands for both.
    #[arg(long, env = "WINDLASS_STORE_REPLICA_SECRET", hide_env_values = true)]
    pub replica_secret: Option<String>,

    /// Delay puts and gets by about this many milliseconds, to stand in for S3.
    #[arg(long, env = "WINDLASS_STORE_LATENCY", value_name = "PUT_MS,GET_MS")]
    pub latency: Option<Latency>,

    /// Refuse puts when the disk has less than this free. Deletes still work.
    #[arg(long, env = "WINDLASS_STORE_MIN_FREE", default_value = "256MiB")]
    pub min_free: ByteSize,

    /// Small puts to keys with these prefixes are taken even when the disk is below --min-free.
    #[arg(long, env = "WINDLASS_STORE_VITAL", value_delimiter = ',', default_value = "catalog/,cluster/")]
    pub vital: Vec<String>,

    /// Threads that serve requests. Disk writes have threads of their own.
    #[arg(long, env = "WINDLASS_STORE_THREADS", default_value = "1")]
    pub threads: std::num::NonZeroUsize,

    /// PEM certificate chain. Turns on TLS for clients and between store processes.
    #[arg(long, env = "WINDLASS_STORE_TLS_CERT", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// PEM private key of --tls-cert.
    #[arg(long, env = "WINDLASS_STORE_TLS_KEY", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// PEM certificates that the other store processes' certificates must chain to [default: --tls-cert].
    #[arg(long, env = "WINDLASS_STORE_TLS_CA", requires = "tls_cert")]
    pub tls_ca: Option<PathBuf>,
}

/// Reads `--zone`. An empty one, as from a label that is not set, is the same as none.
pub fn parse_zone(text: &str) -> Result<String, String> {
    let is_plain = text.len() <= 63 && text.bytes().all(|it| it.is_ascii_graphic());
    is_plain
        .then(|| text.to_owned())
        .ok_or_else(|| "a zone is up to 63 ASCII characters, with no space".into())
}

/// Mean delays added to requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Latency {
    /// Added to puts and deletes.
    pub put: Duration,
    /// Added to gets, heads and lists.
    pub get: Duration,
}

impl FromStr for Latency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let millis = |part: &str| part.trim().parse::<u32>().ok().map(|ms| Duration::from_millis(ms.into()));
        text.split_once(',')
            .and_then(|(put, get)| Some(Self { put: millis(put)?, get: millis(get)? }))
            .ok_or_else(|| format!("expected PUT_MS,GET_MS such as 50,15, not {text:?}"))
    }
}
