package operations

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/archivetest"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestArchiveDrill(t *testing.T) {
	t.Parallel()
	drill := archivetest.Start(t, 3, t.TempDir())
	drill.Run()
	exposition := drill.FetchMetrics()
	for _, name := range regexp.MustCompile(`epilog_archive_\w+`).FindAllString(
		readRepositoryFile(t, "deploy/alerts.yml"), -1) {
		if !strings.Contains(exposition, "# TYPE "+name+" ") {
			t.Errorf("deploy/alerts.yml names %s, which the archiver does not expose", name)
		}
	}
}

func TestRestorePlanReportsAMissingSegment(t *testing.T) {
	t.Parallel()
	location, startTime := t.TempDir(), time.Now()
	drill := archivetest.Start(t, 1, location)
	archiver := drill.StartArchiver()
	index := drill.RequireCommit("put", "key", "before the gap")
	drill.WaitForArchive(index, startTime)
	drill.WaitForArchive(drill.RequireCommit("put", "key", "after the checkpoint"), startTime)
	drill.WaitForArchive(drill.RequireCommit("put", "key", "in the gap"), startTime)
	drill.WaitForArchive(drill.RequireCommit("put", "key", "after the gap"), startTime)
	archiver.Terminate()
	segments, err := filepath.Glob(filepath.Join(location, "log", "*", "*"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(os.Remove(segments[len(segments)-2]),
		os.RemoveAll(filepath.Join(location, "index-1")), os.RemoveAll(filepath.Join(location, "index-2"))))

	createPlan := []string{"restore", "plan", "--archive", location, "--output", "plan.json", "--at"}
	drill.RequireExit(3, "the last state before it is index", append(createPlan, "latest")...)
	drill.RequireExit(0, "cannot tell what was revoked since", append(createPlan, index)...)
}

func TestArchiverNeedsItsTokenThroughout(t *testing.T) {
	t.Parallel()
	location, startTime := t.TempDir(), time.Now()
	drill := archivetest.Start(t, 1, location)
	reader := strings.TrimSpace(drill.RequireSuccess("token", "create", "reader", "--read", "", "--yes"))
	if result := drill.RunCommand("archive", "--output", location, "--token", reader); result.ExitCode == 0 ||
		!strings.Contains(result.Stderr, "--backup") {
		t.Errorf("a reader's archiver ends with %+v", result)
	}
	archiver := drill.StartArchiver()
	drill.WaitForArchive(drill.RequireCommit("put", "key", "allowed"), startTime)
	drill.RequireSuccess("token", "revoke", "archiver")
	drill.RequireCommit("put", "key", "secret")
	testcluster.WaitUntil(t, "the archiver reports its failure", func() bool {
		return drill.ReadMetric(`task_failing\{task="log"\}`) == 1
	})
	if result := archiver.Terminate(); result.ExitCode != 0 {
		t.Errorf("the archiver ends with %+v", result)
	}
	drill.RequireHistory("key", "admin put allowed")
}
