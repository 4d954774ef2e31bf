//! D4: an export from the index of an archive that was killed has all that the archive had shown, or says why not.

use crate::rig::Rig;
use crate::service::Service;
use std::fs;

#[test]
fn an_export_from_an_index_that_has_lost_its_last_writes_is_not_short() {
    let rig = Rig::start(1);
    let archive = Service::start(&rig, "archive");
    for wallet in 0..8 {
        rig.shell.run(&format!("pay --from w{wallet} --to m0 --amount 1 --timeout 100"), 0);
        rig.shell.run(&format!("history w{wallet} --timeout 100"), 0);
    }
    drop(archive);
    let shell = &rig.shell;
    let journal = shell.path("network/archive.index/journal/1");
    let (sound, bearer) = (
        fs::read(&journal).unwrap(),
        shell.json("balance m0 --timeout 100", 0)["address"].as_str().unwrap().to_owned(),
    );
    let export = |to: &str| format!("export {to} --archive network/archive.index --shortfalls-from {bearer}");
    shell.run(&export("sound"), 0);

    let mut flipped = sound.clone();
    flipped[sound.len() / 4] ^= 1;
    // A power cut may leave no trace.
    for (name, bytes) in [("emptied", &[][..]), ("flipped", &flipped)] {
        fs::write(&journal, bytes).unwrap();
        shell.run(&export(name), 0);
        assert_eq!(shell.read(&format!("{name}/balances.csv")), shell.read("sound/balances.csv"), "{name}");
    }

    fs::rename(shell.path("network/archive.record"), shell.path("elsewhere")).unwrap();
    shell.says(&export("alone"), 1, "is damaged");
    shell.run(&format!("{} --record elsewhere", export("both")), 0);
    assert_eq!(shell.read("both/balances.csv"), shell.read("sound/balances.csv"));
    shell.says(&format!("{} --accept-gaps", export("short")), 0, "is damaged");
}
