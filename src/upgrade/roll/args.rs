//! The flags of `windlass upgrade roll`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use windlass_roll::{Plan, Stage};

use crate::up::{DEFAULT_DIR, DIR_VARIABLE};

#[derive(clap::Args)]
pub struct Args {
    /// A shell command that restarts one node into the new release. It is given $NODE_NAME, $NODE_HOST and $NODE_URL.
    /// Without it, the cluster that `up` runs in --dir is restarted, its store included
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["binary", "dir"])]
    pub(super) exec: Option<String>,

    /// The same for the earlier release. After a bad verdict it is run for each node that was restarted
    #[arg(long, value_name = "COMMAND", requires = "exec")]
    pub(super) undo_exec: Option<String>,

    /// A shell command that restarts one store process into the new release, with the same variables. They are
    /// restarted one at a time, after the nodes
    #[arg(long, value_name = "COMMAND", requires_all = ["exec", "store_urls"])]
    pub(super) store_exec: Option<String>,

    /// The same for the earlier release
    #[arg(long, value_name = "COMMAND", requires = "store_exec")]
    pub(super) store_undo_exec: Option<String>,

    /// The URL of every store process, for --store-exec
    #[arg(long = "store", value_name = "URL,...", value_delimiter = ',', requires = "store_exec")]
    pub(super) store_urls: Vec<reqwest::Url>,

    /// A shell command that is run for each restarted node before the next step. If it fails, the verdict is bad
    #[arg(long, value_name = "COMMAND")]
    pub(super) check: Option<String>,

    /// The folder of a cluster started with `up`
    #[arg(long, env = DIR_VARIABLE, default_value = DEFAULT_DIR)]
    pub(super) dir: PathBuf,

    /// The binary that such a cluster is to run [default: each process's present path]
    #[arg(long)]
    pub(super) binary: Option<PathBuf>,

    /// Pass over nodes that run this version, and stop if a restarted one runs another
    #[arg(long, value_name = "VERSION")]
    pub(super) to: Option<String>,

    /// The node that is restarted first, and alone
    #[arg(long, value_name = "NAME")]
    pub(super) canary: Option<String>,

    /// Finish each zone before the next is begun, starting with the canary's
    #[arg(long, required_if_eq("stop_after", "zone"))]
    pub(super) by_zone: bool,

    /// Exit once the canary, or one more zone, has passed. The cluster goes on judging it, and --resume carries on
    #[arg(long, value_name = "STAGE", value_parser = PossibleValuesParser::new(["canary", "zone"]).map(stage))]
    pub(super) stop_after: Option<Stage>,

    /// Leave nodes that are down as they are. Otherwise they are started first, and the roll stops if one cannot be
    #[arg(long)]
    pub(super) skip_down: bool,

    /// The most nodes that restart at once [default: a sixth of them]
    #[arg(long, value_name = "N")]
    pub(super) batch: Option<NonZeroUsize>,

    /// The least time for which each step is watched before the next
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub(super) pause: Duration,

    /// The time over which figures are compared. Three bad windows make a verdict
    #[arg(long, default_value = "4s", value_parser = humantime::parse_duration)]
    pub(super) window: Duration,

    /// Compare nothing: only a node that does not come back, or --check, makes a bad verdict
    #[arg(long)]
    pub(super) no_judge: bool,

    /// How long a node may take to come back [default: 5m, of which 40s once it has stopped and its command has ended]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub(super) timeout: Option<Duration>,

    /// Carry on a roll that stopped, or its turning back. A MARK passes over the nodes that have joined since it was printed
    #[arg(long, value_name = "MARK")]
    pub(super) resume: Option<Option<u64>>,
}

fn stage(name: String) -> Stage {
    if name == "canary" { Stage::Canary } else { Stage::Zone }
}

impl Args {
    pub(super) fn plan(&self) -> Plan {
        Plan {
            batch: self.batch.map(NonZeroUsize::get),
            pause: self.pause.div_duration_f64(self.window).ceil() as u32,
            judges: !self.no_judge,
            can_undo: self.exec.is_none() || self.undo_exec.is_some(),
            canary: self.canary.clone(),
            by_zone: self.by_zone,
            skips_down: self.skip_down,
            stop_after: self.stop_after,
        }
    }
}
