CARGO ?= cargo
VENV := .cache/venv/bin
# Each Python test runs a cluster of several processes.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 2) / 3 )))
PYTEST := $(VENV)/pytest --numprocesses $(TEST_JOBS) --dist loadgroup --durations 10
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)
CARGO_DENY := .cache/cargo-deny-0.22.3/bin/cargo-deny
# The build for tests. Our own crates have assertions and overflow checks, and their safety rules can be switched off,
# to show that the tests notice. Its binary must never stay in target/.
SABOTAGE := --release --workspace --features holdfast/sabotage,holdfast-simulator/sabotage \
	--config profile.release.debug-assertions=true --config profile.release.overflow-checks=true
SWEEPS := ten_thousand_seeds the_promises_hold_when manifest::tests::damage joins_of_every_type windows::frames_of

.PHONY: build dist check quick demo docs engine-version wheel install prepare lint test programs sabotage test-rust test-python test-assertions test-reuse test-check

build:
	$(CARGO) build --release

# The binary that ships, in target/dist/.
dist:
	$(CARGO) build --profile dist --package holdfast

# A contributor's loop. It leaves the long sweeps to `make test`.
check:
	$(CARGO) fmt --all --check
	CARGO=$(CARGO) scripts/rust-tests -- $(addprefix --skip ,$(SWEEPS))

# What runs before a merge: the lints, that loop, and the end-to-end tests of tests/quick.txt on the dev build.
quick: lint check
	$(CARGO) build --workspace --bin holdfast
	HARNESS_BINARY=target/debug/holdfast $(PYTEST) $(shell grep '^tests/' tests/quick.txt)

demo: build
	target/release/holdfast demo

docs: build install
	target/release/holdfast settings > docs/settings.md
	target/release/holdfast functions > docs/functions.md
	$(VENV)/python -m harness.bug_index

# The package for `pip install`, in dist/: the Python client, and the binary without its symbols.
wheel: dist
	python3 -m pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir dist ./python
	@ls dist/*.whl

# What only builds or downloads runs side by side. The tests then take turns, so that none starves another of CPU.
test:
	$(MAKE) --jobs --output-sync=target prepare lint programs
	$(MAKE) test-rust test-python test-assertions test-reuse test-check

# After a change to what nodes must agree on. A test says when.
engine-version:
	$(CARGO) run --package holdfast-protocol --example engine_version

install:
	scripts/install

prepare: install
	$(VENV)/python -m harness.prepare

# In the dev profile, whose folder has a lock of its own, so that it can run beside a release build.
lint: install $(CARGO_DENY)
	$(CARGO) fmt --all --check
	$(CARGO) clippy --workspace --all-targets --all-features -- --deny warnings
	RUSTDOCFLAGS="--deny warnings" $(CARGO) doc --workspace --all-features --no-deps --document-private-items
	$(CARGO_DENY) check licenses sources
	$(VENV)/ruff format --check
	$(VENV)/ruff check
	scripts/mypy

# Unoptimized, it builds much sooner and is still quick.
.cache/cargo-deny-%/bin/cargo-deny:
	cargo install --quiet --locked --debug --root .cache/cargo-deny-$* cargo-deny@$*

programs: sabotage
	$(CARGO) build --release --workspace --bins

sabotage:
	$(CARGO) build $(SABOTAGE) --bin holdfast --tests
	mkdir -p .cache/bin
	cp --remove-destination target/release/holdfast .cache/bin/holdfast-sabotage
	rm target/release/holdfast

# The contract tests of the ledger and the store run against etcd and S3 too when they find them.
test-rust: install
	trap 'rm -f target/release/holdfast' EXIT; \
		CARGO=$(CARGO) scripts/services scripts/rust-tests $(filter-out --workspace,$(SABOTAGE))
	$(CARGO) test --release --workspace --doc --quiet

test-python: install sabotage
	$(CARGO) build --release
	$(PYTEST)

# The tests of SQL and of files once more, with assertions and overflow checks.
test-assertions: install sabotage
	HARNESS_BINARY=.cache/bin/holdfast-sabotage $(PYTEST) $(shell grep '^tests/' tests/with_assertions.txt)

# The fault tests once more, with the reuse of results that is the product's default.
test-reuse: install sabotage
	$(CARGO) build --release
	$(PYTEST) --with-reuse tests/faults

# The short form of the independent check. It makes network namespaces and loop devices.
test-check: install
	$(CARGO) build --release
	$(AS_ROOT) rm -rf .cache/check
	$(AS_ROOT) $(VENV)/python -m check local --seed 1 --seconds 90 --out .cache/check
