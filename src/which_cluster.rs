//! Which cluster of `up` a command is for, and the one check that no other setting leads somewhere else.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, FromArgMatches, value_parser};
use windlass_local::{Cluster, Role};

use crate::up::{DEFAULT_DIR, DIR_VARIABLE};

/// `--dir`, and how each setting of the same command was given.
#[derive(Clone)]
pub struct WhichCluster {
    pub dir: PathBuf,
    /// By their IDs, those that were not left to their defaults.
    given: Vec<(String, ValueSource)>,
}

impl WhichCluster {
    fn source_of(&self, id: &str) -> Option<ValueSource> {
        self.given.iter().find(|it| it.0 == id).map(|it| it.1)
    }

    pub fn is_given(&self, id: &str) -> bool {
        self.source_of(id).is_some()
    }

    /// The cluster in the folder, if that was named and the setting `id` is no flag that beats its variable. A setting
    /// that is given must then be one that `fits` that cluster.
    pub fn beside(&self, id: &str, fits: impl FnOnce(&Cluster) -> bool) -> Result<Option<Cluster>> {
        let (own, other) = (self.source_of("dir"), self.source_of(id));
        let cluster = match Cluster::read(&self.dir) {
            _ if own.is_none() || own < other => return Ok(None),
            Err(_) if other == Some(ValueSource::CommandLine) => return Ok(None),
            read => read.with_context(|| format!("--dir or {DIR_VARIABLE} names no cluster"))?,
        };
        let variable = format!("WINDLASS_{}", id.replace('-', "_").to_uppercase());
        let name = |flag: &str, variable: &str, source| match source {
            Some(ValueSource::CommandLine) => format!("--{}", flag.replace('_', "-")),
            _ => variable.to_owned(),
        };
        ensure!(
            other.is_none() || fits(&cluster),
            "{} names one cluster, and {} another; leave one out",
            name("dir", DIR_VARIABLE, own),
            name(id, &variable, other)
        );
        Ok(Some(cluster))
    }

    /// For a command that takes no URL. A shell that has gone on to another cluster may still have the folder of the last.
    pub fn check_exported_url(&self) -> Result<()> {
        let url = std::env::var("WINDLASS_URL").ok().filter(|it| !it.is_empty());
        let Some(url) = url.filter(|_| self.source_of("dir") == Some(ValueSource::EnvVariable)) else {
            return Ok(());
        };
        ensure!(
            Cluster::read(&self.dir)?.with_role(Role::Node).any(|it| it.url == url.trim_end_matches('/')),
            "{DIR_VARIABLE} names one cluster, and WINDLASS_URL another; unset one, or give --dir"
        );
        Ok(())
    }
}

/// It must come before the other settings, whose parsers take their values out of the matches.
impl FromArgMatches for WhichCluster {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let sources =
            matches.ids().filter_map(|id| Some((id.to_string(), matches.value_source(id.as_str())?)));
        let given = sources.filter(|it| it.1 != ValueSource::DefaultValue).collect();
        Ok(Self { dir: matches.get_one("dir").cloned().unwrap_or_default(), given })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|it| *self = it)
    }
}

impl clap::Args for WhichCluster {
    fn augment_args(command: Command) -> Command {
        let dir = Arg::new("dir").long("dir").value_name("DIR").value_parser(value_parser!(PathBuf));
        let help = "The folder of a cluster started by `windlass up`, in place of --store";
        command.arg(dir.env(DIR_VARIABLE).default_value(DEFAULT_DIR).help(help))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}
