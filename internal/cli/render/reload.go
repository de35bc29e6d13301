package render

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// reloadRecord lists the proxies that have loaded an output file. It is replaced before each rename, so a
// single run repeats a reload that failed, was interrupted, or ran only for another proxy.
type reloadRecord struct {
	// version differs for each rename. It is a repair ID, a period and random text.
	version  string
	proxyIDs []string
}

// getRepairID returns the part of a version that changes only when a rename replaces another program's file.
func getRepairID(version string) string {
	repairID, _, _ := strings.Cut(version, ".")
	return repairID
}

// renewReloadRecord makes a reload pending for every proxy. The caller holds the directory's lock.
func renewReloadRecord(path string, isRepair bool) error {
	previous, err := readReloadRecord(path)
	repairID := getRepairID(previous.version)
	if isRepair || err != nil {
		repairID = rand.Text()
	}
	return writeReloadRecord(path, reloadRecord{version: repairID + "." + rand.Text()})
}

// isRepairPending reports whether the file has been repaired since the last reload, so that the proxy may have
// loaded another program's content. It is safe to call during install.
func (f *File) isRepairPending() bool {
	loadedVersion := f.loadedVersion.Load()
	if loadedVersion == nil {
		return false
	}
	path, linkErr := resolveLinks(f.Path)
	record, readErr := readReloadRecord(path)
	return linkErr != nil || readErr != nil || getRepairID(record.version) != getRepairID(*loadedVersion)
}

// readReloadRecord returns a record that lists no proxy if there is none.
func readReloadRecord(path string) (reloadRecord, error) {
	content, err := os.ReadFile(buildSiblingPath(path, reloadSuffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return reloadRecord{}, err
	}
	fields := strings.Split(string(content), " ")
	return reloadRecord{version: fields[0], proxyIDs: fields[1:]}, nil
}

func writeReloadRecord(path string, record reloadRecord) error {
	content := strings.Join(append([]string{record.version}, record.proxyIDs...), " ")
	return renameio.WriteFile(buildSiblingPath(path, reloadSuffix), []byte(content), 0o644,
		renameio.WithTempDir(filepath.Dir(path)))
}

// useReloadRecord calls use under the directory's lock.
func useReloadRecord(path string, use func(reloadRecord) error) error {
	directory, err := lockDirectory(path)
	if err != nil {
		return err
	}
	defer unlockDirectory(directory)
	record, err := readReloadRecord(path)
	if err != nil {
		return err
	}
	return use(record)
}

// identifyProxy tells apart the processes that render one file for different programs, by their
// commands, probes and qualifiers.
func (f *File) identifyProxy(qualifiers ...string) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(nil, os.ExpandEnv(f.ReloadCommand)+f.ProbeURL, qualifiers)))
}

// reloadIfPending runs the reload command and waits for the proxy's confirmation, unless both have succeeded for the
// file that is now at resolvedPath and the proxy still serves it. minIndex is 0 if the caller has just installed that
// file. Otherwise it fails with errFileIsOverwritten unless the file is a rendering of minIndex or later.
func (f *File) reloadIfPending(ctx context.Context, resolvedPath string, minIndex uint64) error {
	if f.ReloadCommand == "" && f.ProbeURL == "" {
		return nil
	}
	// The same command may reach another program from another container or directory.
	namespace, _ := os.Readlink("/proc/self/ns/pid") // Only Linux has one.
	workingDirectory, _ := os.Getwd()
	// Only the change time shows that the file was moved away and back, while the proxy loaded another.
	computeProxyID := func() string {
		var status unix.Stat_t
		_ = unix.Stat(resolvedPath, &status) // A failure gives another ID, and so a reload.
		return f.identifyProxy(namespace, workingDirectory, fmt.Sprint(status.Ctim.Nano()))
	}
	proxyID := computeProxyID()
	var pending reloadRecord
	var installed fileState
	err := useReloadRecord(resolvedPath, func(record reloadRecord) (err error) {
		if pending = record; minIndex != 0 && !f.isRenderedSince(resolvedPath, minIndex) {
			return fmt.Errorf("%s is not reloaded: %w", f.Path, errFileIsOverwritten)
		}
		installed, err = readFileState(resolvedPath)
		if err == nil && f.ProbeURL != "" && installed.Fingerprint.Value == "" {
			return fmt.Errorf("%s is not reloaded: %w", f.Path, errFingerprintRemoved)
		}
		return err
	})
	if err != nil {
		return err
	}
	// Only a single run relies on the ID, since a script may choose its proxy in ways that the ID misses.
	isLoaded := !f.isWatched && slices.Contains(pending.proxyIDs, proxyID)
	if loadedVersion := f.loadedVersion.Load(); loadedVersion != nil {
		isLoaded = *loadedVersion == pending.version
	}
	if isLoaded {
		f.loadedVersion.Store(&pending.version)
		// A proxy that has restarted on an old file needs another reload. One that does not answer may be
		// overloaded, which a reload would make worse.
		err := f.waitUntilServed(ctx, resolvedPath, installed, 0, probeRequestTimeout)
		if !errors.Is(err, errOtherVersion) {
			return err
		}
	}
	if err := f.checkNginxProcesses(ctx, procDirectory); err != nil {
		return stepError{apitypes.RenderReload, fmt.Errorf("%s is current, but its reload waits: %w", f.Path, err)}
	}
	if err := runCommand(ctx, f.ReloadCommand, f.Path, f.CommandTimeout); err != nil {
		return stepError{
			apitypes.RenderReload, fmt.Errorf("%s is current, but the reload command failed: %w", f.Path, err),
		}
	}
	if status, err := os.Stat(resolvedPath); err == nil {
		f.identityAfterReload = formatFileIdentity(status)
	}
	if err := f.waitUntilServed(ctx, resolvedPath, installed, handoverDuration, f.CommandTimeout); err != nil {
		return err
	}
	proxyID = computeProxyID() // The command may have set the file's group or mode.
	f.loadedVersion.Store(&pending.version)
	return useReloadRecord(resolvedPath, func(record reloadRecord) error {
		// Another process may have replaced the file during the reload.
		if record.version != pending.version || slices.Contains(record.proxyIDs, proxyID) {
			return nil
		}
		record.proxyIDs = append(record.proxyIDs, proxyID)
		return writeReloadRecord(resolvedPath, record)
	})
}
