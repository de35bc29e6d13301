package render

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// mountEscapes are those of the paths in /proc/PID/mountinfo.
var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// checkBindMounts fails if a process has mounted a version of the file at path that a rename has since replaced.
//
// A container that is started with "-v rules.map:/etc/rules.map" keeps that inode. Its proxy then reloads the old
// rules without an error, so the reload command proves nothing. Linux lists the source of such a mount as
// "/path/in/its/file/system//deleted". Only the processes that render can see are checked, so a nil
// result is no proof either: that takes a probe.
func checkBindMounts(path string) error {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return err
	}
	deviceID := uint64(status.Dev) //nolint:unconvert // Its type differs by platform.
	device := fmt.Sprintf("%d:%d", unix.Major(deviceID), unix.Minor(deviceID))
	processDirectories, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	isNamespaceChecked := map[string]bool{}
	for _, directory := range processDirectories {
		// Another user's namespace cannot be identified, but its mounts can be read.
		if namespace, err := os.Readlink(directory + "/ns/mnt"); err == nil {
			if isNamespaceChecked[namespace] {
				continue
			}
			isNamespaceChecked[namespace] = true
		}
		mounts, _ := os.ReadFile(directory + "/mountinfo") // The process may have exited.
		if mountPoint, found := findReplacedMount(string(mounts), device, path); found {
			return stepError{apitypes.RenderProbe, fmt.Errorf("%s is current, but process %s has an older version "+
				"mounted at %s; mount the file's directory instead", path, filepath.Base(directory), mountPoint)}
		}
	}
	return nil
}

// findReplacedMount searches mounts, the content of a mountinfo file, for a deleted file at path on device.
func findReplacedMount(mounts, device, path string) (mountPoint string, found bool) {
	const deviceField, sourceField, mountPointField, deletedSuffix = 2, 3, 4, "//deleted"
	for line := range strings.Lines(mounts) {
		if !strings.Contains(line, deletedSuffix) {
			continue
		}
		fields := strings.Split(line, " ")
		source, isDeleted := strings.CutSuffix(mountEscapes.Replace(fields[sourceField]), deletedSuffix)
		if isDeleted && fields[deviceField] == device && strings.HasSuffix(path, source) {
			return mountEscapes.Replace(fields[mountPointField]), true
		}
	}
	return "", false
}
