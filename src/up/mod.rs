//! `windlass up`: a whole cluster on loopback, each node a process of its own.

mod demo;
pub mod fork;
pub mod supervisor;

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use tokio::signal::unix::{SignalKind, signal};
use windlass_blob::s3::{S3Args, SegmentStoreArgs};
use windlass_fork::Folder;
use windlass_local::{Cluster, Layout, MAX_NODES, MAX_STORES, PORTS, PidFile, Process, Role, Storage};

use self::fork::{Source, Taken};
use self::supervisor::Supervisor;
use crate::client::Client;
use crate::serve::identity;

pub const DEFAULT_DIR: &str = ".windlass";
pub const DIR_VARIABLE: &str = "WINDLASS_CLUSTER_DIR";
const DEFAULT_PORT: u16 = 8181;
const DEFAULT_STORES: u16 = 3;

/// For a command that has no --dir.
pub fn usual_dir() -> PathBuf {
    std::env::var_os(DIR_VARIABLE).unwrap_or(DEFAULT_DIR.into()).into()
}

#[derive(clap::Args)]
pub struct Args {
    /// Database nodes to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=MAX_NODES as i64))]
    nodes: u16,

    /// Store processes to start [default: 3, or as many as the folder was made with]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=MAX_STORES as i64))]
    store_nodes: Option<u16>,

    /// Query nodes to start as well
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..MAX_NODES as i64))]
    query_nodes: u16,

    /// Deal the nodes and the store processes to this many zones in turn: a, b, c and so on
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=26))]
    zones: Option<u8>,

    /// Where the data, the logs and cluster.json are kept
    #[arg(long, env = DIR_VARIABLE, default_value = DEFAULT_DIR)]
    dir: PathBuf,

    /// The first node's port. Every other port lies in the 1,000 from here [default: 8181, or the one that a fork had]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=(u16::MAX - PORTS) as i64))]
    port: Option<u16>,

    /// Slow the store down to stand in for S3, for example 50,15
    #[arg(long, value_name = "PUT_MS,GET_MS")]
    store_latency: Option<String>,

    /// Start a standby site of the cluster that `up` runs in this folder
    #[arg(long, value_name = "DIR", conflicts_with = "demo")]
    standby_of: Option<PathBuf>,

    /// Start a private cluster that has all that the one in this folder has, or that at --store. It changes none of that
    #[arg(long, value_name = "DIR", num_args = 0..=1, conflicts_with = "standby_of")]
    fork_of: Option<Option<PathBuf>>,

    /// Run a fork's nodes with this binary, such as another release's [default: this one]
    #[arg(long, value_name = "PATH", requires = "fork_of")]
    binary: Option<PathBuf>,

    /// Feed in a small simulated wind farm
    #[arg(long)]
    demo: bool,

    #[command(flatten)]
    external: External,

    #[command(flatten)]
    segment_store: SegmentStoreArgs,

    /// Flags for every `windlass serve`
    #[arg(last = true, value_name = "SERVE_FLAGS")]
    serve_flags: Vec<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "An existing bucket: in place of store processes, or as the source of a fork")]
struct External {
    /// The S3 endpoint
    #[arg(long, conflicts_with_all = ["store_nodes", "store_latency"])]
    store: Option<String>,

    /// [default: windlass]
    #[arg(long)]
    store_bucket: Option<String>,

    #[arg(long, env = "WINDLASS_STORE_ACCESS_KEY", hide_env_values = true)]
    store_access_key: Option<String>,

    #[arg(long, env = "WINDLASS_STORE_SECRET_KEY", hide_env_values = true)]
    store_secret_key: Option<String>,

    /// For a fork, as for `backup`
    #[arg(long, requires = "fork_of")]
    store_region: Option<String>,

    /// The same
    #[arg(long, env = "WINDLASS_STORE_SESSION_TOKEN", hide_env_values = true)]
    store_session_token: Option<String>,

    /// The same
    #[arg(long, requires = "fork_of")]
    store_instance_credentials: bool,

    /// The same
    #[arg(long, requires = "fork_of", value_name = "FILE")]
    store_ca: Option<PathBuf>,
}

