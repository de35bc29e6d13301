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
