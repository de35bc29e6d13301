package operations

import (
	"regexp"
	"strings"
	"testing"
	"time"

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
