//! The recipes of `docs/payments.md`, run from its own text; and that the commands for operations pay once.

use crate::rig::{Rig, SHARD, eventually, seats_of};
use crate::service::Service;
use crate::shell::BINARY;
use serde_json::{Value, json};
use std::path::Path;
use std::process::Command;

/// Waits as long as a loaded machine needs.
#[track_caller]
pub fn run(rig: &Rig, line: &str, code: i32) -> Value {
    rig.shell.json(&format!("{line} --timeout 100"), code)
}

#[track_caller]
pub fn id_of(rig: &Rig, line: &str) -> String {
    run(rig, line, 0)["id"].as_str().unwrap().into()
}

pub fn keygen(rig: &Rig, file: &str) -> String {
    rig.shell.json(&format!("keygen {file}"), 0)["address"].as_str().unwrap().into()
}

/// Every `sh` block in turn. A comment `# prints: TEXT` says what its command must print.
#[test]
fn every_recipe_does_what_the_document_says_and_shows_in_the_books() {
    let rig = Rig::start(2);
    let _archive = Service::start(&rig, "archive");
    let blocks = include_str!("../../../../docs/payments.md").split("```sh\n").skip(1);
    let lines = blocks.flat_map(|block| block.split("```").next().unwrap().lines());
    let checked = |line: &str| match line.split_once("# prints: ") {
        Some((command, text)) => format!("said=$({command})\ncase $said in *'{text}'*) ;; *) exit 1 ;; esac\n"),
        None => format!("{line}\n"),
    };
    let script = String::from_iter(lines.map(checked));
    assert!(script.matches("said=").count() >= 15);
    let patient =
        r#"ridgeline() { if [ "$1" = keygen ]; then "$PROGRAM" "$@"; else "$PROGRAM" "$@" --timeout 100; fi; }"#;
    let mut shell = Command::new("sh");
    shell.args(["-exc", &format!("{patient}\n{script}")]).env("PROGRAM", Path::new(BINARY));
    shell.env_remove("RIDGELINE_DIR").env_remove("RIDGELINE_STATE").env_remove("RIDGELINE_ARCHIVE");
    let ended = shell.current_dir(rig.shell.path("")).output().unwrap();
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&[ended.stderr, ended.stdout].concat()));

    let movements = run(&rig, "history m0", 0)["items"].as_array().unwrap().clone();
    let mut amounts = Vec::from_iter(movements.iter().map(|it| it["transfer"]["amount"].as_u64().unwrap()));
    amounts.sort();
    assert_eq!(amounts, [100, 200, 250, 250, 300, 500, 1200, 3400]);
    let days = std::collections::BTreeSet::from_iter(movements.iter().map(|it| &it["time"].as_str().unwrap()[..10]));
    let statement = |day| rig.shell.run(&format!("statement m0 {day} --timeout 100"), 0)[0].clone();
    let statements = String::from_iter(days.into_iter().map(statement));
    for reference in ["ride-1", "ride-2", "ride-3", "bus", "wages-17"] {
        assert!(statements.contains(reference), "{statements}");
    }
    rig.shell.json("audit", 0);
}

#[test]
fn an_operation_runs_once_through_unknown_outcomes_and_repeated_commands() {
    let rig = Rig::start(1);
    let _archive = Service::start(&rig, "archive");
    let [key, new_key] = ["card.key", "new.key"].map(|file| keygen(&rig, file));
    let issue = format!("card issue --owner w0 --key {key} --limit 1000 --valid-for 1h");
    let card = id_of(&rig, &issue);
    rig.shell.says(&issue, 1, "was carried out before");
    let debit = format!("debit --account w0 --under {card} --signer card.key --to m0=200 --to m1=50 --reference a");

    let stopped = Vec::from_iter(seats_of(SHARD).skip(4));
    stopped.iter().for_each(|&id| rig.validators.pause(id).unwrap());
    let unknown = rig.shell.json(&format!("{debit} --timeout 0.5"), 6);
    rig.shell.says(&debit, 1, "may have been carried out");
    stopped.iter().for_each(|&id| rig.validators.resume(id).unwrap());
    let resend = format!("pay --resend {} --receipt a.json", unknown["transfer_file"].as_str().unwrap());
    let id = id_of(&rig, &resend);
    assert_eq!(json!([id, id_of(&rig, &debit)]), json!([unknown["id"], id]));
    assert_eq!(run(&rig, "balance w0", 0)["available"], 9745);

    run(&rig, &format!("lookup {id} --receipt b.json"), 0);
    assert_eq!(["a", "b"].map(|file| id_of(&rig, &format!("verify {file}.json"))), [id.clone(), id]);
    rig.shell.write("a.json", &rig.shell.read("a.json").replace("\"amount\": 200", "\"amount\": 900"));
    rig.shell.says("verify a.json", 5, "altered");
    run(&rig, &format!("{debit} --to m2=600 --receipt denied.json"), 3);
    assert_eq!(run(&rig, "verify denied.json", 3)["denial"], "over-limit");

    let replace = |card: &str| format!("card replace {card} --owner w0 --key {new_key} --limit 5");
    assert_eq!(run(&rig, &replace(&"0".repeat(64)), 3)["denial"], "not-authorized");
    // Its second half fails, as if it had been killed.
    run(&rig, &format!("{} --save-operation a.json", replace(&card)), 1);
    assert_eq!(run(&rig, "authorizations w0", 0)["authorizations"], json!([]));
    let new = id_of(&rig, &replace(&card));
    run(&rig, &replace(&card), 1);
    let open = &run(&rig, "authorizations w0", 0)["authorizations"];
    assert_eq!(json!([open[0]["id"], open[1]]), json!([new, null]));
}

#[test]
fn only_the_holds_that_are_overdue_are_released() {
    let rig = Rig::start(2);
    let (_archive, office) = (Service::start(&rig, "archive"), keygen(&rig, "office.key"));
    for (rider, span) in [(0, "1h"), (1, "8s"), (2, "8s")] {
        run(&rig, &format!("hold --signer w{rider} --key {office} --amount 900 --valid-for {span}"), 0);
    }
    let mut released = 0;
    eventually("two are overdue", || {
        released += run(&rig, "holds release", 0)["released"].as_u64().unwrap();
        released == 2
    });
    let available = [0, 1, 2].map(|rider| run(&rig, &format!("balance w{rider}"), 0)["available"].clone());
    assert_eq!(available, [9095, 10_000, 10_000]);
}