impl External {
    /// The bucket that is forked. Only for that do the variables of a node count, so that none makes `up` join a cluster.
    fn source(&self) -> Option<S3Args> {
        let variable = |end| std::env::var(format!("WINDLASS_STORE{end}")).ok().filter(|it| !it.is_empty());
        let (given, usual) =
            (|flag: &Option<String>, end| flag.clone().or(variable(end)), S3Args::new(vec![], "", ""));
        Some(S3Args {
            endpoints: given(&self.store, "")?.split(',').map(String::from).collect(),
            bucket: given(&self.store_bucket, "_BUCKET").unwrap_or(usual.bucket),
            region: given(&self.store_region, "_REGION").unwrap_or(usual.region),
            access_key: self.store_access_key.clone(),
            secret_key: self.store_secret_key.clone(),
            session_token: self.store_session_token.clone(),
            instance_credentials: self.store_instance_credentials
                || variable("_INSTANCE_CREDENTIALS").is_some_and(|it| it == "true"),
            ca: self.store_ca.clone().or(variable("_CA").map(PathBuf::from)),
        })
    }
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(
        args.nodes + args.query_nodes <= MAX_NODES,
        "there may be at most {MAX_NODES} nodes, query nodes included"
    );
    let dir = std::path::absolute(&args.dir)?;
    let is_fork = Folder::of(&dir).is_begun();
    if args.fork_of.is_some() && !is_fork {
        fork::check_empty(&dir)?;
    }
    let is_fork = is_fork || args.fork_of.is_some();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&dir)
        .with_context(|| format!("cannot create {}", dir.display()))?;
    let _alone = PidFile::claim(&Cluster::pid_of_up(&dir))?;
    let earlier = Cluster::path(&dir).exists().then(|| Cluster::read(&dir)).transpose()?;
    for process in earlier.iter().flat_map(|earlier| &earlier.processes) {
        if let Some(pid) = process.running_pid() {
            anyhow::bail!(
                "{} of an earlier run is still running as process {pid}; stop it first",
                process.name
            );
        }
    }
    let mut layout = Layout {
        binary: std::env::current_exe()?,
        dir: dir.clone(),
        port: args.port.or(earlier.as_ref().filter(|_| is_fork).and_then(first_port)).unwrap_or(DEFAULT_PORT),
        nodes: args.nodes,
        query_nodes: args.query_nodes,
        zones: args.zones,
        storage: match is_fork {
            true => Storage::Bundled { processes: 1, latency: args.store_latency.clone() },
            false => args.storage(earlier.as_ref())?,
        },
        serve_flags: args.serve_flags.clone(),
        serve_variables: vec![("WINDLASS_MIGRATE".into(), "true".into())],
    };
    if !is_fork {
        layout.serve_variables.extend(args.segment_store.variables());
        let token = args.external.store_session_token.clone().filter(|_| args.external.store.is_some());
        layout.serve_variables.extend(token.map(|it| ("WINDLASS_STORE_SESSION_TOKEN".into(), it)));
    }

    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut stop_requested = async || {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    };
    // A site that has run knows its role from its bucket, and its primary's folder may be lost.
    let has_run =
        earlier.iter().flat_map(|it| &it.processes).any(|it| identity::noted_cluster(&it.dir).is_some());
    let mut taken = None;
    let plan = match args.standby_of.as_deref().map(Cluster::read) {
        _ if is_fork => tokio::select! {
            plan = args.plan_fork(layout, earlier.as_ref(), &mut taken) => plan?,
            () = stop_requested() => return Ok(()),
        },
        Some(Ok(primary)) => layout.plan_standby(earlier.as_ref(), &primary),
        Some(Err(error)) if !has_run => {
            return Err(error.context("--standby-of must name the folder of a cluster"));
        }
        _ => layout.plan(earlier.as_ref()),
    };
    let mut supervisor = Supervisor::new(&dir, plan);
    let outcome = tokio::select! {
        outcome = operate(&mut supervisor, &args, taken) => outcome,
        () = stop_requested() => Ok(()),
    };
    tokio::select! {
        () = supervisor.stop() => {}
        // A second Ctrl-C loses nothing: what was acknowledged is already in the store.
        () = stop_requested() => {}
    }
    supervisor.kill().await;
    outcome
}

