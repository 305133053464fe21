//! Counts and waits of requests, for the admin port.

use std::time::Duration;

use hyper::StatusCode;
use prometheus_client::{
    encoding::EncodeLabelSet,
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Registry, Unit},
};

use super::small_waits::SmallWaits;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct OutcomeLabels {
    operation: &'static str,
    status: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct OperationLabel {
    operation: &'static str,
}

pub(super) struct Metrics {
    requests: Family<OutcomeLabels, Counter>,
    waits: Family<OperationLabel, Histogram>,
    pub(super) small_waits: SmallWaits,
}

impl Metrics {
    pub(super) fn new(registry: &mut Registry) -> Self {
        let from_a_millisecond_to_a_minute = || Histogram::new(exponential_buckets(0.001, 1.5, 28));
        let metrics = Self {
            requests: Family::default(),
            waits: Family::new_with_constructor(from_a_millisecond_to_a_minute),
            small_waits: SmallWaits::default(),
        };
        registry.register("s3_requests", "S3 and website requests that were answered", metrics.requests.clone());
        let help = "Time from a request's head to the start of its response";
        registry.register_with_unit("s3_request", help, Unit::Seconds, metrics.waits.clone());
        registry.register_collector(Box::new(metrics.small_waits.clone()));
        metrics
    }

    pub(super) fn record(&self, operation: &'static str, status: StatusCode, wait: Duration) {
        self.requests.get_or_create(&OutcomeLabels { operation, status: status.as_u16() }).inc();
        self.waits.get_or_create(&OperationLabel { operation }).observe(wait.as_secs_f64());
    }
}
