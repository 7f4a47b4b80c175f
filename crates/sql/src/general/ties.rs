//! Keeping the meaning of a view that goes by the [places](super::places) of columns.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Select, SelectItem, SelectItemQualifiedWildcardKind, TableFactor, Visitor,
};
use datafusion::sql::sqlparser::tokenizer::{Location, Span};
use windlass_base::{ColumnKind, Sequence};
use windlass_catalog::{Catalog, StoredView, TableSchema};

use super::places::Reliance;
use super::resolve::{PlannedView, Resolver};
use crate::home::Home;
use crate::parse::walk;
use crate::parse::{Tokens, last_part, offset_in};
use crate::session::Session;
use crate::table::{TIME, all_columns};
use crate::{Error, Result, fold_case, quoted_name};

/// A join by `USING` may show its keys with the other table, so that later columns move up. Lists allow for so many.
const MAX_SPARE: usize = 3;
/// For each of so many lists, the view is planned a few times more.
const MAX_SHORTENED: usize = 8;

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
    let mut lists = Vec::new();
    for mention in mentions(&view.query)?.into_iter().rev() {
        let (Some(&count), table) = (counts.get(&mention.start), &view.query[mention.text.clone()]) else {
            continue;
        };
        let form = if is_by_field && table.ends_with(')') { " WHERE field IS NULL" } else { "" };
        let whole = plan(&StoredView { columns: Vec::new(), query: format!("SELECT * FROM {table}{form}") })
            .await?
            .plan;
        lists.push((
            mention,
            count,
            Vec::from_iter(whole.schema().fields().iter().map(|it| quoted_name(it.name()))),
        ));
    }
    // An open list has so many columns, and then any others. A closed one has all, and takes no new ones.
    let listing = |lengths: &[Option<usize>]| {
        let (mut query, mut aliases) = (view.query.clone(), Vec::new());
        for ((Mention { text, implied_alias, .. }, _, all), length) in lists.iter().zip(lengths) {
            let first = all[..length.unwrap_or(all.len())].join(", ");
            if first.is_empty() {
                continue;
            }
            let rest = if length.is_some() { format!(", * EXCLUDE ({first})") } else { String::new() };
            let alias =
                implied_alias.as_ref().map(|name| format!(" AS {}", quoted_name(name))).unwrap_or_default();
            query.replace_range(
                text.clone(),
                &format!("(SELECT {first}{rest} FROM {}){alias}", &view.query[text.clone()]),
            );
            aliases.extend(implied_alias.clone());
        }
        Result::<_>::Ok(StoredView { query: with_bare_qualifiers(&query, &aliases)?, ..view.clone() })
    };
    let holds = async |lengths: &[Option<usize>]| {
        Result::<_>::Ok(plan(&listing(lengths)?).await?.reliances.is_empty())
    };
    let mut lengths = vec![None; lists.len()];
    for spare in 0..=MAX_SPARE {
        let open = Vec::from_iter(
            lists.iter().map(|(_, count, all)| Some(count.saturating_add(spare).min(all.len()))),
        );
        if holds(&open).await? {
            lengths = open;
            break;
        }
    }
    // The view fails once a listed column is dropped, so each list is made as short as it can be.
    for (at, (.., all)) in lists.iter().enumerate().take(MAX_SHORTENED) {
        let mut untried = 0..lengths[at].unwrap_or(all.len() + 1);
        while !untried.is_empty() {
            let (length, mut shorter) = (untried.start.midpoint(untried.end), lengths.clone());
            shorter[at] = Some(length);
            if holds(&shorter).await? {
                (lengths, untried.end) = (shorter, length);
            } else {
                untried.start = length + 1;
            }
        }
    }
    let listed = listing(&lengths)?;
    // The planner shows a key of `USING` with the table whose name sorts first, and an alias has no schema.
    if lists.iter().any(|(it, ..)| it.implied_alias.is_some() && view.query[it.text.clone()].contains('.')) {
        let names = async |query: &String| {
            let planned = plan(&StoredView { columns: Vec::new(), query: query.clone() }).await.ok()?;
            Some(Vec::from_iter(planned.plan.schema().fields().iter().map(|it| it.name().clone())))
        };
        if names(&view.query).await != names(&listed.query).await {
            let why = "the places of this view's columns cannot be kept: give each joined table an alias, or list the columns";
            return Err(Error::Invalid(why.into()));
        }
    }
    Ok(listed)
}

/// Whether a stored text has a subquery of the form that [`tied`] writes.
pub(crate) fn may_have_ties(sql: &str) -> bool {
    sql.contains("(SELECT \"")
}

/// `sql` with `t.kw` for each `public.t.kw`, since a table that is read through a list has only an alias.
fn with_bare_qualifiers(sql: &str, aliases: &[String]) -> Result<String> {
    struct Finder<'a>(&'a str, Vec<Range<usize>>, &'a [String]);
    impl Finder<'_> {
        fn note(&mut self, table: &[&Ident]) {
            if let [first, .., last] = table
                && self.2.contains(&fold_case(last))
                && first.span.start.line > 0
            {
                self.1.push(offset_in(self.0, first.span.start)..offset_in(self.0, last.span.start));
            }
        }
    }
    impl Visitor for Finder<'_> {
        type Break = ();

        fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
            for item in &select.projection {
                if let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(of), _) =
                    item
                {
                    self.note(&Vec::from_iter(of.0.iter().filter_map(|it| it.as_ident())));
                }
            }
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            if let Expr::CompoundIdentifier(parts) = expr {
                self.note(&Vec::from_iter(&parts[..parts.len().saturating_sub(1)]));
            }
            ControlFlow::Continue(())
        }
    }
    let (mut finder, mut bare) = (Finder(sql, Vec::new(), aliases), sql.to_owned());
    _ = walk(&Tokens::new(sql, None)?.any_statement()?, &mut finder);
    finder.1.sort_by_key(|it| it.start);
    finder.1.dedup();
    finder.1.into_iter().rev().for_each(|prefix| bare.replace_range(prefix, ""));
    Ok(bare)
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
    _ = walk(&Tokens::new(sql, None)?.any_statement()?, &mut finder);
    finder.2.sort_by_key(|mention| mention.start);
    Ok(finder.2)
}