async fn operate(supervisor: &mut Supervisor, args: &Args, taken: Option<Taken>) -> Result<()> {
    match taken {
        Some(taken) => fork::plant(supervisor, &taken.seed).await?,
        None => supervisor.start_stores().await?,
    }
    supervisor.start_nodes().await?;
    let cluster = supervisor.cluster().clone();
    let farm = match args.demo {
        true => Some(demo::Farm::with_history(&cluster).await?),
        false => None,
    };
    print!("{}", welcome(&cluster, &args.dir, &console_link(&cluster).await, args.demo));
    if let Some(status) = crate::standby::unless_primary(&first_node(&cluster)).await {
        print!("\nThis site is not the primary, and refuses writes:\n{status}");
    }
    if let Some(as_of) = Folder::of(supervisor.dir()).as_of() {
        println!("\nThis is a fork, of its source as of {as_of}. Delete its folder to begin a newer one.");
    }
    if let Some(farm) = farm {
        tokio::spawn(farm.run());
    }
    supervisor.report_exits().await
}

impl Args {
    /// Also takes the seed of a fork that is new.
    async fn plan_fork(
        &self,
        mut layout: Layout,
        earlier: Option<&Cluster>,
        taken: &mut Option<Taken>,
    ) -> Result<Cluster> {
        fork::check_flags(&self.serve_flags)?;
        ensure!(
            self.store_nodes.is_none_or(|it| it == 1),
            "a fork has one store process; leave out --store-nodes"
        );
        ensure!(self.standby_of.is_none(), "{} holds a fork, and cannot be a standby", self.dir.display());
        let (folder, source) = (Folder::of(&layout.dir), self.source()?);
        let own = layout.binary.clone();
        layout.binary = self.binary.as_deref().map_or(Ok(own.clone()), std::path::absolute)?;
        let (mut token, ports) = (None, || Layout::ports(layout.port, self.nodes + self.query_nodes));
        fork::check_ports(ports(), &source.as_ref().map(Source::addresses).unwrap_or_default()).await?;
        match (source, folder.as_of()) {
            (Some(source), Some(_)) => folder.follow(&source.origin()).await?,
            (Some(source), None) => {
                fork::make_way(&layout.dir, earlier, &layout.plan(earlier))?;
                *taken = Some(source.take(&folder.path("")).await?);
                let variable = std::env::var("WINDLASS_TOKEN").ok().filter(|it| !it.is_empty());
                token = source.local.map(|it| it.token).or(variable);
            }
            (None, as_of) => ensure!(as_of.is_some(), "this fork was not finished; give --fork-of again"),
        }
        let lineage =
            taken.as_ref().map_or_else(|| folder.lineage(), |it| Ok(Some(it.seed.lineage().clone())))?;
        fork::check_ports(ports(), &lineage.map(|it| it.addresses).unwrap_or_default()).await?;
        Ok(layout.plan_fork(earlier, token.as_deref(), &own))
    }

    fn source(&self) -> Result<Option<Source>> {
        let remote = || {
            let store =
                self.external.source().context("--fork-of needs the folder of a cluster, or --store")?;
            Ok(Source { store, segment_store: self.segment_store.clone(), local: None })
        };
        let source = match &self.fork_of {
            None => return Ok(None),
            Some(Some(dir)) if self.external.store.is_none() => {
                Source::local(dir).context("--fork-of must name the folder of a cluster")
            }
            Some(_) => remote(),
        };
        source.map(Some)
    }

