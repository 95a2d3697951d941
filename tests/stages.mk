# The stages of `./dev test`, and what each waits for.
#
# Tests on the real clock run one stage at a time, at the usual priority. Builds, the lint and the
# tests in simulated time run beside them, on whatever processors those leave idle, so they hold up
# no deadline. A test stage that fails stops no other. `./dev test` reports them all at the end.

timed := env -u MAKEFLAGS -u MAKELEVEL ./dev stage
spare := chrt --idle 0 $(timed)

.PHONY: all build-release build-previous build-asan build-tsan build-fuzz
all: fuzz lint mutants

build-release:
	@$(timed) compile release
build-previous: build-release
	@$(spare) compile-previous
build-asan: build-previous
	@$(spare) compile asan
build-tsan: build-asan
	@$(spare) compile tsan
build-fuzz: build-tsan
	@$(spare) compile fuzz fuzzers
lint: build-fuzz
	@-$(spare) lint

simulated: unit-release
	@-$(spare) unit release -L simulated
mutants: simulated
	@-$(spare) mutants

unit-release: build-release
	@-$(timed) unit release -LE simulated
cluster-release: unit-release build-previous
	@-$(timed) cluster release
unit-asan: cluster-release build-asan
	@-$(timed) unit asan
cluster-asan: unit-asan
	@-$(timed) cluster asan
unit-tsan: cluster-asan build-tsan
	@-$(timed) unit tsan
cluster-tsan: unit-tsan
	@-$(timed) cluster tsan
fuzz: cluster-tsan build-fuzz
	@-$(timed) fuzz
