//! Reasons to think that a figure says more about the lab or the machine than about the ledger.

use super::{Findings, OwnPart, Wait};

const LATE_TAP: Wait = Wait(10_000);
const BUSY_THREAD: f64 = 0.8;
const LATE_FAULT_US: u64 = 250_000;
/// Of the machine's cores.
const OTHERS_SHARE: f64 = 0.1;

pub fn of(findings: &Findings, lab: &OwnPart) -> Vec<String> {
    let mut caveats = Vec::new();
    if lab.late_ms.p99 > LATE_TAP {
        caveats.push(format!("the lab sent 1% of the taps {} late or more; the waits include that", lab.late_ms.p99));
    }
    if lab.busiest_thread > BUSY_THREAD {
        caveats.push("a thread of gates was nearly always busy: give more with --threads".into());
    }
    if let Some(spent) = findings.usage_under_load() {
        let ours_us = spent.validators_us + spent.gateways_us + spent.archives_us + spent.lab_us;
        let others = spent.machine_us.saturating_sub(ours_us) as f64 / spent.at_us as f64;
        if findings.setup.noise == 0 && others > OTHERS_SHARE * findings.setup.cores as f64 {
            caveats.push(format!("other programs and the kernel kept {others:.1} cores busy during the load"));
        }
    }
    for fault in &findings.faults {
        let late_us = fault.began_us.saturating_sub(fault.at_ms * 1000);
        if late_us > LATE_FAULT_US {
            caveats.push(format!("at {} ms, {}: applied {} late", fault.at_ms, fault.what, Wait(late_us)));
        }
    }
    caveats
}
