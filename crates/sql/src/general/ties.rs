//! Keeping the meaning of a view that goes by the [places](super::places) of columns.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{TableFactor, Visit, Visitor};
use datafusion::sql::sqlparser::tokenizer::{Location, Span};
use windlass_base::{ColumnKind, Sequence};
use windlass_catalog::{Catalog, StoredView, TableSchema};

use super::places::Reliance;
use super::resolve::{PlannedView, Resolver};
use crate::home::Home;
use crate::parse::{Tokens, last_part, offset_in};
use crate::session::Session;
use crate::table::{TIME, all_columns};
use crate::{Error, Result, quoted_name};

/// Refuses a view that was stored without ties at the entry `since`, unless the places that it goes by cannot have moved.
pub(super) fn check(reliances: &[Reliance], catalog: &Catalog, since: Sequence) -> Result<()> {
    let has_only_grown = |table: &TableSchema| {
        table.column_count() == table.next_column().0 as usize
            && catalog.columns_changed_since(table.database, table.id, since).next().is_none()
    };
    let holds = |Reliance { count, is_exact, growth }: &Reliance| {
        let mut tables = growth.tables.values();
        tables.all(|it| {
            has_only_grown(it)
                && (*is_exact || growth.is_plain && has_kept_places(it, *count, growth.followers))
        })
    };
    let why = "it goes by the places of the columns under a time series' *, which a new field may have shifted: create it again";
    reliances.iter().all(holds).then_some(()).ok_or_else(|| Error::Invalid(why.into()))
}

/// Whether the first `count` columns have been the same for as long as there have been that many, with their `followers`.
fn has_kept_places(table: &TableSchema, count: usize, followers: usize) -> bool {
    let first_tags = table.columns().take_while(|it| it.kind == ColumnKind::Tag).count();
    let oldest =
        table.columns().take(count.saturating_sub(1 + followers).max(first_tags + 1)).map(|it| it.name);
    let mut oldest = Vec::from_iter(oldest.chain([TIME]));
    oldest.sort_unstable();
    oldest.into_iter().take(count).eq(all_columns(table).into_iter().take(count).map(|it| it.0))
        && count < usize::MAX
}

/// A new view as it is to be stored: each table on whose places it relies is read through a list of the columns that it
/// has now. New columns follow those, unless they would shift others.
pub(crate) async fn tied(
    home: &Home,
    name: &str,
    view: StoredView,
    session: &Arc<Session>,
) -> Result<StoredView> {
    let plan = async |view: &StoredView| Resolver::new(session).view(home, name, view, None).await;
    let mut counts = BTreeMap::new();
    let PlannedView { reliances, is_by_field, .. } = plan(&view).await?;
    for Reliance { count, growth, .. } in reliances {
        growth
            .mentions
            .into_iter()
            .for_each(|at| _ = counts.entry(at).and_modify(|it| *it = count.max(*it)).or_insert(count));
    }
    if counts.is_empty() {
        return Ok(view);
    }
    let (mut open, mut closed) = (view.clone(), view.clone());
    for Mention { start, text, implied_alias } in mentions(&view.query)?.into_iter().rev() {
        let (Some(&count), table) = (counts.get(&start), &view.query[text.clone()]) else { continue };
        let form = if is_by_field && table.ends_with(')') { " WHERE field IS NULL" } else { "" };
        let whole = plan(&StoredView { columns: Vec::new(), query: format!("SELECT * FROM {table}{form}") })
            .await?
            .plan;
        let all = Vec::from_iter(whole.schema().fields().iter().map(|field| quoted_name(field.name())));
        let first = all[..count.min(all.len())].join(", ");
        let alias = implied_alias.map(|name| format!(" AS {}", quoted_name(&name))).unwrap_or_default();
        open.query.replace_range(
            text.clone(),
            &format!("(SELECT {first}, * EXCLUDE ({first}) FROM {table}){alias}"),
        );
        closed.query.replace_range(text, &format!("(SELECT {} FROM {table}){alias}", all.join(", ")));
    }
    Ok(if plan(&open).await?.reliances.is_empty() { open } else { closed })
}

/// A table, a view or a call in a `FROM`.
struct Mention {
    start: Location,
    text: Range<usize>,
    /// The name that it goes by, if it has no alias.
    implied_alias: Option<String>,
}

/// In the order of the text.
fn mentions(sql: &str) -> Result<Vec<Mention>> {
    struct Finder<'a>(&'a str, Tokens<'a>, Vec<Mention>);
    impl Visitor for Finder<'_> {
        type Break = ();

        fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
            let Self(sql, tokens, found) = self;
            if let TableFactor::Table { name, args, alias, .. } = table {
                let Span { start, end } =
                    Span::union_iter(name.0.iter().filter_map(|it| Some(it.as_ident()?.span)));
                let end = args.as_ref().and_then(|_| tokens.end_of_next_bracket(end)).unwrap_or(end);
                let implied_alias = last_part(name).filter(|_| alias.is_none());
                let text = (start.line > 0).then(|| offset_in(sql, start)..offset_in(sql, end));
                found.extend(text.map(|text| Mention { start, text, implied_alias }));
            }
            ControlFlow::Continue(())
        }
    }
    let mut finder = Finder(sql, Tokens::new(sql, None)?, Vec::new());
    _ = Tokens::new(sql, None)?.any_statement()?.visit(&mut finder);
    finder.2.sort_by_key(|mention| mention.start);
    Ok(finder.2)
}
