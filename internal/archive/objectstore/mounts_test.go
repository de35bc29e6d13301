package objectstore

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestNoArchiveBeginsBelowAnAbsentVolume(t *testing.T) {
	const entry = "/dev/sdb1 ROOT/the\\040volume ext4 nofail 0 2\n"
	for name, test := range map[string]struct {
		configured, present, location string
		hasArchive, isRefused         bool
	}{
		"mount point":      {entry, "", "the volume", false, true},
		"below it":         {entry, "", "the volume/epilog/production", false, true},
		"symbolic link":    {entry, "", "link/epilog", false, true},
		"final slash":      {strings.Replace(entry, "volume", "volume/", 1), "", "the volume", false, true},
		"mounted":          {entry, entry, "link/epilog", false, false},
		"mounted below":    {entry, "/dev/sdc1 ROOT/the\\040volume/a ext4", "the volume/a/epilog", false, false},
		"mounted beside":   {entry, "/dev/sdc1 ROOT/the\\040volume/a ext4", "the volume/b/epilog", false, true},
		"mounted above":    {entry, "/dev/sdc1 ROOT ext4", "the volume/epilog", false, true},
		"existing archive": {entry, "", "the volume", true, false},
		"longer name":      {entry, "", "the volume 2", false, false},
		"comment":          {"#" + entry, "", "the volume", false, false},
		"root and swap":    {"/dev/sda1 / ext4 defaults\n/dev/sda2 none swap sw\n\n", "", "the volume", false, false},
	} {
		root := resolvePath(t.TempDir())
		tables := mountTables{filepath.Join(root, "fstab"), filepath.Join(root, "mounts")}
		for path, content := range map[string]string{
			tables.configuredPath: test.configured, tables.presentPath: test.present,
		} {
			testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "ROOT", root)), 0o600))
		}
		testutil.RequireNoError(t, os.Mkdir(filepath.Join(root, "the volume"), 0o700))
		testutil.RequireNoError(t, os.Symlink("the volume", filepath.Join(root, "link")))
		store := directoryStore{filepath.Join(root, test.location)}
		if test.hasArchive {
			testutil.RequireNoError(t, os.Mkdir(store.getPath(temporaryDirectory), 0o700))
		}
		err := store.prepareOnVolume(tables)
		_, statErr := os.Stat(store.getPath(temporaryDirectory))
		if (err != nil) != test.isRefused || (statErr != nil) != test.isRefused {
			t.Errorf("%s: the errors are %v and %v, expected a refusal: %v", name, err, statErr, test.isRefused)
		}
	}
}

func FuzzParseMountPoints(f *testing.F) {
	f.Add("# comment\r\nUUID=1 /a\\040b ext4 defaults 0 0\r\n\nshort\n")
	f.Fuzz(func(t *testing.T, table string) {
		for _, point := range parseMountPoints(table) {
			if !filepath.IsAbs(point) {
				t.Errorf("mount point %q is not absolute", point)
			}
		}
	})
}
