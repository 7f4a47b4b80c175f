//! A process's Prometheus metrics.
//!
//! Look a metric up once and keep the handle. Asking for a name again gives the same metric, so totals
//! carry on when a node rejoins. Every name gets the prefix `windlass_`, and a counter the suffix `_total`.

use std::any::Any;

use parking_lot::Mutex;
pub use prometheus_client::metrics::counter::Counter;
pub use prometheus_client::metrics::gauge::Gauge;
pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::histogram::exponential_buckets;
use prometheus_client::registry::{Metric, Registry};

use crate::HashMap;

type ByName = HashMap<&'static str, Box<dyn Any + Send>>;

/// The metrics of one process.
pub struct Metrics(Mutex<(Registry, ByName)>);

impl Default for Metrics {
    fn default() -> Self {
        Self(Mutex::new((Registry::with_prefix("windlass"), HashMap::default())))
    }
}

impl Metrics {
    pub fn counter(&self, name: &'static str, help: &str) -> Counter {
        self.metric(name, help, Counter::default)
    }

    pub fn gauge(&self, name: &'static str, help: &str) -> Gauge {
        self.metric(name, help, Gauge::default)
    }

    /// A histogram of seconds, with buckets that double from a quarter of a millisecond.
    pub fn seconds(&self, name: &'static str, help: &str) -> Histogram {
        self.metric(name, help, || Histogram::new(exponential_buckets(0.00025, 2.0, 17)))
    }

    /// Any other kind of metric, such as a family with labels.
    pub fn metric<M: Metric + Clone>(&self, name: &'static str, help: &str, new: impl FnOnce() -> M) -> M {
        let (registry, by_name) = &mut *self.0.lock();
        let metric = by_name.entry(name).or_insert_with(|| {
            let metric = new();
            registry.register(name, help, metric.clone());
            Box::new(metric)
        });
        metric.downcast_ref::<M>().expect("one name is used for two kinds of metric").clone()
    }

    /// Every metric, in the OpenMetrics text format.
    pub fn render(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0.lock().0)
            .expect("a string takes any text");
        text
    }
}
