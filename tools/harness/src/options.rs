//! What to start.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use windlass_local::{Process, Role};

/// A bucket outside the cluster, such as [`crate::Minio`]'s.
#[derive(Clone)]
pub struct ExternalS3 {
    pub url: String,
    pub bucket: String,
    pub access_key: String,
    pub secret_key: String,
}

impl ExternalS3 {
    /// The variables that make it a node's segment store.
    pub fn as_segment_store(&self) -> BTreeMap<String, String> {
        let values = [
            ("", &self.url),
            ("_BUCKET", &self.bucket),
            ("_ACCESS_KEY", &self.access_key),
            ("_SECRET_KEY", &self.secret_key),
        ];
        values.map(|(end, value)| (format!("WINDLASS_SEGMENT_STORE{end}"), value.clone())).into()
    }
}

#[derive(Clone)]
pub struct Options {
    pub binary: PathBuf,
    pub nodes: u16,
    pub query_nodes: u16,
    /// How many nodes will be added later, if more than a few, so that their ports are reserved too.
    pub later_nodes: u16,
    pub store_nodes: u16,
    pub zones: Option<u8>,
    /// By default a temporary folder, deleted with the cluster unless the thread is panicking.
    pub dir: Option<PathBuf>,
    /// The first of 1,000 ports. By default free ones are found.
    pub port: Option<u16>,
    /// Milliseconds added to each put and each get of the bundled store.
    pub store_latency: Option<(u32, u32)>,
    /// Used in place of the bundled store.
    pub s3: Option<ExternalS3>,
    /// The folder of the cluster whose standby site this is.
    pub standby_of: Option<PathBuf>,
    /// Further flags of `windlass up`, such as `--fork-of`, one word each.
    pub up_flags: Vec<String>,
    /// Appended to every `windlass serve`, one word each.
    pub serve_flags: Vec<String>,
    /// Set for every process, restarted ones included.
    pub env: BTreeMap<String, String>,
}

impl Options {
    /// Three nodes on three store processes.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            nodes: 3,
            query_nodes: 0,
            later_nodes: 0,
            store_nodes: 3,
            zones: None,
            dir: None,
            port: None,
            store_latency: None,
            s3: None,
            standby_of: None,
            up_flags: Vec::new(),
            serve_flags: Vec::new(),
            env: BTreeMap::new(),
        }
    }

    /// The `windlass up` that starts the cluster.
    pub(crate) fn up(&self, dir: &Path, port: u16) -> Process {
        let mut up = Process {
            name: "up".into(),
            role: Role::Node,
            url: String::new(),
            pg_address: None,
            pid: 0,
            argv: vec![self.binary.display().to_string(), "up".into()],
            env: self.env.clone(),
            dir: dir.into(),
            log: dir.join("up.log"),
        };
        up.set_flag("--dir", dir.display());
        up.set_flag("--port", port);
        up.set_flag("--nodes", self.nodes);
        // Earlier releases lack the flag.
        if self.query_nodes > 0 {
            up.set_flag("--query-nodes", self.query_nodes);
        }
        self.zones.inspect(|zones| up.set_flag("--zones", zones));
        self.standby_of.iter().for_each(|primary| up.set_flag("--standby-of", primary.display()));
        if let Some(s3) = &self.s3 {
            up.set_flag("--store", &s3.url);
            up.set_flag("--store-bucket", &s3.bucket);
            up.env.insert("WINDLASS_STORE_ACCESS_KEY".into(), s3.access_key.clone());
            up.env.insert("WINDLASS_STORE_SECRET_KEY".into(), s3.secret_key.clone());
        } else {
            up.set_flag("--store-nodes", self.store_nodes);
        }
        if let Some((put, get)) = self.store_latency {
            up.set_flag("--store-latency", format!("{put},{get}"));
        }
        up.argv.extend(self.up_flags.iter().cloned());
        up.argv.push("--".into());
        up.argv.extend(self.serve_flags.iter().cloned());
        up
    }
}
