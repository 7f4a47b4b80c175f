//! What the output of `influx_inspect export` has besides points: a list of databases, and comments that say to
//! which database and retention policy the next points belong.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::{Args, Step, Steps};

/// The policy whose data is in the database of the bare name.
const AUTOGEN: &str = "autogen";

/// Begins a file of this program's own. That has nanoseconds, the usual escapes, and each database by its full name.
pub const OWN_HEADING: &str = "# WINDLASS EXPORT";

pub enum Directive {
    /// The line with which `influx_inspect` begins.
    Heading,
    OwnHeading,
    BeginDefinitions,
    Define {
        database: String,
        policy: String,
    },
    BeginData,
    Database(String),
    Policy(String),
}

#[derive(Default)]
pub struct Export {
    has_heading: bool,
    is_own: bool,
    /// The policies of each database, while they are being listed.
    definitions: Option<BTreeMap<String, Vec<String>>>,
    database: Option<String>,
    policy: Option<String>,
}

impl Export {
    /// Whether a database wrote it, and so in nanoseconds. A file for `influx -import` may be in any unit.
    pub fn has_heading(&self) -> bool {
        self.has_heading
    }

    /// Whether it is by InfluxDB 1, or for its `influx -import`.
    pub fn is_influx1(&self) -> bool {
        !self.is_own && (self.has_heading || self.database.is_some())
    }

    /// Whether lines are statements, and not points.
    pub fn is_defining(&self) -> bool {
        self.definitions.is_some()
    }

    /// What a line that is no point says, if anything.
    pub fn directive(&self, line: &str) -> Result<Option<Directive>> {
        let after = |prefix| line.strip_prefix(prefix).map(|name: &str| name.trim().to_owned());
        Ok(match line.trim_end() {
            "# DDL" => Some(Directive::BeginDefinitions),
            "# DML" => Some(Directive::BeginData),
            OWN_HEADING => Some(Directive::OwnHeading),
            "" => None,
            comment if comment.starts_with("# INFLUXDB EXPORT") => Some(Directive::Heading),
            comment if comment.starts_with('#') => after("# CONTEXT-DATABASE:")
                .map(Directive::Database)
                .or_else(|| after("# CONTEXT-RETENTION-POLICY:").map(Directive::Policy)),
            statement => Some(definition(statement).with_context(|| {
                format!("before # DML, expected CREATE DATABASE name [WITH NAME policy], and found: {statement:.200}")
            })?),
        })
    }

    pub fn follow(&mut self, directive: Directive, args: &Args, steps: Steps) -> Result<()> {
        match directive {
            Directive::Heading => self.has_heading = true,
            Directive::OwnHeading => (self.has_heading, self.is_own) = (true, true),
            Directive::BeginDefinitions => self.definitions = Some(BTreeMap::new()),
            Directive::Define { database, policy } => {
                self.enter(database.clone(), args)?;
                self.definitions.get_or_insert_default().entry(database).or_default().push(policy);
            }
            Directive::BeginData => self.end_definitions(args, steps)?,
            Directive::Database(name) => self.enter(name, args)?,
            Directive::Policy(name) => self.policy = Some(name),
        }
        Ok(())
    }

    fn enter(&mut self, database: String, args: &Args) -> Result<()> {
        let is_another = self.database.as_ref().is_some_and(|last| *last != database);
        ensure!(
            !is_another || args.db.is_none(),
            "the export holds several databases: leave out --db and WINDLASS_DB, and each keeps its name"
        );
        (self.database, self.policy) = (Some(database), None);
        Ok(())
    }

    /// An export does not say which policy is the default. As with `influx -import`, that is the first, but only if
    /// there is no `autogen`.
    pub fn end_definitions(&mut self, args: &Args, steps: Steps) -> Result<()> {
        for (name, mut policies) in self.definitions.take().unwrap_or_default() {
            if !policies.iter().any(|policy| policy == AUTOGEN) {
                let name = args.db.clone().unwrap_or(name);
                steps(Step::CreateDatabase { name, default_policy: policies.remove(0) })?;
            }
        }
        Ok(())
    }

    /// Whether the next points are for the default policy of `database`: the file names a database, and nothing a policy.
    pub fn means_default(&self, database: &str) -> bool {
        !self.is_own
            && self.database.is_some()
            && !database.contains('/')
            && self.policy.as_deref().is_none_or(str::is_empty)
    }

    /// Where the next points go.
    pub fn database(&self, args: &Args) -> Result<String> {
        let database = args.database().or_else(|error| self.database.as_deref().ok_or(error))?;
        Ok(match self.policy.as_deref() {
            None | Some("" | AUTOGEN) => database.into(),
            Some(policy) => format!("{database}/{policy}"),
        })
    }
}

fn definition(statement: &str) -> Option<Directive> {
    let (database, rest) = name(statement.trim_end_matches(';').strip_prefix("CREATE DATABASE ")?)?;
    let (policy, rest) = rest.strip_prefix(" WITH NAME ").map_or(Some((AUTOGEN.into(), rest)), name)?;
    rest.is_empty().then_some(Directive::Define { database, policy })
}

/// The bare or quoted name that `text` starts with, and the rest.
fn name(text: &str) -> Option<(String, &str)> {
    let Some(quoted) = text.strip_prefix('"') else {
        let (name, rest) = text.split_at(text.find(' ').unwrap_or(text.len()));
        return Some((name.into(), rest));
    };
    let (mut name, mut characters) = (String::new(), quoted.chars());
    loop {
        match characters.next()? {
            '"' => return Some((name, characters.as_str())),
            '\\' => name.push(characters.next()?),
            other => name.push(other),
        }
    }
}
