# The tuned arithmetic needs Go 1.27's SIMD intrinsics. The go command fetches
# that toolchain by itself. A plain `go build` gives the portable arithmetic.
TUNED := GOTOOLCHAIN=go1.27.3 GOEXPERIMENT=simd CGO_ENABLED=0
STAMP = -X hustings/internal/server/node.version=$(shell git describe --tags --always --dirty --abbrev=12 2>/dev/null)
PROGRAMS := ./cmd/hustings ./cmd/hustings-lab
GOLANGCI := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
GOTESTSUM := gotest.tools/gotestsum@v1.13.0
PEBBLE := github.com/letsencrypt/pebble/v2/cmd/...@v2.10.3
WEB_PACKAGES := web/node_modules/.package-lock.json

.PHONY: judge planted planted-meetings model tools haproxy lemonldap seaweedfs postfix every-path emulated race race-build fuzz second-check pages browser build demo test quick suite-packages suite-commands suite-web suite-others lint install release clean

build: pages
	$(TUNED) go build -trimpath -ldflags='$(STAMP)' -o bin/ $(PROGRAMS)

# OPEN=1 is the switch --open, which cmd/hustings-lab/demo.go explains.
demo: build
	bin/hustings demo $(if $(OPEN),--open)

# nproc does not see a container's quota of processor time.
QUOTA := $(shell awk '$$1 != "max" { print int(($$1 + $$2 - 1) / $$2) }' /sys/fs/cgroup/cpu.max 2>/dev/null)
CORES := $(shell OMP_THREAD_LIMIT=$(QUOTA) nproc 2>/dev/null || echo 4)
# Most slow tests run a whole cluster. Go would start one package for each core, and in each of them one test for
# each core, and the clusters would starve one another. So at most two tests run for each core.
eighths_of_cores = $(shell echo $$((($(CORES) * $1 + 7) / 8)))
tests_at_once = $(shell echo $$(($(CORES) < $1 ? $(CORES) : $1)))
# Much of a test's time goes in waiting for a poll to close, so a large machine divides its cores among the suites,
# and runs them side by side. Give SIDE_BY_SIDE=0 if other work shares it. See journal/testing/the-tests-in-six-minutes.md.
SIDE_BY_SIDE := $(shell echo $$(($(CORES) >= 16)))
ifeq ($(SIDE_BY_SIDE),1)
SUITES_AT_ONCE := 3
PACKAGES_AT_ONCE := $(call eighths_of_cores,1)
WEB_FILES_AT_ONCE := $(shell echo $$(($(CORES) * 7 / 16)))
COMMANDS_AT_ONCE := $(call eighths_of_cores,6)
else
SUITES_AT_ONCE := 1
PACKAGES_AT_ONCE := $(shell echo $$(($(CORES) < 8 ? 1 : $(CORES) / 4)))
WEB_FILES_AT_ONCE := $(call eighths_of_cores,4)
COMMANDS_AT_ONCE := $(call tests_at_once,12)
endif
SUITES := --no-print-directory --jobs=$(SUITES_AT_ONCE)
# The summary at the end names each test that was skipped or failed as expected, and says why.
GO_TEST := $(TUNED) bin/gotestsum --format pkgname -- -timeout 60m
COMMANDS := cmd/hustings
LEFT_OUT :=
WEB_FLAGS :=

# What the suites share is compiled first, on all the cores. Each test of the web folder that starts
# a cluster would otherwise compile the same packages at the same time.
test: build browser postfix tools seaweedfs bin/pebble bin/gotestsum
	$(TUNED) go build ./...
	go build ./web/test/cluster ./audit
	$(MAKE) $(SUITES) suite-packages suite-commands suite-web suite-others

# These take more than half a minute. They start first, since Go starts packages in the order in which they are given.
SLOW_PACKAGES := internal/party/board internal/rehearsal internal/party/registrar internal/party/mixer internal/party/intake voter \
	internal/server/hotstuff/simulation

# Leaves out the browsers, and each slow package or file.
quick: build bin/pebble bin/gotestsum
	$(MAKE) $(SUITES) suite-packages suite-web LEFT_OUT='$(SLOW_PACKAGES)' PACKAGES_AT_ONCE=$(call eighths_of_cores,4) WEB_FLAGS=--quick

# The suites build nothing, so run them through one of the two goals above.
suite-packages:
	packages=$$($(TUNED) go list $(SLOW_PACKAGES:%=./%) ./... | grep -Fvx $(addprefix -e hustings/,$(COMMANDS) $(LEFT_OUT))) && \
		$(GO_TEST) -p $(PACKAGES_AT_ONCE) -parallel $(call tests_at_once,8) $$packages

