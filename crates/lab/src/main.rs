//! `ridgeline-lab`: exits 0 if every promise held, 1 on a violation, and 2 if the run is void.

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use lab::report::Report;
use lab::run::{Options, Teardown};
use lab::workload::{Day, Workload};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

const VOID: u8 = 2;

#[global_allocator]
static ALLOCATOR: node::Allocator = node::Allocator;

/// Measures Ridgeline under load and faults, and checks its promises.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a network, drive it, apply the faults, audit it, check the record, and report
    Run(Box<Options>),
    /// Check a recorded run against the five promises
    Check {
        /// The folder that `run --out` wrote
        dir: PathBuf,
    },
    /// Check and report on a load that several machines offered with `run --part`
    Merge {
        /// The folder for the joint record and the reports
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// The `--out` folder of every part
        #[arg(required = true)]
        parts: Vec<PathBuf>,
        /// The network's openings folder. The checker reads it, and derives only a sample of the accounts' keys
        #[arg(long, value_name = "DIR")]
        openings: Option<PathBuf>,
    },
    /// Play seeds of the deterministic simulator; one seed replays exactly
    Sim(lab::sim::Options),
    /// Play a load and its faults on a virtual clock: exact waits, whatever else the machine is doing
    Virtual(Box<lab::sim::timed::Options>),
    /// Write a workload folder with a realistic day of traffic and faults, drawn from a seed
    Day(Day),
    /// Read a workload folder and say what is in it, without running it
    Describe { workload: PathBuf },
    /// As `ridgeline node`. A run starts these itself.
    #[command(hide = true)]
    Node {
        folder: PathBuf,
        /// Take delays, cuts and lies from standard input
        #[arg(long)]
        steered: bool,
    },
    /// Keep so many threads busy, until standard input is closed. A run starts this itself.
    #[command(hide = true)]
    Noise { loops: usize },
}

fn main() -> ExitCode {
    let ended = carry_out(Arguments::parse().command);
    node::flush_log();
    ended.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        VOID.into()
    })
}

fn carry_out(command: Command) -> Result<ExitCode> {
    node::choose_verifier().map_err(anyhow::Error::msg)?;
    match command {
        Command::Run(options) => {
            let teardown = Arc::new(Teardown::default());
            tear_down_on_signal(Arc::clone(&teardown)).context("cannot listen for Ctrl-C")?;
            match lab::run::run(&options, &teardown)? {
                Some(report) => return Ok(present(&report, &options.out)),
                None => println!("This part is recorded, and not checked yet: run `ridgeline-lab merge` on all parts."),
            }
        }
        Command::Check { dir } => {
            let verdict = lab::check::check(&dir);
            println!("{verdict}");
            return Ok(verdict.exit_code().into());
        }
        Command::Merge { out, parts, openings } => {
            return Ok(present(&lab::run::merge(&out, &parts, openings.as_deref())?, &out));
        }
        Command::Sim(options) => return Ok(lab::sim::command(options)),
        Command::Virtual(options) => {
            let figures = lab::sim::timed::play(&options)?;
            if options.json {
                println!("{}", serde_json::to_string_pretty(&figures)?)
            } else {
                println!("{figures}")
            }
            return Ok(ExitCode::from(figures.verdict as u8));
        }
        Command::Noise { loops } => lab::run::Noise::make(loops)?,
        Command::Day(day) => day.write()?,
        Command::Describe { workload } => println!("{}", Workload::read(&workload)?),
        Command::Node { folder, steered } => {
            node::log_to_stderr();
            if steered { lab::wrapped::run_steered(&folder)? } else { node::run(&folder, node::Options::default())? }
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn present(report: &Report, out: &Path) -> ExitCode {
    println!("\n{report}\nPlots: {}", out.join("report.html").display());
    ExitCode::from(report.verdict as u8)
}

fn tear_down_on_signal(teardown: Arc<Teardown>) -> std::io::Result<()> {
    fleet::on_stop_signal(move || {
        eprintln!("\ninterrupted: the run is void");
        teardown.carry_out();
        std::process::exit(VOID.into());
    })
}
