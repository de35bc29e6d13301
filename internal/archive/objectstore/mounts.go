package objectstore

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// mountTables names the files that list the configured and the present mounts. Both have the format of fstab(5).
type mountTables struct{ configuredPath, presentPath string }

var systemMountTables = mountTables{"/etc/fstab", "/proc/self/mounts"}

// checkMounted fails if directory is at or below a configured mount point that has no volume, unless a volume
// below that point holds it. Nothing in an empty mount point tells it from a new location. A host without the tables,
// such as a container, passes.
func (m mountTables) checkMounted(directory string) error {
	configured, configuredErr := os.ReadFile(m.configuredPath)
	present, presentErr := os.ReadFile(m.presentPath)
	if configuredErr != nil || presentErr != nil {
		return nil //nolint:nilerr // The host has no such tables.
	}
	directory, mounted := resolvePath(directory), parseMountPoints(string(present))
	// The entry for "/" matches no directory. That volume is always present, even if a chroot does not list it.
	holdsDirectory := func(point string) bool { return strings.HasPrefix(directory+"/", point+"/") }
	for _, point := range parseMountPoints(string(configured)) {
		point = resolvePath(point)
		isAtOrBelowPoint := func(other string) bool { return holdsDirectory(other) && len(other) >= len(point) }
		if holdsDirectory(point) && !slices.ContainsFunc(mounted, isAtOrBelowPoint) {
			return fmt.Errorf("%s has a volume for %s, which is not mounted; mount it, or remove that entry to begin "+
				"a new archive in %s", m.configuredPath, point, directory)
		}
	}
	return nil
}

var mountPointDecoder = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// parseMountPoints returns the second field of each entry, if that is an absolute path.
func parseMountPoints(table string) (points []string) {
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		if len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[1]) {
			points = append(points, mountPointDecoder.Replace(fields[1]))
		}
	}
	return points
}

// resolvePath returns the absolute form of path, without the symbolic links of its existing ancestors.
func resolvePath(path string) string {
	path, _ = filepath.Abs(path) // It fails only without a working directory, which every later call reports.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolvePath(parent), filepath.Base(path))
	}
	return path
}
