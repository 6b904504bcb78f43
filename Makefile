# The tuned arithmetic needs Go 1.27's SIMD intrinsics. The go command fetches
# that toolchain by itself. A plain `go build` gives the portable arithmetic.
TUNED := GOTOOLCHAIN=go1.27.3 GOEXPERIMENT=simd CGO_ENABLED=0
GOLANGCI := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

.PHONY: build demo test lint clean

build:
	$(TUNED) go build -trimpath -o bin/hustings ./cmd/hustings

demo: build
	bin/hustings demo

test:
	$(TUNED) go test -timeout 60m ./...
	CGO_ENABLED=0 go test ./internal/crypto/...
	go test -C internal/record/tessera ./...

lint: bin/golangci-lint
	$(TUNED) bin/golangci-lint run --allow-parallel-runners

bin/golangci-lint:
	GOTOOLCHAIN=go1.27.3 GOBIN=$(CURDIR)/bin go install $(GOLANGCI)

clean:
	rm -rf bin
