//! `pg_catalog`, and the other words that only PostgreSQL has.
//!
//! Its tables are views over the engine's own `information_schema`, and its functions are macros. Both are written in SQL,
//! in the files beside this one. A query that names any has them written out in its tree, and then runs like every other, with
//! the same rights and limits.

pub(crate) mod adbc;
mod growth;
mod prune;
mod rewrite;
mod shape;
pub(crate) mod syntax;

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use datafusion::functions_aggregate::all_default_aggregate_functions;
use datafusion::sql::sqlparser::ast::{Expr, MacroDefinition, Query, Statement};
use parking_lot::Mutex;
use windlass_base::HashMap;
use windlass_door::Reading;
use windlass_sql::{Dialect, Request, Source};

use self::rewrite::{Rewriter, Stop};
pub(crate) use self::shape::shown_name;
use self::syntax::parse;
use crate::error::Result;
use crate::lexer::lexemes;
use crate::params::Bound;
use crate::settings::Settings;
use crate::types::{Facts, SCALARS};

/// Words that mean something else to the engine, or nothing.
const KEYWORDS: [&str; 8] = [
    "pg_catalog",
    "information_schema",
    "regclass",
    "regtype",
    "current_user",
    "session_user",
    "current_schema",
    "escape",
];
/// No word that is looked for is longer.
const MAX_WORD_BYTES: usize = 40;

static DEFINITIONS: LazyLock<Definitions> = LazyLock::new(Definitions::read);

#[derive(Default)]
struct Definitions {
    /// By name, with the schema unless that is `pg_catalog`.
    views: HashMap<String, Box<Query>>,
    /// By name, with the names of their arguments.
    macros: HashMap<String, (Vec<String>, Expr)>,
    /// The names of the engine's aggregate functions.
    aggregates: Vec<String>,
}

/// Reads the definitions now, so that no query is charged for them.
pub(crate) fn load() {
    LazyLock::force(&DEFINITIONS);
}

impl Definitions {
    fn read() -> Self {
        let text = [include_str!("tables.sql"), include_str!("functions.sql"), &of_types()].concat();
        let functions = all_default_aggregate_functions();
        let aggregates =
            functions.iter().flat_map(|it| [&[it.name().into()], it.aliases()].concat()).collect();
        let mut all = Self { aggregates, ..Self::default() };
        for statement in parse(&text).expect("the definitions are SQL") {
            match statement {
                Statement::CreateView(view) if view.columns.is_empty() => {
                    _ = all.views.insert(view.name.to_string(), view.query)
                }
                Statement::CreateView(view) => {
                    all.views.insert(
                        view.name.to_string(),
                        prune::without_rows(view.columns.into_iter().map(|it| it.name)),
                    );
                }
                Statement::CreateMacro { name, args, definition: MacroDefinition::Expr(body), .. } => {
                    all.macros.insert(
                        syntax::last_name(&name),
                        (args.into_iter().flatten().map(|it| it.name.value).collect(), body),
                    );
                }
                other => panic!("neither a view nor a macro: {other}"),
            }
        }
        all
    }
}

/// The definitions that list every type.
fn of_types() -> String {
    let each =
        |between, write: fn(&Facts) -> String| SCALARS.iter().map(write).collect::<Vec<_>>().join(between);
    let rows = each(", ", |Facts { oid, array_oid, size, category, name, .. }| {
        format!(
            "({oid}, '{name}', {size}, '{category}', 0, {array_oid}), ({array_oid}, '_{name}', -1, 'A', {oid}, 0)"
        )
    });
    let names = each(" ", |Facts { oid, array_oid, sql_name, .. }| {
        format!("WHEN {oid} THEN '{sql_name}' WHEN {array_oid} THEN '{sql_name}[]'")
    });
    let oids = each(" ", |Facts { oid, name, sql_name, .. }| {
        format!("WHEN '{name}' THEN {oid} WHEN '{sql_name}' THEN {oid}")
    });
    let sizes = each(" ", |Facts { oid, size, .. }| format!("WHEN {oid} THEN {size}"));
    let short_names = each(" ", |Facts { oid, name, .. }| format!("WHEN {oid} THEN '{name}'"));
    format!(
        "CREATE VIEW windlass.types AS SELECT * FROM (VALUES {rows}) AS t(oid, typname, typlen, typcategory, typelem, typarray);
         CREATE MACRO format_type(kind) AS CASE CAST(kind AS BIGINT) {names} END;
         CREATE MACRO to_regtype(kind) AS CASE CAST(kind AS TEXT) {oids} END;
         CREATE MACRO windlass_type_size(kind) AS CASE kind {sizes} END;
         CREATE MACRO windlass_type_name(kind) AS CASE kind {short_names} END;
         CREATE MACRO version() AS 'PostgreSQL ' || current_setting('server_version') || ' (Windlass {})';",
        env!("CARGO_PKG_VERSION")
    )
}

