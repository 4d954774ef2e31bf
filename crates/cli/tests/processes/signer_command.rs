//! `--signer-command`, with SoftHSM and the script of `docs/keys-and-control.md`.

use crate::recipes::run;
use crate::rig::Rig;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

/// It needs no root, and changes nothing outside the folder. Prints the new key in hexadecimal.
const SET_UP: &str = r#"
mkdir -p apt/lists/partial tokens && cd apt
apt() { apt-get -oDir::State::Lists="$PWD/lists" -oDir::Cache="$PWD" "$@" >&2; }
apt update && apt download libsofthsm2 opensc opensc-pkcs11 libeac3
for package in *.deb; do dpkg-deb --extract "$package" .; done
cd ..
echo "directories.tokendir = $PWD/tokens" > softhsm.conf
cat > hsm.env <<END
export PATH="$PWD/apt/usr/bin:\$PATH" LD_LIBRARY_PATH="$PWD/apt/usr/lib/$(uname -m)-linux-gnu" SOFTHSM2_CONF="$PWD/softhsm.conf"
export HSM_MODULE="$(find "$PWD/apt" -type f -name libsofthsm2.so)" HSM_PIN=1234
END
. ./hsm.env
tool() { pkcs11-tool --module "$HSM_MODULE" "$@" >&2; }
tool --init-token --label test --so-pin 5678
tool --init-pin --login --so-pin 5678 --pin $HSM_PIN
tool --login --pin $HSM_PIN --keypairgen --key-type EC:edwards25519 --id 01
key=$(pkcs11-tool --module "$HSM_MODULE" --list-objects --type pubkey | sed -n 's/.*EC_POINT: *.*\(.\{64\}\)$/\1/p')
tool --login --pin $HSM_PIN --type privkey --id 01 --set-id "$key"
echo "$key"
"#;

pub fn write_script(rig: &Rig, name: &str, text: &str) {
    rig.shell.write("script", text);
    // A file that this process has had open for writing may be busy, while another test forks.
    assert!(Command::new("cp").args([rig.shell.path("script"), rig.shell.path(name)]).status().unwrap().success());
    std::fs::set_permissions(rig.shell.path(name), PermissionsExt::from_mode(0o700)).unwrap();
}

#[test]
fn a_key_in_an_hsm_pays_controls_and_issues_credentials() {
    let rig = Rig::start(1);
    let made = Command::new("sh").args(["-ec", SET_UP]).current_dir(rig.shell.path("")).output().unwrap();
    assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
    let address =
        rig.shell.run(&format!("address {}", String::from_utf8(made.stdout).unwrap()), 0)[0].trim().to_owned();
    let manual = include_str!("../../../../docs/keys-and-control.md");
    let script = manual.lines().find(|it| it.contains("exec pkcs11-tool")).unwrap();
    write_script(&rig, "hsm", &format!("#!/bin/sh\n. ./hsm.env\n{script}\n"));

    run(&rig, &format!("top-up --from m0 --to {address} --amount 100 --idempotency-key a"), 0);
    let pay = format!("pay --from {address} --to m1 --amount 40");
    let refuses = |line: &str, why| assert!(rig.shell.run(line, 1)[1].contains(why), "{line}");
    refuses(&pay, "--signer-command");
    for (name, does, why) in
        [("broken", "exit 3", "ended with"), ("wrong", "head -c 64 /dev/zero", "no Ed25519 signature")]
    {
        write_script(&rig, name, &format!("#!/bin/sh\n{does}\n"));
        refuses(&format!("{pay} --signer-command ./{name}"), why);
    }
    write_script(&rig, "hung", "#!/bin/sh\nexec sleep 60\n");
    refuses(&format!("{pay} --signer-command ./hung --timeout 1"), "did not answer");
    assert_eq!(run(&rig, &format!("{pay} --signer-command ./hsm"), 0)["balance"], 60);

    rig.shell.run("keygen empty.key", 0);
    run(&rig, &format!("account open --key empty.key --controller {address} --signer-command ./hsm"), 0);
    run(&rig, &format!("account open --key w0 --controller {address}"), 0);
    run(&rig, &format!("account freeze w0 --signer {address} --signer-command ./hsm"), 0);
    run(&rig, "pay --from w0 --to m0 --amount 1", 3);

    let issuer = "credential --issuer metro --signer-command ./hsm";
    rig.shell.run(&format!("{issuer} new-issuer metro --key {address} --revocations http://127.0.0.1:9/list"), 0);
    rig.shell.write("devices.csv", "device,payees,max_amount\ngate-1,any,any\n");
    rig.shell.run(&format!("{issuer} issue devices.csv --out issued.csv"), 0);
    assert!(!rig.shell.path("metro/issuer.key").exists() && rig.shell.read("issued.csv").contains("gate-1,"));
}
