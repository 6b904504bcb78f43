// This is a module of its own, so that the program's list of dependencies lacks those of this tool.
module hustings/packaging/image

go 1.26.8

require (
	github.com/google/go-containerregistry v0.22.1 // the image's format
	golang.org/x/crypto/x509roots/fallback v0.0.0-20261030153154-30a33513ff6d // Mozilla's list of certificate authorities
)

require (
	github.com/google/go-cmp v0.7.0 // indirect
	github.com/klauspost/compress v1.19.2 // indirect
	github.com/opencontainers/go-digest v1.0.0 // indirect
	github.com/opencontainers/image-spec v1.1.1 // indirect
)
