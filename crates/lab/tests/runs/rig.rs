use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};
use tempfile::TempDir;

pub const LAB: &str = env!("CARGO_BIN_EXE_ridgeline-lab");

/// A folder to run in. `.config/nextest.toml` says how many runs share a machine.
pub struct Rig {
    folder: TempDir,
}

impl Rig {
    pub fn new() -> Self {
        Self { folder: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(LAB);
        command.current_dir(self.folder.path()).args(arguments.split_whitespace());
        command
    }

    /// Into `out`. Cargo builds only this package's binary for its tests, so that plays the plain node too.
    pub fn run_command(&self, arguments: &str) -> Command {
        let mut command = self.command(&format!("run --out out {arguments}"));
        command.args(["--node", LAB]);
        command
    }

    /// Returns the report of a run that must pass, and after which every validator must have recovered.
    pub fn pass(&self, arguments: &str, faults: &str) -> Value {
        self.write("faults.csv", &format!("at_ms,action,shard,validators,arg\n{faults}"));
        expect_exit(&self.run_command(&format!("{arguments} --faults faults.csv")).output().unwrap(), 0);
        let report = self.report();
        assert_eq!(report["faults"].as_array().unwrap().len(), faults.split_whitespace().count());
        assert!(!report["warnings"].to_string().contains("validators"), "{}", report["warnings"]);
        report
    }

    /// For a run that holds shards up on purpose. A shard whose queue stands still says "busy", and a gate would then
    /// soon give up. These gates go on, so that every fare has to be paid in the end.
    pub fn pass_insisting(&self, arguments: &str, faults: &str) -> Value {
        self.pass(&format!("{arguments} --busy-patience-ms 35000"), faults)
    }

    pub fn report(&self) -> Value {
        serde_json::from_str(&fs::read_to_string(self.path("out/report.json")).unwrap()).unwrap()
    }

    /// Each row by the names of its columns.
    pub fn requests(&self) -> Vec<BTreeMap<String, String>> {
        let text = fs::read_to_string(self.path("out/requests.csv")).unwrap();
        let mut rows = text.lines().map(|line| line.split(',').map(String::from));
        let header = rows.next().unwrap();
        rows.map(|row| header.clone().zip(row).collect()).collect()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            println!("the run's reports and logs are kept in {}", self.folder.path().display());
        }
    }
}

/// Returns all that it printed.
#[track_caller]
pub fn expect_exit(output: &Output, code: i32) -> String {
    let text = format!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
    assert_eq!(output.status.code(), Some(code), "{text}");
    text
}

#[track_caller]
pub fn assert_all_paid(report: &Value) {
    assert!(report["pays"]["offered"].as_u64().unwrap() > 0);
    assert_eq!(report["pays"]["paid"], report["pays"]["offered"], "{} {}", report["pays"], report["unknown_because"]);
    assert!(report["read_ms"]["max"].is_number(), "a read went unanswered: {}", report["unknown_because"]);
}

/// What governance said of each of its decisions of one kind.
pub fn decisions<'a>(report: &'a Value, kind: &str) -> Vec<&'a str> {
    let all = report["governance"]["decisions"].as_array().unwrap();
    all.iter().filter(|it| it["kind"] == kind).map(|it| it["text"].as_str().unwrap()).collect()
}

/// The first row of the faults that does that, as it was applied.
pub fn row<'a>(report: &'a Value, action: &str) -> &'a Value {
    report["faults"].as_array().unwrap().iter().find(|it| it["what"].as_str().unwrap().starts_with(action)).unwrap()
}

/// A `trace.csv`, from its rows' times and the rest of each, in any order.
pub fn trace(rows: impl Iterator<Item = (u64, String)>) -> String {
    let mut rows: Vec<_> = rows.collect();
    rows.sort_by_key(|&(at_us, _)| at_us);
    rows.iter().fold("at_us,op,from,to,amount\n".into(), |text, (at_us, rest)| text + &format!("{at_us},{rest}\n"))
}
