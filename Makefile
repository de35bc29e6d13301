# CONTRIBUTING.md explains these targets.
SCENARIO ?= kill-leader
SEED ?= 1
ENDPOINT ?= http://127.0.0.1:7100

.PHONY: build test lint ci fault simulate benchmark profile

build:
	go build -o bin/ ./cmd/...

test:
	go test ./...

lint:
	.ci/run install_tools lint_go lint_scripts

ci:
	.ci/run

# The next two need Linux and root.
fault: build
	bin/epilog-bench faults -v --seed $(SEED) $(SCENARIO)

benchmark: build
	bin/epilog-bench local

simulate: build
	bin/epilog-bench simulate --seed $(SEED) --trace

# Needs a running node, and an administrator's token in EPILOG_TOKEN.
profile: build
	@printf 'Authorization: Bearer %s' "$$EPILOG_TOKEN" | \
		curl --fail --silent --show-error --header @- --output cpu.pprof '$(ENDPOINT)/debug/pprof/profile?seconds=10'
	go tool pprof -top -nodecount 30 bin/epilog cpu.pprof