# A test of the commands mostly waits, and takes a sixth of a core.
suite-commands:
	$(GO_TEST) -parallel $(COMMANDS_AT_ONCE) ./$(COMMANDS) -forgotten.planted

# The portable arithmetic, and the two other Go modules. This takes the place of the suite that ends first.
suite-others:
	CGO_ENABLED=0 go test -p $(PACKAGES_AT_ONCE) ./internal/crypto/...
	go test -C internal/protocol/record/tessera ./...
	$(TUNED) go test -C judge .

suite-web:
	cd web && npm test -- --at-once $(WEB_FILES_AT_ONCE) $(WEB_FLAGS)

# The packages whose goroutines share state, the slowest first. The race detector needs cgo and a C compiler.
CONCURRENT := $(addprefix ./internal/party/,board registrar registrar/store mixer intake) ./voter/... ./audit/... \
	./internal/party/... ./internal/server/... ./internal/setup/... ./internal/util/... ./internal/protocol/chunk/... ./internal/transport/... \
	./internal/protocol/record/... ./internal/protocol/verifier/...
# The simulations, the model of replication and the pictures run each case on one goroutine.
SEQUENTIAL := simulation|model|picture
# The detector would spend most of its time on the innermost loops of the curves and of SQLite, so they are compiled without it.
# Their memory must then come from the general allocator, which tells the detector. See journal/testing/a-shorter-race-run.md.
UNWATCHED := $(addprefix hustings/internal/crypto/,group/avx2 group/avx512 group/lanes group/portable group/scalar blindsig/g1) \
	filippo.io/edwards25519/... crypto/internal/fips140/edwards25519/... github.com/cloudflare/circl/ecc/... \
	github.com/consensys/gnark-crypto/ecc/... github.com/ncruces/go-sqlite3-wasm/...
RACE_TEST = $(TUNED) GOEXPERIMENT=simd,nosizespecializedmalloc CGO_ENABLED=1 go test -race $(UNWATCHED:%=-gcflags=%=-race=false)
RACE_PACKAGES = $$($(TUNED) go list $(CONCURRENT) | grep -Ev '/($(SEQUENTIAL))$$')
# Under the detector each test's cluster takes about a core, so few packages run at once.
race:
	$(RACE_TEST) -short -p $(shell echo $$((($(CORES) + 5) / 6))) -parallel $(call tests_at_once,8) -timeout 60m $(RACE_PACKAGES)

# Only compiles those tests.
race-build:
	$(RACE_TEST) -exec true $(RACE_PACKAGES) >/dev/null

# Plants each of a list of bugs in the rules of replication and of closing, and fails unless their simulations catch it.
planted:
	$(TUNED) go test -count=1 -run PlantedBugsInClasses ./audit -planted
	$(TUNED) go test -count=1 -run Planted ./internal/standing/ledger ./internal/standing/desk ./internal/standing/enrol -planted
	$(TUNED) go test -count=1 -timeout 60m -run Planted ./internal/server/hotstuff/simulation -planted -seeds 1000
	$(TUNED) go test -count=1 -timeout 60m -run Planted ./internal/protocol/election/closingmodel -planted -seeds 40

# The same for meetings. These run real servers, which keep time, so they need cores of their own.
planted-meetings: build
	$(TUNED) go test -count=1 -timeout 60m -run Planted ./internal/rehearsal/many -planted

# Searches every state of the model of the board's votes and rejoin. It takes about ten minutes and a few gigabytes.
model:
	$(TUNED) go test -count=1 -timeout 0 -v ./internal/server/hotstuff/model -all

# Holds elections under faults, and checks them against judge/PROMISES.md. It needs Linux and root.
# SCENARIOS takes the flags, scenarios and sets of judge/README.md.
judge:
	$(TUNED) go test -C judge .
	judge/run . $(or $(SCENARIOS),standard)

# Tests the arithmetic, and fails if this processor made it skip a path. So a release needs AVX-512.
ARITHMETIC := ./internal/crypto/group/... ./internal/crypto/blindsig/...
every-path:
	@log=$$($(TUNED) go test -count=1 -v $(ARITHMETIC)) || { echo "$$log"; exit 1; }; \
	if echo "$$log" | grep -B1 -e '--- SKIP'; then echo 'A path of the arithmetic was not tested. Use a processor with AVX-512.' >&2; exit 1; fi

