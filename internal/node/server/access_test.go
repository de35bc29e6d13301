package server

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	httpapi "github.com/hulvane/epilog/internal/api/http"
	"github.com/hulvane/epilog/test/accesstest"
)

func TestEachMountAgainstEachCaller(t *testing.T) {
	neededByPattern := map[string]accesstest.Right{
		"/": accesstest.Public, "/assets/*": accesstest.Public, "/metrics": accesstest.Status,
		"/debug/pprof/profile": accesstest.Admin, "/debug/pprof/trace": accesstest.Admin,
		"/debug/pprof/*": accesstest.Admin,
	}
	mounts := listMounts(nil)
	var patterns []string
	for i := range mounts {
		mounts[i].Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
		patterns = append(patterns, mounts[i].Pattern)
	}
	accesstest.RequireRows(t, patterns, slices.Collect(maps.Keys(neededByPattern)))
	accesstest.RunForEachCaller(t, func(t *testing.T, caller *accesstest.Caller) {
		server := httptest.NewServer(httpapi.New(httpapi.Config{
			Service: caller.Service, IsLoopback: caller.IsLoopback, Mounts: mounts,
		}))
		defer server.Close()
		for pattern, needed := range neededByPattern {
			caller.CheckRequest(t, pattern, needed, func() (accesstest.Outcome, string) {
				return caller.SendHTTP(t, server.URL, "GET "+pattern)
			})
		}
	})
}
