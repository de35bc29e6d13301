package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/handover"
)

// maxUnsentSize does not count the bytes in flight, so it does not limit a distant client's throughput.
const maxUnsentSize = 32 << 10

// listener is the bound socket of one protocol.
type listener struct {
	net.Listener
	protocol
	// isLoopback says that clients may read the prefixes of anonymous-read without a token.
	isLoopback bool
	// isWildcard says that only those may who have connected to a loopback address.
	isWildcard bool
	// tlsConfig is set unless the protocol runs in plain text. The frontend applies it.
	tlsConfig *tls.Config
	// socket is Listener without its wrappers.
	socket net.Listener
	// inherited is where socket came from, or nil if this program has created it.
	inherited *handover.Listener
}

// openListeners returns what it has opened, even with an error.
func openListeners(ctx context.Context, config *Config, logger *slog.Logger) ([]*listener, error) {
	tlsConfig, err := RetryWhileDiskFails(ctx, logger, func() (*tls.Config, error) {
		return loadTLSConfig(config.TLSCertFile, config.TLSKeyFile, logger)
	})
	if err != nil {
		return nil, err
	}
	inherited, err := config.Handover.openInheritedSockets()
	defer func() { inherited.closeAll() }()
	if err != nil {
		return nil, err
	}
	var listeners []*listener
	limiters := &limiterSet{}
	for _, row := range config.listProtocols() {
		if row.address = cmp.Or(inherited.findActivatedAddress(row.name), row.address); row.address == "" {
			continue
		}
		var opened *listener
		err := config.retryWhileInUse(ctx, func() (err error) {
			opened, err = openListener(row, tlsConfig, &inherited)
			return err
		})
		if err != nil {
			return listeners, fmt.Errorf("%s listener: %w", row.name, err)
		}
		opened.Listener = &descriptorLimitListener{
			Listener: opened.Listener, limiters: limiters, logger: logger.With("listener", row.name),
		}
		listeners = append(listeners, opened)
	}
	return listeners, inherited.checkUnused()
}

// resolveAddress refuses an address on which tokens would cross a network in plain text.
func (p *protocol) resolveAddress(tlsConfig *tls.Config) (net.Addr, error) {
	if p.name == respSocketProtocol {
		return &net.UnixAddr{Name: p.address, Net: "unix"}, nil
	}
	address, err := net.ResolveTCPAddr("tcp", p.address)
	if err == nil && p.name != metricsProtocol && !address.IP.IsLoopback() && tlsConfig == nil {
		err = fmt.Errorf("address %s is not loopback, so it needs a TLS certificate and key", p.address)
	}
	return address, err
}

// openListener takes the socket from inherited if that has one with the address.
func openListener(row protocol, tlsConfig *tls.Config, inherited *inheritedSockets) (*listener, error) {
	address, err := row.resolveAddress(tlsConfig)
	if err != nil {
		return nil, err
	}
	opened := &listener{protocol: row}
	tcpAddress, isTCP := address.(*net.TCPAddr)
	opened.isWildcard = isTCP && (tcpAddress.IP == nil || tcpAddress.IP.IsUnspecified())
	if opened.isLoopback = isTCP && tcpAddress.IP.IsLoopback(); isTCP && row.name != metricsProtocol {
		opened.tlsConfig = tlsConfig
	}
	if socket, found := inherited.takeSocket(address); found {
		opened.socket, opened.inherited = socket.Listener, socket.origin
		if raw, err := socket.Listener.(syscall.Conn).SyscallConn(); err == nil && isTCP {
			_ = limitUnsentBytes("", "", raw) // systemd does not set it.
		}
	} else if isTCP {
		config := net.ListenConfig{Control: limitUnsentBytes}
		config.SetMultipathTCP(false) // Plain connections do not inherit the limit from Go's default listener.
		opened.socket, err = config.Listen(context.Background(), "tcp", address.String())
	} else {
		opened.socket, err = listenOnUnixSocket(row.address)
	}
	opened.Listener = opened.socket
	return opened, err
}

// limitUnsentBytes makes a write to an accepted connection block once maxUnsentSize bytes wait for the
// client's receive window. Otherwise the kernel takes megabytes for each client that has stopped
// reading, outside the memory budget, and encoding and copying them delays the other clients.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) { // A kernel without the option only buffers more.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	})
}

// certificateReloadInterval bounds how often handshakes read the files again.
const certificateReloadInterval = time.Second

// certificateFiles serves the newest valid content of a certificate and its key.
type certificateFiles struct {
	certificatePath, keyPath string
	logger                   *slog.Logger

	mutex     sync.Mutex
	current   *tls.Certificate
	checkedAt time.Time
	isFailing bool
}

// loadTLSConfig returns nil if both paths are empty.
func loadTLSConfig(certificatePath, keyPath string, logger *slog.Logger) (*tls.Config, error) {
	if certificatePath == "" && keyPath == "" {
		return nil, nil
	} else if certificatePath == "" || keyPath == "" {
		return nil, errors.New("TLS needs both a certificate file and a key file")
	}
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("load the TLS certificate %s: %w", certificatePath, err)
	}
	files := &certificateFiles{
		certificatePath: certificatePath, keyPath: keyPath, logger: logger, current: &certificate,
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: files.getCertificate}, nil
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.checkedAt) < certificateReloadInterval {
		return f.current, nil
	}
	// Between the two writes of a rotation the files do not match.
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err == nil {
		f.current = &certificate
	} else if !f.isFailing {
		f.logger.Warn("keeping the previous TLS certificate", "path", f.certificatePath, "error", err)
	}
	f.checkedAt, f.isFailing = time.Now(), err != nil
	return f.current, nil
}