fn needs_translating(sql: &str) -> bool {
    let (mut buffer, mut is_macro, mut reads_time) = ([0; MAX_WORD_BYTES], false, false);
    let mut lists_rows = false;
    lexemes(sql).any(|lexeme| {
        let follows_macro = std::mem::take(&mut is_macro);
        let text = lexeme.text.trim_matches('"');
        let Some(word) = buffer.get_mut(..text.len()) else { return false };
        word.copy_from_slice(text.as_bytes());
        word.make_ascii_lowercase();
        let word = str::from_utf8(word).unwrap_or_default();
        is_macro = DEFINITIONS.macros.contains_key(word) || rewrite::OF_SESSION.contains(&word);
        reads_time |= matches!(word, "to_timestamp" | "to_date");
        lists_rows |= word == "values" && !windlass_sql::is_change(sql);
        follows_macro && word == "("
            || lists_rows && lexeme.placeholder().is_some()
            || word == "bytea"
            || KEYWORDS.contains(&word)
            || DEFINITIONS.views.contains_key(word)
            || reads_time && word.contains("yyyy")
    })
}

/// Has `engine` plan or run the query, in its own words.
pub(crate) async fn ask<T, F: Future<Output = windlass_sql::Result<T>>>(
    reading: &Reading,
    settings: &Settings,
    bound: Bound,
    engine: impl Fn(Request) -> F,
) -> Result<T> {
    let mut rewriter = match needs_translating(&bound.sql) {
        true => Some(Box::pin(rewriter_for(reading, settings, &bound)).await?),
        false => None,
    };
    loop {
        let (mut request, stop) = (bound.clone().request(&settings.database), Arc::new(Mutex::new(None)));
        if let Some(rewriter) = rewriter.clone() {
            let (stop, first_step) = (stop.clone(), bound.first_step.clone());
            request.params.dialect = Some(Dialect::new(move |tree| {
                first_step.iter().try_for_each(|step| step.translate(tree))?;
                rewriter.clone().rewrite(tree).map_err(|why| {
                    *stop.lock() = Some(why);
                    windlass_sql::Error::Invalid("the statement was not translated".into())
                })
            }));
        }
        let outcome = engine(request).await;
        let stop = stop.lock().take();
        match (outcome, stop, &mut rewriter) {
            (Err(_), Some(Stop::Refused(why)), _) => return Err(why),
            (Err(_), Some(Stop::LacksClashingNames), Some(rewriter)) => {
                rewriter.clashing = Some(Box::pin(clashing_names(reading, &settings.database)).await?);
            }
            // In PostgreSQL, two columns may have one name.
            (Err(windlass_sql::Error::Invalid(why)), _, None)
                if why.contains("unique expression names") && !windlass_sql::is_change(&bound.sql) =>
            {
                rewriter = Some(Rewriter::new(settings.clone(), Vec::new()));
            }
            (outcome, ..) => return Ok(outcome?),
        }
    }
}

/// asyncpg looks up an array's type with recursions within recursions, for the sake of kinds of type that do not exist here.
/// It gets a plain query that has the same answer.
pub(crate) fn simplified(sql: &str) -> &str {
    const TYPES_OF_ASYNCPG: &str = "SELECT oid, 'pg_catalog' AS ns, typname AS name, typtype::bytea AS kind, NULL AS basetype,
            typelem AS elemtype, typdelim::bytea AS elemdelim, NULL AS range_subtype, NULL AS attrtypoids, NULL AS attrnames,
            CAST(typelem = 0 AS INT) AS depth, NULL AS basetype_name, format_type(typelem) AS elemtype_name,
            NULL AS range_subtype_name
        FROM pg_type WHERE oid = ANY($1::oid[]) OR typarray = ANY($1::oid[]) ORDER BY depth DESC";
    if sql.starts_with("WITH RECURSIVE typeinfo_tree(") { TYPES_OF_ASYNCPG } else { sql }
}

async fn rewriter_for(reading: &Reading, settings: &Settings, bound: &Bound) -> Result<Rewriter> {
    let stand_ins = adbc::stand_ins(reading, &settings.database, bound).await?;
    if !stand_ins.is_empty() {
        return Ok(Rewriter::new(settings.clone(), vec![settings.database.as_str().into()]).with(stand_ins));
    }
    let lists_databases = lexemes(&bound.sql).any(|it| it.value() == "pg_database");
    let databases = if lists_databases { reading.databases().await? } else { Vec::new() };
    Ok(Rewriter::new(settings.clone(), databases))
}

/// For `windlass_table_oid`.
async fn clashing_names(reading: &Reading, database: &str) -> Result<String> {
    const QUERY: &str = "SELECT coalesce(string_agg(table_name, chr(10) ORDER BY table_name), '') FROM (
        SELECT table_name FROM information_schema.tables WHERE table_schema = 'iox'
        QUALIFY row_number() OVER (PARTITION BY pg_oid(table_name) ORDER BY table_name) > 1)";
    let row =
        reading.door.engine.query(reading, Bound::plain(QUERY).request(database)).await?.collect().await?;
    Ok(row.column(0).as_string::<i32>().value(0).into())
}

#[test]
fn a_query_of_data_is_left_as_it_is() {
    assert!(!needs_translating(
        "SELECT version, \"user\", 'pg_class' FROM pg_stats_of_mine WHERE to_date(a) > b"
    ));
    assert!(
        ["select VERSION ()", "SELECT * FROM \"pg_class\"", "SELECT 't'::regclass"]
            .into_iter()
            .all(needs_translating)
    );
}
