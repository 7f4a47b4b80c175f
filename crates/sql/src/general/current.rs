//! `latest('TABLE')`: the newest value of each field of each series. It stands for a query of selectors.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Column, Result, ScalarValue, TableReference, plan_err};
use datafusion::functions::core::expr_fn::get_field;
use datafusion::functions_aggregate::expr_fn::max;
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableSource, cast, ident, lit};
use windlass_base::ColumnKind;

use super::scans::Source;
use crate::functions::Selector;
use crate::parse::Survey;
use crate::table::{TIME, all_columns, full_schema};

/// The columns of the form with a row for each field, besides tags and time.
pub(super) const FIELD: &str = "field";
const VALUE: &str = "value";
const TEXT: &str = "text";

/// A row for each series, with the table's own columns. Or else one for each field of each.
pub(super) fn of(
    name: TableReference,
    source: Source,
    survey: &Survey,
    by_field: bool,
) -> Result<Arc<dyn TableSource>> {
    let table = source.table.clone();
    let is_by_field = by_field && table.column(FIELD).is_none();
    let is_wanted = |name: &str| is_by_field || survey.uses_every_column || survey.words.contains(name);
    let columns = all_columns(&table).into_iter().filter_map(|(name, column)| Some((name, column?.kind)));
    let (tags, mut fields): (Vec<_>, Vec<_>) = columns.partition(|(_, kind)| *kind == ColumnKind::Tag);
    if let Some((tag, _)) = tags.iter().find(|(name, _)| is_by_field && [VALUE, TEXT].contains(name)) {
        return plan_err!("latest cannot give a row for each field of a table that has a tag named {tag}");
    }
    fields.retain(|(name, _)| is_wanted(name));
    crate::guard::check_width(tags.len() + fields.len())?;

    let rows =
        LogicalPlanBuilder::scan(name, Arc::new(Source { schema: full_schema(&table), ..source }), None)?;
    let (last, point) = (Selector::Last.function(), |index: usize| format!("__latest_{index}"));
    let points = (0..)
        .zip(&fields)
        .map(|(index, (name, _))| last.call(vec![ident(*name), ident(TIME)]).alias(point(index)));
    let tags = || tags.iter().map(|(name, _)| ident(*name).alias(*name));
    let newest = max(ident(TIME)).alias(point(fields.len()));
    let series = rows.aggregate(tags().map(Expr::unalias), points.chain([newest]))?;
    let half = |index: usize, half: &str| get_field(ident(point(index)), half);
    let plan = if is_by_field && !fields.is_empty() {
        let each = |part: &dyn Fn(usize) -> Expr| make_array((0..fields.len()).map(part).collect());
        let number = |index: usize| match fields[index].1 {
            ColumnKind::String => lit(ScalarValue::Float64(None)),
            _ => cast(half(index, "value"), DataType::Float64),
        };
        let lists = [
            each(&|index| lit(fields[index].0)).alias(FIELD),
            each(&number).alias(VALUE),
            each(&|index| cast(half(index, "value"), DataType::Utf8)).alias(TEXT),
            each(&|index| half(index, "time")).alias(TIME),
        ];
        let unnested = [FIELD, VALUE, TEXT, TIME].map(Column::new_unqualified).into();
        let lists = series.project(tags().chain(lists))?;
        lists.unnest_columns_with_options(unnested, Default::default())?.filter(ident(TIME).is_not_null())?
    } else {
        let values = (0..).zip(&fields).map(|(index, (name, _))| half(index, "value").alias(*name));
        let mut columns: Vec<_> =
            tags().chain(values).chain([ident(point(fields.len())).alias(TIME)]).collect();
        columns.sort_by_cached_key(|column| column.qualified_name().1);
        series.project(columns)?
    };
    Ok(Arc::new(Query(plan.build()?)))
}

/// The planner puts it in the place of its scan.
pub(super) struct Query(pub LogicalPlan);

impl TableSource for Query {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.0))
    }
}
