//! The figures of one scrape. They are gathered when asked for, so that nothing is kept up to date in between.

use prometheus::{CounterVec, GaugeVec, HistogramOpts, Opts, Registry, TextEncoder, core::Collector};
use rustix::time::{ClockId, clock_gettime};
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{SystemTime, UNIX_EPOCH};

pub use prometheus::Histogram;

const FIXED: &str = "names and labels are fixed, well formed, and used once";
/// In seconds: from a sync on a good disk to a gate's patience. An alert counts on 0.5 being among them.
const BOUNDS: [f64; 13] = [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0];

/// A histogram of seconds. Clones are the same one.
pub fn durations(name: &str, help: &str) -> Histogram {
    Histogram::with_opts(HistogramOpts::new(name, help).buckets(BOUNDS.into())).expect(FIXED)
}

#[derive(Default)]
pub struct Sheet {
    metrics: Vec<Box<dyn Collector>>,
    label: Option<(String, String)>,
}

impl Sheet {
    pub(crate) fn of_process(started: SystemTime) -> Self {
        let mut sheet = Self::default();
        let info = Opts::new("ridgeline_build_info", "Always 1")
            .const_label("version", format!("{} (format {})", env!("CARGO_PKG_VERSION"), protocol::Rules::NEWEST))
            .const_label("build", crate::build_id().to_string());
        let info = prometheus::Gauge::with_opts(info).expect(FIXED);
        info.set(1.0);
        sheet.metrics.push(Box::new(info));
        let started = started.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        sheet.gauge("process_start_time_seconds", "When the process started", started);
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        sheet.counter(
            "process_cpu_seconds_total",
            "User and system time",
            cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9,
        );
        let dropped = crate::logging::DROPPED_LINES.load(Relaxed) as f64;
        sheet.counter("ridgeline_log_dropped_lines_total", "Lines that the log's reader did not take in time", dropped);
        if let Some(bytes) = resident_bytes() {
            sheet.gauge("process_resident_memory_bytes", "Resident memory", bytes);
        }
        sheet
    }

    /// Puts this label on every figure of the sheet.
    pub fn label_all(&mut self, name: &str, value: impl ToString) {
        self.label = Some((name.into(), value.to_string()));
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: f64) {
        let gauge = prometheus::Gauge::new(name, help).expect(FIXED);
        gauge.set(value);
        self.metrics.push(Box::new(gauge));
    }

    pub fn counter(&mut self, name: &str, help: &str, value: f64) {
        let counter = prometheus::Counter::new(name, help).expect(FIXED);
        counter.inc_by(value);
        self.metrics.push(Box::new(counter));
    }

    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        rows: impl IntoIterator<Item = (impl ToString, f64)>,
    ) {
        let gauges = GaugeVec::new(Opts::new(name, help), &[label]).expect(FIXED);
        rows.into_iter().for_each(|(row, value)| gauges.with_label_values(&[row.to_string()]).set(value));
        self.metrics.push(Box::new(gauges));
    }

    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        rows: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        let counters = CounterVec::new(Opts::new(name, help), &[label]).expect(FIXED);
        rows.into_iter().for_each(|(row, count)| counters.with_label_values(&[row]).inc_by(count as f64));
        self.metrics.push(Box::new(counters));
    }

    pub fn histogram(&mut self, histogram: &Histogram) {
        self.metrics.push(Box::new(histogram.clone()));
    }

    /// In Prometheus's text format.
    pub(crate) fn render(self) -> String {
        let registry = Registry::new_custom(None, Some(self.label.into_iter().collect())).expect(FIXED);
        self.metrics.into_iter().for_each(|metric| registry.register(metric).expect(FIXED));
        TextEncoder.encode_to_string(&registry.gather()).expect("gathering leaves out what has no rows")
    }
}

fn resident_bytes() -> Option<f64> {
    let pages: f64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as f64)
}
