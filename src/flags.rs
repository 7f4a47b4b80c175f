//! Reading the command line, with two things that every command gets: secrets from files, and optional flags.

use std::ffi::OsString;
use std::path::PathBuf;

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, Parser, value_parser};

const OPTIONAL: &str = "--optional";

/// Call this before any thread is started.
pub fn parse<C: Parser>() -> C {
    let command = || with_secret_files(C::command());
    let words = resolve_optional(&command(), std::env::args_os().collect());
    let secrets = match command().ignore_errors(true).try_get_matches_from(&words) {
        Ok(given) => read_secrets(&command(), &given).unwrap_or_else(|error| error.exit()),
        Err(_) => Vec::new(),
    };
    // Clap takes a variable's value as it builds the command. No child process inherits the secret.
    let earlier = secrets.into_iter().map(|(variable, secret)| swap_variable(variable, Some(secret.into())));
    let earlier: Vec<_> = earlier.collect();
    let with_secrets = command();
    earlier.into_iter().for_each(|(variable, value)| drop(swap_variable(variable, value)));
    C::from_arg_matches(&with_secrets.get_matches_from(words)).unwrap_or_else(|error| error.exit())
}

fn swap_variable(name: String, value: Option<OsString>) -> (String, Option<OsString>) {
    let earlier = std::env::var_os(&name);
    // SAFETY: the process has one thread.
    unsafe {
        match value {
            Some(value) => std::env::set_var(&name, value),
            None => std::env::remove_var(&name),
        }
    }
    (name, earlier)
}

/// The flag and the variable of each secret that `command` takes.
fn secrets(command: &Command) -> impl Iterator<Item = (&Arg, &str, &str)> {
    let named =
        command.get_arguments().filter_map(|arg| Some((arg, arg.get_long()?, arg.get_env()?.to_str()?)));
    named.filter(|(arg, _, variable)| arg.is_hide_env_values_set() || variable.ends_with("_ACCESS_KEY"))
}

/// Adds `--token-file` and `WINDLASS_TOKEN_FILE` beside `--token`, and likewise for every secret.
fn with_secret_files(command: Command) -> Command {
    let twin = |(secret, flag, variable): (&Arg, &str, &str)| {
        let name: &str = format!("{flag}-file").leak();
        Arg::new(name)
            .long(name)
            .env(&*format!("{variable}_FILE").leak())
            .value_name("FILE")
            .value_parser(value_parser!(PathBuf))
            .global(secret.is_global_set())
            .help(format!("Read --{flag} from this file"))
            .help_heading("Secrets in files")
    };
    let twins: Vec<_> = secrets(&command).map(twin).collect();
    command.args(twins).mut_subcommands(with_secret_files)
}

/// Each secret that is to come from a file, by its variable. A flag wins over a variable, and a value over a file.
fn read_secrets(command: &Command, given: &ArgMatches) -> Result<Vec<(String, String)>, clap::Error> {
    let mut found = match given.subcommand() {
        Some((name, inner)) => {
            command.find_subcommand(name).map_or(Ok(Vec::new()), |it| read_secrets(it, inner))?
        }
        None => Vec::new(),
    };
    for (secret, flag, variable) in secrets(command) {
        let twin = format!("{flag}-file");
        let Some(file) = given.get_one::<PathBuf>(&twin) else { continue };
        let value = given
            .value_source(secret.get_id().as_str())
            .filter(|source| *source != ValueSource::DefaultValue);
        if value >= given.value_source(&twin) {
            continue;
        }
        let unusable = |why: &dyn std::fmt::Display| {
            clap::Error::raw(ErrorKind::Io, format!("cannot read --{flag} from {}: {why}\n", file.display()))
        };
        let text = std::fs::read_to_string(file).map_err(|error| unusable(&error))?;
        match text.trim_end_matches(['\r', '\n']) {
            "" => return Err(unusable(&"it is empty")),
            text if text.contains(['\0', '\n']) => return Err(unusable(&"it is not one line of text")),
            text => found.push((variable.into(), text.into())),
        }
    }
    Ok(found)
}

/// Turns each `--optional=--flag=value` into `--flag=value`, if the command has that flag.
fn resolve_optional(command: &Command, words: Vec<OsString>) -> Vec<OsString> {
    let has = |command: &Command, flag: &str| {
        command.get_arguments().any(|arg| arg.get_long() == flag.strip_prefix("--"))
    };
    let Some(command) =
        words.get(1).and_then(|name| command.find_subcommand(name)).filter(|it| has(it, OPTIONAL))
    else {
        return words;
    };
    let resolve = |word: OsString| {
        let inner = word.to_str().and_then(|word| word.strip_prefix(OPTIONAL)?.strip_prefix('='));
        let known = inner.filter(|inner| inner.starts_with("--") && has(command, flag_name(inner)));
        known.map(OsString::from).unwrap_or(word)
    };
    words.into_iter().map(resolve).collect()
}

/// The flag without its value, which may be a secret.
pub fn flag_name(word: &str) -> &str {
    word.split_once('=').map_or(word, |(flag, _)| flag)
}
