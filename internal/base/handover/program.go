package handover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const (
	// CheckFlag makes a program validate its configuration, print CheckOutput and exit.
	CheckFlag = "--check"
	// checkTimeout allows a large binary on a slow disk, and lookups of names that time out.
	checkTimeout = time.Minute
	// maxQuotedOutputSize keeps a stack trace out of a node's status.
	maxQuotedOutputSize = 400
)

// CheckOutput tells a program that can take over from any other one that exits with 0.
var CheckOutput = fmt.Sprintf("The configuration is valid (handover version %d).", Version)

// FindPath returns the path at which the next program will be. Call it early, before an upgrade replaces the file.
// It keeps the symbolic links of the command, because an upgrade may consist of changing one.
func FindPath(inherited *State) (string, error) {
	if inherited != nil {
		return inherited.Path, nil
	}
	resolved, err := os.Executable()
	if err != nil {
		return "", err
	}
	command, lookupErr := exec.LookPath(os.Args[0])
	running, runningErr := os.Stat(resolved)
	named, namedErr := os.Stat(command)
	if errors.Join(lookupErr, runningErr, namedErr) != nil || !os.SameFile(running, named) {
		return resolved, nil // The parent may have passed any name as the first argument.
	}
	return filepath.Abs(command)
}

// CheckProgram runs the program at path with the arguments of this one and CheckFlag, in a child process.
func CheckProgram(ctx context.Context, path string) error {
	if !isSupported {
		return fmt.Errorf("a handover needs Linux: %w", errors.ErrUnsupported)
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, path, append(os.Args[1:len(os.Args):len(os.Args)], CheckFlag)...)
	command.WaitDelay = time.Second
	output, err := command.CombinedOutput()
	if err == nil && !bytes.Contains(output, []byte(CheckOutput)) {
		err = fmt.Errorf("expected the output %q", CheckOutput)
	}
	if err != nil {
		return fmt.Errorf("run %s %s: %w; its output is %.*q", path, CheckFlag, err, maxQuotedOutputSize,
			strings.TrimSpace(string(output)))
	}
	return nil
}
