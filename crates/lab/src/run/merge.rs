//! `ridgeline-lab merge`: one check and one report for a load that several machines offered.

use super::{conclude, folder};
use crate::report::{Findings, Report};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};

/// `parts` are the `--out` folders of all the parts, in any order. For `openings`, see [`crate::check::check_with`].
pub fn merge(out: &Path, parts: &[PathBuf], openings: Option<&Path>) -> Result<Report> {
    let mut findings = parts.iter().map(|part| Findings::load(part)).collect::<Result<Vec<_>>>()?;
    findings.sort_by_key(|part| part.part);
    let count = findings.first().context("name the folders of the parts")?.setup.parts;
    let is_complete = findings.iter().map(|part| part.part).eq(0..count);
    ensure!(is_complete, "the run had {count} parts: name the folder of each, once");

    let setup = |part: &Path| fs::read(part.join("record/setup.json")).with_context(|| part.display().to_string());
    for part in parts {
        ensure!(
            setup(part)? == setup(&parts[0])?,
            "{} and {} are of different runs",
            part.display(),
            parts[0].display()
        );
        ensure!(out.canonicalize().ok() != Some(part.canonicalize()?), "--out is one of the parts: name a new folder");
    }
    folder::claim(out)?;
    for part in parts {
        link_tree(&part.join("record"), &out.join("record"))
            .with_context(|| format!("cannot copy {}", part.display()))?;
    }
    conclude(out, findings.into_iter().reduce(Findings::joined_with).expect("there is a first"), openings)
}

/// Records are large, so they are copied only between file systems.
fn link_tree(from: &Path, to: &Path) -> std::io::Result<()> {
    if from.is_dir() {
        fs::create_dir_all(to)?;
        fs::read_dir(from)?.try_for_each(|entry| entry.and_then(|it| link_tree(&it.path(), &to.join(it.file_name()))))
    } else if to.exists() {
        Ok(())
    } else {
        fs::hard_link(from, to).or_else(|_| fs::copy(from, to).map(drop))
    }
}
