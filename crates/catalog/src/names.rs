//! Which names may be created. Replay never checks these, so the rules can change between releases.

use crate::Refusal;

/// The longest name of a database, table, column or node.
pub const MAX_NAME_BYTES: usize = 1024;

/// Accepts ASCII letters, digits, `_`, `-` and at most one inner `/`, starting with a letter or digit.
pub fn check_database_name(name: &str) -> Result<(), Refusal> {
    check_length("database", name)?;
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-/".contains(&byte);
    if name.as_bytes()[0].is_ascii_alphanumeric()
        && name.bytes().all(allowed)
        && name.matches('/').count() <= 1
        && !name.ends_with('/')
    {
        return Ok(());
    }
    Err(Refusal::Invalid(format!(
        "invalid database name '{name}': use ASCII letters, digits, '_', '-' and at most one inner '/', \
         and start with a letter or digit"
    )))
}

pub(crate) fn check_column_name(name: &str) -> Result<(), Refusal> {
    if name == "time" {
        return Err(Refusal::Invalid("'time' cannot be the name of a tag or field".into()));
    }
    check_length("column", name)
}

pub(crate) fn check_length(what: &str, name: &str) -> Result<(), Refusal> {
    if (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    Err(Refusal::Invalid(format!("a {what} name takes 1 to {MAX_NAME_BYTES} bytes, not {}", name.len())))
}
