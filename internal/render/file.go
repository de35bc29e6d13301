package render

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/internal/fsutil"
)

// FileVariable is the environment variable that gives a check command the path
// of the candidate file, and a reload command the path of the installed file.
const FileVariable = "EPILOG_RENDER_FILE"

// File is an output file and the shell commands that validate and activate it.
type File struct {
	Path string
	// CheckCommand and ReloadCommand are optional.
	CheckCommand, ReloadCommand string
	// CommandTimeout bounds each command, so that one that hangs cannot stop updates.
	CommandTimeout time.Duration
}

// Install checks content, renames it over the file and reloads. It does nothing
// if the file already holds content and its reload succeeded.
func (f *File) Install(ctx context.Context, content []byte) (changed bool, err error) {
	existing, err := os.ReadFile(f.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if changed = err != nil || !bytes.Equal(existing, content); changed {
		if err := f.replaceContent(ctx, content); err != nil {
			return false, err
		}
	}
	if _, err := os.Stat(f.buildMarkerPath()); errors.Is(err, fs.ErrNotExist) {
		return changed, nil
	}
	if err := f.runCommand(ctx, f.ReloadCommand, f.Path); err != nil {
		return changed, fmt.Errorf("%s is current, but the reload command failed: %w", f.Path, err)
	}
	return changed, os.Remove(f.buildMarkerPath())
}

// buildMarkerPath names a file that exists from before the rename until the
// reload succeeds, so that a restart repeats a failed or interrupted reload.
func (f *File) buildMarkerPath() string {
	return filepath.Join(filepath.Dir(f.Path), "."+filepath.Base(f.Path)+".reload-pending")
}

func (f *File) replaceContent(ctx context.Context, content []byte) error {
	directory := filepath.Dir(f.Path)
	candidate, err := renameio.NewPendingFile(f.Path,
		renameio.WithTempDir(directory), renameio.WithPermissions(0o644), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = candidate.Cleanup() }()
	if _, err := candidate.Write(content); err != nil {
		return err
	}
	if err := f.runCommand(ctx, f.CheckCommand, candidate.Name()); err != nil {
		return fmt.Errorf("%s is unchanged, because the check command failed: %w", f.Path, err)
	}
	if f.ReloadCommand != "" {
		if err := os.WriteFile(f.buildMarkerPath(), nil, 0o600); err != nil {
			return err
		}
	}
	if err := candidate.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsutil.SyncDirectory(directory)
}

func (f *File) runCommand(ctx context.Context, script, path string) error {
	if script == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, f.CommandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "/bin/sh", "-c", script)
	command.Env = append(os.Environ(), FileVariable+"="+path)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	// A reload may start a daemon that inherits the output pipe and never closes it.
	command.WaitDelay = time.Second
	output, err := command.CombinedOutput()
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return nil
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%q exceeded the timeout of %s", script, f.CommandTimeout)
	}
	return fmt.Errorf("%q: %w: %.2000s", script, err, bytes.TrimSpace(output))
}
