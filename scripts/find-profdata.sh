#!/bin/bash
# Prints the path of an llvm-profdata that can read this rustc's profiles, or fails if there is none.
# That is PROFDATA if it is set, and otherwise rustup's or Debian's of the same LLVM version.
set -euo pipefail

llvm=$(rustc --version --verbose | sed -nE 's/^LLVM version: ([0-9]+).*/\1/p')
command -v "${PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}" ||
    command -v "llvm-profdata-$llvm"
