//! `SELECT … INTO`.

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::ColumnKind;
use windlass_sql::{Job, Result, Spool};

use crate::output::{Layout, Lines, Points, Series, encode};
use crate::read::Databases;
use crate::syntax::{Pattern, Read, Select};
use crate::value::{Value, text};
use crate::{Failure, Host, Outcome, Prepared, RefusedRows, invalid};

/// Writes the result of `select`, and gives the number of its rows.
pub(crate) async fn write(
    mut select: Box<Select>,
    job: Job,
    databases: Databases,
    host: &dyn Host,
) -> Outcome<u64> {
    let into = select.into.as_mut().map(std::mem::take).unwrap_or_default();
    let (database, policy) = databases.qualify(&into)?;
    let target = host.write_target(database, policy).await?;
    let measurement = if let Pattern::Name(name) = into.name { Some(name) } else { None };
    let (spool, now, sources) = (job.spool(), job.now(), databases.loaded.clone());
    let pieces = async move {
        let prepared = Prepared::new(Read::Select(select), databases, now).await?;
        when_safe(encode(prepared, move |it| Points::new(it, measurement.clone())), spool).await
    };
    let (mut pieces, mut written) = (job.stream(stream::once(pieces).try_flatten().boxed()), 0);
    let all = async {
        while let Some(Lines { text, count, .. }) = pieces.try_next().await? {
            if count > 0 {
                let refused =
                    host.write(&target, text.into()).await.map_err(|failure| match failure.status {
                        504 => Failure {
                            message: format!(
                                "{count} rows may or may not have been saved: {}",
                                failure.message
                            ),
                            ..failure
                        },
                        _ => failure,
                    })?;
                written += count - refused.as_ref().map_or(0, |refused| refused.count.min(count));
                if let Some(RefusedRows { count, reason }) = refused {
                    return Err(invalid(format!("partial write: {count} rows were refused: {reason}")).into());
                }
            }
        }
        Outcome::Ok(())
    };
    all.await.map_err(|Failure { status, message }| match written {
        0 => Failure { status, message },
        _ => Failure {
            status: if status == 503 { 504 } else { status },
            message: format!("after {written} rows were written: {message}"),
        },
    })?;
    if written > 0 {
        host.note_copy(&*sources.lock().await).await?;
    }
    Ok(written)
}

type Pieces = BoxStream<'static, Result<Lines>>;

/// `pieces`, once they can be written without the statement reading them back.
async fn when_safe(mut pieces: Pieces, mut spool: Spool) -> Result<Pieces> {
    let mut counts = Vec::new();
    while let Some(lines) = pieces.try_next().await? {
        // All the pieces of a statement are alike in this.
        if !lines.must_wait {
            return Ok(stream::iter([Ok(lines)]).chain(pieces).boxed());
        }
        counts.push(lines.count);
        spool.push(lines.text)?;
    }
    let held = spool.zip(counts).map(|(text, count)| Ok(Lines { text: text?, count, must_wait: false }));
    Ok(stream::iter(held).boxed())
}

/// The statement's own result.
pub(crate) fn result(written: u64) -> Prepared {
    let layout = Layout { time: Some(text("time")), ..Layout::untimed(&[("written", ColumnKind::Integer)]) };
    Prepared::Fixed(layout, Some(Series::untimed(text("result"), vec![vec![Value::Integer(written as i64)]])))
}
