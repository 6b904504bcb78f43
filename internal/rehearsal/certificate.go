package rehearsal

import (
	"crypto/tls"
	"crypto/x509"
	"os"

	"hustings/internal/server/node/selfsigned"
	"hustings/internal/util/durable"
)

// writeCertificate stores one self-signed certificate for all the machines,
// with its key.
func writeCertificate(path string, machines Machines) error {
	var hosts []string
	for _, m := range machines {
		hosts = append(hosts, m.Host)
	}
	text, err := selfsigned.New(hosts...)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}

// trustCertificate returns the settings of a client that trusts that certificate alone.
func trustCertificate(path string) (*tls.Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}
