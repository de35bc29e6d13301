package render

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// reloadRecord lists the proxies that have loaded an output file. It is replaced before each rename, so a
// restart repeats a reload that failed, was interrupted, or ran only for another proxy.
type reloadRecord struct {
	// version is random, and differs for each rename.
	version  string
	proxyIDs []string
}

func writeReloadRecord(path string, record reloadRecord) error {
	content := strings.Join(append([]string{record.version}, record.proxyIDs...), " ")
	return renameio.WriteFile(buildSiblingPath(path, reloadSuffix), []byte(content), 0o644,
		renameio.WithTempDir(filepath.Dir(path)))
}

// useReloadRecord calls use under the directory's lock. A missing record lists no proxy.
func useReloadRecord(path string, use func(reloadRecord) error) error {
	directory, err := lockDirectory(path)
	if err != nil {
		return err
	}
	defer unlockDirectory(directory)
	content, err := os.ReadFile(buildSiblingPath(path, reloadSuffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	fields := strings.Split(string(content), " ")
	return use(reloadRecord{version: fields[0], proxyIDs: fields[1:]})
}

// identifyProxy tells apart the processes that render one file for different programs, by their
// commands and qualifiers.
func (f *File) identifyProxy(qualifiers ...string) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(nil, os.ExpandEnv(f.ReloadCommand), qualifiers)))
}

// reloadIfPending runs the reload command, unless it has succeeded for the file that is now at resolvedPath.
func (f *File) reloadIfPending(ctx context.Context, resolvedPath string) error {
	if f.ReloadCommand == "" {
		return nil
	}
	// The same command may reach another program from another container or directory.
	namespace, _ := os.Readlink("/proc/self/ns/pid") // Only Linux has one.
	workingDirectory, _ := os.Getwd()
	proxyID := f.identifyProxy(namespace, workingDirectory)
	var pending reloadRecord
	err := useReloadRecord(resolvedPath, func(record reloadRecord) error {
		pending = record
		return nil
	})
	if err != nil {
		return err
	}
	// Only a start relies on the ID alone, since a script may choose its proxy in ways that the ID misses.
	if slices.Contains(pending.proxyIDs, proxyID) && (f.loadedVersion == nil || *f.loadedVersion == pending.version) {
		f.loadedVersion = &pending.version
		return nil
	}
	if err := runCommand(ctx, f.ReloadCommand, f.Path, f.CommandTimeout); err != nil {
		return stepError{
			apitypes.RenderReload, fmt.Errorf("%s is current, but the reload command failed: %w", f.Path, err),
		}
	}
	f.loadedVersion = &pending.version
	return useReloadRecord(resolvedPath, func(record reloadRecord) error {
		if record.version != pending.version {
			return nil // Another process has replaced the file during the reload.
		}
		record.proxyIDs = append(record.proxyIDs, proxyID)
		return writeReloadRecord(resolvedPath, record)
	})
}
