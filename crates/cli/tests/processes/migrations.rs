//! N4: a migration happens when the operator says so, and can be killed anywhere.

use crate::rig::eventually;
use crate::shell::Shell;
use crate::stored::Stored;
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Command;

const MIGRATE: &str = "migrate-archive network/archive.sqlite --files history";

/// Those that the earlier release reads, tidies and writes over.
fn old_files(shell: &Shell) -> BTreeMap<PathBuf, Vec<u8>> {
    let kinds = fs::read_dir(shell.path("history")).unwrap().map(|it| it.unwrap().path());
    let files = kinds.flat_map(fs::read_dir).flatten().map(|it| it.unwrap().path());
    let files = files.filter(|it| it.extension().is_some_and(|it| it == "parquet"));
    files.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// The earlier release could not go on once this one had signed for later blocks.
#[test]
fn an_archive_that_is_restarted_with_the_new_program_does_not_migrate_by_itself() {
    let stored = Stored::unpack(5);
    let (shell, advice) = (&stored.shell, "`ridgeline migrate-archive network/archive.sqlite`");
    let before = (old_files(shell), fs::read(shell.path("network/archive.sqlite")).unwrap());
    let mut archive = stored.start("archive --files history");
    let has_begun = || shell.path("network/archive.record").exists();
    eventually("it ends, or begins a record", || archive.child.try_wait().unwrap().is_some() || has_begun());
    assert!(!has_begun());
    for options in ["", "--reindex", "--reindex --since 2020-01-01", "--reopen-days"] {
        shell.refuses(&format!("archive --files history {options}"), 1, advice);
    }
    assert!(!has_begun() && before == (old_files(shell), fs::read(shell.path("network/archive.sqlite")).unwrap()));
}

#[test]
fn a_migration_that_is_killed_at_any_step_is_finished_by_the_next() {
    const SHARES: usize = 4;
    let kill_at_each = |share: usize| {
        let stored = Stored::unpack(5);
        let (shell, source) = (&stored.shell, concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/killed_at.c"));
        let library = shell.path("killed_at.so");
        assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
        let before = (old_files(shell), fs::read(shell.path("network/archive.sqlite")).unwrap());
        for step in (1 + share..).step_by(SHARES) {
            for made in ["network/archive.record", "network/archive.index", "history/migrated", "again"] {
                let _ = fs::remove_dir_all(shell.path(made));
            }
            let _ = fs::remove_file(shell.path("history/views.sql"));
            let mut first = shell.command(MIGRATE);
            let ended = first.env("LD_PRELOAD", &library).env("KILL_AT", step.to_string()).output().unwrap().status;
            assert!(ended.success() || ended.signal() == Some(9), "step {step}: {ended}");

            shell.run(MIGRATE, 0);
            shell.run("export again --archive network/archive.index", 0);
            assert_eq!(shell.read("again/balances.csv"), shell.read("export/balances.csv"), "step {step}");
            assert!(before == (old_files(shell), fs::read(shell.path("network/archive.sqlite")).unwrap()));
            if ended.success() {
                return assert!(step > 40, "it had only {step} steps");
            }
        }
    };
    std::thread::scope(|scope| (0..SHARES).for_each(|share| drop(scope.spawn(move || kill_at_each(share)))));
}

/// Kubernetes would go on to start the archive, which would lack the later blocks.
#[test]
fn a_database_that_is_not_the_one_in_the_record_is_not_called_migrated() {
    let (stored, postgres) = (Stored::unpack(4), archive::fixtures::Postgres::start());
    postgres.execute(&stored.shell.read("postgres.sql"));
    stored.migrate("network/archive.sqlite");
    stored.shell.says(&format!("migrate-archive {}", postgres.url()), 1, "Give --database another name");
}
