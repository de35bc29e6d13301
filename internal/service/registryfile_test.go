package service

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/fleet"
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

// recordAtUpstream passes the renderers of table to upstream as a poll does, and reports whether its file changes.
func recordAtUpstream(t *testing.T, upstream *registry.Table, table *rendererTable, now time.Time) (isChanged bool) {
	self := registry.Follower{Name: "edge", Timeout: time.Hour, HeardAt: now, Report: &apitypes.Status{}}
	table.describeFollower(&self, false, now)
	reports, err := fleet.DecodeFollowers(fleet.EncodeFollowers([]registry.Follower{self}, now), now)
	testutil.RequireNoError(t, err)
	isChanged, err = upstream.RecordFollowers(reports, now)
	testutil.RequireNoError(t, err)
	return isChanged
}

func TestFollowerRecoversEveryRenderer(t *testing.T) {
	for _, test := range []struct {
		name                                    string
		rendererCount, prefixCount, outputCount int
	}{
		{"groups", 135, 15, 135},
		{"full table", maxRecordCount, 100, maxRecordCount},
		{"full status", maxRendererCount, maxRendererCount, maxRendererCount},
		{"shared output", 3, 1, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			now, edge, crashed, successor := time.Now(), newReader("edge", "edge/"), &rendererTable{}, &rendererTable{}
			recordReports := func(table *rendererTable, count int) {
				for number := range count {
					host := sha256.Sum224(fmt.Append(nil, number%test.outputCount))
					testutil.RequireNoError(t, table.recordReport(edge, apitypes.RendererReport{
						Output: fmt.Sprintf("%x:/etc/nginx/nginx.conf", host),
						FileID: fmt.Sprint(number), Prefix: fmt.Append(nil, "edge/", number%test.prefixCount), Index: 9,
					}, now))
				}
			}
			countFailures := func() int {
				return len(slices.DeleteFunc(successor.listRenderers(now),
					func(renderer apitypes.Renderer) bool { return renderer.Failure == "" }))
			}
			recordReports(crashed, test.rendererCount)
			var upstream registry.Table
			recordAtUpstream(t, &upstream, crashed, now)
			successor.loadedAt = now
			successor.addRecoveredFiles(registry.LoadFollowers(upstream.ListStored(now), now, now)[0].ListFiles())
			for range 2 {
				recordReports(successor, test.rendererCount-1)
				now = now.Add(successionSilence)
			}
			if count := countFailures(); count != 1 {
				t.Errorf("%d entries fail while one renderer is silent, expected 1", count)
			}
			if recordReports(successor, test.rendererCount); countFailures() != 0 {
				t.Errorf("%d entries fail after every renderer has reported, expected 0", countFailures())
			}
		})
	}
}

func TestFollowerWithTooManyLongRendererNamesPassesWaitsUntilItLosesItsData(t *testing.T) {
	now, edge, crashed, successor := time.Now(), newReader("edge", "edge/"), &rendererTable{}, &rendererTable{}
	recordReports := func(table *rendererTable, count int) {
		for number := range count {
			testutil.RequireNoError(t, table.recordReport(edge, apitypes.RendererReport{
				Output: fmt.Sprintf("%x:/map", sha512.Sum512(fmt.Append(nil, number))), FileID: fmt.Sprint(number),
				Prefix: fmt.Append(nil, "edge/", number%120), Index: 9,
			}, now))
		}
	}
	isFailing := func(renderer apitypes.Renderer) bool { return renderer.Failure != "" }
	recordReports(crashed, 1020)
	var upstream registry.Table
	recordAtUpstream(t, &upstream, crashed, now)
	if actual := upstream.ListFollowers(now)[0].Report.Renderers; len(actual) != 120 ||
		slices.ContainsFunc(actual, isFailing) {
		t.Fatalf("the upstream has %d renderers, the first %+v, expected 120 healthy ones", len(actual), actual[0])
	}

	successor.loadedAt = now
	successor.addRecoveredFiles(registry.LoadFollowers(upstream.ListStored(now), now, now)[0].ListFiles())
	recordReports(successor, 1019)
	renderers := successor.listRenderers(now)
	if position := slices.IndexFunc(renderers, isFailing); position < 0 || len(renderers[position].Prefix) > 0 {
		t.Fatal("no failing entry covers every key while one renderer is silent, expected one")
	}
	writer := newTokenCaller(system.Token{Name: "writer", WritePrefixes: []string{""}})
	testutil.RequireNoError(t, successor.removeRenderer(writer, overflowOutput, "", now))
	if slices.ContainsFunc(successor.listRenderers(now), isFailing) {
		t.Errorf("an entry fails after the removal of %s, expected none", overflowOutput)
	}
}

func TestProgressOfGroupedRenderersDoesNotChangeTheUpstreamsFile(t *testing.T) {
	var table rendererTable
	var upstream registry.Table
	now := time.Now()
	recordReport := func(number int, index uint64) (isChanged bool) {
		now = now.Add(time.Millisecond)
		testutil.RequireNoError(t, table.recordReport(LocalReader, apitypes.RendererReport{
			Output: fmt.Sprint("server-", number), Prefix: fmt.Append(nil, "edge/", number%15), Index: index,
		}, now))
		return recordAtUpstream(t, &upstream, &table, now)
	}
	for _, index := range []uint64{1, 2} {
		for number := range 135 {
			if isChanged := recordReport(number, index); isChanged != (index == 1) {
				t.Fatalf("report of index %d by renderer %d: isChanged = %t", index, number, isChanged)
			}
		}
	}
}
