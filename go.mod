module hustings

go 1.26.8

require (
	filippo.io/age v1.4.0 // backups of keys, in a format that other tools open
	filippo.io/edwards25519 v1.2.0 // the field and curve under the portable ristretto255
	github.com/KimMachineGun/automemlimit v1.0.2 // the memory of a container or machine, which bounds members' connections
	github.com/andybalholm/brotli v1.3.0 // compresses the voting page and its files
	github.com/aws/aws-sdk-go-v2 v1.52.2 // a journal in a bucket: credentials and errors
	github.com/aws/aws-sdk-go-v2/service/s3 v1.119.10 // a journal in a bucket: the client
	github.com/cloudflare/circl v1.6.5 // BLS12-381 in constant time, for secret scalars
	github.com/consensys/gnark-crypto v0.22.0 // BLS12-381 pairings and hashing to the curve
	github.com/coreos/go-oidc/v3 v3.22.0 // checks the tokens of members who sign in at a portal
	github.com/emersion/go-sasl v0.0.0-20241020182733-b788ff22d5a6 // tests only: logging in to the mail server
	github.com/emersion/go-smtp v0.26.0 // the mail server of tests and rehearsals
	github.com/go-jose/go-jose/v4 v4.1.8 // reads the tokens that a portal signs with the client's secret
	github.com/gofrs/flock v0.13.2 // one process to a data folder
	github.com/google/go-containerregistry v0.22.1 // the release only: the container image's format
	github.com/gtank/ristretto255 v0.2.0 // tests only: the reference for our ristretto255
	github.com/johannesboyne/gofakes3 v1.4.0 // tests only: a bucket
	github.com/klauspost/compress v1.20.5 // compresses plaintexts in transit, and a journal's bulk data
	github.com/makiuchi-d/gozxing v0.1.1 // tests only: reads the letters' QR codes back
	github.com/ncruces/go-sqlite3 v0.39.1 // a registrar's members and history, without cgo
	github.com/pelletier/go-toml/v2 v2.4.3 // the election file and cards, with line numbers for errors
	github.com/prometheus/client_golang v1.25.0 // metrics
	github.com/prometheus/procfs v0.22.0 // tests only: the memory and processor time of a process
	github.com/rogpeppe/go-internal v1.16.0 // tests only: scripts of commands
	github.com/spf13/cobra v1.10.2 // commands, flags and shell completion
	github.com/spf13/pflag v1.0.10 // cobra's flags, to list those that a service needs
	github.com/xuri/excelize/v2 v2.11.1 // member lists in .xlsx
	golang.org/x/crypto v0.62.0 // ACME, XChaCha20-Poly1305 and cryptobyte
	golang.org/x/crypto/x509roots/fallback v0.0.0-20261030153154-30a33513ff6d // the release only: the image's certificate authorities
	golang.org/x/image v0.49.0 // shrinking the logo and photographs
	golang.org/x/mod v0.44.0 // tlog: the log's Merkle tree, tiles and proofs
	golang.org/x/net v0.65.0 // mail domains outside ASCII, and HTTP/2 frames for a rehearsal's devices and floods
	golang.org/x/oauth2 v0.38.0 // the code flow and PKCE of that sign-in
	golang.org/x/sync v0.25.0 // errgroup and semaphore
	golang.org/x/sys v0.51.0 // system calls that package syscall lacks
	golang.org/x/term v0.49.0 // reading a passphrase without echo
	golang.org/x/text v0.45.0 // UTF-16, case folding and Unicode normal forms
	golang.org/x/time v0.16.0 // rate limits for mail and for readers
	pgregory.net/rapid v1.3.0 // tests only: properties
	rsc.io/qr v0.2.0 // QR codes in letters
)

require (
	filippo.io/hpke v0.4.0 // indirect
	github.com/aws/aws-sdk-go-v2/aws/protocol/eventstream v1.8.7 // indirect
	github.com/aws/aws-sdk-go-v2/internal/configsources v1.5.27 // indirect
	github.com/aws/aws-sdk-go-v2/internal/endpoints/v2 v2.8.27 // indirect
	github.com/aws/aws-sdk-go-v2/internal/v4a v1.5.27 // indirect
	github.com/aws/aws-sdk-go-v2/service/internal/accept-encoding v1.13.37 // indirect
	github.com/aws/aws-sdk-go-v2/service/internal/checksum v1.11.28 // indirect
	github.com/aws/aws-sdk-go-v2/service/internal/presigned-url v1.14.27 // indirect
	github.com/aws/aws-sdk-go-v2/service/internal/s3shared v1.21.9 // indirect
	github.com/aws/smithy-go v1.35.1 // indirect
	github.com/beorn7/perks v1.0.1 // indirect
	github.com/bits-and-blooms/bitset v1.25.0 // indirect
	github.com/cespare/xxhash/v2 v2.3.0 // indirect
	github.com/google/go-cmp v0.7.0 // indirect
	github.com/inconshreveable/mousetrap v1.1.0 // indirect
	github.com/kylelemons/godebug v1.1.0 // indirect
	github.com/munnerz/goautoneg v0.0.0-20191010083416-a7dc8b61c822 // indirect
	github.com/ncruces/go-sqlite3-wasm/v6 v6.9.35500 // indirect
	github.com/ncruces/julianday v1.0.0 // indirect
	github.com/opencontainers/go-digest v1.0.0 // indirect
	github.com/opencontainers/image-spec v1.1.1 // indirect
	github.com/pbnjay/memory v0.0.0-20210728143218-7b4eea64cf58 // indirect
	github.com/prometheus/client_model v0.6.3 // indirect
	github.com/prometheus/common v0.72.0 // indirect
	github.com/richardlehane/mscfb v1.0.9 // indirect
	github.com/richardlehane/msoleps v1.0.6 // indirect
	github.com/ryszard/goskiplist v0.0.0-20150312221310-2dfbae5fcf46 // indirect
	github.com/tiendc/go-deepcopy v1.7.2 // indirect
	github.com/xuri/efp v0.0.3-0.20260924042702-217b81952dec // indirect
	github.com/xuri/nfp v0.0.2-0.20250530014748-2ddeb826f9a9 // indirect
	go.shabbyrobe.org/gocovmerge v0.0.0-20230507111327-fa4f82cfbf4d // indirect
	golang.org/x/tools v0.54.0 // indirect
	golang.org/x/xerrors v0.0.0-20200804184101-5ec99f83aff1 // indirect
	google.golang.org/protobuf v1.36.12 // indirect
)

ignore ./web/node_modules
