CARGO ?= cargo
VENV := .cache/venv/bin
# $(call pytest,NAME,N) runs N tests at once on 32 cores. Each has a cluster of several processes, which mostly wait.
pytest = scripts/timed $1 $(VENV)/pytest --dist loadgroup --durations 10 --record-times $1 \
	--numprocesses $$(( ($$(nproc) * $2 + 31) / 32 ))
# Runs a command without the caller's variables, as pytest does by itself.
ISOLATED := $(VENV)/python -m harness.environment
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)
CARGO_DENY := .cache/cargo-deny-0.22.3/bin/cargo-deny
# The build for tests. Our own crates have assertions and overflow checks, and their safety rules can be switched off,
# to show that the tests notice. It has a folder of its own, so its binary is never taken for the real one.
SABOTAGE := --release --target-dir target/sabotage --features holdfast/sabotage,holdfast-simulator/sabotage \
	--config .cargo/sabotage.toml
SWEEPS := ten_thousand_seeds the_promises_hold_when manifest::tests::damage joins_of_every_type windows::frames_of

.PHONY: build dist check quick demo docs engine-version wheel install prepare lint test passes libraries release sabotage \
	test-rust test-python test-assertions test-reuse test-check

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
	HARNESS_BINARY=target/debug/holdfast $(call pytest,quick,12) $(shell grep '^tests/' tests/quick.txt)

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

# The independent check comes last, since it needs an idle machine.
test:
	rm -f .cache/times/parts.txt
	scripts/timed before-check $(MAKE) --jobs --output-sync=target lint test-rust passes
	$(MAKE) test-check
	@cat .cache/times/parts.txt

# The passes of pytest run at once.
passes: prepare release sabotage
	scripts/timed passes $(MAKE) --keep-going --old-file=release --old-file=sabotage test-python test-assertions test-reuse

# After a change to what nodes must agree on. A test says when.
engine-version:
	$(CARGO) run --package holdfast-protocol --example engine_version

install:
	scripts/install

prepare: install
	scripts/timed prepare $(VENV)/python -m harness.prepare

# In the dev profile, whose folder has a lock of its own, so that it can run beside a release build.
lint: install $(CARGO_DENY)
	$(CARGO) fmt --all --check
	scripts/timed clippy $(CARGO) clippy --workspace --all-targets --all-features -- --deny warnings
	RUSTDOCFLAGS="--deny warnings" scripts/timed rustdoc $(CARGO) doc --workspace --all-features --no-deps --document-private-items
	$(CARGO_DENY) check licenses sources
	$(VENV)/ruff format --check
	$(VENV)/ruff check
	scripts/mypy

# Unoptimized, it builds much sooner and is still quick.
.cache/cargo-deny-%/bin/cargo-deny:
	cargo install --quiet --locked --debug --root .cache/cargo-deny-$* cargo-deny@$*

libraries:
	CARGO=$(CARGO) scripts/timed libraries scripts/libraries

release: libraries
	scripts/timed release $(CARGO) build --release --workspace --bins

sabotage: libraries
	scripts/timed sabotage $(CARGO) build $(SABOTAGE) --workspace --bin holdfast --tests

# The contract tests of the ledger and the store run against etcd and S3 too when they find them.
test-rust: install sabotage
	CARGO=$(CARGO) scripts/timed rust $(ISOLATED) scripts/services scripts/rust-tests $(SABOTAGE)
	nice $(CARGO) test $(SABOTAGE) --workspace --doc --quiet

# The three passes of pytest share the machine in proportion to their work, so that they end together.
test-python: install release sabotage
	$(call pytest,python,18)

# The tests of SQL and of files once more, with assertions and overflow checks.
test-assertions: install sabotage
	HARNESS_BINARY=target/sabotage/release/holdfast $(call pytest,assertions,3) $(shell grep '^tests/' tests/with_assertions.txt)

# The fault tests once more, with the reuse of results that is the product's default.
test-reuse: install release sabotage
	$(call pytest,reuse,7) --with-reuse tests/faults

# The short form of the independent check. It makes network namespaces and loop devices.
test-check: install release
	$(AS_ROOT) rm -rf .cache/check
	scripts/timed check $(AS_ROOT) $(ISOLATED) $(VENV)/python -m check local --seed 1 --seconds 90 --out .cache/check
