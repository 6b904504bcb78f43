package rehearsal

import (
	"crypto/tls"
	"crypto/x509"
	"os"

	"hustings/internal/server/node/selfsigned"
	"hustings/internal/util/durable"
)

// WriteCertificate stores one self-signed certificate for all the machines,
// with its key.
func WriteCertificate(path string, machines Machines) error {
	hosts := []string{loopback} // An isolated front reaches its issuer through a proxy there.
	for _, m := range machines {
		hosts = append(hosts, m.Host)
	}
	text, err := selfsigned.New(hosts...)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}

// loadCertificate makes the plan's clients trust that certificate alone.
func (p *Plan) loadCertificate() error {
	if !p.FreshTLS {
		return nil
	}
	text, err := os.ReadFile(p.path(certificateFile))
	p.tls = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
	p.tls.RootCAs.AppendCertsFromPEM(text)
	return err
}
