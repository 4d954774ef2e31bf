//! Aligns the program's code to huge pages, in which a validator then asks to have it mapped. The lab uses this script too.

fn main() {
    println!("cargo::rerun-if-changed=../cli/build.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux") {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    }
}
