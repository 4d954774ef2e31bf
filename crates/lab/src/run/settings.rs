//! `--set KEY=VALUE`: any setting of a validator, by its name in `node.toml`.

use anyhow::{Context, Result, bail};
use fleet::{Machine, Size, Tuning};
use protocol::Policy;
use serde_json::{Value, json};

/// All validators share one disk. Between snapshots they write at most this part of its free space, which leaves room
/// for the snapshots themselves and for the record.
const LOG_SHARE_OF_DISK: u64 = 3;

pub fn tuning(settings: &[String], policy: &Policy, size: Size, machine: &Machine) -> Result<Tuning> {
    let mut tuning = Tuning::for_machine(machine, size.shards).rated_for(policy);
    tuning.validator.snapshot_every_bytes = (machine.disk_bytes / LOG_SHARE_OF_DISK / size.validators() as u64)
        .min(node::ValidatorConfig::default().snapshot_every_bytes);
    changed(&tuning, settings)
}

pub fn changed(tuning: &Tuning, settings: &[String]) -> Result<Tuning> {
    let mut tree = describe(tuning);
    for setting in settings {
        set(&mut tree, setting).with_context(|| format!("--set {setting}"))?;
    }
    let parse = || -> serde_json::Result<Tuning> {
        Ok(Tuning {
            verify_threads: serde_json::from_value(tree["verify_threads"].clone())?,
            store: serde_json::from_value(tree["store"].clone())?,
            validator: serde_json::from_value(tree["validator"].clone())?,
        })
    };
    parse().context("a value of --set does not suit its key")
}

pub fn describe(tuning: &Tuning) -> Value {
    json!({ "verify_threads": tuning.verify_threads, "store": tuning.store, "validator": tuning.validator })
}

fn set(tree: &mut Value, setting: &str) -> Result<()> {
    let (key, value) = setting.split_once('=').context("give KEY=VALUE")?;
    let path = key.replace('.', "/");
    let known = [format!("/{path}"), format!("/validator/{path}")].into_iter().find(|at| tree.pointer(at).is_some());
    let Some(at) = known else {
        bail!("there is no such setting. These are the settings and their defaults: {tree:#}")
    };
    *tree.pointer_mut(&at).expect("it was just found") = serde_json::from_str(value).unwrap_or_else(|_| value.into());
    Ok(())
}
