DIR ?= data
LEDGERLINE := target/release/ledgerline
PYTHON := target/python/bin/python
PROMTOOL := $(shell command -v promtool || echo target/promtool/usr/bin/promtool)

# The pinned toolchain: lints and figures are of this version. It is not in a rust-toolchain.toml,
# because with one rustup refuses to run cargo at all unless it has, or can download, a toolchain of
# that very name, even where `stable` is the same compiler. The Dockerfile names it too.
RUST := 1.95.0
ifneq ($(word 2,$(shell rustc --version 2>/dev/null)),$(RUST))
  ifneq ($(filter $(RUST)-%,$(shell rustup toolchain list 2>/dev/null)),)
    export RUSTUP_TOOLCHAIN := $(RUST)
  else
    $(warning The pinned Rust is not installed, so lints may differ: rustup toolchain install $(RUST))
  endif
endif

# The integration tests that need no cluster of processes, no etcd and no PostgreSQL server.
# `check` also skips the very long statements, which take a hundred seconds by themselves.
LIGHT_TESTS := engine formats hostile machines node planner real rules scenarios server

.PHONY: run demo stop build build-pgo package check t test test-grouped test-spilled known-bugs check-promises check-record bad-day check-upgrade check-install lint static-checks doc deny bench fuzz pin-formats references help

run: build ## Start a cluster in the background
	$(LEDGERLINE) up --dir $(DIR) --detach

demo: build ## A cluster under load, with the console, to break and watch heal
	$(LEDGERLINE) demo

stop: ## Stop the cluster, and keep its data
	$(LEDGERLINE) down --dir $(DIR)

build: ## Build target/release/ledgerline, and beside it the testbed that `ledgerline audit run` starts
	@scripts/setup.sh run
	cargo build --release --locked -p ledgerline -p ledgerline-testbed

build-pgo: ## Build target/pgo/ledgerline, which is profile-guided and needs less CPU. Twice as slow to build
	@scripts/setup.sh pgo
	scripts/build-pgo.sh

package: build ## Build a Debian package and a tarball, in target/dist
	scripts/package.sh $(LEDGERLINE) target/dist

check: static-checks ## The lints and the light tests, in a few minutes. Installs nothing
	cargo test --workspace --locked --profile quick --no-fail-fast \
		--lib $(addprefix --test ,$(LIGHT_TESTS)) -- --skip long_lists::

# The whole workspace is named, since one package alone has other features and is built a second time.
t: ## The tests whose names contain T, of the suite S or else the unit tests: make t S=server T=savepoint
	cargo test --workspace --locked --profile edit $(if $(S),--test $(S),--lib --bins) -- $(T)

test: ## Every test, with real clusters, PostgreSQL and stock clients, which it installs first
	@scripts/setup.sh test && scripts/setup.sh pooler
	$(PROMTOOL) test rules deploy/tests/alerts.yml
	$(PYTHON) -m unittest discover --quiet --start-directory checks/promises
	cargo test --workspace --locked --profile quick --no-fail-fast
	scripts/generate_references.py target/quick/ledgerline --check

known-bugs: ## The scripts of the known issues, which are expected to fail
	@scripts/setup.sh test && scripts/setup.sh pooler
	cargo build --workspace --locked --profile quick --bins
	$(PYTHON) checks/known-bugs/run.py --binary target/quick/ledgerline

check-promises: build ## Some 40 minutes of faults under load, judged from outside. Needs root
	@scripts/setup.sh test && scripts/setup.sh pooler
	$(PYTHON) -m unittest discover --quiet --start-directory checks/promises
	LEDGERLINE_MEMORY_DIR=none $(PYTHON) checks/promises/check old-disk,old-disk-unmarked,old-metadata,old-metadata-three,restart-all \
		--binary $(LEDGERLINE) --jobs 4 --logs target/promise-logs/without-local-marks
	$(PYTHON) checks/promises/check all --binary $(LEDGERLINE) --jobs 4 --logs target/promise-logs

