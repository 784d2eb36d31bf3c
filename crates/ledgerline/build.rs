//! Aligns the program's code so that it can be mapped in huge pages; see `src/memory.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
}
