//! `ridgeline-lab run`: makes a network, drives it, breaks it, audits it, checks the record, and reports.
//!
//! Threads: the gates send the load, the observer follows the logs, the operator sends commands, and the calling thread keeps the timeline.

mod archives;
mod book;
mod cards;
mod clock;
mod closing;
mod cues;
mod disks;
mod drive;
mod folder;
mod front;
mod gates;
mod gateways;
mod health;
mod http_gates;
mod https;
mod injector;
mod lanes;
mod merge;
mod meter;
mod noise;
mod observer;
mod operator;
mod options;
mod precedence;
mod progress;
mod scene;
mod settings;
mod testbed;
mod timeline;

pub(crate) use cues::is_idle;
pub(crate) use health::{Health, Lineup};
pub use merge::merge;
pub use noise::Noise;
pub(crate) use operator::Wish;
pub use options::{Options, Share};
pub(crate) use settings::changed as with_settings;

use crate::record::{Cards, Derived, Funding, Recorder, Setup};
use crate::report::{Findings, Report, RunSetup};
use crate::workload::{MERCHANT_OPENING, Sites, WALLET_OPENING, Workload};
use crate::wrapped::access_key_of_site;
use anyhow::{Context, Result, ensure};
use client::Client;
use fleet::{DerivedCard, Network};
use gateways::Gateways;
use progress::Step;
use protocol::{Genesis, SecretKey};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};
use testbed::Testbed;

/// Returns the report, or nothing if this was one of several parts. An error means that the run is void.
pub fn run(options: &Options, teardown: &Teardown) -> Result<Option<Report>> {
    let elsewhere = options.network.as_ref().map(Network::open_as_archive).transpose()?;
    let sites = options.load_sites()?;
    let workload = {
        let _step = Step::new("preparing the workload");
        options.load_workload(elsewhere.as_ref().map(|network| network.genesis().openings.len() as u16))?
    };
    if let Some(network) = &elsewhere {
        check_fit(network, &workload, &options.out)?;
    }
    folder::claim(&options.out)?;

    let findings = match &elsewhere {
        Some(network) => record(options, &workload, &sites, network, None, &teardown.gateways),
        None => {
            teardown.plan().data = (!options.keep_data).then(|| options.out.clone());
            Testbed::create(options, &workload, &sites).map(Arc::new).and_then(|testbed| {
                teardown.plan().testbed = Some(Arc::clone(&testbed));
                testbed.start(options)?;
                record(options, &workload, &sites, testbed.network(), Some(&testbed), &teardown.gateways)
            })
        }
    };
    teardown.carry_out();
    let findings = findings?;
    drop(workload);

    if options.share().count > 1 {
        findings.save(&options.out)?;
        return crate::report::write_requests(&options.out, findings).map(|()| None);
    }
    conclude(&options.out, findings, None).map(Some)
}

fn check_fit(network: &Network, workload: &Workload, out: &Path) -> Result<()> {
    let (population, size) = (workload.population, network.size());
    ensure!(workload.faults.is_empty(), "faults can be applied only to a network that the run makes for itself");
    ensure!(!population.cards, "only a network that the run makes for itself opens with cards: leave out --network");
    ensure!(network.genesis().derived_keys, "the lab has no keys for this network: make one with derived wallets");
    ensure!(
        (size.shards, size.accounts) == (population.shards.into(), population.size() as u64),
        "the network has {} shards and {} accounts: give the --wallets and --merchants with which it was made",
        size.shards,
        size.accounts
    );
    let is_inside = folder::network(out).canonicalize().ok() == Some(network.dir().canonicalize()?);
    ensure!(!is_inside, "the network lies in the folder of --out, which a run clears: name another");
    Ok(())
}