    fn storage(&self, earlier: Option<&Cluster>) -> Result<Storage> {
        let External { store, store_bucket, store_access_key, store_secret_key, .. } = &self.external;
        ensure!(
            store.is_none() || store_access_key.is_some() && store_secret_key.is_some(),
            "--store needs --store-access-key and --store-secret-key"
        );
        // Only store processes that have run have data to lose.
        let has_data = |dir: &Path| dir.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        let made_with = earlier
            .filter(|cluster| {
                cluster.with_role(Role::Store).any(|store| has_data(&self.dir.join(&store.name)))
            })
            .map(|cluster| cluster.with_role(Role::Store).count() as u16);
        let has_run = |node: &Process| self.dir.join(&node.name).join(identity::FILE).exists();
        let external = earlier.filter(|cluster| cluster.with_role(Role::Store).next().is_none());
        if let (None, Some(node)) =
            (store, external.and_then(|it| it.with_role(Role::Node).find(|node| has_run(node))))
        {
            anyhow::bail!(
                "{} was made with --store {}; pass that again or use another --dir",
                self.dir.display(),
                node.flag("--store").unwrap_or_default()
            );
        }
        let processes =
            if store.is_some() { 0 } else { self.store_nodes.or(made_with).unwrap_or(DEFAULT_STORES) };
        if let Some(made_with) = made_with {
            ensure!(
                made_with == processes,
                "{} holds data on {made_with} store processes, not {processes}; leave the flag out or use another --dir",
                self.dir.display()
            );
        }
        Ok(match (store.clone(), store_access_key.clone(), store_secret_key.clone()) {
            (Some(url), Some(access_key), Some(secret_key)) => Storage::External {
                url,
                bucket: store_bucket.clone().unwrap_or("windlass".into()),
                access_key,
                secret_key,
            },
            _ => Storage::Bundled { processes, latency: self.store_latency.clone() },
        })
    }
}

fn first_port(cluster: &Cluster) -> Option<u16> {
    cluster.with_role(Role::Node).next()?.url.rsplit(':').next()?.parse().ok()
}

fn first_node(cluster: &Cluster) -> Client {
    Client::local(&cluster.with_role(Role::Node).next().expect("a cluster has a node").url, &cluster.token)
}

/// Never with the token, which the browser's history would keep. Without a code, the page asks for it.
async fn console_link(cluster: &Cluster) -> String {
    let url = &cluster.with_role(Role::Node).next().expect("a cluster has a node").url;
    let node = first_node(cluster);
    let link = node.json::<serde_json::Value>(node.request(Method::POST, "/api/console/link")).await;
    let code = link.as_ref().ok().and_then(|link| link["code"].as_str());
    code.map_or(format!("{url}/"), |code| format!("{url}/#code={code}"))
}

/// What the user sees once the cluster works: a write and a query to paste.
fn welcome(cluster: &Cluster, dir: &Path, console: &str, demo: bool) -> String {
    let urls: Vec<_> = cluster.with_role(Role::Node).map(|node| node.url.as_str()).collect();
    let (first, last, token) = (urls[0], urls[urls.len() - 1], &cluster.token);
    let (nodes, stores) = (urls.len(), cluster.with_role(Role::Store).count());
    let postgres = cluster.processes.iter().find_map(|it| it.pg_address.as_deref()).unwrap_or_default();
    let feed = if demo {
        format!("A simulated wind farm is writing to the database {}.\n", demo::DATABASE)
    } else {
        String::new()
    };
    // The commands that need no node would go on taking the source's folder.
    let of_fork = match std::path::absolute(dir).ok().filter(|it| Folder::of(it).is_begun()) {
        Some(dir) => format!(" {DIR_VARIABLE}='{}'", dir.to_string_lossy().replace('\'', r"'\''")),
        None => String::new(),
    };
    format!(
        r#"ready: {nodes} nodes and {stores} store processes, with data and logs in {dir}

  export WINDLASS_URL={first} WINDLASS_TOKEN={token}{of_fork}

Write to one node:
  curl -H "Authorization: Bearer $WINDLASS_TOKEN" '{first}/api/v3/write_lp?db=plant' -d 'turbine,id=WT01 kw=1500.5'

Query another:
  curl -H "Authorization: Bearer $WINDLASS_TOKEN" '{last}/api/v3/query_sql?db=plant&format=pretty' -G --data-urlencode 'q=SELECT * FROM turbine'

Or with psql:
  PGPASSWORD=$WINDLASS_TOKEN psql postgresql://{postgres}/plant -c 'SELECT * FROM turbine'

Open the console (the link signs in once; after that, enter the token):
  {console}

{feed}Ctrl-C stops the cluster and keeps its data.
"#,
        dir = dir.display()
    )
}
