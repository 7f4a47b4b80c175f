//! What the output of `influx_inspect export` has besides points: a list of databases, and comments that say to
//! which database and retention policy the next points belong.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
pub use windlass_line::OWN_HEADING;

use super::{Args, Step, Steps};

/// The policy whose data is in the database of the bare name.
const AUTOGEN: &str = "autogen";

pub enum Directive {
    /// The line with which `influx_inspect` begins.
    Heading,
    OwnHeading,
    BeginDefinitions,
    Define(Definition),
    BeginData,
    Database(String),
    Policy(String),
}

/// What a statement before `# DML` says of a policy.
#[derive(Debug, Default, PartialEq)]
pub struct Definition {
    database: String,
    policy: String,
    is_default: bool,
    /// Its points expire.
    has_duration: bool,
}

#[derive(Default)]
pub struct Export {
    has_heading: bool,
    is_own: bool,
    /// The policies of each database, while they are being listed.
    definitions: Option<BTreeMap<String, Vec<Definition>>>,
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
            // It follows the plain form, which loses the blanks at the ends of a name.
            comment if let Some(name) = comment.strip_prefix("# CONTEXT-DATABASE-JSON:") => {
                Some(Directive::Database(serde_json::from_str(name).with_context(|| format!("in {comment:.200}"))?))
            }
            comment if comment.starts_with('#') => after("# CONTEXT-DATABASE:")
                .map(Directive::Database)
                .or_else(|| after("# CONTEXT-RETENTION-POLICY:").map(Directive::Policy)),
            statement => Some(definition(statement).map(Directive::Define).with_context(|| {
                format!("before # DML, expected CREATE DATABASE or CREATE RETENTION POLICY, and found: {statement:.200}")
            })?),
        })
    }

    pub fn follow(&mut self, directive: Directive, args: &Args, steps: Steps) -> Result<()> {
        match directive {
            Directive::Heading => self.has_heading = true,
            Directive::OwnHeading => (self.has_heading, self.is_own) = (true, true),
            Directive::BeginDefinitions => self.definitions = Some(BTreeMap::new()),
            Directive::Define(definition) => {
                let Definition { database, policy, .. } = &definition;
                self.enter(database.clone(), args)?;
                if definition.has_duration {
                    steps(Step::Note(format!(
                        "the duration of the policy {policy} of {database} was not applied"
                    )))?;
                }
                self.definitions
                    .get_or_insert_default()
                    .entry(database.clone())
                    .or_default()
                    .push(definition);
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
    /// there is no `autogen`. A file that was written by hand may say.
    pub fn end_definitions(&mut self, args: &Args, steps: Steps) -> Result<()> {
        for (name, policies) in self.definitions.take().unwrap_or_default() {
            let default = policies.iter().rfind(|it| it.is_default);
            let default = default.or(policies.iter().find(|it| it.policy == AUTOGEN)).unwrap_or(&policies[0]);
            if default.policy != AUTOGEN {
                let name = args.db.clone().unwrap_or(name);
                steps(Step::CreateDatabase { name, default_policy: default.policy.clone() })?;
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

fn definition(statement: &str) -> Option<Definition> {
    let (mut words, mut rest) = (Vec::new(), statement.trim_end_matches(';').trim());
    while !rest.is_empty() {
        let (word, after) = name(rest)?;
        words.push((word.to_ascii_uppercase(), word));
        rest = after.trim_start();
    }
    let words = Vec::from_iter(words.iter().map(|(keyword, name)| (&**keyword, &**name)));
    let (database, policy, mut options) = match words[..] {
        [("CREATE", _), ("DATABASE", _), (_, database)] => (database, AUTOGEN, &[][..]),
        [("CREATE", _), ("DATABASE", _), (_, database), ("WITH", _), ref rest @ ..] => {
            (database, AUTOGEN, rest)
        }
        [("CREATE", _), ("RETENTION", _), ("POLICY", _), (_, policy), ("ON", _), (_, on), ref rest @ ..] => {
            (on, policy, rest)
        }
        _ => return None,
    };
    let mut found = Definition { database: database.into(), policy: policy.into(), ..Definition::default() };
    while let Some(&(option, _)) = options.split_off_first() {
        match option {
            "DEFAULT" => found.is_default = true,
            "NAME" => found.policy = options.split_off_first()?.1.into(),
            "DURATION" => {
                found.has_duration = options.split_off_first()?.1.contains(|it| matches!(it, '1'..='9'))
            }
            "REPLICATION" => options = options.get(1..)?,
            "SHARD" => options = options.get(2..)?,
            _ => return None,
        }
    }
    Some(found)
}

/// The bare or quoted name that `text` starts with, and the rest.
fn name(text: &str) -> Option<(String, &str)> {
    let Some(quoted) = text.strip_prefix('"') else {
        let (name, rest) = text.split_at(text.find(char::is_whitespace).unwrap_or(text.len()));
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

#[test]
fn a_policy_is_defined_by_either_statement_in_any_case() {
    for (statement, policy, is_default, has_duration) in [
        ("create database \"On\";", AUTOGEN, false, false),
        (
            "CREATE DATABASE \"On\" WITH DURATION 30d REPLICATION 1 SHARD DURATION 1h NAME Year",
            "Year",
            false,
            true,
        ),
        ("CREATE RETENTION POLICY \"a b\" ON \"On\" DURATION 0s REPLICATION 1", "a b", false, false),
        (
            "create  retention\tpolicy \"default\" on \"On\" duration inf replication 1 default",
            "default",
            true,
            false,
        ),
    ] {
        let meant = Definition { database: "On".into(), policy: policy.into(), is_default, has_duration };
        assert_eq!(definition(statement), Some(meant));
    }
    assert_eq!(
        ["DROP DATABASE a", "CREATE DATABASE a b", "CREATE DATABASE a WITH NAME"].map(definition),
        [None, None, None]
    );
}
