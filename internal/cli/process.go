package cli

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/hulvane/epilog/internal/base/handover"
)

// RunProcess is Run with the arguments and streams of the process. If a node has handed over to this
// program and it fails to start, even with a panic, the node's previous program runs again instead.
func RunProcess(ctx context.Context) (exitCode int) {
	if inherited, _ := handover.GetInherited(); inherited != nil { // The node's command reports the error.
		defer func() {
			if cause := recover(); cause != nil {
				fmt.Fprintf(os.Stderr, "panic: %v\n%s", cause, debug.Stack())
				revertHandover(ctx, fmt.Sprintf("panic: %v", cause))
				panic(cause)
			}
		}()
	}
	exitCode, err := runArguments(ctx, os.Args[1:], &console{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr})
	if err != nil {
		revertHandover(ctx, err.Error())
	}
	return exitCode
}

// revertHandover returns if there is no handover to revert, or the process is to stop anyway.
func revertHandover(ctx context.Context, cause string) {
	if ctx.Err() != nil {
		return
	}
	if err := handover.Revert("the new program did not start: " + cause); err != nil {
		fmt.Fprintln(os.Stderr, "epilog: return to the previous program:", err)
	}
}