# Runs under QEMU what this processor cannot show: that the AVX2 path needs no later
# instruction, and that the arm64 build holds elections and agrees with this one.
ARM64 := RAPID_CHECKS=10 GOARCH=arm64 $(TUNED)
emulated: build
	@command -v qemu-aarch64 >/dev/null || \
		$$(test "$$(id -u)" = 0 || echo sudo) sh -c 'apt-get update -q && DEBIAN_FRONTEND=noninteractive apt-get install -qy qemu-user'
	RAPID_CHECKS=10 $(TUNED) go test -exec 'qemu-x86_64 -cpu Haswell' $(ARITHMETIC)
	$(ARM64) go test -exec qemu-aarch64 ./internal/crypto/...
	$(ARM64) go test -exec qemu-aarch64 -run 'OnProductionGroups|WideBallots' ./audit ./internal/party/mixer
	$(ARM64) go build -o bin/hustings-arm64 ./cmd/hustings
	rm -rf bin/emulated && bin/hustings demo --dir bin/emulated && qemu-aarch64 bin/hustings-arm64 verify bin/emulated/record

# Fuzzes each target in turn, for FUZZTIME.
fuzz: pages
	grep -rE --include='*_test.go' '^func Fuzz' audit cmd internal voter | sed -E 's|/[^/]*:func ([A-Za-z0-9]*).*| \1|' | while read -r dir name; do \
		$(TUNED) go test ./$$dir -run '^$$' -fuzz "^$$name\$$" -fuzztime $(or $(FUZZTIME),1m) || exit; \
	done
	cd web && FUZZTIME=$(or $(FUZZTIME),1m) npm run --silent fuzz

lint: bin/golangci-lint $(WEB_PACKAGES)
	$(TUNED) bin/golangci-lint run --allow-parallel-runners
	cd judge && GOOS=linux $(TUNED) ../bin/golangci-lint run --allow-parallel-runners
	cd web && npm run --silent lint

pages: $(WEB_PACKAGES)
	cd web && npm run --silent build
	$(TUNED) go run ./packaging/compress web/dist

# Checks the record in the folder or at the URL $(RECORD) with the TypeScript checker.
# make turns any failure into status 2, except that in question mode it hands on
# the status 1 of a line marked +. So this goal exits as the checker does.
ifeq ($(MAKECMDGOALS),second-check)
MAKEFLAGS += --question
endif
second-check:
	+@MAKEFLAGS= $(MAKE) --silent --no-print-directory $(WEB_PACKAGES) >&2
	+@web/node_modules/.bin/tsx web/checker/main.ts "$(RECORD)" $(FLAGS)

$(WEB_PACKAGES): web/package-lock.json
	cd web && npm ci --no-audit --no-fund --loglevel=error

# The browser tests use the programs on PATH, or those that CHROMIUM, FIREFOX, WEBKIT, WEBKIT_WEBDRIVER, XVFB and PDFTOTEXT name.
needs = $(if $(or $($1),$(shell command -v $2)),,$3)
BROWSERS = $(strip $(call needs,CHROMIUM,chromium,chromium) $(call needs,FIREFOX,firefox-esr,firefox-esr) \
	$(call needs,WEBKIT_WEBDRIVER,WebKitWebDriver,webkit2gtk-driver) $(call needs,XVFB,Xvfb,xvfb) $(call needs,PDFTOTEXT,pdftotext,poppler-utils))
browser: tools
	@test -z "$(BROWSERS)" || \
		$$(test "$$(id -u)" = 0 || echo sudo) sh -c 'apt-get update -q && DEBIAN_FRONTEND=noninteractive apt-get install -qy $(BROWSERS)'

# One test starts a Postfix of its own on loopback, which only root can do. Installed with
# no configuration, the package runs no mail service.
postfix:
	@test -x /usr/sbin/postfix || test "$$(id -u)" != 0 || { \
		echo 'postfix postfix/main_mailer_type select No configuration' | debconf-set-selections && \
		apt-get update -q && DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends --no-remove postfix; }

# The tests of the shipped proxy configurations and alert rules use these programs. Those that are
# not installed are only unpacked, since installing them would start their servers. Nothing but the programs is
# unpacked: a package's example Go files would count as part of this module.
TOOL_PATH := $(PATH):/usr/sbin:$(CURDIR)/bin/tools/usr/bin:$(CURDIR)/bin/tools/usr/sbin:$(CURDIR)/bin/tools/seaweedfs/bin
lacks = $(if $(shell PATH='$(TOOL_PATH)'; command -v $1),,$2)
TOOLS = $(call lacks,nginx,nginx) $(call lacks,caddy,caddy) $(call lacks,promtool,prometheus)
test quick: export PATH := $(TOOL_PATH)
tools: haproxy lemonldap
	@test -z "$(strip $(TOOLS))" || { $$(test "$$(id -u)" = 0 || echo sudo) apt-get update -q && mkdir -p bin/tools && cd bin/tools && \
		apt-get download -q $(TOOLS) $$(apt-cache -q search --names-only '^promtool$$' | cut -d' ' -f1) && for deb in *.deb; do \
		dpkg-deb --fsys-tarfile $$deb | tar -x --wildcards --no-wildcards-match-slash './usr/*bin/*' && rm $$deb || exit; done; }

