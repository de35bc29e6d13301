package service

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

func TestDepartureOfAFollowerOutlastsARestart(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "registry.json"), time.Now()
	loadTable := func() *rendererTable {
		table := &rendererTable{}
		table.followers = &registry.Table{}
		testutil.RequireNoError(t, table.loadFile(path, now))
		return table
	}
	table := loadTable()
	recordReport := func(name string, instance uint64, hasLeft bool) {
		_, err := table.followers.RecordFollowers([]registry.Follower{{
			Site: "shop", Name: name, Instance: instance, Timeout: time.Hour, StartedAt: now, HeardAt: now,
			HasLeft: hasLeft, Report: &apitypes.Status{},
		}}, now)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, table.saveFollowers())
	}
	recordReport("stays", 1, false)
	recordReport("leaves", 2, false)
	atOtherUpstream := registry.LoadFollowers(table.followers.ListStored(now), now, now)
	recordReport("leaves", 2, true)

	for _, entry := range registry.Merge(append(loadTable().followers.ListFollowers(now), atOtherUpstream...), now) {
		if isRegistered := entry.IsRegistered(now); isRegistered != (entry.Name == "stays") {
			t.Errorf("follower %q: IsRegistered = %t", entry.Name, isRegistered)
		}
	}
}

func TestOnlyANewDirectoryAdoptsTheFilesThatAnOldUpstreamLists(t *testing.T) {
	for revision, expectedCount := range []int{1, 0} {
		result, err := decodeSuccession([]byte(`[{"output": "routes.map"}]`), successionQuery{Revision: uint64(revision)})
		if testutil.RequireNoError(t, err); len(result.Files) != expectedCount {
			t.Errorf("files at revision %d = %+v, expected %d", revision, result.Files, expectedCount)
		}
	}
}

func TestRecoveredRendererKeepsItsEphemeral(t *testing.T) {
	start, crashed, successor := time.Now(), &rendererTable{}, &rendererTable{}
	for output, ephemeral := range map[string]time.Duration{"host:/a": time.Minute, "host:/b": 0} {
		report := apitypes.RendererReport{Output: output, Prefix: []byte("a/"), Ephemeral: ephemeral}
		testutil.RequireNoError(t, crashed.recordReport(LocalReader, report, start))
	}
	var upstream registry.Table
	_, err := upstream.RecordFollowers([]registry.Follower{{
		Name: "edge", Timeout: time.Hour, HeardAt: start,
		Report: &apitypes.Status{Renderers: crashed.listRenderers(start)},
	}}, start)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, successor.loadFile(filepath.Join(t.TempDir(), "registry.json"), start))
	successor.addRecoveredFiles(registry.LoadFollowers(upstream.ListStored(start), start, start)[0].ListFiles())
	requireRenderers(t, successor, start.Add(time.Minute), "host:/a a/ silent", "host:/b a/ silent")
	requireRenderers(t, successor, start.Add(time.Minute+time.Second), "host:/b a/ silent")
}
