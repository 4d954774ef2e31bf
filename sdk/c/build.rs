fn main() {
    // Its threads can outlast a gate, so `dlclose` must not take their code away.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete,-soname,libridgeline_gate.so");
    println!("cargo::rerun-if-changed=build.rs");
}
