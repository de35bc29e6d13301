package host

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// memoryCgroup is the directory of a cgroup, of version 1 or 2. The methods of "" do nothing.
type memoryCgroup string

// limitMemory gives a replica the plan's memory limit, or records why the host cannot enforce it.
func (r *nodeRunner) limitMemory() {
	if r.Plan.MemoryLimitMiB <= 0 || r.node.Role != plan.Replica {
		return
	}
	// The preload's pages are charged to the preload. The node would read them without their counting.
	err := filepath.WalkDir(r.GetDataDirectory(r.node), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = evictFile(path)
		}
		return err
	})
	if err == nil {
		r.cgroup, err = createMemoryCgroup(r.CgroupDirectory, "epilog-bench-"+r.Plan.ID+"-"+r.node.Name,
			r.Plan.MemoryLimitMiB<<20)
	}
	if err != nil {
		r.Logger.Warn("the memory limit is not enforced", "node", r.node.Name, "error", err)
		r.record.MemoryLimitError = err.Error()
	}
}

// createMemoryCgroup creates a cgroup under parentDirectory or, if that is "", under the cgroup of this
// process, whose own limits then still apply.
func createMemoryCgroup(parentDirectory, name string, limitBytes int64) (memoryCgroup, error) {
	if parentDirectory == "" {
		membership, err := os.ReadFile("/proc/self/cgroup")
		if err != nil {
			return "", err
		}
		parentDirectory = findMemoryCgroup(string(membership))
	}
	cgroup := memoryCgroup(filepath.Join(parentDirectory, name))
	if err := os.Mkdir(string(cgroup), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	if err := writeControlFile(cgroup.findFile("memory.limit_in_bytes", "memory.max"), limitBytes); err != nil {
		cgroup.remove()
		return "", fmt.Errorf("%w; name a cgroup whose children have the memory controller with --cgroup", err)
	}
	return cgroup, nil
}

// findMemoryCgroup takes the content of /proc/self/cgroup. See cgroups(7).
func findMemoryCgroup(membership string) string {
	const root = "/sys/fs/cgroup"
	directory := root
	for line := range strings.Lines(membership) {
		line = strings.TrimSpace(line)
		if _, path, isVersion1 := strings.Cut(line, ":memory:"); isVersion1 {
			return filepath.Join(root, "memory", path)
		}
		if path, isVersion2 := strings.CutPrefix(line, "0::"); isVersion2 {
			directory = filepath.Join(root, path)
		}
	}
	return directory
}

// writeControlFile never creates the file, so it fails in a directory that is not a cgroup.
func writeControlFile(path string, value int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprint(file, value)
	return errors.Join(err, file.Close())
}

func (c memoryCgroup) findFile(version1Name, version2Name string) string {
	path := filepath.Join(string(c), version1Name)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	return filepath.Join(string(c), version2Name)
}

func (c memoryCgroup) addProcess(pid int) error {
	if c == "" {
		return nil
	}
	return writeControlFile(filepath.Join(string(c), "cgroup.procs"), int64(pid))
}

// readUsage returns the bytes in use with the page cache, or 0 if they are unknown.
func (c memoryCgroup) readUsage() int64 {
	if c == "" {
		return 0
	}
	text, _ := os.ReadFile(c.findFile("memory.usage_in_bytes", "memory.current"))
	size, _ := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64)
	return size
}

func (c memoryCgroup) remove() {
	if c != "" {
		_ = os.Remove(string(c)) // An empty cgroup that remains affects nothing.
	}
}
