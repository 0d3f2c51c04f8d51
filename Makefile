# The entry points for users and CI. Each installs the Debian packages that it needs.
JOBS ?= $(shell nproc)
# Most end-to-end tests wait in real time, but each has a dozen processes, and one with a browser needs a core.
E2E_JOBS ?= $(shell echo $$(( $(JOBS) < 3 ? $(JOBS) : $(JOBS) < 12 ? 3 : $(JOBS) / 4 )))
# An exclusive test needs two cores of its own. With 0, pytest runs them in turn.
EXCLUSIVE_JOBS ?= $(shell echo $$(( $(JOBS) / 8 )))
FUZZ_SECONDS ?= 10

# Lets clones in different directories share the compiler cache.
export CCACHE_BASEDIR = $(CURDIR)
export CCACHE_NOHASHDIR = true
export JOBS

# The timeout only ends a hung test. The longest simulations take 10 minutes under AddressSanitizer on a busy machine.
CTEST = ctest --parallel $(JOBS) --output-on-failure --no-tests=error --timeout 1800

.PHONY: build browser windows-example demo package test lint test-asan test-tsan test-audit fuzz clean
.PHONY: dependencies compile-release compile-asan compile-tsan compile-fuzz

build:
	scripts/install_packages.sh build
	cmake --preset release -DBUILD_TESTING=OFF --log-level=WARNING
	cmake --build build --parallel $(JOBS)

browser:
	scripts/install_packages.sh build browser
	cmake -G Ninja -S browser -B build-browser --log-level=WARNING
	cmake --build build-browser --parallel $(JOBS)

windows-example: dependencies
	cmake -G Ninja -S examples/windows -B build-windows --log-level=WARNING
	cmake --build build-windows --parallel $(JOBS)

demo: build browser
	scripts/install_packages.sh demo
	build/braidcast demo --browser-directory build-browser/site

package: build browser
	scripts/install_packages.sh package
	cpack --config build/CPackConfig.cmake -B build

test: compile-release browser
	npm ci --prefer-offline --ignore-scripts --no-audit --no-fund --loglevel=error
	$(CTEST) --test-dir build
	/usr/bin/python3 -m pytest tests/e2e -m 'not exclusive' --numprocesses $(E2E_JOBS) --durations 10
	/usr/bin/python3 -m pytest tests/e2e -m exclusive --numprocesses $(EXCLUSIVE_JOBS)

lint: compile-release browser windows-example
	scripts/lint.sh

test-asan: compile-asan
	$(CTEST) --test-dir build-asan

# Only these tests start threads.
test-tsan: compile-tsan
	$(CTEST) --test-dir build-tsan --label-regex 'capi|media|runtime'
	$(CTEST) --test-dir build-tsan --label-regex sim --tests-regex 'EngineTest|ThreadCount'

# Network and time namespaces need root. A scenario takes under one core, and at most 2 minutes.
test-audit: compile-release
	$(if $(filter 0,$(shell id -u)),,sudo) tests/audit/run_audit.py --core --jobs $(JOBS)

fuzz: compile-fuzz
	FUZZ_SECONDS=$(FUZZ_SECONDS) ctest --parallel $(JOBS) --output-on-failure --no-tests=error --test-dir build-fuzz

clean:
	rm -rf build build-browser build-windows build-asan build-tsan build-fuzz

dependencies:
	scripts/install_packages.sh

compile-release: CMAKE_TARGETS = all
compile-asan: CMAKE_TARGETS = unit_tests
compile-tsan: CMAKE_TARGETS = capi_test media_test runtime_test sim_test
compile-fuzz: CMAKE_TARGETS = fuzzers
compile-release compile-asan compile-tsan compile-fuzz: compile-%: dependencies
	cmake --preset $* --log-level=WARNING
	cmake --build $(if $(filter release,$*),build,build-$*) --parallel $(JOBS) --target $(CMAKE_TARGETS)
