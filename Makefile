DIR ?= data
LEDGERLINE := target/release/ledgerline
PYTHON := target/python/bin/python
PROMTOOL := $(shell command -v promtool || echo target/promtool/usr/bin/promtool)

.PHONY: run demo stop build test known-bugs check-promises lint fuzz pin-formats

run: build ## Start a cluster in the background
	$(LEDGERLINE) up --dir $(DIR) --detach

demo: build ## A cluster under load, with the console, to break and watch heal
	$(LEDGERLINE) demo

stop: ## Stop the cluster, and keep its data
	$(LEDGERLINE) down --dir $(DIR)

build:
	@scripts/setup.sh run
	cargo build --release --locked -p ledgerline

test: ## Every test, optimised because many run whole clusters
	@scripts/setup.sh test
	$(PROMTOOL) test rules deploy/tests/alerts.yml
	cargo test --workspace --locked --profile quick --no-fail-fast

known-bugs: ## The scripts of the known issues, which are expected to fail
	@scripts/setup.sh test
	cargo build --workspace --locked --profile quick --bins
	$(PYTHON) checks/known-bugs/run --binary target/quick/ledgerline

check-promises: build ## Some 35 minutes of faults under load, judged from outside. Needs root
	@scripts/setup.sh test
	LEDGERLINE_MEMORY_DIR=none $(PYTHON) checks/promises/check old-disk,old-disk-unmarked,old-metadata,old-metadata-three,restart-all \
		--binary $(LEDGERLINE) --jobs 4 --logs target/promise-logs/without-local-marks
	$(PYTHON) checks/promises/check all --binary $(LEDGERLINE) --jobs 4 --logs target/promise-logs

fuzz: ## Ten minutes of bad bytes at every door
	@scripts/setup.sh test
	fuzz/run

pin-formats: ## Add the missing samples of messages and stored data (docs/formats.md)
	PIN_FORMATS=1 cargo test --locked --profile quick -p ledgerline --test cluster formats::

lint:
	@scripts/setup.sh test
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
