package remote

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/url"
	"time"
)

// AnyAuthority returns TLS settings that refuse a certificate which every browser would refuse at a URL, for its
// dates or its names. They do not ask who issued it, since members' devices may trust an authority that this machine
// does not. So nothing proves who answers.
func AnyAuthority(address string) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		parsed, err := url.Parse(address)
		if err != nil {
			return err
		}
		leaf := state.PeerCertificates[0]
		if time.Now().Before(leaf.NotBefore) || time.Now().After(leaf.NotAfter) {
			return errors.New("its certificate has expired, or is not valid yet")
		}
		return leaf.VerifyHostname(parsed.Hostname())
	}}
}

// Onlooker is a client with those settings, for seeing whether a page is up. It keeps no connection.
var Onlooker = &http.Client{CheckRedirect: NoRedirect, Transport: onlooker{}}

type onlooker struct{}

func (onlooker) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := NewTransport()
	transport.TLSClientConfig = AnyAuthority(request.URL.String())
	transport.DisableKeepAlives = true
	return transport.RoundTrip(request)
}