# HAProxy is unpacked with whichever of its libraries this machine lacks, behind a script that finds them.
haproxy:
	@test -z "$(call lacks,haproxy,haproxy)" || { $$(test "$$(id -u)" = 0 || echo sudo) apt-get update -q && \
		mkdir -p bin/tools/haproxy bin/tools/usr/sbin && cd bin/tools/haproxy && \
		apt-get download -q $$(apt-get install --simulate --no-install-recommends haproxy | awk '$$1 == "Inst" { print $$2 }') && \
		for deb in *.deb; do dpkg-deb -x $$deb . && rm $$deb || exit; done && \
		printf '#!/bin/sh\nLD_LIBRARY_PATH="%s" exec "%s" "$$@"\n' "$$(echo "$$PWD"/usr/lib/*-linux-*)" "$$PWD/usr/sbin/haproxy" >../usr/sbin/haproxy && \
		chmod +x ../usr/sbin/haproxy; }

# One test keeps a journal in a real S3 server, which it starts on loopback. Without that server, the summary names the test as skipped.
seaweedfs:
	@test -z "$(call lacks,weed,weed)" || micromamba create --yes --quiet --prefix $(CURDIR)/bin/tools/seaweedfs --channel conda-forge seaweedfs || \
		echo 'SeaweedFS could not be installed with micromamba, so its test will be skipped.' >&2

# One test signs in at a real OpenID provider. It is only unpacked, with the Perl modules that this machine lacks.
lemonldap:
	@test -d bin/tools/lemonldap || ! command -v apt-get >/dev/null || { $$(test "$$(id -u)" = 0 || echo sudo) apt-get update -q && \
		mkdir -p bin/tools/lemonldap.part && cd bin/tools/lemonldap.part && portal=liblemonldap-ng-portal-perl && \
		apt-get download -q $$portal $$(apt-get install --simulate --no-install-recommends $$portal libplack-perl libstring-random-perl libio-string-perl | awk '$$1 == "Inst" { print $$2 }') && \
		for deb in *.deb; do dpkg-deb -x $$deb . && rm $$deb || exit; done && mv ../lemonldap.part ../lemonldap; }

# PREFIX is /usr/local unless you give another. Under sudo it installs what `make build` made.
install: $(if $(SUDO_USER),,build)
	packaging/install.sh bin/hustings

# The same commit gives the same bytes on any machine. dist/SHA256SUMS lists them.
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64
DOCUMENTS := LICENSE README.md CHANGELOG.md docs
release: pages every-path
	rm -rf dist && mkdir dist
	set -e; for platform in $(PLATFORMS); do \
		os=$${platform%-*}; type=tar.gz; extras="packaging/install.sh packaging/hustings@.service packaging/hustings.sysusers packaging/proxy packaging/prometheus"; \
		if [ $$os = windows ]; then type=zip; extras=; fi; \
		GOOS=$$os GOARCH=$${platform#*-} GOAMD64=v1 GOARM64=v8.0 $(TUNED) go build -trimpath -buildvcs=false -ldflags='-s -w $(STAMP)' -o dist/build/ $(PROGRAMS); \
		$(TUNED) go run ./packaging/archive dist/hustings-$$platform.$$type dist/build/* $$extras $(DOCUMENTS) >>dist/SHA256SUMS; \
		if [ $$os = linux ]; then \
			$(TUNED) go run ./packaging/image dist/hustings-$$platform.image.tar $${platform#*-} \
				dist/build/hustings dist/build/hustings-lab LICENSE >>dist/SHA256SUMS; \
		fi; \
		rm -r dist/build; \
	done
	IMAGE=$(CURDIR)/dist/hustings-linux-amd64.image.tar $(TUNED) go test -count=1 ./packaging/image
	cat dist/SHA256SUMS

bin/golangci-lint:
	GOTOOLCHAIN=go1.27.3 GOBIN=$(CURDIR)/bin go install $(GOLANGCI)

bin/gotestsum:
	GOTOOLCHAIN=go1.27.3 GOBIN=$(CURDIR)/bin go install $(GOTESTSUM)

# Let's Encrypt's test authority, and its name server.
bin/pebble:
	GOTOOLCHAIN=go1.27.3 GOBIN=$(CURDIR)/bin go install $(PEBBLE)

clean:
	rm -rf bin dist web/node_modules web/dist/*