check-record: build ## Some 15 minutes of random faults under load, judged against exact models. Needs root
	@scripts/setup.sh test
	rm -rf target/record
	$(PYTHON) checks/record/record.py --binary $(LEDGERLINE) --out target/record
	$(PYTHON) checks/record/check.py target/record
	$(PYTHON) checks/record/doctor.py target/record
	rm -rf target/record
	$(PYTHON) checks/record/record.py --binary $(LEDGERLINE) --out target/record --gateway --faults plain,gateway,switchover,switchover,kill-writer
	$(PYTHON) checks/record/check.py target/record
	$(PYTHON) checks/record/doctor.py target/record
	rm -rf target/record
	$(PYTHON) checks/record/record.py --binary $(LEDGERLINE) --out target/record --gateway --standby --group-calls always \
		--first writers-zone,standby-and-writer,zone-and-node,switchover --faults plain,gateway,standby,standby --seconds 120
	$(PYTHON) checks/record/check.py target/record
	$(PYTHON) checks/record/doctor.py target/record
	rm -rf target/record
	$(PYTHON) checks/record/record.py --binary $(LEDGERLINE) --out target/record --clone --first kill-writer,zone,thin-commit
	$(PYTHON) checks/record/check.py target/record
	$(PYTHON) checks/record/doctor.py target/record

bad-day: build ## Under load, lose the writer's zone, a disk and a node, scaled down to four minutes. Needs root
	@scripts/setup.sh test
	rm -rf target/bad-day
	scripts/bad_day.py here --binary $(LEDGERLINE) --out target/bad-day

check-upgrade: ## Move a loaded cluster, a node at a time, to a build whose messages differ
	@scripts/setup.sh test
	$(PYTHON) checks/upgrade/roll.py

check-install: build ## Install the package, the tarball and by cargo, in a private root, and run the main job. Needs root
	checks/install/run

test-grouped: export LEDGERLINE_GROUP_CALLS = always
test-grouped: ## The SQL suites, generated schedules and the simulator, with every call in a group that can be
	@scripts/setup.sh test
	cargo test --locked --profile quick -p ledgerline-server --test server
	cargo test --locked --profile quick -p ledgerline --test cluster -- differential:: schema_changes::
	cargo run --locked --profile quick -p ledgerline-sim -- run --seeds 300

test-spilled: export LEDGERLINE_SPILL_BYTES = 0
test-spilled: ## The SQL suites, generated schedules and the simulator, with every transaction on disk
	@scripts/setup.sh test
	cargo test --locked --profile quick -p ledgerline-engine --test engine -- \
		isolation:: locks:: seniority::
	cargo test --locked --profile quick -p ledgerline-server --test server -- \
		--skip held_ --skip memory:: --skip large:: --skip long_lists:: --skip proves_rising_keys_new
	cargo test --locked --profile quick -p ledgerline --test cluster -- differential:: schema_changes::
	cargo run --locked --profile quick -p ledgerline-sim -- run --seeds 300

fuzz: ## Ten minutes of bad bytes for every parser and port
	@scripts/setup.sh test
	fuzz/run

pin-formats: ## Add the missing samples of messages and stored data (docs/internals/formats.md)
	PIN_FORMATS=1 cargo test --locked --profile quick -p ledgerline --test cluster formats::
	PIN_FORMATS=1 cargo test --locked --profile quick -p ledgerline-archive --test archive formats::

references: ## Write the manual's tables of commands, configuration keys and metrics again, and the README's known issues
	cargo build --workspace --locked --profile edit --bin ledgerline --test descriptors
	scripts/generate_references.py target/edit/ledgerline
	scripts/list_known_issues.py

lint: ## Formatting, clippy, rustdoc, ruff, mypy, and the documents' links. Installs what the tests need
	@scripts/setup.sh test
	$(PYTHON) -m ruff check
	$(PYTHON) -m mypy $$($(PYTHON) -m ruff check --show-files | grep '\.py$$')
	@$(MAKE) --no-print-directory static-checks

static-checks: doc
	scripts/check_documents.py
	scripts/list_known_issues.py --check
	cargo fmt --all --check
	@crates=$$(cargo tree --locked -p ledgerline --edges normal) && case "$$crates" in *ledgerline-testbed*) \
		echo "ledgerline must not link the testbed, which damages clusters"; exit 1;; esac
	cargo clippy --workspace --all-targets --locked -- -D warnings

doc: ## Each crate's README and items, in target/doc
	RUSTDOCFLAGS='-D warnings' cargo doc --workspace --locked --no-deps --document-private-items

deny: ## Check the dependencies' licences, sources and advisories. Needs cargo-deny; CHECKS=... picks some
	cargo deny --locked check --hide-inclusion-graph $(CHECKS)

bench: ## Time the engine, log shipping and a storage node, each alone (docs/performance.md has whole clusters)
	cargo bench --locked -p ledgerline-engine --bench transfers
	cargo bench --locked -p ledgerline-protocol --bench shipping_cost
	rm -rf target/page-reads
	cargo bench --locked -p ledgerline-storage --bench page_reads -- --dir $(CURDIR)/target/page-reads --direct

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "  %-13s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)
