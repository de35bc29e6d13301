// Package tlstransport has an HTTP transport whose TLS configuration can change while it is in use.
package tlstransport

import (
	"crypto/tls"
	"net/http"
	"sync"
)

// Transport is safe for concurrent use.
type Transport struct {
	getConfig func() *tls.Config

	mutex   sync.Mutex
	current *http.Transport
	config  *tls.Config
}

// New takes over template. Unless getConfig is nil, it replaces the TLSClientConfig of template before each request.
// Once it returns another pointer, requests use only new connections. Those in progress continue.
func New(template *http.Transport, getConfig func() *tls.Config) *Transport {
	return &Transport{getConfig: getConfig, current: template, config: template.TLSClientConfig}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.GetCurrent().RoundTrip(request)
}

// CloseIdleConnections is that of http.Transport.
func (t *Transport) CloseIdleConnections() { t.GetCurrent().CloseIdleConnections() }

// GetCurrent returns the transport for the next request.
func (t *Transport) GetCurrent() *http.Transport {
	if t.getConfig == nil {
		return t.current
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if config := t.getConfig(); config != t.config {
		t.current.CloseIdleConnections()
		t.current, t.config = t.current.Clone(), config
		t.current.TLSClientConfig = config
	}
	return t.current
}
