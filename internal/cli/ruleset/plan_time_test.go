package ruleset

import (
	"net/http"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestPlanJudgesExpiryByTheClustersTime(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		clusterTime := time.Now().Add(offset)
		connection := startServer(t, func(request *http.Request) (int, any) {
			if request.URL.Path == "/v1/scan" {
				return http.StatusOK, apitypes.Page{Index: 2}
			}
			return http.StatusOK, apitypes.RuleSet{Index: 2, Time: clusterTime}
		})
		plan, err := BuildPlan(t.Context(), connection, Options{Prefix: "block/"}, func() ([]Entry, error) {
			return []Entry{
				{Key: "block/expired", ExpiresAt: clusterTime.Add(-time.Hour).UnixNano()},
				{Key: "block/live", ExpiresAt: clusterTime.Add(time.Hour).UnixNano()},
			}, nil
		})
		if testutil.RequireNoError(t, err); len(plan.Changes) != 1 || plan.Changes[0].getKey() != "block/live" {
			t.Errorf("clock offset %v: changes = %+v, expected only the addition of block/live", offset, plan.Changes)
		}
	}
}
