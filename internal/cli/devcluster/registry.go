package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"
)

// The registry lets commands in any directory find the user's running clusters.
// Each entry is a file that holds a cluster's directory. Its process keeps it
// locked, so the entry of a killed process is recognizably stale.

func buildRegistryPath() string {
	if cache, err := os.UserCacheDir(); err == nil {
		return filepath.Join(cache, "epilog", "dev")
	}
	return filepath.Join(os.TempDir(), fmt.Sprintf("epilog-dev-%d", os.Getuid()))
}

// checkRegistryOwner fails unless only this user can add entries, which choose
// where commands send their requests.
func checkRegistryOwner(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	status, ok := info.Sys().(*syscall.Stat_t)
	if !ok || int(status.Uid) != os.Getuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s belongs to another user or is writable by others", path)
	}
	return nil
}

// Register makes ListRunning report the cluster in directory, from the moment
// its DescriptionFile exists until unregister is called or the process exits.
func Register(directory string) (unregister func(), err error) {
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	registry := buildRegistryPath()
	if err := os.MkdirAll(registry, 0o700); err != nil {
		return nil, err
	}
	if err := checkRegistryOwner(registry); err != nil {
		return nil, err
	}
	// Names sort by start time.
	lock := flock.New(filepath.Join(registry, fmt.Sprintf("%020d-%d", time.Now().UnixNano(), os.Getpid())))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	unregister = func() {
		os.Remove(lock.Path())
		lock.Close()
	}
	if err := os.WriteFile(lock.Path(), []byte(directory), 0o600); err != nil {
		unregister()
		return nil, err
	}
	return unregister, nil
}

// ListRunning returns the user's running clusters: first those in or directly
// below the working directory, and otherwise the newest first.
func ListRunning() []*Description {
	registry := buildRegistryPath()
	entries, err := os.ReadDir(registry)
	if err != nil || checkRegistryOwner(registry) != nil {
		return nil
	}
	workingDirectory, _ := os.Getwd()
	var near, others []*Description
	for _, entry := range slices.Backward(entries) {
		switch description := readRegistryEntry(filepath.Join(registry, entry.Name())); {
		case description == nil:
		case description.Directory == workingDirectory || filepath.Dir(description.Directory) == workingDirectory:
			near = append(near, description)
		default:
			others = append(others, description)
		}
	}
	return append(near, others...)
}

// readRegistryEntry returns nil unless the entry's cluster is running.
func readRegistryEntry(path string) *Description {
	directory, err := os.ReadFile(path)
	if err != nil || len(directory) == 0 {
		return nil
	}
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	isStale, lockErr := lock.TryRLock()
	if isStale {
		os.Remove(path)
	}
	description, err := ReadDescription(string(directory))
	if isStale || lockErr != nil || err != nil {
		return nil
	}
	return description
}

// HasEndpoints reports whether each of endpoints is the HTTP address of a node
// of d. Only then may they receive its token.
func (d *Description) HasEndpoints(endpoints []string) bool {
	own := d.ListEndpoints()
	return !slices.ContainsFunc(endpoints, func(endpoint string) bool {
		address := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(endpoint), "http://"), "/")
		return !slices.Contains(own, address)
	})
}
