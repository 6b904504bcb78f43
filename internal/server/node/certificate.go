package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"hustings/internal/util/durable"
	"hustings/internal/util/wait"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
)

// LetsEncrypt is the default ACME authority.
const LetsEncrypt = autocert.DefaultACMEDirectory

const (
	reloadEvery = 2 * time.Second
	// An authority locks out a name whose validation fails more than a few times an hour.
	acmeEvery  = 15 * time.Minute
	acmeFolder = "acme"

	// MaxPEMSize bounds a file of certificates or keys.
	MaxPEMSize = 4 << 20
)

// useCertificateFiles serves the public listener under a certificate that
// another program renews.
func (n *Node) useCertificateFiles(certFile, keyFile string) error {
	load := func() (*tls.Certificate, error) { return readCertificate(certFile, keyFile) }
	first, err := load()
	if err != nil {
		return fmt.Errorf("the TLS certificate: %w", err)
	}
	n.watchCertificate(reloadEvery, load)
	current := &n.publicCertificate.current
	current.Store(first)
	n.PublicTLS = publicTLS(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil }})
	return nil
}

func readCertificate(certFile, keyFile string) (*tls.Certificate, error) {
	chain, chainErr := durable.ReadFile(certFile, MaxPEMSize)
	key, keyErr := durable.ReadFile(keyFile, MaxPEMSize)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	return &certificate, err
}

// useACME serves the public listener under a certificate for host that the node
// itself gets and renews, by the challenge tls-alpn-01.
func (n *Node) useACME(f Front, host string) error {
	if !strings.Contains(host, ".") || net.ParseIP(host) != nil {
		return fmt.Errorf("--acme needs a domain name in the public URL of %s, not %q", n.Self, host)
	}
	cache := cmp.Or(f.ACMECache, filepath.Join(n.KeyDir, acmeFolder))
	// The cache does not say who issued a certificate, and no browser trusts one from a trial.
	if cmp.Or(f.ACMEDirectory, LetsEncrypt) != LetsEncrypt {
		cache = filepath.Join(cache, url.QueryEscape(f.ACMEDirectory))
	}
	manager := &autocert.Manager{
		Prompt:     autocert.AcceptTOS,
		HostPolicy: autocert.HostWhitelist(host),
		Cache:      autocert.DirCache(cache),
		Client:     &acme.Client{DirectoryURL: f.ACMEDirectory},
		Email:      f.ACMEEmail,
	}
	// Get the certificate now, so that the first voter does not wait for it, and any
	// failure shows in the log.
	n.watchCertificate(acmeEvery, func() (*tls.Certificate, error) {
		c, err := manager.GetCertificate(&tls.ClientHelloInfo{ServerName: host, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}})
		if err != nil {
			return nil, fmt.Errorf("the authority, which must reach this machine as %s on port 443, gave none: %w", host, err)
		}
		return c, nil
	})
	n.PublicTLS = publicTLS(manager.TLSConfig())
	return nil
}

func publicTLS(config *tls.Config) *tls.Config {
	config.MinVersion = tls.VersionTLS12
	// With session tickets, the server could tell that two connections come from the
	// same voter.
	config.SessionTicketsDisabled = true
	// A client needs all of an answer before it can use any, so small first records would only add packets.
	config.DynamicRecordSizingDisabled = true
	return config
}

// certificate is what a node knows of its public listener's certificate.
type certificate struct {
	current atomic.Pointer[tls.Certificate]
	// failure is why the last try to get one failed. tried closes after the first try.
	failure atomic.Pointer[error]
	tried   chan struct{}
}

// CheckCertificate says why a browser would refuse the public listener's certificate:
// there is none, it is out of date, or it is for another host. It waits until a serving
// node has tried to get one. A listener that speaks plain text passes.
func (n *Node) CheckCertificate(ctx context.Context) error {
	if n.publicCertificate == nil {
		return nil
	}
	if !wait.For(ctx, n.publicCertificate.tried) {
		return context.Cause(ctx)
	}
	c := n.publicCertificate.current.Load()
	if c == nil {
		return fmt.Errorf("there is no TLS certificate: %w", *n.publicCertificate.failure.Load())
	}
	public, err := url.Parse(n.Network.Nodes[n.Self].Public)
	if err != nil {
		return err
	}
	// Which authorities the members' browsers trust cannot be known here.
	itself := x509.NewCertPool()
	itself.AddCert(c.Leaf)
	if _, err := c.Leaf.Verify(x509.VerifyOptions{DNSName: public.Hostname(), Roots: itself}); err != nil {
		return fmt.Errorf("the TLS certificate is of no use: %w", err)
	}
	return nil
}

// watchCertificate calls get again and again while the node serves, and keeps
// the last good certificate. It logs each change, and exports the expiry.
func (n *Node) watchCertificate(every time.Duration, get func() (*tls.Certificate, error)) {
	n.publicCertificate = &certificate{tried: make(chan struct{})}
	current, failure := &n.publicCertificate.current, &n.publicCertificate.failure
	tried := sync.OnceFunc(func() { close(n.publicCertificate.tried) })
	n.gauge("certificate_expiry_timestamp_seconds", "When the public certificate expires, or 0 if there is none yet.", func() float64 {
		if c := current.Load(); c != nil {
			return float64(c.Leaf.NotAfter.Unix())
		}
		return 0
	})
	refresh := func() {
		defer tried()
		c, err := get()
		if err != nil {
			if last := failure.Swap(&err); last == nil || (*last).Error() != err.Error() {
				n.Log.Warn("no new certificate", "error", err)
			}
			return
		}
		if old := current.Swap(c); old == nil || !old.Leaf.Equal(c.Leaf) {
			n.Log.Info("has a new certificate", "expires", c.Leaf.NotAfter)
		}
		failure.Store(nil)
	}
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		// An authority may take minutes to answer, and a stop does not wait for it.
		go func() {
			for {
				refresh()
				select {
				case <-ctx.Done():
					return
				case <-n.Rest.Beat(every, max(every, RestAsk)):
				}
			}
		}()
		return nil
	})
}
