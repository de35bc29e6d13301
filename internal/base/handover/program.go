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
	// FirstIndexOutput follows CheckOutput in a program that knows system.FirstIndexes. 40c47cac does not.
	FirstIndexOutput = "This program can replay a log that starts at any index."
	// checkTimeout allows a large binary on a slow disk, and lookups of names that time out.
	checkTimeout = time.Minute
	// maxQuotedOutputSize keeps a stack trace out of a node's status.
	maxQuotedOutputSize = 400
)

// CheckOutput tells a program that can take over from any other one that exits with 0.
var CheckOutput = fmt.Sprintf("The configuration is valid (handover version %d).", Version)

// Command is how the process was started, and so how each of its programs is.
type Command struct {
	Path string `json:"path"`
	// Arguments is os.Args. They are bytes, because JSON would change a string that is not UTF-8.
	Arguments [][]byte `json:"arguments"`
}

func (c *Command) listArguments() (arguments []string) {
	for _, argument := range c.Arguments {
		arguments = append(arguments, string(argument))
	}
	return arguments
}

// FindCommand returns the Command of this process. inherited may be nil.
func FindCommand(inherited *State) (command Command, err error) {
	if inherited != nil {
		return inherited.Command, nil
	}
	for _, argument := range os.Args {
		command.Arguments = append(command.Arguments, []byte(argument))
	}
	command.Path, err = findPath()
	return command, err
}

// findPath must run early, before an upgrade replaces the file.
// It keeps the symbolic links of the command, because an upgrade may consist of changing one.
func findPath() (string, error) {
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

// CheckProgram runs c with CheckFlag, in a child process. It reports whether c has printed FirstIndexOutput.
func (c *Command) CheckProgram(ctx context.Context) (supportsFirstIndex bool, err error) {
	if !isSupported {
		return false, fmt.Errorf("a handover needs Linux: %w", errors.ErrUnsupported)
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, c.Path, append(c.listArguments()[1:], CheckFlag)...)
	command.WaitDelay = time.Second
	output, err := command.CombinedOutput()
	if err == nil && !bytes.Contains(output, []byte(CheckOutput)) {
		err = fmt.Errorf("expected the output %q", CheckOutput)
	}
	if err != nil {
		return false, fmt.Errorf("run %s %s: %w; its output is %.*q", c.Path, CheckFlag, err, maxQuotedOutputSize,
			strings.TrimSpace(string(output)))
	}
	return bytes.Contains(output, []byte(FirstIndexOutput)), nil
}
