//! A histogram of small GETs and PUTs, in which each class also says what its requests waited for.
//!
//! So an operator sees whether the slowest requests wait for lines or for disks, which no mean can tell.

use std::{fmt, sync::Arc, time::Duration};

use cobble_host::waits::{Cause, Split};
use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, gauge::ConstGauge},
};

/// Larger bodies are in blocks, and wait for those.
const SMALL_BYTES: u64 = 16 << 10;
const OPERATIONS: [&str; 2] = ["GetObject", "PutObject"];
/// The longest wait of each class but the last, in milliseconds.
const BOUNDS: [u64; 13] = [25, 50, 100, 150, 200, 250, 300, 350, 400, 500, 650, 1000, 2000];

/// How many requests it has, and the sum of their waits.
type Class = (u64, Split);

#[derive(Clone, Debug, Default)]
pub(super) struct SmallWaits(Arc<Mutex<[[Class; BOUNDS.len() + 1]; OPERATIONS.len()]>>);

impl SmallWaits {
    /// `bytes` are those of the request's body and the response's, if both are known.
    pub(super) fn record(&self, operation: &str, bytes: Option<u64>, split: Split) {
        let Some(operation) = OPERATIONS.iter().position(|name| *name == operation) else { return };
        if bytes.is_some_and(|bytes| bytes <= SMALL_BYTES) {
            let wait: Duration = split.iter().sum();
            let class = BOUNDS.partition_point(|&bound| Duration::from_millis(bound) < wait);
            let (count, sums) = &mut self.0.lock()[operation][class];
            *count += 1;
            sums.iter_mut().zip(split).for_each(|(sum, time)| *sum += time);
        }
    }
}

impl Collector for SmallWaits {
    /// Leaves out what is zero.
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let bounds = BOUNDS.map(|bound| (bound as f64 / 1e3).to_string());
        let bounds = || bounds.iter().map(String::as_str).chain(["+Inf"]);
        let all = *self.0.lock();
        let classes = || {
            let of_operations = OPERATIONS.into_iter().zip(all);
            let classes = of_operations.flat_map(|(name, classes)| bounds().zip(classes).map(move |it| (name, it)));
            classes.filter(|(_, (_, (count, _)))| *count > 0)
        };

        let help = "Answered GETs and PUTs of up to 16 KiB since the start, in classes by their wait in seconds";
        let mut family = encoder.encode_descriptor("small_requests", help, None, MetricType::Gauge)?;
        for (operation, (bound, (count, _))) in classes() {
            let labels = [("operation", operation), ("up_to", bound)];
            ConstGauge::new(count as f64).encode(family.encode_family(&labels)?)?;
        }

        let help = "What the requests of each such class have waited for, in all";
        let mut family = encoder.encode_descriptor("small_wait_seconds", help, None, MetricType::Gauge)?;
        for (operation, (bound, (_, sums))) in classes() {
            for (cause, sum) in Cause::NAMES.into_iter().zip(sums).filter(|(_, sum)| !sum.is_zero()) {
                let labels = [("operation", operation), ("up_to", bound), ("cause", cause)];
                ConstGauge::new(sum.as_secs_f64()).encode(family.encode_family(&labels)?)?;
            }
        }
        Ok(())
    }
}
