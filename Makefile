# Needs Linux, the Rust toolchain, a C compiler and make; and for the SDK and the console, Node.js. See README.md.

.PHONY: scorecard test-scorecard build guided console sdk dist test-dist demo test check test-rust test-doc check-rust check-seeds test-programs debug-program test-web lint lint-rust lint-python model independent campaign long-life soak fuzz fuzz-gateway licences components test-deploy clean

DEBUG = $${CARGO_TARGET_DIR:-target}/debug
NEXTEST_VERSION = 0.9.132
NEXTEST_HOME = target/nextest-$(NEXTEST_VERSION)
NEXTEST = $(NEXTEST_HOME)/bin/cargo-nextest

build:
	cargo build --release --locked

# What `dist` ships, without the console. It takes less processor time than `build`, but compiles twice and runs a
# network in between. See journal/measurements/profile-guided.md.
guided:
	scripts/guided.sh

# The TypeScript SDK, and the web console that `ridgeline gateway --console web/dist` serves.
console: node_modules/.package-lock.json
	npm run --silent build --workspaces

# The SDK alone. `npm pack` calls this.
sdk: node_modules/.package-lock.json
	npm run --silent build --workspace sdk/typescript

node_modules/.package-lock.json: package-lock.json
	@command -v npm >/dev/null || { echo "The SDK and the console need Node.js 20.19 or later, with npm."; exit 1; }
	npm ci --include=dev --ignore-scripts

# A release archive in target/dist: one guided program, with the console inside it, and the gate for C. GUIDE=FILE repeats an earlier build.
dist:
	@scripts/dist.sh

# That archive, and `cargo install --git`, each pay a fare from outside the checkout. Three release builds, so not in `make test`.
test-dist: c-tools
	scripts/test-dist.sh

demo:
	cargo build --release --locked --bin ridgeline
	@$(MAKE) --no-print-directory console || echo "The demo goes on without the console."
	@scripts/demo.sh "$${CARGO_TARGET_DIR:-target}/release/ridgeline" web/dist

# Every test. docs/testing.md says what each suite is, and how to run one test.
test:
	@scripts/side-by-side.sh lint model test-scorecard test-deploy test-web test-python test-doc test-rust

# A first answer: lints, unit tests, the validator's stories and 100 seeds of the simulator.
check:
	@scripts/side-by-side.sh lint check-seeds check-rust

# Some of them: make test-rust TESTS=stored::
test-rust: test-programs $(NEXTEST)
	$(NEXTEST) nextest run --workspace --locked $(TESTS)

# nextest runs none of these.
test-doc: test-programs
	cargo test --workspace --locked --no-fail-fast --doc

check-rust: test-programs $(NEXTEST)
	$(NEXTEST) nextest run --workspace --locked --profile check

check-seeds: test-programs
	nice "$(DEBUG)/ridgeline-lab" sim --seeds 0..100

test-programs:
	cargo test --workspace --locked --no-run

# Building one package picks other features, and so would replace the program under the suites that run beside it.
ifdef ONE_BUILD
debug-program: test-programs
else
debug-program:
	cargo build --locked --package ridgeline-cli --bins --example gate
endif

# Unoptimized, since it only starts processes.
$(NEXTEST):
	CARGO_PROFILE_DEV_DEBUG=false cargo install --quiet --locked --debug --root $(NEXTEST_HOME) \
		--target-dir $(NEXTEST_HOME)/build cargo-nextest@$(NEXTEST_VERSION)
	rm -r $(NEXTEST_HOME)/build

# The SDK's and the console's types, lints and tests, against real networks and in Chromium.
test-web: console debug-program test-wheel c-examples
	npm run --silent lint
	npm test --silent --workspace sdk/typescript
	CHROMIUM=$$(scripts/chromium.sh) npm test --silent --workspace web

.PHONY: library header c-tools c-examples debug-library lint-header
CBINDGEN_VERSION = 0.29.4
CBINDGEN_HOME = target/cbindgen-$(CBINDGEN_VERSION)
CBINDGEN = $(CBINDGEN_HOME)/bin/cbindgen
WRITE_HEADER = $(CBINDGEN) --quiet --config sdk/c/cbindgen.toml sdk/c/src/lib.rs

# The gate for C, as target/wheel/libridgeline_gate.so.
library:
	cargo build --locked --profile wheel --package ridgeline-c

header: $(CBINDGEN)
	$(WRITE_HEADER) --output sdk/c/include/ridgeline_gate.h

lint-header: $(CBINDGEN)
	$(WRITE_HEADER) | diff -u sdk/c/include/ridgeline_gate.h - || { echo "The header is out of date: run make header."; exit 1; }

# The gates in C, Go and Java that `test-web` runs, with their linters.
c-examples: debug-library c-tools
	sdk/c/build-examples.sh sdk/c "$(DEBUG)" "$(DEBUG)/examples"

# With an example, Cargo picks the features that the tests have, and so builds no dependency again.
debug-library: debug-program
	cargo build --locked $(if $(ONE_BUILD),--workspace,--package ridgeline-cli --package ridgeline-c) --lib --example gate

c-tools: target/c/tools/env
target/c/tools/env: sdk/c/tools.sh
	sdk/c/tools.sh target/c/tools

$(CBINDGEN):
	CARGO_PROFILE_DEV_DEBUG=false cargo install --quiet --locked --debug --root $(CBINDGEN_HOME) \
		--target-dir $(CBINDGEN_HOME)/build cbindgen@$(CBINDGEN_VERSION)
	rm -r $(CBINDGEN_HOME)/build

