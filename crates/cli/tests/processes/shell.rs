//! Running the `ridgeline` command in a folder of its own.

use serde_json::Value;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_ridgeline");

pub struct Shell {
    folder: TempDir,
    /// Added to the environment of every command.
    pub env: Vec<(&'static str, OsString)>,
}

impl Shell {
    pub fn new() -> Self {
        Self { folder: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), env: Vec::new() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// `line` is split at its spaces.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(line.split_whitespace()).current_dir(&self.folder).envs(self.env.clone()).stdin(Stdio::null());
        command.env_remove("RIDGELINE_DIR").env_remove("RIDGELINE_STATE").env_remove("RIDGELINE_ARCHIVE");
        command.env_remove("RIDGELINE_GATEWAY_CORES");
        command
    }

    /// Runs a command that must exit with `code`, and returns its standard output and its standard error.
    #[track_caller]
    pub fn run(&self, line: &str, code: i32) -> [String; 2] {
        let output = self.command(line).output().unwrap();
        let [out, err] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(output.status.code(), Some(code), "ridgeline {line}\n{out}{err}");
        [out, err]
    }

    #[track_caller]
    pub fn json(&self, line: &str, code: i32) -> Value {
        let [out, _] = self.run(&format!("{line} --json"), code);
        serde_json::from_str(&out).unwrap_or_else(|_| panic!("ridgeline {line} printed no JSON: {out}"))
    }

    /// For a command that prints several lines.
    #[track_caller]
    pub fn events(&self, line: &str, code: i32) -> Vec<Value> {
        let [out, _] = self.run(&format!("{line} --json"), code);
        out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn says(&self, line: &str, code: i32, phrase: &str) {
        let said = self.run(line, code).concat();
        assert!(said.contains(phrase), "ridgeline {line} did not say `{phrase}`:\n{said}");
    }

    /// As [`Self::says`], and no file is made, changed or removed.
    #[track_caller]
    pub fn refuses(&self, line: &str, code: i32, phrase: &str) {
        let before = contents(self.folder.path());
        self.says(line, code, phrase);
        assert!(contents(self.folder.path()) == before, "ridgeline {line} changed files");
    }
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::from([(path.to_owned(), fs::read(path).unwrap_or_default())]);
    found.extend(fs::read_dir(path).into_iter().flatten().flat_map(|entry| contents(&entry.unwrap().path())));
    found
}

pub fn private_host() -> String {
    let fleet::Endpoints::Consecutive { host, .. } = fleet::Endpoints::private_loopback() else { unreachable!() };
    host
}
