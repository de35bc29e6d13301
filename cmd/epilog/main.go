// Command epilog runs Epilog's nodes and is its command-line client.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/hulvane/epilog/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := cli.RunProcess(ctx)
	stop()
	os.Exit(exitCode)
}
