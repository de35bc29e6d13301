package render

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/shell"
)

// newTestFile changes to a new directory, and returns a File in it.
func newTestFile(t *testing.T) *File {
	t.Chdir(t.TempDir())
	return &File{Path: "routes.map", CommandTimeout: time.Minute}
}

func installContent(t *testing.T, file *File, index uint64, content string) error {
	format := func(output *Output, _ *Snapshot) error {
		output.writeStrings(content)
		return nil
	}
	_, err := file.install(t.Context(), format, &Snapshot{Index: index}, 0)
	return err
}

func readFile(path string) string {
	content, _ := os.ReadFile(path)
	return string(content)
}

func requireMode(t *testing.T, path string, expected fs.FileMode) {
	t.Helper()
	status, err := os.Lstat(path)
	testutil.RequireNoError(t, err)
	if status.Mode() != expected {
		t.Errorf("mode of %s = %v, expected %v", path, status.Mode(), expected)
	}
}

func TestInstallChecksRenamesAndReloads(t *testing.T) {
	file := newTestFile(t)
	file.CheckCommand = `! grep -q invalid "$EPILOG_RENDER_FILE"`
	const reload = `cat "$EPILOG_RENDER_FILE" >> reloads`
	steps := []struct {
		name, content, reloadCommand, expectedFile, expectedReloads string
		expectsError                                                bool
	}{
		{"first version", "a", reload, "a", "a", false},
		{"same content", "a", reload, "a", "a", false},
		{"failed check", "invalid", reload, "a", "a", true},
		{"failed reload", "bc", "false", "bc", "a", true},
		{"repeated reload", "bc", reload, "bc", "abc", false},
		{"shorter content", "b", reload, "b", "abcb", false},
		{"no reload command", "c", "", "c", "abcb", false},
		{"same content with one", "c", reload, "c", "abcbc", false},
		{"longer content", "bd", reload, "bd", "abcbcbd", false},
	}
	for _, step := range steps {
		file.ReloadCommand = step.reloadCommand
		err := installContent(t, file, 1, step.content)
		content, reloads := readFile(file.Path), readFile("reloads")
		if (err != nil) != step.expectsError || content != step.expectedFile || reloads != step.expectedReloads {
			t.Fatalf("file = %q, reloads = %q, error = %v, expected %+v", content, reloads, err, step)
		}
	}
	hidden, _ := filepath.Glob(".*")
	if !slices.Equal(hidden, []string{".routes.map.entries", ".routes.map.reloaded", ".routes.map.state"}) {
		t.Errorf("hidden files = %q, expected only the two records", hidden)
	}
	file.CheckCommand, file.CommandTimeout = "sleep 600", 10*time.Millisecond
	if err := installContent(t, file, 1, "c"); err == nil || !strings.Contains(err.Error(), "timeout") {
		t.Errorf("error = %v, expected a timeout", err)
	}
}

func TestFailedInstallKeepsTheEntriesAndStopsReadingTheSnapshot(t *testing.T) {
	directory := t.TempDir()
	file, snapshot := &File{Path: filepath.Join(directory, "map")}, &Snapshot{Prefix: "p/"}
	const itemCount = 20 * entriesChunkSize
	for i := range itemCount {
		snapshot.Items = append(snapshot.Items, Item{Key: fmt.Sprintf("%06d", i)})
	}
	for i, formatErr := range []error{nil, errors.New("failed on purpose"), nil} {
		snapshot.Index++
		for j := range snapshot.Items {
			snapshot.Items[j].Value = fmt.Sprint(snapshot.Index) // The race detector sees a writer that still runs.
		}
		_, err := file.install(t.Context(), func(*Output, *Snapshot) error { return formatErr }, snapshot, 0)
		recorded, readErr := file.readEntries(snapshot.Prefix)
		testutil.RequireNoError(t, readErr)
		lastValue, _ := recorded.values.Get(snapshot.Items[itemCount-1].Key)
		temporaryPaths, _ := filepath.Glob(filepath.Join(directory, ".*[0-9]"))
		if expected := []string{"1", "1", "3"}[i]; (err == nil) != (formatErr == nil) || lastValue != expected ||
			len(temporaryPaths) > 0 {
			t.Fatalf("index %d: error = %v, last value = %q, temporary files = %q; expected %q and none",
				snapshot.Index, err, lastValue, temporaryPaths, expected)
		}
	}
}

func TestInstallRefusesAnOlderIndex(t *testing.T) {
	file := newTestFile(t)
	testutil.RequireNoError(t, installContent(t, file, 10, "a"))
	testutil.RequireNoError(t, installContent(t, file, 12, "a"))
	if err := installContent(t, file, 11, "b"); !errors.Is(err, errFileIsNewer) || readFile(file.Path) != "a" {
		t.Errorf("error = %v, file = %q, expected a refusal and no change", err, readFile(file.Path))
	}
}

