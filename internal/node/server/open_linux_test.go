package server

import (
	"context"
	"log/slog"
	"testing"
)

func TestUnreadableTLSCertificateDoesNotFailTheStart(t *testing.T) {
	const unreadablePath = "/proc/self/mem" // Offset 0 is not mapped, so a read fails with EIO.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	config := Config{TLSCertFile: unreadablePath, TLSKeyFile: unreadablePath}
	config.Node.Logger = slog.New(slog.DiscardHandler)
	if err := Run(ctx, config); err != nil {
		t.Errorf("Run = %v, expected it to wait until its context ends", err)
	}
}
