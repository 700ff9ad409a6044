CARGO ?= cargo
VENV := .cache/venv/bin
# Each Python test runs a cluster of several processes.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)

.PHONY: build demo docs install lint test test-rust test-python test-check sabotage

build:
	$(CARGO) build --release

demo: build
	target/release/holdfast demo

docs: build
	target/release/holdfast settings > docs/settings.md
	target/release/holdfast functions > docs/functions.md

install:
	scripts/install

test: lint test-rust test-python test-check

lint: install
	$(CARGO) fmt --all --check
	$(CARGO) clippy --release --workspace --all-targets --all-features -- --deny warnings
	$(VENV)/ruff format --check
	$(VENV)/ruff check

# The contract tests of the ledger and the store run against etcd and S3 too when they find them.
test-rust: install
	scripts/services $(CARGO) test --release --workspace
	$(CARGO) test --release --package holdfast-simulator --features sabotage --test simulation switched_off

test-python: install sabotage
	$(CARGO) build --release
	$(VENV)/pytest --numprocesses $(TEST_JOBS) --dist loadgroup --durations 10

# The short form of the independent check. It makes network namespaces and loop devices.
test-check: install build
	$(AS_ROOT) rm -rf .cache/check
	$(AS_ROOT) $(VENV)/python -m check local --seed 1 --seconds 90 --out .cache/check

# A build whose safety rules can be switched off, to show that the tests notice. It must never stay in target/.
sabotage:
	$(CARGO) build --release --features holdfast/sabotage
	mkdir -p .cache/bin
	cp --remove-destination target/release/holdfast .cache/bin/holdfast-sabotage
	rm target/release/holdfast