func TestInstallReloadsANewerFile(t *testing.T) {
	file := newTestFile(t)
	testutil.RequireNoError(t, installContent(t, file, 12, "newer"))
	file.ReloadCommand = "false"
	if err := installContent(t, file, 11, "older"); err == nil || errors.Is(err, errFileIsNewer) {
		t.Errorf("error = %v, expected the failure of the reload", err)
	}
	file.ReloadCommand = `cat "$EPILOG_RENDER_FILE" >> reloads`
	if err := installContent(t, file, 11, "older"); !errors.Is(err, errFileIsNewer) || readFile("reloads") != "newer" {
		t.Errorf("error = %v, reloads = %q, expected one reload of the newer file", err, readFile("reloads"))
	}
}

func TestEachRendererOfASharedFileReloads(t *testing.T) {
	first := newTestFile(t)
	first.ReloadCommand = "cat routes.map >> first"
	for _, content := range []string{"a", "b", "b", "c"} {
		testutil.RequireNoError(t, installContent(t, first, 1, content))
		restarted := &File{Path: first.Path, ReloadCommand: "cat routes.map >> second", CommandTimeout: time.Minute}
		testutil.RequireNoError(t, installContent(t, restarted, 1, content))
	}
	if readFile("first") != "abc" || readFile("second") != "abc" {
		t.Errorf("reloads = %q and %q, expected abc and abc", readFile("first"), readFile("second"))
	}
}

func TestRunningRenderersWithOneCommandEachReload(t *testing.T) {
	first := newTestFile(t)
	first.ReloadCommand = "cat routes.map >> reloads"
	second := File{Path: first.Path, ReloadCommand: first.ReloadCommand, CommandTimeout: first.CommandTimeout}
	for _, content := range []string{"a", "b", "b"} {
		testutil.RequireNoError(t, installContent(t, first, 1, content))
		testutil.RequireNoError(t, installContent(t, &second, 1, content))
	}
	if readFile("reloads") != "abb" {
		t.Errorf("reloads = %q, expected abb", readFile("reloads"))
	}
}

func TestRegistrationDependsOnTheReloadCommandButNotOnTheDirectory(t *testing.T) {
	buildProxyID := func(command string) string {
		t.Chdir(t.TempDir())
		return newReporter(&Renderer{File: File{ReloadCommand: command}}).proxyID
	}
	if first := buildProxyID("reload a"); first != buildProxyID("reload a") || first == buildProxyID("reload b") {
		t.Error("the proxy ID must be equal exactly for equal commands")
	}
}

func TestInstallSetsTheMode(t *testing.T) {
	file := newTestFile(t)
	testutil.RequireNoError(t, installContent(t, file, 1, "secret"))
	requireMode(t, file.Path, 0o600)
	file.Mode = 0o664
	testutil.RequireNoError(t, installContent(t, file, 1, "secret"))
	requireMode(t, file.Path, 0o664)
	file.Mode = 0
	testutil.RequireNoError(t, installContent(t, file, 1, "other"))
	requireMode(t, file.Path, 0o664)
}

func TestInstallFollowsSymbolicLinks(t *testing.T) {
	file := newTestFile(t)
	testutil.RequireNoError(t, errors.Join(os.MkdirAll("releases/1", 0o700), os.Symlink("releases/1", "current"),
		os.Symlink("current/link", file.Path), os.Symlink("../target", "current/link")))
	for _, content := range []string{"created", "replaced"} {
		testutil.RequireNoError(t, installContent(t, file, 1, content))
		link, _ := os.Readlink(file.Path)
		if target := readFile("releases/target"); link != "current/link" || target != content {
			t.Errorf("link = %q, target = %q, expected the same link and %q", link, target, content)
		}
	}
}

func TestInstallKeepsOwnerAndAttributes(t *testing.T) {
	file := newTestFile(t)
	testutil.RequireNoError(t, installContent(t, file, 1, "a"))
	owner, group := os.Geteuid(), os.Getegid()
	if owner == 0 {
		owner, group = 1234, 5678
	}
	testutil.RequireNoError(t, os.Chown(file.Path, owner, group))
	hasAttributes := unix.Setxattr(file.Path, "user.label", []byte("edge"), 0) == nil
	testutil.RequireNoError(t, installContent(t, file, 1, "b"))

	status, err := os.Stat(file.Path)
	testutil.RequireNoError(t, err)
	if details := status.Sys().(*syscall.Stat_t); int(details.Uid) != owner || int(details.Gid) != group {
		t.Errorf("owner = %d:%d, expected %d:%d", details.Uid, details.Gid, owner, group)
	}
	label := make([]byte, len("edge"))
	if _, err := unix.Getxattr(file.Path, "user.label", label); hasAttributes && string(label) != "edge" {
		t.Errorf("attribute = %q, error = %v, expected edge", label, err)
	}
}

