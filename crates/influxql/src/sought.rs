//! A statement that erases, as it applies to rows that this site does not have.

use windlass_catalog::{SeriesTest, SeriesText, SoughtRows, policy_database};
use windlass_sql::Result;

use crate::syntax::{Erase, Expr, Measurement, Pattern, Regex};
use crate::time::Clock;
use crate::value::{Operator, Value};
use crate::{Failure, Host, Outcome, erase, invalid};

/// For a statement that has been carried out. `database` is the request's.
pub(crate) async fn note(statement: &Erase, database: &str, host: &dyn Host) -> Outcome<()> {
    let note = async {
        let (catalog, condition) = (host.catalog().await?, statement.condition.as_ref());
        let now = if condition.is_some_and(erase::names_now) { host.present_time().await? } else { 0 };
        let condition = Clock { now, zone: None }.condition(condition)?;
        let tags = condition.rest.as_ref().map(test_of).transpose()?;
        let rows = |Measurement { database: named, policy, name }: &Measurement| {
            let database = named.as_deref().unwrap_or(database);
            let is_named = |it: &&str| {
                *it != "default" || catalog.database_named(&policy_database(database, it)).is_some()
            };
            let table = match name {
                Pattern::Name(name) => {
                    Some(SeriesTest::Equal((SeriesText::Table, SeriesText::Literal(name.to_string()))))
                }
                Pattern::Regex(regex) => Some(matching(SeriesText::Table, regex)),
                Pattern::All => None,
            };
            SoughtRows {
                database: match policy {
                    None => catalog.stored_name(database).into(),
                    Some(_) => catalog.resolve(database, policy.as_deref().filter(is_named)),
                },
                with_policies: policy.is_none(),
                times: (condition.range.min, condition.range.max),
                series: SeriesTest::All(table.into_iter().chain(tags.clone()).collect()),
                nonce: None,
            }
        };
        host.note_sought(statement.from.iter().map(rows).collect()).await
    };
    if !host.may_lack_stranded_rows() {
        return Ok(());
    }
    note.await.map_err(|Failure { message, .. }| Failure {
        status: 504,
        message: format!("the rows here were erased, but `standby rejoin` may bring others: {message}"),
    })
}

fn test_of(expr: &Expr) -> Result<SeriesTest> {
    use SeriesTest::{All, Any, Equal, Less, NoneOf};
    let unknown = || invalid("its condition cannot be noted");
    let Expr::Binary(left, operator, right) = expr else { return Err(unknown()) };
    let text = |expr: &Expr| match expr {
        Expr::Column(it) if *it.name == "_name" => Ok(SeriesText::Table),
        Expr::Column(it) => Ok(SeriesText::Tag(it.name.to_string())),
        Expr::Literal(Value::Text(text)) => Ok(SeriesText::Literal(text.to_string())),
        _ => Err(unknown()),
    };
    Ok(match (operator, &**right) {
        (Operator::And, _) => All(vec![test_of(left)?, test_of(right)?]),
        (Operator::Or, _) => Any(vec![test_of(left)?, test_of(right)?]),
        (Operator::Matches, Expr::Regex(regex)) => matching(text(left)?, regex),
        (Operator::NotMatches, Expr::Regex(regex)) => NoneOf(vec![matching(text(left)?, regex)]),
        (Operator::Equal, _) => Equal((text(left)?, text(right)?)),
        (Operator::NotEqual, _) => NoneOf(vec![Equal((text(left)?, text(right)?))]),
        (Operator::Less, _) => Less((text(left)?, text(right)?)),
        (Operator::Greater, _) => Less((text(right)?, text(left)?)),
        (Operator::GreaterOrEqual, _) => NoneOf(vec![Less((text(left)?, text(right)?))]),
        (Operator::LessOrEqual, _) => NoneOf(vec![Less((text(right)?, text(left)?))]),
        _ => return Err(unknown()),
    })
}

fn matching(text: SeriesText, regex: &Regex) -> SeriesTest {
    let equal = |value: &String| SeriesTest::Equal((text.clone(), SeriesText::Literal(value.clone())));
    match regex {
        Regex::OneOf(values) => SeriesTest::Any(values.iter().map(equal).collect()),
        Regex::Anything | Regex::OneLine => SeriesTest::All(Vec::new()),
        Regex::Compiled(regex) => SeriesTest::Matches((text, regex.as_str().into())),
    }
}
