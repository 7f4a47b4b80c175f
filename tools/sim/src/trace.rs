//! The log of a run, in simulated time.

use std::fmt;

use tokio::time::Instant;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

struct Since(Instant);

impl FormatTime for Since {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        write!(out, "{:8.3}", self.0.elapsed().as_secs_f64())
    }
}

/// Prints this thread's events, if `WINDLASS_SIM_LOG` holds a filter such as `debug`.
pub(crate) fn install() -> Option<DefaultGuard> {
    let filter = EnvFilter::new(std::env::var("WINDLASS_SIM_LOG").ok()?);
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_timer(Since(Instant::now()));
    Some(tracing::subscriber::set_default(subscriber.with_ansi(false).with_test_writer().finish()))
}