.PHONY: wheel test-wheel test-python
MATURIN = target/python/tools/bin/maturin build --quiet --locked --manifest-path sdk/python/Cargo.toml --target-dir target/python/build

# The Python SDK, in target/wheels.
wheel: target/python/tools/installed
	rm -rf target/wheels
	$(MATURIN) --profile wheel --out target/wheels

test-wheel: target/python/tools/installed
	rm -rf target/python/wheels
	$(MATURIN) --profile wheel-test --out target/python/wheels

test-python: test-wheel debug-program
	scripts/test-python.sh "$(DEBUG)/ridgeline" target/python/wheels

target/python/tools/installed: sdk/python/requirements.txt
	python3 -m venv target/python/tools
	target/python/tools/bin/pip install --quiet --requirement $<
	touch $@

lint: lint-rust lint-python lint-header

# In a folder of its own, so that it does not queue with the tests' build.
lint-rust: components
	python3 -B model/quotations.py
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked --features ridgeline-python/extension --target-dir target/clippy -- -D warnings

# Tests need no types. Scripts in different folders may share a name, so mypy takes one at a time.
lint-python: target/lint/installed
	target/lint/bin/ruff check --config ruff.toml
	target/lint/bin/ruff check --config ruff.toml --show-files | grep '\.py$$' | grep -vE '/(test_[^/]*|[^/]*_test|conftest)\.py$$|^$(CURDIR)/independent/' \
		| xargs -d '\n' -n 1 target/lint/bin/mypy --config-file .config/mypy.ini --no-error-summary

target/lint/installed: scripts/lint-requirements.txt
	python3 -m venv target/lint
	target/lint/bin/pip install --quiet --requirement $<
	touch $@

# Proves the safety rules with an SMT solver. Needs Python 3 with venv. Every step: make model MODEL=--verbose
model: target/model/installed
	target/model/bin/python model/prove.py $(MODEL)

target/model/installed: model/requirements.txt
	python3 -m venv target/model
	target/model/bin/pip install --quiet --requirement $<
	touch $@

# Real processes under faults and load, checked from outside. Other seeds: make independent INDEPENDENT="--seeds 7 8" STORIES="--seed 7"
independent: target/independent/installed console test-wheel library
	target/independent/bin/pip install --quiet --force-reinstall target/python/wheels/*.whl
	cargo build --release --locked --package ridgeline-cli --package ridgeline-lab
	cargo build --release --locked --package ridgeline-cli --example gate
	target/independent/bin/python independent/run.py --binaries "$${CARGO_TARGET_DIR:-target}/release" $(INDEPENDENT)
	target/independent/bin/python independent/stories/play.py $(STORIES)

target/independent/installed: independent/requirements.txt
	python3 -m venv target/independent
	target/independent/bin/pip install --quiet --requirement $<
	touch $@

# The alert rules, units and manifests, and a rehearsal with a real Prometheus. Fetches its tools into target/, without root.
test-deploy: debug-program
	python3 deploy/check "$(DEBUG)/ridgeline" target/deploy

# The whole campaign of the simulator, on every core. `make test` plays 2,000 of its seeds.
SEEDS ?= 0..200000
campaign:
	cargo run --release --locked --package ridgeline-lab -- sim --seeds $(SEEDS)

# A year of rejoins, moves and replacements in simulated time, with the sizes before and after. `make test` plays a short one.
long-life:
	WHOLE_YEAR=1 cargo test --locked --package ridgeline-client --test governed long_life -- --nocapture

# The full network under random faults for 30 minutes. Needs about 25 GB of memory and 12 of disk. make soak SOAK="--seed 2"
soak: build
	benchmarks/soak.py --lab "$${CARGO_TARGET_DIR:-target}/release/ridgeline-lab" --out runs/soak $(SOAK)

# The main job's targets, played and scored. A few of them: make scorecard SCORECARD="--headline --setup roomy"
scorecard: $(if $(findstring --bin,$(SCORECARD)),,build)
	@PYTHONPATH=benchmarks python3 -B -m scorecard $(SCORECARD)

test-scorecard:
	PYTHONPATH=benchmarks python3 -B -m unittest scorecard.test_scorecard fleet.test_fleet

# Coverage-guided fuzzing. Installs a nightly toolchain and cargo-fuzz if need be, and needs a C++ compiler.
SECONDS_EACH ?= 60
JOBS ?= 4
fuzz: fuzz-gateway
	scripts/fuzz.sh $(SECONDS_EACH) $(JOBS) $(TARGETS)

# The licences of all that ships, and then the RustSec advisories, which are fetched from GitHub.
licences:
	@cargo deny --version >/dev/null 2>&1 || cargo install cargo-deny --locked
	cargo deny --exclude-dev check licenses
	cargo deny --exclude-dev check advisories

# Fuzzes the gateway against its OpenAPI document. Needs Python 3 with venv. For longer: make fuzz-gateway FUZZ="-n 2000"
fuzz-gateway: target/schemathesis/installed debug-program
	scripts/fuzz-gateway.sh "$(DEBUG)/ridgeline" target/schemathesis $(FUZZ)

target/schemathesis/installed: crates/gateway/fuzz/requirements.txt
	python3 -m venv target/schemathesis
	target/schemathesis/bin/pip install --quiet --requirement $<
	touch $@

components:
	@cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
	@cargo clippy --version >/dev/null 2>&1 || rustup component add clippy

clean:
	cargo clean
	rm -rf node_modules sdk/typescript/dist web/dist web/build
