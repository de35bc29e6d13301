package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/upgrade/fixture"
)

// cluster is a single voter that `epilog dev` of a release runs.
type cluster struct {
	release, binary, directory string
	basePort                   int
	// process is nil while the cluster is stopped.
	process *exec.Cmd
	voter   *devcluster.Node
	record  fixture.Record
}

// isAtLeast reports whether the cluster runs release or a later one.
func (c *cluster) isAtLeast(release string) bool {
	return fixture.IsAtLeast(c.release, release)
}

func (c *cluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(c.binary, arguments...)
	command.Dir, command.Env = c.directory, []string{"HOME=" + c.directory}
	if c.voter != nil {
		command.Env = append(command.Env, "EPILOG_ENDPOINTS="+c.voter.HTTP, "EPILOG_TOKEN="+c.record.Secrets["admin"])
	}
	return command
}

// start returns once the voter is ready.
func (c *cluster) start(logRetention time.Duration) {
	const pollInterval, timeout = 50 * time.Millisecond, time.Minute
	directory := filepath.Join(c.directory, "cluster")
	requireNoError(os.RemoveAll(filepath.Join(directory, devcluster.DescriptionFile)))
	c.process = c.newCommand("dev", "--voters", "1", "--replicas", "0", "--data-dir", directory,
		"--base-port", strconv.Itoa(c.basePort), "--log-retention", logRetention.String())
	c.process.Stderr = os.Stderr
	requireNoError(c.process.Start())
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		description, err := devcluster.ReadDescription(directory)
		if err == nil {
			c.voter, c.record.Secrets["admin"] = description.Nodes[0], description.AdminToken
			return
		}
		if time.Now().After(deadline) {
			log.Panicf("the voter is not ready after %s: %v", timeout, err)
		}
	}
}

func (c *cluster) stop() {
	if process := c.process; process != nil {
		c.process = nil
		requireNoError(errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
	}
}

// restartAfterOutage removes the file from which a voter proves the length of an outage, as a reboot
// would invalidate it. So 2d8a7d4 logs the outage as a clock step.
func (c *cluster) restartAfterOutage(outage, logRetention time.Duration) {
	c.stop()
	requireNoError(os.RemoveAll(filepath.Join(c.voter.DataDirectory, "log-age")))
	time.Sleep(outage)
	c.start(logRetention)
}

func (c *cluster) runCommand(arguments ...string) (stdout, stderr string, exitCode int) {
	var output, errorOutput strings.Builder
	command := c.newCommand(arguments...)
	command.Stdout, command.Stderr = &output, &errorOutput
	if err := command.Run(); command.ProcessState == nil {
		requireNoError(err)
	}
	return output.String(), errorOutput.String(), command.ProcessState.ExitCode()
}

func (c *cluster) requireSuccess(arguments ...string) string {
	stdout, stderr, exitCode := c.runCommand(arguments...)
	if exitCode != 0 {
		log.Panicf("epilog %q exited with %d: %s", arguments, exitCode, stderr)
	}
	return stdout
}

// decodeOutput runs a command with --json, and decodes its output into result.
func (c *cluster) decodeOutput(result any, arguments ...string) {
	requireNoError(json.Unmarshal([]byte(c.requireSuccess(append(arguments, "--json")...)), result))
}

// commit runs a command that writes, and returns its index in decimal.
func (c *cluster) commit(arguments ...string) string {
	var result struct{ Index json.Number }
	c.decodeOutput(&result, arguments...)
	return result.Index.String()
}

func (c *cluster) writeInput(name, content string) {
	c.record.Inputs[name] = content
	requireNoError(os.WriteFile(filepath.Join(c.directory, name), []byte(content), 0o600))
}

// formatInputName returns the name of the file that was last applied to prefix.
func formatInputName(prefix string) string {
	return strings.ReplaceAll(prefix, "/", "-") + "last.jsonl"
}

// entry is one line of an input file. Its key is relative to the prefix.
type entry struct {
	Key       string `json:"key"`
	Value     string `json:"value"`
	TTL       string `json:"ttl,omitempty"`
	ExpiresAt string `json:"expires_at,omitempty"`
}

// apply publishes entries. It ignores flags in b42310f, which has neither --tag nor --prune.
func (c *cluster) apply(prefix string, entries []entry, flags ...string) (index string) {
	var content strings.Builder
	for _, line := range entries {
		line.Key = prefix + line.Key
		requireNoError(json.NewEncoder(&content).Encode(line))
	}
	c.writeInput(formatInputName(prefix), content.String())
	arguments := []string{
		"apply", "--prefix", prefix, formatInputName(prefix), "--yes", "-m", fmt.Sprintf("%d entries", len(entries)),
	}
	if c.isAtLeast(fixture.ReleaseCa4a3d0) {
		arguments = append(arguments, flags...)
	}
	return c.commit(arguments...)
}
