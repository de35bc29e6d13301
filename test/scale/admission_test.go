package scale_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestStarvedSiteLimitsAdmissionUntilItIsInMaintenance(t *testing.T) {
	cluster := testcluster.Start(t, 1, 2)
	leader, starved := cluster.NewClient(cluster.Nodes[0]), cluster.Nodes[2]
	waitForAdmission := func(description string, matches func(*apitypes.Admission) bool) {
		t.Helper()
		testcluster.WaitUntil(t, description, func() bool {
			status, err := leader.GetStatus(t.Context())
			return err == nil && status.Admission != nil && matches(status.Admission)
		})
	}
	ctx, stopLoad := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopLoad()
	for i := range 4 {
		workers.Go(func() {
			for value := make([]byte, 32<<10); ctx.Err() == nil; {
				_, _ = rand.Read(value)
				_, _ = leader.Put(ctx, fmt.Sprint("key-", i), value) // Refusals are expected.
			}
		})
	}
	waitForAdmission("a limit above the base", func(a *apitypes.Admission) bool {
		return a.WriteLimit > admission.BaseWriteLimit && a.SlowestSite == starved.Name
	})

	// The site is starved in periods, and recovers between them, since one that drops out of the
	// live log no longer counts.
	workers.Go(func() {
		defer starved.Signal(syscall.SIGCONT)
		for syncutil.Sleep(ctx, 3*time.Second) {
			for range 20 {
				starved.Signal(syscall.SIGSTOP)
				time.Sleep(100 * time.Millisecond)
				starved.Signal(syscall.SIGCONT)
				time.Sleep(time.Millisecond)
			}
		}
	})
	waitForAdmission("a limit because of "+starved.Name, func(a *apitypes.Admission) bool {
		return a.IsLimiting && a.SlowestSite == starved.Name && a.WriteLimit >= 1
	})

	for _, site := range cluster.Nodes[1:] {
		cluster.RequireSuccess("site", "maintenance", site.Name, "on")
	}
	waitForAdmission("the base limit without reports", func(a *apitypes.Admission) bool {
		return a.SlowestSite == "" && a.WriteLimit == admission.BaseWriteLimit
	})
	stopLoad()
	workers.Wait()
	cluster.RequireExit(0, "up to 2.2 times the rated load", "status", "--site", cluster.Nodes[0].Name)
	verified, err := leader.VerifyFleet(t.Context(), testcluster.Timeout)
	testutil.RequireNoError(t, err)
	if verified.Verdict != client.VerdictEqual {
		t.Errorf("verdict = %q, expected equal", verified.Verdict)
	}
}
