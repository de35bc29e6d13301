package server

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"syscall"

	respapi "github.com/hulvane/epilog/internal/api/resp"

	"github.com/hulvane/epilog/internal/base/handover"
)

const (
	respProtocol = "resp"
	// respSocketProtocol names the one listener whose address is a path.
	respSocketProtocol = "resp-socket"
	unixSocketMode     = 0o660
)

func newRESPFrontend(shared *backend, opened *listener) frontend {
	server := respapi.New(respapi.Config{
		Service: shared.service, IsLoopback: opened.isLoopback, IsUnixSocket: opened.name == respSocketProtocol,
		IsWildcard: opened.isWildcard, TLS: opened.tlsConfig, Logger: shared.logger,
	})
	if opened.inherited != nil && opened.inherited.Name == opened.name {
		server.RestoreCursors(opened.inherited.State)
	}
	shared.metrics.AddRESP(opened.name, server)
	return respFrontend{server}
}

type respFrontend struct{ *respapi.Server }

// Suspend needs no cause, because the protocol has no streams.
func (f respFrontend) Suspend(ctx context.Context, keep handover.KeepFunc, _ error) error {
	return f.Server.Suspend(ctx, keep)
}

// listenOnUnixSocket replaces a socket that a killed process left at path, but
// never a live socket or another kind of file.
func listenOnUnixSocket(path string) (net.Listener, error) {
	if status, err := os.Lstat(path); err == nil && status.Mode().Type() == fs.ModeSocket {
		if probe, err := net.Dial("unix", path); err == nil {
			probe.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			os.Remove(path)
		}
	}
	socket, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, unixSocketMode); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}