/// All that needs the network to be running.
fn record(
    options: &Options,
    workload: &Workload,
    sites: &Sites,
    network: &Network,
    testbed: Option<&Testbed>,
    gateways: &Gateways,
) -> Result<Findings> {
    let (population, share) = (workload.population, options.share());
    let genesis = network.genesis();
    let derived = |label: &str, count: u32, balance| Derived { label: label.into(), count: count.into(), balance };
    let derived = vec![
        derived("wallet", population.wallets, WALLET_OPENING),
        derived("merchant", population.merchants, MERCHANT_OPENING),
    ];
    let cards = population.cards.then_some(Cards { limit: DerivedCard::LIMIT, period_s: DerivedCard::PERIOD_S });
    let funding = Funding { derived, listed: Vec::new(), cards };
    // All parts of a run must write the same setup, or `merge` refuses them.
    let began = testbed.is_none().then(|| options.agreed_start().unwrap_or_else(clock::calendar));
    Setup { genesis: Genesis::clone(genesis), funding, parts: share.count, began }.write(&options.out)?;
    let recorder = Recorder::create(&options.out, share.index)?;
    let busy_patience = Duration::from_millis(options.load.busy_patience_ms);
    let keys = std::iter::once(network.access_key()?).chain((1..sites.count()).map(access_key_of_site)).collect();
    let access = Access { genesis: Arc::clone(genesis), keys, busy_patience };

    let setup = RunSetup {
        shards: population.shards,
        wallets: population.wallets,
        merchants: population.merchants,
        validator_processes: network.validators().len() as u64,
        wrapped_processes: testbed.map_or(0, Testbed::wrapped) as u64,
        cores: cores() as u64,
        rtt_ms: sites.longest_round_trip().as_secs_f64() * 1e3,
        build: testbed.map_or("elsewhere".into(), |testbed| testbed.build.clone()),
        verify_each: options.load.verify_each,
        seed: options.load.seed,
        seconds: workload.span_us as f64 / 1e6,
        patience_ms: options.load.patience_ms,
        parts: share.count,
        gateways: options.gateways.max(options.via.len() as u16),
        https: options.https || !options.via.is_empty(),
        archives: options.archives,
        noise: options.noise,
        settings: testbed.map(|testbed| testbed.settings.clone()).unwrap_or_default(),
    };
    if !options.via.is_empty() {
        fleet::allow_all_open_files()?;
        gateways.join(&options.via, network.dir(), options.spare_after(workload))?;
    } else if options.gateways > 0 {
        let folder = folder::network(&options.out);
        if testbed.is_none() {
            fleet::allow_all_open_files()?;
            gateways::furnish(&folder, network)?;
        }
        gateways.start(options, &folder, sites, options.spare_after(workload))?;
    }
    let operator_keys = if testbed.is_some() { network.operator_keys()? } else { Vec::new() };
    let run = drive::Run { options, workload, access: &access, recorder: &recorder, testbed, gateways, operator_keys };
    run.drive(Findings::new(setup, share.index))
}

fn conclude(out: &Path, findings: Findings, openings: Option<&Path>) -> Result<Report> {
    // The checker needs the memory.
    findings.save(out)?;
    drop(findings);
    let verdict = {
        let _step = Step::new("checking the record");
        crate::check::check_with(out, openings)
    };
    let mut findings = Findings::take(out)?;
    findings.lab_rss_bytes = meter::peak_rss_of(std::process::id());
    let _step = Step::new("writing the reports");
    crate::report::write(out, findings, verdict)
}

/// What must be undone however a run ends. Another thread may carry it out, on Ctrl-C.
#[derive(Default)]
pub struct Teardown {
    plan: Mutex<Plan>,
    gateways: Gateways,
}

#[derive(Default)]
struct Plan {
    testbed: Option<Arc<Testbed>>,
    /// The run whose validators' data is to go.
    data: Option<PathBuf>,
}

impl Teardown {
    pub fn carry_out(&self) {
        let mut plan = self.plan();
        self.gateways.stop();
        if let Some(testbed) = plan.testbed.take() {
            let _step = Step::new("stopping the validators");
            testbed.archives.get().inspect(|archives| archives.stop());
            testbed.supervisor.stop_all();
        }
        if let Some(Err(error)) = plan.data.take().map(|out| folder::remove_data(&out)) {
            eprintln!("warning: {error:#}");
        }
    }

    fn plan(&self) -> MutexGuard<'_, Plan> {
        self.plan.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// All that a client needs.
struct Access {
    genesis: Arc<Genesis>,
    /// One for each site.
    keys: Vec<SecretKey>,
    busy_patience: Duration,
}

impl Access {
    /// In the first site, on the current runtime.
    fn client(&self, verify_each: bool) -> Client {
        self.client_in(0, verify_each)
    }

    /// It plays many gates, so it has no limit on pending requests: that would close the loop.
    fn client_in(&self, site: usize, verify_each: bool) -> Client {
        let options = client::Options {
            verify_each,
            check_signatures: false,
            max_pending: usize::MAX,
            busy_patience: self.busy_patience,
            stalled_patience: Duration::MAX,
            ..Default::default()
        };
        Client::new(&self.genesis, self.keys[site].clone(), options)
    }
}

fn runtime() -> Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().context("cannot start a runtime")
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread that panics ends the run")
}

fn joined<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Whether `holds` came true in time.
fn eventually(patience: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !holds() {
        if began.elapsed() > patience {
            return false;
        }
        thread::sleep(Duration::from_millis(20));
    }
    true
}