func TestInstallRefusesWhatARenameWouldBreak(t *testing.T) {
	file := newTestFile(t)
	testutil.RequireNoError(t, installContent(t, file, 1, "a"))
	testutil.RequireNoError(t,
		errors.Join(os.Link(file.Path, "linked"), syscall.Mkfifo("pipe", 0o600), os.Symlink("loop", "loop")))
	for path, expected := range map[string]string{"linked": "hard links", "pipe": "not a regular", "loop": "too many"} {
		file.Path = path
		if err := installContent(t, file, 1, "b"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("path %s: error = %v, expected %q", path, err, expected)
		}
	}
}

func TestCommandErrorQuotesBoundedOutput(t *testing.T) {
	err := runCommand(t.Context(), "echo reason >&2; head -c 1000000 /dev/zero; exit 1", "", time.Minute)
	if err == nil || !strings.Contains(err.Error(), ": reason") || len(err.Error()) > 2*shell.MaxOutputSize {
		t.Errorf("error = %.200v, expected the start of the output", err)
	}
}

func TestFileThatAnotherProgramHasRestoredIsReloadedOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "routes.map")
	command := "printf x >> " + path + ".count; touch -t 200101010000 " + path
	file := &File{Path: path, ReloadCommand: command, CommandTimeout: time.Minute}
	requireReloads := func(expected string) {
		t.Helper()
		for range 2 {
			testutil.RequireNoError(t, installContent(t, file, 1, "live"))
		}
		if reloads := readFile(path + ".count"); reloads != expected {
			t.Fatalf("reloads = %q, expected %q", reloads, expected)
		}
	}
	requireReloads("x")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("live"), 0o600))
	requireReloads("xx")
}

func TestSingleRunReloadsOnlyAFileThatWasMovedAwayAndBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "routes.map")
	requireReloads := func(expected string) {
		t.Helper()
		file := &File{Path: path, Mode: 0o640, ReloadCommand: "printf x >> " + path + ".count"}
		file.CommandTimeout = time.Minute
		testutil.RequireNoError(t, installContent(t, file, 1, "live"))
		if reloads := readFile(path + ".count"); reloads != expected {
			t.Fatalf("reloads = %q, expected %q", reloads, expected)
		}
	}
	requireReloads("x")
	requireReloads("x")
	var before, after unix.Stat_t
	testutil.RequireNoError(t, unix.Stat(path, &before))
	testutil.WaitUntil(t, "the change time differs", func() bool {
		testutil.RequireNoError(t,
			errors.Join(os.Rename(path, path+".saved"), os.Rename(path+".saved", path), unix.Stat(path, &after)))
		return after.Ctim != before.Ctim
	})
	requireReloads("xx")
	requireReloads("xx")
}

func TestDeletedFileIsNotRecreatedAtAnOlderIndex(t *testing.T) {
	path := filepath.Join(t.TempDir(), "routes.map")
	stale := &File{Path: path}
	requireRefusal := func() {
		t.Helper()
		if err := installContent(t, stale, 1, "older"); !errors.Is(err, errFileIsOverwritten) || readFile(path) != "" {
			t.Fatalf("error = %v, file = %q, expected a refusal of index 1", err, readFile(path))
		}
	}
	testutil.RequireNoError(t, errors.Join(installContent(t, &File{Path: path}, 2, "newer"), os.Remove(path)))
	requireRefusal()
	testutil.RequireNoError(t, os.Remove(buildSiblingPath(path, stateSuffix)))
	requireRefusal()
	testutil.RequireNoError(t, installContent(t, &File{Path: path}, 1, "accepted by a new process"))
	testutil.RequireNoError(t, errors.Join(os.Remove(path), installContent(t, stale, 1, "at the recorded index")))
}

func TestSingleRunAllowsForAReloadThatUpdatesTheChangeTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "routes.map")
	// The loop lasts until the next tick of the file system's clock.
	command := `before=$(stat -c %z FILE); until [ "$(stat -c %z FILE)" != "$before" ]; do chmod 644 FILE; done; ` +
		"printf x >> FILE.count"
	for range 2 {
		file := &File{Path: path, ReloadCommand: strings.ReplaceAll(command, "FILE", path), CommandTimeout: time.Minute}
		testutil.RequireNoError(t, installContent(t, file, 1, "live"))
	}
	if reloads := readFile(path + ".count"); reloads != "x" {
		t.Errorf("reloads = %q, expected one", reloads)
	}
}
